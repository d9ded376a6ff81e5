//! [`Snapshots`] of a model disk's live store.

use std::cell::RefCell;
use std::rc::Rc;

use super::custody::ModelCustody;
use super::{Disk, ModelDisk, ModelEngine, Operation};
use crate::{Engine, Pending, Snapshots};

impl ModelDisk {
    /// In the order of their names. Each has the damage that the live store had when it was saved.
    pub fn saved_snapshots(&self) -> Vec<Self> {
        self.0.borrow().snapshots.values().cloned().collect()
    }
}

impl ModelEngine {
    /// Its work goes on while the live store is opened or closed.
    fn custody(&self) -> ModelCustody {
        ModelCustody { disk: self.disk.clone(), timing: self.timing.clone() }
    }
}

impl Snapshots for ModelEngine {
    fn save(&self, name: &str) -> Pending<()> {
        let name = name.to_owned();
        self.run(Operation::Sync, move |disk| {
            disk.check_open()?;
            disk.write_error.clone().map_or(Ok(()), Err)?;
            if disk.faults.contains(&super::Fault::Full) {
                return Err(crate::EngineError::DiskFull);
            } else if disk.faults.contains(&super::Fault::NoLinks) {
                return Err(crate::EngineError::Io("the file system has no hard links".into()));
            }
            let saved = Disk {
                rows: disk.rows.clone(),
                metadata: disk.metadata.clone(),
                faults: disk.faults.clone(),
                is_quarantined: true,
                twin_files: disk.twin.0.as_mut().and_then(|twin| twin.save_snapshot()),
                ..Disk::default()
            };
            disk.snapshots.entry(name).or_insert(ModelDisk(Rc::new(RefCell::new(saved))));
            Ok(())
        })
    }

    fn list(&self) -> Pending<Vec<(String, u64)>> {
        self.custody().run(Operation::Read, |disk| {
            let own_bytes = |saved: &Disk| {
                let own = saved.rows.iter().filter(|(key, it)| disk.rows.get(*key) != Some(it));
                own.map(|(key, value)| (key.len() + value.len()) as u64).sum()
            };
            let all = disk.snapshots.iter();
            Ok(all.map(|(name, saved)| (name.clone(), own_bytes(&saved.0.borrow()))).collect())
        })
    }

    fn metadata(&self, name: &str) -> Pending<Option<Vec<u8>>> {
        let name = name.to_owned();
        self.custody().run(Operation::Read, move |disk| {
            Ok(disk.snapshots.get(&name).and_then(|saved| saved.0.borrow().metadata.clone()))
        })
    }

    fn engine(&self, name: &str) -> Rc<dyn Engine> {
        let saved = self.disk.0.borrow().snapshots.get(name).cloned().unwrap_or_default();
        if let Disk { twin_files: Some(files), rows, epoch, .. } = &*saved.0.borrow() {
            crate::native::Twin::check_snapshot(files, rows, *epoch);
        }
        saved.engine(self.timing.clone())
    }

    fn erase(&self, name: &str) -> Pending<()> {
        let name = name.to_owned();
        self.custody().run(Operation::Open, move |disk| {
            let erased = disk.snapshots.remove(&name);
            assert!(erased.is_none_or(|it| !it.0.borrow().open), "an open snapshot was erased");
            Ok(())
        })
    }
}
