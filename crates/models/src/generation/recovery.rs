//! The controller's steps, in the order of `controller::recovery`.

use ledgerline_controller::ending::{self, SealReplies};
use ledgerline_protocol::{
    ConflictRange, ConflictRanges, Version,
    limits::WINDOW_VERSIONS,
    messages::{
        log::{Memory, SealReply},
        resolver::{Footprint, Verdict},
    },
};
use ledgerline_resolver::Checker;

use super::{
    Action, Flaw, Generations, NEVER_TAKEN_BACK, NO_MISSED_CONFLICT,
    state::{Attempt, Batches, Stage, State, Statement, batch_id},
};

impl Generations {
    pub(super) fn recovery_steps(&self, state: &State, attempt: u8, actions: &mut Vec<Action>) {
        let Attempt { stage, depth, .. } = state.attempts[attempt as usize];
        match stage {
            // Controllers are alike, so they may as well begin in order.
            Stage::Unborn if state.attempts[attempt as usize - 1].stage != Stage::Unborn => {
                let depths = 0..state.chosen.len() as u8;
                actions.extend(depths.map(|depth| Action::BeginRecovery { attempt, depth }));
            }
            Stage::Sealing(statements) => {
                let old = &state.attempts[predecessor(state, attempt) as usize];
                for machine in self.machines().filter(|&machine| statements[machine].is_none()) {
                    for watermark in old.opening.min(old.watermark)..=old.watermark {
                        actions.push(Action::Seal { attempt, machine, watermark });
                    }
                    if self.may_go_bad(state, machine) {
                        actions.push(Action::DeclareLost { attempt, machine });
                    }
                }
            }
            Stage::Decided => actions.push(Action::OpenAndCopyTail { attempt }),
            // The register lets only one controller replace each generation.
            Stage::Copied if state.chosen.len() == usize::from(depth) => {
                actions.push(Action::Swap { attempt })
            }
            Stage::Unborn | Stage::Copied | Stage::Chosen => {}
        }
    }

    pub(super) fn seal(&self, state: &mut State, attempt: u8, machine: usize, watermark: u8) {
        let log = self.log(state, predecessor(state, attempt), machine);
        log.sealed = log.memory != Memory::Blank;
        let memory = match (log.memory, self.flaw) {
            (Memory::FromDisk, Some(Flaw::RestartedLogIsWitness)) => Memory::Unbroken,
            (Memory::Blank, Some(Flaw::BlankTeamIsWitness)) => Memory::FromDisk,
            (memory, _) => memory,
        };
        let held = if self.has(Flaw::SealOmitsUnsynced) { log.durable } else { log.received };
        let watermark = if log.memory == Memory::Blank { 0 } else { watermark };
        self.hear(state, attempt, machine, Statement { memory, watermark, held });
    }

    /// The operator may be wrong: the machine is not sealed, and may go on working.
    pub(super) fn declare_lost(&self, state: &mut State, attempt: u8, machine: usize) {
        state.bad_disks |= 1 << machine;
        let blank = Statement { memory: Memory::Blank, watermark: 0, held: Batches::default() };
        self.hear(state, attempt, machine, blank);
    }

