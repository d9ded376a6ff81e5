//! Both sides of the scenario `hostile` in `outside/`:
//! `hostile CLUSTER_FILE ROLE CONNECTIONS SECONDS VALUES`.
//!
//! The role `users` is an ordinary application. It prints how many of its commits were made, of
//! keys of their own and of a hot one. `fill` writes the VALUES of 100 kB that some attacks need,
//! and half as many that have room for appends.
//! Any other role is an attack, by legal calls of the client.

use std::cell::Cell;
use std::sync::LazyLock;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use futures::future::{join_all, try_join_all};
use ledgerline_client::{
    Database, KeyRange, MutationKind, Priority, Scan, Transaction, Version, admin,
};
use rand::random_range;
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep, timeout};

const HOT: &str = "user/hot";
/// All that an attack writes is in here, unless it aims at the users.
const REGION: KeyRange = KeyRange::of_static(b"x", b"y");
static VALUES: LazyLock<u32> = LazyLock::new(|| argument(5).unwrap().parse().unwrap());
static BEGAN: LazyLock<Instant> = LazyLock::new(Instant::now);

/// Each user changes a key ten times a second, but never has two changes under way.
async fn users(db: &Database, count: u32, key: impl Fn(u32) -> String, commits: &Cell<u64>) {
    let period = Duration::from_millis(100);
    let user = async |number| {
        let mut ticks = interval_at(Instant::now() + period * number / count, period);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let key = &key(number);
        loop {
            ticks.tick().await;
            let change = db.run(|tx| async move {
                tx.get(key).await?;
                tx.set(key, [0; 100]);
                Ok(())
            });
            let is_done = change.await.is_ok();
            commits.set(commits.get() + u64::from(is_done));
        }
    };
    join_all((0..count).map(user)).await;
}

fn key(among: u32) -> String {
    format!("x{:08}", random_range(0..among))
}

/// How many of an attack's calls are under way at once.
fn width(attack: &str) -> usize {
    match attack {
        "huge" | "clears" | "read-ranges" => 4,
        "many-keys" | "long-ranges" | "appends" | "wide-conflicts" | "slow-turns" => 30,
        "bulky" | "large-gets" | "losers" | "scans" | "feeds" | "unread-feeds" | "holds"
        | "watches" => 250,
        _ => 5000,
    }
}

/// The attacks that are one transaction.
async fn fill(attack: &str, tx: &Transaction) -> Result<()> {
    let sets = |count, among, bytes| (0..count).for_each(|_| tx.set(key(among), vec![7; bytes]));
    let atomics = |kind, among| (0..25).for_each(|_| tx.atomic(kind, key(among), "\x01"));
    let adds =
        |count| (0..count).for_each(|_| tx.atomic(MutationKind::Add, key(1 << 26) + "a", "+"));
    match attack {
        "gets" => drop(try_join_all((0..20).map(|_| tx.get(key(1 << 20)))).await?),
        "large-gets" => drop(try_join_all((0..20).map(|_| tx.get(key(*VALUES)))).await?),
        "scans" => drop(tx.get_range(Scan::from(REGION).bytes_target(1 << 20)).await?),
        "estimates" => drop(tx.split_points(KeyRange::USER, 1).await?),
        "small" => sets(1, 1 << 20, 10),
        "system-priority" => {
            tx.configure(|options| options.priority = Priority::System);
            sets(1, 1 << 20, 10);
        }
        "many-keys" => sets(10_000, 1 << 20, 0),
        "bulky" => sets(2, *VALUES, 100_000),
        "huge" => sets(90, *VALUES, 100_000),
        "appends" => (0..*VALUES)
            .for_each(|n| tx.atomic(MutationKind::AppendIfFits, format!("x{n:08}"), "+")),
        "small-appends" => atomics(MutationKind::AppendIfFits, *VALUES),
        "fitting-appends" => {
            (0..25).for_each(|_| tx.atomic(MutationKind::AppendIfFits, key(*VALUES / 2) + "f", "+"))
        }
        "small-byte-maxes" => atomics(MutationKind::ByteMax, *VALUES),
        "small-compares" => atomics(MutationKind::CompareAndClear, *VALUES),
        "small-adds" => adds(25),
        // As many as a proxy lets a heavy hitter have without pacing.
        "few-adds" => adds(5),
        "small-sets" => (0..40).for_each(|_| tx.set(key(1 << 26) + "s", "")),
        "small-stamps" => (0..25).for_each(|_| {
            let template = [key(1 << 26).as_bytes(), &[0; 10], &9u32.to_le_bytes()].concat();
            tx.atomic(MutationKind::SetVersionstampedKey, template, "");
        }),
        "small-clears" => (0..25).map(|_| key(1 << 26)).for_each(|it| {
            tx.clear_range(format!("{it}a"), format!("{it}b"));
        }),
        // Three seconds of four, its appends are to small values, which earns it a high rate.
        "baited-appends" => match BEGAN.elapsed().as_secs() % 4 {
            3 => atomics(MutationKind::AppendIfFits, *VALUES),
            _ => (0..25).for_each(|_| tx.atomic(MutationKind::AppendIfFits, key(1000) + "b", "")),
        },
        "clears" => (0..50_000).map(|_| key(1 << 26)).for_each(|it| {
            tx.clear_range(format!("{it}a"), format!("{it}b"));
        }),
        "read-ranges" => {
            tx.read_version().await?;
            (0..100_000).for_each(|_| tx.add_read_conflict_key(key(1 << 26)));
            (0..50_000).for_each(|_| tx.add_write_conflict_key(key(1 << 26) + "w"));
        }
        "long-ranges" => (0..50).map(|_| key(1 << 26) + &"x".repeat(9900)).for_each(|it| {
            tx.add_write_conflict_range(&it, key(1 << 26).max(format!("{it}z")));
        }),
        "losers" => {
            tx.get("x-contested").await?;
            tx.set("x-contested", "");
            sets(2, *VALUES, 100_000);
        }
        "wide-conflicts" | "many-wide-conflicts" => tx.add_write_conflict_range("user/", "user0"),
        _ => bail!("there is no attack {attack}"),
    }
    Ok(())
}

