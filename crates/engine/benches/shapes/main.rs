//! Times the engine on shapes of data other than Quillbox's. Every answer is checked.
//!
//! `cargo bench --workspace --bench shapes -- [SHAPE...]` prints the wall time and the CPU time of a row, for
//! each phase. CPU time is that of all threads. Stores go in `$TMPDIR`, and take up to 2 GB.
//! The kernel's cache is not limited, so an index that is beyond the engine's memory is read from there.
#![allow(clippy::disallowed_methods, reason = "it times real engines")]

mod shapes;
mod trial;

use ledgerline_engine::{Engine, NativeEngine};

use crate::trial::{Phase, Trial};

#[global_allocator]
static HEAP: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// An engine has this much for itself and as much for its cache, as in a node of 256 MiB.
const MEMORY_BYTES: usize = 32 << 20;

fn main() {
    let wanted = Vec::from_iter(std::env::args().skip(1).filter(|it| !it.starts_with('-')));
    println!("{:<44}{:>13}{:>9}", "µs for a row", "wall", "CPU");
    for (shape, run) in shapes::ALL {
        if !wanted.is_empty() && !wanted.iter().any(|it| it == shape) {
            continue;
        }
        let folder = tempfile::tempdir().unwrap();
        let engine = NativeEngine::new(folder.path(), MEMORY_BYTES, 0);
        engine.set_cache_bytes(MEMORY_BYTES);
        let mut trial = Trial::new(Box::new(engine), rand::random());
        run(&mut trial);
        for Phase { name, wall_micros, cpu_micros } in &trial.phases {
            println!("{shape:<14}{name:<30}{wall_micros:>13.3}{cpu_micros:>9.3}");
        }
    }
}
