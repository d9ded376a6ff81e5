//! Between [sites](crate::site). Any node answers these.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    ClusterState, CommitId, GenerationId, Key, KeyRange, Mutations, Version,
    site::{Claim, Site},
};

/// A subscriber of the logs whose last range is this gets one more mutation at the end of each entry, which sets
/// its first key to the batch's encoded [`commits`](super::log::Batch::commits).
pub const COMMIT_IDS: KeyRange = KeyRange::of_static(b"\xff\xff/ids", b"\xff\xff/ids\0");

/// From a standby to its primary: every batch above `after`, in order.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ship {
    pub attachment: u64,
    pub epoch: u64,
    pub after: Version,
    /// The standby has the mirrored keys below this, as of `after`. If it is `None`, it has had no batch yet, and
    /// the stream begins at the present.
    pub seeded_to: Option<Key>,
    /// The sequencer's node is the busiest, and ships only if the standby insists.
    pub insists: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Shipment {
    /// With [`Ship::seeded_to`] as of the last batch.
    Batches {
        batches: Vec<Mirrored>,
        seeded_to: Key,
        /// The [`Mirrored::source`] of the batch before these.
        follows: Option<GenerationId>,
    },
    /// The primary has handed over at this version, and all up to there has been shipped.
    HandedOver(Version),
    /// The primary's logs no longer have the next batch, or `after` is not of its history.
    Gone,
    Refused(String),
}

impl Shipment {
    /// Why a standby does not follow a primary whose disks have gone back.
    pub const DIVERGED: &str = "the standby has commits that the primary has lost. Keep them with \
        `ledgerline standby failover --force`, or drop them with `ledgerline standby attach`";
}

/// One of the primary's batches, cut to the mirrored keys.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Mirrored {
    pub version: Version,
    pub commits: Vec<(CommitId, u16)>,
    /// During seeding, some rows as of `version` may follow the batch's own.
    pub mutations: Mutations,
    /// The primary's generation that committed it. A primary whose disks have gone back uses versions again, but
    /// never a generation's id.
    pub source: Option<GenerationId>,
}

/// From a standby to its primary, which answers with its watermark.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Acknowledge {
    pub attachment: u64,
    pub epoch: u64,
    /// Moves the standby's hold on the logs.
    pub hold: Option<Version>,
}

/// To a standby: its progress, now and as it changes, until its generation ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowProgress {
    /// Set by a node that passes the request on, so that it goes no further.
    pub forwarded: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    pub generation: GenerationId,
    pub attachment: u64,
    pub epoch: u64,
    /// The standby has all commits up to here on three disks. `None` while it is being seeded.
    pub version: Option<Version>,
    /// `None` until the primary has been heard from.
    pub lag: Option<Duration>,
    /// Of the batches in this generation, with the rows of seeding.
    pub received_bytes: u64,
    /// Why it is not following, if it is not. It names no key.
    pub trouble: Option<String>,
    /// The [`Mirrored::source`] of the batch at `version`, if that is of this epoch.
    pub source: Option<GenerationId>,
}

impl Progress {
    /// The one trouble with which a standby still commits its own keys.
    pub const SHORT_OF_DISK: &str = "the standby is short of disk: give it more, or add nodes";

    /// How far the standby of the primary that has the record `site` has got, if this is from that one.
    pub fn version_for(&self, site: &Site) -> Option<Version> {
        self.version.filter(|_| (self.attachment, self.epoch) == (site.attachment, site.epoch))
    }

    /// Likewise, but only if the standby's commits are those of this `primary`.
    pub fn shared_with(&self, primary: &ClusterState) -> Option<Version> {
        let is_shared =
            |it: &Version| self.source.is_none() || primary.generation_at(*it) == self.source;
        self.version_for(primary.site()?).filter(is_shared)
    }
}

/// To the sequencer's node, at a primary with a witness. The one reply shows that the site had not been replaced when
/// this was sent, and has the last version that an application's commit may get.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FollowLimit {
    pub attachment: u64,
    pub epoch: u64,
    /// No earlier generation's sequencer may answer.
    pub ordinal: u64,
}

/// From a primary to its standby, which answers only if its present record [confirms](Site::confirms) that.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmPrimary {
    pub attachment: u64,
    pub epoch: u64,
}

/// From a primary to its standby: as [`ResolveCommits`](super::proxy::ResolveCommits), for attempts from before the
/// primary itself was seeded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ResolveAtStandby {
    pub attachment: u64,
    pub attempts: Vec<(CommitId, Version)>,
}

/// To a witness, which answers as [`Claim::judge`] does, once that is committed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskWitness {
    pub attachment: u64,
    pub claim: Claim,
}
