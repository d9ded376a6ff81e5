//! A client's eye on the other [site](ledgerline_protocol::site): has it become the primary, and which commits does it
//! have? Nothing here runs for a cluster that has no other site.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::FutureExt;
use ledgerline_protocol::{
    Address, Version, Versionstamp, View,
    messages::{proxy::Priority, standby::Progress},
    site::{Remote, Site, SiteRole},
};
use ledgerline_rpc::{Access, RpcError};
use ledgerline_runtime::{Instant, Runtime, Signal, race};
use parking_lot::Mutex;

use super::{pipeline::Pipeline, read_versions::ReadVersions};
use crate::{Error, Result, error::Rejection, sites::Distant};

/// The standby's progress is followed until nobody has waited for it for this long.
const LINGER: Duration = Duration::from_secs(10);
/// A version that the standby does not reach in this time may be one that the primary has not reached either.
const DOUBT_AFTER: Duration = Duration::from_secs(1);

/// The last version that a failover kept, and the first that it used.
pub(crate) type Failover = (Version, Version);

pub(crate) struct OtherSite {
    runtime: Runtime,
    pipeline: Pipeline,
    read_versions: Arc<ReadVersions>,
    view: Signal<Option<Arc<View>>>,
    /// The client keeps to its cluster file's site, whatever that one's role.
    stays: bool,
    /// Every commit waits until it is at both sites.
    pub commits_wait: AtomicBool,
    progress: Signal<Option<Progress>>,
    is_awaited: Signal<bool>,
    has_left_first_history: AtomicBool,
}

impl OtherSite {
    pub(super) fn new(
        pipeline: Pipeline,
        read_versions: Arc<ReadVersions>,
        view: Signal<Option<Arc<View>>>,
        stays: bool,
    ) -> Self {
        let (commits_wait, progress, is_awaited, has_left_first_history) = Default::default();
        let runtime = read_versions.runtime().clone();
        Self {
            runtime,
            pipeline,
            read_versions,
            view,
            stays,
            commits_wait,
            progress,
            is_awaited,
            has_left_first_history,
        }
    }

    /// The client has used a cluster that was then attached as a standby. Its versions mean nothing at the primary.
    pub(super) fn on_leaving_first_history(&self) {
        self.has_left_first_history.store(true, Relaxed);
    }

    pub fn has_left_first_history(&self) -> bool {
        self.has_left_first_history.load(Relaxed)
    }

    /// The failovers that may have dropped an attempt with this read version.
    pub fn failovers_after(&self, version: Version) -> Vec<Failover> {
        self.view.read(|view| {
            let all = site_in(view).into_iter().flat_map(Site::dropped_stretches);
            all.filter(|&(_, resumed)| resumed > version).collect()
        })
    }

    /// A forced return to a replaced primary undoes the `failovers` that replaced it, and brings back what they dropped.
    /// An attempt that may be among that must not be made again.
    pub fn check_still_dropped(&self, failovers: &[Failover]) -> Result<()> {
        let stands =
            |it| self.view.read(|view| site_in(view).is_some_and(|site| site.dropped.contains(it)));
        let why = "a forced failover has gone back to a site that may have an earlier attempt";
        failovers
            .iter()
            .all(stands)
            .then_some(())
            .ok_or_else(|| Error::CommitUnresolved(why.into()))
    }

    /// Whether transactions may go to the generation of `view`.
    pub fn may_use(&self, view: &View) -> bool {
        self.stays || view.cluster_state.configuration.site.as_deref().is_none_or(Site::is_primary)
    }

    /// Whether the client keeps to a site that had stopped by `version`.
    pub fn is_stopped_at(&self, version: Version) -> bool {
        let is_stopped = |site: &Site| site.role == SiteRole::Stopped && site.began <= version;
        self.stays && site_in(&self.view.get()).is_some_and(is_stopped)
    }

    /// Ends with the other site and its view, once the client should go there. Until the client has a view,
    /// it learns of that site from `hearsay`.
    pub async fn watch(&self, hearsay: &Signal<Option<Arc<View>>>) -> (Remote, View) {
        let believed = self.view.wait_until(Option::is_some).map(|()| None);
        match race(believed, Box::pin(self.watch_peer_in(hearsay)).map(Some)).await {
            Some(primary) => primary,
            None => self.watch_peer_in(&self.view).await,
        }
    }

