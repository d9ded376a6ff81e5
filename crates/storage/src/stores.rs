//! A running node's stores. Nothing else moves or erases one.
//!
//! Each operation judges the stores afresh by their [headers](super::header), so none touches a folder that
//! a person has put there meanwhile. Each may be repeated after it has failed.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use ledgerline_engine::{Custody, Engine, Place, Result};
use ledgerline_host::Host;
use ledgerline_host::history;
use ledgerline_protocol::{ClusterState, FoundingId};
use ledgerline_runtime::{Signal, probe};
use tokio::sync::Mutex;

use super::gate::{Permit, Scope};
use super::header::{StoreHeader, Stranger};
use super::survey::{Survey, SurveyError};

pub const DISK_RETRY_AFTER: Duration = Duration::from_secs(1);

pub struct Stores {
    host: Rc<Host>,
    custody: Rc<dyn Custody>,
    /// Until the stores of an earlier release all have their headers.
    is_upgrading: Signal<bool>,
    /// Keeps one survey from writing a header for a store that another has adopted, and that may have moved since.
    adopting: Mutex<()>,
    /// The engines that may be open.
    engines: RefCell<BTreeMap<Place, Rc<dyn Engine>>>,
    strangers: RefCell<Vec<(Place, Stranger)>>,
    has_leftovers: Signal<bool>,
    /// Keeps a move that is under way from being finished as an interrupted one.
    moving: Mutex<()>,
    has_interrupted_moves: Signal<bool>,
}

/// A store that its header has shown to be the node's own.
pub struct OwnStore {
    pub place: Place,
    pub engine: Rc<dyn Engine>,
    header: Cell<StoreHeader>,
    custody: Rc<dyn Custody>,
    is_upgrading: Signal<bool>,
}

impl OwnStore {
    /// See [`StoreHeader::founding`].
    pub fn founding(&self) -> Option<FoundingId> {
        self.header.get().founding
    }

    /// Succeeds only if a restart would take the store for the node's own.
    pub async fn mend_header(&self) -> Result<()> {
        // An adoption gives the first headers, in an order of its own.
        if self.is_upgrading.get() {
            return Ok(());
        }
        self.custody.mend_header(self.place, self.header.get().at(self.place)).await
    }

    /// Notes that the store's position is in the history of the node's founding, once that is settled.
    pub async fn join_founding(&self, host: &Host) {
        let is_settled = |it: &Arc<ClusterState>| {
            it.founding.has_begun()
                && (!history::was_forced(it) || history::forced_to_end(it).is_some())
        };
        let Some(cluster_state) = host.cluster_state().filter(is_settled) else { return };
        let header = StoreHeader { founding: Some(cluster_state.founding.id), ..self.header.get() };
        while header != self.header.get() {
            match self.custody.write_header(self.place, header.at(self.place)).await {
                Ok(()) => self.header.set(header),
                // A store that was adopted on a full disk must be read. Its next life asks the logs again.
                Err(_) if self.founding().is_none() => self.header.set(header),
                Err(_) => host.runtime.sleep(DISK_RETRY_AFTER).await,
            }
        }
    }
}

impl Stores {
    /// All use of the live store must go through `live`.
    pub fn new(
        host: Rc<Host>,
        custody: Rc<dyn Custody>,
        live: Rc<dyn Engine>,
        is_upgrading: Signal<bool>,
    ) -> Self {
        let engines = RefCell::new([(Place::Live, live)].into());
        let (adopting, strangers, has_leftovers, moving, has_interrupted_moves) =
            Default::default();
        Self {
            host,
            custody,
            is_upgrading,
            adopting,
            engines,
            strangers,
            has_leftovers,
            moving,
            has_interrupted_moves,
        }
    }

    /// Writes the headers that a full disk has refused as soon as it has room. Until then, a store from
    /// elsewhere could pass for the node's own.
    pub async fn finish_upgrade(self: Rc<Self>) {
        while self.is_upgrading.get() {
            self.host.runtime.sleep(DISK_RETRY_AFTER).await;
            _ = self.survey().await;
        }
    }

