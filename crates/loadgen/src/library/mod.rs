//! A [`Store`] behind any shared library with FoundationDB's C API, so that one job can be run on
//! Ledgerline and on FoundationDB through the very same calls.
//!
//! Such a library does all its work on one network thread. To have more, we load copies of the
//! file, which share nothing; FoundationDB's own multi-threaded client does the same.
//!
//! Every `unsafe` block here is a call that follows that API's documentation: handles outlive
//! their uses, arguments are copied during the call, and results are used only until their
//! future is destroyed.
#![allow(unsafe_code, reason = "this is a C boundary")]

mod api;
mod completions;

use std::{
    cell::{Cell, RefCell},
    ffi::{CString, c_int},
    fs,
    os::unix::ffi::OsStrExt,
    path::Path,
    ptr,
    rc::Rc,
    sync::Arc,
    thread,
};

use anyhow::Context;
use api::{Api, Handle, KeyValue, Pending};
use bytes::Bytes;
use completions::Completions;
use ledgerline_layers::{
    Claims, Continuity, Error, Prefetch, Restores, Result, Row, Scan, Store, Transaction,
    records::IndexChecks,
};
use ledgerline_protocol::{KeyRange, Version, key_after};

thread_local! {
    /// A thread that opens databases must keep to one tokio runtime.
    static COMPLETIONS: &'static Completions = Completions::start();
}

/// One loaded copy, whose network thread runs until this is dropped.
pub struct Library {
    api: &'static Api,
    network: Option<thread::JoinHandle<c_int>>,
}

impl Library {
    pub fn load_copies(path: &Path, copies: usize) -> anyhow::Result<Vec<Arc<Self>>> {
        let load = |copy| {
            if copy == 0 {
                return Self::load(&path.canonicalize()?);
            }
            let file = tempfile::Builder::new().prefix("libfdb_c-").suffix(".so").tempfile()?;
            fs::copy(path, &file)?;
            Self::load(file.path())
        };
        let libraries: anyhow::Result<_> = (0..copies).map(load).collect();
        libraries.with_context(|| format!("cannot load the client library {}", path.display()))
    }

    fn load(path: &Path) -> anyhow::Result<Arc<Self>> {
        let library = Box::leak(Box::new(unsafe { libloading::Library::new(path) }?));
        let api = &*Box::leak(Box::new(unsafe { Api::find(library) }?));
        api.check(unsafe { (api.select_api_version_impl)(api::API_VERSION, api::API_VERSION) })?;
        api.check(unsafe { (api.setup_network)() })?;
        let run = move || unsafe { (api.run_network)() };
        let network = thread::Builder::new().name("network".into()).spawn(run)?;
        Ok(Arc::new(Self { api, network: Some(network) }))
    }

    pub fn open(self: &Arc<Self>, cluster: &Path) -> anyhow::Result<ForeignStore> {
        let (path, mut handle) = (CString::new(cluster.as_os_str().as_bytes())?, ptr::null_mut());
        let opened =
            self.api.check(unsafe { (self.api.create_database)(path.as_ptr(), &mut handle) });
        opened.with_context(|| format!("the client library cannot use {}", cluster.display()))?;
        Ok(ForeignStore {
            library: self.clone(),
            handle,
            restores: Arc::default(),
            index_checks: Arc::default(),
        })
    }
}

impl Drop for Library {
    fn drop(&mut self) {
        if unsafe { (self.api.stop_network)() } == 0 {
            self.network.take().map(thread::JoinHandle::join);
        }
    }
}

pub struct ForeignStore {
    library: Arc<Library>,
    handle: Handle,
    restores: Arc<Restores>,
    index_checks: Arc<IndexChecks>,
}

impl Store for ForeignStore {
    type Transaction = ForeignTransaction;

    fn begin(&self) -> ForeignTransaction {
        let (api, mut handle) = (self.library.api, ptr::null_mut());
        let created =
            api.check(unsafe { (api.database_create_transaction)(self.handle, &mut handle) });
        created.expect("making a transaction needs nothing but memory");
        ForeignTransaction {
            api,
            handle,
            read_version: RefCell::default(),
            serials_taken: Cell::new(0),
            claims: RefCell::default(),
            cleared: RefCell::default(),
            restores: self.restores.clone(),
            index_checks: self.index_checks.clone(),
        }
    }
}

