//! How far apart the rounds of proxies and of the sequencer are.
//!
//! A round wakes every log and every storage server, however few commits it has. So rounds are short
//! while there is CPU to spare, and lengthen as it runs out. The controller says how busy the cluster is.
//!
//! Short rounds alone keep a front busy, so its load hardly tells many commits from few. The rounds of a proxy
//! and of its clients are therefore also *stretched*, by the number of commits that it has under way.

use std::{collections::BTreeMap, time::Duration};

use ledgerline_protocol::status::Cores;
use ledgerline_runtime::Instant;

/// The shortest interval, with one proxy and one team.
const INTERVAL_MIN: Duration = Duration::from_micros(500);
/// Each proxy's round costs the one sequencer some messages.
const FOR_EACH_FURTHER_PROXY: Duration = Duration::from_micros(125);
/// Each team costs the sequencer eight messages in every round, or the order team as many.
const FOR_EACH_FURTHER_TEAM: Duration = Duration::from_micros(250);
/// Between these loads, an interval grows by [`GROWTH`], and by a part of what it has for the cluster's size.
const LOAD_PERCENT_LOW: u8 = 50;
const LOAD_PERCENT_HIGH: u8 = 100;
const GROWTH: Duration = Duration::from_millis(1);
const SIZE_GROWTH_DIVISOR: u32 = 4;
/// Up to 16 commits under way stretch nothing, and 64 give the most (`journal/stretched-rounds.md`).
const STRETCH_FOR_EACH_COMMIT: Duration = Duration::from_micros(32);
const STRETCHED_MAX: Duration = Duration::from_millis(2);
/// Disks, engines and sockets take about this much CPU with each second of an event loop's.
const CPU_FOR_EACH_BUSY_SECOND: f32 = 1.3;

pub fn of_proxy(proxies: usize, load_percent: u8) -> Duration {
    interval(FOR_EACH_FURTHER_PROXY * (proxies as u32 - 1), load_percent)
}

/// The interval that a proxy with so many commits under way, and its busy clients, keep at least.
pub fn stretched(commits: usize) -> Duration {
    STRETCHED_MAX.min(STRETCH_FOR_EACH_COMMIT * commits.try_into().unwrap_or(u32::MAX))
}

/// Whether a proxy keeps its orders for its next round, where they share a packet to the sequencer. With few proxies
/// that has packets to spare, and they go at once.
pub fn orders_wait(proxies: usize) -> bool {
    proxies > 4
}

/// An order log has a message for each proxy in every round.
pub fn with_order_team(teams: usize, proxies: usize, load_percent: u8) -> Duration {
    of_sequencer(teams, load_percent).max(of_proxy(proxies, load_percent))
}

pub fn of_sequencer(teams: usize, load_percent: u8) -> Duration {
    interval(FOR_EACH_FURTHER_TEAM * (teams as u32 - 1), load_percent)
}

fn interval(for_size: Duration, load_percent: u8) -> Duration {
    INTERVAL_MIN + for_size + under_load(GROWTH + for_size / SIZE_GROWTH_DIVISOR, load_percent)
}

/// From nothing, while there is CPU to spare, to `most`.
pub(super) fn under_load(most: Duration, load_percent: u8) -> Duration {
    let span = LOAD_PERCENT_HIGH - LOAD_PERCENT_LOW;
    most * load_percent.saturating_sub(LOAD_PERCENT_LOW).min(span).into() / span.into()
}

/// Decides whether clients should have the logs confirm their read versions. That saves each a round
/// trip, and costs six messages for each request where a proxy needs four for each round.
#[derive(Default)]
pub struct Invitations {
    period_end: Instant,
    requests: u32,
    are_withdrawn: bool,
}

impl Invitations {
    const PERIOD: Duration = Duration::from_millis(100);
    /// In one period. So many take about a quarter of a log's thread.
    const REQUESTS_MAX: u32 = 1500;
    /// Invitations end at the second load, and resume below the first. They add nothing to the front's
    /// own, which is mostly the highest.
    const LOAD_PERCENT: (u8, u8) = (90, 100);

    /// Counts a request for a read version, and says whether to invite its client.
    pub fn on_request(&mut self, now: Instant, load_percent: u8) -> bool {
        if now >= self.period_end {
            let (resume, end) = Self::LOAD_PERCENT;
            let is_busy = load_percent >= if self.are_withdrawn { resume } else { end };
            let are_withdrawn = is_busy || self.requests > Self::REQUESTS_MAX;
            *self = Self { period_end: now + Self::PERIOD, requests: 0, are_withdrawn };
        }
        self.requests += 1;
        !self.are_withdrawn && self.requests <= Self::REQUESTS_MAX
    }
}

/// How busy one node's event loop is, from 0 to 1.
pub struct NodeLoad {
    pub busy: f32,
    pub is_in_pipeline: bool,
    pub cores: Option<Cores>,
}

/// The load of whatever runs out first: a thread of the pipeline, the average node's thread, or the
/// cores that nodes share. It moves in steps, since every change wakes tasks on all nodes.
pub fn load_percent(nodes: &[NodeLoad]) -> u8 {
    let total: f32 = nodes.iter().map(|node| node.busy).sum();
    let cores = nodes.iter().map(|node| node.cores.map(|cores| (cores.id, cores.count)));
    let cores = cores.collect::<Option<BTreeMap<_, _>>>().map(|it| it.values().sum::<u32>());
    let of_cores = cores.map(|cores| CPU_FOR_EACH_BUSY_SECOND * total / cores.max(1) as f32);
    let pipeline = nodes.iter().filter(|node| node.is_in_pipeline).map(|node| node.busy);
    let load = pipeline.chain(of_cores).fold(total / nodes.len().max(1) as f32, f32::max);
    (load.min(1.0) * 20.0).round() as u8 * 5
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of ten nodes, of which one is in the pipeline.
    fn interval_micros(pipeline: f32, others: f32, cores: u32) -> u128 {
        let nodes = Vec::from_iter((0..10).map(|node| NodeLoad {
            busy: if node == 0 { pipeline } else { others },
            is_in_pipeline: node == 0,
            cores: Some(Cores { id: 0, count: cores }),
        }));
        of_sequencer(1, load_percent(&nodes)).as_micros()
    }

    #[test]
    fn rounds_lengthen_whichever_cpu_runs_out() {
        assert_eq!(interval_micros(0.3, 0.3, 16), 500);
        assert_eq!(interval_micros(0.75, 0.3, 16), 1000);
        assert_eq!(interval_micros(0.3, 1.0, 64), 1400);
        assert_eq!(interval_micros(0.3, 0.3, 3), 1500);
    }
}
