//! Making sure that a superseded history hears of its successor, and so stops.
//!
//! The machines that `force-recover` did without may only have been off or cut off. They are a whole
//! cluster by themselves, and nothing on their disks says otherwise. So nodes exchange their
//! [standings](ledgerline_protocol::Standing), over connections that name no founding:
//!
//! - A coordinator that starts asks its seeds and recent contacts before it can become the controller.
//!   A forced recovery needs one of those contacts, so a history that boots within reach of its successor
//!   commits nothing.
//! - The successor's coordinators keep telling the former addresses, which ends a partition's other side.
//! - A node that is stopped tells the rest of its history, and any node asks one that refuses it.

use std::{collections::BTreeSet, rc::Rc, sync::Arc, time::Duration};

use futures::future::join_all;
use ledgerline_client::founding;
use ledgerline_protocol::{
    Address, ClusterState, Relation, Standing,
    messages::control::{ExchangeStandings, Identify},
};
use ledgerline_rpc::RpcError;
use ledgerline_runtime::race;

use super::state::Node;

/// Silent contacts delay a coordinator's start by this at most.
const START_TIMEOUT: Duration = Duration::from_millis(300);
const INQUIRY_TIMEOUT: Duration = Duration::from_secs(1);
const TELL_EVERY: Duration = Duration::from_millis(500);
const REFUSAL_LOGGED_EVERY: Duration = Duration::from_secs(60);
/// Enough for the coordinators and logs of several generations.
const CONTACTS_MAX: usize = 32;

/// Puts the coordinators and logs of `cluster_state` first among a node's `contacts`.
pub(super) fn note_contacts(contacts: &mut Vec<Address>, cluster_state: &ClusterState) {
    // One team is enough, since a forced recovery needs a log of each.
    let logs = cluster_state.generation.iter().flat_map(|it| &it.logs.teams[0]);
    let newest = logs.chain(&cluster_state.coordinators.members).map(|it| it.address.clone());
    let mut seen = BTreeSet::new();
    let all = newest.chain(std::mem::take(contacts)).filter(|it| seen.insert(it.clone()));
    *contacts = all.take(CONTACTS_MAX).collect();
}

impl Node {
    /// To be awaited before the node stands for election.
    pub(super) async fn ask_contacts(&self, contacts: &[Address]) {
        if let Some(own) = self.host.cluster_state().filter(|it| self.is_coordinator(it)) {
            let known = self.cluster.seeds.iter().chain(&own.founding.former_addresses);
            self.exchange_with_all(known.chain(contacts).collect(), START_TIMEOUT).await;
        }
    }

    pub(super) async fn spread_standing(self: Rc<Self>) {
        let host = &self.host;
        let tell_former_addresses = async {
            loop {
                let has_to_tell = |it: &Arc<ClusterState>| {
                    let has_any = !it.founding.former_addresses.is_empty();
                    (has_any && self.is_coordinator(it)).then(|| it.clone())
                };
                let own = host.wait_for_cluster_state(has_to_tell).await;
                let former = own.founding.former_addresses.iter().collect();
                let round = self.exchange_with_all(former, INQUIRY_TIMEOUT);
                futures::join!(round, host.runtime.sleep(TELL_EVERY));
            }
        };
        let reason = race(host.rpc.cluster_identity().stopped(), tell_former_addresses).await;
        tracing::error!("this node has stopped serving: {reason}");

        let own = host.cluster_state();
        let members = own.iter().flat_map(|it| it.processes()).map(|it| &it.address);
        let mut untold = BTreeSet::from_iter(members.chain(&self.cluster.seeds));
        while !untold.is_empty() {
            untold = self.exchange_with_all(untold, INQUIRY_TIMEOUT).await;
            host.runtime.sleep(TELL_EVERY).await;
        }
    }

    pub(super) fn on_exchange(&self, theirs: &Standing) -> Option<Standing> {
        let identity = self.host.rpc.cluster_identity();
        identity.hear(theirs);
        identity.standing()
    }

    /// Finds out why a node refuses this one, which may then stop, or follow it to a new founding.
    pub(super) async fn on_refused(&self, by: &Address, error: RpcError) {
        let (host, now) = (&self.host, self.host.runtime.now());
        if self.refusal_logged.get().is_none_or(|last| now - last >= REFUSAL_LOGGED_EVERY) {
            self.refusal_logged.set(Some(now));
            tracing::error!("{by} {error}");
        }
        self.exchange_with_all([by].into(), INQUIRY_TIMEOUT).await;
        let inquiry = self.any_founding.seed(by).call(&Identify);
        if let Ok(Ok(identity)) = host.runtime.timeout(INQUIRY_TIMEOUT, inquiry).await
            && let Some(theirs) = identity.cluster_state
            && !self.may_be_clone(&theirs).await
        {
            host.learn(theirs);
        }
    }

    /// A child beside this node's founding has either taken its place at the seeds, or is a clone, to
    /// which the original must lose no node.
    async fn may_be_clone(&self, theirs: &ClusterState) -> bool {
        let Some(own) = self.host.rpc.cluster_identity().standing() else { return false };
        let (rpc, theirs) = (&self.any_founding, &theirs.founding);
        theirs.compare(&own.founding) == Relation::Ancestor
            && !theirs.is_read_out()
            && founding::of_seeds(rpc, &self.cluster.seeds, Some(theirs)).await != Some(theirs.id)
    }

    /// Returns the addresses that have not answered.
    async fn exchange_with_all<'a>(
        &self,
        mut addresses: BTreeSet<&'a Address>,
        timeout: Duration,
    ) -> BTreeSet<&'a Address> {
        let (runtime, identity) = (&self.host.runtime, self.host.rpc.cluster_identity());
        addresses.remove(self.host.address());
        let Some(request) = &identity.standing().map(ExchangeStandings) else { return addresses };
        let exchanges = addresses.into_iter().map(async |address| {
            match runtime.timeout(timeout, self.any_founding.seed(address).call(request)).await {
                Ok(Ok(theirs)) => theirs.iter().for_each(|it| identity.hear(it)),
                _ => return Some(address),
            }
            None
        });
        join_all(exchanges).await.into_iter().flatten().collect()
    }

    fn is_coordinator(&self, cluster_state: &ClusterState) -> bool {
        cluster_state.coordinators.includes(self.host.address())
    }
}
