//! Learning from the order team what is committed, without a word from the sequencer.
//!
//! A cut is committed once three order logs have synced it and all before it. So any three include two that have
//! every committed cut, and the median of their last cuts is late enough for a read version. That cut may not be
//! committed itself, and is given out only once it is.

use std::{cell::RefCell, convert::Infallible, future::pending, time::Duration};

use futures::future::join_all;
use ledgerline_protocol::{
    BatchId,
    limits::COPIES,
    messages::log::{FollowSynced, GetLastCut},
};
use ledgerline_rpc::Peer;

use super::{Failed, Proxy, read_version::SEQUENCER_TIMEOUTS};

const RETRY_AFTER: Duration = Duration::from_millis(50);

impl Proxy {
    pub(super) async fn follow_order_team(&self) -> Infallible {
        let logs = self.order_team.as_deref().unwrap_or_default();
        let synced = RefCell::new(vec![None; logs.len()]);
        let follow = async |(member, log): (usize, &Peer)| loop {
            let mut marks = log.stream(&FollowSynced { generation: self.id() });
            while let Ok(mark) = marks.next().await {
                synced.borrow_mut()[member] = Some(mark);
                let mut sorted = synced.borrow().clone();
                sorted.sort_unstable();
                if let Some(committed) = sorted[sorted.len() - COPIES] {
                    self.raise_watermark(committed);
                }
            }
            self.host.runtime.sleep(RETRY_AFTER).await;
        };
        let _: Vec<()> = join_all(logs.iter().enumerate().map(follow)).await;
        pending().await
    }

    /// Asks the `logs` now. Ends with a committed batch that covers every commit acknowledged before.
    pub(super) fn ask_order_team(
        &self,
        logs: &[Peer],
    ) -> impl AsyncFnOnce(&Self) -> Result<BatchId, Failed> + use<> {
        let request = GetLastCut { generation: self.id() };
        let (logs, replies) = (logs.to_vec(), logs.iter().map(|log| log.call(&request)).collect());
        async move |this| {
            let mut lasts = this.await_confirmations(&logs, replies).await?;
            lasts.sort_unstable();
            // The logs may not have heard yet that the generation was chosen.
            let median = lasts[COPIES / 2].max(this.opening);
            let committed = async {
                this.watermark.wait_until(|watermark| *watermark >= median).await;
                Ok::<_, Infallible>(median)
            };
            this.expect(&this.sequencer, "sequencer", SEQUENCER_TIMEOUTS, committed).await
        }
    }
}
