//! The JSON that the page shows. Only the page reads it, so unlike `status --json` it may change.

use std::{cmp::Reverse, collections::BTreeMap};

use bytes::Bytes;
use foundationdb_tuple::{Element, pack, unpack};
use ledgerline_protocol::{
    KeyRange, key_after,
    metrics::{HotPrefix, Timings},
    status::Status,
};
use ledgerline_server::COMMIT_STEPS;
use serde_json::{Value, json};

use super::sampler::{Metrics, Samples, unix_time};
use crate::{
    commands::{
        status::{self, Report},
        top,
    },
    escape::Escaped,
};

const RANGES_MAX: usize = 6;
const CLIENTS_MAX: usize = 20;
/// The most of a key that is shown as a tuple. The rest is shown as bytes.
const TUPLE_BYTES_MAX: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Keys {
    Shown,
    Hidden,
}

impl Keys {
    fn show(self, key: &[u8]) -> Option<String> {
        (self == Self::Shown).then(|| as_tuple(key).unwrap_or_else(|| Escaped(key).to_string()))
    }
}

/// Layers pack their keys as tuples, which are far easier to read unpacked. A prefix may end within
/// an element, whose bytes then follow the bracket.
fn as_tuple(key: &[u8]) -> Option<String> {
    let (elements, rest) = (1..=key.len().min(TUPLE_BYTES_MAX)).rev().find_map(|length| {
        let elements: Vec<Element<'_>> = unpack(&key[..length]).ok()?;
        // Printable bytes can pass for booleans and the like, but no layer begins with those.
        (!key[0].is_ascii_graphic()).then_some((elements, &key[length..]))
    })?;
    let describe = |element: &Element<'_>| match element {
        Element::String(text) => format!("\"{}\"", text.as_bytes().escape_ascii()),
        Element::Bytes(bytes) => format!("b\"{}\"", bytes.escape_ascii()),
        Element::Int(number) => number.to_string(),
        Element::BigInt(number) => number.to_string(),
        other => pack(&(other,)).escape_ascii().to_string(),
    };
    let elements = Vec::from_iter(elements.iter().map(describe));
    Some(format!("({}){}", elements.join(", "), rest.escape_ascii()))
}

/// The page's state as text. It is made once for each sample, however many ask for it.
pub struct Rendered {
    /// All but the plots' points, which come last.
    head: Bytes,
    points: Bytes,
    /// The time of each point, and where it begins.
    starts: Vec<(f64, usize)>,
}

impl Rendered {
    const END: &str = "]}";

