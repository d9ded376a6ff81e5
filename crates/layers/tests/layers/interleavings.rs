//! Two releases' saves, deletes and passes of `reindex`, in random interleavings and with unknown
//! outcomes, over records without a list that have stale entries. The indexes are checked at every step.

use std::{
    collections::BTreeSet,
    task::{Context, Waker},
};

use futures::{
    FutureExt,
    executor::block_on,
    future::{LocalBoxFuture, join_all},
};
use ledgerline_layers::{
    Scan, Store, Transaction,
    memory::{CommitFault::*, MemoryStore, MemoryTransaction},
    range_of,
    records::{RecordId, RecordStore},
    tuple::{Element, Subspace, pack},
};
use proptest::{collection::vec, option, prelude::*, sample::select};

use crate::cases::{Text, Texts};

const IDS: RecordId = 3;
const TEXTS: &[&str] = &["", "Milk", "milk tea", "Tea Milk Eggs"];

#[derive(Clone, Debug)]
enum Job {
    /// Calls that overlap in one transaction: saves, deletes, and perhaps `destroy` or a step of `reindex`.
    Change { records: Vec<(RecordId, Option<&'static str>)>, destroys: bool, reindexes: bool },
    /// A pass with so many rows in each step. It may be abandoned.
    Reindex { rows: usize, steps: usize },
}

fn space() -> Subspace {
    Subspace::from("texts")
}

async fn work<const RELEASE: u8>(store: &MemoryStore, job: Job) {
    let texts = &RecordStore::<Text<RELEASE>>::new(space());
    match job {
        Job::Change { records, destroys, reindexes } => {
            let change = async |tx: &MemoryTransaction| {
                let calls = records.iter().map(async |&(id, text)| match text {
                    Some(text) => texts.save(tx, id, &Text(text.into())).await,
                    None => texts.delete(tx, id).await,
                });
                let reindex = async { reindexes && texts.reindex(tx, None, 100).await.is_ok() };
                let destroy = async { destroys.then(|| texts.destroy(tx)) };
                // Some calls are refused, and what the others wrote is committed all the same.
                _ = futures::join!(join_all(calls), reindex, destroy);
                tx.commit().await.map(drop)
            };
            store.retry_at_least_once(change).await.unwrap()
        }
        Job::Reindex { rows, steps } => {
            let mut cursor = None;
            for _ in 0..steps {
                let step = async |tx: &MemoryTransaction| {
                    let next = texts.reindex(tx, cursor.clone(), rows).await?;
                    tx.commit().await.map(|_| next)
                };
                let Some(next) = store.retry_at_least_once(step).await.unwrap() else { break };
                cursor = Some(next);
            }
        }
    }
}

/// The packed `(index, value)` of each entry that each release wants for `text`.
fn due(text: &str) -> [BTreeSet<Vec<u8>>; 2] {
    let words = || text.split_whitespace();
    let first = words().map(|word| pack(&(0, word))).chain([pack(&(1, text.len()))]);
    let second = words().map(|word| pack(&(2, word.to_lowercase())));
    [first.collect(), second.chain([pack(&(1, words().count()))]).collect()]
}

/// Once a record has been written again, it has just the entries of one release.
async fn check_indexes(store: &MemoryStore, untouched: &[Option<u64>]) {
    let (tx, indexes) = (store.begin(), space().subspace(&2));
    let rows = tx.scan(Scan::of(range_of(&indexes))).await.unwrap();
    for id in 0..IDS {
        let entries = rows.iter().filter_map(|(key, _)| {
            let (index, value, owner): (u16, Element, RecordId) = indexes.unpack(key).unwrap();
            (owner == id).then(|| pack(&(index, value)))
        });
        let entries = BTreeSet::from_iter(entries);
        let slot = RecordStore::<Text>::new(space()).load(&tx, id).await.unwrap();
        let version = slot.change().map(|change| change.at.stamp.version.0);
        match slot.record {
            None => assert_eq!(entries, BTreeSet::new(), "record {id} is gone"),
            Some(_) if version == untouched[id as usize] => {}
            Some(Text(text)) => assert!(due(&text).contains(&entries), "{text}: {entries:?}"),
        }
    }
}

fn job() -> impl Strategy<Value = Job> {
    let records = vec((0..IDS, option::weighted(0.7, select(TEXTS))), 0..4);
    let change = (records, prop::bool::weighted(0.05), prop::bool::weighted(0.2));
    prop_oneof![
        change.prop_map(|(records, destroys, reindexes)| Job::Change {
            records,
            destroys,
            reindexes
        }),
        (1..6usize, 1..30usize).prop_map(|(rows, steps)| Job::Reindex { rows, steps }),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn no_interleaving_leaves_a_stale_entry(
        old in vec(option::weighted(0.8, (select(TEXTS), select(TEXTS))), IDS as usize),
        jobs in vec((job(), any::<bool>()), 1..6),
        faults in vec(select(&[Nothing, UnknownAndCommitted, UnknownAndNotCommitted]), 0..10),
        turns in vec((0..6usize, 1..12usize), 0..80),
    ) {
        let store = &MemoryStore::default();
        let texts = block_on(Texts::with(store, &[]));
        let untouched = Vec::from_iter((0..).zip(old).map(|(id, old)| {
            let ((text, earlier), tx) = (old?, store.begin());
            let key = |entry| [space().pack(&2), entry, pack(&id)].concat();
            due(earlier).into_iter().flatten().for_each(|stale| tx.set(key(stale), Vec::new()));
            let version = block_on(tx.commit()).unwrap();
            block_on(texts.save_without_list(id, text));
            Some(version.0 + 1)
        }));
        faults.into_iter().for_each(|fault| store.inflict(fault));
        let start = |(job, is_first_release)| match is_first_release {
            true => work::<1>(store, job).boxed_local(),
            false => work::<2>(store, job).boxed_local(),
        };
        let mut jobs: Vec<LocalBoxFuture<()>> = jobs.into_iter().map(start).collect();
        // The jobs that are left after the last turn have crashed.
        for (choice, polls) in turns {
            let Some(index) = choice.checked_rem(jobs.len()) else { break };
            let context = &mut Context::from_waker(Waker::noop());
            if (0..polls).any(|_| jobs[index].poll_unpin(context).is_ready()) {
                drop(jobs.remove(index));
            }
            block_on(check_indexes(store, &untouched));
        }
        block_on(work::<2>(store, Job::Reindex { rows: 3, steps: usize::MAX }));
        block_on(texts.next_release().audit()).unwrap();
    }
}
