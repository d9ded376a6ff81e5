//! A transaction as the C API sees it: the client's, plus the rules for misuse and cancellation.

use std::{
    ffi::{CString, c_int},
    sync::Arc,
};

use futures::{FutureExt, TryFutureExt};
use ledgerline_client::{
    Error, ErrorKind, Key, KeyRange, KeySelector, MutationKind, Pending, Transaction, Version,
};
use ledgerline_runtime::{Instant, race};
use parking_lot::{Mutex, MutexGuard};

use crate::{
    answer::Answer,
    attempt::Attempt,
    database::FDBDatabase,
    error::{Code, Result},
    future::{FDBFuture, OnCancel},
    mapped_range::{self, Mapper},
    network::{Network, api_predates},
    options::{self, TransactionOption},
    range::RangeRead,
    settings::Settings,
    special_keys::{self, is_special},
};

pub type Started = Result<Arc<FDBFuture>>;

/// Any number of threads may use one at once.
pub struct FDBTransaction(Mutex<Session>);

/// One use of a transaction, from its creation or reset, through any number of attempts.
pub struct Session {
    database: Arc<FDBDatabase>,
    client: Transaction,
    settings: Settings,
    began: Instant,
    attempt: Arc<Attempt>,
    retries: u32,
    progress: Progress,
    /// Below API version 700, a commit forgets its read version. This gives the next one.
    after_commit: Option<Transaction>,
    /// From a call that cannot return an error. The attempt's later calls return it instead.
    deferred: Result<()>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Progress {
    Unused,
    Used,
    CommitCalled,
}

impl FDBTransaction {
    pub fn new(database: Arc<FDBDatabase>) -> Self {
        Self(Mutex::new(Session::new(database)))
    }

    pub fn lock(&self) -> MutexGuard<'_, Session> {
        self.0.lock()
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
        let (client, settings) = (database.client.begin(), database.defaults());
        client.configure(|options| *options = settings.client);
        let runtime = database.client.runtime().clone();
        let began = runtime.now();
        let attempt = Attempt::new(runtime, settings.timeout.map(|timeout| began + timeout));
        Self {
            database,
            client,
            settings,
            began,
            attempt,
            retries: 0,
            progress: Progress::Unused,
            after_commit: None,
            deferred: Ok(()),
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
        let (client, attempt) = (self.client.clone(), self.attempt.clone());
        let commit = async move {
            attempt.reads_finished().await?;
            // The check keeps a late commit from sending the next attempt's writes.
            let outcome = attempt.unless_ended(|| client.commit())?.await;
            attempt.end_commit(outcome.is_ok());
            Ok(outcome.map(|_| Answer::Nothing)?)
        };
        self.start(OnCancel::Abandon, commit.boxed())
    }

    pub fn on_error(&mut self, code: Code) -> Started {
        let deadline = self.attempt.check()?;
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
        self.start(OnCancel::Abandon, backoff.map_ok(|()| Answer::Nothing).err_into())
    }

    fn begin_attempt(&mut self, deadline: Option<Instant>) {
        self.attempt = Attempt::new(self.database.client.runtime().clone(), deadline);
        (self.progress, self.after_commit, self.deferred) = (Progress::Unused, None, Ok(()));
        self.configure(self.settings.for_retry(self.database.defaults()));
    }

    /// As in FoundationDB, only an unknown option fails here. A bad value fails later calls.
    pub fn set_option(&mut self, number: c_int, value: &[u8]) -> Result<()> {
        let Some(option) = options::TRANSACTION.find(number)? else { return Ok(()) };
        self.deferring(|session| {
            if option == TransactionOption::ReadYourWritesDisable
                && session.progress != Progress::Unused
            {
                return Err(Code::INVALID_CALL);
            }
            let mut settings = session.settings;
            settings.apply(option, value)?;
            if option == TransactionOption::Timeout {
                session
                    .attempt
                    .set_deadline(settings.timeout.map(|timeout| session.began + timeout));
            }
            session.configure(settings);
            Ok(())
        });
        Ok(())
    }

    /// Makes a call that has no way to return its error.
    pub fn deferring(&mut self, call: impl FnOnce(&mut Self) -> Result<()>) {
        if self.deferred.is_ok() {
            self.deferred = Err(Code::INTERNAL); // Stays if `call` panics: half a write must not commit.
            self.deferred = call(self).and_then(|()| match self.client.failure() {
                Some(error) if error.kind() == ErrorKind::Fatal => Err(error.into()),
                _ => Ok(()),
            });
        }
    }

    fn configure(&mut self, settings: Settings) {
        self.settings = settings;
        self.client.configure(|options| *options = settings.client);
    }

    /// Checks that the attempt can take another read or write.
    fn admit(&mut self) -> Result<()> {
        self.deferred?;
        self.refuse_after_commit()?;
        self.attempt.check().map(drop)
    }

    fn refuse_after_commit(&mut self) -> Result<()> {
        if self.progress == Progress::CommitCalled {
            if !self.settings.misuse_spares_commit {
                self.attempt.end(Code::USED_DURING_COMMIT);
            }
            return Err(Code::USED_DURING_COMMIT);
        }
        self.progress = Progress::Used;
        Ok(())
    }

    /// Starts `work`, which fails if the attempt ends first.
    fn start(
        &self,
        on_cancel: OnCancel,
        work: impl Future<Output = Result<Answer>> + Send + 'static,
    ) -> Started {
        Network::get()?.check_running()?;
        FDBFuture::spawn(on_cancel, race(work, self.attempt.clone().ended().map(Err)))
    }

