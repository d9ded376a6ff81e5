//! Plain reads and writes of small values, on keys chosen uniformly.
//!
//! A value names the attempt that wrote it, and the rest of it follows from that and its key. A
//! read must see the last acknowledged write at or below its version, or one that is still open.
//! Only each key's latest write is remembered, so a read older than that is checked for content.
//! A retry would overwrite the evidence of a commit that was refused but took effect, so it reads
//! one of its keys first.

use std::{
    cell::RefCell,
    collections::BTreeSet,
    ops::Range,
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use futures::future::try_join_all;
use ledgerline_layers::{Result, Scan, Store, Transaction, ensure, tuple::Subspace};
use ledgerline_protocol::{KeyRange, Version};
use parking_lot::Mutex;
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng, seq::index};

use crate::{
    Call, Kind, Workload,
    workload::{Frontier, seed_of},
};

const READ: usize = 0;
const WRITE: usize = 1;
const SCAN: usize = 2;
const READ_VERSION: usize = 3;
const GET: usize = 4;
const COMMIT: usize = 5;
const KINDS: [Kind; 6] = [
    Kind::read("read"),
    Kind::write("write"),
    Kind::read("scan"),
    Kind::read("read_version"),
    Kind::read("get"),
    Kind::write("commit"),
];

const KEYS_PER_PART: usize = 1000;
const SCAN_ROWS: usize = 100;
const SAVE_WRITES: usize = 45;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Style {
    /// The FoundationDB paper's: 80% read 10 keys, and 20% read 5 and write 5.
    NinetyTen,
    /// Read 10 keys.
    Reads,
    /// Scan 100 rows.
    Scans,
    /// Of CloudKit's size: read one key, and write 45 near it, 7 KB in all.
    Saves,
    /// Get a read version, and then perhaps get or commit, timing only the last step.
    Steps,
}

pub struct Mix {
    space: Subspace,
    style: Style,
    cells: Vec<Mutex<Cell>>,
    frontier: Frontier,
    next_writer: AtomicU64,
    /// Writers in flight, or with an unknown outcome.
    open: Mutex<BTreeSet<u64>>,
}

/// The last acknowledged write of one key.
#[derive(Clone, Copy, Debug, Default)]
struct Cell {
    version: Version,
    writer: u64,
    /// Whether another write committed at the same version, in an order that we were not told.
    tied: bool,
}

impl Mix {
    pub fn new(seed: u64, style: Style, keys: usize) -> Self {
        Self {
            space: Subspace::from(("mix", seed)),
            style,
            cells: (0..keys).map(|_| Mutex::default()).collect(),
            frontier: Frontier::default(),
            next_writer: AtomicU64::new(1),
            open: Mutex::default(),
        }
    }

    fn value(&self, key: usize, writer: u64) -> Vec<u8> {
        let mut random = SmallRng::seed_from_u64(seed_of([key as u64, writer]));
        let longest = if self.style == Style::Saves { 268 } else { 100 };
        let mut value = vec![0; random.random_range(8..=longest)];
        value[..8].copy_from_slice(&writer.to_le_bytes());
        random.fill_bytes(&mut value[8..]);
        value
    }

    fn check(&self, at: Version, key: usize, value: &[u8]) -> Result<()> {
        let writer = value.first_chunk().copied().map_or(0, u64::from_le_bytes);
        ensure!(*value == self.value(key, writer), "key {key} has a wrong value at {at:?}");
        let cell = || *self.cells[key].lock();
        let agrees = |cell: Cell| match cell.version <= at {
            true => writer == cell.writer || cell.tied,
            false => writer != cell.writer,
        };
        // A writer that is no longer open may have been acknowledged since the first look.
        let is_right = agrees(cell()) || self.open.lock().contains(&writer) || agrees(cell());
        ensure!(is_right, "key {key} was written by {writer} at {at:?}, despite {:?}", cell());
        Ok(())
    }

    async fn get(&self, transaction: &impl Transaction, at: Version, key: usize) -> Result<()> {
        self.check(at, key, &transaction.get(self.space.pack(&key)).await?.unwrap_or_default())
    }

    async fn read_version(&self, transaction: &impl Transaction) -> Result<Version> {
        self.frontier.floor().check(transaction.read_version().await?)
    }

    async fn read(&self, transaction: &impl Transaction, keys: &[usize]) -> Result<()> {
        let gets = try_join_all(keys.iter().map(|key| transaction.get(self.space.pack(key))));
        let (at, values) = self.frontier.read(transaction, gets).await?;
        let mut values = keys.iter().zip(values);
        values.try_for_each(|(&key, value)| self.check(at, key, &value.unwrap_or_default()))
    }

    async fn scan(&self, transaction: &impl Transaction, keys: Range<usize>) -> Result<()> {
        let range = KeyRange::new(self.space.pack(&keys.start), self.space.pack(&keys.end));
        let (at, rows) = self.frontier.read(transaction, transaction.scan(Scan::of(range))).await?;
        ensure!(rows.len() == keys.len(), "a scan of {keys:?} found {} rows", rows.len());
        keys.zip(rows).try_for_each(|(key, (found, value))| {
            ensure!(self.space.unpack::<usize>(&found)? == key, "a scan skipped key {key}");
            self.check(at, key, &value)
        })
    }

