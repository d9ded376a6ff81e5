use std::{cell::RefCell, time::Duration};

use futures::TryStreamExt;
use ledgerline_client::{Database, Error, ErrorKind, Prefetch, Result, Scan, Transaction};
use ledgerline_protocol::{
    Key, KeyRange, Mutation, MutationKind, Mutations, Value, Version, Versionstamp,
    messages::proxy::CommitOutcome,
};

use super::{
    Arithmetic, History, LEDGER, Query, Row, Write,
    history::{Attempt, Outcome, Step},
};
use crate::world::Timeline;

/// One attempt at a transaction, which writes down all that it does.
#[derive(Clone)]
pub struct Recorder {
    transaction: Transaction,
    history: History,
    number: usize,
}

impl History {
    /// Runs `body` in the client's retry loop.
    ///
    /// # Panics
    /// If an answer contradicts real time.
    pub async fn run<T>(
        &self,
        database: &Database,
        timeline: &Timeline,
        body: impl AsyncFn(Recorder) -> Result<T>,
    ) -> Result<T> {
        let (latest, body) = (RefCell::new(None::<Recorder>), &body);
        let attempt = |transaction| {
            let number = self.begin(timeline.now());
            let recorder = Recorder { transaction, history: self.clone(), number };
            // The loop may go round only if the last attempt took no effect.
            latest.replace(Some(recorder.clone())).inspect(|last| self.on_refused(last.number));
            async move {
                let result = body(recorder.clone()).await?;
                recorder.sign_ledger();
                Ok(result)
            }
        };
        let seen = self.version_seen();
        let result = database.run(attempt).await;
        match (latest.into_inner(), &result) {
            (Some(last), Ok(_)) => self.on_committed(last.number, last.transaction.committed()),
            (Some(last), Err(error)) if error.kind() != ErrorKind::Unknown => {
                self.on_refused(last.number);
                if *error == Error::BoundPassed {
                    let first = last.transaction.known_read_version().unwrap_or(seen);
                    let next = self.0.borrow().attempts.len();
                    last.with_attempt(|attempt| {
                        attempt.bound_passed = Some((first.max(seen), next))
                    });
                }
            }
            _ => {}
        }
        result
    }

    /// The newest version that any client has been given.
    pub fn version_seen(&self) -> Version {
        self.0.borrow().version_seen
    }

    /// Records a read that was made without the client.
    pub fn record_answer(&self, now: Duration, version: Version, query: Query, rows: &[Row]) {
        self.with_attempt(self.begin(now), |attempt| {
            attempt.read_version = Some(version);
            attempt.steps.push(answered(query, rows));
        });
    }

    /// Records a commit that is made without the client, and only writes to the ledger.
    pub async fn record_commit(
        &self,
        now: Duration,
        send: impl AsyncFnOnce(Mutations) -> CommitOutcome,
    ) {
        let number = self.begin(now);
        let (key, value) = self.sign(number);
        let signature = Mutation::new(MutationKind::SetVersionstampedKey, &key, value.as_bytes());
        match send([signature].into_iter().collect()).await {
            CommitOutcome::Committed(stamp) => self.on_committed(number, Some(stamp)),
            CommitOutcome::NotCommitted(_) => self.on_refused(number),
            CommitOutcome::Unknown => {}
        }
    }

    fn begin(&self, now: Duration) -> usize {
        let attempts = &mut self.0.borrow_mut().attempts;
        attempts.push(Attempt { number: attempts.len(), began: now, ..Attempt::default() });
        attempts.len() - 1
    }

    /// The attempt's entry in the ledger. From now on it may commit.
    fn sign(&self, number: usize) -> (Vec<u8>, String) {
        let seen = self.version_seen();
        self.with_attempt(number, |attempt| attempt.outcome = Outcome::InDoubt(seen));
        (stamp_after(&LEDGER.begin), number.to_string())
    }

    fn on_refused(&self, number: usize) {
        self.with_attempt(number, |attempt| {
            if let Outcome::InDoubt(_) = attempt.outcome {
                attempt.outcome = Outcome::Refused;
            }
        });
    }

    fn on_committed(&self, number: usize, stamp: Option<Versionstamp>) {
        let entries = &mut *self.0.borrow_mut();
        let attempt = &mut entries.attempts[number];
        let Outcome::InDoubt(seen) = attempt.outcome else { return };
        let stamp = stamp.expect("a commit that wrote has a versionstamp");
        let version = stamp.version;
        assert!(version > seen, "P2: {attempt} committed at {version}, but {seen} was seen before");
        attempt.outcome = Outcome::Committed(stamp);
        entries.version_seen = entries.version_seen.max(version);
    }

    fn with_attempt<T>(&self, number: usize, act: impl FnOnce(&mut Attempt) -> T) -> T {
        act(&mut self.0.borrow_mut().attempts[number])
    }
}

impl Recorder {
    /// The transaction itself, for what the model does not follow, such as watches.
    pub fn transaction(&self) -> &Transaction {
        &self.transaction
    }

    pub fn without_write_conflicts(&self) -> Self {
        Self { transaction: self.transaction.without_write_conflicts(), ..self.clone() }
    }

    /// Must be called before the attempt's first read, and awaited before that or beside it.
    pub fn take_read_version(&self) -> impl Future<Output = Result<()>> {
        self.with_attempt(|attempt| attempt.has_asked_for_version = true);
        self.record_read_version(self.history.version_seen())
    }

