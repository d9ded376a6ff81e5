//! `ChangeFeed` and `RecordFeed`: iterators that never end.

use ledgerline_client::{self as client, KeyRange, Position};
use ledgerline_layers::records::{self, ChangedRecord, RecordChanges};
use parking_lot::{Mutex, MutexGuard};
use pyo3::prelude::*;

use crate::{
    arguments::{Parsed, Prefix},
    connection::Connected,
    construct,
    database::Database,
    errors::{Failure, Refused, Result},
    records::slot,
    schema::{Record, Schema},
    values::unpack,
    wait::wait,
};

#[pyclass(frozen, module = "ledgerline")]
pub struct ChangeFeed(Connected<Mutex<client::ChangeFeed>>);

#[pymethods]
impl ChangeFeed {
    #[new]
    fn new(db: &Database, begin: &[u8], end: &[u8], after: Parsed<Position>) -> PyResult<Self> {
        let (db, range) = (db.connect()?, KeyRange::new(begin.to_vec(), end.to_vec()));
        Ok(Self(db.beside(db.inner().changes(range, after.0).into())))
    }

    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__<'py>(&self, py: Python<'py>) -> Result<Bound<'py, PyAny>> {
        let mut feed = for_one_reader(&self.0)?;
        let (changes, position) =
            wait(py, async { Ok::<_, Failure>((feed.next().await?, feed.position().await?)) })?;
        let mut mutations = Vec::new();
        for commit in &changes.commits {
            for it in commit.mutations.iter() {
                let fields = (commit.version.0, it.kind as u8, it.key, it.operand);
                mutations.push(construct!(py, "results", "Mutation", fields)?);
            }
        }
        Ok(construct!(py, "results", "Changes", (mutations, position.to_string()))?)
    }
}

#[pyclass(frozen, generic, module = "ledgerline")]
pub struct RecordFeed {
    feed: Connected<Mutex<records::RecordFeed<Record>>>,
    prefix_bytes: usize,
}

#[pymethods]
impl RecordFeed {
    #[new]
    #[pyo3(signature = (db, prefix, schema, *, depth, after))]
    fn new(
        db: &Database,
        prefix: Prefix,
        schema: &Schema,
        depth: usize,
        after: Parsed<Position>,
    ) -> PyResult<Self> {
        let (db, stores) = (db.connect()?, (&prefix.0, depth));
        let feed = records::RecordFeed::new(db.inner(), schema.inner.clone(), stores, after.0);
        Ok(Self { feed: db.beside(feed.into()), prefix_bytes: prefix.0.bytes().len() })
    }

    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__<'py>(&self, py: Python<'py>) -> Result<Bound<'py, PyAny>> {
        let RecordChanges { cleared, records, position } =
            wait(py, for_one_reader(&self.feed)?.next())?;
        let changed = |ChangedRecord { store, key, slot: it }| {
            let store = unpack(py, &store.bytes()[self.prefix_bytes..])?;
            construct!(py, "results", "ChangedRecord", (store, &key[..], slot(py, it)?))
        };
        let records = records.into_iter().map(changed).collect::<PyResult<Vec<_>>>()?;
        let cleared = Vec::from_iter(cleared.iter().map(|it| (&it.begin[..], &it.end[..])));
        Ok(construct!(py, "results", "RecordChanges", (cleared, records, position.to_string()))?)
    }
}

/// To wait for the lock with the GIL would be a deadlock.
pub fn for_one_reader<T>(shared: &Connected<Mutex<T>>) -> PyResult<MutexGuard<'_, T>> {
    shared.get()?.try_lock().ok_or_else(|| Refused::new_err("another thread is reading this"))
}
