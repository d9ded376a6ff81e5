//! Many small rows that seldom change, read in overlapping pieces.
//!
//! The other workloads rewrite their rows so often that the window answers most reads. These rows
//! come from the engine and its cache, where one read must not spoil the answer to the next.

use ledgerline_client::Options;
use ledgerline_protocol::{Key, KeyRange};

use super::Worker;
use crate::model::{Query, Write};

/// Several times what the cache reads in one go.
const ROWS: usize = 400;

fn key(index: usize) -> Key {
    format!("model/a/{index:03}").into()
}

pub async fn browse(worker: &Worker) {
    let rng = &worker.rng;
    let options = Options { retry_limit: Some(10), ..Options::default() };
    let browse = worker.transact(options, async |attempt| {
        attempt.take_read_version().await?;
        // A scan that its limit or its end cuts short, and then a look at what lies beyond.
        let (first, width) = (rng.below(ROWS), rng.magnitude(2.0, ROWS as f64) as usize);
        let range = KeyRange::new(key(first), key(ROWS.min(first + width)));
        let limit = rng.pick(&[1, 3, 20, usize::MAX]);
        let query = Query { range, reverse: rng.chance(0.5), limit, snapshot: true };
        // The rows are written at first, and again once the clears have left wide holes.
        if attempt.get_range(query).await?.is_empty()
            && (attempt.get(key(0), false).await?.is_none() || width >= 10)
        {
            (0..ROWS).for_each(|index| attempt.write(Write::Set(key(index), rng.bytes(2).into())));
            return Ok(());
        }
        for _ in 0..3 {
            attempt.get(key(first + rng.below(width)), true).await?;
        }
        if rng.chance(0.05) {
            attempt.write(Write::Add(key(rng.below(ROWS)), 1));
        }
        // Nothing soon writes these rows again, so a replica that misses the clear stays wrong.
        if rng.chance(0.15) {
            let end = key(ROWS.min(first + rng.within(2..=30)));
            attempt.write(Write::ClearRange(KeyRange::new(key(first), end)));
        }
        Ok(())
    });
    browse.await;
}
