//! Two clusters that hold one history: a primary, and a standby that repeats its commits at the same versions.
//!
//! Each cluster keeps a [`Site`] in its cluster state, which changes only with a recovery. So a generation has one
//! role, and the version at which a role ends is known exactly. An *epoch* is one site's time as the primary.
//!
//! - In a *switchover*, the primary hands over: it ends its epoch at some version and becomes a standby. The other
//!   site takes over once it has that very version. Nothing is lost, and there is never a second primary.
//! - In a *failover*, the standby begins the next epoch from what it has. Its versions leap to a stretch that only
//!   that epoch uses, and those between are *dropped*. The old primary stops once it hears of the later epoch.
//!   Only a [`Witness`] stops one that hears nothing.
//!
//! A higher epoch alone proves nothing, since sites that are apart count their own. A site is replaced only by one
//! that knows of all its failovers. Two that have each failed over unknown to the other are *rivals*. Nothing tells
//! which came later, so both stop and keep their data until an operator chooses.
//!
//! These rules are plain functions, which `ledgerline-models` takes through every history.

use serde::{Deserialize, Serialize};

use crate::{
    Address, ClusterFile, ClusterId, Founding, FoundingId, GenerationId, KeyRange, Mutation,
    MutationKind, SYSTEM_BEGIN, Version, lineage::BranchKind, messages::sequencer::AdvanceVersion,
    tenants::RESTORE_NOTICES,
};

const FEED_HOLDS: KeyRange = KeyRange::of_static(b"\xff/holds/feed/", b"\xff/holds/feed0");
/// The sites that were detached out of reach. A key goes on with the attachment, in 8 bytes. Its value is that site's
/// cluster file.
pub const UNSUSPENDED: KeyRange =
    KeyRange::of_static(b"\xff/standby/unsuspended/", b"\xff/standby/unsuspended0");
/// The keys that a standby gets from its primary, in order. All others are each site's own.
pub static MIRRORED: [KeyRange; 6] = [
    KeyRange::USER,
    FEED_HOLDS,
    KeyRange::of_static(b"\xff/metadataVersion", b"\xff/metadataVersion\0"),
    RESTORE_NOTICES,
    UNSUSPENDED,
    KeyRange::of_static(b"\xff/tenants-stamp", b"\xff/tenants0"),
];
/// At a standby that is being seeded: its attachment in 8 bytes, and then the first key that it lacks.
pub const SEEDING_KEY: &[u8] = b"\xff/standby/seeding";
/// At a standby: its attachment and epoch, and the primary's generation that committed its last batch, as four
/// big-endian numbers of 8 bytes.
pub const SOURCE_KEY: &[u8] = b"\xff/standby/source";
/// The least leap that a change feed takes for the mark of another history. Nearly nine years of versions.
pub const LEAP_MIN: u64 = 1 << 48;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Site {
    pub history: SharedHistory,
    /// Drawn each time that a standby is attached. A primary serves only the standby that has the same.
    pub attachment: u64,
    pub epoch: u64,
    pub role: SiteRole,
    /// The version at which the site was last paired, handed over, stopped, or became the primary.
    pub began: Version,
    /// The generation with which this record last changed, and the cluster's founding then.
    pub first_ordinal: u64,
    pub founding: FoundingId,
    /// The other site, unless it was detached.
    pub peer: Option<Remote>,
    /// The version from which this site has the mirrored keys exactly. `None` while it is being seeded.
    pub exact_from: Option<Version>,
    /// For each failover, the last version that it kept and the first that it used. The latter names the failover.
    /// One that this site has only heard of, and that dropped none of its history, has that version twice.
    pub dropped: Vec<(Version, Version)>,
    pub witness: Option<Witness>,
}

/// Names the versions that both sites share, so that a feed's position is good at either.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SharedHistory {
    pub id: u64,
    pub after: Version,
    /// Set in a cluster that may be a clone, and so has gone its own way from here.
    pub through: Option<Version>,
}

/// Half names a site, and half its own generation at some version. A site whose disks go back keeps the shared
/// history's name, but reaches that version in another generation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LocalMark(pub u64);

