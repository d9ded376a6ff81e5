//! Values kept in memory, by the place that each has on disk.
//!
//! A place is written only once, so an entry is never stale. Eviction is by generalized CLOCK: a hit raises an
//! entry's count, and a hand goes round, lowers each count, and evicts what it finds at zero.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use indexmap::IndexMap;
use parking_lot::{Mutex, MutexGuard};
use rustc_hash::FxBuildHasher;

use super::Pointer;

/// What a table spends on an entry, with its spare room, and the value's reference counts.
const ENTRY_BYTES: usize = 128;
/// A table grows while the lock is held, so each has only a small part of the entries.
const TABLES: usize = 256;
/// Values within so many bytes of a file share a table, where a scan finds them side by side.
const NEIGHBOURHOOD_BYTES: u64 = 64 << 10;
const COUNT_MAX: u8 = 4;
/// Once the hand has passed this many entries, it evicts the one that had the lowest count.
const PASSED_MAX: usize = 64;
/// No value may take more than this fraction of the cache.
const VALUE_DIVISOR: usize = 8;
/// A prime, so that it does not fall in step with the pages of a read.
const OFFERS_FOR_EACH_TAKEN: usize = 13;

#[derive(Default)]
pub struct Cache {
    entries: Mutex<Entries>,
    capacity: AtomicUsize,
    offers: AtomicUsize,
}

pub struct Entries {
    tables: Vec<IndexMap<Pointer, Entry, FxBuildHasher>>,
    /// A table, and a place in it.
    hand: (usize, usize),
    bytes: usize,
}

struct Entry {
    value: Arc<[u8]>,
    count: u8,
}

impl Cache {
    pub fn set_capacity(&self, bytes: usize) {
        self.capacity.store(bytes, Relaxed);
        // Readers get the lock between evictions.
        while self.lock().evict_above(bytes) {}
    }

    pub fn bytes(&self) -> usize {
        self.lock().bytes
    }

    /// For many look-ups in a row.
    pub fn lock(&self) -> MutexGuard<'_, Entries> {
        self.entries.lock()
    }

    pub fn get<T>(&self, pointer: Pointer, take: impl FnOnce(&[u8]) -> T) -> Option<T> {
        self.lock().get(pointer).map(take)
    }

    /// For a reader that keeps the value for a while.
    pub fn share(&self, pointer: Pointer) -> Option<Arc<[u8]>> {
        self.lock().hit(pointer).cloned()
    }

    pub fn insert(&self, pointer: Pointer, value: &[u8]) {
        assert_eq!(pointer.bytes, value.len(), "the pointer is another value's");
        let capacity = self.capacity.load(Relaxed);
        if cost(pointer) <= capacity / VALUE_DIVISOR {
            let entry = Entry { value: value.into(), count: 1 };
            let mut entries = self.lock();
            while entries.evict_above(capacity - cost(pointer)) {}
            entries.insert(pointer, entry);
        }
    }

    /// For what is cheap to read again. A full cache takes only some, among which the busy ones soon are.
    pub fn offer(&self, pointer: Pointer, value: &[u8]) {
        if self.offers.fetch_add(1, Relaxed).is_multiple_of(OFFERS_FOR_EACH_TAKEN)
            || self.has_room_for(pointer)
        {
            self.insert(pointer, value);
        }
    }

    /// For a value that has just been written. Many are never read here, since other replicas serve their keys. So
    /// a full cache takes one only in place of the `replaced` value.
    pub fn insert_written(&self, pointer: Pointer, value: &[u8], replaced: Option<Pointer>) {
        if self.has_room_for(pointer) || replaced.is_some_and(|it| self.lock().remove(it).is_some())
        {
            self.insert(pointer, value);
        }
    }

    fn has_room_for(&self, pointer: Pointer) -> bool {
        self.bytes() + cost(pointer) <= self.capacity.load(Relaxed)
    }

    /// Frees a value that has been replaced, which would otherwise stay until it is evicted.
    pub fn remove(&self, pointer: Pointer) {
        let _freed_without_the_lock = self.lock().remove(pointer);
    }

    pub fn relocate(&self, from: Pointer, to: Pointer) {
        assert_eq!(from.bytes, to.bytes, "a value keeps its length when it moves");
        let mut entries = self.lock();
        if let Some(entry) = entries.remove(from) {
            entries.insert(to, entry);
        }
    }
}

impl Default for Entries {
    fn default() -> Self {
        Self { tables: (0..TABLES).map(|_| IndexMap::default()).collect(), hand: (0, 0), bytes: 0 }
    }
}

impl Entries {
    pub fn get(&mut self, pointer: Pointer) -> Option<&[u8]> {
        self.hit(pointer).map(|it| &it[..])
    }

    fn hit(&mut self, pointer: Pointer) -> Option<&Arc<[u8]>> {
        let entry = self.tables[table_of(pointer)].get_mut(&pointer)?;
        if entry.count < COUNT_MAX {
            entry.count += 1;
        }
        Some(&entry.value)
    }

    fn insert(&mut self, pointer: Pointer, entry: Entry) {
        if self.tables[table_of(pointer)].insert(pointer, entry).is_none() {
            self.bytes += cost(pointer);
        }
    }

    fn remove(&mut self, pointer: Pointer) -> Option<Entry> {
        let table = &mut self.tables[table_of(pointer)];
        let entry = table.swap_remove(&pointer)?;
        if table.len() * 3 < table.capacity() {
            table.shrink_to(table.len() * 3 / 2);
        }
        self.bytes -= cost(pointer);
        Some(entry)
    }

    /// Evicts one entry if they take more than `bytes_max`, and says whether it has.
    fn evict_above(&mut self, bytes_max: usize) -> bool {
        let (mut passed, mut least) = (0, None);
        while self.bytes > bytes_max {
            let (table, place) = self.hand;
            let Some((&pointer, entry)) = self.tables[table].get_index_mut(place) else {
                self.hand = ((table + 1) % TABLES, 0);
                continue;
            };
            // An eviction moves the table's newest entry to this place, so the hand goes on then too.
            self.hand.1 += 1;
            least = least.filter(|&(count, _)| count <= entry.count);
            let &mut (count, victim) = least.get_or_insert((entry.count, pointer));
            if count == 0 || passed == PASSED_MAX {
                return self.remove(victim).is_some();
            }
            (entry.count, passed) = (entry.count - 1, passed + 1);
        }
        false
    }
}

fn cost(pointer: Pointer) -> usize {
    pointer.bytes + ENTRY_BYTES
}

fn table_of(Pointer { file, offset, .. }: Pointer) -> usize {
    file.wrapping_mul(101).wrapping_add(offset / NEIGHBOURHOOD_BYTES) as usize % TABLES
}
