//! `Index` and `Query`: what a record lists, and which of that to read.
//!
//! Values of different types never compare equal in a key, so a query with `"7"` for `7` would just find nothing.
//! Rust's compiler prevents that. Here each index declares its type, and every value is held against it.

use ledgerline_layers::{
    Scan,
    records::{AnyValue, IndexEntries, IndexId, IndexVersion, RecordStore},
    tuple,
};
use pyo3::{
    exceptions::{PyTypeError, PyValueError},
    prelude::*,
    types::{PyBool, PyBytes, PyFloat, PyFrozenSet, PyInt, PyList, PySet, PyString, PyTuple},
};

use crate::values::{from_python, uuid_class};

#[pyclass(frozen, generic, module = "ledgerline")]
pub struct Index {
    #[pyo3(get)]
    pub id: IndexId,
    shape: Shape,
    type_name: String,
    value: Py<PyAny>,
    amount: Option<Py<PyAny>>,
    pub version: Option<IndexVersion>,
    pub is_unique: bool,
    pub is_aggregate: bool,
    pub is_expiry: bool,
}

/// The type of an index's values.
#[derive(PartialEq)]
enum Shape {
    Null,
    Bytes,
    Text,
    Int,
    Double,
    Bool,
    Uuid,
    Tuple(Vec<Shape>),
    Either(Vec<Shape>),
}

#[pyclass(frozen, generic, module = "ledgerline")]
pub struct Query {
    pub index: Py<Index>,
    bounds: Bounds,
}

enum Bounds {
    Equal(AnyValue),
    Prefix(AnyValue),
    Between(Option<AnyValue>, Option<AnyValue>),
}

#[pymethods]
impl Index {
    #[new]
    #[pyo3(signature = (
        id, r#type, value, *, version = Some(1), unique = false, aggregate = false, amount = None, expiry = false
    ))]
    #[allow(clippy::too_many_arguments, reason = "Python passes them by name")]
    fn new(
        id: IndexId,
        r#type: &Bound<'_, PyAny>,
        value: Bound<'_, PyAny>,
        version: Option<IndexVersion>,
        unique: bool,
        aggregate: bool,
        amount: Option<Bound<'_, PyAny>>,
        expiry: bool,
    ) -> PyResult<Self> {
        if !amount.iter().chain([&value]).all(|it| it.is_callable()) {
            return Err(PyTypeError::new_err("`value` and `amount` are functions of a record"));
        }
        Ok(Self {
            id,
            shape: Shape::of(r#type)?,
            type_name: r#type.repr()?.to_string(),
            value: value.unbind(),
            version,
            is_unique: unique,
            is_aggregate: aggregate || amount.is_some(),
            is_expiry: expiry,
            amount: amount.map(Bound::unbind),
        })
    }

    fn equal(this: Py<Self>, value: &Bound<'_, PyAny>) -> PyResult<Query> {
        Ok(Query { bounds: Bounds::Equal(this.get().whole(value)?), index: this })
    }

    fn prefix(this: Py<Self>, first: &Bound<'_, PyTuple>) -> PyResult<Query> {
        Ok(Query { bounds: Bounds::Prefix(this.get().fit(first, Extent::Beginning)?), index: this })
    }

    #[pyo3(signature = (begin = None, end = None))]
    fn between(
        this: Py<Self>,
        begin: Option<&Bound<'_, PyAny>>,
        end: Option<&Bound<'_, PyAny>>,
    ) -> PyResult<Query> {
        let [begin, end] =
            [begin, end].map(|it| it.map(|it| this.get().fit(it, Extent::Beginning)).transpose());
        Ok(Query { bounds: Bounds::Between(begin?, end?), index: this })
    }
}

/// How much of a tuple a value must be.
#[derive(Clone, Copy, PartialEq)]
enum Extent {
    Whole,
    Beginning,
}