    pub fn new(samples: &Samples, keys: Keys) -> Self {
        let mut head = json(samples, keys).to_string();
        assert_eq!(head.pop(), Some('}'), "the state is an object");
        let (mut points, mut starts) = (String::new(), Vec::new());
        for point in &samples.points {
            points += if points.is_empty() { "" } else { "," };
            starts.push((point.time, points.len()));
            points += &json!(point).to_string();
        }
        let (head, points) = (head + r#","points":["#, points + Self::END);
        Self { head: head.into(), points: points.into(), starts }
    }

    pub fn is_of(&self, samples: &Samples) -> bool {
        self.starts.last().map(|&(time, _)| time) == samples.points.back().map(|point| point.time)
    }

    /// Its two parts, with the points that are later than `time`.
    pub fn after(&self, time: f64) -> (Bytes, Bytes) {
        let first = self.starts.iter().find(|(point, _)| *point > time);
        let start = first.map_or(self.points.len() - Self::END.len(), |&(_, start)| start);
        (self.head.clone(), self.points.slice(start..))
    }
}

fn json(samples: &Samples, keys: Keys) -> Value {
    let recoveries = samples.recoveries.values().rev().map(|(recovery, time)| {
        let mut recovery = status::json::recovery(recovery);
        recovery["time"] = json!(time);
        recovery
    });
    let mut state = json!({
        "time": unix_time(),
        "keys_shown": keys == Keys::Shown,
        "recoveries": Value::from_iter(recoveries),
    });
    match &samples.status {
        Some(Ok(status)) => state["cluster"] = cluster(samples, status, keys),
        Some(Err(error)) => state["error"] = json!(error),
        None => {}
    }
    state
}

fn cluster(samples: &Samples, status: &Status, keys: Keys) -> Value {
    let without_keys = (keys == Keys::Hidden).then(|| status.clone().without_keys());
    let (status, recent) = (without_keys.as_ref().unwrap_or(status), samples.recent());
    let mut cluster = status::json::status(status);
    for node in cluster["nodes"].as_array_mut().into_iter().flatten() {
        annotate(node, samples, &recent);
        let is_drained = status.safe_to_remove.iter().any(|it| json!(it) == node["machine"]);
        node["drained"] = json!(is_drained);
    }
    cluster["verdict"] = json!(Report(status).verdict());
    cluster["next_steps"] = json!(Report(status).next_steps());
    cluster["commit"] = commit(&recent);
    cluster["hot_prefixes"] = hot_prefixes(&recent, keys);
    let sizes = recent.values().flat_map(|node| node.stored_bytes.clone()).collect();
    let tenants = top::tenant_rows(recent.values(), sizes);
    cluster["tenants"] = json!(tenants[..tenants.len().min(CLIENTS_MAX)]);
    let clients = top::rows(recent.values(), Clone::clone);
    cluster["clients"] = json!(clients[..clients.len().min(CLIENTS_MAX)]);
    let transactions = top::transactions::rows(recent.values());
    cluster["transactions"] = json!(transactions[..transactions.len().min(CLIENTS_MAX)]);
    cluster["conflicts"] = conflicts(status, keys);
    cluster
}

/// Adds what the status does not tell of a node.
fn annotate(node: &mut Value, samples: &Samples, recent: &Metrics) {
    let Some(address) = node["address"].as_str().map(ledgerline_protocol::Address::new) else {
        return;
    };
    if let Some(metrics) = recent.get(&address) {
        node["resident_bytes"] = json!(metrics.resident_bytes);
    }
    // An unheard node has only an address, unless this console saw it before it went.
    if let Some((seen, when)) =
        samples.last_seen.get(&address).filter(|_| node["machine"].is_null())
    {
        node["machine"] = json!(seen.info.process.machine);
        node["zone"] = json!(seen.info.zone);
        node["down_seconds"] = json!(when.elapsed().as_secs_f64());
    }
}

/// The mean time of a commit, and of each of its steps.
fn commit(recent: &Metrics) -> Value {
    let mean = |stage| Timings::of_all(recent.values(), stage).mean().map(|it| it.as_secs_f64());
    let steps = COMMIT_STEPS
        .map(|(stage, what)| json!({"name": stage, "what": what, "seconds": mean(stage)}));
    json!({
        "is_measured": !recent.is_empty(),
        "seconds": mean("commit"),
        "steps": steps,
        "log_sync_seconds": mean("log_sync"),
    })
}

fn hot_prefixes(recent: &Metrics, keys: Keys) -> Value {
    let mut all = BTreeMap::new();
    for hot in recent.values().flat_map(|node| &node.hot_prefixes) {
        all.entry(&hot.prefix)
            .and_modify(|it: &mut HotPrefix| it.add_replica(hot))
            .or_insert(hot.clone());
    }
    let mut all = Vec::from_iter(all.into_values());
    all.sort_by_key(|hot| Reverse(hot.reads_per_second + hot.writes_per_second));
    let rows = all.iter().take(RANGES_MAX).map(|hot| {
        json!({
            "key": keys.show(&hot.prefix),
            "is_prefix": !hot.is_one_key,
            "reads_per_second": hot.reads_per_second,
            "writes_per_second": hot.writes_per_second,
        })
    });
    rows.collect()
}

fn conflicts(status: &Status, keys: Keys) -> Value {
    let up = status.nodes.iter().filter(|node| node.down_for.is_none());
    let resolvers = up.filter_map(|node| node.report.resolver.as_ref());
    let mut all = Vec::from_iter(resolvers.flat_map(|resolver| &resolver.hot_ranges));
    all.sort_by_key(|(_, rate)| Reverse(*rate));
    let rows = all.into_iter().take(RANGES_MAX).map(|(KeyRange { begin, end }, rate)| {
        let end = keys.show(end).filter(|_| *end != key_after(begin));
        json!({"key": keys.show(begin), "end": end, "conflicts_per_second": rate})
    });
    rows.collect()
}

#[test]
fn keys_are_shown_as_tuples_where_they_are_such() {
    let check = |key: &[u8], shown: &str| assert_eq!(Keys::Shown.show(key).unwrap(), shown);
    check(&pack(&("us\ners", -7, u64::MAX)), r#"("us\ners", -7, 18446744073709551615)"#);
    check(&pack(&("users", 1000))[..9], r#"("users")\x16\x03"#);
    check(b"'plain\xfe", r"'plain\xfe");
    check(b"", "\"\"");
}
