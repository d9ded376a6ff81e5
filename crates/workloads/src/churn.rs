//! Queues under churn: pushes at the tail, competing pops at the head, and polls. Even-numbered
//! queues keep a backlog, and the others are nearly always empty. Both leave a growing trail of
//! cleared keys before the head, which an engine must not walk on every read.
//!
//! Each item must be taken at most once, and be visible from its push until it is taken.
//! `ledgerline bench queue` runs this.

use std::{
    cell::RefCell,
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use bytes::Bytes;
use ledgerline_layers::{Result, Store, Transaction, ensure, queue::Queue, tuple::Subspace};
use ledgerline_protocol::Version;
use parking_lot::Mutex;
use rand::{Rng, rngs::SmallRng};

use crate::{
    Call, Kind, Workload,
    workload::{Frontier, MEMORY_VERSIONS},
};

const PUSH: usize = 0;
const POP: usize = 1;
const HEAD: usize = 2;
const EMPTY: usize = 3;
const KINDS: [Kind; 4] =
    [Kind::write("push"), Kind::write("pop"), Kind::read("head"), Kind::read("empty_poll")];

const PEEK_SHARE: f64 = 0.2;
/// Of the rest. Pops outnumber pushes unless a queue is short of its backlog, which keeps it there.
const PUSH_SHARE: f64 = 0.3;
const PUSH_SHARE_WHEN_SHORT: f64 = 0.6;
/// How many of the oldest items a consumer looks at.
const HEAD_ITEMS: usize = 8;
const ITEM_BYTES: usize = 96;

pub struct Churn {
    space: Subspace,
    backlog: usize,
    lanes: Vec<Lane>,
    frontier: Frontier,
    /// Each attempt to push makes items of its own, so that none is ever pushed twice.
    next_item: AtomicU64,
}

/// One queue, with what it must hold.
struct Lane {
    queue: Queue,
    model: Mutex<Model>,
}

#[derive(Default)]
struct Model {
    /// The items that may be in the queue now.
    items: BTreeMap<u64, Item>,
    /// When each recent one was taken.
    taken: BTreeMap<u64, Version>,
    /// Reads below this may see taken items that have been forgotten.
    horizon: Version,
}

#[derive(Default)]
struct Item {
    /// `None` unless its push was acknowledged.
    pushed: Option<Version>,
    /// Pops of it that are in flight, or whose outcome is unknown.
    claims: u32,
}

impl Churn {
    pub fn new(seed: u64, queues: usize, backlog: usize) -> Self {
        let space = Subspace::from(("churn", seed));
        let lane = |n| Lane { queue: Queue::new(space.subspace(&n)), model: Mutex::default() };
        let lanes = (0..queues).map(lane).collect();
        Self { space, backlog, lanes, frontier: Frontier::default(), next_item: AtomicU64::new(0) }
    }

    fn backlog_of(&self, lane: usize) -> usize {
        if lane.is_multiple_of(2) { self.backlog } else { 0 }
    }

    /// Like the next two, it returns the kind that the transaction turned out to be.
    async fn push(&self, transaction: &impl Transaction, lane: &Lane, count: u64) -> Result<usize> {
        let first = self.next_item.fetch_add(count, Relaxed);
        let ids = first..first + count;
        lane.queue.push(transaction, ids.clone().map(content));
        lane.model.lock().items.extend(ids.clone().map(|id| (id, Item::default())));
        let outcome = transaction.commit().await;
        let mut model = lane.model.lock();
        for id in ids {
            match &outcome {
                Ok(version) => _ = model.items.entry(id).and_modify(|i| i.pushed = Some(*version)),
                Err(error) if error.may_have_committed() => {}
                Err(_) => ensure!(model.items.remove(&id).is_some(), "refused item {id} was taken"),
            }
        }
        self.frontier.advance(outcome?);
        Ok(PUSH)
    }

    async fn pop(&self, transaction: &impl Transaction, lane: &Lane, random: u64) -> Result<usize> {
        let pop = lane.queue.pop_among(transaction, HEAD_ITEMS, random);
        let (at, item) = self.frontier.read(transaction, pop).await?;
        let Some(item) = item else {
            return lane.model.lock().check_head(at, &[], HEAD_ITEMS).map(|()| EMPTY);
        };
        let id = identify(&item)?;
        {
            let mut model = lane.model.lock();
            model.check_visible(at, id)?;
            model.items.entry(id).and_modify(|item| item.claims += 1);
        }
        let outcome = transaction.commit().await;
        match &outcome {
            Ok(version) => lane.model.lock().on_taken(id, *version)?,
            Err(error) if error.may_have_committed() => {}
            Err(_) => _ = lane.model.lock().items.entry(id).and_modify(|item| item.claims -= 1),
        }
        self.frontier.advance(outcome?);
        Ok(POP)
    }

    async fn peek(
        &self,
        transaction: &impl Transaction,
        lane: &Lane,
        limit: usize,
    ) -> Result<usize> {
        let peek = lane.queue.peek(transaction, limit);
        let (at, items) = self.frontier.read(transaction, peek).await?;
        let ids = items.iter().map(identify).collect::<Result<Vec<_>>>()?;
        lane.model.lock().check_head(at, &ids, limit)?;
        Ok(if ids.is_empty() { EMPTY } else { HEAD })
    }
}

fn content(id: u64) -> Vec<u8> {
    id.to_le_bytes().repeat(ITEM_BYTES / 8)
}

fn identify(item: &Bytes) -> Result<u64> {
    let id = item.first_chunk().copied().map_or(0, u64::from_le_bytes);
    ensure!(*item == content(id), "an item has the wrong content: {item:?}");
    Ok(id)
}

impl Model {
    fn on_taken(&mut self, id: u64, version: Version) -> Result<()> {
        ensure!(self.items.remove(&id).is_some(), "item {id} was taken twice");
        self.taken.insert(id, version);
        while let Some(oldest) = self.taken.first_entry()
            && oldest.get().0 + MEMORY_VERSIONS < version.0
        {
            self.horizon = self.horizon.max(oldest.remove());
        }
        Ok(())
    }

    fn check_visible(&self, at: Version, id: u64) -> Result<()> {
        let is_visible = match (self.items.get(&id), self.taken.get(&id)) {
            (Some(item), _) => item.pushed.is_none_or(|pushed| pushed <= at),
            (None, Some(&taken)) => at < taken,
            (None, None) => at < self.horizon,
        };
        ensure!(is_visible, "item {id} should not be in the queue at {at:?}");
        Ok(())
    }

    /// Checks the answer to a read of the first `limit` items.
    fn check_head(&self, at: Version, ids: &[u64], limit: usize) -> Result<()> {
        ids.iter().try_for_each(|&id| self.check_visible(at, id))?;
        let pushed: Vec<_> = ids.iter().filter_map(|id| self.items.get(id)?.pushed).collect();
        ensure!(pushed.is_sorted(), "items {ids:?} are out of order at {at:?}");
        let mut sorted = ids.to_vec();
        sorted.sort_unstable();
        ensure!(sorted.is_sorted_by(|a, b| a < b), "one of {ids:?} is there twice at {at:?}");

        let is_due = |version| match ids.len() == limit {
            true => pushed.last().is_some_and(|&last| version < last),
            false => version <= at,
        };
        // Ids are nearly in the order of their pushes, so a skipped item would be among the first.
        let unclaimed = self.items.iter().filter(|(_, item)| item.claims == 0);
        for (id, item) in unclaimed.take(limit.saturating_mul(2)) {
            let is_missing = item.pushed.is_some_and(is_due) && sorted.binary_search(id).is_err();
            ensure!(!is_missing, "item {id} is missing at {at:?}");
        }
        Ok(())
    }
}

impl Workload for Churn {
    type Client = SmallRng;

    fn kinds(&self) -> &'static [Kind] {
        &KINDS
    }

    fn space(&self) -> &Subspace {
        &self.space
    }

    fn parts(&self) -> usize {
        self.lanes.len()
    }

    fn client(&self, random: SmallRng, _: usize) -> SmallRng {
        random
    }

    async fn load(&self, store: &impl Store, part: usize) -> Result<()> {
        let count = self.backlog_of(part) as u64;
        store
            .retry_at_least_once(async |tx| self.push(tx, &self.lanes[part], count).await)
            .await
            .map(drop)
    }

    async fn transact(
        &self,
        call: &mut Call<'_, impl Store>,
        random: &RefCell<SmallRng>,
    ) -> Result<()> {
        let (number, peek, push, choice): (u32, f64, f64, u64) = random.borrow_mut().random();
        let number = number as usize % self.lanes.len();
        let lane = &self.lanes[number];
        let is_short = lane.model.lock().items.len() < self.backlog_of(number);
        let push_share = if is_short { PUSH_SHARE_WHEN_SHORT } else { PUSH_SHARE };
        call.kind = if peek < PEEK_SHARE {
            call.run(HEAD, async |tx| self.peek(tx, lane, HEAD_ITEMS).await).await?
        } else if push < push_share {
            call.run(PUSH, async |tx| self.push(tx, lane, 1).await).await?
        } else {
            call.run(POP, async |tx| self.pop(tx, lane, choice).await).await?
        };
        Ok(())
    }

    async fn audit(&self, store: &impl Store, part: usize) -> Result<()> {
        // One more than there can be, so that the read reaches the end.
        let limit = self.lanes[part].model.lock().items.len() + 1;
        store.retry(async |tx| self.peek(tx, &self.lanes[part], limit).await).await.map(drop)
    }
}
