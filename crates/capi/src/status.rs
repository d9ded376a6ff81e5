//! `\xff\xff/status/json`, in FoundationDB's schema, for its exporters and health checks.
//!
//! Every field that is present is measured. One for which Ledgerline has no counterpart is left
//! out, as FoundationDB itself leaves out what it could not learn.

use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime},
};

use futures::{future::join_all, join};
use ledgerline_client::{Database, Options, Priority, admin};
use ledgerline_protocol::{
    Address, Version,
    limits::{COPIES, VERSIONS_PER_SECOND},
    messages::control::GetMetrics,
    metrics::{NodeMetrics, Timings},
    status::{NodeClass, NodeStatus, Role, Status, StorageReport, health},
};
use ledgerline_rpc::RpcError;
use serde_json::{Map, Value, json};

use crate::connection::Connection;

/// Rates are measured over this long.
const SAMPLE: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// What is shown as the limit on transactions a second while there is none.
const NO_LIMIT: f64 = 1e9;

/// All that was learned of the cluster.
struct Survey {
    status: Status,
    totals: BTreeMap<Address, NodeMetrics>,
    /// Each node's metrics over the last [`SAMPLE`].
    recent: BTreeMap<Address, NodeMetrics>,
    latency_probe: Value,
}

pub async fn json(connection: &Connection) -> Value {
    let client = &connection.client;
    let status = admin::settled_status(client.rpc(), &connection.cluster_file()).await;
    let (coordinators, survey) = join!(coordinators(connection), async {
        Ok::<_, admin::AdminError>(Survey::take(client, status?).await)
    });
    let status = survey.as_ref().ok().map(|survey| &survey.status);
    let messages = survey.as_ref().err().map(|error| message("no_cluster_controller", error));
    let mut document = json!({
        "client": {
            "cluster_file": { "path": connection.path.as_deref().and_then(|path| path.to_str()), "up_to_date": status.is_some() },
            "coordinators": coordinators,
            "database_status": {
                "available": status.is_some_and(Status::is_fully_available),
                "healthy": status.is_some_and(health::is_healthy),
            },
            "messages": Vec::from_iter(messages),
            "timestamp": unix_seconds(),
        },
        "cluster": survey.as_ref().map_or(json!({ "database_available": false }), |survey| {
            survey.cluster(connection)
        }),
    });
    drop_nulls(&mut document);
    document
}

/// The coordinators, and whether this client reaches them.
async fn coordinators(connection: &Connection) -> Value {
    let (rpc, view) = (connection.client.rpc(), connection.client.view().get());
    let known = view.map(|view| view.cluster_state.coordinators.addresses().cloned().collect());
    let addresses: Vec<Address> = known.unwrap_or_else(|| connection.client.seeds());
    let reach = |address| rpc.runtime().timeout(PROBE_TIMEOUT, rpc.call(address, &GetMetrics));
    let answers = join_all(addresses.iter().map(reach)).await;
    // A tenant is denied the metrics, which takes a node that answers.
    let reachable =
        answers.iter().map(|answer| matches!(answer, Ok(Ok(_) | Err(RpcError::Denied(_)))));
    let each = addresses.iter().zip(reachable.clone());
    json!({
        "coordinators": Value::from_iter(each.map(|(at, is)| json!({ "address": at, "reachable": is }))),
        "quorum_reachable": reachable.filter(|&is| is).count() > addresses.len() / 2,
    })
}

impl Survey {
    async fn take(client: &Database, status: Status) -> Self {
        let before = admin::metrics(client.rpc(), &status).await;
        let probe =
            async { if status.available { latency_probe(client).await } else { json!({}) } };
        let (latency_probe, ()) = join!(probe, client.runtime().sleep(SAMPLE));
        let totals = admin::metrics(client.rpc(), &status).await;
        let recent = totals
            .iter()
            .filter_map(|(address, now)| Some((address.clone(), now.since(before.get(address)?)?)));
        Self { recent: recent.collect(), status, totals, latency_probe }
    }

