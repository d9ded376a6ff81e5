//! Attaching a standby, and making it the primary. The rules are in [`ledgerline_protocol::site`].
//!
//! Each step is one change at one site, so a command that is interrupted can be given again.

use std::{sync::Arc, time::Duration};

use ledgerline_protocol::{
    KeyRange, View, holds,
    limits::VERSIONS_PER_SECOND,
    messages::{
        control::{Configure, GetStatus},
        standby::{AskWitness, Progress},
    },
    site::{Claim, Remote, Site, SiteChange, SiteRole, Testimony, Witness},
};
use ledgerline_runtime::{Instant, Runtime, Signal, race};

use super::requests::AdminError;
use crate::{ClusterFile, Database, Options, Scan, Transaction, sites::Distant};

const VIEW_TIMEOUT: Duration = Duration::from_secs(4);
const CHANGE_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a failover tries for a switchover first, and then waits for its end.
const HAND_OVER_TIMEOUT: Duration = Duration::from_millis(1500);
const TAKE_OVER_SILENCE_MAX: Duration = Duration::from_secs(2);
/// A switchover pauses commits for as long as the lag, so it waits for a smaller one than this.
const SWITCHOVER_LAG_MAX: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(50);

type Result<T> = std::result::Result<T, AdminError>;

fn refuse<T>(why: impl Into<String>) -> Result<T> {
    Err(AdminError::Rejected(why.into()))
}

/// One cluster, as an operator reaches it.
pub struct SiteAdmin {
    runtime: Runtime,
    remote: Remote,
    nodes: Distant,
}

pub struct StandbyStatus {
    /// The record of the cluster that was asked.
    pub site: Arc<Site>,
    /// That of whichever site is the standby, if it answers.
    pub progress: Option<Progress>,
}

impl StandbyStatus {
    /// Whether the standby has an exact copy, and follows the primary.
    pub fn is_ready(&self) -> bool {
        self.progress.as_ref().is_some_and(|it| {
            it.version_for(&self.site).is_some() && it.lag.is_some() && it.trouble.is_none()
        })
    }
}

/// What [`SiteAdmin::attach`] would do.
pub struct Attachment {
    own: Option<Arc<Site>>,
    primarys: Option<Arc<Site>>,
}

impl Attachment {
    /// Whether the cluster has rows of the primary's history, which will be replaced.
    pub fn replaces_data(&self) -> bool {
        self.own.as_ref().is_some_and(|site| site.exact_from.is_some())
    }

    pub fn witness(&self) -> Option<&Witness> {
        self.primarys.as_ref()?.witness.as_ref()
    }
}

impl SiteAdmin {
    pub fn new(runtime: &Runtime, remote: Remote) -> Self {
        Self { runtime: runtime.clone(), nodes: Distant::new(runtime, &remote), remote }
    }

    /// Runs `work` beside a signal with the cluster's newest view.
    async fn watching<T>(&self, work: impl AsyncFnOnce(&Signal<Option<View>>) -> T) -> T {
        let newest = Signal::new(None::<View>);
        let follow = self.nodes.follow_views(|view| {
            if newest.read(|it| it.as_ref().map(View::recency) < Some(view.recency())) {
                newest.set(Some(view));
            }
        });
        race(work(&newest), async { match follow.await {} }).await
    }

    /// The cluster's record, as its controller has it if there is one.
    pub async fn site(&self) -> Result<Option<Arc<Site>>> {
        let status = super::status(&self.nodes.rpc().unaffiliated(), &self.file()).await?;
        if status.available {
            return Ok(status.configuration.site);
        }
        let view = super::newest_view(&self.nodes.rpc().unaffiliated(), &self.file()).await?;
        Ok(view.cluster_state.configuration.site.clone())
    }

    fn file(&self) -> ClusterFile {
        ClusterFile { id: self.remote.id, seeds: self.remote.seeds.clone(), requires_tls: false }
    }

    async fn own_record(&self) -> Result<Arc<Site>> {
        self.site().await?.map_or_else(|| refuse("this cluster has no standby, and is none"), Ok)
    }

    fn peer(&self, site: &Site) -> Option<Self> {
        Some(Self::new(&self.runtime, site.peer.clone()?))
    }

