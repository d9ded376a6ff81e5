//! Testing the links between nodes.
//!
//! A heartbeat proves one connection, dialled from one side. A *probe* asks a peer to ping the asker
//! before it answers. So it succeeds only if both can dial and both can hear, on the very connections
//! that their roles use. About once a second, it goes behind a packet of full size: a path with a wrong
//! MTU carries heartbeats and pings, but no commits.
//!
//! The coordinators, the pipeline and the controller's *suspects* all probe each other. Any other
//! node is a *bystander*: it probes only the controller, and becomes a suspect if that goes badly. So
//! the cost does not grow with the square of the cluster's size.
//!
//! A probe waits behind the roles' requests, so a late one may mean only that the peer is busy. That is
//! so if the peer keeps getting through those requests, and is prompt on a connection without them.
//! It is also so while a connection that its kernel has accepted waits for its handshake.
//!
//! These have nothing to do with [`probe`], which marks a rare path for the simulator.
//!
//! With each probe, both ends also read their kernel's count of lost packets. While two links or more lose
//! packets or have become slow, the node times pings on all its links, to find what the losses cost.

use std::{cell::RefCell, collections::BTreeMap, pin::pin, rc::Rc, time::Duration};

use futures::FutureExt;
use ledgerline_protocol::{
    Address, Process, View,
    messages::control::{Padding, Probe},
    status::{Links, Packets},
};
use ledgerline_rpc::{PendingReply, Rpc};
use ledgerline_runtime::{Instant, Tasks, probe, race};

use super::timing::{INTERVAL, INTERVAL_IDLE, OUTLIER_FACTOR, TIMEOUTS_NONCRITICAL};
use crate::{
    Host,
    links::{Link, Prober},
};

/// Between probes under load or suspicion, when a few percent of loss must show within seconds.
const INTERVAL_UNDER_LOAD: Duration = Duration::from_millis(12);
/// Between probes for a second after a lost packet, while the links are in doubt, and while some peer is new.
const INTERVAL_ALERT: Duration = Duration::from_millis(5);
/// With each probe while the links are in doubt. Of those 800 pings a second, a loss of 2% holds 16.
const PINGS_IN_DOUBT: usize = 4;
/// Linux's least retransmission timeout, less a margin for clocks.
const RETRANSMISSION: Duration = Duration::from_millis(190);
/// A probe is late if its round trip is this much over several times that of the probe before.
const LATE_MARGIN: Duration = Duration::from_millis(8);
/// With more probes than this under way, the machines are short of time, and probing slows down.
const PENDING_MAX: u32 = 8;
/// So much fills a packet of plain Ethernet, and one with jumbo frames.
const PACKET_BYTES_MIN: usize = 1500;
const PACKET_BYTES_MAX: usize = 9216;

/// Where many nodes share a core, each link is probed only once in so many waits for it. Probes would
/// be half of the controller's work.
const ROUND_CORE_WAITS: u32 = 3;

/// Keeps `host.links` up to date.
pub async fn run(host: Rc<Host>, tasks: Tasks) {
    let (prober, runtime) = (&host.prober, &host.runtime);
    let (mut next_choice, mut last_probe) = (Instant::default(), Instant::default());
    let spare_rpc = host.rpc.separate();
    host.view.wait_until(Option::is_some).await;
    loop {
        let now = runtime.now();
        if now >= next_choice {
            let (view, own) =
                (host.view.get().expect("a view is never forgotten"), &host.info.process);
            host.directives.read(|it| prober.borrow_mut().choose_peers(own, &view, &it.suspects));
            host.links.replace(prober.borrow().report(now));
            next_choice = now + INTERVAL;
        }
        // Without a controller only candidates need to know their links, and they need the processors.
        let is_wanted = host.controller.read(Option::is_some)
            || host.cluster_state().is_some_and(|it| it.coordinators.includes(host.address()));
        if !is_wanted {
            _ = runtime.timeout(INTERVAL_IDLE, host.controller.wait_until(Option::is_some)).await;
        }
        let links = prober.borrow().links.len() as u32;
        let is_resting = (now - last_probe) * links < host.core_wait() * ROUND_CORE_WAITS;
        let peer = if is_resting { None } else { prober.borrow_mut().next_peer(runtime.now()) };
        if let Some(peer) = peer {
            last_probe = now;
            tasks.spawn(probe_link(host.clone(), prober.clone(), peer));
        }
        if host.core_wait().is_zero() {
            for peer in prober.borrow_mut().next_to_ping(now) {
                tasks.spawn(time_ping(host.clone(), spare_rpc.clone(), peer));
            }
        }
        let interval = prober.borrow().interval(now);
        runtime.sleep(interval.mul_f64(0.5 + runtime.random_fraction())).await;
    }
}

