//! Telling a cursor that was given out after a restore from one that was given out before it.
//!
//! Restored changes keep their stamps, so both would name the same place. But only the later device is sure to have
//! all that lies behind it. Programs store a cursor's two fields, so the difference must be in those: the stamps of
//! restored changes are given out a little too low, by an amount that depends on the restore. Whoever takes such a
//! cursor at its face value gets some changes twice, and misses none.

use ledgerline_protocol::{Version, Versionstamp};

use super::Cursor;

/// The tag of the restore that ended at this version.
#[derive(Clone, Copy)]
pub(super) struct RestoreTag(pub Version);

impl RestoreTag {
    /// Whether `cursor` lies among the restored changes.
    pub fn applies_to(self, cursor: Cursor) -> bool {
        (Version(1)..self.0).contains(&cursor.stamp.version)
    }

    pub fn put_on(self, cursor: Cursor) -> Cursor {
        shifted(cursor, -self.amount())
    }

    pub fn taken_off(self, cursor: Cursor) -> Cursor {
        shifted(cursor, self.amount())
    }

    /// It is at most 256 versions' worth. Two restores have the same once in 16 million times.
    fn amount(self) -> i128 {
        1 + i128::from(self.0.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40)
    }
}

fn shifted(Cursor { stamp, id }: Cursor, by: i128) -> Cursor {
    let place = ((i128::from(stamp.version.0) << 16) + i128::from(stamp.index) + by).max(0);
    Cursor {
        stamp: Versionstamp { version: Version((place >> 16) as u64), index: place as u16 },
        id,
    }
}
