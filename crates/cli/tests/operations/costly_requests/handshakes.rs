//! A flood of TLS handshakes, from strangers with no certificate.

use std::{fs, sync::Arc};

use futures::future::join_all;
use rustls::{ClientConfig, ClientConnection, RootCertStore};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use super::start;
use crate::{Fixture, eventually, increment};

/// Its sender can repeat it for nothing, and each time the node must sign an answer.
fn client_hello() -> Vec<u8> {
    #[allow(deprecated, reason = "it is the provider that nodes use")]
    let provider = Arc::new(rustls::crypto::ring::default_provider());
    let config =
        ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions();
    let config =
        config.unwrap().with_root_certificates(RootCertStore::empty()).with_no_client_auth();
    let mut connection =
        ClientConnection::new(Arc::new(config), "node".try_into().unwrap()).unwrap();
    let mut hello = b"ledger:t".to_vec();
    connection.write_tls(&mut hello).unwrap();
    hello
}

/// The processor time of a process's event loop, and of all its threads, in nanoseconds.
fn cpu_times(pid: u32) -> (u64, u64) {
    let of = |thread: &str| -> Option<u64> {
        let statistics = fs::read_to_string(format!("/proc/{pid}/task/{thread}/schedstat")).ok()?;
        statistics.split(' ').next()?.parse().ok()
    };
    let threads = fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten();
    let all = threads.filter_map(|thread| of(thread.file_name().to_str()?)).sum();
    (of(&pid.to_string()).unwrap(), all)
}

#[tokio::test]
async fn a_flood_of_handshakes_is_no_work_for_the_event_loop() {
    let Fixture { cluster, _dir } = &start().await;
    let (node, hello) = (&cluster.nodes()[0], client_hello());
    let stranger = async || {
        for _ in 0..10 {
            let mut stream = TcpStream::connect(node.address.as_str()).await.unwrap();
            stream.write_all(&hello).await.unwrap();
            _ = stream.read_exact(&mut [0; 100]).await;
        }
    };
    let before = cpu_times(node.pid);
    let commits = async {
        for count in 1..=10 {
            assert_eq!(increment(cluster.database()).await, count);
        }
    };
    tokio::join!(eventually(join_all((0..200).map(|_| stranger()))), commits);
    let after = cpu_times(node.pid);
    let (event_loop, all) = (after.0 - before.0, after.1 - before.1);
    assert!(event_loop < all / 2, "the event loop spent {event_loop} ns of {all}");
}
