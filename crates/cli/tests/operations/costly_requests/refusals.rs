//! What a client may not ask is refused with the reason, and leaves room for the others.

use ledgerline_protocol::{
    CommitId, ConflictRange, Key, KeyRange,
    MutationKind::Set,
    Version,
    messages::{
        proxy::{Abort, Commit, CommitOutcome, ResolveCommits},
        storage::{Get, Measure, Watch},
    },
};
use ledgerline_rpc::RpcError;

use super::{
    attack::{Attacker, Keys, Order::*, REGION, Reach, Step, Transaction, Write},
    start,
};
use crate::{Fixture, eventually, increment};

#[track_caller]
fn check_invalid(outcome: Result<CommitOutcome, RpcError>, words: &str) {
    match &outcome {
        Ok(CommitOutcome::NotCommitted(Abort::Invalid(reason))) if reason.contains(words) => {}
        _ => panic!("expected \"{words}\": {outcome:?}"),
    }
}

#[track_caller]
fn check_refused<T>(reply: Result<T, RpcError>, words: &str) {
    match reply.err() {
        Some(RpcError::Refused(reason)) if reason.contains(words) => {}
        error => panic!("expected \"{words}\": {error:?}"),
    }
}

#[tokio::test]
async fn a_client_cannot_make_transactions_conflict_over_system_keys() {
    let Fixture { cluster, _dir } = &start().await;
    let attacker = Attacker::new(cluster);
    // Every commit is taken to have read a key above all that are stored.
    let fences = ConflictRange::Span { begin: b"\xff\xff", end: b"\xff\xff\xff\xff" };
    let all = ConflictRange::Span { begin: b"", end: b"\xff\xff" };
    for range in [all, fences, ConflictRange::Key(b"\xff/distributor")] {
        let commit = |ordinal, version| Commit {
            writes: [range].into_iter().collect(),
            ..Transaction::default().commit(0, ordinal, version)
        };
        check_invalid(attacker.commit(commit).await, "system keys");
    }
}

#[tokio::test]
async fn a_request_beyond_a_limit_is_told_which() {
    let Fixture { cluster, _dir } = &start().await;
    let attacker = Attacker::new(cluster);
    let commit = async |transaction: Transaction| {
        attacker.commit(|ordinal, version| transaction.commit(0, ordinal, version)).await
    };
    let reads = |count, order| Transaction {
        reads: Some((count, Keys::short(order, 0), Reach::Little)),
        ..Default::default()
    };
    let sets = Transaction::of(300_000, &[Write::Point(Set, Keys::short(Rising, 0), 0)]);
    check_invalid(commit(sets).await, "200000 mutations");
    check_invalid(commit(reads(300_000, Rising)).await, "200000 conflict ranges");
    check_invalid(commit(reads(10_000, Falling)).await, "in order");

    let peer = attacker.peer();
    let get = Get { version: Version(0), key: vec![0; 1 << 20].into() };
    check_refused(eventually(peer.call(&get)).await, "bytes");
    let measure = Measure { ranges: vec![KeyRange::new("", ""); 2000], cut: None };
    check_refused(eventually(peer.call(&measure)).await, "ranges");
    let (ordinal, proxy) = attacker.proxy().await;
    let attempts = vec![(CommitId { client: 0, attempt: 0 }, Version(0)); 20_001];
    check_refused(
        eventually(proxy.call(&ResolveCommits { ordinal, run: None, attempts })).await,
        "attempts",
    );
    check_refused(commit(reads(2_700_000, Rising)).await, "bytes");
    assert_eq!(increment(cluster.database()).await, 1);
}

#[tokio::test]
async fn endless_watches_of_one_client_leave_room_for_another() {
    let Fixture { cluster, _dir } = &start().await;
    let (mut greedy, modest) = (Attacker::new(cluster), Attacker::new(cluster));
    increment(cluster.database()).await;
    greedy.take(&Step::Watches(20_000, Keys::short(Rising, 0), None)).await;

    let watch = Watch {
        version: modest.now().await,
        key: Key::from("count"),
        value: Some(1u64.to_le_bytes().to_vec().into()),
    };
    let mut replies = modest.peer().stream(&watch);
    eventually(modest.peer().ping()).await.unwrap();
    increment(cluster.database()).await;
    assert!(matches!(eventually(replies.next()).await, Ok(Ok(_))));

    // Beyond its share, a client is at least told of a change that has already happened.
    let stale = Watch { version: greedy.now().await, key: REGION.begin, value: Some("old".into()) };
    super::settle(cluster).await;
    assert!(matches!(eventually(greedy.peer().stream(&stale).next()).await, Ok(Ok(_))));
}
