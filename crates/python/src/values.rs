//! The elements of tuples, as Python's objects.

use ledgerline_layers::{records::AnyValue, tuple};
use pyo3::{
    IntoPyObjectExt,
    exceptions::{PyTypeError, PyValueError},
    prelude::*,
    sync::PyOnceLock,
    types::{PyBool, PyBytes, PyFloat, PyInt, PyString, PyTuple, PyType},
};

#[pyfunction]
pub fn pack(items: &Bound<'_, PyTuple>) -> PyResult<Vec<u8>> {
    Ok(tuple::pack(&from_python(items)?))
}

#[pyfunction]
pub fn unpack<'py>(py: Python<'py>, packed: &[u8]) -> PyResult<Bound<'py, PyAny>> {
    let no_tuple = |error| PyValueError::new_err(format!("the bytes are no tuple: {error}"));
    to_python(py, &AnyValue::Tuple(tuple::unpack(packed).map_err(no_tuple)?))
}

pub fn uuid_class(py: Python<'_>) -> PyResult<&Bound<'_, PyType>> {
    static CLASS: PyOnceLock<Py<PyType>> = PyOnceLock::new();
    CLASS.import(py, "uuid", "UUID")
}

pub fn from_python(value: &Bound<'_, PyAny>) -> PyResult<AnyValue> {
    nested(value, 0)
}

fn nested(value: &Bound<'_, PyAny>, depth: usize) -> PyResult<AnyValue> {
    Ok(if let Ok(text) = value.cast::<PyString>() {
        AnyValue::Text(text.to_str()?.into())
    } else if let Ok(truth) = value.cast::<PyBool>() {
        AnyValue::Bool(truth.is_true())
    } else if value.is_instance_of::<PyInt>() {
        AnyValue::Int(value.extract::<i64>().map(i128::from).or_else(|_| value.extract())?)
    } else if let Ok(items) = value.cast::<PyTuple>() {
        if depth >= AnyValue::DEPTH_MAX {
            return Err(PyValueError::new_err("tuples are nested too deeply"));
        }
        AnyValue::Tuple(items.iter().map(|it| nested(&it, depth + 1)).collect::<PyResult<_>>()?)
    } else if let Ok(bytes) = value.cast::<PyBytes>() {
        AnyValue::Bytes(bytes.as_bytes().into())
    } else if value.is_none() {
        AnyValue::Null
    } else if let Ok(number) = value.cast::<PyFloat>() {
        AnyValue::Double(number.value())
    } else if value.is_instance(uuid_class(value.py())?)? {
        AnyValue::Uuid(value.getattr("bytes")?.extract()?)
    } else {
        let name = value.get_type().name()?;
        return Err(PyTypeError::new_err(format!("a {name} cannot be part of a key")));
    })
}

pub fn to_python<'py>(py: Python<'py>, value: &AnyValue) -> PyResult<Bound<'py, PyAny>> {
    match value {
        AnyValue::Null => py.None().into_bound_py_any(py),
        AnyValue::Bytes(it) => it.into_bound_py_any(py),
        AnyValue::Text(it) => it.into_bound_py_any(py),
        AnyValue::Int(it) => match i64::try_from(*it) {
            Ok(small) => small.into_bound_py_any(py),
            Err(_) => it.into_bound_py_any(py),
        },
        AnyValue::Float(it) => it.into_bound_py_any(py),
        AnyValue::Double(it) => it.into_bound_py_any(py),
        AnyValue::Bool(it) => it.into_bound_py_any(py),
        AnyValue::Uuid(it) => uuid_class(py)?.call1((py.None(), it)),
        AnyValue::Versionstamp(it) => it.as_bytes().into_bound_py_any(py),
        AnyValue::Tuple(items) => {
            let items = items.iter().map(|it| to_python(py, it)).collect::<PyResult<Vec<_>>>()?;
            Ok(PyTuple::new(py, items)?.into_any())
        }
    }
}