    /// Returns the record that follows the change.
    async fn change(&self, change: SiteChange, limit: Duration) -> Result<Arc<Site>> {
        let request = Configure::Site(change.clone());
        let persist = self.watching(async |view| {
            loop {
                let controller = view.wait_for(|it| it.as_ref()?.controller.clone()).await;
                let answer = self.nodes.rpc().call(&controller, &request);
                match self.runtime.timeout(VIEW_TIMEOUT, answer).await {
                    Ok(Ok(verdict)) => break verdict.map_err(AdminError::Rejected)?,
                    Ok(Err(reason @ ledgerline_rpc::RpcError::Refused(_))) => {
                        return Err(AdminError::Unreachable { address: controller, reason });
                    }
                    _ => self.runtime.sleep(POLL).await,
                }
            }
            let is_made = |site: &Arc<Site>| change.is_due(Some(site)) == Ok(false);
            Ok(view.wait_for(|view| site_in(view).filter(is_made)).await)
        });
        self.runtime.timeout(limit, persist).await.unwrap_or(Err(AdminError::NoController))
    }

    pub async fn status(&self) -> Result<StandbyStatus> {
        Ok(self.status_with(self.own_record().await?).await)
    }

    /// Likewise, for a caller that has the cluster's record.
    pub async fn status_with(&self, site: Arc<Site>) -> StandbyStatus {
        let progress = match self.peer(&site) {
            Some(standby) if site.is_primary() => standby.nodes.progress().await,
            _ if site.is_standby() => self.nodes.progress().await,
            _ => None,
        };
        StandbyStatus { site, progress: progress.map(|(first, _)| first) }
    }

    /// Checks that this cluster may become the standby of `primary`: it is empty, or that one has replaced it.
    pub async fn plan_attachment(&self, primary: &Self) -> Result<Attachment> {
        if self.remote.id == primary.remote.id {
            return refuse("a standby needs a cluster file of its own, with another id");
        }
        let (own, primarys) = futures::try_join!(self.site(), primary.site())?;
        match primarys.as_deref() {
            Some(site) if !site.is_primary() => return refuse("the other cluster is no primary"),
            Some(Site { peer: Some(peer), .. }) if peer.id != self.remote.id => {
                return refuse("the primary has another standby: `ledgerline standby detach` it");
            }
            _ => {}
        }
        match (&own, &primarys) {
            (Some(own), Some(theirs)) if own.yields_to(theirs) => {}
            (None, _) if self.is_empty().await? => {}
            _ => {
                return refuse(
                    "this cluster has data of its own. A standby must be empty, or a former site \
                     of that primary",
                );
            }
        }
        Ok(Attachment { own, primarys })
    }

    fn database(&self) -> Database {
        let options = Options { timeout: Some(CHANGE_TIMEOUT), ..Options::system() };
        Database::connect_to_site(self.runtime.clone(), &self.file()).with_options(options)
    }

    async fn is_empty(&self) -> Result<bool> {
        let first = |tx: Transaction| tx.get_range(Scan::from(&KeyRange::USER).limit(1));
        let page = self.database().run(first).await;
        page.map_or_else(|error| refuse(error.to_string()), |page| Ok(page.rows.is_empty()))
    }

    /// Returns once seeding has begun.
    pub async fn attach(
        &self,
        primary: &Self,
        Attachment { own, primarys }: Attachment,
        witness: Option<Witness>,
    ) -> Result<()> {
        let attachment = self.runtime.random();
        if let Some(Witness { cluster, .. }) = &witness {
            if [self.remote.id, primary.remote.id].contains(&cluster.id) {
                return refuse("the witness must be a third cluster");
            }
            let ask = AskWitness { attachment, claim: Claim::Primary(Testimony::default()) };
            if Distant::new(&self.runtime, cluster).call(&ask).await.is_none() {
                return refuse("the witness does not answer");
            }
        }
        if let Some(site) = &primarys {
            self.release_witness(site).await?;
        }
        let (replacing, standby) = (primarys.map(|it| it.attachment), self.remote.clone());
        let pair = SiteChange::Pair { replacing, attachment, standby, witness };
        let of = Site::clone(&*primary.change(pair, CHANGE_TIMEOUT).await?).into();
        let (replacing, primary) = (own.map(|it| it.attachment), primary.remote.clone());
        self.change(SiteChange::Follow { replacing, primary, of }, CHANGE_TIMEOUT).await.map(drop)
    }