impl LocalMark {
    /// No real ordinal has this bit.
    const FLAG: u64 = 1 << 63;

    pub fn of(generation: GenerationId) -> Option<Self> {
        (generation.ordinal >= Self::FLAG).then_some(Self(generation.ordinal))
    }

    pub fn contradicts(self, other: Self) -> bool {
        self.0 >> 32 == other.0 >> 32 && self != other
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SiteRole {
    Primary,
    Standby,
    /// A standby that was the primary of the epoch before, up to [`Site::began`].
    HandedOver,
    /// It follows nobody, and takes no application's commit. It keeps its data.
    Stopped,
}

/// Another cluster. Nodes dial only these addresses of it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Remote {
    pub id: ClusterId,
    pub seeds: Vec<Address>,
}

impl Remote {
    pub fn file(&self) -> ClusterFile {
        ClusterFile { id: self.id, seeds: self.seeds.clone(), requires_tls: false }
    }
}

impl From<&ClusterFile> for Remote {
    fn from(file: &ClusterFile) -> Self {
        Self { id: file.id, seeds: file.seeds.clone() }
    }
}

/// A third cluster, which decides whether the primary goes on alone or the standby replaces it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Witness {
    pub cluster: Remote,
    /// How far the primary may go beyond its standby without the witness's consent.
    pub lag_versions_max: u64,
}

impl Witness {
    /// What a primary waits for, while nobody confirms it.
    pub const AWAITED: &str = "its standby or its witness, to confirm that it is still the primary. If \
        both are gone, and the standby has not failed over, use `ledgerline standby detach --force`";
}

/// Each is safe to repeat, and does nothing if it arrives late.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SiteChange {
    /// Gives a primary a standby, in place of the attachment that it is `replacing`.
    Pair {
        replacing: Option<u64>,
        attachment: u64,
        standby: Remote,
        witness: Option<Witness>,
    },
    /// Makes a cluster the standby of `primary`, whose record is `of`. Its own rows are replaced.
    Follow {
        replacing: Option<u64>,
        primary: Remote,
        of: Box<Site>,
    },
    Seeded {
        attachment: u64,
    },
    HandOver {
        attachment: u64,
        epoch: u64,
    },
    TakeOver {
        attachment: u64,
        epoch: u64,
        at: Version,
    },
    FailOver {
        attachment: u64,
        epoch: u64,
        /// The witness would not confirm the new primary, which could then serve nobody.
        drops_witness: bool,
    },
    /// The record of the cluster `from`.
    Heard {
        from: ClusterId,
        theirs: Box<Site>,
    },
    Detach {
        attachment: u64,
    },
    /// New addresses for the peer or the witness.
    Readdress(Remote),
    /// Keeps a standby from taking over, so that the site which has handed over can take the role back.
    CallOff {
        attachment: u64,
        epoch: u64,
    },
    /// Has a primary leap `to` a version, and drop those between, which the site that it replaced may have used.
    Leap {
        attachment: u64,
        to: Version,
    },
    /// Has a standby give up following. It can then commit its own keys without the primary.
    Stop {
        attachment: u64,
        epoch: u64,
    },
}

/// Where a recovery has ended the last generation, and what it is about to begin.
#[derive(Clone, Copy)]
pub struct Turning {
    pub end: Version,
    pub ordinal: u64,
    pub founding: FoundingId,
}

impl Site {
    pub fn is_primary(&self) -> bool {
        self.role == SiteRole::Primary
    }

    pub fn is_standby(&self) -> bool {
        matches!(self.role, SiteRole::Standby | SiteRole::HandedOver)
    }

    /// Whether it is anything but a primary on its own.
    pub fn is_paired(&self) -> bool {
        self.peer.is_some() || !self.is_primary()
    }

    pub fn is_exact_at(&self, version: Version) -> bool {
        self.exact_from.is_some_and(|from| from <= version)
    }

    pub fn has_dropped(&self, version: Version) -> bool {
        self.dropped.iter().any(|&(kept, resumed)| kept < version && version < resumed)
    }

