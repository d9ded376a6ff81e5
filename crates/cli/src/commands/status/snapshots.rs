//! Snapshots as `status`, `snapshot list`, the metrics and the console show them.

use std::time::Duration;

use bytesize::ByteSize;
use ledgerline_protocol::{
    KeyRange,
    snapshots::{ListedSnapshot, Snapshot},
    status::Status,
};
use serde_json::{Value, json};

use crate::escape::Escaped;

/// Those that can be read, and those that a node has given up in the last day.
pub fn shown(status: &Status) -> impl Iterator<Item = &ListedSnapshot> + Clone {
    let all = status.distribution.iter().flat_map(|map| &map.snapshots);
    all.filter(|it| {
        it.snapshot.ended.as_ref().is_none_or(|why| why.starts_with(Snapshot::GIVEN_UP))
    })
}

/// Its name, or else its version.
pub fn label(snapshot: &Snapshot) -> String {
    snapshot.name.clone().unwrap_or_else(|| snapshot.id.version.0.to_string())
}

/// On all nodes. Space that several snapshots hold counts for each.
pub fn disk_bytes(status: &Status, snapshot: &Snapshot) -> u64 {
    status.keepers_of(snapshot.id).map(|(_, bytes)| bytes).sum()
}

/// How many nodes have a part of it, and how many of those are down.
fn nodes(status: &Status, snapshot: &Snapshot) -> (usize, usize) {
    let down = status.keepers_of(snapshot.id).filter(|(node, _)| node.down_for.is_some());
    (status.keepers_of(snapshot.id).count(), down.count())
}

/// A tenant's status has neither the nodes' reports nor the distributor's.
fn are_copies_known(status: &Status, snapshot: &Snapshot) -> bool {
    status.distribution.is_some() || status.keepers_of(snapshot.id).next().is_some()
}

pub fn describe(
    status: &Status,
    ListedSnapshot { snapshot, age, expires_in }: &ListedSnapshot,
) -> String {
    let [age, left] =
        [age, expires_in].map(|it| humantime::format_duration(Duration::from_secs(it.as_secs())));
    let keys = if snapshot.range == KeyRange::ALL {
        String::new()
    } else {
        format!(" of {}", snapshot.range)
    };
    let name = snapshot.name.as_deref().unwrap_or("(unnamed)");
    let start = format!("{name}: version {}{keys}, {age} old", snapshot.id.version.0);
    if let Some(why) = &snapshot.ended {
        return format!("{start}, {why}");
    }
    let ((nodes, down), bytes) = (nodes(status, snapshot), ByteSize(disk_bytes(status, snapshot)));
    let down = if down > 0 { format!(" ({down} DOWN)") } else { String::new() };
    let end = if snapshot.name.is_some() {
        format!("expires in {left}")
    } else {
        "kept while it is read".into()
    };
    if !are_copies_known(status, snapshot) {
        return format!("{start}, {end}");
    }
    format!("{start}, holds {bytes} on {nodes} nodes{down}, {end}")
}

/// A sentence for each snapshot that has too few copies.
pub fn next_steps(status: &Status) -> impl Iterator<Item = String> {
    shown(status).filter_map(|ListedSnapshot { snapshot, .. }| {
        Some(format!(
            "Snapshot {} has only {} of 3 copies of some keys, and lost ones are not made up. Start \
             the nodes that are down, or else finish reading it, and delete it.",
            label(snapshot),
            copies_if_short(status, snapshot)?
        ))
    })
}

fn copies_if_short(status: &Status, snapshot: &Snapshot) -> Option<u32> {
    status.short_snapshots.iter().find(|it| it.0 == snapshot.id).map(|it| it.1)
}

/// Scripts depend on these names: add to them, but change none.
pub fn json(
    status: &Status,
    ListedSnapshot { snapshot, age, expires_in }: &ListedSnapshot,
) -> Value {
    let (nodes, nodes_down) = nodes(status, snapshot);
    let is_known = are_copies_known(status, snapshot);
    json!({
        "name": snapshot.name,
        "version": snapshot.id.version,
        "begin": Escaped(&snapshot.range.begin).unquoted(),
        "end": Escaped(&snapshot.range.end).unquoted(),
        "age_seconds": age.as_secs_f64(),
        "expires_in_seconds": snapshot.ended.is_none().then_some(expires_in.as_secs_f64()),
        "ended": snapshot.ended,
        "disk_bytes": is_known.then(|| disk_bytes(status, snapshot)),
        "nodes": is_known.then_some(nodes),
        "nodes_down": is_known.then_some(nodes_down),
        "lacks_copies": is_known.then(|| copies_if_short(status, snapshot).is_some()),
    })
}
