//! A power cut while a store is being opened does no harm, and nor does another while it recovers from that.
//!
//! An opening creates, renames and removes files in a burst. So each of those changes is lost in turn.

use std::collections::BTreeSet;

use rand::Rng;

use crate::disk::Moment;
use crate::mount::Mount;
use crate::owner::Owner;
use crate::tree::{Survival, Tree};
use crate::{Subject, during};

/// About all that an opening has.
const MOMENTS_OF_A_KIND: usize = 4;

pub fn check(subject: &Subject, sector_bytes: usize, seed: u64) {
    let (mut owner, blank) = (Owner::new(seed, subject.load), Tree::new(sector_bytes));
    cut_twice(subject, &mut owner, blank.clone());

    let mount = Mount::new(blank).unwrap();
    let engine = subject.engine(&mount.stores(), 0);
    owner.open(&*engine).and_then(|()| owner.write_and_read(&*engine)).unwrap();
    owner.make_durable(&*engine).unwrap();
    let used = mount.disk().tree.after_power_cut(Survival::NONE, &mut owner.random);
    cut_twice(subject, &mut owner, used);
}

/// The second cut is only for recoveries that make a kind of call which none has made so far.
pub fn cut_twice(subject: &Subject, owner: &mut Owner, tree: Tree) {
    let usual = open(subject, owner, tree);
    let mut known = BTreeSet::from_iter(usual.iter().map(|moment| moment.kind.clone()));
    cut_at_each_sync(subject, owner, &usual, &mut |owner, recovery| {
        let count = known.len();
        known.extend(recovery.iter().map(|moment| moment.kind.clone()));
        if known.len() > count {
            cut_at_each_sync(subject, owner, &recovery, &mut |_, _| {});
        }
    });
}

fn cut_at_each_sync(
    subject: &Subject,
    owner: &mut Owner,
    moments: &[Moment],
    on_recovered: &mut dyn FnMut(&mut Owner, Vec<Moment>),
) {
    for moment in moments.iter().filter(|moment| moment.kind.starts_with("sync")) {
        for survival in Survival::each_entry_lost(&moment.tree) {
            during(format!("cut at `{}`, {survival:?}", moment.kind), || {
                let tree = moment.tree.after_power_cut(survival, &mut owner.random);
                let recovery = open(subject, owner, tree);
                on_recovered(owner, recovery);
            });
        }
    }
}

fn open(subject: &Subject, owner: &mut Owner, tree: Tree) -> Vec<Moment> {
    let mount = Mount::new(tree).unwrap();
    mount.disk().watch(MOMENTS_OF_A_KIND, owner.durable, owner.random.random());
    owner.open_and_check(&*subject.engine(&mount.stores(), 0)).unwrap();
    mount.disk().take_moments()
}
