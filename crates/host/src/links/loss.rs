//! Deciding whether lost packets make a node slow.
//!
//! A lost packet counts only if it has cost time: on each link, no more losses count than probes were
//! *held* for a retransmission timeout. A full queue drops bulk data in bursts that TCP repairs at once,
//! and a stall holds probes without any loss, so neither is taken for a bad link. Under load a stall does
//! both, but to probes in a row, so such a run counts once.
//!
//! A bad peer spoils only its own link. So a node blames itself only if it is slow even without its two
//! worst peers, and over some time, which rules out a brief outage.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use ledgerline_protocol::{
    Machine,
    limits::COPIES,
    status::{Holds, Packets},
};
use ledgerline_runtime::{Instant, probe};

/// How long samples and verdicts last. A node sends at most 600 probes a second, which bounds
/// the samples.
const WINDOW: Duration = Duration::from_secs(5);
/// If one probe in so many is held, its mean time grows by a millisecond.
const PROBES_PER_HOLD: i64 = 200;
/// To lose fewer than one packet in so many is normal on a busy connection.
const PACKETS_PER_LOSS: i64 = 100;
/// A verdict takes this many held probes, in as many different tenths of the window.
const HOLDS_MIN: i64 = 3;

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

    fn is_lossy(self) -> bool {
        self.lost > 0 && self.lost * PACKETS_PER_LOSS >= self.sent
    }
}

#[derive(Clone, Copy, Default)]
struct Counts {
    probes: i64,
    held_probes: i64,
    /// In both directions.
    lost_packets: i64,
}

impl Counts {
    fn costly_losses(&self) -> i64 {
        self.lost_packets.clamp(0, self.held_probes)
    }
}

struct Sample {
    at: Instant,
    peer: Machine,
    probe_number: u64,
    was_held: bool,
    lost_packets: i64,
}

#[derive(Default)]
pub struct PacketLoss {
    /// Only since the loss began, so that the calm before it does not dilute it.
    samples: VecDeque<Sample>,
    loaded_until: Instant,
    last_losses: BTreeMap<Machine, Instant>,
    /// When a probe was last held.
    last_hold: Option<Instant>,
    /// As of that time.
    holds: Holds,
    lossy_until: Instant,
}

impl PacketLoss {
    /// Takes the counts of this node's connections and of the peer's, at two probes in a row, and whether
    /// the second was held. All the node's probes are numbered as they are sent.
    pub fn add(
        &mut self,
        peer: &Machine,
        counts: [[Packets; 2]; 2],
        probe_number: u64,
        was_held: bool,
        now: Instant,
    ) {
        let [before, after] = counts;
        let traffic = [0, 1].map(|way| Traffic::between(before[way], after[way]));
        if traffic.iter().any(|it| it.sent >= PACKETS_PER_LOSS) {
            self.loaded_until = now + WINDOW;
        }
        if traffic.into_iter().any(Traffic::is_lossy) {
            self.last_losses.retain(|_, at| now - *at < WINDOW);
            self.last_losses.insert(peer.clone(), now);
        }
        let lost_packets = traffic.iter().map(|it| it.lost).sum();
        while self.samples.pop_front_if(|old| now - old.at > WINDOW).is_some() {}
        if self.is_suspected(now) {
            let peer = peer.clone();
            self.samples.push_back(Sample { at: now, peer, probe_number, was_held, lost_packets });
        }
        if was_held {
            self.last_hold = Some(now);
            self.judge(now);
        }
    }

    /// Whether two links or more have lately lost packets, and that may have cost time.
    pub fn is_in_doubt(&self, now: Instant) -> bool {
        self.last_hold.is_some_and(|at| now - at < WINDOW) && self.lossy_peers(now) > 1
    }

    fn judge(&mut self, now: Instant) {
        let held = self.samples.iter().filter(|it| it.was_held);
        let after_a_hold = BTreeSet::from_iter(held.clone().map(|it| it.probe_number + 1));
        let mut links = BTreeMap::<_, Counts>::new();
        for Sample { peer, probe_number, was_held, lost_packets, .. } in &self.samples {
            let link = links.entry(peer).or_default();
            link.probes += 1;
            link.held_probes += i64::from(*was_held && !after_a_hold.contains(probe_number));
            link.lost_packets += lost_packets;
        }
        let mut links = Vec::from_iter(links.into_values());
        links.sort_by_key(|link| -link.costly_losses());
        let others = || links.iter().skip(COPIES - 1);
        let losses: i64 = others().map(Counts::costly_losses).sum();
        let probes: i64 = others().map(|link| link.probes).sum();
        let tenths =
            BTreeSet::from_iter(held.map(|it| it.at.0.div_duration_f64(WINDOW / 10) as u64));
        self.holds =
            Holds { share: losses as f32 / probes.max(1) as f32, tenths: tenths.len() as u8 };
        if losses * PROBES_PER_HOLD >= probes && losses.min(tenths.len() as i64) >= HOLDS_MIN {
            probe("health: a node loses packets");
            self.lossy_until = now + WINDOW;
        }
    }

    pub fn holds(&self, now: Instant) -> Holds {
        if self.last_hold.is_some_and(|at| now - at < WINDOW) {
            self.holds
        } else {
            Holds::default()
        }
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

    /// Of `pings` within five seconds, to `peers` in turn. `fate` takes a ping's number and its peer, and gives
    /// the packets lost since the last one, and whether the ping is held.
    fn is_lossy_among(peers: u32, pings: u32, fate: impl Fn(u32, u32) -> (u32, bool)) -> bool {
        let mut loss = PacketLoss::default();
        for count in 0..pings {
            let (now, peer) = (Instant(count * WINDOW / pings), count % peers);
            let ((lost, was_held), peer) = (fate(count, peer), Machine::new(peer.to_string()));
            let after = [Packets { sent: 1 + lost, lost }, Packets::default()];
            loss.add(&peer, [Default::default(), after], count.into(), was_held, now);
        }
        loss.is_lossy(Instant(WINDOW))
    }

    fn is_lossy(fate: impl Fn(u32, u32) -> (u32, bool)) -> bool {
        is_lossy_among(6, 5000, fate)
    }

    /// Each of those eight links alone has lost over 1%.
    #[test]
    fn single_losses_on_a_few_of_many_quiet_links_do_not_count() {
        assert!(!is_lossy_among(30, 2000, |count, _| (
            (count % 284 == 0).into(),
            count % 284 == 0
        )));
    }

    #[test]
    fn only_a_lasting_loss_of_a_fair_share_on_many_links_counts() {
        let lost_if = |is_lost: bool| (is_lost.into(), is_lost);
        assert!(is_lossy(|count, _| lost_if(count % 101 == 0)));
        assert!(!is_lossy(|count, _| lost_if(count % 701 == 700 || count == 0)));
        assert!(!is_lossy(|_, peer| lost_if(peer < 2)));
        assert!(!is_lossy(|count, _| lost_if((1000..1200).contains(&count))));
    }

    /// Each stall holds a probe on every link, all of which lose bulk data.
    #[test]
    fn a_few_stalls_under_load_do_not_count() {
        assert!(!is_lossy_among(30, 3000, |count, _| (5, count % 600 < 30)));
    }

    #[test]
    fn losses_that_cost_no_time_and_delays_without_loss_do_not_count() {
        assert!(!is_lossy(|count, _| (50, count % 701 == 700)));
        assert!(!is_lossy(|count, _| ((count == 0).into(), count % 31 == 0)));
    }
}
