//! Unique values, totals, expiry, builds, feeds, jobs and blobs: their models while machines lose power, and some cases.

use std::{cell::Cell, rc::Rc, time::Duration};

use futures::{
    StreamExt,
    future::{LocalBoxFuture, join, join_all, try_join, try_join_all},
    stream,
};
use ledgerline_client::{Database, Transaction};
use ledgerline_layers::{
    Error,
    blobs::{BlobStore, Upload},
    jobs::JobQueue,
    records::{RecordFeed, Schema},
};
use ledgerline_sim::{cluster::Cluster, scenario::Scenario, world::Latency};
use ledgerline_stories::{SECOND, application, stage};

use crate::{
    ODD_TRANSACTIONS,
    models::{
        self, FAULTS, Turmoil,
        accounts::{Account, accounts, stored, try_save},
        blobs::{contents, download, unless_refused, upload},
        commit,
        jobs::{LONG, NOW, SHORT},
        rows,
    },
};

impl Turmoil for Rc<Cluster> {
    async fn strike(&self, number: usize) {
        const MACHINES: [usize; FAULTS] = [1, 2, 2, 5];
        let victims = self.rng.sample(self.machines(), MACHINES[number]);
        victims.iter().for_each(|machine| self.cut_power(machine));
        self.sleep(self.rng.millis(10.0, 1500.0)).await;
        victims.iter().for_each(|machine| self.restore_power(machine));
    }
}

/// Syncs are slow enough for commits to be in doubt at a fault, and shards small enough to split and move.
fn on_five_machines(case: impl AsyncFnOnce(&Rc<Cluster>, &Database) + 'static) {
    let mut scenario = Scenario::calm(5);
    scenario.hardware.disk = Latency::steady(SECOND / 200);
    scenario.settings.shard_bytes_max = 256 << 10;
    stage(scenario, async |cluster, _| case(cluster, &application(cluster)).await);
}

#[test]
fn records_follow_their_model_while_builders_and_machines_die() {
    on_five_machines(async |cluster, db| {
        models::accounts::records_follow_their_model(db, cluster, false).await
    });
}

#[test]
fn records_follow_their_model_beside_the_previous_release() {
    on_five_machines(async |cluster, db| {
        models::accounts::records_follow_their_model(db, cluster, true).await
    });
}

#[test]
fn expiry_takes_every_record_that_is_due_and_none_that_was_renewed() {
    on_five_machines(async |cluster, db| {
        models::accounts::expiry_takes_what_is_due(db, cluster).await
    });
}

#[test]
fn feeds_of_records_keep_exact_copies_while_machines_fail() {
    on_five_machines(async |cluster, db| {
        models::feeds::copies_end_as_their_stores_do(db, cluster).await
    });
}

#[test]
fn copies_stay_exact_while_tombstones_are_purged_and_machines_fail() {
    on_five_machines(async |cluster, db| {
        models::purges::copies_stay_exact_beside_purges(db, cluster).await
    });
}

#[test]
fn a_purge_spares_a_record_that_is_saved_again() {
    super::run(async |db| {
        let (store, account) = (&accounts::<2>(), &Account::<2> { name: 1, expires: 0 });
        for delay in 0..40 {
            commit(&db, async |tx| store.save(tx, 1, account).await).await;
            commit(&db, async |tx| store.delete(tx, 1).await).await;
            let purge = async {
                db.runtime().sleep(delay * SECOND / 10_000).await;
                store.purge_deleted(&db, NOW, NOW).await.unwrap();
            };
            join(purge, commit(&db, async |tx| store.save(tx, 1, account).await)).await;
            assert_eq!(commit(&db, stored).await.len(), 1);
        }
    });
}