    /// What stands in a feed's position for `own`, which is this cluster's
    /// [`generation_at`](crate::ClusterState::generation_at) the version. In the shared history, its random part names
    /// that, and its ordinal is a [`LocalMark`].
    pub fn history_at(&self, version: Version, own: GenerationId) -> GenerationId {
        let SharedHistory { id, after, through } = self.history;
        if version <= after || through.is_some_and(|through| version > through) {
            return own;
        }
        let ordinal = LocalMark::FLAG | self.founding.0 << 32 | u64::from(own.attempt as u32);
        GenerationId { ordinal, attempt: id }
    }

    /// Like [`Self::dropped`], without the failovers that dropped nothing here.
    pub fn dropped_stretches(&self) -> impl Iterator<Item = (Version, Version)> {
        self.dropped.iter().copied().filter(|(kept, resumed)| kept < resumed)
    }

    /// Whether this is the primary by a failover, and no standby has been attached since.
    pub fn began_by_failover(&self) -> bool {
        self.is_primary() && self.knows_failover(self.began)
    }

    /// Whether applications are served only on the word of the standby or the witness.
    pub fn needs_confirmation(&self) -> bool {
        self.is_primary() && self.witness.is_some()
    }

    /// Whether this record shows that its site has not replaced the primary of `epoch`.
    pub fn confirms(&self, attachment: u64, epoch: u64) -> bool {
        self.is_standby() && self.attachment == attachment && self.epoch <= epoch
    }

    fn knows_failover(&self, resumed: Version) -> bool {
        self.dropped.iter().any(|it| it.1 == resumed)
    }

    fn knows_failovers_of(&self, other: &Self) -> bool {
        other.dropped.iter().all(|it| self.knows_failover(it.1))
    }

    /// Whether a client of this site should go to the one that has the record `theirs`.
    pub fn yields_to(&self, theirs: &Self) -> bool {
        theirs.history.id == self.history.id
            && theirs.is_primary()
            && theirs.knows_failovers_of(self)
            && (theirs.epoch, true) > (self.epoch, self.is_primary())
    }

    /// Whether a failover here would drop no commit of the site that has the record `theirs`.
    ///
    /// A site that is not the primary has acknowledged nothing since it [began](Self::began) its role. Epochs and roles
    /// do not tell which site was the primary last, but those versions do.
    pub fn has_all_commits_of(&self, theirs: &Self) -> bool {
        !theirs.is_primary()
            && theirs.attachment == self.attachment
            && theirs.began <= self.began
            && self.knows_failovers_of(theirs)
    }

    /// Whether the primary that has the record `theirs` has given up this standby, whose cluster is `own`.
    pub fn is_detached_by(&self, own: ClusterId, theirs: &Self) -> bool {
        // A record from before this site was attached may be the last that it has heard.
        let is_current = match theirs.attachment == self.attachment {
            true => theirs.is_primary(),
            false => self.exact_from.is_some_and(|from| from < theirs.began),
        };
        self.is_standby()
            && is_current
            && theirs.history.id == self.history.id
            && theirs.peer.as_ref().is_none_or(|peer| peer.id != own)
    }

    /// Whether an operator may have this site's rows replaced by those of the one that has the record `theirs`.
    pub fn may_follow(&self, theirs: &Self) -> bool {
        match self.is_primary() {
            true => self.yields_to(theirs),
            false => theirs.is_primary() && theirs.epoch >= self.epoch,
        }
    }

    fn is_rival_of(&self, theirs: &Self) -> bool {
        theirs.attachment == self.attachment
            && theirs.peer.is_some()
            && !theirs.knows_failovers_of(self)
            && !self.knows_failovers_of(theirs)
    }

