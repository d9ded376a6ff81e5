//! The engine of our own: an index in memory that can be paged out, with large values in files.
//!
//! A log-structured tree pays for merging and for searching several levels even when all of it would fit in
//! memory. A B-tree that does not fit pays a read and a write for each row. Here each [`partition`] of the keys is
//! one or the other, as memory allows: a flat list of leaves, or a small log-structured tree.
//!
//! ```text
//!  threads ─▶ store ─▶ index ─▶ partition ─▶ layer (memory), run (disk) ─▶ leaf
//!               ├────▶ streams (value files), journal, writer ─▶ change, delta, usage
//!               ├────▶ upkeep: which partitions to flush, load or page out ─▶ flush, merge_policy, checkpoint
//!               └────▶ collector: empties files that are mostly garbage, or all of them in a purge ─▶ census
//! ```
//!
//! Only `threads`, `scrub` and `file_age` have threads or a clock, so the simulator runs all the rest. These rules make a crash safe:
//!
//! 1. Values are synced before the [`journal`] points to them.
//! 2. Runs and the journal are synced before a [`checkpoint`] names them.
//! 3. A file is removed only after a durable checkpoint has stopped needing it.
//! 4. A sector with durable rows is never written again.

#[cfg(test)]
mod bounds_tests;
mod budget;
mod census;
mod change;
mod checkpoint;
mod collector;
mod conversion;
mod delta;
#[cfg(test)]
mod delta_tests;
mod file_age;
mod flush;
#[cfg(test)]
mod hidden_garbage_tests;
mod index;
mod journal;
mod journal_extent;
mod layer;
mod leaf;
mod memory;
mod merge_policy;
mod merging_scan;
mod metadata;
mod old_index;
mod parity;
mod partition;
mod purge;
mod records;
mod recovery;
mod run;
mod scrub;
mod snapshot;
mod snapshot_folders;
mod start_check;
mod store;
mod streams;
#[cfg(test)]
mod tests;
mod threads;
mod twin;
mod upkeep;
mod usage;
mod writer;

pub use conversion::{OldLayout, OldTables, remove_old_index};
pub use leaf::Entry;
pub use old_index::{OldIndex, OldVisitor};
pub use threads::NativeEngine;
pub use twin::Twin;
pub use writer::Written;
