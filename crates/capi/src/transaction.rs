//! A transaction as the C API sees it: the client's, plus the rules for misuse and cancellation.

use std::{
    borrow::Cow,
    ffi::{CString, c_int},
    sync::Arc,
};

use futures::TryFutureExt;
use ledgerline_client::{
    Error, ErrorKind, Key, KeyRange, KeySelector, MutationKind, Pending, Prefetch, Scan,
    Transaction, Version,
};
use ledgerline_runtime::Instant;
use parking_lot::{Mutex, MutexGuard};

use crate::{
    answer::Answer,
    attempt::{Attempt, Deadline, Membership, Tie},
    connection::Connection,
    database::FDBDatabase,
    error::{Code, Result},
    fork,
    future::FDBFuture,
    linger,
    mapped_range::{self, Mapper},
    network::{Network, api_predates},
    options::{self, TransactionOption},
    range::RangeRead,
    settings::Settings,
    special_keys::{self, is_special},
    stamped_keys::StampedKeys,
    system_keys,
    work::{Operation, Work},
};

pub type Started = Result<Arc<FDBFuture>>;

/// Any number of threads may use one at once.
pub struct FDBTransaction(Mutex<Session>);

/// One use of a transaction, from its creation or reset, through any number of attempts.
pub struct Session {
    database: Arc<FDBDatabase>,
    connection: Arc<Connection>,
    client: Transaction,
    /// The database's, as they were at the creation or reset.
    defaults: Settings,
    settings: Settings,
    began: Instant,
    attempt: Arc<Attempt>,
    retries: u32,
    /// Names it in the trace.
    identifier: String,
    progress: Progress,
    stamped_keys: StampedKeys,
    /// For the next range read.
    prefetch: Option<Prefetch>,
    /// Below API version 700, a commit forgets its read version. This gives the next one.
    after_commit: Option<Transaction>,
    /// The error of a call that cannot return one. The attempt's later calls return it instead.
    deferred: Result<()>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    Unused,
    /// It has read or written a key.
    Used,
    CommitCalled,
}

impl FDBTransaction {
    pub fn new(database: Arc<FDBDatabase>) -> Self {
        Self(Mutex::new(Session::new(database)))
    }

    pub fn lock(&self) -> Result<MutexGuard<'_, Session>> {
        fork::check_usable().map(|()| self.0.lock())
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.cancel();
    }
}

/// The life cycle.
impl Session {
    fn new(database: Arc<FDBDatabase>) -> Self {
        let connection = database.connection();
        let (client, settings) = (connection.client.begin(), database.defaults());
        client.configure(|options| *options = settings.client);
        linger::follow(&connection.client);
        connection.snapshot.iter().for_each(|snapshot| snapshot.apply_to(&client));
        let began = connection.client.runtime().now();
        let deadline = deadline(&connection, began, &settings);
        deadline.iter().for_each(|it| client.expect_deadline(Some(it.at)));
        let attempt = Attempt::new(deadline);
        Self {
            database,
            client,
            defaults: settings,
            settings,
            began,
            attempt,
            retries: 0,
            identifier: String::new(),
            progress: Progress::Unused,
            stamped_keys: StampedKeys::default(),
            prefetch: None,
            after_commit: None,
            deferred: connection.usable,
            connection,
        }
    }

    pub fn reset(&mut self) {
        *self = Self::new(self.database.clone());
    }

    pub fn cancel(&self) {
        self.attempt.end(Code::TRANSACTION_CANCELLED);
    }

    pub fn commit(&mut self) -> Started {
        self.admit()?;
        self.progress = Progress::CommitCalled;
        self.attempt.conclude_reads();
        let (client, attempt) = (self.client.clone(), self.attempt.clone());
        let commit = async move {
            attempt.reads_finished().await?;
            // The check keeps a late commit from sending the next attempt's writes.
            let outcome = attempt.unless_ended(|| client.commit())?.await;
            attempt.end_commit(outcome.is_ok()).await;
            Ok(outcome.map(|_| Answer::Nothing)?)
        };
        self.start(Tie::Plain, Operation::other(commit))
    }

