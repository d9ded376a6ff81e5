//! What status says of the releases that the nodes run.

use ledgerline_protocol::status::{Status, upgrade};

pub fn describe(status: &Status) -> Option<String> {
    let (releases, version) = (upgrade::releases(status), status.cluster_version?);
    let shares = releases.iter().map(|(release, nodes)| match releases.len() {
        1 => release.name.clone(),
        _ => format!("{} on {}", release.name, nodes.len()),
    });
    let mixed = if releases.len() > 1 { "MIXED: " } else { "" };
    let pending = if upgrade::target(status).is_some() { ", not finalized" } else { "" };
    Some(format!(
        "{mixed}{}; cluster version {version}{pending}",
        Vec::from_iter(shares).join(", ")
    ))
}

/// `None` unless an upgrade is under way.
pub fn next_step(status: &Status) -> Option<&'static str> {
    Some(match upgrade::obstacles(status, upgrade::target(status)?).is_empty() {
        true => {
            "All nodes are upgraded, and can still be rolled back. When you are satisfied, run \
             `ledgerline upgrade finalize`."
        }
        false => {
            "Finish the upgrade, or roll it back. `ledgerline upgrade status` says what is left."
        }
    })
}
