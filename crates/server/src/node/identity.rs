//! Whose data a folder holds.
//!
//! The identity's twin files say so, and both can be damaged. So the *name* of an empty file, the
//! label, repeats the cluster, the founding and the node id. A node whose identity is damaged goes on
//! under that id, since under a new one it would own no shard, and erase its store. So does one whose
//! identity has been removed, if it has a store, even one that cannot be opened. A store never runs under a
//! new id, and a folder with neither identity nor label is used only if it holds no data that can be read.
//! A store there that cannot be read may be of any cluster, so it is moved out of the way, and never deleted.
//!
//! Stores do not say whose they are either, so the engine's folder has a label of its own.

use std::{io, sync::Arc};

use ledgerline_engine::Engine;
use ledgerline_protocol::{
    Address, ClusterId, ClusterState, Founding, FoundingId, NodeId, Release,
};
use ledgerline_runtime::{Disk, Runtime};

use super::setup::NodeError;
use crate::{
    coordinator::acceptor::Register,
    halt::Unreadable,
    log::segment_name::SegmentName,
    storage::{self, Stores},
    twin_file::TwinFile,
};

const LABEL_PREFIX: &str = "founding-";
const NODE_INFIX: &str = "-node-";

/// What a node remembers of itself.
pub(crate) struct Identity {
    pub cluster: ClusterId,
    /// The node's founding. `None` until it has joined one, and the folder holds nothing else until
    /// then.
    pub founding: Option<FoundingId>,
    pub node: NodeId,
    /// A cluster state that was chosen, perhaps long ago. It helps to find the cluster when the
    /// seeds have left it.
    pub cluster_state: Option<Arc<ClusterState>>,
    /// The successors and rivals of the node's founding. It serves only while it knows of none.
    pub stopped_by: Vec<Founding>,
    /// The addresses of recent coordinators and logs, newest first. A forced recovery needs such a log.
    pub contacts: Vec<Address>,
}

impl Identity {
    pub(super) async fn load(
        runtime: &Runtime,
        disk: &dyn Disk,
        engine: &dyn Engine,
        expected: ClusterId,
        release: &Release,
    ) -> Result<(TwinFile<Self>, Self), NodeError> {
        let names = disk.list().await?;
        let (mut file, saved) = TwinFile::<Self>::open(disk, "identity").await?;
        let is_saved = saved.is_some();
        let mut identity = saved.unwrap_or_else(|| {
            let node = NodeId(runtime.random());
            let (founding, cluster_state, stopped_by, contacts) = Default::default();
            Self { cluster: expected, founding, node, cluster_state, stopped_by, contacts }
        });
        let labels = Vec::from_iter(names.iter().filter_map(|name| parse_label(name)));
        match (identity.founding, &labels[..]) {
            (None, &[(cluster, founding)]) => {
                (identity.cluster, identity.founding) = (cluster, Some(founding));
            }
            (None, _) if !is_saved => {
                if has_log_or_register(disk, &names).await? {
                    return Err(NodeError::DataWithoutIdentity);
                }
                match storage::find_stores(engine).await? {
                    Stores::Usable => return Err(NodeError::DataWithoutIdentity),
                    Stores::Unusable => {
                        engine.disown_quarantined().await.map_err(io::Error::other)?;
                        tracing::warn!(
                            "the data folder has a store that cannot be opened, and nothing says whose it is: \
                             it stays in `storage/unknown-*` until you delete it"
                        );
                    }
                    Stores::None => {}
                }
            }
            _ => {}
        }
        if identity.cluster != expected {
            return Err(NodeError::WrongCluster { found: identity.cluster, expected });
        }
        // Before anything is written, and before any role opens its files.
        identity.raise_cluster_version(runtime, &mut file, release).await?;
        if !is_saved {
            match former_id(&names, engine).await? {
                // Saved with the next cluster state. Until then each start finds the identity lost.
                Some(node) => identity.node = node,
                // It has no store. A label that is left must go before the id is saved.
                None => {
                    engine.set_owner(identity.owner()).await.map_err(io::Error::other)?;
                    file.save(&identity).await?
                }
            }
        }
        identity.claim_stores(engine, is_saved).await?;
        // An older release keeps no label. A full disk must not keep the node from starting.
        _ = identity.replace_labels(disk, &names).await;
        Ok((file, identity))
    }