    pub fn on_error(&mut self, code: Code) -> Started {
        if self.attempt.check() == Err(Code::TIMED_OUT) {
            // The client does not know of this timeout, and would leave the attempt out of its report.
            drop(self.client.on_error(Error::TimedOut));
        }
        self.attempt.check()?;
        let deadline = self.attempt.deadline();
        self.cancel();
        let is_exhausted = self.settings.client.retry_limit.is_some_and(|max| self.retries >= max);
        self.retries = self.retries.saturating_add(1);
        if is_exhausted || !code.is_retried_by_on_error() {
            // Below API version 610, the transaction can be used again even so.
            if api_predates(610) {
                self.client.reset();
                self.begin_attempt(deadline);
            }
            return Err(if code == Code::SUCCESS { Code::INVALID_CALL } else { code });
        }
        let backoff = self.client.on_error(Error::from_code(code.0).unwrap_or(Error::Overloaded));
        self.begin_attempt(deadline);
        let attempt = self.attempt.clone();
        attempt.set_backing_off(true);
        let backoff = async move {
            backoff.await?;
            attempt.set_backing_off(false);
            Ok(Answer::Nothing)
        };
        self.start(Tie::Plain, Operation::other(backoff))
    }

    /// As in FoundationDB, calls belong to the attempt that failed until `on_error` has ended.
    fn is_backing_off(&self) -> bool {
        self.retries > 0 && self.attempt.is_backing_off()
    }

    fn begin_attempt(&mut self, deadline: Option<Deadline>) {
        self.client.expect_deadline(deadline.as_ref().map(|it| it.at));
        self.attempt = Attempt::new(deadline);
        (self.progress, self.after_commit, self.deferred) =
            (Progress::Unused, None, self.connection.usable);
        (self.stamped_keys, self.prefetch) = Default::default();
        self.configure(self.settings.for_retry(self.defaults));
    }

    /// As in FoundationDB, only an unknown option fails here. A bad value fails later calls.
    pub fn set_option(&mut self, number: c_int, value: &[u8]) -> Result<()> {
        let Some(option) = options::TRANSACTION.find(number)? else { return Ok(()) };
        if option == TransactionOption::NextRangeReadPrefetch {
            match Key::copy_from_slice(value).try_into() {
                Ok(prefetch) => self.prefetch = Some(prefetch),
                Err(_) => self.deferring(|_| Err(Code::INVALID_OPTION_VALUE)),
            }
            return Ok(());
        }
        self.deferring(|session| {
            if option == TransactionOption::ReadYourWritesDisable
                && session.progress != Progress::Unused
            {
                return Err(Code::INVALID_CALL);
            }
            if option == TransactionOption::Tag {
                crate::snapshots::apply_tag(&session.connection.client, &session.client, value);
            }
            use TransactionOption::{
                DebugTransactionIdentifier, LogTransaction, TransactionLoggingEnable,
            };
            if matches!(option, DebugTransactionIdentifier | TransactionLoggingEnable) {
                session.identifier = String::from_utf8_lossy(value).into();
            }
            if matches!(option, LogTransaction | TransactionLoggingEnable) {
                let runtime = session.connection.client.runtime();
                crate::trace::log_waits(runtime, &session.client, &session.identifier);
            }
            let mut settings = session.settings;
            settings.apply(option, value)?;
            if option == TransactionOption::Timeout {
                let deadline = deadline(&session.connection, session.began, &settings);
                session.client.expect_deadline(deadline.as_ref().map(|it| it.at));
                session.attempt.set_deadline(deadline);
            }
            session.configure(settings);
            Ok(())
        });
        Ok(())
    }

    /// Makes a call that has no way to return its error.
    fn deferring(&mut self, call: impl FnOnce(&mut Self) -> Result<()>) {
        if self.deferred.is_ok() {
            self.deferred = Err(Code::INTERNAL); // Stays if `call` panics: half a write must not commit.
            self.deferred = call(self).and_then(|()| match self.client.failure() {
                Some(error) if error.kind() == ErrorKind::Fatal => Err(error.into()),
                _ => Ok(()),
            });
        }
    }

    /// Likewise, for a change that would end with its attempt.
    pub fn change(&mut self, call: impl FnOnce(&mut Self) -> Result<()>) {
        if !self.is_backing_off() {
            self.deferring(call);
        }
    }

    fn configure(&mut self, settings: Settings) {
        self.settings = settings;
        self.client.configure(|options| *options = settings.client);
    }

    /// Checks that the attempt can take another read or write.
    fn admit(&self) -> Result<()> {
        self.deferred?;
        self.refuse_after_commit()?;
        self.check_attempt()
    }

    fn check_attempt(&self) -> Result<()> {
        self.attempt.check()?;
        if self.is_backing_off() { Err(Code::TRANSACTION_CANCELLED) } else { Ok(()) }
    }

    fn refuse_after_commit(&self) -> Result<()> {
        if self.progress == Progress::CommitCalled {
            if !self.settings.commit_survives_misuse {
                self.attempt.end(Code::USED_DURING_COMMIT);
            }
            return Err(Code::USED_DURING_COMMIT);
        }
        Ok(())
    }

