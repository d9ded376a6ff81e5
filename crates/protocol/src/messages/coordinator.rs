//! Choosing a cluster state: Paxos, with one request for all of its phases.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Ballot, BootId, ClusterState, Machine};

/// Any question to a coordinator.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskCoordinator {
    /// The newest chosen cluster state that the asker knows. It names the register that is meant, and
    /// tells a coordinator that lost its disk that it is one.
    pub known: Arc<ClusterState>,
    pub question: Question,
    pub asker: Machine,
    /// Those that the asker knows, if it is a member that has a claim to make or to pass on.
    pub tenures: Vec<Tenure>,
}

/// A boot's claim to a coordinator's seat, which ends all lower ones. The default is that of the appointed boot.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Tenure {
    pub number: u64,
    pub boot: BootId,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Question {
    /// Promise to accept nothing under a lower ballot.
    Prepare(Ballot),
    Accept(Proposal),
    /// Change nothing. Confirms that an earlier vote came from this boot, and lets a restarted
    /// coordinator catch up.
    Inspect,
    /// Like `Inspect`, from a node that is about to stand for controller. Refused while a
    /// controller is alive.
    PreVote,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Proposal {
    pub ballot: Ballot,
    pub cluster_state: Arc<ClusterState>,
}

impl Proposal {
    /// A sort key that is greater for the proposal that supersedes the other.
    pub fn rank(&self) -> (Ballot, u64) {
        (self.ballot, self.cluster_state.revision)
    }
}

/// A coordinator's register after the question. The asker sees from it whether its ballot or
/// proposal was taken.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Answer {
    pub boot: BootId,
    /// Whether the coordinator has caught up since it started. If not, it has ignored the question,
    /// and its register may be out of date.
    pub caught_up: bool,
    /// The coordinator has lost its disk in this epoch, and not caught up since. Its register
    /// proves nothing.
    pub is_blank: bool,
    pub promised: Ballot,
    pub accepted: Proposal,
    /// The highest that it knows for each seat. A voter's own is among them.
    pub tenures: Vec<Tenure>,
}

impl Answer {
    /// Whether `tenures` show that a later boot has claimed the seat at `place`, for which this one has answered.
    pub fn is_superseded(&self, place: usize, tenures: &[Tenure]) -> bool {
        self.tenures.get(place).is_some_and(|own| Some(own) < tenures.get(place))
    }

    /// As of a member that has an empty disk, and has been told of its `appointment`.
    pub fn blank(appointment: Arc<ClusterState>) -> Self {
        let (boot, promised, tenures) = Default::default();
        let accepted = Proposal { ballot: promised, cluster_state: appointment };
        Self { boot, caught_up: false, is_blank: true, promised, accepted, tenures }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CoordinatorReply {
    Answer(Answer),
    /// The coordinator follows a live controller, so it will not help to elect another.
    HasController,
    /// The asker is behind: this cluster state is chosen, and newer than the one it knows. Or else the asker's
    /// is of [another run](crate::Descent), and is not believed.
    Superseded(Arc<ClusterState>),
}