    async fn write(&self, transaction: &impl Transaction, keys: &[usize]) -> Result<()> {
        let writer = self.next_writer.fetch_add(1, Relaxed);
        for &key in keys {
            transaction.set(self.space.pack(&key), self.value(key, writer));
        }
        self.open.lock().insert(writer);
        let outcome = transaction.commit().await;
        if let Ok(version) = outcome {
            for mut cell in keys.iter().map(|&key| self.cells[key].lock()) {
                if version >= cell.version {
                    *cell = Cell { version, writer, tied: version == cell.version };
                }
            }
            self.frontier.advance(version);
        }
        if !outcome.as_ref().is_err_and(|error| error.may_have_committed()) {
            self.open.lock().remove(&writer);
        }
        outcome.map(drop)
    }

    async fn timed_step(
        &self,
        call: &mut Call<'_, impl Store>,
        kind: usize,
        key: usize,
    ) -> Result<()> {
        let (runtime, tried) = (call.runtime(), AtomicBool::new(false));
        let step = async |tx: &_| {
            let before = runtime.now();
            let at = self.read_version(tx).await?;
            if tried.swap(true, Relaxed) && kind == COMMIT {
                self.get(tx, at, key).await?;
            }
            let after = runtime.now();
            match kind {
                GET => self.get(tx, at, key).await?,
                COMMIT => self.write(tx, &[key]).await?,
                _ => return Ok(after - before),
            }
            Ok(runtime.now() - after)
        };
        call.timed = Some(call.run(kind, step).await?);
        Ok(())
    }

    /// Up to `length` keys from `first` on.
    fn span(&self, first: usize, length: usize) -> Range<usize> {
        first..self.cells.len().min(first + length)
    }

    /// Chooses a kind, the keys to read or start from, and the keys to write.
    fn choose(&self, random: &mut SmallRng) -> (usize, Vec<usize>, Vec<usize>) {
        let all = 0..self.cells.len();
        let pick = |random: &mut SmallRng, among: &Range<usize>, count: usize| -> Vec<usize> {
            let picked = index::sample(random, among.len(), count.min(among.len()));
            picked.iter().map(|offset| among.start + offset).collect()
        };
        match self.style {
            Style::NinetyTen if random.random_bool(0.2) => {
                (WRITE, pick(random, &all, 5), pick(random, &all, 5))
            }
            Style::NinetyTen | Style::Reads => (READ, pick(random, &all, 10), Vec::new()),
            Style::Scans => (SCAN, pick(random, &all, 1), Vec::new()),
            Style::Steps => {
                (random.random_range(READ_VERSION..=COMMIT), pick(random, &all, 1), vec![])
            }
            Style::Saves => {
                let near =
                    self.span(random.random_range(0..self.parts()) * KEYS_PER_PART, KEYS_PER_PART);
                (WRITE, pick(random, &near, 1), pick(random, &near, SAVE_WRITES))
            }
        }
    }
}

impl Workload for Mix {
    type Client = SmallRng;

    fn kinds(&self) -> &'static [Kind] {
        &KINDS
    }

    fn space(&self) -> &Subspace {
        &self.space
    }

    fn parts(&self) -> usize {
        self.cells.len().div_ceil(KEYS_PER_PART)
    }

    fn client(&self, random: SmallRng, _: usize) -> SmallRng {
        random
    }

    async fn load(&self, store: &impl Store, part: usize) -> Result<()> {
        let keys: Vec<_> = self.span(part * KEYS_PER_PART, KEYS_PER_PART).collect();
        store.retry_at_least_once(async |tx| self.write(tx, &keys).await).await
    }

    async fn transact(
        &self,
        call: &mut Call<'_, impl Store>,
        random: &RefCell<SmallRng>,
    ) -> Result<()> {
        let (kind, reads, writes) = self.choose(&mut random.borrow_mut());
        match kind {
            READ => call.run(kind, async |tx| self.read(tx, &reads).await).await,
            SCAN => {
                call.run(kind, async |tx| self.scan(tx, self.span(reads[0], SCAN_ROWS)).await).await
            }
            WRITE => {
                let tried = AtomicBool::new(false);
                let update = async |tx: &_| {
                    let evidence = &writes[..tried.swap(true, Relaxed).into()];
                    self.read(tx, &[&reads, evidence].concat()).await?;
                    self.write(tx, &writes).await
                };
                call.run(kind, update).await
            }
            _ => self.timed_step(call, kind, reads[0]).await,
        }
    }

    async fn audit(&self, store: &impl Store, part: usize) -> Result<()> {
        let keys = self.span(part * KEYS_PER_PART, KEYS_PER_PART);
        store.retry(async |tx| self.scan(tx, keys.clone()).await).await
    }
}
