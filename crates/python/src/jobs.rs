//! `JobQueue` and `Lease`.

use futures::future::try_join_all;
use ledgerline_layers::{
    jobs::{self, Job, JobId},
    tuple::Subspace,
};
use pyo3::{prelude::*, pybacked::PyBackedBytes};

use crate::{
    arguments::{Prefix, Seconds},
    connection::Connected,
    construct,
    database::Database,
    errors::Result,
    transaction::Scope,
    wait::wait,
};

#[pyclass(frozen, module = "ledgerline")]
pub struct JobQueue {
    db: Database,
    space: Subspace,
    deliveries_max: Option<u32>,
    spread: Option<usize>,
}

#[pyclass(frozen, module = "ledgerline")]
pub struct Lease(jobs::Lease);

impl JobQueue {
    /// It is made for each call, so that a queue outlives a fork.
    fn connect(&self) -> PyResult<Connected<jobs::JobQueue>> {
        let db = self.db.connect()?;
        let queue = jobs::JobQueue::new(db.inner(), self.space.clone());
        let queue = self.deliveries_max.into_iter().fold(queue, jobs::JobQueue::deliveries_max);
        Ok(db.beside(self.spread.into_iter().fold(queue, jobs::JobQueue::spread)))
    }
}

#[pymethods]
impl JobQueue {
    #[new]
    #[pyo3(signature = (db, prefix, *, deliveries_max = None, spread = None))]
    fn new(
        db: Database,
        prefix: Prefix,
        deliveries_max: Option<u32>,
        spread: Option<usize>,
    ) -> Self {
        Self { db, space: prefix.0, deliveries_max, spread }
    }

    #[pyo3(signature = (tx, payload, *, delay = Seconds::default()))]
    fn push(&self, tx: Scope<'_>, payload: PyBackedBytes, delay: Seconds) -> Result<JobId> {
        let queue = self.connect()?;
        tx.write(|tx| queue.inner().push(tx, &payload, delay.0))
    }

    fn take(&self, py: Python<'_>, lease: Seconds) -> Result<Lease> {
        wait(py, self.connect()?.inner().take(lease.0)).map(Lease)
    }

    #[pyo3(signature = (limit, lease, *, timeout = None))]
    fn take_many(
        &self,
        py: Python<'_>,
        limit: usize,
        lease: Seconds,
        timeout: Option<Seconds>,
    ) -> Result<Vec<Lease>> {
        let patience = Seconds::or_forever(timeout);
        let leases = wait(py, self.connect()?.inner().take_within(patience, limit, lease.0))?;
        Ok(leases.into_iter().map(Lease).collect())
    }

    fn claim_many(&self, tx: Scope<'_>, limit: usize, lease: Seconds) -> Result<Vec<Lease>> {
        let queue = self.connect()?;
        let leases = tx.run(async |tx| queue.inner().claim_many(tx, limit, lease.0).await)?;
        Ok(leases.into_iter().map(Lease).collect())
    }

    fn acknowledge(&self, tx: Scope<'_>, lease: &Lease) -> Result<bool> {
        let queue = self.connect()?;
        tx.run(async |tx| queue.inner().acknowledge(tx, &lease.0).await)
    }

    fn acknowledge_all(&self, tx: Scope<'_>, leases: Vec<Py<Lease>>) -> Result<Vec<bool>> {
        let queue = self.connect()?;
        tx.run(async |tx| {
            try_join_all(leases.iter().map(|it| queue.inner().acknowledge(tx, &it.get().0))).await
        })
    }

    fn extend(&self, tx: Scope<'_>, lease: &Lease, time: Seconds) -> Result<bool> {
        let queue = self.connect()?;
        tx.run(async |tx| queue.inner().extend(tx, &lease.0, time.0).await)
    }

    #[pyo3(signature = (tx, lease, *, delay = Seconds::default()))]
    fn release(&self, tx: Scope<'_>, lease: &Lease, delay: Seconds) -> Result<bool> {
        let queue = self.connect()?;
        tx.run(async |tx| queue.inner().release(tx, &lease.0, delay.0).await)
    }

    #[pyo3(signature = (tx, *, limit = 100, after = None))]
    fn dead_letters<'py>(
        &self,
        tx: Scope<'py>,
        limit: usize,
        after: Option<JobId>,
    ) -> Result<Vec<Bound<'py, PyAny>>> {
        let queue = self.connect()?;
        let jobs = tx.run(async |tx| queue.inner().dead_letters_after(tx, after, limit).await)?;
        Ok(jobs.iter().map(|it| job(tx.py(), it)).collect::<PyResult<_>>()?)
    }

    fn revive(&self, tx: Scope<'_>, id: JobId) -> Result<bool> {
        let queue = self.connect()?;
        tx.run(async |tx| queue.inner().revive(tx, id).await)
    }

    fn discard(&self, tx: Scope<'_>, id: JobId) -> Result<bool> {
        let queue = self.connect()?;
        tx.run(async |tx| queue.inner().discard(tx, id).await)
    }
}

#[pymethods]
impl Lease {
    #[getter]
    fn job<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        job(py, &self.0.job)
    }
}

fn job<'py>(py: Python<'py>, job: &Job) -> PyResult<Bound<'py, PyAny>> {
    construct!(py, "results", "Job", (job.id, &job.payload[..], job.deliveries))
}
