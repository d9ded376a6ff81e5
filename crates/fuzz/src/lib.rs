//! Whatever bytes a decoder is given, it must not panic, hang, or allocate out of proportion.
//!
//! `scripts/fuzz` runs these targets under libFuzzer, and the tests run them briefly on random
//! input. Random bytes never pass a checksum, so each target also tries its input with the right ones.

mod connection;

use ledgerline_protocol::{
    ClusterFile, codec, messages,
    shard_map::{self, DistributorLock, Shard},
};
use ledgerline_server::fuzzing;

pub type Target = fn(&[u8]);

pub const TARGETS: &[(&str, Target)] = &[
    ("callee", connection::callee),
    ("caller", connection::caller),
    ("messages", message),
    ("commit", fuzzing::commit),
    ("log", fuzzing::log_segment),
    ("files", files),
];

/// Sequences reserve up to a mebibyte before their elements are seen, and a few can nest.
const ALLOCATED_BYTES_BASE: u64 = 4 << 20;
/// One byte on the wire can stand for an empty value that takes a few words in memory.
const ALLOCATED_BYTES_PER_BYTE: u64 = 256;

pub fn check(target: Target, input: &[u8]) {
    let peak = allocation_counter::measure(|| target(input)).bytes_max;
    let allowed = ALLOCATED_BYTES_BASE + ALLOCATED_BYTES_PER_BYTE * input.len() as u64;
    assert!(peak <= allowed, "{} bytes of input took {peak} of memory", input.len());
}

/// Every request and every reply, by tag.
fn message(input: &[u8]) {
    if let Some((&tag, body)) = input.split_first() {
        messages::decodes(tag, body);
    }
}

/// The small things on disk: a node's files, storage's own rows, the shard map, the cluster file.
fn files(input: &[u8]) {
    let checked = [input, &codec::checksum(input).to_le_bytes()].concat();
    for bytes in [input, &checked] {
        fuzzing::small_files(bytes);
        _ = Shard::decode(bytes).map(|shard| shard.assignees().count());
        _ = DistributorLock::decode(bytes);
        _ = shard_map::decode_number(bytes);
    }
    let text = String::from_utf8_lossy(input);
    for text in [text.to_string(), format!("ledgerline:{text}")] {
        _ = text.parse::<ClusterFile>();
    }
}
