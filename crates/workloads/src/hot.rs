//! A hot range among bystanders. Most transactions increment one of many counters, and seldom
//! meet. A few all want the same counter, or the same page of an index.
//!
//! Every counter, and the page's newest entry, must lie between the increments that have been
//! acknowledged and those that may have committed.

use std::{
    cell::RefCell,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use futures::future::try_join_all;
use ledgerline_layers::{
    Error, Result, Scan, Store, Transaction, ensure, range_of, tuple::Subspace,
};
use rand::{Rng, rngs::SmallRng};
use serde::{Deserialize, Serialize};

use crate::{Call, Kind, Workload, workload::Tally};

const OTHER: usize = 0;
const HOT: usize = 1;
const SHED: usize = 2;
const KINDS: [Kind; 3] =
    [Kind::write("bystander"), Kind::write("hot").unjudged(), Kind::read("hot_shed").unjudged()];

/// When more hot work is offered than one key can take, the application sheds what would wait
/// behind this many. Otherwise the backlog would fill the load generator and stop the bystanders.
const HOT_IN_FLIGHT_MAX: usize = 500;
const PAGE_ROWS: u64 = 20;
const COUNTERS_PER_PART: usize = 200;

/// What the hot transactions do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Style {
    /// Read the counter, and write it back.
    Counter,
    /// Scan the page, append an entry and drop the oldest.
    Page,
    /// Add to the counter atomically.
    Add,
}

pub struct Hot {
    space: Subspace,
    style: Style,
    /// The bits of an `f64`.
    share: AtomicU64,
    /// The first is the hot one.
    counters: Vec<Tally>,
    /// Each hot transaction in flight holds a clone.
    ticket: Arc<()>,
}

impl Hot {
    /// `share` of the transactions are hot, and the rest spread over `counters`.
    pub fn new(seed: u64, style: Style, share: f64, counters: usize) -> Self {
        let counters = (0..=counters).map(|_| Tally::default()).collect();
        Self {
            space: Subspace::from(("hot", seed)),
            style,
            share: share.to_bits().into(),
            counters,
            ticket: Arc::default(),
        }
    }

    /// Changes the share in the middle of a closed loop.
    pub fn set_share(&self, share: f64) {
        self.share.store(share.to_bits(), Relaxed);
    }

    fn share(&self) -> f64 {
        f64::from_bits(self.share.load(Relaxed))
    }

    fn style_of(&self, counter: usize) -> Style {
        if counter == 0 { self.style } else { Style::Counter }
    }

    async fn increment(&self, transaction: &impl Transaction, counter: usize) -> Result<()> {
        let key = self.space.pack(&counter);
        match self.style_of(counter) {
            Style::Add => transaction.add(key, 1),
            Style::Counter => {
                let value = self.read(transaction, counter).await?;
                transaction.set(key, (value + 1).to_le_bytes().into());
            }
            Style::Page => {
                let newest = self.read(transaction, counter).await? + 1;
                transaction.set(self.space.pack(&(counter, newest)), Vec::new());
                transaction.clear(self.space.pack(&(counter, newest.saturating_sub(PAGE_ROWS))));
            }
        }
        self.counters[counter].commit(transaction).await
    }

    /// Must be the transaction's first read, unless nobody is writing any more.
    async fn read(&self, transaction: &impl Transaction, counter: usize) -> Result<u64> {
        let least = self.counters[counter].acknowledged();
        let value = match self.style_of(counter) {
            Style::Page => self.read_page(transaction, counter).await?,
            _ => {
                let value = transaction.get(self.space.pack(&counter)).await?;
                let value = value.map_or(Ok([0; 8]), |value| value[..].try_into());
                u64::from_le_bytes(value.map_err(|_| Error::Inconsistent("bad counter".into()))?)
            }
        };
        self.counters[counter].check(least, value)
    }

    async fn read_page(&self, transaction: &impl Transaction, counter: usize) -> Result<u64> {
        let page = self.space.subspace(&counter);
        let rows = transaction.scan(Scan::of(range_of(&page))).await?;
        let entries = rows.iter().map(|(key, _)| page.unpack(key));
        let entries = entries.collect::<Result<Vec<u64>, _>>()?;
        let newest = entries.last().copied().unwrap_or(0);
        let expected = newest.saturating_sub(PAGE_ROWS) + 1..=newest;
        ensure!(entries.iter().copied().eq(expected), "the page holds {entries:?}");
        Ok(newest)
    }
}

impl Workload for Hot {
    type Client = SmallRng;

    fn kinds(&self) -> &'static [Kind] {
        &KINDS
    }

    fn counted(&self) -> Option<(usize, f64)> {
        Some((OTHER, 1.0 - self.share()))
    }

    fn space(&self) -> &Subspace {
        &self.space
    }

    fn parts(&self) -> usize {
        self.counters.len().div_ceil(COUNTERS_PER_PART)
    }

    fn client(&self, random: SmallRng, _: usize) -> SmallRng {
        random
    }

    /// A counter that is absent is zero.
    async fn load(&self, _: &impl Store, _: usize) -> Result<()> {
        Ok(())
    }

    async fn transact(
        &self,
        call: &mut Call<'_, impl Store>,
        random: &RefCell<SmallRng>,
    ) -> Result<()> {
        if !random.borrow_mut().random_bool(self.share()) {
            let counter = random.borrow_mut().random_range(1..self.counters.len());
            return call.run(OTHER, async |tx| self.increment(tx, counter).await).await;
        }
        if Arc::strong_count(&self.ticket) > HOT_IN_FLIGHT_MAX {
            call.kind = SHED;
            return Ok(());
        }
        let _ticket = self.ticket.clone();
        call.run(HOT, async |tx| self.increment(tx, 0).await).await
    }

    async fn audit(&self, store: &impl Store, part: usize) -> Result<()> {
        let first = part * COUNTERS_PER_PART;
        let counters = first..self.counters.len().min(first + COUNTERS_PER_PART);
        let read = async |tx: &_| try_join_all(counters.clone().map(|n| self.read(tx, n))).await;
        store.retry(read).await.map(drop)
    }
}
