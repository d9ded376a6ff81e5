//! What futures hold, laid out as C reads it.

use std::{
    ffi::{CString, c_char, c_int},
    path::PathBuf,
    sync::Arc,
};

use bytes::Bytes;
use ledgerline_client::KeyRange;

use crate::database::FDBDatabase;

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

#[repr(C)]
pub struct FDBKeySelector {
    pub key: FDBKey,
    pub or_equal: c_int,
    pub offset: c_int,
}

#[repr(C)]
pub struct FDBMappedKeyValue {
    pub key: FDBKey,
    pub value: FDBKey,
    pub begin: FDBKeySelector,
    pub end: FDBKeySelector,
    pub records: *const FDBKeyValue,
    pub count: c_int,
    pub capacity: c_int,
    pub padding: [u8; 32],
}

const _: () = assert!(size_of::<FDBMappedKeyValue>() == 112, "bindings step by this size");

/// An index entry, the range that it maps to, and the rows there.
pub struct MappedRow<Records> {
    pub entry: (Bytes, Bytes),
    pub range: KeyRange,
    pub records: Records,
}

type Rows = Array<(Bytes, Bytes), FDBKeyValue>;

pub enum Answer {
    Nothing,
    Integer(i64),
    Real(f64),
    Key(Bytes),
    Value(Option<Bytes>),
    Keys(Array<Bytes, FDBKey>),
    Strings(Array<CString, *const c_char>),
    Rows {
        rows: Rows,
        more: bool,
    },
    MappedRows {
        rows: Array<MappedRow<Rows>, FDBMappedKeyValue>,
        more: bool,
    },
    /// The path of a cluster file.
    Cluster(PathBuf),
    Database(Arc<FDBDatabase>),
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

impl FDBKey {
    fn of(key: &Bytes) -> Self {
        let (key, key_length) = parts(key);
        Self { key, key_length }
    }
}

impl Answer {
    pub fn keys(keys: Vec<Bytes>) -> Self {
        Self::Keys(Array::new(keys, FDBKey::of))
    }

    pub fn strings(strings: Vec<CString>) -> Self {
        Self::Strings(Array::new(strings, |string| string.as_ptr()))
    }

    pub fn rows(rows: Vec<(Bytes, Bytes)>, more: bool) -> Self {
        Self::Rows { rows: row_array(rows), more }
    }

    pub fn mapped_rows(rows: Vec<MappedRow<Vec<(Bytes, Bytes)>>>, more: bool) -> Self {
        let rows = rows.into_iter().map(|MappedRow { entry, range, records }| MappedRow {
            entry,
            range,
            records: row_array(records),
        });
        let from = |key| FDBKeySelector { key, or_equal: 0, offset: 1 };
        let rows = Array::new(rows.collect(), |row| {
            let (records, count) = row.records.parts();
            FDBMappedKeyValue {
                key: FDBKey::of(&row.entry.0),
                value: FDBKey::of(&row.entry.1),
                begin: from(FDBKey::of(&row.range.begin)),
                end: from(FDBKey::of(&row.range.end)),
                records,
                count,
                capacity: count,
                padding: [0; 32],
            }
        });
        Self::MappedRows { rows, more }
    }
}

fn row_array(rows: Vec<(Bytes, Bytes)>) -> Rows {
    Array::new(rows, |(key, value)| {
        let ((key, key_length), (value, value_length)) = (parts(key), parts(value));
        FDBKeyValue { key, key_length, value, value_length }
    })
}
