//! Commits of megabytes.

use std::cell::{Cell, RefCell};

use futures::future::join_all;
use ledgerline_client::{Options, Transaction};
use ledgerline_protocol::{
    CommitId, ConflictRange, Mutation, MutationKind,
    limits::{KEY_BYTES_MAX, VALUE_BYTES_MAX},
    messages::{
        control::Configure,
        proxy::{Abort, Commit, CommitOutcome, Priority},
    },
    status::{NodeClass, Status},
};
use ledgerline_runtime::race;

use super::{PATIENCE, SECOND, application, seed, stage};
use crate::{
    cluster::Cluster,
    run::run,
    scenario::Scenario,
    story::Story,
    world::{DiskTrouble, Latency},
};

/// Makes small commits for ever, beside which large ones are spaced out.
async fn keep_company(cluster: &Cluster, story: &Story) {
    loop {
        story.commit().await;
        cluster.sleep(SECOND / 20).await;
    }
}

#[test]
fn a_crowd_of_large_commits_causes_no_recovery() {
    let mut scenario = Scenario::calm(3);
    scenario.settings.memory_bytes = 256 << 20;
    scenario.hardware.socket_buffer_bytes = 128 << 10;
    stage(scenario, async |cluster, story| {
        assert!(story.operator.configure(Configure::Proxies(Some(3))).await);
        cluster.sleep(3 * SECOND).await;
        let before = story.operator.generation();
        let commit = async |client: u32| {
            cluster.sleep(client * SECOND / 2000).await;
            let options = Options { retry_limit: Some(0), ..Options::default() };
            let fill = async |transaction: Transaction| {
                let value = vec![0; VALUE_BYTES_MAX];
                (0..40).for_each(|key| transaction.set(format!("{client}/{key}"), value.clone()));
                Ok(())
            };
            _ = application(cluster).with_options(options).run(fill).await;
        };
        join_all((0..150).map(commit)).await;
        cluster.sleep(SECOND).await;
        assert_eq!(story.operator.generation(), before);
    });
}

#[test]
fn large_commits_go_on_although_more_are_waiting_than_can_make_it_in_time() {
    stage(Scenario::calm(3), async |cluster, story| {
        let commits = Cell::new(0);
        let load = async |client: u32| {
            let fill = async |transaction: Transaction| {
                let value = vec![0; VALUE_BYTES_MAX];
                (0..11).for_each(|key| transaction.set(format!("{client}/{key}"), value.clone()));
                Ok(())
            };
            let database = application(cluster);
            loop {
                database.run(fill).await.unwrap();
                commits.update(|count| count + 1);
            }
        };
        let work =
            race(keep_company(cluster, story), async { _ = join_all((0..40).map(load)).await });
        let count = async {
            cluster.sleep(15 * SECOND).await;
            commits.set(0);
            cluster.sleep(10 * SECOND).await;
        };
        race(count, work).await;
        // Each takes 35 ms, and a rest five times as long.
        assert!(commits.get() >= 30, "{commits:?}");
    });
}

