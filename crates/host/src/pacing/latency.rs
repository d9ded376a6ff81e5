//! How long transactions take from read version to commit, and how long they usually do.
//!
//! Every queue that a transaction meets shows in that time, and a proxy sees it at once. But up to a commit's arrival it
//! also shows what the application does meanwhile. So of that part only the least counts, as in CoDel (Nichols and
//! Jacobson, 2012): a queue that stands delays even the luckiest.

use std::time::Duration;

use ledgerline_runtime::Instant;

use super::limit::weight;

/// A reading takes so many commits. Fewer may be those of one odd client.
const COMMITS_MIN: u32 = 8;
/// The time constant of the usual latency. A reading says nothing after half of it.
const PERIOD: Duration = Duration::from_secs(1);
/// A new proxy may meet an overload at once, and must not take that for usual.
const USUAL_FIRST: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Default)]
pub struct Reading {
    /// The least age of a commit's read version on arrival.
    pub age: Duration,
    /// The mean time from arrival to answer.
    pub commit_time: Duration,
}

#[derive(Default)]
pub struct Latency {
    age_min: Option<Duration>,
    commit_times: (Duration, u32),
    last: Option<(Reading, Instant)>,
    usual: Option<Duration>,
}

impl Latency {
    pub fn on_arrival(&mut self, age: Duration) {
        self.age_min = Some(self.age_min.map_or(age, |least| least.min(age)));
    }

    pub fn on_answer(&mut self, time: Duration) {
        self.commit_times = (self.commit_times.0 + time, self.commit_times.1 + 1);
    }

    /// The present reading, if there is one.
    pub(super) fn read(&mut self, now: Instant) -> Option<Reading> {
        if let (sum, count @ COMMITS_MIN..) = self.commit_times {
            let age = self.age_min.take().unwrap_or_default();
            self.last = Some((Reading { age, commit_time: sum / count }, now));
            self.commit_times = Default::default();
        }
        self.last.filter(|(_, made)| now - *made < PERIOD / 2).map(|(reading, _)| reading)
    }

    /// A rise becomes usual only if it `is_no_queue`, and slowly, since news of a load comes late.
    pub fn learn(&mut self, reading: Reading, elapsed: Duration, is_no_queue: bool) {
        let (usual, weight) = (self.usual(), weight(elapsed, PERIOD));
        let most = if is_no_queue { 2 * usual } else { usual };
        let sample = most.min(reading.age + reading.commit_time);
        self.usual = Some(usual.mul_f64(1.0 - weight) + sample.mul_f64(weight));
    }

    pub fn usual(&self) -> Duration {
        self.usual.unwrap_or(USUAL_FIRST)
    }
}
