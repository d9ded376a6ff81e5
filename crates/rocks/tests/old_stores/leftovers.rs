//! A power cut at any call loses none of the files that are set aside from a store of RocksDB's.

use std::fs;

use futures::executor::block_on;
use ledgerline_engine::Engine;
use rand::Rng;

use crate::mount::Mount;
use crate::old_store::{OldStore, known_tables};
use crate::owner::Owner;
use crate::tree::{Survival, Tree};
use crate::{Subject, during};

const FLUSHES: usize = 4;

/// The store has no file `DURABLE`, as 3cd6cf4 leaves it, and its MANIFEST has lost all flushes but the first.
pub fn check(subject: &Subject, sector_bytes: usize, seed: u64) {
    let (mut owner, mount) =
        (Owner::new(seed, subject.load), Mount::new(Tree::new(sector_bytes)).unwrap());
    let (engine, store) = (Box::new(OldStore::new(mount.stores())), mount.stores().join("live"));
    owner.open(&*engine).unwrap();
    let manifest = store.join(fs::read_to_string(store.join("CURRENT")).unwrap().trim());
    let mut flush = |_| {
        owner.write_and_read(&*engine).and_then(|()| owner.make_durable(&*engine)).unwrap();
        fs::read(&manifest).unwrap()
    };
    let manifests = Vec::from_iter((0..FLUSHES).map(&mut flush));
    block_on(engine.close()).unwrap();
    fs::write(&manifest, &manifests[0])
        .and_then(|()| fs::remove_file(store.join("DURABLE")))
        .unwrap();
    let tree = mount.disk().tree.after_power_cut(Survival::ALL, &mut owner.random);
    let (mut before, known) = (data_files(&tree), known_tables(&mount.stores()));
    assert_eq!(known.len(), 1);
    let converted = fs::read(store.join(&known[0])).unwrap();
    before.retain(|file| *file != converted);

    let mount = Mount::new(tree).unwrap();
    mount.disk().watch(4, 0, owner.random.random());
    block_on(subject.engine(&mount.stores(), 0).open()).unwrap();
    let moments = mount.disk().take_moments();
    assert!(moments.iter().any(|it| it.kind == "rename to .sst"), "nothing was set aside");
    for moment in moments.iter().filter(|moment| moment.kind.starts_with("sync")) {
        for survival in Survival::each_entry_lost(&moment.tree).chain([Survival::NONE]) {
            let left =
                Mount::new(moment.tree.after_power_cut(survival, &mut owner.random)).unwrap();
            during(format!("cut at `{}`, {survival:?}", moment.kind), || {
                block_on(subject.engine(&left.stores(), 0).open()).unwrap();
                let kept = data_files(&left.disk().tree);
                assert!(before.iter().all(|file| kept.contains(file)), "a file has gone");
            });
        }
    }
}

fn data_files(tree: &Tree) -> Vec<Vec<u8>> {
    let is_data = |it: &std::ffi::OsStr| it == "sst" || it == "values" || it == "link";
    let paths = tree.paths().into_iter().filter(|(path, _)| path.extension().is_some_and(is_data));
    paths.map(|(_, inode)| tree.files[&inode].bytes().to_vec()).collect()
}
