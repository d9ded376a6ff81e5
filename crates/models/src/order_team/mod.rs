//! Commits that are durable in parts, read versions from the order team, and the recovery that makes batches of those
//! parts, with the shipped rules for the end of a generation (`controller::ending`).
//!
//! There is one team for batches and the order team, and each cut has one batch. Any message may be lost or late, and
//! the generation goes on for as long as its logs let it. [`generation`](super::generation) has what follows the seal.
//!
//! Both teams' states multiply. So in most cases one team moves in step and has no faults, and the other does anything.

mod state;
mod tests;

use std::ops::Range;

use ledgerline_controller::ending;
use ledgerline_protocol::{limits::COPIES, messages::log::Memory};
use stateright::{Model, Property};

use self::state::{Log, Recovery, Reply, State, TEAM, through};
use super::Checkable;

const NEVER_TAKEN_BACK: &str = "a batch that was visible stays committed";
const THREE_COPIES: &str = "each batch before the tail was synced whole by three logs";
const FRESH_READS: &str = "a read version covers all that was visible when it was asked for";

const BATCH_TEAM: usize = 0;
const ORDER_TEAM: usize = 1;

#[derive(Clone, Copy, Default)]
struct OrderTeam {
    /// For each batch, a bit for each payload that it has. Two may share one that is ordered in parts.
    batches: &'static [u8],
    /// The team whose members all do the same at once, and never fail.
    in_step: Option<usize>,
    /// A log syncs in a later step than it receives.
    slow_sync: bool,
    filing: bool,
    recovery: bool,
    reader: bool,
    restarts: bool,
    /// How many disks may be emptied or put back in time.
    bad_disks: usize,
    /// Any number of restarts may fail to read the parts, and later ones succeed.
    bad_blocks: bool,
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    /// A log says that it holds a payload or a cut before it has synced it.
    HolderHasNotSynced,
    /// Each payload of a batch has three holders, but not the same three.
    HoldersDiffer,
    TwoLogsCommit,
    TailBeginsAtWatermark,
    SettledPayloadDropped,
    /// An order log drops a cut once it is committed.
    CommittedCutDropped,
    OneSeal,
    BadBlocksAreTheEnd,
    /// The second seal alone is checked for bad blocks.
    BadBlocksCheckedLast,
    LeastMark,
    GaplessMark,
    UncommittedReadVersion,
}

/// Each but the sequencer's names the first of the logs that take the step.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// A payload, or in the order team a cut.
    Receive {
        log: usize,
        part: u8,
    },
    Sync {
        log: usize,
    },
    Decide,
    Commit,
    /// The log gets a decision, and makes its batch.
    Make {
        log: usize,
        batch: u8,
    },
    AdvanceFiled,
    /// The log hears of both marks, lets go of what it no longer needs, and begins a segment without that.
    Hear {
        log: usize,
    },

    AskReadVersion,
    GetLastCut {
        log: usize,
    },
    GiveReadVersion,

    Seal {
        log: usize,
    },

    Restart {
        log: usize,
        has_bad_blocks: bool,
    },
    /// The oldest disk that still knows of the generation. A newer one can only tell more.
    RestartOld {
        log: usize,
    },
    RestartEmpty {
        log: usize,
    },
}

impl Checkable for OrderTeam {}

