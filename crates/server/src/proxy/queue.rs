//! The commits that wait for a batch, and the account of the batches in flight.

use std::{collections::VecDeque, time::Duration};

use ledgerline_protocol::{
    Mark,
    limits::TRANSACTION_BYTES_MAX,
    messages::{log::Freight, proxy::Priority},
};

use super::{freight::Shipment, transaction::Transaction};
use crate::Settings;

/// These bound the tail that a recovery must copy: in batches, and in bytes as so many full ones.
const BATCHES_IN_FLIGHT_MAX: usize = 32;
const FULL_BATCHES_IN_FLIGHT_MAX: usize = 8;
/// A versionstamp's index has 16 bits.
const BATCH_TRANSACTIONS_MAX: usize = 1 << 15;
/// Beside more freight than this, the largest transaction would not fit into one message.
const SHARED_FREIGHT_BYTES_MAX: usize = TRANSACTION_BYTES_MAX;
/// Batches that take longer than this are slow. In a large cluster the cause may be their number.
const SLOW_BATCH: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Queue {
    pub transactions: VecDeque<Transaction>,
    pub bytes: usize,
    /// One of them holds a turn at a hot range.
    pub is_urgent: bool,
    pub shipment: Option<Shipment>,
    pub batches_in_flight: usize,
    bytes_in_flight: usize,
    /// How long the last two batches took.
    batch_times: [Duration; 2],
}

/// What goes into one batch.
pub(super) struct Load {
    pub transactions: Vec<Transaction>,
    pub parcel: Option<Freight>,
}

impl Load {
    pub fn bytes(&self) -> usize {
        let parcel = self.parcel.as_ref().map_or(0, Freight::bytes);
        parcel + self.transactions.iter().map(Transaction::bytes).sum::<usize>()
    }
}

impl Queue {
    pub fn push(&mut self, transaction: Transaction, priority: Priority) {
        self.bytes += transaction.bytes();
        self.is_urgent |= transaction.holds_turn;
        match priority == Priority::System || transaction.holds_turn {
            true => self.transactions.push_front(transaction),
            false => self.transactions.push_back(transaction),
        }
    }

    /// By how much the last two batches were both slow.
    pub fn slowness(&self) -> Duration {
        let [before, last] = self.batch_times;
        before.min(last).saturating_sub(SLOW_BATCH)
    }

    pub fn has_room_in_flight(&self, batch_bytes: usize) -> bool {
        let bytes_max = FULL_BATCHES_IN_FLIGHT_MAX * batch_bytes;
        self.batches_in_flight < BATCHES_IN_FLIGHT_MAX && self.bytes_in_flight < bytes_max
    }

    pub fn take_batch(&mut self, mark: Mark, settings: &Settings) -> Load {
        let parcel = self.shipment.as_mut().and_then(|it| it.next_parcel(mark, settings));
        let shipped = self.shipment.take_if(|_| parcel.is_none());
        let transactions = Vec::from_iter(shipped.map(|it| it.finish(mark, settings)));
        let mut load = Load { transactions, parcel };
        let (has_room, mut bytes) = (load.bytes() <= SHARED_FREIGHT_BYTES_MAX, 0);
        while has_room
            && bytes < settings.batch_bytes
            && load.transactions.len() < BATCH_TRANSACTIONS_MAX
            && let Some(transaction) = self.transactions.pop_front()
        {
            bytes += transaction.bytes();
            load.transactions.push(transaction);
        }
        self.bytes -= bytes;
        self.is_urgent = false;
        self.batches_in_flight += 1;
        self.bytes_in_flight += load.bytes();
        load
    }

    pub fn take_all(&mut self) -> Vec<Transaction> {
        let shipped = self.shipment.take().map(|shipment| shipment.transaction);
        self.transactions.drain(..).chain(shipped).collect()
    }

    /// A batch of so many bytes is over, and took this long.
    pub fn on_batch_over(&mut self, bytes: usize, time: Duration) {
        self.batches_in_flight -= 1;
        self.bytes_in_flight -= bytes;
        self.batch_times = [self.batch_times[1], time];
    }
}
