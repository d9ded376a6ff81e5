//! Deciding from its probes whether a node loses packets.
//!
//! A bad peer spoils only its own link. So a node blames itself only if it loses packets even without
//! its two worst peers, and over some time, which rules out a brief outage.
//!
//! A sound link drops packets too, when its queue is full, and any other node's would under that load.
//! Then the probes of all peers wait in that queue, and nothing counts until one is prompt again.
//! A bad link can be slow as well, so a delay is taken for a queue only while the node moves bulk.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use ledgerline_protocol::{Machine, limits::COPIES, status::Packets};
use ledgerline_runtime::{Instant, probe};

use super::queueing::Delay;

/// How long samples and verdicts last. A node probes at most 200 times a second, which bounds
/// the samples.
const WINDOW: Duration = Duration::from_secs(5);
/// To lose fewer than one packet in so many is normal on a busy network.
const PACKETS_PER_LOSS: i64 = 100;
/// A verdict takes this many lost packets, in as many different tenths of the window.
const LOSSES_MIN: i64 = 3;
/// A node moves bulk if it carries this much within a second: a sixth of what a link of 100 Mbit/s can.
const BULK_BYTES: usize = 2 << 20;

/// What a connection has carried since its last probe.
#[derive(Clone, Copy, Default)]
struct Traffic {
    sent: i64,
    lost: i64,
}

impl Traffic {
    fn between(before: Packets, after: Packets) -> Self {
        // A count that has fallen is of a new connection.
        let Some(sent) = after.sent.checked_sub(before.sent) else { return Self::default() };
        Self { sent: sent.into(), lost: i64::from(after.lost) - i64::from(before.lost) }
    }

    fn plus(self, other: Self) -> Self {
        Self { sent: self.sent + other.sent, lost: self.lost + other.lost }
    }

    fn is_lossy(self) -> bool {
        self.lost > 0 && self.lost * PACKETS_PER_LOSS >= self.sent
    }
}

struct Sample {
    at: Instant,
    peer: Machine,
    /// From this node, and to it.
    traffic: [Traffic; 2],
}

#[derive(Default)]
pub struct PacketLoss {
    /// Only since the loss began, so that the calm before it does not dilute it.
    samples: VecDeque<Sample>,
    loaded_until: Instant,
    last_losses: BTreeMap<Machine, Instant>,
    lossy_until: Instant,
    /// What the node had carried when the present count began, and when that was.
    carried: (usize, Instant),
    /// It lasts for a window, since what the node passes on as a caller is not counted.
    bulk_until: Instant,
    last_prompt_probe: Instant,
    /// How many have met a queue since.
    queued_probes: usize,
}

impl PacketLoss {
    /// Takes a probe's delay, before its counts, and a wrapping total of the node's traffic.
    pub fn on_probe(&mut self, delay: Delay, carried_bytes: usize, now: Instant) {
        let (bytes, seconds) =
            (carried_bytes.wrapping_sub(self.carried.0), (now - self.carried.1).as_secs_f64());
        let is_bulk = bytes as f64 >= BULK_BYTES as f64 * seconds.max(1.0);
        if is_bulk {
            self.bulk_until = now + WINDOW;
        }
        if is_bulk || seconds >= 1.0 {
            self.carried = (carried_bytes, now);
        }
        match delay {
            Delay::Queued if now < self.bulk_until => self.queued_probes += 1,
            Delay::Long if now < self.bulk_until => {}
            _ => (self.last_prompt_probe, self.queued_probes) = (now, 0),
        }
    }

    pub fn is_congested(&self) -> bool {
        self.queued_probes >= COPIES
    }

    /// Takes the counts of this node's connection and of the peer's, at two probes in a row.
    pub fn add(&mut self, peer: &Machine, before: [Packets; 2], after: [Packets; 2], now: Instant) {
        let traffic = [0, 1].map(|way| Traffic::between(before[way], after[way]));
        if traffic.iter().any(|it| it.sent >= PACKETS_PER_LOSS) {
            self.loaded_until = now + WINDOW;
        }
        if traffic.into_iter().any(Traffic::is_lossy) {
            self.last_losses.retain(|_, at| now - *at < WINDOW);
            self.last_losses.insert(peer.clone(), now);
        }
        while self.samples.pop_front_if(|old| now - old.at > WINDOW).is_some() {}
        if self.is_congested() {
            while self.samples.pop_back_if(|it| it.at > self.last_prompt_probe).is_some() {}
            return;
        }
        if self.is_suspected(now) {
            self.samples.push_back(Sample { at: now, peer: peer.clone(), traffic });
        }
        if (0..2).any(|way| traffic[way].is_lossy() && self.is_own_fault(way)) {
            probe("health: a node loses packets");
            self.lossy_until = now + WINDOW;
        }
    }

