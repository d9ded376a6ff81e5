//! Makes bounded adds among every other kind of write and read, on any running cluster, and checks what it saw.
//!
//! Each commit leaves a receipt under its versionstamp, which gives the order. Break the cluster meanwhile.

#![allow(clippy::disallowed_methods, reason = "it runs against real processes")]

mod check;
mod model;
mod plan;

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Parser;
use futures::future::try_join_all;
use ledgerline_client::{
    Database, Error, ErrorKind, KeyRange, MutationKind, Options, Prefetch, Scan, Transaction,
    Version, key_after,
};
use parking_lot::Mutex;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use self::check::{Receipts, Report};
use self::model::{Attempt, Change, Key, Outcome, Step, Value, Write, stamp};
use self::plan::KEYS;

const PATIENCE: Duration = Duration::from_secs(120);

#[derive(Parser)]
struct Arguments {
    /// It must have no keys that begin with `bounded/`
    cluster: PathBuf,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// How many transactions run at once, on three connections
    #[arg(long, default_value_t = 150)]
    users: u64,
    /// Each user's mean pause between two
    #[arg(long, default_value_t = 20)]
    pause_ms: u64,
    /// In the end, read lines of a cluster file and a version, and compare each such copy with that version
    #[arg(long)]
    copies: bool,
}

fn name(space: &str, key: Key) -> Vec<u8> {
    format!("bounded/{space}/{key:04}").into()
}

fn parse(name: &[u8]) -> Key {
    String::from_utf8_lossy(&name[10..14]).parse().expect("a key of ours")
}

async fn get(tx: &Transaction, key: Key) -> Result<Value, Error> {
    Ok(tx.get(name("c", key)).await?.map(Vec::from))
}

async fn read(tx: &Transaction, step: &Step) -> Result<Vec<Value>, Error> {
    Ok(match *step {
        Step::Get { key, snapshot: true } => vec![get(&tx.snapshot(), key).await?],
        Step::Get { key, .. } => vec![get(tx, key).await?],
        Step::Prefetch(begin, end) => {
            let prefetch = Prefetch::new(10, b"bounded/c/", b"").expect("it is sound");
            let index = Scan::new(name("b", begin), name("b", end)).prefetch(prefetch);
            let entries = tx.get_range(index).await?.rows;
            assert_eq!(entries.len(), usize::from(end - begin), "the index has changed");
            try_join_all((begin..end).map(|key| get(tx, key))).await?
        }
        Step::Scan(begin, end) => {
            let mut values = vec![None; (end - begin).into()];
            for (key, value) in
                tx.get_range(Scan::new(name("c", begin), name("c", end))).await?.rows
            {
                values[usize::from(parse(&key) - begin)] = Some(value.into());
            }
            values
        }
        _ => unreachable!("it is no read"),
    })
}

async fn body(tx: &Transaction, attempt: &Mutex<Attempt>) -> Result<(), Error> {
    let (steps, id) = {
        let it = attempt.lock();
        (it.steps.clone(), it.id)
    };
    // First, since a proxy can tell nothing of the values that come before a versionstamped key.
    if steps
        .iter()
        .any(|it| matches!(it, Step::Write { .. } | Step::Bounded { .. } | Step::Ballast(_)))
    {
        let key = [&b"bounded/r/"[..], &[0; 10], &10u32.to_le_bytes()].concat();
        tx.set_versionstamped_key(key, format!("{} {}", id.0, id.1));
    }
    for step in steps.iter() {
        match *step {
            Step::Write { ref write, conflicts } => {
                let tx = if conflicts { tx.clone() } else { tx.without_write_conflicts() };
                match *write {
                    Write::Set(key, ref value) => tx.set(name("c", key), value),
                    Write::Clear(key) => tx.clear(name("c", key)),
                    Write::ClearRange(begin, end) => {
                        tx.clear_range(name("c", begin), name("c", end))
                    }
                    Write::Add(key, amount) => tx.add(name("c", key), amount),
                }
            }
            Step::Bounded { key, amount, least, most } => {
                tx.add_within(name("c", key), amount, least..=most)
            }
            Step::Ballast(count) => {
                (0..count as Key).for_each(|key| tx.set(name("z", key), [key as u8; 100_000]))
            }
            Step::Pause(length) => sleep(Duration::from_millis(length)).await,
            _ => {
                let values = read(tx, step).await?;
                let version = tx.read_version().await?.0;
                let mut attempt = attempt.lock();
                attempt.seen.extend(values);
                attempt.read_version = Some(version);
            }
        }
    }
    Ok(())
}

/// Makes one attempt, or leaves that to the retry loop.
async fn transact(db: &Database, number: u64, rng: &mut SmallRng, start: Instant) -> Vec<Attempt> {
    let now = || start.elapsed().as_micros() as u64;
    let (steps, began) = (Arc::<[Step]>::from(plan::draw(rng)), now());
    let blank = |nth| Attempt {
        id: (number, nth),
        steps: steps.clone(),
        began,
        ended: 0,
        read_version: None,
        seen: Vec::new(),
        outcome: Outcome::Retried,
    };
    let (current, mut attempts, mut last) = (Mutex::new(blank(0)), Vec::new(), None::<Transaction>);
    let result = if rng.random() {
        let tx = last.insert(db.begin());
        async {
            body(tx, &current).await?;
            tx.commit().await
        }
        .await
    } else {
        let run = db.run(|tx| {
            if last.replace(tx.clone()).is_some() {
                let next = blank(attempts.len() as u32 + 1);
                attempts
                    .push(Attempt { ended: now(), ..std::mem::replace(&mut current.lock(), next) });
            }
            let current = &current;
            async move { body(&tx, current).await.map(|()| tx) }
        });
        run.await.map(|tx| tx.committed())
    };
    let mut attempt = Attempt { ended: now(), ..current.into_inner() };
    attempt.outcome = match result {
        Ok(Some(it)) => Outcome::Committed(stamp(it)),
        Ok(None) => Outcome::ReadOnly,
        Err(Error::BoundPassed) => Outcome::BoundPassed,
        Err(error) if error.kind() == ErrorKind::Unknown => Outcome::Unknown,
        Err(error) => Outcome::Failed(error.code() as u32),
    };
    if matches!(attempt.outcome, Outcome::BoundPassed | Outcome::Committed(_)) {
        attempt.read_version = last.and_then(|tx| tx.known_read_version()).map(|it| it.0);
    }
    attempts.push(attempt);
    attempts
}

