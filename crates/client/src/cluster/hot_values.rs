//! The values of keys that this client reads again and again, so that their three owners do not bound those reads.
//!
//! Each round of read versions probes the *hot* keys, as for an [early read](ledgerline_protocol::early_reads), but with no
//! read at storage. A proof extends the versions at which the value is known, and gets at those are answered here.
//! Gets at any other version share one request, whose answer becomes the known value.
//!
//! - A value is used only between the version at which it was read and the last at which it was proven.
//! - A proof counts only if its base is not above the versions that are known already.
//! - All is forgotten when the generation changes, since another history may use the same versions.

use std::{
    collections::BTreeMap,
    hash::BuildHasher,
    task::{Context, Poll},
    time::Duration,
};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use ledgerline_protocol::{
    Key, METADATA_VERSION_KEY, SYSTEM_BEGIN, Value, Version, early_reads::Proof,
    messages::storage::Get,
};
use ledgerline_runtime::{Instant, Runtime, probe, provoke};
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;

use super::{
    pipeline::Generation,
    read_queue::Read,
    reply::{self, Delivery},
};
use crate::Result;

/// Any others are read as usual. These and their lengths leave nearly all of a round's probes to early reads.
const KEYS_MAX: usize = 16;
const KEY_BYTES_MAX: usize = 256;
/// A key is hot once it leads the other keys of its counter by this many gets, and two of them are at one version.
/// So it is never one that only a single transaction after another reads and writes.
const LEAD_MIN: u8 = 32;
/// So a key needs about one get in this many.
const COUNTERS: usize = 256;
/// Each round takes one credit from a hot key, and each get earns it this many. Without any, it is forgotten.
const CREDIT_FOR_A_GET: u32 = 4;
const CREDIT_MAX: u32 = 64;
const PROOFS_MAX: u8 = 8;
/// In time and in versions. Older reads go to storage, which knows when they are too old.
const AGE_MAX: Duration = Duration::from_secs(1);
/// A value that is further behind is not probed, since the round's early reads would have to go back as far.
const LAG_MAX: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct HotValues(Mutex<Table>);

#[derive(Default)]
struct Table {
    keys: Vec<HotKey>,
    serials: u64,
    /// With the first and the highest read version that it has granted.
    generation: Option<(Generation, Version, Version)>,
}

struct HotKey {
    /// A key that is forgotten and comes back has another.
    serial: u64,
    hash: u64,
    key: Key,
    known: Option<Known>,
    credit: u32,
    /// Each proof adds one, and each failure halves them.
    proofs: u8,
}

struct Known {
    value: Option<Value>,
    from: Version,
    through: Version,
    heard: Instant,
    has_failed: bool,
}

/// The hot keys that a round probes, in its first places.
#[derive(Default)]
pub(super) struct HotProbes {
    /// The round's base must not be above this.
    pub base_max: Option<Version>,
    /// With their serials, and whether their proofs are likely.
    keys: Vec<(u64, Key, bool)>,
}

impl HotProbes {
    pub fn keys(&self) -> impl ExactSizeIterator<Item = &Key> {
        self.keys.iter().map(|(_, key, _)| key)
    }

    /// The round's early reads need a newer base, at which some of these will not be proven.
    pub fn give_way(&mut self) {
        self.base_max = None;
        self.keys.iter_mut().for_each(|(.., is_likely)| *is_likely = false);
    }

    /// Whether a get should wait for the proof, and not be an early read.
    pub fn spares(&self, get: &Get) -> bool {
        self.keys.iter().any(|(_, key, is_likely)| *is_likely && *key == get.key)
    }
}

impl HotValues {
    pub fn begin_round(&self, now: Instant) -> HotProbes {
        let Table { keys, generation, .. } = &mut *self.0.lock();
        let (mut probes, newest) = (HotProbes::default(), generation.map(|(.., last)| last));
        keys.retain(|it| it.credit > 0);
        for HotKey { serial, key, known, credit, proofs, .. } in keys {
            *credit -= 1;
            let is_recent = |it: &&Known| {
                now - it.heard < AGE_MAX
                    && newest.is_some_and(|v| v.time_since(it.through) < LAG_MAX)
            };
            if let Some(&Known { through, .. }) = known.as_ref().filter(is_recent) {
                probes.base_max = Some(probes.base_max.map_or(through, |it| it.min(through)));
                probes.keys.push((*serial, key.clone(), *proofs > 0));
            }
        }
        probes
    }

