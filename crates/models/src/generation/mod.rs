//! Commits, read versions and the change of generation, with the shipped witness rule
//! (`controller::ending`), cluster state and resolver.
//!
//! Each controller makes one attempt, on any generation that it knows to be chosen, so two may race
//! or follow one another. Old generations keep running for as long as their logs let them. Any
//! message may be lost or late, and any machine may restart any number of times, which includes
//! a power cut. A role that has died is one that happens to do nothing more, and a log that lacks a
//! payload is one that never receives the batch.

mod recovery;
mod state;
mod tests;

use std::ops::Range;

use ledgerline_protocol::{limits::COPIES, messages::log::Memory};
use stateright::{Model, Property};

use self::state::{Attempt, Batches, Log, NUMBERS, Reader, Stage, State};
use super::Checkable;

const NEVER_TAKEN_BACK: &str = "a batch that was visible stays committed";
const DURABLE: &str =
    "the logs that the cluster state names have each visible batch, and no impostor";
const FRESH_READS: &str = "a read version covers all that was visible when it was asked for";
const NO_MISSED_CONFLICT: &str = "a new resolver passes nothing that missed a write";

#[derive(Clone, Copy, Default)]
struct Generations {
    teams: usize,
    team_size: usize,
    /// How many batches the first generation makes, and those after it.
    batches: [u8; 3],
    controllers: u8,
    /// A log syncs a batch in a later step than it receives it.
    slow_sync: bool,
    reader: bool,
    restarts: bool,
    /// How many machines may have their disks emptied, or be declared lost.
    bad_disks: u32,
    /// Their disks may be put back in time too.
    old_disks: bool,
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    NoConfirmation,
    TwoLogsConfirm,
    TwoLogsCommit,
    JoinsRoundUnderWay,
    CachedWatermark,
    /// A generation starts before its cluster state is chosen.
    StartsUnchosen,
    /// Two attempts at the same ordinal are one generation to a log.
    IdIsOnlyOrdinal,
    /// A sequencer takes up its role again after a restart.
    RoleOutlivesBoot,
    /// A sealed log tells only of what is durable, and still acknowledges the rest.
    SealOmitsUnsynced,
    RestartDoesNotSeal,
    /// Any one log is a witness, restarted or not.
    RestartedLogIsWitness,
    /// Three answers are a witness even if all are blank.
    BlankTeamIsWitness,
    TailHasOneCopy,
    WatermarkStartsBeforeTail,
    HistoryStartsBeforeTail,
    /// One log that has run without a break is a witness, as in a team of three.
    OneLogIsWitness,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Receive {
        generation: u8,
        number: u8,
        machine: usize,
    },
    SyncAndAcknowledge {
        generation: u8,
        number: u8,
        machine: usize,
    },
    /// The log gives up a batch that it has received and not yet synced.
    Skip {
        generation: u8,
        number: u8,
        machine: usize,
    },
    AdvanceWatermark {
        generation: u8,
    },

    AskReadVersion,
    BeginRound {
        generation: u8,
        team: usize,
    },
    GetWatermark,
    ConfirmUnsealed {
        machine: usize,
    },

    /// A controller sets out to replace the generation at `depth` in the chain.
    BeginRecovery {
        attempt: u8,
        depth: u8,
    },
    /// The log has heard of this watermark.
    Seal {
        attempt: u8,
        machine: usize,
        watermark: u8,
    },
    DeclareLost {
        attempt: u8,
        machine: usize,
    },
    /// Nobody looks at a generation's logs before it is chosen, so this can be one step.
    OpenAndCopyTail {
        attempt: u8,
    },
    Swap {
        attempt: u8,
    },

    Restart {
        machine: usize,
    },
    /// A log restarts with its disk from before it had this batch. Several of these make it as old
    /// as need be.
    RestartOld {
        machine: usize,
        number: u8,
    },
    RestartEmpty {
        machine: usize,
    },
    RestartSequencer {
        generation: u8,
    },
}

impl Checkable for Generations {}

