//! Turns samples into percentiles: for the measured window as a whole, and interval by interval.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use hdrhistogram::Histogram;
use ledgerline_workloads::{Breakdown, Kind, Sample, Waits};

use crate::report::{Figures, Interval, Step};

/// How long after an interval's end its last samples may still be on their way.
const SAMPLE_DELAY: Duration = Duration::from_millis(20);

pub struct Tally {
    kinds: &'static [Kind],
    window: Range<Duration>,
    whole: Vec<Counts>,
    /// For each millisecond of the window, whether a commit was acknowledged in it.
    commits: Vec<bool>,
    /// For each kind, in the window.
    traces: Vec<Vec<Waits>>,
    interval: Range<Duration>,
    current: Vec<Counts>,
    /// Samples that belong to later intervals.
    early: Vec<Sample>,
}

#[derive(Clone)]
struct Counts {
    /// Latencies in microseconds, of failed transactions too.
    latencies: Histogram<u64>,
    /// Successes that count towards throughput.
    in_time: u64,
    attempts: u64,
    errors: u64,
}

impl Tally {
    pub fn new(kinds: &'static [Kind], window: Range<Duration>, interval: Duration) -> Self {
        Self {
            kinds,
            window,
            whole: vec![Counts::new(); kinds.len()],
            commits: Vec::new(),
            traces: vec![Vec::new(); kinds.len()],
            interval: Duration::ZERO..interval,
            current: vec![Counts::new(); kinds.len()],
            early: Vec::new(),
        }
    }

    /// Stragglers that end after the window count for latency, but not for throughput.
    pub fn record(&mut self, sample: Sample) {
        if let Some(into_window) = sample.finished.checked_sub(self.window.start) {
            self.whole[sample.kind].record(sample, sample.finished < self.window.end);
            self.traces[sample.kind].extend(sample.waits);
            if self.kinds[sample.kind].commits && !sample.failed {
                let millisecond = into_window.as_millis() as usize;
                self.commits.resize(self.commits.len().max(millisecond + 1), false);
                self.commits[millisecond] = true;
            }
        }
        self.record_in_interval(sample);
    }

    /// The next interval, if it was over by `now`.
    pub fn close_interval(&mut self, now: Duration) -> Option<Interval> {
        (now >= self.interval.end + SAMPLE_DELAY).then(|| self.next_interval(self.interval.end))
    }

    pub fn finish(mut self, now: Duration, step: &mut Step) {
        while self.interval.start < now.min(self.window.end) {
            step.timeline.push(self.next_interval(self.interval.end.min(now)));
        }
        let length = now.min(self.window.end).saturating_sub(self.window.start);
        step.seconds = length.as_secs_f64();
        step.kinds = figures(self.kinds, &self.whole, length);
        let traces = self.kinds.iter().zip(&mut self.traces).filter(|(kind, _)| kind.judged);
        step.waits_ms =
            traces.filter_map(|(kind, it)| Some((kind.name, Breakdown::of(it)?))).collect();
        if self.kinds.iter().any(|kind| kind.commits && step.kinds.contains_key(kind.name)) {
            self.commits.resize(self.commits.len().max(length.as_millis() as usize), false);
            let gaps = self.commits.split(|&committed| committed);
            step.longest_commit_gap_ms = gaps.map(|gap| gap.len() + 1).max();
        }
    }

    fn record_in_interval(&mut self, sample: Sample) {
        match sample.finished < self.interval.end {
            true => self.current[sample.kind].record(sample, true),
            false => self.early.push(sample),
        }
    }

    fn next_interval(&mut self, end: Duration) -> Interval {
        let Range { start, end: next_start } = self.interval;
        let interval = Interval {
            end_seconds: end.as_secs_f64() - self.window.start.as_secs_f64(),
            kinds: figures(self.kinds, &self.current, end - start),
        };
        self.interval = next_start..next_start + (next_start - start);
        self.current.fill(Counts::new());
        for early in std::mem::take(&mut self.early) {
            self.record_in_interval(early);
        }
        interval
    }
}

/// Leaves out the kinds that did not occur.
fn figures(kinds: &[Kind], counts: &[Counts], length: Duration) -> BTreeMap<&'static str, Figures> {
    let occurred = kinds.iter().zip(counts).filter(|(_, counts)| !counts.latencies.is_empty());
    occurred.map(|(kind, counts)| (kind.name, counts.figures(length))).collect()
}

impl Counts {
    fn new() -> Self {
        let latencies = Histogram::new(3).expect("three digits are allowed");
        Self { latencies, in_time: 0, attempts: 0, errors: 0 }
    }

    fn record(&mut self, sample: Sample, is_in_time: bool) {
        self.latencies += sample.latency.as_micros() as u64;
        self.in_time += u64::from(is_in_time && !sample.failed);
        self.attempts += u64::from(sample.attempts);
        self.errors += u64::from(sample.failed);
    }

    fn figures(&self, length: Duration) -> Figures {
        let ms = |quantile| self.latencies.value_at_quantile(quantile) as f64 / 1000.0;
        Figures {
            count: self.latencies.len(),
            per_second: self.in_time as f64 / length.as_secs_f64(),
            attempts_each: self.attempts as f64 / self.latencies.len() as f64,
            errors: self.errors,
            p50_ms: ms(0.5),
            p99_ms: ms(0.99),
            p999_ms: ms(0.999),
            max_ms: ms(1.0),
        }
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_workloads::Pace;

    use super::*;

    #[test]
    fn a_stall_shows_in_the_gap_the_timeline_and_the_tail() {
        const KINDS: [Kind; 1] = [Kind::write("save")];
        let ms = Duration::from_millis;
        let mut tally = Tally::new(&KINDS, ms(1000)..ms(3000), ms(1000));
        for due in 0..3000 {
            let finished = ms(if (1500..2000).contains(&due) { 2000 } else { due });
            let latency = finished - ms(due);
            tally.record(Sample {
                kind: 0,
                finished,
                latency,
                attempts: 1,
                failed: false,
                waits: None,
            });
        }
        let mut step = Step::new(Pace::Closed { clients: 1 });
        tally.finish(ms(3001), &mut step);

        assert_eq!(step.longest_commit_gap_ms, Some(501));
        assert_eq!(step.kinds["save"].per_second, 1000.0);
        assert_eq!(step.kinds["save"].p99_ms.round(), 480.0);
        let timeline = step.timeline.iter().map(|i| (i.end_seconds, i.kinds["save"].count));
        assert_eq!(timeline.collect::<Vec<_>>(), [(0.0, 1000), (1.0, 500), (2.0, 1500)]);
    }
}