/// The changes so far, and the version that they reach.
async fn follow(db: Database, after: Version, out: Arc<Mutex<(Vec<Change>, u64)>>) {
    let mut feed = db.changes(KeyRange::prefix(b"bounded/c/"), after);
    while let Ok(changes) = feed.next().await.inspect_err(|it| println!("The feed ended: {it}")) {
        let mut out = out.lock();
        for commit in &changes.commits {
            out.0.extend(commit.mutations.iter().map(|it| Change {
                version: commit.version.0,
                kind: it.kind,
                key: parse(it.key),
                end: match it.kind {
                    MutationKind::ClearRange => {
                        parse(it.operand) + Key::from(it.operand.len() > 14)
                    }
                    _ => parse(it.key) + 1,
                },
                operand: it.operand.into(),
            }));
        }
        out.1 = changes.through.0;
    }
}

/// The receipts and the values, which must be at rest.
async fn audit(db: &Database) -> Result<(Receipts, Vec<Value>)> {
    let all = |tx| async move { read(&tx, &Step::Scan(0, KEYS)).await };
    let values = timeout(PATIENCE, db.run(all)).await??;
    let (mut receipts, KeyRange { mut begin, end }) = (Vec::new(), KeyRange::prefix(b"bounded/r/"));
    loop {
        let page = db.run(|tx| tx.get_range(Scan::new(begin.clone(), end.clone()).limit(5000)));
        let rows = timeout(PATIENCE, page).await??.rows;
        let Some((last, _)) = rows.last() else { return Ok((receipts, values)) };
        begin = key_after(last);
        for (key, value) in &rows {
            let (number, nth) = str::from_utf8(value)?.split_once(' ').context("a bad receipt")?;
            let version = u64::from_be_bytes(key[10..18].try_into()?);
            let index = u16::from_be_bytes(key[18..].try_into()?);
            receipts.push(((version, index), (number.parse()?, nth.parse()?)));
        }
    }
}

#[tokio::main(worker_threads = 3)]
async fn main() -> Result<ExitCode> {
    let Arguments { cluster, seconds, users, pause_ms, copies } = Arguments::parse();
    let connections = [(); 3].map(|()| Database::open(&cluster));
    let connections = connections.into_iter().collect::<Result<Vec<_>, _>>()?;
    let db = &connections[0];
    let index = |tx: Transaction| async move {
        (0..KEYS).for_each(|key| tx.set(name("b", key), ""));
        tx.read_version().await
    };
    let (first, changes) = (timeout(PATIENCE, db.run(index)).await??, Arc::default());
    tokio::spawn(follow(db.clone(), first, Arc::clone(&changes)));

    let (start, mut tasks) = (Instant::now(), JoinSet::new());
    for user in 0..users {
        // The first connection is the busiest.
        let db = &connections[[0, 0, 0, 1, 1, 2][user as usize % 6]];
        let timeout = Some(Duration::from_millis(if user % 7 == 0 { 300 } else { 20_000 }));
        let db = db.with_options(Options { timeout, ..*db.options() });
        tasks.spawn(async move {
            let (mut rng, mut attempts) = (SmallRng::from_os_rng(), Vec::new());
            for number in (user << 32..).take_while(|_| start.elapsed().as_secs() < seconds) {
                attempts.extend(transact(&db, number, &mut rng, start).await);
                sleep(Duration::from_millis(rng.random_range(0..=2 * pause_ms))).await;
            }
            attempts
        });
    }
    let attempts = Vec::from_iter(tasks.join_all().await.into_iter().flatten());
    // By then, no commit of unknown outcome can land.
    sleep(Duration::from_secs(6)).await;
    let (receipts, values) = audit(db).await?;

    let mut report = Report::default();
    let timeline = report.replay(&attempts, &receipts);
    report.check_attempts(&attempts, &timeline);
    let (changes, through) = std::mem::take(&mut *changes.lock());
    report.check_feed(&changes, through, &timeline);
    let state = |version| Vec::from_iter((0..KEYS).map(|key| timeline.at(key, version)));
    report.require(values == state(u64::MAX), "the last state", String::new);
    println!("Checked, to version {}.", receipts.last().context("nothing was committed")?.0.0);
    for line in copies.then(|| std::io::stdin().lines()).into_iter().flatten() {
        let line = line?;
        let (file, version) = line.split_once(' ').context("a bad line")?;
        let version = version.parse()?;
        let kept = receipts[..receipts.partition_point(|it| it.0.0 <= version)].to_vec();
        println!("Compared {} commits with {file}.", kept.len());
        let is_same = audit(&Database::open(file)?).await? == (kept, state(version));
        report.require(is_same, "a copy", || line.clone());
    }
    println!("{:?}", report.counts);
    Ok(if report.violations == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
