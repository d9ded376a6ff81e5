//! Reading one's own saves, unique indexes, expiry and the builder, case by case.

use std::{
    task::{Context, Waker},
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, future::join};
use ledgerline_layers::{
    Error, Result, Store, Transaction,
    memory::{CommitFault::*, MemoryStore},
    range_of,
    records::{IndexEntries, IndexId, IndexProgress, IndexVersion, Record, RecordId, RecordStore},
    tuple::Subspace,
};

use super::{cases::Texts, run};

const BY_NAME: IndexId = 0;
const BY_EXPIRY: IndexId = 1;

/// A name, and perhaps `@` and a time. Release 2 makes names unique whatever their case, and lets records expire.
struct User<const RELEASE: u8 = 2>(String);

impl<const RELEASE: u8> Record for User<RELEASE> {
    const INDEX_VERSIONS: &[(IndexId, IndexVersion)] =
        if RELEASE == 1 { &[(BY_NAME, 1)] } else { &[(BY_EXPIRY, 1), (BY_NAME, 2)] };
    const UNIQUE_INDEXES: &[IndexId] = if RELEASE == 1 { &[] } else { &[BY_NAME] };
    const EXPIRY_INDEX: Option<IndexId> = if RELEASE == 1 { None } else { Some(BY_EXPIRY) };

    fn encode(&self) -> Vec<u8> {
        self.0.clone().into()
    }

    fn decode(bytes: Bytes) -> Option<Self> {
        String::from_utf8(bytes.into()).ok().map(Self)
    }

    fn index(&self, entries: &mut IndexEntries<'_>) {
        let (name, time) = self.0.trim().split_once('@').unwrap_or((self.0.trim(), ""));
        match (RELEASE, name.split_once('#')) {
            (1, _) => return entries.add(BY_NAME, String::from_iter(name.chars().rev())),
            (_, Some((name, number))) => {
                entries.add(BY_NAME, (name, number.parse::<u64>().unwrap()))
            }
            (_, None) => entries.add(BY_NAME, name.to_lowercase()),
        }
        time.parse::<u64>().into_iter().for_each(|time| entries.add(BY_EXPIRY, time));
    }
}

fn users<const RELEASE: u8>() -> RecordStore<User<RELEASE>> {
    RecordStore::new("users".into())
}

async fn save_in<const RELEASE: u8>(tx: &impl Transaction, all: &[(RecordId, &str)]) -> Result<()> {
    let all = Vec::from_iter(all.iter().map(|&(id, text)| (id, User::<RELEASE>(text.into()))));
    users().save_all(tx, all.iter().map(|(id, user)| (*id, Some(user)))).await
}

async fn save<const RELEASE: u8>(store: &MemoryStore, all: &[(RecordId, &str)]) -> Result<()> {
    store.transact(async |tx| save_in::<RELEASE>(tx, all).await).await
}

async fn texts(store: &MemoryStore) -> Vec<String> {
    let slots = users::<2>().audit(&store.begin()).await.unwrap();
    slots.into_iter().filter_map(|slot| Some(slot.record?.0)).collect()
}

fn holder(outcome: Result<()>) -> RecordId {
    match outcome {
        Err(Error::Duplicate { index: BY_NAME, holder, .. }) => holder,
        other => panic!("{other:?}"),
    }
}

async fn fill_with_old_users(store: &MemoryStore, count: u64) {
    for id in 0..count {
        let padding = " ".repeat([0, 15_000, 0, 2_100_000][(id % 700).min(4) as usize % 4]);
        let id = if id % 2 == 0 { id } else { u64::MAX - (id - 1) * 1000 };
        save::<1>(store, &[(id, &format!("user{id}{padding}"))]).await.unwrap();
    }
}

#[test]
fn a_transaction_reads_and_changes_what_it_has_saved() {
    run(async |store| {
        save::<2>(&store, &[(1, "old")]).await.unwrap();
        let (tx, users) = (store.begin(), users::<2>());
        let long = format!("long{}", " ".repeat(30_000));
        for (revision, text) in (2..).zip([Some("a@7"), Some(&long), None, Some("b")]) {
            match text {
                Some(text) => save_in::<2>(&tx, &[(1, text)]).await.unwrap(),
                None => users.delete(&tx, 1).await.unwrap(),
            }
            let slot = users.load(&tx, 1).await.unwrap();
            assert_eq!((slot.revision(), slot.change()), (revision, None));
            assert_eq!(slot.record.as_ref().map(|it| &*it.0), text);
        }
        tx.commit().await.unwrap();
        assert_eq!(texts(&store).await, ["b"]);
        assert_eq!(users.changes(&store.begin(), None, 9).await.unwrap()[0].revision, 5);
    });
}

