//! The one task that changes the cluster state, a change at a time, the most urgent first.

use std::{convert::Infallible, rc::Rc};

use futures::FutureExt;
use ledgerline_protocol::{ClusterState, messages::control::Configure};
use ledgerline_runtime::{probe, race, seldom};

use super::{paxos::Deposed, roster::Roster, state::Controller, upkeep};

impl Controller {
    /// Ends with the reason to resign.
    pub(super) async fn maintain_cluster_state(self: &Rc<Self>) -> String {
        let change = async {
            self.await_role_holders().await;
            let Err(why) = self.change_as_needed().await;
            why
        };
        race(change.boxed_local(), seldom(async { match self.watch_peer().await {} }).boxed_local())
            .await
    }

    async fn change_as_needed(self: &Rc<Self>) -> Result<Infallible, String> {
        let deposed = |why: Deposed| format!("the coordinators did not accept a change ({why:?})");
        let mut seen = 0;
        loop {
            self.waiting_for.replace(None);
            let cluster_state = self.cluster_state();
            let change = || self.changes.borrow_mut().pop_front();
            // With fewer than three coordinators left, a new generation would be on too few disks.
            let depleted = self.host.lost.read(|lost| lost.depletes(&cluster_state));
            if depleted && self.with_better_coordinators(&cluster_state).is_none() {
                self.waiting_for.replace(Some("three machines to be coordinators".into()));
                self.await_news(&mut seen).await;
            } else if !depleted && let Some(next) = self.with_dismissals(&cluster_state) {
                probe("controller: dismissed a node");
                self.change_cluster_state(next).await.map_err(deposed)?;
            } else if !depleted && let Some(reason) = self.reason_to_recover(&cluster_state) {
                let backoff = self.recovery_backoff();
                if !backoff.is_zero() {
                    probe("controller: backed off from a recovery");
                    self.host.runtime.sleep(backoff).await;
                }
                self.recovering_since.set(Some(self.host.runtime.now()));
                self.recover(reason, None).await.map_err(deposed)?;
                self.recovering_since.set(None);
            } else if self.is_leaving() {
                return Err("this node is leaving".into());
            } else if let Some((change, responder)) = change() {
                responder.send(&self.configure(&cluster_state, change).await.map_err(deposed)?);
            } else if let Some(next) = self.without_trimmed(&cluster_state) {
                probe("controller: forgot a retired generation");
                self.change_cluster_state(next).await.map_err(deposed)?;
            } else if let Some(next) = self.with_shared_zones(&cluster_state) {
                self.change_cluster_state(next).await.map_err(deposed)?;
            } else if let Some(next) = self.with_moved_logs(&cluster_state) {
                tracing::info!("retired logs have come back at other addresses");
                self.change_cluster_state(next).await.map_err(deposed)?;
            } else if let Some(next) = self.with_new_logs(&cluster_state) {
                probe("controller: replaced a retired log");
                self.change_cluster_state(next).await.map_err(deposed)?;
            } else if let Some(next) = self.with_better_coordinators(&cluster_state) {
                probe("controller: changing the coordinators");
                self.change_cluster_state(next).await.map_err(deposed)?;
                return Err("there are new coordinators".into());
            } else if let Some(next) = self.with_better_front(&cluster_state) {
                probe("controller: changed the proxies or resolvers");
                let counts =
                    next.generation.as_ref().map(|it| (it.proxies.len(), it.resolvers.len()));
                let (proxies, resolvers) = counts.unwrap_or_default();
                tracing::info!(proxies, resolvers, "the front follows the load");
                self.change_cluster_state(next).await.map_err(deposed)?;
                self.roster.update(Roster::forget_load);
            } else {
                self.await_news(&mut seen).await;
            }
        }
    }

    fn is_leaving(&self) -> bool {
        self.roster.read(|roster| roster.get(self.host.address()).is_some_and(|own| own.leaving))
    }

    /// The inner result is the operator's answer.
    async fn configure(
        &self,
        cluster_state: &ClusterState,
        change: Configure,
    ) -> Result<Result<(), String>, Deposed> {
        if let Configure::Finalize(version) = change {
            return self.finalize(version).await;
        } else if let Configure::Site(change) = change {
            return self.change_site(change).await;
        }
        // The change may end an exclusion that has only just begun.
        self.give_up_nodes();
        if matches!(change, Configure::Proxies(None))
            && cluster_state.configuration.proxies.is_some()
        {
            let now = self.host.runtime.now();
            self.roster.update(|roster| roster.proxies_given_back = Some(now));
        }
        let is_lock = matches!(change, Configure::Lock { .. });
        let configured =
            |roster: &_| upkeep::configured(roster, &cluster_state.configuration, change);
        let configuration = match self.roster.read(configured) {
            Ok(configuration) => configuration,
            Err(reason) => return Ok(Err(reason)),
        };
        self.change_cluster_state(ClusterState { configuration, ..cluster_state.clone() }).await?;
        if is_lock { self.enforce_locks("a restore is locking its keys").await } else { Ok(Ok(())) }
    }

    /// A lock counts only from the next generation on.
    pub(super) async fn enforce_locks(&self, reason: &str) -> Result<Result<(), String>, Deposed> {
        let before = self.cluster_state().ordinal();
        self.recovering_since.set(Some(self.host.runtime.now()));
        self.recover(reason.into(), None).await?;
        self.recovering_since.set(None);
        let has_recovered = self.cluster_state().ordinal() != before;
        Ok(has_recovered
            .then_some(())
            .ok_or_else(|| "a recovery must wait for new coordinators".into()))
    }
}
