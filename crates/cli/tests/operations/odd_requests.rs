//! Requests that decode, but that our own client would never send. No node may die of one.

use std::time::Duration;

use ledgerline_protocol::{
    CommitId, ConflictRange, ConflictRanges, Key, KeyRange, Mutation, MutationKind, Mutations,
    Trust, Version,
    messages::{
        proxy::{Commit, GetReadVersion, Priority, ResolveCommits},
        storage::{Cut, Get, Measure, Scan, Watch},
    },
};
use ledgerline_rpc::{Peer, Rpc};
use ledgerline_runtime::real::{self, Tls};
use rand::{random, random_range, seq::IndexedRandom};

use crate::{Fixture, eventually, increment};

fn one_of<T: Clone>(choices: &[T]) -> T {
    choices.choose(&mut rand::rng()).unwrap().clone()
}

fn number() -> u64 {
    one_of(&[0, 1, 2, 1000, u64::MAX, u64::MAX - 1, i64::MAX as u64, random()])
}

fn version(now: Version) -> Version {
    one_of(&[now, now, now, now.plus(1), now.minus(6_000_000), Version(number())])
}

fn key() -> Key {
    let len = one_of(&[0, 1, 1, 2, 3, 14, 14, 18, 40, 10_000, 10_001, 65_535]);
    let mut key = vec![one_of(&[0, b'k', 0xfe, 0xff]); len];
    key.iter_mut().rev().take(random_range(0..6)).for_each(|byte| *byte = one_of(&[0, 0, 1, 0xff]));
    key.into()
}

fn range() -> KeyRange {
    KeyRange { begin: key(), end: key() }
}

fn conflict_ranges() -> ConflictRanges {
    let ranges: Vec<_> = (0..random_range(0..3)).map(|_| range()).collect();
    let packed = ranges.iter().map(|KeyRange { begin, end }| {
        ConflictRange::between(begin, end).unwrap_or(ConflictRange::Key(begin))
    });
    packed.collect()
}

fn mutations() -> Mutations {
    let kinds: Vec<_> = (0..=u8::MAX).filter_map(MutationKind::from_byte).collect();
    let parts: Vec<_> = (0..random_range(0..3)).map(|_| (one_of(&kinds), key(), key())).collect();
    parts.iter().map(|(kind, key, operand)| Mutation::new(*kind, key, operand)).collect()
}

async fn send_one_of_each(peer: &Peer, now: Version) {
    let ordinal = one_of(&[0, 1, 1, number()]);
    let priority = one_of(&[Priority::Batch, Priority::Normal, Priority::System]);
    let id = CommitId { client: number(), attempt: number() };
    let (reads, writes, mutations) = (conflict_ranges(), conflict_ranges(), mutations());
    let read_version = version(now);
    let (rows_max, bytes_max) = (number() as u32, number() as u32);
    let cut =
        one_of(&[None, Some(Cut::EveryBytes(number())), Some(Cut::ByTraffic(number() as u32))]);

    let _watch = peer.stream(&Watch { version: version(now), key: key(), value: Some(key()) });
    peer.call(&GetReadVersion {
        run: None,
        confirming: None,
        is_upkeep: false,
        ordinal,
        priority,
        transactions: number() as u32,
        patience: Duration::from_secs(number()),
        origin: None,
        probes: Default::default(),
    });
    peer.call(&Commit {
        ordinal,
        run: None,
        priority,
        holds_turn: false,
        origin: None,
        tag: None,
        id,
        read_version,
        reads,
        writes,
        mutations,
        bounded_adds: Vec::new(),
    });
    peer.call(&ResolveCommits {
        ordinal,
        run: None,
        attempts: vec![(id, version(now)); random_range(0..3)],
    });
    peer.call(&Get { version: version(now), key: key() });
    peer.call(&Scan {
        version: version(now),
        range: range(),
        reverse: random(),
        rows_max,
        bytes_max,
        is_bulk: false,
        prefetch: None,
    });
    peer.call(&Measure { ranges: vec![range()], cut });
    peer.call(&Measure { ranges: vec![KeyRange::ALL], cut });
    _ = eventually(peer.call(&Measure { ranges: vec![range(), KeyRange::ALL], cut })).await;
}

#[tokio::test]
async fn no_request_from_a_client_kills_a_node() {
    let Fixture { cluster, _dir } = &mut Fixture::start(|plan| plan.tls = true).await;
    let tls = Tls::load(&cluster.plan().certificate(Trust::Client)).unwrap();
    let rpc = Rpc::new(real::runtime(Some(tls)), cluster.id());
    let peers: Vec<_> = cluster.nodes().iter().map(|node| rpc.peer(&node.address)).collect();
    for _ in 0..100 {
        let now = eventually(cluster.database().begin().read_version()).await.unwrap();
        for peer in peers.iter().cycle().take(90) {
            send_one_of_each(peer, now).await;
        }
        (0..3).for_each(|index| cluster.node(index).check_running().unwrap());
    }
    // Lets what was committed leave storage's window and reach its engine.
    tokio::time::sleep(Duration::from_secs(7)).await;
    eventually(cluster.database().run(async |transaction| {
        transaction.clear("count");
        Ok(())
    }))
    .await
    .unwrap();
    assert_eq!(increment(cluster.database()).await, 1);
    (0..3).for_each(|index| cluster.node(index).check_running().unwrap());
}
