use std::{collections::BTreeMap, ops::RangeInclusive};

use bytes::Bytes;
use ledgerline_protocol::{Key, KeyRange, Value, Versionstamp, limits::VALUE_BYTES_MAX};

use super::{Arithmetic, Query, Row};

#[derive(Clone, Debug)]
pub enum Write {
    Set(Key, Value),
    Clear(Key),
    ClearRange(KeyRange),
    Add(Key, i64),
    AddWithin(Key, i64, RangeInclusive<i64>),
    Arithmetic(Arithmetic, Key, Value),
    Append(Key, Value),
    ByteMin(Key, Value),
    ByteMax(Key, Value),
    CompareAndClear(Key, Value),
    /// Sets the key to the transaction's versionstamp.
    Stamp(Key),
}

impl Write {
    /// What [`Write::Add`] takes a value for.
    pub fn number(value: &[u8]) -> i64 {
        i64::from_le_bytes(std::array::from_fn(|at| value.get(at).copied().unwrap_or(0)))
    }

    /// Whether it decides the value of `key` whatever that was before.
    pub(super) fn overwrites(&self, key: &[u8]) -> bool {
        match self {
            Self::Set(own, _) | Self::Clear(own) | Self::Stamp(own) => own == key,
            Self::ClearRange(range) => range.contains(key),
            // This leaves no doubt about some values, but a client is not expected to notice.
            Self::Add(..)
            | Self::AddWithin(..)
            | Self::Arithmetic(..)
            | Self::Append(..)
            | Self::ByteMin(..)
            | Self::ByteMax(..)
            | Self::CompareAndClear(..) => false,
        }
    }
}

/// Keys, and the values that they had before some writes, oldest first.
pub(super) type Undo = Vec<(Key, Option<Value>)>;

/// The whole database, at one version.
#[derive(Default)]
pub(super) struct Store(BTreeMap<Key, Value>);

impl Store {
    pub fn read(&self, query: &Query) -> Vec<Row> {
        let rows = self.0.range(query.range.begin.clone()..query.range.end.clone());
        let rows = rows.map(|(key, value)| (key.clone(), value.clone()));
        match query.reverse {
            true => rows.rev().take(query.limit).collect(),
            false => rows.take(query.limit).collect(),
        }
    }

    pub fn number(&self, key: &Key) -> i64 {
        self.0.get(key).map_or(0, |value| Write::number(value))
    }

    /// Notes in `undo` each key whose value changes.
    pub fn apply(&mut self, write: &Write, stamp: Versionstamp, undo: &mut Undo) {
        let old = |key: &Key| self.0.get(key).cloned().unwrap_or_default();
        let (key, new) = match write {
            Write::ClearRange(range) => {
                let cleared =
                    self.0.extract_if(range.begin.clone()..range.end.clone(), |_, _| true);
                return undo.extend(cleared.map(|(key, value)| (key, Some(value))));
            }
            Write::Set(key, value) => (key, Some(value.clone())),
            Write::Clear(key) => (key, None),
            Write::Stamp(key) => (key, Some(Bytes::copy_from_slice(&stamp.to_bytes()))),
            Write::Add(key, delta) | Write::AddWithin(key, delta, _) => {
                let sum = Write::number(&old(key)).wrapping_add(*delta);
                (key, Some(Bytes::copy_from_slice(&sum.to_le_bytes())))
            }
            Write::Arithmetic(operation, key, operand) => {
                (key, Some(operation.apply(self.0.get(key), operand)))
            }
            Write::ByteMin(key, value) => {
                (key, self.0.get(key).into_iter().chain([value]).min().cloned())
            }
            Write::Append(key, more) if old(key).len() + more.len() > VALUE_BYTES_MAX => return,
            Write::Append(key, more) => (key, Some([old(key), more.clone()].concat().into())),
            Write::ByteMax(key, value) => (key, Some(old(key).max(value.clone()))),
            Write::CompareAndClear(key, value) if self.0.get(key) == Some(value) => (key, None),
            Write::CompareAndClear(..) => return,
        };
        if self.0.get(key) != new.as_ref() {
            undo.push((key.clone(), self.put(key.clone(), new)));
        }
    }

    pub fn roll_back(&mut self, undo: Undo) {
        for (key, value) in undo.into_iter().rev() {
            self.put(key, value);
        }
    }

    fn put(&mut self, key: Key, value: Option<Value>) -> Option<Value> {
        match value {
            Some(value) => self.0.insert(key, value),
            None => self.0.remove(&key),
        }
    }
}
