//! Telling from a probe's delay whether it has waited in a queue.

use std::time::Duration;

use ledgerline_runtime::Instant;

/// A probe that takes this much longer than the quickest, and a quarter more, has waited.
const QUEUEING_MAX: Duration = Duration::from_millis(10);
/// Linux's least retransmission timeout. A probe that is so late may have been lost itself.
const RETRANSMISSION: Duration = Duration::from_millis(200);
/// A delay that lasts for this long counts as distance, or a link that has become slow could hide its losses.
const QUEUE_TIME_MAX: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Delay {
    Prompt,
    Queued,
    /// Too long to tell why.
    Long,
}

/// What a probe of one link takes without a queue.
#[derive(Default)]
pub struct Quickest {
    took: Option<Duration>,
    /// When a probe was last prompt.
    confirmed: Instant,
}

impl Quickest {
    pub fn compare(&mut self, took: Duration, now: Instant) -> Delay {
        let known = self.took.filter(|_| now - self.confirmed < QUEUE_TIME_MAX);
        let quickest = *self.took.insert(known.map_or(took, |it| it.min(took)));
        if took <= quickest + quickest / 4 + QUEUEING_MAX {
            self.confirmed = now;
            Delay::Prompt
        } else if took < RETRANSMISSION {
            Delay::Queued
        } else {
            Delay::Long
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delay_that_lasts_counts_as_distance() {
        let (mut quickest, millis) = (Quickest::default(), Duration::from_millis);
        let probes = [(1, 0), (40, 1), (300, 2), (40, 29), (40, 30), (1, 31), (40, 32)];
        let delays =
            probes.map(|(took, at)| quickest.compare(millis(took), Instant(millis(at * 1000))));
        use Delay::*;
        assert_eq!(delays, [Prompt, Queued, Long, Queued, Prompt, Prompt, Queued]);
    }
}
