//! Devices that sync a page at a time, now and then, while the store's tombstones are purged.

use std::{cell::RefCell, time::Duration};

use ledgerline_client::Database;
use ledgerline_layers::{
    Error,
    records::{LastSync, RecordStore},
};

use super::{
    Dice, Turmoil,
    accounts::{Account, Model, stored_in},
    commit, rows, under_faults,
};

const DEVICES: usize = 12;
const PAGE: usize = 3;

#[derive(Default)]
struct Device {
    copy: Model,
    last: Option<LastSync>,
    fresh_starts: u32,
}

impl Device {
    /// Whenever it has caught up, it must have what the store has at that version.
    async fn sync_a_page(&mut self, db: &Database, store: &RecordStore<Account>) -> bool {
        let last = self.last;
        let sync = commit(db, async |tx| match store.changed_records(tx, last, PAGE).await {
            Err(Error::SyncAfresh) => Ok(None),
            news => Ok(Some((news?, stored_in(store, tx).await?))),
        });
        let Some(((slots, reached), stored)) = sync.await else {
            *self = Self { fresh_starts: self.fresh_starts + 1, ..Self::default() };
            return false;
        };
        let has_caught_up = slots.len() < PAGE;
        for slot in slots {
            self.copy.remove(&slot.id);
            self.copy.extend(slot.record.map(|account| (slot.id, account)));
        }
        self.last = Some(reached);
        assert!(!has_caught_up || self.copy == stored, "a device's copy differs");
        has_caught_up
    }
}

pub async fn copies_stay_exact_beside_purges(db: &Database, turmoil: &impl Turmoil) {
    let (rng, store) = (Dice(db), &RecordStore::<Account>::new("purges".into()));
    let purge = async || store.purge_deleted(db, Duration::ZERO, Duration::ZERO).await.unwrap();
    let idle = RefCell::new(Vec::from_iter((0..DEVICES).map(|_| Device::default())));
    let step = async || {
        let id = rng.u64() % 12;
        let account = Account { name: id as u32, expires: rng.below(100) as u8 };
        match rng.below(30) {
            0 => _ = purge().await,
            1..5 => commit(db, async |tx| store.delete(tx, id).await).await,
            5..10 => commit(db, async |tx| store.save(tx, id, &account).await).await,
            _ => {
                let index = rng.below(idle.borrow().len());
                let mut device = idle.borrow_mut().swap_remove(index);
                device.sync_a_page(db, store).await;
                idle.borrow_mut().push(device);
            }
        }
    };
    under_faults(db, turmoil, 100, step).await;
    for mut device in idle.take() {
        let before = device.fresh_starts;
        while !device.sync_a_page(db, store).await {
            assert!(device.fresh_starts <= before + 1, "a device never gets through");
        }
    }

    commit(db, async |tx| store.save_all(tx, (0..12).map(|id| (id, None))).await).await;
    purge().await;
    assert!(commit(db, async |tx| store.audit(tx).await).await.is_empty());
    assert!(rows(db, "purges").await.len() < 12, "only counters and marks are left");
}
