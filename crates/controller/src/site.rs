//! Changing the cluster's role as a [site](ledgerline_protocol::site), and keeping an eye on the other.

use std::{convert::Infallible, rc::Rc, sync::Arc, time::Duration};

use ledgerline_backup::compare::has_rows;
use ledgerline_client::{Database, Options, admin::SiteAdmin, sites::Distant};
use ledgerline_protocol::{
    ClusterState, KeyRange, Version,
    locks::RangeLock,
    messages::control::Configure,
    site::{Remote, Site, SiteChange, Turning},
};
use ledgerline_runtime::{probe, race};

use super::{paxos::Deposed, state::Controller};

/// How long a primary that starts after an outage waits to hear whether it has been replaced.
const FIRST_WORD_TIMEOUT: Duration = Duration::from_secs(1);
/// No recovery can begin while the controller reads rows.
const LOOK_TIMEOUT: Duration = Duration::from_secs(5);
const TELL_INTERVAL: Duration = Duration::from_millis(500);

impl Controller {
    /// The inner result is the operator's answer.
    pub(super) async fn change_site(
        &self,
        change: SiteChange,
    ) -> Result<Result<(), String>, Deposed> {
        let before = self.cluster_state();
        let remotes = match &change {
            SiteChange::Pair { standby, witness, .. } => {
                Vec::from_iter(witness.iter().map(|it| &it.cluster).chain([standby]))
            }
            SiteChange::Follow { primary: remote, .. } | SiteChange::Readdress(remote) => {
                vec![remote]
            }
            _ => Vec::new(),
        };
        // A standby hears of a lock only as it is placed, and a restore or an import cannot move to the other site.
        let escapes_locks = matches!(
            change,
            SiteChange::Pair { .. }
                | SiteChange::Follow { replacing: None, .. }
                | SiteChange::HandOver { .. }
        );
        match change.is_due(before.configuration.site.as_deref()) {
            Ok(true) if remotes.iter().any(|remote| remote.seeds.is_empty()) => {
                return Ok(Err("the other cluster needs an address".into()));
            }
            Ok(true) if escapes_locks && before.configuration.locks.held().count() > 0 => {
                return Ok(Err(SiteChange::IS_LOCKED.into()));
            }
            Ok(true) => {}
            verdict => return Ok(verdict.map(drop).map_err(Into::into)),
        }
        if let SiteChange::Follow { replacing: None, of, .. } = &change {
            return self.follow_if_empty(of.attachment, change).await;
        }
        self.recover_with(change).await
    }

    /// A first seeding replaces all rows. So it takes a look at them under a lock, which lasts until the role has changed.
    /// If this controller fails meanwhile, the backup's leader lifts the lock, as it does any that has no restore.
    async fn follow_if_empty(
        &self,
        id: u64,
        change: SiteChange,
    ) -> Result<Result<(), String>, Deposed> {
        let mut locked = ClusterState::clone(&self.cluster_state());
        locked.configuration.locks.0.push(RangeLock { id, range: KeyRange::USER, lifted_at: None });
        self.change_cluster_state(locked).await?;
        let mut outcome = self.enforce_locks("the cluster is about to become a standby").await?;
        if outcome.is_ok() {
            let database = Database::attach(self.host.rpc.clone(), self.host.view.clone());
            let database = database.with_options(Options::system());
            let is_empty = has_rows(&database, KeyRange::USER, &[]);
            outcome = match self.host.runtime.timeout(LOOK_TIMEOUT, is_empty).await {
                Ok(Ok(true)) => self.recover_with(change).await?,
                Ok(Ok(false)) => Err(SiteChange::HAS_DATA.into()),
                _ => Err("the cluster's rows could not be read: try again".into()),
            };
        }
        let mut unlocked = ClusterState::clone(&self.cluster_state());
        unlocked.configuration.locks.0.retain(|lock| lock.id != id);
        self.change_cluster_state(unlocked).await?;
        Ok(outcome)
    }

    async fn recover_with(&self, change: SiteChange) -> Result<Result<(), String>, Deposed> {
        let before = self.cluster_state();
        self.site_change.replace(Some(change));
        self.recovering_since.set(Some(self.host.runtime.now()));
        self.recover("the site's role is changing".into(), None).await?;
        self.recovering_since.set(None);
        self.site_change.take();
        let has_changed = self.cluster_state().configuration.site != before.configuration.site;
        Ok(has_changed.then_some(()).ok_or_else(|| "the site could not change its role".into()))
    }

    /// The site's record for the generation that follows `end`, if that is another than the last one's.
    pub(super) fn next_site(&self, last: &ClusterState, end: Version) -> Option<Site> {
        let turning = Turning { end, ordinal: last.ordinal() + 1, founding: last.founding.id };
        let old = last.configuration.site.as_deref();
        let refounded = old.and_then(|old| old.refounded(&last.founding, turning));
        let change = self.site_change.borrow().clone().or_else(|| self.news_of_peer(last));
        refounded.or_else(|| change?.apply(old, turning))
    }

