//! Handing a run of batches to another log.
//!
//! One batch may have ten megabytes, which take seconds on a narrow network. So a run is a paced reply on a
//! connection of its own, and the log that copies waits for as long as it keeps arriving. The connection is in the
//! background, since a log whose commits mostly met even a short queue would be replaced as slow.

use std::{cell::Cell, pin::pin, rc::Rc, time::Duration};

use ledgerline_host::{memory::Share, pause_if_large};
use ledgerline_protocol::messages::log::{Batch, FetchRun};
use ledgerline_rpc::{Peer, Responder};
use ledgerline_runtime::Runtime;
use tokio::sync::Mutex;

use super::Log;

/// A run ends with the batch that passes this size.
pub const RUN_BYTES: usize = 512 << 10;
/// What a batch counts toward that, beyond its mutations and ids.
const BATCH_OVERHEAD_BYTES: usize = 1024;
/// With this much unsent, or half of the log's share, a source begins no further run. Its teammates are asked, or it is
/// again later. What is unsent is taken from the cache of batches.
const UNSENT_BYTES_MAX: usize = 16 << 20;
/// Both ends give up a run that makes no progress for this long, so that another source or copier gets its turn.
const PATIENCE: Duration = Duration::from_secs(5);
const PROGRESS_BYTES_MIN: u64 = 16 << 10;

pub fn weight(batch: &Batch) -> usize {
    batch.bytes() + size_of_val(&batch.commits[..]) + BATCH_OVERHEAD_BYTES
}

#[derive(Default)]
pub struct UnsentRuns {
    pub bytes: Cell<usize>,
    /// One run is read at a time, since its size is not known before.
    reading: Mutex<()>,
}

impl Log {
    pub(super) async fn hand_over_run(self: Rc<Self>, ask: FetchRun, reply: Responder<FetchRun>) {
        let unsent = &self.unsent_runs;
        let turn = unsent.reading.lock().await;
        let room = UNSENT_BYTES_MAX.min(self.host.settings.memory(Share::LogCache) / 2);
        let run = if unsent.bytes.get() < room { self.read_run(ask).await } else { Vec::new() };
        let bytes = run.iter().map(weight).sum();
        unsent.bytes.update(|unsent| unsent + bytes);
        self.shrink_cache();
        pause_if_large(bytes).await;
        let written = reply.send_large_or_hang_up(&run, PATIENCE);
        drop((turn, run));
        written.await;
        unsent.bytes.update(|unsent| unsent - bytes);
    }

    async fn read_run(&self, FetchRun { generation, team, first, last }: FetchRun) -> Vec<Batch> {
        let (mut batches, mut bytes) = (Vec::new(), 0);
        let Some(replica) = self.replica_for(generation, team) else { return batches };
        let mut number = replica.stripe.number_from(first);
        while number <= last
            && bytes < RUN_BYTES
            && let Some(batch) = replica.batch(number).await
        {
            bytes += weight(&batch);
            batches.push(Batch::clone(&batch));
            number = number.plus(replica.stripe.stride.get());
        }
        batches
    }
}

/// Empty if the source cannot give the run now, and `None` if it does not answer.
pub async fn fetch(runtime: &Runtime, source: &Peer, ask: &FetchRun) -> Option<Vec<Batch>> {
    let mut reply = pin!(source.call_for_paced_reply(ask));
    loop {
        let arrival = source.watch_arrival();
        match runtime.timeout(PATIENCE, &mut reply).await {
            Err(_) if arrival.bytes() >= PROGRESS_BYTES_MIN => {}
            outcome => return outcome.ok()?.ok(),
        }
    }
}