impl Model for OrderTeam {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        self.sequencer_steps(state, actions);
        for log in (0..2 * TEAM).filter(|&log| self.with(log).start == log) {
            self.log_steps(state, log, actions);
            if self.restarts && self.with(log).len() == 1 {
                self.fault_steps(state, log, actions);
            }
        }
        if self.reader && !state.has_read {
            actions.extend(state.must_see.is_none().then_some(Action::AskReadVersion));
            let may_give = |it: u8| it <= state.watermark || self.has(Flaw::UncommittedReadVersion);
            actions.extend(
                self.read_version(state).is_some_and(may_give).then_some(Action::GiveReadVersion),
            );
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (before, mut state) = (state, state.clone());
        let mut change =
            |log, step: &dyn Fn(&mut Log)| state.logs[self.with(log)].iter_mut().for_each(step);
        match action {
            Action::Receive { log, part } => change(log, &|it| {
                it.memory.parts |= part;
                it.confirmed.parts |= if self.has(Flaw::HolderHasNotSynced) { part } else { 0 };
                self.sync_unless_slow(it);
            }),
            Action::Sync { log } => change(log, &Log::sync),
            Action::Make { log, batch } => change(log, &|it| {
                it.memory.batches |= 1 << batch;
                it.memory.parts &= self.payloads_outside(it.memory.batches);
                self.sync_unless_slow(it);
            }),
            Action::Hear { log } => change(log, &|it| self.hear(it, log / TEAM, before)),
            Action::GetLastCut { log } => change(log, &|it| it.last_cut = Some(self.last_cut(it))),
            Action::Seal { log } => {
                change(log, &|it| self.seal(it, log / TEAM, before.recovery));
                self.decide_end(&mut state);
            }
            Action::Restart { log, has_bad_blocks } => {
                change(log, &|it| it.restart(has_bad_blocks))
            }
            Action::RestartOld { log } => change(log, &|it| it.lose_disk(Memory::FromDisk)),
            Action::RestartEmpty { log } => change(log, &|it| it.lose_disk(Memory::Blank)),
            Action::Decide => state.decided += 1,
            Action::Commit => {
                state.watermark += 1;
                state.visible = state.visible.max(state.watermark);
            }
            Action::AdvanceFiled => state.filed += 1,
            Action::AskReadVersion => state.must_see = Some(state.visible),
            Action::GiveReadVersion => {
                let version = self.read_version(before)?;
                state.is_read_stale = Some(version) < state.must_see;
                (state.has_read, state.must_see, state.visible) =
                    (true, None, state.visible.max(version));
                state.logs.iter_mut().for_each(|log| log.last_cut = None);
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NEVER_TAKEN_BACK, |_, state: &State| match state.recovery {
                Recovery::Ended { end, .. } => state.visible <= end,
                _ => true,
            }),
            Property::always(THREE_COPIES, |_, state: &State| match state.recovery {
                Recovery::Ended { before_tail, .. } => {
                    (0..before_tail).all(|batch| state.copies_of(batch) >= COPIES)
                }
                _ => true,
            }),
            Property::always(FRESH_READS, |_, state: &State| !state.is_read_stale),
            Property::sometimes(
                "all commit, and outlast the faults",
                |model: &Self, state: &State| {
                    usize::from(state.watermark) == model.batches.len()
                        && matches!(state.recovery, Recovery::Ended { .. }) == model.recovery
                        && state.has_read == model.reader
                        && state.bad_disks() == model.bad_disks
                },
            ),
        ]
    }
}

impl OrderTeam {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// The logs that take each step together with this one.
    fn with(&self, log: usize) -> Range<usize> {
        let team = log / TEAM;
        if self.in_step == Some(team) { team * TEAM..(team + 1) * TEAM } else { log..log + 1 }
    }

    /// Those of the batches that have no bit in `batches`.
    fn payloads_outside(&self, batches: u8) -> u8 {
        let others = self.batches.iter().enumerate().filter(|(at, _)| batches & 1 << at == 0);
        others.fold(0, |all, (_, payloads)| all | payloads)
    }

    fn sync_unless_slow(&self, log: &mut Log) {
        if !self.slow_sync {
            log.sync();
        }
    }

    fn sequencer_steps(&self, state: &State, actions: &mut Vec<Action>) {
        let holders = |team, parts| {
            state.team(team).iter().filter(|log| log.confirmed.parts & parts == parts).count()
        };
        let is_held = |&payloads: &u8| match self.has(Flaw::HoldersDiffer) {
            true => (0..8).all(|at| holders(BATCH_TEAM, payloads & 1 << at) >= COPIES),
            false => holders(BATCH_TEAM, payloads) >= COPIES,
        };
        if self.batches.get(usize::from(state.decided)).is_some_and(is_held) {
            actions.push(Action::Decide);
        }
        let needed = COPIES - usize::from(self.has(Flaw::TwoLogsCommit));
        if holders(ORDER_TEAM, 1 << state.watermark) >= needed {
            actions.push(Action::Commit);
        }
        if state.filed < state.watermark && state.copies_of(state.filed) >= COPIES {
            actions.push(Action::AdvanceFiled);
        }
    }

    fn log_steps(&self, state: &State, log: usize, actions: &mut Vec<Action>) {
        let (it, is_order_log) = (&state.logs[log], log / TEAM == ORDER_TEAM);
        let has_ended = matches!(state.recovery, Recovery::Ended { .. });
        if self.recovery && !has_ended && it.reply.is_none() {
            actions.push(Action::Seal { log });
        }
        // A write that was under way at the seal still ends, and is acknowledged.
        if it.state == Memory::Unbroken && it.memory != it.disk {
            actions.push(Action::Sync { log });
        }
        if it.is_sealed {
            return;
        }
        let sent = match is_order_log {
            true => through(state.decided) & !through(it.memory.filed),
            false => self.payloads_outside(0),
        };
        let due = sent & !it.memory.parts & !it.confirmed.parts;
        let due = (0..8).map(|at| 1 << at).filter(|part| due & part != 0);
        actions.extend(due.map(|part| Action::Receive { log, part }));
        if self.filing {
            let can_make = |&batch: &u8| {
                let payloads = self.batches[usize::from(batch)];
                !is_order_log
                    && it.memory.batches & 1 << batch == 0
                    && it.memory.parts & payloads == payloads
            };
            let batches = (it.memory.filed..state.decided).filter(can_make);
            actions.extend(batches.map(|batch| Action::Make { log, batch }));
            actions.push(Action::Hear { log });
        }
        let is_asked = state.must_see.is_some() && self.read_version(state).is_none();
        if is_asked && is_order_log && it.last_cut.is_none() {
            actions.push(Action::GetLastCut { log });
        }
    }

