//! Honest transactions that want the same keys.

use std::{
    cell::{Cell, RefCell},
    time::Duration,
};

use futures::future::{join, join_all, try_join_all};
use ledgerline_client::{Database, Error, Options, Result, Scan, Transaction};
use ledgerline_runtime::race;
use ledgerline_sim::{
    cluster::Cluster,
    scenario::{Costs, Scenario},
    world::{CpuCosts, Latency},
};
use ledgerline_stories::{SECOND, application, stage};

/// A round trip takes a millisecond.
fn nearby() -> Scenario {
    let mut scenario = Scenario::calm(5);
    scenario.hardware.network = Latency::steady(SECOND / 2000);
    scenario
}

async fn count(transaction: &Transaction, key: &str) -> Result<u64> {
    let value = transaction.get(key).await?;
    Ok(value.map_or(0, |it| u64::from_le_bytes(it[..].try_into().unwrap())))
}

async fn increment(transaction: &Transaction, key: &str) -> Result<()> {
    transaction.set(key, (count(transaction, key).await? + 1).to_le_bytes());
    Ok(())
}

/// Begins `rate` jobs a second for so many `seconds`, whether or not the earlier ones have ended.
async fn offer<T>(
    cluster: &Cluster,
    rate: u32,
    seconds: std::ops::Range<u32>,
    job: impl AsyncFn(u32) -> T,
) -> Vec<T> {
    let delayed = async |number: u32| {
        cluster.sleep(SECOND * number / rate).await;
        job(number).await
    };
    join_all((seconds.start * rate..seconds.end * rate).map(delayed)).await
}

#[test]
fn wide_transactions_get_their_rate_back_after_a_burst() {
    play_burst(5000, 7, |medians| medians[6] < 2 * medians[0]);
}

/// The lines have room for about 6,000.
#[test]
fn a_backlog_of_wide_transactions_that_overflows_the_lines_ends_within_six_seconds() {
    play_burst(12_000, 14, |medians| medians[8..].iter().all(|it| *it < SECOND / 4));
}

/// Known issue: slow-after-a-burst.
#[test]
#[should_panic(expected = "the medians, second by second")]
fn wide_transactions_get_their_latency_back_after_a_burst_that_overflows_the_lines() {
    play_burst(12_000, 14, |medians| medians[8..].iter().all(|it| *it < 2 * medians[0]));
}

/// Each order updates 10 of 2,000 rows, on nodes that are ten times slower than real ones.
fn play_burst(burst: u32, seconds: u32, are_good: fn(&[Duration]) -> bool) {
    let (mut scenario, micros) = (nearby(), |count: u64| Duration::from_micros(10 * count));
    let cpu = CpuCosts {
        wake_up: micros(12),
        poll: micros(2),
        send: micros(10),
        receive: micros(3),
        sent_kilobyte: micros(1),
        received_kilobyte: micros(6),
        shows_on_clock: false,
    };
    scenario.hardware.costs = Some(Costs { cpu, bytes_per_second: 1_250_000_000 });
    stage(scenario, async move |cluster, _| {
        let (databases, rng) = ([(); 3].map(|()| application(cluster)), cluster.rng.fork());
        let order = async |number: u32| {
            let keys = [(); 10].map(|()| format!("stock/{}", rng.below(2000)));
            let update = async |transaction: Transaction| {
                try_join_all(keys.iter().map(|key| increment(&transaction, key))).await
            };
            let began = cluster.timeline().now();
            databases[number as usize % 3].run(update).await.unwrap();
            cluster.timeline().now() - began
        };
        let (mut steady, _) =
            join(offer(cluster, 1000, 0..seconds, &order), offer(cluster, burst, 1..2, &order))
                .await;
        let medians = Vec::from_iter(steady.chunks_mut(1000).map(|second| {
            second.sort();
            second[second.len() / 2]
        }));
        assert!(are_good(&medians), "the medians, second by second: {medians:?}");
    });
}

/// Three clients offer a key three times what it can take. Returns its commits in each second.
async fn commits_at_a_hot_key(cluster: &Cluster, key: &str, timeout: Option<Duration>) -> u64 {
    let (databases, done) = ([(); 3].map(|()| application(cluster)), Cell::new(0));
    let options = Options { timeout, ..Options::default() };
    let update = async |number: u32| {
        let database = databases[number as usize % 3].with_options(options);
        match database.run(async |it| increment(&it, key).await).await {
            Ok(()) => done.update(|it| it + 1),
            Err(error) => assert!(matches!(error, Error::TimedOut | Error::CommitTimedOut)),
        }
    };
    let measure = async {
        cluster.sleep(SECOND).await;
        let before = done.get();
        cluster.sleep(2 * SECOND).await;
        (done.get() - before) / 2
    };
    race(measure, async { offer(cluster, 1000, 0..4, update).await.len() as u64 }).await
}

