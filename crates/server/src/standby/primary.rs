//! What the node of a primary's sequencer does about the other site: it listens for a successor, and with a witness
//! it gives the confirmations and the limit of the [fence](ledgerline_host::site_fence).
//!
//! A failover takes the witness's consent, and then a change of the standby's record. So either of them can confirm
//! that none has happened. The limit is the standby's progress plus the lag allowed. To raise it further, the primary
//! must first tell the witness that it goes on *alone*. The witness then refuses a failover, so nobody need be asked.
//! If it has allowed one already, it refuses the primary instead.

use std::{cell::Cell, convert::Infallible, future::pending, sync::Arc, time::Duration};

use ledgerline_client::sites::Distant;
use ledgerline_host::Host;
use ledgerline_protocol::{
    Generation, LogSet, Version,
    messages::standby::{AskWitness, ConfirmPrimary, FollowLimit},
    messages::{control::Configure, log::Seal, sequencer::GetWatermark},
    site::{Claim, Site, SiteChange, Testimony},
};
use ledgerline_runtime::{Signal, probe, race};

/// The limit is reviewed this many times within the lag that is allowed.
const REVIEWS: u32 = 32;

/// Lasts for one generation.
pub(super) struct Primary {
    site: Arc<Site>,
    generation: Generation,
    standby: Option<Distant>,
    witness: Option<Distant>,
    /// The standby's progress.
    replicated: Cell<Option<Version>>,
    /// Whether the witness has last heard that the primary is alone, unless that is in doubt.
    testified: Cell<Option<bool>>,
    /// The witness has let this primary go on alone, and so would have refused every failover since.
    is_irreplaceable: Cell<bool>,
    /// The limit, less the lag allowed.
    covered: Cell<Version>,
}

pub(super) fn review_interval(site: &Site) -> Duration {
    Duration::from_micros(lag_versions_max(site)) / REVIEWS
}

fn lag_versions_max(site: &Site) -> u64 {
    site.witness.as_ref().map_or(0, |witness| witness.lag_versions_max)
}

impl Primary {
    pub fn new(host: &Host, site: Arc<Site>, generation: Generation) -> Self {
        let standby = site.peer.as_ref().map(|peer| Distant::new(&host.runtime, peer));
        let witness = site.witness.as_ref().map(|it| Distant::new(&host.runtime, &it.cluster));
        let (replicated, testified, is_irreplaceable, covered) = Default::default();
        Self {
            site,
            generation,
            standby,
            witness,
            replicated,
            testified,
            is_irreplaceable,
            covered,
        }
    }

    pub async fn run(&self, host: &Host) -> Infallible {
        let limit = async {
            if self.witness.is_none() {
                return pending().await;
            }
            let witness = race(self.consult_witness(host), self.check_testimony(host));
            match race(self.follow_standby(host), witness).await {}
        };
        stop(host, &self.generation.logs, race(self.hear_of_successor(), limit).await).await
    }

    /// The limit, once it is sure that this site had not been replaced when it was asked. It may never end.
    pub async fn confirm(&self, ask: &FollowLimit) -> Option<Version> {
        let &Site { attachment, epoch, .. } = &*self.site;
        let is_asked = (ask.attachment, ask.epoch) == (attachment, epoch);
        (is_asked && ask.ordinal <= self.generation.id().ordinal).then_some(())?;
        let by_witness = async {
            if !self.inquire().await.is_some_and(|known| known.confirms(epoch)) {
                pending().await
            }
        };
        let by_standby = async {
            if self.ask_standby(ConfirmPrimary { attachment, epoch }).await.is_none() {
                pending().await
            }
        };
        if self.testified.get() != Some(true) {
            race(by_witness, by_standby).await;
        }
        Some(self.covered.get().plus(lag_versions_max(&self.site)))
    }

    async fn ask_standby(&self, ask: ConfirmPrimary) -> Option<()> {
        self.standby.as_ref()?.call(&ask).await
    }

    async fn ask_witness(&self, claim: Claim) -> Option<Result<Testimony, Testimony>> {
        self.witness.as_ref()?.call(&AskWitness { attachment: self.site.attachment, claim }).await
    }

