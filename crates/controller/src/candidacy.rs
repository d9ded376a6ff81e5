//! Whether this node could be elected, and how fit it is for the office.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use ledgerline_host::Host;
use ledgerline_protocol::{
    Process,
    messages::coordinator::{CoordinatorReply, Question},
};

/// A candidate waits this much longer for each of up to two broken links, and if it is a suspect.
const EXTRA_WAIT: Duration = Duration::from_millis(100);

/// Whether enough coordinators for an election answer `question`, and can vote.
pub async fn has_voters(host: &Host, question: Question) -> bool {
    let Some(known) = host.cluster_state() else { return false };
    let (voters, mut needed) = host.lost.read(|lost| lost.quorum(&known));
    let request = host.ask_coordinator(known.clone(), question);
    let ask =
        |voter: usize| host.control_rpc.call(&known.coordinators.members[voter].address, &request);
    let mut replies: FuturesUnordered<_> = voters.into_iter().map(ask).collect();
    while needed > 0 {
        match replies.next().await {
            Some(Ok(CoordinatorReply::Answer(answer))) => needed -= usize::from(answer.caught_up),
            Some(Ok(CoordinatorReply::Superseded(newer))) => {
                host.learn(newer);
                if host.has_passed(&known) {
                    return false;
                }
            }
            Some(Ok(CoordinatorReply::HasController)) | None => return false,
            Some(Err(_)) => {}
        }
    }
    true
}

pub fn extra_wait(host: &Host) -> Duration {
    let suspects = host.directives.read(|directives| directives.suspects.clone());
    let is_suspect = |node: &Process| suspects.iter().any(|it| it.machine == node.machine);
    // Nobody reaches a machine that is missing, and its loss must not delay every election.
    let links = host.links.borrow();
    let unexplained = links.broken.iter().filter(|peer| !is_suspect(peer)).count().min(2);
    EXTRA_WAIT * (unexplained as u32 + u32::from(is_suspect(&host.info.process)))
}
