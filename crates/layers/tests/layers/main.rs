//! The layers on the store in memory. The simulator runs the same cases on the real client.

mod cases;
mod interleavings;

use std::{sync::mpsc, thread, time::Duration};

use futures::FutureExt;
use ledgerline_layers::{Error, Store, Transaction, memory::MemoryStore};

fn run(case: impl AsyncFnOnce(MemoryStore) + 'static) {
    futures::executor::block_on(case(MemoryStore::default()));
}

#[test]
fn a_retry_on_another_thread_does_not_split_a_layers_writes() {
    run(async |store| {
        let (tx, (halfway, is_halfway)) = (store.begin(), mpsc::channel());
        let (retried, is_retried) = mpsc::channel();
        thread::scope(|scope| {
            let tx = &tx;
            scope.spawn(move || {
                tx.exclusively(|tx, _| {
                    tx.set(b"first".into(), Vec::new());
                    halfway.send(()).unwrap();
                    _ = is_retried.recv_timeout(Duration::from_millis(200));
                    tx.set(b"second".into(), Vec::new());
                });
            });
            is_halfway.recv().unwrap();
            let conflict = Error::Foreign { code: 1020, message: "".into(), not_committed: true };
            tx.on_error(conflict).now_or_never().unwrap().unwrap();
            _ = retried.send(());
        });
        tx.commit().await.unwrap();
        assert_eq!(store.begin().get(b"second".into()).await.unwrap(), None);
    });
}
