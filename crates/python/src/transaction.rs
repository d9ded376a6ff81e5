//! `Transaction`: one attempt, for as long as its body runs.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use futures::future::{FutureExt, Shared, try_join_all};
use ledgerline_client::{self as client, MutationKind, Pending, Scan};
use pyo3::{
    exceptions::{PyTypeError, PyValueError},
    prelude::*,
    pybacked::PyBackedBytes,
    types::PyBytes,
};

use crate::{
    arguments::Seconds,
    connection::Connected,
    database::Database,
    errors::{Failure, Refused, Result},
    wait::wait,
};

pub type Bytes<'py> = Bound<'py, PyBytes>;

#[pyclass(frozen, module = "ledgerline")]
pub struct Transaction {
    client: Connected<(client::Transaction, client::Database)>,
    /// A later write would be lost, or go into another attempt.
    has_ended: Arc<AtomicBool>,
}

/// A layer's first argument: the caller's transaction, or a database for one of the call's own.
pub enum Scope<'py> {
    Transaction(Bound<'py, Transaction>),
    Database(Bound<'py, Database>),
}

impl<'py> FromPyObject<'_, 'py> for Scope<'py> {
    type Error = PyErr;

    fn extract(scope: Borrowed<'_, 'py, PyAny>) -> PyResult<Self> {
        let transaction = scope.cast().map(|it| Self::Transaction(it.to_owned()));
        let either = transaction.or_else(|_| scope.cast().map(|it| Self::Database(it.to_owned())));
        either.map_err(|_| {
            PyTypeError::new_err("expected a Transaction or a Database of ledgerline's")
        })
    }
}

impl<'py> Scope<'py> {
    pub fn py(&self) -> Python<'py> {
        match self {
            Self::Transaction(it) => it.py(),
            Self::Database(it) => it.py(),
        }
    }

    pub fn run<T, E: Into<Failure>>(
        &self,
        work: impl AsyncFn(&client::Transaction) -> Result<T, E>,
    ) -> Result<T> {
        let work = &work;
        match self {
            Self::Transaction(tx) => tx.get().run(self.py(), work),
            Self::Database(db) => db.get().wait(self.py(), async |db| {
                db.try_run(|tx| async move { work(&tx).await.map_err(Into::into) }).await
            }),
        }
    }

    /// For a call that only writes.
    pub fn write<T>(&self, work: impl Fn(&client::Transaction) -> T) -> Result<T> {
        self.run(async |tx| Ok::<_, Failure>(work(tx)))
    }
}

impl Transaction {
    pub fn new(client: Connected<(client::Transaction, client::Database)>) -> Self {
        Self { client, has_ended: Arc::default() }
    }

    pub fn end(&self) {
        self.has_ended.store(true, Relaxed);
    }

    fn client(&self) -> PyResult<&client::Transaction> {
        match self.has_ended.load(Relaxed) {
            true => Err(Refused::new_err("the transaction has ended with its body")),
            false => Ok(&self.client.get()?.0),
        }
    }

    fn database(&self) -> client::Database {
        self.client.inner().1.clone()
    }

    fn run<T, E: Into<Failure>>(
        &self,
        py: Python<'_>,
        work: impl AsyncFnOnce(&client::Transaction) -> Result<T, E>,
    ) -> Result<T> {
        let output = wait(py, work(self.client()?))?;
        self.write(|_| output)
    }

    /// The client reports a bad write at the commit. Here, the call that made it raises that.
    fn write<T>(&self, work: impl FnOnce(&client::Transaction) -> T) -> Result<T> {
        let client = self.client()?;
        let output = work(client);
        client.failure().map_or(Ok(output), |error| Err(error.into()))
    }
}

#[pymethods]
impl Transaction {
    #[getter]
    fn snapshot(&self) -> PyResult<Self> {
        let client = self.client.beside((self.client()?.snapshot(), self.database()));
        Ok(Self { client, has_ended: self.has_ended.clone() })
    }

