//! The one thread of a process that runs while its event loop is busy.

use std::{future::pending, sync::LazyLock, thread};

use tokio::runtime::{Builder, Handle};

/// `None` if the thread could not be started.
pub(super) static SIDE_THREAD: LazyLock<Option<Handle>> = LazyLock::new(|| {
    let (sender, started) = std::sync::mpsc::channel();
    let run = move || {
        let tokio = Builder::new_current_thread().enable_all().build().ok()?;
        sender.send(tokio.handle().clone()).ok()?;
        tokio.block_on(pending::<Option<()>>())
    };
    thread::Builder::new().name("side".into()).spawn(run).ok()?;
    started.recv().ok()
});

#[cfg(test)]
mod tests {
    use std::{io::Read, net::TcpListener, time::Duration};

    use ledgerline_protocol::Address;

    use super::*;

    #[test]
    fn the_side_thread_keeps_time_and_dials_while_the_event_loop_is_blocked() {
        Builder::new_current_thread().enable_all().build().unwrap().block_on(async {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let address = Address::new(listener.local_addr().unwrap().to_string());
            let (runtime, (sender, woken)) =
                (crate::real::runtime(None), std::sync::mpsc::channel());
            thread::sleep(Duration::from_millis(50));
            let (began, side) = (runtime.now(), runtime.side_thread().unwrap());
            side.clone().spawn(async move {
                side.sleep(Duration::from_millis(20)).await;
                sender.send(side.now()).unwrap();
                _ = side.connect(&address).await;
            });
            let woken = woken.recv_timeout(Duration::from_secs(30)).unwrap();
            assert!((began + Duration::from_millis(20)..=runtime.now()).contains(&woken));
            let mut opening = [0; 8];
            listener.accept().unwrap().0.read_exact(&mut opening).unwrap();
            assert_eq!(&opening, b"ledger:p");
        });
    }
}
