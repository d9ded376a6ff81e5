//! The client's part in a [bounded add](ledgerline_protocol::bounded).
//!
//! Each is written as an ordinary add, which is all that the attempt's reads see. Its bounds wait here for the commit,
//! which reads the key and tries them in order.
//!
//! An add *commutes* if the attempt has done nothing to its key before but such adds. Only those have a
//! margin. Any other add also conflicts as a read and a write of its key would.

use std::collections::BTreeMap;

use ledgerline_protocol::{
    ConflictRange, atomic,
    bounded::{self, BoundedAdd, Margin},
};

use super::overlay::Effect;
use crate::{Error, Key, Result, Value};

/// What a bounded add counts toward the size limit, beyond its key and its ordinary add.
const ADD_BYTES: usize = 24;

#[derive(Default)]
pub(super) struct Bounds {
    adds: Vec<Add>,
    /// For each key that the pipeline is told of, the sum of the adds that commute.
    sums: BTreeMap<Key, i64>,
    bytes: usize,
}

struct Add {
    key: Key,
    /// What the attempt had done to the key before.
    effect: Option<Effect>,
    commutes: bool,
    amount: i64,
    least: i64,
    most: i64,
}

impl Bounds {
    /// Takes an add that follows the attempt's `effect` on its key, and returns whether it commutes.
    pub fn push(
        &mut self,
        key: &[u8],
        effect: Option<Effect>,
        [amount, least, most]: [i64; 3],
    ) -> bool {
        let key = Key::copy_from_slice(key);
        if !effect.as_ref().is_some_and(Effect::is_settled) && self.sums.len() < bounded::KEYS_MAX {
            self.sums.entry(key.clone()).or_default();
        }
        let sum = self.sums.get_mut(&key).filter(|sum| match &effect {
            Some(Effect::Changed(earlier)) => earlier.is_add_of(&sum.to_le_bytes()),
            effect => effect.is_none(),
        });
        let commutes = sum.map(|sum| *sum = sum.wrapping_add(amount)).is_some();
        self.bytes += key.len() + ADD_BYTES;
        self.adds.push(Add { key, effect, commutes, amount, least, most });
        commutes
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.adds.is_empty()
    }

    pub fn has(&self, key: &[u8]) -> bool {
        self.sums.contains_key(key)
    }

    /// The keys that count as read and written, though no conflict range has them.
    pub fn keys(&self) -> impl Iterator<Item = ConflictRange<'_>> + Clone {
        self.sums.keys().map(|key| ConflictRange::Key(key))
    }

    /// The keys whose stored values decide, some perhaps repeated.
    pub fn keys_to_read(&self) -> Vec<&Key> {
        let is_unsettled = |add: &&Add| !add.effect.as_ref().is_some_and(Effect::is_settled);
        self.adds.iter().filter(is_unsettled).map(|add| &add.key).collect()
    }

    /// What the pipeline is to be told, unless a bound is passed with those values.
    pub fn check(&self, stored: &BTreeMap<&Key, Option<Value>>) -> Result<Vec<BoundedAdd>> {
        let listed = |(key, &amount): (&Key, _)| BoundedAdd {
            key: key.clone(),
            amount,
            margin: Margin::ANY,
        };
        let mut listed = Vec::from_iter(self.sums.iter().map(listed));
        for add in &self.adds {
            let value = stored.get(&add.key).cloned().flatten();
            let value = add.effect.iter().fold(value, |value, effect| effect.over(value));
            let margin = add.margin(atomic::number(value.as_deref())).ok_or(Error::BoundPassed)?;
            if add.commutes {
                let at = listed.partition_point(|it| it.key < add.key);
                listed[at].margin = listed[at].margin.and(margin);
            }
        }
        Ok(listed)
    }
}

impl Add {
    /// A sum that overflows is beyond every bound.
    fn margin(&self, value: i64) -> Option<Margin> {
        value.checked_add(self.amount).filter(|sum| (self.least..=self.most).contains(sum))?;
        let [least, most] = [self.least, self.most].map(|it| it.saturating_sub(self.amount));
        Margin::around(value, least, most)
    }
}
