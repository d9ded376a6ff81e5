//! Proxies whose payloads trickle, on nodes that have room for only one large payload.

use std::{cell::Cell, rc::Rc, time::Duration};

use futures::future::{join, join_all};
use ledgerline_client::{Database, Transaction};
use ledgerline_protocol::{
    CommitId, Mutation, MutationKind, Process,
    limits::VALUE_BYTES_MAX,
    messages::{
        control::Configure,
        proxy::{Abort, Commit, CommitOutcome, Priority, Refusal},
    },
};
use ledgerline_runtime::race;

use ledgerline_sim::{cluster::Cluster, story::Story, world::Link};
use ledgerline_stories::{
    SECOND, application,
    inspect::{machine_at, view},
    large_commits::{most_staged_during, small_machines},
    stage,
};

fn stage_with_eight_proxies(incident: impl AsyncFnOnce(&Rc<Cluster>, &Story) + 'static) {
    let mut scenario = small_machines(14);
    // What the roles share of 128 MiB.
    scenario.settings.memory_bytes = 42 << 20;
    stage(scenario, async |cluster, story| {
        assert!(story.operator.configure(Configure::Proxies(Some(8))).await);
        cluster.sleep(6 * SECOND).await;
        let before = story.operator.generation();
        incident(cluster, story).await;
        assert_eq!(story.operator.generation(), before);
    });
}

async fn is_set(database: &Database, key: u8) -> bool {
    database.run(|tx: Transaction| tx.get([key])).await.unwrap().is_some()
}

/// The slow payloads would be in time, and the logs have most of the second when it is recalled.
#[test]
fn a_slow_proxy_keeps_its_loan_until_it_is_recalled_and_the_logs_then_drop_its_payload() {
    stage_with_eight_proxies(async |cluster, story| {
        let (database, view) = (&story.operator.database, view(story));
        let generation = view.cluster_state.generation.as_ref().unwrap();
        let has_one_role = |it: &&Process| generation.processes().filter(|p| p == it).count() == 1;
        let proxies = Vec::from_iter(generation.proxies.iter().filter(has_one_role));
        let machine = |process: &Process| machine_at(cluster, &process.address).id;
        let logs = generation.logs.teams.iter().flatten().map(machine);
        let links = Vec::from_iter(logs.map(|to| Link { from: machine(proxies[0]), to }));
        cluster.network.trickle(&links, 2_500_000);
        let commit = async |proxy: usize, key: u8| {
            let keys = [key];
            let set = Mutation::new(MutationKind::Set, &keys, &[0; VALUE_BYTES_MAX]);
            let commit = Commit {
                ordinal: story.operator.generation(),
                run: None,
                priority: Priority::Normal,
                holds_turn: false,
                origin: None,
                tag: None,
                id: CommitId { client: 0, attempt: key.into() },
                read_version: database.run(|tx: Transaction| tx.read_version()).await.unwrap(),
                reads: Default::default(),
                writes: Default::default(),
                mutations: std::iter::repeat_n(set, 95).collect(),
                bounded_adds: Vec::new(),
            };
            database.rpc().call(&proxies[proxy].address, &commit).await.unwrap()
        };
        let alone = commit(0, 0).await;
        assert!(matches!(alone, CommitOutcome::Committed(_)), "{alone:?}");

        let both = async {
            let quick = async {
                cluster.sleep(5 * SECOND / 2).await;
                story.within(SECOND, "commit", commit(1, 2)).await.unwrap()
            };
            let (slow, quick) = join(commit(0, 1), quick).await;
            let is_refused =
                matches!(slow, CommitOutcome::NotCommitted(Abort::Refused(Refusal::Unavailable)));
            assert!(
                is_refused && matches!(quick, CommitOutcome::Committed(_)),
                "{slow:?}, {quick:?}"
            );
        };
        let most = most_staged_during(cluster, both).await;
        assert!(most < 10_000_000, "a log held {most} bytes");
        cluster.sleep(6 * SECOND).await;
        assert!(!is_set(database, 1).await && is_set(database, 2).await);
    });
}

/// Each takes two seconds. If slow proxies had each other's loans recalled, none would finish.
#[test]
fn large_commits_go_on_while_all_proxies_are_slow_and_wait_for_room() {
    stage_with_eight_proxies(async |cluster, story| {
        cluster.network.limit_bandwidth(12_500_000);
        let commit = async |client: u32| {
            let fill = async |transaction: Transaction| {
                let value = vec![0; VALUE_BYTES_MAX];
                (0..60).for_each(|key| transaction.set(format!("{client}/{key}"), value.clone()));
                Ok(())
            };
            application(cluster).run(fill).await.unwrap();
        };
        story.within(40 * SECOND, "commit", join_all((0..8).map(commit))).await.unwrap();
    });
}

/// All links are narrow. One proxy gets `burst` commits of so many values at a time, which are more than its own room.
fn check_that_a_large_commit_passes_lesser_ones(
    bandwidth: u64,
    (burst, values): (usize, usize),
    pause: Duration,
) {
    stage_with_eight_proxies(async move |cluster, story| {
        cluster.network.limit_bandwidth(bandwidth);
        let proxy = view(story).cluster_state.generation.as_ref().unwrap().proxies[0].clone();
        let (writer, attempts) = (application(cluster), Cell::new(0));
        let commit_lesser = async || {
            let set = Mutation::new(MutationKind::Set, b"key", &[0; VALUE_BYTES_MAX]);
            let commit = Commit {
                ordinal: story.operator.generation(),
                run: None,
                priority: Priority::Normal,
                holds_turn: false,
                origin: None,
                tag: None,
                id: CommitId { client: 0, attempt: attempts.replace(attempts.get() + 1) },
                read_version: writer.run(|tx: Transaction| tx.read_version()).await.unwrap(),
                reads: Default::default(),
                writes: Default::default(),
                mutations: std::iter::repeat_n(set, values).collect(),
                bounded_adds: Vec::new(),
            };
            writer.rpc().call(&proxy.address, &commit).await.unwrap();
        };
        let lesser = async {
            loop {
                join_all((0..burst).map(|_| commit_lesser())).await;
                cluster.sleep(pause).await;
            }
        };
        let large = async {
            cluster.sleep(2 * SECOND).await;
            let database = application(cluster);
            let fill = async |transaction: Transaction| {
                (0..90).for_each(|key| transaction.set([key], vec![0; VALUE_BYTES_MAX]));
                Ok(())
            };
            for _ in 0..2 {
                story.within(20 * SECOND, "commit", database.run(fill)).await.unwrap().unwrap();
            }
        };
        race(large, lesser).await;
    });
}

#[test]
fn on_a_narrow_network_payloads_too_brief_to_trickle_do_not_keep_out_a_large_one() {
    check_that_a_large_commit_passes_lesser_ones(25_000_000, (1, 11), SECOND / 2);
}

#[test]
fn on_a_narrow_network_payloads_that_go_whole_do_not_keep_out_a_large_one() {
    check_that_a_large_commit_passes_lesser_ones(12_500_000, (4, 5), SECOND * 4 / 5);
}
