//! Moving key ranges between resolvers within a generation, with the shipped routing, splitting and
//! checker.
//!
//! A writer and a reader of one range each have a proxy of their own. Either may freeze after it has
//! split its transaction, for any number of changes. The writer may also be the reader's fence. In
//! every state, probes are sent by every map, with every base, as a stale or an early proxy would.

use ledgerline_protocol::{
    BootId, CommitId, ConflictRange, ConflictRanges, Key, ResolverPartition, Version, Versionstamp,
    early_reads::{Probes, Proof},
    messages::resolver::Verdict,
    routing::{self, Duty, Routing},
    share::{self, Check},
};
use ledgerline_proxy::{Partitions, split};
use ledgerline_resolver::Checker;
use stateright::{Model, Property};

use super::{Checkable, is_full, process};

const CONFLICTS: &str = "a reader never commits after a write that it has not seen";
const PROOFS: &str = "no proof hides a write";
const NODES: usize = 3;
/// Each partition's first key, and its node.
const MAPS: [&[(&str, usize)]; 3] = [&[("", 0)], &[("", 1), ("m", 2)], &[("", 2), ("t", 0)]];

#[derive(Clone, Copy)]
struct Handover {
    subject: Subject,
    flaw: Option<Flaw>,
}

/// What the reader reads.
#[derive(Clone, Copy, PartialEq)]
enum Subject {
    Key,
    /// A span across every cut, of which one key is written.
    Span,
    Fence,
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    TakesStaleOrders,
    ReadsSkipPastMaps,
    NoFloor,
    VouchesForAnyRange,
    VouchesForAnyBase,
}

/// Each takes one version, and so has a batch.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Event {
    Switch(usize),
    DropPastMap,
    /// Both transactions' proxies are replaced too.
    Recovery,
    /// The reader takes its read version.
    Begin,
    /// The order reaches the sequencer, split by the routing that its proxy was last told.
    OrderWriter,
    OrderReader,
}

struct World {
    routing: Routing,
    /// As the writer's and the reader's proxies know it.
    known: [Routing; 2],
    resolvers: Vec<(Checker, Duty)>,
    opening: Version,
    version: Version,
    read_version: Option<Version>,
    written: Option<Version>,
    /// When the reader was checked, and whether it passed.
    verdict: Option<(Version, bool)>,
}

fn map(place: usize) -> Vec<ResolverPartition> {
    let partition = |&(begin, node): &(&'static str, usize)| ResolverPartition {
        begin: Key::from(begin),
        process: process(node, BootId(1)),
    };
    MAPS[place].iter().map(partition).collect()
}

impl World {
    fn opening_at(opening: Version, map: Vec<ResolverPartition>) -> Self {
        let routing = Routing::first(opening.0, map, opening);
        let resolver = |_| (Checker::new(opening, u64::MAX, u64::MAX), Duty::default());
        Self {
            known: [routing.clone(), routing.clone()],
            routing,
            resolvers: (0..NODES).map(resolver).collect(),
            opening,
            version: opening,
            read_version: None,
            written: None,
            verdict: None,
        }
    }
}

impl Handover {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// What the reader reads, and what the writer writes.
    fn ranges(&self) -> [ConflictRanges; 2] {
        let fence = CommitId { client: 1, attempt: 1 }.fence_key();
        let ranges = match self.subject {
            Subject::Key => [ConflictRange::Key(b"p"); 2],
            Subject::Span => {
                [ConflictRange::Span { begin: b"a", end: b"z" }, ConflictRange::Key(b"u")]
            }
            Subject::Fence => [ConflictRange::Key(&fence); 2],
        };
        ranges.map(|range| [range].into_iter().collect())
    }

    fn replay(&self, events: &[Event]) -> World {
        let ([reads, writes], mut world) = (self.ranges(), World::opening_at(Version(0), map(0)));
        for &event in events {
            let last = world.version;
            let (proxy, check) = match event {
                Event::OrderWriter => (0, Check { writes: writes.clone(), ..Check::default() }),
                _ => (
                    1,
                    Check {
                        read_version: world.read_version,
                        reads: reads.clone(),
                        ..Check::default()
                    },
                ),
            };
            let mut order = None;
            match event {
                Event::Switch(to) => world.routing.switch_to(map(to), last),
                Event::DropPastMap => world.routing.drop_oldest(),
                Event::Recovery => {
                    let World { read_version, written, verdict, .. } = world;
                    world =
                        World { read_version, written, verdict, ..World::opening_at(last, map(1)) };
                }
                Event::Begin => world.read_version = Some(last),
                Event::OrderWriter | Event::OrderReader => {
                    let known = std::mem::replace(&mut world.known[proxy], world.routing.clone());
                    let is_taken = known.id == world.routing.id || self.has(Flaw::TakesStaleOrders);
                    order = is_taken.then_some((known, check));
                }
            }
            let is_ordered = order.is_some();
            let passes = self.check_batch(&mut world, order);
            match event {
                Event::OrderWriter if is_ordered => world.written = Some(world.version),
                Event::OrderReader if is_ordered => world.verdict = Some((world.version, passes)),
                _ => {}
            }
        }
        world
    }

