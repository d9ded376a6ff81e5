//! Arguments that several classes take.

use std::{str::FromStr, time::Duration};

use ledgerline_layers::tuple::Subspace;
use pyo3::{
    exceptions::{PyTypeError, PyValueError},
    prelude::*,
    types::{PyBytes, PyString, PyTuple},
};

use crate::values::from_python;

/// A tuple, a string that stands for a tuple of one, or the bytes themselves.
pub struct Prefix(pub Subspace);

impl FromPyObject<'_, '_> for Prefix {
    type Error = PyErr;

    fn extract(prefix: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        if let Ok(bytes) = prefix.cast::<PyBytes>() {
            Ok(Self(Subspace::from_bytes(bytes.as_bytes())))
        } else if prefix.is_instance_of::<PyTuple>() || prefix.is_instance_of::<PyString>() {
            Ok(Self(from_python(&prefix)?.into()))
        } else {
            Err(PyTypeError::new_err("a prefix is a tuple, a string or bytes"))
        }
    }
}

#[derive(Clone, Copy, Default)]
pub struct Seconds(pub Duration);

impl Seconds {
    pub fn or_forever(timeout: Option<Self>) -> Duration {
        timeout.map_or(Duration::MAX, |it| it.0)
    }
}

impl FromPyObject<'_, '_> for Seconds {
    type Error = PyErr;

    fn extract(seconds: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        let seconds: f64 = seconds.extract()?;
        // Beyond this, a deadline would overflow the clock.
        let duration = Duration::try_from_secs_f64(seconds).ok().filter(|_| seconds <= 1e10);
        let error = || PyValueError::new_err(format!("{seconds} is not from 0 to 1e10 seconds"));
        duration.map(Self).ok_or_else(error)
    }
}

/// A position or a continuation, as its text.
pub struct Parsed<T>(pub T);

impl<T: FromStr<Err: ToString>> FromPyObject<'_, '_> for Parsed<T> {
    type Error = PyErr;

    fn extract(text: Borrowed<'_, '_, PyAny>) -> PyResult<Self> {
        let parsed = text.extract::<&str>()?.parse::<T>();
        parsed.map(Self).map_err(|error| PyValueError::new_err(error.to_string()))
    }
}
