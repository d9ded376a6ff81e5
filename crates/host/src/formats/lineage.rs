//! A founding and its ancestors, as the `identity` and `register` formats hold them.

use ledgerline_protocol::{
    Address, Founding, FoundingId,
    lineage::{Branch, BranchKind, BranchPoint},
};
use serde::{Deserialize, Serialize};

use super::{ids::BatchIdLayout, site::SiteLayout};

/// A founding's layout in some version of those formats.
/// A restore's lock: its id, its first key, its end key, and the version at which it was lifted.
pub type LockLayout = (u64, bytes::Bytes, bytes::Bytes, Option<u64>);

pub trait LoadFounding {
    /// How a cluster state of the same format version lists its locks.
    type Locks: IntoIterator<Item = LockLayout> + Serialize + serde::de::DeserializeOwned;
    /// And its site's record, if it can have one.
    type Site: IntoIterator<Item = SiteLayout> + Serialize + serde::de::DeserializeOwned;

    /// `None` if no founding has this layout.
    fn load(self) -> Option<Founding>;
}

#[derive(Serialize, Deserialize)]
pub struct FoundingLayout {
    id: u64,
    branches: Vec<BranchLayout>,
    forced_generation: Option<u64>,
    extra_leap: u64,
    former_addresses: Vec<String>,
}

impl From<&Founding> for FoundingLayout {
    fn from(founding: &Founding) -> Self {
        let Founding { id, ref branches, forced_generation, extra_leap, ref former_addresses } =
            *founding;
        Self {
            id: id.0,
            branches: branches.iter().map(Into::into).collect(),
            forced_generation,
            extra_leap,
            former_addresses: former_addresses.iter().map(Address::to_string).collect(),
        }
    }
}

impl LoadFounding for FoundingLayout {
    type Locks = Vec<LockLayout>;
    type Site = Option<SiteLayout>;

    fn load(self) -> Option<Founding> {
        let Self { id, branches, forced_generation, extra_leap, former_addresses } = self;
        Some(Founding {
            id: FoundingId(id),
            branches: branches.into_iter().map(BranchLayout::load).collect::<Option<_>>()?,
            forced_generation,
            extra_leap,
            former_addresses: former_addresses.into_iter().map(Address::new).collect(),
        })
    }
}

#[derive(Serialize, Deserialize)]
struct BranchLayout {
    parent: u64,
    revision: u64,
    /// 0 replacing, 1 beside, 2 read out.
    kind: u8,
    /// Absent while it is undecided, and empty if it was not recorded.
    point: Option<Option<BatchIdLayout>>,
    overruled: Vec<u64>,
}

impl From<&Branch> for BranchLayout {
    fn from(&Branch { parent, revision, kind, point, ref overruled }: &Branch) -> Self {
        let kind = match kind {
            BranchKind::Replacing => 0,
            BranchKind::Beside => 1,
            BranchKind::ReadOut => 2,
        };
        let point = match point {
            BranchPoint::Undecided => None,
            BranchPoint::Unrecorded => Some(None),
            BranchPoint::At(batch) => Some(Some(batch.into())),
        };
        let overruled = overruled.iter().map(|id| id.0).collect();
        Self { parent: parent.0, revision, kind, point, overruled }
    }
}

impl BranchLayout {
    fn load(self) -> Option<Branch> {
        let Self { parent, revision, kind, point, overruled } = self;
        let kind = match kind {
            0 => BranchKind::Replacing,
            1 => BranchKind::Beside,
            2 => BranchKind::ReadOut,
            _ => return None,
        };
        let point = match point {
            None => BranchPoint::Undecided,
            Some(None) => BranchPoint::Unrecorded,
            Some(Some(batch)) => BranchPoint::At(batch.into()),
        };
        let overruled = overruled.into_iter().map(FoundingId).collect();
        Some(Branch { parent: FoundingId(parent), revision, kind, point, overruled })
    }
}

/// A founding in version 6, which names only its parent.
#[derive(Serialize, Deserialize)]
pub struct SixthFoundingLayout {
    id: u64,
    /// The parent, and its last revision.
    predecessor: Option<(u64, u64)>,
    forced_generation: Option<u64>,
}

impl LoadFounding for SixthFoundingLayout {
    type Locks = [LockLayout; 0];
    type Site = [SiteLayout; 0];

    /// Version 6 does not say whether it was the last branch that was forced. Taking it for that one
    /// can only stop a parent that shares addresses with it, and an operator can undo that.
    fn load(self) -> Option<Founding> {
        let Self { id, predecessor, forced_generation } = self;
        let kind = forced_generation.map_or(BranchKind::Beside, |_| BranchKind::Replacing);
        let branch = predecessor.map(|(parent, revision)| {
            let (parent, point) = (FoundingId(parent), BranchPoint::Unrecorded);
            Branch { parent, revision, kind, point, overruled: Vec::new() }
        });
        let branches = branch.into_iter().collect();
        Some(Founding { branches, forced_generation, ..Founding::bare(FoundingId(id)) })
    }
}