    async fn watch_peer_in(&self, own: &Signal<Option<Arc<View>>>) -> (Remote, View) {
        let peer_in = |view: &Option<Arc<View>>| site_in(view)?.peer.clone();
        loop {
            let peer = own.wait_for(peer_in).await;
            let replaced = async {
                own.wait_until(|view| peer_in(view).as_ref() != Some(&peer)).await;
                None
            };
            let watch = race(async { Some(self.until_primary(own, &peer).await) }, async {
                match self.follow_progress(&peer).await {}
            });
            if let Some(view) = race(replaced, Box::pin(watch)).await {
                return (peer, view);
            }
        }
    }

    async fn until_primary(&self, own: &Signal<Option<Arc<View>>>, peer: &Remote) -> View {
        if self.stays {
            return std::future::pending().await;
        }
        let (newest, mut known) = (Signal::new(None::<View>), peer.clone());
        let rank = |view: &View| Some((view.cluster_state.site()?.epoch, view.recency()));
        loop {
            let distant = Distant::new(&self.runtime, &known);
            let refusals = Refusals::new(&self.pipeline, known.seeds.len());
            let on_view = |view| {
                refusals.on_welcome();
                if newest.read(|newest| newest.as_ref().and_then(rank) < rank(&view)) {
                    newest.set(Some(view));
                }
            };
            let follow = distant.follow_views_and_ends(on_view, |node, began, error| {
                // A seeded standby has the primary's table, and may yet replace whatever now has its addresses.
                let is_outdated = |it: &Site| {
                    it.role == SiteRole::Stopped || (it.is_standby() && it.exact_from.is_none())
                };
                let counts = self.view.read(|view| site_in(view).is_some_and(is_outdated))
                    && matches!(&error, RpcError::Refused(why) if why.ends_with(Access::NO_RIGHTS));
                refusals.on_end(node, began, Some(error).filter(|_| counts));
            });
            let is_primary = |theirs: &View| {
                let theirs = theirs.cluster_state.site();
                own.read(|own| site_in(own).zip(theirs).is_some_and(|(a, b)| a.yields_to(b)))
            };
            // The coordinators are replaced when they fail, and the addresses in the record are not.
            let seeds_in = |theirs: &View| {
                let coordinators = &theirs.cluster_state.coordinators;
                let others = peer.seeds.iter().filter(|seed| !coordinators.includes(seed));
                Vec::from_iter(coordinators.addresses().chain(others).cloned())
            };
            let is_news = |it: &&View| is_primary(it) || seeds_in(it) != known.seeds;
            let news = newest.wait_for(|newest| newest.as_ref().filter(is_news).cloned());
            let theirs = race(news, async { match follow.await {} }).await;
            if is_primary(&theirs) {
                return theirs;
            }
            known.seeds = seeds_in(&theirs);
        }
    }

    async fn follow_progress(&self, peer: &Remote) -> Infallible {
        let standby = Distant::new(&self.runtime, peer);
        loop {
            self.is_awaited.wait_until(|is_awaited| *is_awaited).await;
            let unwanted = async {
                while self.is_awaited.update(std::mem::take) {
                    // Has those who still wait say so again.
                    self.progress.update(|_| ());
                    self.runtime.sleep(LINGER).await;
                }
            };
            let follow = standby.follow_progress(|progress| self.progress.set(Some(progress)));
            race(unwanted, async { match follow.await {} }).await;
        }
    }

    pub fn do_commits_wait(&self) -> bool {
        self.commits_wait.load(Relaxed)
    }

    /// The primary's record, once the client is there.
    pub async fn primary(&self) -> Option<Arc<Site>> {
        let look = |view: &Option<Arc<View>>| {
            let site = &view.as_ref()?.cluster_state.configuration.site;
            (self.stays || site.as_deref().is_none_or(Site::is_primary)).then(|| site.clone())
        };
        self.view.wait_for(look).await
    }

    pub async fn primary_with_standby(&self) -> Result<Arc<Site>> {
        let site = self.primary().await.filter(|site| site.is_primary() && site.peer.is_some());
        site.ok_or_else(|| Error::Rejected("the cluster has no standby to wait for".into()))
    }

    /// The outcome of a commit that counts only once it is at both sites. It was sent to the site `sent_to`.
    pub async fn settle(
        &self,
        stamp: Versionstamp,
        sent_to: &Site,
    ) -> Result<Versionstamp, Rejection> {
        // Only a notice would tell whether a primary that has a new standby has leapt over that version.
        let may_have_leapt = |site: &Site| {
            let last = site.dropped.last().filter(|it| !sent_to.dropped.contains(it));
            site.attachment != sent_to.attachment
                && last.is_some_and(|&(_, resumed)| resumed < stamp.version)
                && self.is_long_past(stamp.version)
        };
        match self.replicated(stamp.version).await {
            Ok(true) if site_in(&self.view.get()).is_some_and(may_have_leapt) => {
                Err(Error::CommitUnresolved("both sites have been replaced".into()).into())
            }
            Ok(true) => Ok(stamp),
            Ok(false) => Err(Error::Interrupted.into()),
            Err(Error::Refused(reason)) => Err(Error::CommitUnresolved(reason).into()),
            Err(_) => Err(Error::CommitUnresolved("its standby was detached".into()).into()),
        }
    }

