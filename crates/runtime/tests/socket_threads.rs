//! Real connections, while they move between the node's thread and its socket threads.

use std::time::Duration;

use futures::future::{join, join_all};
use ledgerline_protocol::Address;
use ledgerline_runtime::{
    Listener, Socket, race,
    real::{SocketThreads, TcpListener, node_runtime},
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// Sends `bytes` in writes of many sizes, and expects the same from the other end.
async fn exchange(socket: &mut Box<dyn Socket>, bytes: &[u8]) {
    let (mut reader, mut writer) = tokio::io::split(socket);
    let write = async {
        let mut rest = bytes;
        for size in (0..21).cycle().map(|power| 1 << power) {
            let Some(piece) = rest.split_off(..size.min(rest.len()).max(1)) else { break };
            writer.write_all(piece).await.unwrap();
            writer.flush().await.unwrap();
            tokio::task::yield_now().await;
        }
    };
    let mut received = vec![0; bytes.len()];
    join(write, reader.read_exact(&mut received)).await.1.unwrap();
    assert!(received == bytes, "the bytes have changed on their way");
}

fn socket_threads_running() -> usize {
    let threads = std::fs::read_dir("/proc/self/task").unwrap().flatten();
    let names = threads.flat_map(|thread| std::fs::read_to_string(thread.path().join("comm")));
    names.filter(|name| name == "sockets\n").count()
}

#[test]
fn moving_sockets_lose_no_byte_and_still_close() {
    let tokio = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    tokio.block_on(async {
        let threads = SocketThreads::new(3);
        let runtime = node_runtime(None, threads.clone());
        let listener = TcpListener::bind(([127, 0, 0, 1], 0).into(), None).unwrap();
        let address = Address::new(listener.local_address().unwrap().to_string());
        let (mut listener, mut sockets) = (listener.sharing(threads), Vec::new());
        for _ in 0..4 {
            sockets.push(runtime.connect(&address).await.unwrap());
            sockets.push(listener.accept().await.unwrap().socket);
        }
        assert_eq!(socket_threads_running(), 0);

        let bytes = Vec::from_iter((0..4_000_000_u32).flat_map(u32::to_le_bytes));
        let exchanges =
            async { _ = join_all(sockets.iter_mut().map(|it| exchange(it, &bytes))).await };
        let moves = async {
            for are_in_use in [true, false].into_iter().cycle() {
                runtime.use_socket_threads(are_in_use);
                runtime.sleep(Duration::from_millis(1)).await;
            }
        };
        runtime.timeout(Duration::from_secs(120), race(moves, exchanges)).await.unwrap();
        assert_eq!(socket_threads_running(), 2);

        runtime.use_socket_threads(true);
        for socket in &mut sockets {
            assert!(runtime.timeout(Duration::from_millis(10), socket.read_u8()).await.is_err());
        }
        sockets.pop().unwrap().write_all(b"bye").await.unwrap();
        let mut last_words = Vec::new();
        _ = sockets.pop().unwrap().read_to_end(&mut last_words).await;
        assert_eq!(last_words, b"bye");
    });
}
