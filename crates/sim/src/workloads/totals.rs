//! Bursts of blind additions to keys that nothing ever overwrites.
//!
//! A server that applies a mutation twice, or never, as it might at the seam between a copied
//! snapshot and the stream, then stays wrong until the audit. A later `Set` would have hidden it.

use ledgerline_client::Options;

use super::Worker;
use crate::model::Write;

/// Beside each of the other modelled keys, so that most shards that move hold a total.
const PLACES: [&str; 4] = ["model/0", "model/b", "model/d", "model/z"];
const BURST_MAX: usize = 8;

pub async fn add_to_all(worker: &Worker) {
    for _ in 0..worker.rng.within(1..=BURST_MAX) {
        let add = worker.transact(Options::default(), async |attempt| {
            PLACES.iter().for_each(|&place| attempt.write(Write::Add(place.into(), 1)));
            Ok(())
        });
        add.await;
    }
}