    /// Tells the witness that the primary is alone for good, so that it lets no failover through.
    async fn release_witness(&self, site: &Site) -> Result<()> {
        match self.ask_witness(site, Claim::Primary(Testimony::last(site.epoch))).await {
            Some(true) => Ok(()),
            Some(false) => refuse("the witness says that the other site has replaced this primary"),
            None => refuse(
                "the witness does not answer. If it is gone, and the standby has not failed over, \
                 use `ledgerline standby detach --force`",
            ),
        }
    }

    /// Whether the witness consents, if it answers. Where there is none, nobody objects.
    async fn ask_witness(&self, site: &Site, claim: Claim) -> Option<bool> {
        let Some(Witness { cluster, .. }) = &site.witness else { return Some(true) };
        let ask = AskWitness { attachment: site.attachment, claim };
        Some(Distant::new(&self.runtime, cluster).call(&ask).await?.is_ok())
    }

    /// Has this primary forget its standby and its witness. `is_forced` does without the witness's consent.
    pub async fn detach(&self, is_forced: bool) -> Result<()> {
        let site = self.own_record().await?;
        if !site.is_primary() {
            return refuse("this site is not the primary: give the primary's cluster file");
        }
        self.release_witness(&site).await.or_else(|why| is_forced.then_some(()).ok_or(why))?;
        self.change(SiteChange::Detach { attachment: site.attachment }, CHANGE_TIMEOUT).await?;
        let release = async |tx: Transaction| {
            tx.clear(holds::key(holds::STANDBY));
            Ok(())
        };
        self.database().run(release).await.or_else(|error| refuse(error.to_string()))
    }

    /// Gives this site new addresses for the other, or for the witness.
    pub async fn readdress(&self, remote: Remote) -> Result<()> {
        self.change(SiteChange::Readdress(remote), CHANGE_TIMEOUT).await.map(drop)
    }

    /// Makes this standby the primary, and the primary its standby. Nothing is lost.
    pub async fn switch_over(&self) -> Result<Arc<Site>> {
        let site = self.own_record().await?;
        if site.is_primary() {
            return Ok(site);
        }
        let Some(primary) = self.peer(&site).filter(|_| site.is_standby()) else {
            return refuse("this site has stopped, and is no standby: attach it again");
        };
        let began = self.runtime.now();
        while let Some(obstacle) = self.obstacle_to_switchover(&site).await {
            if self.runtime.now() - began > VIEW_TIMEOUT {
                return refuse(format!("nothing was changed, because {obstacle}"));
            }
            self.runtime.sleep(POLL).await;
        }
        let hand_over = SiteChange::HandOver { attachment: site.attachment, epoch: site.epoch };
        primary.change(hand_over, CHANGE_TIMEOUT).await?;
        self.runtime.timeout(CHANGE_TIMEOUT, self.until_primary(&site)).await.or_else(|_| {
            refuse(
                "the primary has handed over, and this site has not taken over yet. It will once \
                 it has the last commits. If either site is lost, use `failover` at the other",
            )
        })
    }

    async fn obstacle_to_switchover(&self, site: &Site) -> Option<String> {
        let (progress, status) =
            futures::join!(self.nodes.progress(), self.nodes.call(&GetStatus { forwarded: false }));
        let (Some((progress, _)), Some(status)) = (progress, status) else {
            return Some("the standby does not answer".into());
        };
        // Attempts from before the seeding's end could not be resolved.
        let settled = site.exact_from.map(|from| from.plus(VERSIONS_PER_SECOND));
        if let Some(trouble) = progress.trouble {
            Some(trouble)
        } else if settled.is_none() || progress.version < settled {
            Some("the standby is still being seeded".into())
        } else if progress.lag.is_none_or(|lag| lag > SWITCHOVER_LAG_MAX) {
            Some(format!("the standby is more than {SWITCHOVER_LAG_MAX:?} behind"))
        } else {
            let what = status.waiting_for.unwrap_or_else(|| "a recovery".into());
            (!status.available).then(|| format!("the standby is waiting for {what}"))
        }
    }

