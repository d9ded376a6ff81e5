//! Whose data a folder holds.
//!
//! The identity's twin files say so, and both can be damaged. So the *name* of an empty file, the
//! label, repeats the cluster, the founding and the node id, and each store has a header of its own.
//! A node that has lost its identity goes on as the node of its stores, unless the label contradicts them.
//! The label also says whether the stores have had headers, so that such a node does not adopt a second time.
//! With no store it is a new node, and with no label either it must hold no data at all.

use std::{io, sync::Arc};

use ledgerline_coordinator::acceptor::Register;
use ledgerline_engine::{Custody, Listing, Place};
use ledgerline_host::{halt::Unreadable, twin_file::TwinFile};
use ledgerline_log::segment_name::SegmentName;
use ledgerline_protocol::{
    Address, ClusterFile, ClusterId, ClusterState, Founding, FoundingId, NodeId, Release,
    stored::FormatError,
};
use ledgerline_runtime::{Disk, Runtime};
use ledgerline_storage::{StoreHeader, Survey, SurveyError};

use super::{address::check_labelled_id, setup::NodeError};

const LABEL_PREFIX: &str = "founding-";
const NODE_INFIX: &str = "-node-";
/// Ends the label if [`Identity::has_adopted_stores`]. No earlier release wrote it.
const ADOPTED_SUFFIX: &str = "-with-headers";
/// Files of 7f152596, whose job a store's header does now.
const OLD_MARK_PREFIX: &str = "inherited-";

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
    /// Whether the stores that an earlier release left have been given their headers. From then on, a store
    /// without one has come from elsewhere.
    pub has_adopted_stores: bool,
}

