//! What futures hold, laid out as C reads it.

use std::ffi::{CString, c_char, c_int};

use bytes::Bytes;

#[repr(C, packed(4))]
pub struct FDBKey {
    pub key: *const u8,
    pub key_length: c_int,
}

#[repr(C, packed(4))]
pub struct FDBKeyValue {
    pub key: *const u8,
    pub key_length: c_int,
    pub value: *const u8,
    pub value_length: c_int,
}

pub enum Answer {
    Nothing,
    Integer(i64),
    Real(f64),
    Key(Bytes),
    Value(Option<Bytes>),
    Keys(Array<Bytes, FDBKey>),
    Strings(Array<CString, *const c_char>),
    Rows { rows: Array<(Bytes, Bytes), FDBKeyValue>, more: bool },
}

/// A C array whose elements point into memory that `_owners` keeps alive.
pub struct Array<Owner, Element> {
    _owners: Vec<Owner>,
    elements: Vec<Element>,
}

// SAFETY: the elements point only into the owners' heap memory, which never moves or changes.
unsafe impl<Owner: Send, Element> Send for Array<Owner, Element> {}

impl<Owner, Element> Array<Owner, Element> {
    fn new(owners: Vec<Owner>, point: impl Fn(&Owner) -> Element) -> Self {
        Self { elements: owners.iter().map(point).collect(), _owners: owners }
    }

    pub fn parts(&self) -> (*const Element, c_int) {
        parts(&self.elements)
    }
}

pub fn parts<T>(slice: &[T]) -> (*const T, c_int) {
    (slice.as_ptr(), slice.len().try_into().expect("answers are far smaller than 2 GB"))
}

impl Answer {
    pub fn keys(keys: Vec<Bytes>) -> Self {
        Self::Keys(Array::new(keys, |key| {
            let (key, key_length) = parts(key);
            FDBKey { key, key_length }
        }))
    }

    pub fn strings(strings: Vec<CString>) -> Self {
        Self::Strings(Array::new(strings, |string| string.as_ptr()))
    }

    pub fn rows(rows: Vec<(Bytes, Bytes)>, more: bool) -> Self {
        let rows = Array::new(rows, |(key, value)| {
            let ((key, key_length), (value, value_length)) = (parts(key), parts(value));
            FDBKeyValue { key, key_length, value, value_length }
        });
        Self::Rows { rows, more }
    }
}
