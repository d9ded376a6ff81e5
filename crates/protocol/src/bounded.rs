//! The bounded add: an addition that commits only if its result is within bounds, and conflicts with no other such.
//!
//! Nobody in the pipeline knows the key's value. The work is divided so that nobody needs to:
//!
//! - The client reads the value at its read version. If the bounds are passed there, it refuses the transaction itself.
//!   Otherwise it sends an ordinary add, and the [`Margin`] by which others may change the value first.
//! - The resolvers count the key as read and written, except between two bounded adds. Even a write with no conflict
//!   range counts. So from the read version to the commit, only bounded adds can have changed it.
//! - The sequencer sums those in their order, and commits the transaction if the sum is within its margin.
//!
//! Logs, storage, feeds, backups and standbys see only the ordinary add.

use serde::{Deserialize, Serialize};

use crate::Key;

/// The most keys that one commit may list. A client reads and writes any others in the ordinary way, and then a write with no
/// conflict range counts against all of the commit's reads.
pub const KEYS_MAX: usize = 1000;

/// All that one transaction adds to one key. The key need not be among its conflict ranges.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BoundedAdd<K = Key> {
    pub key: K,
    /// It wraps, as the add does.
    pub amount: i64,
    pub margin: Margin,
}

/// Stands for a key at the sequencer, whose memory and traffic must not follow the lengths of keys. It is the first
/// half of the key's SHA-256, so that no tenant can find a key with the digest of another's.
pub type KeyDigest = [u8; 16];

/// How far a value may have fallen and risen since the read version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Margin {
    pub below: u64,
    pub above: u64,
}

impl Margin {
    pub const ANY: Self = Self { below: u64::MAX, above: u64::MAX };

    /// `None` unless `value` is from `least` to `most`.
    pub fn around(value: i64, least: i64, most: i64) -> Option<Self> {
        let margin = Self { below: value.abs_diff(least), above: value.abs_diff(most) };
        (least..=most).contains(&value).then_some(margin)
    }

    /// What both leave.
    pub fn and(self, other: Self) -> Self {
        Self { below: self.below.min(other.below), above: self.above.min(other.above) }
    }

    /// `change` may have wrapped, since a value can rise or fall by more than `i64::MAX`. The values in a margin are
    /// at most 2⁶⁴, so no two are taken for each other.
    pub fn allows(self, change: i64) -> bool {
        change.cast_unsigned() <= self.above || change.wrapping_neg().cast_unsigned() <= self.below
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_margin_allows_just_the_changes_that_end_within_its_bounds() {
        let edges = [i64::MIN, i64::MIN + 1, -2, -1, 0, 1, 2, i64::MAX - 1, i64::MAX];
        let pairs = || edges.into_iter().flat_map(|a| edges.map(|b| (a, b)));
        for ((least, most), (value, later)) in pairs().flat_map(|a| pairs().map(move |b| (a, b))) {
            let is_within = |it| least <= it && it <= most;
            let allows =
                Margin::around(value, least, most).map(|it| it.allows(later.wrapping_sub(value)));
            assert_eq!(allows, is_within(value).then_some(is_within(later)));
        }
    }
}
