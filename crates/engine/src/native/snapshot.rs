//! A snapshot is a second store, made of hard links to the files of the first. It opens as a quarantined store does.
//!
//! A value file that has two names is only appended to, and a checkpoint is replaced by a rename. A segment of the
//! journal is the one file whose later records a snapshot would replay, so the segment is closed first.

use std::io;

use super::store::Store;
use super::upkeep::Upkeep;
use super::{checkpoint, journal};
use crate::{EngineError, Result, values};

impl Store {
    /// Calls `link` with the name of each file that makes up the store as it is now. No write may be under way.
    pub fn link_files(&self, link: &dyn Fn(&str) -> io::Result<()>) -> Result<()> {
        if self.index.records.unconverted.read().index.is_some() {
            return Err(EngineError::Io("the store's old index has yet to be converted".into()));
        }
        let (_collector, mut upkeep) = (self.collector.lock(), Upkeep::begin(self, &|| {}));
        upkeep.checkpoint()?;
        let mut names = Vec::from_iter(upkeep.files.keys().copied().map(values::file_name));
        upkeep.unlocked(|store| {
            store.journal.lock().close_segment();
            names.extend(
                store.folder.list()?.into_iter().filter(|it| it.ends_with(journal::SUFFIX)),
            );
            names.extend([checkpoint::NAME, checkpoint::COPY_NAME].map(String::from));
            Ok(names.iter().try_for_each(|name| link(name))?)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::{rc::Rc, sync::Arc};

    use futures::executor::block_on;

    use crate::{Immediate, ModelDisk, SimpleBatch};

    /// Making a snapshot's engine has the twin compare the native files with the model's rows.
    #[test]
    fn a_snapshot_stays_as_it_is_while_its_files_are_collected_and_used_again() {
        for seed in 0..20 {
            let (disk, mut random) = (ModelDisk::new(), fastrand::Rng::with_seed(seed));
            disk.add_native_twin(seed);
            let engine = disk.engine(Rc::new(Immediate));
            let snapshots = engine.snapshots();
            for round in 0..200u8 {
                if round % 70 == 0 {
                    disk.crash(random.u64(..));
                    block_on(engine.open()).unwrap();
                } else if round % 30 == 0 {
                    block_on(snapshots.save(&round.to_string())).unwrap();
                }
                let row = |_| (vec![random.u8(..200)], Some(vec![round; random.usize(..600)]));
                let batch = SimpleBatch { clears: Vec::new(), rows: (0..30).map(row).collect() };
                block_on(engine.write(Arc::new(batch), Vec::new())).unwrap();
            }
            let saved = block_on(snapshots.list()).unwrap();
            assert_eq!(saved.len(), 6);
            saved.iter().for_each(|(name, _)| drop(snapshots.engine(name)));
        }
    }
}
