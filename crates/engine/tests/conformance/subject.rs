//! The engine under test, and running a check on it for each seed and size of sector.

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::Path;
use std::rc::Rc;

use ledgerline_engine::{Custody, Engine};

use crate::model::Load;
use crate::mount::Mount;
use crate::tree::Tree;

/// Both are less than the data, so that an engine must write out and read back. They take turns.
const MEMORY_BYTES: [usize; 2] = [2 << 20, 128 << 10];

pub struct Subject {
    /// The stores in a folder, with so many bytes of memory.
    pub open: fn(&Path, usize) -> Box<dyn Custody>,
    pub load: Load,
    /// Calls that show that the work has reached all parts of the engine, as a `Moment` names them.
    pub cuts_expected: &'static [&'static str],
    /// The kinds of file in which each kind of damage must be seen to strike a row.
    pub files_with_rows: &'static [&'static str],
}

impl Subject {
    pub fn stores(&self, folder: &Path, boot: usize) -> Box<dyn Custody> {
        (self.open)(folder, MEMORY_BYTES[boot % MEMORY_BYTES.len()])
    }

    pub fn engine(&self, folder: &Path, boot: usize) -> Rc<dyn Engine> {
        self.stores(folder, boot).live()
    }
}

pub fn has_fuse() -> bool {
    let mount = Mount::new(Tree::new(512));
    mount.inspect_err(|error| eprintln!("not tested: cannot mount with FUSE: {error}")).is_ok()
}

pub fn run(check: fn(&Subject, usize, u64), subject: &Subject, sector_sizes: &[usize]) {
    std::thread::scope(|scope| {
        for (index, &sector_bytes) in (0..).zip(sector_sizes) {
            scope.spawn(move || {
                for seed in seeds() {
                    let own_seed = seed * sector_sizes.len() as u64 + index;
                    during(format!("seed {seed}, sectors of {sector_bytes}"), || {
                        check(subject, sector_bytes, own_seed)
                    });
                }
            });
        }
    });
}

fn seeds() -> Range<u64> {
    let Ok(seeds) = std::env::var("ENGINE_SEEDS") else { return 0..1 };
    let range = seeds
        .split_once("..")
        .and_then(|(first, end)| Some(first.parse().ok()?..end.parse().ok()?));
    range
        .filter(|it: &Range<u64>| !it.is_empty())
        .expect("ENGINE_SEEDS must be a range, such as 1..100")
}

/// Says what was being done if `work` panics.
pub fn during<T>(what: String, work: impl FnOnce() -> T) -> T {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| {
        eprintln!("  during: {what}");
        resume_unwind(panic)
    })
}