#[test]
fn a_feed_gives_a_delete_that_has_been_purged() {
    super::run(async |db| {
        let (store, account) = (&accounts::<2>(), &Account::<2> { name: 1, expires: 0 });
        let start = db.run(|tx| tx.read_version()).await.unwrap();
        commit(&db, async |tx| store.save(tx, 1, account).await).await;
        commit(&db, async |tx| store.delete(tx, 1).await).await;
        assert_eq!(store.purge_deleted(&db, NOW, NOW).await.unwrap(), 1);
        let end = db.run(|tx| tx.read_version()).await.unwrap();
        db.runtime().sleep(SECOND).await;

        let (schema, space) = (Schema::<Account>::of(), "accounts".into());
        let (mut feed, mut last) = (RecordFeed::new(&db, schema, (&space, 0), start), None);
        loop {
            let mut changes = feed.next().await.unwrap();
            last = changes.records.pop().or(last);
            if changes.position.version() >= end {
                break assert!(last.is_some_and(|it| it.slot.record.is_none()));
            }
        }
    });
}

#[test]
fn jobs_follow_their_model_while_workers_and_machines_fail() {
    on_five_machines(async |cluster, db| models::jobs::jobs_follow_their_model(db, cluster).await);
}

#[test]
fn batches_of_jobs_follow_the_model_while_workers_and_machines_fail() {
    on_five_machines(async |cluster, db| models::jobs::batches_follow_the_model(db, cluster).await);
}

#[test]
fn blobs_follow_their_model_while_uploads_are_swept_and_machines_fail() {
    on_five_machines(async |cluster, db| {
        models::blobs::blobs_follow_their_model(db, cluster).await
    });
}

#[test]
fn no_option_lets_two_records_take_one_value() {
    super::run(async |db| {
        for (name, begin) in (0..).zip(ODD_TRANSACTIONS) {
            let (this, rival, account) =
                (begin(&db), begin(&db), Account::<2> { name, expires: 0 });
            let first = 10 * u64::from(name);
            let saves = join_all([0, 1].map(|id| try_save(&this, first + id, account))).await;
            assert_eq!(saves.iter().filter(|it| matches!(it, Ok(None))).count(), 1, "{saves:?}");
            assert!(!matches!(try_save(&this, first + 2, account).await, Ok(None)));
            assert_eq!(try_save(&rival, first + 3, account).await.unwrap(), None);
            this.commit().await.unwrap();
            assert!(matches!(rival.commit().await, Err(ledgerline_client::Error::Conflict(_))));
            commit(&db, stored).await;
        }
    });
}

#[test]
fn a_service_can_spawn_the_builder_and_the_sweeper() {
    fn sendable<F: Future + Send>(future: F) -> F {
        future
    }
    super::run(async |db| {
        let (store, account) = (accounts::<2>(), Account::<2> { name: 1, expires: 0 });
        sendable(db.try_run(|tx| async move { try_save(&tx, 1, account).await })).await.unwrap();
        sendable(store.build_indexes(&db, 4)).await.unwrap();
        assert_eq!(sendable(store.next_changes(&db, None, 9)).await.unwrap().0.len(), 1);
        assert_eq!(sendable(store.expire(&db, Duration::MAX)).await.unwrap(), 1);
    });
}