    fn read_version(&self, py: Python<'_>) -> Result<u64> {
        Ok(self.run(py, async |tx| tx.read_version().await)?.0)
    }

    fn get<'py>(&self, py: Python<'py>, key: PyBackedBytes) -> Result<Option<Bytes<'py>>> {
        Ok(self.run(py, async |tx| tx.get(key).await)?.map(|it| PyBytes::new(py, &it)))
    }

    fn get_all<'py>(
        &self,
        py: Python<'py>,
        keys: Vec<PyBackedBytes>,
    ) -> Result<Vec<Option<Bytes<'py>>>> {
        let values =
            self.run(py, async |tx| try_join_all(keys.iter().map(|it| tx.get(it))).await)?;
        Ok(values.into_iter().map(|value| value.map(|it| PyBytes::new(py, &it))).collect())
    }

    #[pyo3(signature = (begin, end, *, limit = None, reverse = false))]
    fn get_range<'py>(
        &self,
        py: Python<'py>,
        begin: &[u8],
        end: &[u8],
        limit: Option<usize>,
        reverse: bool,
    ) -> Result<Vec<(Bytes<'py>, Bytes<'py>)>> {
        let scan = Scan::from(begin..end).limit(limit.unwrap_or(usize::MAX));
        let scan = if reverse { scan.reverse() } else { scan };
        let rows = self.run(py, async |tx| tx.get_range(scan).await)?.rows;
        Ok(rows
            .iter()
            .map(|(key, value)| (PyBytes::new(py, key), PyBytes::new(py, value)))
            .collect())
    }

    fn set(&self, key: PyBackedBytes, value: PyBackedBytes) -> Result<()> {
        self.write(|tx| tx.set(key, value))
    }

    fn clear(&self, key: PyBackedBytes) -> Result<()> {
        self.write(|tx| tx.clear(key))
    }

    fn clear_range(&self, begin: PyBackedBytes, end: PyBackedBytes) -> Result<()> {
        self.write(|tx| tx.clear_range(begin, end))
    }

    fn add(&self, key: PyBackedBytes, amount: i64) -> Result<()> {
        self.write(|tx| tx.add(key, amount))
    }

    fn add_within(&self, key: PyBackedBytes, amount: i64, least: i64, most: i64) -> Result<()> {
        self.write(|tx| tx.add_within(key, amount, least..=most))
    }

    fn atomic(&self, kind: u8, key: PyBackedBytes, operand: PyBackedBytes) -> Result<()> {
        let unknown = || PyValueError::new_err(format!("no mutation has the type {kind}"));
        let kind = MutationKind::from_byte(kind).ok_or_else(unknown)?;
        self.write(|tx| tx.atomic(kind, key, operand))
    }

    fn watch(&self, key: PyBackedBytes) -> Result<Watch> {
        let change = self.write(|tx| tx.watch(key))?.shared();
        Ok(Watch {
            change: self.client.beside((change, self.database())),
            is_armed: self.has_ended.clone(),
        })
    }
}

#[pyclass(frozen, module = "ledgerline")]
pub struct Watch {
    change: Connected<(Shared<Pending<()>>, client::Database)>,
    is_armed: Arc<AtomicBool>,
}

#[pymethods]
impl Watch {
    #[pyo3(signature = (timeout = None))]
    fn wait(&self, py: Python<'_>, timeout: Option<Seconds>) -> Result<bool> {
        if !self.is_armed.load(Relaxed) {
            return Err(Refused::new_err(
                "a watch begins with the commit: return it from the body",
            )
            .into());
        }
        let (change, db) = self.change.get()?.clone();
        let Some(Seconds(timeout)) = timeout else { return wait(py, change).map(|()| true) };
        Ok(wait(py, db.runtime().timeout(timeout, change).map(|it| it.ok().transpose()))?.is_some())
    }
}
