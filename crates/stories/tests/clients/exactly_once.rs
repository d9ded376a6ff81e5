//! Commits that are in flight when the cluster refuses a request or their client.

use std::cell::Cell;

use futures::future::{join, join_all};
use ledgerline_client::{Database, Error, ErrorKind, Transaction};
use ledgerline_protocol::{
    KeyRange, Version,
    limits::{KEY_BYTES_MAX, VALUE_BYTES_MAX},
    messages::storage::Get,
};
use ledgerline_rpc::RpcError;

use ledgerline_sim::{
    scenario::Scenario,
    story::Story,
    world::{DiskImage, Latency},
};
use ledgerline_stories::{SECOND, application, stage};

async fn increment(database: &Database) -> Result<(), Error> {
    let add = async |transaction: Transaction| {
        transaction.add("counter", 1);
        Ok(())
    };
    database.run(add).await
}

fn count_beside(oversized: fn(&Transaction)) {
    count_while(async move |database| {
        let transaction = database.begin();
        oversized(&transaction);
        transaction.commit().await.unwrap_err();
    });
}

/// Fifty workers add to a counter, while `trouble` is made five times on the same connection.
fn count_while(trouble: impl AsyncFn(&Database) + 'static) {
    let mut scenario = Scenario::calm(5);
    scenario.hardware.disk = Latency::steady(SECOND / 200);
    stage(scenario, async move |cluster, _| {
        let (database, is_over, count) = (application(cluster), Cell::new(false), Cell::new(0));
        let work = async |_| {
            while !is_over.get() {
                increment(&database).await.unwrap();
                count.update(|count| count + 1);
            }
        };
        let disturb = async {
            for _ in 0..5 {
                cluster.sleep(SECOND / 10).await;
                trouble(&database).await;
            }
            is_over.set(true);
        };
        join(join_all((0..50).map(work)), disturb).await;
        let counter = database.run(|tx: Transaction| tx.get("counter")).await.unwrap().unwrap();
        let counter = i64::from_le_bytes(counter[..].try_into().unwrap());
        assert_eq!(counter, count.get(), "the counter, and the increments that were made");
    });
}

fn write_megabytes(transaction: &Transaction, megabytes: u8) {
    transaction.configure(|options| options.size_limit = usize::MAX);
    (0..10 * megabytes).for_each(|key| transaction.set([key], vec![0; VALUE_BYTES_MAX]));
}

#[test]
fn a_transaction_of_15_megabytes_makes_no_other_apply_twice() {
    count_beside(|transaction| write_megabytes(transaction, 15));
}

#[test]
fn a_transaction_of_17_megabytes_makes_no_other_apply_twice() {
    count_beside(|transaction| write_megabytes(transaction, 17));
}

/// With the default options.
#[test]
fn a_transaction_with_many_unfinished_reads_makes_no_other_apply_twice() {
    count_beside(|transaction| {
        for number in 0..900u16 {
            let bound = |last| [&number.to_be_bytes()[..], &[last; KEY_BYTES_MAX - 2]].concat();
            drop(transaction.get_range(KeyRange::new(bound(1), bound(2))));
        }
        transaction.set("key", "");
    });
}

/// The client's own checks are passed by.
#[test]
fn a_request_of_17_megabytes_is_refused_alone() {
    count_while(async |database| {
        let view = database.view().get().unwrap();
        let proxy = &view.cluster_state.generation.as_ref().unwrap().proxies[0].address;
        let request = Get { version: Version(0), key: vec![0; 17 << 20].into() };
        let oversized = database.rpc().call(proxy, &request);
        let behind_it = database.rpc().peer(proxy).ping();
        assert!(matches!(oversized.await, Err(RpcError::Refused(why)) if why.contains("too long")));
        assert_eq!(behind_it.await, Ok(()));
    });
}

#[test]
fn a_commit_in_doubt_ends_when_its_cluster_is_founded_again() {
    stage(Scenario::calm(5), async |cluster, story| {
        let (database, machines) = (application(cluster), cluster.machines());
        let transaction = database.begin();
        transaction.set("key", "");
        transaction.read_version().await.unwrap();
        let found_again = async {
            for machine in &machines {
                cluster.cut_power(machine);
                machine.nodes[0].drive.borrow_mut().restore(&DiskImage::default());
            }
            machines.iter().for_each(|machine| cluster.restore_power(machine));
            Story::found(cluster.clone(), Default::default()).await.unwrap();
            assert!(matches!(increment(&database).await, Err(Error::Refused(_))));
        };
        let commit = story.within(50 * SECOND, "end a commit in doubt", transaction.commit());
        let (outcome, ()) = join(commit, found_again).await;
        assert_eq!(outcome.unwrap().unwrap_err().kind(), ErrorKind::Unknown);
    });
}
