//! Leased jobs, whose workers may die.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use futures::future::{BoxFuture, join, join_all, try_join_all};
use ledgerline_client::{Database, Transaction};
use ledgerline_layers::jobs::{Job, JobId, JobQueue};

use super::{Dice, Place, Turmoil, commit, placed, rows, under_faults};

pub const NOW: Duration = Duration::ZERO;
pub const SHORT: Duration = Duration::from_millis(100);
pub const LONG: Duration = Duration::from_hours(1);
const DELIVERIES_MAX: u32 = 3;

/// Each time is one before which the job must not be delivered, and each number names a lease.
#[derive(Debug)]
enum Event {
    Pushed(Vec<u8>, Duration),
    Claimed(Job, u64, Duration, Duration),
    Extended(u64, Duration),
    Released(u64, Duration),
    Acknowledged(u64),
    Lost(u64),
    Revived,
    Discarded,
}

#[derive(Debug, Default)]
struct ModelJob {
    payload: Vec<u8>,
    deliveries: u32,
    holder: Option<u64>,
    not_before: Duration,
}

/// Returns the jobs that are left.
fn replay(mut history: Vec<(Place, JobId, Event)>) -> BTreeMap<JobId, ModelJob> {
    history.sort_by_key(|it| it.0);
    let mut jobs = BTreeMap::<JobId, ModelJob>::new();
    for (_, id, event) in history {
        let next = match (event, jobs.remove(&id)) {
            (Event::Pushed(payload, not_before), None) => {
                Some(ModelJob { payload, not_before, ..ModelJob::default() })
            }
            (Event::Claimed(got, lease, seen_at, not_before), Some(job)) => {
                assert_eq!(
                    (&got.payload[..], got.deliveries),
                    (&job.payload[..], job.deliveries + 1)
                );
                assert!(got.deliveries <= DELIVERIES_MAX && seen_at >= job.not_before, "{job:?}");
                Some(ModelJob {
                    deliveries: got.deliveries,
                    holder: Some(lease),
                    not_before,
                    ..job
                })
            }
            (Event::Extended(lease, not_before), Some(job)) if job.holder == Some(lease) => {
                Some(ModelJob { not_before, ..job })
            }
            (Event::Released(lease, not_before), Some(job)) if job.holder == Some(lease) => {
                Some(ModelJob { holder: None, not_before, ..job })
            }
            (Event::Acknowledged(lease), Some(job)) if job.holder == Some(lease) => None,
            (Event::Lost(_), None) => None,
            (Event::Lost(lease), Some(job))
                if job.holder != Some(lease) || job.deliveries == DELIVERIES_MAX =>
            {
                Some(job)
            }
            (Event::Revived, Some(job)) if job.deliveries == DELIVERIES_MAX => {
                Some(ModelJob { payload: job.payload, ..ModelJob::default() })
            }
            (Event::Discarded, Some(job)) if job.deliveries == DELIVERIES_MAX => None,
            impossible => panic!("{impossible:?}"),
        };
        jobs.extend(next.map(|job| (id, job)));
    }
    jobs
}

