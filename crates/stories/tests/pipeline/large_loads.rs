//! Many clients that make one large commit after another.

use std::{cell::Cell, time::Duration};

use futures::future::{join, join_all};
use ledgerline_client::{Error, Transaction};
use ledgerline_protocol::{
    limits::VALUE_BYTES_MAX, messages::control::Configure, status::NodeClass,
};
use ledgerline_runtime::race;

use ledgerline_sim::{
    cluster::Cluster,
    scenario::{Costs, Scenario},
    story::Story,
    world::{CpuCosts, Latency},
};
use ledgerline_stories::{
    SECOND, application,
    inspect::{machine_at, view},
    large_commits::small_machines,
    stage,
};

/// The last three machines have all the data, and no role in the pipeline.
fn with_storage_apart() -> Scenario {
    let mut scenario = small_machines(12);
    scenario.machines[..9].fill(vec![NodeClass::Pipeline]);
    scenario.machines[9..].fill(vec![NodeClass::Storage]);
    scenario
}

async fn use_six_proxies(cluster: &Cluster, story: &Story) {
    assert!(story.operator.configure(Configure::Proxies(Some(6))).await);
    cluster.sleep(6 * SECOND).await;
}

/// Ten clients commit so many bytes, in values as large as may be, with a pause between. `on_commit` is told how long each took.
async fn write_forever(
    cluster: &Cluster,
    (bytes, pause): (usize, Duration),
    on_commit: impl Fn(Duration),
) {
    let write = async |client: u32| {
        let fill = async |transaction: Transaction| {
            let value = vec![0; bytes.min(VALUE_BYTES_MAX)];
            let values = bytes / value.len();
            (0..values).for_each(|key| transaction.set(format!("{client}/{key}"), value.clone()));
            Ok(())
        };
        let database = application(cluster);
        cluster.sleep(pause * client / 10).await;
        loop {
            let began = cluster.timeline().now();
            database.run(fill).await.unwrap();
            on_commit(cluster.timeline().now() - began);
            cluster.sleep(pause).await;
        }
    };
    join_all((0..10).map(write)).await;
}

/// The writers make far fewer transactions than may always start.
fn check_reads_beside_writers(bytes: usize, pause: Duration, storage_megabytes_per_second: u32) {
    check_reads_beside_writers_on(1, bytes, pause, storage_megabytes_per_second);
}

/// Reads are judged on each of so many `seeds` before the writers' progress is.
fn check_reads_beside_writers_on(seeds: u64, bytes: usize, pause: Duration, megabytes: u32) {
    let play = |later| {
        bytes_written_beside_reads(ledgerline_stories::seed() + later, bytes, pause, megabytes)
    };
    for bytes in Vec::from_iter((0..seeds).map(play)) {
        assert!(bytes > 70_000_000, "only {bytes} bytes were written");
    }
}

fn bytes_written_beside_reads(
    seed: u64,
    bytes: usize,
    pause: Duration,
    storage_megabytes_per_second: u32,
) -> usize {
    let all_commits = std::rc::Rc::new(Cell::new(0));
    let commits = all_commits.clone();
    let mut scenario = with_storage_apart();
    let cpu = CpuCosts::default();
    scenario.hardware.costs = Some(Costs { cpu, bytes_per_second: 1_250_000_000 });
    ledgerline_stories::stage_on(seed, scenario, async move |cluster, story| {
        use_six_proxies(cluster, story).await;
        let received_kilobyte = Duration::from_millis(1) / storage_megabytes_per_second;
        let slow = CpuCosts { received_kilobyte, ..cpu };
        cluster.machines()[9..].iter().for_each(|it| it.processes()[0].charge_for_cpu(slow));
        let (reader, began) = (application(cluster), cluster.timeline().now());
        let read = async {
            while cluster.timeline().now() - began < 20 * SECOND {
                let get = reader.run(|tx: Transaction| tx.get("key"));
                story.within(10 * SECOND, "read", get).await.unwrap().unwrap();
                cluster.sleep(SECOND / 10).await;
            }
        };
        race(read, write_forever(cluster, (bytes, pause), |_| commits.update(|it| it + 1))).await;
    });
    all_commits.get() * bytes
}

