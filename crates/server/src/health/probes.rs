//! Testing the links between nodes.
//!
//! A heartbeat proves one connection, dialled from one side. A *probe* asks a peer to ping the asker
//! before it answers. So it succeeds only if both can dial and both can hear, on the very connections
//! that their roles use.
//!
//! The coordinators, the pipeline and the controller's *suspects* all probe each other. Any other
//! node probes only the controller, and becomes a suspect if that goes badly. So the cost does not
//! grow with the square of the cluster's size.
//!
//! With each probe, both ends also read their kernel's count of lost packets. Round-trip times would
//! not do: a stall looks like a loss, and a busy connection repairs a loss too quickly to show it.

use std::{cell::RefCell, collections::BTreeMap, pin::pin, rc::Rc, time::Duration};

use ledgerline_protocol::{
    Address, Process, View,
    messages::control::{Directives, Probe},
    status::{Links, Packets},
};
use ledgerline_runtime::{Instant, Tasks, probe};

use super::{
    TIMEOUTS_UNHURRIED,
    loss::{Sample, Samples},
};
use crate::host::Host;

/// Every peer is probed at least this often.
const ROUND: Duration = Duration::from_secs(1);
/// Between a pipeline node's probes under load, when a few percent of loss must show within seconds.
const INTERVAL_UNDER_LOAD: Duration = Duration::from_millis(25);
/// Between probes after a lost packet, and while some peer is new.
const INTERVAL_ALERT: Duration = Duration::from_millis(10);
const PEERS_CHOSEN_EVERY: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Prober(RefCell<State>);

#[derive(Default)]
struct State {
    /// `None` until the node knows whom to probe.
    links: Option<BTreeMap<Address, Link>>,
    samples: Samples,
}

struct Link {
    peer: Process,
    last_probed: Option<Instant>,
    is_probe_pending: bool,
    /// `None` until it has been found to work, or not to.
    works: Option<bool>,
    /// Of this node's connection and of the peer's, at the last probe.
    packets: [Packets; 2],
}

impl Prober {
    pub async fn run(host: Rc<Host>, tasks: Tasks) {
        let (state, runtime) = (&host.prober.0, &host.runtime);
        let (mut next_choice, mut duty) = (Instant::default(), Duty::Bystander);
        host.view.wait_until(Option::is_some).await;
        loop {
            let now = runtime.now();
            if now >= next_choice {
                let view = host.view.get().expect("a view is never forgotten");
                let peers;
                (peers, duty) = host
                    .directives
                    .read(|directives| choose_peers(&host.info.process, &view, directives));
                state.borrow_mut().set_peers(peers);
                next_choice = now + PEERS_CHOSEN_EVERY;
            }
            if let Some(peer) = state.borrow_mut().take_turn(now) {
                tasks.spawn(probe_link(host.clone(), peer));
            }
            let interval = state.borrow().interval(duty, now);
            runtime.sleep(interval.mul_f64(0.5 + runtime.random_fraction())).await;
        }
    }

    /// The peer's part. `None` if it cannot ping the asker.
    pub async fn answer(host: &Host, Probe { from }: Probe) -> Option<Packets> {
        host.rpc.peer(&from).ping().await.ok()?;
        Some(host.runtime.packets_to(&from))
    }

