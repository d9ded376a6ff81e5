//! What a store must hold after each write, and whether an answer agrees with that.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use ledgerline_engine::{Direction, KEY_END, SimpleBatch};
use rand::{Rng, RngCore, rngs::SmallRng};

const KEYS: usize = 1200;
const KEY_BYTES_MAX: usize = 10_000;
const VALUE_BYTES_MAX: usize = 100_000;

/// The value of each key, by the key's place among all.
pub type Values = Rc<Vec<Option<Rc<[u8]>>>>;

#[derive(Clone, Copy, PartialEq)]
pub enum Load {
    /// Between two flushes, most rows change.
    Heavy,
    /// Once all rows are there, few change between two flushes, as in a large store.
    Sparse,
}

/// Writes are numbered from 1, and 0 is the blank store. They form a tree, since a store that has lost some
/// goes on from an earlier one.
#[derive(Clone)]
pub struct Model {
    /// In order. No other key is ever written.
    pub keys: Rc<Vec<Vec<u8>>>,
    load: Load,
    writes: BTreeMap<u64, Write>,
}

#[derive(Clone)]
struct Write {
    parent: u64,
    values: Values,
}

impl Model {
    pub fn new(load: Load, random: &mut SmallRng) -> Self {
        let mut keys = vec![Vec::new(), vec![0], vec![0xff, 0xff], vec![0xff, 0xff, 0xfe, 0xff]];
        for _ in 0..KEYS {
            let shared_bytes = match random.random_range(0..100) {
                0..4 => KEY_BYTES_MAX - 8,
                4..20 => [46, 254, 600][random.random_range(0..3)],
                _ => 0,
            };
            let mut key = vec![random.random_range(0..4)];
            key.resize(1 + shared_bytes, 0xff);
            let tail = 0..random.random_range(0..8);
            key.extend(tail.map(|_| [0, 1, 7, 0x80, 0xfe, 0xff][random.random_range(0..6)]));
            keys.push(key);
        }
        keys.sort();
        keys.dedup();
        let blank = Write { parent: 0, values: vec![None; keys.len()].into() };
        Self { keys: keys.into(), load, writes: [(0, blank)].into() }
    }

    /// Draws a write that follows `parent`, and returns its number too.
    pub fn draw_write(&mut self, parent: u64, random: &mut SmallRng) -> (u64, SimpleBatch) {
        let (mut values, mut batch) = (self.values(parent).to_vec(), SimpleBatch::default());
        let mut next = 0;
        while next < values.len() && random.random_bool(0.2) {
            let width_max = match self.load {
                Load::Sparse => 4,
                Load::Heavy if random.random_bool(0.05) => values.len(),
                Load::Heavy => 40,
            };
            let first = if random.random_bool(0.1) {
                next
            } else {
                random.random_range(next..values.len())
            };
            next = values.len().min(first + random.random_range(1..=width_max));
            values[first..next].fill(None);
            let range = self.range(first..next);
            batch.clears.push(range.start.into()..range.end.into());
        }
        let changes = match random.random_range(0..40) {
            _ if self.load == Load::Sparse && parent == 0 => 3 * values.len(),
            count if self.load == Load::Sparse => count / 8,
            0 => 0,
            1 => values.len(),
            _ => random.random_range(1..100),
        };
        for _ in 0..changes {
            // Some keys are far busier than others.
            let place =
                random.random_range(0..values.len()) / [1, 1, 16][random.random_range(0..3)];
            let mut value = draw_value(random);
            if self.load == Load::Sparse && random.random_bool(0.9) {
                value.iter_mut().for_each(|it| it.truncate(200));
            }
            values[place] = value.as_deref().map(Rc::from);
            batch.rows.insert(self.keys[place].clone(), value);
        }
        let number = self.writes.last_key_value().expect("one is always kept").0 + 1;
        self.writes.insert(number, Write { parent, values: values.into() });
        (number, batch)
    }

    pub fn values(&self, write: u64) -> Values {
        self.writes[&write].values.clone()
    }

    /// Whether `write` is `earlier`, or was made on top of it.
    pub fn includes(&self, mut write: u64, earlier: u64) -> bool {
        while write > earlier {
            write = self.writes.get(&write).unwrap_or_else(|| panic!("no write {write}")).parent;
        }
        write == earlier
    }

    pub fn forget_before(&mut self, write: u64) {
        self.writes = self.writes.split_off(&write);
    }

    /// The range that has just the keys at these places.
    pub fn range(&self, places: Range<usize>) -> Range<&[u8]> {
        let bound = |place: usize| self.keys.get(place).map_or(KEY_END, |key| key);
        bound(places.start)..bound(places.end)
    }

    /// A read that overlaps writes may see each row as it is in any of their `states`.
    #[track_caller]
    pub fn check_value(&self, states: &[Values], place: usize, found: Option<&[u8]>) {
        let expected = || states.iter().map(|values| values[place].as_deref());
        assert!(
            expected().any(|value| value == found),
            "key {place} has a wrong value, of {:?} bytes. The right ones have {:?}",
            found.map(<[u8]>::len),
            Vec::from_iter(expected().map(|value| value.map(<[u8]>::len))),
        );
    }

    /// Checks that `rows` are what the range of `places` begins with, and with `is_whole` all that it has.
    #[track_caller]
    pub fn check_scan<'a>(
        &self,
        states: &[Values],
        places: Range<usize>,
        direction: Direction,
        rows: impl Iterator<Item = (&'a [u8], &'a [u8])>,
        is_whole: bool,
    ) {
        let mut places = Vec::from_iter(places);
        if direction == Direction::Reverse {
            places.reverse();
        }
        let mut rows = rows.peekable();
        for place in places {
            if rows.peek().is_none() && !is_whole {
                return;
            }
            let row = rows.next_if(|(key, _)| *key == self.keys[place]);
            self.check_value(states, place, row.map(|(_, value)| value));
        }
        assert!(rows.next().is_none(), "a row is out of order, out of range, or was never written");
    }
}

fn draw_value(random: &mut SmallRng) -> Option<Vec<u8>> {
    let bytes = match random.random_range(0..200) {
        0..16 => return None,
        16..20 => 0,
        20..100 => random.random_range(1..300),
        100..199 => random.random_range(300..6000),
        _ => random.random_range(6000..=VALUE_BYTES_MAX),
    };
    let mut value = vec![0; bytes];
    // The rest stays zero, as what a disk has lost does, and can be compressed.
    let noisy_bytes = if random.random_bool(0.8) { bytes } else { bytes / 8 };
    random.fill_bytes(&mut value[..noisy_bytes]);
    Some(value)
}
