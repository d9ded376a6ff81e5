//! An observation in Prometheus's text format. `deploy/alerts.yml` depends on these names.

use std::fmt::{Display, Write};

use ledgerline_protocol::status::{NodeReport, Status};
use ledgerline_server::{Histogram, Metrics, Observation};
use time::OffsetDateTime;

use crate::{commands::status, resources};

pub fn render(observation: &Observation, certificate_expiry: Option<OffsetDateTime>) -> String {
    let mut page = Page::default();
    page.gauge("ready", "Whether /ready succeeds.", u8::from(observation.unready.is_none()));
    page.gauge("generation", "The newest generation that the node knows.", observation.generation);
    page.family("queue_depth", "gauge", "How much waits in each queue, in the unit that it names.");
    for (queue, depth) in &observation.queues {
        page.sample(format_args!("queue_depth{{queue={queue:?}}}"), depth);
    }
    if let Some(expiry) = certificate_expiry {
        let help = "When the node's certificate expires, in Unix time.";
        page.gauge("certificate_expiry_timestamp_seconds", help, expiry.unix_timestamp());
    }
    page.work(&observation.metrics);
    page.node(&observation.report);
    observation.cluster.iter().for_each(|status| page.cluster(status));
    page.0
}

#[derive(Default)]
struct Page(String);

impl Page {
    fn work(&mut self, metrics: &Metrics) {
        self.family("commits_total", "counter", "Commits, by the answer of this node's proxy.");
        for (outcome, counter) in metrics.commits.by_name() {
            self.sample(format_args!("commits_total{{outcome={outcome:?}}}"), counter.get());
        }
        let counters = [
            (
                "committed_bytes_total",
                "Mutations committed, before copies.",
                &metrics.committed_bytes,
            ),
            ("read_versions_total", "Requests for a read version served.", &metrics.read_versions),
            ("reads_total", "Gets and scans that storage received.", &metrics.reads),
            ("recoveries_total", "Recoveries that this node led.", &metrics.recoveries),
        ];
        for (name, help, counter) in counters {
            self.counter(name, help, counter.get());
        }
        self.family("stage_seconds", "histogram", "The time that each stage of the work takes.");
        for (stage, histogram) in metrics.stages.by_name() {
            self.stage(stage, histogram);
        }
    }

    fn stage(&mut self, stage: &str, histogram: &Histogram) {
        let bounded =
            histogram.cumulative().map(|(le, count)| (le.as_secs_f64().to_string(), count));
        for (le, count) in bounded.chain([("+Inf".into(), histogram.count())]) {
            self.sample(format_args!("stage_seconds_bucket{{stage={stage:?},le={le:?}}}"), count);
        }
        let sum = histogram.sum().as_secs_f64();
        self.sample(format_args!("stage_seconds_sum{{stage={stage:?}}}"), sum);
        self.sample(format_args!("stage_seconds_count{{stage={stage:?}}}"), histogram.count());
    }

    fn node(&mut self, report: &NodeReport) {
        self.counter(
            "cpu_seconds_total",
            "Processor time of all threads.",
            report.cpu.as_secs_f64(),
        );
        self.gauge("busy_ratio", "How much of the time the event loop has work.", report.busy);
        self.gauge("resident_bytes", "Memory in use.", resources::resident_bytes().unwrap_or(0));
        self.gauge("disk_free_bytes", "Free space in the data folder.", report.disk_free_bytes);
        let failing = u8::from(report.disk_error.is_some());
        self.gauge("disk_failing", "Whether the disk refuses writes.", failing);
        if let Some(storage) = &report.storage {
            self.gauge("storage_bytes", "Keys and values held.", storage.bytes);
            let help = "How full the memory for versions not yet in the engine is.";
            self.gauge("storage_window_ratio", help, storage.window_fullness);
        }
    }

    fn cluster(&mut self, status: &Status) {
        let down = status.nodes.iter().filter(|node| node.down_for.is_some());
        let down =
            down.filter(|node| !status::is_excluded(status, node)).count() + status.unheard.len();
        let gauges = [
            ("available", "Whether commits and all reads can succeed.", status.available.into()),
            (
                "failures_survivable",
                "Machines that could be lost.",
                status.failures_survivable.into(),
            ),
            ("throttled", "Whether transactions are slowed.", status.limited_by.is_some().into()),
            ("nodes_down", "Nodes that are down and not excluded.", down as u64),
        ];
        let of_map = status.distribution.iter().flat_map(|map| {
            [
                ("shards", "Shards in the map.", map.shards),
                ("shards_moving", "Shards being moved, or waiting to be.", map.shards_moving),
                ("copies_min", "The fewest live copies of any shard.", map.copies_min.into()),
                ("stand_ins", "Pipeline nodes that hold shards.", map.stand_ins.len() as u64),
                (
                    "irreplaceable",
                    "Failed servers that pin the logs for want of room.",
                    map.irreplaceable.len() as u64,
                ),
            ]
        });
        let backup = status.backup().cloned().unwrap_or_default();
        let of_backup = [
            ("backup_running", "Whether a backup is running.", status.backup().is_some().into()),
            ("backup_behind", "Whether the backup fails or lags.", backup.is_behind().into()),
            (
                "backup_lag_seconds",
                "The age of the backup.",
                backup.lag.unwrap_or_default().as_secs(),
            ),
            ("backup_gaps", "Stretches that the backup cannot restore.", backup.gaps.into()),
        ];
        for (name, help, value) in gauges.into_iter().chain(of_map).chain(of_backup) {
            self.gauge(&format!("cluster_{name}"), help, value);
        }
        self.family(
            "cluster_storage_lag_seconds",
            "gauge",
            "How far behind each storage server is.",
        );
        for node in status.nodes.iter().filter(|node| node.down_for.is_none()) {
            if let Some(lag) = status::lag(status, node) {
                let address = node.info.process.address.as_str();
                let name = format_args!("cluster_storage_lag_seconds{{node={address:?}}}");
                self.sample(name, lag.as_secs_f64());
            }
        }
    }

    fn counter(&mut self, name: &str, help: &str, value: impl Display) {
        self.family(name, "counter", help);
        self.sample(name, value);
    }

    fn gauge(&mut self, name: &str, help: &str, value: impl Display) {
        self.family(name, "gauge", help);
        self.sample(name, value);
    }

    fn family(&mut self, name: &str, kind: &str, help: &str) {
        _ = writeln!(self.0, "# HELP ledgerline_{name} {help}\n# TYPE ledgerline_{name} {kind}");
    }

    fn sample(&mut self, name: impl Display, value: impl Display) {
        _ = writeln!(self.0, "ledgerline_{name} {value}");
    }
}
