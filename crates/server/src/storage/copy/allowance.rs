//! How much a destination may have on its way at once.
//!
//! Sources limit only their own rates. Together they could fill the queue of a narrow link, through
//! which the destination's heartbeats pass too. So a ping goes ahead of each request, and shows that
//! queue without the time that the source takes over the chunk.
//!
//! One source can have many destinations, which know nothing of each other. So its connections are also
//! paced. The ping then waits behind the chunks that are held back, which keeps those from timing out.

use std::{cell::Cell, time::Duration};

use ledgerline_runtime::Instant;

/// 40 ms on a link of 100 Mbit/s.
const BYTES_MIN: u64 = 512 << 10;
/// After a pause, nothing shows any longer that the link can take more than the least.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Allowance {
    bytes: Cell<u64>,
    last_answer: Cell<Instant>,
    /// Requests from before this have met a queue that has been allowed for.
    halved_at: Cell<Instant>,
}

impl Allowance {
    /// What each of so many copiers may ask for.
    pub fn share(&self, copiers: usize, now: Instant) -> u64 {
        if now - self.last_answer.get() > FORGOTTEN_AFTER {
            self.bytes.set(0);
        }
        self.bytes.get().max(BYTES_MIN) / copiers.max(1) as u64
    }

    /// `limited_bytes` is the size of the chunk if its share made it smaller, and otherwise zero.
    pub fn on_chunk(&self, asked: Instant, limited_bytes: u64, has_queued: bool, now: Instant) {
        let bytes = self.bytes.get().max(BYTES_MIN);
        self.last_answer.set(now);
        if asked < self.halved_at.get() {
            return;
        }
        if has_queued {
            self.halved_at.set(now);
        }
        self.bytes.set(if has_queued { bytes / 2 } else { bytes + limited_bytes / 4 });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_grows_while_it_limits_and_halves_once_for_each_queue() {
        let (allowance, at) = (Allowance::default(), |ms| Instant(Duration::from_millis(ms)));
        allowance.on_chunk(at(0), 0, false, at(1));
        assert_eq!(allowance.share(2, at(1)), BYTES_MIN / 2);
        allowance.on_chunk(at(1), 28 * BYTES_MIN, false, at(2));
        assert_eq!(allowance.share(1, at(2)), 8 * BYTES_MIN);
        (0..3).for_each(|_| allowance.on_chunk(at(2), BYTES_MIN, true, at(200)));
        assert_eq!(allowance.share(1, at(200)), 4 * BYTES_MIN);
        assert_eq!(allowance.share(1, at(2000)), BYTES_MIN);
    }
}
