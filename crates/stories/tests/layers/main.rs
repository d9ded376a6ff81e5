//! The layers on the real client: the cases that also run in memory, and the client's options.

#[path = "../../../layers/tests/layers/cases.rs"]
mod cases;
mod devices;
mod histories;
mod jumble;
mod models;
mod parts;

use std::{sync::mpsc, thread, time::Duration};

use bytes::Bytes;
use cases::{Text, Texts, queue_with};
use ledgerline_client::{Database, Error, Options, RestoreNotice, Transaction};
use ledgerline_layers::{
    Store,
    memory::MemoryStore,
    range_of,
    records::{IndexEntries, Record, RecordStore},
    tuple::Subspace,
};
use ledgerline_protocol::tenants::RESTORE_NOTICES;

use ledgerline_sim::scenario::Scenario;
use ledgerline_stories::{SECOND, application, stage};

fn run(case: impl AsyncFnOnce(Database) + 'static) {
    stage(Scenario::calm(3), async |cluster, _| case(application(cluster)).await);
}

/// Transactions with each option, or kind of handle, that hides writes or leaves out conflicts.
const ODD_TRANSACTIONS: [fn(&Database) -> Transaction; 5] = [
    |it| it.with_options(Options { read_your_writes: false, ..*it.options() }).begin(),
    |it| it.with_options(Options { bypass_unreadable: true, ..*it.options() }).begin(),
    |it| {
        it.with_options(Options { snapshot_read_your_writes: false, ..*it.options() })
            .begin()
            .snapshot()
    },
    |it| it.begin().snapshot(),
    |it| it.begin().without_write_conflicts(),
];

#[test]
fn no_option_lets_a_stale_index_entry_be_committed() {
    run(async |database| {
        let [first, second] = ["kept first", "kept second"].map(|text| Text(text.into()));
        for begin in ODD_TRANSACTIONS {
            let texts = Texts::with(&database, &["kept old"]).await;
            let (this, rival) = (begin(&database), begin(&database));
            texts.1.save(&this, 0, &first).await.unwrap();
            texts.1.save(&this, 0, &second).await.unwrap();
            texts.1.save(&rival, 0, &second).await.unwrap();
            this.commit().await.unwrap();
            assert!(matches!(rival.commit().await, Err(Error::Conflict(_))));
            texts.audit().await.unwrap();
            assert_eq!(
                [texts.containing("first").await, texts.containing("second").await],
                [vec![], vec![0]]
            );

            let (this, rival) = (begin(&database), begin(&database));
            texts.1.save(&rival, 1, &second).await.unwrap();
            texts.1.destroy(&this);
            texts.1.save(&this, 0, &second).await.unwrap();
            this.commit().await.unwrap();
            assert!(matches!(rival.commit().await, Err(Error::Conflict(_))));
            assert_eq!(texts.audit().await.unwrap(), 1);
        }
    });
}

#[test]
fn no_option_lets_reindexing_bring_back_a_store_that_is_destroyed() {
    run(async |database| {
        for begin in ODD_TRANSACTIONS {
            let (texts, tx) =
                (Texts::with(&database, &["old"]).await.next_release(), begin(&database));
            texts.1.destroy(&tx);
            texts.1.reindex(&tx, None, 10).await.unwrap();
            tx.commit().await.unwrap();
            assert_eq!(texts.audit().await.unwrap(), 0);
        }
    });
}

#[test]
fn no_option_lets_an_item_be_taken_twice() {
    run(async |database| {
        for begin in ODD_TRANSACTIONS {
            let queue = queue_with(&database, &[b"ab"]).await;
            let (this, rival) = (begin(&database), begin(&database));
            queue.push(&this, [b"c".to_vec()]);
            assert_eq!(queue.pop(&this).await.unwrap().unwrap(), "a");
            assert_eq!(queue.pop(&this).await.unwrap().unwrap(), "b");
            assert_eq!(queue.pop(&this).await.ok().flatten(), None);
            assert_eq!(queue.pop(&rival).await.unwrap().unwrap(), "a");
            this.commit().await.unwrap();
            assert!(matches!(rival.commit().await, Err(Error::Conflict(_))));

            let last = database.begin();
            assert_eq!(queue.pop(&last).await.unwrap().unwrap(), "c");
            last.commit().await.unwrap();
        }
    });
}

#[test]
fn a_transaction_that_uses_the_layers_can_move_between_threads() {
    fn sendable<F: Future + Send>(future: F) -> F {
        future
    }
    run(async |database| {
        let (Texts(_, texts), queue) =
            (Texts::with(&database, &["a"]).await, queue_with(&database, &[]).await);
        let (tx, text) = (database.begin(), Text("b".into()));
        let work = async {
            texts.reindex(&tx, None, 10).await?;
            texts.delete(&tx, 0).await?;
            texts.save(&tx, 1, &text).await?;
            queue.pop(&tx).await
        };
        sendable(work).await.unwrap();
    });
}

#[test]
fn a_jumble_of_calls_leaves_nothing_stale_in_memory() {
    for seed in 0..300 {
        futures::executor::block_on(jumble::play(&MemoryStore::default(), &[Store::begin], seed));
    }
}