pub async fn jobs_follow_their_model(db: &Database, turmoil: &impl Turmoil) {
    let rng = Dice(db);
    let queue = JobQueue::new(db, "jobs".into()).deliveries_max(DELIVERIES_MAX);
    let (history, now) = (RefCell::new(Vec::new()), || db.runtime().unix_time());
    let record = |place, id, event| history.borrow_mut().push((place, id, event));
    let any_time = || [NOW, SHORT][rng.below(2)];
    let work = async |is_reliable: bool| {
        let (began, time, number) = (now(), any_time(), rng.u64());
        let (place, lease) = placed(db, async |tx| queue.claim(tx, time).await).await;
        let Some(lease) = lease else { return };
        record(place, lease.job.id, Event::Claimed(lease.job.clone(), number, now(), began + time));
        // With no step the worker has died. With two, it may use a lease that it has given up.
        for _ in 0..if is_reliable { 1 } else { rng.below(3) } {
            let (began, time) = (now(), any_time());
            let choice = if is_reliable { 0 } else { rng.below(3) };
            let step = placed(db, async |tx| {
                Ok(match choice {
                    0 => (queue.acknowledge(tx, &lease).await?, Event::Acknowledged(number)),
                    1 => (
                        queue.extend(tx, &lease, time).await?,
                        Event::Extended(number, began + time),
                    ),
                    _ => (
                        queue.release(tx, &lease, time).await?,
                        Event::Released(number, began + time),
                    ),
                })
            });
            let (place, (is_held, event)) = step.await;
            record(place, lease.job.id, if is_held { event } else { Event::Lost(number) });
        }
    };
    let tend_dead_letters = async || {
        for Job { id, .. } in commit(db, async |tx| queue.dead_letters(tx, 2).await).await {
            let ((place, was_dead), event) = match rng.chance(0.5) {
                true => (placed(db, async |tx| queue.revive(tx, id).await).await, Event::Revived),
                false => {
                    (placed(db, async |tx| queue.discard(tx, id).await).await, Event::Discarded)
                }
            };
            if was_dead {
                record(place, id, event);
            }
        }
    };
    let step = async || {
        let (payload, began, delay) = (rng.u64().to_le_bytes().to_vec(), now(), any_time());
        let (place, id) = placed(db, async |tx| Ok(queue.push(tx, &payload, delay))).await;
        record(place, id, Event::Pushed(payload, began + delay));
        join_all([false; 3].map(&work)).await;
        tend_dead_letters().await;
    };
    under_faults(db, turmoil, 40, step).await;

    // Only the counter that workers watch may stay.
    let drain = async {
        while rows(db, "jobs").await.len() > 1 {
            join(join_all([true; 3].map(&work)), tend_dead_letters()).await;
        }
    };
    drain.await;
    let lost = replay(history.take());
    assert!(lost.is_empty(), "{lost:?}");
}

pub async fn batches_follow_the_model(db: &Database, turmoil: &impl Turmoil) {
    let rng = Dice(db);
    let queue = JobQueue::new(db, "batches".into()).deliveries_max(DELIVERIES_MAX).spread(2);
    let (history, now) = (RefCell::new(Vec::new()), || db.runtime().unix_time());
    let record = |place, id, event| history.borrow_mut().push((place, id, event));
    let work = async |is_reliable: bool| {
        let (began, limit, number) = (now(), rng.below(6), rng.u64());
        let (place, leases) = placed(db, async |tx| queue.claim_many(tx, limit, SHORT).await).await;
        assert!(leases.len() <= limit);
        for job in leases.iter().map(|it| it.job.clone()) {
            record(place, job.id, Event::Claimed(job, number, now(), began + SHORT));
        }
        let done = Vec::from_iter(leases.iter().filter(|_| is_reliable || rng.chance(0.3)));
        let acknowledge = async |tx: &Transaction| {
            try_join_all(done.iter().map(|it| queue.acknowledge(tx, it))).await
        };
        let (place, held) = placed(db, acknowledge).await;
        for (lease, is_held) in done.iter().zip(held) {
            let event = if is_held { Event::Acknowledged(number) } else { Event::Lost(number) };
            record(place, lease.job.id, event);
        }
    };
    let step = async || {
        let payloads = [(); 4].map(|()| rng.u64().to_le_bytes().to_vec());
        let push =
            async |tx: &Transaction| Ok(payloads.each_ref().map(|it| queue.push(tx, it, NOW)));
        let (place, ids) = placed(db, push).await;
        for (id, payload) in ids.into_iter().zip(payloads) {
            record(place, id, Event::Pushed(payload, NOW));
        }
        join_all([false; 3].map(&work)).await;
    };
    under_faults(db, turmoil, 40, step).await;
    while rows(db, "batches").await.len() > 1 {
        work(true).await;
        for Job { id, .. } in commit(db, async |tx| queue.dead_letters(tx, 99).await).await {
            record(
                placed(db, async |tx| queue.discard(tx, id).await).await.0,
                id,
                Event::Discarded,
            );
        }
    }
    let lost = replay(history.take());
    assert!(lost.is_empty(), "{lost:?}");

    commit(db, async |tx| Ok([(); 130].map(|()| queue.push(tx, b"", NOW)))).await;
    for (limit, expected) in [(0, 1), (9, 9), (usize::MAX, 100), (50, 20)] {
        let spawnable: BoxFuture<'_, _> = Box::pin(queue.take_many(limit, LONG));
        assert_eq!(spawnable.await.unwrap().len(), expected);
    }
}