impl Identity {
    /// Also says whether the adoption of stores is over and on disk. If not, [`Self::save_adoption`] is due.
    pub(super) async fn load(
        runtime: &Runtime,
        disk: &dyn Disk,
        stores: &dyn Custody,
        cluster: &ClusterFile,
        address: &Address,
        release: &Release,
    ) -> Result<(TwinFile<Self>, Self, bool), NodeError> {
        let expected = cluster.id;
        let names = disk.list().await?;
        let (mut file, saved) = TwinFile::<Self>::open(disk, "identity").await?;
        let is_saved = saved.is_some();
        let mut identity = saved.unwrap_or_else(|| {
            let node = NodeId(runtime.random());
            let (founding, cluster_state, stopped_by, contacts) = Default::default();
            let has_adopted_stores =
                names.iter().any(|it| it.starts_with(LABEL_PREFIX) && it.ends_with(ADOPTED_SUFFIX));
            Self {
                cluster: expected,
                founding,
                node,
                cluster_state,
                stopped_by,
                contacts,
                has_adopted_stores,
            }
        });
        // A disk that fails must not keep a node that knows itself from starting.
        let listing = match stores.list().await {
            Err(error) if !is_saved => return Err(io::Error::other(error).into()),
            listing => listing.ok(),
        };
        let found = listing.as_ref().filter(|_| !is_saved).map(Found::among).transpose()?;
        let labels = Vec::from_iter(names.iter().filter_map(|name| parse_label(name)));
        match (identity.founding, &labels[..], found) {
            (None, &[(cluster, founding)], _) => {
                (identity.cluster, identity.founding) = (cluster, Some(founding));
            }
            (None, _, Some(found)) => {
                let data = match found {
                    _ if has_log_or_register(disk, &names).await? => {
                        Some("a log or a register".into())
                    }
                    Found::Named(header) => Some(format!("the store of {header}")),
                    Found::Nameless => Some("a store".into()),
                    Found::Nothing => None,
                };
                data.map_or(Ok(()), |data| Err(NodeError::DataWithoutIdentity { data }))?;
            }
            _ => {}
        }
        if identity.cluster != expected {
            return Err(NodeError::WrongCluster { found: identity.cluster, expected });
        }
        // Before anything is written, and before any role opens its files.
        identity.raise_cluster_version(runtime, &mut file, release).await?;
        // A former id is saved with the next cluster state. Until then each start finds the identity lost.
        let labelled = names.iter().find_map(|name| labelled_node(name));
        match found {
            Some(Found::Named(header)) => identity.node = labelled.unwrap_or(header.node),
            Some(Found::Nameless) => {
                identity.node = labelled.ok_or(NodeError::StoreWithoutNodeId)?
            }
            Some(Found::Nothing) => {
                identity.has_adopted_stores = true;
                file.save(&identity).await?;
            }
            None => {}
        }
        if let Some(Found::Named(_) | Found::Nameless) = found {
            check_labelled_id(runtime, cluster, identity.founding, identity.node, address).await?;
        }
        let had_adopted_stores = identity.has_adopted_stores;
        if let Some(listing) = listing
            && identity.claim_stores(stores, listing).await?
            && !std::mem::replace(&mut identity.has_adopted_stores, true)
            && is_saved
        {
            _ = file.save(&identity).await;
        }
        for name in names.iter().filter(|name| name.starts_with(OLD_MARK_PREFIX)) {
            _ = disk.remove(name).await;
        }
        // An older release keeps no label. A full disk must not keep the node from starting.
        let is_labelled = identity.replace_labels(disk, &names).await.is_ok();
        Ok((file, identity, had_adopted_stores && is_labelled))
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

    /// Refuses another node's live store, and says whether all the node's own have their headers now.
    async fn claim_stores(
        &self,
        stores: &dyn Custody,
        listing: Listing,
    ) -> Result<bool, NodeError> {
        let Some(mut survey) = self.survey(listing)? else { return Ok(false) };
        if survey.check_layouts(stores).await.map_err(io::Error::from)? {
            let Ok(listing) = stores.list().await else { return Ok(false) };
            let Some(again) = self.survey(listing)? else { return Ok(false) };
            survey = again;
        }
        // A full disk must not keep the node from starting.
        Ok(survey.adopt(stores).await.is_ok() && survey.mend(stores).await.is_ok())
    }

    /// `None` if the disk does not give a header.
    fn survey(&self, listing: Listing) -> Result<Option<Survey>, NodeError> {
        let own = StoreHeader { cluster: self.cluster, node: self.node, founding: self.founding };
        match Survey::of(listing, own, self.cluster_state.as_deref(), !self.has_adopted_stores) {
            Ok(survey) => match survey.refusal {
                Some(why) => Err(NodeError::ForeignStore { own: own.to_string(), why }),
                None => Ok(Some(survey)),
            },
            Err(SurveyError::Disk(_)) => Ok(None),
            Err(SurveyError::NotUnderstood(reason)) => Err(not_understood(reason).into()),
        }
    }

    /// Records that the stores have their headers. The label goes first, since a rename needs the least room.
    pub(super) async fn save_adoption(
        &mut self,
        file: &mut TwinFile<Self>,
        disk: &dyn Disk,
    ) -> io::Result<()> {
        self.has_adopted_stores = true;
        self.save_label(disk).await?;
        // An identity that has no cluster state is saved with the next one.
        if self.cluster_state.is_some() {
            file.save(self).await?;
            file.save(self).await?;
        }
        Ok(())
    }

    pub(super) async fn save_label(&self, disk: &dyn Disk) -> io::Result<()> {
        self.replace_labels(disk, &disk.list().await?).await
    }

    async fn replace_labels(&self, disk: &dyn Disk, names: &[String]) -> io::Result<()> {
        let Some(founding) = self.founding else { return Ok(()) };
        let Self { cluster, node, .. } = self;
        let suffix = if self.has_adopted_stores { ADOPTED_SUFFIX } else { "" };
        let label = format!("{LABEL_PREFIX}{founding}-of-{cluster}{NODE_INFIX}{node}{suffix}");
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
    u64::from_str_radix(node.trim_end_matches(ADOPTED_SUFFIX), 16).ok().map(NodeId)
}

/// What the stores say of a node that has lost its identity.
#[derive(Clone, Copy)]
enum Found {
    Nothing,
    Nameless,
    /// The live store's header, or else that of the next.
    Named(StoreHeader),
}

impl Found {
    fn among(listing: &Listing) -> io::Result<Self> {
        let mut found = Self::Nothing;
        for (_, header) in listing.stores.iter().filter(|it| !matches!(it.0, Place::Unknown(_))) {
            match header.clone().map_err(io::Error::other)? {
                Some(header) => {
                    return Ok(Self::Named(
                        StoreHeader::decode(&header).map_err(not_understood)?.1,
                    ));
                }
                None => found = Self::Nameless,
            }
        }
        Ok(found)
    }
}

fn not_understood(reason: FormatError) -> io::Error {
    Unreadable::new(StoreHeader::NAME_IN_ERRORS, reason).into()
}

/// Another release's data is an error.
async fn has_log_or_register(disk: &dyn Disk, names: &[String]) -> io::Result<bool> {
    if let Some((name, segment)) = names.iter().find_map(|it| Some((it, SegmentName::parse(it)?))) {
        return segment.map(|_| true).map_err(|reason| Unreadable::new(name, reason).into());
    }
    if super::log_folder::is_used(names) {
        return Ok(true);
    }
    Ok(names.iter().any(|name| name.starts_with("register."))
        && TwinFile::<Register>::open(disk, "register").await?.1.is_some())
}