    fn must_heed(&self, from: ClusterId, theirs: &Self) -> bool {
        let is_peer = self.peer.as_ref().is_some_and(|peer| peer.id == from);
        let is_news = match self.role {
            SiteRole::Stopped => theirs.is_primary() && theirs.epoch > self.epoch,
            _ if self.is_rival_of(theirs) => theirs.role != SiteRole::Stopped,
            SiteRole::Primary => {
                let was_rival =
                    theirs.attachment == self.attachment && !self.knows_failovers_of(theirs);
                theirs.knows_failovers_of(self) && (theirs.epoch > self.epoch || was_rival)
            }
            SiteRole::Standby | SiteRole::HandedOver => {
                self.yields_to(theirs)
                    && (theirs.epoch, &theirs.dropped) != (self.epoch, &self.dropped)
            }
        };
        is_peer && theirs.history.id == self.history.id && is_news
    }

    /// The record after news of `theirs`, at a site whose versions have reached `end`.
    fn having_heard(mut self, theirs: Self, end: Version) -> Self {
        let has_diverged = self.is_exact_at(end) && theirs.has_dropped(end);
        if self.is_standby() && self.yields_to(&theirs) && !has_diverged {
            let Self { epoch, dropped, .. } = theirs;
            return Self { epoch, role: SiteRole::Standby, dropped, ..self };
        }
        for &(_, resumed) in &theirs.dropped {
            if !self.knows_failover(resumed) {
                self.dropped.push((resumed, resumed));
            }
        }
        Self { epoch: self.epoch.max(theirs.epoch), ..self.stopped(end) }
    }

    /// The first version after a failover from `end`. It depends on the epoch, since both sites may fail over from
    /// the same version if a switchover was left half done.
    fn leap_from(&self, end: Version) -> Version {
        let own = self.history.after.plus((self.epoch + 1).saturating_mul(2 * LEAP_MIN));
        let used = self.dropped.iter().map(|it| it.1).fold(end, Version::max);
        self.landing_beyond(own.max(used.plus(LEAP_MIN << (self.epoch % 2))))
    }

    /// Where the versions go on, if they leap as this record takes the place of the `old` one at `end`. A standby
    /// that stops must not use those that its primary is about to.
    pub fn leap_after(&self, old: Option<&Self>, end: Version) -> Option<Version> {
        let has_left = |old: &Self| {
            old.is_standby() && self.role == SiteRole::Stopped && self.dropped == old.dropped
        };
        match old.is_some_and(has_left) {
            true => Some(self.landing_after_stop(end)),
            false => Some(self.began).filter(|began| *began > end),
        }
    }

    /// The first version of a standby's own, once it has stopped at `end`.
    pub fn landing_after_stop(&self, end: Version) -> Version {
        self.landing_beyond(end.plus(LEAP_MIN))
    }

    /// Where this site's leap past `version` ends. The other site's would end elsewhere.
    pub fn landing_beyond(&self, version: Version) -> Version {
        version.plus(1 + (self.attachment ^ self.founding.0) % (LEAP_MIN / 2))
    }

    /// The record after `readdress`, `force-recover` or `history`, if one has happened since it was written.
    ///
    /// A standby may have lost batches, so it stops. Any cluster that may be a clone forgets the other site, or its
    /// clients would follow that one. It keeps the witness, since it may as well be the primary that has moved.
    pub fn refounded(&self, founding: &Founding, turning: Turning) -> Option<Self> {
        if founding.id == self.founding {
            return None;
        }
        let mut site = self.clone();
        if !site.is_primary() {
            site = site.stopped(turning.end);
        }
        let mut since = founding.branches.iter().skip_while(|it| it.parent != self.founding);
        if since.any(|branch| branch.kind != BranchKind::Replacing) {
            site.peer = None;
            site.history.through.get_or_insert(turning.end);
        }
        Some(site.beginning(turning))
    }

    fn stopped(self, end: Version) -> Self {
        Self { role: SiteRole::Stopped, began: self.last_kept(end), ..self }
    }

    /// The last version of the shared history that this site has. A stopped site's own versions go on without it.
    fn last_kept(&self, end: Version) -> Version {
        if self.role == SiteRole::Stopped { self.began.min(end) } else { end }
    }

    fn beginning(self, Turning { ordinal, founding, .. }: Turning) -> Self {
        Self { first_ordinal: ordinal, founding, ..self }
    }
}

