//! Size estimates and split points, from RocksDB's file indexes alone.

use std::ops::Range;

use rust_rocksdb::{DB, SizeApproximationOptions};

use crate::Result;

/// Keys that agree in this many bytes beyond the range's own bounds are not told apart.
const DEPTH_BYTES_MAX: usize = 64;

pub(super) fn sizes(db: &DB, ranges: &[Range<Vec<u8>>]) -> Result<Vec<u64>> {
    let ranges: Vec<_> =
        ranges.iter().map(|range| rust_rocksdb::Range::new(&range.start, &range.end)).collect();
    let mut options = SizeApproximationOptions::default();
    options.set_include_files(true);
    options.set_include_memtables(true);
    Ok(db.get_approximate_sizes_with_options(&options, &ranges)?)
}

pub(super) fn split_points(db: &DB, range: &Range<Vec<u8>>, parts: usize) -> Result<Vec<Vec<u8>>> {
    let size_before = |key: &[u8]| Ok(sizes(db, &[range.start.clone()..key.to_vec()])?[0]);
    let total = size_before(&range.end)?;
    let mut points: Vec<Vec<u8>> = Vec::new();
    for part in 1..parts as u64 {
        let target = total / parts as u64 * part;
        let point = key_at(range, target, total / parts as u64 / 32, size_before)?;
        if *points.last().unwrap_or(&range.start) < point {
            points.push(point);
        }
    }
    Ok(points)
}

/// Finds, one bit at a time, the last key with at most `target` bytes before it. It stops at the
/// first length that comes within `tolerance`, so split points are short.
fn key_at(
    range: &Range<Vec<u8>>,
    target: u64,
    tolerance: u64,
    size_before: impl Fn(&[u8]) -> Result<u64>,
) -> Result<Vec<u8>> {
    let mut key: Vec<u8> =
        range.start.iter().zip(&range.end).take_while(|(a, b)| a == b).map(|(a, _)| *a).collect();
    let mut best = (0, range.start.clone());
    for last in key.len()..key.len() + DEPTH_BYTES_MAX {
        key.push(0);
        for bit in (0..8).rev() {
            key[last] |= 1 << bit;
            if key <= range.start {
                continue;
            }
            let size = if key < range.end { size_before(&key)? } else { u64::MAX };
            if size > target {
                key[last] &= !(1 << bit);
            } else if size > best.0 {
                best = (size, key.clone());
            }
        }
        if target - best.0 <= tolerance {
            break;
        }
    }
    Ok(best.1)
}
