//! The stretches of a backup's log in which a restore or an import was filling some keys.
//!
//! The log has those keys half written, as no application could read them. For applications, the keys
//! keep their old rows until the lock is lifted, and get all the new ones at once. So that is what a
//! backup restores: for a version within a stretch, it replays the log of those keys only up to its start.

use ledgerline_client::RestoreNotice;
use ledgerline_protocol::{KeyRange, Version};

use crate::manifest::{LockedStretch, Manifest};

impl Manifest {
    /// Takes note of a notice that was committed `at` this version. Notices come in order, but the last
    /// ones may come again.
    pub fn add_notice(&mut self, at: Version, notice: &RestoreNotice) {
        let is_same = |it: &LockedStretch| it.from == at && it.range == notice.range;
        if notice.is_finished {
            self.unlock(at, |it| it.from <= at && notice.range.covers(&it.range));
        } else if !self.locked.iter().any(is_same) {
            self.locked.push(LockedStretch { range: notice.range.clone(), from: at, until: None });
        }
    }

    /// Ends the open stretches that are `chosen`, before the version `at`.
    pub fn unlock(&mut self, at: Version, chosen: impl Fn(&LockedStretch) -> bool) {
        for stretch in self.locked.iter_mut().filter(|it| it.until.is_none() && chosen(it)) {
            stretch.until = Some(at);
        }
    }

    /// Cuts `range` into pieces, each with the last version of the log that counts for it at `version`.
    pub(crate) fn pieces_at(&self, range: &KeyRange, version: Version) -> Vec<(KeyRange, Version)> {
        let is_locked = |it: &&LockedStretch| {
            it.from <= version && it.until.is_none_or(|until| version < until)
        };
        let locked = || self.locked.iter().filter(is_locked);
        let inner = locked().flat_map(|it| [&it.range.begin, &it.range.end]);
        let inner = inner.filter(|key| range.contains(key));
        let mut bounds = Vec::from_iter(inner.chain([&range.begin, &range.end]));
        bounds.sort();
        bounds.dedup();
        let pieces = bounds.windows(2).map(|pair| {
            let piece = KeyRange::new(pair[0].clone(), pair[1].clone());
            let starts = locked().filter(|it| it.range.covers(&piece)).map(|it| it.from.minus(1));
            let through = starts.min().unwrap_or(version);
            (piece, through)
        });
        pieces.collect()
    }
}
