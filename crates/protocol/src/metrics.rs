//! What a node has counted and timed, as it tells those who monitor it.
//!
//! Everything goes by name, so a new metric changes no message. A reader shows only the counters
//! that it knows.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::Key;
use crate::messages::proxy::{Abort, CommitOutcome};

/// Counters and timings are totals: since the process started, or else over some interval.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeMetrics {
    /// The time that the totals cover.
    pub elapsed: Duration,
    /// Processor time of all threads.
    pub cpu: Duration,
    pub resident_bytes: u64,
    /// How much waits in each queue now, in the unit that its name ends with.
    pub queues: BTreeMap<String, u64>,
    /// The key prefixes with most of the storage server's recent reads and writes.
    pub hot_prefixes: Vec<HotPrefix>,
    pub counters: BTreeMap<String, u64>,
    pub stages: BTreeMap<String, Timings>,
    /// Those that have connected in the last minute or are connected now.
    pub clients: BTreeMap<ClientName, Usage>,
    /// What those clients have told this node. [`Self::since`] leaves it as it is.
    pub transactions: BTreeMap<ClientName, crate::tally::Told>,
    /// What each tenant stores. Only the distributor's node measures that.
    pub stored_bytes: BTreeMap<String, u64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClientName {
    pub tenant: Option<String>,
    /// The address that it connects from, without a port.
    pub host: String,
    /// Names a part of that client's commits, which are also counted without a tag.
    pub tag: Option<crate::tag::Tag>,
}

/// The work that one node has done for a client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// Replies to reads, and stretches of change feeds.
    pub reads: u64,
    pub read_bytes: u64,
    /// Attempts, whatever their outcome.
    pub commits: u64,
    pub written_bytes: u64,
    pub conflicts: u64,
    /// Attempts that were too old or refused, or whose outcome is unknown.
    pub other_failures: u64,
    /// Requests that were beyond its rights.
    pub denials: u64,
    /// How long its requests were held back by its rate or by admission, in all.
    pub waited_micros: u64,
}

impl Usage {
    pub fn of_attempt(outcome: &CommitOutcome) -> Self {
        let attempt = Self { commits: 1, ..Self::default() };
        match outcome {
            CommitOutcome::Committed(_) => attempt,
            CommitOutcome::NotCommitted(Abort::Conflict(_) | Abort::BoundInDoubt) => {
                Self { conflicts: 1, ..attempt }
            }
            _ => Self { other_failures: 1, ..attempt },
        }
    }

    pub fn committed(&self) -> u64 {
        self.commits.saturating_sub(self.conflicts.saturating_add(self.other_failures))
    }

