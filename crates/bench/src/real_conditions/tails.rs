//! The tail of a step's latencies without some of its seconds, which are known only afterwards.

use std::{collections::BTreeMap, fmt, ops::Range, time::Duration};

use ledgerline_workloads::{Kind, Sample};

/// Keeps four bytes for each transaction: about 150 MB for ten minutes at 20,000 saves a second.
pub struct Tails {
    kinds: &'static [Kind],
    /// The Unix time at which the warm-up ends.
    start: Duration,
    /// Microseconds, by kind, the second of the intended start, and the second of the end.
    latencies: BTreeMap<(usize, u64, u64), Vec<u32>>,
}

#[derive(Debug, PartialEq)]
pub struct Tail {
    /// The p99 and the p99.9, unless no transaction is left.
    percentiles_ms: Option<[f64; 2]>,
    left_out: usize,
}

impl Tails {
    pub fn new(kinds: &'static [Kind], start: Duration) -> Self {
        Self { kinds, start, latencies: BTreeMap::new() }
    }

    pub fn record(&mut self, sample: &Sample) {
        let Some(ended) = sample.finished.checked_sub(self.start) else { return };
        let key = (sample.kind, ended.saturating_sub(sample.latency).as_secs(), ended.as_secs());
        let micros = sample.latency.as_micros().try_into().unwrap_or(u32::MAX);
        self.latencies.entry(key).or_default().push(micros);
    }

    /// Leaves out the transactions that were due or running in any of `seconds`. Those that came
    /// later count, even if they waited behind a backlog from those seconds.
    pub fn without(&self, kind: &str, seconds: &[Range<u64>]) -> Tail {
        let (mut kept, mut left_out) = (Vec::<u32>::new(), 0);
        let of_kind = self.latencies.iter().filter(|((it, ..), _)| self.kinds[*it].name == kind);
        for (&(_, first, last), latencies) in of_kind {
            match seconds.iter().any(|it| first < it.end && it.start <= last) {
                true => left_out += latencies.len(),
                false => kept.extend(latencies),
            }
        }
        let percentiles_ms = (!kept.is_empty()).then(|| {
            [990, 999].map(|thousandths| {
                let rank = (kept.len() * thousandths).div_ceil(1000);
                f64::from(*kept.select_nth_unstable(rank - 1).1) / 1000.0
            })
        });
        Tail { percentiles_ms, left_out }
    }
}

impl fmt::Display for Tail {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.percentiles_ms {
            Some(ms) => write!(f, "{ms:.1?} ({} left out)", self.left_out),
            None => write!(f, "unknown (all {} left out)", self.left_out),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KINDS: [Kind; 2] = [Kind::write("save"), Kind::write("other")];
    const START_MS: u64 = 100_000;

    /// Each transaction is its kind, its end from the start, and its latency, in milliseconds.
    fn tails(transactions: impl IntoIterator<Item = (usize, i64, u64)>) -> Tails {
        let ms = Duration::from_millis;
        let mut tails = Tails::new(&KINDS, ms(START_MS));
        for (kind, end, latency) in transactions {
            let (finished, latency) = (ms(START_MS.saturating_add_signed(end)), ms(latency));
            tails.record(&Sample {
                kind,
                finished,
                latency,
                attempts: 1,
                failed: false,
                waits: None,
            });
        }
        tails
    }

    #[test]
    fn percentiles_are_of_one_kind_and_follow_the_warm_up() {
        let saves = (1..=1000).rev().map(|latency| (0, 5000, latency));
        let tails = tails(saves.chain([(0, -1, 9000), (1, 5000, 4000)]));
        let whole = Tail { percentiles_ms: Some([990.0, 999.0]), left_out: 0 };
        assert_eq!(tails.without("save", &[]), whole);
    }

    #[test]
    fn only_transactions_that_overlap_a_pause_are_left_out() {
        let (before, after) = ((0, 1999, 10), (0, 4300, 300));
        let (into, out_of, across) = ((0, 2000, 500), (0, 4500, 501), (0, 5000, 4000));
        let tails = tails([before, into, out_of, across, after]);
        assert_eq!(tails.without("save", &[2..3, 3..4]).to_string(), "[300.0, 300.0] (3 left out)");
        assert_eq!(tails.without("save", &[0..3, 3..9]).to_string(), "unknown (all 5 left out)");
    }
}
