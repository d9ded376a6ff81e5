//! The phases of a run: load, one step for each pace, audit, erase.

use std::{
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, bail};
use futures::future::try_join;
use ledgerline_loadgen::{
    Order, Tally, Workers,
    report::{Report, Step},
};
use ledgerline_runtime::race;
use ledgerline_workloads::{Burst, Error, Kind, Pace, Plan, Workload};
use tokio::{signal::ctrl_c, time::sleep};

use super::{Options, cpu::Meter, step_lines};
use crate::terminal::{Progress, note, say};

/// How long a cluster may make no headway before we give up on it.
const TIME_LIMIT: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(50);
const CLIENTS_DEFAULT: usize = 200;

/// The search for the top rate goes up by this factor until a step fails, and then halves the
/// remaining doubt so many times, to about 3%.
const SEARCH_FACTOR: f64 = 1.25;
const SEARCH_HALVINGS: usize = 3;

pub struct Session<'a> {
    options: &'a Options,
    workers: &'a Workers,
    meter: Meter,
    kinds: &'static [Kind],
    counted: Option<usize>,
    parts: usize,
    report: Report,
}

impl<'a> Session<'a> {
    pub fn new(
        options: &'a Options,
        workload: &impl Workload,
        workers: &'a Workers,
    ) -> Result<Self> {
        let (kinds, counted) = (workload.kinds(), workload.counted().map(|(kind, _)| kind));
        let report = Report {
            counted: counted.map_or("transaction", |kind| kinds[kind].name),
            client_lib: options.client_lib.clone(),
            threads: workers.progress.len(),
            p99_limit_ms: options.p99_ms,
            ..Report::default()
        };
        let meter = Meter::new(options)?;
        Ok(Self { options, workers, meter, kinds, counted, parts: workload.parts(), report })
    }

    pub async fn run(mut self, name: &str, seed: u64) -> Report {
        (self.report.workload, self.report.seed) = (name.into(), format!("{seed:016x}"));
        if let Err(error) = self.phases().await {
            self.report.wrong_answer = matches!(error.downcast_ref(), Some(Error::Inconsistent(_)));
            let verdict = if self.report.wrong_answer { "WRONG ANSWER: " } else { "" };
            self.report.failure = Some(format!("{verdict}{error:#}"));
        }
        self.report
    }

    async fn phases(&mut self) -> Result<()> {
        let start = Instant::now();
        self.watch("loading", Order::Load).await?;
        self.report.load_seconds = start.elapsed().as_secs_f64();
        note(format_args!("loaded in {:.1} s", self.report.load_seconds));
        if let Some(start_at) = self.options.start_at {
            match (SystemTime::UNIX_EPOCH + start_at).duration_since(SystemTime::now()) {
                Ok(wait) => sleep(wait).await,
                Err(_) => note("warning: --start-at had passed by the end of the load"),
            }
        }

        self.stop_on_interrupt();
        self.steps().await.context("under load")?;
        self.watch("auditing", Order::Audit).await?;
        self.report.audited = true;
        if !self.options.keep {
            self.watch("erasing", Order::Erase).await?;
        }
        Ok(())
    }

    async fn steps(&mut self) -> Result<()> {
        let options = self.options;
        if options.steps_from_input {
            return self.steps_from_input().await;
        }
        if options.find_top {
            return self.find_top(options.rate.first().copied().unwrap_or(1000.0)).await;
        }
        let open = options.rate.iter().map(|&rate| self.open(rate, options.seconds));
        let closed = options.clients.iter().map(|clients| Pace::Closed { clients: clients.get() });
        let mut paces: Vec<_> = open.chain(closed).collect();
        if paces.is_empty() {
            paces.push(Pace::Closed { clients: CLIENTS_DEFAULT });
        }
        for pace in paces {
            if !self.is_stopped() {
                self.step(pace, options.seconds).await?;
            }
        }
        Ok(())
    }

    async fn steps_from_input(&mut self) -> Result<()> {
        say!("{}", serde_json::to_string(&self.report)?)?;
        let mut lines = step_lines::read();
        loop {
            let stopped = async {
                while !self.is_stopped() {
                    sleep(LOOK_EVERY).await;
                }
                None
            };
            let Some((rate, seconds)) = race(stopped, lines.recv()).await else { return Ok(()) };
            self.step(self.open(rate, seconds), seconds).await?;
            let step = self.report.steps.pop().expect("a step has just ended");
            note(step.summary(self.report.counted));
            say!("{}", serde_json::to_string(&step)?)?;
        }
    }

