//! Testing the links between nodes.
//!
//! A heartbeat proves one connection, dialled from one side. A *probe* asks a peer to ping the asker
//! before it answers, so it succeeds only if both can dial and both can hear. It has connections that no
//! role fills, so no load makes it late.
//!
//! About once a second, a packet of full size goes on the roles' connection too: a path with a wrong MTU
//! carries heartbeats and pings, but no commits. That one may wait, for as long as requests get through.
//!
//! The coordinators, the pipeline and the controller's *suspects* all probe each other. Any other
//! node is a *bystander*: it probes only the controller, and becomes a suspect if that goes badly. So
//! the cost does not grow with the square of the cluster's size.
//!
//! With each probe, both ends also read their kernel's count of lost packets. The probe's own time shows
//! what those losses cost.
//!
//! These have nothing to do with [`probe`], which marks a rare path for the simulator.

use std::{cell::Cell, collections::BTreeMap, pin::pin, rc::Rc, time::Duration};

use futures::future::{OptionFuture, join};
use ledgerline_protocol::{
    Address, Process, View,
    messages::control::{Padding, Probe},
    status::{Links, Packets},
};
use ledgerline_rpc::{Peer, Rpc};
use ledgerline_runtime::{Instant, Tasks, probe, race};

use super::timing::{INTERVAL, INTERVAL_IDLE, TIMEOUTS_NONCRITICAL};
use crate::{
    Host,
    links::{Link, Prober},
};

/// Between probes under load or suspicion, when a few percent of loss must show within seconds.
const INTERVAL_UNDER_LOAD: Duration = Duration::from_millis(12);
/// Between probes for a second after a lost packet, and while some peer is new. It is a third of that
/// while the links are in doubt.
const INTERVAL_ALERT: Duration = Duration::from_millis(5);
/// Linux's least retransmission timeout, less a margin for clocks.
const RETRANSMISSION: Duration = Duration::from_millis(190);
/// With more probes than this under way, the machines are short of time, and probing slows down.
const PENDING_MAX: u32 = 8;
/// So much fills a packet of plain Ethernet, and one with jumbo frames.
const PACKET_BYTES_MIN: usize = 1500;
const PACKET_BYTES_MAX: usize = 9216;

/// Keeps `host.links` up to date.
pub async fn run(host: Rc<Host>, tasks: Tasks) {
    let (prober, runtime) = (&host.prober, &host.runtime);
    let mut next_choice = Instant::default();
    // With other packets behind it, Linux would repair a probe's loss too soon for it to show.
    let lone_rpc = host.control_rpc.separate();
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
        if host.controller.read(Option::is_none) && !host.is_coordinator() {
            _ = runtime.timeout(INTERVAL_IDLE, host.controller.wait_until(Option::is_some)).await;
        }
        if let Some((peer, number)) = prober.borrow_mut().next_peer(runtime.now()) {
            tasks.spawn(probe_link(host.clone(), lone_rpc.clone(), peer, number));
        }
        // A node that is short of processor time spends less of it here.
        let least = host.lateness.get() / prober.borrow().links.len().max(1) as u32;
        let interval = prober.borrow().interval(now).max(least);
        runtime.sleep(interval.mul_f64(0.5 + runtime.random_fraction())).await;
    }
}

/// The peer's part. `None` if it cannot ping the asker.
pub async fn answer(host: &Host, Probe { from }: Probe) -> Option<(Duration, Packets)> {
    let began = host.runtime.now();
    let pinged = async { host.control_rpc.peer(&from).ping().await.ok() };
    // The asker cannot see this end's handshake, and must not give up for it.
    let shakes_hands = async {
        let step = host.timeouts(1.0);
        host.runtime.sleep(step).await;
        while !host.rpc.has_awaited_handshake(&from, step) {
            host.runtime.sleep(step).await;
        }
        Some(())
    };
    race(pinged, shakes_hands).await?;
    Some((host.runtime.now() - began, host.runtime.packets_to(&from)))
}

