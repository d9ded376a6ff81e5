//! When the next batch goes, and how many may be under way.
//!
//! A batch costs every resolver and storage server a message, however little it holds. Nobody waits
//! while batches are few and quick; otherwise the proxy waits a moment, to send fewer and fuller ones.

use std::{convert::Infallible, rc::Rc, time::Duration};

use ledgerline_protocol::messages::{control::Space, sequencer::NextBatch};

use super::{Failed, Proxy, Queue, transaction::Transaction};
use crate::host::Host;

/// An idle cluster still commits, to keep versions moving and to notice faults.
const IDLE_BATCH_INTERVAL: Duration = Duration::from_millis(100);
/// Each takes a block in the logs, so they are fewer when disks are nearly full. Any fewer, and
/// storage would take its log for a slow one.
const IDLE_BATCH_INTERVAL_SPARING: Duration = Duration::from_millis(250);
/// These bound the tail that a recovery must copy: in batches, and in bytes as so many full ones.
const BATCHES_IN_FLIGHT_MAX: usize = 8;
const FULL_BATCHES_IN_FLIGHT: usize = 4;
/// Where batches take longer than this, as on a slow network, those bytes would limit the rate. So
/// they grow with the time, up to a full batch for every place.
const QUICK_BATCH_MAX: Duration = Duration::from_millis(15);
/// A batch's usual time is averaged over about this many.
const SMOOTHING: u32 = 16;
/// A versionstamp's index has 16 bits.
const BATCH_TRANSACTIONS_MAX: usize = 1 << 15;
/// After a batch this large the proxy is busy, and waits a moment to fill the next: a batch costs
/// the cluster as much as a few transactions, however few it holds.
const BUSY_TRANSACTIONS: usize = 4;
const BUSY_LINGER: Duration = Duration::from_millis(1);
/// It waits that long again for every so many proxies, since each batch goes to every resolver.
const PROXIES_FOR_EACH_LINGER: usize = 8;
/// The next in a line commits soon after the one before it. Any batch in between would keep the
/// logs' disks busy just then, and make the round half as long again.
const FOLLOWER_LINGER: Duration = Duration::from_millis(2);
/// Each batch in flight beyond these doubles that wait. Where batches are slow, they then go at even
/// intervals, instead of all at once and then none for as long as one takes.
const BATCHES_IN_FLIGHT_USUAL: usize = 3;
/// Batches that take longer than this are slow. In a large cluster the cause may be their number.
const SLOW_BATCH: Duration = Duration::from_millis(10);
const GATHERING_MAX: Duration = Duration::from_millis(150);

impl Proxy {
    pub(super) async fn form_batches(self: &Rc<Self>) -> Result<Infallible, Failed> {
        let keeps_time = self.generation.proxies[0] == self.host.info.process;
        let request = NextBatch { generation: self.id(), proxy: self.host.address().clone() };
        let batch_bytes = self.host.settings.batch_bytes;
        loop {
            let wanted = self.queue.wait_until(|queue| !queue.transactions.is_empty());
            match keeps_time {
                true => _ = self.host.runtime.timeout(self.idle_interval(), wanted).await,
                false => wanted.await,
            }
            self.queue.wait_until(|queue| queue.has_room_in_flight(batch_bytes)).await;

            // Commits that arrive during this call may join: nothing above the mark can have been
            // acknowledged or read before this batch is durable.
            let mark = self.sequencer.call(&request);
            let mark = self.expect(&self.sequencer, "sequencer", 1.0, mark);
            let mark = self.host.timed(&self.host.metrics.stages.sequence, mark).await?;
            let batch = self.queue.update(|queue| queue.take_batch(batch_bytes));
            self.observe_ages(&batch);
            let (is_empty, busy) = (batch.is_empty(), batch.len() >= BUSY_TRANSACTIONS);
            let is_followed = batch.iter().any(Transaction::is_followed);
            self.tasks.spawn(self.clone().commit_batch(mark, batch));

            if is_followed {
                self.linger(FOLLOWER_LINGER).await;
            } else if busy {
                self.linger(Duration::ZERO).await;
            }
            if !is_empty {
                self.gather().await;
            }
        }
    }

