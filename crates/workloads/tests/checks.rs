//! Each workload passes on a store that keeps its promises, and fails on one that does not.

use std::{sync::Arc, time::Duration};

use futures::future::{join_all, try_join_all};
use ledgerline_layers::{
    Scan, Store, Transaction,
    memory::{CommitFault, MemoryStore},
    range_of,
};
use ledgerline_runtime::{race, real, yield_now};
use ledgerline_workloads::{
    Error, Pace, Plan, Result, Worker, Workload,
    churn::Churn,
    hot::{self, Hot},
    large::Large,
    mix::{self, Mix},
    quillbox::{Quillbox, Shape},
};

const CLOSED: Pace = Pace::Closed { clients: 8 };

struct Run<W: Workload> {
    store: MemoryStore,
    workload: Arc<W>,
    workers: Vec<Worker<W, MemoryStore>>,
}

impl<W: Workload> Run<W> {
    async fn load(workload: W, loading: &[CommitFault]) -> Self {
        let (store, workload) = (MemoryStore::default(), Arc::new(workload));
        let worker = |n| Worker::new(workload.clone(), store.clone(), real::runtime(None), n, 2);
        let workers: Vec<_> = (0..2).map(worker).collect();
        loading.iter().for_each(|fault| store.inflict(*fault));
        try_join_all(workers.iter().map(Worker::load)).await.unwrap();
        Self { store, workload, workers }
    }

    /// Drives until the store has taken `commits` more, however slow this machine is.
    async fn drive(&self, pace: Pace, commits: usize) -> Result<()> {
        let goal = self.store.written().commits + commits;
        let plan = Plan { pace, length: Duration::from_secs(600), grace: Duration::from_secs(60) };
        let stop = async {
            let is_stopped = |worker: &Worker<W, _>| worker.progress().is_stopped();
            while self.store.written().commits < goal && !self.workers.iter().any(is_stopped) {
                yield_now().await;
            }
            self.workers.iter().for_each(|worker| worker.progress().stop());
            std::future::pending().await
        };
        let endings =
            race(stop, join_all(self.workers.iter().map(|worker| worker.drive(plan)))).await;
        endings.into_iter().try_for_each(|ending| ending.map(drop))
    }

    async fn audit(&self) -> Result<()> {
        try_join_all(self.workers.iter().map(Worker::audit)).await.map(drop)
    }
}

/// Runs a workload with its first commits suffering `faults` in turn.
async fn verdict(workload: impl Workload, faults: &[CommitFault]) -> Result<()> {
    let run = Run::load(workload, &[]).await;
    faults.iter().cycle().take(500).for_each(|fault| run.store.inflict(*fault));
    run.drive(CLOSED, 1000).await?;
    run.audit().await
}

async fn check<W: Workload>(workload: impl Fn() -> W, bugs: &[CommitFault]) {
    verdict(workload(), &[]).await.unwrap();
    let unknowns = [CommitFault::UnknownAndCommitted, CommitFault::UnknownAndNotCommitted];
    verdict(workload(), &unknowns).await.unwrap();
    Run::load(workload(), &unknowns).await.audit().await.unwrap();
    // If every commit were refused, all clients could end up retrying, with none left to read.
    for &bug in bugs {
        let verdict = verdict(workload(), &[bug, CommitFault::Nothing]).await;
        assert!(matches!(verdict, Err(Error::Inconsistent(_))), "{bug:?} went unnoticed");
    }
}

const ALL_BUGS: [CommitFault; 4] = [
    CommitFault::AcknowledgedButLost,
    CommitFault::RefusedButCommitted,
    CommitFault::ConflictsIgnored,
    CommitFault::SeenLate,
];

#[tokio::test]
async fn quillbox_tells_a_good_store_from_a_bad_one() {
    check(|| Quillbox::new(1, Shape::small(3)), &ALL_BUGS).await;
}

#[tokio::test]
async fn hot_tells_a_good_store_from_a_bad_one() {
    for style in [hot::Style::Counter, hot::Style::Page, hot::Style::Add] {
        check(|| Hot::new(1, style, 0.5, 5), &ALL_BUGS).await;
    }
}

#[tokio::test]
async fn churn_tells_a_good_store_from_a_bad_one() {
    check(|| Churn::new(1, 2, 10), &ALL_BUGS).await;
}

#[tokio::test]
async fn large_tells_a_good_store_from_a_bad_one() {
    check(|| Large::new(1, 1000, 20), &ALL_BUGS).await;
}

