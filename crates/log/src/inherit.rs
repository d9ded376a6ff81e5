//! Handing over the last generation's tail, from the old logs to the new.
//!
//! The tail is all the batches that were in flight, so it grows with the cluster. Each new log
//! therefore gets its own part, and most often has it already, because logs tend to stay logs.
//!
//! That part can still be hundreds of megabytes, which four logs want at once. So a holder sends a
//! few megabytes at a time and drops other requests, and the new logs ask again.

use std::{collections::VecDeque, rc::Rc, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use ledgerline_protocol::{
    GenerationId,
    messages::log::{Batch, FetchBatch, Inherit, LogError, Marks},
};
use ledgerline_rpc::{Responder, RpcError};
use ledgerline_runtime::{probe, provoke};

use super::{Log, Waiter};

/// Half of the least that a node's connections may hold before it hangs up on one.
const SENDING_BYTES_MAX: usize = 16 << 20;
/// With less than this under way, a batch of any size is sent.
const IDLE_BYTES: usize = 1 << 20;
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(5);

impl Log {
    pub(super) async fn hand_over(self: Rc<Self>, ask: FetchBatch, reply: Responder<FetchBatch>) {
        let Some(replica) = self.replica_with(ask.generation, ask.number) else {
            return reply.send(&None);
        };
        let bytes = replica.bytes_of(ask.number);
        let under_way = self.sending_bytes.get().max(reply.unsent_bytes());
        let is_busy = under_way >= IDLE_BYTES && under_way + bytes > SENDING_BYTES_MAX;
        if is_busy || under_way > 0 && provoke("log: was too busy to hand over a batch") {
            return;
        }
        self.sending_bytes.update(|sending| sending + bytes);
        let written = reply.send_large(&replica.batch(ask.number).await);
        // A caller that does not read must not hold up the others.
        _ = self.host.runtime.timeout(self.host.timeouts(1.0), written).await;
        self.sending_bytes.update(|sending| sending - bytes);
    }

    pub(super) async fn inherit(self: Rc<Self>, request: Inherit, reply: Responder<Inherit>) {
        let Inherit { generation, watermark, .. } = request;
        let batch = match self.own_copy(&request).await {
            None => self.fetch(&request).await,
            own => own.inspect(|_| probe("log: had its part of the tail already")),
        };
        let Some(batch) = batch else { return reply.send(&Err(LogError::Unfetched)) };
        match self.unsealed(generation) {
            Ok(replica) => {
                replica.raise(Marks::at(watermark));
                self.accept(&replica, batch, None, Waiter::Inherit(reply));
            }
            Err(error) => reply.send(&Err(error)),
        }
    }

    /// The wanted batch, if this log had it in the old generation, or got it in an earlier attempt
    /// of this recovery. A generation has only one batch of each number, so any copy is the right one.
    ///
    /// But an earlier attempt's empty batch may be no copy: it may be the [leap](ledgerline_host::history) after
    /// an earlier end.
    async fn own_copy(&self, Inherit { generation, batch: wanted, .. }: &Inherit) -> Option<Batch> {
        let may_have_it = |id: GenerationId| id == wanted.generation || generation.is_retry_of(id);
        let replicas = self.replicas.borrow().clone();
        for ((id, _), replica) in replicas.iter().filter(|((id, _), _)| may_have_it(*id)) {
            if let Some(batch) = replica.batch(wanted.number).await
                && (*id == wanted.generation || batch.bytes() > 0)
            {
                return Some(Batch::clone(&batch));
            }
        }
        None
    }

    /// Gets the batch from its holders, asking one more whenever the last has failed, is busy or is
    /// late.
    async fn fetch(&self, request: &Inherit) -> Option<Batch> {
        let (rpc, runtime) = (&self.host.rpc, &self.host.runtime);
        let mut unasked = VecDeque::from_iter(&request.holders);
        let mut replies = FuturesUnordered::new();
        loop {
            if let Some(holder) = unasked.pop_front().filter(|_| self.is_live(request.generation)) {
                replies.push(rpc.call(holder, &request.batch).map(move |reply| (holder, reply)));
            }
            match runtime.patiently(request.time_limit, replies.next()).await {
                Ok(None) => return None,
                Ok(Some((_, Ok(Some(batch))))) => return Some(batch),
                Ok(Some((holder, Err(RpcError::Lost)))) => {
                    unasked.push_back(holder);
                    runtime.sleep(ASK_AGAIN_AFTER).await;
                }
                Ok(Some(_)) | Err(_) => {}
            }
        }
    }

    /// Whether an attempt to recover may still be chosen, for all that this log knows.
    fn is_live(&self, attempt: GenerationId) -> bool {
        self.unsealed(attempt).is_ok()
            && !self.replicas.borrow().keys().any(|(other, _)| other.is_retry_of(attempt))
    }
}