#[test]
fn a_waiting_worker_gets_what_is_pushed_released_or_left_by_another() {
    on_five_machines(async |cluster, db| {
        let queue = JobQueue::new(db, "jobs".into()).deliveries_max(3).spread(1);
        let take_after = async |time, cause: LocalBoxFuture<'_, ()>| {
            let is_caused = Cell::new(false);
            let cause = async {
                cluster.sleep(SHORT).await;
                is_caused.set(true);
                cause.await
            };
            let worker = async {
                let lease = queue.take(time).await.unwrap();
                assert!(is_caused.get());
                lease
            };
            join(worker, cause).await.0
        };
        commit(db, async |tx| Ok(queue.push(tx, b"never", Duration::MAX))).await;
        let push = async { _ = commit(db, async |tx| Ok(queue.push(tx, b"soon", SHORT))).await };
        let first = take_after(LONG, Box::pin(push)).await;
        let release =
            async { assert!(commit(db, async |tx| queue.release(tx, &first, NOW).await).await) };
        let second = take_after(SHORT, Box::pin(release)).await;
        let third = queue.take(NOW).await.unwrap();
        assert!(!commit(db, async |tx| queue.acknowledge(tx, &second).await).await);
        assert!(commit(db, async |tx| queue.claim(tx, LONG).await).await.is_none());
        assert_eq!(commit(db, async |tx| queue.dead_letters(tx, 9).await).await, [third.job]);

        let overlapping = async |tx: &Transaction| {
            let pushed = [b"a", b"b"].map(|payload| queue.push(tx, payload, NOW));
            let leases = try_join_all((0..3).map(|_| queue.claim(tx, LONG))).await?;
            Ok((pushed, Vec::from_iter(leases.into_iter().flatten())))
        };
        let (pushed, mut leases) = commit(db, overlapping).await;
        leases.sort_by_key(|lease| lease.job.id);
        assert_eq!(Vec::from_iter(leases.iter().map(|lease| lease.job.id)), pushed);
        let twice = async |tx: &Transaction| {
            try_join(queue.acknowledge(tx, &leases[0]), queue.acknowledge(tx, &leases[0])).await
        };
        let (one, other) = commit(db, twice).await;
        assert_ne!(one, other);
    });
}

#[test]
fn only_a_whole_upload_is_published_and_only_once() {
    on_five_machines(async |_, db| {
        let blobs = BlobStore::new(db, "blobs".into());
        let publish = async |name, upload: &Upload| {
            commit(db, async |tx| unless_refused(blobs.publish(tx, name, upload).await))
                .await
                .is_some()
        };
        // As a restore to a moment during the upload leaves it.
        let undone = upload(&blobs, 2).await.unwrap();
        let counter = rows(db, "blobs").await.remove(0).0;
        let undo = async |tx: &Transaction| {
            tx.add(&counter, -1);
            Ok(())
        };
        commit(db, undo).await;
        assert!(!publish("a", &undone).await);

        let failure = stream::iter([Err(Error::Refused("the source has failed".into()))]);
        blobs.upload(stream::iter([Ok(contents(4))]).chain(failure)).await.unwrap_err();
        let swept = upload(&blobs, 0).await.unwrap();
        assert_eq!(blobs.sweep(LONG).await.unwrap(), 0);
        assert_eq!(blobs.sweep(NOW).await.unwrap(), 3);
        assert!(!publish("a", &swept).await);

        let (whole, expected) = (upload(&blobs, 4).await.unwrap(), contents(4));
        assert!(publish("a", &whole).await && !publish("b", &whole).await);
        let blob = commit(db, async |tx| blobs.open(tx, "a").await).await.unwrap();
        for (offset, bytes) in
            [(0, 0), (9_999, 2), (10_000, 10_000), (2_345_000, usize::MAX), (usize::MAX, 1)]
        {
            let got = commit(db, async |tx| blobs.read(tx, blob, offset as u64, bytes).await).await;
            assert!(got.iter().eq(expected.iter().skip(offset).take(bytes)), "at {offset}");
        }
        assert!(publish("a", &upload(&blobs, 1).await.unwrap()).await);
        assert!(matches!(download(&blobs, blob).await, Err(Error::Refused(_))));
    });
}

#[test]
fn a_name_that_the_application_has_cleared_in_the_same_transaction_is_gone() {
    on_five_machines(async |_, db| {
        let (blobs, tx) = (BlobStore::new(db, "blobs".into()), db.begin());
        blobs.publish(&tx, "a", &upload(&blobs, 0).await.unwrap()).await.unwrap();
        tx.clear_range("", [0xff]);
        assert!(!blobs.remove(&tx, "a").await.unwrap());
    });
}