    fn cluster(&self, connection: &Connection) -> Value {
        let status = &self.status;
        let count = |role| self.up().filter(|node| node.roles.contains(&role)).count();
        let excluded = status
            .configuration
            .excluded
            .iter()
            .map(|m| json!({ "locality": format!("locality_machineid:{m}") }));
        let mut latency_probe = self.latency_probe.clone();
        // A trial commit could make an application's transaction conflict, so real ones are timed.
        let commit = Timings::of_all(self.recent.values(), "commit").mean();
        latency_probe["commit_seconds"] = json!(commit.map(|time| time.as_secs_f64()));
        let waiting = status.waiting_for.iter().map(|what| format!("Waiting for {what}"));
        let mut cluster = json!({
            "cluster_controller_timestamp": unix_seconds(),
            "configuration": {
                "redundancy_mode": "triple",
                "usable_regions": 1,
                "coordinators_count": count(Role::Coordinator),
                "commit_proxies": count(Role::Proxy),
                "grv_proxies": count(Role::Proxy),
                "resolvers": count(Role::Resolver),
                "logs": count(Role::Log),
                "excluded_servers": Value::from_iter(excluded),
            },
            "connection_string": connection.connection_string(),
            "data": self.data(),
            "database_available": status.is_fully_available(),
            "database_lock_state": { "locked": false },
            "datacenter_lag": lag(Version(0), Version(0)),
            "degraded_processes": self.up().filter(|node| is_degraded(node)).count(),
            "fault_tolerance": {
                "max_zone_failures_without_losing_availability": status.failures_survivable,
                "max_zone_failures_without_losing_data": status.failures_survivable,
            },
            "full_replication": self.copies_min() == Some(COPIES as u32),
            "generation": status.generation,
            "latency_probe": latency_probe,
            "layers": { "_valid": true },
            "messages": Value::from_iter(waiting.clone().map(|it| message("unavailable", it))),
            "processes": Map::from_iter(self.up().map(|n| (n.info.id.to_string(), self.process(n)))),
            "qos": self.qos(),
            "recovery_state": {
                "name": if status.available { "fully_recovered" } else { "reading_coordinated_state" },
                "description": waiting.clone().next().unwrap_or("Recovery complete.".into()),
                "active_generations": connection.client.view().get().map(|view| view.cluster_state.log_sets().count()),
            },
            "workload": self.workload(),
        });
        // A tenant gets neither metrics nor the nodes' reports, and zeros would be false.
        if self.totals.is_empty() {
            for unknown in
                ["data", "degraded_processes", "full_replication", "processes", "qos", "workload"]
            {
                cluster[unknown] = Value::Null;
            }
        }
        cluster
    }

    fn data(&self) -> Value {
        let map = self.status.distribution.as_ref();
        let is_moving = map.is_some_and(|map| map.shards_moving > 0);
        let state = match self.copies_min().map(|copies| copies as usize) {
            None => "initializing",
            Some(0) => "missing_data",
            Some(1..COPIES) => "healing",
            Some(_) if is_moving => "healthy_rebalancing",
            Some(_) => "healthy",
        };
        let least_free = |role| {
            let hosts = self.up().filter(|node| node.roles.contains(&role));
            hosts
                .map(|node| {
                    node.report.disk_free_bytes.saturating_sub(self.status.disk_reserve_bytes)
                })
                .min()
        };
        let bytes = self.storage().map(|storage| storage.bytes).sum::<u64>() / COPIES as u64;
        let shard_bytes = map.and_then(|map| bytes.checked_div(map.shards));
        json!({
            "state": {
                "name": state,
                "healthy": state.starts_with("healthy"),
                "min_replicas_remaining": self.copies_min(),
            },
            "average_partition_size_bytes": shard_bytes,
            "least_operating_space_bytes_log_server": least_free(Role::Log),
            "least_operating_space_bytes_storage_server": least_free(Role::Storage),
            "partitions_count": map.map(|map| map.shards),
            "total_kv_size_bytes": map.map(|_| bytes),
        })
    }