async fn strike(attack: &str, db: &Database, number: usize, start: Version) -> Result<()> {
    match attack {
        "statuses" => {
            let file = std::fs::read_to_string(argument(1)?)?.parse()?;
            admin::status(db.rpc(), &file).await?;
        }
        "feeds" => {
            let mut feed = db.changes(KeyRange::USER, start);
            timeout(Duration::from_millis(500), async { while feed.next().await.is_ok() {} })
                .await
                .ok();
        }
        "unread-feeds" => {
            let mut feed = db.changes(KeyRange::USER, start);
            feed.next().await?;
            sleep(Duration::from_secs(3)).await;
        }
        "holds" => {
            db.hold_changes(&number.to_string(), start).await?;
            db.release_changes(&number.to_string()).await?;
        }
        "watches" => {
            let tx = db.begin();
            let watches = Vec::from_iter((0..1000).map(|_| tx.watch(key(1 << 26) + "w")));
            tx.commit().await?;
            join_all(watches).await;
        }
        "slow-turns" => {
            let dawdle = db.run(|tx| async move {
                tx.get(HOT).await?;
                sleep(Duration::from_millis(300)).await;
                tx.set(HOT, "");
                Ok(())
            });
            dawdle.await?;
        }
        // With no retry loop, it never backs off.
        _ => {
            let tx = db.begin();
            fill(attack, &tx).await?;
            tx.commit().await?;
        }
    }
    Ok(())
}

fn argument(n: usize) -> Result<String> {
    std::env::args().nth(n).context("usage: hostile CLUSTER_FILE ROLE CONNECTIONS SECONDS VALUES")
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let (file, role, length) = (argument(1)?, argument(2)?, argument(4)?.parse()?);
    let open = |_| Database::open(&file);
    let dbs = (0..argument(3)?.parse()?).map(open).collect::<Result<Vec<_>, _>>()?;
    let (db, length, counts) = (&dbs[0], Duration::from_secs(length), [0, 0].map(Cell::new));
    let start = db.run(|tx| tx.read_version()).await?;
    if role == "users" {
        let own = users(db, 100, |number| format!("user/{number}"), &counts[0]);
        let hot = users(db, 5, |_| HOT.into(), &counts[1]);
        timeout(length, async { tokio::join!(own, hot) }).await.ok();
        println!("{} {}", counts[0].get(), counts[1].get());
        return Ok(());
    }

    if role == "fill" {
        for n in 0..*VALUES {
            let fill = db.run(|tx| async move {
                tx.set(format!("x{n:08}"), vec![7; 100_000]);
                if n < *VALUES / 2 {
                    tx.set(format!("x{n:08}f"), vec![7; 90_000]);
                }
                Ok(())
            });
            fill.await?;
        }
        return Ok(());
    }

    try_join_all(dbs.iter().map(|db| db.run(|tx| tx.get("x")))).await?;
    println!("connected");
    // Feeds and holds begin in the past, so that there is something to catch up with.
    let (start, last_error) = (Version(start.0 - 10_000_000), Cell::new(String::new()));
    let repeat = async |number: usize| loop {
        let outcome = strike(&role, &dbs[number % dbs.len()], number, start).await;
        let count = &counts[usize::from(outcome.is_err())];
        count.set(count.get() + 1);
        outcome.unwrap_or_else(|error| last_error.set(error.to_string()));
        tokio::task::yield_now().await;
    };
    timeout(length, join_all((0..width(&role)).map(repeat))).await.ok();
    println!("{} served, {} refused. {}", counts[0].get(), counts[1].get(), last_error.take());
    Ok(())
}
