//! The last word on each transaction, which the resolvers leave to the order.
//!
//! A resolver checks a transaction before that has a version, against the writes that it knows to be ordered. Where it
//! meets another that may or may not be, it names the two as a [`Race`], and waits for neither. A race has one rule:
//! the reader must not commit after the writer, unless its read version shows the write.
//!
//! - If the reader was checked second, its order names the writer, whose outcome is here if it has one.
//! - If the writer was, its order names the reader. Once the writer commits, the reader is *beaten*.
//!
//! A transaction that has lost no race must then fit its bounded adds into the [`Sums`].
//!
//! Verdicts hold for at most a window of versions, so nothing here is needed for longer.

use std::collections::{BTreeMap, VecDeque};

use ledgerline_protocol::{
    Version,
    messages::{
        resolver::{Candidate, CheckId, Race, ReadId, Side},
        sequencer::{Bounds, Conditions, Loss, Part},
    },
    routing::RoutingId,
};
use ledgerline_runtime::probe;

use super::sums::Sums;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Referee {
    window_versions: u64,
    /// The parts of each check that have committed anything, with their versions.
    committed: BTreeMap<CheckId, Vec<(Version, Part)>>,
    /// With the read over which each has lost.
    beaten: BTreeMap<Candidate, ReadId>,
    /// When each entry of those two was made, oldest first.
    entries: VecDeque<(Version, Entry)>,
    sums: Sums,
}

enum Condition<'a> {
    Race(Race),
    Bounds(&'a Bounds),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Entry {
    Committed(CheckId),
    Beaten(Candidate),
}

impl Referee {
    pub fn new(window_versions: u64, sums_bytes_max: usize) -> Self {
        let (committed, beaten, entries) = Default::default();
        Self { window_versions, committed, beaten, entries, sums: Sums::new(sums_bytes_max) }
    }

    /// Whether a part may be decided at `version`, where the routing is `routing`.
    pub fn is_fresh(
        &self,
        (part, conditions): (&Part, &Conditions),
        routing: RoutingId,
        version: Version,
    ) -> bool {
        let lifetime = conditions.lifetime.min(self.window_versions);
        !part.commits_any()
            || conditions.routing == routing && version.since(conditions.checked) <= lifetime
    }

    /// Leaves out of a [fresh](Self::is_fresh) `part` the transactions that must abort at `version`, and returns those.
    /// The others come after all that were decided before, in the order of their places.
    pub fn decide(
        &mut self,
        part: &mut Part,
        conditions: &Conditions,
        version: Version,
    ) -> Vec<(u16, Loss)> {
        self.forget_before(version.minus(self.window_versions));
        let mut losses = BTreeMap::new();
        for &(place, read_version) in &conditions.read_versions {
            if read_version >= version {
                losses.insert(place, Loss::FutureVersion);
            } else if version.since(read_version) > self.window_versions {
                losses.insert(place, Loss::TooOld);
            }
        }
        let own = |place| Candidate { check: part.check, place };
        for (loser, &read) in self.beaten.range(own(0)..=own(u16::MAX)) {
            losses.entry(loser.place).or_insert(Loss::Race(read));
        }

        for (place, condition) in in_order(conditions) {
            let commits = |place| part.commits(place) && !losses.contains_key(&place);
            if !commits(place) {
                continue;
            }
            let Race { side, rival, read, .. } = match condition {
                Condition::Race(race) => race,
                Condition::Bounds(Bounds { read_version, adds, .. }) => {
                    let loss = self.sums.add(adds, *read_version, version).err();
                    losses.extend(loss.map(|loss| (place, loss)));
                    continue;
                }
            };
            let is_beside = rival.check == part.check && part.commits(rival.place);
            let rivals_version = match is_beside {
                true => (rival.place < place && commits(rival.place)).then_some(version),
                false => self.version_of(rival),
            };
            match (side, rivals_version) {
                (Side::Reader { read_version }, Some(written)) if written > read_version => {
                    probe("sequencer: a reader had lost its race");
                    losses.insert(place, Loss::Race(read));
                }
                (Side::Writer, None) if is_beside => {
                    losses.entry(rival.place).or_insert(Loss::Race(read));
                }
                (Side::Writer, None) if !self.beaten.contains_key(&rival) => {
                    probe("sequencer: a writer overtook a reader");
                    self.beaten.insert(rival, read);
                    self.entries.push_back((version, Entry::Beaten(rival)));
                }
                _ => {}
            }
        }

        losses.retain(|&place, _| part.commits(place));
        part.left_out.extend(losses.keys());
        part.left_out.sort_unstable();
        if part.commits_any() {
            self.committed.entry(part.check).or_default().push((version, part.clone()));
            self.entries.push_back((version, Entry::Committed(part.check)));
        }
        losses.into_iter().collect()
    }

    fn version_of(&self, Candidate { check, place }: Candidate) -> Option<Version> {
        let mut parts = self.committed.get(&check)?.iter();
        parts.find(|(_, part)| part.commits(place)).map(|&(version, _)| version)
    }

    fn forget_before(&mut self, version: Version) {
        self.sums.forget_through(version);
        while let Some((_, entry)) = self.entries.pop_front_if(|(made, _)| *made < version) {
            match entry {
                Entry::Beaten(loser) => _ = self.beaten.remove(&loser),
                Entry::Committed(check) => {
                    let parts = self.committed.get_mut(&check).expect("an entry for each part");
                    parts.remove(0);
                    if parts.is_empty() {
                        self.committed.remove(&check);
                    }
                }
            }
        }
    }
}

/// By place. All of a transaction's reads count before its bounds, and those before its writes.
fn in_order(Conditions { races, bounds, .. }: &Conditions) -> Vec<(u16, Condition<'_>)> {
    let races = races.iter().map(|race| (race.place, Condition::Race(*race)));
    let mut all =
        Vec::from_iter(races.chain(bounds.iter().map(|it| (it.place, Condition::Bounds(it)))));
    all.sort_by_key(|(place, condition)| match condition {
        Condition::Race(Race { side: Side::Reader { .. }, .. }) => (*place, 0),
        Condition::Bounds(_) => (*place, 1),
        Condition::Race(Race { side: Side::Writer, .. }) => (*place, 2),
    });
    all
}