    async fn find_top(&mut self, first: f64) -> Result<()> {
        let seconds = self.options.seconds;
        let (mut sustained, mut failed) = (None, None);
        let (mut rate, mut halvings) = (first, 0);
        while halvings <= SEARCH_HALVINGS && rate >= first / 8.0 && !self.is_stopped() {
            match self.step(self.open(rate, seconds), seconds).await? {
                true => sustained = Some(rate),
                false => failed = Some(rate),
            }
            rate = match (sustained, failed) {
                (Some(low), Some(high)) => {
                    halvings += 1;
                    f64::sqrt(low * high)
                }
                (Some(_), None) => rate * SEARCH_FACTOR,
                (None, _) => rate / 2.0,
            };
        }
        self.report.top_rate = Some(sustained.unwrap_or(0.0));
        Ok(())
    }

    fn open(&self, rate: f64, seconds: Duration) -> Pace {
        let Options { warm_up, burst_rate, in_flight_max, .. } = *self.options;
        let (from, until) = (warm_up + seconds / 4, warm_up + seconds * 3 / 4);
        let burst = burst_rate.map(|rate| Burst { rate, from, until });
        Pace::Open { rate, in_flight_max: in_flight_max.get(), burst }
    }

    /// Returns whether the pace was sustained.
    async fn step(&mut self, pace: Pace, seconds: Duration) -> Result<bool> {
        let Options { warm_up, interval, p99_ms, .. } = *self.options;
        let plan = Plan { pace, length: warm_up + seconds, grace: TIME_LIMIT };
        let mut step = Step::new(pace);
        note(step.title(self.report.counted));

        let mut tally = Tally::new(self.kinds, warm_up..plan.length, interval);
        let start = Instant::now();
        let look = async {
            loop {
                sleep(LOOK_EVERY).await;
                self.collect(&mut tally, &mut step, start.elapsed());
            }
        };
        let drive =
            async { anyhow::Ok((self.workers.order(Order::Drive(plan)).await?, start.elapsed())) };
        let measure = async {
            sleep(warm_up).await;
            let before = self.meter.read().await;
            while start.elapsed() < plan.length && !self.is_stopped() {
                sleep(plan.length.saturating_sub(start.elapsed()).min(LOOK_EVERY)).await;
            }
            Ok(self.meter.read().await.since(&before))
        };
        let ((ending, elapsed), cpu) = race(try_join(drive, measure), look).await?;
        self.collect(&mut tally, &mut step, elapsed);

        tally.finish(elapsed, &mut step);
        step.conclude(self.kinds, self.counted, ending, cpu, p99_ms);
        step.sustained &= !self.is_stopped();
        let sustained = step.sustained;
        self.report.steps.push(step);
        Ok(sustained)
    }

    fn collect(&self, tally: &mut Tally, step: &mut Step, now: Duration) {
        for progress in &self.workers.progress {
            progress.take_samples().into_iter().for_each(|sample| tally.record(sample));
            if let Some(error) = progress.take_error() {
                step.last_error = Some(error.to_string());
            }
        }
        while let Some(interval) = tally.close_interval(now) {
            note(&interval);
            step.timeline.push(interval);
        }
    }

    /// Has the workers carry out `order` over the data's parts, and shows how far they have got.
    async fn watch(&self, doing: &'static str, order: Order) -> Result<()> {
        let show = async {
            let mut line = Progress::default();
            let (mut done, mut since) = (0, Instant::now());
            while since.elapsed() < TIME_LIMIT {
                sleep(Duration::from_secs(1)).await;
                let now: usize =
                    self.workers.progress.iter().map(|progress| progress.parts()).sum();
                if std::mem::replace(&mut done, now) != now {
                    since = Instant::now();
                }
                line.show(format!("{doing}: {}%", 100 * done / self.parts.max(1)));
            }
            bail!("no headway for {TIME_LIMIT:?}; is the cluster available?")
        };
        race(self.workers.order(order), show)
            .await
            .map(drop)
            .with_context(|| format!("while {doing}"))
    }

    fn stop_on_interrupt(&self) {
        let workers: Vec<Arc<_>> = self.workers.progress.clone();
        tokio::spawn(async move {
            if ctrl_c().await.is_ok() {
                note("stopping, and auditing; interrupt again to quit at once");
                workers.iter().for_each(|progress| progress.stop());
                _ = ctrl_c().await;
                std::process::exit(130);
            }
        });
    }

    fn is_stopped(&self) -> bool {
        self.workers.progress.iter().any(|progress| progress.is_stopped())
    }
}