    /// The live store, which is a blank one if the node has none of its own.
    pub async fn live(&self) -> Result<Rc<OwnStore>> {
        let survey = self.survey().await?;
        let header = match survey.own.first() {
            Some(&(Place::Live, header)) => header,
            _ => {
                if survey.taken.contains(&Place::Live) {
                    self.disown(Place::Live).await?;
                }
                // A folder holds no data until it names its founding.
                let founding = self.host.wait_for_cluster_state(|it| Some(it.founding.id)).await;
                let header = self.header(Some(founding));
                self.custody.write_header(Place::Live, header.at(Place::Live)).await?;
                header
            }
        };
        Ok(self.own_store(Place::Live, header, self.engines.borrow()[&Place::Live].clone()))
    }

    /// The quarantined stores, oldest first. The engines that earlier calls gave for them are closed.
    pub async fn quarantined(&self) -> Result<Vec<Rc<OwnStore>>> {
        self.damaged(is_quarantined).await
    }

    /// The stores that [`Self::set_aside_quarantined`] has kept. The engines that earlier calls gave for them
    /// are closed.
    pub async fn set_aside(&self) -> Result<Vec<Rc<OwnStore>>> {
        self.damaged(|place| matches!(place, Place::Kept(_))).await
    }

    /// The folders that were last found not to be the node's own stores, which it never opens or erases.
    pub fn strangers(&self) -> Vec<String> {
        self.strangers.borrow().iter().map(|(place, _)| place.to_string()).collect()
    }

    /// Ends once the node is known to have files that answer nothing, and go with the quarantined stores.
    pub async fn has_leftovers(&self) {
        self.has_leftovers.wait_until(|has_any| *has_any).await;
    }

    /// To be called after an opening, which may have set files aside.
    pub async fn look_for_leftovers(&self) {
        _ = self.survey().await;
    }

    /// Ends once some store has the header of one that is set aside, and not yet its name.
    pub async fn has_interrupted_moves(&self) {
        self.has_interrupted_moves.wait_until(|has_any| *has_any).await;
    }

    pub async fn finish_moves(&self) -> Result<()> {
        let _moving = self.moving.lock().await;
        self.survey().await?.finish_moves(&*self.custody).await
    }

    pub async fn put_in_quarantine(&self) -> Result<()> {
        self.relocate(|place| place == Place::Live, Place::Quarantine).await
    }

    /// Moves all that [`Self::discard_quarantined`] would destroy to where only an operator does.
    pub async fn set_aside_quarantined(&self) -> Result<()> {
        self.relocate(|place| is_quarantined(place) || is_leftover(place), Place::Kept).await
    }

    /// Moves a store, unchanged, to where it is never opened or erased.
    pub async fn disown(&self, place: Place) -> Result<()> {
        self.close(place).await?;
        let taken = self.survey().await?.taken;
        if taken.contains(&place) {
            let to = Place::first_free(Place::Unknown, |it| taken.contains(&it))?;
            self.custody.rename(place, to).await?;
            probe("storage: moved a store that is not its own out of the way");
        }
        self.survey().await.map(drop)
    }

    pub async fn wipe(&self, permit: &Permit) -> Result<()> {
        assert_eq!(*permit.scope(), Scope::LiveStore);
        self.erase(|place| place == Place::Live).await
    }

    pub async fn discard_quarantined(&self, permit: &Permit) -> Result<()> {
        assert_eq!(*permit.scope(), Scope::Quarantine);
        self.erase(|place| is_quarantined(place) || is_leftover(place)).await
    }

    pub async fn discard_set_aside(&self, permit: &Permit) -> Result<()> {
        let Scope::SetAside(name) = permit.scope() else { panic!("{permit:?} names no store") };
        self.erase(|place| matches!(place, Place::Kept(_)) && place.to_string() == *name).await
    }

    async fn erase(&self, is_chosen: impl Fn(Place) -> bool) -> Result<()> {
        for (place, _) in self.survey().await?.own.into_iter().filter(|it| is_chosen(it.0)) {
            self.close(place).await?;
            self.custody.erase(place).await?;
        }
        self.survey().await.map(drop)
    }

