//! What the proxies, the resolvers and the sequencer know, and their steps.

use std::collections::BTreeMap;

use ledgerline_protocol::{
    BootId, GenerationId, KeyRange, ResolverPartition, Version, Versionstamp,
    early_reads::Probes,
    messages::{
        log::PayloadId,
        proxy::Abort,
        resolver::{CheckId, CheckShare, Race, Side, Verdicts},
        sequencer::{Conditions, Cut, Loss, Part},
    },
    routing::{self, Duty, Routing},
    share::{self, Check},
};
use ledgerline_proxy::split;
use ledgerline_resolver::{Checker, Validator};
use ledgerline_sequencer::Referee;

use super::{Flaw, NODES, Pipeline, promises};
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
    pub places: Vec<u16>,
    /// The node of each seat whose share is on its way.
    pub unanswered: BTreeMap<usize, usize>,
    /// Those that are in no part yet.
    waiting: BTreeMap<u16, Waiting>,
    races: Vec<Race>,
    is_ordered: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Waiting {
    seats_due: Vec<usize>,
    checked: Option<Version>,
    refusal: Option<Outcome>,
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
    Deliver { check: usize, seat: usize, catch_up: CatchUp, is_reserved: bool },
    GiveUp { check: usize, seat: usize },
    Order { check: usize, places: Vec<u16>, then: Then },
    Drop { check: usize, places: Vec<u16> },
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
            referee: Referee::new(model.window_versions),
            cuts: Vec::new(),
            next_cut: Vec::new(),
            indexes: 0,
            resolvers: vec![Resolver::default(); NODES],
            checks: Vec::new(),
            read_versions: BTreeMap::new(),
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

    /// The places that an order may have, if the check may have one.
    pub fn ready(&self, model: &Pipeline, check: usize) -> Option<Vec<u16>> {
        let Checking { waiting, places, is_ordered, .. } = &self.checks[check];
        let is_ready = |it: &Waiting| {
            it.seats_due.is_empty()
                || it.refusal.is_some()
                || it.checked.is_some() && model.has(Flaw::OrdersOnOneVerdict)
        };
        let ready = Vec::from_iter(waiting.iter().filter(|it| is_ready(it.1)).map(|it| *it.0));
        // A chunk has no transactions, and one order.
        (!ready.is_empty() || places.is_empty() && !is_ordered).then_some(ready)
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
                self.on_reply(model, check, seat, verdicts);
            }
            Action::GiveUp { check, seat } => self.on_reply(model, check, seat, None),
            Action::Order { check, places, then } => {
                self.order(model, check, &places);
                match then {
                    Then::SameBatch => {}
                    Then::NextBatch => (self.version, self.indexes) = (self.version.plus(1), 0),
                    Then::Cut => self.cut(model, 1),
                }
            }
            Action::Drop { check, places } => {
                let (part, _, taken) = self.take(model, check, &places);
                self.drop_order(part);
                self.refuse(check, taken.into_keys());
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
                    let rest = std::mem::take(&mut self.checks[check].waiting);
                    self.refuse(check, rest.into_keys());
                }
                let is_flawed = model.has(Flaw::VouchesBeforeOpening);
                self.opening = if is_flawed { Version(0) } else { self.version };
                (self.checks, self.cuts, *live) = Default::default();
                self.resolvers = vec![Resolver::default(); NODES];
                self.routing = Routing::first(self.version.0, self.map(model, 0), self.opening);
                self.referee = Referee::new(model.window_versions);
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
        Check { place, ..check }
    }

    fn shares(&self, model: &Pipeline, checking: &Checking) -> Vec<Vec<Check>> {
        let checks = checking.places.iter().map(|&place| {
            let mut check = self.transaction(model, (checking.id.payload.proxy, place));
            check.stamped_prefixes.retain(|_| !model.has(Flaw::HidesStampedKeys));
            check.read_version.take_if(|_| model.has(Flaw::BlindWriteIsTimeless));
            check
        });
        let mut shares = split(&checking.routing, &Vec::from_iter(checks));
        if model.has(Flaw::ReadsSkipPastMaps) {
            shares.iter_mut().rev().skip(checking.routing.present.len()).for_each(Vec::clear);
        }
        shares
    }

    fn check(&mut self, model: &Pipeline, id: CheckId, places: Vec<u16>) {
        let mut checking = Checking {
            id,
            routing: self.routing.clone(),
            lifetime: if id.attempt == 0 { model.lifetime } else { model.window_versions },
            waiting: places.iter().map(|&place| (place, Waiting::default())).collect(),
            places,
            unanswered: BTreeMap::new(),
            races: Vec::new(),
            is_ordered: false,
        };
        let seats = self.routing.seats().zip(self.shares(model, &checking)).enumerate();
        for (seat, (resolver, share)) in seats {
            for check in share {
                checking.waiting.get_mut(&check.place).expect("one of them").seats_due.push(seat);
                let node = (0..NODES).find(|&node| process(node, resolver.boot) == *resolver);
                checking.unanswered.insert(seat, node.expect("one of the nodes"));
            }
        }
        self.checks.push(checking);
    }

    fn catch_up(&mut self, node: usize, to: CatchUp) {
        let Resolver { cuts, inputs, .. } = &mut self.resolvers[node];
        let had = std::mem::replace(cuts, to.count);
        inputs.extend((had < to.count).then_some(Input::Cuts { had, to }));
        self.troubles += usize::from(to.has_gap);
    }

    fn on_reply(
        &mut self,
        model: &Pipeline,
        check: usize,
        seat: usize,
        verdicts: Option<Verdicts>,
    ) {
        let Checking { waiting, races, .. } = &mut self.checks[check];
        for (place, waiting) in waiting.iter_mut().filter(|it| it.1.seats_due.contains(&seat)) {
            waiting.seats_due.retain(|it| *it != seat);
            let Some(Verdicts { checked, aborts, races: named }) = &verdicts else {
                waiting.refusal.get_or_insert(Outcome::Refused);
                continue;
            };
            let pick = if model.has(Flaw::LifetimeFromLastVerdict) { Ord::max } else { Ord::min };
            waiting.checked = Some(waiting.checked.map_or(*checked, |it| pick(it, *checked)));
            let abort =
                aborts.iter().find(|it| it.0 == *place).map(|it| Outcome::Aborted(it.1.clone()));
            waiting.refusal = waiting.refusal.take().or(abort);
            races.extend(named.iter().filter(|race| race.place == *place));
        }
    }

    /// The proxy's part of an order.
    fn take(
        &mut self,
        model: &Pipeline,
        check: usize,
        places: &[u16],
    ) -> (Part, Conditions, BTreeMap<u16, Waiting>) {
        let checking = &mut self.checks[check];
        checking.is_ordered = true;
        let taken =
            BTreeMap::from_iter(checking.waiting.extract_if(.., |it, _| places.contains(it)));
        let passed = taken.iter().filter(|(_, it)| it.refusal.is_none());
        let (payload, id) = (checking.id.payload.proxy, checking.id);
        let transactions = model.payloads[payload].len() as u16;
        let is_left_out = |place: &u16| match taken.get(place) {
            Some(it) => it.refusal.is_some(),
            None => !model.has(Flaw::PartCommitsTheRest),
        };
        let part = Part {
            check: wire_id(model, id),
            transactions,
            settled: if model.has(Flaw::PartSettlesTheRest) {
                transactions
            } else {
                taken.len() as u16
            },
            left_out: (0..transactions).filter(is_left_out).collect(),
        };

        let checked = passed.clone().filter_map(|(_, it)| it.checked).min().unwrap_or_default();
        let safe = checked.plus(checking.lifetime).minus(model.window_versions)..=self.version;
        let read_version = self.read_versions[&payload];
        let is_told = !safe.contains(&read_version) && !model.has(Flaw::HidesReadVersions);
        let told = passed.map(|(&place, _)| (place, read_version)).filter(|&(place, _)| {
            is_told && model.payloads[payload][usize::from(place)].read_version.is_some()
        });
        let races = checking.races.extract_if(.., |race| taken.contains_key(&race.place));
        let races = races.filter(|race| match race.side {
            Side::Reader { .. } => !model.has(Flaw::IgnoresReadersRaces),
            Side::Writer => !model.has(Flaw::IgnoresWritersRaces),
        });
        let conditions = Conditions {
            routing: if model.has(Flaw::TakesStaleOrders) {
                self.routing.id
            } else {
                checking.routing.id
            },
            checked: if model.has(Flaw::VerdictsNeverExpire) { self.version } else { checked },
            lifetime: checking.lifetime,
            races: races.filter(|race| part.commits(race.place)).collect(),
            read_versions: told.collect(),
        };
        (part, conditions, taken)
    }

    fn order(&mut self, model: &Pipeline, check: usize, places: &[u16]) {
        let (mut part, conditions, taken) = self.take(model, check, places);
        let (id, version) = (self.checks[check].id, self.version.plus(1));
        if !self.referee.is_fresh((&part, &conditions), self.routing.id, version) {
            self.drop_order(part);
            let mut stale = std::mem::take(&mut self.checks[check].waiting);
            stale.extend(taken);
            return match id.attempt + 1 {
                attempt if attempt == model.checks_max => self.refuse(check, stale.into_keys()),
                attempt => {
                    self.check(model, CheckId { attempt, ..id }, stale.into_keys().collect())
                }
            };
        }
        let losses = BTreeMap::from_iter(self.referee.decide(&mut part, &conditions, version));
        let (payload, first) = (id.payload.proxy, self.indexes);
        let stamp = |place| Versionstamp { version, index: first + place };
        let kept = (0..part.transactions).filter(|&place| part.commits(place));
        self.committed.extend(kept.map(|place| (stamp(place), (payload, place))));
        for (place, Waiting { refusal, .. }) in taken {
            let lost = losses.get(&place).map(|&loss| Outcome::Lost(loss, stamp(place)));
            let outcome = refusal.or(lost).unwrap_or(Outcome::Committed(stamp(place)));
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
            self.referee = Referee::new(model.window_versions);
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
        !self.waiting.is_empty() || !self.unanswered.is_empty()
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
                    let request = CheckShare {
                        generation: GenerationId { ordinal: 1, attempt: 0 },
                        boot: BootId(state.resolvers[node].boot),
                        check: wire_id(model, checking.id),
                        seat: seat as u16,
                        transactions: checking.places.len() as u16,
                        floor: if model.has(Flaw::NoFloor) {
                            Version(0)
                        } else {
                            checking.routing.floor
                        },
                        lifetime: checking.lifetime,
                        share: share::encode(&state.shares(model, checking)[seat]),
                    };
                    let reserved = |_: &_| is_reserved.then_some(KeyRange::ALL);
                    verdicts = validator.check(&request, reserved, |_, _| ()).ok();
                }
            }
        }
        (validator, verdicts)
    }
}