impl Model for Generations {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let mut state = State { team_size: self.team_size, chosen: vec![0], ..State::default() };
        state.attempts[0] = Attempt { stage: Stage::Chosen, first: 1, ..Attempt::default() };
        self.machines().for_each(|machine| state.logs[0][machine].memory = Memory::Unbroken);
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for generation in (0..=self.controllers).filter(|&g| self.is_running(state, g)) {
            self.commit_steps(state, generation, actions);
        }
        if self.reader && !state.reader.answered {
            self.read_steps(state, actions);
        }
        (1..=self.controllers).for_each(|attempt| self.recovery_steps(state, attempt, actions));
        for machine in self.machines().filter(|_| self.restarts) {
            let logs = || state.logs.iter().map(|logs| &logs[machine]);
            if logs().any(|log| log.memory == Memory::Unbroken) {
                actions.push(Action::Restart { machine });
            }
            if self.may_go_bad(state, machine) && logs().any(|log| log.memory != Memory::Blank) {
                actions.push(Action::RestartEmpty { machine });
                let has = |&number: &u8| logs().any(|log| log.durable[number as usize].is_some());
                let numbers = (1..NUMBERS as u8).filter(|number| self.old_disks && has(number));
                actions.extend(numbers.map(|number| Action::RestartOld { machine, number }));
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        let state = &mut next;
        match action {
            Action::Receive { generation, number, machine } => {
                self.log(state, generation, machine).received[number as usize] = Some(generation);
                if !self.slow_sync {
                    let sync = Action::SyncAndAcknowledge { generation, number, machine };
                    return self.next_state(state, sync);
                }
            }
            Action::SyncAndAcknowledge { generation, number, machine } => {
                self.log(state, generation, machine).durable[number as usize] = Some(generation);
                state.attempts[generation as usize].acknowledgements[number as usize] |=
                    1 << machine;
            }
            Action::Skip { generation, number, machine } => {
                self.log(state, generation, machine).received[number as usize] = None;
            }
            Action::AdvanceWatermark { generation } => self.advance_watermark(state, generation),
            Action::AskReadVersion => state.reader.must_see = Some(state.last_visible()),
            Action::BeginRound { generation, team } => {
                state.reader.round = Some((generation, team))
            }
            Action::GetWatermark => {
                let (generation, _) = state.reader.round?;
                state.reader.watermark = Some(state.attempts[generation as usize].watermark);
            }
            Action::ConfirmUnsealed { machine } => state.reader.confirmed |= 1 << machine,
            Action::BeginRecovery { attempt, depth } => {
                let stage = Stage::Sealing(Default::default());
                state.attempts[attempt as usize] =
                    Attempt { stage, depth: depth + 1, ..Attempt::default() };
            }
            Action::Seal { attempt, machine, watermark } => {
                self.seal(state, attempt, machine, watermark)
            }
            Action::DeclareLost { attempt, machine } => self.declare_lost(state, attempt, machine),
            Action::OpenAndCopyTail { attempt } => self.open_and_copy_tail(state, attempt),
            Action::Swap { attempt } => self.swap(state, attempt),
            Action::Restart { machine } => self.restart(state, machine),
            Action::RestartOld { machine, number } => {
                let mut newest_first = state.logs.iter_mut().rev();
                newest_first.find_map(|logs| logs[machine].durable[number as usize].take())?;
                state.bad_disks |= 1 << machine;
                self.restart(state, machine);
            }
            Action::RestartEmpty { machine } => {
                state.bad_disks |= 1 << machine;
                state.logs.iter_mut().for_each(|logs| logs[machine] = Log::default());
            }
            Action::RestartSequencer { generation } => {
                let attempt = &mut state.attempts[generation as usize];
                attempt.watermark = attempt.opening;
            }
        }
        self.answer_reader(state);
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NEVER_TAKEN_BACK, |_, s: &State| s.broken != Some(NEVER_TAKEN_BACK)),
            Property::always(FRESH_READS, |_, s: &State| s.broken != Some(FRESH_READS)),
            Property::always(NO_MISSED_CONFLICT, |_, s: &State| {
                s.broken != Some(NO_MISSED_CONFLICT)
            }),
            Property::always(DURABLE, Self::is_durable),
            Property::sometimes("a tail survives every recovery", |model: &Self, state: &State| {
                state.chosen.len() == usize::from(model.controllers) + 1
                    && state.attempts[1].tail != Batches::default()
                    && state.reader.answered == model.reader
                    && state.bad_disks.count_ones() == model.bad_disks
            }),
        ]
    }
}

impl Generations {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn machines(&self) -> Range<usize> {
        0..self.teams * self.team_size
    }

    /// The machines of the team that holds this batch.
    fn team_of(&self, number: u8) -> Range<usize> {
        self.members(usize::from(number) % self.teams)
    }

    fn members(&self, team: usize) -> Range<usize> {
        team * self.team_size..(team + 1) * self.team_size
    }

    fn may_go_bad(&self, state: &State, machine: usize) -> bool {
        (state.bad_disks | 1 << machine).count_ones() <= self.bad_disks
    }

    /// Where a machine files a generation's batches.
    fn storage_slot(&self, state: &State, generation: u8) -> usize {
        let depth = state.attempts[generation as usize].depth;
        usize::from(if self.has(Flaw::IdIsOnlyOrdinal) { depth } else { generation })
    }

