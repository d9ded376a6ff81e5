//! What the proxies, the resolvers and the sequencer know, and their steps.

use std::collections::{BTreeMap, BTreeSet};

use ledgerline_protocol::{
    BootId, GenerationId, KeyRange, Process, ResolverPartition, Version, Versionstamp,
    bounded::{BoundedAdd, KeyDigest},
    early_reads::Probes,
    messages::{
        log::PayloadId,
        proxy::{Abort, Refusal},
        resolver::{CheckId, CheckShare, Side, Verdicts},
        sequencer::{Cut, Loss, Part},
    },
    routing::{self, Duty, Routing},
    share::{self, Check},
};
use ledgerline_proxy::{Ready, Tally, split};
use ledgerline_resolver::{Checker, Validator};
use ledgerline_sequencer::Referee;

use super::{Flaw, NODES, Pipeline, bounds, promises};
use crate::process;

/// A payload, and a place in it.
pub type TransactionId = (usize, u16);

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct State {
    /// The last that has been given out.
    pub version: Version,
    opening: Version,
    pub routing: Routing,
    referee: Referee,
    pub cuts: Vec<Cut>,
    pub next_cut: Vec<(Versionstamp, Part)>,
    /// How many indexes of the open batch are taken.
    indexes: u16,
    pub resolvers: Vec<Resolver>,
    /// The generation's, oldest first.
    pub checks: Vec<Checking>,
    /// Of each payload that has been sent.
    pub read_versions: BTreeMap<usize, Version>,
    /// With the margins that their clients have found.
    pub adds: BTreeMap<TransactionId, Vec<BoundedAdd<KeyDigest>>>,
    /// What the logs make of the decisions, in order.
    pub committed: Vec<(Versionstamp, TransactionId)>,
    /// What the clients are told.
    pub outcomes: BTreeMap<TransactionId, Outcome>,
    pub troubles: usize,
    pub has_hidden_a_write: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
pub enum Outcome {
    Committed(Versionstamp),
    Aborted(Abort),
    /// At this versionstamp.
    Lost(Loss, Versionstamp),
    Refused,
}

/// A validator can be neither copied nor compared. So the state has what it was given, and [`Live`] replays that.
#[derive(Clone, Debug, Default, PartialEq, Hash)]
pub struct Resolver {
    boot: u64,
    pub cuts: usize,
    inputs: Vec<Input>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
enum Input {
    Cuts { had: usize, to: CatchUp },
    Share { check: usize, seat: usize, is_reserved: bool },
}

/// Each node's validator, and how many of its inputs that has had.
#[derive(Default)]
pub struct Live([Option<(Validator, usize)>; NODES]);

#[derive(Clone, Debug, PartialEq, Hash)]
pub struct Checking {
    pub id: CheckId,
    routing: Routing,
    lifetime: u64,
    places: Vec<u16>,
    /// The node of each seat whose share is on its way.
    pub unanswered: BTreeMap<usize, usize>,
    /// By seat, the answers that are on their way back.
    pub answers: BTreeMap<usize, Verdicts>,
    /// The seats that have answered, or been given up.
    pub closed: BTreeSet<usize>,
    /// Of each seat's share.
    shared: Vec<Vec<u16>>,
    tally: Tally,
    last_checked: Version,
    is_ordered: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
pub struct CatchUp {
    pub count: usize,
    /// It gets only the last of them.
    pub has_gap: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Then {
    SameBatch,
    NextBatch,
    Cut,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Action {
    Send(usize, Version),
    Deliver {
        check: usize,
        seat: usize,
        catch_up: CatchUp,
        is_reserved: bool,
    },
    GiveUp {
        check: usize,
        seat: usize,
    },
    /// The answers of these `seats` come first.
    Order {
        check: usize,
        seats: Vec<usize>,
        then: Then,
    },
    Drop {
        check: usize,
        seats: Vec<usize>,
    },
    Wait(u64),
    Switch(usize),
    DropPastMap,
    Reboot(usize),
    Recovery,
    Probe(usize, CatchUp),
}

impl State {
    pub fn first(model: &Pipeline) -> Self {
        let mut this = Self {
            version: Version(0),
            opening: Version(0),
            routing: Routing::first(0, Vec::new(), Version(0)),
            referee: Referee::new(model.window_versions, usize::MAX),
            cuts: Vec::new(),
            next_cut: Vec::new(),
            indexes: 0,
            resolvers: vec![Resolver::default(); NODES],
            checks: Vec::new(),
            read_versions: BTreeMap::new(),
            adds: BTreeMap::new(),
            committed: Vec::new(),
            outcomes: BTreeMap::new(),
            troubles: 0,
            has_hidden_a_write: false,
        };
        this.routing.present = this.map(model, 0);
        this
    }

    /// With the boots that now run.
    pub fn map(&self, model: &Pipeline, map: usize) -> Vec<ResolverPartition> {
        let partitions = model.maps[map].iter().cloned();
        let boot = |node: usize| process(node, BootId(self.resolvers[node].boot));
        partitions.map(|(begin, node)| ResolverPartition { begin, process: boot(node) }).collect()
    }

    pub fn is_seated(&self, node: usize) -> bool {
        self.routing.seats().any(|it| *it == process(node, BootId(self.resolvers[node].boot)))
    }

    pub fn step(&mut self, model: &Pipeline, action: Action, live: &mut Live) {
        self.troubles += match action {
            Action::Send(_, read_version) => usize::from(read_version > self.version),
            Action::Deliver { is_reserved, .. } => usize::from(is_reserved),
            Action::Order { .. } | Action::Probe(..) => 0,
            _ => 1,
        };
        match action {
            Action::Send(payload, read_version) => {
                self.read_versions.insert(payload, read_version);
                self.read_values(model, payload, read_version);
                let id = CheckId { payload: PayloadId { proxy: payload, sequence: 0 }, attempt: 0 };
                self.check(model, id, (0..model.payloads[payload].len() as u16).collect());
            }
            Action::Deliver { check, seat, catch_up, is_reserved } => {
                let node = self.checks[check].unanswered.remove(&seat).expect("on its way");
                self.catch_up(node, catch_up);
                let boot = self.checks[check].routing.seats().nth(seat).expect("a seat").boot;
                let is_answered =
                    boot.0 == self.resolvers[node].boot || model.has(Flaw::AnyBootAnswers);
                let verdicts = is_answered.then(|| {
                    self.resolvers[node].inputs.push(Input::Share { check, seat, is_reserved });
                    live.run(model, self, node).1.expect("the share's")
                });
                self.checks[check].close(seat, verdicts);
            }
            Action::GiveUp { check, seat } => self.checks[check].close(seat, None),
            Action::Order { check, seats, then } => {
                self.order(model, check, &seats);
                match then {
                    Then::SameBatch => {}
                    Then::NextBatch => (self.version, self.indexes) = (self.version.plus(1), 0),
                    Then::Cut => self.cut(model, 1),
                }
            }
            Action::Drop { check, seats } => {
                let Ready { part, transactions, .. } = self.take(model, check, &seats);
                self.drop_order(part);
                self.refuse(check, transactions.into_iter().map(|it| it.0));
                self.cut(model, 0);
            }
            Action::Wait(versions) => self.cut(model, versions),
            Action::Switch(map) => self.routing.switch_to(self.map(model, map), self.version),
            Action::DropPastMap => self.routing.drop_oldest(),
            Action::Reboot(node) => {
                let boot = self.resolvers[node].boot + 1;
                (self.resolvers[node], live.0[node]) =
                    (Resolver { boot, ..Resolver::default() }, None);
            }
            Action::Recovery => {
                for check in 0..self.checks.len() {
                    let rest = self.checks[check].tally.take_rest();
                    self.refuse(check, rest.into_iter());
                }
                let is_flawed = model.has(Flaw::VouchesBeforeOpening);
                self.opening = if is_flawed { Version(0) } else { self.version };
                (self.checks, self.cuts, *live) = Default::default();
                self.resolvers = vec![Resolver::default(); NODES];
                self.routing = Routing::first(self.version.0, self.map(model, 0), self.opening);
                self.referee = Referee::new(model.window_versions, usize::MAX);
            }
            Action::Probe(node, catch_up) => {
                self.catch_up(node, catch_up);
                self.has_hidden_a_write |= self.hides_a_write(model, node, live);
            }
        }
    }

    /// The transaction as the proxy has it.
    pub fn transaction(&self, model: &Pipeline, (payload, place): TransactionId) -> Check {
        let mut check = model.payloads[payload][usize::from(place)].clone();
        check.read_version = check.read_version.map(|_| self.read_versions[&payload]);
        let bounded_adds = self.adds.get(&(payload, place)).cloned().unwrap_or_default();
        let listed = bounded_adds.iter().filter(|_| !check.reads_meet_unlisted);
        Check { place, added: listed.map(bounds::key_of).collect(), bounded_adds, ..check }
    }

    /// Some of a payload's transactions, and their shares.
    fn split(
        &self,
        model: &Pipeline,
        (id, places): (CheckId, &[u16]),
        routing: &Routing,
    ) -> (Vec<Check>, Vec<Vec<Check>>) {
        let checks = Vec::from_iter(places.iter().map(|&place| {
            let mut check = self.transaction(model, (id.payload.proxy, place));
            check.stamped_prefixes.retain(|_| !model.has(Flaw::HidesStampedKeys));
            check.read_version.take_if(|_| model.has(Flaw::BlindWriteIsTimeless));
            check.added = check.added.iter().filter(|_| !model.has(Flaw::HidesAddedKeys)).collect();
            check
        }));
        let mut shares = split(routing, &checks);
        if model.has(Flaw::ReadsSkipPastMaps) {
            shares.iter_mut().rev().skip(routing.present.len()).for_each(Vec::clear);
        }
        (checks, shares)
    }

    fn check(&mut self, model: &Pipeline, id: CheckId, places: Vec<u16>) {
        let routing = self.routing.clone();
        let lifetime = if id.attempt == 0 { model.lifetime } else { model.window_versions };
        let (checks, shares) = self.split(model, (id, &places), &routing);
        let asked = routing.seats().enumerate().filter(|(seat, _)| !shares[*seat].is_empty());
        let node_of = |it: &Process| (0..NODES).find(|&node| process(node, it.boot) == *it);
        self.checks.push(Checking {
            unanswered: asked.map(|(seat, it)| (seat, node_of(it).expect("a node"))).collect(),
            answers: BTreeMap::new(),
            closed: BTreeSet::new(),
            shared: shares.iter().map(|it| it.iter().map(|it| it.place).collect()).collect(),
            tally: Tally::new((wire_id(model, id), routing.id, lifetime), &checks, &shares),
            last_checked: Version(0),
            is_ordered: false,
            id,
            routing,
            lifetime,
            places,
        });
    }

    fn catch_up(&mut self, node: usize, to: CatchUp) {
        let Resolver { cuts, inputs, .. } = &mut self.resolvers[node];
        let had = std::mem::replace(cuts, to.count);
        inputs.extend((had < to.count).then_some(Input::Cuts { had, to }));
        self.troubles += usize::from(to.has_gap);
    }

    /// The proxy's part of an order.
    fn take(&mut self, model: &Pipeline, check: usize, seats: &[usize]) -> Ready {
        let checking = &mut self.checks[check];
        checking.receive(model, seats);
        checking.is_ordered = true;
        let count = model.payloads[checking.id.payload.proxy].len() as u16;
        let mut ready = checking.tally.take_ready(count, self.version, model.window_versions);
        let Ready { part, conditions, transactions } = &mut ready;
        match model.flaw {
            Some(Flaw::IgnoresReadersRaces) => {
                conditions.races.retain(|it| it.side == Side::Writer)
            }
            Some(Flaw::IgnoresWritersRaces) => {
                conditions.races.retain(|it| it.side != Side::Writer)
            }
            Some(Flaw::VerdictsNeverExpire) => conditions.checked = self.version,
            Some(Flaw::LifetimeFromLastVerdict) => conditions.checked = checking.last_checked,
            Some(Flaw::HidesReadVersions) => conditions.read_versions.clear(),
            Some(Flaw::HidesBounds) => conditions.bounds.clear(),
            Some(Flaw::TakesStaleOrders) => conditions.routing = self.routing.id,
            Some(Flaw::PartSettlesTheRest) => part.settled = count,
            Some(Flaw::PartCommitsTheRest) => {
                part.left_out.retain(|place| transactions.iter().any(|it| it.0 == *place))
            }
            _ => {}
        }
        ready
    }

    fn order(&mut self, model: &Pipeline, check: usize, seats: &[usize]) {
        let Ready { mut part, conditions, transactions } = self.take(model, check, seats);
        let (id, version) = (self.checks[check].id, self.version.plus(1));
        if !self.referee.is_fresh((&part, &conditions), self.routing.id, version) {
            self.drop_order(part);
            let mut stale = self.checks[check].tally.take_rest();
            stale.extend(transactions.iter().map(|it| it.0));
            stale.sort_unstable();
            return match id.attempt + 1 {
                attempt if attempt == model.checks_max => self.refuse(check, stale.into_iter()),
                attempt => self.check(model, CheckId { attempt, ..id }, stale),
            };
        }
        let mut losses = BTreeMap::from_iter(self.referee.decide(&mut part, &conditions, version));
        let refused =
            |loss: &&mut Loss| **loss == Loss::BoundInDoubt && model.has(Flaw::RefusesInDoubt);
        losses.values_mut().filter(refused).for_each(|loss| *loss = Loss::BoundPassed);
        let (payload, first) = (id.payload.proxy, self.indexes);
        let stamp = |place| Versionstamp { version, index: first + place };
        let kept = (0..part.transactions).filter(|&place| part.commits(place));
        self.committed.extend(kept.map(|place| (stamp(place), (payload, place))));
        for (place, abort) in transactions {
            let lost = losses.get(&place).map(|&loss| Outcome::Lost(loss, stamp(place)));
            let outcome =
                abort.map(Outcome::Aborted).or(lost).unwrap_or(Outcome::Committed(stamp(place)));
            assert!(self.outcomes.insert((payload, place), outcome).is_none(), "answered twice");
        }
        self.indexes += part.transactions;
        self.next_cut.push((stamp(0), part));
    }

    fn drop_order(&mut self, mut part: Part) {
        part.leave_all_out();
        self.next_cut.push((Versionstamp { version: Version(0), index: 0 }, part));
    }

    fn refuse(&mut self, check: usize, places: impl Iterator<Item = u16>) {
        let payload = self.checks[check].id.payload.proxy;
        self.outcomes.extend(places.map(|place| ((payload, place), Outcome::Refused)));
    }

    fn cut(&mut self, model: &Pipeline, versions: u64) {
        (self.version, self.indexes) = (self.version.plus(versions), 0);
        self.cuts.push(Cut { version: self.version, parts: std::mem::take(&mut self.next_cut) });
        if model.has(Flaw::RefereeForgets) {
            self.referee = Referee::new(model.window_versions, usize::MAX);
        }
    }

    /// Whether the node, asked by any map and at the newest base that lacks a write, says that there is none.
    fn hides_a_write(&self, model: &Pipeline, node: usize, live: &mut Live) -> bool {
        let own = process(node, BootId(self.resolvers[node].boot));
        let duty = match model.has(Flaw::DutyComesLate) {
            true => Self::first(model).routing.duty_of(&own),
            false => self.routing.duty_of(&own),
        };
        let (validator, _) = live.run(model, self, node);
        let maps = (0..model.maps.len()).map(|map| self.map(model, map));
        let ranges = maps.flat_map(|map| (0..map.len()).map(move |it| routing::range_of(&map, it)));
        Vec::from_iter(ranges).into_iter().any(|range| {
            let duty = match model.flaw {
                Some(Flaw::VouchesForAnyRange) => Duty { range: Some(range.clone()), ..duty },
                Some(Flaw::VouchesForAnyBase) => Duty { since: Version(0), ..duty.clone() },
                _ => duty.clone(),
            };
            self.committed.iter().any(|&(stamp, id)| {
                let base = stamp.version.minus(1);
                let ranges = promises::changed_in(&self.transaction(model, id), stamp, &range);
                let probes = Probes { base, ranges };
                duty.covers(&range, base) && {
                    let proof = validator.checker.prove(&probes, &range, &mut 0);
                    (0..probes.ranges.iter().count()).any(|it| proof.holds(it, base, stamp.version))
                }
            })
        })
    }
}

impl Checking {
    pub fn is_open(&self) -> bool {
        !self.tally.is_empty() || !self.unanswered.is_empty()
    }

    /// Whether it has an order to send once the answers of `seats` have come. A chunk has no transactions, and one order.
    pub fn can_order(&self, model: &Pipeline, seats: &[usize]) -> bool {
        let mut later = self.clone();
        later.receive(model, seats);
        later.tally.has_ready() || self.places.is_empty() && !self.is_ordered
    }

    /// Without verdicts, the proxy refuses the share's transactions.
    fn close(&mut self, seat: usize, verdicts: Option<Verdicts>) {
        let refused = |&place| (place, Abort::Refused(Refusal::Unavailable));
        let aborts = self.shared[seat].iter().map(refused).collect();
        if self.closed.insert(seat) {
            self.answers
                .insert(seat, verdicts.unwrap_or(Verdicts { aborts, ..Verdicts::default() }));
        }
    }

    fn receive(&mut self, model: &Pipeline, seats: &[usize]) {
        let mut answers = Vec::from_iter(self.answers.extract_if(.., |it, _| seats.contains(it)));
        if let Some(&(_, Verdicts { checked, .. })) = answers.last() {
            self.last_checked = checked;
            let taken_for_granted =
                self.unanswered.keys().filter(|_| model.has(Flaw::OrdersOnOneVerdict));
            let taken_for_granted = taken_for_granted.filter(|&&seat| self.closed.insert(seat));
            answers.extend(
                taken_for_granted.map(|&it| (it, Verdicts { checked, ..Verdicts::default() })),
            );
        }
        for (seat, verdicts) in answers {
            let share = self.shared[seat].iter().map(|&place| Check { place, ..Check::default() });
            self.tally.count(&Vec::from_iter(share), verdicts);
        }
    }
}

fn wire_id(model: &Pipeline, id: CheckId) -> CheckId {
    CheckId { attempt: if model.has(Flaw::SecondCheckKeepsId) { 0 } else { id.attempt }, ..id }
}

impl Live {
    /// Gives the node's validator the inputs that it lacks. Returns it, and the verdicts on the last share of those.
    fn run(
        &mut self,
        model: &Pipeline,
        state: &State,
        node: usize,
    ) -> (&mut Validator, Option<Verdicts>) {
        let checker = || Checker::new(state.opening, model.window_versions, u64::MAX);
        let (validator, done) = self.0[node].get_or_insert_with(|| (Validator::new(checker()), 0));
        let (inputs, mut verdicts) = (&state.resolvers[node].inputs, None);
        for input in &inputs[std::mem::replace(done, inputs.len())..] {
            match *input {
                Input::Cuts { had, to: CatchUp { count, has_gap } } => {
                    let first = if has_gap { count - 1 } else { had };
                    if has_gap && !model.has(Flaw::IgnoresMissedCuts) {
                        validator.checker.refuse_below(state.cuts[first - 1].version);
                    }
                    state.cuts[first..count].iter().for_each(|cut| validator.apply(cut, |_| ()));
                }
                Input::Share { check, seat, is_reserved } => {
                    let checking = &state.checks[check];
                    let (_, shares) =
                        state.split(model, (checking.id, &checking.places), &checking.routing);
                    let request = CheckShare {
                        generation: GenerationId { ordinal: 1, attempt: 0 },
                        boot: BootId(state.resolvers[node].boot),
                        check: wire_id(model, checking.id),
                        seat: seat as u16,
                        transactions: checking.places.len() as u16,
                        is_whole: shares.iter().filter(|it| !it.is_empty()).count() == 1,
                        floor: if model.has(Flaw::NoFloor) {
                            Version(0)
                        } else {
                            checking.routing.floor
                        },
                        lifetime: checking.lifetime,
                        share: share::encode(&shares[seat]),
                    };
                    let reserved = |_: &_| is_reserved.then_some(KeyRange::ALL);
                    verdicts = validator.check(&request, reserved, |_, _| ()).ok();
                }
            }
        }
        (validator, verdicts)
    }
}
