//! Whether the cluster file outlasts the excluded machines. The cluster cannot know that: only its reader has the file.

use ledgerline_client::admin::machines_of_seeds;
use ledgerline_protocol::status::Status;

use super::is_excluded;
use crate::commands::Cluster;

const SUGGESTED_MAX: usize = 5;

/// If every running node in the cluster file is excluded, takes their machines out of those that are safe to remove,
/// and says what to do.
pub async fn withhold_last(cluster: &Cluster, status: &mut Status) -> Option<String> {
    let excluded = &status.configuration.excluded;
    if excluded.is_empty() {
        return None;
    }
    let seeds = machines_of_seeds(cluster.database.rpc(), &cluster.file, status).await;
    if seeds.is_empty() || !seeds.iter().all(|machine| excluded.contains(machine)) {
        return None;
    }
    status.safe_to_remove.retain(|machine| !seeds.contains(machine));
    let mut staying = Vec::from_iter(
        status.nodes.iter().filter(|node| node.down_for.is_none() && !is_excluded(status, node)),
    );
    staying.sort_by_key(|node| &node.info.process.machine);
    staying.dedup_by_key(|node| &node.info.process.machine);
    let addresses =
        staying.iter().take(SUGGESTED_MAX).map(|node| node.info.process.address.as_str());
    Some(format!(
        "Every running node in the cluster file is excluded, and no new client could connect without \
         them. Before you stop them, change the addresses in every copy of the file, such as to {}",
        Vec::from_iter(addresses).join(",")
    ))
}