    fn hear(&self, state: &mut State, attempt: u8, machine: usize, statement: Statement) {
        let old = state.log_set(predecessor(state, attempt), self.teams);
        let attempt = &mut state.attempts[attempt as usize];
        let Stage::Sealing(statements) = &mut attempt.stage else { unreachable!() };
        statements[machine] = Some(statement);
        let seal_replies = |team: &[Option<Statement>]| -> SealReplies {
            let mut said =
                Vec::from_iter(team.iter().map(|it| it.as_ref().map(Statement::seal_reply)));
            let has_answered = said.iter().flatten().next().cloned();
            let is_unbroken = |it: &SealReply| it.memory == Memory::Unbroken;
            if let Some(lone) = has_answered.filter(is_unbroken)
                && self.has(Flaw::OneLogIsWitness)
            {
                said.iter_mut().for_each(|it| {
                    _ = it.get_or_insert(SealReply { tail: Vec::new(), ..lone.clone() })
                });
            }
            said
        };
        let teams = statements.chunks(self.team_size).take(self.teams);
        let teams: Vec<_> = teams.map(seal_replies).collect();
        let Some(ending) = ending::decide(&old, &teams) else { return };

        for (batch_id, holders) in &ending.tail {
            let number = batch_id.number.0 as usize;
            let holder = statements[old.team_of(batch_id.number) * self.team_size + holders[0]];
            attempt.tail[number] = holder.and_then(|statement| statement.held[number]);
        }
        attempt.stage = Stage::Decided;
        attempt.first = ending.watermark.number.next().0 as u8;
        attempt.opening = ending.end().number.0 as u8;
        attempt.watermark = match self.has(Flaw::WatermarkStartsBeforeTail) {
            true => attempt.first - 1,
            false => attempt.opening,
        };
    }

    pub(super) fn open_and_copy_tail(&self, state: &mut State, attempt: u8) {
        let Attempt { first, opening, tail, .. } = state.attempts[attempt as usize];
        for machine in self.machines() {
            let log = self.log(state, attempt, machine);
            if log.memory == Memory::Blank {
                log.memory = Memory::Unbroken;
            }
        }
        let copies = if self.has(Flaw::TailHasOneCopy) { 1 } else { self.team_size };
        for number in first..=opening {
            for machine in self.team_of(number).take(copies) {
                let (log, number) = (self.log(state, attempt, machine), number as usize);
                (log.received[number], log.durable[number]) = (tail[number], tail[number]);
            }
        }
        state.attempts[attempt as usize].stage = Stage::Copied;
    }

    /// Resolvers act on the cluster state alone, so all that they will ever make of it can be
    /// checked here.
    pub(super) fn swap(&self, state: &mut State, attempt: u8) {
        state.attempts[attempt as usize].stage = Stage::Chosen;
        state.chosen.push(attempt);
        let cluster_state = state.cluster_state(self.teams);
        let Attempt { first, opening, tail, .. } = state.attempts[attempt as usize];

        let mut taken_back = state.last_visible() > opening;
        for number in (first..=opening).map(usize::from) {
            let before = std::mem::replace(&mut state.visible[number], tail[number]);
            taken_back |= before.is_some() && before != tail[number];
        }
        for number in 1..=opening {
            let (logs, _) =
                cluster_state.logs_holding(batch_id(number).number).expect("nothing is trimmed");
            state.homes[number as usize] = logs.generation.attempt as u8;
        }
        let promises = [
            (NEVER_TAKEN_BACK, !taken_back),
            (NO_MISSED_CONFLICT, self.refuses_stale_reads(first, opening)),
        ];
        let broken = promises.into_iter().find(|(_, kept)| !kept).map(|(promise, _)| promise);
        state.broken = state.broken.or(broken);
    }

    /// Takes every batch to have written the one key, and reads it at each earlier version.
    fn refuses_stale_reads(&self, first: u8, opening: u8) -> bool {
        let start = if self.has(Flaw::HistoryStartsBeforeTail) { first - 1 } else { opening };
        let stale = (0..opening).map(|read| Footprint {
            read_version: Some(Version(read.into())),
            holds_turn: false,
            sender: None,
            reads: [ConflictRange::Key(b"key")].into_iter().collect(),
            writes: ConflictRanges::default().into(),
            ..Footprint::default()
        });
        let mut checker = Checker::new(batch_id(start).version, WINDOW_VERSIONS, u64::MAX);
        !checker
            .check(batch_id(opening + 1).version, &stale.collect::<Vec<_>>())
            .contains(&Verdict::Pass)
    }
}

fn predecessor(state: &State, attempt: u8) -> u8 {
    state.chosen[usize::from(state.attempts[attempt as usize].depth) - 1]
}
