//! Real connections, while both their ends move between the node's thread and its socket threads.

use std::{cell::Cell, rc::Rc, sync::Arc, time::Duration};

use bytes::{Buf, Bytes};
use futures::{
    FutureExt, StreamExt,
    future::{join, join_all},
    stream,
};
use ledgerline_protocol::{
    Address, ClusterId, CommitId, Trust, Version,
    messages::{control::Padding, proxy::Commit},
};
use ledgerline_rpc::{
    Access, ClusterIdentity, Incoming, Intake, Meter, Peer, Prepared, Rpc, serve_movable,
};
use ledgerline_runtime::{
    Listener, Runtime, Tasks, is_socket_thread, race,
    real::{TcpListener, node_runtime},
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const CLUSTER: ClusterId = ClusterId(1);
const PATIENCE: Duration = Duration::from_secs(120);

struct Numbered {
    number: u32,
    is_from_socket_thread: bool,
}

/// Mostly small, and now and then of two megabytes.
fn request(number: u32) -> Padding {
    let words = if number % 500 == 499 { 1 << 19 } else { 1 << (number % 12) };
    Padding(Bytes::from(number.to_le_bytes().repeat(words)))
}

impl Prepared for Numbered {
    type Request = Padding;

    fn prepare(Padding(bytes): Padding, _: Trust) -> Self {
        let number = bytes.clone().get_u32_le();
        assert!(bytes == request(number).0, "the bytes have changed on their way");
        Self { number, is_from_socket_thread: is_socket_thread() }
    }
}

/// Starts a callee. Returns a way to connect to it, and how many requests each kind of thread prepared.
fn start(runtime: &Runtime, tasks: &Tasks) -> (impl Fn() -> Peer + use<>, Rc<[Cell<u32>; 2]>) {
    let mut listener = TcpListener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
    let address = Address::new(listener.local_address().unwrap().to_string());
    let prepared = Rc::<[Cell<u32>; 2]>::default();
    let (rpc, counts, spawner) =
        (Rpc::new(runtime.clone(), CLUSTER), prepared.clone(), tasks.clone());
    let (runtime, identity) = (runtime.clone(), ClusterIdentity::of_node(CLUSTER, address.clone()));
    tasks.spawn(async move {
        while let Ok(accepted) = listener.accept().await {
            let (runtime, counts, mut expected) = (runtime.clone(), counts.clone(), 0..);
            let handle = move |incoming: Incoming| {
                let (Numbered { number, is_from_socket_thread }, reply) =
                    incoming.prepared().unwrap();
                assert_eq!(Some(number), expected.next(), "requests are out of order");
                counts[usize::from(is_from_socket_thread)].update(|count| count + 1);
                reply.send(&());
            };
            let identity = identity.clone();
            spawner.spawn(async move {
                let intake = Intake::new(1 << 30);
                serve_movable::<Numbered>(
                    &runtime,
                    &identity,
                    &intake,
                    accepted,
                    Default::default(),
                    handle,
                )
                .await
            });
        }
    });
    (move || rpc.separate().peer(&address), prepared)
}

async fn move_at_random<T>(runtime: &Runtime) -> T {
    loop {
        runtime.use_socket_threads(runtime.random_below(2) == 0);
        runtime.sleep_exactly(Duration::from_micros(200)).await;
    }
}

#[tokio::test]
async fn moving_connections_keep_every_request_in_order() {
    let runtime = node_runtime(None, 4);
    Tasks::run(&runtime, async |tasks| {
        let (connect, prepared) = start(&runtime, &tasks);
        let exchanges = join_all([1, 2, 16, 600].map(async |in_flight| {
            let peer = connect();
            let calls = stream::iter(0..2000).map(|number| peer.call(&request(number)));
            calls.buffered(in_flight).map(Result::unwrap).count().await
        }));
        runtime.timeout(PATIENCE, race(move_at_random(&runtime), exchanges)).await.unwrap();
        assert!(prepared.iter().all(|count| count.get() > 0), "{prepared:?}");
    })
    .await;
}

#[tokio::test]
async fn a_stuck_node_is_silent_and_a_dropped_connection_closes() {
    let runtime = node_runtime(None, 2);
    runtime.use_socket_threads(true);
    Tasks::run(&runtime, async |tasks| {
        let scope = tasks.scope();
        let peer = start(&runtime, &scope).0();
        peer.call(&request(0)).await.unwrap();

        let (address, (sender, has_pong)) = (peer.address().clone(), std::sync::mpsc::channel());
        let (connected, is_connected) = futures::channel::oneshot::channel();
        let (stuck, is_stuck) = std::sync::mpsc::channel();
        tokio::task::spawn_blocking(move || {
            let tokio = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
            tokio.block_on(async {
                let runtime = node_runtime(None, 1);
                let peer = Rpc::new(runtime.clone(), CLUSTER).peer(&address);
                connected.send(peer.ping().await).unwrap();
                is_stuck.recv().unwrap();
                sender.send(runtime.timeout(Duration::from_millis(100), peer.ping()).await.is_ok())
            })
        });
        is_connected.await.unwrap().unwrap();
        stuck.send(()).unwrap();
        assert!(!has_pong.recv().unwrap(), "a socket thread has answered for the node");

        drop(scope);
        let closed = async { while peer.ping().await.is_ok() {} };
        runtime.timeout(PATIENCE, closed).await.unwrap();
    })
    .await;
}

#[tokio::test]
async fn the_last_bytes_arrive_before_a_moving_socket_closes() {
    let runtime = node_runtime(None, 3);
    let mut listener = TcpListener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
    let address = Address::new(listener.local_address().unwrap().to_string());
    let exchanges = async {
        // The largest is more than the kernel holds for a socket.
        for words in [0, 1, 1 << 10, 1 << 16, 1 << 22].repeat(4) {
            let (dialled, accepted) = join(runtime.connect(&address), listener.accept()).await;
            let (mut writer, mut reader) = (dialled.unwrap(), accepted.unwrap().socket);
            let sent = Bytes::from_iter((0u32..words).flat_map(u32::to_le_bytes));
            let bytes = sent.clone();
            let write = async move { writer.write_all(&bytes).await.unwrap() };
            let (read, received) = async move {
                let mut received = Vec::new();
                reader.read_to_end(&mut received).await.map(|_| received)
            }
            .remote_handle();
            join(runtime.movable(write), runtime.movable(read)).await;
            assert!(received.await.unwrap() == sent, "of {words} words, some are lost or changed");
        }
    };
    runtime.timeout(PATIENCE, race(move_at_random(&runtime), exchanges)).await.unwrap();
}

/// Whether a socket thread has prepared the commit.
struct Origin(bool);

impl Prepared for Origin {
    type Request = Commit;

    fn prepare(_: Commit, _: Trust) -> Self {
        Self(is_socket_thread())
    }
}

#[tokio::test]
async fn a_commit_counts_against_its_tenants_rate_only_once_it_is_opened() {
    let runtime = node_runtime(None, 2);
    runtime.use_socket_threads(true);
    let mut listener = TcpListener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
    let address = Address::new(listener.local_address().unwrap().to_string());
    let (meter, was_moved) = (Arc::new(Meter::new(None)), Rc::new(Cell::new(false)));
    let access = Access { meter: Some(meter.clone()), ..Access::default() };
    let moved = was_moved.clone();
    let handle = move |incoming: Incoming| {
        let before = meter.usage().written_bytes;
        moved.set(incoming.prepared::<Origin>().unwrap().0.0);
        assert!(meter.usage().written_bytes > before, "it was charged while it could still wait");
    };
    let serve = async {
        let (identity, intake) =
            (ClusterIdentity::of_node(CLUSTER, address.clone()), Intake::new(1 << 30));
        let accepted = listener.accept().await.unwrap();
        serve_movable::<Origin>(&runtime, &identity, &intake, accepted, access, handle).await
    };
    let (reads, writes, mutations, priority) = Default::default();
    let (id, read_version) = (CommitId { client: 1, attempt: 1 }, Version(1));
    let commit = Commit {
        ordinal: 0,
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
    };
    let send = async {
        let peer = Rpc::new(runtime.clone(), CLUSTER).peer(&address);
        while !was_moved.get() {
            _ = peer.call(&commit).await;
        }
    };
    runtime.timeout(PATIENCE, race(serve, send)).await.unwrap();
    assert!(was_moved.get());
}