#[test]
fn a_jumble_of_calls_leaves_nothing_stale_under_any_option() {
    run(async |database| {
        let begins = [&ODD_TRANSACTIONS[..], &[Database::begin]].concat();
        for seed in 0..40 {
            jumble::play(&database, &begins, seed).await;
        }
    });
}

#[test]
fn a_save_does_not_write_into_an_attempt_that_began_after_its_read() {
    /// Begins a new attempt between the save's read and its writes, as another thread might.
    struct Interrupting(Transaction);
    impl Record for Interrupting {
        fn encode(&self) -> Vec<u8> {
            drop(self.0.on_error(Error::TooOld));
            b"late".into()
        }
        fn decode(_: Bytes) -> Option<Self> {
            None
        }
        fn index(&self, entries: &mut IndexEntries<'_>) {
            Text::<1>("late".into()).index(entries);
        }
    }
    run(async |database| {
        let (texts, tx) = (Texts::with(&database, &["old"]).await, database.begin());
        tx.read_version().await.unwrap();
        texts.save(0, "rival").await;
        let store = RecordStore::new(Subspace::from("texts"));
        let saved = store.save(&tx, 0, &Interrupting(tx.clone())).await;
        tx.commit().await.unwrap();
        texts.audit().await.unwrap();
        saved.unwrap_err();
    });
}

#[test]
fn a_commit_or_a_retry_on_another_thread_does_not_split_a_layers_writes() {
    let interruptions: [fn(&Transaction) -> Option<ledgerline_client::Pending<_>>; 3] = [
        |tx| Some(tx.commit()),
        |tx| {
            drop(tx.on_error(Error::TooOld));
            None
        },
        |tx| {
            tx.reset();
            None
        },
    ];
    run(async move |database| {
        for (number, interrupt) in (0..).zip(interruptions) {
            let (tx, keys) = (database.begin(), [[number, 0], [number, 1]]);
            let ((halfway, is_halfway), (interrupted, is_interrupted)) =
                (mpsc::channel(), mpsc::channel());
            let commit = thread::scope(|scope| {
                let other = tx.clone();
                scope.spawn(move || {
                    other.exclusively(|tx, _| {
                        tx.set(keys[0], b"");
                        halfway.send(()).unwrap();
                        _ = is_interrupted.recv_timeout(Duration::from_millis(200));
                        tx.set(keys[1], b"");
                    });
                });
                is_halfway.recv().unwrap();
                let commit = interrupt(&tx);
                _ = interrupted.send(());
                commit
            });
            commit.unwrap_or_else(|| tx.commit()).await.unwrap();
            let [first, second] = keys.map(|key| database.begin().get(key));
            assert_eq!(first.await.unwrap(), second.await.unwrap(), "interruption {number}");
        }
    });
}

#[test]
fn a_snapshot_of_a_record_store_alone_answers_syncs_and_queries_and_knows_of_earlier_restores() {
    let mut scenario = Scenario::calm(12);
    (scenario.settings.window_versions, scenario.settings.shard_bytes_max) = (1_000_000, 16 << 10);
    stage(scenario, async |cluster, story| {
        let operator = &story.operator.database;
        let system = operator.with_options(Options::system());
        let texts = Texts::with(operator, &["old one", "old two"]).await;
        let (store, range) = (&texts.1, range_of(&Subspace::from("texts")));
        let tx = operator.begin();
        (0..=254).for_each(|first| tx.set([first, 0], [0; 2000]));
        tx.commit().await.unwrap();
        cluster.sleep(10 * SECOND).await;
        let owners =
            async |range| system.begin().locations(range).await.unwrap().remove(0).addresses;
        let (own, of_notices) = (owners(range.clone()).await, owners(RESTORE_NOTICES).await);
        let shared = Vec::from_iter(own.iter().filter(|it| of_notices.contains(it)));
        assert!(shared.len() < 3, "the notices are beside the store");

        let take = async |name| operator.create_snapshot(name, range.clone(), 3600 * SECOND).await;
        take("before").await.unwrap();
        let tx = system.begin();
        RestoreNotice::abandoned(range.clone()).write(&tx);
        tx.commit().await.unwrap();
        take("after").await.unwrap();
        texts.save(0, "new").await;
        cluster.sleep(5 * SECOND).await;
        for machine in cluster.machines() {
            if shared.contains(&&machine.nodes[0].address) {
                cluster.cut_power(&machine);
            }
        }

        let before = application(cluster).snapshot("before").await.unwrap();
        let changes = store.changes(&before.begin(), None, 10).await.unwrap();
        assert_eq!(changes.len(), 2);
        let before = application(cluster).snapshot("before").await.unwrap();
        for _ in 0..2 {
            let found = store.entries::<String>(&before.begin(), store.index_equal(0, "old")).await;
            assert_eq!(found.unwrap().len(), 2);
        }
        let after = application(cluster).snapshot("after").await.unwrap();
        let synced = store.changes(&after.begin(), Some(changes[0].at), 10).await;
        assert!(matches!(synced, Err(ledgerline_layers::Error::SyncAfresh)), "{synced:?}");
    });
}