/// Each ping has a spare connection to itself, so it waits behind no request, and a lost one holds up no role.
async fn time_ping(host: Rc<Host>, spare_rpc: Rpc, peer: Address) {
    let sent = host.runtime.now();
    let answer = spare_rpc.peer(&peer).ping().await;
    let (Prober { links, loss, .. }, now) = (&mut *host.prober.borrow_mut(), host.runtime.now());
    let Some(link) = links.get_mut(&peer) else { return };
    link.is_ping_pending = false;
    if answer.is_ok() {
        // A long queue or a long way delays the ping before as well.
        let before = std::mem::replace(&mut link.ping_time, now - sent);
        let was_held = link.ping_time > RETRANSMISSION.max(before + RETRANSMISSION / 2);
        loss.on_ping(&link.peer.machine, was_held, now);
    }
}

/// The peer's part. `None` if it cannot ping the asker.
pub async fn answer(host: &Host, Probe { from }: Probe) -> Option<Packets> {
    let pinged = async { host.rpc.peer(&from).ping().await.ok() };
    race(pinged, until_found_busy(host, &from).map(Some)).await?;
    Some(host.runtime.packets_to(&from))
}

/// Ends once a ping is found to wait for a busy peer, and not for a slow or broken link.
async fn until_found_busy(host: &Host, peer: &Address) {
    // A few steps must fit into the time in which the other end would give up.
    let (shared, step) = (host.rpc.peer(peer), host.timeouts(TIMEOUTS_NONCRITICAL) / 4);
    let mut pings: Option<(PendingReply<()>, PendingReply<()>)> = None;
    loop {
        let (reached, mut step_end) = (shared.requests_reached(), host.runtime.sleep(step));
        let mut is_queued = false;
        if let Some((queued, direct)) = pings {
            let (queued, direct) = (queued.shared(), direct.shared());
            let is_overtaken = || {
                queued.clone().now_or_never().is_none()
                    && direct.clone().now_or_never() == Some(Ok(()))
            };
            // Even a short queue counts, since a probe meets several, and waits for the peer's own test.
            let look_early = async {
                _ = direct.clone().await;
                host.runtime.sleep(step / 4).await;
                is_queued = is_overtaken();
                std::future::pending().await
            };
            race(&mut step_end, look_early).await;
            is_queued |= is_overtaken();
        } else {
            step_end.await;
        }
        let is_moving = shared.requests_reached() > reached;
        if is_moving && is_queued {
            return probe("health: a peer was only busy");
        }
        if host.rpc.has_awaited_handshake(peer, step) {
            return;
        }
        // A peer that is silent is spared a second connection.
        pings = is_moving.then(|| (shared.ping(), host.bypass.peer(peer).ping()));
    }
}

/// A probe that is sent next follows it on the same connection, so it arrives only if that packet has.
fn send_full_packet_if_due(host: &Host, peer: &Address, now: Instant) {
    if let Some(link) = host.prober.borrow_mut().links.get_mut(peer)
        && (link.works != Some(true) || now - link.last_padded >= INTERVAL_IDLE / 2)
    {
        let bytes = host.runtime.packet_bytes_to(peer).clamp(link.packet_bytes, PACKET_BYTES_MAX);
        (link.last_padded, link.packet_bytes) = (now, bytes);
        drop(host.rpc.call(peer, &Padding(vec![0; bytes].into())));
    }
}

/// Ends when the peer has answered, or is no longer wanted.
async fn probe_link(host: Rc<Host>, prober: Rc<RefCell<Prober>>, peer: Address) {
    let (runtime, limit) = (&host.runtime, host.timeouts(TIMEOUTS_NONCRITICAL) + host.core_wait());
    let mut attempts = pin!(async {
        while prober.borrow().links.contains_key(&peer) {
            let (sent, from) = (runtime.now(), host.address().clone());
            send_full_packet_if_due(&host, &peer, sent);
            if let Ok(Some(packets)) = host.rpc.call(&peer, &Probe { from }).await {
                return Some((runtime.now() - sent, packets));
            }
            runtime.sleep(host.settings.failure_timeout).await;
        }
        None
    });
    let given_up = async {
        let (shared, until_late) = (host.rpc.peer(&peer), async || {
            while runtime.patiently(limit, until_found_busy(&host, &peer)).await.is_ok() {}
        });
        let reached = shared.requests_reached();
        until_late().await;
        // The queue may be on the way back. If that is broken, the peer's own probe finds it, but nobody probes a bystander.
        let may_be_queued = !prober.borrow().is_bystander && shared.requests_reached() > reached;
        if may_be_queued
            && runtime
                .timeout(limit / 4, host.bypass.peer(&peer).ping())
                .await
                .is_ok_and(|it| it.is_ok())
        {
            probe("health: waited again for a peer that answers");
            until_late().await;
        }
        None
    };
    let (answer, was_prompt) = match race(attempts.as_mut().map(Some), given_up).await {
        Some(answer) => (answer, true),
        None => {
            probe("health: a link is broken");
            if let Some(link) = prober.borrow_mut().links.get_mut(&peer) {
                link.works = Some(false);
            }
            host.links.replace(prober.borrow().report(runtime.now()));
            (attempts.await, false)
        }
    };
    let prober = &mut *prober.borrow_mut();
    let (Some((took, theirs)), Some(link)) = (answer, prober.links.get_mut(&peer)) else { return };
    link.is_probe_pending = false;
    let (now, usual) = (runtime.now(), link.round_trip.replace(took / 2));
    // This node's own stalls make probes late on sound links.
    let margin = LATE_MARGIN + host.present_stall.get();
    if usual.is_some_and(|usual| took / 2 > usual * OUTLIER_FACTOR + margin) {
        prober.loss.on_late_probe(&link.peer.machine, now);
    }
    let packets = [runtime.packets_to(&peer), theirs];
    let before = std::mem::replace(&mut link.packets, packets);
    match link.works.replace(was_prompt || took < limit) {
        Some(true) => prober.loss.add(&link.peer.machine, before, packets, now),
        // This node may have been cut off, and what all its links lost meanwhile proves nothing.
        Some(false) => prober.loss.forget(),
        None => {}
    }
    host.links.replace(prober.report(now));
}

