//! Deciding from its probes whether a node loses packets.
//!
//! A bad peer spoils only its own link. So a node takes the loss for its own if it remains without
//! its two worst peers, and is spread over time, as that of a brief outage is not.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use ledgerline_protocol::{Machine, limits::COPIES, status::Packets};
use ledgerline_runtime::{Instant, probe};

/// A node probes at most a hundred times a second, which bounds the samples.
const SAMPLE_LASTS: Duration = Duration::from_secs(5);
/// A link that loses fewer than one packet in so many is sound.
const PACKETS_PER_LOSS: i64 = 200;
/// So many losses on the remaining links, and so many moments with a loss, make a verdict.
const LOSSES_MIN: usize = 3;
const MOMENT: Duration = Duration::from_millis(250);
const VERDICT_LASTS: Duration = Duration::from_secs(10);

/// What one link has carried, in both directions, since its last probe.
pub struct Sample {
    at: Instant,
    peer: Machine,
    took: Duration,
    sent: i64,
    lost: i64,
}

impl Sample {
    pub fn between(
        before: [Packets; 2],
        after: [Packets; 2],
        peer: Machine,
        took: Duration,
        at: Instant,
    ) -> Self {
        let (mut sent, mut lost) = (0, 0);
        // A count that has fallen is of a new connection.
        for (before, after) in before.iter().zip(after).filter(|(old, new)| old.sent <= new.sent) {
            sent += i64::from(after.sent - before.sent);
            lost += i64::from(after.lost) - i64::from(before.lost);
        }
        Self { at, peer, took, sent, lost }
    }
}

#[derive(Default)]
pub struct Samples {
    samples: VecDeque<Sample>,
    /// The peers whose links were losing packets at the last loss.
    losing: Vec<Machine>,
    last_loss: Instant,
    lossy_until: Instant,
}

impl Samples {
    pub fn add(&mut self, sample: Sample) {
        let (now, has_loss) = (sample.at, sample.lost > 0);
        while self.samples.pop_front_if(|old| now - old.at > SAMPLE_LASTS).is_some() {}
        self.samples.push_back(sample);
        if has_loss {
            self.judge(now);
        }
    }

    fn judge(&mut self, now: Instant) {
        let mut links = BTreeMap::<_, (i64, i64)>::new();
        for sample in &self.samples {
            let (sent, lost) = links.entry(&sample.peer).or_default();
            (*sent, *lost) = (*sent + sample.sent, *lost + sample.lost);
        }
        links.retain(|_, (sent, lost)| *lost > 0 && *lost * PACKETS_PER_LOSS >= *sent);
        if links.is_empty() {
            return;
        }
        (self.losing, self.last_loss) = (links.keys().copied().cloned().collect(), now);
        let mut losses = Vec::from_iter(links.values().map(|&(_, lost)| lost as usize));
        losses.sort_unstable();
        let remaining: usize = losses.iter().rev().skip(COPIES - 1).sum();
        let lossy = self.samples.iter().filter(|it| it.lost > 0 && links.contains_key(&it.peer));
        let moments: BTreeSet<_> =
            lossy.map(|it| it.at.0.as_millis() / MOMENT.as_millis()).collect();
        if remaining.min(moments.len()) >= LOSSES_MIN {
            probe("health: a node loses packets");
            self.lossy_until = now + VERDICT_LASTS;
        }
    }

    pub fn forget(&mut self) {
        self.samples.clear();
    }

    /// The peers whose links have lately lost packets. While there are any, more samples are wanted.
    pub fn losing(&self, now: Instant) -> &[Machine] {
        if now - self.last_loss < SAMPLE_LASTS { &self.losing } else { &[] }
    }

    pub fn is_lossy(&self, now: Instant) -> bool {
        now < self.lossy_until
    }

    /// The least of the last few, which no bad peer can raise. A probe takes two round trips.
    pub fn round_trip(&self) -> Duration {
        let last = self.samples.iter().rev().take(2 * COPIES);
        last.map(|sample| sample.took / 2).min().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of five seconds of probes to six peers, each with `sent` packets, and so many `lost`.
    fn is_lossy(sent: i64, lost: impl Fn(u32, u32) -> bool) -> bool {
        let mut samples = Samples::default();
        for count in 0..500 {
            let (at, peer) = (Instant(count * Duration::from_millis(10)), count % 6);
            let (lost, peer) = (i64::from(lost(count, peer)), Machine::new(peer.to_string()));
            samples.add(Sample { at, peer, took: Duration::ZERO, sent, lost });
        }
        samples.is_lossy(Instant(SAMPLE_LASTS))
    }

    #[test]
    fn only_a_lasting_loss_of_a_fair_share_on_many_links_counts() {
        assert!(is_lossy(2, |count, _| count % 31 == 0));
        assert!(!is_lossy(2, |_, peer| peer < 2));
        assert!(!is_lossy(2, |count, _| (100..120).contains(&count)));
        assert!(!is_lossy(1000, |count, _| count % 31 == 0));
    }
}