#[test]
fn a_save_that_was_cleared_again_is_not_read_back() {
    run(async |store| {
        let (tx, users) = (store.begin(), users::<2>());
        save_in::<2>(&tx, &[(1, "a")]).await.unwrap();
        users.destroy(&tx);
        assert!(users.load(&tx, 1).await.unwrap().record.is_none());
        save_in::<2>(&tx, &[(2, "a")]).await.unwrap();
        save_in::<2>(&tx, &[(2, "a@1")]).await.unwrap();
        tx.commit().await.unwrap();
        assert_eq!(texts(&store).await, ["a@1"]);

        let tx = store.begin();
        save_in::<2>(&tx, &[(1, "b")]).await.unwrap();
        tx.clear_range(range_of(&Subspace::from("users")));
        assert!(users.load(&tx, 1).await.is_err() && save_in::<2>(&tx, &[(1, "b")]).await.is_err());
    });
}

#[test]
fn a_value_has_one_holder() {
    run(async |store| {
        // A longer tuple begins like a shorter one with an id.
        save::<2>(&store, &[(1, "Ada"), (2, "bob"), (3, "eve#4")]).await.unwrap();
        save::<2>(&store, &[(1, "ada@5"), (4, "eve")]).await.unwrap();
        assert_eq!(holder(save::<2>(&store, &[(5, "new"), (6, "ADA")]).await), 1);
        assert_eq!(holder(save::<2>(&store, &[(5, "same"), (6, "same")]).await), 5);
        assert_eq!(holder(save::<2>(&store, &[(1, "ada"), (2, "ada")]).await), 1);
        save::<2>(&store, &[(1, "bob"), (2, "ada")]).await.unwrap();

        let tx = store.begin();
        users::<2>().delete(&tx, 1).await.unwrap();
        save_in::<2>(&tx, &[(7, "bob")]).await.unwrap();
        assert_eq!(holder(save_in::<2>(&tx, &[(8, "bob")]).await), 7);
        save_in::<2>(&tx, &[(7, "cy")]).await.unwrap();
        let (first, second) =
            join(save_in::<2>(&tx, &[(8, "bob")]), save_in::<2>(&tx, &[(9, "bob")])).await;
        assert_eq!((first.unwrap(), holder(second)), ((), 8));
        tx.commit().await.unwrap();
        assert_eq!(texts(&store).await, ["ada", "eve#4", "eve", "cy", "bob"]);
    });
}

#[test]
fn an_index_is_not_built_as_unique_until_its_duplicates_are_gone() {
    run(async |store| {
        // Under the old definition, the first two have each other's new values.
        save::<1>(&store, &[(0, "ab"), (1, "ba"), (2, "Cy"), (3, "cy")]).await.unwrap();
        save::<2>(&store, &[(0, "ab")]).await.unwrap();
        assert_eq!(holder(users::<2>().build_indexes(&store, 4).await), 2);
        let reindexed = users::<2>().reindex(&store.begin(), None, 99).await;
        assert_eq!(holder(reindexed.map(drop)), 2);
        save::<2>(&store, &[(3, "di")]).await.unwrap();
        users::<2>().build_indexes(&store, 4).await.unwrap();
        assert_eq!(texts(&store).await, ["ab", "ba", "Cy", "di"]);
    });
}

#[test]
fn expiry_deletes_the_records_that_are_due_with_their_entries() {
    run(async |store| {
        let all = Vec::from_iter((0..2000).map(|id| format!("user{id}@{id}")));
        let all = Vec::from_iter((0..).zip(all.iter().map(String::as_str)));
        save::<2>(&store, &all).await.unwrap();
        save::<2>(&store, &[(0, "renewed@5000"), (1, "for ever")]).await.unwrap();
        let users = users::<2>();
        assert_eq!(users.expire(&store, Duration::from_millis(1997)).await.unwrap(), 1996);
        let left = ["renewed@5000", "for ever", "user1998@1998", "user1999@1999"];
        assert_eq!(texts(&store).await, left);
        assert_eq!(users.expire(&store, Duration::MAX).await.unwrap(), 3);
        let without = self::users::<1>().expire(&store, Duration::MAX).await;
        assert!(matches!(without, Err(Error::Refused(_))));
    });
}

