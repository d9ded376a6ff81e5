//! Becoming the controller. Any coordinator may try when it has none. The ballots make that safe,
//! and the delays here only make it quick.

use std::{sync::Arc, time::Duration};

use ledgerline_host::Host;
use ledgerline_protocol::{
    Ballot, ClusterState,
    messages::coordinator::{CoordinatorReply, Question},
};
use ledgerline_runtime::{Instant, race};

use super::{
    candidacy::{extra_wait, has_voters},
    paxos::{Deposed, Proposer},
};

/// Coordinators stand one after another, so that the first usually wins unopposed.
const STAGGER: Duration = Duration::from_millis(8);
const RETRY_DELAY: Duration = Duration::from_millis(40);
const TIMEOUT_MIN: Duration = Duration::from_millis(600);
pub const TIMEOUT_MAX: Duration = Duration::from_secs(10);
const BACKOFF_MAX: Duration = Duration::from_secs(1);

/// Doubles with each election in a row that this node has won, lost, or seen a rival stand in.
///
/// After an election, every node connects to the winner at once. With many nodes or slow ones, the
/// other coordinators may wait so long for its answer that they stand again, unless they back off.
#[derive(Default)]
pub struct Backoff {
    delay: Duration,
    last_election: Instant,
}

impl Backoff {
    fn note_election(&mut self, host: &Host) {
        // That wait grows with the cluster, of which the number of roles is a measure.
        let roles = host.cluster_state().map_or(0, |it| it.pipeline().count());
        let (first, now) = (RETRY_DELAY.max(STAGGER * roles as u32 / 2), host.runtime.now());
        let first = first.max(host.lateness.get() / 2);
        (self.delay, self.last_election) = ((2 * self.delay(now)).max(first).min(BACKOFF_MAX), now);
    }

    fn delay(&self, now: Instant) -> Duration {
        if now - self.last_election < 2 * BACKOFF_MAX { self.delay } else { Duration::ZERO }
    }
}

/// Ends when this node has been elected, with its ballot and the chosen cluster state. The ballot is above
/// `highest`, that of its last term: two proposals must never share a ballot and a revision.
pub async fn win(
    host: &Host,
    mut highest: Ballot,
    backoff: &mut Backoff,
) -> (Ballot, Arc<ClusterState>) {
    let mut timeout = TIMEOUT_MIN;
    loop {
        host.controller.wait_until(Option::is_none).await;
        let place =
            host.wait_for_cluster_state(|cluster_state| place_in_line(host, cluster_state)).await;
        let before = own_promise(host).await;
        if !passes_pre_vote(host).await {
            host.runtime.sleep(RETRY_DELAY).await;
            continue;
        }
        let backed_off =
            backoff.delay(host.runtime.now()).mul_f64(0.5 + host.runtime.random_fraction());
        let delay = STAGGER * place + extra_wait(host) + backed_off;
        if !delay.is_zero() {
            host.runtime.sleep(delay).await;
        }
        // A promise made meanwhile means that somebody else is standing.
        let after = own_promise(host).await;
        if after != before {
            backoff.note_election(host);
        } else if let Some(promised) = after
            && let Some(known) = host.cluster_state()
            && host.controller.read(Option::is_none)
        {
            let round = promised.max(highest).round + 1;
            let ballot = Ballot { round, boot: host.info.process.boot };
            highest = ballot;
            match (Proposer { host, ballot, timeout }).take_over(&known).await {
                Ok(cluster_state) => {
                    host.adopt(cluster_state.clone());
                    // A cluster state that names new coordinators closes the register that it came from.
                    if cluster_state.coordinators.epoch == known.coordinators.epoch {
                        backoff.note_election(host);
                        return (ballot, cluster_state);
                    }
                }
                Err(Deposed::Outbid(higher)) => {
                    backoff.note_election(host);
                    highest = higher;
                }
                Err(Deposed::TimedOut) => timeout = TIMEOUT_MAX.min(timeout * 2),
                Err(Deposed::Rebuffed | Deposed::NoMajority) => {}
            }
        }
        // The delay grows with the timeout, so that on slow disks rivals let each other finish.
        let delay = RETRY_DELAY.max(timeout - TIMEOUT_MIN);
        host.runtime.sleep(delay.mul_f64(0.5 + host.runtime.random_fraction())).await;
    }
}

/// Whether enough coordinators lack a controller too. One that is merely cut off must not stand:
/// its promise to itself would depose the controller when it came back. Nor must one that has too few
/// voters: it would only keep giving the others a reason to wait.
async fn passes_pre_vote(host: &Host) -> bool {
    let needless = async {
        host.controller.wait_until(Option::is_some).await;
        false
    };
    let count = has_voters(host, Question::PreVote);
    host.runtime.timeout(TIMEOUT_MAX, race(needless, count)).await.unwrap_or(false)
}

/// `None` if this node is no coordinator.
fn place_in_line(host: &Host, cluster_state: &ClusterState) -> Option<u32> {
    let place =
        cluster_state.coordinators.addresses().position(|address| address == host.address())?;
    Some(place as u32)
}

/// `None` unless this node's own coordinator may vote.
async fn own_promise(host: &Host) -> Option<Ballot> {
    let inspect = host.ask_coordinator(host.cluster_state()?, Question::Inspect);
    match host.rpc.call(host.address(), &inspect).await {
        Ok(CoordinatorReply::Answer(answer)) if answer.caught_up => Some(answer.promised),
        _ => None,
    }
}
