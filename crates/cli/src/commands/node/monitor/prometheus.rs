//! An observation as Prometheus reads it. The files in `deploy/` depend on these names.

use std::fmt;

use ledgerline_protocol::{
    metrics::{ClientName, NodeMetrics, Timings, Usage},
    status::{NodeReport, Status, health, upgrade},
    tally::Tally,
};
use ledgerline_server::Observation;
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeGaugeValue, NoLabelSet, prometheus_text},
    metrics::MetricType,
    registry::Registry,
};
use time::OffsetDateTime;

use crate::commands::status::snapshots;

pub const MEDIA_TYPE: &str = "text/plain; version=0.0.4";

/// The counters, each with its line of help. The names are those in `NodeMetrics::counters`.
const COUNTERS: [(&str, &str); 9] = [
    ("committed_bytes", "Mutations committed, before copies."),
    ("read_versions", "Requests for a read version served."),
    ("early_reads", "Reads that clients sent before they had a read version."),
    ("early_reads_proven", "Early reads whose keys the resolvers found unchanged."),
    ("transactions_started", "Transactions that were given a read version."),
    ("transactions_started_batch", "Those of them that had batch priority."),
    ("reads", "Gets and scans that storage received."),
    ("snapshot_read_bytes", "Keys and values that storage read from saved snapshots."),
    ("recoveries", "Recoveries that this node led."),
];

pub fn render(observation: Observation, certificate_expiry: Option<OffsetDateTime>) -> String {
    let mut registry = Registry::with_prefix("ledgerline");
    registry.register_collector(Box::new(Scrape { observation, certificate_expiry }));
    let mut page = String::new();
    prometheus_text::encode(&mut page, &registry).expect("a string takes any text");
    page
}

/// The node has done the counting, so there is nothing to register but one collector.
#[derive(Debug)]
struct Scrape {
    observation: Observation,
    certificate_expiry: Option<OffsetDateTime>,
}

impl Collector for Scrape {
    fn encode(&self, encoder: DescriptorEncoder<'_>) -> fmt::Result {
        let (mut page, node) = (Page(encoder), &self.observation);
        page.flag("ready", "Whether /ready succeeds.", node.unready.is_none())?;
        page.gauge("generation", "The newest generation that the node knows.", node.generation)?;
        if let Some(expiry) = self.certificate_expiry {
            let help = "When the node's certificate expires, in Unix time.";
            page.gauge("certificate_expiry_timestamp_seconds", help, expiry.unix_timestamp())?;
        }
        page.work(&node.metrics)?;
        page.clients(&node.metrics)?;
        page.transactions(&node.metrics)?;
        page.node(&node.report)?;
        let lag = node.standby.as_ref().and_then(|it| it.lag).unwrap_or_default();
        let help = "How far behind a standby is, at its sequencer's node. Zero elsewhere.";
        page.gauge("standby_lag_seconds", help, lag.as_secs_f64())?;
        let is_stalled = node.standby.iter().any(|it| it.trouble.is_some() || it.lag.is_none());
        page.flag(
            "standby_stalled",
            "Whether that node gets nothing from the primary.",
            is_stalled,
        )?;
        node.cluster.iter().try_for_each(|status| page.cluster(status))
    }
}

struct Page<'a>(DescriptorEncoder<'a>);

