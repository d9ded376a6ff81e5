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
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Question {
    /// Promise to accept nothing under a lower ballot.
    Prepare(Ballot),
    Accept(Proposal),
    /// Change nothing. Confirms that an earlier vote came from this boot, and lets a restarted
    /// coordinator catch up.
    Inspect,
    /// The same, from one that thinks of standing for controller.
    PreVote,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Proposal {
    pub ballot: Ballot,
    pub cluster_state: Arc<ClusterState>,
}

impl Proposal {
    /// Greater for the proposal that supersedes the other.
    pub fn rank(&self) -> (Ballot, u64) {
        (self.ballot, self.cluster_state.revision)
    }
}

/// A coordinator's register after the question. The asker sees from it whether it got its way.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Answer {
    pub boot: BootId,
    /// Unless it has caught up since it started, it changed nothing and may have forgotten much.
    pub caught_up: bool,
    /// It has lost its disk in this epoch, and not caught up since. It vouches for nothing.
    pub is_blank: bool,
    pub promised: Ballot,
    pub accepted: Proposal,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CoordinatorReply {
    Answer(Answer),
    /// It follows a live controller, so it will not help to elect another.
    HasController,
    /// The asker is behind: this cluster state is chosen, and newer than the one it knows.
    Superseded(Arc<ClusterState>),
}
