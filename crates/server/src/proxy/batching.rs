//! When the next batch goes.

use std::{convert::Infallible, rc::Rc, time::Duration};

use ledgerline_protocol::messages::sequencer::NextBatch;
use ledgerline_runtime::Pacer;

use super::{Failed, Proxy, queue::Queue};

/// An idle cluster still commits, to keep versions moving and to notice faults. Each batch wakes
/// every node, but with any fewer, storage would take its log for a slow one.
const IDLE_BATCH_INTERVAL: Duration = Duration::from_millis(250);
const IDLE_BATCH_INTERVAL_MIN: Duration = Duration::from_millis(100);
/// While freight is under way, batches go at least this often, which keeps its parcels small.
const PARCEL_INTERVAL_MAX: Duration = Duration::from_millis(3);

impl Proxy {
    pub(super) async fn form_batches(self: &Rc<Self>) -> Result<Infallible, Failed> {
        let keeps_time = self.generation.proxies[0] == self.host.info.process;
        let request = NextBatch { generation: self.id(), proxy: self.host.address().clone() };
        let batch_bytes = self.host.settings.batch_bytes;
        let mut pacer = Pacer::new(&self.host.runtime, self.interval());
        loop {
            let wanted = self.queue.wait_until(|queue| {
                !queue.transactions.is_empty()
                    || queue.shipment.as_ref().is_some_and(|shipment| !shipment.has_begun())
            });
            match self.queue.read(|queue| queue.shipment.is_some()) {
                true => _ = self.host.runtime.timeout(PARCEL_INTERVAL_MAX, wanted).await,
                _ if keeps_time => {
                    _ = self.host.runtime.timeout(self.idle_interval(), wanted).await
                }
                false => wanted.await,
            }
            let is_urgent = |queue: &Queue| queue.is_urgent || queue.bytes >= batch_bytes;
            pacer.wait_unless(self.queue.wait_until(is_urgent)).await;
            self.queue.wait_until(|queue| queue.has_room_in_flight(batch_bytes)).await;

            // Commits that arrive during this call may join: nothing above the mark can have been
            // acknowledged or read before this batch is durable.
            let mark = self.sequencer.call(&request);
            let mark = self.expect(&self.sequencer, "sequencer", 1.0, mark);
            let mark = self.host.timed(&self.host.metrics.stages.sequence, mark).await?;
            let load = self.queue.update(|queue| queue.take_batch(mark, &self.host.settings));
            self.observe_ages(&load.transactions);
            self.tasks.spawn(self.clone().commit_batch(mark, load));
        }
    }

    /// The sequencer complains after a few patiences without a batch.
    fn idle_interval(&self) -> Duration {
        let patience = self.host.orders.read(|orders| orders.failure_timeout);
        patience.clamp(IDLE_BATCH_INTERVAL_MIN, IDLE_BATCH_INTERVAL)
    }
}
