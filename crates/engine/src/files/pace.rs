//! Spreading a thread's large writes over the time that it has to spare.
//!
//! The engine writes megabytes at once, and then nothing for a while. A disk that is slow, if only for seconds,
//! serves a log's sync or a cold read only after those. So once a write has been slow, they go in small pieces at an
//! even rate. A thread that has no time to spare, or falls behind its schedule, writes at full speed.
//! journal/disk-waves.md has the figures.
#![allow(clippy::disallowed_methods, reason = "it paces the real disk")]

use std::cell::RefCell;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A multiple of every size of sector.
const PIECE_BYTES: usize = 256 << 10;
/// A commit may wait for several requests of each node on its disk, so one that takes this long is felt.
const SLOW_REQUEST: Duration = Duration::from_millis(2);
/// How long a slow request is remembered.
const MEMORY: Duration = Duration::from_secs(3);
/// The mean time is that of about so many requests.
const REQUESTS_IN_MEAN: u32 = 16;
/// Storage's window fills while its write is spread.
const SPREAD_MAX: Duration = Duration::from_millis(250);
const BYTES_PER_SECOND_MIN: f64 = 32e6;

thread_local! {
    static SCHEDULE: RefCell<Option<Schedule>> = const { RefCell::new(None) };
}

/// What one store's threads have seen of their disk.
#[derive(Clone, Default)]
pub struct Pace(Arc<Mutex<Seen>>);

#[derive(Default)]
struct Seen {
    mean_request: Duration,
    last_slow_request: Option<Instant>,
    /// When the writer will have rested for as long as its last write took.
    rested_at: Option<Instant>,
}

struct Schedule {
    pace: Pace,
    began: Instant,
    length: Duration,
    expected_bytes: usize,
    written_bytes: usize,
    slept: Duration,
}

impl Pace {
    /// Whether requests have been slow on average, and not only now and then. An idle store has no cause to give way.
    pub fn is_congested(&self) -> bool {
        let (seen, now) = (self.0.lock(), Instant::now());
        let is_written = seen.rested_at.is_some_and(|it| now < it + MEMORY);
        is_written && seen.was_slow(now) && seen.mean_request > SLOW_REQUEST
    }

    /// For a write that others wait for. It gets only the time by which the writer has rested more than worked.
    pub fn spread_over_rest<T>(&self, expected_bytes: usize, job: impl FnOnce() -> T) -> T {
        let spare = self.0.lock().rested_at.map_or(Duration::ZERO, |it| it.elapsed());
        let (outcome, worked) = self.spread(expected_bytes, spare, job);
        self.0.lock().rested_at = Some(Instant::now() + worked);
        outcome
    }

    /// Delays `job` by at most `spare`. Also returns the time that it took without that delay.
    pub fn spread<T>(
        &self,
        expected_bytes: usize,
        spare: Duration,
        job: impl FnOnce() -> T,
    ) -> (T, Duration) {
        SCHEDULE.set(Some(Schedule::new(self.clone(), expected_bytes, spare, Instant::now())));
        let outcome = job();
        let Schedule { began, slept, .. } = SCHEDULE.take().expect("jobs are not nested");
        (outcome, began.elapsed().saturating_sub(slept))
    }
}

impl Seen {
    fn on_request(&mut self, took: Duration, now: Instant) {
        self.mean_request = (self.mean_request * (REQUESTS_IN_MEAN - 1) + took) / REQUESTS_IN_MEAN;
        if took > SLOW_REQUEST {
            self.last_slow_request = Some(now);
        }
    }

    fn was_slow(&self, now: Instant) -> bool {
        self.last_slow_request.is_some_and(|it| now - it < MEMORY)
    }
}

impl Schedule {
    fn new(pace: Pace, expected_bytes: usize, spare: Duration, began: Instant) -> Self {
        let longest = Duration::from_secs_f64(expected_bytes as f64 / BYTES_PER_SECOND_MIN);
        let was_slow = pace.0.lock().was_slow(began);
        let length = if was_slow { spare.min(longest).min(SPREAD_MAX) } else { Duration::ZERO };
        Self { pace, began, length, expected_bytes, written_bytes: 0, slept: Duration::ZERO }
    }

