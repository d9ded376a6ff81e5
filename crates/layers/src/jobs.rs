//! A queue for work that takes longer than a transaction, or has effects outside the database.
//!
//! A job stays until it is acknowledged. Taking it only postpones it to the end of a lease, so the
//! job of a worker that has died falls due again with nobody's help. Each delivery has a random
//! token, and only the latest can acknowledge, extend or release the job.
//!
//! Times come from the clients' clocks. A wrong clock makes deliveries early or late. It cannot
//! lose a job, or have one acknowledged twice.
//!
//! | key | value |
//! |---|---|
//! | `(0, id)` | the time it is due, or null if it is dead; its deliveries; the latest token |
//! | `(1, id)` | the payload |
//! | `(2, due, id)` | nothing: one row for each live job |
//! | `(3, id)` | nothing: one row for each dead letter |
//! | `(4)` | a counter that waiting workers watch |

use std::time::Duration;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use ledgerline_client::{Database, ErrorKind, Key, Pending, Scan, Transaction, key_after};

use crate::{
    Error, Result, range_of,
    tuple::{Subspace, pack, unpack},
    update::update,
};

const STATES: u16 = 0;
const PAYLOADS: u16 = 1;
const SCHEDULE: u16 = 2;
const DEAD: u16 = 3;
const WAKE: u16 = 4;

/// A claim gives up after making this many dead letters, so that its transaction stays short.
const DEAD_PER_CLAIM_MAX: usize = 64;
/// A claim leases no more jobs than this, whose payloads are at most 10 MB.
const JOBS_PER_CLAIM_MAX: usize = 100;
/// A waiting worker looks again after this long, in case its clock has been set meanwhile.
const WAIT_MAX: Duration = Duration::from_secs(300);

/// The time of the push in microseconds, its place in its transaction, and a random number.
pub type JobId = (u64, u64, u64);

#[derive(Clone)]
pub struct JobQueue {
    database: Database,
    space: Subspace,
    deliveries_max: u32,
    spread: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Job {
    /// The same in each delivery, so other systems can tell a repeat by it.
    pub id: JobId,
    pub payload: Bytes,
    /// How often it has been taken.
    pub deliveries: u32,
}

/// One delivery of a job. It holds even past its time, until another claim comes upon the job.
#[derive(Clone, Debug)]
pub struct Lease {
    pub job: Job,
    token: u64,
}

#[derive(Clone, Copy, PartialEq)]
struct State {
    /// In microseconds since 1970. A dead letter has none.
    due: Option<u64>,
    deliveries: u32,
    token: Option<u64>,
}

enum Delivery {
    Leased(Lease),
    Dead,
    /// Another call in this transaction has changed the job.
    Overtaken,
}

enum Found {
    Jobs(Vec<Lease>),
    Nothing { next_due: u64, woken: Pending<()> },
}

impl JobQueue {
    pub fn new(database: &Database, space: Subspace) -> Self {
        Self { database: database.clone(), space, deliveries_max: 5, spread: 64 }
    }

    /// A job becomes a dead letter when so many deliveries have failed. The default is 5.
    pub fn deliveries_max(self, deliveries: u32) -> Self {
        Self { deliveries_max: deliveries.max(1), ..self }
    }

    /// A claim picks at random among so many of the jobs that are due first. The default is 64.
    /// With 1 they leave in order, and workers that claim at the same time conflict.
    pub fn spread(self, jobs: usize) -> Self {
        Self { spread: jobs.max(1), ..self }
    }

    /// Adds a job that is due after `delay`. Producers never conflict.
    pub fn push(&self, transaction: &Transaction, payload: &[u8], delay: Duration) -> JobId {
        let id = (self.after(Duration::ZERO), transaction.next_serial(), self.random());
        let state = State { due: Some(self.after(delay)), deliveries: 0, token: None };
        transaction.exclusively(|transaction, _| {
            transaction.set(self.space.pack(&(STATES, id)), state.encode());
            transaction.set(self.space.pack(&(PAYLOADS, id)), payload);
            self.relist(transaction, id, None, Some(state));
        });
        id
    }

