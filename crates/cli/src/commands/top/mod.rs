//! `ledgerline top`: who is using the cluster.

pub mod transactions;

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use ledgerline_client::admin;
use ledgerline_protocol::{
    metrics::{ClientName, NodeMetrics, Usage},
    tenants::Rights,
};
use serde::Serialize;
use serde_json::json;

use super::ClusterArgs;
use crate::{terminal::say, units};

#[derive(Args)]
pub struct Top {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// How long to measure
    #[arg(long, default_value = "2s", value_name = "TIME", value_parser = units::duration)]
    interval: Duration,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

/// The work of a tenant or of one client. Scripts depend on these names: add to them, but change none.
#[derive(Default, Serialize)]
pub struct Row {
    tenant: Option<String>,
    #[serde(skip_serializing_if = "String::is_empty")]
    host: String,
    /// The row is a part of the one without a tag.
    #[serde(skip_serializing_if = "Option::is_none")]
    tag: Option<String>,
    reads_per_second: f64,
    read_bytes_per_second: f64,
    commits_per_second: f64,
    written_bytes_per_second: f64,
    conflicts_per_second: f64,
    denials_per_second: f64,
    /// How many of its requests were being held back, on average.
    waiting: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    stored_bytes: Option<u64>,
}

impl Row {
    fn add(&mut self, usage: &Usage, interval: Duration) {
        let rate = |count: u64| count as f64 / interval.as_secs_f64();
        self.reads_per_second += rate(usage.reads);
        self.read_bytes_per_second += rate(usage.read_bytes);
        self.commits_per_second += rate(usage.committed());
        self.written_bytes_per_second += rate(usage.written_bytes);
        self.conflicts_per_second += rate(usage.conflicts);
        self.denials_per_second += rate(usage.denials);
        self.waiting += rate(usage.waited_micros) / 1e6;
    }

    fn cells(&self) -> [String; 11] {
        let (count, bytes) =
            (|it: f64| format!("{it:.0}"), |it: f64| ByteSize(it as u64).to_string());
        [
            self.tenant.clone().unwrap_or("(none)".into()),
            if self.host.is_empty() { "all".into() } else { self.host.clone() },
            self.tag.clone().unwrap_or_default(),
            count(self.reads_per_second),
            bytes(self.read_bytes_per_second),
            count(self.commits_per_second),
            bytes(self.written_bytes_per_second),
            count(self.conflicts_per_second),
            count(self.denials_per_second),
            format!("{:.1}", self.waiting),
            self.stored_bytes.map(|it| ByteSize(it).to_string()).unwrap_or_default(),
        ]
    }
}

/// Adds up the nodes' totals over an interval, for each name that `group` gives. The busiest come first.
pub fn rows<'a>(
    nodes: impl IntoIterator<Item = &'a NodeMetrics>,
    group: impl Fn(&ClientName) -> ClientName,
) -> Vec<Row> {
    let mut rows = BTreeMap::<_, Row>::new();
    for node in nodes {
        for (name, usage) in node.clients.iter().filter(|(_, it)| **it != Usage::default()) {
            rows.entry(group(name)).or_default().add(usage, node.elapsed);
        }
    }
    let named = rows.into_iter().map(|(ClientName { tenant, host, tag }, row)| Row {
        tenant,
        host,
        tag: tag.map(|tag| tag.to_string()),
        ..row
    });
    let mut rows = Vec::from_iter(named);
    rows.sort_by_key(|it| Reverse((it.read_bytes_per_second + it.written_bytes_per_second) as u64));
    rows
}

/// As [`rows`], for each tenant that is at work or has a size.
pub fn tenant_rows<'a>(
    nodes: impl IntoIterator<Item = &'a NodeMetrics>,
    mut sizes: BTreeMap<String, u64>,
) -> Vec<Row> {
    let mut rows = rows(nodes, |it| ClientName { host: String::new(), ..it.clone() });
    for row in rows.iter_mut().filter(|row| row.tag.is_none()) {
        row.stored_bytes = row.tenant.as_ref().and_then(|name| sizes.remove(name));
    }
    let idle =
        |(name, bytes)| Row { tenant: Some(name), stored_bytes: Some(bytes), ..Row::default() };
    rows.extend(sizes.into_iter().map(idle));
    rows
}