    /// If not, the standby's progress itself shows that no leap has passed `version`: after a failover, each ends far off.
    pub fn is_long_past(&self, version: Version) -> bool {
        let reached = self.progress.read(|progress| progress.as_ref()?.version);
        reached.is_none_or(|it| it.time_since(version) > DOUBT_AFTER)
    }

    /// Waits until `version` is at both sites. False if a failover has dropped it.
    pub async fn replicated(&self, version: Version) -> Result<bool> {
        // A client that is refused gets no more views, and the standby's progress may be of another founding.
        let refused = async {
            self.runtime.sleep(DOUBT_AFTER).await;
            Err(self.pipeline.refusal().await)
        };
        race(self.until_replicated(version), refused).await
    }

    async fn until_replicated(&self, version: Version) -> Result<bool> {
        loop {
            if self.primary().await.is_some_and(|site| site.has_dropped(version)) {
                return Ok(false);
            }
            let site = self.primary_with_standby().await?;
            let reached = self.progress.wait_for(|progress| {
                if !self.is_awaited.get() {
                    self.is_awaited.set(true);
                }
                let progress = progress.as_ref().filter(|it| it.version_for(&site).is_some())?;
                let primary = self.view.get()?.cluster_state.clone();
                let reached = progress.shared_with(&primary)?;
                (reached >= version).then(|| Some(!primary.has_dropped(version)))
            });
            let dropped = async {
                self.runtime.sleep(DOUBT_AFTER).await;
                match self.was_dropped(version).await {
                    Ok(true) => Some(false),
                    _ => std::future::pending().await,
                }
            };
            let changed = async {
                let is_same =
                    |it: &Arc<View>| it.cluster_state.configuration.site == Some(site.clone());
                self.view.wait_until(|view| !view.iter().any(is_same)).await;
                None
            };
            if let Some(is_kept) = race(changed, race(reached, dropped)).await {
                return Ok(is_kept);
            }
        }
    }

    /// A replaced primary may have leapt beyond its successor, which lists such versions only once it passes them.
    pub async fn was_dropped(&self, version: Version) -> Result<bool> {
        // A proxy answers only a client that knows its site's record.
        let present = self.read_versions.ask(Priority::System).get().await?;
        let is_beyond =
            |site: &Site| version > present && site.dropped_stretches().next().is_some();
        let site = self.primary().await;
        Ok(site.is_some_and(|it| it.has_dropped(version) || it.is_primary() && is_beyond(&it)))
    }
}

/// The other site's nodes that refuse a tenant which waits for a primary. Its transactions fail while most of them do.
struct Refusals<'a> {
    pipeline: &'a Pipeline,
    nodes: usize,
    refusing: Mutex<BTreeSet<Address>>,
}

impl<'a> Refusals<'a> {
    fn new(pipeline: &'a Pipeline, nodes: usize) -> Self {
        Self { pipeline, nodes, refusing: Mutex::default() }
    }

    fn on_end(&self, node: &Address, began: Instant, error: Option<RpcError>) {
        let Some(RpcError::Refused(reason)) = error else {
            return self.forget(|refusing| _ = refusing.remove(node));
        };
        let mut refusing = self.refusing.lock();
        refusing.insert(node.clone());
        if refusing.len() > self.nodes / 2 {
            self.pipeline.set_refusal_as_of(Some(format!("{node}: {reason}")), Some(began));
        }
    }

    fn on_welcome(&self) {
        self.forget(BTreeSet::clear);
    }

    /// Lifts no refusal but its own.
    fn forget(&self, change: impl FnOnce(&mut BTreeSet<Address>)) {
        let mut refusing = self.refusing.lock();
        let was_majority = refusing.len() > self.nodes / 2;
        change(&mut refusing);
        if was_majority && refusing.len() <= self.nodes / 2 {
            self.pipeline.set_refusal(None);
        }
    }
}

fn site_in(view: &Option<Arc<View>>) -> Option<&Site> {
    view.as_ref()?.cluster_state.site()
}
