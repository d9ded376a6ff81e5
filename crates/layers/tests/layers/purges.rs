//! When tombstones are purged, and what that leaves for devices, `audit` and `recount`.

use std::time::Duration;

use bytes::Bytes;
use ledgerline_layers::{
    Error, Store,
    memory::{CommitFault::*, MemoryStore},
    records::{IndexEntries, Record, RecordId, RecordStore},
};

use super::run;

struct Empty;

impl Record for Empty {
    fn encode(&self) -> Vec<u8> {
        Vec::new()
    }
    fn decode(_: Bytes) -> Option<Self> {
        Some(Self)
    }
    fn index(&self, _: &mut IndexEntries<'_>) {}
}

fn records() -> RecordStore<Empty> {
    RecordStore::new("purges".into())
}

async fn write(store: &MemoryStore, ids: std::ops::Range<RecordId>, record: Option<&Empty>) {
    let changes = || ids.clone().map(|id| (id, record));
    store.transact(async |tx| records().save_all(tx, changes()).await).await.unwrap();
}

async fn purge(store: &MemoryStore, day: u64, keep_days: u64) -> u64 {
    let [now, keep] = [day, keep_days].map(|days| Duration::from_hours(24 * days));
    records().purge_deleted(store, now, keep).await.unwrap()
}

#[test]
fn a_tombstone_lasts_for_the_time_that_is_asked_whatever_one_clock_says() {
    run(async |store| {
        write(&store, 0..1, None).await;
        assert_eq!(purge(&store, 100, 30).await, 0);
        write(&store, 1..3, None).await;
        for (day, purged) in [(129, 0), (130, 1), (159, 0), (160, 2), (9999, 0)] {
            assert_eq!(purge(&store, day, 30).await, purged, "on day {day}");
        }
        write(&store, 3..7, None).await;
        for (day, purged) in [(161, 0), (191, 0), (221, 4)] {
            assert_eq!(purge(&store, day, 30).await, purged, "on day {day}");
        }
    });
}

#[test]
fn a_purge_keeps_the_counters_and_reads_each_change_once() {
    run(async |store| {
        write(&store, 0..3500, Some(&Empty)).await;
        write(&store, 1000..3500, None).await;
        let usage = records().usage(&store.begin()).await.unwrap();
        for fault in [Nothing, UnknownAndCommitted, UnknownAndNotCommitted] {
            store.inflict(fault);
        }
        purge(&store, 0, 0).await;
        assert_eq!(records().audit(&store.begin()).await.unwrap().len(), 1000);
        records().recount(&store).await.unwrap();
        assert_eq!(records().usage(&store.begin()).await.unwrap(), usage);
        store.take_read();
        assert_eq!((purge(&store, 0, 0).await, store.take_read().rows), (0, 1));
    });
}

#[test]
fn a_page_of_any_size_refuses_just_the_devices_that_missed_a_purged_delete() {
    run(async |store| {
        let (records, begin) = (records(), || store.begin());
        let sync = async |last, limit| records.changed_records(&begin(), last, limit).await;
        write(&store, 0..6, Some(&Empty)).await;
        let early = sync(None, 1).await.unwrap().1;
        write(&store, 4..6, None).await;
        let current = sync(None, 9).await.unwrap().1;
        assert_eq!(purge(&store, 0, 0).await, 2);
        let new = sync(None, 1).await.unwrap().1;
        for limit in 1..8 {
            assert!(matches!(sync(Some(early), limit).await, Err(Error::SyncAfresh)));
            assert_eq!(sync(Some(current), limit).await.unwrap().0.len(), 0);
            assert_eq!(sync(Some(new), limit).await.unwrap().0.len(), limit.min(3));
            let by_cursor = records.changes(&begin(), Some(new.0), limit).await;
            assert!(matches!(by_cursor, Err(Error::Refused(_))));
        }
        let tx = begin();
        records.delete(&tx, 3).await.unwrap();
        assert!(matches!(records.changes_since(&tx, early, 1).await, Err(Error::SyncAfresh)));
    });
}
