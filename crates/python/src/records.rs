//! `RecordStore`.

use futures::future::try_join_all;
use ledgerline_client::Transaction;
use ledgerline_layers::{
    Scan,
    records::{self, AnyValue, Continuation, LastSync, Page, RecordId, Slot, SyncPosition, Total},
};
use pyo3::{
    prelude::*,
    types::{PyBytes, PyMapping},
};

use crate::{
    arguments::{Parsed, Prefix, Seconds},
    construct,
    database::Database,
    errors::{Failure, Result},
    index::{Index, Query},
    schema::{Record, Schema},
    transaction::{Bytes, Scope},
    values::to_python,
};

const REINDEX_RECORDS: usize = 100;

type Object<'py> = Bound<'py, PyAny>;

#[pyclass(frozen, generic, module = "ledgerline")]
pub struct RecordStore {
    inner: records::RecordStore<Record>,
    schema: Py<Schema>,
}

impl RecordStore {
    /// `what` is a query, or an index that stands for all its entries.
    fn scan(&self, what: &Object<'_>, limit: Option<usize>, reverse: bool) -> PyResult<Scan> {
        let (index, scan) = match what.cast::<Index>() {
            Ok(index) => (index.as_unbound(), self.inner.index(index.get().id)),
            Err(_) => {
                let query = what.cast::<Query>()?.get();
                (&query.index, query.scan(&self.inner))
            }
        };
        self.schema.get().check_has(index)?;
        Ok(Scan { limit, reverse, ..scan })
    }

    fn load_slots(&self, tx: &Scope<'_>, ids: &Object<'_>) -> Result<Vec<Slot<Record>>> {
        let ids: Vec<RecordId> =
            ids.try_iter()?.map(|id| id?.extract()).collect::<PyResult<_>>()?;
        tx.run(async |tx| try_join_all(ids.iter().map(|&id| self.inner.load(tx, id))).await)
    }
}

#[pymethods]
impl RecordStore {
    #[new]
    fn new(prefix: Prefix, schema: Py<Schema>) -> Self {
        Self {
            inner: records::RecordStore::with_schema(prefix.0, schema.get().inner.clone()),
            schema,
        }
    }

    fn create(&self, tx: Scope<'_>, label: &[u8]) -> Result<()> {
        tx.write(|tx| self.inner.create(tx, label))
    }

