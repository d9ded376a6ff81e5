//! Spacing out rounds of requests, for as long as that makes them larger.
//!
//! A round costs the same however many it serves, so under load it pays to rest between rounds.
//! But a few callers who each wait for their answer before they ask again come as often as rounds
//! do, and to rest would only slow them. Their rate does not tell them from a crowd. What does is
//! that they all come early in a rest, while a crowd keeps coming to its end.

use std::time::Duration;

use crate::Instant;

/// How many more rests may be in vain than pay, at first and at most.
const CREDIT_FIRST: u32 = 2;
const CREDIT_MAX: u32 = 16;
/// After rests have been given up, they are not tried again for this long.
const RETRY_AFTER: Duration = Duration::from_millis(200);

pub struct Pacer {
    rest: Duration,
    /// The least size of a round that is worth a rest.
    crowd: usize,
    /// Zero while rounds follow each other at once.
    credit: u32,
    retry_at: Instant,
}

impl Pacer {
    pub fn new(rest: Duration, crowd: usize) -> Self {
        Self { rest, crowd, credit: 0, retry_at: Instant::default() }
    }

    /// Notes a round that begins `now`, and returns how long to rest after it, if at all.
    pub fn on_round(
        &mut self,
        size: usize,
        last_joined: Instant,
        now: Instant,
    ) -> Option<Duration> {
        let is_crowded = size >= self.crowd;
        match self.credit {
            0 if is_crowded && now >= self.retry_at => self.credit = CREDIT_FIRST,
            0 => {}
            _ if is_crowded && now - last_joined < self.rest / 2 => {
                self.credit = CREDIT_MAX.min(self.credit + 1);
            }
            _ => (self.credit, self.retry_at) = (self.credit - 1, now + RETRY_AFTER),
        }
        (self.credit > 0).then_some(self.rest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REST: Duration = Duration::from_millis(1);

    /// How many of 1,000 rounds, one each millisecond, are followed by a rest.
    fn rests(size: usize, last_waited: Duration) -> usize {
        let mut pacer = Pacer::new(REST, 2);
        let joins = (0..1000).map(|round| Instant(REST * round));
        joins.filter_map(|joined| pacer.on_round(size, joined, joined + last_waited)).count()
    }

    #[test]
    fn only_a_crowd_is_made_to_wait() {
        assert_eq!(rests(10, REST / 10), 1000);
        assert_eq!(rests(1, Duration::ZERO), 0, "one caller");
        assert_eq!(rests(4, REST * 3 / 4), 10, "a few who wait for their answers");
    }
}