    /// Waits until a job is due, and leases it. Dropping the future may use up one delivery.
    pub async fn take(&self, lease: Duration) -> Result<Lease> {
        Ok(self.take_many(1, lease).await?.pop().expect("it has waited for one"))
    }

    /// Like [`Self::take`], but leases as many due jobs as [`Self::claim_many`], and at least one.
    pub async fn take_many(&self, limit: usize, lease: Duration) -> Result<Vec<Lease>> {
        self.take_within(Duration::MAX, limit, lease).await
    }

    /// Like [`Self::take_many`], but returns no jobs if none is due after `patience`. Unlike a timeout around that,
    /// it never gives up on a claim, and so uses up no delivery.
    pub async fn take_within(
        &self,
        patience: Duration,
        limit: usize,
        lease: Duration,
    ) -> Result<Vec<Lease>> {
        let (limit, runtime) = (limit.max(1), self.database.runtime());
        let began = runtime.now();
        loop {
            let is_last = runtime.now() - began >= patience;
            let look =
                self.database.try_run(|tx| async move { self.look(&tx, limit, lease).await });
            let (next_due, woken) = match look.await? {
                Found::Jobs(leases) => return Ok(leases),
                Found::Nothing { next_due, woken } => (next_due, woken),
            };
            let wait = Duration::from_micros(next_due.saturating_sub(self.after(Duration::ZERO)));
            // A claim that has only made dead letters may have left jobs that are due.
            if is_last && !wait.is_zero() {
                return Ok(Vec::new());
            }
            let left = patience.saturating_sub(runtime.now() - began);
            if let Ok(Err(error)) = runtime.timeout(wait.min(left).min(WAIT_MAX), woken).await
                && error.kind() == ErrorKind::Fatal
            {
                return Err(error.into());
            }
        }
    }

    /// Leases a job that is due, without waiting. Jobs whose last lease has run out become dead
    /// letters on the way, and after 64 of those it returns `None` even if more are due.
    pub async fn claim(&self, transaction: &Transaction, lease: Duration) -> Result<Option<Lease>> {
        Ok(self.claim_many(transaction, 1, lease).await?.pop())
    }

    /// Like [`Self::claim`], for up to `limit` jobs, and 100 at most, in as few round trips as for one.
    /// The spread then counts runs of that many jobs.
    pub async fn claim_many(
        &self,
        transaction: &Transaction,
        limit: usize,
        lease: Duration,
    ) -> Result<Vec<Lease>> {
        // This may wait out an outage, so the clock is read after it.
        transaction.read_version().await?;
        let end = self.space.pack(&(SCHEDULE, self.after(Duration::ZERO) + 1));
        let mut begin = Key::from(self.space.pack(&(SCHEDULE,)));
        let limit = limit.min(JOBS_PER_CLAIM_MAX);
        let (mut leases, mut dead, mut rows) = (Vec::new(), 0, Vec::new());
        while leases.len() < limit && dead < DEAD_PER_CLAIM_MAX {
            if rows.is_empty() {
                // It reads only as far as the run that it has drawn, and draws again if there are fewer.
                let draw = |runs| self.database.runtime().random_below(runs);
                let drawn = draw(self.spread);
                let scan = Scan::new(begin, end.clone()).limit((drawn + 1).saturating_mul(limit));
                rows = transaction.snapshot().get_range(scan).await?.rows;
                let Some((last, _)) = rows.last() else { break };
                begin = key_after(last);
                // Runs that began anywhere would overlap twice as often.
                let runs = rows.len().div_ceil(limit);
                rows.rotate_left(if drawn < runs { drawn } else { draw(runs) } * limit);
            }
            let next = rows.drain(..rows.len().min(limit - leases.len()));
            let deliveries =
                try_join_all(next.map(|(key, _)| self.deliver(transaction, key, lease)));
            for delivery in deliveries.await? {
                match delivery {
                    Delivery::Leased(lease) => leases.push(lease),
                    Delivery::Dead => dead += 1,
                    Delivery::Overtaken => {}
                }
            }
        }
        Ok(leases)
    }

