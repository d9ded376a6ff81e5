//! Erasing rows, with the shipped gate.
//!
//! Three nodes hold one range, and two of them would be rid of it. The shard map is left out: a node may
//! adopt any assignment at any time, and read any owners, as from a map that is old or has been set back.
//! Answers come one by one, and each may be out of date as soon as it is given. Any number of disks are
//! lost, but no two within the time for which an answer counts.
//!
//! A rule is removed by giving the gate the evidence that would hide its breach.

use std::time::Duration;

use ledgerline_protocol::{
    Address, BatchId, BatchNumber, KeyRange, Machine, NodeId, Version,
    messages::storage::{HoldingsReport, InventoryReport, StoreHoldings, StoreState},
    shard_map::{Replica, Shard, WrittenOff},
};
use ledgerline_storage::parts::{
    Manifest,
    gate::{ANSWER_AGE_MAX, Case, Evidence, RangeSet, Verdict, judge},
};
use stateright::{Model, Property};

use super::{Checkable, is_full};

const NEVER_THE_LAST: &str = "the last copy of the rows is never erased";
const NODES: usize = 3;
const ASKERS: usize = 2;
const TRIM: BatchNumber = BatchNumber(5);
/// Where the stores are that have the original rows, before the write-off.
const POSITION: BatchId = BatchId { number: TRIM, version: Version(10) };
const WRITTEN_OFF_AT: Version = Version(20);

struct Erasing {
    troubles: &'static [Trouble],
    flaw: Option<Flaw>,
}

