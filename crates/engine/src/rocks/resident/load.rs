//! Reads that may wait for RocksDB, and the leaves that they load on the way.
//!
//! A load costs as much as several gets. So once memory is full, loads are paid for from a token bucket that
//! searches fill, and hits faster than misses. With few misses, each then loads its leaf. With an index far
//! beyond memory, most read RocksDB directly, and a busy key is still soon drawn.

use std::ops::{ControlFlow, Range};

use rust_rocksdb::{DB, ReadOptions};

use super::map::{Found, Gap, continues_in};
use super::{Cursor, Resident, State, Visit, beyond, front, scan_leaf};
use crate::leaf::{Draft, Leaf};
use crate::rocks::index::{self, Entry};
use crate::{Direction, Limit, Result, Rows};

/// A miss earns 1.
pub const CREDIT_FOR_A_HIT: usize = 6;
const CREDIT_FOR_A_LOAD: usize = 256;
const LOADS_IN_A_BURST: usize = 32;
/// How far a load reads on each side of its key: while a reader waits, and for the collector.
const NARROW: Limit = Limit { rows: 96, bytes: 4 << 10 };
const WIDE: Limit = Limit { rows: 512, bytes: 32 << 10 };
/// A load passes no longer run of deleted keys, unless its reader has to.
const SKIPPED_KEYS_MAX: u64 = 1024;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Read,
    /// The commit stream waits for it, so it loads nothing.
    UrgentRead,
    /// The collector passes over every key, so what it reads must evict nothing.
    Sweep,
}

/// Leave to load leaves, as of a count of writes.
struct Permit {
    writes: u64,
    limit: Limit,
}

impl State {
    /// `None` if there may be no load now.
    fn load_limit(&self, purpose: Purpose) -> Option<Limit> {
        let has_room = self.map.bytes() + 2 * WIDE.bytes < self.capacity_bytes / 16 * 15;
        let is_paid_for = self.credit >= CREDIT_FOR_A_LOAD && self.capacity_bytes > 0;
        match purpose {
            Purpose::Read => (has_room || is_paid_for).then_some(NARROW),
            Purpose::UrgentRead => None,
            Purpose::Sweep => has_room.then_some(WIDE),
        }
    }
}

impl Resident {
    /// Shows `take` each key's entry, with its place among `keys`.
    pub fn get(
        &self,
        db: &DB,
        keys: &[Vec<u8>],
        purpose: Purpose,
        mut take: impl FnMut(usize, Entry),
    ) -> Result<()> {
        let (mut cursor, mut missed) = (Cursor::default(), Vec::new());
        let mut take = |place, stored: Option<&[u8]>| -> Result<()> {
            stored.map(Entry::decode).transpose()?.inspect(|entry| take(place, *entry));
            Ok(())
        };
        for (place, key) in keys.iter().enumerate() {
            let mut leaf = self.0.lock().map.find(key, Direction::Forward, &mut cursor.hint);
            if leaf.is_none() && self.0.lock().load_limit(purpose).is_some() {
                let end = [key, &[0][..]].concat();
                leaf = self.fetch(db, key..&end, Direction::Forward, purpose, &mut cursor)?.ok();
            }
            match leaf {
                Some(leaf) => take(place, leaf.get(key))?,
                None => missed.push(place),
            }
        }
        // Neighbouring keys share the search for their blocks, which costs a lone key more.
        let found = match missed[..] {
            [] => Vec::new(),
            [place] => vec![db.get_pinned(&keys[place])],
            _ => db.batched_multi_get_pinned(missed.iter().map(|it| &keys[*it]), false),
        };
        missed
            .into_iter()
            .zip(found)
            .try_for_each(|(place, stored)| take(place, stored?.as_deref()))
    }

    pub fn scan(
        &self,
        db: &DB,
        range: Range<&[u8]>,
        direction: Direction,
        purpose: Purpose,
        mut visit: impl Visit,
    ) -> Result<()> {
        let (mut cursor, mut last) = (Cursor::default(), None::<Found>);
        loop {
            let passed = last.as_ref().map(|it| it.as_ref().map_or_else(Gap::range, Leaf::range));
            let rest = beyond(range.clone(), passed, direction);
            if rest.is_empty() {
                return Ok(());
            }
            let found = self.fetch(db, rest.clone(), direction, purpose, &mut cursor)?;
            let mut flow = ControlFlow::Continue(());
            match &found {
                Ok(leaf) => flow = scan_leaf(leaf, rest, direction, &mut cursor, &mut visit)?,
                Err(gap) => {
                    // A seek for each gap could cost a reader more than the leaves between them save.
                    let is_last = purpose == Purpose::Read;
                    let within = if is_last { rest } else { overlap(rest, gap.range()) };
                    index::scan(db, options(purpose), within, direction, |key, stored| {
                        flow = visit(key, Entry::decode(stored)?);
                        Ok(flow)
                    })?;
                    if is_last {
                        return Ok(());
                    }
                }
            }
            if flow.is_break() {
                return Ok(());
            }
            last = Some(found);
        }
    }