    /// Must come before any get learns of `version`. `generation` is `None` if it changed during the round.
    pub fn end_round(
        &self,
        probes: &HotProbes,
        (base, proof): (Version, Proof),
        (generation, version): (Option<Generation>, Version),
        now: Instant,
    ) {
        let table = &mut *self.0.lock();
        match &mut table.generation {
            Some((present, _, last)) if generation == Some(*present) => *last = version.max(*last),
            other => {
                *other = generation.map(|it| (it, version, version));
                table.keys.clear();
            }
        }
        for (place, (serial, ..)) in probes.keys.iter().enumerate() {
            let Some(at) = table.keys.iter().position(|it| it.serial == *serial) else { continue };
            let hot = &mut table.keys[at];
            let known = hot.known.as_mut().expect("it was probed");
            if base <= known.through && proof.holds(place, base, version) {
                (known.through, known.heard) = (known.through.max(version), now);
                hot.proofs = PROOFS_MAX.min(hot.proofs + 1);
            } else if base < known.from || std::mem::replace(&mut known.has_failed, true) {
                // The rounds that are under way all fail for the same write.
            } else if hot.proofs == 0 {
                // It changes too often.
                table.keys.swap_remove(at);
            } else {
                hot.proofs /= 2;
            }
        }
    }
}

impl Table {
    fn add(&mut self, hash: u64, key: &Key) -> bool {
        let is_ordinary = *key < SYSTEM_BEGIN || key == METADATA_VERSION_KEY;
        if self.keys.len() == KEYS_MAX || key.len() > KEY_BYTES_MAX || !is_ordinary {
            return false;
        }
        self.serials += 1;
        let (serial, key, credit) = (self.serials, key.clone(), CREDIT_FOR_A_GET);
        self.keys.push(HotKey { serial, hash, key, known: None, credit, proofs: 0 });
        true
    }

    fn learn(&mut self, serial: u64, version: Version, value: Option<Value>, heard: Instant) {
        let is_of_generation = self.generation.is_some_and(|(_, first, _)| first <= version);
        let is_newer = |hot: &HotKey| hot.known.as_ref().is_none_or(|it| it.through < version);
        if let Some(hot) = self.keys.iter_mut().find(|it| it.serial == serial && is_newer(it))
            && is_of_generation
        {
            hot.known =
                Some(Known { value, from: version, through: version, heard, has_failed: false });
        }
    }
}

impl HotKey {
    fn value_at(&self, version: Version, now: Instant) -> Option<&Option<Value>> {
        let Known { value, from, through, heard, .. } = self.known.as_ref()?;
        let is_recent = now - *heard < AGE_MAX && through.time_since(version) < AGE_MAX;
        ((*from..=*through).contains(&version) && is_recent).then_some(value)
    }
}

type Row = (Key, Option<Value>);
/// A hot key's serial, and the version at which it is being read.
type FetchId = (u64, Version);

/// The part of the task that sends reads which finds the hot keys, and answers their gets.
pub(super) struct HotReads<'a> {
    values: &'a HotValues,
    runtime: &'a Runtime,
    /// A key's hash picks a counter, which holds the hash of its leading key, the lead, and the version of its last get.
    counters: Box<[(u64, u8, Version); COUNTERS]>,
    waiting: BTreeMap<FetchId, Vec<Read<Get>>>,
    fetches: FuturesUnordered<BoxFuture<'a, (FetchId, Option<Result<Row>>)>>,
}

impl<'a> HotReads<'a> {
    pub fn new(values: &'a HotValues, runtime: &'a Runtime) -> Self {
        let (counters, waiting) = (Box::new([Default::default(); COUNTERS]), BTreeMap::new());
        Self { values, runtime, counters, waiting, fetches: FuturesUnordered::new() }
    }

