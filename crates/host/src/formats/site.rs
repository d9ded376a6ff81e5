//! A site's record, as the `identity` and `register` formats hold it.

use ledgerline_protocol::{
    Address, ClusterId, FoundingId, Version,
    site::{Remote, SharedHistory, Site, SiteRole, Witness},
};
use serde::{Deserialize, Serialize};

/// A role is stored as its place here.
const ROLES: [SiteRole; 4] =
    [SiteRole::Primary, SiteRole::Standby, SiteRole::HandedOver, SiteRole::Stopped];

/// A cluster's id and addresses.
type RemoteLayout = (u64, Vec<String>);

#[derive(Serialize, Deserialize)]
pub struct SiteLayout {
    /// Its id, the version before its first, and its last.
    history: (u64, u64, Option<u64>),
    attachment: u64,
    epoch: u64,
    role: u8,
    began: u64,
    first_ordinal: u64,
    founding: u64,
    peer: Option<RemoteLayout>,
    exact_from: Option<u64>,
    dropped: Vec<(u64, u64)>,
    /// With the lag that it allows.
    witness: Option<(RemoteLayout, u64)>,
}

impl From<&Site> for SiteLayout {
    fn from(site: &Site) -> Self {
        let Site {
            history: SharedHistory { id, after, through },
            attachment,
            epoch,
            role,
            began,
            first_ordinal,
            founding,
            ref peer,
            exact_from,
            ref dropped,
            ref witness,
        } = *site;
        let remote = |it: &Remote| (it.id.0, it.seeds.iter().map(Address::to_string).collect());
        Self {
            history: (id, after.0, through.map(|it| it.0)),
            attachment,
            epoch,
            role: ROLES.iter().position(|it| *it == role).expect("all are listed") as u8,
            began: began.0,
            first_ordinal,
            founding: founding.0,
            peer: peer.as_ref().map(remote),
            exact_from: exact_from.map(|it| it.0),
            dropped: dropped.iter().map(|(kept, resumed)| (kept.0, resumed.0)).collect(),
            witness: witness.as_ref().map(|it| (remote(&it.cluster), it.lag_versions_max)),
        }
    }
}

impl SiteLayout {
    pub fn load(self) -> Option<Site> {
        let Self { history: (id, after, through), attachment, epoch, first_ordinal, .. } = self;
        let remote = |(id, seeds): RemoteLayout| Remote {
            id: ClusterId(id),
            seeds: seeds.into_iter().map(Address::new).collect(),
        };
        let witness = |(at, lag_versions_max)| Witness { cluster: remote(at), lag_versions_max };
        Some(Site {
            history: SharedHistory { id, after: Version(after), through: through.map(Version) },
            attachment,
            epoch,
            role: *ROLES.get(usize::from(self.role))?,
            began: Version(self.began),
            first_ordinal,
            founding: FoundingId(self.founding),
            peer: self.peer.map(remote),
            exact_from: self.exact_from.map(Version),
            dropped: self.dropped.into_iter().map(|(a, b)| (Version(a), Version(b))).collect(),
            witness: self.witness.map(witness),
        })
    }
}
