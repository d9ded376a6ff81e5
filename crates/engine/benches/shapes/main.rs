//! Compares engines on shapes of data other than Quillbox's. Every answer is checked.
//!
//! `cargo bench --workspace --bench shapes -- [SHAPE...]` prints the wall time and the CPU time of a row, for
//! each phase and engine. CPU time is that of all threads. Stores go in `$TMPDIR`, and take up to 2 GB.
//! The kernel's cache is not limited, so an index that is beyond the engine's memory is read from there.
#![allow(clippy::disallowed_methods, reason = "it times real engines")]

mod shapes;
mod trial;

use std::path::Path;

use ledgerline_engine::{Engine, NativeEngine, RocksEngine};

use crate::trial::Trial;

#[global_allocator]
static HEAP: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// An engine has this much for itself and as much for its cache, as in a node of 256 MiB.
const MEMORY_BYTES: usize = 32 << 20;

type Make = fn(&Path) -> Box<dyn Engine>;

const ENGINES: &[(&str, Make)] = &[
    ("rocksdb", |folder| Box::new(RocksEngine::new(folder, MEMORY_BYTES))),
    ("native", |folder| Box::new(NativeEngine::new(folder, MEMORY_BYTES, 0))),
];

fn main() {
    let wanted = Vec::from_iter(std::env::args().skip(1).filter(|it| !it.starts_with('-')));
    let names = String::from_iter(ENGINES.iter().map(|(name, _)| format!("{name:>22}")));
    println!("{:<44}{names}", "µs for a row: wall, CPU");
    for (shape, run) in shapes::ALL {
        if !wanted.is_empty() && !wanted.iter().any(|it| it == shape) {
            continue;
        }
        let seed = rand::random();
        let results = Vec::from_iter(ENGINES.iter().map(|(_, make)| {
            let folder = tempfile::tempdir().unwrap();
            let engine = make(folder.path());
            engine.set_cache_bytes(MEMORY_BYTES);
            let mut trial = Trial::new(engine, seed);
            run(&mut trial);
            trial.phases
        }));
        for (index, phase) in results[0].iter().enumerate() {
            let costs = results.iter().map(|phases| &phases[index]);
            let costs = costs.map(|it| format!("{:>13.3}{:>9.3}", it.wall_micros, it.cpu_micros));
            println!("{shape:<14}{:<30}{}", phase.name, String::from_iter(costs));
        }
    }
}