#[test]
fn a_hot_key_keeps_its_rate_when_its_line_is_longer_than_its_callers_wait() {
    stage(nearby(), async |cluster, _| {
        let patient = commits_at_a_hot_key(cluster, "one", None).await;
        let hurried = commits_at_a_hot_key(cluster, "other", Some(SECOND / 4)).await;
        assert!(hurried * 10 >= patient * 9, "{hurried} a second with timeouts, and {patient}");
    });
}

/// Blind additions, some with no conflict range, land in the holders' batches and between their turns.
#[test]
fn values_that_come_with_turns_miss_no_other_write() {
    stage(nearby(), async |cluster, _| {
        let (databases, adder) = ([(); 2].map(|()| application(cluster)), application(cluster));
        let (rng, seen) = (cluster.rng.fork(), RefCell::new(Vec::new()));
        let update = async |transaction: Transaction| {
            let value = count(&transaction, "count").await?;
            let version = transaction.read_version().await?;
            seen.borrow_mut().push((version, value));
            transaction.set("count", (value + 1).to_le_bytes());
            if value % 7 == 0 {
                transaction.add("count", 1);
            }
            Ok(())
        };
        let work = async |worker: usize| loop {
            databases[worker % 2].run(update).await.unwrap();
        };
        let add = async |number: u32| {
            cluster.sleep(Duration::from_micros(rng.below(10_000) as u64)).await;
            let add = async |transaction: Transaction| {
                match number % 2 {
                    0 => transaction.without_write_conflicts().add("count", 1000),
                    _ => transaction.add("count", 1000),
                }
                Ok(())
            };
            adder.run(add).await.unwrap();
        };
        race(offer(cluster, 100, 0..2, add), join_all((0..10).map(work))).await;
        assert!(seen.borrow().len() > 200);
        let check = async |(version, value)| {
            let transaction = adder.begin();
            transaction.set_read_version(version);
            assert_eq!(count(&transaction, "count").await, Ok(value), "at {version:?}");
        };
        join_all(seen.take().into_iter().map(check)).await;
    });
}

/// The consumer reads to the end of the queue, and so loses to every push.
#[test]
fn a_consumer_that_takes_turns_has_no_producer_refused() {
    stage(nearby(), async |cluster, _| {
        let (producer, consumer) = (application(cluster), application(cluster));
        let pops = Cell::new(0);
        let pop = async |transaction: Transaction| {
            let page = transaction.get_range(Scan::prefix("queue/")).await?;
            cluster.sleep(SECOND / 200).await;
            page.rows.iter().for_each(|(key, _)| transaction.clear(key));
            Ok(page.rows.len())
        };
        let consume = async |database: &Database| loop {
            let popped = database.run(pop).await.unwrap();
            pops.update(|it| it + popped);
        };
        let push = async |number: u32| {
            let (transaction, began) = (producer.begin(), cluster.timeline().now());
            transaction.set(format!("queue/{number:08}"), "");
            transaction.commit().await.unwrap();
            cluster.timeline().now() - began
        };
        let times = race(offer(cluster, 1000, 1..6, push), consume(&consumer)).await;
        let slowest = times.into_iter().max().unwrap();
        assert!(slowest < SECOND / 25 && pops.get() > 3000, "{pops:?}, and a push of {slowest:?}");
    });
}

async fn gets_served(cluster: &Cluster) -> u64 {
    let mut gets = 0;
    for node in cluster.nodes() {
        gets += node.handle().unwrap().observe().await.unwrap().metrics.counter("reads");
    }
    gets
}

/// A hundred readers keep reading a counter, which now and then gets an addition. Every second one has no conflict range.
#[test]
fn readers_of_one_key_see_every_acknowledged_write_and_seldom_ask_storage() {
    stage(nearby(), async |cluster, _| {
        let (readers, writer) = ([(); 2].map(|()| application(cluster)), application(cluster));
        let (begun, acknowledged, reads) = (Cell::new(0), Cell::new(0), Cell::new(0));
        let read = async |reader: usize| loop {
            let least = acknowledged.get();
            let value =
                readers[reader % 2].run(async |it| count(&it, "count").await).await.unwrap();
            assert!((least..=begun.get()).contains(&value), "read {value} after {least}");
            reads.update(|it| it + 1);
        };
        let add = async |number: u32| {
            let add = async |transaction: Transaction| {
                match number % 2 {
                    0 => transaction.without_write_conflicts().add("count", 1),
                    _ => transaction.add("count", 1),
                }
                Ok(())
            };
            begun.update(|it| it + 1);
            writer.run(add).await.unwrap();
            acknowledged.update(|it| it + 1);
        };
        let before = gets_served(cluster).await;
        race(offer(cluster, 20, 0..2, add), join_all((0..100).map(read))).await;
        let (reads, served) = (reads.get(), gets_served(cluster).await - before);
        assert!(reads > 20_000 && served * 10 < reads, "storage served {served} of {reads} reads");
    });
}
