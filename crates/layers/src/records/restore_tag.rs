//! Telling a cursor that was given out after a restore from one that was given out before it.
//!
//! Restored changes keep their stamps, so both would name the same place. But only the later device is sure to have
//! all that lies behind it. Programs store a cursor's two fields, so the difference must be in those: the stamps of
//! restored changes are given out a little too low, and with an index that marks the restore. Whoever takes such a
//! cursor at its face value gets some changes twice, and misses none.

use ledgerline_protocol::{Version, Versionstamp};

use super::Cursor;

/// So many transactions of one batch get different stamps.
const INDEXES_KEPT: u16 = 1024;

/// The tag of the restore that ended at this version.
#[derive(Clone, Copy)]
pub(super) struct RestoreTag(pub Version);

impl RestoreTag {
    /// Whether `cursor` lies among the restored changes.
    pub fn applies_to(self, cursor: Cursor) -> bool {
        (Version(1)..self.0).contains(&cursor.stamp.version)
    }

    /// Whether `cursor` was given out after this restore, going by its mark alone.
    pub fn is_on(self, cursor: Cursor) -> bool {
        self.applies_to(cursor) && cursor.stamp.index == self.mark()
    }

    /// The index moves into the version, to make room for the mark. Stamps keep their order unless batches have
    /// over a transaction a version, and even then each cursor leads on from its own change.
    pub fn put_on(self, Cursor { stamp, id }: Cursor) -> Cursor {
        let lowered_by =
            INDEXES_KEPT - stamp.index.min(INDEXES_KEPT - 1) + (self.hash() >> 55) as u16;
        let version = stamp.version.minus(lowered_by.into());
        Cursor { stamp: Versionstamp { version, index: self.mark() }, id }
    }

    /// Where to go on from, if `cursor` has this tag. Its record has the stamp `now`.
    pub fn taken_off(self, cursor: Cursor, now: Versionstamp) -> Option<Cursor> {
        let untagged = Cursor { stamp: now, ..cursor };
        match self.applies_to(untagged) {
            true => (self.put_on(untagged) == cursor).then_some(untagged),
            // The record has been saved since, so its former place is known only roughly.
            false => self.is_on(cursor).then_some(cursor),
        }
    }

    /// An index that no batch reaches, and that [`Cursor::through`] does not have. Two restores have the same
    /// once in 32,767 times, and also lower the versions alike once in 16 million.
    fn mark(self) -> u16 {
        0x8000 + ((self.hash() >> 24) as u32 % 0x7fff) as u16
    }

    fn hash(self) -> u64 {
        self.0.0.wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }
}
