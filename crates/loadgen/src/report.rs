//! What a run found. These types are the JSON, and their `Display` is the text.

use std::{collections::BTreeMap, fmt, path::PathBuf};

use ledgerline_workloads::{Breakdown, Ending, Kind, Pace};
use serde::Serialize;

#[derive(Default, Serialize)]
pub struct Report {
    pub workload: String,
    pub seed: String,
    /// What rates count.
    pub counted: &'static str,
    pub client_lib: Option<PathBuf>,
    pub threads: usize,
    pub load_seconds: f64,
    pub p99_limit_ms: f64,
    /// The highest rate sustained in a search, or zero if none was.
    pub top_rate: Option<f64>,
    pub audited: bool,
    pub wrong_answer: bool,
    pub failure: Option<String>,
    pub facts: BTreeMap<&'static str, f64>,
    pub steps: Vec<Step>,
}

/// One stretch of load at one pace.
#[derive(Default, Serialize)]
pub struct Step {
    pub offered_rate: Option<f64>,
    pub clients: Option<usize>,
    /// When the warm-up began.
    pub started_unix_seconds: f64,
    pub seconds: f64,
    /// Counted transactions that succeeded, a second.
    pub rate: f64,
    /// Whether every transaction succeeded, and those that are judged kept within the p99 limit.
    pub sustained: bool,
    pub kinds: BTreeMap<&'static str, Figures>,
    pub waits_ms: BTreeMap<&'static str, Breakdown>,
    pub longest_commit_gap_ms: Option<usize>,
    pub recoveries: Option<u64>,
    /// Errors that reached the application.
    pub errors: u64,
    pub last_error: Option<String>,
    pub unstarted: u64,
    pub abandoned: u64,
    pub cpu: Cpu,
    pub timeline: Vec<Interval>,
}

#[derive(Serialize)]
pub struct Figures {
    pub count: u64,
    pub per_second: f64,
    pub attempts_each: f64,
    pub errors: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

/// The transactions that ended in one interval.
#[derive(Serialize)]
pub struct Interval {
    /// Counted from the end of the warm-up.
    pub end_seconds: f64,
    pub kinds: BTreeMap<&'static str, Figures>,
}

#[derive(Default, Serialize)]
pub struct Cpu {
    pub client_cores: f64,
    /// The client's processor time for each counted transaction, with the others and the load
    /// generator included.
    pub client_ms_each: f64,
    pub server_cores: Option<f64>,
    pub per_server_cpu_second: Option<f64>,
    /// A process's time cannot be split, so these are by combination of roles.
    pub cores_by_roles: BTreeMap<String, f64>,
    pub servers: Vec<ServerCpu>,
    /// The cores used by each process that makes the round trip.
    pub forwarder_cores: Vec<f64>,
    /// The mean by which they missed their time, on each leg.
    pub forwarder_lateness_ms: f64,
}

#[derive(Serialize)]
pub struct ServerCpu {
    pub name: String,
    pub roles: String,
    pub cores: f64,
}

impl Step {
    pub fn new(pace: Pace) -> Self {
        let (offered_rate, clients) = match pace {
            Pace::Open { rate, .. } => (Some(rate), None),
            Pace::Closed { clients } => (None, Some(clients)),
        };
        Self {
            offered_rate,
            clients,
            started_unix_seconds: crate::unix_time().as_secs_f64(),
            ..Self::default()
        }
    }

    pub fn title(&self, counted: &str) -> String {
        match self.offered_rate {
            Some(rate) => format!("open loop, {rate:.0} {counted}s a second offered"),
            None => format!("closed loop, {} clients", self.clients.unwrap_or(0)),
        }
    }

    pub fn summary(&self, counted: &str) -> String {
        let times = self.kinds.get(counted).map(|it| (it.p50_ms, it.p99_ms));
        let (Self { rate, errors, .. }, (p50, p99)) = (self, times.unwrap_or((f64::NAN, f64::NAN)));
        format!("{rate:.0} {counted}s a second, p50 {p50:.1} and p99 {p99:.0} ms, {errors} errors")
    }

    /// Works out the rest, once the figures by kind are in.
    pub fn conclude(
        &mut self,
        kinds: &[Kind],
        counted: Option<usize>,
        ending: Ending,
        cpu: Cpu,
        p99_limit_ms: f64,
    ) {
        let counted = counted.map_or(kinds, |kind| &kinds[kind..=kind]);
        let figures = |kind: &Kind| self.kinds.get(kind.name);
        self.rate = counted.iter().filter_map(figures).map(|figures| figures.per_second).sum();
        self.errors = self.kinds.values().map(|figures| figures.errors).sum();
        (self.unstarted, self.abandoned) = (ending.unstarted, ending.abandoned);

        let mut judged = kinds.iter().filter(|kind| kind.judged).filter_map(figures);
        self.sustained = self.errors + self.unstarted + self.abandoned == 0
            && self.rate > 0.0
            && judged.all(|figures| figures.p99_ms <= p99_limit_ms);
        self.cpu = Cpu {
            client_ms_each: 1000.0 * cpu.client_cores / self.rate,
            per_server_cpu_second: cpu.server_cores.map(|cores| self.rate / cores),
            ..cpu
        };
    }

