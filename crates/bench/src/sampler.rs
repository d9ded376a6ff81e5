//! What the servers and the clients spend on each save.

use std::{
    fmt::Write,
    time::{Duration, Instant},
};

use ledgerline_protocol::status::Status;
use ledgerline_runtime::real;

/// Follows the status through one span of time.
pub struct StatusSampler {
    first: Reading,
    last: Reading,
    looks: u64,
    reads: u64,
    conflicts: u64,
}

#[derive(Clone)]
struct Reading {
    at: Instant,
    clients: Duration,
    nodes: Vec<Duration>,
    /// How far the last replica is behind the first.
    lag: Duration,
}

impl Reading {
    fn of(status: &Status) -> Self {
        let nodes = status.nodes.iter().map(|node| node.report.cpu).collect();
        let storage = status.nodes.iter().flat_map(|node| &node.report.storage);
        let applied = storage.filter(|it| it.holds_shards).map(|it| it.applied.version);
        let lag = applied.clone().max().zip(applied.min()).map(|(a, z)| a.time_since(z));
        let clients = real::runtime(None).usage().cpu;
        Self { at: Instant::now(), clients, nodes, lag: lag.unwrap_or_default() }
    }
}

impl StatusSampler {
    pub fn begin(status: &Status) -> Self {
        let first = Reading::of(status);
        Self { last: first.clone(), first, looks: 0, reads: 0, conflicts: 0 }
    }

    pub fn observe(&mut self, status: &Status) {
        self.last = Reading::of(status);
        self.looks += 1;
        for report in status.nodes.iter().map(|node| &node.report) {
            self.reads += report.storage.as_ref().map_or(0, |it| it.reads_per_second);
            self.conflicts += report.resolver.as_ref().map_or(0, |it| it.conflicts_per_second);
        }
    }

    pub fn per_save(&self, saves_per_second: f64) -> String {
        let (first, last) = (&self.first, &self.last);
        let cores = |cpu: Duration| cpu.div_duration_f64(last.at - first.at);
        let nodes = last.nodes.iter().zip(&first.nodes);
        let nodes: Vec<_> = nodes.map(|(now, then)| cores(now.saturating_sub(*then))).collect();
        let clients = cores(last.clients - first.clients);
        let each = |count: u64| count as f64 / self.looks as f64 / saves_per_second;
        let mut text = format!(
            "each took {:.1} reads, {:.2} conflicts, {:.0} µs of the servers and {:.0} of the \
             clients; cores: clients {clients:.1}, nodes",
            each(self.reads),
            each(self.conflicts),
            nodes.iter().sum::<f64>() * 1e6 / saves_per_second,
            clients * 1e6 / saves_per_second,
        );
        nodes.iter().for_each(|cores| _ = write!(text, " {cores:.2}"));
        text + &format!("; a replica ended {:.1} s behind", last.lag.as_secs_f64())
    }
}
