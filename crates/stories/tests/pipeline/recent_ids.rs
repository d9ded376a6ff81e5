//! Searches for commits whose batches have left the logs' caches.

use ledgerline_client::Transaction;
use ledgerline_protocol::{
    CommitId, Mutation, MutationKind,
    limits::VALUE_BYTES_MAX,
    messages::{
        control::Configure,
        proxy::{Commit, CommitOutcome, Priority, Resolution, ResolveCommits},
    },
};

use ledgerline_sim::world::Latency;
use ledgerline_stories::{SECOND, inspect::view, large_commits::small_machines, stage};

/// Each round has a generation of its own, and commits more than a log caches. The odd attempts are never sent.
#[test]
fn a_search_tells_which_commits_happened_after_their_batches_have_left_the_cache() {
    stage(small_machines(9), async |cluster, story| {
        let database = &story.operator.database;
        let proxy = || view(story).cluster_state.generation.as_ref().unwrap().proxies[0].clone();
        let (mut attempts, mut expected) = (Vec::new(), Vec::new());
        let check = async |attempts: &[_], expected: &[Resolution]| {
            let ordinal = story.operator.generation();
            let request = ResolveCommits { ordinal, run: None, attempts: attempts.into() };
            let resolutions = database.rpc().call(&proxy().address, &request).await;
            assert_eq!(resolutions.unwrap().unwrap(), expected);
        };
        for proxies in 2..5 {
            for values in [1, 60, 1, 95, 1, 60] {
                let read_version = database.run(|tx: Transaction| tx.read_version()).await.unwrap();
                let id = |offset| CommitId { client: 0, attempt: attempts.len() as u64 + offset };
                let (sent, unsent) = (id(0), id(1));
                let set = Mutation::new(MutationKind::Set, b"key", &[0; VALUE_BYTES_MAX]);
                let commit = Commit {
                    ordinal: story.operator.generation(),
                    run: None,
                    priority: Priority::Normal,
                    holds_turn: false,
                    origin: None,
                    tag: None,
                    id: sent,
                    read_version,
                    reads: Default::default(),
                    writes: Default::default(),
                    mutations: std::iter::repeat_n(set, values).collect(),
                    bounded_adds: Vec::new(),
                };
                let outcome = database.rpc().call(&proxy().address, &commit).await.unwrap();
                let CommitOutcome::Committed(stamp) = outcome else { panic!("{outcome:?}") };
                attempts.extend([(sent, read_version), (unsent, read_version)]);
                expected.extend([Resolution::Committed(stamp), Resolution::NotCommitted]);
            }
            check(&attempts, &expected).await;
            assert!(story.operator.configure(Configure::Proxies(Some(proxies))).await);
            cluster.sleep(3 * SECOND).await;
            check(&attempts, &expected).await;
        }
    });
}

/// The disks read 20 MB a second, so only the first search may take long.
#[test]
fn a_log_that_has_restarted_reads_its_large_batches_for_one_search_only() {
    let mut scenario = small_machines(5);
    scenario.hardware.disk = Latency::steady(SECOND / 20);
    stage(scenario, async |cluster, story| {
        let database = &story.operator.database;
        let read_version = async || database.run(|tx: Transaction| tx.read_version()).await;
        let unsent = (CommitId { client: 0, attempt: 0 }, read_version().await.unwrap());
        for _ in 0..10 {
            let fill = async |transaction: Transaction| {
                (0..30).for_each(|_| transaction.set("key", [0; VALUE_BYTES_MAX]));
                Ok(())
            };
            database.run(fill).await.unwrap();
        }
        cluster.machines().iter().for_each(|machine| cluster.cut_power(machine));
        cluster.machines().iter().for_each(|machine| cluster.restore_power(machine));
        let resolve = async || loop {
            read_version().await.unwrap();
            let proxy = view(story).cluster_state.generation.as_ref().unwrap().proxies[0].clone();
            let request = ResolveCommits {
                ordinal: story.operator.generation(),
                run: view(story).cluster_state.run(),
                attempts: vec![unsent],
            };
            if let Ok(Ok(resolutions)) = database.rpc().call(&proxy.address, &request).await {
                break resolutions;
            }
        };
        assert_eq!(resolve().await, [Resolution::NotCommitted]);
        let again = story.within(SECOND * 3 / 4, "search again", resolve()).await;
        assert_eq!(again.unwrap(), [Resolution::NotCommitted]);
    });
}
