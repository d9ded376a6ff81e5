//! What clients have told of their transactions in the last minute, by tag.

use std::collections::BTreeMap;

use ledgerline_protocol::{metrics::NodeMetrics, tally::Tally};
use serde::Serialize;

pub const HEADINGS: [&str; 9] =
    ["TENANT", "TAG", "ATTEMPTS", "SLOW", "TOO OLD", "CONFLICTS", "TIMED OUT", "MEAN", "SPENT ON"];

/// Scripts depend on these names: add to them, but change none.
#[derive(Serialize)]
pub struct Row {
    tenant: Option<String>,
    tag: Option<String>,
    attempts: u64,
    slow: u64,
    too_old: u64,
    conflicts: u64,
    timed_out: u64,
    mean_seconds: f64,
    /// Of all those attempts, by step.
    seconds: BTreeMap<&'static str, f64>,
    /// The steps that matter, as text.
    spent_on: String,
}

/// Those in most trouble come first.
pub fn rows<'a>(nodes: impl IntoIterator<Item = &'a NodeMetrics>) -> Vec<Row> {
    let mut tallies = BTreeMap::<_, Tally>::new();
    for (name, told) in nodes.into_iter().flat_map(|node| &node.transactions) {
        tallies.entry((&name.tenant, name.tag)).or_default().add(&told.lately);
    }
    let at_work = tallies.into_iter().filter(|(_, tally)| tally.attempts > 0);
    let mut rows = Vec::from_iter(at_work.map(|((tenant, tag), tally)| {
        let Tally { attempts, slow, too_old, conflicts, timed_out, .. } = tally;
        let total: f64 = tally.steps().map(|(_, seconds)| seconds).sum();
        let mut shares = Vec::from_iter(tally.steps().map(|(step, it)| (100.0 * it / total, step)));
        shares.retain(|&(percent, _)| percent >= 5.0);
        shares.sort_by(|a, b| b.0.total_cmp(&a.0));
        let shares = shares.iter().map(|(percent, step)| format!("{step} {percent:.0}%"));
        Row {
            tenant: tenant.clone(),
            tag: tag.map(|tag| tag.to_string()),
            attempts,
            slow,
            too_old,
            conflicts,
            timed_out,
            mean_seconds: total / attempts as f64,
            seconds: tally.steps().collect(),
            spent_on: Vec::from_iter(shares).join(", "),
        }
    }));
    rows.sort_by_key(|it| std::cmp::Reverse((it.too_old, it.timed_out, it.slow, it.conflicts)));
    rows
}

impl Row {
    pub fn cells(&self) -> [String; 9] {
        [
            self.tenant.clone().unwrap_or("(none)".into()),
            self.tag.clone().unwrap_or("(none)".into()),
            self.attempts.to_string(),
            self.slow.to_string(),
            self.too_old.to_string(),
            self.conflicts.to_string(),
            self.timed_out.to_string(),
            format!("{:.1} ms", 1000.0 * self.mean_seconds),
            self.spent_on.clone(),
        ]
    }
}
