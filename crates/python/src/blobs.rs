//! `BlobStore`, and what it gives.

use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use ledgerline_layers::{self as layers, blobs, tuple::Subspace};
use parking_lot::Mutex;
use pyo3::{prelude::*, pybacked::PyBackedBytes, types::PyBytes};

use crate::{
    arguments::{Prefix, Seconds},
    connection::Connected,
    database::Database,
    errors::{Failure, Result},
    feeds::for_one_reader,
    transaction::{Bytes, Scope},
    wait::wait,
};

/// What an upload reads of a file at a time.
const PIECE_BYTES: usize = 1 << 20;

#[pyclass(frozen, module = "ledgerline")]
pub struct BlobStore {
    db: Database,
    space: Subspace,
}

#[pyclass(frozen, module = "ledgerline")]
pub struct Upload(blobs::Upload);

#[pyclass(frozen, module = "ledgerline")]
pub struct Blob(blobs::Blob);

#[pyclass(frozen, module = "ledgerline")]
pub struct Download(Connected<Mutex<BoxStream<'static, layers::Result<bytes::Bytes>>>>);

impl BlobStore {
    /// It is made for each call, so that a store outlives a fork.
    fn connect(&self) -> PyResult<Connected<blobs::BlobStore>> {
        let db = self.db.connect()?;
        Ok(db.beside(blobs::BlobStore::new(db.inner(), self.space.clone())))
    }
}

#[pymethods]
impl BlobStore {
    #[new]
    fn new(db: Database, prefix: Prefix) -> Self {
        Self { db, space: prefix.0 }
    }

    fn upload(&self, source: &Bound<'_, PyAny>) -> Result<Upload> {
        let pieces = pieces_of(source)?.map(|it| it.map_err(Failure::from));
        wait(source.py(), self.connect()?.inner().upload(stream::iter(pieces))).map(Upload)
    }

    fn publish(&self, tx: Scope<'_>, name: &str, upload: &Upload) -> Result<()> {
        let store = self.connect()?;
        tx.run(async |tx| store.inner().publish(tx, name, &upload.0).await)
    }

    fn remove(&self, tx: Scope<'_>, name: &str) -> Result<bool> {
        let store = self.connect()?;
        tx.run(async |tx| store.inner().remove(tx, name).await)
    }

    fn open(&self, tx: Scope<'_>, name: &str) -> Result<Option<Blob>> {
        let store = self.connect()?;
        Ok(tx.run(async |tx| store.inner().open(tx, name).await)?.map(Blob))
    }

    #[pyo3(signature = (tx, *, limit = 100, after = None))]
    fn list(
        &self,
        tx: Scope<'_>,
        limit: usize,
        after: Option<&str>,
    ) -> Result<Vec<(String, Blob)>> {
        let store = self.connect()?;
        let named = tx.run(async |tx| store.inner().list(tx, after, limit).await)?;
        Ok(named.into_iter().map(|(name, blob)| (name, Blob(blob))).collect())
    }

    fn read<'py>(
        &self,
        tx: Scope<'py>,
        blob: &Blob,
        offset: u64,
        size: usize,
    ) -> Result<Bytes<'py>> {
        let store = self.connect()?;
        let part = tx.run(async |tx| store.inner().read(tx, blob.0, offset, size).await)?;
        Ok(PyBytes::new(tx.py(), &part))
    }

    fn download(&self, blob: &Blob) -> PyResult<Download> {
        let store = self.connect()?;
        Ok(Download(store.beside(store.inner().download(blob.0).fuse().boxed().into())))
    }

    fn sweep(&self, py: Python<'_>, age: Seconds) -> Result<u64> {
        wait(py, self.connect()?.inner().sweep(age.0))
    }
}

#[pymethods]
impl Blob {
    #[getter]
    fn size(&self) -> u64 {
        self.0.bytes()
    }
}

#[pymethods]
impl Download {
    fn __iter__(this: Py<Self>) -> Py<Self> {
        this
    }

    fn __next__<'py>(&self, py: Python<'py>) -> Result<Option<Bytes<'py>>> {
        Ok(wait(py, for_one_reader(&self.0)?.try_next())?.map(|it| PyBytes::new(py, &it)))
    }
}

/// `source` is bytes, a binary file, or an iterable of bytes.
fn pieces_of<'a>(
    source: &'a Bound<'_, PyAny>,
) -> PyResult<Box<dyn Iterator<Item = PyResult<PyBackedBytes>> + 'a>> {
    let extract = |piece: PyResult<Bound<'_, PyAny>>| Ok(piece?.extract::<PyBackedBytes>()?);
    Ok(if let Ok(all) = source.extract() {
        Box::new([Ok(all)].into_iter())
    } else if source.hasattr("read")? {
        let reads =
            std::iter::repeat_with(move || extract(source.call_method1("read", (PIECE_BYTES,))));
        Box::new(reads.take_while(|piece| !piece.as_ref().is_ok_and(|it| it.is_empty())))
    } else {
        Box::new(source.try_iter()?.map(extract))
    })
}