    pub fn report(&self, now: Instant) -> Links {
        let state = self.0.borrow();
        let links = || state.links.iter().flat_map(BTreeMap::values);
        Links {
            broken: links()
                .filter(|it| it.works == Some(false))
                .map(|it| it.peer.clone())
                .collect(),
            are_tested: state.links.is_some() && links().all(|link| link.works.is_some()),
            losing: state.samples.losing(now).to_vec(),
            is_lossy: state.samples.is_lossy(now),
            round_trip: state.samples.round_trip(),
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Duty {
    /// It has no role, and is not suspected.
    Bystander,
    Involved,
    UnderLoad,
}

fn choose_peers(
    own: &Process,
    view: &View,
    directives: &Directives,
) -> (BTreeMap<Address, Process>, Duty) {
    let involved = || view.cluster_state.processes().chain(&directives.suspects);
    let is_own = |process: &Process| process.address == own.address;
    let is_remote = |process: &&Process| process.machine != own.machine;
    let entry = |process: &Process| (process.address.clone(), process.clone());
    if !involved().any(is_own) {
        let coordinators = view.cluster_state.coordinators.members.iter().filter(is_remote);
        let peer = coordinators.min_by_key(|it| Some(&it.address) != view.controller.as_ref());
        return (peer.into_iter().map(entry).collect(), Duty::Bystander);
    }
    let is_under_load = directives.is_under_load && view.cluster_state.pipeline().any(is_own);
    let duty = if is_under_load { Duty::UnderLoad } else { Duty::Involved };
    (involved().filter(is_remote).map(entry).collect(), duty)
}

/// Ends when the peer has answered, or is no longer wanted.
async fn probe_link(host: Rc<Host>, peer: Address) {
    let (state, runtime) = (&host.prober.0, &host.runtime);
    let limit = host.timeouts(TIMEOUTS_UNHURRIED);
    let mut attempts = pin!(async {
        while state.borrow_mut().link(&peer).is_some() {
            let (sent, from) = (runtime.now(), host.address().clone());
            if let Ok(Some(packets)) = host.rpc.call(&peer, &Probe { from }).await {
                return Some((runtime.now() - sent, packets));
            }
            runtime.sleep(RETRY_DELAY).await;
        }
        None
    });
    let (answer, was_prompt) = match runtime.patiently(limit, &mut attempts).await {
        Ok(answer) => (answer, true),
        Err(_) => {
            probe("health: a link is broken");
            state.borrow_mut().link(&peer).into_iter().for_each(|link| link.works = Some(false));
            (attempts.await, false)
        }
    };
    let mut state = state.borrow_mut();
    let (Some((took, theirs)), Some(link)) = (answer, state.link(&peer)) else { return };
    link.is_probe_pending = false;
    let worked = link.works.replace(was_prompt || took < limit);
    let packets = [runtime.packets_to(&peer), theirs];
    let before = std::mem::replace(&mut link.packets, packets);
    let sample = Sample::between(before, packets, link.peer.machine.clone(), took, runtime.now());
    match worked {
        Some(true) => state.samples.add(sample),
        // This node may have been cut off, and what all its links lost meanwhile proves nothing.
        Some(false) => state.samples.forget(),
        None => {}
    }
}

impl State {
    fn link(&mut self, peer: &Address) -> Option<&mut Link> {
        self.links.as_mut()?.get_mut(peer)
    }

    fn set_peers(&mut self, peers: BTreeMap<Address, Process>) {
        let links = self.links.get_or_insert_default();
        links.retain(|address, _| peers.contains_key(address));
        for (address, peer) in peers {
            let new = Link {
                peer,
                last_probed: None,
                is_probe_pending: false,
                works: None,
                packets: Default::default(),
            };
            links.entry(address).or_insert(new);
        }
    }

    /// The peer that has waited longest.
    fn take_turn(&mut self, now: Instant) -> Option<Address> {
        let free = self.links.as_mut()?.values_mut().filter(|link| !link.is_probe_pending);
        let link = free.min_by_key(|link| link.last_probed)?;
        (link.last_probed, link.is_probe_pending) = (Some(now), true);
        Some(link.peer.address.clone())
    }

    fn interval(&self, duty: Duty, now: Instant) -> Duration {
        let links = || self.links.iter().flat_map(BTreeMap::values);
        let usual = ROUND / links().count().max(1) as u32;
        // Bystanders all probe one node, so they must never hurry.
        let is_alert = !self.samples.losing(now).is_empty() && duty != Duty::Bystander;
        if is_alert || links().any(|link| link.last_probed.is_none()) {
            usual.min(INTERVAL_ALERT)
        } else if duty == Duty::UnderLoad {
            usual.min(INTERVAL_UNDER_LOAD)
        } else {
            usual
        }
    }
}