impl SiteChange {
    /// Why a cluster that was never a site does not [follow](Self::Follow) a primary.
    pub const HAS_DATA: &str = "this cluster has data of its own, and a standby must be empty. The primary \
        awaits it: use `ledgerline standby detach` there";

    /// Why the sites do not change while keys are locked.
    pub const IS_LOCKED: &str =
        "a restore or an import is unfinished: see `ledgerline restore status`";

    /// Whether it has yet to be made, or why it cannot be.
    pub fn is_due(&self, site: Option<&Site>) -> Result<bool, &'static str> {
        use SiteChange::*;
        const OVERTAKEN: &str = "the sites have changed meanwhile: see `ledgerline standby status`";
        const NO_ROOM: &str = "the versions have no room for another leap";
        let Some(site) = site else {
            return match self {
                Pair { replacing: None, .. } | Follow { replacing: None, .. } => Ok(true),
                _ => Err("this cluster has no standby, and is none"),
            };
        };
        let is_at = |attachment, epoch| (site.attachment, site.epoch) == (attachment, epoch);
        let due_if = |holds: bool| holds.then_some(true).ok_or(OVERTAKEN);
        match *self {
            Pair { attachment, .. } if attachment == site.attachment => Ok(false),
            Pair { replacing, .. } => {
                due_if(site.is_primary() && replacing == Some(site.attachment))
            }
            Follow { ref of, .. } if of.attachment == site.attachment => Ok(false),
            Follow { replacing, ref of, .. } => {
                due_if(site.may_follow(of) && replacing == Some(site.attachment))
            }
            Seeded { attachment } if attachment == site.attachment && site.is_standby() => {
                Ok(site.exact_from.is_none())
            }
            HandOver { attachment, epoch } if is_at(attachment, epoch + 1) => {
                due_if(site.role == SiteRole::HandedOver).map(|_| false)
            }
            HandOver { attachment, epoch } => {
                due_if(is_at(attachment, epoch) && site.is_primary() && site.peer.is_some())
            }
            TakeOver { attachment, epoch, .. } | FailOver { attachment, epoch, .. }
                if is_at(attachment, epoch + 1) && site.is_primary() =>
            {
                Ok(false)
            }
            TakeOver { .. } | FailOver { .. } if site.exact_from.is_none() => {
                Err("the standby has not been seeded yet, so it has only a part of the data")
            }
            TakeOver { attachment, epoch, .. } => {
                due_if(is_at(attachment, epoch) && site.is_standby())
            }
            FailOver { .. } if site.leap_from(site.began) >= AdvanceVersion::MAX => Err(NO_ROOM),
            FailOver { attachment, epoch, .. } => {
                due_if(is_at(attachment, epoch) && !site.is_primary())
            }
            Heard { from, ref theirs } => Ok(site.must_heed(from, theirs)),
            Detach { attachment } if attachment == site.attachment && site.is_primary() => {
                Ok(site.peer.is_some() || site.witness.is_some())
            }
            CallOff { attachment, epoch } if is_at(attachment, epoch + 2) => {
                due_if(site.role == SiteRole::Standby).map(|_| false)
            }
            CallOff { attachment, epoch } => due_if(is_at(attachment, epoch) && site.is_standby()),
            Stop { attachment, epoch } => {
                due_if(is_at(attachment, epoch) && !site.is_primary()).map(|_| site.is_standby())
            }
            Leap { to, .. } if to >= AdvanceVersion::MAX => Err(NO_ROOM),
            Leap { attachment, to }
                if attachment == site.attachment && site.began_by_failover() =>
            {
                Ok(site.began < to)
            }
            Seeded { .. } | Detach { .. } | Leap { .. } => Err(OVERTAKEN),
            Readdress(ref new) => {
                let mut known = site.peer.iter().chain(site.witness.iter().map(|it| &it.cluster));
                let old = known.find(|it| it.id == new.id);
                old.map(|old| old != new).ok_or("that is neither the other site nor the witness")
            }
        }
    }

    /// The record after the change, unless it is not due. If its [`Site::began`] is above the end, versions leap there.
    pub fn apply(&self, old: Option<&Site>, mut turning: Turning) -> Option<Site> {
        use SiteChange::*;
        self.is_due(old).ok()?.then_some(())?;
        let (end, old) = (turning.end, old.cloned());
        let new = match self.clone() {
            Pair { attachment, standby, witness, .. } => {
                let history = SharedHistory { id: attachment, after: end, through: None };
                let old = old.unwrap_or(Site {
                    history,
                    attachment,
                    epoch: 0,
                    role: SiteRole::Primary,
                    began: end,
                    first_ordinal: turning.ordinal,
                    founding: turning.founding,
                    peer: None,
                    exact_from: Some(Version(0)),
                    dropped: Vec::new(),
                    witness: None,
                });
                let history = if old.history.through.is_some() { history } else { old.history };
                Site { history, attachment, peer: Some(standby), witness, ..old }
            }
            Follow { primary, of, .. } => {
                Site { role: SiteRole::Standby, peer: Some(primary), exact_from: None, ..*of }
            }
            Seeded { .. } => Site { exact_from: Some(end), ..old? },
            HandOver { epoch, .. } => Site { epoch: epoch + 1, role: SiteRole::HandedOver, ..old? },
            TakeOver { at, .. } if at != end => return None,
            TakeOver { epoch, .. } => Site { epoch: epoch + 1, role: SiteRole::Primary, ..old? },
            FailOver { epoch, drops_witness, .. } => {
                let mut old = old?;
                old.witness.take_if(|_| drops_witness);
                turning.end = old.leap_from(end);
                old.dropped.push((old.last_kept(end), turning.end));
                Site { epoch: epoch + 1, role: SiteRole::Primary, ..old }
            }
            CallOff { epoch, .. } => Site { epoch: epoch + 2, role: SiteRole::Standby, ..old? },
            Stop { .. } => old?.stopped(end),
            Leap { to, .. } if to <= end => return None,
            Leap { to, .. } => {
                let mut site = old?;
                turning.end = to;
                site.dropped.push((end, to));
                site
            }
            Heard { theirs, .. } => old?.having_heard(*theirs, end),
            Detach { .. } => Site { peer: None, witness: None, ..old? },
            Readdress(new) => {
                let mut site = old?;
                let witness = site.witness.iter_mut().map(|it| &mut it.cluster);
                let known = site.peer.iter_mut().chain(witness);
                known.filter(|it| it.id == new.id).for_each(|it| it.clone_from(&new));
                site
            }
        };
        let begins = matches!(
            self,
            Pair { .. } | HandOver { .. } | TakeOver { .. } | FailOver { .. } | Leap { .. }
        );
        let began = if begins { turning.end } else { new.began.min(end) };
        Some(Site { began, ..new }.beginning(turning))
    }
}

