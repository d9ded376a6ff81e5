//! Stopping a run that was *revived*: begun from a cluster state that the cluster had left behind.
//!
//! Retired coordinators may be erased, so one old disk can remove their last trace of their successors. They then go
//! on as after any power cut. A node of theirs finds out when it is told the later cluster state. That may come from
//! one stray folder, so three of its coordinators must confirm it.
//!
//! The node then serves nothing, erases nothing, and passes its own cluster state to nobody, also after a restart. It
//! stays up to show clients the way, since it may be their seed.

use std::{collections::BTreeSet, future::pending, io, rc::Rc, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use ledgerline_host::{advice, twin_file::TwinFile};
use ledgerline_protocol::{
    Address, ClusterState, Process, Release,
    limits::COPIES,
    messages::control::{Identify, Learn},
};
use ledgerline_runtime::{Disk, race};

use super::state::Node;

const FILE: &str = "overtaken";
const INQUIRY_TIMEOUT: Duration = Duration::from_secs(3);
const INQUIRY_REST: Duration = Duration::from_millis(100);
const TELL_EVERY: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// The cluster state for which a node has stopped. Only such a node has this file.
pub(crate) struct OvertakenBy(pub Arc<ClusterState>);

impl OvertakenBy {
    pub(super) async fn load(
        disk: &dyn Disk,
        release: &Release,
    ) -> io::Result<Option<Arc<ClusterState>>> {
        let mut later = TwinFile::<Self>::load(disk, FILE).await?.map(|it| it.0);
        later.iter_mut().for_each(|state| release.raise(state));
        Ok(later)
    }

    async fn save(&self, disk: &dyn Disk) -> io::Result<()> {
        let (mut file, _) = TwinFile::open(disk, FILE).await?;
        file.save(self).await?;
        file.save(self).await
    }
}

impl Node {
    pub(super) async fn stop_if_revived(self: Rc<Self>) {
        let (host, stored) = (&self.host, self.overtaken_by.get());
        let later = match stored.clone() {
            Some(later) => later,
            None => self.confirmed_successor().await,
        };
        tracing::error!("this node has stopped serving: {}", advice::on_revived_run(&later));
        self.overtaken_by.set(Some(later.clone()));
        self.controller.set(None);
        let save = async {
            while stored.is_none() && OvertakenBy(later.clone()).save(&*self.disk).await.is_err() {
                host.runtime.sleep(TELL_EVERY).await;
            }
        };
        let tell_fellows = async {
            loop {
                let own = host.cluster_state();
                let fellows = own.iter().flat_map(|it| it.processes()).map(|it| &it.address);
                for fellow in BTreeSet::from_iter(fellows) {
                    drop(host.bypass.call(fellow, &Learn(later.clone())));
                }
                host.runtime.sleep(TELL_EVERY).await;
            }
        };
        futures::join!(save, tell_fellows);
    }

    async fn confirmed_successor(&self) -> Arc<ClusterState> {
        let host = &self.host;
        loop {
            host.other_runs.wait_until(|runs| runs.ahead.is_some()).await;
            if let Some(told) = host.other_runs.update(|runs| runs.ahead.take())
                && self.is_confirmed(&told).await
            {
                return told;
            }
            host.runtime.sleep(INQUIRY_REST).await;
        }
    }

    /// The two sides' cluster files may share no address. So each coordinator asks the former coordinators and logs that
    /// it remembers, one at a time. It tells only a revived node, since an empty one may be meant for another cluster.
    pub(super) async fn look_for_revived_runs(self: Rc<Self>) {
        let host = &self.host;
        for turn in 0.. {
            host.runtime.tick(LOOK_EVERY).await;
            let own = host.cluster_state().filter(|it| it.coordinators.includes(host.address()));
            let Some(own) = own else { continue };
            let mut former = self.contacts.borrow().clone();
            former.retain(|at| own.processes().all(|it| it.address != *at));
            let Some(at) = former.get(turn % former.len().max(1)) else { continue };
            self.tell_if_revived(at).await;
        }
    }

    /// Whether the node must exit because `controller` has refused it. A revived one would so turn the cluster's own
    /// coordinators away one by one, and never hear from three.
    pub(super) async fn may_refuse(&self, controller: &Address) -> bool {
        self.tell_if_revived(controller).await == Some(false)
    }

    /// Says whether this node's cluster state has overtaken that of the node `at` an address. `None` if that gives none.
    async fn tell_if_revived(&self, at: &Address) -> Option<bool> {
        let (host, reply) = (&self.host, self.any_founding.seed(at).call(&Identify));
        let theirs = host.runtime.timeout(INQUIRY_TIMEOUT, reply).await.ok()?.ok()?.cluster_state?;
        let own = host.cluster_state()?;
        let is_revived = theirs.is_overtaken_by(&own);
        if is_revived {
            tracing::warn!(node = %at, "a node is in a run that lacks commits of this node's");
            drop(host.bypass.seed(at).call(&Learn(own)));
        }
        Some(is_revived)
    }

    /// Drops `work` at the moment when the node stops, and does not begin it after that.
    pub(super) fn unless_overtaken<W: Future>(
        &self,
        work: W,
    ) -> impl Future<Output = Option<W::Output>> + use<W> {
        let overtaken_by = self.overtaken_by.clone();
        let stop = async move { overtaken_by.wait_until(Option::is_some).await };
        race(stop.map(|()| None), work.map(Some))
    }

    /// For work in which the node speaks for its run. An empty node would join that run on its word.
    pub(super) fn spawn_for_run(&self, work: impl Future<Output = ()> + 'static) {
        self.tasks.spawn(self.unless_overtaken(work).map(drop));
    }

    async fn is_confirmed(&self, told: &Arc<ClusterState>) -> bool {
        let host = &self.host;
        let ask = async |member: &Process| {
            let reply = host.bypass.call(&member.address, &Identify);
            let identity = host.runtime.timeout(INQUIRY_TIMEOUT, reply).await.ok()?.ok()?;
            host.is_overtaken_by(&*identity.cluster_state?).then_some(identity.info.id)
        };
        let mut replies = FuturesUnordered::from_iter(told.coordinators.members.iter().map(ask));
        let mut folders = BTreeSet::new();
        while folders.len() < COPIES {
            let Some(folder) = replies.next().await else { return false };
            folders.extend(folder);
        }
        true
    }

    /// Ends a `connection` at the moment when the node stops, and with it the streams that it carries.
    pub(super) async fn close_when_overtaken(&self, connection: impl Future<Output = ()>) {
        let stop = async {
            if self.overtaken_by.read(Option::is_some) {
                return pending().await;
            }
            self.overtaken_by.wait_until(Option::is_some).await
        };
        race(connection, stop).await
    }
}