    fn log<'a>(&self, state: &'a mut State, generation: u8, machine: usize) -> &'a mut Log {
        &mut state.logs[self.storage_slot(state, generation)][machine]
    }

    fn is_running(&self, state: &State, generation: u8) -> bool {
        let stage = state.attempts[generation as usize].stage;
        stage == Stage::Chosen || (stage == Stage::Copied && self.has(Flaw::StartsUnchosen))
    }

    /// The numbers of the batches that a generation makes.
    fn own_numbers(&self, attempt: &Attempt) -> Range<u8> {
        attempt.opening + 1..attempt.opening + 1 + self.batches[attempt.depth as usize]
    }

    fn commit_steps(&self, state: &State, generation: u8, actions: &mut Vec<Action>) {
        let attempt = &state.attempts[generation as usize];
        for number in self.own_numbers(attempt) {
            let acknowledgements = attempt.acknowledgements[number as usize];
            for machine in self.team_of(number).filter(|m| acknowledgements & 1 << m == 0) {
                let log = &state.logs[self.storage_slot(state, generation)][machine];
                if log.received[number as usize] == Some(generation) {
                    actions.push(Action::SyncAndAcknowledge { generation, number, machine });
                    if log.is_open() && number <= attempt.watermark {
                        actions.push(Action::Skip { generation, number, machine });
                    }
                } else if log.is_open() {
                    actions.push(Action::Receive { generation, number, machine });
                }
            }
            let needed = if self.has(Flaw::TwoLogsCommit) { 2 } else { COPIES as u32 };
            if number == attempt.watermark + 1 && acknowledgements.count_ones() >= needed {
                actions.push(Action::AdvanceWatermark { generation });
            }
        }
        if self.has(Flaw::RoleOutlivesBoot) {
            actions.push(Action::RestartSequencer { generation });
        }
    }

    fn advance_watermark(&self, state: &mut State, generation: u8) {
        let attempt = &mut state.attempts[generation as usize];
        attempt.watermark += 1;
        let (number, depth) = (attempt.watermark, attempt.depth);
        let successor = state.chosen.get(usize::from(depth) + 1);
        let dead = successor.is_some_and(|&next| number > state.attempts[next as usize].opening);
        let visible = &mut state.visible[number as usize];
        if dead || visible.is_some_and(|maker| maker != generation) {
            state.broken = Some(NEVER_TAKEN_BACK);
        } else if visible.replace(generation).is_none() {
            state.homes[number as usize] = generation;
        }
    }

    fn read_steps(&self, state: &State, actions: &mut Vec<Action>) {
        let Reader { must_see, round, watermark, confirmed, .. } = state.reader;
        let asked = must_see.is_some();
        let (joins, caches) = (self.has(Flaw::JoinsRoundUnderWay), self.has(Flaw::CachedWatermark));
        actions.extend((!asked).then_some(Action::AskReadVersion));
        let Some((generation, team)) = round else {
            for &generation in state.chosen.iter().filter(|_| asked || joins || caches) {
                actions.extend((0..self.teams).map(|team| Action::BeginRound { generation, team }));
            }
            return;
        };
        if watermark.is_none() && (asked || caches) {
            actions.push(Action::GetWatermark);
        }
        for machine in self.members(team).filter(|m| confirmed & 1 << m == 0 && (asked || joins)) {
            if state.logs[self.storage_slot(state, generation)][machine].is_open() {
                actions.push(Action::ConfirmUnsealed { machine });
            }
        }
    }

    fn answer_reader(&self, state: &mut State) {
        let needed = match self.flaw {
            Some(Flaw::NoConfirmation) => 0,
            Some(Flaw::TwoLogsConfirm) => 2,
            _ => COPIES as u32,
        };
        let Reader { must_see, watermark, confirmed, .. } = state.reader;
        if must_see.is_some() && watermark.is_some() && confirmed.count_ones() >= needed {
            state.broken = state.broken.or((watermark < must_see).then_some(FRESH_READS));
            state.reader = Reader { answered: true, ..Reader::default() };
        }
    }

    fn restart(&self, state: &mut State, machine: usize) {
        for log in state.logs.iter_mut().map(|logs| &mut logs[machine]) {
            log.received = log.durable;
            if self.has(Flaw::RestartDoesNotSeal) {
                log.sealed = false;
            } else if log.memory != Memory::Blank {
                (log.memory, log.sealed) = (Memory::FromDisk, true);
            }
        }
    }

    fn is_durable(&self, state: &State) -> bool {
        let promised = state.bad_disks.count_ones() < COPIES as u32;
        (1..=state.last_visible()).all(|number| {
            let logs = &state.logs[self.storage_slot(state, state.homes[number as usize])];
            let mut copies = self.team_of(number).flat_map(|m| logs[m].durable[number as usize]);
            (copies.clone().next().is_some() || !promised)
                && copies.all(|maker| Some(maker) == state.visible[number as usize])
        })
    }
}
