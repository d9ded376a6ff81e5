//! Random calls of the layers, which overlap within and between transactions. Some fail, and some
//! are dropped halfway. Whatever commits must pass the audit, and pop no item twice.

use std::{cell::RefCell, collections::BTreeSet};

use bytes::Bytes;
use futures::future::{join_all, poll_immediate};
use ledgerline_layers::{Result, Store, Transaction, queue::Queue, records::RecordStore};
use ledgerline_runtime::yield_now;

use ledgerline_sim::world::SimRng;

use super::cases::{Text, Texts, queue_with};

const IDS: u64 = 6;
const ITEMS: u8 = 30;

struct Jumble<'a, S> {
    old: Texts<'a, S>,
    new: Texts<'a, S, 2>,
    queue: Queue,
    rng: SimRng,
    taken: RefCell<Vec<Bytes>>,
}

pub async fn play<S: Store>(store: &S, begins: &[fn(&S) -> S::Transaction], seed: u64) {
    let old = Texts::with(store, &[]).await;
    let rng = SimRng::new(seed);
    for id in 0..IDS - 2 {
        old.save_without_list(id, &text(&rng)).await;
    }
    let queue = queue_with(store, &[&Vec::from_iter(0..ITEMS)]).await;
    let jumble = Jumble { new: old.next_release(), old, queue, rng, taken: RefCell::default() };
    // With odd seeds both releases write, so the audit must wait until one has saved every record.
    let is_mixed = seed % 2 == 1;
    for _ in 0..6 {
        let transactions = (0..3).map(|_| jumble.rng.pick(begins)(store));
        join_all(transactions.map(|tx| jumble.transact(tx, is_mixed))).await;
        if !is_mixed {
            jumble.old.audit().await.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        }
    }
    for id in 0..IDS {
        jumble.new.save(id, "Last").await;
    }
    jumble.new.audit().await.unwrap_or_else(|error| panic!("seed {seed}: {error}"));

    let mut items = jumble.taken.take();
    while let Some(item) = store.transact(async |tx| jumble.queue.pop(tx).await).await.unwrap() {
        items.push(item);
    }
    let distinct = BTreeSet::from_iter(&items).len();
    assert_eq!((items.len(), distinct), (ITEMS.into(), ITEMS.into()), "seed {seed}");
}

fn text(rng: &SimRng) -> String {
    let words = Vec::from_iter((0..rng.below(4)).map(|_| rng.pick(&["a", "B", "c", "D"])));
    words.join(" ") + &" ".repeat(rng.pick(&[0, 0, 9_990, 25_000]))
}

impl<S: Store> Jumble<'_, S> {
    async fn transact(&self, tx: S::Transaction, is_mixed: bool) {
        let Self { rng, .. } = self;
        for _ in 0..2 {
            let calls = (0..1 + rng.below(5)).map(async |_| {
                if rng.chance(0.5) {
                    _ = tx.get(b"delay".into()).await;
                }
                let mut call = Box::pin(async {
                    match is_mixed && rng.chance(0.5) {
                        true => self.call(&tx, &self.new.1).await,
                        false => self.call(&tx, &self.old.1).await,
                    }
                });
                if rng.chance(0.85) {
                    return call.await.ok().flatten();
                }
                for _ in 0..rng.below(6) {
                    if let Some(result) = poll_immediate(&mut call).await {
                        return result.ok().flatten();
                    }
                    yield_now().await;
                }
                None
            });
            let taken = join_all(calls).await;
            let Err(error) = tx.commit().await else {
                return self.taken.borrow_mut().extend(taken.into_iter().flatten());
            };
            if tx.on_error(error).await.is_err() {
                return;
            }
        }
    }

    /// Returns the item that it has popped, if any.
    async fn call<const RELEASE: u8>(
        &self,
        tx: &impl Transaction,
        records: &RecordStore<Text<RELEASE>>,
    ) -> Result<Option<Bytes>> {
        let (rng, new) = (&self.rng, Text(text(&self.rng)));
        let id = || rng.u64() % IDS;
        match rng.below(40) {
            0 => records.destroy(tx),
            1..12 => records.save(tx, id(), &new).await?,
            12..18 => records.delete(tx, id()).await?,
            18..24 => records.save_all(tx, [(id(), Some(&new)), (id(), None)]).await?,
            24..31 => _ = records.reindex(tx, None, rng.pick(&[2, 8, 100])).await?,
            _ => return self.queue.pop_among(tx, rng.pick(&[1, 3]), rng.u64()).await,
        }
        Ok(None)
    }
}
