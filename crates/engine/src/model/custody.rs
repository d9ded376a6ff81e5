//! [`Custody`] of a model disk's stores, and what a person or a fault can do to them.

use std::cell::RefCell;
use std::rc::Rc;

use super::{Disk, Fault, ModelDisk, Operation, Timing};
use crate::{Custody, Engine, EngineError, Header, Listing, Pending, Place, Result};

impl ModelDisk {
    /// The custody of this disk's stores, for one run of a process.
    pub fn custody(&self, timing: Rc<dyn Timing>) -> Rc<dyn Custody> {
        Rc::new(ModelCustody { disk: self.clone(), timing })
    }

    /// The stores in quarantine, oldest first. Damage reaches one only if it is injected there.
    pub fn quarantined(&self) -> Vec<Self> {
        self.stores(|place| matches!(place, Place::Quarantine(_)))
    }

    /// Some of the stores that are not live, in the order of their places.
    pub fn stores(&self, is_wanted: impl Fn(Place) -> bool) -> Vec<Self> {
        let disk = self.0.borrow();
        disk.others.iter().filter(|(place, _)| is_wanted(**place)).map(|it| it.1.clone()).collect()
    }

    /// Adds what is durable in the live store of `other` to the quarantine, as an earlier run might have.
    pub fn add_to_quarantine(&self, other: &Self) {
        let is_taken = |place| self.0.borrow().others.contains_key(&place);
        let place = Place::first_free(Place::Quarantine, is_taken).expect("there are few");
        self.copy_live_store(other, place);
        let disk = self.0.borrow();
        let store = &mut *disk.others[&place].0.borrow_mut();
        store.header = store.header.take().or(disk.header.clone()).map(|it| Header { place, ..it });
    }

    /// Copies what is durable in the live store of `other` to `place`, as a person would.
    pub fn copy_live_store(&self, other: &Self, place: Place) {
        let store = other.snapshot().0.borrow_mut().take_store().expect("its device works");
        self.0.borrow_mut().put_store(place, store);
    }

    /// Leaves the stores as a release before headers would have, with these owner files.
    pub fn remove_headers(&self, owner_files: &[String]) {
        let disk = &mut *self.0.borrow_mut();
        disk.others.values().for_each(|other| other.0.borrow_mut().header = None);
        (disk.header, disk.owner_files) = (None, owner_files.into());
    }
}

impl Disk {
    fn has_live_store(&self) -> bool {
        self.header.is_some() || self.metadata.is_some() || self.faults.iter().any(Fault::is_damage)
    }

    fn put_store(&mut self, place: Place, store: Self) {
        if place == Place::Live {
            self.faults.retain(|fault| !fault.is_damage());
            self.faults.extend(store.faults.into_iter().filter(Fault::is_damage));
            self.twin.0 = None;
            (self.rows, self.metadata, self.header) = (store.rows, store.metadata, store.header);
        } else {
            self.others.insert(place, ModelDisk(Rc::new(RefCell::new(store))));
        }
    }

    fn take_store_at(&mut self, place: Place) -> Result<Option<Self>> {
        let other = self.others.remove(&place);
        let take = |store: &mut Self| {
            assert!(!store.open, "a store must be closed before it is moved");
            store.take_store()
        };
        match place {
            Place::Live => take(self).map(Some),
            _ => other.map(|other| take(&mut other.0.borrow_mut())).transpose(),
        }
    }

    fn set_header(&mut self, header: Header) -> Result<()> {
        if self.header.is_none() && self.faults.contains(&Fault::Full) {
            return Err(EngineError::DiskFull);
        }
        self.header = Some(header);
        Ok(())
    }
}

fn no_store() -> EngineError {
    EngineError::Io("there is no such store".into())
}

pub(super) struct ModelCustody {
    pub disk: ModelDisk,
    pub timing: Rc<dyn Timing>,
}

impl ModelCustody {
    pub fn run<T: 'static>(
        &self,
        operation: Operation,
        effect: impl FnOnce(&mut Disk) -> Result<T> + 'static,
    ) -> Pending<T> {
        let (disk, timing) = (self.disk.0.clone(), self.timing.clone());
        Box::pin(async move {
            timing.delay(operation).await;
            disk.borrow().check_device()?;
            let result = effect(&mut disk.borrow_mut());
            timing.delay(operation).await;
            result
        })
    }
}

impl Custody for ModelCustody {
    fn list(&self) -> Pending<Listing> {
        self.run(Operation::Read, |disk| {
            let live = disk.has_live_store().then(|| (Place::Live, Ok(disk.header.clone())));
            let others =
                disk.others.iter().map(|(place, it)| (*place, Ok(it.0.borrow().header.clone())));
            let stores = live.into_iter().chain(others).collect();
            Ok(Listing { stores, owner_files: disk.owner_files.clone() })
        })
    }

    fn live(&self) -> Rc<dyn Engine> {
        self.disk.engine(self.timing.clone())
    }

    fn damaged(&self, place: Place, _: usize) -> Rc<dyn Engine> {
        let store = self.disk.0.borrow().others.get(&place).cloned();
        store.unwrap_or_default().engine(self.timing.clone())
    }

    fn write_header(&self, place: Place, header: Header) -> Pending<()> {
        self.run(Operation::Write, move |disk| match place {
            Place::Live => disk.set_header(header),
            _ => disk.others.get(&place).ok_or_else(no_store)?.0.borrow_mut().set_header(header),
        })
    }

    /// No fault damages the header of a model store that is in use.
    fn mend_header(&self, _: Place, _: Header) -> Pending<()> {
        Box::pin(std::future::ready(Ok(())))
    }

    fn rename(&self, from: Place, to: Place) -> Pending<()> {
        self.run(Operation::Open, move |disk| {
            assert!(!disk.others.contains_key(&to), "{to} is taken");
            if disk.faults.contains(&Fault::NoRenames) {
                return Err(EngineError::Io("the folder cannot be renamed".into()));
            }
            let store = disk.take_store_at(from)?.ok_or_else(no_store)?;
            disk.has_been_harmed = true;
            disk.put_store(to, store);
            Ok(())
        })
    }

    fn erase(&self, place: Place) -> Pending<()> {
        self.run(Operation::Open, move |disk| disk.take_store_at(place).map(drop))
    }

    fn remove_owner_files(&self) -> Pending<()> {
        self.run(Operation::Write, |disk| {
            disk.owner_files.clear();
            Ok(())
        })
    }
}
