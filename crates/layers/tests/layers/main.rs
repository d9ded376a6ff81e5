//! The layers on the store in memory. The simulator runs the same cases on the real client.

mod cases;

use ledgerline_layers::memory::MemoryStore;

fn run(case: impl AsyncFnOnce(MemoryStore) + 'static) {
    futures::executor::block_on(case(MemoryStore::default()));
}