    fn qos(&self) -> Value {
        let worst = |behind: fn(&StorageReport) -> Version| {
            let reports = self.up().filter_map(|node| Some((node, serving(node)?)));
            let ends = reports.map(|(node, it)| (node.report.watermark.version, behind(it)));
            ends.max_by_key(|(newest, own)| newest.since(*own))
                .map(|(newest, own)| lag(newest, own))
        };
        let limited_by = &self.status.limited_by;
        let released = self.rate("transactions_started");
        let batch_released = self.rate("transactions_started_batch");
        let limit = |released| if limited_by.is_some() { released } else { NO_LIMIT };
        let reason = match limited_by {
            Some(why) => json!({ "name": "throttled", "description": why, "reason_id": -1 }),
            None => {
                json!({ "name": "workload", "description": "Nothing is held back.", "reason_id": 0 })
            }
        };
        // FoundationDB's queues are what a server holds in memory.
        let longest = |queue| self.totals.values().filter_map(|node| node.queues.get(queue)).max();
        let storage_queue = longest("storage_window_bytes").unwrap_or(&0);
        json!({
            "performance_limited_by": reason,
            "batch_performance_limited_by": reason,
            "released_transactions_per_second": released,
            "batch_released_transactions_per_second": batch_released,
            "transactions_per_second_limit": limit(released),
            "batch_transactions_per_second_limit": limit(batch_released),
            "worst_queue_bytes_log_server": longest("log_cached_bytes").unwrap_or(&0),
            "worst_queue_bytes_storage_server": storage_queue,
            "limiting_queue_bytes_storage_server": storage_queue,
            "worst_data_lag_storage_server": worst(|storage| storage.applied.version),
            "worst_durability_lag_storage_server": worst(|storage| storage.durable.version),
        })
    }

    fn workload(&self) -> Value {
        let meter = |name| {
            let counter: u64 = self.totals.values().map(|node| node.counter(name)).sum();
            json!({ "counter": counter, "hz": self.rate(name) })
        };
        json!({
            "bytes": { "written": meter("committed_bytes") },
            "operations": { "read_requests": meter("reads"), "reads": meter("reads") },
            "transactions": {
                "started": meter("transactions_started"),
                "started_batch_priority": meter("transactions_started_batch"),
                "committed": meter("commits_committed"),
                "conflicted": meter("commits_conflict"),
                "rejected_for_queued_too_long": meter("commits_refused"),
            },
        })
    }

    fn process(&self, node: &NodeStatus) -> Value {
        let (process, report) = (&node.info.process, &node.report);
        let zone = node.info.zone.as_ref().map_or(process.machine.to_string(), |it| it.to_string());
        let totals = self.totals.get(&process.address);
        let recent = self.recent.get(&process.address);
        let roles = node
            .roles
            .iter()
            .flat_map(|&role| role_names(role).iter().map(move |name| (role, name)));
        let roles = roles.map(|(role, name)| {
            let storage = serving(node).filter(|_| role == Role::Storage);
            let newest = report.watermark.version;
            json!({
                "role": name,
                "id": node.info.id.to_string(),
                "kvstore_free_bytes": matches!(role, Role::Storage | Role::Log).then_some(report.disk_free_bytes),
                "stored_bytes": storage.map(|storage| storage.bytes),
                "data_version": storage.map(|storage| storage.applied.version),
                "durable_version": storage.map(|storage| storage.durable.version),
                "data_lag": storage.map(|storage| lag(newest, storage.applied.version)),
                "durability_lag": storage.map(|storage| lag(newest, storage.durable.version)),
            })
        });
        json!({
            "address": process.address,
            "class_type": match node.info.class {
                NodeClass::Any => "unset",
                NodeClass::Storage => "storage",
                NodeClass::Pipeline => "transaction",
            },
            "cpu": recent.map(|recent| json!({ "usage_cores": recent.cores_used() })),
            "degraded": is_degraded(node),
            "excluded": health::is_excluded(&self.status, node),
            "fault_domain": zone,
            "locality": { "machineid": process.machine, "processid": node.info.id.to_string(), "zoneid": zone },
            "machine_id": process.machine,
            "memory": totals.map(|it| json!({ "rss_bytes": it.resident_bytes, "used_bytes": it.resident_bytes })),
            "messages": Value::from_iter(report.disk_error.iter().map(|why| message("io_error", why))),
            "roles": Value::from_iter(roles),
            "run_loop_busy": report.busy,
            "uptime_seconds": totals.map(|totals| totals.elapsed.as_secs_f64()),
        })
    }