    fn fault_steps(&self, state: &State, log: usize, actions: &mut Vec<Action>) {
        let it = &state.logs[log];
        if it.state == Memory::Blank {
            return;
        }
        actions.push(Action::Restart { log, has_bad_blocks: false });
        actions.extend(self.bad_blocks.then_some(Action::Restart { log, has_bad_blocks: true }));
        if it.has_lost_disk || state.bad_disks() < self.bad_disks {
            actions.extend([Action::RestartOld { log }, Action::RestartEmpty { log }]);
        }
    }

    fn hear(&self, log: &mut Log, team: usize, state: &State) {
        let mark = |flaw| if self.has(flaw) { state.watermark } else { state.filed };
        log.memory.filed = mark(Flaw::TailBeginsAtWatermark);
        log.memory.parts &= match team {
            ORDER_TEAM => !through(mark(Flaw::CommittedCutDropped)),
            _ => self.payloads_outside(through(mark(Flaw::SettledPayloadDropped))),
        };
        log.sync();
    }

    fn last_cut(&self, log: &Log) -> u8 {
        let synced = log.disk.parts | through(log.disk.filed);
        let last = u8::BITS - synced.leading_zeros();
        (if self.has(Flaw::GaplessMark) { synced.trailing_ones() } else { last }) as u8
    }

    fn read_version(&self, state: &State) -> Option<u8> {
        let mut lasts = Vec::from_iter(state.logs.iter().filter_map(|log| log.last_cut));
        lasts.sort_unstable();
        let place = if self.has(Flaw::LeastMark) { 0 } else { COPIES / 2 };
        (lasts.len() >= COPIES).then(|| lasts[place])
    }

    /// What a log makes for a recovery is only in its reply, since no write is asked for.
    fn seal(&self, log: &mut Log, team: usize, recovery: Recovery) {
        log.is_sealed = true;
        let Recovery::Sealing { decisions } = recovery else { unreachable!("it has ended") };
        let (held, has_bad_blocks) = (log.memory, log.has_bad_blocks);
        let can_make = |&(at, &payloads): &(usize, &u8)| {
            decisions & 1 << at != 0 && held.parts & payloads == payloads
        };
        let made = self.batches.iter().enumerate().filter(can_make).map(|(at, _)| 1 << at);
        let (batches, cuts) = match team {
            ORDER_TEAM => (0, held.parts),
            _ if log.state == Memory::Blank => (0, 0),
            _ => (held.batches | made.sum::<u8>(), 0),
        };
        log.reply =
            Some(Reply { state: log.state, filed: held.filed, batches, cuts, has_bad_blocks });
    }

    /// In the order of `Controller::gather_seal_replies`.
    fn decide_end(&self, state: &mut State) {
        let teams = [BATCH_TEAM, ORDER_TEAM].map(|team| state.seal_replies(team));
        let Some(ending) = ending::decide(&state::log_set(), &teams) else { return };
        let unmade = ending::unmade(&teams, &ending);
        let is_first = state.recovery == Recovery::default();
        let is_new = is_first && !unmade.is_empty() && !self.has(Flaw::OneSeal);
        let is_unread = |team: usize| ending::unread_member(&teams[team]).is_some();
        let is_unread = match self.flaw {
            Some(Flaw::BadBlocksAreTheEnd) => false,
            Some(Flaw::BadBlocksCheckedLast) if is_new => false,
            _ => is_unread(ORDER_TEAM) || is_unread(BATCH_TEAM) && !is_new,
        };
        state.recovery = if is_unread {
            Recovery::default()
        } else if is_new {
            let bits = unmade.iter().map(|it| 1u8 << (it.batch_id.number.0 - 1));
            Recovery::Sealing { decisions: bits.sum() }
        } else {
            let [before_tail, end] = [ending.watermark, ending.end()].map(|it| it.number.0 as u8);
            Recovery::Ended { before_tail, end }
        };
        state.logs.iter_mut().for_each(|log| log.reply = None);
    }
}