    /// The leaf in which a scan of `wanted` begins, if it is in memory or may be loaded.
    fn fetch(
        &self,
        db: &DB,
        wanted: Range<&[u8]>,
        direction: Direction,
        purpose: Purpose,
        cursor: &mut Cursor,
    ) -> Result<Found> {
        let at = front(&wanted, direction);
        let found = self.0.lock().map.find_or_gap(at, direction, &mut cursor.hint);
        let Err(gap) = &found else { return Ok(found) };
        let Some(permit) = self.permit(purpose) else { return Ok(found) };
        let leaves = read_leaves(db, gap.range(), wanted, direction, permit.limit)?;
        let own = leaves.iter().find(|leaf| continues_in(leaf.range(), at, direction)).cloned();
        self.keep(leaves, &permit);
        Ok(Ok(own.expect("a load covers the key that it is for")))
    }

    fn permit(&self, purpose: Purpose) -> Option<Permit> {
        let mut state = self.0.lock();
        let limit = state.load_limit(purpose)?;
        state.credit = state
            .credit
            .min(LOADS_IN_A_BURST * CREDIT_FOR_A_LOAD)
            .saturating_sub(CREDIT_FOR_A_LOAD);
        Some(Permit { writes: state.writes, limit })
    }

    fn keep(&self, leaves: Vec<Leaf>, permit: &Permit) {
        for leaf in leaves {
            let mut state = self.0.lock();
            if state.writes == permit.writes {
                state.map.insert(leaf);
            }
        }
        self.evict();
    }
}

fn options(purpose: Purpose) -> ReadOptions {
    let mut options = ReadOptions::default();
    options.fill_cache(purpose == Purpose::Read);
    options
}

fn overlap<'a>(a: Range<&'a [u8]>, b: Range<&'a [u8]>) -> Range<&'a [u8]> {
    a.start.max(b.start)..a.end.min(b.end)
}

/// Leaves for the part of `gap` around the key at which a scan of `wanted` begins.
fn read_leaves(
    db: &DB,
    gap: Range<&[u8]>,
    wanted: Range<&[u8]>,
    direction: Direction,
    limit: Limit,
) -> Result<Vec<Leaf>> {
    let at = front(&wanted, direction);
    let side = |range: Range<&[u8]>, way| {
        let (rows, bound) = read_side(db, range.clone(), way, limit, SKIPPED_KEYS_MAX)?;
        match way == direction && bound == at {
            true => read_side(db, overlap(range, wanted.clone()), way, limit, u64::MAX),
            false => Ok((rows, bound)),
        }
    };
    let (before, begin) = side(gap.start..at, Direction::Reverse)?;
    let (after, end) = side(at..gap.end, Direction::Forward)?;
    let (mut draft, mut leaves) = (Draft::default(), Vec::new());
    for (key, stored) in Vec::from_iter(before.iter()).into_iter().rev().chain(after.iter()) {
        draft.change(key, Some(stored), |_| ());
    }
    draft.finish(&begin..&end, &mut leaves);
    Ok(leaves)
}

/// The first rows of `range`, and the bound up to which there are no others.
fn read_side(
    db: &DB,
    range: Range<&[u8]>,
    direction: Direction,
    limit: Limit,
    skipped_keys_max: u64,
) -> Result<(Rows, Vec<u8>)> {
    let (mut rows, mut options) = (Rows::default(), ReadOptions::default());
    options.set_max_skippable_internal_keys(skipped_keys_max);
    let push = |key: &[u8], stored: &[u8]| Ok(rows.push(key, stored, limit));
    let is_whole = range.is_empty()
        || index::scan(db, options, range.clone(), direction, push)? && !rows.is_limited();
    let bound = match (direction, rows.last_key()) {
        (Direction::Forward, _) if is_whole => range.end.to_vec(),
        (Direction::Reverse, _) if is_whole => range.start.to_vec(),
        (Direction::Forward, Some(last)) => [last, &[0]].concat(),
        (Direction::Reverse, Some(last)) => last.to_vec(),
        (_, None) => front(&range, direction).to_vec(),
    };
    Ok((rows, bound))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::KEY_END;

    #[test]
    fn a_load_is_kept_only_if_no_write_has_overtaken_it() {
        for is_overtaken in [false, true] {
            let (resident, mut leaves) = (Resident::default(), Vec::new());
            resident.set_capacity(1 << 20);
            let permit = resident.permit(Purpose::Read).unwrap();
            Draft::default().finish(&[][..]..KEY_END, &mut leaves);
            if is_overtaken {
                resident.apply(&[], &[(b"key", Some(Entry::Inline(b"value")))], |_| ());
            }
            resident.keep(leaves, &permit);
            assert_eq!(resident.lacks(b"key", &mut Cursor::default()), !is_overtaken);
        }
    }
}
