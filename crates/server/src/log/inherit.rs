//! Taking over a batch of the last generation's tail.
//!
//! The tail is all the batches that were in flight, so it grows with the cluster. Each new log
//! therefore gets its own part, and most often has it already, because logs tend to stay logs.

use std::rc::Rc;

use futures::{StreamExt, stream::FuturesUnordered};
use ledgerline_protocol::messages::log::{Batch, FetchBatch, Inherit, LogError};
use ledgerline_rpc::Responder;
use ledgerline_runtime::probe;

use super::{Log, Waiter};

impl Log {
    pub(super) async fn inherit(self: Rc<Self>, request: Inherit, reply: Responder<Inherit>) {
        let Inherit { generation, watermark, .. } = request;
        let batch = match self.own_copy(&request.batch).await {
            None => self.fetch(&request).await,
            own => own.inspect(|_| probe("log: had its part of the tail already")),
        };
        let Some(batch) = batch else { return reply.send(&Err(LogError::Unfetched)) };
        self.accept(generation, watermark, batch, Waiter::Inherit(reply));
    }

    /// The wanted batch, if this node's log has it. A generation has only one batch of each number,
    /// so any copy is the right one.
    async fn own_copy(&self, wanted: &FetchBatch) -> Option<Batch> {
        let batch = self.replica(wanted.generation)?.batch(wanted.number).await?;
        Some(Batch::clone(&batch))
    }

    /// Gets the batch from its holders, asking one more whenever the last has failed or is late.
    async fn fetch(&self, request: &Inherit) -> Option<Batch> {
        let (rpc, runtime) = (&self.host.rpc, &self.host.runtime);
        let mut replies = FuturesUnordered::new();
        for holder in &request.holders {
            replies.push(rpc.call(holder, &request.batch));
            let reply = runtime.patiently(request.time_limit, replies.next()).await;
            if let Ok(Some(Ok(Some(batch)))) = reply {
                return Some(batch);
            }
        }
        while let Some(reply) = replies.next().await {
            if let Ok(Some(batch)) = reply {
                return Some(batch);
            }
        }
        None
    }
}