    /// The header goes first, so a store that is not where its header says is never erased.
    async fn relocate(
        &self,
        is_chosen: impl Fn(Place) -> bool,
        kind: fn(u16) -> Place,
    ) -> Result<()> {
        let _moving = self.moving.lock().await;
        let survey = self.survey().await?;
        let mut taken = Vec::from_iter(survey.interrupted_moves().into_keys().chain(survey.taken));
        for (place, header) in survey.own.into_iter().filter(|it| is_chosen(it.0)) {
            let to = Place::first_free(kind, |it| taken.contains(&it))?;
            self.close(place).await?;
            self.custody.write_header(place, header.at(to)).await?;
            self.custody.rename(place, to).await?;
            taken.push(to);
        }
        self.survey().await.map(drop)
    }

    async fn damaged(&self, is_chosen: impl Fn(Place) -> bool) -> Result<Vec<Rc<OwnStore>>> {
        let mut own = self.survey().await?.own;
        own.retain(|(place, _)| is_chosen(*place));
        let mut stores = Vec::new();
        for &(place, header) in &own {
            self.close(place).await?;
            let engine = self.custody.damaged(place, own.len());
            self.engines.borrow_mut().insert(place, engine.clone());
            stores.push(self.own_store(place, header, engine));
        }
        Ok(stores)
    }

    async fn close(&self, place: Place) -> Result<()> {
        let engine = self.engines.borrow().get(&place).cloned();
        if let Some(engine) = engine { engine.close().await } else { Ok(()) }
    }

    async fn survey(&self) -> Result<Survey> {
        let _adopting =
            if self.is_upgrading.get() { Some(self.adopting.lock().await) } else { None };
        let survey = loop {
            let (listing, cluster_state) = (self.custody.list().await?, self.host.cluster_state());
            let own = self.header(self.host.rpc.founding());
            let survey =
                Survey::of(listing, own, cluster_state.as_deref(), self.is_upgrading.get());
            let survey = match survey {
                Ok(survey) => survey,
                Err(SurveyError::Disk(error)) => return Err(error),
                Err(SurveyError::NotUnderstood(reason)) => {
                    self.host.halt.unless_understood(StoreHeader::NAME_IN_ERRORS, Err(reason)).await
                }
            };
            let is_of_other_founding = |(_, it): &(Place, StoreHeader)| {
                it.founding.is_some() && it.founding != own.founding
            };
            if cluster_state.is_some() || !survey.own.iter().any(is_of_other_founding) {
                break survey;
            }
            self.host.wait_for_cluster_state(|_| Some(())).await;
        };
        // A full disk must not keep a store from being read.
        if survey.adopt(&*self.custody).await.is_ok() {
            self.is_upgrading.set(false);
        }
        let known = self.strangers.replace(survey.strangers.clone());
        for (place, why) in survey.strangers.iter().filter(|it| !known.contains(it)) {
            tracing::warn!("the folder `storage/{place}` is kept, but never served, since {why}");
        }
        self.has_interrupted_moves.set(!survey.interrupted_moves().is_empty());
        self.has_leftovers.set(survey.own.iter().any(|(place, _)| is_leftover(*place)));
        Ok(survey)
    }

    fn header(&self, founding: Option<FoundingId>) -> StoreHeader {
        StoreHeader {
            cluster: self.host.rpc.cluster_identity().cluster(),
            node: self.host.info.id,
            founding,
        }
    }

    fn own_store(&self, place: Place, header: StoreHeader, engine: Rc<dyn Engine>) -> Rc<OwnStore> {
        let (custody, is_upgrading) = (self.custody.clone(), self.is_upgrading.clone());
        Rc::new(OwnStore { place, engine, header: header.into(), custody, is_upgrading })
    }
}

fn is_quarantined(place: Place) -> bool {
    matches!(place, Place::Quarantine(_))
}

fn is_leftover(place: Place) -> bool {
    matches!(place, Place::EarlierQuarantine(_) | Place::Leftovers(_))
}
