//! Storage disks that take less than is written, or pause.

use std::{cell::RefCell, time::Duration};

use futures::future::join_all;
use ledgerline_client::Transaction;
use ledgerline_protocol::{limits::VERSIONS_PER_SECOND, status::NodeClass};
use ledgerline_runtime::race;

use ledgerline_sim::{cluster::Cluster, scenario::Scenario, world::DiskTrouble};
use ledgerline_stories::{SECOND, application, stage, stage_at_length};

const PIPELINE_MACHINES: usize = 5;
const WRITERS: u32 = 100;
const WRITE_EVERY: Duration = Duration::from_millis(100);
const USUAL_MAX: Duration = Duration::from_millis(25);
const VALUE_BYTES: usize = 2000;

fn with_storage_apart() -> Scenario {
    let mut scenario = Scenario::calm(PIPELINE_MACHINES + 3);
    scenario.machines[..PIPELINE_MACHINES].fill(vec![NodeClass::Pipeline]);
    scenario.machines[PIPELINE_MACHINES..].fill(vec![NodeClass::Storage]);
    scenario.settings.memory_bytes = 24 << 20;
    scenario
}

fn slow_down(cluster: &Cluster, machines: usize, delay: Option<Duration>) {
    for machine in &cluster.machines()[PIPELINE_MACHINES..][..machines] {
        machine.nodes[0].drive.borrow().set_trouble(delay.map(DiskTrouble::Slow));
    }
}

/// How long each transaction took, since they were last taken.
#[derive(Default)]
struct Load(RefCell<Vec<Duration>>);

impl Load {
    /// Each writer reads and writes a key of its own, which is always in the window.
    async fn run(&self, cluster: &Cluster) {
        let database = application(cluster);
        let write = async |writer: u32| {
            let body = async |tx: Transaction| {
                tx.get(format!("{writer}")).await?;
                tx.set(format!("{writer}"), vec![7; VALUE_BYTES]);
                Ok(())
            };
            cluster.sleep(WRITE_EVERY * writer / WRITERS).await;
            loop {
                let began = cluster.timeline().now();
                database.run(body).await.unwrap();
                let took = cluster.timeline().now() - began;
                self.0.borrow_mut().push(took);
                cluster.sleep(WRITE_EVERY.saturating_sub(took)).await;
            }
        };
        join_all((0..WRITERS).map(write)).await;
    }

    /// The commits in each of the next seconds, and the time of the slowest.
    async fn watch(&self, cluster: &Cluster, seconds: usize) -> (Vec<usize>, Duration) {
        let (mut commits, mut slowest) = (Vec::new(), Duration::ZERO);
        for _ in 0..seconds {
            cluster.sleep(SECOND).await;
            commits.push(self.0.borrow().len());
            slowest = self.0.take().into_iter().fold(slowest, Duration::max);
        }
        (commits, slowest)
    }
}

/// A quarter of the window then takes 1.25 s to write, give or take a half, which is 290 commits a second.
#[test]
fn commits_slow_to_what_the_disks_take_and_no_further() {
    let mut scenario = with_storage_apart();
    // A simulated sync takes as long as six writes, and in so long a window there is none.
    scenario.settings.window_versions = 100 * VERSIONS_PER_SECOND;
    scenario.settings.log_retention_versions = scenario.settings.window_versions;
    stage(scenario, async |cluster, _| {
        let load = Load::default();
        let watch = async {
            load.watch(cluster, 5).await;
            slow_down(cluster, 3, Some(SECOND * 5 / 2));
            load.watch(cluster, 10).await;
            let (mut commits, _) = load.watch(cluster, 30).await;
            commits.sort();
            assert!(commits[3] > 130 && commits[15] > 230 && commits[26] < 480, "{commits:?}");
            slow_down(cluster, 3, None);
            load.watch(cluster, 5).await;
            let (_, slowest) = load.watch(cluster, 3).await;
            assert!(slowest < USUAL_MAX, "a transaction took {slowest:?}");
        };
        race(watch, load.run(cluster)).await;
    });
}

#[test]
fn a_pause_of_one_storage_disk_is_not_felt() {
    stage(with_storage_apart(), async |cluster, _| {
        let load = Load::default();
        let watch = async {
            load.watch(cluster, 5).await;
            slow_down(cluster, 1, Some(4 * SECOND));
            let (_, during) = load.watch(cluster, 2).await;
            slow_down(cluster, 1, None);
            let slowest = load.watch(cluster, 10).await.1.max(during);
            assert!(slowest < USUAL_MAX, "a transaction took {slowest:?}");
        };
        race(watch, load.run(cluster)).await;
    });
}

/// Known issue: slow-syncs-stop-commits.
#[test]
#[should_panic(expected = "a second without a commit")]
fn every_second_has_commits_while_all_storage_syncs_take_seconds() {
    stage_at_length(with_storage_apart(), async |cluster, _| {
        let load = Load::default();
        let watch = async {
            load.watch(cluster, 5).await;
            slow_down(cluster, 3, Some(3 * SECOND));
            let (commits, _) = load.watch(cluster, 60).await;
            assert!(!commits.contains(&0), "a second without a commit: {commits:?}");
        };
        race(watch, load.run(cluster)).await;
    });
}
