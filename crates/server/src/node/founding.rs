//! Which founding a node belongs to, and keeping that and the newest cluster state on its disk.
//!
//! - A data folder holds data of one founding, and names it durably before it holds any. Until then
//!   the node learns no cluster state and takes no request for a role.
//! - A node with an empty folder joins the founding of its seeds, whoever spoke to it first.
//! - A running node never changes its founding. To follow one that takes over its data, it rewrites its folder
//!   and restarts. [`succession`](super::succession) says when.
//! - A node that has heard of a successor or a rival of its founding saves that, and so stays stopped.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::pending};
use ledgerline_client::founding;
use ledgerline_controller::known_nodes::{self, NODES};
use ledgerline_host::twin_file::TwinFile;
use ledgerline_protocol::{
    ClusterState, KeyRange,
    messages::{control::DiskContents, storage::StoreState},
    shard_map::SHARDS,
};
use ledgerline_runtime::{Signal, probe, race};

use super::{identity::Identity, state::Node, supersession::note_contacts};

const SAVE_RETRY_DELAY: Duration = Duration::from_secs(1);
/// While the seeds know only foundings that are stopped.
const JOIN_RETRY_DELAY: Duration = Duration::from_millis(250);
/// How long to wait for a cluster state to be saved. A seed is told it every few seconds, and its
/// disk may never take it.
const REMEMBER_TIMEOUT: Duration = Duration::from_secs(10);
/// A store whose disk hangs must not hide the node's vote and logs.
const LIST_TIMEOUT: Duration = Duration::from_secs(1);

impl Node {
    /// Saves each new cluster state. Ends when the folder has moved to another founding, and the
    /// node must restart.
    ///
    /// `is_upgrading` is given if the folder has yet to record that its stores have headers. It turns false
    /// when they do.
    pub(super) async fn keep_identity(
        &self,
        mut file: TwinFile<Identity>,
        mut identity: Identity,
        mut is_upgrading: Option<Signal<bool>>,
    ) {
        let host = &self.host;
        if identity.founding.is_none() {
            let (offered, founding) = loop {
                let offered = host.offered.wait_for(Option::clone).await;
                let seeds = &self.cluster.seeds;
                match founding::of_seeds(&host.rpc, seeds, Some(&offered.founding)).await {
                    Some(founding) => break (offered, founding),
                    None => host.runtime.sleep(JOIN_RETRY_DELAY).await,
                }
            };
            identity.founding = Some(founding);
            self.save_both_copies(&mut file, &identity).await;
            tracing::info!(%founding, "joined the cluster");
            host.rpc.cluster_identity().join(founding);
            let latest = host.offered.update(Option::take);
            [offered].into_iter().chain(latest).for_each(|cluster_state| host.learn(cluster_state));
        }
        loop {
            let is_adopted = is_upgrading.as_ref().is_some_and(|it| !it.get());
            if is_adopted && identity.save_adoption(&mut file, &*self.disk).await.is_ok() {
                is_upgrading = None;
            }
            let adoption_due = async {
                match &is_upgrading {
                    Some(_) if is_adopted => host.runtime.sleep(SAVE_RETRY_DELAY).await,
                    Some(is_upgrading) => is_upgrading.wait_until(|it| !it).await,
                    None => pending().await,
                }
                None
            };
            let saved = identity.cluster_state.as_ref().map(|cluster_state| cluster_state.revision);
            self.remembered.set(identity.cluster_state.clone());
            let newer = |it: &Arc<ClusterState>| (Some(it.revision) > saved).then(|| it.clone());
            let learned = race(self.successor(), host.wait_for_cluster_state(newer));
            let stopped = async {
                host.rpc.cluster_identity().stopped().await;
                host.rpc.cluster_identity().stopped_by_other_than(&identity.stopped_by).await
            };
            let news = race(stopped.map(Err), learned.map(Ok));
            let Some(news) = race(news.map(Some), adoption_due).await else { continue };
            let cluster_state = match news {
                Ok(cluster_state) => cluster_state,
                Err(stopped_by) => {
                    probe("node: its history is superseded, or has a rival");
                    (identity.stopped_by, identity.cluster_state) =
                        (stopped_by, host.cluster_state());
                    self.save_both_copies(&mut file, &identity).await;
                    continue;
                }
            };
            identity.cluster_state = Some(cluster_state.clone());
            note_contacts(&mut identity.contacts, &cluster_state);
            self.contacts.replace(identity.contacts.clone());
            if identity.founding.replace(cluster_state.founding.id)
                != Some(cluster_state.founding.id)
            {
                // A read-out's log needs them to tell which of its commits they lack.
                identity.stopped_by.retain(|_| cluster_state.founding.is_read_out());
                self.save_both_copies(&mut file, &identity).await;
                probe("node: moved to a new founding");
                tracing::warn!(founding = %cluster_state.founding.id, "the cluster goes on as a new founding: restarting");
                return self.remembered.set(Some(cluster_state));
            }
            if !self.coordinator.save_appointment(&cluster_state).await
                || file.save(&identity).await.is_err()
            {
                identity.cluster_state = None;
                host.runtime.sleep(SAVE_RETRY_DELAY).await;
            }
        }
    }