#[test]
fn reads_go_on_beside_large_commits_that_outrun_storage() {
    check_reads_beside_writers(15 * VALUE_BYTES_MAX, SECOND, 10);
}

#[test]
fn reads_go_on_beside_commits_of_100_kilobytes_that_outrun_storage() {
    check_reads_beside_writers(VALUE_BYTES_MAX, SECOND / 15, 10);
}

#[test]
fn reads_go_on_beside_commits_of_50_kilobytes_that_outrun_storage() {
    check_reads_beside_writers(50_000, SECOND / 30, 10);
}

/// Known issue: large-commits-outrun-storage. What is let in before the backlog is known takes storage 20 s.
#[test]
#[should_panic(expected = "did not read within 10s")]
fn reads_go_on_beside_large_commits_that_are_ten_times_too_many_for_storage() {
    check_reads_beside_writers(14 * VALUE_BYTES_MAX, SECOND, 1);
}

/// Known issue: large-commits-outrun-storage. Small commits too can be more than slow storage takes.
#[test]
#[should_panic(expected = "did not read within 10s")]
fn reads_go_on_beside_commits_of_8_kilobytes_that_outrun_slow_storage() {
    check_reads_beside_writers_on(4, 8000, SECOND / 200, 4);
}

/// The logs' caches hold less than a second of these commits, and their disks read 20 MB a second.
#[test]
fn commits_in_doubt_are_soon_resolved_beside_large_ones() {
    let mut scenario = with_storage_apart();
    scenario.hardware.disk = Latency::steady(SECOND / 20);
    stage(scenario, async |cluster, story| {
        use_six_proxies(cluster, story).await;
        let sequencer = view(story).cluster_state.generation.clone().unwrap().sequencer;
        let sequencer = machine_at(cluster, &sequencer.address).processes().remove(0);
        let commit = async |client: u8| {
            let database = application(cluster);
            let transaction = database.begin();
            transaction.read_version().await.unwrap();
            transaction.set([client], "");
            cluster.sleep(3 * SECOND + SECOND / 200 * client.into()).await;
            let outcome = story.within(5 * SECOND, "resolve a commit", transaction.commit()).await;
            let outcome = outcome.unwrap();
            assert!(matches!(outcome, Ok(_) | Err(Error::Interrupted)), "{outcome:?}");
            let value = database.run(|tx: Transaction| tx.get([client])).await.unwrap();
            assert_eq!(value.is_some(), outcome.is_ok());
        };
        let freeze = async {
            cluster.sleep(3 * SECOND + SECOND / 40).await;
            sequencer.pause();
        };
        let doubts = async { _ = join(join_all((0..10).map(commit)), freeze).await };
        race(doubts, write_forever(cluster, (10 * VALUE_BYTES_MAX, SECOND / 2), drop)).await;
    });
}

/// Storage is held up, and then reads large batches from the logs' disks, in each of three generations.
#[test]
fn a_log_does_not_keep_the_large_batches_that_it_has_read_back() {
    stage(with_storage_apart(), async |cluster, story| {
        let (database, storage) =
            (application(cluster), cluster.machines()[9].processes().remove(0));
        let read_back_bytes = async || {
            let mut most = 0;
            for node in &cluster.nodes()[..9] {
                let queues = node.handle().unwrap().observe().await.unwrap().metrics.queues;
                most = most.max(queues["log_read_back_bytes"]);
            }
            most
        };
        storage.pause();
        for proxies in 2..5 {
            for _ in 0..4 {
                let fill = async |transaction: Transaction| {
                    (0..60).for_each(|key| transaction.set([key], vec![0; VALUE_BYTES_MAX]));
                    Ok(())
                };
                database.run(fill).await.unwrap();
            }
            assert!(story.operator.configure(Configure::Proxies(Some(proxies))).await);
            cluster.sleep(2 * SECOND).await;
        }
        cluster.network.limit_bandwidth(125_000_000);
        storage.resume();
        let mut most = 0;
        for _ in 0..200 {
            cluster.sleep(SECOND / 50).await;
            most = most.max(read_back_bytes().await);
        }
        // One for each generation, at worst.
        assert!((6_000_000..19_000_000).contains(&most), "a log had read back {most} bytes");
        assert_eq!(read_back_bytes().await, 0);
    });
}
