//! What follows from the nodes' latest reports. Pure functions, with no history.
//!
//! Slowness is judged against the *norm*: what a majority of machines, and at least three, stay
//! within. Two bad machines of five cannot move it at once. They can by taking turns, so beside the
//! norm of the last minute there is that of the present.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use ledgerline_protocol::{
    Address, Machine, Process,
    limits::COPIES,
    status::{Links, NodeReport, Problem},
};

use super::timing::OUTLIER_FACTOR;

/// The failure timeout grows to no more than this, since a few may pass before commits resume.
pub const FAILURE_TIMEOUT_MAX: Duration = Duration::from_secs(3);
/// A node that loses more than this share of its time to stalls is unfit, however short they are.
const STALLED_SHARE_MAX: f32 = 0.25;
/// A transaction that meets a conflict takes about twenty round trips, and must end within ten seconds.
const ROUND_TRIP_MAX: Duration = Duration::from_millis(500);
/// A busy machine drops packets in bursts. A bad link loses them in so many tenths of the time, or more.
const STEADY_TENTHS: u8 = 7;
/// Smaller shares of held probes differ threefold by chance.
const LOSS_OF_LOAD_MIN: f32 = 0.01;

pub type Report<'a> = (&'a Process, &'a NodeReport);

/// A node's recurring stall, or its round trip.
pub fn recurring_delay(report: &NodeReport) -> Duration {
    report.stalls.recurring.max(report.links.round_trip)
}

/// A node's longest stall of the last few seconds, or its round trip.
pub fn present_delay(report: &NodeReport) -> Duration {
    report.present.map_or(report.stalls.recurring, |it| it.stall).max(report.links.round_trip)
}

/// The delay that most machines stay within, given one for each node. `None` with too few machines to tell.
pub fn norm_of<'a>(delays: impl Iterator<Item = (&'a Process, Duration)>) -> Option<Duration> {
    let mut by_machine = BTreeMap::<_, Duration>::new();
    for (process, delay) in delays {
        let worst = by_machine.entry(&process.machine).or_default();
        *worst = delay.max(*worst);
    }
    let mut delays: Vec<_> = by_machine.into_values().collect();
    delays.sort_unstable();
    delays.get((delays.len() / 2).max(COPIES - 1)).copied()
}

/// `log_write` is the recurring write time of the fastest log: if all are slow, none is to blame.
pub fn failure_timeout(least: Duration, norm: Duration, log_write: Duration) -> Duration {
    (norm * OUTLIER_FACTOR).max(log_write).min(FAILURE_TIMEOUT_MAX).max(least)
}

/// If more than `tolerated` machines lose packets under load, on more links than one bad peer explains, load may
/// be the cause. This is then the share of probes that it holds up: the worst, but for so many machines.
pub fn loss_of_load<'a>(
    reports: impl Iterator<Item = Report<'a>>,
    tolerated: usize,
) -> Option<f32> {
    let loses = |links: &Links| links.are_loaded && links.lossy_peers > 1;
    let mut losing = Vec::from_iter(reports.filter(|(_, report)| loses(&report.links)));
    losing.sort_by(|(_, a), (_, b)| b.links.holds.share.total_cmp(&a.links.holds.share));
    let mut seen = BTreeSet::new();
    let mut machines = losing.iter().filter(|(process, _)| seen.insert(&process.machine));
    machines.nth(tolerated).map(|(_, report)| report.links.holds.share)
}

pub fn loses_packets(Links { is_lossy, holds, .. }: &Links, limits: &Limits) -> bool {
    let stands_out = |usual: f32| {
        holds.tenths >= STEADY_TENTHS
            && holds.share >= usual.max(LOSS_OF_LOAD_MIN) * OUTLIER_FACTOR as f32
    };
    *is_lossy && limits.loss_of_load.is_none_or(stands_out)
}

pub struct Limits {
    pub norm: Duration,
    /// No more than `norm`.
    pub present_norm: Duration,
    pub stall: Duration,
    pub write: Duration,
    pub loss_of_load: Option<f32>,
}

/// The problem that a node's own report shows.
pub fn own_problem(report: &NodeReport, limits: &Limits) -> Option<Problem> {
    let stalls = report.stalls;
    let exceeds = |norm| stalls.recurring > norm * OUTLIER_FACTOR;
    let is_starved_now = stalls.share > STALLED_SHARE_MAX && exceeds(limits.present_norm);
    if is_starved_now || stalls.recurring > limits.stall && exceeds(limits.norm) {
        Some(Problem::Stalls)
    } else if report.write_wait > limits.write {
        Some(Problem::HungDisk)
    } else if loses_packets(&report.links, limits) {
        Some(Problem::PacketLoss)
    } else {
        is_distant(report, limits).then_some(Problem::NarrowLink)
    }
}

