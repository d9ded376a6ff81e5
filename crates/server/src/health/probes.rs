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
//! A lost packet shows as a probe that is *late* by a retransmission timeout. One bad peer makes only
//! its own probes late. So a node takes the loss for its own if it remains without its two worst peers.

use std::{
    cell::RefCell,
    collections::{BTreeMap, VecDeque},
    pin::pin,
    rc::Rc,
    time::Duration,
};

use ledgerline_protocol::{
    Address, Machine, Process, View,
    limits::COPIES,
    messages::control::{Orders, Probe},
    status::Links,
};
use ledgerline_runtime::{Instant, Tasks, probe};

use super::TIMEOUTS_UNHURRIED;
use crate::host::Host;

/// Every peer is probed at least this often.
const ROUND: Duration = Duration::from_secs(1);
/// Between a pipeline node's probes under load, when a few percent of loss must show within seconds.
const INTERVAL_UNDER_LOAD: Duration = Duration::from_millis(25);
/// Between probes after a late one, for [`ALERT_LASTS`], and while some peer is new.
const INTERVAL_ALERT: Duration = Duration::from_millis(10);
const ALERT_LASTS: Duration = Duration::from_secs(2);
const PEERS_CHOSEN_EVERY: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// Of the failure timeout: below TCP's retransmission timeout of 200 ms, and above ordinary stalls.
const LATE_SHARE: f32 = 0.6;
/// A longer delay is no retransmission or two, but a stall.
const LATE_MAX: Duration = Duration::from_millis(700);
const STALLED_SHARE_MAX: f32 = 0.1;
const SAMPLES_MAX: usize = 256;
const SAMPLE_LASTS: Duration = Duration::from_secs(10);
/// So many late samples, beside those of the two worst peers, mean that this node loses packets.
const LATE_SAMPLES_MIN: usize = 3;
const LOSS_LASTS: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Prober(RefCell<State>);

#[derive(Default)]
struct State {
    /// `None` until the node knows whom to probe.
    links: Option<BTreeMap<Address, Link>>,
    samples: VecDeque<Sample>,
    alert_until: Instant,
    lossy_until: Instant,
}

struct Link {
    peer: Process,
    last_probed: Option<Instant>,
    is_probe_pending: bool,
    /// `None` until it has been found to work, or not to.
    works: Option<bool>,
}

struct Sample {
    at: Instant,
    machine: Machine,
    took: Duration,
    is_late: bool,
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
                (peers, duty) =
                    host.orders.read(|orders| choose_peers(&host.info.process, &view, orders));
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

    /// The peer's part. Whether it could ping the asker.
    pub async fn answer(host: &Host, Probe { from }: Probe) -> bool {
        host.rpc.peer(&from).ping().await.is_ok()
    }

    /// Heartbeats are far more frequent than a bystander's probes, and so show a loss sooner.
    pub fn note_heartbeat(host: &Host, overdue: Duration) {
        if is_late(host, overdue) {
            host.prober.0.borrow_mut().alert_until = host.runtime.now() + ALERT_LASTS;
        }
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
            was_late: now < state.alert_until,
            is_lossy: now < state.lossy_until,
            round_trip: state.round_trip(),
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

fn choose_peers(own: &Process, view: &View, orders: &Orders) -> (BTreeMap<Address, Process>, Duty) {
    let involved = || view.record.processes().chain(&orders.suspects);
    let is_own = |process: &Process| process.address == own.address;
    let is_remote = |process: &&Process| process.machine != own.machine;
    let entry = |process: &Process| (process.address.clone(), process.clone());
    if !involved().any(is_own) {
        let coordinators = view.record.coordinators.members.iter().filter(is_remote);
        let peer = coordinators.min_by_key(|it| Some(&it.address) != view.controller.as_ref());
        return (peer.into_iter().map(entry).collect(), Duty::Bystander);
    }
    let is_under_load = orders.is_under_load && view.record.pipeline().any(is_own);
    let duty = if is_under_load { Duty::UnderLoad } else { Duty::Involved };
    (involved().filter(is_remote).map(entry).collect(), duty)
}

/// A node that keeps stalling cannot tell.
fn is_late(host: &Host, delay: Duration) -> bool {
    (host.timeouts(1.0).mul_f32(LATE_SHARE)..LATE_MAX).contains(&delay)
        && host.stalls.get().share < STALLED_SHARE_MAX
}

/// Ends when the peer has answered, or is no longer wanted.
async fn probe_link(host: Rc<Host>, peer: Address) {
    let (state, runtime) = (&host.prober.0, &host.runtime);
    let (began, limit) = (runtime.now(), host.timeouts(TIMEOUTS_UNHURRIED));
    let mut attempts = pin!(async {
        let mut is_first = true;
        while state.borrow_mut().link(&peer).is_some() {
            let sent = runtime.now();
            if host.rpc.call(&peer, &Probe { from: host.address().clone() }).await == Ok(true) {
                return Some((runtime.now() - sent, is_first));
            }
            is_first = false;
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
    let (Some((took, is_first)), Some(link)) = (answer, state.link(&peer)) else { return };
    link.is_probe_pending = false;
    let did_work = link.works.replace(was_prompt || took < limit) == Some(true);
    // Any other probe may have had to wait for a connection.
    if did_work && is_first {
        let (machine, is_late) = (link.peer.machine.clone(), is_late(&host, took));
        state.add(Sample { at: began + took, machine, took, is_late });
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
            let new = Link { peer, last_probed: None, is_probe_pending: false, works: None };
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
        let is_alert = now < self.alert_until && duty != Duty::Bystander;
        if is_alert || links().any(|link| link.last_probed.is_none()) {
            usual.min(INTERVAL_ALERT)
        } else if duty == Duty::UnderLoad {
            usual.min(INTERVAL_UNDER_LOAD)
        } else {
            usual
        }
    }

    fn add(&mut self, sample: Sample) {
        let Sample { at: now, is_late, .. } = sample;
        if self.samples.len() == SAMPLES_MAX {
            self.samples.pop_front();
        }
        while self.samples.pop_front_if(|old| now - old.at > SAMPLE_LASTS).is_some() {}
        self.samples.push_back(sample);
        if !is_late {
            return;
        }
        self.alert_until = now + ALERT_LASTS;
        let mut late = BTreeMap::<_, usize>::new();
        for sample in self.samples.iter().filter(|sample| sample.is_late) {
            *late.entry(&sample.machine).or_default() += 1;
        }
        let mut counts: Vec<_> = late.into_values().collect();
        counts.sort_unstable();
        if counts.iter().rev().skip(COPIES - 1).sum::<usize>() >= LATE_SAMPLES_MIN {
            probe("health: a node loses packets");
            self.lossy_until = now + LOSS_LASTS;
        }
    }

    /// The least of the last few, which no bad peer can raise. A probe takes two round trips.
    fn round_trip(&self) -> Duration {
        let last = self.samples.iter().rev().take(2 * COPIES);
        last.map(|sample| sample.took / 2).min().unwrap_or_default()
    }
}
