//! Transactions that read before they have a read version, as most programs do, so that the client
//! makes early reads. They change what they read, often with no conflict range.

use futures::{
    FutureExt,
    future::{OptionFuture, try_join, try_join_all, try_join3},
};
use ledgerline_client::Options;
use ledgerline_protocol::{Key, KeyRange, Prefetch};

use super::{Mix, Worker};
use crate::model::{LEDGER, Query, Write};

/// Only snapshot reads touch these, since a write without a conflict range would break P3.
const OWN: KeyRange = KeyRange::of_static(b"model/early/", b"model/early0");
/// Each points at the key with its digit under either of the prefixes, which lie on both sides.
const ENTRIES: KeyRange = KeyRange::of_static(b"model/early/.", b"model/early/:");
const TARGETS: [&str; 2] = ["model/early/-", "model/early/z"];

pub async fn transact(worker: &Worker, mix: &Mix) {
    let rng = &worker.rng;
    let key = || Key::from(format!("model/early/{}", rng.below(3)));
    let options = Options { retry_limit: Some(2), ..Options::default() };
    let transaction = worker.transact(options, async |attempt| {
        let queries = (0..rng.within(0..=2)).map(|_| {
            let across = KeyRange::new(OWN.begin, mix.query(rng).range.end);
            let range = rng.pick(&[OWN, LEDGER, across, mix.query(rng).range]);
            Query { range, reverse: rng.chance(0.7), limit: rng.within(1..=5), snapshot: true }
        });
        let version = attempt.take_read_version();
        let scans = try_join_all(queries.map(|query| attempt.get_range(query)));
        let reads = try_join(attempt.get(key(), true), scans);
        let (targets, query) =
            (rng.pick(&TARGETS), Query { snapshot: true, ..Query::all_of(ENTRIES) });
        let target = || Key::from(format!("{targets}{}", rng.below(3)));
        let prefetch =
            Prefetch::new(OWN.begin.len(), targets.as_bytes(), b"").expect("it is sound");
        let entries =
            OptionFuture::from(rng.chance(0.5).then(|| attempt.get_range_with(query, prefetch)));
        if try_join3(version, reads, entries.map(Option::transpose)).await?.2.is_some() {
            attempt.get(target(), true).await?;
            attempt.without_write_conflicts().write(Write::Set(target(), rng.bytes(8).into()));
        }
        if rng.chance(0.6) {
            let write = Write::Set(key(), rng.bytes(rng.pick(&[8, 300])).into());
            let writer = if rng.chance(0.6) { attempt.without_write_conflicts() } else { attempt };
            writer.write(write);
        }
        Ok(())
    });
    transaction.await;
}
