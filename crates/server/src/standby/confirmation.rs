//! The way of a [confirmation](ledgerline_host::site_fence): from any node of the primary to its sequencer's, and from there to the
//! standby or the witness.

use std::{convert::Infallible, future::pending, rc::Rc, sync::Arc, time::Duration};

use futures::future::join;
use ledgerline_protocol::{
    Generation,
    messages::standby::{ConfirmPrimary, FollowLimit},
    site::Site,
};
use ledgerline_rpc::{Feed, Responder};
use ledgerline_runtime::{Pacer, race};

use super::{
    ANSWER_TIMEOUT, SiteService,
    primary::{Primary, review_interval},
};

/// Rounds overlap, and each costs the standby and the witness a transaction.
const ROUND_INTERVAL: Duration = Duration::from_millis(5);

impl SiteService {
    /// Does this node's part in each generation of a primary.
    pub(super) async fn follow_generations(self: Rc<Self>) {
        loop {
            let next = self.host.wait_for_cluster_state(|it| {
                it.site().filter(|site| site.is_primary())?;
                it.configuration.site.clone().zip(it.generation.clone())
            });
            let (site, generation) = next.await;
            let work = race(self.begin_rounds(&site, &generation), self.lead(&site, &generation));
            race(self.host.superseded(generation.id()), async { match work.await {} }).await;
            self.primary.take();
        }
    }

    async fn lead(&self, site: &Arc<Site>, generation: &Generation) -> Infallible {
        if generation.sequencer != self.host.info.process {
            return pending().await;
        }
        let primary = Rc::new(Primary::new(&self.host, site.clone(), generation.clone()));
        self.primary.replace(Some(primary.clone()));
        join(primary.run(&self.host), self.hold_from_the_start(site)).await.0
    }

    async fn begin_rounds(&self, site: &Arc<Site>, generation: &Generation) -> Infallible {
        if !site.needs_confirmation() {
            return pending().await;
        }
        let (host, ordinal) = (&self.host, generation.id().ordinal);
        let ask = FollowLimit { attachment: site.attachment, epoch: site.epoch, ordinal };
        let mut pacer = Pacer::new(&host.runtime, ROUND_INTERVAL);
        loop {
            // A proxy needs the limit before a commit comes.
            let is_due = async {
                let is_proxy =
                    |it: &Generation| it.proxies.contains(&host.info.process).then_some(());
                host.wait_for_generation(generation.id(), is_proxy).await;
                host.runtime.sleep(review_interval(site)).await;
            };
            race(host.fence.until_wanted(), is_due).await;
            pacer.wait().await;
            let (round, host, site) = (host.fence.begin_round(), host.clone(), site.clone());
            let mut replies = host.rpc.stream(&generation.sequencer.address, &ask);
            self.tasks.spawn(async move {
                if let Ok(Ok(limit)) = host.runtime.timeout(ANSWER_TIMEOUT, replies.next()).await {
                    host.fence.on_confirmed(&site, round, limit);
                }
            });
        }
    }

    pub(super) async fn confirm_as_primary(
        self: Rc<Self>,
        ask: FollowLimit,
        feed: Feed<FollowLimit>,
    ) {
        let Some(primary) = self.primary.borrow().clone() else { return };
        if let Ok(Some(limit)) =
            self.host.runtime.timeout(ANSWER_TIMEOUT, primary.confirm(&ask)).await
        {
            feed.finish(&limit);
        }
    }

    pub(super) async fn confirm_as_standby(
        self: Rc<Self>,
        ask: ConfirmPrimary,
        reply: Responder<ConfirmPrimary>,
    ) {
        // Only a client that knows its site's present record gets a read version.
        let tx = self.database.begin();
        if let Ok(Ok(_)) = self.host.runtime.timeout(ANSWER_TIMEOUT, tx.read_version()).await
            && let Some(view) = self.database.view().get()
            && view.cluster_state.site().is_some_and(|it| it.confirms(ask.attachment, ask.epoch))
        {
            reply.send(&());
        }
    }
}