    /// Applies `operation` to each pair of counters.
    pub fn combine(self, other: Self, operation: fn(u64, u64) -> u64) -> Self {
        Self {
            reads: operation(self.reads, other.reads),
            read_bytes: operation(self.read_bytes, other.read_bytes),
            commits: operation(self.commits, other.commits),
            written_bytes: operation(self.written_bytes, other.written_bytes),
            conflicts: operation(self.conflicts, other.conflicts),
            other_failures: operation(self.other_failures, other.other_failures),
            denials: operation(self.denials, other.denials),
            waited_micros: operation(self.waited_micros, other.waited_micros),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HotPrefix {
    pub prefix: Key,
    /// All the traffic was for the prefix itself.
    pub is_one_key: bool,
    pub reads_per_second: u64,
    pub writes_per_second: u64,
}

impl HotPrefix {
    /// Replicas share the reads, but each of them gets every write.
    pub fn add_replica(&mut self, other: &Self) {
        self.is_one_key &= other.is_one_key;
        self.reads_per_second += other.reads_per_second;
        self.writes_per_second = self.writes_per_second.max(other.writes_per_second);
    }
}

/// A histogram of how long one stage of the work took.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Timings {
    /// Rising bounds, each with how many times were no longer than it.
    pub cumulative: BTreeMap<Duration, u64>,
    pub count: u64,
    pub sum: Duration,
}

impl NodeMetrics {
    /// Removes all that names a tenant, a host or a tag.
    pub fn hide_clients(&mut self) {
        (self.clients, self.transactions, self.stored_bytes) = Default::default();
    }

    /// The totals of the interval since `earlier`. `None` if no time has passed, or if the node
    /// seems to have restarted.
    pub fn since(&self, earlier: &Self) -> Option<Self> {
        let mut interval = self.clone();
        interval.elapsed = self.elapsed.checked_sub(earlier.elapsed).filter(|t| !t.is_zero())?;
        interval.cpu = self.cpu.checked_sub(earlier.cpu)?;
        for (name, total) in &mut interval.counters {
            *total = total.checked_sub(earlier.counter(name))?;
        }
        for (name, timings) in &mut interval.stages {
            earlier.stages.get(name).map_or(Some(()), |earlier| timings.subtract(earlier))?;
        }
        for (name, usage) in &mut interval.clients {
            let before = earlier.clients.get(name).copied().unwrap_or_default();
            *usage = usage.combine(before, u64::saturating_sub);
        }
        Some(interval)
    }

    /// A counter's value, or zero if the node has no such counter.
    pub fn counter(&self, name: &str) -> u64 {
        self.counters.get(name).copied().unwrap_or(0)
    }

    /// The counter's average for each second.
    pub fn rate(&self, name: &str) -> f64 {
        self.counter(name) as f64 / self.elapsed.as_secs_f64()
    }

    pub fn cores_used(&self) -> f64 {
        self.cpu.div_duration_f64(self.elapsed)
    }
}

impl Timings {
    /// One stage's timings on all of `nodes` together.
    pub fn of_all<'a>(nodes: impl IntoIterator<Item = &'a NodeMetrics>, stage: &str) -> Self {
        let mut all = Self::default();
        for one in nodes.into_iter().filter_map(|node| node.stages.get(stage)) {
            for (&bound, count) in &one.cumulative {
                *all.cumulative.entry(bound).or_default() += count;
            }
            all.count += one.count;
            all.sum += one.sum;
        }
        all
    }

    fn subtract(&mut self, earlier: &Self) -> Option<()> {
        for (bound, count) in &mut self.cumulative {
            *count = count.checked_sub(*earlier.cumulative.get(bound)?)?;
        }
        self.count = self.count.checked_sub(earlier.count)?;
        self.sum = self.sum.checked_sub(earlier.sum)?;
        Some(())
    }

    pub fn mean(&self) -> Option<Duration> {
        (self.count > 0).then(|| self.sum.div_f64(self.count as f64))
    }

    /// The time within which `fraction` of the samples lie, estimated as Prometheus does: evenly
    /// within its bucket, and no higher than the last bound.
    pub fn quantile(&self, fraction: f64) -> Option<Duration> {
        let rank = Some(fraction * self.count as f64).filter(|&rank| rank > 0.0)?;
        let (mut lower, mut below) = (Duration::ZERO, 0.0);
        for (&upper, &count) in &self.cumulative {
            if count as f64 >= rank {
                let into_bucket = (rank - below) / (count as f64 - below);
                return Some(lower + (upper - lower).mul_f64(into_bucket));
            }
            (lower, below) = (upper, count as f64);
        }
        Some(lower)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// After `seconds`, with `fast` commits within 1 ms and `slow` more within 3.
    fn node(seconds: u32, fast: u64, slow: u64) -> NodeMetrics {
        let count = fast + slow;
        let cumulative = [(MS, fast), (3 * MS, count)].into();
        let timings = Timings { cumulative, count, sum: MS * count as u32 };
        NodeMetrics {
            elapsed: 1000 * MS * seconds,
            counters: [("commits".into(), count)].into(),
            stages: [("commit".into(), timings)].into(),
            ..NodeMetrics::default()
        }
    }

    #[test]
    fn an_interval_has_its_own_rates_and_quantiles() {
        let interval = node(12, 1050, 50).since(&node(10, 1000, 0)).unwrap();
        assert_eq!(interval.rate("commits"), 50.0);
        let both = Timings::of_all([&interval, &interval], "commit");
        assert_eq!((both.count, both.mean()), (200, Some(MS)));
        assert_eq!((both.quantile(0.5), both.quantile(0.75)), (Some(MS), Some(2 * MS)));
        assert_eq!(Timings::default().quantile(0.5), None);
    }

    #[test]
    fn no_interval_spans_a_restart() {
        assert_eq!(node(1, 9, 0).since(&node(10, 5, 0)), None);
        assert_eq!(node(11, 1, 0).since(&node(10, 5, 0)), None);
    }
}
