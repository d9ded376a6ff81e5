//! Sentences for an operator that more than one role needs.

use std::collections::BTreeMap;

use ledgerline_protocol::{
    Address, ClusterState, Process, limits::COPIES, shard_map::Replica, status::Status,
};

pub fn start_or_declare_lost(silent: &[&Process]) -> String {
    format!(
        "No answer from {}. Start what is down, or if a machine is gone for good, run \
         `ledgerline declare-lost MACHINE`",
        names(silent)
    )
}

/// For logs that run, and do not give up what they hold.
pub fn repair_or_declare_lost(logs: &[&Process]) -> String {
    format!(
        "What it needs cannot be read from {}. Repair that disk or network, or else stop the \
         machine's nodes for good, and run `ledgerline declare-lost MACHINE`",
        names(logs)
    )
}

/// What to tell an operator when three coordinators are silent, blank or `foreign`. The newest cluster state
/// may be on those three alone, so the rest cannot go on.
pub fn on_lost_quorum(silent: &[&Process], blank: &[&Process], foreign: &[&Process]) -> String {
    let causes = [
        (blank, "Back with an empty disk:"),
        (foreign, "Running, but not of this history:"),
        (silent, "No answer from"),
    ];
    let causes = causes.iter().filter(|(nodes, _)| !nodes.is_empty());
    let causes = causes.map(|(nodes, cause)| format!("{cause} {}. ", names(nodes)));
    format!(
        "coordinators that can prove that they have the newest state. {}At least {} of those must \
         come back with its data. If they are back at other addresses, run `ledgerline readdress`. \
         If their data is gone, run `ledgerline force-recover`, which goes on from what is left, \
         and first says what may be lost",
        causes.collect::<String>(),
        silent.len() + blank.len() + foreign.len() + 1 - COPIES
    )
}

/// For coordinators with empty disks, while too few others can vote to show that they were not retired.
pub fn on_blank_coordinators(blank: &[&Process]) -> String {
    format!(
        "an operator, since coordinators are back with an empty disk: {}. If such a machine was \
         excluded, later coordinators may have the newest state: start all the cluster's machines. \
         If its disk was lost, run `{}`",
        names(blank),
        Status::CONFIRM_START
    )
}

/// For coordinators whose ports take connections. Their data is there, so nothing need be given up.
pub fn on_mute_coordinators(mute: &[&Process], silent: &[&Process]) -> String {
    let others = (!silent.is_empty()).then(|| format!(". {}", start_or_declare_lost(silent)));
    format!(
        "coordinators that run, but do not answer in time: {}. They are frozen, or short of \
         processor time or of a working disk. Relieve or restart them{}",
        names(mute),
        others.unwrap_or_default()
    )
}

/// For coordinators that answer, but have not caught up or cannot save that they have.
pub fn on_voteless_coordinators(voteless: &[&Process]) -> String {
    format!(
        "the coordinators to elect a controller. If this lasts, see whether these can write their \
         disks and reach the others: {}",
        names(voteless)
    )
}

/// For coordinators at whose addresses a node answers with a refusal. They are not down.
pub fn on_foreign_coordinators(foreign: &[&Process], silent: &[&Process]) -> String {
    let others = (!silent.is_empty()).then(|| format!(". {}", start_or_declare_lost(silent)));
    format!(
        "coordinators that run, but refuse this history: {}. See `ledgerline history list`, and \
         start them with their own data folders, or with empty ones{}",
        names(foreign),
        others.unwrap_or_default()
    )
}

/// Why an owner has no copy to offer.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Absence {
    Down,
    Replaced,
    Unopened,
    Lacking,
}

/// For `count` shards of which none of their `owners` has a whole copy.
pub fn on_stranded_shards<'a>(
    count: u64,
    owners: impl Iterator<Item = (&'a Replica, Absence)>,
) -> String {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    owners.for_each(|(owner, why)| groups.entry(why).or_default().push(owner.address.as_str()));
    let causes = groups.iter().map(|(why, addresses)| {
        let cause = match why {
            Absence::Down => "Down",
            Absence::Replaced => "Running on another data folder",
            Absence::Unopened => "Running, but cannot use its store yet",
            Absence::Lacking => "Running, but with a store that lacks them",
        };
        format!("{cause}: {}. ", addresses.join(", "))
    });
    format!(
        "a copy of {count} of the shards. {}Bring one of those back with its data: if a volume is not \
         mounted or a folder was moved, stop the node, put that back, and start it. Meanwhile the \
         logs grow, and balancing waits. If the data is gone for good, see `ledgerline force-recover`",
        causes.collect::<String>()
    )
}

fn names(nodes: &[&Process]) -> String {
    let names = nodes.iter().map(|node| format!("{} (machine {})", node.address, node.machine));
    names.collect::<Vec<_>>().join(", ")
}

/// When the cluster waits, since the folders of these nodes and those of the rest are not of one run.
pub fn on_other_run<'a>(nodes: impl IntoIterator<Item = &'a Address>) -> String {
    format!(
        "an operator: the data folder of {} is of another run of this cluster than the others. If it \
         comes from a copy that was started, or the others were put back on purpose, stop that node, \
         move its folder away, and start it with an empty one. Otherwise give the others their \
         newest disks",
        Vec::from_iter(nodes.into_iter().map(|node| node.as_str())).join(" and of ")
    )
}

/// Why a node has stopped on meeting the `later` cluster state.
pub fn on_revived_run(later: &ClusterState) -> String {
    format!(
        "old data folders have brought back a state that this cluster had left behind, and this node \
         took part. The cluster goes on with the coordinators {}, without what was committed here \
         since. Stop each node that says this, move its folder away, and start it with an empty one",
        Vec::from_iter(later.coordinators.addresses().map(Address::as_str)).join(", ")
    )
}
