//! What the block device under the cluster did in each second, for all its users, and when it paused.
//!
//! A virtual disk can slow down for seconds by itself. A second counts as a pause if the mean time
//! per request leaps, or if requests were waiting and none ended. The nodes' own bursts can cause such
//! a leap too, so each pause is reported with the bytes that the device moved meanwhile.

use std::{fmt, future::pending, ops::Range, path::Path, time::Duration};

use ledgerline_loadgen::unix_time;
use rustix::fs::{major, minor, stat};
use tokio::time::sleep;

/// In a pause, a request takes at least this many times as long as in the median second.
const PAUSE_FACTOR: f64 = 10.0;
/// A shorter mean is no pause, however fast the device usually is.
const PAUSE_REQUEST_MS_MIN: f64 = 10.0;
/// The unit of /proc/diskstats, whatever the device's own sectors are.
const SECTOR_BYTES: u64 = 512;

#[derive(Default)]
pub struct Device {
    intervals: Vec<Interval>,
}

/// The kernel's counters for reads and writes. It adds a request's time when the request ends.
#[derive(Clone, Copy, Default)]
struct Reading {
    /// Seconds from the start of the measurement.
    at: f64,
    requests: u64,
    request_ms: u64,
    read_bytes: u64,
    written_bytes: u64,
    in_flight: u64,
}

/// From one reading to the next: a second, unless a reading was late.
pub struct Interval {
    /// Counted from the start of the measurement.
    pub seconds: Range<u64>,
    length: f64,
    requests: u64,
    /// The mean, which is infinite if the device was stuck. An idle device has none.
    request_ms: Option<f64>,
    read_bytes: u64,
    written_bytes: u64,
}

#[derive(Debug, PartialEq)]
pub struct Cost {
    pub requests: f64,
    pub written_bytes: f64,
}

impl Device {
    /// Follows the device that holds `dir`, if there is one, from the Unix time `start`. Never ends.
    pub async fn keep_up<T>(&mut self, dir: &Path, start: Duration) -> T {
        let Ok(id) = stat(dir).map(|it| it.st_dev) else { return pending().await };
        let (mut due, mut last) = (start, None);
        loop {
            sleep(due.saturating_sub(unix_time())).await;
            let elapsed = unix_time().max(due) - start;
            let Some(now) = Reading::take(id, elapsed) else { return pending().await };
            self.intervals.extend(last.replace(now).map(|last| Interval::between(last, now)));
            due = start + Duration::from_secs(elapsed.as_secs() + 1);
        }
    }

    /// The mean time per request in the median second, of those in which requests ended.
    pub fn usual_request_ms(&self) -> Option<f64> {
        let means = self.intervals.iter().filter_map(|it| it.request_ms);
        let mut means = Vec::from_iter(means.filter(|ms| ms.is_finite()));
        means.sort_by(f64::total_cmp);
        means.get(means.len().checked_sub(1)? / 2).copied()
    }

    pub fn pauses(&self) -> Vec<&Interval> {
        let usual_ms = self.usual_request_ms().unwrap_or(0.0);
        let limit = PAUSE_REQUEST_MS_MIN.max(PAUSE_FACTOR * usual_ms);
        self.intervals.iter().filter(|it| it.request_ms.is_some_and(|ms| ms >= limit)).collect()
    }

    /// Over the first `seconds`, pauses included.
    pub fn cost_per_save(&self, seconds: f64, saves_per_second: f64) -> Option<Cost> {
        let measured = || self.intervals.iter().filter(|it| (it.seconds.start as f64) < seconds);
        let saves = saves_per_second * measured().map(|it| it.length).sum::<f64>();
        (saves > 0.0).then(|| Cost {
            requests: measured().map(|it| it.requests).sum::<u64>() as f64 / saves,
            written_bytes: measured().map(|it| it.written_bytes).sum::<u64>() as f64 / saves,
        })
    }
}

