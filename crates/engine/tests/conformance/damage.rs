//! Damage to any file gives an error or does no harm. It never gives a wrong row, a missing one, or an old one.

use std::collections::BTreeMap;
use std::path::PathBuf;

use futures::executor::block_on;
use ledgerline_engine::{EngineError, Place, Result};
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};

use crate::disk::{Disk, kind_of};
use crate::mount::Mount;
use crate::owner::Owner;
use crate::tree::{File, Inode, Survival, Tree};
use crate::{Subject, during};

const ROUNDS_BEFORE: usize = 30;
/// The engine goes on writing, so that it may copy what is damaged.
const ROUNDS_AFTER: usize = 6;
/// The store is read in parts, since an error says nothing of the rows behind it.
const PARTS: usize = 4;
const TRIES_MAX: usize = 100;
/// Just after a checkpoint, a journal has no rows that damage could strike. So if no try strikes, the store is
/// tried as it was a round earlier, at this many moments in all.
const MOMENTS: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Damage {
    FlippedBit,
    BadSector,
    Zeros,
    CutShort,
    Removed,
}

impl Damage {
    const ALL: [Self; 5] =
        [Self::FlippedBit, Self::BadSector, Self::Zeros, Self::CutShort, Self::Removed];

    /// Returns where.
    fn inflict(self, disk: &mut Disk, inode: Inode, random: &mut SmallRng) -> usize {
        let mut bytes = disk.tree.files[&inode].bytes().to_vec();
        let at = random.random_range(0..bytes.len());
        match self {
            Self::FlippedBit => bytes[at] ^= 1 << random.random_range(0..8),
            Self::BadSector => _ = disk.bad_sectors.insert((inode, at / disk.tree.sector_bytes)),
            Self::Zeros => bytes[at..].iter_mut().take(20_000).for_each(|byte| *byte = 0),
            Self::CutShort => bytes.truncate(at),
            Self::Removed => disk.tree.entries.retain(|_, linked| *linked != inode),
        }
        disk.tree.files.insert(inode, File::holding(bytes.into()));
        at
    }
}

/// Tries each damage on each kind of file, in a store whose power was cut as soon as it was durable.
pub fn check(subject: &Subject, sector_bytes: usize, seed: u64) {
    let (mut owner, mount) =
        (Owner::new(seed, subject.load), Mount::new(Tree::new(sector_bytes)).unwrap());
    let engine = subject.engine(&mount.stores(), 0);
    owner.open(&*engine).unwrap();
    let mut moments = Vec::new();
    for rounds_left in (0..ROUNDS_BEFORE).rev() {
        owner.write_and_read(&*engine).and_then(|()| owner.make_durable(&*engine)).unwrap();
        if rounds_left < MOMENTS {
            let random = owner.random.clone();
            let tree = mount.disk().tree.after_power_cut(Survival::NONE, &mut owner.random);
            moments.insert(0, (tree, owner.fork(owner.durable)));
            owner.random = random;
        }
    }
    drop(engine);

    let mut is_noticed = |damage: Damage, (tree, then): &mut (Tree, Owner), kind: &str| {
        let Some(files) = files_by_kind(tree).remove(kind) else { return false };
        let (path, inode) = files.choose(&mut owner.random).unwrap();
        let mount = Mount::new(tree.clone()).unwrap();
        let at = damage.inflict(&mut mount.disk(), *inode, &mut owner.random);
        during(format!("{damage:?} at {at} of {}", path.display()), || {
            use_store(subject, then.fork(then.durable), &mount, damage)
        })
    };
    let kinds = files_by_kind(&moments[0].0);
    assert!(subject.files_with_rows.iter().all(|it| kinds.contains_key(*it)), "{kinds:?}");
    for (kind, files) in kinds {
        let has_rows = subject.files_with_rows.contains(&&*kind);
        for damage in Damage::ALL {
            // Damage often strikes garbage, which shows nothing.
            let tries = if has_rows { TRIES_MAX } else { 1 };
            let count = if kind == ".journal" { MOMENTS } else { 1 };
            let has_struck = moments
                .iter_mut()
                .take(count)
                .any(|it| (0..tries).any(|_| is_noticed(damage, it, &kind)));
            assert!(has_struck || !has_rows, "{damage:?} never struck a row of {files:?}");
        }
    }
}

fn files_by_kind(tree: &Tree) -> BTreeMap<String, Vec<(PathBuf, Inode)>> {
    let mut kinds = BTreeMap::<_, Vec<_>>::new();
    for (path, inode) in tree.paths() {
        if tree.files.get(&inode).is_some_and(|file| !file.bytes().is_empty()) {
            kinds.entry(kind_of(path.file_name().unwrap())).or_default().push((path, inode));
        }
    }
    kinds
}

/// Uses the store as storage does, which moves it to quarantine once it is corrupt. Says whether it did.
fn use_store(subject: &Subject, mut owner: Owner, mount: &Mount, damage: Damage) -> bool {
    let stores = subject.stores(&mount.stores(), 0);
    let engine = stores.live();
    // A bad sector may also be reported as what it is, except by a sound store's opening and scans.
    let is_corrupt = |outcome: Result<()>, may_be_io: bool| match outcome {
        Ok(()) => false,
        Err(EngineError::Corrupt(_)) => true,
        Err(EngineError::Io(_)) if may_be_io && damage == Damage::BadSector => false,
        Err(error) => panic!("{error}"),
    };
    let mut is_noticed = false;
    for round in 0..=ROUNDS_AFTER {
        if round % ROUNDS_AFTER == 0 {
            is_noticed |= is_corrupt(owner.open(&*engine), false)
                || owner
                    .check_in_parts(&*engine, PARTS)
                    .into_iter()
                    .filter(|it| is_corrupt(it.clone(), false))
                    .count()
                    > 0;
        }
        if is_noticed {
            break;
        }
        let written = owner.write_and_read(&*engine).and_then(|()| owner.make_durable(&*engine));
        if written.is_err() {
            is_noticed = is_corrupt(written, true) || is_corrupt(owner.open(&*engine), false);
        }
    }
    block_on(engine.close()).unwrap();
    if is_noticed {
        block_on(stores.rename(Place::Live, Place::Quarantine(1))).unwrap();
        let old = stores.damaged(Place::Quarantine(1), 1);
        match owner.open(&*old) {
            Ok(()) => owner
                .check_in_parts(&*old, PARTS)
                .into_iter()
                .for_each(|it| _ = is_corrupt(it, true)),
            failed => _ = is_corrupt(failed, true),
        }
    }
    is_noticed
}
