//! The largest transactions, where each of their ranges concerns every resolver.

use ledgerline_client::{Options, Transaction};
use ledgerline_protocol::{
    BootId, CommitId, Process, Trust, Version,
    limits::KEY_BYTES_MAX,
    messages::{
        control::Configure,
        log::PayloadId,
        proxy::{Resolution, ResolveCommits},
        resolver::{CheckId, CheckShare},
    },
    share,
};

use ledgerline_sim::{
    scenario::Scenario,
    world::{Barrier, Link},
};
use ledgerline_stories::{SECOND, application, inspect::view, stage};

fn commit_with(resolvers: u32, fill: fn(&Transaction)) {
    stage(Scenario::calm(9), async move |cluster, story| {
        assert!(story.operator.configure(Configure::Resolvers(Some(resolvers))).await);
        cluster.sleep(3 * SECOND).await;
        let before = story.operator.generation();
        let fill = async |transaction: Transaction| {
            fill(&transaction);
            Ok(())
        };
        let options = Options { retry_limit: Some(10), ..Options::default() };
        let outcome = application(cluster).with_options(options).run(fill).await;
        let recoveries = story.operator.generation() - before;
        assert_eq!((outcome, recoveries), (Ok(()), 0), "the outcome, and the recoveries");
    });
}

/// Each key begins with its versionstamp, so it could be any resolver's.
fn set_stamped_keys(transaction: &Transaction) {
    for number in 0..990u16 {
        let mut key = vec![0; KEY_BYTES_MAX];
        key[10..12].copy_from_slice(&number.to_be_bytes());
        transaction.set_versionstamped_key(key, "");
    }
}

#[test]
fn the_largest_transaction_causes_no_recovery_with_six_resolvers() {
    commit_with(6, set_stamped_keys);
}

#[test]
fn the_largest_transaction_causes_no_recovery_with_seven_resolvers() {
    commit_with(7, set_stamped_keys);
}

#[test]
fn wide_ranges_with_long_bounds_cause_no_recovery_with_eight_resolvers() {
    commit_with(8, |transaction| {
        for number in 0..240 {
            let bound = |first| [&[first, number][..], &[1; KEY_BYTES_MAX - 2]].concat();
            transaction.add_read_conflict_range(bound(0), bound(0xfe));
            transaction.add_write_conflict_range(bound(0), bound(0xfe));
        }
        transaction.set("key", "");
    });
}

/// Every resolver gets the whole of a fence, which is 440 kB for the most attempts that may be named.
#[test]
fn resolving_the_most_attempts_causes_no_recovery_with_160_resolvers() {
    const RESOLVERS: usize = 160;
    stage(Scenario::calm(RESOLVERS + 10), async |cluster, story| {
        assert!(story.operator.configure(Configure::Resolvers(Some(RESOLVERS as u32))).await);
        cluster.sleep(3 * SECOND).await;
        let client = application(cluster);
        let version = client.run(|tx| tx.read_version()).await.unwrap();
        let state = client.view().get().unwrap().cluster_state.clone();
        let generation = state.generation.as_ref().unwrap();
        assert_eq!(generation.resolvers.len(), RESOLVERS);

        let attempts = 0..ResolveCommits::ATTEMPTS_MAX as u64;
        let attempts = attempts.map(|attempt| (CommitId { client: 1, attempt }, version));
        let request =
            ResolveCommits { ordinal: state.ordinal(), run: None, attempts: attempts.collect() };
        let resolutions = client.rpc().call(&generation.proxies[0].address, &request).await;
        let resolutions = resolutions.unwrap().unwrap();
        assert!(resolutions == vec![Resolution::NotCommitted; request.attempts.len()]);
        assert_eq!(story.operator.generation(), state.ordinal());
    });
}

/// Probes pass on the connections that are open, so only the sequencer's complaints tell of it.
#[test]
fn a_machine_that_cannot_be_dialled_is_no_resolver_although_all_are_wanted() {
    for victim in 0..5 {
        stage(Scenario::calm(5), async move |cluster, story| {
            let (machines, to) = (cluster.machines(), cluster.machines()[victim].id);
            let links = machines.iter().filter(|it| it.id != to).map(|it| Link { from: it.id, to });
            cluster.network.bar_dials(&Vec::from_iter(links), Barrier::Refuse);
            let widen = async {
                assert!(story.operator.configure(Configure::Resolvers(Some(5))).await);
                cluster.sleep(30 * SECOND).await;
            };
            story.demand_progress(widen).await.unwrap();
        });
    }
}

/// A node that has restarted may get a seat again while a past map names its earlier boot, whose writes it lacks.
#[test]
fn a_resolver_answers_no_share_for_another_boot() {
    stage(Scenario::calm(5), async |cluster, story| {
        let generation = view(story).cluster_state.generation.clone().unwrap();
        let Process { address, boot, .. } = &generation.resolvers[0].process;
        let node = cluster.connect(&cluster.director, cluster.network.add_machine(), Trust::Node);
        for (named, is_answered) in [(*boot, true), (BootId(boot.0 ^ 1), false)] {
            let request = CheckShare {
                generation: generation.id(),
                boot: named,
                check: CheckId { payload: PayloadId { proxy: 0, sequence: 0 }, attempt: 0 },
                seat: 0,
                transactions: 0,
                floor: Version(0),
                is_whole: true,
                lifetime: 1,
                share: share::encode(&[]),
            };
            assert_eq!(node.rpc().call(address, &request).await.is_ok(), is_answered);
        }
    });
}
