//! Which histories of a cluster there are, and which of them may serve.
//!
//! `init` begins a history, called a [`Founding`]. `readdress`, `force-recover` and `history` begin
//! another on the data of an earlier one, its parent. So foundings form a tree, and each carries its
//! whole path from the root. Any two can therefore be compared, by [`Founding::compare`], without
//! asking anybody:
//!
//! - A child that *replaces* its parent supersedes it. The parent's nodes may only have been off, and
//!   may hold commits that the child has dropped. They stop serving, and keep their data.
//! - A child *beside* its parent may be a clone, so neither stops the other.
//! - Two that both replace one parent are rivals, since each may have commits that the other lacks.
//!   Both stop, until an operator founds a child of one that *overrules* the other.
//!
//! Being stopped is final for a founding: whatever is heard later, only a child of it can serve.

mod heard;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

pub use self::heard::{Heard, Standing};
use crate::{Address, BatchId, Coordinators, FoundingId, Version, codec};

/// One life of a cluster. A process belongs to one for as long as it runs, and serves no process of
/// another.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Founding {
    pub id: FoundingId,
    /// The steps that led here, oldest first. Each leads to the next one's parent.
    pub branches: Vec<Branch>,
    /// After `force-recover`: the ordinal of the generation that it took over. That generation's
    /// end is decided by whichever of its logs are left, and the versions leap after it. A later
    /// `readdress` keeps this.
    pub forced_generation: Option<u64>,
    /// How much further than usual the versions leap then, to pass those of overruled foundings.
    pub extra_leap: u64,
    /// Where nodes of superseded foundings may come back. The coordinators keep telling them.
    pub former_addresses: Vec<Address>,
}

/// One step from a parent to its child.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Branch {
    pub parent: FoundingId,
    /// The revision of the parent's cluster state that the child went on from.
    pub revision: u64,
    pub kind: BranchKind,
    pub point: BranchPoint,
    /// The foundings, other than the parent, that an operator gave up in the child's favour.
    pub overruled: Vec<FoundingId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum BranchKind {
    /// The parent must not serve again.
    Replacing,
    /// The parent has moved, or has been copied and may go on.
    Beside,
    /// The parent is stopped, and an operator wants its data. No newcomer joins the child unasked.
    ReadOut,
}

/// The parent's last batch that the child keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum BranchPoint {
    /// The child's first recovery decides it. Until then the child has committed nothing.
    Undecided,
    At(BatchId),
    /// The branch was made by a release that did not record it.
    Unrecorded,
}

/// What another history is to this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relation {
    Same,
    /// This one came from the other, and does not conflict with it.
    Ancestor,
    /// This one has replaced the other.
    Superseded,
    /// The other has replaced this one.
    Successor,
    /// Both have replaced the same founding.
    Rival,
    /// The other comes from another `init`, or a clone lies between the two.
    Unrelated,
}

impl Relation {
    /// Whether a history must stop serving once it has heard of another that is this to it.
    pub fn stops(self) -> bool {
        matches!(self, Self::Successor | Self::Rival)
    }
}

impl Founding {
    /// The founding of an empty cluster.
    pub fn first(coordinators: &Coordinators) -> Self {
        Self::bare(id_of(coordinators, None))
    }

    /// A founding of which only the id is known.
    pub fn bare(id: FoundingId) -> Self {
        Self { id, ..Self::default() }
    }

    /// The child that goes on from this founding's cluster state of that `revision`.
    pub fn child(
        &self,
        coordinators: &Coordinators,
        revision: u64,
        kind: BranchKind,
        overruled: Vec<FoundingId>,
    ) -> Self {
        let point = BranchPoint::Undecided;
        let branch = Branch { parent: self.id, revision, kind, point, overruled };
        let mut child = Self { id: id_of(coordinators, Some(&branch)), ..self.clone() };
        child.branches.push(branch);
        child
    }

    /// Records the `end` of a recovery as the branch point, if it is the founding's first.
    pub fn begin(&mut self, end: BatchId) {
        for branch in self.branches.iter_mut().filter(|it| it.point == BranchPoint::Undecided) {
            branch.point = BranchPoint::At(end);
        }
    }

