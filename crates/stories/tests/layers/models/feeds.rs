//! Copies that are kept by a feed of many stores, and by following one.

use std::{cell::RefCell, collections::BTreeMap, pin::pin, time::Duration};

use bytes::Bytes;
use futures::future::{join, select};
use ledgerline_client::{Database, Key};
use ledgerline_layers::{
    Error,
    records::{
        IndexEntries, IndexId, IndexVersion, Record, RecordFeed, RecordId, RecordStore, Schema,
    },
    tuple::Subspace,
};

use super::{Dice, Turmoil, commit, under_faults};

const USERS: usize = 3;
const LAST: RecordId = 99;

struct Note<const RELEASE: u16 = 1>(Bytes);

impl<const RELEASE: u16> Record for Note<RELEASE> {
    const INDEX_VERSIONS: &[(IndexId, IndexVersion)] = &[(0, RELEASE)];

    fn encode(&self) -> Vec<u8> {
        self.0.to_vec()
    }

    fn decode(bytes: Bytes) -> Option<Self> {
        Some(Self(bytes))
    }

    fn index(&self, entries: &mut IndexEntries<'_>) {
        entries.add(0, (RELEASE, self.0.len()));
    }
}

fn notes<const RELEASE: u16>(user: usize) -> RecordStore<Note<RELEASE>> {
    RecordStore::new(("feeds", user).into())
}

pub async fn copies_end_as_their_stores_do(db: &Database, turmoil: &impl Turmoil) {
    let (rng, space) = (Dice(db), Subspace::from("feeds"));
    let start = db.run(|tx| tx.read_version()).await.unwrap();
    let start = db.position_at(start).await.unwrap();
    let all = RefCell::new(BTreeMap::<Key, (usize, RecordId, Bytes)>::new());
    let first = RefCell::new(BTreeMap::new());
    let feed = async {
        let open = |after| RecordFeed::new(db, Schema::<Note>::of(), (&space, 1), after);
        let mut feed = open(start);
        loop {
            let changes = feed.next().await.unwrap();
            let all = &mut *all.borrow_mut();
            all.retain(|key, _| !changes.cleared.iter().any(|range| range.contains(key)));
            for changed in changes.records {
                let user = space.unpack(changed.store.bytes()).unwrap();
                match changed.slot.record {
                    Some(Note(bytes)) => all.insert(changed.key, (user, changed.slot.id, bytes)),
                    None => all.remove(&changed.key),
                };
            }
            if rng.chance(0.1) {
                feed = open(changes.position);
            }
        }
    };
    let follower = async {
        let (store, mut last) = (notes::<1>(0), None);
        loop {
            let news = store.next_changes(db, last, 2).await;
            let first = &mut *first.borrow_mut();
            if let Err(Error::SyncAfresh) = news {
                (*first, last) = Default::default();
                continue;
            }
            let (slots, reached) = news.unwrap();
            for slot in slots {
                first.remove(&slot.id);
                first.extend(slot.record.map(|note| (slot.id, note.0)));
            }
            last = Some(reached);
        }
    };
    let step = async || {
        let (user, id) = (rng.below(USERS), rng.u64() % 5);
        let (store, choice) = (notes::<1>(user), rng.below(40));
        let note = Note(rng.u64().to_le_bytes().repeat(rng.pick(&[0, 1, 1248, 3000])).into());
        commit(db, async |tx| {
            match choice {
                0 => store.destroy(tx),
                1..5 => _ = notes::<2>(user).reindex(tx, None, 99).await?,
                5..12 => store.delete(tx, id).await?,
                // The application's own keys lie among the stores.
                12..14 => tx.set(space.pack(&(user, "own", id)), b""),
                _ => store.save(tx, id, &note).await?,
            }
            Ok(())
        })
        .await;
    };
    let writers = async {
        under_faults(db, turmoil, 40, step).await;
        commit(db, async |tx| notes::<1>(0).save(tx, LAST, &Note(Bytes::new())).await).await;
        while !first.borrow().contains_key(&LAST) || all.borrow().values().all(|it| it.1 != LAST) {
            db.runtime().sleep(Duration::from_millis(10)).await;
        }
    };
    select(pin!(writers), pin!(join(feed, follower))).await;

    let mut stored = Vec::new();
    for user in 0..USERS {
        for id in (0..5).chain([LAST]) {
            let slot = commit(db, async |tx| notes::<1>(user).load(tx, id).await).await;
            stored.extend(slot.record.map(|note| (user, id, note.0)));
        }
    }
    assert!(all.take().into_values().eq(stored.iter().cloned()), "the feed's copy differs");
    let stored = stored.into_iter().filter(|it| it.0 == 0).map(|(_, id, bytes)| (id, bytes));
    assert!(first.take().into_iter().eq(stored), "the follower's copy differs");
}
