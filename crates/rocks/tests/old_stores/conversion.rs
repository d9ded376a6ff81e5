//! A store of RocksDB's opens whole, wherever the power is cut in its conversion.

use futures::executor::block_on;
use ledgerline_engine::{Engine, Place};

use crate::mount::Mount;
use crate::old_store::OldStore;
use crate::owner::Owner;
use crate::tree::{Survival, Tree};
use crate::{Subject, recovery};

const ROUNDS_BEFORE: usize = 12;

pub fn check(subject: &Subject, sector_bytes: usize, seed: u64) {
    let (mut owner, mount) =
        (Owner::new(seed, subject.load), Mount::new(Tree::new(sector_bytes)).unwrap());
    let engine = Box::new(OldStore::new(mount.stores()));
    owner.open(&*engine).unwrap();
    for _ in 0..ROUNDS_BEFORE {
        owner.write_and_read(&*engine).and_then(|()| owner.make_durable(&*engine)).unwrap();
    }
    engine.compact();
    owner.write_and_read(&*engine).and_then(|()| owner.make_durable(&*engine)).unwrap();
    let old = mount.disk().tree.after_power_cut(Survival::NONE, &mut owner.random);
    recovery::cut_twice(subject, &mut owner, old.clone());

    // In quarantine it is never converted, so all these writes lie over the old index.
    let mount = Mount::new(old.clone()).unwrap();
    let stores = subject.stores(&mount.stores(), 0);
    block_on(stores.rename(Place::Live, Place::Quarantine(1))).unwrap();
    go_on(&mut owner.fork(owner.durable), &*stores.damaged(Place::Quarantine(1), 1));

    let mount = Mount::new(old).unwrap();
    let engine = subject.engine(&mount.stores(), 1);
    go_on(&mut owner, &*engine);
    let paths = mount.disk().tree.paths();
    assert!(paths.iter().all(|(path, _)| path.extension() != Some("sst".as_ref())), "{paths:?}");
}

fn go_on(owner: &mut Owner, engine: &dyn Engine) {
    for _ in 0..ROUNDS_BEFORE {
        owner.open_and_check(engine).unwrap();
        owner.write_and_read(engine).and_then(|()| owner.make_durable(engine)).unwrap();
    }
}