impl Page<'_> {
    fn work(&mut self, metrics: &NodeMetrics) -> fmt::Result {
        let help = "Commits, by the answer of this node's proxy.";
        let mut commits = self.0.encode_descriptor("commits", help, None, MetricType::Counter)?;
        for (name, count) in &metrics.counters {
            if let Some(outcome) = name.strip_prefix("commits_") {
                let labels = [("outcome", outcome)];
                commits
                    .encode_family(&labels)?
                    .encode_counter::<NoLabelSet, _, u64>(count, None)?;
            }
        }
        for (name, help) in COUNTERS {
            self.counter(name, help, metrics.counter(name) as f64)?;
        }
        self.counter("cpu_seconds", "Processor time of all threads.", metrics.cpu.as_secs_f64())?;
        self.gauge("resident_bytes", "Memory in use.", metrics.resident_bytes)?;
        let depths = metrics.queues.iter().map(|(queue, &depth)| (queue.as_str(), depth));
        let help = "How much waits in each queue, in the unit that it names.";
        self.gauges("queue_depth", help, "queue", depths)?;

        let help = "The time that each stage of the work takes.";
        let mut stages =
            self.0.encode_descriptor("stage_seconds", help, None, MetricType::Histogram)?;
        metrics.stages.iter().try_for_each(|(stage, timings)| {
            let (labels, sum) = ([("stage", stage.as_str())], timings.sum.as_secs_f64());
            let mut stage = stages.encode_family(&labels)?;
            stage.encode_histogram::<NoLabelSet>(sum, timings.count, &buckets(timings), None)
        })
    }

    fn clients(&mut self, metrics: &NodeMetrics) -> fmt::Result {
        let help = "The estimated bytes under a tenant's prefixes. One node reports them.";
        let mut family =
            self.0.encode_descriptor("tenant_stored_bytes", help, None, MetricType::Gauge)?;
        for (tenant, bytes) in &metrics.stored_bytes {
            family.encode_family(&[("tenant", tenant.as_str())])?.encode_gauge(&(*bytes as f64))?;
        }
        let mut counter = |name: &str, help, value: fn(&Usage) -> f64| {
            let mut family = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
            let mut rows = metrics
                .clients
                .iter()
                .filter(|(it, _)| it.tag.is_some() == name.starts_with("tag_"));
            rows.try_for_each(|(client, usage)| {
                let tag = client.tag.map(|tag| tag.to_string());
                let mut labels = vec![
                    ("tenant", client.tenant.as_deref().unwrap_or("")),
                    ("host", &client.host),
                ];
                labels.extend(tag.as_deref().map(|tag| ("tag", tag)));
                family
                    .encode_family(&labels)?
                    .encode_counter::<NoLabelSet, _, u64>(&value(usage), None)
            })
        };
        counter("client_reads", "Replies to a client's reads and feeds.", |it| it.reads as f64)?;
        counter("client_read_bytes", "The size of those replies.", |it| it.read_bytes as f64)?;
        counter("client_commits", "A client's attempts to commit.", |it| it.commits as f64)?;
        counter("client_written_bytes", "The size of those attempts.", |it| {
            it.written_bytes as f64
        })?;
        counter("client_conflicts", "Attempts that conflicted.", |it| it.conflicts as f64)?;
        counter("client_denials", "Requests beyond a tenant's rights.", |it| it.denials as f64)?;
        counter("tag_commits", "Attempts to commit that had a tag.", |it| it.commits as f64)?;
        counter("tag_written_bytes", "The size of those attempts.", |it| it.written_bytes as f64)?;
        counter("tag_conflicts", "Those that conflicted.", |it| it.conflicts as f64)?;
        counter("client_wait_seconds", "How long its requests were held back.", |it| {
            it.waited_micros as f64 / 1e6
        })
    }

    fn transactions(&mut self, metrics: &NodeMetrics) -> fmt::Result {
        type Parts = Vec<(&'static str, f64)>;
        let mut counter = |name, help, label, parts: fn(&Tally) -> Parts| {
            let mut family = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
            for (ClientName { tenant, host, tag }, told) in &metrics.transactions {
                let tag = tag.map(|tag| tag.to_string()).unwrap_or_default();
                let tenant = tenant.as_deref().unwrap_or("");
                for (part, value) in parts(&told.ever) {
                    family
                        .encode_family(&[
                            ("tenant", tenant),
                            ("host", host),
                            ("tag", &tag),
                            (label, part),
                        ])?
                        .encode_counter::<NoLabelSet, _, u64>(&value, None)?;
                }
            }
            Ok(())
        };
        let help = "Attempts that had a tag or were slow, as their clients tell. The other kinds are among `all`.";
        counter("transaction_attempts", help, "kind", |it| {
            let counts = [it.attempts, it.slow, it.too_old, it.conflicts, it.timed_out];
            let kinds = ["all", "slow", "too_old", "conflict", "timed_out"];
            kinds.into_iter().zip(counts.map(|count| count as f64)).collect()
        })?;
        let help = "What the time of those attempts went to.";
        counter("transaction_seconds", help, "step", |it| it.steps().collect())
    }

    fn node(&mut self, report: &NodeReport) -> fmt::Result {
        self.gauge("busy_ratio", "How much of the time the event loop has work.", report.busy)?;
        self.gauge("disk_free_bytes", "Free space in the data folder.", report.disk_free_bytes)?;
        self.flag("disk_failing", "Whether the disk refuses writes.", report.disk_error.is_some())?;
        let Some(storage) = &report.storage else { return Ok(()) };
        self.gauge("storage_bytes", "Keys and values held.", storage.bytes)?;
        let help = "Garbage that the engine should have collected by now.";
        self.gauge("storage_debt_bytes", help, storage.debt_bytes)?;
        let help = "How full the memory for versions not yet in the engine is.";
        self.gauge("storage_window_ratio", help, storage.window_fullness)
    }

    fn cluster(&mut self, status: &Status) -> fmt::Result {
        let down = status.nodes.iter().filter(|node| node.down_for.is_some());
        let down =
            down.filter(|node| !health::is_excluded(status, node)).count() + status.unheard.len();
        let gauges = [
            (
                "available",
                "Whether commits and all reads can succeed, except in locked ranges.",
                (status.is_fully_available() && !status.is_only_hopeful()).into(),
            ),
            (
                "failures_survivable",
                "Machines that could be lost.",
                status.failures_survivable.into(),
            ),
            (
                "locked_ranges",
                "Key ranges that an unfinished restore or import locks.",
                health::locked_ranges(status) as u64,
            ),
            ("throttled", "Whether transactions are slowed.", status.limited_by.is_some().into()),
            ("nodes_down", "Nodes that are down and not excluded.", down as u64),
            (
                "version",
                "The protocol version that all nodes speak.",
                status.cluster_version.unwrap_or(0).into(),
            ),
            (
                "releases",
                "Different releases that nodes run.",
                upgrade::releases(status).len() as u64,
            ),
            (
                "upgrading",
                "Whether an upgrade is yet to be finalized.",
                upgrade::target(status).is_some().into(),
            ),
        ];
        let of_map = status.distribution.iter().flat_map(|map| {
            [
                ("shards", "Shards in the map.", map.shards),
                ("shards_moving", "Shards being moved, or waiting to be.", map.shards_moving),
                ("copies_min", "The fewest live copies of any shard.", map.copies_min.into()),
                (
                    "fallback_servers",
                    "Pipeline nodes that hold shards.",
                    map.fallback_servers.len() as u64,
                ),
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
            ("backup_restorable", "Whether it can restore anything.", backup.lag.is_some().into()),
            ("backup_failing", "Whether its worker fails.", backup.trouble.is_some().into()),
            (
                "backup_behind",
                "Whether the backup fails, lags, or can restore nothing yet.",
                status.backup().is_some_and(|it| it.is_behind()).into(),
            ),
            ("backup_gaps", "Stretches that the backup cannot restore.", backup.gaps.into()),
        ];
        for (name, help, value) in gauges.into_iter().chain(of_map).chain(of_backup) {
            self.gauge(&format!("cluster_{name}"), help, value)?;
        }
        if let Some(backup) = status.backup() {
            let help = "The age of the running backup. Infinite while it can restore nothing.";
            let age = backup.lag.map_or(f64::INFINITY, |lag| lag.as_secs() as f64);
            self.gauge("cluster_backup_lag_seconds", help, age)?;
        }
        let site = status.configuration.site.as_deref().filter(|site| !site.is_primary());
        let is_ready = site.map(|site| site.is_standby() && site.exact_from.is_some());
        self.flag("cluster_standby", "Whether it is a seeded standby.", is_ready == Some(true))?;
        let help = "Whether it is a site that has stopped, or is being seeded.";
        self.flag("cluster_site_unready", help, is_ready == Some(false))?;
        self.snapshots(status)?;
        let up = status.nodes.iter().filter(|node| node.down_for.is_none());
        let lags = up.filter_map(|node| {
            Some((node.info.process.address.as_str(), health::lag(status, node)?.as_secs_f64()))
        });
        let help = "How far behind each storage server is.";
        self.gauges("cluster_storage_lag_seconds", help, "node", lags)
    }

    fn snapshots(&mut self, status: &Status) -> fmt::Result {
        let (readable, given_up): (Vec<_>, Vec<_>) =
            snapshots::shown(status).partition(|it| it.snapshot.ended.is_none());
        let help = "Snapshots that were ended in the last day, for want of disk.";
        self.gauge("cluster_snapshots_given_up", help, given_up.len() as u64)?;
        let labels = Vec::from_iter(readable.iter().map(|it| snapshots::label(&it.snapshot)));
        let each = labels.iter().map(String::as_str).zip(readable);
        let ages = each.clone().map(|(label, it)| (label, it.age.as_secs()));
        self.gauges("cluster_snapshot_age_seconds", "The age of each snapshot.", "snapshot", ages)?;
        let bytes = each.map(|(label, it)| (label, snapshots::disk_bytes(status, &it.snapshot)));
        let help = "The disk space that each snapshot holds, on all nodes.";
        self.gauges("cluster_snapshot_disk_bytes", help, "snapshot", bytes)
    }

    /// Writes a counter, whose name gains `_total`.
    fn counter(&mut self, name: &str, help: &str, value: f64) -> fmt::Result {
        let mut counter = self.0.encode_descriptor(name, help, None, MetricType::Counter)?;
        counter.encode_counter::<NoLabelSet, _, u64>(&value, None)
    }

    fn flag(&mut self, name: &str, help: &str, is_set: bool) -> fmt::Result {
        self.gauge(name, help, i64::from(is_set))
    }

    fn gauge(&mut self, name: &str, help: &str, value: impl EncodeGaugeValue) -> fmt::Result {
        self.0.encode_descriptor(name, help, None, MetricType::Gauge)?.encode_gauge(&value)
    }

    /// Writes one gauge for each value of `label`.
    fn gauges<'a>(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        mut values: impl Iterator<Item = (&'a str, impl EncodeGaugeValue)>,
    ) -> fmt::Result {
        let mut family = self.0.encode_descriptor(name, help, None, MetricType::Gauge)?;
        values.try_for_each(|(labelled, value)| {
            family.encode_family(&[(label, labelled)])?.encode_gauge(&value)
        })
    }
}

/// Each bound with the count of its own bucket alone. The encoder writes `f64::MAX` as infinity.
fn buckets(timings: &Timings) -> Vec<(f64, u64)> {
    let bounded = timings.cumulative.iter().map(|(bound, &count)| (bound.as_secs_f64(), count));
    let mut below = 0;
    let all = bounded.chain([(f64::MAX, timings.count)]);
    all.map(|(bound, count)| (bound, count - std::mem::replace(&mut below, count))).collect()
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::status::Distribution;

    use super::*;

    #[test]
    fn the_page_calls_no_cluster_available_before_the_controller_knows_its_shards() {
        for (distribution, line) in [(None, "0"), (Some(Distribution::default()), "1")] {
            let cluster = Some(Status { available: true, distribution, ..Status::default() });
            let (unready, generation, report, metrics, standby) = Default::default();
            let page = render(
                Observation { unready, generation, report, metrics, cluster, standby },
                None,
            );
            assert!(page.contains(&format!("\nledgerline_cluster_available {line}\n")), "{page}");
        }
    }
}
