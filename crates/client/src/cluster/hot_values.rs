//! The values of keys that this client reads again and again, so that their three owners do not bound those reads.
//!
//! Each round of read versions probes the *hot* keys, as for an [early read](ledgerline_protocol::early_reads), but with no
//! read at storage. A proof extends the versions at which the value is known, and gets at those are answered here.
//! Gets at any other version share one request, whose answer becomes the known value.
//!
//! - A value is used only between the version at which it was read and the last at which it was proven.
//! - A proof counts only if its base is not above the versions that are known already.
//! - All is forgotten when the generation changes, since another history may use the same versions.

use std::time::Duration;

use ledgerline_protocol::{
    Key, METADATA_VERSION_KEY, SYSTEM_BEGIN, Value, Version, early_reads::Proof,
    messages::storage::Get,
};
use ledgerline_runtime::Instant;
use parking_lot::Mutex;

use super::pipeline::Generation;

/// Any others are read as usual. These and their lengths leave nearly all of a round's probes to early reads.
const KEYS_MAX: usize = 16;
const KEY_BYTES_MAX: usize = 256;
/// Each round takes one credit from a hot key, and each get earns it this many. Without any, it is forgotten.
const CREDIT_FOR_A_GET: u32 = 4;
const CREDIT_MAX: u32 = 64;
const PROOFS_MAX: u8 = 8;
/// In time and in versions. Older reads go to storage, which knows when they are too old.
pub(super) const AGE_MAX: Duration = Duration::from_secs(1);
/// A value that is further behind is not probed, since the round's early reads would have to go back as far.
const LAG_MAX: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct HotValues(pub Mutex<Table>);

#[derive(Default)]
pub(super) struct Table {
    pub keys: Vec<HotKey>,
    serials: u64,
    /// With the first and the highest read version that it has granted.
    generation: Option<(Generation, Version, Version)>,
}

pub(super) struct HotKey {
    /// A key that is forgotten and comes back has another.
    pub serial: u64,
    pub hash: u64,
    pub key: Key,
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
    pub fn add(&mut self, hash: u64, key: &Key) -> bool {
        let is_ordinary = *key < SYSTEM_BEGIN || key == METADATA_VERSION_KEY;
        if self.keys.len() == KEYS_MAX || key.len() > KEY_BYTES_MAX || !is_ordinary {
            return false;
        }
        self.serials += 1;
        let (serial, key, credit) = (self.serials, key.clone(), CREDIT_FOR_A_GET);
        self.keys.push(HotKey { serial, hash, key, known: None, credit, proofs: 0 });
        true
    }

    pub fn learn(&mut self, serial: u64, version: Version, value: Option<Value>, heard: Instant) {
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
    pub fn on_get(&mut self) {
        self.credit = CREDIT_MAX.min(self.credit + CREDIT_FOR_A_GET);
    }

    pub fn value_at(&self, version: Version, now: Instant) -> Option<&Option<Value>> {
        let Known { value, from, through, heard, .. } = self.known.as_ref()?;
        let is_recent = now - *heard < AGE_MAX && through.time_since(version) < AGE_MAX;
        ((*from..=*through).contains(&version) && is_recent).then_some(value)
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