/// Its writes do not depend on its reads, so it cannot see conflicts being ignored.
#[tokio::test]
async fn mix_tells_a_good_store_from_a_bad_one() {
    let bugs =
        [CommitFault::AcknowledgedButLost, CommitFault::RefusedButCommitted, CommitFault::SeenLate];
    for style in [mix::Style::NinetyTen, mix::Style::Saves, mix::Style::Steps] {
        check(|| Mix::new(1, style, 300), &bugs).await;
        let unbroken = verdict(Mix::new(1, style, 300), &[CommitFault::RefusedButCommitted]).await;
        assert!(matches!(unbroken, Err(Error::Inconsistent(_))), "{style:?}: {unbroken:?}");
    }
}

#[tokio::test]
async fn an_unbroken_run_of_bad_commits_is_noticed_too() {
    for bug in ALL_BUGS {
        let mut verdicts = vec![
            verdict(Quillbox::new(1, Shape::small(3)), &[bug]).await,
            verdict(Churn::new(1, 2, 10), &[bug]).await,
            verdict(Large::new(1, 1000, 20), &[bug]).await,
        ];
        for style in [hot::Style::Counter, hot::Style::Page, hot::Style::Add] {
            verdicts.push(verdict(Hot::new(1, style, 0.5, 5), &[bug]).await);
        }
        let is_noticed = |verdict| matches!(verdict, &Err(Error::Inconsistent(_)));
        assert!(verdicts.iter().all(is_noticed), "{bug:?} went unnoticed: {verdicts:?}");
    }
}

#[tokio::test]
async fn quillbox_notices_one_bad_commit_among_many() {
    for bug in [CommitFault::AcknowledgedButLost, CommitFault::RefusedButCommitted] {
        let run = Run::load(Quillbox::new(2, Shape::small(20)), &[]).await;
        run.store.inflict(bug);
        let verdict = run.drive(CLOSED, 300).await.and(run.audit().await);
        assert!(matches!(verdict, Err(Error::Inconsistent(_))), "{bug:?} went unnoticed");
    }
}

#[tokio::test]
async fn quillbox_audit_notices_a_flipped_bit_or_a_lost_row_anywhere() {
    let run = Run::load(Quillbox::new(3, Shape::small(2)), &[]).await;
    run.drive(Pace::Open { rate: 5000.0, in_flight_max: 50, burst: None }, 100).await.unwrap();
    let everything = Scan::of(range_of(run.workload.space()));
    for (key, value) in run.store.begin().scan(everything).await.unwrap() {
        let is_counter = !key.ends_with(b"since\0");
        let mut flipped = value.to_vec();
        *flipped.last_mut().unwrap_or(&mut 0) ^= 1;
        let versions = [None, Some(flipped), Some(value.to_vec())];
        for planted in versions {
            let tx = run.store.begin();
            match &planted {
                Some(value) => tx.set(key.to_vec(), value.clone()),
                None => tx.clear(key.to_vec()),
            }
            tx.commit().await.unwrap();
            // A counter without a row is zero.
            let is_intact = planted.or(is_counter.then(|| vec![0; 8])) == Some(value.to_vec());
            assert_eq!(run.audit().await.is_ok(), is_intact, "{key:?}");
        }
    }
}

#[tokio::test]
async fn quillbox_has_the_shape_of_the_job() {
    let bytes = 20_000_000;
    let run = Run::load(Quillbox::new(u64::MAX, Shape::with_bytes(bytes)), &[]).await;
    let loaded = run.store.written();
    assert!((0.9..1.1).contains(&(loaded.bytes as f64 / bytes as f64)), "{loaded:?}");

    // The rare saves of many notes leave the mean of so many uncertain by 0.07 mutations.
    run.drive(CLOSED, 50_000).await.unwrap();
    let written = run.store.written();
    let saves = (written.commits - loaded.commits) as f64;
    let mutations = (written.mutations - loaded.mutations) as f64 / saves;
    let bytes = (written.bytes - loaded.bytes) as f64 / saves;
    let (_, empty_syncs) = run.workload.facts()[1];
    println!(
        "{loaded:?}; a save: {mutations} mutations, {bytes} bytes; {empty_syncs} of syncs empty"
    );
    assert!((12.75..13.75).contains(&mutations));
    assert!((2600.0..3400.0).contains(&bytes));
    assert!((0.4..0.6).contains(&empty_syncs));
}
