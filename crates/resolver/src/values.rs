//! The values that come with a turn, and spare its holder a trip to storage.
//!
//! A proxy says what the last holder leaves in a key. That is the key's value at a turn's version if:
//!
//! - The holder committed, which its cut tells.
//! - No later transaction of that cut may have written the key.
//! - Nobody has since, which is proven as for an [early read](ledgerline_protocol::early_reads).

use std::{collections::VecDeque, sync::Arc};

use ledgerline_protocol::{
    ConflictRange, Key, KeyRange, Value, Version,
    early_reads::Probes,
    messages::resolver::{Footprint, Values},
    tenants::Rights,
};
use ledgerline_runtime::probe;

use super::{Resolver, State};

/// The oldest is forgotten, and its next holder reads storage.
const VALUES_MAX: usize = 64;

/// Each with the version of its cut, oldest first.
#[derive(Default)]
pub struct ValuesLeft(VecDeque<(Version, Key, Option<Value>)>);

impl ValuesLeft {
    /// Transactions come in their order.
    pub fn on_commit(
        &mut self,
        cut: Version,
        Footprint { writes, unlisted, values, .. }: &Footprint,
        is_awaited: impl Fn(&[u8]) -> bool,
    ) {
        if self.0.back().is_some_and(|(at, ..)| *at == cut) {
            let is_written = |key: ConflictRange| {
                writes.borrowed().intersects(key) || unlisted.iter().any(|it| it.intersects(key))
            };
            self.0.retain(|(at, key, _)| *at != cut || !is_written(ConflictRange::Key(key)));
        }
        for (key, value) in values.iter().filter(|(key, _)| is_awaited(key)) {
            self.0.retain(|(_, old, _)| old != key);
            self.0.drain(..self.0.len().saturating_sub(VALUES_MAX - 1));
            // Copies, since a slice would keep its whole share alive.
            let value = value.as_deref().map(Value::copy_from_slice);
            self.0.push_back((cut, Key::copy_from_slice(key), value));
        }
    }
}

impl Resolver {
    /// Those in `ranges` that are known at `version`, and that storage would show to a caller with these `rights`.
    pub(super) fn values_at(
        &self,
        version: Version,
        ranges: &[KeyRange],
        rights: Option<&Arc<Rights>>,
    ) -> Values {
        let State { validator, duty, values, .. } = &mut *self.state.borrow_mut();
        let Some(own) = &duty.range else { return Values::new() };
        if self.host.horizon_before(version, rights).is_some() {
            return Values::new();
        }
        let may_read = |key| {
            rights.is_none_or(|it| it.readable.covers(key) && !it.start_after(version, [key]))
        };
        let mut found = Values::new();
        for (cut, key, value) in &values.0 {
            let range = ConflictRange::Key(key);
            let is_asked =
                ranges.iter().any(|it| ConflictRange::between(&it.begin, &it.end) == Some(range));
            // Its duty must include the writes of that cut itself.
            if !(is_asked && own.contains(key) && duty.covers(own, cut.minus(1)) && may_read(range))
            {
                continue;
            }
            let probes = Probes { base: *cut, ranges: [range].into_iter().collect() };
            if validator.checker.prove(&probes, own, &mut 0).holds(0, *cut, version) {
                probe("resolver: gave a value with a turn");
                found.push((key.clone(), value.clone()));
            }
        }
        found
    }
}
