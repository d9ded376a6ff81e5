//! A power cut at any call leaves each change of [`Custody`] done or undone, and done if it had succeeded.

use std::fs::File;

use futures::executor::block_on;
use ledgerline_engine::{Custody, Header, Pending, Place};
use rand::Rng;

use crate::mount::Mount;
use crate::owner::Owner;
use crate::tree::{Survival, Tree};
use crate::{Subject, during};

/// All that there are.
const MOMENTS_OF_A_KIND: usize = 100;
const KEPT: Place = Place::Kept(1);

pub fn check(subject: &Subject, sector_bytes: usize, seed: u64) {
    let (mut owner, mount) =
        (Owner::new(seed, subject.load), Mount::new(Tree::new(sector_bytes)).unwrap());
    let stores = subject.stores(&mount.stores(), 0);
    let header = |place, bytes| Header { place, owner: vec![7; bytes] };
    let check_step = |owner: &mut Owner, name: &str, step: &dyn Fn() -> Pending<()>| {
        let before = block_on(stores.list()).unwrap();
        mount.disk().watch(MOMENTS_OF_A_KIND, 0, owner.random.random());
        block_on(step()).unwrap();
        mount.disk().on_acknowledged(1);
        let moments = mount.disk().take_moments();
        mount.disk().watch(0, 0, 0);
        let after = block_on(stores.list()).unwrap();
        assert_ne!(before, after, "{name} has changed nothing");
        for moment in moments {
            for survival in [Survival::NONE, Survival::draw(&mut owner.random)] {
                let left =
                    Mount::new(moment.tree.after_power_cut(survival, &mut owner.random)).unwrap();
                let stores = subject.stores(&left.stores(), 0);
                during(format!("{name}, cut at `{}`, {survival:?}", moment.kind), || {
                    let found = block_on(stores.list()).unwrap();
                    assert!(
                        found == after || (found == before && moment.acknowledged == 0),
                        "{found:?}"
                    );
                    check_kept_rows(owner, &*stores);
                });
            }
        }
    };
    check_step(&mut owner, "a first header", &|| {
        stores.write_header(Place::Live, header(Place::Live, 900))
    });

    let engine = stores.live();
    owner.open(&*engine).and_then(|()| owner.write_and_read(&*engine)).unwrap();
    owner.make_durable(&*engine).and_then(|()| block_on(engine.close())).unwrap();
    File::create(mount.stores().join("owner-a")).unwrap();
    File::open(mount.stores()).unwrap().sync_all().unwrap();

    check_step(&mut owner, "a longer header", &|| {
        stores.write_header(Place::Live, header(KEPT, 2000))
    });
    check_step(&mut owner, "a rename", &|| stores.rename(Place::Live, KEPT));
    check_step(&mut owner, "a shorter header", &|| stores.write_header(KEPT, header(KEPT, 1)));
    check_step(&mut owner, "removing owner files", &|| stores.remove_owner_files());
    check_step(&mut owner, "an erasure", &|| stores.erase(KEPT));
}

/// A store that is listed is whole.
fn check_kept_rows(owner: &mut Owner, stores: &dyn Custody) {
    if block_on(stores.list()).unwrap().stores.iter().any(|(place, _)| *place == KEPT) {
        owner.open_and_check(&*stores.damaged(KEPT, 1)).unwrap();
    }
}
