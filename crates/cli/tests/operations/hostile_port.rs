//! Garbage, huge frames and idle connections on every node's port, while commits must go on.

use std::{fs, time::Duration};

use futures::future::join_all;
use ledgerline_cli::local::LocalCluster;
use ledgerline_protocol::{
    Address, KeyRange,
    MutationKind::AppendIfFits,
    Trust, codec,
    messages::{
        Request,
        control::Identify,
        log::Stage,
        storage::{Cut, Measure, Scan},
    },
};
use ledgerline_rpc::Rpc;
use ledgerline_runtime::{
    Socket,
    real::{self, Tls},
};
use rand::RngCore;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    process::Command,
};

use crate::{Fixture, eventually, increment};

const MEMORY_BYTES: u64 = 256 << 20;
const IDLE_CONNECTIONS: usize = 3000;
const HUGE_FRAME_BYTES: u32 = 60 << 20;

pub fn frame(kind: u8, tag: u8, body: &[u8]) -> Vec<u8> {
    let content = [&[kind, tag][..], &1u64.to_le_bytes(), body].concat();
    let checksum = codec::checksum(&content) as u32;
    [&(content.len() as u32).to_le_bytes()[..], &checksum.to_le_bytes(), &content].concat()
}

fn noise(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    rand::rng().fill_bytes(&mut bytes);
    bytes
}

/// A connection that has got as far as an honest caller's would before its first request.
async fn greeted(cluster: &LocalCluster, address: &Address, protocol: u32) -> Box<dyn Socket> {
    let mut socket = real::connect(address, None).await.unwrap();
    socket.write_all(&frame(0, 0, &codec::encode(&(protocol, cluster.id())))).await.unwrap();
    socket
}

pub fn allow_many_connections() {
    let limit = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
}

fn assert_alive_and_within_budget(cluster: &mut LocalCluster) {
    for index in 0..cluster.nodes().len() {
        let node = cluster.node(index);
        node.check_running().unwrap();
        let status = fs::read_to_string(format!("/proc/{}/status", node.pid)).unwrap();
        let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        let peak_bytes = peak.trim_end_matches("kB").trim().parse::<u64>().unwrap() << 10;
        assert!(peak_bytes < MEMORY_BYTES, "{} took {} MiB", node.machine, peak_bytes >> 20);
    }
}

#[tokio::test]
async fn strangers_cannot_stop_commits() {
    allow_many_connections();
    let mut fixture = Fixture::start(|plan| plan.tls = true).await;
    let (database, address) = (fixture.cluster.database(), fixture.cluster.plan().address(0));
    let mut held = Vec::new();
    for round in 1..=30 {
        for opening in
            [&b""[..], b"GET / HTTP/1.1\r\n\r\n", b"ledger:t", b"ledger:t\x16\x03\x01\x40\x00"]
        {
            let mut stream = TcpStream::connect(address.as_str()).await.unwrap();
            _ = eventually(stream.write_all(&[opening, &noise(1 << 20)].concat())).await;
        }
        for index in 0..IDLE_CONNECTIONS / 20 {
            let mut stream = TcpStream::connect(address.as_str()).await.unwrap();
            _ = stream.write_all(&b"ledger:t\x16\x03"[..index % 11]).await;
            held.push(stream);
        }
        assert_eq!(increment(database).await, round);
    }
    fixture.shell("set newcomer welcome").await.output();
    assert_alive_and_within_budget(&mut fixture.cluster);
}

#[tokio::test]
async fn callers_that_got_in_cannot_stop_commits_with_garbage_or_idleness() {
    allow_many_connections();
    let mut fixture = Fixture::start(|_| {}).await;
    let cluster = &fixture.cluster;
    let mut held = Vec::new();
    for round in 1..=30 {
        for node in cluster.nodes() {
            let claims = [0, u32::MAX, HUGE_FRAME_BYTES].map(|len| len.to_le_bytes().to_vec());
            for claim in claims.into_iter().chain([vec![], frame(200, 0, b"")]) {
                let mut socket = greeted(cluster, &node.address, codec::PROTOCOL_VERSION).await;
                _ = eventually(socket.write_all(&[claim, noise(10_000)].concat())).await;
                held.push(socket);
            }
        }
        for _ in 0..IDLE_CONNECTIONS / 30 {
            held.push(greeted(cluster, &cluster.nodes()[0].address, codec::PROTOCOL_VERSION).await);
        }
        assert_eq!(increment(cluster.database()).await, round);
    }
    fixture.shell("set newcomer welcome").await.output();
    assert_alive_and_within_budget(&mut fixture.cluster);
}