/// Whether all the node's links are far slower than the others', yet within a failure timeout that has grown.
/// Batches then still flow steadily, but a transaction needs many such round trips.
fn is_distant(report: &NodeReport, limits: &Limits) -> bool {
    let stall = report.present.map_or(report.stalls.recurring, |it| it.stall);
    let round_trip = report.links.round_trip.saturating_sub(stall);
    round_trip > ROUND_TRIP_MAX.max(limits.present_norm * OUTLIER_FACTOR)
        && limits.stall > ROUND_TRIP_MAX
}

/// The two machines of a broken link, the lesser first.
pub type Edge<'a> = [&'a Machine; 2];

/// The broken links between nodes that are up. A link to a node that is down proves nothing more.
pub fn broken_links<'a>(
    reports: impl Iterator<Item = Report<'a>>,
    is_up: impl Fn(&Address) -> bool,
) -> BTreeSet<Edge<'a>> {
    let mut edges = BTreeSet::new();
    for (own, report) in reports {
        for peer in report.links.broken.iter().filter(|peer| is_up(&peer.address)) {
            edges.insert([(&own.machine).min(&peer.machine), (&own.machine).max(&peer.machine)]);
        }
    }
    edges
}

/// Machines without which all others are connected: a vertex cover. If two or fewer will do, it
/// finds the fewest. Of two ends that would do equally well, it takes the one with more `suspicion`.
pub fn to_blame<'a, K: Ord>(
    edges: &BTreeSet<Edge<'a>>,
    suspicion: impl Fn(&Machine) -> K,
) -> Vec<&'a Machine> {
    let (mut edges, mut blamed) = (Vec::from_iter(edges.iter().copied()), Vec::new());
    loop {
        if let Some(rest) = (0..COPIES).find_map(|size| cover(&edges, size, &suspicion)) {
            blamed.extend(rest);
            return blamed;
        }
        let mut degrees = BTreeMap::<&Machine, usize>::new();
        edges.iter().flatten().for_each(|end| *degrees.entry(end).or_default() += 1);
        let worst = degrees.into_iter().max_by_key(|&(end, degree)| (degree, suspicion(end)));
        let (worst, _) = worst.expect("no edges would need no cover");
        edges.retain(|edge| !edge.contains(&worst));
        blamed.push(worst);
    }
}

/// A cover of at most `size` machines. It must hold one end of the first edge.
fn cover<'a, K: Ord>(
    edges: &[Edge<'a>],
    size: usize,
    suspicion: &impl Fn(&Machine) -> K,
) -> Option<Vec<&'a Machine>> {
    let Some(mut ends) = edges.first().copied() else { return Some(Vec::new()) };
    let size = size.checked_sub(1)?;
    ends.sort_by_key(|end| Reverse(suspicion(end)));
    ends.into_iter().find_map(|end| {
        let rest: Vec<_> = edges.iter().copied().filter(|edge| !edge.contains(&end)).collect();
        let mut machines = cover(&rest, size, suspicion)?;
        machines.push(end);
        Some(machines)
    })
}

#[cfg(test)]
mod tests {
    use ledgerline_protocol::{BootId, status::Stalls};

    use super::*;

    /// Machines are letters, and capitals are the more suspect.
    fn blamed(links: &str) -> String {
        let machines: Vec<_> = links.chars().map(|it| Machine::new(it.to_string())).collect();
        let edges = machines.chunks(3).map(|link| [&link[0], &link[1]]).collect();
        let blamed = to_blame(&edges, |machine| machine.as_str() < "a");
        BTreeSet::from_iter(blamed).into_iter().map(Machine::as_str).collect()
    }

    #[test]
    fn the_fewest_machines_are_blamed_for_broken_links() {
        assert_eq!(blamed("aB"), "B");
        assert_eq!(blamed("aB aC"), "a");
        // P has as many broken links as either, but to blame it would leave only two machines.
        assert_eq!(blamed("Pa Pb aq br"), "ab");
        assert_eq!(blamed("ap aq ar bs bt cu cv"), "abc");
    }

    #[test]
    fn the_failure_timeout_follows_most_machines_and_not_two() {
        let timeout = |stalls: &[u64]| {
            let node = |(index, &millis): (usize, &u64)| {
                let (address, machine) = (Address::new("a:1"), Machine::new(index.to_string()));
                let stalls = Stalls { share: 0.0, recurring: Duration::from_millis(millis) };
                (
                    Process { address, machine, boot: BootId(0) },
                    NodeReport { stalls, ..Default::default() },
                )
            };
            let nodes: Vec<_> = stalls.iter().enumerate().map(node).collect();
            let norm =
                norm_of(nodes.iter().map(|(it, report)| (it, recurring_delay(report)))).unwrap();
            failure_timeout(Duration::from_millis(250), norm, Duration::ZERO).as_millis()
        };
        assert_eq!(timeout(&[1, 900, 2, 900, 3]), 250);
        assert_eq!(timeout(&[1, 900, 200, 900, 3]), 600);
        assert_eq!(timeout(&[1, 2, 300]), 900);
        assert_eq!(timeout(&[5000; 5]), 3000);
    }
}
