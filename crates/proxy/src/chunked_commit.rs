//! Sending a large transaction's mutations ahead of its commit.
//!
//! Everything ordered after a batch waits while it is synced and applied, which for ten megabytes
//! is a tenth of a second. So such a transaction is cut into *chunks*, which are
//! committed one after another, with no effect yet, and only then does it go to the resolvers. If it
//! passes, its batch *delivers* the chunks. Otherwise they never mean anything.
//!
//! Recovery needs to know nothing of this, since a batch survives only with all before it. But a
//! storage server may need the chunks again, so the sequencer drops a delivery that is more than
//! [`Settings::chunked_versions_max`](ledgerline_host::Settings::chunked_versions_max) after its first chunk,
//! and logs keep that much more.

use std::{rc::Rc, time::Duration};

use futures::channel::oneshot;
use ledgerline_protocol::{
    BatchId,
    messages::{log::StagedChunk, proxy::Refusal},
};
use ledgerline_runtime::probe;

use super::{Proxy, outcome::Unordered, refused, transaction::Transaction};

/// A chunk is this much of a full payload, unless the chunked commit would then be late.
const CHUNK_PERCENT: usize = 25;
/// While the pipeline has headroom, a chunk is as large as can go without [`super::pieces`].
const PROMPT_CHUNK_PERCENT: usize = 40;

impl Proxy {
    /// Sends the chunks, and then commits. Ends once the transaction has been answered.
    pub(super) async fn commit_in_chunks(self: Rc<Self>, mut transaction: Transaction) {
        let limit = Duration::from_micros(self.host.settings.chunked_versions_max());
        let commit_chunks = self.send_chunks(&mut transaction);
        if let Ok(Some(first)) = self.host.runtime.timeout(limit, commit_chunks).await {
            let delivery = Some(StagedChunk::Delivery { first });
            let mut outcome = Err(Unordered::Never);
            let outgoing = self.pack(std::slice::from_ref(&transaction), delivery);
            self.send(outgoing, |_, told| outcome = told).await;
            if !matches!(outcome, Err(Unordered::Never)) {
                probe("proxy: sent a commit's mutations ahead");
                return self.answer(transaction, outcome);
            }
        }
        if self.failed.get() {
            return transaction.answer(&self.host, refused(Refusal::Unavailable));
        }
        probe("proxy: took too long over its chunks, and sent a commit whole");
        self.on_large_payload(limit);
        transaction.forget_chunks();
        self.commit(vec![transaction]).await
    }

    /// Returns the batch with the first chunk, unless the proxy fails or chunks are too slow. Safe to cancel.
    async fn send_chunks(self: &Rc<Self>, transaction: &mut Transaction) -> Option<BatchId> {
        let settings = &self.host.settings;
        // All chunks should be sent in the first half of the time allowed.
        let versions_planned = (settings.chunked_versions_max() / 2).max(1);
        let (mut first, mut elapsed) = (None, 0);
        loop {
            let due =
                (transaction.mutation_bytes() as u64).saturating_mul(elapsed) / versions_planned;
            let has_headroom = self.large_commits.has_headroom.get();
            let percent = if has_headroom { PROMPT_CHUNK_PERCENT } else { CHUNK_PERCENT };
            let sent = self.host.runtime.now();
            let (mutations, is_last) =
                transaction.send_ahead(settings.batch_bytes * percent / 100, due as usize);
            // That saves a trip, and holds up others no longer than a chunk does.
            if is_last && first.is_some() && mutations.packed().len() <= settings.batch_bytes / 2 {
                transaction.take_back(&mutations);
                return first;
            }
            let outgoing = self.pack(&[], Some(StagedChunk::Chunk { first, mutations }));
            let (this, (sender, committed)) = (self.clone(), oneshot::channel());
            self.tasks.spawn(async move { _ = sender.send(this.send(outgoing, |_, _| ()).await) });
            let batch_id = committed.await.ok()??;
            self.on_large_payload(self.host.runtime.now() - sent);
            assert!(first < Some(batch_id), "chunks were committed out of order");
            let before = elapsed;
            elapsed = batch_id.version.since(first.get_or_insert(batch_id).version);
            if is_last {
                return first;
            } else if elapsed - before > versions_planned / 2 {
                // Larger ones would be late too, and leave no time to send the transaction whole.
                return None;
            }
        }
    }
}
