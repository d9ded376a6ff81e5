//! The plain model that every answer is held against. It shares no logic with the server.
//!
//! Clients record each attempt at a transaction in a [`History`]: what it read, what it wrote, and
//! what it was told. Each attempt that tries to commit also appends its number to the *ledger*,
//! under a versionstamped key. So once the run is over, the store itself says which attempts took
//! effect, how often and in what order, even those whose clients never heard. [`check()`] replays
//! that order on a `BTreeMap`, and compares:
//!
//! - P2: each read with the snapshot at its read version, plus the attempt's own writes;
//! - P3: each commit's reads with what changed between its read version and its commit;
//! - each bounded add, and each refusal of one, with its bounds;
//! - P4: the ledger with what clients were told;
//! - P1: the final contents with the model's, and the ledger with every acknowledgement.
//!
//! That the order agrees with real time is checked as answers arrive, by the [`Recorder`].

mod arithmetic;
mod bounds;
mod check;
mod history;
mod recorder;
mod snapshots;
mod store;
#[cfg(test)]
mod tests;

pub use arithmetic::{Arithmetic, OPERAND_BYTES_MAX};
pub use check::check;
pub use history::{AttemptCounts, History, Query};
use ledgerline_protocol::{Key, KeyRange, Value, Version};
pub use recorder::Recorder;
pub use snapshots::Snapshots;
pub use store::Write;

pub type Row = (Key, Value);

/// The keys that recorded transactions may use. Nothing else may write them.
pub const MODELLED: KeyRange = KeyRange::of_static(b"model/", b"model0");
pub const LEDGER: KeyRange = KeyRange::of_static(b"ledger/", b"ledger0");

/// The part of the ledger that commits from version `first` up to `end` write. No range changes
/// more often, so none shows a stale answer sooner.
pub fn ledger_between(first: Version, end: Version) -> KeyRange {
    let bound = |version: Version| [&LEDGER.begin[..], &version.0.to_be_bytes()].concat();
    KeyRange::new(bound(first), bound(end))
}

/// A key or value, cut short if it is long.
pub fn show(bytes: &[u8]) -> String {
    match bytes.split_at_checked(40) {
        Some((start, _)) => format!("\"{}\"… ({} bytes)", start.escape_ascii(), bytes.len()),
        None => format!("\"{}\"", bytes.escape_ascii()),
    }
}

/// Describes the first place where two lists of rows differ, if they do.
pub fn difference(found: &[Row], expected: &[Row]) -> Option<String> {
    let at = (0..found.len().max(expected.len())).find(|&at| found.get(at) != expected.get(at))?;
    let describe = |row: Option<&Row>| match row {
        Some((key, value)) => format!("{} = {}", show(key), show(value)),
        None => "nothing".into(),
    };
    Some(format!(
        "row {at} is {}, but should be {}",
        describe(found.get(at)),
        describe(expected.get(at))
    ))
}
