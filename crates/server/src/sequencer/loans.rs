//! Lending the proxies the half of the [room](crate::payload_room) that is not divided among them.

use std::{rc::Rc, time::Duration};

use ledgerline_protocol::messages::sequencer::BorrowRoom;
use ledgerline_rpc::Feed;
use ledgerline_runtime::provoke;
use tokio::sync::Semaphore;

use super::Sequencer;
use crate::payload_room::{PARTS, PayloadRoom};

/// Twice as long as a transaction lives. The end of a loan may be lost with its connection.
const LOAN_TIME_MAX: Duration = Duration::from_secs(10);

/// Its line is bounded by the payloads that the proxies may have under way.
pub(super) struct Loans(Semaphore);

impl Default for Loans {
    fn default() -> Self {
        Self(Semaphore::new(PARTS as usize))
    }
}

impl Sequencer {
    pub fn on_borrow_room(self: &Rc<Self>, bytes: usize, feed: Feed<BorrowRoom>) {
        let parts = match provoke("sequencer: lent all its room to one payload") {
            true => PARTS,
            false => PayloadRoom::known_to(&self.host).parts_for(bytes),
        };
        let this = self.clone();
        self.tasks.spawn(async move {
            let turn = feed.while_open(this.loans.0.acquire_many(parts));
            let Ok(_lent) = turn.await else { return };
            let used = async {
                _ = feed.send(&()).await;
                feed.closed().await;
            };
            _ = this.host.runtime.timeout(LOAN_TIME_MAX, used).await;
        });
    }
}
