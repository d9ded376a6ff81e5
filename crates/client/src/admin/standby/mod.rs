//! Attaching a standby, and [making it the primary](promotion). The rules are in [`ledgerline_protocol::site`].
//!
//! Each step is one change at one site, so a command that is interrupted can be given again.

mod promotion;
mod unsuspended;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use ledgerline_protocol::{
    KeyRange, Version, View, holds,
    limits::VERSIONS_PER_SECOND,
    messages::{
        control::Configure,
        standby::{AskWitness, Progress},
    },
    site::{Claim, LEAP_MIN, Remote, Site, SiteChange, SiteRole, Testimony, Witness},
    tenants::STAMP_KEY,
};
use ledgerline_runtime::{Runtime, Signal, race};

use super::requests::AdminError;
use crate::{ClusterFile, Database, Options, Scan, Transaction, sites::Distant};

const VIEW_TIMEOUT: Duration = Duration::from_secs(4);
/// A status waits no longer for the witness.
const INQUIRY_TIMEOUT: Duration = Duration::from_secs(1);
const CHANGE_TIMEOUT: Duration = Duration::from_secs(20);
/// A read version of a new cluster's must be too old at its primary, whose versions lead by this much.
const LEAD_VERSIONS: u64 = 10 * VERSIONS_PER_SECOND;
/// A stopped site goes on using versions until it follows, which an interrupted command can put off for any time.
const LEAD_OVER_STOPPED: u64 = LEAP_MIN / 4;
const HAS_DATA: &str =
    "this cluster has data of its own. A standby must be empty, or a former site of that primary";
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
    /// The standby follows, but an unfinished `attach` or `detach` has told the witness to allow it no failover.
    pub is_given_up: bool,
}

impl StandbyStatus {
    /// Whether the standby has an exact copy, follows the primary, and could replace it.
    pub fn is_ready(&self) -> bool {
        !self.is_given_up
            && self.progress.as_ref().is_some_and(|it| {
                it.version_for(&self.site).is_some() && it.lag.is_some() && it.trouble.is_none()
            })
    }

    /// Whether this site has handed over, and has had no batch from the other since.
    pub fn awaits_takeover(&self) -> bool {
        self.site.role == SiteRole::HandedOver
            && self.progress.as_ref().is_some_and(|it| it.version == Some(self.site.began))
    }

    /// Whether this site is a standby that can commit nothing, since it gets no batches.
    pub fn is_stalled(&self) -> bool {
        let trouble = self.progress.as_ref().and_then(|it| it.trouble.as_deref());
        self.site.is_standby() && trouble.is_some_and(|it| it != Progress::SHORT_OF_DISK)
    }
}

/// How [`SiteAdmin::detach`] has left the other site.
#[derive(Debug, PartialEq, Eq)]
pub enum Detached {
    Cleanly,
    /// It could not be made to suspend its tenants, and will hear of no more revocations.
    WithOldRights,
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

