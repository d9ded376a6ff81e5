//! Bits that flip on a connection without TLS.

use std::time::Duration;

use futures::{StreamExt, future::join_all};
use ledgerline_protocol::{Address, ClusterId, Trust, messages::control::Padding};
use ledgerline_rpc::{ClusterIdentity, Incoming, Intake, Rpc, serve};
use ledgerline_runtime::{Accepted, ClientId, Runtime, race, real};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, duplex, split};

/// Copies until either end fails, and flips a bit of the byte at `offset`.
async fn forward(
    mut from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    offset: Option<usize>,
) -> std::io::Result<()> {
    for place in 0.. {
        to.write_u8(from.read_u8().await? ^ if Some(place) == offset { 2 } else { 0 }).await?;
    }
    Ok(())
}

/// Ends after 20 answers from a node whose first connection is damaged at an offset of its requests or replies.
async fn get_answers(runtime: &Runtime, mut offsets: [Option<usize>; 2]) {
    let (cluster, address) = (ClusterId(1), Address::new("node:1"));
    let (rpc, mut sockets, _) = Rpc::with_loopback(runtime.clone(), cluster, address.clone());
    let (identity, intake) =
        (ClusterIdentity::of_node(cluster, address.clone()), Intake::new(1 << 30));
    let answer = |it: Incoming| _ = it.call().map(|(Padding(_), reply)| reply.send(&()));
    let node = async {
        while let Some(callers) = sockets.next().await {
            let ((wire, socket), [request, reply]) =
                (duplex(1 << 16), std::mem::take(&mut offsets));
            let (socket, name) = (Box::new(socket), Default::default());
            let accepted = Accepted { socket, trust: Trust::Node, client: ClientId::NODES, name };
            let (callers, wire) = (split(callers), split(wire));
            let both = race(forward(callers.0, wire.1, request), forward(wire.0, callers.1, reply));
            race(serve(runtime, &identity, &intake, accepted, answer), async { _ = both.await })
                .await;
        }
    };
    let caller = async {
        for _ in 0..20 {
            while rpc.call(&address, &Padding(vec![0; 3].into())).await.is_err() {}
        }
    };
    race(node, caller).await
}

#[tokio::test]
async fn no_flipped_bit_leaves_a_connection_stuck() {
    let runtime = &real::runtime(None);
    let cases = (0..250).flat_map(|offset| [[Some(offset), None], [None, Some(offset)]]);
    let try_case = async |offsets| {
        let answered = runtime.patiently(Duration::from_secs(30), get_answers(runtime, offsets));
        answered.await.is_err().then_some(offsets)
    };
    let stuck = Vec::from_iter(join_all(cases.map(try_case)).await.into_iter().flatten());
    assert!(stuck.is_empty(), "stuck after damage at {stuck:?}");
}
