//! `Counter`.

use ledgerline_layers::counter;
use pyo3::prelude::*;

use crate::{arguments::Prefix, errors::Result, transaction::Scope};

#[pyclass(frozen, module = "ledgerline")]
pub struct Counter(counter::Counter);

#[pymethods]
impl Counter {
    #[new]
    #[pyo3(signature = (prefix, *, least = None, most = None))]
    fn new(prefix: Prefix, least: Option<i64>, most: Option<i64>) -> Self {
        Self(counter::Counter::new(prefix.0, least.unwrap_or(i64::MIN)..=most.unwrap_or(i64::MAX)))
    }

    fn add(&self, tx: Scope<'_>, amount: i64) -> Result<()> {
        tx.write(|tx| self.0.add(tx, amount))
    }

    fn peek(&self, tx: Scope<'_>) -> Result<i64> {
        tx.run(async |tx| self.0.peek(tx).await)
    }

    fn get(&self, tx: Scope<'_>) -> Result<i64> {
        tx.run(async |tx| self.0.get(tx).await)
    }

    fn set(&self, tx: Scope<'_>, value: i64) -> Result<()> {
        tx.write(|tx| self.0.set(tx, value))
    }
}