    /// That of the last attachment. A primary forgets it with its standby, and the standby does not.
    pub fn witness(&self) -> Option<&Witness> {
        let primarys = self.primarys.as_ref()?;
        let own = self.own.as_ref().filter(|_| primarys.peer.is_none());
        primarys.witness.as_ref().or_else(|| own?.witness.as_ref())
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
                let identity = self.nodes.rpc().cluster_identity();
                identity.raise_cluster_version(view.cluster_state.cluster_version);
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
        self.remote.file()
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
                let answer = super::send_change(self.nodes.rpc(), &controller, &request);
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
        let progress = progress.map(|(first, _)| first);
        let mut status = StandbyStatus { site, progress, is_given_up: false };
        if status.is_ready() {
            let known = self.ask_witness(&status.site, Claim::INQUIRY);
            let known = self.runtime.timeout(INQUIRY_TIMEOUT, known).await;
            status.is_given_up = known == Ok(Some(Err(Testimony::last(status.site.epoch))));
        }
        status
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
            // A primary that has moved begins another history when it is paired.
            (Some(own), Some(theirs))
                if own.may_follow(theirs)
                    && (own.history.id == theirs.history.id || theirs.peer.is_some()) => {}
            (None, _) if self.is_empty().await? => {}
            _ => return refuse(HAS_DATA),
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
            let first = Testimony::first(primarys.as_ref().map_or(0, |site| site.epoch));
            let ask = AskWitness { attachment, claim: Claim::Vouched(first) };
            if Distant::new(&self.runtime, cluster).call(&ask).await.is_none() {
                return refuse("the witness does not answer. To do without one, add --no-witness");
            }
        }
        let status = super::status(&self.nodes.rpc().unaffiliated(), &self.file()).await?;
        if own.is_none() && status.configuration.locks.held().count() > 0 {
            return refuse("a restore is under way, or an import: wait for it");
        }
        // Its controller refuses that too, but only after the witness has been told to give up the present standby.
        let theirs = super::status(&primary.nodes.rpc().unaffiliated(), &primary.file()).await?;
        if theirs.configuration.locks.held().count() > 0 {
            return refuse(SiteChange::IS_LOCKED);
        }
        // The standby would serve by a table that may lack a revocation.
        if primary.are_tenants_suspended().await? {
            return refuse(
                "the primary's tenants are suspended: see `ledgerline tenant list` there",
            );
        }
        // A detached site may have stopped since the plan was made.
        let past = status.version.plus(match status.configuration.site.as_ref().or(own.as_ref()) {
            None => LEAD_VERSIONS,
            Some(site) if site.role == SiteRole::Stopped => LEAD_OVER_STOPPED,
            Some(_) => 0,
        });
        primary.database().advance_version_past(past).await.or_else(|it| refuse(it.to_string()))?;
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
            Some(Ok(_)) => Ok(()),
            Some(Err(known)) if known.is_blank() => refuse(
                "the witness has no record of these sites. If the standby has not failed over, use \
                 `ledgerline standby detach --force`",
            ),
            Some(Err(_)) => refuse(
                "the witness has let the other site replace this primary. If that has not failed \
                 over after all, use `ledgerline standby detach --force`",
            ),
            None => refuse(
                "the witness does not answer. If it is gone, and the standby has not failed over, \
                 use `ledgerline standby detach --force`",
            ),
        }
    }

    /// The witness's verdict, if it answers. Where there is none, nobody objects.
    async fn ask_witness(
        &self,
        site: &Site,
        claim: Claim,
    ) -> Option<std::result::Result<(), Testimony>> {
        let Some(Witness { cluster, .. }) = &site.witness else { return Some(Ok(())) };
        let ask = AskWitness { attachment: site.attachment, claim };
        Some(Distant::new(&self.runtime, cluster).call(&ask).await?.map(drop))
    }

    /// Has this primary forget its standby and its witness. `is_forced` does without the witness's consent.
    /// At a standby it is needed, and that site then stops following for good, and keeps its copy.
    pub async fn detach(&self, is_forced: bool) -> Result<Detached> {
        let site = self.own_record().await?;
        if !site.is_primary() && is_forced {
            return self.stop(&site).await.map(|()| Detached::Cleanly);
        } else if !site.is_primary() {
            return refuse(
                "this site is not the primary: give the primary's cluster file. To have this \
                 site stop following all the same, add --force",
            );
        }
        self.release_witness(&site).await.or_else(|why| is_forced.then_some(()).ok_or(why))?;
        let is_safe = self.suspend_tenants_of_peer(&site).await;
        self.change(SiteChange::Detach { attachment: site.attachment }, CHANGE_TIMEOUT).await?;
        if !is_safe {
            self.note_unsuspended_peer(&site).await?;
        }
        self.write(|tx| tx.clear(holds::key(holds::STANDBY))).await?;
        Ok(if is_safe { Detached::Cleanly } else { Detached::WithOldRights })
    }

    /// Says whether that site is known to serve no tenant now, and tries to note it if not.
    async fn suspend_tenants_of_peer(&self, site: &Site) -> bool {
        let (Some(peer), database) = (self.peer(site), self.database()) else { return true };
        // The other site may still have tenants when this one has revoked them all.
        let stamp = self.runtime.timeout(VIEW_TIMEOUT, database.run(|tx| tx.get(STAMP_KEY)));
        let stamp = stamp.await;
        let is_safe = matches!(stamp, Ok(Ok(None)))
            || peer.suspend_as_detached(site.attachment).await.is_ok();
        // The command may end just after the detachment, which forgets that site. But a primary that nobody confirms
        // commits nothing until then.
        if !is_safe && matches!(stamp, Ok(Ok(_))) {
            _ = self.runtime.timeout(VIEW_TIMEOUT, self.note_unsuspended_peer(site)).await;
        }
        is_safe
    }

    /// Suspends the tenants of this site, whose primary gives up that `attachment` and so tells it of no more
    /// revocations. A standby that gets no batches must stop to commit that, and then fails over only by force.
    pub async fn suspend_as_detached(&self, attachment: u64) -> Result<()> {
        let database = self.database();
        let is_detached = |site: &Site| !site.is_primary() && site.attachment == attachment;
        let look = async {
            let site = self.own_record().await.ok().filter(|it| is_detached(it))?;
            let has_tenants = !database.tenants().await.ok()?.is_empty();
            Some((site, has_tenants && !self.are_tenants_suspended().await.ok()?))
        };
        let look = self.runtime.timeout(VIEW_TIMEOUT, look).await.ok().flatten();
        let (site, serves_tenants) = look.ok_or(AdminError::NoController)?;
        // By its read, this commits in no generation of a later role.
        let suspend = async |tx: Transaction| {
            if !database.are_tenants_suspended(&tx).await?
                && database
                    .view()
                    .get()
                    .is_some_and(|it| it.cluster_state.site().is_some_and(is_detached))
            {
                tx.suspend_tenants();
            }
            Ok(())
        };
        if !serves_tenants
            || self.runtime.timeout(VIEW_TIMEOUT, database.run(&suspend)).await == Ok(Ok(()))
        {
            return Ok(());
        }
        self.stop(&site).await?;
        database.run(&suspend).await.or_else(|error| refuse(error.to_string()))
    }

    async fn stop(&self, site: &Site) -> Result<()> {
        let stop = SiteChange::Stop { attachment: site.attachment, epoch: site.epoch };
        if site.is_standby() {
            self.change(stop, CHANGE_TIMEOUT).await?;
        }
        Ok(())
    }

    pub async fn are_tenants_suspended(&self) -> Result<bool> {
        let database = self.database();
        let read = database.run(async |tx| database.are_tenants_suspended(&tx).await);
        read.await.or_else(|error| refuse(error.to_string()))
    }

    /// The stretches of versions that failovers have dropped, in order. The `site`'s record lacks those that a later
    /// leap has passed.
    pub async fn dropped(&self, site: &Site) -> Result<Vec<(Version, Version)>> {
        let mut all = BTreeSet::from_iter(site.dropped_stretches());
        if let Some(&(first, _)) = all.first().filter(|_| site.exact_from.is_some()) {
            let database = self.database();
            let read = self.runtime.timeout(VIEW_TIMEOUT, database.gaps_of_sites()).await;
            let Ok(Ok(gaps)) = read else { return refuse("this site cannot be read") };
            all.extend(gaps.iter().filter(|it| it.kept > first).map(|it| (it.kept, it.resumed)));
        }
        Ok(all.into_iter().collect())
    }

    /// Whether every node of this primary's other site goes by the tenants' rights as of `version`.
    pub async fn peer_confirms_tenants(&self, site: &Site, version: Version) -> bool {
        let Some(peer) = self.peer(site) else { return true };
        let replicated =
            self.runtime.timeout(VIEW_TIMEOUT, self.database().replicated(version)).await;
        let (rpc, file) = (peer.nodes.rpc().unaffiliated(), peer.file());
        if let Ok(Ok(true)) = replicated
            && let Ok(status) = super::status(&rpc, &file).await
            && status.available
        {
            let nodes = status.nodes.into_iter().map(|it| it.info.process.address);
            let nodes = Vec::from_iter(nodes.chain(status.unheard));
            return peer.database().confirm_tenants(version, &nodes).await.is_empty();
        }
        false
    }

    /// Gives this site new addresses for the other, or for the witness.
    pub async fn readdress(&self, remote: Remote) -> Result<()> {
        self.change(SiteChange::Readdress(remote), CHANGE_TIMEOUT).await.map(drop)
    }
}

fn site_in(view: &Option<View>) -> Option<Arc<Site>> {
    view.as_ref()?.cluster_state.configuration.site.clone()
}