/// Our own client never sends so much, since it counts a transaction's framing against the limit.
#[test]
fn freight_and_another_commit_of_the_largest_size_cause_no_recovery() {
    let mut scenario = Scenario::calm(3);
    (scenario.settings.failure_timeout, scenario.settings.freight_bytes_min) = (5 * SECOND, 1);
    // The slow disks can hold a commit for over five seconds, and it may then be refused as too old.
    scenario.settings.window_versions *= 2;
    stage(scenario, async |cluster, story| {
        let (database, before) = (&story.operator.database, story.operator.generation());
        let view = database.view().get().unwrap();
        let proxy = &view.record.generation.as_ref().unwrap().proxies[0].address;
        let read_version = database.run(|tx: Transaction| tx.read_version()).await.unwrap();
        let keys = Vec::from_iter((0..3500u16).map(|n| n.to_be_bytes().repeat(KEY_BYTES_MAX / 2)));
        let send = |attempt, reads: usize, writes: usize| {
            let set = Mutation::new(MutationKind::Set, b"key", b"value");
            let commit = Commit {
                ordinal: before,
                priority: Priority::Normal,
                holds_turn: false,
                id: CommitId { client: 0, attempt },
                read_version,
                reads: keys[..reads].iter().map(|key| ConflictRange::Key(key)).collect(),
                writes: Default::default(),
                mutations: std::iter::repeat_n(set, writes).collect(),
            };
            database.rpc().call(proxy, &commit)
        };
        for reads in [1001, 3500] {
            let outcome = send(4, reads, 0).await;
            assert!(matches!(outcome, Ok(CommitOutcome::NotCommitted(Abort::Invalid(_)))));
        }
        // Slow logs hold up the last parcel. Then 2 fills its batch, and 3 is due with the delivery.
        let slow =
            |trouble| cluster.nodes().iter().for_each(|n| n.drive.borrow().set_trouble(trouble));
        slow(Some(DiskTrouble::Slow(3 * SECOND)));
        let mut commits = vec![send(0, 0, 0), send(1, 947, 66_000)];
        cluster.sleep(SECOND).await;
        commits.extend([send(2, 200, 0), send(3, 1000, 0)]);
        cluster.sleep(SECOND).await;
        slow(None);

        let outcomes = join_all(commits).await;
        assert!(
            outcomes.iter().all(|it| matches!(it, Ok(CommitOutcome::Committed(_)))),
            "{outcomes:?}"
        );
        assert_eq!(story.operator.generation(), before);
    });
}

#[test]
fn a_server_that_stopped_in_the_middle_of_a_freight_finds_its_parcels_long_after() {
    // With the first seed alone, a margin of nothing would pass.
    (0..3).map(|offset| seed() + offset).for_each(stop_in_the_middle_of_a_freight);
}

fn stop_in_the_middle_of_a_freight(seed: u64) {
    let mut scenario = Scenario::calm(6);
    scenario.machines[..3].fill(vec![NodeClass::Storage]);
    scenario.machines[3..].fill(vec![NodeClass::Pipeline]);
    scenario.settings.replace_after = 10 * PATIENCE;
    // Each freight takes half a second, and the logs soon forget all that they may.
    (scenario.settings.batch_bytes, scenario.settings.freight_bytes_min) = (5000, 5000);
    scenario.hardware.disk = Latency::steady(SECOND / 100);
    scenario.settings.log_retention_versions = scenario.settings.window_versions;
    let report = run(seed, scenario, async |cluster, history| {
        let story = Story::found(cluster.clone(), history).await?;
        story.heal().await?;
        let (node, deliveries) = (&cluster.nodes()[2], RefCell::new(Vec::new()));
        let ship = async {
            loop {
                let transaction = story.operator.database.begin();
                (0..100).for_each(|key| transaction.set([key], vec![0; 1000]));
                let stamp = transaction.commit().await.unwrap().unwrap();
                deliveries.borrow_mut().push(stamp.version);
            }
        };
        let is_midway = |status: &Status| {
            let own = status.nodes.iter().find(|it| it.info.process.address == node.address);
            let durable = own.unwrap().report.storage.as_ref().unwrap().durable.version;
            deliveries.borrow().iter().any(|at| (1..400_000).contains(&at.since(durable)))
        };
        let midway = async {
            while story.operator.with_status(is_midway) != Some(true) {
                story.operator.look_again().await;
                cluster.sleep(SECOND / 10).await;
            }
        };
        story
            .within(
                PATIENCE,
                "write midway",
                race(midway, race(keep_company(&cluster, &story), ship)),
            )
            .await?;
        // The distributor must hear of that write too.
        cluster.sleep(2 * SECOND).await;
        cluster.take_down(node);
        cluster.sleep(20 * SECOND).await;
        cluster.bring_up(node);
        story.conclude(&[]).await
    });
    assert_eq!(report.violation, None);
    assert!(report.probes.contains_key("storage: asked for parcels again"));
    assert!(!report.probes.contains_key("storage: fell behind the trim point"));
}