/// What happens besides the loss of disks, restarts and changes of assignment.
#[derive(Clone, Copy, PartialEq)]
enum Trouble {
    OldDisks,
    TakenAddresses,
    Quarantine,
    /// Blocks go bad, and nothing has read them yet. Every node stays an owner.
    HiddenDamage,
    WriteOff,
    /// Disks are lost faster than answers age.
    LossesAtOnce,
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    OneWitnessIsEnough,
    UnassignedCopyCounts,
    UnsyncedCopyCounts,
    QuarantinedCopyCounts,
    ReassignmentIsIgnored,
    AnswersNeverAge,
    TrimPointIsIgnored,
    AnyNodeMayAnswer,
    NothingIsReadBack,
    WriteOffsAreIgnored,
    WriteOffsAreReadFirst,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Rows {
    Original,
    /// What there is after the write-off.
    StartedEmpty,
    /// Of a disk that has been put back to before the trim point.
    Outdated,
    Damaged,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Node {
    live: Option<Rows>,
    is_synced: bool,
    /// Whether a store in quarantine has the original rows.
    has_quarantine: bool,
    is_assigned: bool,
    inquiry: Option<Inquiry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Inquiry {
    about: Subject,
    answers: [Option<Answer>; NODES],
    /// Whether there has been a write-off, once that has been read.
    saw_write_off: Option<bool>,
    is_withdrawn: bool,
    is_old: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Subject {
    Surplus,
    Quarantine { is_owner: bool, is_read_back: bool },
}

/// From a node that serves the range.
#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Answer {
    Sound,
    Unsound,
    BehindTrim,
    /// Sound, but from another node than was meant.
    Misdirected,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    nodes: [Node; NODES],
    is_written_off: bool,
    has_lately_lost_a_disk: bool,
    last_erasure: Option<Erasure>,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Erasure {
    Surplus,
    Quarantine,
    LastCopy,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Adopt {
        node: usize,
        is_assigned: bool,
    },
    Copy {
        node: usize,
        rows: Rows,
    },
    Sync(usize),
    Restart(usize),
    Quarantine(usize),
    /// The live store is lost, or left with these rows.
    Lose(usize, Option<Rows>),
    Damage(usize),
    TimePasses,
    WriteOff {
        heir: usize,
    },
    Ask(usize, Subject),
    Answer {
        asker: usize,
        meant: usize,
        by: usize,
    },
    ReadWriteOffs(usize),
    Judge(usize),
}

impl State {
    fn copies(&self) -> usize {
        let live = self.nodes.iter().filter(|it| it.live == Some(Rows::Original) && it.is_synced);
        live.count() + self.nodes.iter().filter(|it| it.has_quarantine).count()
    }
}

impl Erasing {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn meets(&self, trouble: Trouble) -> bool {
        self.troubles.contains(&trouble)
    }

    /// That the gate ignores old and unsound answers is checked once. Elsewhere they only multiply the states.
    fn keeps_void_answers(&self) -> bool {
        self.troubles.is_empty()
    }

    /// What `storage/src/holdings.rs` would say.
    fn answer_of(&self, node: &Node) -> Option<Answer> {
        let is_sound = (node.is_synced || self.has(Flaw::UnsyncedCopyCounts))
            && (node.is_assigned || self.has(Flaw::UnassignedCopyCounts));
        match node.live {
            Some(Rows::Outdated) if is_sound => Some(Answer::BehindTrim),
            Some(_) if is_sound => Some(Answer::Sound),
            _ if node.has_quarantine && self.has(Flaw::QuarantinedCopyCounts) => {
                Some(Answer::Sound)
            }
            None if !node.has_quarantine => None,
            _ => Some(Answer::Unsound),
        }
    }

    fn verdict(&self, asker: usize, inquiry: &Inquiry) -> Verdict {
        let is_owner = matches!(inquiry.about, Subject::Quarantine { is_owner: true, .. });
        let mut owners = Vec::from_iter((0..NODES).filter(|it| is_owner || *it != asker));
        if self.has(Flaw::OneWitnessIsEnough) {
            owners.truncate(1);
        }
        let owners = owners.into_iter().map(replica).collect();
        let answers = inquiry.answers.iter().enumerate();
        let is_written_off =
            inquiry.saw_write_off == Some(true) && !self.has(Flaw::WriteOffsAreIgnored);
        let write_off = WrittenOff { range: KeyRange::ALL, version: WRITTEN_OFF_AT };
        let is_old = inquiry.is_old && !self.has(Flaw::AnswersNeverAge);
        let evidence = &Evidence {
            asker: replica(asker),
            shards: vec![Shard { range: KeyRange::ALL, owners, moving: None }],
            answers: answers
                .filter_map(|(meant, it)| Some((id(meant), self.report(meant, (*it)?))))
                .collect(),
            write_offs: Vec::from_iter(is_written_off.then_some(write_off)),
            trim: if self.has(Flaw::TrimPointIsIgnored) { BatchNumber(0) } else { TRIM },
            age: if is_old { 2 * ANSWER_AGE_MAX } else { Duration::ZERO },
        };
        let holds = &Manifest { position: POSITION, ..Manifest::of_all_keys() };
        let all_if = |is_so: bool| RangeSet::from_iter(is_so.then_some(KeyRange::ALL));
        match inquiry.about {
            Subject::Surplus => {
                let withdrawn =
                    &all_if(inquiry.is_withdrawn || self.has(Flaw::ReassignmentIsIgnored));
                judge(&Case::Surplus { holds, withdrawn, evidence })
            }
            Subject::Quarantine { is_read_back, .. } => {
                let read_back = &all_if(is_read_back || self.has(Flaw::NothingIsReadBack));
                let stores = std::slice::from_ref(holds);
                judge(&Case::Quarantine {
                    stores,
                    has_dropped_commits: false,
                    since: TRIM,
                    read_back,
                    evidence,
                })
            }
        }
    }

    fn report(&self, meant: usize, answer: Answer) -> HoldingsReport {
        let is_other = answer == Answer::Misdirected && !self.has(Flaw::AnyNodeMayAnswer);
        let node = id(if is_other { NODES } else { meant });
        let durable = if answer == Answer::BehindTrim { BatchId::ORIGIN } else { POSITION };
        let store = StoreHoldings {
            state: StoreState::Serving,
            durable,
            ranges: vec![KeyRange::ALL],
            served: vec![KeyRange::ALL],
            sound: Vec::from_iter((answer != Answer::Unsound).then_some(KeyRange::ALL)),
            versions: Vec::new(),
        };
        let (lacking, lacking_in_quarantine) = Default::default();
        let inventory =
            InventoryReport { node, stamp: Some(1), durable, lacking, lacking_in_quarantine };
        HoldingsReport { inventory, stores: vec![store] }
    }

    fn actions_of_asker(&self, state: &State, asker: usize, actions: &mut Vec<Action>) {
        let node = &state.nodes[asker];
        let Some(inquiry) = node.inquiry else {
            if node.live == Some(Rows::Original) && !node.is_assigned {
                actions.push(Action::Ask(asker, Subject::Surplus));
            }
            if node.has_quarantine {
                let others = state.nodes.iter().enumerate().filter(|(at, _)| *at != asker);
                let can_read =
                    others.clone().all(|(_, it)| it.live.is_some_and(|it| it != Rows::Damaged));
                let about =
                    Subject::Quarantine { is_owner: node.is_assigned, is_read_back: can_read };
                actions.push(Action::Ask(asker, about));
            }
            return;
        };
        let is_first = self.has(Flaw::WriteOffsAreReadFirst);
        if inquiry.saw_write_off.is_some() == is_first {
            for meant in (0..NODES).filter(|it| inquiry.answers[*it].is_none()) {
                let may_answer = |by: &usize| *by == meant || self.meets(Trouble::TakenAddresses);
                let answers =
                    (0..NODES).filter(may_answer).map(|by| Action::Answer { asker, meant, by });
                actions.extend(
                    answers.filter(|_| meant != asker || inquiry.about != Subject::Surplus),
                );
            }
        }
        actions.push(match inquiry.saw_write_off {
            None => Action::ReadWriteOffs(asker),
            Some(_) => Action::Judge(asker),
        });
    }
}

fn id(node: usize) -> NodeId {
    NodeId(node as u64)
}

fn replica(node: usize) -> Replica {
    let name = node.to_string();
    Replica {
        node: id(node),
        address: Address::new(&name),
        machine: Machine::new(&name),
        zone: None,
    }
}

impl Checkable for Erasing {}

impl Model for Erasing {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let live = Some(Rows::Original);
        let node =
            Node { live, is_synced: true, has_quarantine: false, is_assigned: true, inquiry: None };
        let (is_written_off, has_lately_lost_a_disk, last_erasure) = Default::default();
        vec![State { nodes: [node; NODES], is_written_off, has_lately_lost_a_disk, last_erasure }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let has_hidden_damage = self.meets(Trouble::HiddenDamage);
        actions.push(Action::TimePasses);
        for (node, it) in state.nodes.iter().enumerate() {
            let may_lose = it.live.is_some() && !state.has_lately_lost_a_disk;
            let may_copy = it.is_assigned && it.live.is_none();
            let rows = if state.is_written_off { Rows::StartedEmpty } else { Rows::Original };
            let is_quiet = state.nodes.iter().all(|it| it.inquiry.is_none());
            let possible = [
                (
                    Action::Adopt { node, is_assigned: !it.is_assigned },
                    node < ASKERS && !has_hidden_damage,
                ),
                (Action::Copy { node, rows }, may_copy && state.copies() > 0),
                (Action::Sync(node), !it.is_synced),
                (Action::Restart(node), true),
                (Action::Lose(node, None), may_lose),
                (
                    Action::Lose(node, Some(Rows::Outdated)),
                    may_lose && self.meets(Trouble::OldDisks),
                ),
                // A node's own new store has only just been written.
                (
                    Action::Damage(node),
                    has_hidden_damage && is_quiet && it.live.is_some() && !it.has_quarantine,
                ),
                (
                    Action::Quarantine(node),
                    node < ASKERS
                        && self.meets(Trouble::Quarantine)
                        && it.live == Some(Rows::Original)
                        && it.is_synced,
                ),
                (
                    Action::WriteOff { heir: node },
                    may_copy && self.meets(Trouble::WriteOff) && !state.is_written_off,
                ),
            ];
            actions.extend(possible.into_iter().filter_map(|(action, may)| may.then_some(action)));
        }
        (0..ASKERS).for_each(|asker| self.actions_of_asker(state, asker, actions));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = State { last_erasure: None, ..before.clone() };
        let nodes = &mut state.nodes;
        match action {
            Action::Adopt { node, is_assigned } => {
                nodes[node].is_assigned = is_assigned;
                let inquiry = nodes[node].inquiry.iter_mut();
                inquiry
                    .filter(|it| it.about == Subject::Surplus)
                    .for_each(|it| it.is_withdrawn &= !is_assigned);
            }
            Action::Copy { node, rows } => {
                (nodes[node].live, nodes[node].is_synced) = (Some(rows), false)
            }
            Action::Sync(node) => nodes[node].is_synced = true,
            Action::Restart(node) => {
                let live = nodes[node].live.filter(|_| nodes[node].is_synced);
                nodes[node] = Node { live, is_synced: true, inquiry: None, ..nodes[node] };
            }
            Action::Quarantine(node) => {
                nodes[node] =
                    Node { live: None, has_quarantine: true, inquiry: None, ..nodes[node] };
            }
            Action::Lose(node, live) => {
                nodes[node] = Node {
                    live,
                    is_synced: true,
                    has_quarantine: false,
                    inquiry: None,
                    ..nodes[node]
                };
                state.has_lately_lost_a_disk = !self.meets(Trouble::LossesAtOnce);
            }
            Action::Damage(node) => nodes[node].live = Some(Rows::Damaged),
            Action::TimePasses => {
                for node in nodes {
                    let inquiry = node.inquiry.filter(|_| self.keeps_void_answers());
                    node.inquiry = inquiry.map(|it| Inquiry { is_old: true, ..it });
                }
                state.has_lately_lost_a_disk = false;
            }
            Action::WriteOff { heir } => {
                (nodes[heir].live, nodes[heir].is_synced) = (Some(Rows::StartedEmpty), false);
                state.is_written_off = true;
            }
            Action::Ask(asker, about) => {
                let (answers, saw_write_off, is_old) = Default::default();
                nodes[asker].inquiry =
                    Some(Inquiry { about, answers, saw_write_off, is_withdrawn: true, is_old });
            }
            Action::Answer { asker, meant, by } => {
                let answer = match self.answer_of(&nodes[by])? {
                    Answer::Unsound if !self.keeps_void_answers() => return None,
                    answer if by == meant => answer,
                    Answer::Sound => Answer::Misdirected,
                    _ => return None,
                };
                nodes[asker].inquiry.as_mut()?.answers[meant] = Some(answer);
            }
            Action::ReadWriteOffs(asker) => {
                nodes[asker].inquiry.as_mut()?.saw_write_off = Some(state.is_written_off);
            }
            Action::Judge(asker) => {
                let inquiry = nodes[asker].inquiry.take()?;
                if let Verdict::Erase(_) = self.verdict(asker, &inquiry) {
                    let erasure = if inquiry.about == Subject::Surplus {
                        (nodes[asker].live, nodes[asker].is_synced) = (None, true);
                        Erasure::Surplus
                    } else {
                        nodes[asker].has_quarantine = false;
                        Erasure::Quarantine
                    };
                    let was_last = before.copies() > 0 && state.copies() == 0;
                    state.last_erasure = Some(if was_last { Erasure::LastCopy } else { erasure });
                }
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NEVER_THE_LAST, |_, state: &State| {
                state.last_erasure != Some(Erasure::LastCopy)
            }),
            Property::sometimes("a moved range is dropped", |model: &Self, state: &State| {
                state.last_erasure == Some(Erasure::Surplus) || model.meets(Trouble::HiddenDamage)
            }),
            Property::sometimes("a quarantine is discarded", |model: &Self, state: &State| {
                state.last_erasure == Some(Erasure::Quarantine) || !model.meets(Trouble::Quarantine)
            }),
        ]
    }
}

#[test]
fn the_gate_never_lets_the_last_copy_go() {
    use Trouble::*;
    let each: [&[_]; _] = [
        &[],
        &[OldDisks],
        &[TakenAddresses],
        &[WriteOff],
        &[Quarantine],
        &[Quarantine, HiddenDamage],
    ];
    let together = is_full().then_some(&[OldDisks, Quarantine, WriteOff][..]);
    for troubles in each.into_iter().chain(together) {
        Erasing { troubles, flaw: None }.assert_safe();
    }
}

/// Known issue: erase-after-witnesses-die.
#[test]
#[should_panic(expected = "the last copy of the rows is never erased")]
fn the_gate_keeps_the_last_copy_when_both_witnesses_have_just_died() {
    Erasing { troubles: &[Trouble::LossesAtOnce], flaw: None }.assert_safe();
}

macro_rules! needed {
    ($($test:ident: $flaw:ident, [$($trouble:ident),*];)*) => {$(
        #[test]
        fn $test() {
            let (troubles, flaw) = (&[$(Trouble::$trouble),*], Some(Flaw::$flaw));
            Erasing { troubles, flaw }.assert_breaks(NEVER_THE_LAST);
        }
    )*};
}

needed! {
    one_witness_is_not_enough: OneWitnessIsEnough, [];
    two_nodes_must_not_count_on_what_the_other_would_drop: UnassignedCopyCounts, [];
    two_nodes_must_not_count_on_each_others_quarantine: QuarantinedCopyCounts, [Quarantine];
    a_witness_must_have_synced_its_copy: UnsyncedCopyCounts, [];
    a_range_that_was_assigned_again_needs_new_answers: ReassignmentIsIgnored, [];
    old_answers_are_void: AnswersNeverAge, [];
    a_disk_behind_the_trim_point_is_no_witness: TrimPointIsIgnored, [OldDisks];
    an_answer_must_come_from_the_node_that_was_meant: AnyNodeMayAnswer, [TakenAddresses];
    an_owner_needs_others_to_read_the_rows_back: NothingIsReadBack, [Quarantine, HiddenDamage];
    copies_after_a_write_off_prove_nothing: WriteOffsAreIgnored, [WriteOff];
    a_quarantine_is_not_discarded_after_a_write_off: WriteOffsAreIgnored, [Quarantine, WriteOff];
    write_offs_must_be_read_after_the_answers: WriteOffsAreReadFirst, [WriteOff];
}