    /// Takes the gets of hot keys out of those that are about to be sent, and puts in what those need.
    pub fn intercept(&mut self, gets: &mut Vec<Read<Get>>, now: Instant) {
        if gets.is_empty() {
            return;
        }
        let (mut table, mut answered) = (self.values.0.lock(), Vec::new());
        let is_hot = |read: &mut Read<Get>| {
            let (key, hash) = (&read.request.key, FxBuildHasher.hash_one(&read.request.key[..]));
            table.keys.iter().any(|it| it.hash == hash && it.key == *key)
                || self.has_lead(hash, read.request.version) && table.add(hash, key)
        };
        for read in Vec::from_iter(gets.extract_if(.., is_hot)) {
            let (Get { version, key }, is_early) = (&read.request, read.early.is_some());
            let hot = table.keys.iter_mut().find(|it| it.key == *key).expect("it was just seen");
            hot.credit = CREDIT_MAX.min(hot.credit + CREDIT_FOR_A_GET);
            let id = (hot.serial, *version);
            match hot.value_at(*version, now) {
                // Its rows are used only with a proof of its own.
                Some(_) if is_early => gets.push(read),
                Some(value) => answered.push((read, value.clone())),
                None => {
                    if !self.waiting.contains_key(&id) {
                        gets.push(self.fetch(id, read.request.clone()));
                    }
                    let waiting = self.waiting.entry(id).or_default();
                    if is_early { gets.push(read) } else { waiting.push(read) }
                }
            }
        }
        drop(table);
        let mut delivery = Delivery::new();
        for (read, value) in answered {
            probe("client: knew a hot key's value");
            delivery.add(read.reply, Ok((read.request.key, value)));
        }
        delivery.send();
    }

    /// Counts one get.
    fn has_lead(&mut self, hash: u64, version: Version) -> bool {
        let (leader, lead, last) = &mut self.counters[hash as usize % COUNTERS];
        *leader = if *lead == 0 { hash } else { *leader };
        *lead = if *leader == hash { LEAD_MIN.min(*lead + 1) } else { *lead - 1 };
        let is_repeat = *leader == hash && std::mem::replace(last, version) == version;
        let is_hot = is_repeat && *lead == LEAD_MIN;
        *lead = if is_hot { 0 } else { *lead };
        is_hot || provoke("client: took any key for a hot one")
    }

    fn fetch(&mut self, id: FetchId, request: Get) -> Read<Get> {
        let (sender, reply) = reply::channel();
        let fetch = self.runtime.timeout(AGE_MAX, reply).map(move |it| (id, it.ok()));
        self.fetches.push(fetch.boxed());
        Read::new(request, sender)
    }

    /// Answers those who have shared a request. If that took too long, they are added to `gets`, to be sent one by one.
    pub fn poll(&mut self, gets: &mut Vec<Read<Get>>, now: Instant, cx: &mut Context<'_>) {
        while let Poll::Ready(Some((id, reply))) = self.fetches.poll_next_unpin(cx) {
            let waiting = self.waiting.remove(&id).unwrap_or_default();
            let Some(reply) = reply else {
                gets.extend(waiting);
                continue;
            };
            if let Ok((_, value)) = &reply {
                self.values.0.lock().learn(id.0, id.1, value.clone(), now);
            }
            waiting.into_iter().for_each(|read| read.reply.send(reply.clone()));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// It has read a hot key at version 100 of the first generation.
    fn knowing_a_value() -> HotValues {
        let values = HotValues::default();
        round(&values, 1, [0, 100]);
        assert!(values.0.lock().add(0, &Key::from("key")));
        values.0.lock().learn(1, Version(100), None, Instant::default());
        values
    }

    /// One that proves all its probes.
    fn round(values: &HotValues, ordinal: u64, versions: [u64; 2]) {
        let ([base, version], now) = (versions.map(Version), Instant::default());
        let granted = (Some(((0, ordinal), None)), version);
        values.end_round(&values.begin_round(now), (base, Proof::UNOPPOSED), granted, now);
    }

    fn versions_known(values: &HotValues) -> Vec<u64> {
        let keys = &values.0.lock().keys;
        let is_known = |at: &u64| {
            keys.iter().any(|it| it.value_at(Version(*at), Instant::default()).is_some())
        };
        (0..200).filter(is_known).collect()
    }

    #[test]
    fn a_value_is_known_from_its_read_for_as_far_as_proofs_reach_without_a_gap() {
        let values = knowing_a_value();
        round(&values, 1, [90, 102]);
        round(&values, 1, [103, 110]);
        assert_eq!(versions_known(&values), [100, 101, 102]);
    }

    #[test]
    fn no_value_is_known_in_another_generation() {
        let values = knowing_a_value();
        round(&values, 2, [100, 102]);
        assert_eq!(versions_known(&values), [0; 0]);
    }
}