/// Whether only the primary may commit `mutation`. Each site breaks the holds that cost its own logs too much.
pub fn is_primarys_alone(Mutation { kind, key, operand }: Mutation) -> bool {
    let mut ranges = MIRRORED.iter().filter(|range| **range != FEED_HOLDS);
    match kind {
        MutationKind::ClearRange => ranges.any(|it| *key < *it.end && *it.begin < *operand),
        MutationKind::SetVersionstampedKey => {
            let known = Mutation::stamp_template(key).map_or(key, |(key, at)| &key[..at]);
            ranges.any(|it| it.contains(known) || it.begin.starts_with(known))
        }
        _ => key < SYSTEM_BEGIN || ranges.any(|it| it.contains(key)),
    }
}

/// What a witness knows of one attachment. A later one compares greater.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Testimony {
    pub epoch: u64,
    /// That epoch's primary had reached this when it said so.
    pub version: Version,
    /// The primary may be any distance ahead of its standby.
    pub is_alone: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Claim {
    Primary(Testimony),
    /// A standby is about to begin this epoch.
    FailOver {
        epoch: u64,
    },
    /// Like [`Self::Primary`], from somebody who knows without the witness that this primary has not been replaced.
    /// A witness that has no record takes no other claim, since it may have lost one.
    Vouched(Testimony),
}