    /// What the other site has said, if that calls for a change here.
    pub(super) fn news_of_peer(&self, own: &ClusterState) -> Option<SiteChange> {
        let (site, theirs) = (own.site()?, self.peer_site.get()?);
        let from = site.peer.as_ref()?.id;
        let news = SiteChange::Heard { from, theirs: Site::clone(&theirs).into() };
        (news.is_due(Some(site)) == Ok(true)).then_some(news)
    }

    /// A primary whose logs have all restarted may have been replaced meanwhile, and should not commit even once.
    pub(super) async fn await_word_of_peer(&self) {
        if self.cluster_state().site().is_some_and(|it| it.is_primary() && it.peer.is_some()) {
            let (runtime, heard) = (&self.host.runtime, self.peer_site.wait_until(Option::is_some));
            _ = runtime.timeout((self.elected + FIRST_WORD_TIMEOUT) - runtime.now(), heard).await;
        }
    }

    pub(super) async fn watch_peer(self: &Rc<Self>) -> Infallible {
        race(self.follow_peers(), race(self.test_fence(), self.heed_detachment())).await
    }

    /// The operator's command suspends a standby's tenants as it detaches it, but may not have reached this one.
    async fn heed_detachment(&self) -> Infallible {
        let (id, mut heeded) = (self.host.rpc.cluster_identity().cluster(), None);
        loop {
            let is_detached = |theirs: &Option<Arc<Site>>| {
                let own = self.cluster_state();
                let site = own.site().filter(|it| Some(it.attachment) != heeded)?;
                site.is_detached_by(id, theirs.as_ref()?).then_some(site.attachment)
            };
            let attachment = self.peer_site.wait_for(is_detached).await;
            probe("standby: heard that it was detached");
            let is_left = |site: &Site| !site.is_primary() && site.attachment == attachment;
            while self.cluster_state().site().is_some_and(is_left) {
                let seeds = self.cluster_state().coordinators.addresses().cloned().collect();
                let admin = SiteAdmin::new(&self.host.runtime, Remote { id, seeds });
                match admin.suspend_as_detached(attachment).await {
                    Ok(()) => break,
                    Err(error) => {
                        tracing::warn!(%error, "cannot suspend a detached site's tenants")
                    }
                }
                self.host.runtime.sleep(LOOK_TIMEOUT).await;
            }
            heeded = Some(attachment);
        }
    }

    /// For the status.
    async fn test_fence(&self) -> Infallible {
        loop {
            let needs = |it: &Rc<ledgerline_protocol::View>| {
                it.cluster_state.site().is_some_and(Site::needs_confirmation)
            };
            self.view.wait_until(needs).await;
            self.is_fenced.set(!self.host.confirm_site().await);
            self.host.runtime.sleep(TELL_INTERVAL).await;
        }
    }

    async fn follow_peers(&self) -> Infallible {
        let peer_in =
            |view: &Rc<ledgerline_protocol::View>| view.cluster_state.site()?.peer.clone();
        loop {
            let peer = self.view.wait_for(peer_in).await;
            let replaced = self.view.wait_until(|view| peer_in(view).as_ref() != Some(&peer));
            race(replaced, async { match self.exchange_records(&peer).await {} }).await;
            self.peer_site.set(None);
        }
    }

    /// It also tells the other site, which may be unable to dial this one.
    async fn exchange_records(&self, peer: &Remote) -> Infallible {
        let (peer, runtime) = (Distant::new(&self.host.runtime, peer), &self.host.runtime);
        let controller = std::cell::RefCell::new(None);
        let listen = peer.follow_views(|view| {
            controller.replace(view.controller.clone());
            let Some(theirs) = view.cluster_state.site() else { return };
            let rank = |site: &Site| (site.epoch, site.first_ordinal);
            if self.peer_site.read(|known| known.as_deref().map(rank) < Some(rank(theirs))) {
                self.peer_site.set(Some(Arc::new(theirs.clone())));
                self.notify();
            }
        });
        let tell = async {
            loop {
                runtime.sleep(TELL_INTERVAL).await;
                let (own, from) =
                    (self.cluster_state(), self.host.rpc.cluster_identity().cluster());
                let Some(own) = own.site() else { continue };
                let news = SiteChange::Heard { from, theirs: own.clone().into() };
                if news.is_due(self.peer_site.get().as_deref()) == Ok(true)
                    && let Some(controller) = &*controller.borrow()
                {
                    probe("standby: told the other site of a later epoch");
                    drop(peer.rpc().call(controller, &Configure::Site(news)));
                }
            }
        };
        race(listen, tell).await
    }
}