    fn start(&self, tie: Tie, operation: Operation) -> Started {
        Network::get()?.check_running()?;
        FDBFuture::spawn(Work::new(operation, Membership::new(self.attempt.clone(), tie)))
    }

    fn start_read<T: 'static>(
        &self,
        read: Pending<T>,
        answer: impl FnOnce(T) -> Answer + Send + 'static,
    ) -> Started {
        self.start(Tie::Read, Operation::other(read.map_ok(answer).err_into()))
    }
}

/// When a transaction that `began` then times out.
fn deadline(connection: &Connection, began: Instant, settings: &Settings) -> Option<Deadline> {
    let at = began + settings.timeout?;
    Some(Deadline { runtime: connection.client.runtime().clone(), at })
}

/// Reads.
impl Session {
    pub fn get(&mut self, key: &[u8], snapshot: bool) -> Started {
        if is_special(key) {
            self.deferred.and(self.check_attempt())?;
            let work = special_keys::get(self.connection.clone(), Key::copy_from_slice(key));
            return self.start(Tie::Plain, Operation::other(work));
        }
        system_keys::check_read(&self.settings, key)?;
        let read = self.reader(snapshot)?.get(key);
        self.start(Tie::Read, Operation::Get(read))
    }

    pub fn get_key(&mut self, selector: KeySelector, snapshot: bool) -> Started {
        system_keys::check_read(&self.settings, &selector.key)?;
        let read = self.reader(snapshot)?.get_key(selector);
        self.start_read(read, Answer::Key)
    }

    pub fn get_range(&mut self, read: RangeRead, snapshot: bool) -> Started {
        let prefetch = self.prefetch.take();
        if is_special(&read.begin.key) && !api_predates(630) {
            self.deferred?;
            self.attempt.conclude_reads();
            return Ok(FDBFuture::ready(special_keys::get_range(
                &self.client,
                &self.stamped_keys,
                &self.settings,
                &read,
            )));
        }
        if special_keys::reads_boundaries(&self.settings, &read) {
            let boundaries = special_keys::boundaries(&*self.reader(snapshot)?, read);
            return self.start_read(boundaries, |answer| answer);
        }
        system_keys::check_read(&self.settings, &read.begin.key)?;
        let offsets = (read.begin.offset, read.end.offset);
        let scan = prefetch.into_iter().fold(read.into_scan(), Scan::prefetch);
        let page = self.reader(snapshot)?.get_range(scan);
        match offsets {
            (1, 1) => self.start(Tie::Read, Operation::GetRange(page)),
            _ => self.start_read(page, |it| Answer::rows(it.rows, it.more)),
        }
    }

    pub fn get_mapped_range(&mut self, read: RangeRead, mapper: &[u8], snapshot: bool) -> Started {
        if is_special(&read.begin.key) {
            return Err(Code::INVALID_CALL);
        }
        self.admit()?;
        system_keys::check_read(&self.settings, &read.begin.key)?;
        let reader = self.client.clone();
        if snapshot || !self.settings.client.read_your_writes {
            return Err(Code::UNSUPPORTED);
        }
        let rows = mapped_range::read(reader, self.attempt.clone(), read, Mapper::parse(mapper)?);
        self.start(Tie::Read, Operation::other(rows))
    }

    pub fn estimated_size(&mut self, range: KeyRange) -> Started {
        self.admit()?;
        let size = self.client.estimated_size(range);
        self.start_read(size, |bytes| Answer::Integer(bytes as i64))
    }

    pub fn split_points(&mut self, range: KeyRange, chunk_bytes: u64, limit: usize) -> Started {
        self.admit()?;
        let points = self.client.split_points(range, chunk_bytes);
        self.start_read(points, move |mut points| {
            let last = points.len() - 1;
            points.drain(limit.saturating_add(1).min(last)..last);
            Answer::keys(points)
        })
    }

    pub fn addresses(&mut self, key: &[u8]) -> Started {
        self.admit()?;
        let locations = self.client.locations(KeyRange::single(key));
        let ports = self.settings.ports_in_addresses;
        self.start_read(locations, move |locations| {
            let addresses = locations.iter().flat_map(|shard| &shard.addresses);
            let shown = addresses.map(|address| match address.as_str().rsplit_once(':') {
                Some((host, _port)) if !ports => host,
                _ => address.as_str(),
            });
            Answer::strings(shown.filter_map(|address| CString::new(address).ok()).collect())
        })
    }

    pub fn watch(&mut self, key: &[u8]) -> Started {
        self.admit()?;
        system_keys::check_read(&self.settings, key)?;
        self.progress = Progress::Used;
        let permit = self.database.permit_watch()?;
        let watch = self.client.watch(key);
        let watch = async move {
            let _permit = permit;
            watch.await?;
            Ok(Answer::Nothing)
        };
        self.start(Tie::Outliving, Operation::other(watch))
    }