impl Reading {
    fn take(device: u64, at: Duration) -> Option<Self> {
        let number = (major(device) as i32, minor(device) as i32);
        let disk =
            procfs::diskstats().ok()?.into_iter().find(|it| (it.major, it.minor) == number)?;
        Some(Self {
            at: at.as_secs_f64(),
            requests: disk.reads + disk.writes,
            request_ms: disk.time_reading + disk.time_writing,
            read_bytes: disk.sectors_read * SECTOR_BYTES,
            written_bytes: disk.sectors_written * SECTOR_BYTES,
            in_flight: disk.in_progress,
        })
    }
}

impl Interval {
    fn between(before: Reading, after: Reading) -> Self {
        let requests = after.requests - before.requests;
        // The kernel prints times in 32 bits, which a deep queue wraps within hours.
        let total_ms = after.request_ms.wrapping_sub(before.request_ms) as u32;
        Self {
            seconds: before.at as u64..after.at as u64,
            length: after.at - before.at,
            requests,
            request_ms: match requests {
                0 => (before.in_flight > 0).then_some(f64::INFINITY),
                _ => Some(f64::from(total_ms) / requests as f64),
            },
            read_bytes: after.read_bytes - before.read_bytes,
            written_bytes: after.written_bytes - before.written_bytes,
        }
    }
}

impl fmt::Display for Interval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "from {} to {} s: ", self.seconds.start, self.seconds.end)?;
        let Some(ms) = self.request_ms.filter(|ms| ms.is_finite()) else {
            return write!(f, "no request ended");
        };
        let [read, written] =
            [self.read_bytes, self.written_bytes].map(|bytes| bytes as f64 / 1e6 / self.length);
        write!(f, "{ms:.0} ms a request, {read:.0} MB/s read and {written:.0} written")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step is its length in seconds, the requests of 20 kB that ended in it, their mean time
    /// in milliseconds, and the requests in flight at its end.
    fn device(steps: &[(f64, u64, f64, u64)]) -> Device {
        let mut last = Reading { request_ms: u64::from(u32::MAX) - 100, ..Reading::default() };
        let intervals = steps.iter().map(|&(length, requests, ms, in_flight)| {
            let now = Reading {
                at: last.at + length,
                requests: last.requests + requests,
                request_ms: (last.request_ms + (requests as f64 * ms) as u64) % (1 << 32),
                read_bytes: 0,
                written_bytes: last.written_bytes + requests * 20_000,
                in_flight,
            };
            Interval::between(std::mem::replace(&mut last, now), now)
        });
        Device { intervals: intervals.collect() }
    }

    fn pauses(steps: &[(f64, u64, f64, u64)]) -> Vec<String> {
        device(steps).pauses().iter().map(ToString::to_string).collect()
    }

    const CALM: (f64, u64, f64, u64) = (1.0, 10_000, 0.5, 4);

    #[test]
    fn a_leap_or_a_standstill_is_a_pause() {
        assert_eq!(
            pauses(&[CALM, CALM, (1.0, 0, 0.0, 90), (2.0, 3000, 44.0, 4), CALM]),
            [
                "from 2 to 3 s: no request ended",
                "from 3 to 5 s: 44 ms a request, 0 MB/s read and 30 written"
            ]
        );
    }

    #[test]
    fn an_idle_second_a_small_leap_or_a_disk_that_is_always_slow_is_no_pause() {
        assert!(pauses(&[(1.0, 100, 0.5, 0), (1.0, 0, 0.0, 1), CALM]).is_empty());
        assert!(pauses(&[CALM, (1.0, 10_000, 9.0, 4), CALM]).is_empty());
        assert!(
            pauses(&[(1.0, 100, 20.0, 4), (1.0, 100, 150.0, 4), (1.0, 100, 20.0, 4)]).is_empty()
        );
    }

    #[test]
    fn costs_include_pauses_and_leave_out_what_follows_the_step() {
        let device = device(&[CALM, (2.0, 2000, 50.0, 4), (1.0, 99_000, 0.5, 0)]);
        let cost = Cost { requests: 2.0, written_bytes: 40_000.0 };
        assert_eq!(device.cost_per_save(3.0, 2000.0), Some(cost));
        assert_eq!(Device::default().cost_per_save(3.0, 2000.0), None);
    }
}
