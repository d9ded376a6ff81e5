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

use super::{SECOND, large_commits::small_machines, stage};
use crate::staged::inspect::view;

/// Each round has a generation of its own, and commits more than a log caches. The odd attempts are never sent.
#[test]
fn a_search_tells_which_commits_happened_after_their_batches_have_left_the_cache() {
    stage(small_machines(9), async |cluster, story| {
        let database = &story.operator.database;
        let proxy = || view(story).cluster_state.generation.as_ref().unwrap().proxies[0].clone();
        let (mut attempts, mut expected) = (Vec::new(), Vec::new());
        let check = async |attempts: &[_], expected: &[Resolution]| {
            let ordinal = story.operator.generation();
            let request = ResolveCommits { ordinal, attempts: attempts.into() };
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
                    priority: Priority::Normal,
                    holds_turn: false,
                    tag: None,
                    id: sent,
                    read_version,
                    reads: Default::default(),
                    writes: Default::default(),
                    mutations: std::iter::repeat_n(set, values).collect(),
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
