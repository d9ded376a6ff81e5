//! Making sure that a manifest is of this cluster's history, before a worker goes on from it.
//!
//! It may not be. A forced recovery drops commits that the backup has. And a copy of the cluster's
//! disks has the same job, and can be started elsewhere. To add this history's log to another's
//! would restore a state that never existed.
//!
//! So a worker *announces* each manifest before it stores it, in a commit that comes after all that
//! the manifest covers. A history that has the announcement has all of that too.

use ledgerline_backup::Result;
use ledgerline_client::Transaction;
use ledgerline_host::history::FORCED_LEAP_MIN;
use ledgerline_protocol::{
    Founding, Version,
    lineage::BranchPoint,
    stored::{self, Stored},
};
use serde::{Deserialize, Serialize};

pub const KEY: &[u8] = b"\xff/backup/announced";
const EPOCH_STEP_MAX: u64 = 1 << 20;
/// Some earlier epochs are remembered, since the backup may go on in an older copy of its store.
const EPOCHS_KEPT: usize = 32;
/// More pile up while the store gives manifests and takes none. Beyond this many, the oldest is
/// forgotten, unless its manifest is the store's newest.
const EPOCHS_MAX: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Announcements {
    /// The last epoch that was given out with this key in mind.
    pub last_epoch: u64,
    /// Up to this epoch, workers were of a release that announced nothing.
    pub unannounced_through: u64,
    /// That of the [founding](ledgerline_protocol::Founding) that last stored a manifest, or saw
    /// another cluster store them.
    pub forced_generation: Option<u64>,
    /// The epochs that have announced a manifest, each with a version that none of those exceeds.
    pub epochs: Vec<(u64, Version)>,
}

/// Whose history a manifest is of.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Origin {
    Own,
    /// A forced recovery has dropped some of it, or may have.
    Dropped,
    OtherCluster,
}

impl Announcements {
    pub async fn read(tx: &Transaction) -> Result<Self> {
        Ok(tx.get(KEY).await?.map(|value| stored::decode(&value)).transpose()?.unwrap_or_default())
    }

    pub fn write(&self, tx: &Transaction) {
        tx.set(KEY, stored::encode(self));
    }

    /// Gives out the epoch after `previous`. Epochs keep up with versions, and so are above those of
    /// a dropped history. The `random` step keeps two copies of a cluster from using the same one.
    pub fn next_epoch(&mut self, previous: u64, present: Version, random: u64) -> u64 {
        if previous != self.last_epoch {
            self.unannounced_through = previous;
        }
        self.last_epoch = previous.max(present.0) + 1 + random % EPOCH_STEP_MAX;
        self.last_epoch
    }

    /// Judges the manifest of `epoch`, whose `highest` version is given.
    pub fn origin(&self, epoch: u64, highest: Version, founding: &Founding) -> Origin {
        let forced_generation = founding.forced_generation;
        let is_announced =
            self.epochs.iter().any(|&(own, through)| own == epoch && highest <= through);
        if founding.is_read_out() && !(is_announced && is_after_branch(epoch, founding)) {
            // The parent's backup belongs to the history that serves.
            Origin::OtherCluster
        } else if is_announced {
            Origin::Own
        } else if forced_generation.is_some() && forced_generation != self.forced_generation {
            Origin::Dropped
        } else if epoch <= self.unannounced_through {
            Origin::Own
        } else {
            Origin::OtherCluster
        }
    }

    /// Announces a manifest of the newest `epoch`, whose worker went on from that of epoch `found`.
    pub fn announce(&mut self, epoch: u64, present: Version, found: Option<u64>) {
        self.epochs.pop_if(|(last, _)| *last == epoch);
        self.epochs.push((epoch, present));
        if self.epochs.len() > EPOCHS_MAX {
            self.epochs.remove(usize::from(Some(self.epochs[0].0) == found));
        }
    }

    /// Takes note that another cluster writes to the store, so that no manifest which was not
    /// announced here passes for a dropped one, or one of an earlier release.
    pub fn on_other_writer(&mut self, forced_generation: Option<u64>) {
        (self.forced_generation, self.unannounced_through) = (forced_generation, 0);
    }

    /// Takes note that the manifest which was announced last is in the store.
    pub fn on_stored(&mut self, forced_generation: Option<u64>) {
        self.forced_generation = forced_generation;
        self.epochs.drain(..self.epochs.len().saturating_sub(EPOCHS_KEPT));
    }
}

/// Whether `epoch` was given out after the leap that began `founding`. Epochs keep up with versions.
fn is_after_branch(epoch: u64, founding: &Founding) -> bool {
    let point = founding.branches.last().map(|branch| branch.point);
    matches!(point, Some(BranchPoint::At(end)) if Version(epoch) > end.version.plus(FORCED_LEAP_MIN))
}

#[derive(Serialize, Deserialize)]
pub struct AnnouncementsLayout {
    last_epoch: u64,
    unannounced_through: u64,
    forced_generation: Option<u64>,
    epochs: Vec<(u64, u64)>,
}

impl Stored for Announcements {
    const NAME: &'static str = "backup-announcements";
    const VERSION: u8 = 1;
    type Layout = AnnouncementsLayout;

    fn to_layout(&self) -> AnnouncementsLayout {
        let Self { last_epoch, unannounced_through, forced_generation, ref epochs } = *self;
        let epochs = epochs.iter().map(|&(epoch, through)| (epoch, through.0)).collect();
        AnnouncementsLayout { last_epoch, unannounced_through, forced_generation, epochs }
    }

    fn from_layout(layout: AnnouncementsLayout) -> Option<Self> {
        let AnnouncementsLayout { last_epoch, unannounced_through, forced_generation, epochs } =
            layout;
        let epochs = epochs.into_iter().map(|(epoch, through)| (epoch, Version(through))).collect();
        Some(Self { last_epoch, unannounced_through, forced_generation, epochs })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn forced(forced_generation: Option<u64>) -> Founding {
        Founding { forced_generation, ..Founding::default() }
    }

    #[test]
    fn the_stored_manifest_stays_known_however_many_writes_fail() {
        let mut announced = Announcements::default();
        let stored = announced.next_epoch(0, Version(10), 0);
        announced.announce(stored, Version(20), None);
        for _ in 0..2 * EPOCHS_MAX {
            let epoch = announced.next_epoch(announced.last_epoch, Version(30), 0);
            announced.announce(epoch, Version(30), Some(stored));
        }
        assert_eq!(announced.epochs.len(), EPOCHS_MAX);
        assert_eq!(announced.origin(stored, Version(20), &forced(None)), Origin::Own);
        assert_eq!(announced.origin(stored, Version(21), &forced(None)), Origin::OtherCluster);
    }

    #[test]
    fn manifests_of_an_earlier_release_are_taken_also_after_a_rollback() {
        let mut announced = Announcements::default();
        let upgraded = announced.next_epoch(3, Version(10), 0);
        assert_eq!(announced.origin(3, Version(5), &forced(None)), Origin::Own);
        assert_eq!(announced.origin(3, Version(5), &forced(Some(1))), Origin::Dropped);
        assert_eq!(
            announced.origin(upgraded + 1, Version(15), &forced(None)),
            Origin::OtherCluster
        );
        announced.next_epoch(upgraded + 1, Version(20), 0);
        assert_eq!(announced.origin(upgraded + 1, Version(15), &forced(None)), Origin::Own);
    }
}
