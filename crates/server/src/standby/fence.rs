//! Stopping a primary that has been replaced, or may have been.
//!
//! With a witness, proxies give clients no version above the *limit*, which only rises. It is the standby's progress plus the lag
//! allowed. To raise it further, the primary must first tell the witness that it goes on *alone*, and the witness
//! then refuses a failover. If it has allowed one already, it refuses the primary instead. Versions move on even when
//! nothing commits, so a primary that reaches neither passes its limit, and serves nobody until it does.

use std::{cell::Cell, convert::Infallible, rc::Rc, sync::Arc, time::Duration};

use ledgerline_client::sites::Distant;
use ledgerline_protocol::{
    Address, LogSet, Version,
    messages::standby::{AskWitness, FollowLimit},
    messages::{control::Configure, log::Seal},
    site::{Claim, Site, SiteChange, Testimony, Witness},
};
use ledgerline_rpc::Feed;
use ledgerline_runtime::{Signal, probe, race};

use crate::{cursor::watermark, host::Host};

/// The limit is reviewed this many times within the lag that is allowed.
const REVIEWS: u32 = 32;
const RETRY_AFTER: Duration = Duration::from_millis(20);

/// Runs beside the sequencer.
pub async fn keep(host: Rc<Host>, site: Arc<Site>, logs: LogSet) {
    let Some(peer) = &site.peer else { return };
    let standby = Distant::new(&host.runtime, peer);
    let limit = async {
        match &site.witness {
            Some(witness) => match raise_limits(&host, &site, witness, &standby).await {},
            None => std::future::pending().await,
        }
    };
    let news = Signal::new(None);
    let listen = standby.follow_views(|view| {
        let Some(theirs) = view.cluster_state.site() else { return };
        let heard = SiteChange::Heard { from: peer.id, theirs: theirs.clone().into() };
        if heard.is_due(Some(&site)) == Ok(true) {
            news.set(Some(heard));
        }
    });
    let heard = race(news.wait_for(Clone::clone), async { match listen.await {} });
    match stop(&host, &logs, race(heard, limit).await).await {}
}

/// The controller listens to the other site too. But it may be out of reach from there, and a generation can outlive it.
async fn stop(host: &Host, logs: &LogSet, news: SiteChange) -> Infallible {
    probe("standby: the sequencer heard of a later epoch");
    loop {
        if let Some(controller) = host.controller.get() {
            drop(host.rpc.call(&controller, &Configure::Site(news.clone())));
            host.runtime.sleep(host.timeouts(1.0)).await;
        }
        for (team, members) in logs.teams.iter().enumerate() {
            let seal = Seal { generation: logs.generation, team };
            members.iter().for_each(|log| drop(host.rpc.call(&log.address, &seal)));
        }
        host.runtime.sleep(host.timeouts(1.0)).await;
    }
}

async fn raise_limits(
    host: &Host,
    site: &Site,
    witness: &Witness,
    standby: &Distant,
) -> Infallible {
    let replicated = Cell::new(None);
    let follow = standby.follow_progress(|progress| {
        if let Some(version) = progress.version_for(site) {
            replicated.update(|known| known.max(Some(version)));
            host.raise_limit(site, version.plus(witness.lag_versions_max));
        }
    });
    race(follow, consult(host, site, witness, &replicated)).await
}

async fn consult(
    host: &Host,
    site: &Site,
    &Witness { ref cluster, lag_versions_max }: &Witness,
    replicated: &Cell<Option<Version>>,
) -> Infallible {
    let witness = Distant::new(&host.runtime, cluster);
    let interval = Duration::from_micros(lag_versions_max) / REVIEWS;
    // Whether the witness has last heard that the primary is alone, unless that is in doubt.
    let mut testified = None;
    // The standby must reach this before it counts as close again. It covers earlier generations' limits too.
    let mut alone_through = watermark(host).await.version;
    loop {
        let version = watermark(host).await.version;
        let lag = replicated.get().map_or(u64::MAX, |it| version.since(it));
        let is_close = lag < lag_versions_max / 4;
        let is_running_out = host.limit(site).since(version) < lag_versions_max / 2;
        let news = match testified {
            Some(true) if !is_close => {
                alone_through = version;
                host.raise_limit(site, version.plus(lag_versions_max));
                None
            }
            Some(false) if is_close => None,
            _ if is_close => (replicated.get() >= Some(alone_through)).then_some(false),
            _ => is_running_out.then_some(true),
        };
        if let Some(is_alone) = news {
            let claim = Claim::Primary(Testimony { epoch: site.epoch, version, is_alone });
            let verdict = witness.call(&AskWitness { attachment: site.attachment, claim }).await;
            testified = matches!(verdict, Some(Ok(_))).then_some(is_alone);
            if testified == Some(true) {
                probe("standby: the witness let the primary go on alone");
                tracing::warn!("the standby is behind, so the primary goes on alone");
                continue;
            }
        }
        host.runtime.sleep(interval).await;
    }
}

/// Runs beside each proxy on another node than the sequencer's.
pub async fn follow(host: Rc<Host>, site: Arc<Site>, sequencer: Address) {
    let ask = FollowLimit { attachment: site.attachment, epoch: site.epoch };
    loop {
        let mut limits = host.rpc.stream(&sequencer, &ask);
        while let Ok(limit) = limits.next().await {
            host.raise_limit(&site, limit);
        }
        host.runtime.sleep(RETRY_AFTER).await;
    }
}

pub(super) async fn tell(host: &Host, ask: FollowLimit, feed: &Feed<FollowLimit>) {
    let is_asked = |site: &Arc<Site>| (site.attachment, site.epoch) == (ask.attachment, ask.epoch);
    while let Some(site) = host.site().filter(is_asked)
        && let Some(witness) = &site.witness
        && feed.send(&host.limit(&site)).await.is_ok()
    {
        host.runtime.sleep(Duration::from_micros(witness.lag_versions_max) / REVIEWS).await;
    }
}