impl Index {
    /// Adds what `record` lists in this index.
    pub fn list(&self, record: &Bound<'_, PyAny>, entries: &mut IndexEntries<'_>) -> PyResult<()> {
        let py = record.py();
        let listed = self.value.bind(py).call1((record,))?;
        let is_many = listed.is_instance_of::<PyList>()
            || listed.is_instance_of::<PySet>()
            || listed.is_instance_of::<PyFrozenSet>();
        let mut values = if is_many {
            listed.try_iter()?.map(|it| self.whole(&it?)).collect::<PyResult<_>>()?
        } else if listed.is_none() && self.shape.fit(&AnyValue::Null, Extent::Whole).is_none() {
            return Ok(());
        } else {
            vec![self.whole(&listed)?]
        };
        let Some(amount) = &self.amount else {
            values.iter().for_each(|value| entries.add(self.id, value));
            return Ok(());
        };
        let amount = amount.bind(py).call1((record,))?.extract()?;
        // A value that comes twice has the record's amount once.
        values.sort_by_cached_key(tuple::pack);
        values.dedup();
        values.iter().for_each(|value| entries.add_amount(self.id, value, amount));
        Ok(())
    }

    pub fn whole(&self, value: &Bound<'_, PyAny>) -> PyResult<AnyValue> {
        self.fit(value, Extent::Whole)
    }

    fn fit(&self, value: &Bound<'_, PyAny>, extent: Extent) -> PyResult<AnyValue> {
        let Self { id, type_name, .. } = self;
        self.shape.fit(&from_python(value)?, extent).ok_or_else(|| {
            PyTypeError::new_err(format!("index {id} holds {type_name}, which {value:?} is not"))
        })
    }
}

impl Query {
    pub fn scan<R>(&self, store: &RecordStore<R>) -> Scan {
        let id = self.index.get().id;
        match &self.bounds {
            Bounds::Equal(value) => store.index_equal(id, value),
            Bounds::Prefix(first) => store.index_prefix(id, first),
            Bounds::Between(begin, end) => {
                let key = |value| store.index_between(id, value, value).range.begin;
                let mut scan = store.index(id);
                scan.range.begin = begin.as_ref().map_or(scan.range.begin, key);
                scan.range.end = end.as_ref().map_or(scan.range.end, key);
                scan
            }
        }
    }
}

impl Shape {
    fn of(class: &Bound<'_, PyAny>) -> PyResult<Self> {
        let py = class.py();
        let plain = [
            (py.None().bind(py).get_type(), Self::Null),
            (py.get_type::<PyBytes>(), Self::Bytes),
            (py.get_type::<PyString>(), Self::Text),
            (py.get_type::<PyInt>(), Self::Int),
            (py.get_type::<PyFloat>(), Self::Double),
            (py.get_type::<PyBool>(), Self::Bool),
            (uuid_class(py)?.clone(), Self::Uuid),
        ];
        if let Some((_, shape)) = plain.into_iter().find(|(it, _)| it.is(class)) {
            return Ok(shape);
        }
        let typing = py.import("typing")?;
        let origin = typing.call_method1("get_origin", (class,))?;
        let parts = || -> PyResult<_> {
            typing
                .call_method1("get_args", (class,))?
                .try_iter()?
                .map(|it| Self::of(&it?))
                .collect()
        };
        if origin.is(py.get_type::<PyTuple>()) {
            parts().map(Self::Tuple)
        } else if origin.is(typing.getattr("Union")?)
            || origin.is(py.import("types")?.getattr("UnionType")?)
        {
            parts().map(Self::Either)
        } else {
            Err(PyValueError::new_err(format!(
                "an index holds str, bytes, int, float, bool, UUID, or tuples and unions of those, not {class:?}"
            )))
        }
    }

    /// The value as an index of this type holds it, if it can.
    fn fit(&self, value: &AnyValue, extent: Extent) -> Option<AnyValue> {
        match (self, value) {
            (Self::Null, AnyValue::Null)
            | (Self::Bytes, AnyValue::Bytes(_))
            | (Self::Text, AnyValue::Text(_))
            | (Self::Int, AnyValue::Int(_))
            | (Self::Double, AnyValue::Double(_))
            | (Self::Bool, AnyValue::Bool(_))
            | (Self::Uuid, AnyValue::Uuid(_)) => Some(value.clone()),
            (Self::Double, &AnyValue::Int(number)) => Some(AnyValue::Double(number as f64)),
            (Self::Either(shapes), _) => shapes.iter().find_map(|it| it.fit(value, extent)),
            (Self::Tuple(shapes), AnyValue::Tuple(items))
                if items.len() == shapes.len()
                    || items.len() < shapes.len() && extent == Extent::Beginning =>
            {
                let items = shapes.iter().zip(items).map(|(it, item)| it.fit(item, Extent::Whole));
                items.collect::<Option<_>>().map(AnyValue::Tuple)
            }
            _ => None,
        }
    }
}