    /// Saves twice, so that damage to one copy cannot take the folder back to before its founding,
    /// and then labels the folder.
    async fn save_both_copies(&self, file: &mut TwinFile<Identity>, identity: &Identity) {
        for _ in 0..2 {
            while file.save(identity).await.is_err() {
                self.host.runtime.sleep(SAVE_RETRY_DELAY).await;
            }
        }
        while identity.save_label(&*self.disk).await.is_err() {
            self.host.runtime.sleep(SAVE_RETRY_DELAY).await;
        }
    }

    /// Says whether the node is of the cluster state's founding, once it has the cluster state on its disk.
    /// `None` if that takes too long.
    pub(super) async fn on_learn(&self, cluster_state: Arc<ClusterState>) -> Option<bool> {
        let (host, founding) = (&self.host, cluster_state.founding.id);
        // Nodes of another founding are refused, so only a command can name one here.
        if host.rpc.founding().is_some_and(|own| own != founding) {
            let mut offers = self.offers.get();
            offers.commanded = Some(founding);
            self.offers.set(offers);
        }
        host.learn(cluster_state.clone());
        let outcome = self.remembered.wait_for(|saved| match saved {
            Some(saved) if saved.founding.id == founding => {
                (saved.revision >= cluster_state.revision).then_some(true)
            }
            _ => (host.rpc.founding() != Some(founding) && !host.may_move_to(&cluster_state))
                .then_some(false),
        });
        host.runtime.timeout(REMEMBER_TIMEOUT, outcome).await.ok()
    }

    pub(super) async fn disk_contents(&self) -> DiskContents {
        let rows = self.host.runtime.timeout(LIST_TIMEOUT, self.storage.stored_rows(&NODES)).await;
        let rows = rows.ok().flatten();
        let listed = rows.iter().flat_map(|it| it.iter()).filter_map(known_nodes::decode);
        let listed_nodes = listed.map(|(address, node)| (address, node.machine)).collect();
        let logs = self.log.memberships().await;
        let (info, cluster_state) = (self.host.info.clone(), self.host.cluster_state());
        let standing = self.host.rpc.cluster_identity().standing();
        let register = self.coordinator.inspect();
        let mut stores = self.storage.holdings(&SHARDS).stores;
        stores.retain(|store| !matches!(store.state, StoreState::SetAside(_)));
        let shard_map_parts = stores.into_iter().flat_map(|store| store.ranges).collect();
        let stores = self.storage.holdings(&KeyRange::ALL).stores;
        let stores = stores.into_iter().map(|store| (store.durable, store.served)).collect();
        DiskContents {
            info,
            standing,
            cluster_state,
            register,
            logs,
            shard_map_parts,
            stores,
            listed_nodes,
        }
    }
}
