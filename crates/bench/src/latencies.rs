//! What clients felt in a span of time, from every one of their samples.

use std::{fmt, ops::Range, time::Duration};

use ledgerline_workloads::{Kind, Sample};

/// The transactions that finished in some span of time.
pub struct Latencies {
    kinds: &'static [Kind],
    /// The kind that stands for saves, unless all do.
    counted: Option<usize>,
    samples: Vec<Sample>,
    span: Duration,
}

/// A summary of some of them, usually the saves.
pub struct Saves {
    pub per_second: f64,
    pub attempts: f64,
    pub p50: Duration,
    pub p99: Duration,
    pub slowest: Duration,
    /// The longest time in which none finished.
    pub gap: Duration,
    pub failed: usize,
}

impl Latencies {
    pub fn new(
        kinds: &'static [Kind],
        counted: Option<usize>,
        samples: Vec<Sample>,
        span: Duration,
    ) -> Self {
        Self { kinds, counted, samples, span }
    }

    /// The transactions that finished in this part of the drive, counted from its start.
    pub fn within(&self, part: Range<Duration>) -> Self {
        let samples = self.samples.iter().filter(|sample| part.contains(&sample.finished));
        Self { samples: samples.copied().collect(), span: part.end - part.start, ..*self }
    }

    /// The transactions that were due from this moment of the drive on.
    pub fn begun_after(&self, moment: Duration) -> Self {
        let samples = self.samples.iter().filter(|it| it.finished >= moment + it.latency);
        Self { samples: samples.copied().collect(), ..*self }
    }

    pub fn of_all(&self) -> Saves {
        self.summary(|_| true)
    }

    pub fn saves(&self) -> Saves {
        self.summary(|kind| self.is_save(kind))
    }

    /// The end of the last `window` in which the saves' p99 was above `limit`, from the start.
    pub fn unsettled_for(&self, limit: Duration, window: Duration) -> Duration {
        let start = self.samples.iter().map(|sample| sample.finished).min().unwrap_or_default();
        self.unsettled_from(start, limit, window)
    }

    pub fn unsettled_from(&self, start: Duration, limit: Duration, window: Duration) -> Duration {
        let saves = self.samples.iter().filter(|sample| self.is_save(sample.kind));
        let mut windows = std::collections::BTreeMap::<u32, (usize, usize)>::new();
        for save in saves {
            let number = (save.finished - start).div_duration_f64(window) as u32;
            let (all, slow) = windows.entry(number).or_default();
            (*all, *slow) = (*all + 1, *slow + usize::from(save.latency > limit));
        }
        let last = windows.into_iter().rfind(|(_, (all, slow))| 100 * slow > *all);
        last.map_or(Duration::ZERO, |(number, _)| window * (number + 1))
    }

    pub fn saves_slower_than(&self, limit: Duration) -> usize {
        self.samples.iter().filter(|it| self.is_save(it.kind) && it.latency > limit).count()
    }

    fn is_save(&self, kind: usize) -> bool {
        self.counted.is_none_or(|counted| counted == kind)
    }

    pub fn of_kind(&self, name: &str) -> Saves {
        self.summary(|kind| self.kinds[kind].name == name)
    }

    fn summary(&self, wanted: impl Fn(usize) -> bool) -> Saves {
        let mut samples: Vec<_> =
            self.samples.iter().filter(|sample| wanted(sample.kind)).collect();
        samples.sort_by_key(|sample| sample.finished);
        let gap = samples.windows(2).map(|pair| pair[1].finished - pair[0].finished).max();
        samples.sort_by_key(|sample| sample.latency);
        let latency =
            |rank: usize| samples.get(rank).map_or(Duration::ZERO, |sample| sample.latency);
        let attempts: f64 = samples.iter().map(|sample| f64::from(sample.attempts)).sum();
        Saves {
            per_second: samples.len() as f64 / self.span.as_secs_f64(),
            attempts: attempts / samples.len() as f64,
            p50: latency(samples.len() / 2),
            p99: latency(samples.len() * 99 / 100),
            slowest: latency(samples.len().saturating_sub(1)),
            gap: gap.unwrap_or(self.span),
            failed: samples.iter().filter(|sample| sample.failed).count(),
        }
    }
}

impl Saves {
    pub fn against(&self, calm: &Self) -> String {
        format!(
            "{:.0}% of {:.0}/s, p99 {:.2} times {:.1?}",
            100.0 * self.per_second / calm.per_second,
            calm.per_second,
            self.p99.div_duration_f64(calm.p99),
            calm.p99,
        )
    }
}

impl fmt::Display for Saves {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { per_second, p99, slowest, failed, .. } = self;
        write!(f, "{per_second:.0} saves/s, p99 {p99:.1?}, slowest {slowest:.0?}, {failed} failed")
    }
}
