//! Whose a store is, and so what becomes of it.
//!
//! Every store has a header, which is written before its first row, travels with its folder, and is read
//! without opening it. [`judge`] alone decides from that whether the store is the node's own. Any other is
//! never opened, served or erased.
//!
//! Stores of earlier releases have no header. A node *adopts* those that it finds at its first start, and
//! later only those for which an operator vouches.

use std::fmt;

use ledgerline_engine::{self as engine, Place};
use ledgerline_protocol::stored::{self, FormatError};
use ledgerline_protocol::{ClusterId, ClusterState, FoundingId, NodeId};

/// An operator makes the file `storage/owner-this-node` to have stores without a header adopted.
pub const VOUCHER: &str = "this-node";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreHeader {
    pub cluster: ClusterId,
    pub node: NodeId,
    /// The latest founding whose history is known to have the store's position. `None` if only the logs
    /// can tell.
    pub founding: Option<FoundingId>,
}

impl StoreHeader {
    pub const NAME_IN_ERRORS: &str = "the header of a store in the folder `storage`";

    pub fn at(&self, place: Place) -> engine::Header {
        engine::Header { place, owner: stored::encode(self) }
    }

    /// Gives the place that the header names too.
    pub fn decode(header: &engine::Header) -> Result<(Place, Self), FormatError> {
        Ok((header.place, stored::decode(&header.owner)?))
    }
}

impl fmt::Display for StoreHeader {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "node {} of cluster {}", self.node, self.cluster)?;
        self.founding.map_or(Ok(()), |founding| write!(f, ", founding {founding}"))
    }
}

/// The node that judges.
#[derive(Clone, Copy)]
pub struct Owner<'a> {
    pub header: StoreHeader,
    /// Without it, a store of another founding passes for now.
    pub cluster_state: Option<&'a ClusterState>,
    /// See [`engine::Listing::owner_files`].
    pub owner_files: &'a [String],
    /// Whether the node has yet to adopt the stores of an earlier release.
    pub is_upgrading: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    Own(StoreHeader),
    /// The store is the node's own, and must be given a header.
    Adopt,
    /// The node goes on without the store, and reports it.
    KeepAside(Stranger),
    /// The store stands where the node's own should, which a person has presumably mislaid.
    Refuse(Stranger),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Stranger {
    #[error("it is the store of {0}")]
    Foreign(StoreHeader),
    #[error("it has no header, and the file `owner-{0}` beside it names another node")]
    ForeignOwnerFile(String),
    #[error("a person has copied or moved it from `{0}`")]
    Copy(Place),
    #[error("it has no intact header")]
    Nameless,
    #[error("it could not be shown to be of this node's history")]
    Disowned,
}

/// What becomes of the store at `place`. `found` is its header, and the place that this names.
pub fn judge(place: Place, found: Option<(Place, StoreHeader)>, owner: &Owner) -> Verdict {
    let foreign = if place == Place::Live { Verdict::Refuse } else { Verdict::KeepAside };
    let Some((named_place, header)) = found else {
        let is_vouched_for = owner.owner_files.iter().any(|it| it == VOUCHER);
        return match owner.owner_files.iter().find(|it| !owner.is_named_by(it)) {
            _ if matches!(place, Place::Kept(_) | Place::Unknown(_)) => {
                Verdict::KeepAside(Stranger::Nameless)
            }
            _ if is_vouched_for => Verdict::Adopt,
            Some(other) => foreign(Stranger::ForeignOwnerFile(other.clone())),
            None if owner.is_upgrading => Verdict::Adopt,
            None => Verdict::KeepAside(Stranger::Nameless),
        };
    };
    match place {
        _ if !owner.owns(&header) => foreign(Stranger::Foreign(header)),
        Place::Unknown(_) => Verdict::KeepAside(Stranger::Disowned),
        // An operator may take a store out of quarantine, and a crash may end a move there.
        Place::Live => Verdict::Own(header),
        _ if place == named_place => Verdict::Own(header),
        _ => Verdict::KeepAside(Stranger::Copy(named_place)),
    }
}

