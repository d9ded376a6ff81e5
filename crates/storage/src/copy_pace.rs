//! How fast a server copies, as a source and as a destination.
//!
//! Each server limits itself, by its own traffic. So the speed of a repair grows with the number of
//! machines, no source is swamped by many destinations, and nobody has to share out a budget.
//!
//! A source that has readers sends at most `copy_bytes_per_second`. While the distributor says that
//! copies can wait, they also *give way*: at both ends they come in small chunks, and their work takes
//! only a part of the time that the server has to spare.

use std::cell::Cell;
use std::time::Duration;

use ledgerline_host::Host;
use ledgerline_protocol::messages::storage::Fetch;
use ledgerline_runtime::{Instant, probe};

use crate::size_sample::SizeSample;
use crate::traffic::{Counts, work_to_read, work_to_write};

/// A server with fewer reads than this has nobody to disturb, and copies as fast as it can.
pub const IDLE_READS_PER_SECOND: u64 = 100;
/// Unless copies can wait, a server may send this multiple of what it is being sent, on top of its own
/// rate: a load must be spread faster than it arrives.
const WRITTEN_FACTOR: u64 = 2;
/// A limited chunk has this long's worth of bytes, which keeps each turn of an event loop short.
const CHUNK_TIME: Duration = Duration::from_millis(25);
/// How much of the rate may be saved up, so that a small shard leaves at once.
const BURST: Duration = Duration::from_millis(250);
/// A request that would wait longer is refused. With the least charge, that bounds the queue.
const WAIT_MAX: Duration = Duration::from_secs(2);
const CHARGE_MIN: Duration = Duration::from_micros(400);

/// With less work than this, in nanoseconds a second, a server has nobody to give way to.
const IDLE_WORK: u64 = 1_000_000;
/// Copies that give way take this part of the event loop's idle time.
const IDLE_TIME_TAKEN: f32 = 0.25;
/// They take at least this part of all time, since an overloaded cluster needs its new servers most.
const TIME_TAKEN_MIN: f32 = 0.04;
/// A chunk of theirs holds up an event loop for about a millisecond.
pub const SMALL_CHUNK_BYTES: u32 = 128 << 10;
/// Reading for a copy bypasses the caches, and so costs this many times what a client's scan does.
const UNCACHED_FACTOR: u64 = 3;

#[derive(Default)]
pub struct CopyPace {
    /// When all that has been let through so far is paid for.
    paid_until: Cell<Instant>,
}

/// The part of its time that a server with this traffic has for copies, if they must give way.
pub fn time_share(host: &Host, rates: &Counts) -> Option<f32> {
    let (can_wait, is_slowed) =
        host.directives.read(|it| (it.can_copies_wait, !it.admission.backlog.is_zero()));
    let idle = if is_slowed { 0.0 } else { 1.0 - host.busy.get() };
    (can_wait && rates.work() >= IDLE_WORK).then(|| (idle * IDLE_TIME_TAKEN).max(TIME_TAKEN_MIN))
}

impl CopyPace {
    /// Cuts `fetch` down to size, and says how long it must wait, if it is to be served at all.
    pub fn admit(
        &self,
        host: &Host,
        rates: &Counts,
        sizes: &SizeSample,
        fetch: &mut Fetch,
    ) -> Option<Duration> {
        let share = time_share(host, rates);
        let extra = if share.is_none() { WRITTEN_FACTOR * rates.written_bytes } else { 0 };
        let rate = (rates.reads >= IDLE_READS_PER_SECOND)
            .then_some((host.settings.copy_bytes_per_second + extra) as f64);
        if rate.is_none() && share.is_none() {
            return Some(Duration::ZERO);
        }
        let by_rate = rate.map(|rate| (rate * CHUNK_TIME.as_secs_f64()) as u32);
        let limits = by_rate.into_iter().chain(share.map(|_| SMALL_CHUNK_BYTES));
        fetch.bytes_max = limits.fold(fetch.bytes_max, Ord::min);
        let (rows, bytes) = sizes.extent(&fetch.range, fetch.bytes_max.into());
        let for_bytes = rate.map(|rate| Duration::from_secs_f64(bytes as f64 / rate));
        let for_work = share.map(|it| stretched(UNCACHED_FACTOR * work_to_read(rows, bytes), it));
        self.reserve(for_bytes.max(for_work)?, host.runtime.now())
    }

    /// How long a destination whose copies get `share` of its time must hold a chunk back.
    pub fn wait_to_write(&self, rows: u64, bytes: u64, share: f32, now: Instant) -> Duration {
        probe("storage: a copy gave way to applications");
        self.reserve(stretched(work_to_write(rows, bytes), share), now).unwrap_or(WAIT_MAX)
    }

    /// How long a chunk that takes `time` must wait for its turn, or `None` if that would be too long.
    fn reserve(&self, time: Duration, now: Instant) -> Option<Duration> {
        let start = self.paid_until.get().max(Instant(now.0.saturating_sub(BURST)));
        (start - now <= WAIT_MAX).then(|| {
            self.paid_until.set(start + time.max(CHARGE_MIN));
            start - now
        })
    }
}

fn stretched(work: u64, share: f32) -> Duration {
    Duration::from_nanos(work).div_f32(share)
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: Instant = Instant(Duration::from_secs(60));

    #[test]
    fn a_burst_goes_at_once_and_the_rest_at_the_rate_until_the_queue_is_full() {
        let (pace, time) = (CopyPace::default(), Duration::from_millis(125));
        let waits: Vec<_> = std::iter::from_fn(|| pace.reserve(time, NOW)).collect();
        assert_eq!(waits[..4], [0, 0, 0, 125].map(Duration::from_millis));
        assert_eq!((waits.len(), waits.last()), (19, Some(&WAIT_MAX)));
        assert_eq!(pace.reserve(time, NOW + 2 * WAIT_MAX), Some(Duration::ZERO));
    }

    #[test]
    fn small_rows_and_a_busy_server_make_a_copy_slower() {
        let time_for_100_chunks = |rows, share| {
            let pace = CopyPace::default();
            let rest = |now| now + pace.wait_to_write(rows, SMALL_CHUNK_BYTES.into(), share, now);
            (0..100).fold(NOW, |now, _| rest(now)) - NOW
        };
        assert!(time_for_100_chunks(2000, 0.04) > 5 * time_for_100_chunks(20, 0.04));
        assert!(time_for_100_chunks(2000, 0.04) > 5 * time_for_100_chunks(2000, 0.25));
    }
}
