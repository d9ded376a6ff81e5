//! The client's part in a [bounded add](ledgerline_protocol::bounded).
//!
//! Each is written as an ordinary add, which is all that the attempt's reads see. Its bounds wait here for the commit,
//! which reads the key and tries them in order.
//!
//! An add *commutes* if the attempt has done nothing to its key before but such adds. Only those have a
//! margin. Any other add also conflicts as a read and a write of its key would.

use std::collections::BTreeMap;

use ledgerline_protocol::{
    ConflictRange, Mutation, atomic,
    bounded::{self, BoundedAdd, Margin},
};

use super::{
    attempt::Attempt, overlay::Effect, reads::stored_values, state::CallContext, writes::admit,
};
use crate::{Error, Key, MutationKind, Options, Result, cluster::ReadVersion};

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

impl Attempt {
    pub fn add_within(
        &mut self,
        key: &[u8],
        [amount, least, most]: [i64; 3],
        options: &Options,
    ) -> Result<()> {
        let (operand, range) = (amount.to_le_bytes(), ConflictRange::Key(key));
        let mutation = Mutation::new(MutationKind::Add, key, &operand);
        admit(mutation, options)?;
        // No option hides the attempt's own writes from its bounds.
        let options = Options { read_your_writes: true, bypass_unreadable: false, ..*options };
        let overlay = self.overlay(range, &options);
        if overlay.as_ref().is_some_and(|it| !it.is_readable(key))
            || self.writes.unseen.contains(key)
        {
            return Err(Error::Unreadable);
        }
        let (effect, key) =
            (overlay.and_then(|it| it.effect_on(key).cloned()), Key::copy_from_slice(key));
        let sums = &mut self.bounds.sums;
        let is_settled = effect.as_ref().is_some_and(Effect::is_settled);
        if !is_settled && sums.len() < bounded::KEYS_MAX {
            sums.entry(key.clone()).or_default();
        }
        let sum = sums.get_mut(&key).filter(|sum| match &effect {
            Some(Effect::Changed(earlier)) => earlier.is_add_of(&sum.to_le_bytes()),
            effect => effect.is_none(),
        });
        let commutes = sum.map(|sum| *sum = sum.wrapping_add(amount)).is_some();
        if !commutes {
            self.writes.push_conflict(range);
            if !is_settled {
                self.note_read(range);
            }
        }
        self.writes.push(mutation);
        self.bounds.bytes += key.len() + ADD_BYTES;
        self.bounds.adds.push(Add { key, effect, commutes, amount, least, most });
        Ok(())
    }
}

impl Bounds {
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

    /// What the pipeline is to be told, unless a bound is passed at the read version.
    pub async fn check(
        self,
        context: &CallContext,
        version: &ReadVersion,
    ) -> Result<Vec<BoundedAdd>> {
        let unsettled =
            self.adds.iter().filter(|it| !it.effect.as_ref().is_some_and(Effect::is_settled));
        let stored =
            stored_values(context, version, unsettled.map(|add| &add.key).collect()).await?;
        let listed = |(key, amount)| BoundedAdd { key, amount, margin: Margin::ANY };
        let mut listed = Vec::from_iter(self.sums.into_iter().map(listed));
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