    fn header<'py>(&self, tx: Scope<'py>) -> Result<Option<Bytes<'py>>> {
        let label = tx.run(async |tx| self.inner.header(tx).await)?;
        Ok(label.map(|it| PyBytes::new(tx.py(), &it)))
    }

    fn destroy(&self, tx: Scope<'_>) -> Result<()> {
        tx.write(|tx| self.inner.destroy(tx))
    }

    fn load(&self, tx: Scope<'_>, id: RecordId) -> Result<Option<Record>> {
        Ok(tx.run(async |tx| self.inner.load(tx, id).await)?.record)
    }

    fn load_all(&self, tx: Scope<'_>, ids: &Object<'_>) -> Result<Vec<Option<Record>>> {
        Ok(self.load_slots(&tx, ids)?.into_iter().map(|slot| slot.record).collect())
    }

    fn slots<'py>(&self, tx: Scope<'py>, ids: &Object<'_>) -> Result<Vec<Object<'py>>> {
        Ok(slots(tx.py(), self.load_slots(&tx, ids)?)?)
    }

    fn save(&self, tx: Scope<'_>, id: RecordId, record: Record) -> Result<()> {
        tx.run(async |tx| self.inner.save(tx, id, &record).await)
    }

    fn delete(&self, tx: Scope<'_>, id: RecordId) -> Result<()> {
        tx.run(async |tx| self.inner.delete(tx, id).await)
    }

    fn save_all(&self, tx: Scope<'_>, records: &Bound<'_, PyMapping>) -> Result<()> {
        let changes: Vec<(RecordId, Option<Record>)> = records.items()?.extract()?;
        let changes = || changes.iter().map(|(id, record)| (*id, record.as_ref()));
        tx.run(async |tx| self.inner.save_all(tx, changes()).await)
    }

    #[pyo3(signature = (tx, query, *, limit = None, reverse = false))]
    fn entries<'py>(
        &self,
        tx: Scope<'py>,
        query: &Object<'_>,
        limit: Option<usize>,
        reverse: bool,
    ) -> Result<Vec<(Object<'py>, RecordId)>> {
        let scan = self.scan(query, limit, reverse)?;
        let found = tx.run(async |tx| self.inner.entries(tx, scan.clone()).await)?;
        Ok(with_values(tx.py(), found, Ok)?)
    }

    #[pyo3(signature = (tx, query, *, limit = 100, reverse = false, after = None))]
    fn page<'py>(
        &self,
        tx: Scope<'py>,
        query: &Object<'_>,
        limit: usize,
        reverse: bool,
        after: Option<Parsed<Continuation>>,
    ) -> Result<Object<'py>> {
        let scan = self.scan(query, Some(limit), reverse)?;
        page(&tx, after, async |tx, after| self.inner.page(tx, scan.clone(), after).await, Ok)
    }

    fn total<'py>(
        &self,
        tx: Scope<'py>,
        index: Py<Index>,
        value: &Object<'_>,
    ) -> Result<Object<'py>> {
        self.schema.get().check_has(&index)?;
        let (index, value) = (index.get().id, index.get().whole(value)?);
        Ok(total(tx.py(), tx.run(async |tx| self.inner.total(tx, index, &value).await)?)?)
    }

    #[pyo3(signature = (tx, query, *, limit = 100, reverse = false, after = None))]
    fn totals<'py>(
        &self,
        tx: Scope<'py>,
        query: &Object<'_>,
        limit: usize,
        reverse: bool,
        after: Option<Parsed<Continuation>>,
    ) -> Result<Object<'py>> {
        let (scan, convert) = (self.scan(query, Some(limit), reverse)?, |it| total(tx.py(), it));
        page(
            &tx,
            after,
            async |tx, after| self.inner.totals(tx, scan.clone(), after).await,
            convert,
        )
    }

    fn usage<'py>(&self, tx: Scope<'py>) -> Result<Object<'py>> {
        let it = tx.run(async |tx| self.inner.usage(tx).await)?;
        Ok(construct!(tx.py(), "results", "Usage", (it.records, it.bytes, it.changes))?)
    }

    fn audit<'py>(&self, tx: Scope<'py>) -> Result<Vec<Object<'py>>> {
        Ok(slots(tx.py(), tx.run(async |tx| self.inner.audit(tx).await)?)?)
    }

    #[pyo3(signature = (tx, after = None, *, limit = 100))]
    fn changes<'py>(
        &self,
        tx: Scope<'py>,
        after: Option<Parsed<SyncPosition>>,
        limit: usize,
    ) -> Result<Object<'py>> {
        let after = after.map(|it| it.0.into());
        let (found, last) =
            tx.run(async |tx| self.inner.changed_records(tx, after, limit).await)?;
        Ok(changes(tx.py(), found, last)?)
    }

    #[pyo3(signature = (db, after = None, *, limit = 100, timeout = None))]
    fn next_changes<'py>(
        &self,
        py: Python<'py>,
        db: &Database,
        after: Option<Parsed<SyncPosition>>,
        limit: usize,
        timeout: Option<Seconds>,
    ) -> Result<Object<'py>> {
        let (patience, after) = (Seconds::or_forever(timeout), after.map(|it| it.0.into()));
        let (found, last) =
            db.wait(py, async |db| self.inner.changes_within(patience, db, after, limit).await)?;
        Ok(changes(py, found, last)?)
    }

    fn expire(&self, py: Python<'_>, db: &Database) -> Result<u64> {
        db.wait(py, async |db| self.inner.expire(db, db.runtime().unix_time()).await)
    }

    fn purge_deleted(&self, py: Python<'_>, db: &Database, keep: Seconds) -> Result<u64> {
        db.wait(py, async |db| self.inner.purge_deleted(db, db.runtime().unix_time(), keep.0).await)
    }

    #[pyo3(signature = (db, parallel = 16))]
    fn build_indexes(&self, py: Python<'_>, db: &Database, parallel: usize) -> Result<()> {
        db.wait(py, async |db| self.inner.build_indexes(db, parallel).await)
    }

    fn index_progress(&self, tx: Scope<'_>, index: Py<Index>) -> Result<Option<(i64, i64)>> {
        self.schema.get().check_has(&index)?;
        let progress = tx.run(async |tx| self.inner.index_progress(tx, index.get().id).await)?;
        Ok(progress.map(|it| (it.indexed, it.records)))
    }

    fn reindex(&self, db: Bound<'_, Database>) -> Result<()> {
        let (db, mut cursor) = (Scope::Database(db), None);
        loop {
            cursor =
                db.run(async |tx| self.inner.reindex(tx, cursor.clone(), REINDEX_RECORDS).await)?;
            if cursor.is_none() {
                return Ok(());
            }
        }
    }
}

pub fn slot(py: Python<'_>, slot: Slot<Record>) -> PyResult<Object<'_>> {
    let revision = slot.revision();
    construct!(py, "results", "Slot", (slot.id, slot.record, revision))
}

fn slots(py: Python<'_>, found: Vec<Slot<Record>>) -> PyResult<Vec<Object<'_>>> {
    found.into_iter().map(|it| slot(py, it)).collect()
}

fn changes(py: Python<'_>, found: Vec<Slot<Record>>, last: LastSync) -> PyResult<Object<'_>> {
    construct!(py, "results", "Changes", (slots(py, found)?, SyncPosition::from(last).to_string()))
}

fn total(py: Python<'_>, Total { count, sum }: Total) -> PyResult<Object<'_>> {
    construct!(py, "results", "Total", (count, sum))
}

fn with_values<T, U>(
    py: Python<'_>,
    items: Vec<(AnyValue, T)>,
    convert: impl Fn(T) -> PyResult<U>,
) -> PyResult<Vec<(Object<'_>, U)>> {
    items.into_iter().map(|(value, it)| Ok((to_python(py, &value)?, convert(it)?))).collect()
}

/// Reads one page, and makes Python's of it.
fn page<'py, T, U: IntoPyObject<'py>, E: Into<Failure>>(
    tx: &Scope<'py>,
    after: Option<Parsed<Continuation>>,
    read: impl AsyncFn(&Transaction, Option<&Continuation>) -> Result<Page<(AnyValue, T)>, E>,
    convert: impl Fn(T) -> PyResult<U>,
) -> Result<Object<'py>> {
    let (py, after) = (tx.py(), after.map(|it| it.0));
    let Page { items, next } = tx.run(async |tx| read(tx, after.as_ref()).await)?;
    let (items, next) = (with_values(py, items, convert)?, next.map(|it| it.to_string()));
    Ok(construct!(py, "results", "Page", (items, next))?)
}