    fn is_own_fault(&self, way: usize) -> bool {
        let mut links = BTreeMap::<_, Traffic>::new();
        for sample in &self.samples {
            let link = links.entry(&sample.peer).or_default();
            *link = link.plus(sample.traffic[way]);
        }
        let mut links = Vec::from_iter(links);
        links.sort_by_key(|(_, traffic)| -traffic.lost);
        let others = links.into_iter().skip(COPIES - 1).map(|(_, traffic)| traffic);
        let total = others.fold(Traffic::default(), Traffic::plus);
        let lossy = self.samples.iter().filter(|it| it.traffic[way].is_lossy());
        let tenths =
            BTreeSet::from_iter(lossy.map(|it| it.at.0.div_duration_f64(WINDOW / 10) as u64));
        total.is_lossy() && total.lost.min(tenths.len() as i64) >= LOSSES_MIN
    }

    pub fn forget(&mut self) {
        self.samples.clear();
    }

    /// Whether some link has lately carried enough packets for a loss to delay commits.
    pub fn is_under_load(&self, now: Instant) -> bool {
        now < self.loaded_until
    }

    /// Whether some link has lately lost packets, so that more samples are wanted.
    pub fn is_suspected(&self, now: Instant) -> bool {
        self.has_lost_within(WINDOW, now)
    }

    /// How many links have lately lost a packet. That is no verdict, but tells a link's two ends apart.
    pub fn lossy_peers(&self, now: Instant) -> u32 {
        self.last_losses.values().filter(|&&at| now - at < WINDOW).count() as u32
    }

    /// Likewise, with each link's counts at its last probe and now.
    pub fn lossy_peers_with<'a>(
        &'a self,
        unsampled: impl Iterator<Item = (&'a Machine, Packets, Packets)>,
        now: Instant,
    ) -> u32 {
        let known = self.last_losses.iter().filter(|&(_, &at)| now - at < WINDOW).map(|it| it.0);
        let new =
            unsampled.filter(|&(_, before, after)| Traffic::between(before, after).is_lossy());
        BTreeSet::from_iter(known.chain(new.map(|it| it.0))).len() as u32
    }

    pub fn has_lost_within(&self, time: Duration, now: Instant) -> bool {
        self.last_losses.values().any(|&at| now - at < time)
    }

    pub fn is_lossy(&self, now: Instant) -> bool {
        now < self.lossy_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of five seconds of probes to `peers`, each with `sent` packets, and so many `lost`.
    fn is_lossy(peers: u32, sent: u32, lost: impl Fn(u32, u32) -> bool) -> bool {
        let mut loss = PacketLoss::default();
        for count in 0..500 {
            let (now, peer) = (Instant(count * Duration::from_millis(10)), count % peers);
            let after = [Packets { sent, lost: lost(count, peer).into() }, Packets::default()];
            loss.add(&Machine::new(peer.to_string()), Default::default(), after, now);
        }
        loss.is_lossy(Instant(WINDOW))
    }

    #[test]
    fn only_a_lasting_loss_of_a_fair_share_on_many_links_counts() {
        assert!(is_lossy(6, 2, |count, _| count % 31 == 0));
        assert!(!is_lossy(6, 2, |_, peer| peer < 2));
        assert!(!is_lossy(6, 2, |count, _| (100..120).contains(&count)));
        assert!(!is_lossy(6, 1000, |count, _| count % 31 == 0));
    }

    /// Each of those links alone has lost over 1%.
    #[test]
    fn single_losses_on_a_few_of_many_quiet_links_do_not_count() {
        assert!(!is_lossy(30, 4, |count, _| count % 71 == 0));
    }
}