impl Top {
    pub async fn run(self) -> Result<()> {
        let cluster = self.cluster.connect()?;
        let (status, database) = (cluster.status().await?, &cluster.database);
        let table = if status.available { database.tenants().await? } else { BTreeMap::new() };
        let before = admin::metrics(database.rpc(), &status).await;
        tokio::time::sleep(self.interval).await;
        let after = admin::metrics(database.rpc(), &status).await;
        let nodes =
            Vec::from_iter(after.iter().filter_map(|(node, it)| it.since(before.get(node)?)));
        ensure!(!nodes.is_empty(), "no node gave its metrics: see `ledgerline status`");

        let clients = rows(&nodes, ClientName::clone);
        let mut sizes = BTreeMap::new();
        for (name, tenant) in table {
            let bytes = database.stored_bytes(&Rights::new(&name, &tenant)).await?;
            sizes.insert(name, bytes);
        }
        let tenants = tenant_rows(&nodes, sizes);
        let transactions = transactions::rows(&nodes);
        if self.json {
            let all = json!({"tenants": tenants, "clients": clients, "transactions": transactions});
            return Ok(say!("{all:#}")?);
        }
        let headings = [
            "TENANT",
            "HOST",
            "TAG",
            "READS/S",
            "READ/S",
            "COMMITS/S",
            "WRITTEN/S",
            "CONFLICTS/S",
            "DENIED/S",
            "WAITING",
            "STORED",
        ];
        say_table(headings, tenants.iter().chain(&clients).map(Row::cells))?;
        if !transactions.is_empty() {
            say!("\nTransactions that have a tag or were slow, in the last minute:")?;
            say_table(transactions::HEADINGS, transactions.iter().map(transactions::Row::cells))?;
        }
        Ok(())
    }
}

fn say_table<const COLUMNS: usize>(
    headings: [&str; COLUMNS],
    cells: impl Iterator<Item = [String; COLUMNS]>,
) -> Result<()> {
    let lines = Vec::from_iter([headings.map(String::from)].into_iter().chain(cells));
    let widths: [_; COLUMNS] =
        std::array::from_fn(|at| lines.iter().map(|it| it[at].len()).max().unwrap_or(0));
    for line in &lines {
        let padded = line.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}"));
        say!("{}", Vec::from_iter(padded).join("  ").trim_end())?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{
        Address, BootId, Machine, NodeId, Process,
        status::{NodeInfo, NodeReport, NodeStatus, ResolverReport, Status},
    };

    use super::*;
    use crate::commands::status::Report;

    #[test]
    fn a_conflict_is_not_shown_as_a_commit() {
        let mut row = Row::default();
        row.add(
            &Usage { commits: 170, conflicts: 154, ..Usage::default() },
            Duration::from_secs(1),
        );
        assert_eq!((row.commits_per_second, row.conflicts_per_second), (16.0, 154.0));

        let process =
            Process { address: Address::new("a:1"), machine: Machine::new("a"), boot: BootId(1) };
        let (class, zone, release) = Default::default();
        let info = NodeInfo { id: NodeId(1), process, class, zone, release };
        let rates = ResolverReport {
            transactions_per_second: 170,
            conflicts_per_second: 154,
            ..Default::default()
        };
        let mut report = NodeReport { resolver: Some(rates), ..NodeReport::default() };
        report.commit_rates.committed_per_second = 16;
        report.commit_rates.conflicts_per_second = 154;
        let node = NodeStatus { info, down_for: None, problem: None, roles: Vec::new(), report };
        let text =
            Report(&Status { available: true, nodes: vec![node], ..Status::default() }).to_string();
        assert!(text.contains(" 16 commits/s, 154 conflicts/s"), "{text}");
    }
}
