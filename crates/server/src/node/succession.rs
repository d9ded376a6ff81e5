//! Whether a node takes its data into a founding that has branched from its own.
//!
//! A move gives up all that the node has beyond the branch point, and takes the node from the history that
//! an operator may want back. The revision of its cluster state does not show whether it has any such thing,
//! since one generation can commit for months. So the node looks at its log and its store, and stays if
//! either is past the point.
//!
//! Until the first recovery has decided the point, a node that moves is one that the recovery can use.
//! But a log that is on its way as the recovery ends would be neither used nor kept. So a log that the
//! operator's command has not counted on lets the recovery end, and moves only if that does not happen.

use std::{sync::Arc, time::Duration};

use ledgerline_protocol::{ClusterState, lineage::BranchPoint};
use ledgerline_runtime::probe;

use super::state::Node;

/// A first recovery that takes longer is taken to be waiting for a log's disk.
const FIRST_RECOVERY_TIME: Duration = Duration::from_secs(10);
const OPENING_POLL: Duration = Duration::from_millis(20);

impl Node {
    /// Waits for a cluster state of another founding, to which the node should move. A node is offered one
    /// again each time that it is refused.
    pub(super) async fn successor(&self) -> Arc<ClusterState> {
        let host = &self.host;
        loop {
            let offer = host.offered.wait_for(|it| it.clone().filter(|it| host.may_move_to(it)));
            let offer = offer.await;
            match self.should_move_to(&offer) {
                Some(true) => return offer,
                Some(false) => host.offered.set(None),
                None => host.runtime.sleep(OPENING_POLL).await,
            }
        }
    }

    /// `None` until the node has read enough of its disk to tell.
    fn should_move_to(&self, offer: &ClusterState) -> Option<bool> {
        let (host, id, mut offers) = (&self.host, offer.founding.id, self.offers.get());
        // The offer may be older than what the node has heard.
        let heard = host.rpc.cluster_identity().standing_of(id).founding;
        let decided = [&heard, &offer.founding].into_iter().find_map(|founding| {
            let point = founding.branch_from(host.rpc.founding()?)?.point;
            (point != BranchPoint::Undecided).then_some((founding, point))
        });
        let should_move = match decided {
            Some((founding, BranchPoint::At(point))) => {
                // An ordinary recovery leaves out only batches that were never acknowledged.
                let with_tail = founding.forced_generation.is_some();
                let is_past = self.log.newest_version(with_tail)? > Some(point.version)
                    || self.storage.has_commits_dropped_by(founding)?;
                if is_past && offers.declined.replace(id) != Some(id) {
                    probe("node: stayed out of a founding that lacks its commits");
                    tracing::error!(
                        "this node has commits that history {id} lacks, so it keeps its data and \
                         does not join: see `ledgerline history list`"
                    );
                }
                !is_past
            }
            Some(_) => true,
            None if offers.commanded == Some(id) => true,
            None if self.log.newest_version(true)?.is_none() => true,
            None => {
                let now = host.runtime.now();
                offers.undecided = offers.undecided.filter(|it| it.0 == id).or(Some((id, now)));
                offers.undecided.is_some_and(|(_, since)| now - since >= FIRST_RECOVERY_TIME)
            }
        };
        self.offers.set(offers);
        Some(should_move)
    }
}