    /// Refuses a folder that `release` cannot open. A raised version goes into both twins, so that the
    /// release which wrote the folder refuses it from now on, even if one twin is damaged.
    async fn raise_cluster_version(
        &mut self,
        runtime: &Runtime,
        file: &mut TwinFile<Self>,
        release: &Release,
    ) -> Result<(), NodeError> {
        let Some(cluster_state) = &mut self.cluster_state else { return Ok(()) };
        let stored = cluster_state.cluster_version;
        let raised = release.open(stored)?;
        if raised != stored {
            super::old_release::check_is_stopped(runtime, self.cluster, cluster_state).await?;
            Arc::make_mut(cluster_state).cluster_version = raised;
            file.save(self).await?;
            file.save(self).await?;
            tracing::warn!(from = stored, to = raised, "upgraded the data folder");
        }
        Ok(())
    }

    fn owner(&self) -> String {
        format!("cluster-{}{NODE_INFIX}{}", self.cluster, self.node)
    }

    /// Refuses stores of another node, which may be of an earlier founding. If the id is only a guess, they
    /// need only be of this cluster.
    async fn claim_stores(&self, engine: &dyn Engine, is_id_saved: bool) -> Result<(), NodeError> {
        // A disk that fails must not keep the node from starting.
        let Ok(owners) = engine.owners().await else { return Ok(()) };
        let expected = self.owner();
        // A guess is not written down, or the stores would be refused once the true id is back.
        let any_node = format!("cluster-{}", self.cluster);
        let is_of_cluster = |it: &String| it.split(NODE_INFIX).next() == Some(&any_node);
        match owners.iter().find(|it| **it != expected && **it != any_node) {
            Some(_) if !is_id_saved && owners.iter().all(is_of_cluster) => {
                engine.set_owner(any_node).await.map_err(io::Error::other)?
            }
            Some(found) => return Err(NodeError::ForeignStore { found: found.clone(), expected }),
            // An older release keeps no label. A full disk must not keep the node from starting.
            None if owners.is_empty() => {
                _ = engine.set_owner(if is_id_saved { expected } else { any_node }).await
            }
            None => {}
        }
        Ok(())
    }

    pub(super) async fn save_label(&self, disk: &dyn Disk) -> io::Result<()> {
        self.replace_labels(disk, &disk.list().await?).await
    }

    async fn replace_labels(&self, disk: &dyn Disk, names: &[String]) -> io::Result<()> {
        let Some(founding) = self.founding else { return Ok(()) };
        let label =
            format!("{LABEL_PREFIX}{founding}-of-{}{NODE_INFIX}{}", self.cluster, self.node);
        let old = Vec::from_iter(names.iter().filter(|name| parse_label(name).is_some()));
        if old.is_empty() {
            disk.create(&label).await?;
        }
        for name in old.into_iter().filter(|name| **name != label) {
            disk.rename(name, &label).await?;
        }
        Ok(())
    }
}

fn parse_label(name: &str) -> Option<(ClusterId, FoundingId)> {
    let name = name.split(NODE_INFIX).next()?;
    let (founding, cluster) = name.strip_prefix(LABEL_PREFIX)?.split_once("-of-")?;
    let number = |text| u64::from_str_radix(text, 16).ok();
    Some((ClusterId(number(cluster)?), FoundingId(number(founding)?)))
}

fn labelled_node(name: &str) -> Option<NodeId> {
    let (_, node) = name.strip_prefix(LABEL_PREFIX)?.split_once(NODE_INFIX)?;
    u64::from_str_radix(node, 16).ok().map(NodeId)
}

/// The id under which a node with no intact identity goes on, unless it is to be a new one.
async fn former_id(names: &[String], engine: &dyn Engine) -> Result<Option<NodeId>, NodeError> {
    let labelled = names.iter().find_map(|name| labelled_node(name));
    if labelled.is_some() && names.iter().any(|name| name.starts_with("identity.")) {
        return Ok(labelled);
    }
    let is_labelled = names.iter().any(|name| parse_label(name).is_some());
    if is_labelled && storage::find_stores(engine).await? != Stores::None {
        return labelled.map(Some).ok_or(NodeError::StoreWithoutNodeId);
    }
    Ok(None)
}

/// Another release's data is an error.
async fn has_log_or_register(disk: &dyn Disk, names: &[String]) -> io::Result<bool> {
    if let Some((name, segment)) = names.iter().find_map(|it| Some((it, SegmentName::parse(it)?))) {
        return segment.map(|_| true).map_err(|reason| Unreadable::new(name, reason).into());
    }
    Ok(names.iter().any(|name| name.starts_with("register."))
        && TwinFile::<Register>::open(disk, "register").await?.1.is_some())
}
