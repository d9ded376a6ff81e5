//! `Database`: a connection, and the options of its transactions.

use std::{path::PathBuf, sync::Arc};

use ledgerline_client::{self as client, Options, Position, Tag};
use pyo3::{
    exceptions::PyTypeError,
    prelude::*,
    types::{PyDict, PyTuple},
};

use crate::{
    arguments::{Parsed, Seconds},
    connection::{Connected, Connector},
    errors::{Failure, Result},
    transaction::Transaction,
    wait::wait,
};

#[pyclass(frozen, from_py_object, module = "ledgerline")]
#[derive(Clone)]
pub struct Database {
    connector: Arc<Connector>,
    options: Options,
}

#[pyfunction]
pub fn open(cluster_file: PathBuf) -> PyResult<Database> {
    Ok(Database { connector: Connector::open(&cluster_file)?.into(), options: Options::default() })
}

impl Database {
    pub fn connect(&self) -> PyResult<Connected<client::Database>> {
        self.connector.connect(self.options)
    }

    /// Waits for `work` on this process's client.
    pub fn wait<T, E: Into<Failure>>(
        &self,
        py: Python<'_>,
        work: impl AsyncFnOnce(&client::Database) -> Result<T, E>,
    ) -> Result<T> {
        wait(py, work(self.connect()?.inner()))
    }
}

#[pymethods]
impl Database {
    #[pyo3(signature = (*, timeout = None, retry_limit = None, tag = None))]
    fn with_options(
        &self,
        timeout: Option<Seconds>,
        retry_limit: Option<u32>,
        tag: Option<&str>,
    ) -> Self {
        let options = Options {
            timeout: timeout.map(|it| it.0).or(self.options.timeout),
            retry_limit: retry_limit.or(self.options.retry_limit),
            tag: tag.map(Tag::new).or(self.options.tag),
            ..self.options
        };
        Self { connector: self.connector.clone(), options }
    }

    #[pyo3(signature = (body, /, *arguments, **keywords))]
    fn run<'py>(
        &self,
        body: &Bound<'py, PyAny>,
        arguments: &Bound<'py, PyTuple>,
        keywords: Option<&Bound<'py, PyDict>>,
    ) -> Result<Bound<'py, PyAny>> {
        let (py, connected) = (body.py(), self.connect()?);
        let attempt = |client| {
            let client = connected.beside((client, connected.inner().clone()));
            let tx = Bound::new(py, Transaction::new(client))?;
            let arguments = Vec::from_iter([tx.clone().into_any()].into_iter().chain(arguments));
            let outcome = body.call(PyTuple::new(py, arguments)?, keywords);
            tx.get().end();
            outcome.and_then(refuse_deferred)
        };
        let attempt =
            |client| std::future::ready(attempt(client).map_err(|it| Failure::of_body(py, it)));
        wait(py, connected.inner().try_run(attempt))
    }

    fn position(&self, py: Python<'_>) -> Result<String> {
        self.wait(py, async |db| {
            let version = db.run(|tx| tx.read_version()).await?;
            db.position_at(version).await.map(|it| it.to_string())
        })
    }

    fn hold_changes(&self, py: Python<'_>, name: &str, position: Parsed<Position>) -> Result<()> {
        self.wait(py, async |db| db.hold_changes(name, position.0).await)
    }

    fn release_changes(&self, py: Python<'_>, name: &str) -> Result<()> {
        self.wait(py, async |db| db.release_changes(name).await)
    }
}

/// The body of a generator or a coroutine would run after the commit.
fn refuse_deferred(result: Bound<'_, PyAny>) -> PyResult<Bound<'_, PyAny>> {
    let class = result.get_type().name()?;
    if ["generator", "coroutine", "async_generator"].iter().any(|&deferred| class == deferred) {
        let why = format!(
            "a transaction's body must do its work before it returns, and not in a {class}"
        );
        return Err(PyTypeError::new_err(why));
    }
    Ok(result)
}
