//! Unique values, totals, pages, expiry and the builder of indexes.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use bytes::Bytes;
use ledgerline_client::{Database, Transaction};
use ledgerline_layers::{
    Error, Result,
    records::{IndexEntries, IndexId, IndexVersion, Page, Record, RecordId, RecordStore, Total},
};

use super::{Dice, Turmoil, commit, placed, under_faults};

const BY_NAME: IndexId = 0;
const BY_EXPIRY: IndexId = 1;
const BY_PARITY: IndexId = 2;

/// Release 2 adds the index by parity.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Account<const RELEASE: u8 = 2> {
    pub name: u32,
    pub expires: u8,
}

impl<const RELEASE: u8> Record for Account<RELEASE> {
    const INDEX_VERSIONS: &[(IndexId, IndexVersion)] = match RELEASE {
        1 => &[(BY_NAME, 1), (BY_EXPIRY, 1)],
        _ => &[(BY_NAME, 1), (BY_EXPIRY, 1), (BY_PARITY, 1)],
    };
    const UNIQUE_INDEXES: &[IndexId] = &[BY_NAME];
    const AGGREGATE_INDEXES: &[IndexId] = &[BY_PARITY];
    const EXPIRY_INDEX: Option<IndexId> = Some(BY_EXPIRY);

    fn encode(&self) -> Vec<u8> {
        let padding = if self.name % 100 == 7 { 25_000 } else { 0 };
        [&self.name.to_le_bytes()[..], &[self.expires], &vec![0; padding]].concat()
    }

    fn decode(bytes: Bytes) -> Option<Self> {
        Some(Self { name: u32::from_le_bytes(*bytes.first_chunk()?), expires: *bytes.get(4)? })
    }

    fn index(&self, entries: &mut IndexEntries<'_>) {
        entries.add(BY_NAME, self.name);
        entries.add(BY_EXPIRY, u64::from(self.expires));
        if RELEASE > 1 {
            entries.add_amount(BY_PARITY, self.name % 2, self.name.into());
        }
    }
}

pub type Model = BTreeMap<RecordId, Account>;

/// A call, and what it answered.
#[derive(Debug)]
enum Call {
    Save(RecordId, Account, Option<RecordId>),
    Delete(RecordId),
    Load(RecordId, Option<Account>),
    TotalOfOdd(Option<Total>),
    /// Those below 10, read by pages.
    Names(Vec<(u32, RecordId)>),
}

pub fn accounts<const RELEASE: u8>() -> RecordStore<Account<RELEASE>> {
    RecordStore::new("accounts".into())
}

/// The holder, if the value was taken.
pub async fn try_save<const RELEASE: u8>(
    tx: &Transaction,
    id: RecordId,
    account: Account<RELEASE>,
) -> Result<Option<RecordId>> {
    match accounts().save(tx, id, &account).await {
        Err(Error::Duplicate { index: BY_NAME, holder, .. }) => Ok(Some(holder)),
        saved => saved.map(|()| None),
    }
}

async fn random_call(tx: &Transaction, rng: Dice<'_>, expires: u8) -> Result<Call> {
    let (id, name, store) = (rng.u64() % 8, rng.below(10) as u32, accounts::<2>());
    Ok(match rng.below(10) {
        0..5 => {
            let account: Account = Account { name, expires };
            Call::Save(id, account, try_save(tx, id, account).await?)
        }
        5 => store.delete(tx, id).await.map(|()| Call::Delete(id))?,
        6..8 => Call::Load(id, store.load(tx, id).await?.record),
        8 => {
            let (mut names, mut after) = (Vec::new(), None);
            loop {
                let scan = store.index_between(BY_NAME, 0, 10).limit(4);
                let Page { items, next } = store.page(tx, scan, after.as_ref()).await?;
                names.extend(items);
                after = next;
                if after.is_none() {
                    break Call::Names(names);
                }
            }
        }
        _ => match store.total(tx, BY_PARITY, 1).await {
            Err(Error::IndexNotBuilt { .. }) => Call::TotalOfOdd(None),
            total => Call::TotalOfOdd(Some(total?)),
        },
    })
}

fn replay(model: &mut Model, call: Call) {
    match call {
        Call::Save(id, account, holder) => {
            let other = model.iter().find(|(other, it)| **other != id && it.name == account.name);
            assert_eq!(holder, other.map(|(other, _)| *other), "saving {account:?} as {id}");
            model.extend(holder.is_none().then_some((id, account)));
        }
        Call::Delete(id) => _ = model.remove(&id),
        Call::Load(id, found) => assert_eq!(found, model.get(&id).copied(), "record {id}"),
        Call::TotalOfOdd(Some(Total { count, sum })) => {
            let odd = || model.values().map(|it| i64::from(it.name)).filter(|name| name % 2 == 1);
            assert_eq!((count, sum), (odd().count() as u64, odd().sum()));
        }
        Call::TotalOfOdd(None) => {}
        Call::Names(names) => {
            let all = BTreeMap::from_iter(model.iter().map(|(id, it)| (it.name, *id)));
            assert_eq!(names, Vec::from_iter(all.into_iter().take_while(|it| it.0 < 10)));
        }
    }
}