    /// Has every resolver of the routing check the next batch, and returns whether all consent.
    fn check_batch(&self, world: &mut World, order: Option<(Routing, Check)>) -> bool {
        world.version = world.version.plus(1);
        let shares = order.map_or(Vec::new(), |(mut routing, check)| {
            routing.past.retain(|_| !self.has(Flaw::ReadsSkipPastMaps));
            routing.seats().cloned().zip(split(&routing, &[check])).collect()
        });
        let (first, mut passes) = (Versionstamp { version: world.version, index: 0 }, true);
        for (node, (checker, duty)) in world.resolvers.iter_mut().enumerate() {
            let node = process(node, BootId(1));
            if world.routing.seats().all(|seat| *seat != node) {
                continue;
            }
            *duty = world.routing.duty_of(&node);
            if !self.has(Flaw::NoFloor) {
                checker.refuse_below(world.routing.floor);
            }
            let mut footprints = Vec::new();
            for (_, checks) in shares.iter().filter(|(seat, _)| *seat == node) {
                footprints.extend(share::footprints(checks, first));
            }
            passes &=
                checker.check(first.version, &footprints).iter().all(|it| *it == Verdict::Pass);
        }
        passes
    }

    /// Whether probes by some map prove that nothing was written between `base` and `read_version`.
    fn is_proven(&self, world: &mut World, base: Version, read_version: Version) -> bool {
        let [ranges, _] = self.ranges();
        let probes = Probes { base, ranges };
        let proof_by = |place: usize| {
            let (map, mut proof) = (map(place), Proof::UNOPPOSED);
            for (at, own) in Partitions::of(&map).divide(&probes).into_iter().enumerate() {
                let Some((probes, places)) = own else { continue };
                let (checker, duty) = &mut world.resolvers[MAPS[place][at].1];
                let (range, mut duty) = (routing::range_of(&map, at), duty.clone());
                match self.flaw {
                    Some(Flaw::VouchesForAnyRange) => duty.range = Some(range.clone()),
                    Some(Flaw::VouchesForAnyBase) => duty.since = Version(0),
                    _ => {}
                }
                let own = duty.covers(&range, base).then(|| checker.prove(&probes, &range, &mut 0));
                proof = proof.and(own.unwrap_or_default().widened(places, read_version));
            }
            proof
        };
        probes.are_permitted()
            && (0..MAPS.len()).map(proof_by).any(|it| it.holds(0, base, read_version))
    }
}

impl Checkable for Handover {}

impl Model for Handover {
    type State = Vec<Event>;
    type Action = Event;

    fn init_states(&self) -> Vec<Self::State> {
        vec![Vec::new()]
    }

    fn actions(&self, events: &Self::State, actions: &mut Vec<Event>) {
        if events.len() == if is_full() { 9 } else { 7 } {
            return;
        }
        let World { routing, read_version, written, verdict, .. } = self.replay(events);
        actions.extend((0..MAPS.len()).filter(|&it| map(it) != routing.present).map(Event::Switch));
        let possible = [
            (Event::DropPastMap, !routing.past.is_empty()),
            (Event::Recovery, !events.contains(&Event::Recovery)),
            (Event::Begin, read_version.is_none()),
            (Event::OrderWriter, written.is_none()),
            (Event::OrderReader, read_version.is_some() && verdict.is_none()),
        ];
        actions.extend(possible.into_iter().filter_map(|(event, may)| may.then_some(event)));
    }

    fn next_state(&self, events: &Self::State, event: Event) -> Option<Self::State> {
        Some([&events[..], &[event]].concat())
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(CONFLICTS, |model: &Self, events: &Vec<_>| {
                let World { read_version, written, verdict, .. } = model.replay(events);
                !matches!(verdict, Some((at, true)) if read_version < written && written < Some(at))
            }),
            // The newest base and the oldest read version that the write lies between are the easiest to prove.
            Property::always(PROOFS, |model: &Self, events: &Vec<_>| {
                let mut world = model.replay(events);
                let Some(written) = world.written else { return true };
                let read_version = written.max(world.opening);
                !model.is_proven(&mut world, written.minus(1), read_version)
            }),
            Property::sometimes(
                "a reader outlives two switches",
                |model: &Self, events: &Vec<_>| {
                    let World { routing, read_version, verdict, version, .. } =
                        model.replay(events);
                    let outlived = routing.past.iter().filter(|map| read_version < Some(map.until));
                    verdict == Some((version, true)) && outlived.count() == 2
                },
            ),
            Property::sometimes("a new map proves a probe", |model: &Self, events: &Vec<_>| {
                let mut world = model.replay(events);
                let (version, has_switched) = (world.version, !world.routing.past.is_empty());
                model.subject == Subject::Fence
                    || has_switched && model.is_proven(&mut world, version.minus(1), version)
            }),
        ]
    }
}

#[test]
fn no_conflict_is_missed_and_no_write_hidden_while_ranges_move() {
    for subject in [Subject::Key, Subject::Span, Subject::Fence] {
        Handover { subject, flaw: None }.assert_safe();
    }
}

#[test]
fn reads_and_fences_need_each_rule_of_the_routing() {
    for flaw in [Flaw::TakesStaleOrders, Flaw::ReadsSkipPastMaps, Flaw::NoFloor] {
        for subject in [Subject::Key, Subject::Fence] {
            Handover { subject, flaw: Some(flaw) }.assert_breaks(CONFLICTS);
        }
    }
}

#[test]
fn a_resolver_vouches_only_for_what_it_has_owned_since_the_base() {
    for flaw in [Flaw::VouchesForAnyRange, Flaw::VouchesForAnyBase] {
        Handover { subject: Subject::Key, flaw: Some(flaw) }.assert_breaks(PROOFS);
    }
}
