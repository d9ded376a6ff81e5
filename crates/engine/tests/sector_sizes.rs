//! Direct reads and writes work whatever the size of the disk's sectors.
#![cfg(target_os = "linux")]

mod churn;
mod volume;

use churn::Churn;
use futures::executor::block_on;
use ledgerline_engine::{Engine, NativeEngine};
use volume::{SECTOR_SIZES, Volume};

/// So little that the values are read around the kernel's cache.
const MEMORY_BYTES: usize = 256 << 10;
const RESERVE_BYTES: u64 = MEMORY_BYTES as u64 / 2;

/// On larger sectors than it was written on, a value file may end inside one.
#[test]
fn a_store_works_on_each_size_of_sector_and_can_be_copied_to_the_next() {
    let (mut last, mut writes) = (None::<Volume>, 0);
    for volume in SECTOR_SIZES.into_iter().chain([512]).filter_map(Volume::with_sectors) {
        if let Some(last) = &last {
            assert!(volume.shell(&format!("cp -r {}/live root", last.root().display())));
        }
        let engine = NativeEngine::new(volume.root(), MEMORY_BYTES, RESERVE_BYTES);
        let mut churn = block_on(Churn::open_and_check(&engine));
        assert_eq!(churn.writes, writes);
        (0..40).for_each(|_| block_on(churn.write(&engine)).unwrap());
        block_on(engine.make_durable()).unwrap();
        block_on(churn.check(&engine)).unwrap();
        drop(engine);
        (last, writes) = (Some(volume), churn.writes);
    }
}
