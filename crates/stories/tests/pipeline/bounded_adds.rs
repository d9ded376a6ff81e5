//! Many clients' bounded adds to one key: exact at its bounds, and with few conflicts.

use std::cell::Cell;

use futures::future::join_all;
use ledgerline_client::{Database, Error, Tenant, Transaction};
use ledgerline_protocol::{atomic, bounded::KEYS_MAX, messages::control::Configure};
use ledgerline_runtime::race;
use ledgerline_sim::{cluster::Cluster, scenario::Scenario, story::Story};
use ledgerline_stories::{
    SECOND, application, stage,
    tenants::{connect, set_tenant, write as commit},
};

const KEY: &str = "stock";

#[derive(Default)]
struct Counts {
    attempts: Cell<i64>,
    granted: Cell<i64>,
    refused: Cell<i64>,
}

impl Counts {
    async fn add(&self, database: &Database, amount: i64) {
        let add = async |transaction: Transaction| {
            self.attempts.update(|it| it + 1);
            transaction.add_within(KEY, amount, 0..=i64::MAX);
            Ok(())
        };
        match database.run(add).await {
            Ok(()) => self.granted.update(|it| it + 1),
            Err(Error::BoundPassed) => self.refused.update(|it| it + 1),
            Err(error) => panic!("{error}"),
        }
    }

    fn conflicts(&self) -> i64 {
        self.attempts.get() - self.granted.get() - self.refused.get()
    }
}

async fn value(database: &Database) -> i64 {
    atomic::number(database.run(|tx: Transaction| tx.get(KEY)).await.unwrap().as_deref())
}

async fn widen(cluster: &Cluster, story: &Story, stock: i64) -> Vec<Database> {
    assert!(story.operator.configure(Configure::Proxies(Some(3))).await);
    assert!(story.operator.configure(Configure::Resolvers(Some(2))).await);
    cluster.sleep(3 * SECOND).await;
    commit(&story.operator.database, |tx| tx.set(KEY, stock.to_le_bytes())).await.unwrap();
    (0..4).map(|_| application(cluster)).collect()
}

/// Calls `transact` 2,000 times, at random moments of a tenth of a second.
async fn rush(cluster: &Cluster, clients: &[Database], transact: impl AsyncFn(&Database)) {
    join_all(clients.iter().cycle().take(2000).map(async |client| {
        cluster.sleep((SECOND / 10).mul_f64(cluster.rng.fraction())).await;
        transact(client).await
    }))
    .await;
}

#[test]
fn a_rush_gets_exactly_the_stock() {
    stage(Scenario::calm(9), async |cluster, story| {
        let (clients, takes) = (widen(cluster, story, 1000).await, Counts::default());
        rush(cluster, &clients, async |client| takes.add(client, -1).await).await;
        assert_eq!((takes.granted.get(), value(&clients[0]).await), (1000, 0));
        assert!(takes.conflicts() < 200, "{} conflicts", takes.conflicts());
    });
}

#[test]
fn a_key_that_is_refilled_at_its_bound_refuses_and_does_not_keep_conflicting() {
    stage(Scenario::calm(9), async |cluster, story| {
        let (clients, [takes, gives]) = (widen(cluster, story, 0).await, <[Counts; 2]>::default());
        let either = async |client: &Database| match cluster.rng.chance(1.0 / 3.0) {
            true => gives.add(client, 1).await,
            false => takes.add(client, -1).await,
        };
        rush(cluster, &clients, either).await;
        assert_eq!(value(&clients[0]).await, gives.granted.get() - takes.granted.get());
        assert_eq!(gives.granted.get(), gives.attempts.get());
        assert!(takes.conflicts() < 200, "{} conflicts", takes.conflicts());
    });
}

