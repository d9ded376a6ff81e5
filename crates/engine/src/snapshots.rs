//! Lasting copies of the live store as it was after one write.

use std::rc::Rc;

use crate::{Engine, Pending};

/// A snapshot's engine gets this fraction of the memory that the live one was made with.
pub const SNAPSHOT_MEMORY_DIVISOR: usize = 8;

/// A node's snapshots, by names that are fit for folders. Each shares the live store's files, so saving one
/// copies no row. It stays as it is when that store is written, moved or erased.
pub trait Snapshots {
    /// Durably saves the live store with all its completed writes, unless `name` is taken. It counts as a write
    /// of that store, and a crash leaves all of the snapshot or none.
    fn save(&self, name: &str) -> Pending<()>;

    /// Each name, with the disk space that the snapshot does not share with the live store.
    fn list(&self) -> Pending<Vec<(String, u64)>>;

    /// What opening the snapshot would return, at a small part of the cost.
    fn metadata(&self, name: &str) -> Pending<Option<Vec<u8>>>;

    /// A closed engine over a snapshot, which is only to be read. At most one may be open for each.
    fn engine(&self, name: &str) -> Rc<dyn Engine>;

    /// Destroys a snapshot whose engine is closed, if there is one. A crash leaves all of it or none.
    fn erase(&self, name: &str) -> Pending<()>;
}
