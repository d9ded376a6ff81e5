//! Times the engine on shapes of data other than Quillbox's. Every answer is checked.
//!
//! `cargo bench --workspace --bench shapes -- [SHAPE...]` prints the wall time and the CPU time of a row, for
//! each phase. CPU time is that of all threads. Stores go in `$TMPDIR`, and take up to 2 GB.
//! The kernel's cache is not limited, so an index that is beyond the engine's memory is read from there.
//!
//! `-- fill MEBIBYTES GIGABYTES...` instead [fills](fill) one store that has so much memory to each size.
#![allow(clippy::disallowed_methods, reason = "it times real engines")]

mod fill;
mod shapes;
mod trial;

use ledgerline_engine::{Engine, NativeEngine};

use crate::trial::Trial;

#[global_allocator]
static HEAP: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// An engine has this much for itself and as much for its cache, as in a node of 256 MiB.
const MEMORY_BYTES: usize = 32 << 20;

fn main() {
    let wanted = Vec::from_iter(std::env::args().skip(1).filter(|it| !it.starts_with('-')));
    println!("{:<44}{:>13}{:>13}", "µs for a row", "wall", "CPU");
    if wanted.first().is_some_and(|it| it == "fill") {
        let mut numbers =
            wanted[1..].iter().map(|it| it.parse::<u64>().expect("a size is a number"));
        let (folder, mut trial) = begin((numbers.next().expect("give the memory") << 19) as usize);
        return fill::run(&mut trial, folder.path(), numbers);
    }
    for (shape, run) in shapes::ALL {
        if wanted.is_empty() || wanted.iter().any(|it| it == shape) {
            let (_folder, mut trial) = begin(MEMORY_BYTES);
            run(&mut trial);
            trial.print_phases(shape);
        }
    }
}

/// The engine has `memory_bytes` twice.
fn begin(memory_bytes: usize) -> (tempfile::TempDir, Trial) {
    let folder = tempfile::tempdir().unwrap();
    let engine = NativeEngine::new(folder.path(), memory_bytes, 0);
    engine.set_cache_bytes(memory_bytes);
    (folder, Trial::new(Box::new(engine), rand::random()))
}
