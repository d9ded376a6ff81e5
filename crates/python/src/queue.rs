//! `Queue`.

use ledgerline_layers::queue;
use pyo3::{prelude::*, pybacked::PyBackedBytes, types::PyBytes};

use crate::{
    arguments::Prefix,
    errors::Result,
    transaction::{Bytes, Scope},
};

#[pyclass(frozen, module = "ledgerline")]
pub struct Queue(queue::Queue);

#[pymethods]
impl Queue {
    #[new]
    fn new(prefix: Prefix) -> Self {
        Self(queue::Queue::new(prefix.0))
    }

    #[pyo3(signature = (tx, *items))]
    fn push(&self, tx: Scope<'_>, items: Vec<PyBackedBytes>) -> Result<()> {
        tx.write(|tx| self.0.push(tx, items.iter().map(|it| it.to_vec())))
    }

    fn peek<'py>(&self, tx: Scope<'py>, limit: usize) -> Result<Vec<Bytes<'py>>> {
        let items = tx.run(async |tx| self.0.peek(tx, limit).await)?;
        Ok(items.iter().map(|it| PyBytes::new(tx.py(), it)).collect())
    }

    #[pyo3(signature = (tx, *, among = 1))]
    fn pop<'py>(&self, tx: Scope<'py>, among: usize) -> Result<Option<Bytes<'py>>> {
        let item = tx.run(async |tx| self.0.pop_among(tx, among, rand::random()).await)?;
        Ok(item.map(|it| PyBytes::new(tx.py(), &it)))
    }
}