    /// Removes the job. Returns false if the lease is lost: then write none of the job's results.
    pub async fn acknowledge(&self, transaction: &Transaction, lease: &Lease) -> Result<bool> {
        self.change_leased(transaction, lease, |_| None).await
    }

    /// Has the lease end `time` from now. Returns false if it is lost.
    pub async fn extend(
        &self,
        transaction: &Transaction,
        lease: &Lease,
        time: Duration,
    ) -> Result<bool> {
        let extend = |old| Some(State { due: Some(self.after(time)), ..old });
        self.change_leased(transaction, lease, extend).await
    }

    /// Gives the job back, to be due after `delay`, or to be a dead letter if this was its last
    /// delivery. Returns false if the lease is lost.
    pub async fn release(
        &self,
        transaction: &Transaction,
        lease: &Lease,
        delay: Duration,
    ) -> Result<bool> {
        let release = |State { deliveries, .. }| {
            let due = (deliveries < self.deliveries_max).then(|| self.after(delay));
            Some(State { due, deliveries, token: None })
        };
        self.change_leased(transaction, lease, release).await
    }

    /// The dead letters that were pushed first.
    pub async fn dead_letters(&self, transaction: &Transaction, limit: usize) -> Result<Vec<Job>> {
        self.dead_letters_after(transaction, None, limit).await
    }

    /// Like [`Self::dead_letters`], from where an earlier page has ended.
    pub async fn dead_letters_after(
        &self,
        transaction: &Transaction,
        after: Option<JobId>,
        limit: usize,
    ) -> Result<Vec<Job>> {
        let mut range = range_of(&self.space.subspace(&DEAD));
        range.begin = after.map_or(range.begin, |id| key_after(&self.space.pack(&(DEAD, id))));
        let rows = transaction.get_range(Scan::from(range).limit(limit)).await?.rows;
        let jobs = rows.into_iter().map(|(key, _)| async move {
            let (_, id): (u16, JobId) = self.space.unpack(&key)?;
            let deliveries = State::decode(&self.row(transaction, STATES, id).await?)?.deliveries;
            Ok(Job { id, payload: self.row(transaction, PAYLOADS, id).await?, deliveries })
        });
        try_join_all(jobs).await
    }

    /// Makes a dead letter due now, with no deliveries counted. Returns false if there is none.
    pub async fn revive(&self, transaction: &Transaction, id: JobId) -> Result<bool> {
        let new = State { due: Some(self.after(Duration::ZERO)), deliveries: 0, token: None };
        Ok(self.change(transaction, id, |it| it.due.is_none(), |_| Some(new)).await?.is_some())
    }

    /// Removes a dead letter. Returns false if there is none.
    pub async fn discard(&self, transaction: &Transaction, id: JobId) -> Result<bool> {
        Ok(self.change(transaction, id, |it| it.due.is_none(), |_| None).await?.is_some())
    }

    /// `listing` is the job's key in the schedule.
    async fn deliver(
        &self,
        transaction: &Transaction,
        listing: Key,
        lease: Duration,
    ) -> Result<Delivery> {
        let (_, due, id): (u16, u64, JobId) = self.space.unpack(&listing)?;
        let next = |old| Some(self.delivered(old, lease));
        let change = self.change(transaction, id, |it| it.due == Some(due), next);
        let payload = transaction.get(self.space.pack(&(PAYLOADS, id)));
        Ok(match try_join(change, async { Ok(payload.await?) }).await? {
            (Some(Some(State { deliveries, token: Some(token), .. })), payload) => {
                let payload = payload.ok_or_else(|| lacks_a_row(id))?;
                Delivery::Leased(Lease { job: Job { id, payload, deliveries }, token })
            }
            (Some(_), _) => Delivery::Dead,
            (None, _) => Delivery::Overtaken,
        })
    }