    fn reader(&mut self, snapshot: bool) -> Result<Cow<'_, Transaction>> {
        self.admit()?;
        self.progress = Progress::Used;
        Ok(if snapshot { Cow::Owned(self.client.snapshot()) } else { Cow::Borrowed(&self.client) })
    }
}

/// Ledgerline's own type of mutation, far from FoundationDB's numbers.
pub const BOUNDED_ADD: c_int = 200;

/// Writes. Call them through [`Session::change`].
impl Session {
    /// Returns whether the write is to have no conflict range.
    fn begin_write(&mut self, key: &[u8]) -> Result<bool> {
        self.refuse_after_commit()?;
        system_keys::check_write(&self.settings, key)?;
        self.progress = Progress::Used;
        Ok(std::mem::take(&mut self.settings.skip_next_write_conflict))
    }

    /// Others' bounds rest on its conflict range, so no option takes that away.
    pub fn add_within(&mut self, key: &[u8], operand: &[u8]) -> Result<()> {
        self.begin_write(key)?;
        let (&[amount, least, most], []) = operand.as_chunks() else {
            return Err(Code::INVALID_CALL);
        };
        let [amount, least, most] = [amount, least, most].map(i64::from_le_bytes);
        self.client.add_within(key, amount, least..=most);
        Ok(())
    }

    pub fn mutate(&mut self, kind: MutationKind, key: &[u8], operand: &[u8]) -> Result<()> {
        let skip_conflict = self.begin_write(key)?;
        match kind {
            MutationKind::ClearRange if is_special(key) => {
                return special_keys::write(&self.settings, Some((key, operand)));
            }
            MutationKind::Set | MutationKind::Clear if is_special(key) => {
                return special_keys::write(&self.settings, None);
            }
            _ => {}
        }
        let write = |key: &[u8], operand: &[u8]| match skip_conflict {
            true => self.client.without_write_conflicts().atomic(kind, key, operand),
            false => self.client.atomic(kind, key, operand),
        };
        // Below API version 520, a key's stamp has a two-byte offset, and a value's is at its start.
        match kind {
            MutationKind::SetVersionstampedKey if api_predates(520) => {
                write(self.stamped_keys.add(&self.client, &[key, &[0; 2]].concat()), operand)
            }
            MutationKind::SetVersionstampedKey => {
                write(self.stamped_keys.add(&self.client, key), operand)
            }
            MutationKind::SetVersionstampedValue if api_predates(520) => {
                write(key, &[operand, &[0; 4]].concat())
            }
            _ => write(key, operand),
        }
        Ok(())
    }

    pub fn add_read_conflict(&mut self, begin: &[u8], end: &[u8]) -> Result<()> {
        self.refuse_after_commit().map(|()| self.client.add_read_conflict_range(begin, end))
    }

    pub fn add_write_conflict(&mut self, begin: &[u8], end: &[u8]) -> Result<()> {
        self.refuse_after_commit()?;
        self.progress = Progress::Used;
        self.client.add_write_conflict_range(begin, end);
        Ok(())
    }
}

/// Versions and sizes.
impl Session {
    pub fn read_version(&mut self) -> Started {
        self.deferred.and(self.check_attempt())?;
        let client = match api_predates(700) && self.attempt.has_commit_ended() {
            true => self.after_commit.get_or_insert_with(|| self.connection.client.begin()),
            false => &self.client,
        };
        let version = client.read_version();
        self.start(Tie::Plain, Operation::ReadVersion(version))
    }

    pub fn set_read_version(&mut self, version: i64) -> Result<()> {
        if version <= 0 {
            return Err(Code::INVALID_VERSION);
        }
        self.client.set_read_version(Version(version as u64));
        Ok(())
    }

    pub fn versionstamp(&mut self) -> Started {
        self.admit()?;
        let stamp = self.client.versionstamp().map_err(|error| match error.kind() {
            ErrorKind::NotCommitted => Code::NO_COMMIT_VERSION,
            _ => error.into(),
        });
        let stamp = async { Ok(Answer::Key(Key::copy_from_slice(&stamp.await?.to_bytes()))) };
        self.start(Tie::Outliving, Operation::other(stamp))
    }

    /// -1 unless the transaction has committed writes.
    pub fn committed_version(&self) -> i64 {
        self.client.committed().map_or(-1, |stamp| stamp.version.0 as i64)
    }

    pub fn approximate_size(&self) -> Started {
        self.attempt.conclude_reads();
        let size = self.deferred.map(|()| Answer::Integer(self.client.approximate_size() as i64));
        Ok(FDBFuture::ready(size))
    }
}