/// Each kind of write aborts the other, so the rare one needs a turn.
#[test]
fn neither_bounded_adds_nor_other_writes_of_their_key_starve() {
    stage(Scenario::calm(9), async |cluster, story| {
        let (clients, takes) = (widen(cluster, story, 1 << 40).await, Counts::default());
        let stream = async |write: fn(&Transaction)| {
            let repeat = async |_| loop {
                cluster.sleep((SECOND / 200).mul_f64(cluster.rng.fraction())).await;
                commit(&clients[0], write).await.unwrap();
            };
            join_all((0..20).map(repeat)).await;
        };
        let slowly = async |write: &dyn Fn(&Transaction)| {
            let read_and_write = async |transaction: Transaction| {
                transaction.read_version().await?;
                cluster.sleep(SECOND / 100).await;
                write(&transaction);
                Ok(())
            };
            let done = story.within(5 * SECOND, "give it a turn", clients[1].run(read_and_write));
            done.await.unwrap().unwrap();
        };
        let take: fn(&Transaction) = |tx| tx.add_within(KEY, -1, 0..=i64::MAX);
        let update = |tx: &Transaction| {
            tx.add_read_conflict_key(KEY);
            tx.add(KEY, 1);
        };
        race(stream(take), slowly(&update)).await;
        race(stream(|tx| tx.add(KEY, 1)), slowly(&take)).await;
        takes.add(&clients[1], -(1 << 41)).await;
        assert_eq!(takes.refused.get(), 1);
    });
}

#[test]
fn bounds_hold_on_more_keys_than_a_commit_may_list() {
    stage(Scenario::calm(5), async |cluster, _| {
        let database = application(cluster);
        let add = |transaction: &Transaction, key: usize| {
            transaction.add_within(key.to_be_bytes(), 1, 0..=1)
        };
        let (many, last) = (database.begin(), 2 * KEYS_MAX);
        many.read_version().await.unwrap();
        (0..=last).for_each(|key| add(&many, key));
        commit(&database, |tx| add(tx, last)).await.unwrap();
        assert!(matches!(many.commit().await, Err(Error::Conflict(_))));
        let all = |end| commit(&database, move |tx| (0..end).for_each(|key| add(tx, key)));
        assert_eq!((all(last + 1).await, all(last).await), (Err(Error::BoundPassed), Ok(())));
    });
}

#[test]
fn a_write_with_no_conflict_range_takes_no_key_of_very_many_past_its_bound() {
    stage(Scenario::calm(5), async |cluster, _| {
        let database = application(cluster);
        let many = database.begin();
        many.read_version().await.unwrap();
        (0..KEYS_MAX).for_each(|key| many.add_within(key.to_be_bytes(), 1, 0..=1));
        many.add_within(KEY, 1, 0..=1);
        commit(&database, |tx| tx.without_write_conflicts().add(KEY, 1)).await.unwrap();
        assert!(matches!(many.commit().await, Err(Error::Conflict(_))));
    });
}

#[test]
fn writes_with_no_conflict_range_leave_the_keys_between_them_alone() {
    stage(Scenario::calm(5), async |cluster, _| {
        let database = application(cluster);
        let add = database.begin();
        add.read_version().await.unwrap();
        add.add_within(KEY, 1, 0..=1);
        let keys = (0..200).flat_map(|number| ["a", "z"].map(|it| format!("{it}/{number:020}")));
        let write = |tx: &Transaction| {
            keys.clone().for_each(|key| tx.without_write_conflicts().set(key, ""))
        };
        commit(&database, write).await.unwrap();
        add.commit().await.unwrap();
    });
}

/// The proxy knows so many writes with no conflict ranges only as one span.
#[test]
fn a_tenants_bulk_load_aborts_bounded_adds_only_among_its_own_keys() {
    stage(Scenario::calm(5), async |cluster, story| {
        let tenant = Tenant { write: vec!["a".into(), "z".into()], ..Tenant::default() };
        set_tenant(story, "loader", &tenant).await;
        let (loader, database) = (connect(cluster, "loader"), application(cluster));
        let adds = [KEY, "z100"].map(|key| (key, database.begin()));
        for (key, transaction) in &adds {
            transaction.read_version().await.unwrap();
            transaction.add_within(key, 1, 0..=1);
        }
        let load = |tx: &Transaction| {
            let keys = (0..2000).flat_map(|it| [format!("a{it}"), format!("z{it}")]);
            keys.for_each(|key| tx.without_write_conflicts().add(key, 1));
        };
        commit(&loader, load).await.unwrap();
        adds[0].1.commit().await.unwrap();
        assert!(matches!(adds[1].1.commit().await, Err(Error::Conflict(_))));
    });
}
