//! The layers on the store in memory. The simulator runs the same cases on the real client.

mod cases;
mod interleavings;

use std::{sync::mpsc, thread, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use ledgerline_layers::{
    Error, Store, Transaction,
    memory::MemoryStore,
    records::{IndexEntries, Record, RecordStore},
};

fn run(case: impl AsyncFnOnce(MemoryStore) + 'static) {
    futures::executor::block_on(case(MemoryStore::default()));
}

/// As two versions of one crate have.
#[test]
fn a_cursor_is_refused_by_another_type_of_the_same_name() {
    macro_rules! step {
        ($store:expr, $cursor:expr) => {{
            struct Note;
            impl Record for Note {
                fn encode(&self) -> Vec<u8> {
                    Vec::new()
                }
                fn decode(_: Bytes) -> Option<Self> {
                    Some(Self)
                }
                fn index(&self, _: &mut IndexEntries<'_>) {}
            }
            RecordStore::<Note>::new("texts".into()).reindex(&$store.begin(), $cursor, 1).await
        }};
    }
    run(async |store| {
        cases::Texts::with(&store, &["Milk"]).await;
        let cursor = step!(store, None).unwrap();
        let carried = step!(store, cursor);
        assert!(matches!(carried, Err(Error::Refused(_))), "{carried:?}");
    });
}

#[test]
fn a_client_compares_a_record_with_an_index_only_once() {
    for (records, padding) in [(1000, 100), (3000, 1000)] {
        run(async move |store| {
            let texts = cases::Texts::with(&store, &["Tea"]).await;
            texts.save_many(1..records, &format!("Milk{}", " ".repeat(padding))).await;
            let query = async || {
                store.take_read();
                assert_eq!(texts.containing("Tea").await, [0]);
                store.take_read()
            };
            let (first, second) = (query().await, query().await);
            texts.save(5, "Eggs").await;
            let after_a_save = query().await;
            println!("{records} records: {first:?}, then {second:?}, and {after_a_save:?}");
            assert_eq!([second, after_a_save].map(|it| (it.requests, it.rows)), [(3, 4), (4, 6)]);
        });
    }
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
