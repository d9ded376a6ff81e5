//! Status for a person: the verdict first, then the evidence, then what to do.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::{self, Formatter},
    time::Duration,
};

use bytesize::ByteSize;
use ledgerline_protocol::{
    Address, KeyRange, key_after,
    limits::{COPIES, failures_survivable_max},
    shard_map::Replica,
    status::{
        BackupReport, Distribution, NodeStatus, Problem, Status,
        health::{locked_ranges, shared_hosts},
    },
};

use super::{
    has_bad_disk, has_damaged_log, is_excluded, is_healthy, is_lagging, is_nearly_full,
    is_rebuilding, is_starved, lag, machines_included, role_names, snapshots,
};
use crate::escape::Escaped;

/// In a cluster of more nodes than this, the table shows only the troubled and the busiest.
const ROWS_MAX: usize = 40;
const HOT_RANGES_MAX: usize = 3;
/// A range with fewer conflicts a second is not worth anyone's attention.
const HOT_CONFLICTS_MIN: u64 = 10;
const SATURATED: f32 = 0.9;

pub struct Report<'a>(pub &'a Status);

impl fmt::Display for Report<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        self.write(f, &self.next_steps())
    }
}

impl Report<'_> {
    /// Writes the report, with these next `steps`.
    pub fn write(&self, f: &mut Formatter<'_>, steps: &[String]) -> fmt::Result {
        writeln!(f, "{}\n", self.verdict())?;
        if self.0.available && self.0.waiting_for.is_none() {
            for (label, line) in self.facts() {
                writeln!(f, "  {label:<11} {line}")?;
            }
            writeln!(f)?;
        }
        self.write_nodes(f)?;
        if steps.is_empty() {
            return writeln!(f, "\nThere is nothing to do.");
        }
        writeln!(f, "\nWhat to do next:")?;
        steps.iter().try_for_each(|step| writeln!(f, "  - {step}"))
    }

    pub fn verdict(&self) -> String {
        if !self.0.available {
            let reason = self.0.waiting_for.as_deref().unwrap_or("a recovery");
            return format!("UNAVAILABLE, and waiting for {reason}");
        }
        if self.0.refuses_writes {
            return "UNAVAILABLE for writes, since disks are full. Reads and clears go on.".into();
        }
        if let Some(reason) = &self.0.waiting_for {
            return format!("Available, but DEGRADED, and waiting for {reason}");
        }
        let state = if is_healthy(self.0) { "Healthy" } else { "Available, but DEGRADED" };
        match self.0.failures_survivable {
            0 => format!("{state}. Losing any one machine may stop commits."),
            1 => format!("{state}. It can survive the loss of 1 more machine."),
            count => format!("{state}. It can survive the loss of {count} more machines."),
        }
    }

    fn facts(&self) -> Vec<(&'static str, String)> {
        if self.0.redacted_health.is_some() {
            return Vec::from_iter(self.0.limited_by.clone().map(|limit| ("Limited by", limit)));
        }
        let mut facts = vec![("Load", self.load()), ("Limited by", self.limit())];
        facts.extend(self.debt().map(|debt| ("Debt", debt)));
        facts.extend(super::confinement::describe(self.0).map(|line| ("Confined", line)));
        facts.extend(super::zones::describe(self.0).map(|zones| ("Zones", zones)));
        facts.extend(self.hot_ranges().into_iter().map(|(range, rate)| {
            ("Hot", format!("{}: {rate} conflicts/s", describe_range(range)))
        }));
        if let Some(map) = &self.0.distribution {
            let storage = self.up().filter_map(|node| node.report.storage.as_ref());
            let bytes = ByteSize(storage.map(|storage| storage.bytes).sum());
            let (shards, copies) = (map.shards, map.copies_min);
            let data = format!("{bytes} with copies; shards: {shards}; fewest copies: {copies}");
            let moving = match map.shards_moving {
                0 => "nothing".into(),
                n => format!("{n} of the shards, at {}/s", ByteSize(map.moved_bytes_per_second)),
            };
            facts.extend([("Data", data), ("Moving", moving)]);
        }
        facts.extend(self.0.backup().map(|backup| ("Backup", describe_backup(backup))));
        facts.extend(
            snapshots::shown(self.0).map(|it| ("Snapshot", snapshots::describe(self.0, it))),
        );
        let began = self.0.recoveries.last().filter(|last| last.generation == self.0.generation);
        let began = began.map_or(String::new(), |last| {
            let took = last.seal + last.copy_tail + last.swap;
            format!(", recovered in {took:.1?}: {}", last.reason)
        });
        facts.extend(super::releases::describe(self.0).map(|releases| ("Release", releases)));
        facts.push(("Generation", format!("{}{began}", self.0.generation)));
        facts
    }

    fn up(&self) -> impl Iterator<Item = &NodeStatus> + Clone {
        self.0.nodes.iter().filter(|node| node.down_for.is_none())
    }

    fn load(&self) -> String {
        let storage = self.up().filter_map(|node| node.report.storage.as_ref());
        let rates = self.up().map(|node| node.report.commit_rates);
        let commits: u64 = rates.clone().map(|one| one.committed_per_second).sum();
        let conflicts: u64 = rates.map(|one| one.conflicts_per_second).sum();
        format!(
            "{commits} commits/s, {conflicts} conflicts/s, {} reads/s, {}/s written with copies",
            storage.clone().map(|one| one.reads_per_second).sum::<u64>(),
            ByteSize(storage.map(|one| one.written_bytes_per_second).sum()),
        )
    }

    fn debt(&self) -> Option<String> {
        let debt = |node: &NodeStatus| node.report.storage.as_ref().map_or(0, |it| it.debt_bytes);
        let most = self.up().max_by_key(|node| debt(node)).filter(|node| debt(node) > 0)?;
        Some(format!(
            "{} of garbage is due to be collected, {} of it on {}",
            ByteSize(self.up().map(debt).fold(0, u64::saturating_add)),
            ByteSize(debt(most)),
            most.info.process.address,
        ))
    }

    fn saturated(&self) -> Option<&NodeStatus> {
        let busiest = self.up().max_by(|a, b| a.report.busy.total_cmp(&b.report.busy));
        busiest.filter(|node| node.report.busy >= SATURATED)
    }

    fn limit(&self) -> String {
        let processor = |node: &NodeStatus| {
            format!("the processor of {} ({})", node.info.process.address, roles(node))
        };
        let limit = self.0.limited_by.clone().or_else(|| self.saturated().map(processor));
        limit.unwrap_or_else(|| "nothing: there is room for more load".into())
    }

    fn hot_ranges(&self) -> Vec<&(KeyRange, u64)> {
        let resolvers = self.up().filter_map(|node| node.report.resolver.as_ref());
        let ranges = resolvers.flat_map(|resolver| &resolver.hot_ranges);
        let mut hot: Vec<_> = ranges.filter(|(_, rate)| *rate >= HOT_CONFLICTS_MIN).collect();
        hot.sort_by_key(|(_, rate)| std::cmp::Reverse(*rate));
        hot.truncate(HOT_RANGES_MAX);
        hot
    }

    fn write_nodes(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let mut nodes: Vec<_> = self.0.nodes.iter().collect();
        if nodes.len() > ROWS_MAX {
            let interest =
                |node: &NodeStatus| (self.state(node) != "up", (node.report.busy * 100.0) as u8);
            nodes.sort_by_cached_key(|node| std::cmp::Reverse(interest(node)));
            nodes.truncate(ROWS_MAX);
        }
        let heading = ["ADDRESS", "MACHINE", "STATE", "BUSY", "DATA", "LAG", "DISK FREE", "ROLES"];
        let mut rows = vec![heading.map(String::from).to_vec()];
        rows.extend(nodes.iter().map(|node| self.row(node)));
        let unheard = self.0.unheard.iter().take(ROWS_MAX);
        rows.extend(unheard.map(|address| {
            let known = self.0.missing.iter().find(|it| it.address == *address);
            let machine = known.map_or("?", |it| it.machine.as_str());
            [address.as_str(), machine, "unheard"].map(String::from).to_vec()
        }));
        write_table(f, &rows)?;
        match self.0.nodes.len() + self.0.unheard.len() + 1 - rows.len() {
            0 => Ok(()),
            more => writeln!(f, "  ... and {more} more, which --json lists"),
        }
    }

    fn row(&self, node: &NodeStatus) -> Vec<String> {
        let (process, report) = (&node.info.process, &node.report);
        let zone = node.info.zone.as_ref().map_or(String::new(), |zone| format!(" in {zone}"));
        let machine = format!("{}{zone}", process.machine);
        let mut row = vec![process.address.to_string(), machine, self.state(node)];
        if node.down_for.is_none() && self.0.redacted_health.is_some() {
            row.extend(["-"; 4].map(String::from).into_iter().chain([roles(node)]));
        } else if node.down_for.is_none() {
            row.extend([
                format!("{:.0}%", report.busy * 100.0),
                report.storage.as_ref().map_or("-".into(), |one| ByteSize(one.bytes).to_string()),
                lag(self.0, node).map_or("-".into(), |lag| format!("{} ms", lag.as_millis())),
                ByteSize(report.disk_free_bytes).to_string(),
                roles(node),
            ]);
        }
        row
    }

    fn state(&self, node: &NodeStatus) -> String {
        match node.down_for {
            _ if self.0.safe_to_remove.contains(&node.info.process.machine) => "drained".into(),
            Some(_) if node.problem == Some(Problem::Unreachable) => "UNREACHABLE".into(),
            Some(time) => {
                format!("DOWN {}", humantime::format_duration(Duration::from_secs(time.as_secs())))
            }
            None if node.report.disk_error.is_some() => "DISK ERROR".into(),
            None if node.problem == Some(Problem::HungDisk) => "DISK HANGS".into(),
            None if has_bad_disk(self.0, node) => "BAD DISK".into(),
            None if node.problem == Some(Problem::BrokenLinks) => "BROKEN LINK".into(),
            None if node.problem == Some(Problem::PacketLoss) => "PACKET LOSS".into(),
            None if node.problem == Some(Problem::Stalls) => "STARVED".into(),
            None if node.problem == Some(Problem::SlowLog) => "SLOW LOG".into(),
            None if node.problem == Some(Problem::NarrowLink) => "NARROW LINK".into(),
            None if is_nearly_full(self.0, node) => "NEARLY FULL".into(),
            None if is_rebuilding(node) => "REBUILDING".into(),
            None if is_excluded(self.0, node) => "draining".into(),
            None => "up".into(),
        }
    }

    pub fn next_steps(&self) -> Vec<String> {
        self.next_steps_beside(&[])
    }

    /// The nodes at `elsewhere` seem to be down, but run a history that is superseded or read out.
    pub fn next_steps_beside(&self, elsewhere: &[Address]) -> Vec<String> {
        if let Some(is_healthy) = self.0.redacted_health {
            let step = "Ask an operator: a tenant's certificate does not show what is wrong.";
            return Vec::from_iter((!is_healthy).then(|| step.into()));
        }
        let mut steps = Vec::from_iter(super::misdials::next_steps(self.0));
        steps.extend(self.steps_for_nodes(elsewhere));
        let unheard = self
            .0
            .unheard
            .iter()
            .filter(|at| self.0.waiting_for.is_none() && !elsewhere.contains(at));
        steps.extend(
            unheard.map(|at| format!("Start {at}, or give it up with `ledgerline exclude {at}`.")),
        );
        steps.truncate(ROWS_MAX);
        steps.extend(step_for_stopped_nodes(elsewhere));
        if !self.0.available || self.0.waiting_for.is_some() {
            // Only the cluster knows whether `init` or `declare-lost` would help, and it says so itself.
            steps.push(
                "Start the machines that are missing, or do as the cluster advises above.".into(),
            );
            // A copy that the cluster waits for may be in one of these.
            steps.extend(self.steps_for_idle_stores());
            return steps;
        }
        if self.0.distribution.as_ref().is_some_and(|map| (map.copies_min as usize) < COPIES) {
            steps.push("Some data has too few copies: stop no machine until it has three.".into());
        }
        steps.extend(self.0.distribution.iter().flat_map(|map| self.steps_for_want_of_room(map)));
        steps.extend(shared_hosts(self.0).into_iter().take(ROWS_MAX).map(|names| {
            format!(
                "{} share one kernel, and count as one machine. Once the cluster has enough other \
                 hosts, restart their nodes in turn with --machine and the name of their host.",
                Vec::from_iter(names.iter().map(|name| name.as_str())).join(", ")
            )
        }));
        if machines_included(self.0) < 5 {
            steps.push("Add machines: it takes five to keep committing after losing two.".into());
        }
        if is_starved(self.0) {
            steps.push(
                "Machines are starved of processor time, and transactions may not get through: \
                 check their CPU quotas, and what else runs there."
                    .into(),
            );
        }
        let draining = self.0.configuration.excluded.len() > self.0.safe_to_remove.len();
        steps.extend(super::old_hold(self.0).filter(|_| draining || self.is_margin_short()).map(
            |hold| {
                format!("Old logs are needed for {hold}, until it is moved, released or broken.")
            },
        ));
        if locked_ranges(self.0) > 0 {
            steps.push(
                "Applications can neither read nor write the keys of an unfinished restore or \
                 import: see `ledgerline restore status`."
                    .into(),
            );
        }
        steps.extend(snapshots::next_steps(self.0));
        steps.extend(super::zones::next_steps(self.0).take(ROWS_MAX));
        if steps.is_empty() && !is_healthy(self.0) {
            steps.push(
                "Stop no machine yet: `ledgerline status --wait` returns when it is safe.".into(),
            );
        }
        steps.extend(self.steps_for_idle_stores());
        steps.extend(super::releases::next_step(self.0).map(String::from));
        steps.extend(self.0.backup().and_then(backup_step));
        if !self.hot_ranges().is_empty() {
            steps.push("Use atomic operations on the hot keys, or spread them over more.".into());
        }
        if self.saturated().is_some() {
            steps.push("For more throughput, add nodes: each uses about one core.".into());
        }
        let drained = self.0.safe_to_remove.iter();
        let running = drained.filter(|&m| self.up().any(|node| node.info.process.machine == *m));
        steps.extend(running.map(|machine| format!("{machine} is drained, and safe to remove.")));
        steps
    }

    fn steps_for_idle_stores(&self) -> impl Iterator<Item = String> {
        let set_aside = self.up().filter_map(super::rows_set_aside).take(ROWS_MAX);
        set_aside.chain(self.up().filter_map(super::unknown_folders).take(ROWS_MAX))
    }

    fn steps_for_want_of_room(&self, map: &Distribution) -> Vec<String> {
        let irreplaceable = map.irreplaceable.iter().map(|Replica { address, machine, .. }| {
            let way_out = match self.up().any(|node| node.info.process.machine == *machine) {
                true => "Repair it, or add a machine.".into(),
                false => format!(
                    "Bring it back, or add a machine. If it is gone for good, `ledgerline \
                     declare-lost {machine}` frees the logs, and leaves its data with fewer than \
                     three copies."
                ),
            };
            format!(
                "No machine has room to replace {address}, so the logs keep all that it has missed, \
                 and commits will STOP when their disks are full. {way_out}"
            )
        });
        let fallback_servers = map.fallback_servers.iter().map(|Replica { address, .. }| {
            format!(
                "{address} is meant for the commit pipeline, but holds data until another machine can \
                 take it. If this lasts, add a machine for storage."
            )
        });
        irreplaceable.chain(fallback_servers).collect()
    }

    fn is_margin_short(&self) -> bool {
        self.0.failures_survivable < failures_survivable_max(machines_included(self.0))
    }

    fn remedy(&self, node: &NodeStatus, problem: Problem) -> String {
        let (address, machine) = (&node.info.process.address, &node.info.process.machine);
        match problem {
            Problem::Unreachable => {
                "check its firewall and MTU, and that --listen fits --address.".into()
            }
            Problem::BrokenLinks => {
                let own = node.report.links.broken.iter().map(|peer| peer.address.as_str());
                let misses_it = |it: &&NodeStatus| {
                    it.report.links.broken.iter().any(|peer| peer.machine == *machine)
                };
                let others = self.up().filter(misses_it).map(|it| it.info.process.address.as_str());
                let peers = Vec::from_iter(BTreeSet::from_iter(own.chain(others))).join(", ");
                format!("check the network between {address} and {peers}.")
            }
            Problem::PacketLoss => {
                format!("check the network card, cable and switch port of {machine}.")
            }
            Problem::Stalls => "check its CPU quota, and what else runs there.".into(),
            Problem::SlowLog => "check its disk, its network, and what else runs there.".into(),
            Problem::NarrowLink => "check the speed of its network, and what else uses it.".into(),
            Problem::HungDisk => "check or replace the disk.".into(),
        }
    }

    fn steps_for_nodes(&self, elsewhere: &[Address]) -> Vec<String> {
        let by_id: BTreeMap<_, _> =
            self.up().map(|node| (node.info.id, &node.info.process.address)).collect();
        let step = |node: &NodeStatus| {
            let (address, machine) = (&node.info.process.address, &node.info.process.machine);
            if let Some(problem) = node.problem {
                Some(format!("{address} {problem}: {}", self.remedy(node, problem)))
            } else if node.down_for.is_some() {
                Some(format!("Start {address}, or give it up with `ledgerline exclude {machine}`."))
            } else if let Some(twin) = by_id.get(&node.info.id).filter(|it| **it != address) {
                Some(format!(
                    "{address} and {twin} run on copies of one data folder, and count as one node: \
                     stop the one that was given the copy, empty its folder, and start it again. With \
                     several, wait for `ledgerline status --wait` after each."
                ))
            } else if let Some(error) = &node.report.disk_error {
                Some(format!("Free or repair the disk of {address}: {error}"))
            } else if has_bad_disk(self.0, node) {
                Some(format!("The disk of {address} fails, hangs or crawls: check or replace it."))
            } else if has_damaged_log(self.0, node) && self.is_margin_short() {
                Some(format!(
                    "The log on {address} lacks commits that are still kept, and counts as no copy \
                     of them. Unless it was away or erased, suspect its disk."
                ))
            } else if is_rebuilding(node) {
                Some(format!(
                    "{address} quarantined a damaged or outdated store, and is copying its shards \
                     afresh. Keep its disk until it has finished, and see that it has room."
                ))
            } else if is_lagging(self.0, node) && self.0.generation > 0 {
                Some(format!("{address} is behind. If it stays so, check its disk and processor."))
            } else {
                is_nearly_full(self.0, node).then(|| {
                    format!("The disk of {address} is nearly full: free some, or add nodes.")
                })
            }
        };
        let included = self.0.nodes.iter().filter(|node| !is_excluded(self.0, node));
        included
            .filter(|node| !elsewhere.contains(&node.info.process.address))
            .filter_map(step)
            .collect()
    }
}