    /// Starts `work`, which a successful commit sets free of the transaction.
    fn start_outliving(
        &self,
        work: impl Future<Output = Result<Answer>> + Send + 'static,
    ) -> Started {
        let ended = self.attempt.clone().ended_uncommitted();
        FDBFuture::spawn(OnCancel::Abandon, race(work, ended.map(Err)))
    }

    /// A read runs to its end even if its future is cancelled, so that its conflict range is exact.
    fn start_read<T: 'static>(
        &self,
        read: Pending<T>,
        answer: impl FnOnce(T) -> Answer + Send + 'static,
    ) -> Started {
        let reading = self.attempt.start_reading();
        self.start(OnCancel::Finish, read.map(|outcome| reading.finish(outcome).map(answer)))
    }
}

/// Reads.
impl Session {
    pub fn get(&mut self, key: &[u8], snapshot: bool) -> Started {
        if is_special(key) {
            self.deferred.and(self.attempt.check())?;
            let work = special_keys::get(self.database.clone(), Key::copy_from_slice(key));
            return self.start(OnCancel::Abandon, work.boxed());
        }
        let read = self.reader(snapshot)?.get(key);
        self.start_read(read, Answer::Value)
    }

    pub fn get_key(&mut self, selector: KeySelector, snapshot: bool) -> Started {
        let read = self.reader(snapshot)?.get_key(selector);
        self.start_read(read, Answer::Key)
    }

    pub fn get_range(&mut self, read: RangeRead, snapshot: bool) -> Started {
        if is_special(&read.begin.key) && !api_predates(630) {
            self.deferred?;
            return Ok(FDBFuture::ready(special_keys::get_range(
                &self.client,
                &self.settings,
                &read,
            )));
        }
        let reader = self.reader(snapshot)?;
        if special_keys::reads_boundaries(&self.settings, &read) {
            return self.start_read(special_keys::boundaries(&reader, read), |answer| answer);
        }
        self.start_read(reader.get_range(read.into_scan()), |page| {
            Answer::rows(page.rows, page.more)
        })
    }

    pub fn get_mapped_range(&mut self, read: RangeRead, mapper: &[u8], snapshot: bool) -> Started {
        if is_special(&read.begin.key) {
            return Err(Code::INVALID_CALL);
        }
        let reader = self.reader(false)?;
        if snapshot || !self.settings.client.read_your_writes {
            return Err(Code::UNSUPPORTED);
        }
        let rows = mapped_range::read(reader, self.attempt.clone(), read, Mapper::parse(mapper)?);
        let reading = self.attempt.start_reading();
        self.start(OnCancel::Finish, rows.inspect(|_| drop(reading)).boxed())
    }

    pub fn estimated_size(&mut self, range: KeyRange) -> Started {
        let size = self.reader(true)?.estimated_size(range);
        self.start_read(size, |bytes| Answer::Integer(bytes as i64))
    }

    pub fn split_points(&mut self, range: KeyRange, chunk_bytes: u64, limit: usize) -> Started {
        let points = self.reader(true)?.split_points(range, chunk_bytes);
        self.start_read(points, move |mut points| {
            let last = points.len() - 1;
            points.drain(limit.saturating_add(1).min(last)..last);
            Answer::keys(points)
        })
    }

    pub fn addresses(&mut self, key: &[u8]) -> Started {
        let locations = self.reader(true)?.locations(KeyRange::single(key));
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
        let permit = self.database.permit_watch()?;
        let watch = self.client.watch(key);
        self.start_outliving(async move {
            let _permit = permit;
            watch.await?;
            Ok(Answer::Nothing)
        })
    }

    fn reader(&mut self, snapshot: bool) -> Result<Transaction> {
        self.admit()?;
        Ok(if snapshot { self.client.snapshot() } else { self.client.clone() })
    }
}

/// Writes. Call them through [`Session::deferring`].
impl Session {
    pub fn mutate(&mut self, kind: MutationKind, key: &[u8], operand: &[u8]) -> Result<()> {
        self.refuse_after_commit()?;
        let skip_conflict = std::mem::take(&mut self.settings.skip_next_write_conflict);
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
                write(&[key, &[0; 2]].concat(), operand)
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
        self.refuse_after_commit().map(|()| self.client.add_write_conflict_range(begin, end))
    }
}

/// Versions and sizes.
impl Session {
    pub fn read_version(&mut self) -> Started {
        self.deferred.and(self.attempt.check())?;
        let client = match api_predates(700) && self.attempt.has_commit_ended() {
            true => self.after_commit.get_or_insert_with(|| self.database.client.begin()),
            false => &self.client,
        };
        let version = client.read_version().map_ok(|version| Answer::Integer(version.0 as i64));
        self.start(OnCancel::Abandon, version.err_into())
    }

    pub fn set_read_version(&mut self, version: i64) -> Result<()> {
        if version <= 0 {
            return Err(Code::INVALID_VERSION);
        }
        self.client.set_read_version(Version(version as u64));
        Ok(())
    }

    pub fn versionstamp(&mut self) -> Started {
        let progress = self.progress;
        self.admit()?;
        self.progress = progress;
        let stamp = self.client.versionstamp();
        self.start_outliving(async {
            Ok(Answer::Key(Key::copy_from_slice(&stamp.await?.to_bytes())))
        })
    }

    /// -1 unless the transaction has committed writes.
    pub fn committed_version(&self) -> i64 {
        self.client.committed().map_or(-1, |stamp| stamp.version.0 as i64)
    }

    pub fn approximate_size(&self) -> Started {
        let size = self.deferred.map(|()| Answer::Integer(self.client.approximate_size() as i64));
        Ok(FDBFuture::ready(size))
    }
}
