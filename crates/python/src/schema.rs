//! `Schema`: a type of record, whose functions are Python's.

use std::sync::Arc;

use bytes::Bytes;
use ledgerline_layers::{
    Result,
    records::{self, Codec, IndexEntries, Indexes},
};
use pyo3::{exceptions::PyValueError, prelude::*, pybacked::PyBackedBytes};

use crate::{errors::from_codec, index::Index};

/// Whatever object the schema's functions take and give.
pub type Record = Py<PyAny>;

#[pyclass(frozen, generic, module = "ledgerline")]
pub struct Schema {
    pub inner: records::Schema<Record>,
    functions: Arc<Functions>,
}

struct Functions {
    encode: Py<PyAny>,
    decode: Py<PyAny>,
    indexes: Vec<Py<Index>>,
}

#[pymethods]
impl Schema {
    #[new]
    #[pyo3(signature = (encode, decode, indexes = Vec::new()))]
    fn new(encode: Py<PyAny>, decode: Py<PyAny>, indexes: Vec<Py<Index>>) -> PyResult<Self> {
        let functions = Arc::new(Functions { encode, decode, indexes });
        let all = || functions.indexes.iter().map(Py::get);
        let ids =
            |has: fn(&Index) -> bool| Vec::from_iter(all().filter(|it| has(it)).map(|it| it.id));
        if let Some(index) = all().find(|index| all().filter(|it| it.id == index.id).count() > 1) {
            return Err(PyValueError::new_err(format!("two indexes have the id {}", index.id)));
        }
        let expiry = match ids(|it| it.is_expiry)[..] {
            [_, _, ..] => return Err(PyValueError::new_err("only one index can be for expiry")),
            ref ids => ids.first().copied(),
        };
        let indexes = Indexes {
            versions: &Vec::from_iter(all().filter_map(|it| Some((it.id, it.version?)))),
            unique: &ids(|it| it.is_unique),
            aggregate: &ids(|it| it.is_aggregate),
            expiry,
        };
        Ok(Self { inner: records::Schema::new(functions.clone(), indexes), functions })
    }
}

impl Schema {
    /// No record would have an entry in any other index, so a query of that would silently find nothing.
    pub fn check_has(&self, index: &Py<Index>) -> PyResult<()> {
        let foreign = || {
            PyValueError::new_err(format!(
                "this index {} is not in the store's schema",
                index.get().id
            ))
        };
        self.functions.indexes.iter().any(|it| it.is(index)).then_some(()).ok_or_else(foreign)
    }
}

impl Codec<Record> for Functions {
    fn encode(&self, record: &Record) -> Result<Vec<u8>> {
        call(|py| {
            let encoded: PyBackedBytes = self.encode.bind(py).call1((record,))?.extract()?;
            Ok(encoded.to_vec())
        })
    }

    fn decode(&self, bytes: Bytes) -> Result<Record> {
        call(|py| {
            let record = self.decode.call1(py, (&bytes[..],))?;
            let absent =
                || PyValueError::new_err("`decode` returned None, which stands for no record");
            (!record.is_none(py)).then_some(record).ok_or_else(absent)
        })
    }

    fn index(&self, record: &Record, entries: &mut IndexEntries<'_>) -> Result<()> {
        call(|py| self.indexes.iter().try_for_each(|it| it.get().list(record.bind(py), entries)))
    }
}

fn call<T>(function: impl FnOnce(Python<'_>) -> PyResult<T>) -> Result<T> {
    Python::attach(function).map_err(from_codec)
}
