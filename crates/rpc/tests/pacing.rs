//! Paced connections over real sockets. Each end waits for the other's reports, and must never do so for ever.

use std::time::Duration;

use futures::future::{join, join_all};
use ledgerline_protocol::{
    Address, ClusterId, KeyRange, Mutation, MutationKind, Version,
    messages::{
        Request,
        changes::{Changes, Committed, FollowChanges},
        control::Padding,
    },
};
use ledgerline_rpc::{ClusterIdentity, Incoming, Intake, Peer, Rpc, serve};
use ledgerline_runtime::{Listener, Tasks, real};

const CLUSTER: ClusterId = ClusterId(1);
const SIZES: [usize; 7] = [10, 31_000, 33_000, 66_000, 6_000_000, 10, 6_000_000];

async fn with_peer(work: impl AsyncFnOnce(&Peer)) {
    let runtime = real::runtime(None);
    let mut listener = real::TcpListener::bind("127.0.0.1:0".parse().unwrap(), None).unwrap();
    let address = Address::new(listener.local_address().unwrap().to_string());
    Tasks::run(&runtime, async |tasks| {
        let handle = |incoming: Incoming| match incoming.tag() {
            Padding::TAG => incoming.call::<Padding>().unwrap().1.send(&()),
            _ => tasks.spawn(async move {
                let (_, feed) = incoming.stream::<FollowChanges>().unwrap();
                for size in SIZES {
                    let value = vec![1; size];
                    let mutations =
                        [Mutation::new(MutationKind::Set, b"key", &value)].into_iter().collect();
                    let commits = vec![Committed { version: Version(1), mutations }];
                    _ = feed.send(&Ok(Changes { commits, ..Changes::default() })).await;
                }
            }),
        };
        let serve = async {
            let (identity, intake) =
                (ClusterIdentity::of_node(CLUSTER, address.clone()), Intake::new(1 << 30));
            serve(&runtime, &identity, &intake, listener.accept().await.unwrap(), handle).await;
            panic!("the connection has ended");
        };
        let peer = Rpc::new(runtime.clone(), CLUSTER).peer(&address);
        let work = ledgerline_runtime::race(work(&peer), serve);
        runtime.timeout(Duration::from_secs(60), work).await.expect("it hangs");
    })
    .await;
}

async fn upload(peer: &Peer) {
    let replies = SIZES.map(|size| peer.paced_call(&Padding(vec![0; size].into())));
    join_all(replies).await.into_iter().for_each(Result::unwrap);
}

async fn download(peer: &Peer) {
    let mut replies =
        peer.paced_stream(&FollowChanges { range: KeyRange::USER, after: Version(0) });
    for size in SIZES {
        let changes = replies.next().await.unwrap().unwrap();
        assert_eq!(changes.commits[0].mutations.iter().next().unwrap().operand.len(), size);
    }
}

#[tokio::test]
async fn large_requests_and_replies_pass_on_one_connection() {
    with_peer(async |peer| {
        upload(peer).await;
        join(upload(peer), download(peer)).await;
    })
    .await;
    with_peer(async |peer| _ = join(download(peer), upload(peer)).await).await;
}

/// With that much queued, the callee reads no further request, and so no report behind one.
#[tokio::test]
async fn paced_replies_pass_while_the_callee_has_stopped_reading() {
    with_peer(async |peer| {
        let pings = async {
            loop {
                peer.ping().await.unwrap();
            }
        };
        let downloads = async { _ = join_all((0..8).map(|_| download(peer))).await };
        ledgerline_runtime::race(downloads, pings).await;
    })
    .await;
}
