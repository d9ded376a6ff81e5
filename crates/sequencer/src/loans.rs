//! Lending the proxies the half of the [room](ledgerline_host::payload_room) that is not divided among them.

use std::{rc::Rc, time::Duration};

use ledgerline_host::payload_room::{PARTS, PayloadRoom, RECALL_INTERVAL};
use ledgerline_protocol::{Process, messages::sequencer::BorrowRoom};
use ledgerline_rpc::Feed;
use ledgerline_runtime::{Signal, provoke, race};
use tokio::sync::Semaphore;

use super::Sequencer;

/// Twice as long as a transaction lives. The end of a loan may be lost with its connection.
const LOAN_TIME_MAX: Duration = Duration::from_secs(10);

pub(super) struct Loans {
    /// Its line is bounded by the payloads that the proxies may have under way.
    parts: Semaphore,
    /// How many payloads in that line want the loans recalled.
    recallers: Signal<usize>,
}

impl Default for Loans {
    fn default() -> Self {
        Self { parts: Semaphore::new(PARTS as usize), recallers: Signal::default() }
    }
}

impl Sequencer {
    pub fn on_borrow_room(self: &Rc<Self>, proxy: Process, bytes: usize, feed: Feed<BorrowRoom>) {
        if bytes == 0 {
            return self.tasks.spawn(self.clone().recall_loans(feed));
        }
        let parts = match provoke("sequencer: lent all its room to one payload") {
            true => PARTS,
            false => PayloadRoom::known_to(&self.host).parts_for(bytes),
        };
        let this = self.clone();
        self.tasks.spawn(async move {
            let turn = feed.while_open(this.loans.parts.acquire_many(parts));
            let Ok(_lent) = turn.await else { return };
            let used = async {
                while feed.send(&()).await.is_ok() {
                    this.host.runtime.sleep(RECALL_INTERVAL).await;
                    this.loans.recallers.wait_until(|count| *count > 0).await;
                }
            };
            let used = race(this.host.dismissed_or_superseded(&proxy, this.generation()), used);
            _ = this.host.runtime.timeout(LOAN_TIME_MAX, feed.while_open(used)).await;
        });
    }

    async fn recall_loans(self: Rc<Self>, feed: Feed<BorrowRoom>) {
        // It is granted too, since a chunk may be empty.
        _ = feed.send(&()).await;
        self.loans.recallers.update(|count| *count += 1);
        _ = self.host.runtime.timeout(LOAN_TIME_MAX, feed.closed()).await;
        self.loans.recallers.update(|count| *count -= 1);
    }
}
