//! The owner's metadata, as a record of the journal has it.
//!
//! A storage server's lists all its ranges, a quarter of a megabyte for a terabyte, and differs in a few places from one
//! write to the next. So a record has only those, and a checkpoint has all of it.

use memchr::memmem;
use serde::{Deserialize, Serialize};

use super::leaf::shared_bytes;

/// A search is for so many bytes. Long metadata has many keys that begin alike, so there a few would mislead it.
const WANTED_BYTES_MIN: usize = 32;
const WANTED_BYTES_MAX: usize = 512;
/// Each search may go through all of the old metadata. What is left after so many is recorded as it is.
const SEARCHES_MAX: usize = 64;

/// Layout 3 has the first two variants, which postcard encodes as it does an `Option`.
#[derive(Default, Serialize, Deserialize)]
pub enum Metadata<'a> {
    #[default]
    Unchanged,
    Whole(&'a [u8]),
    Patched(Vec<Piece<'a>>),
}

/// New bytes, and then the offset and length of some old ones.
type Piece<'a> = (&'a [u8], usize, usize);

impl<'a> Metadata<'a> {
    /// What makes `new` of `old`.
    pub fn between(old: &[u8], new: &'a [u8]) -> Self {
        let (mut pieces, mut rest, mut unmatched) = (Vec::new(), new, 0);
        let wanted_bytes = (new.len() / 64).clamp(WANTED_BYTES_MIN, WANTED_BYTES_MAX);
        for _ in 0..SEARCHES_MAX {
            let Some(wanted) = rest.get(unmatched..unmatched + wanted_bytes) else { break };
            let Some(offset) = memmem::find(old, wanted) else {
                unmatched += unmatched.max(wanted_bytes);
                continue;
            };
            let bytes = shared_bytes(&old[offset..], &rest[unmatched..]);
            pieces.push((&rest[..unmatched], offset, bytes));
            (rest, unmatched) = (&rest[unmatched + bytes..], 0);
        }
        if pieces.is_empty() {
            return Self::Whole(new);
        }
        pieces.push((rest, 0, 0));
        Self::Patched(pieces)
    }

    /// `metadata` must be that of the record before.
    pub fn apply(&self, metadata: &mut Option<Vec<u8>>) {
        match self {
            Self::Unchanged => {}
            Self::Whole(new) => *metadata = Some(new.to_vec()),
            Self::Patched(pieces) => {
                let old = metadata.take().expect("a patch follows some metadata");
                let parts =
                    pieces.iter().flat_map(|&(new, offset, bytes)| [new, &old[offset..][..bytes]]);
                *metadata = Some(Vec::from_iter(parts).concat());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use proptest::prelude::*;

    use super::super::{budget::Budget, store::Store, twin::setting};
    use super::*;
    use crate::SimpleBatch;

    proptest! {
        #[test]
        fn a_patch_gives_the_new_metadata(
            old in prop::collection::vec(0..3u8, 0..3000),
            edits in prop::collection::vec((0..3000usize, 0..80usize, prop::collection::vec(0..3u8, 0..80)), 0..50),
        ) {
            let mut new = old.clone();
            for (at, removed, added) in edits {
                new.splice(at.min(new.len())..(at + removed).min(new.len()), added);
            }
            let mut patched = Some(old.clone());
            Metadata::between(&old, &new).apply(&mut patched);
            prop_assert_eq!(patched, Some(new));
        }
    }

    /// Like a storage server's: a position, its ranges with a long prefix and one that has just come, and a checksum.
    fn manifest(ranges: u32, write: u32) -> Vec<u8> {
        let range = |number| format!("{:p<40}{number:08}", "").repeat(2);
        let held = (0..ranges).map(|it| range(2 * it + u32::from(it == write * 7 % ranges)));
        format!("{}{}{:08x}", write * 99, String::from_iter(held), !write).into()
    }

    #[test]
    fn a_write_takes_as_much_of_the_journal_with_many_ranges_as_with_few() {
        let costs = [10, 4000].map(|ranges| {
            let folder = Arc::default();
            let open = || Store::open(setting(&folder, Budget::new(64 << 20, 0)), None).unwrap();
            let store = open();
            let write = |number| store.write(&SimpleBatch::default(), &manifest(ranges, number));
            write(0).unwrap();
            let before = store.writer.lock().written.journal;
            (1..=100).try_for_each(write).and_then(|()| store.make_durable()).unwrap();
            assert!(open().metadata() == Some(manifest(ranges, 100)));
            store.writer.lock().written.journal - before
        });
        assert_eq!(costs[0], costs[1]);
    }
}