pub async fn stored(tx: &Transaction) -> Result<Model> {
    stored_in(&accounts(), tx).await
}

pub async fn stored_in(store: &RecordStore<Account>, tx: &Transaction) -> Result<Model> {
    let slots = store.audit(tx).await?;
    Ok(slots.into_iter().filter_map(|slot| Some((slot.id, slot.record?))).collect())
}

/// With `is_mixed`, the previous release saves records too.
pub async fn records_follow_their_model(db: &Database, turmoil: &impl Turmoil, is_mixed: bool) {
    let (rng, store) = (Dice(db), accounts::<2>());
    // Ids are dense at both ends, and sparse between.
    let ids = (0..3000u64).map(|n| [n, u64::MAX - n, n << 40][n as usize % 3]);
    let old = Vec::from_iter(ids.zip((0..).map(|name| Account::<1> { name, expires: 9 })));
    for some in old.chunks(300) {
        let some = || some.iter().map(|(id, account)| (*id, Some(account)));
        commit(db, async |tx| accounts().save_all(tx, some()).await).await;
    }
    let history = RefCell::new(Vec::new());
    let step = async || {
        if rng.chance(0.04) {
            let life = Duration::from_millis(5 + rng.u64() % 55);
            if let Ok(built) = db.runtime().timeout(life, store.build_indexes(db, 3)).await {
                let is_overtaken = is_mixed && matches!(built, Err(Error::IndexNotBuilt { .. }));
                assert!(built.is_ok() || is_overtaken, "{built:?}");
            }
        }
        let (place, calls) = placed(db, async |tx| {
            if is_mixed && rng.chance(0.2) {
                let (id, name) = (rng.u64() % 8, rng.below(10) as u32);
                let holder = try_save(tx, id, Account::<1> { name, expires: 9 }).await?;
                return Ok(vec![Call::Save(id, Account { name, expires: 9 }, holder)]);
            }
            let mut calls = Vec::new();
            for _ in 0..rng.pick(&[1, 1, 2, 6]) {
                calls.push(random_call(tx, rng, 9).await?);
            }
            Ok(calls)
        })
        .await;
        history.borrow_mut().push((place, calls));
    };
    under_faults(db, turmoil, 60, step).await;
    store.build_indexes(db, 8).await.unwrap();

    let mut history = history.take();
    history.sort_by_key(|it| it.0);
    let old = old.into_iter().map(|(id, it)| (id, Account { name: it.name, expires: 9 }));
    let mut model = Model::from_iter(old);
    history.into_iter().flat_map(|it| it.1).for_each(|call| replay(&mut model, call));
    assert!(commit(db, stored).await == model);
    let total = commit(db, async |tx| store.total(tx, BY_PARITY, 1).await).await;
    replay(&mut model, Call::TotalOfOdd(Some(total)));
}

/// Each id has one writer, who knows what it has saved. A record may be gone only if its time had come.
pub async fn expiry_takes_what_is_due(db: &Database, turmoil: &impl Turmoil) {
    let (rng, store, now) =
        (Dice(db), RecordStore::<Account>::new("expiry".into()), Duration::from_millis(5));
    let idle = RefCell::new(Vec::from_iter((0..40).map(|id| (id, None::<Account>))));
    let step = async || {
        if rng.chance(0.2) {
            store.expire(db, now).await.unwrap();
            return;
        }
        let index = rng.below(idle.borrow().len());
        let (id, last) = idle.borrow_mut().swap_remove(index);
        let account = Account { name: id as u32, expires: rng.pick(&[0, 5, 6]) };
        let renew = commit(db, async |tx| {
            let found = store.load(tx, id).await?.record;
            store.save(tx, id, &account).await.map(|()| found)
        });
        let found = renew.await;
        assert!(found == last || found.is_none() && last.is_some_and(|it| it.expires <= 5));
        idle.borrow_mut().push((id, Some(account)));
    };
    under_faults(db, turmoil, 100, step).await;
    store.expire(db, now).await.unwrap();
    let alive = idle.take().into_iter().filter_map(|(id, last)| Some((id, last?)));
    let alive = Model::from_iter(alive.filter(|(_, it)| it.expires > 5));
    assert_eq!(commit(db, async |tx| stored_in(&store, tx).await).await, alive);
}