/// Sends a packet of full size, if one is due. False if the connection has failed.
async fn pad(host: &Host, to: &Peer) -> bool {
    let now = host.runtime.now();
    let is_due =
        |it: &&mut Link| it.works != Some(true) || now - it.last_padded >= INTERVAL_IDLE / 2;
    let reply = host.prober.borrow_mut().links.get_mut(to.address()).filter(is_due).map(|link| {
        let bytes = host.runtime.packet_bytes_to(to.address());
        (link.last_padded, link.packet_bytes) =
            (now, bytes.clamp(link.packet_bytes, PACKET_BYTES_MAX));
        to.call(&Padding(vec![0; link.packet_bytes].into()))
    });
    OptionFuture::from(reply).await.is_none_or(|reply| reply.is_ok())
}

/// Ends when the peer has answered, or is no longer wanted.
async fn probe_link(host: Rc<Host>, lone_rpc: Rpc, peer: Address, number: u64) {
    let (runtime, prober, limit) =
        (&host.runtime, &host.prober, host.timeouts(TIMEOUTS_NONCRITICAL));
    let roles = if prober.borrow().is_bystander { &host.control_rpc } else { &host.rpc };
    let (roles, only_padding_waits) = (roles.peer(&peer), Cell::new(false));
    let mut attempts = pin!(async {
        while prober.borrow().links.contains_key(&peer) {
            let timed = async {
                let (sent, from) = (runtime.now(), host.address().clone());
                let (back, packets) = lone_rpc.call(&peer, &Probe { from }).await.ok()??;
                only_padding_waits.set(true);
                Some(([(runtime.now() - sent).saturating_sub(back), back], packets))
            };
            if let (true, Some(answer)) = join(pad(&host, &roles), timed).await {
                return Some(answer);
            }
            only_padding_waits.set(false);
            runtime.sleep(host.settings.failure_timeout).await;
        }
        None
    });
    let (answer, was_prompt) = loop {
        let (reached, mut arrival) = (roles.requests_reached(), roles.watch_arrival());
        if let Ok(answer) = runtime.patiently(limit, attempts.as_mut()).await {
            break (answer, true);
        } else if only_padding_waits.get()
            && (roles.requests_reached() > reached || arrival.goes_on())
        {
            probe("health: a peer was only busy");
        } else if !host.rpc.has_awaited_handshake(&peer, limit) {
            probe("health: a link is broken");
            if let Some(link) = prober.borrow_mut().links.get_mut(&peer) {
                link.works = Some(false);
            }
            host.links.replace(prober.borrow().report(runtime.now()));
            break (attempts.await, false);
        }
    };
    let prober = &mut *prober.borrow_mut();
    let (Some(([there, back], theirs)), Some(link)) = (answer, prober.links.get_mut(&peer)) else {
        return;
    };
    let (now, took) = (runtime.now(), there + back);
    (link.is_probe_pending, link.round_trip) = (false, Some(took / 2));
    // A long queue or a long way delays the probe before as well.
    let usual = std::mem::replace(&mut link.slower_trip, there.max(back));
    let was_held = link.slower_trip > RETRANSMISSION.max(usual + RETRANSMISSION / 2);
    let packets = [runtime.packets_to(&peer), theirs];
    let before = std::mem::replace(&mut link.packets, packets);
    match link.works.replace(was_prompt || took < limit) {
        Some(true) => prober.loss.add(&link.peer.machine, [before, packets], number, was_held, now),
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
                slower_trip: Duration::ZERO,
                packets: Default::default(),
            });
        }
    }

    /// The peer that has waited longest, and the number of its probe.
    fn next_peer(&mut self, now: Instant) -> Option<(Address, u64)> {
        let free = self.links.values_mut().filter(|link| !link.is_probe_pending);
        let link = free.min_by_key(|link| link.last_probed)?;
        (link.last_probed, link.is_probe_pending) = (Some(now), true);
        self.probes_sent += 1;
        Some((link.peer.address.clone(), self.probes_sent))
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
        } else if self.loss.is_in_doubt(now) {
            usual.min(INTERVAL_ALERT / 3)
        } else if self.loss.has_lost_within(INTERVAL_IDLE, now) {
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
            holds: self.loss.holds(now),
            are_loaded: self.loss.is_under_load(now),
            // The least, which no bad peer can raise.
            round_trip: links().filter_map(|link| link.round_trip).min().unwrap_or_default(),
        }
    }
}