impl Owner<'_> {
    fn owns(&self, header: &StoreHeader) -> bool {
        let is_of_lineage = header.founding.is_none_or(|founding| {
            self.cluster_state.is_none_or(|it| it.founding.path().any(|id| id == founding))
        });
        (header.cluster, header.node) == (self.header.cluster, self.header.node) && is_of_lineage
    }

    /// 7f152596 left out the node where it had only guessed its id.
    fn is_named_by(&self, owner_file: &str) -> bool {
        let StoreHeader { cluster, node, .. } = self.header;
        owner_file == format!("cluster-{cluster}-node-{node}")
            || owner_file == format!("cluster-{cluster}")
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{Coordinators, Founding, lineage::BranchKind};

    use super::*;

    const OLD: Place = Place::Quarantine(1);

    /// The founding of an original, and that of its clone.
    fn foundings() -> [ClusterState; 2] {
        let original = ClusterState::first(Coordinators::new(1, []));
        let founding: Founding =
            original.founding.child(&original.coordinators, 0, BranchKind::Beside, Vec::new());
        [original.clone(), ClusterState { founding, ..original }]
    }

    fn owner(cluster_state: &ClusterState) -> Owner<'_> {
        let founding = Some(cluster_state.founding.id);
        let header = StoreHeader { cluster: ClusterId(1), node: NodeId(2), founding };
        Owner { header, cluster_state: Some(cluster_state), owner_files: &[], is_upgrading: false }
    }

    #[test]
    fn a_store_of_another_cluster_node_or_history_is_never_the_nodes_own() {
        let [original, clone] = foundings();
        let (owner, of_clone) = (owner(&original), owner(&clone));
        let (own, vouched) = (owner.header, [VOUCHER.to_string()]);
        let others = [
            StoreHeader { cluster: ClusterId(9), ..own },
            StoreHeader { node: NodeId(9), ..own },
            of_clone.header,
        ];
        for owner in [owner, Owner { is_upgrading: true, owner_files: &vouched, ..owner }] {
            for other in others {
                let judge = |place| judge(place, Some((place, other)), &owner);
                assert_eq!(judge(Place::Live), Verdict::Refuse(Stranger::Foreign(other)));
                assert_eq!(judge(OLD), Verdict::KeepAside(Stranger::Foreign(other)));
            }
        }
        assert_eq!(judge(OLD, Some((OLD, own)), &of_clone), Verdict::Own(own));
    }

    #[test]
    fn a_copy_is_told_by_the_place_that_its_header_names() {
        let [original, _] = foundings();
        let owner = owner(&original);
        let judge = |place| judge(place, Some((OLD, owner.header)), &owner);
        assert_eq!(judge(Place::Quarantine(2)), Verdict::KeepAside(Stranger::Copy(OLD)));
        assert_eq!(judge(Place::Leftovers(1)), Verdict::KeepAside(Stranger::Copy(OLD)));
        assert_eq!(judge(Place::Live), Verdict::Own(owner.header));
    }

    #[test]
    fn a_store_without_a_header_is_adopted_at_the_upgrade_or_on_an_operators_word() {
        let [original, _] = foundings();
        let own = format!("cluster-{}-node-{}", ClusterId(1), NodeId(2));
        let other = format!("cluster-{}-node-{}", ClusterId(1), NodeId(9));
        let refusal = Verdict::Refuse(Stranger::ForeignOwnerFile(other.clone()));
        let nameless = Verdict::KeepAside(Stranger::Nameless);
        for (is_upgrading, files, verdict) in [
            (true, vec![], &Verdict::Adopt),
            (true, vec![own.clone()], &Verdict::Adopt),
            (true, vec![format!("cluster-{}", ClusterId(1))], &Verdict::Adopt),
            (true, vec![own.clone(), other.clone()], &refusal),
            (false, vec![other.clone()], &refusal),
            (false, vec![], &nameless),
            (false, vec![own], &nameless),
            (false, vec![other, VOUCHER.into()], &Verdict::Adopt),
        ] {
            let owner = Owner { is_upgrading, owner_files: &files, ..owner(&original) };
            assert_eq!(judge(Place::Live, None, &owner), *verdict, "{is_upgrading}, {files:?}");
            assert_eq!(judge(Place::Unknown(1), None, &owner), nameless);
        }
    }
}