    pub fn display(&self, counted: &str) -> impl fmt::Display {
        fmt::from_fn(move |f| self.write(f, counted))
    }

    fn write(&self, f: &mut fmt::Formatter<'_>, counted: &str) -> fmt::Result {
        let verdict = if self.sustained { "sustained" } else { "not sustained" };
        writeln!(f, "\n{}, for {:.1} s: {verdict}", self.title(counted), self.seconds)?;
        write!(f, "  {:12} {:>9}", "", "a second")?;
        for heading in ["p50 ms", "p99 ms", "p99.9 ms", "max ms", "attempts", "errors"] {
            write!(f, " {heading:>9}")?;
        }
        for (name, kind) in &self.kinds {
            write!(f, "\n  {name:12} {:9.0}", kind.per_second)?;
            for figure in [kind.p50_ms, kind.p99_ms, kind.p999_ms, kind.max_ms, kind.attempts_each]
            {
                write!(f, " {figure:9.2}")?;
            }
            write!(f, " {:9}", kind.errors)?;
        }
        writeln!(f)?;
        for (name, waits) in &self.waits_ms {
            writeln!(f, "  {:12} {waits}", format!("a {name}'s ms"))?;
        }
        if let Some(recoveries @ 1..) = self.recoveries {
            writeln!(f, "  recoveries: {recoveries}")?;
        }
        if let Some(gap) = self.longest_commit_gap_ms {
            writeln!(f, "  longest gap in commits: {gap} ms")?;
        }
        if self.unstarted + self.abandoned > 0 {
            writeln!(f, "  never started: {}; never ended: {}", self.unstarted, self.abandoned)?;
        }
        if let Some(error) = &self.last_error {
            writeln!(f, "  last error: {error}")?;
        }
        self.cpu.write(f, counted)
    }
}

impl Cpu {
    pub fn new(client_cores: f64, servers: Vec<ServerCpu>) -> Self {
        let mut cores_by_roles = BTreeMap::new();
        for server in &servers {
            *cores_by_roles.entry(server.roles.clone()).or_default() += server.cores;
        }
        let server_cores = servers.iter().map(|server| server.cores).reduce(|a, b| a + b);
        Self { client_cores, server_cores, cores_by_roles, servers, ..Self::default() }
    }

    fn write(&self, f: &mut fmt::Formatter<'_>, counted: &str) -> fmt::Result {
        let Self { client_cores, client_ms_each, .. } = self;
        writeln!(f, "  client CPU: {client_cores:.2} cores, {client_ms_each:.3} ms per {counted}")?;
        if !self.forwarder_cores.is_empty() {
            let (cores, late) = (&self.forwarder_cores, self.forwarder_lateness_ms);
            writeln!(f, "  forwarders: {cores:.2?} cores, and {late:.3} ms late on average")?;
        }
        let (Some(cores), Some(each)) = (self.server_cores, self.per_server_cpu_second) else {
            return writeln!(f, "  server CPU: unknown; name the processes with --server-pids");
        };
        writeln!(f, "  server CPU: {cores:.2} cores, {each:.0} {counted}s per CPU-second")?;
        for (roles, cores) in &self.cores_by_roles {
            let servers = self.servers.iter().filter(|server| server.roles == *roles);
            let (count, most) = (servers.clone().count(), servers.fold(0.0, |a, b| b.cores.max(a)));
            writeln!(f, "    {cores:5.2}  {count:2} x {roles}, at most {most:.2}")?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let client = self.client_lib.as_ref().map(|path| path.display().to_string());
        let client = client.unwrap_or("the Rust client".into());
        let Self { workload, seed, threads, counted, p99_limit_ms, .. } = self;
        writeln!(f, "{workload}, seed {seed}, {threads} threads, through {client}")?;
        self.steps.iter().try_for_each(|step| step.write(f, counted))?;
        writeln!(f)?;
        for (name, value) in &self.facts {
            writeln!(f, "{}: {}", name.replace('_', " "), (value * 100.0).round() / 100.0)?;
        }
        if let Some(rate) = self.top_rate {
            writeln!(f, "top rate within p99 {p99_limit_ms} ms: {rate:.0} {counted}s a second")?;
        }
        if self.audited {
            writeln!(f, "Every answer was right, and the audit passed.")?;
        }
        Ok(())
    }
}

impl fmt::Display for Interval {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.end_seconds {
            ..=0.0 => write!(f, " warm-up")?,
            seconds => write!(f, "{seconds:6.1} s")?,
        }
        for (name, Figures { per_second, p50_ms, p99_ms, errors, .. }) in &self.kinds {
            write!(f, " | {name} {per_second:6.0}/s p50 {p50_ms:5.2} p99 {p99_ms:6.2} ms")?;
            if *errors > 0 {
                write!(f, ", {errors} errors")?;
            }
        }
        if self.kinds.is_empty() {
            write!(f, " | nothing ended")?;
        }
        Ok(())
    }
}
