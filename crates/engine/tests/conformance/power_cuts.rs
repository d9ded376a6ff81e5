//! A power cut at any call, on a disk that may be full, leaves some write and all that was durable.

use std::collections::BTreeSet;

use ledgerline_engine::{Engine, EngineError, Result};
use rand::Rng;

use crate::mount::Mount;
use crate::owner::Owner;
use crate::tree::{Survival, Tree};
use crate::{Subject, during};

const BOOTS: usize = 3;
const ROUNDS_IN_A_BOOT: usize = 36;
const ROUNDS_TO_FILL_MAX: usize = 60;

/// Each boot begins with what a cut has left of the one before, so recoveries are cut too.
pub fn check(subject: &Subject, sector_bytes: usize, seed: u64) {
    let (mut owner, mut tree) = (Owner::new(seed, subject.load), Tree::new(sector_bytes));
    let mut kinds = BTreeSet::new();
    for boot in 0..BOOTS {
        let mount = Mount::new(tree).unwrap();
        mount.disk().watch(1, owner.durable, owner.random.random());
        let engine = subject.engine(&mount.stores(), boot);
        during(format!("boot {boot}"), || work(&mut owner, &*engine, &mount, boot).unwrap());
        drop(engine);
        let moments = mount.disk().take_moments();
        for moment in &moments {
            let harshest = match moment.kind.split(' ').next() {
                Some("acknowledge") => Some(Survival::NONE),
                Some("sync") => Some(Survival::TORN),
                _ => None,
            };
            for survival in harshest.into_iter().chain([Survival::draw(&mut owner.random)]) {
                let left =
                    Mount::new(moment.tree.after_power_cut(survival, &mut owner.random)).unwrap();
                let engine = subject.engine(&left.stores(), boot);
                during(format!("boot {boot}, cut at `{}`, {survival:?}", moment.kind), || {
                    owner.fork(moment.acknowledged).open_and_check(&*engine).unwrap();
                });
            }
            kinds.insert(moment.kind.clone());
        }
        let next = &moments[owner.random.random_range(0..moments.len())];
        owner = owner.fork(next.acknowledged);
        tree = next.tree.after_power_cut(Survival::draw(&mut owner.random), &mut owner.random);
    }
    for kind in subject.cuts_expected {
        assert!(kinds.contains(*kind), "the power was never cut at `{kind}`, only at {kinds:?}");
    }
}

fn work(owner: &mut Owner, engine: &dyn Engine, mount: &Mount, boot: usize) -> Result<()> {
    let step = |owner: &mut Owner, durable_chance| {
        owner.write_and_read(engine)?;
        if owner.random.random_bool(durable_chance) {
            owner.make_durable(engine)?;
            mount.disk().on_acknowledged(owner.durable);
        }
        Ok(())
    };
    owner.open_and_check(engine)?;
    for round in 0..ROUNDS_IN_A_BOOT {
        // For the last third, an engine has to write out by itself what it cannot keep.
        step(owner, if round < ROUNDS_IN_A_BOOT / 3 * 2 { 0.6 } else { 0.0 })?;
        if boot > 0 && round % 12 == 5 {
            // The room shrinks to none, or else an engine that collects its garbage might do with it.
            let free_bytes: usize = [0, owner.random.random_range(0..1 << 20)][round / 12 % 2];
            let error = (0..ROUNDS_TO_FILL_MAX).find_map(|halvings| {
                mount.disk().leave_free(Some(free_bytes >> halvings));
                step(owner, 0.5).err()
            });
            assert_eq!(error, Some(EngineError::DiskFull));
            during("a full disk".into(), || owner.open_and_check(engine).unwrap());
            mount.disk().leave_free(None);
            owner.open_and_check(engine)?;
        } else if round == ROUNDS_IN_A_BOOT / 2 {
            // As after the process was killed: the engine finds what is not yet synced.
            owner.open_and_check(engine)?;
        }
    }
    Ok(())
}
