//! The layers on the store in memory. The simulator runs the same cases on the real client.

mod accounts;
mod cases;
mod interleavings;
mod purges;
mod queries;

use std::{sync::mpsc, thread, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use ledgerline_client::{BodyError, Error as ClientError};
use ledgerline_layers::{
    Error, Store, Transaction,
    memory::{CommitFault, MemoryStore},
    records::{Cursor, IndexEntries, Record, RecordStore},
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
fn a_sync_that_catches_up_takes_one_read_and_an_edit_writes_no_row_since() {
    run(async |store| {
        let texts = cases::Texts::with(&store, &["a", "b"]).await;
        let last = texts.1.changes(&store.begin(), None, 9).await.unwrap()[1].at;
        for is_edited in [false, true] {
            if is_edited {
                let before = store.written().mutations;
                texts.save(1, "b").await;
                // The record, its old change and its new one, and the counter of changes.
                assert_eq!(store.written().mutations - before, 4);
            }
            for cursor in [last, Cursor::through(last.stamp.version)] {
                store.take_read();
                let page = texts.1.changes(&store.begin(), Some(cursor), 9).await.unwrap();
                assert_eq!((page.len(), store.take_read().requests), (is_edited.into(), 1));
            }
        }
    });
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

/// As when each attempt grows too old, and none commits the save that it begins with.
#[test]
fn a_comparison_that_is_cut_short_goes_on_in_the_next_attempt() {
    run(async |store| {
        let texts = cases::Texts::with(&store, &["Tea"]).await;
        texts.save_many(1..600, "Milk").await;
        for attempt in 0..20 {
            let tx = store.begin();
            texts.1.save(&tx, 0, &cases::Text("Eggs".into())).await.unwrap();
            let mut query =
                Box::pin(texts.1.entries::<String>(&tx, texts.1.index_equal(0, "Eggs")));
            let (mut rows, mut outcome) = (0, None);
            while rows < 300 && outcome.is_none() {
                outcome = query.as_mut().now_or_never();
                rows += store.take_read().rows;
            }
            if let Some(entries) = outcome {
                assert!(attempt > 0, "the first attempt was not cut short");
                return assert_eq!(entries.unwrap().len(), 1);
            }
        }
        panic!("every attempt began anew");
    });
}

#[test]
fn the_retry_loop_does_not_repeat_a_commit_whose_outcome_is_unknown() {
    run(async |store| {
        store.inflict(CommitFault::UnknownAndCommitted);
        let pay = store.transact(async |tx| {
            tx.add(b"paid".into(), 1);
            Ok(())
        });
        assert!(pay.await.is_err_and(|error| error.may_have_committed()));
        assert_eq!(store.written().commits, 1);
    });
}

#[test]
fn the_retry_loop_finds_a_layers_error_inside_anyhow() {
    let error = anyhow::Error::from(Error::Client(ClientError::TooOld)).context("saving a note");
    assert_eq!(error.store_error(), Some(&ClientError::TooOld));
}
