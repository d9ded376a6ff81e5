//! Early reads: reading before the read version is known, and proving the rows right afterwards.
//!
//! A client sends a transaction's first reads at its *base*, the newest committed version that it
//! knows, and names their ranges as *probes* in its request for a read version. The resolvers say
//! which ranges have not been written since the base. The rows of such a range are the snapshot at
//! the read version too. The client reads any other range again, and the program sees nothing sooner.
//!
//! The read version is obtained as without probes, and storage sees an ordinary read. A proof rests on:
//!
//! - Each resolver of a range vouches for it, and only if it holds every write since the base and has
//!   compared them all. A base from before a recovery's end, or from a dropped history, is below that.
//! - Resolvers hear of every mutation, even of one that has no write conflict range.
//! - The resolvers are of the read version's generation, and have checked that version's batch.
//! - The base is not above the read version.
//!
//! Each resolver is given only the ranges that touch its keys. One that is behind or silent spoils only those.

use serde::{Deserialize, Serialize};

use crate::{ConflictRanges, KEYSPACE_END, Version};

/// The ranges that a client is reading at `base`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Probes {
    pub base: Version,
    pub ranges: ConflictRanges,
}

impl Probes {
    pub const RANGES_MAX: usize = u128::BITS as usize;
    pub const BYTES_MAX: usize = 16 << 10;

    /// Whether they are within the limits, and name only keys that every client may read.
    pub fn are_permitted(&self) -> bool {
        let mut ranges = self.ranges.iter().enumerate();
        self.ranges.packed().len() <= Self::BYTES_MAX
            && ranges.all(|(place, range)| place < Self::RANGES_MAX && !range.reaches(KEYSPACE_END))
    }
}

/// What resolvers say of some [`Probes`]. The default proves nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Proof {
    /// The last version that the resolvers have checked. It need not be committed.
    pub checked: Version,
    /// Bit `n` is set if range `n` has no write above the base, up to `checked`.
    pub unwritten: u128,
}

impl Proof {
    /// Where [`Self::and`] begins.
    pub const UNOPPOSED: Self = Self { checked: Version(u64::MAX), unwritten: u128::MAX };

    /// For a resolver that was given only the ranges at these `places`: what it says of all ranges, for
    /// a reader at `read_version`. It opposes no others, however far behind it is.
    pub fn widened(self, places: u128, read_version: Version) -> Self {
        if !self.reaches(read_version) {
            return Self { unwritten: !places, ..Self::UNOPPOSED };
        }
        let (mut unwritten, mut left, mut answers) = (!places, places, self.unwritten);
        while left != 0 {
            unwritten |= (answers & 1) << left.trailing_zeros();
            (left, answers) = (left & (left - 1), answers >> 1);
        }
        Self { unwritten, ..self }
    }

    /// What two resolvers say together, each of its own keys.
    pub fn and(self, other: Self) -> Self {
        let checked = self.checked.min(other.checked);
        Self { checked, unwritten: self.unwritten & other.unwritten }
    }

    /// Whether the range at `place` has the same rows at `base` as at `read_version`.
    pub fn holds(&self, place: usize, base: Version, read_version: Version) -> bool {
        base <= read_version && self.reaches(read_version) && self.unwritten >> place & 1 == 1
    }

    fn reaches(&self, read_version: Version) -> bool {
        read_version <= self.checked
    }
}