#[tokio::test]
async fn many_huge_frames_that_never_end_take_bounded_memory() {
    let mut fixture = Fixture::start(|_| {}).await;
    let cluster = &fixture.cluster;
    let unfinished = [&HUGE_FRAME_BYTES.to_le_bytes()[..], &noise(30 << 20)].concat();
    let mut held = Vec::new();
    for round in 1..=30 {
        let mut socket =
            greeted(cluster, &cluster.nodes()[0].address, codec::PROTOCOL_VERSION).await;
        _ = eventually(socket.write_all(&unfinished)).await;
        held.push(socket);
        assert_eq!(increment(cluster.database()).await, round);
    }
    let largest = cluster.database().run(|transaction| async move {
        (0..95).for_each(|key| transaction.set([key], noise(100_000)));
        Ok(())
    });
    eventually(largest).await.unwrap();
    assert_alive_and_within_budget(&mut fixture.cluster);
}

/// Frames with this tag get room of their own, and without TLS every caller is taken for a node.
#[tokio::test]
async fn many_payloads_that_never_end_take_bounded_memory() {
    let mut fixture = Fixture::start(|_| {}).await;
    let cluster = &fixture.cluster;
    let payload = frame(2, Stage::TAG, &noise(15 << 20));
    let mut held = Vec::new();
    for round in 1..=40 {
        let mut socket =
            greeted(cluster, &cluster.nodes()[0].address, codec::PROTOCOL_VERSION).await;
        _ = eventually(socket.write_all(&payload[..payload.len() - 1])).await;
        held.push(socket);
        assert_eq!(increment(cluster.database()).await, round);
    }
    assert_alive_and_within_budget(&mut fixture.cluster);
}

#[tokio::test]
async fn many_callers_that_never_read_their_replies_take_bounded_memory() {
    let mut fixture = Fixture::start(|_| {}).await;
    let cluster = &fixture.cluster;
    // Each asks for about 20 MB.
    let questions = frame(2, Identify::TAG, b"").repeat(40_000);
    let mut held = Vec::new();
    for round in 1..=80 {
        let mut socket =
            greeted(cluster, &cluster.nodes()[0].address, codec::PROTOCOL_VERSION).await;
        _ = tokio::time::timeout(Duration::from_millis(200), socket.write_all(&questions)).await;
        held.push(socket);
        assert_eq!(increment(cluster.database()).await, round);
    }
    assert_alive_and_within_budget(&mut fixture.cluster);
}

#[tokio::test]
async fn another_protocol_version_is_told_so() {
    let Fixture { cluster, _dir } = &Fixture::start(|_| {}).await;
    let mut socket =
        greeted(cluster, &cluster.nodes()[0].address, codec::PROTOCOL_VERSION + 1).await;
    let mut answer = Vec::new();
    eventually(socket.read_to_end(&mut answer)).await.unwrap();
    assert!(String::from_utf8_lossy(&answer).contains("protocol version"));
}

/// Three nodes that all hold a megabyte, under long keys.
async fn with_a_megabyte() -> Fixture {
    let fixture = Fixture::start(|_| {}).await;
    let fill = fixture.cluster.database().run(async |transaction| {
        (0..=u8::MAX).for_each(|key| transaction.set([key / 2, key].repeat(1000), [key; 2000]));
        Ok(())
    });
    eventually(fill).await.unwrap();
    fixture
}