    /// How long to wait, and how many of `left_bytes` to write then.
    fn next_piece(&mut self, left_bytes: usize, now: Instant) -> (Duration, usize) {
        let due = |bytes: usize| {
            let share = bytes as f64 / self.expected_bytes.max(1) as f64;
            self.began + self.length.mul_f64(share.min(1.0))
        };
        let is_late = now >= due(self.written_bytes + left_bytes);
        let wait = due(self.written_bytes).saturating_duration_since(now);
        let bytes = if is_late { left_bytes } else { left_bytes.min(PIECE_BYTES) };
        self.written_bytes += bytes;
        self.slept += wait;
        (wait, bytes)
    }
}

/// Has `write` do so many bytes, in the parts and at the times of this thread's schedule.
pub(super) fn in_pieces(
    bytes: usize,
    mut write: impl FnMut(Range<usize>) -> io::Result<()>,
) -> io::Result<()> {
    SCHEDULE.with_borrow_mut(|schedule| {
        let Some(schedule) = schedule.as_mut().filter(|_| bytes > PIECE_BYTES) else {
            return write(0..bytes);
        };
        let mut start = 0;
        while start < bytes {
            let (wait, piece_bytes) = schedule.next_piece(bytes - start, Instant::now());
            std::thread::sleep(wait);
            let began = Instant::now();
            write(start..start + piece_bytes)?;
            let now = Instant::now();
            schedule.pace.0.lock().on_request(now - began, now);
            start += piece_bytes;
        }
        Ok(())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    /// The sizes of the requests for eight writes of a megabyte, and the milliseconds until the last has ended.
    fn requests(request_ms: u64, spare_ms: u64) -> (Vec<usize>, u128) {
        let [request, spare] = [request_ms, spare_ms].map(Duration::from_millis);
        let (pace, began) = (Pace::default(), Instant::now());
        pace.0.lock().on_request(request, began);
        let mut schedule = Schedule::new(pace, 8 * MIB, spare, began);
        let (mut now, mut sizes) = (began, Vec::new());
        for mut left_bytes in [MIB; 8] {
            while left_bytes > 0 {
                let (wait, bytes) = schedule.next_piece(left_bytes, now);
                (now, left_bytes) = (now + wait + request, left_bytes - bytes);
                sizes.push(bytes);
            }
        }
        (sizes, (now - began).as_millis())
    }

    #[test]
    fn a_slow_disk_gets_small_pieces_within_the_time_to_spare() {
        assert_eq!(requests(3, 200), (vec![PIECE_BYTES; 32], 196));
        assert_eq!(requests(3, 60_000), (vec![PIECE_BYTES; 32], 245));
    }

    #[test]
    fn a_fast_disk_or_a_busy_writer_is_not_slowed() {
        assert_eq!(requests(1, 200), (vec![MIB; 8], 8));
        assert_eq!(requests(3, 0), (vec![MIB; 8], 24));
    }

    #[test]
    fn small_pieces_never_cost_more_than_the_time_to_spare() {
        for request_ms in [5, 10, 20, 100] {
            assert!(requests(request_ms, 200).1 <= u128::from(8 * request_ms + 200));
        }
    }

    #[test]
    fn every_byte_is_written_once_and_a_failure_ends_the_write() {
        let (pace, mut parts) = (Pace::default(), Vec::new());
        pace.0.lock().on_request(MEMORY, Instant::now());
        let record = |part| {
            parts.push(part);
            Ok(())
        };
        pace.spread(MIB, SPREAD_MAX, || in_pieces(MIB - 512, record)).0.unwrap();
        assert!(parts.into_iter().flatten().eq(0..MIB - 512));
        let fail = |_| Err(io::ErrorKind::StorageFull.into());
        assert!(pace.spread(MIB, SPREAD_MAX, || in_pieces(MIB, fail)).0.is_err());
    }
}