impl Prober {
    fn choose_peers(&mut self, own: &Process, view: &View, suspects: &[Process]) {
        let involved = || view.cluster_state.processes().chain(suspects);
        let is_remote = |process: &&Process| process.machine != own.machine;
        let entry = |process: &'_ Process| (process.address.clone(), process.clone());
        self.is_bystander = involved().all(|process| process.address != own.address);
        let peers: BTreeMap<_, _> = if self.is_bystander {
            let coordinators = view.cluster_state.coordinators.members.iter().filter(is_remote);
            let peer = coordinators.min_by_key(|it| Some(&it.address) != view.controller.as_ref());
            peer.into_iter().map(entry).collect()
        } else {
            involved().filter(is_remote).map(entry).collect()
        };
        self.links.retain(|address, _| peers.contains_key(address));
        for (address, peer) in peers {
            self.links.entry(address).or_insert(Link {
                peer,
                last_probed: None,
                is_probe_pending: false,
                last_padded: Instant::default(),
                packet_bytes: PACKET_BYTES_MIN,
                works: None,
                round_trip: None,
                last_pinged: Instant::default(),
                is_ping_pending: false,
                ping_time: Duration::ZERO,
                packets: Default::default(),
            });
        }
    }

    /// The peer that has waited longest.
    fn next_peer(&mut self, now: Instant) -> Option<Address> {
        let free = self.links.values_mut().filter(|link| !link.is_probe_pending);
        let link = free.min_by_key(|link| link.last_probed)?;
        (link.last_probed, link.is_probe_pending) = (Some(now), true);
        Some(link.peer.address.clone())
    }

    fn next_to_ping(&mut self, now: Instant) -> Vec<Address> {
        if self.is_bystander || !self.loss.is_in_doubt(now) {
            return Vec::new();
        }
        let is_free = |link: &&mut Link| link.works == Some(true) && !link.is_ping_pending;
        let mut free = Vec::from_iter(self.links.values_mut().filter(is_free));
        free.sort_by_key(|link| link.last_pinged);
        let take = |link: &mut Link| {
            (link.last_pinged, link.is_ping_pending) = (now, true);
            link.peer.address.clone()
        };
        free.into_iter().take(PINGS_IN_DOUBT).map(take).collect()
    }

    fn interval(&self, now: Instant) -> Duration {
        let usual = INTERVAL_IDLE / self.links.len().max(1) as u32;
        let pending =
            self.links.values().filter(|it| it.is_probe_pending && it.works != Some(false));
        let pending = pending.count() as u32;
        if pending > PENDING_MAX {
            INTERVAL_IDLE.min(usual * (pending - PENDING_MAX))
        } else if self.links.values().any(|link| link.last_probed.is_none()) {
            usual.min(INTERVAL_ALERT)
        } else if self.is_bystander {
            // All bystanders probe the controller, so they never probe faster.
            usual
        } else if self.loss.has_lost_within(INTERVAL_IDLE, now) || self.loss.is_in_doubt(now) {
            usual.min(INTERVAL_ALERT)
        } else if self.loss.is_under_load(now) || self.loss.is_suspected(now) {
            usual.min(INTERVAL_UNDER_LOAD)
        } else {
            usual
        }
    }

    fn report(&self, now: Instant) -> Links {
        let links = || self.links.values();
        Links {
            broken: links()
                .filter(|it| it.works == Some(false))
                .map(|it| it.peer.clone())
                .collect(),
            are_tested: links().all(|link| link.works.is_some()),
            has_lost_packets: self.loss.is_suspected(now),
            lossy_peers: self.loss.lossy_peers(now),
            is_lossy: self.loss.is_lossy(now),
            // The least, which no bad peer can raise.
            round_trip: links().filter_map(|link| link.round_trip).min().unwrap_or_default(),
        }
    }
}
