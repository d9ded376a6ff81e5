//! Conflict ranges that are within every limit, and that resolvers would copy many times.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use futures::future::join_all;
use ledgerline_protocol::{
    ConflictRange, ConflictRanges,
    messages::proxy::Commit,
    status::{Role, Status},
};
use tokio::time::{sleep, timeout};

use super::{
    Cost, MEMORY_BYTES,
    attack::{Attacker, Transaction},
    lone_attacker::status,
    start,
};
use crate::{Fixture, eventually};

/// The shares of all resolvers go to the sequencer in one frame.
#[tokio::test]
async fn a_legal_transaction_commits_with_eight_resolvers() {
    let fixture = Fixture::start_alone(|plan| {
        (plan.nodes, plan.memory_bytes) = (8, Some(2 << 30));
        plan.node_arguments.extend(["--failure-timeout", "2s"].map(String::from));
    })
    .await;
    let cluster = &fixture.cluster;
    fixture.run(&["configure", "--resolvers", "8"]).await.output();
    let resolvers =
        |it: &Status| it.nodes.iter().filter(|node| node.roles.contains(&Role::Resolver)).count();
    eventually(cluster.wait_for(|status| resolvers(status) == 8)).await;
    sleep(Duration::from_secs(5)).await;
    let before = status(cluster).await.generation;

    // 9 MB of keys that begin with their versionstamps.
    let commit = cluster.database().run(async |transaction| {
        for index in 0..1000u32 {
            let key = [&[0; 9000][..], &index.to_be_bytes(), &0u32.to_le_bytes()].concat();
            transaction.set_versionstamped_key(key, "");
        }
        Ok(())
    });
    let outcome = timeout(Duration::from_secs(20), commit).await;
    let after = status(cluster).await;
    let reasons = after.recoveries.iter().filter(|it| it.generation > before).map(|it| &it.reason);
    assert!(
        outcome.is_ok() && after.generation == before,
        "{outcome:?}, after {} recoveries: {:#?}",
        after.generation - before,
        Vec::from_iter(reasons),
    );
}

/// A bucket of the resolver's history that is split gives each half a copy of the spans over it.
#[tokio::test]
async fn conflict_ranges_keep_a_resolver_within_its_memory() {
    let Fixture { cluster, _dir } = &mut start().await;
    let attacker = Attacker::new(cluster);
    let (ordinal, proxy) = attacker.proxy().await;
    let key = |region: u32, row: u32, bytes: usize| {
        let mut key = [&b"x"[..], &region.to_be_bytes(), &row.to_be_bytes()].concat();
        key.resize(bytes, 0);
        key
    };
    let (began, mut replies) = (Instant::now(), VecDeque::new());
    for region in (0..).take_while(|_| began.elapsed() < Duration::from_secs(6)) {
        let (begin, end) = (key(region, 0, 65_000), key(region, u32::MAX, 65_000));
        let mut parts =
            vec![ConflictRanges::from_iter([ConflictRange::Span { begin: &begin, end: &end }])];
        for part in 0..10 {
            let keys = Vec::from_iter((1..=120).map(|row| key(region, part * 120 + row, 1030)));
            parts.push(keys.iter().map(|key| ConflictRange::Key(key)).collect());
        }
        let version = attacker.last_version().await;
        replies.push_back(join_all(parts.into_iter().map(|writes| {
            proxy.call(&Commit { writes, ..Transaction::default().commit(0, ordinal, version) })
        })));
        if replies.len() > 3 {
            eventually(replies.pop_front().unwrap()).await;
        }
    }
    let cost = Cost::so_far_of(cluster);
    assert!(cost.memory_mib << 20 < MEMORY_BYTES, "{cost:?}");
}