impl Drop for ForeignStore {
    fn drop(&mut self) {
        unsafe { (self.library.api.database_destroy)(self.handle) }
    }
}

pub struct ForeignTransaction {
    api: &'static Api,
    handle: Handle,
    /// Shared by all who ask in one attempt.
    read_version: RefCell<Option<Rc<Pending>>>,
    serials_taken: Cell<u64>,
    claims: RefCell<Claims>,
    /// The ranges that this attempt has cleared.
    cleared: RefCell<Vec<KeyRange>>,
    restores: Arc<Restores>,
    index_checks: Arc<IndexChecks>,
}

/// Calls a function of the transaction, passing each `bytes` as a pointer and a length.
macro_rules! call {
    ($this:ident.$function:ident($(bytes $bytes:expr),* $(; $($other:expr),*)?)) => {
        unsafe {
            ($this.api.$function)(
                $this.handle $(, $bytes.as_ptr(), $bytes.len() as c_int)* $($(, $other)*)?
            )
        }
    };
}

impl ForeignTransaction {
    async fn history(
        &self,
        range: &KeyRange,
        since: Version,
    ) -> Result<(Continuity, Option<Version>)> {
        let read = |notices| async move {
            let option = api::OPTION_READ_SYSTEM_KEYS;
            self.api.check(call!(self.transaction_set_option(; option, ptr::null(), 0)))?;
            self.scan(Scan::of(notices).snapshot()).await
        };
        self.restores.history(range, since..self.read_version().await?, read).await
    }

    fn pending(&self, future: Handle) -> Pending {
        unsafe { Pending::new(self.api, COMPLETIONS.with(|it| *it), future) }
    }

    /// Appends some more of the scan to `rows`, and returns whether there may be yet more.
    async fn page(&self, scan: &Scan, rows: &mut Vec<Row>) -> Result<bool> {
        let (api, KeyRange { begin, end }) = (self.api, &scan.range);
        let limit = scan.limit.map_or(0, |limit| (limit - rows.len()) as c_int);
        #[rustfmt::skip]
        let pending = self.pending(unsafe {
            (api.transaction_get_range)(
                self.handle,
                begin.as_ptr(), begin.len() as c_int, 0, 1,
                end.as_ptr(), end.len() as c_int, 0, 1,
                limit, 0, api::STREAMING_WANT_ALL, 0, scan.snapshot.into(), scan.reverse.into(),
            )
        });
        pending.ready().await?;
        let (mut array, mut count, mut more) = (ptr::null(), 0, 0);
        api.check(unsafe {
            (api.future_get_keyvalue_array)(pending.handle, &mut array, &mut count, &mut more)
        })?;
        let found = (0..count as usize).map(|index| unsafe {
            let KeyValue { key, key_length, value, value_length } = array.add(index).read();
            [borrow(key, key_length), borrow(value, value_length)]
        });
        // One allocation serves the whole page.
        let mut all = Vec::with_capacity(found.clone().flatten().map(<[u8]>::len).sum());
        found.clone().flatten().for_each(|bytes| all.extend_from_slice(bytes));
        let mut all = Bytes::from(all);
        rows.extend(found.map(|row| Row::from(row.map(|bytes| all.split_to(bytes.len())))));
        Ok(more != 0)
    }
}

/// What it takes to copy a whole cluster.
impl ForeignTransaction {
    /// Lets it read a locked cluster, and give up on one that does not answer. Call it anew for
    /// each attempt.
    pub fn prepare_for_export(&self) -> Result<()> {
        const TIMEOUT_MILLIS: i64 = 60_000;
        let set = |option, value: &[u8]| {
            let length = value.len() as c_int;
            self.api.check(call!(self.transaction_set_option(; option, value.as_ptr(), length)))
        };
        set(api::OPTION_TIMEOUT, &TIMEOUT_MILLIS.to_le_bytes())?;
        set(api::OPTION_READ_LOCK_AWARE, &[])
    }