impl Testimony {
    /// Whether the witness knows that it has let nobody replace the primary of `epoch`.
    pub fn confirms(self, epoch: u64) -> bool {
        !self.is_blank() && self.epoch <= epoch
    }

    pub fn is_blank(self) -> bool {
        self == Self::default()
    }

    /// The primary has just begun, or is about to get a standby that has nothing yet.
    pub fn first(epoch: u64) -> Self {
        Self { epoch, version: Version(0), is_alone: true }
    }

    /// The primary is giving up its standby, and is alone for good.
    pub fn last(epoch: u64) -> Self {
        Self { epoch, version: Version(u64::MAX), is_alone: true }
    }
}

impl Claim {
    /// Changes nothing, and so only asks what the witness knows.
    pub const INQUIRY: Self =
        Self::Primary(Testimony { epoch: 0, version: Version(0), is_alone: false });

    /// The witness's next record if it consents, or else its present one.
    pub fn judge(self, known: Testimony) -> Result<Testimony, Testimony> {
        match self {
            Self::Primary(_) | Self::FailOver { .. } if known.is_blank() => Err(known),
            Self::Primary(new) | Self::Vouched(new) if new >= known => Ok(new),
            Self::Primary(new) | Self::Vouched(new)
                if new.is_alone && known == Testimony::last(new.epoch) =>
            {
                Ok(known)
            }
            Self::FailOver { epoch } if epoch == known.epoch => Ok(known),
            Self::FailOver { epoch } if epoch > known.epoch + u64::from(known.is_alone) => {
                Ok(Testimony::first(epoch))
            }
            _ => Err(known),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{SiteChange::*, *};

    /// The records of a site after each prefix of `changes`, each of which comes with the version that it has reached.
    fn records(first: &Site, changes: &[(SiteChange, u64)]) -> Vec<Site> {
        let mut all = vec![first.clone()];
        all.extend(changes.iter().scan(first.clone(), |site, (change, end)| {
            *site = changed(Some(site), change, *end);
            Some(site.clone())
        }));
        all
    }

    fn changed(site: Option<&Site>, change: &SiteChange, end: u64) -> Site {
        let turning = Turning { end: Version(end), ordinal: 0, founding: FoundingId(0) };
        change.apply(site, turning).unwrap()
    }

    /// Each record that a site can have once its standby has missed a handover, and likewise for that standby, which
    /// may have been the primary before.
    #[test]
    fn of_two_sites_in_mid_switchover_only_the_last_primary_has_all_commits() {
        let (attachment, replacing) = (7, None);
        let remote = |id| Remote { id: ClusterId(id), seeds: Vec::new() };
        let first =
            changed(None, &Pair { replacing, attachment, standby: remote(1), witness: None }, 1);
        let follow = Follow { replacing, primary: remote(0), of: first.clone().into() };
        let second = changed(Some(&changed(None, &follow, 0)), &Seeded { attachment }, 2);
        let (hand_over, stop) =
            (|epoch| HandOver { attachment, epoch }, |epoch| Stop { attachment, epoch });
        let take_over = TakeOver { attachment, epoch: 0, at: Version(5) };
        let swapped =
            (changed(Some(&second), &take_over, 5), changed(Some(&first), &hand_over(0), 5));
        for (primary, standby) in [(first, second), swapped] {
            let epoch = primary.epoch;
            let ahead = records(&primary, &[(hand_over(epoch), 20), (stop(epoch + 1), 20)]);
            let mut behind =
                records(&standby, &[(CallOff { attachment, epoch }, 10), (stop(epoch + 2), 10)]);
            behind.push(changed(Some(&standby), &stop(epoch), 10));
            for (ahead, behind) in ahead.iter().flat_map(|a| behind.iter().map(move |b| (a, b))) {
                assert!(!behind.has_all_commits_of(ahead), "{behind:?} replaces {ahead:?}");
                assert!(
                    ahead.is_primary() || ahead.has_all_commits_of(behind),
                    "{ahead:?} yields to {behind:?}"
                );
                assert!(!ahead.has_all_commits_of(&Site { attachment: 8, ..behind.clone() }));
            }
        }
    }
}