#[test]
fn builders_that_keep_dying_each_go_on_from_where_the_last_stopped() {
    run(async |store| {
        fill_with_old_users(&store, 3000).await;
        [UnknownAndCommitted, Nothing, UnknownAndNotCommitted]
            .repeat(5)
            .into_iter()
            .for_each(|it| store.inflict(it));
        let (users, context) = (users::<2>(), &mut Context::from_waker(Waker::noop()));
        let synced = users.changes(&store.begin(), None, 3000).await.unwrap()[2999].at;
        let mut lives = 0;
        loop {
            let mut builder = users.build_indexes(&store, 2).boxed_local();
            if (0..40).any(|_| builder.poll_unpin(context).map(Result::unwrap).is_ready()) {
                break;
            }
            lives += 1;
            assert!(lives < 200, "the builders make no progress");
            let progress = users.index_progress(&store.begin(), BY_NAME).await.unwrap().unwrap();
            let count = users.entries::<String>(&store.begin(), users.index(BY_NAME)).await;
            assert_eq!(count.ok().map(|it| it.len()), (progress.indexed >= 2950).then_some(3000));
        }
        assert!(lives > 3, "{lives}");
        let progress = users.index_progress(&store.begin(), BY_NAME).await.unwrap();
        assert_eq!(progress, Some(IndexProgress { indexed: 3000, records: 3000 }));
        let slots = users.audit(&store.begin()).await.unwrap();
        assert!(slots.iter().all(|slot| slot.revision() == 1));
        assert_eq!(users.changes(&store.begin(), Some(synced), 9).await.unwrap(), []);

        store.take_read();
        users.build_indexes(&store, 2).await.unwrap();
        assert_eq!(store.take_read().requests, 2);
    });
}

#[test]
fn a_builder_fails_rather_than_race_another_release_for_ever() {
    run(async |store| {
        fill_with_old_users(&store, 600).await;
        let (users, context) = (users::<2>(), &mut Context::from_waker(Waker::noop()));
        let mut builder = users.build_indexes(&store, 1).boxed_local();
        let mut id = 1000;
        let outcome = loop {
            if let Some(outcome) = (0..2).find_map(|_| match builder.poll_unpin(context) {
                std::task::Poll::Ready(outcome) => Some(outcome),
                _ => None,
            }) {
                break outcome;
            }
            id += 1;
            save::<1>(&store, &[(id, &format!("late{id}"))]).await.unwrap();
        };
        assert!(matches!(outcome, Err(Error::IndexNotBuilt { .. })), "{outcome:?}");
        let (first, second) =
            join(users.build_indexes(&store, 4), users.build_indexes(&store, 1)).await;
        first.and(second).unwrap();
        texts(&store).await;
    });
}

#[test]
fn building_an_index_keeps_what_a_release_does_not_know_of_a_record() {
    /// A release from before there were times.
    struct Name(Bytes);
    impl Record for Name {
        const INDEX_VERSIONS: &[(IndexId, IndexVersion)] = &[(BY_NAME, 1)];

        fn encode(&self) -> Vec<u8> {
            self.0.to_vec()
        }
        fn decode(bytes: Bytes) -> Option<Self> {
            bytes.split(|&byte| byte == b'@').next().map(|name| Self(bytes.slice_ref(name)))
        }
        fn index(&self, entries: &mut IndexEntries<'_>) {
            entries.add(BY_NAME, &self.0[..]);
        }
    }
    for is_reindexed in [false, true] {
        run(async move |store| {
            save::<2>(&store, &[(1, "ada@99")]).await.unwrap();
            let names = RecordStore::<Name>::new("users".into());
            match is_reindexed {
                true => {
                    _ = store.transact(async |tx| names.reindex(tx, None, 99).await).await.unwrap()
                }
                false => names.build_indexes(&store, 1).await.unwrap(),
            }
            assert_eq!(names.audit(&store.begin()).await.unwrap()[0].revision(), 1);
            users::<2>().build_indexes(&store, 1).await.unwrap();
            let slots = users::<2>().audit(&store.begin()).await.unwrap();
            assert_eq!(slots[0].record.as_ref().unwrap().0, "ada@99");
        });
    }
}

#[test]
fn the_builder_takes_records_that_have_no_list_of_entries() {
    run(async |store| {
        let old = Texts::with(&store, &["Milk tea"]).await;
        old.save_without_list(1, "Tea for two").await;
        let refused = old.1.build_indexes(&store, 1).await;
        assert!(matches!(refused, Err(Error::Refused(_))), "{refused:?}");
        let new = Texts::<_, 4>(&store, RecordStore::new("texts".into()));
        new.1.build_indexes(&store, 1).await.unwrap();
        assert_eq!(new.audit().await.unwrap(), 2);
    });
}