    async fn until_primary(&self, before: &Site) -> Arc<Site> {
        let is_later = |site: &Arc<Site>| site.is_primary() && site.epoch > before.epoch;
        self.watching(async |view| view.wait_for(|it| site_in(it).filter(is_later)).await).await
    }

    /// Makes this site the primary, by a switchover if the other still takes part. `is_forced` does without the
    /// witness's consent.
    pub async fn fail_over(&self, is_forced: bool) -> Result<Arc<Site>> {
        let (reached, followed_at) = (Signal::new(None), Signal::new(self.runtime.now()));
        let watch = self.nodes.follow_progress(|progress| {
            if progress.version > reached.get() {
                reached.set(progress.version);
                followed_at.set(self.runtime.now());
            }
        });
        race(self.replace_primary(is_forced, &followed_at), async { match watch.await {} }).await
    }

    /// This site has had nothing from the primary since `followed_at`.
    async fn replace_primary(
        &self,
        is_forced: bool,
        followed_at: &Signal<Instant>,
    ) -> Result<Arc<Site>> {
        let site = self.own_record().await?;
        if site.is_primary() {
            return Ok(site);
        }
        let &Site { attachment, epoch, .. } = &*site;
        let fail_over = SiteChange::FailOver { attachment, epoch };
        fail_over.is_due(Some(&site)).or_else(refuse)?;
        if site.role == SiteRole::Stopped && !is_forced {
            return refuse(
                "this site has stopped, and lacks all that the other has committed since. To drop \
                 all of that, add --force",
            );
        }
        let began = self.runtime.now();
        if let Some(primary) = self.peer(&site) {
            let hand_over = SiteChange::HandOver { attachment, epoch };
            match primary.change(hand_over, HAND_OVER_TIMEOUT).await {
                Ok(_) => {
                    let taken_over = async { Some(self.until_primary(&site).await) };
                    if let Some(site) = race(taken_over, self.until_stalled()).await {
                        return Ok(site);
                    }
                }
                Err(AdminError::NoController) => {}
                Err(_) if is_forced => {}
                Err(error) => {
                    if primary.site().await?.is_none_or(|theirs| theirs.is_primary()) {
                        return refuse(format!(
                            "the other site runs as a primary, and does not hand over ({error}). \
                             To go on all the same, add --force"
                        ));
                    }
                }
            }
        }
        // A primary goes on until it reaches its limit, which rises for as long as this site follows it.
        if let Some(witness) = &site.witness {
            let limit = Duration::from_micros(witness.lag_versions_max).mul_f32(1.25);
            let still_follows = || followed_at.get() - began > VIEW_TIMEOUT;
            while self.runtime.now() - followed_at.get() < limit {
                match still_follows() {
                    true if is_forced => break,
                    true => {
                        return refuse(
                            "the primary does not answer this command, but the standby still follows it. \
                         Use `switchover`, from a machine that reaches both",
                        );
                    }
                    false => self.runtime.sleep(POLL).await,
                }
            }
        }
        match self.ask_witness(&site, Claim::FailOver { epoch: epoch + 1 }).await {
            Some(true) => {}
            _ if is_forced => {}
            Some(false) => {
                return refuse(
                    "the witness says that the primary has gone on alone, so this site may lack \
                     any number of commits. If the primary has stopped for good, add --force",
                );
            }
            None => {
                return refuse(
                    "the witness does not answer. If the primary has stopped for good, add --force",
                );
            }
        }
        self.change(fail_over, CHANGE_TIMEOUT).await
    }

    /// Ends once this standby has had nothing from the other site for a while.
    async fn until_stalled<T>(&self) -> Option<T> {
        let mut before = None;
        loop {
            let version = self.nodes.progress().await.and_then(|(it, _)| it.version);
            if before.replace(version).is_some_and(|before| version <= before) {
                return None;
            }
            self.runtime.sleep(TAKE_OVER_SILENCE_MAX).await;
        }
    }
}

fn site_in(view: &Option<View>) -> Option<Arc<Site>> {
    view.as_ref()?.cluster_state.configuration.site.clone()
}