    fn idle_interval(&self) -> Duration {
        self.host.orders.read(|orders| match orders.admission.space {
            Space::Enough => IDLE_BATCH_INTERVAL,
            // The sequencer complains after a few patiences without a batch.
            _ => orders.patience.clamp(IDLE_BATCH_INTERVAL, IDLE_BATCH_INTERVAL_SPARING),
        })
    }

    async fn linger(&self, least: Duration) {
        let Host { runtime, settings, .. } = &*self.host;
        let usual =
            BUSY_LINGER * self.generation.proxies.len().div_ceil(PROXIES_FOR_EACH_LINGER) as u32;
        let doublings =
            |queue: &Queue| queue.batches_in_flight.saturating_sub(BATCHES_IN_FLIGHT_USUAL);
        // Slow batches breed conflicts, whose turns must not then breed more batches.
        let is_due =
            |q: &Queue| q.bytes >= settings.batch_bytes || q.is_urgent && doublings(q) == 0;
        let began = runtime.now();
        while !self.queue.read(is_due) {
            let doubled = self.queue.read(doublings);
            let left = (began + least.max(usual * (1 << doubled))) - runtime.now();
            let sooner = |queue: &Queue| is_due(queue) || doublings(queue) < doubled;
            if left.is_zero() || runtime.timeout(left, self.queue.wait_until(sooner)).await.is_err()
            {
                return;
            }
        }
    }

    /// A light load on many proxies makes a batch of every commit, and each wakes the whole cluster.
    /// If that makes batches slow, they wait until they hold as many commits as there are proxies.
    async fn gather(&self) {
        let proxies = self.generation.proxies.len();
        let slowness = self.queue.read(Queue::slowness);
        let limit = GATHERING_MAX.min(slowness * (proxies / PROXIES_FOR_EACH_LINGER) as u32);
        if !limit.is_zero() {
            let batch_bytes = self.host.settings.batch_bytes;
            let is_due = |queue: &Queue| {
                queue.is_urgent || queue.transactions.len() >= proxies || queue.bytes >= batch_bytes
            };
            _ = self.host.runtime.timeout(limit, self.queue.wait_until(is_due)).await;
        }
    }
}

impl Queue {
    /// By how much the last two batches were both slow.
    pub(super) fn slowness(&self) -> Duration {
        let [before, last] = self.batch_times;
        before.min(last).saturating_sub(SLOW_BATCH)
    }

    fn has_room_in_flight(&self, batch_bytes: usize) -> bool {
        let stretch = self.usual_batch_time.div_duration_f32(QUICK_BATCH_MAX).max(1.0);
        let full_batches = (FULL_BATCHES_IN_FLIGHT as f32 * stretch) as usize;
        let bytes_max = full_batches.min(BATCHES_IN_FLIGHT_MAX) * batch_bytes;
        self.batches_in_flight < BATCHES_IN_FLIGHT_MAX && self.bytes_in_flight < bytes_max
    }

    fn take_batch(&mut self, bytes_max: usize) -> Vec<Transaction> {
        let (mut batch, mut bytes) = (Vec::new(), 0);
        while bytes < bytes_max
            && batch.len() < BATCH_TRANSACTIONS_MAX
            && let Some(transaction) = self.transactions.pop_front()
        {
            bytes += transaction.bytes();
            batch.push(transaction);
        }
        self.bytes -= bytes;
        self.is_urgent = false;
        self.batches_in_flight += 1;
        self.bytes_in_flight += bytes;
        batch
    }

    /// A batch of so many bytes is over, and took this long.
    pub(super) fn land(&mut self, bytes: usize, time: Duration) {
        self.batches_in_flight -= 1;
        self.bytes_in_flight -= bytes;
        self.batch_times = [self.batch_times[1], time];
        // One stall, or one very large commit, must not make room for a longer tail.
        let sample = self.batch_times[0].min(time).min(4 * QUICK_BATCH_MAX);
        self.usual_batch_time = (self.usual_batch_time * (SMOOTHING - 1) + sample) / SMOOTHING;
    }
}
