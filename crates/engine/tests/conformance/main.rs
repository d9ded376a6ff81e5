//! What any engine must pass, on real files, against a plain model.
//!
//! An [`owner`] writes and reads at random, and checks each answer against the [`model`]. The disk under it is
//! a [`tree`] in memory behind a FUSE [`mount`], or else ext4. The checks are [`power_cuts`], [`recovery`],
//! [`damage`], [`custody`] and [`real_disk`], on three sizes of sector. An engine joins with a
//! [`Subject`] and a line of `conformance!`.
//!
//! `ENGINE_SEEDS=1..100` runs them for longer. A seed fixes the writes, but not the timing of the engine's
//! threads. Mounting takes root. Without that, the tests say so and pass.
#![cfg(target_os = "linux")]
#![allow(clippy::disallowed_methods, reason = "these run on the real clock")]

mod conversion;
mod custody;
mod damage;
mod disk;
mod leftovers;
mod model;
mod mount;
#[path = "../old_store/mod.rs"]
mod old_store;
mod owner;
mod power_cuts;
mod real_disk;
mod recovery;
mod tree;
#[path = "../volume/mod.rs"]
mod volume;

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::Path;
use std::rc::Rc;

use ledgerline_engine::{Custody, Engine, NativeEngine};

/// Both are less than the data, so that an engine must write out and read back. They take turns.
const MEMORY_BYTES: [usize; 2] = [2 << 20, 128 << 10];

struct Subject {
    /// The stores in a folder, with so many bytes of memory.
    open: fn(&Path, usize) -> Box<dyn Custody>,
    /// Calls that show that the work has reached all parts of the engine, as a [`disk::Moment`] names them.
    cuts_expected: &'static [&'static str],
    /// The [kinds](disk::kind_of) of file in which each kind of damage must be seen to strike a row.
    files_with_rows: &'static [&'static str],
}

impl Subject {
    fn stores(&self, folder: &Path, boot: usize) -> Box<dyn Custody> {
        (self.open)(folder, MEMORY_BYTES[boot % MEMORY_BYTES.len()])
    }

    fn engine(&self, folder: &Path, boot: usize) -> Rc<dyn Engine> {
        self.stores(folder, boot).live()
    }
}

const NATIVE: Subject = Subject {
    open: |folder, bytes| {
        Box::new(NativeEngine::new(folder, bytes, bytes as u64 / 2).into_custody())
    },
    files_with_rows: &[".values", ".journal", "CHECKPOINT"],
    cuts_expected: &[
        "sync .values",
        "remove .values",
        "sync .journal",
        "remove .journal",
        "sync SYNCED",
        "rename to CHECKPOINT",
    ],
};

macro_rules! conformance {
    ($engine:ident, $subject:ident $(, $own_check:ident)*) => {
        mod $engine {
            use crate::{has_fuse, volume::SECTOR_SIZES};
            conformance!($subject, SECTOR_SIZES, true => real_disk);
            conformance!($subject, SECTOR_SIZES, has_fuse() => power_cuts, damage, custody);
            // These tear no write, so the size of a sector does not matter.
            conformance!($subject, [4096], has_fuse() => recovery $(, $own_check)*);
        }
    };
    ($subject:ident, $sector_sizes:expr, $can_run:expr => $($check:ident),*) => {
        $(#[test]
        fn $check() {
            if $can_run {
                crate::run(crate::$check::check, &crate::$subject, &$sector_sizes);
            }
        })*
    };
}

conformance!(native, NATIVE, conversion, leftovers);

fn has_fuse() -> bool {
    let mount = mount::Mount::new(tree::Tree::new(512));
    mount.inspect_err(|error| eprintln!("not tested: cannot mount with FUSE: {error}")).is_ok()
}

fn run(check: fn(&Subject, usize, u64), subject: &Subject, sector_sizes: &[usize]) {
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
fn during<T>(what: String, work: impl FnOnce() -> T) -> T {
    catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|panic| {
        eprintln!("  during: {what}");
        resume_unwind(panic)
    })
}