    async fn record_read_version(&self, seen: Version) -> Result<()> {
        let version = self.transaction.read_version().await?;
        let entries = &mut *self.history.0.borrow_mut();
        let attempt = &mut entries.attempts[self.number];
        attempt.read_version = Some(version);
        assert!(version >= seen, "P2: {attempt} began after a client had seen version {seen}");
        entries.version_seen = entries.version_seen.max(version);
        Ok(())
    }

    /// Like the client's, it sees the writes made before the call, whenever it is awaited.
    pub fn get(&self, key: Key, snapshot: bool) -> impl Future<Output = Result<Option<Value>>> {
        let value = self.reader(snapshot).get(&key);
        let query = Query { snapshot, ..Query::all_of(KeyRange::single(&key)) };
        let rows = async { Ok(value.await?.map(|value| (key, value)).into_iter().collect()) };
        let rows = self.record_read(query, rows);
        async { Ok(rows.await?.pop().map(|(_, value)| value)) }
    }

    pub fn get_range(&self, query: Query) -> impl Future<Output = Result<Vec<Row>>> {
        let page = self.reader(query.snapshot).get_range(scan_of(&query));
        self.record_read(query, async { Ok(page.await?.rows) })
    }

    pub fn get_range_with(
        &self,
        query: Query,
        prefetch: Prefetch,
    ) -> impl Future<Output = Result<Vec<Row>>> {
        let page = self.reader(query.snapshot).get_range(scan_of(&query).prefetch(prefetch));
        self.record_read(query, async { Ok(page.await?.rows) })
    }

    /// Reads page by page, so the attempt must not write until it is done.
    pub fn stream(&self, query: Query) -> impl Future<Output = Result<Vec<Row>>> {
        let rows = self.reader(query.snapshot).scan(scan_of(&query));
        self.record_read(query, rows.try_collect())
    }

    pub fn depend_on(&self, range: KeyRange) {
        self.transaction.add_read_conflict_range(&range.begin, &range.end);
        self.with_attempt(|attempt| attempt.steps.push(Step::DependOn(range)));
    }

    /// A key that is given a [`Write::Stamp`] cannot be read again by this attempt.
    pub fn write(&self, write: Write) {
        let transaction = &self.transaction;
        match &write {
            Write::Set(key, value) => transaction.set(key, value),
            Write::Clear(key) => transaction.clear(key),
            Write::ClearRange(range) => transaction.clear_range(&range.begin, &range.end),
            Write::Add(key, delta) => transaction.add(key, *delta),
            Write::AddWithin(key, delta, bounds) => {
                transaction.add_within(key, *delta, bounds.clone())
            }
            Write::Arithmetic(operation, key, operand) => {
                transaction.atomic(kind_of(*operation), key, operand);
            }
            Write::ByteMin(key, value) => transaction.atomic(MutationKind::ByteMin, key, value),
            Write::Append(key, more) => transaction.atomic(MutationKind::AppendIfFits, key, more),
            Write::ByteMax(key, value) => transaction.atomic(MutationKind::ByteMax, key, value),
            Write::CompareAndClear(key, value) => {
                transaction.atomic(MutationKind::CompareAndClear, key, value);
            }
            Write::Stamp(key) => transaction.set_versionstamped_value(key, stamp_after(b"")),
        }
        self.with_attempt(|attempt| attempt.steps.push(Step::Write(write)));
    }

    fn reader(&self, snapshot: bool) -> Transaction {
        if snapshot { self.transaction.snapshot() } else { self.transaction.clone() }
    }

    fn record_read(
        &self,
        query: Query,
        answer: impl Future<Output = Result<Vec<Row>>>,
    ) -> impl Future<Output = Result<Vec<Row>>> {
        let step = self.with_attempt(|attempt| {
            assert!(attempt.has_asked_for_version, "a workload read without a read version");
            attempt.steps.push(Step::Read { query: query.clone(), rows: None });
            attempt.steps.len() - 1
        });
        async move {
            let rows = answer.await?;
            self.with_attempt(|attempt| attempt.steps[step] = answered(query, &rows));
            Ok(rows)
        }
    }

    fn sign_ledger(&self) {
        let is_write = |step: &Step| matches!(step, Step::Write(_));
        if self.with_attempt(|attempt| attempt.steps.iter().any(is_write)) {
            let (key, value) = self.history.sign(self.number);
            self.transaction.set_versionstamped_key(key, value);
        }
    }

    fn with_attempt<T>(&self, act: impl FnOnce(&mut Attempt) -> T) -> T {
        self.history.with_attempt(self.number, act)
    }
}

fn answered(query: Query, rows: &[Row]) -> Step {
    // Copied, since a slice of a network buffer would keep all of that alive.
    let copy = |(key, value): &Row| (key.to_vec().into(), value.to_vec().into());
    Step::Read { query, rows: Some(rows.iter().map(copy).collect()) }
}

fn kind_of(operation: Arithmetic) -> MutationKind {
    match operation {
        Arithmetic::Add => MutationKind::Add,
        Arithmetic::And => MutationKind::And,
        Arithmetic::Or => MutationKind::Or,
        Arithmetic::Xor => MutationKind::Xor,
        Arithmetic::Max => MutationKind::Max,
        Arithmetic::Min => MutationKind::Min,
    }
}

fn scan_of(query: &Query) -> Scan {
    let scan = Scan::from(&query.range);
    let scan = if query.limit == usize::MAX { scan } else { scan.limit(query.limit) };
    if query.reverse { scan.reverse() } else { scan }
}

/// The template for `prefix` followed by a versionstamp.
fn stamp_after(prefix: &[u8]) -> Vec<u8> {
    [prefix, &[0; Versionstamp::BYTES], &(prefix.len() as u32).to_le_bytes()].concat()
}
