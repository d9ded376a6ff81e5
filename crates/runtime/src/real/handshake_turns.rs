//! The order in which one address's callers get their TLS handshakes.
//!
//! A caller waits only a few seconds, and then dials again. If the oldest always went first, a line
//! that had once grown that long would serve only callers that have left or are about to, and would
//! never shrink. So those that have left are skipped, and those that have waited long stand back.
//! Each handshake that is made then gives a connection, and any crowd is served in the end.
//!
//! Nodes and operators have a line of their own, so that a cluster can form and be watched while its
//! clients wait. Anybody can claim to be one, but that gains no more than a second address would.

use std::{io, time::Duration};

use tokio::{io::Interest, net::TcpStream, sync::Mutex, time::timeout};

/// The application protocol that a node or an operator names in its first message. It is never chosen.
pub(super) const URGENT: &[u8] = b"ledgerline-urgent";
/// Our callers' first messages are half as long.
const HELLO_BYTES: usize = 512;
/// A caller that has waited no longer has ample time left for its handshake.
const FRESH_FOR: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Turns {
    urgent: Queue,
    ordinary: Queue,
}

#[derive(Default)]
struct Queue {
    fresh: Mutex<()>,
    /// Only the first in this line has a place in the other.
    stale: Mutex<()>,
}

impl Turns {
    /// Ends when the caller's handshake may begin, and fails if it has hung up by then.
    pub async fn take(&self, caller: &TcpStream) -> io::Result<()> {
        // Wait for its first bytes before taking a turn: a turn is one round of the event loop, and no
        // unidentified peer may make it last longer.
        let queue = if is_urgent(caller).await? { &self.urgent } else { &self.ordinary };
        let _turn = match timeout(FRESH_FOR, queue.fresh.lock()).await {
            Ok(turn) => turn,
            Err(_) => {
                let _first = queue.stale.lock().await;
                queue.fresh.lock().await
            }
        };
        if caller.ready(Interest::READABLE).await?.is_read_closed() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        tokio::task::yield_now().await;
        Ok(())
    }
}

async fn is_urgent(caller: &TcpStream) -> io::Result<bool> {
    let mut hello = [0; HELLO_BYTES];
    let len = caller.peek(&mut hello).await?;
    Ok(hello[..len].windows(URGENT.len()).any(|it| it == URGENT))
}

#[cfg(test)]
mod tests {
    use std::{io::Write, net::Shutdown, sync::Arc, thread};

    use tokio::{runtime::Builder, sync::mpsc};

    use super::*;

    const CROWD: usize = 100;

    /// A caller that has sent `hello`, and its connection at the node.
    async fn call(hello: &[u8]) -> (std::net::TcpStream, TcpStream) {
        let port = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut caller = std::net::TcpStream::connect(port.local_addr().unwrap()).unwrap();
        caller.write_all(hello).unwrap();
        let (accepted, _) = port.accept().await.unwrap();
        accepted.readable().await.unwrap();
        (caller, accepted)
    }

    /// How many of a crowd are served before a caller that sends `hello` once they have `waited` so long.
    async fn served_before(hello: &[u8], waited: Duration) -> usize {
        let mut callers = vec![call(hello).await];
        for _ in 0..CROWD {
            callers.push(call(b"hello").await);
        }
        let (turns, (served, mut order)) = (Arc::new(Turns::default()), mpsc::unbounded_channel());
        for (index, ends) in callers.into_iter().enumerate().rev() {
            if index == 0 {
                tokio::task::yield_now().await;
                tokio::task::yield_now().await;
                thread::sleep(waited);
            }
            let (turns, served) = (turns.clone(), served.clone());
            tokio::spawn(async move {
                let (_caller, accepted) = ends;
                turns.take(&accepted).await.unwrap();
                served.send(index)
            });
        }
        let mut count = 0;
        while order.recv().await != Some(0) {
            count += 1;
        }
        count
    }

    fn run<T>(test: impl Future<Output = T>) -> T {
        Builder::new_current_thread().enable_all().build().unwrap().block_on(test)
    }

    #[test]
    fn a_newcomer_passes_callers_that_are_about_to_give_up() {
        assert!(run(served_before(b"hello", 2 * FRESH_FOR)) < CROWD / 4);
    }

    #[test]
    fn a_node_does_not_wait_for_a_crowd_of_clients() {
        let hello = [b"hello", URGENT].concat();
        assert!(run(served_before(&hello, Duration::ZERO)) < CROWD / 4);
    }

    #[test]
    fn a_caller_that_has_left_gets_no_handshake() {
        run(async {
            let (caller, accepted) = call(b"hello").await;
            caller.shutdown(Shutdown::Both).unwrap();
            while !accepted.ready(Interest::READABLE).await.unwrap().is_read_closed() {
                tokio::task::yield_now().await;
            }
            Turns::default().take(&accepted).await.unwrap_err();
        });
    }
}