    async fn look(
        &self,
        transaction: &Transaction,
        limit: usize,
        lease: Duration,
    ) -> Result<Found> {
        let leases = self.claim_many(transaction, limit, lease).await?;
        if !leases.is_empty() {
            return Ok(Found::Jobs(leases));
        }
        let scan = Scan::from(range_of(&self.space.subspace(&SCHEDULE))).limit(1);
        let next_due = match transaction.snapshot().get_range(scan).await?.rows.first() {
            Some((key, _)) => self.space.unpack::<(u16, u64, JobId)>(key)?.1,
            None => u64::MAX,
        };
        let woken = transaction.snapshot().watch(self.space.pack(&WAKE));
        Ok(Found::Nothing { next_due, woken })
    }

    async fn row(&self, transaction: &Transaction, table: u16, id: JobId) -> Result<Bytes> {
        let value = transaction.get(self.space.pack(&(table, id))).await?;
        value.ok_or_else(|| lacks_a_row(id))
    }

    fn delivered(&self, State { deliveries, .. }: State, lease: Duration) -> State {
        if deliveries >= self.deliveries_max {
            return State { due: None, deliveries, token: None };
        }
        State {
            due: Some(self.after(lease)),
            deliveries: deliveries + 1,
            token: Some(self.random()),
        }
    }

    async fn change_leased(
        &self,
        transaction: &Transaction,
        lease: &Lease,
        next: impl Fn(State) -> Option<State>,
    ) -> Result<bool> {
        let is_held = |state: &State| state.token == Some(lease.token);
        Ok(self.change(transaction, lease.job.id, is_held, next).await?.is_some())
    }

    /// If the job exists and `applies` to it, gives it the `next` state, or none, and returns that.
    async fn change(
        &self,
        transaction: &Transaction,
        id: JobId,
        applies: impl Fn(&State) -> bool,
        next: impl Fn(State) -> Option<State>,
    ) -> Result<Option<Option<State>>> {
        update(transaction, [self.space.pack(&(STATES, id))], |transaction, [value]| {
            let old = value.as_deref().map(State::decode).transpose()?;
            let Some(old) = old.filter(&applies) else { return Ok(None) };
            let new = next(old);
            *value = new.map(State::encode);
            self.relist(transaction, id, Some(old), new);
            Ok(Some(new))
        })
        .await
    }

    /// Brings a job's other rows into line with its state.
    fn relist(&self, transaction: &Transaction, id: JobId, old: Option<State>, new: Option<State>) {
        let listing = |state: State| match state.due {
            Some(due) => self.space.pack(&(SCHEDULE, due, id)),
            None => self.space.pack(&(DEAD, id)),
        };
        if let Some(old) = old {
            transaction.clear(listing(old));
        }
        match new {
            Some(new) => transaction.set(listing(new), b""),
            None => transaction.clear(self.space.pack(&(PAYLOADS, id))),
        }
        // Workers sleep until the first time that they saw, so only an earlier one must wake them.
        let due = |state: Option<State>| state.and_then(|it| it.due).unwrap_or(u64::MAX);
        if due(new) < due(old) {
            transaction.add(self.space.pack(&WAKE), 1);
        }
    }

    fn after(&self, delay: Duration) -> u64 {
        let time = self.database.runtime().unix_time().saturating_add(delay);
        time.as_micros().try_into().unwrap_or(u64::MAX)
    }

    fn random(&self) -> u64 {
        self.database.runtime().random()
    }
}

fn lacks_a_row(id: JobId) -> Error {
    Error::Inconsistent(format!("job {id:?} lacks one of its rows"))
}

impl State {
    fn encode(self) -> Bytes {
        pack(&(self.due, self.deliveries, self.token)).into()
    }

    fn decode(value: &[u8]) -> Result<Self> {
        let (due, deliveries, token) = unpack(value)?;
        Ok(Self { due, deliveries, token })
    }
}