    /// Says whether the witness has taken it. One that has no record may have forgotten a failover, so this primary
    /// must know otherwise that there was none: by the standby's word, or since it has been alone all along.
    async fn testify(&self, testimony: Testimony) -> bool {
        let &Site { attachment, epoch, .. } = &*self.site;
        let was_alone = self.is_irreplaceable.get() && testimony.is_alone;
        self.is_irreplaceable.set(was_alone);
        let mut verdict = self.ask_witness(Claim::Primary(testimony)).await;
        if verdict == Some(Err(Testimony::default()))
            && (was_alone || self.ask_standby(ConfirmPrimary { attachment, epoch }).await.is_some())
        {
            verdict = self.ask_witness(Claim::Vouched(testimony)).await;
        }
        let Some(verdict) = verdict else { return false };
        self.is_irreplaceable.set(verdict.is_ok() && testimony.is_alone);
        verdict.is_ok()
    }

    async fn inquire(&self) -> Option<Testimony> {
        self.ask_witness(Claim::INQUIRY).await.map(|(Ok(known) | Err(known))| known)
    }

    async fn hear_of_successor(&self) -> SiteChange {
        let (Some(standby), Some(peer)) = (&self.standby, &self.site.peer) else {
            return pending().await;
        };
        let news = Signal::new(None);
        let listen = standby.follow_views(|view| {
            let Some(theirs) = view.cluster_state.site() else { return };
            let heard = SiteChange::Heard { from: peer.id, theirs: theirs.clone().into() };
            if heard.is_due(Some(&self.site)) == Ok(true) {
                news.set(Some(heard));
            }
        });
        race(news.wait_for(Clone::clone), async { match listen.await {} }).await
    }

    async fn follow_standby(&self, host: &Host) -> Infallible {
        let Some(standby) = &self.standby else { return pending().await };
        let follow = standby.follow_progress(|progress| {
            if let Some(version) = host.cluster_state().and_then(|it| progress.shared_with(&it)) {
                self.replicated.update(|known| known.max(Some(version)));
                self.covered.update(|known| known.max(version));
            }
        });
        follow.await
    }

    /// This generation's own. So the witness takes nothing that is said here for later than a successor's word.
    async fn watermark(&self, host: &Host) -> Version {
        let request = GetWatermark { generation: self.generation.id() };
        loop {
            match host.rpc.call(&self.generation.sequencer.address, &request).await {
                Ok(watermark) => return watermark.version,
                Err(_) => host.runtime.sleep(review_interval(&self.site)).await,
            }
        }
    }

    async fn consult_witness(&self, host: &Host) -> Infallible {
        let (site, lag_max) = (&self.site, lag_versions_max(&self.site));
        let known = host.fence.limit(site).unwrap_or_default().minus(lag_max);
        self.covered.update(|covered| covered.max(known));
        // The standby must reach this before it counts as close again. It covers earlier generations' limits too.
        let mut alone_through = self.watermark(host).await;
        let mut testified_at = alone_through;
        loop {
            let (version, replicated) = (self.watermark(host).await, self.replicated.get());
            let is_close = replicated.is_some_and(|it| version.since(it) < lag_max / 4);
            let news = match self.testified.get() {
                Some(true) if !is_close => {
                    alone_through = version;
                    self.covered.update(|known| known.max(version));
                    None
                }
                // It is said again and again, since a clone of this site may have said otherwise.
                Some(false) if is_close && version.since(testified_at) < lag_max => None,
                _ if is_close => (replicated >= Some(alone_through)).then_some(false),
                _ => (version.since(self.covered.get()) > lag_max / 2).then_some(true),
            };
            if let Some(is_alone) = news {
                self.testified.set(None);
                if self.testify(Testimony { epoch: site.epoch, version, is_alone }).await {
                    self.testified.set(Some(is_alone));
                    testified_at = version;
                    if is_alone {
                        probe("standby: the witness let the primary go on alone");
                        tracing::warn!("the standby is behind, so the primary goes on alone");
                        continue;
                    }
                }
            }
            host.runtime.sleep(review_interval(site)).await;
        }
    }

    /// An operator who forces a failover vouches that this site has stopped, and may be wrong. And a witness that has
    /// lost its record must be told again, while this generation can still vouch for itself.
    async fn check_testimony(&self, host: &Host) -> Infallible {
        let is_void = |known: Testimony| !known.confirms(self.site.epoch);
        loop {
            host.runtime.sleep(review_interval(&self.site)).await;
            if self.testified.get() == Some(true) && self.inquire().await.is_some_and(is_void) {
                self.testified.set(None);
            }
        }
    }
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
            let seal = Seal { generation: logs.generation, team, decisions: Vec::new() };
            members.iter().for_each(|log| drop(host.rpc.call(&log.address, &seal)));
        }
        host.runtime.sleep(host.timeouts(1.0)).await;
    }
}
