//! Stopping a run that was *revived*: begun from a cluster state that the cluster had left behind.
//!
//! Retired coordinators may be erased, so one old disk can remove their last trace of their successors. They then go
//! on as after any power cut. A node of theirs finds out when it is told the later cluster state. That may come from
//! one stray folder, so three of its coordinators must confirm it.
//!
//! The node then serves nothing and erases nothing. It stays up to show clients the way, since it may be their seed.

use std::{collections::BTreeSet, future::pending, rc::Rc, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use ledgerline_protocol::{
    ClusterState, Process,
    limits::COPIES,
    messages::control::{Identify, Learn},
};
use ledgerline_runtime::race;

use super::state::Node;
use crate::advice;

const INQUIRY_TIMEOUT: Duration = Duration::from_secs(3);
const INQUIRY_REST: Duration = Duration::from_millis(100);
const TELL_EVERY: Duration = Duration::from_secs(1);

impl Node {
    pub(super) async fn stop_if_revived(self: Rc<Self>) {
        let host = &self.host;
        let later = loop {
            host.other_runs.wait_until(|runs| runs.ahead.is_some()).await;
            if let Some(told) = host.other_runs.update(|runs| runs.ahead.take())
                && self.is_confirmed(&told).await
            {
                break told;
            }
            host.runtime.sleep(INQUIRY_REST).await;
        };
        tracing::error!("this node has stopped serving: {}", advice::on_revived_run(&later));
        self.overtaken_by.set(Some(later.clone()));
        loop {
            let own = host.cluster_state();
            let fellows = own.iter().flat_map(|it| it.processes()).map(|it| &it.address);
            for fellow in BTreeSet::from_iter(fellows) {
                drop(host.bypass.call(fellow, &Learn(later.clone())));
            }
            host.runtime.sleep(TELL_EVERY).await;
        }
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