    pub async fn estimated_size(&self, KeyRange { begin, end }: &KeyRange) -> Result<u64> {
        let future = call!(self.transaction_get_estimated_range_size_bytes(bytes begin, bytes end));
        let (pending, mut bytes) = (self.pending(future), 0);
        pending.ready().await?;
        self.api.check(unsafe { (self.api.future_get_int64)(pending.handle, &mut bytes) })?;
        Ok(bytes.max(0) as u64)
    }

    /// Keys that cut the range into parts of about `part_bytes`.
    pub async fn split_points(&self, range: &KeyRange, part_bytes: u64) -> Result<Vec<Bytes>> {
        let (KeyRange { begin, end }, size) = (range, part_bytes as i64);
        let future = call!(self.transaction_get_range_split_points(bytes begin, bytes end; size));
        let (pending, mut array, mut count) = (self.pending(future), ptr::null(), 0);
        pending.ready().await?;
        self.api.check(unsafe {
            (self.api.future_get_key_array)(pending.handle, &mut array, &mut count)
        })?;
        let key = |index| unsafe {
            let api::Key { key, key_length } = array.add(index).read();
            Bytes::copy_from_slice(borrow(key, key_length))
        };
        Ok((0..count as usize).map(key).collect())
    }
}

/// A get's value, in the memory of its future.
struct HeldValue {
    _owner: Pending,
    value: *const u8,
    length: c_int,
}

// SAFETY: any thread may read a future's result, and destroy the future.
unsafe impl Send for HeldValue {}

impl AsRef<[u8]> for HeldValue {
    fn as_ref(&self) -> &[u8] {
        unsafe { borrow(self.value, self.length) }
    }
}

/// # Safety
///
/// There must be `length` bytes at `data`, for as long as the result is used.
unsafe fn borrow<'a>(data: *const u8, length: c_int) -> &'a [u8] {
    match length {
        0 => &[],
        _ => unsafe { std::slice::from_raw_parts(data, length as usize) },
    }
}

impl Transaction for ForeignTransaction {
    /// Asks at once, so that a caller who awaits it after a read finds it ready.
    fn read_version(&self) -> impl Future<Output = Result<Version>> {
        let ask = || Rc::new(self.pending(call!(self.transaction_get_read_version())));
        let pending = self.read_version.borrow_mut().get_or_insert_with(ask).clone();
        async move {
            pending.ready().await?;
            let mut version = 0;
            self.api.check(unsafe { (self.api.future_get_int64)(pending.handle, &mut version) })?;
            Ok(Version(version as u64))
        }
    }

    async fn get(&self, key: Vec<u8>) -> Result<Option<Bytes>> {
        let pending = self.pending(call!(self.transaction_get(bytes key; 0)));
        pending.ready().await?;
        let (mut present, mut value, mut length) = (0, ptr::null(), 0);
        self.api.check(unsafe {
            (self.api.future_get_value)(pending.handle, &mut present, &mut value, &mut length)
        })?;
        Ok((present != 0).then(|| Bytes::from_owner(HeldValue { _owner: pending, value, length })))
    }

    async fn scan(&self, mut scan: Scan) -> Result<Vec<Row>> {
        let mut rows = Vec::new();
        while scan.limit != Some(rows.len()) && self.page(&scan, &mut rows).await? {
            match rows.last() {
                Some((key, _)) if scan.reverse => scan.range.end = key.clone(),
                Some((key, _)) => scan.range.begin = key_after(key),
                None => {}
            }
        }
        Ok(rows)
    }

    /// Only Ledgerline's library has the option. Any other refuses it, and then does without.
    async fn scan_and_prefetch(&self, scan: Scan, prefetch: Prefetch) -> Result<Vec<Row>> {
        let (option, packed) = (api::OPTION_NEXT_RANGE_READ_PREFETCH, prefetch.packed());
        call!(self.transaction_set_option(; option, packed.as_ptr(), packed.len() as c_int));
        self.scan(scan).await
    }

    async fn may_have_cleared(&self, key: Vec<u8>) -> Result<bool> {
        Ok(self.cleared.borrow().iter().any(|range| range.contains(&key)))
    }

    async fn continuity(&self, range: &KeyRange, since: Version) -> Result<Continuity> {
        Ok(self.history(range, since).await?.0)
    }

    async fn restored_at(&self, range: &KeyRange) -> Result<Option<Version>> {
        Ok(self.history(range, Version(0)).await?.1)
    }

