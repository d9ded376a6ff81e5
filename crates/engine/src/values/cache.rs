//! Values kept in memory, by the place that each has on disk.
//!
//! A place is written only once, so an entry is never stale.

use std::collections::VecDeque;

use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxHashMap;

use super::Pointer;

/// What the table and the queue spend on an entry.
const ENTRY_BYTES: usize = 96;

#[derive(Default)]
pub struct Cache(Mutex<Entries>);

#[derive(Default)]
pub struct Entries {
    values: FxHashMap<Pointer, Box<[u8]>>,
    oldest_first: VecDeque<Pointer>,
    bytes: usize,
    capacity: usize,
}

impl Cache {
    pub fn set_capacity(&self, bytes: usize) {
        self.lock().capacity = bytes;
    }

    /// For many look-ups in a row.
    pub fn lock(&self) -> MutexGuard<'_, Entries> {
        self.0.lock()
    }

    pub fn get<T>(&self, pointer: Pointer, take: impl FnOnce(&[u8]) -> T) -> Option<T> {
        self.lock().get(pointer).map(take)
    }

    pub fn insert(&self, pointer: Pointer, value: &[u8]) {
        self.lock().insert(pointer, value.into());
    }

    pub fn remove(&self, pointer: Pointer) {
        self.lock().values.remove(&pointer);
    }

    pub fn relocate(&self, from: Pointer, to: Pointer) {
        let mut entries = self.lock();
        if let Some(value) = entries.values.remove(&from) {
            entries.insert(to, value);
        }
    }
}

impl Entries {
    pub fn get(&mut self, pointer: Pointer) -> Option<&[u8]> {
        self.values.get(&pointer).map(|value| &value[..])
    }

    fn insert(&mut self, pointer: Pointer, value: Box<[u8]>) {
        self.values.insert(pointer, value);
        self.oldest_first.push_back(pointer);
        self.bytes += pointer.bytes + ENTRY_BYTES;
        while let Some(oldest) = self.oldest_first.pop_front_if(|_| self.bytes > self.capacity) {
            self.values.remove(&oldest);
            self.bytes -= oldest.bytes + ENTRY_BYTES;
        }
    }
}