    /// Whether the founding may have commits of its own.
    pub fn has_begun(&self) -> bool {
        self.branches.last().is_none_or(|it| it.point != BranchPoint::Undecided)
    }

    pub fn is_read_out(&self) -> bool {
        self.branches.last().is_some_and(|it| it.kind == BranchKind::ReadOut)
    }

    /// The ids of the ancestors, oldest first, and then this founding's.
    pub fn path(&self) -> impl Iterator<Item = FoundingId> {
        self.branches.iter().map(|it| it.parent).chain([self.id])
    }

    /// The step that led away from `ancestor`, if it is one.
    pub fn branch_from(&self, ancestor: FoundingId) -> Option<&Branch> {
        self.branches.iter().find(|it| it.parent == ancestor)
    }

    /// What `other` is to this founding.
    pub fn compare(&self, other: &Self) -> Relation {
        match (self.compare_id(other.id), other.compare_id(self.id)) {
            (Relation::Unrelated, Relation::Superseded) => return Relation::Successor,
            (Relation::Unrelated, Relation::Unrelated) => {}
            (relation, _) => return relation,
        }
        // A founding that has committed nothing, such as one whose command was interrupted and
        // repeated, gives way to one that may have.
        match (self.contests(other), other.contests(self)) {
            (Some(true), Some(true)) => Relation::Rival,
            (Some(true), Some(false)) => Relation::Superseded,
            (Some(false), Some(true)) => Relation::Successor,
            _ => Relation::Unrelated,
        }
    }

    /// What the commits of founding `id` up to `version` are to this founding. They are an
    /// [`Ancestor`](Relation::Ancestor) if it has kept them. `None` if the branch point is not known.
    pub fn compare_at(&self, id: FoundingId, version: Version) -> Option<Relation> {
        let Some(branch) = self.branch_from(id) else { return Some(self.compare_id(id)) };
        let BranchPoint::At(last_kept) = branch.point else { return None };
        Some(match self.compare_id(id) {
            _ if version <= last_kept.version => Relation::Ancestor,
            Relation::Superseded => Relation::Superseded,
            _ => Relation::Unrelated,
        })
    }

    /// Whether this founding goes on from a cluster state of founding `other` at `revision` or later. If not,
    /// a node that knows that revision must not move here. Nor must one that is past the branch point.
    pub fn succeeds(&self, other: FoundingId, revision: Option<u64>) -> bool {
        self.branch_from(other).is_some_and(|branch| revision <= Some(branch.revision))
    }

    /// All that this founding's own path says about founding `id`.
    fn compare_id(&self, id: FoundingId) -> Relation {
        match self.branch_from(id).map(|it| it.kind) {
            _ if id == self.id => Relation::Same,
            Some(BranchKind::Replacing) => Relation::Superseded,
            Some(BranchKind::Beside | BranchKind::ReadOut) => Relation::Ancestor,
            None if self.branches.iter().any(|it| it.overruled.contains(&id)) => {
                Relation::Superseded
            }
            None => Relation::Unrelated,
        }
    }

    /// If this founding stands in the place of the last ancestor that it shares with `other`:
    /// whether anything may have been committed on its side since.
    fn contests(&self, other: &Self) -> Option<bool> {
        let shared = self.branches.iter().rposition(|it| other.branch_from(it.parent).is_some())?;
        let since = &self.branches[shared..];
        let is_in_place = since.iter().all(|it| it.kind == BranchKind::Replacing);
        is_in_place.then(|| since[0].point != BranchPoint::Undecided)
    }
}

/// The id comes from the first coordinators' random boot ids. So two operators who give the same
/// command at once make one founding, and do not split the nodes between two.
fn id_of(coordinators: &Coordinators, branch: Option<&Branch>) -> FoundingId {
    let boots = BTreeSet::from_iter(coordinators.members.iter().map(|member| member.boot));
    FoundingId(codec::checksum(&codec::encode(&(boots, branch))))
}