    /// FoundationDB lists no process that is down.
    fn up(&self) -> impl Iterator<Item = &NodeStatus> {
        self.status.nodes.iter().filter(|node| node.down_for.is_none())
    }

    fn storage(&self) -> impl Iterator<Item = &StorageReport> {
        self.status.nodes.iter().filter_map(serving)
    }

    fn copies_min(&self) -> Option<u32> {
        self.status.distribution.as_ref().map(|map| map.copies_min)
    }

    fn rate(&self, counter: &str) -> f64 {
        self.recent.values().map(|node| node.rate(counter)).fold(0.0, |sum, rate| sum + rate)
    }
}

/// Times a read version at each priority, and a read. What does not answer in time is left out.
async fn latency_probe(client: &Database) -> Value {
    let probe = async |priority| {
        let options = Options { priority, timeout: Some(PROBE_TIMEOUT), ..Options::default() };
        let (tx, runtime) = (client.with_options(options).begin(), client.runtime());
        let began = runtime.now();
        tx.read_version().await.ok()?;
        let started = runtime.now();
        let read = tx.get(b"").await.ok().map(|_| (runtime.now() - started).as_secs_f64());
        Some(((started - began).as_secs_f64(), read))
    };
    let (normal, batch) = join!(probe(Priority::Normal), probe(Priority::Batch));
    json!({
        "transaction_start_seconds": normal.map(|(start, _)| start),
        "batch_priority_transaction_start_seconds": batch.map(|(start, _)| start),
        "read_seconds": normal.and_then(|(_, read)| read),
    })
}

fn role_names(role: Role) -> &'static [&'static str] {
    match role {
        Role::Coordinator => &["coordinator"],
        Role::Controller => &["cluster_controller", "ratekeeper"],
        Role::Sequencer => &["master"],
        Role::Proxy => &["commit_proxy", "grv_proxy"],
        Role::Resolver => &["resolver"],
        Role::Log => &["log"],
        Role::Order => &[],
        Role::Storage => &["storage"],
        Role::Distributor => &["data_distributor"],
    }
}

fn serving(node: &NodeStatus) -> Option<&StorageReport> {
    node.report.storage.as_ref().filter(|storage| storage.holds_shards)
}

fn is_degraded(node: &NodeStatus) -> bool {
    node.problem.is_some() || node.report.disk_error.is_some()
}

fn lag(newest: Version, own: Version) -> Value {
    let versions = newest.since(own);
    json!({ "versions": versions, "seconds": versions as f64 / VERSIONS_PER_SECOND as f64 })
}

fn message(name: &str, description: impl ToString) -> Value {
    json!({ "name": name, "description": description.to_string() })
}

#[allow(clippy::disallowed_methods, reason = "the schema asks for the time of day")]
fn unix_seconds() -> u64 {
    SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).map_or(0, |time| time.as_secs())
}

fn drop_nulls(value: &mut Value) {
    match value {
        Value::Object(fields) => {
            fields.retain(|_, field| !field.is_null());
            fields.values_mut().for_each(drop_nulls);
        }
        Value::Array(items) => items.iter_mut().for_each(drop_nulls),
        _ => {}
    }
}