#[tokio::test]
async fn reads_that_waited_for_one_version_are_not_all_answered_at_once() {
    let mut fixture = with_a_megabyte().await;
    let database = fixture.cluster.database();
    let peer = database.rpc().peer(&fixture.cluster.plan().address(0));
    for _ in 0..5 {
        let version = eventually(database.run(|tx| tx.read_version())).await.unwrap().plus(1);
        let (range, rows_max, bytes_max) = (KeyRange::USER, u32::MAX, u32::MAX);
        let scan = Scan {
            version,
            range,
            reverse: false,
            rows_max,
            bytes_max,
            is_bulk: false,
            prefetch: None,
        };
        let replies: Vec<_> = (0..500).map(|_| peer.call(&scan)).collect();
        increment(database).await;
        eventually(join_all(replies)).await;
    }
    assert_alive_and_within_budget(&mut fixture.cluster);
}

#[tokio::test]
async fn a_small_request_for_estimates_cannot_take_much_memory() {
    let mut fixture = with_a_megabyte().await;
    let (database, address) = (fixture.cluster.database(), fixture.cluster.plan().address(0));
    let measure = Measure { ranges: vec![KeyRange::ALL; 1000], cut: Some(Cut::EveryBytes(1)) };
    _ = eventually(database.rpc().call(&address, &measure)).await;
    assert_eq!(increment(database).await, 1);
    assert_alive_and_within_budget(&mut fixture.cluster);
}

#[tokio::test]
async fn one_small_transaction_may_append_to_more_than_fits_in_memory() {
    const KEYS: u16 = 1500;
    let mut fixture = Fixture::start(|_| {}).await;
    let database = fixture.cluster.database();
    for first in (0..KEYS).step_by(10) {
        let fill = database.run(async |transaction| {
            (first..first + 10).for_each(|key| transaction.set(key.to_be_bytes(), [0; 99_000]));
            Ok(())
        });
        eventually(fill).await.unwrap();
    }
    let append = database.run(async |transaction| {
        (0..KEYS).for_each(|key| transaction.atomic(AppendIfFits, key.to_be_bytes(), "!"));
        Ok(())
    });
    eventually(append).await.unwrap();
    for key in (0..KEYS).step_by(7) {
        let value = eventually(database.run(|tx| tx.get(key.to_be_bytes()))).await.unwrap();
        assert_eq!(value.map(|value| value.len()), Some(99_001));
    }
    assert_alive_and_within_budget(&mut fixture.cluster);
}

#[tokio::test]
async fn strangers_and_clients_leave_a_node_descriptors_for_its_files() {
    const LIMIT: usize = 1024;
    allow_many_connections();
    let mut fixture = Fixture::start(|plan| plan.tls = true).await;
    fixture.cluster.node(0).kill();
    let (plan, address) = (fixture.cluster.plan(), fixture.cluster.plan().address(0));
    let mut node = Command::new("prlimit");
    node.arg(format!("--nofile={LIMIT}")).args(plan.argv(0)).kill_on_drop(true);
    let node = node.stderr(fs::File::create(plan.log_file(0)).unwrap()).spawn().unwrap();
    let client = Tls::load(&plan.certificate(Trust::Client)).unwrap();
    let call = async || loop {
        let peer =
            Rpc::new(real::runtime(Some(client.clone())), fixture.cluster.id()).peer(&address);
        match peer.ping().await {
            Ok(()) => return peer,
            Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    };
    let check = || {
        let open = fs::read_dir(format!("/proc/{}/fd", node.id().unwrap())).unwrap().count();
        assert!(open < LIMIT * 7 / 8, "{open} descriptors are open");
    };
    eventually(call()).await;

    let (mut strangers, mut clients) = (Vec::new(), Vec::new());
    for _ in 0..LIMIT {
        let mut stranger = TcpStream::connect(address.as_str()).await.unwrap();
        _ = eventually(stranger.read_u8()).await;
        strangers.push(stranger);
        check();
    }
    for _ in 0..LIMIT {
        clients.push(eventually(call()).await);
        check();
    }
    assert_eq!(increment(fixture.cluster.database()).await, 1);
    assert!(!fs::read_to_string(plan.log_file(0)).unwrap().contains("Too many open files"));
}
