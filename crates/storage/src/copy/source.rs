//! Serving other servers' copies, at a rate that this server's readers can bear.
//!
//! Each source limits itself, by its own traffic. So the speed of a repair grows with the number of
//! machines, no source is swamped by many destinations, and nobody has to share out a budget.

use std::cell::Cell;
use std::time::Duration;

use ledgerline_protocol::messages::storage::Fetch;
use ledgerline_runtime::Instant;

use crate::shared::Shared;

/// A server with fewer reads than this has nobody to disturb, and copies as fast as it can.
pub const IDLE_READS_PER_SECOND: u64 = 100;
/// A server may send this multiple of what it is being sent, on top of its own rate: a load must be
/// spread faster than it arrives.
const WRITTEN_FACTOR: u64 = 2;
/// A limited chunk has this long's worth of bytes, which keeps each turn of an event loop short.
const CHUNK_TIME: Duration = Duration::from_millis(25);
/// How much of the rate may be saved up, so that a small shard leaves at once.
const BURST: Duration = Duration::from_millis(250);
/// A request that would wait longer is refused. With the least charge, that bounds the queue.
const WAIT_MAX: Duration = Duration::from_secs(2);
const CHARGE_MIN: Duration = Duration::from_micros(400);

#[derive(Default)]
pub struct CopyLimiter {
    /// When all that has been let through so far is paid for.
    paid_until: Cell<Instant>,
}

impl CopyLimiter {
    /// Cuts `fetch` down to size, and says how long it must wait, if it is to be served at all.
    pub fn admit(&self, server: &Shared, fetch: &mut Fetch) -> Option<Duration> {
        let (reads, written) = server.traffic.borrow_mut().totals();
        if reads < IDLE_READS_PER_SECOND {
            return Some(Duration::ZERO);
        }
        let rate = server.host.settings.copy_bytes_per_second + WRITTEN_FACTOR * written;
        let bytes_max = (rate as f64 * CHUNK_TIME.as_secs_f64()).min(fetch.bytes_max.into()) as u64;
        fetch.bytes_max = bytes_max as u32;
        let mut bytes = 0;
        let store = server.store.borrow();
        for (_, weight) in store.sizes.weights(&fetch.range) {
            bytes = bytes_max.min(bytes + weight);
            if bytes == bytes_max {
                break;
            }
        }
        self.reserve(bytes, rate, server.host.runtime.now())
    }

    /// How long `bytes` must wait for their turn, or `None` if that would be too long.
    fn reserve(&self, bytes: u64, bytes_per_second: u64, now: Instant) -> Option<Duration> {
        let start = self.paid_until.get().max(Instant(now.0.saturating_sub(BURST)));
        let cost = Duration::from_secs_f64(bytes as f64 / bytes_per_second as f64);
        (start - now <= WAIT_MAX).then(|| {
            self.paid_until.set(start + cost.max(CHARGE_MIN));
            start - now
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_goes_at_once_and_the_rest_at_the_rate_until_the_queue_is_full() {
        let (limiter, now) = (CopyLimiter::default(), Instant(Duration::from_secs(60)));
        let waits: Vec<_> = std::iter::from_fn(|| limiter.reserve(1 << 20, 8 << 20, now)).collect();
        assert_eq!(waits[..4], [0, 0, 0, 125].map(Duration::from_millis));
        assert_eq!((waits.len(), waits.last()), (19, Some(&WAIT_MAX)));
        assert_eq!(limiter.reserve(1 << 20, 8 << 20, now + 2 * WAIT_MAX), Some(Duration::ZERO));
    }
}