fn step_for_stopped_nodes(nodes: &[Address]) -> Option<String> {
    (!nodes.is_empty()).then(|| {
        format!(
            "{} run, but in a history that this one has superseded, or that is being read out. They \
             keep their data: `ledgerline history list` shows how to read it or reuse them. To do \
             without them, use `ledgerline exclude`.",
            Vec::from_iter(nodes.iter().map(Address::as_str)).join(", ")
        )
    })
}

fn roles(node: &NodeStatus) -> String {
    role_names(node).join(" ")
}

fn backup_step(backup: &BackupReport) -> Option<String> {
    let advice = match (&backup.trouble, backup.lag) {
        (Some(trouble), _) => trouble,
        (None, Some(_)) => "it is not keeping up. `ledgerline backup status` says how far it is.",
        (None, None) => {
            "its first snapshot is not complete. A higher --snapshot-rate hastens that."
        }
    };
    backup.is_behind().then(|| format!("See to the backup: {advice}"))
}

fn describe_backup(backup: &BackupReport) -> String {
    let state = if backup.is_behind() { "BEHIND: " } else { "" };
    let age = backup.lag.map_or("nothing can be restored yet".into(), |lag| {
        format!("restorable to {:.1} s ago", lag.as_secs_f64())
    });
    let gaps = if backup.gaps > 0 { format!("; gaps: {}", backup.gaps) } else { String::new() };
    format!("{state}{age}{gaps}")
}

fn describe_range(range: &KeyRange) -> String {
    match range.end == key_after(&range.begin) {
        true => Escaped(&range.begin).to_string(),
        false => format!("{} to {}", Escaped(&range.begin), Escaped(&range.end)),
    }
}

fn write_table(f: &mut Formatter<'_>, rows: &[Vec<String>]) -> fmt::Result {
    let width = |column| rows.iter().filter_map(|row| row.get(column)).map(String::len).max();
    let widths: Vec<_> = (0..).map_while(width).collect();
    rows.iter().try_for_each(|row| {
        let cells = row.iter().zip(&widths).map(|(cell, width)| format!("  {cell:width$}"));
        writeln!(f, "{}", cells.collect::<String>().trim_end())
    })
}
