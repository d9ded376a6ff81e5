//! Proxies whose payloads trickle, on nodes that have room for only one large payload.

use std::rc::Rc;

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

use super::{
    SECOND, application,
    large_commits::{most_staged_during, small_machines},
    stage,
};
use crate::{
    cluster::Cluster,
    staged::inspect::{machine_at, view},
    story::Story,
    world::Link,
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
                priority: Priority::Normal,
                holds_turn: false,
                id: CommitId { client: 0, attempt: key.into() },
                read_version: database.run(|tx: Transaction| tx.read_version()).await.unwrap(),
                reads: Default::default(),
                writes: Default::default(),
                mutations: std::iter::repeat_n(set, 95).collect(),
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
