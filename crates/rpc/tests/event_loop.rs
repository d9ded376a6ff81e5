//! A callee on the event loop that real nodes have. Waits are counted in requests, and not timed.

use std::{cell::Cell, rc::Rc, time::Duration};

use futures::StreamExt;
use ledgerline_protocol::{
    Address, ClusterId, Trust,
    messages::control::{Identify, Padding},
};
use ledgerline_rpc::{ClusterIdentity, Incoming, Intake, Peer, Rpc, serve};
use ledgerline_runtime::{Accepted, ClientId, Runtime, Tasks, real};

const CLUSTER: ClusterId = ClusterId(1);

#[derive(Clone)]
struct Callee {
    runtime: Runtime,
    tasks: Tasks,
    intake: Intake,
}

impl Callee {
    fn new(runtime: &Runtime, tasks: Tasks) -> Self {
        Self { runtime: runtime.clone(), tasks, intake: Intake::new(1 << 30) }
    }

    fn connect(
        &self,
        trust: Trust,
        client: ClientId,
        handle: impl FnMut(Incoming) + 'static,
    ) -> Peer {
        let (this, address) = (self.clone(), Address::new("node:1"));
        let (rpc, mut sockets, _) =
            Rpc::with_loopback(self.runtime.clone(), CLUSTER, address.clone());
        let identity = ClusterIdentity::of_node(CLUSTER, address.clone());
        self.tasks.spawn(async move {
            let accepted = Accepted {
                socket: sockets.next().await.unwrap(),
                trust,
                client,
                name: Default::default(),
            };
            serve(&this.runtime, &identity, &this.intake, accepted, handle).await;
        });
        rpc.peer(&address)
    }
}

/// Each request of a client takes a millisecond. Without TLS, all callers are trusted as nodes.
async fn check_that_a_node_overtakes_clients(has_tls: bool) {
    const CLIENTS: u64 = 300;
    let runtime = real::runtime(None);
    Tasks::run(&runtime, async |tasks| {
        let callee = Callee::new(&runtime, tasks);
        let node = if has_tls { ClientId::NODES } else { ClientId(CLIENTS + 1) };
        let node = callee.connect(Trust::Node, node, |it| drop(it.call::<Padding>()));
        _ = node.call(&Padding(Default::default())).await;

        let served = Rc::new([const { Cell::new(0) }; CLIENTS as usize]);
        for client in 0..CLIENTS {
            let (clock, served) = (runtime.clone(), served.clone());
            let work = move |_: Incoming| {
                let end = clock.now() + Duration::from_millis(1);
                while clock.now() < end {}
                served[client as usize].update(|count| count + 1);
            };
            let trust = if has_tls { Trust::Client } else { Trust::Node };
            let peer = callee.connect(trust, ClientId(1 + client), work);
            runtime.spawn(async move {
                loop {
                    _ = peer.call(&Identify).await;
                }
            });
        }
        let total = || served.iter().map(Cell::get).sum::<u64>();
        while served.iter().any(|count| count.get() < 2) {
            runtime.sleep(Duration::from_millis(1)).await;
        }
        while served.iter().any(|count| count.get() < 6) {
            let before = total();
            node.ping().await.unwrap();
            let waited = total() - before;
            assert!(waited < CLIENTS / 3, "a node waited for {waited} requests of clients");
        }
        assert!(total() < 10 * CLIENTS, "some clients got far more turns than others");
    })
    .await;
}

#[tokio::test]
async fn a_node_does_not_wait_for_all_busy_clients() {
    check_that_a_node_overtakes_clients(true).await;
}

#[tokio::test]
async fn a_node_does_not_wait_for_all_busy_clients_without_tls() {
    check_that_a_node_overtakes_clients(false).await;
}