    fn index_checks(&self) -> Arc<IndexChecks> {
        self.index_checks.clone()
    }

    fn set(&self, key: Vec<u8>, value: Vec<u8>) {
        call!(self.transaction_set(bytes key, bytes value));
    }

    fn clear(&self, key: Vec<u8>) {
        call!(self.transaction_clear(bytes key));
    }

    fn clear_range(&self, range: KeyRange) {
        call!(self.transaction_clear_range(bytes range.begin, bytes range.end));
        self.cleared.borrow_mut().push(range);
    }

    fn add(&self, key: Vec<u8>, amount: i64) {
        let amount = amount.to_le_bytes();
        call!(self.transaction_atomic_op(bytes key, bytes amount; api::MUTATION_ADD));
    }

    fn add_without_conflict(&self, key: Vec<u8>, amount: i64) {
        let option = api::OPTION_NEXT_WRITE_NO_CONFLICT;
        let code = call!(self.transaction_set_option(; option, ptr::null(), 0));
        self.api.check(code).expect("every library has this option");
        self.add(key, amount);
    }

    fn add_within(&self, key: Vec<u8>, amount: i64, bounds: std::ops::RangeInclusive<i64>) {
        let numbers = [amount, *bounds.start(), *bounds.end()].map(i64::to_le_bytes);
        let operand = numbers.as_flattened();
        call!(self.transaction_atomic_op(bytes key, bytes operand; api::MUTATION_BOUNDED_ADD));
    }

    fn add_to_total(&self, key: Vec<u8>, amount: i128) {
        let (amount, zero) = (amount.to_le_bytes(), [0; 16]);
        call!(self.transaction_atomic_op(bytes key, bytes amount; api::MUTATION_ADD));
        call!(self.transaction_atomic_op(bytes key, bytes zero; api::MUTATION_COMPARE_AND_CLEAR));
    }

    fn lower_to(&self, key: Vec<u8>, number: u64) {
        let number = number.to_le_bytes();
        call!(self.transaction_atomic_op(bytes key, bytes number; api::MUTATION_MIN));
    }

    fn set_versionstamped_key(&self, key: Vec<u8>, value: Vec<u8>) {
        call!(self.transaction_atomic_op(bytes key, bytes value; api::MUTATION_VERSIONSTAMPED_KEY));
    }

    fn set_versionstamped_value(&self, key: Vec<u8>, value: Vec<u8>) {
        call!(self.transaction_atomic_op(bytes key, bytes value; api::MUTATION_VERSIONSTAMPED_VALUE));
    }

    fn next_serial(&self) -> u64 {
        self.serials_taken.replace(self.serials_taken.get() + 1)
    }

    fn add_read_conflict_range(&self, KeyRange { begin, end }: KeyRange) {
        let code =
            call!(self.transaction_add_conflict_range(bytes begin, bytes end; api::CONFLICT_READ));
        self.api.check(code).expect("a key that was read can be depended on");
    }

    fn add_write_conflict_key(&self, key: &[u8]) {
        let end = key_after(key);
        let code =
            call!(self.transaction_add_conflict_range(bytes key, bytes end; api::CONFLICT_WRITE));
        self.api.check(code).expect("a layer's key can be written");
    }

    fn exclusively<T>(&self, change: impl FnOnce(&Self, &mut Claims) -> T) -> T {
        change(self, &mut self.claims.borrow_mut())
    }

    async fn commit(&self) -> Result<Version> {
        self.claims.borrow_mut().on_commit();
        self.pending(call!(self.transaction_commit())).done().await?;
        let mut version = 0;
        self.api.check(call!(self.transaction_get_committed_version(; &mut version)))?;
        Ok(Version(version.max(0) as u64))
    }

    async fn on_error(&self, error: Error) -> Result<()> {
        let Error::Foreign { code, .. } = error else { return Err(error) };
        self.read_version.take();
        self.cleared.take();
        self.serials_taken.set(0);
        self.claims.borrow_mut().on_new_attempt();
        self.pending(call!(self.transaction_on_error(; code))).done().await
    }
}

impl Drop for ForeignTransaction {
    fn drop(&mut self) {
        call!(self.transaction_destroy());
    }
}
