//! Telling how large and how busy ranges are, and where they could be cut.

use ledgerline_protocol::messages::storage::{Cut, Measure, Measurement};
use ledgerline_protocol::{Key, KeyRange};

use super::store::Store;
use super::traffic::{Counts, Traffic};
use super::window::LATEST;

const CUTS_MAX: u64 = 10_000;

pub fn measure(store: &Store, traffic: &mut Traffic, request: &Measure) -> Vec<Measurement> {
    traffic.expire();
    let (by_time, traffic) = (&*traffic, traffic.by_key());
    let measure = |range: &KeyRange| {
        let bytes = store.sizes.weights(range).map(|(_, bytes)| bytes).sum();
        let Counts { read_work, write_work, written_bytes: written_bytes_per_second, .. } =
            traffic.rates(range);
        let cuts = match request.cut {
            Some(Cut::EveryBytes(piece)) => {
                cuts(store.sizes.weights(range), u64::div_ceil(bytes, piece.max(1)))
            }
            Some(Cut::ByTraffic(pieces)) => cuts(traffic.weights(range), pieces.into()),
            None => Vec::new(),
        };
        let is_by_bytes = matches!(request.cut, Some(Cut::EveryBytes(_)));
        let reach = is_by_bytes.then(|| by_time.ordered_writes_reach(range)).flatten();
        let growing_end = reach.map(|reach| room_ahead(store, reach, &range.end));
        Measurement { bytes, read_work, write_work, written_bytes_per_second, cuts, growing_end }
    };
    request.ranges.iter().map(measure).collect()
}

/// From a key that has just been written to about where older data begins, or else to `end`.
fn room_ahead(store: &Store, reach: &[u8], end: &Key) -> KeyRange {
    let rest = KeyRange::new(Key::copy_from_slice(reach), end.clone());
    let is_older = |key: &&[u8]| *key > reach && store.window.get(key, LATEST).is_none();
    let older = store.sizes.weights(&rest).map(|(key, _)| key).find(is_older);
    KeyRange::new(rest.begin.clone(), older.map_or(end.clone(), Key::copy_from_slice))
}

/// Keys that cut `weights`, which are in key order, into at most `pieces` of similar weight.
/// None is the first key, so all are strictly inside its range.
fn cuts<'a>(weights: impl Iterator<Item = (&'a [u8], u64)> + Clone, pieces: u64) -> Vec<Key> {
    let piece =
        weights.clone().map(|(_, weight)| weight).sum::<u64>().div_ceil(pieces.clamp(1, CUTS_MAX));
    let mut cuts = Vec::new();
    let mut previous = None;
    let mut before = 0;
    for (key, weight) in weights {
        let is_due = before + weight / 2 >= piece * (cuts.len() as u64 + 1);
        if is_due
            && cuts.len() as u64 + 1 < pieces
            && previous.is_some_and(|previous| previous < key)
        {
            cuts.push(Key::copy_from_slice(key));
        }
        previous = Some(key);
        before += weight;
    }
    cuts
}
