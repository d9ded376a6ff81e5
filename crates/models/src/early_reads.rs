//! An early read and its proof, with the shipped shares, resolvers and rule.
//!
//! The client scans two keys, which lie at different resolvers. Its base, its read version, each
//! resolver's answer and the rows may all date from different moments. Resolvers may be behind what
//! is committed, or ahead. A recovery drops batches that are not, and uses their versions again, and a forced one drops
//! committed ones too. The old generation's resolvers and storage servers go on answering.

use std::cell::Cell;

use ledgerline_host::history::leap_after;
use ledgerline_protocol::{
    BatchId, ConflictRange, Founding, Key, KeyRange, Mutation, MutationKind, MutationsBuilder,
    Version, Versionstamp,
    early_reads::{Probes, Proof},
    share::{self, Check},
};
use ledgerline_proxy::{Partitions, unlisted_writes};
use ledgerline_resolver::Checker;
use ledgerline_runtime::{Hooks, set_hooks};
use stateright::{Model, Property};

use super::{Checkable, is_full};

const SNAPSHOT: &str = "rows that are used are the snapshot at the read version";
const BOUNDS: [&[u8]; 3] = [b"", b"m", b"\xff\xff"];
const KEYS: [&[u8]; 2] = [b"b", b"n"];

struct EarlyRead {
    flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    IgnoresLaggingResolver,
    IgnoresBaseAboveVersion,
    MixesGenerations,
    VouchesBeforeOpening,
    VouchesForEvictedHistory,
    VouchesAfterGivingUp,
    AsksOneResolver,
    /// Only the key at which a selector or a limited scan begins is probed.
    ProbesFirstKey,
    HidesUnlistedWrites,
    HidesChunkedWrites,
    HidesStampedKeys,
    /// A range is filled or emptied at storage, with no commit that writes it.
    FillsWithoutCommit,
    ForcesWithoutLeap,
    /// A shard's new owner answers for versions from before its copy.
    AnswersBeforeCopy,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Batch {
    Set(usize),
    Unlisted,
    Stamped,
    /// It changes nothing yet, and so stands for an empty batch too.
    Chunk,
    /// Its mutations, which have no conflict range, went in the chunk.
    Delivery,
    Fill,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Generation {
    /// The whole history, with that of the generation before, up to `inherited`.
    batches: Vec<(Version, Batch)>,
    inherited: usize,
    committed: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    generations: Vec<Generation>,
    batches_ordered: usize,
    base: Option<Version>,
    /// The generation whose proxy has the request.
    asked: Option<usize>,
    read_version: Option<Version>,
    proofs: [Option<Proof>; 2],
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Order(Batch),
    Commit,
    /// It is forced if it keeps fewer batches than are committed.
    Recover {
        kept: usize,
    },
    LearnBase {
        generation: usize,
    },
    Ask {
        generation: usize,
    },
    GetWatermark,
    Prove {
        generation: usize,
        resolver: usize,
        checked: usize,
        trouble: Option<Trouble>,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    Evicts,
    GivesUp,
}

thread_local!(static GIVES_UP: Cell<bool> = const { Cell::new(false) });

impl Batch {
    /// The place among [`KEYS`] of the row that it changes.
    fn row(self) -> Option<usize> {
        match self {
            Self::Chunk => None,
            Self::Set(row) => Some(row),
            _ => Some(1),
        }
    }
}

impl Generation {
    fn version_after(&self, batches: usize) -> Version {
        self.batches[..batches].last().map_or(Version(0), |&(version, _)| version)
    }

    /// For each row, the batch that last changed it.
    fn rows_at(&self, version: Version) -> [Option<(Version, Batch)>; 2] {
        let changes = |row, it: &(Version, Batch)| it.0 <= version && it.1.row() == Some(row);
        [0, 1].map(|row| self.batches.iter().copied().rfind(|it| changes(row, it)))
    }
}

impl EarlyRead {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// What the proxy tells the resolvers of a batch's one transaction.
    fn check_of(&self, batch: Batch) -> Check {
        let (Some(row), mut check) = (batch.row(), Check::default()) else {
            return Check::default();
        };
        let mut mutations = MutationsBuilder::default();
        match batch {
            Batch::Unlisted if self.has(Flaw::HidesUnlistedWrites) => {}
            Batch::Delivery if self.has(Flaw::HidesChunkedWrites) => {}
            Batch::Stamped if self.has(Flaw::HidesStampedKeys) => {}
            Batch::Fill if self.has(Flaw::FillsWithoutCommit) => {}
            Batch::Stamped => {
                check.stamped_prefixes.push(KEYS[row].into());
            }
            Batch::Set(_) | Batch::Fill => {
                check.writes = [ConflictRange::Key(KEYS[row])].into_iter().collect();
            }
            _ => mutations.push(Mutation::new(MutationKind::Set, KEYS[row], b"")),
        }
        Check { unlisted: unlisted_writes(&mutations.finish(), &check.writes, &[]), ..check }
    }

    /// The answer of a resolver that has had the cuts of so many of the generation's batches.
    fn prove(
        &self,
        (generation, resolver): (&Generation, usize),
        checked: usize,
        trouble: Option<Trouble>,
        mut base: Version,
    ) -> Proof {
        let partitions = Partitions(BOUNDS[..2].iter().copied().map(Key::from).collect());
        let [opening, newest] =
            [generation.inherited, checked].map(|it| generation.version_after(it));
        let window = if trouble == Some(Trouble::Evicts) { 1 } else { u64::MAX };
        let mut checker = Checker::new(opening, window, u64::MAX).listing_from(1);
        for &(version, batch) in &generation.batches[generation.inherited..checked] {
            let shares = partitions.partition([self.check_of(batch)].into_iter());
            let first = Versionstamp { version, index: 0 };
            checker.record(version, &share::footprints(&shares[resolver], first));
        }
        let gives_up = trouble == Some(Trouble::GivesUp);
        let mut range = ConflictRange::Span { begin: KEYS[0], end: b"z" };
        match self.flaw {
            Some(Flaw::VouchesBeforeOpening) => base = base.max(opening),
            Some(Flaw::VouchesForEvictedHistory) => base = base.max(newest.minus(window)),
            Some(Flaw::VouchesAfterGivingUp) if gives_up && base >= opening => {
                return Proof { checked: newest, ..Proof::UNOPPOSED };
            }
            Some(Flaw::ProbesFirstKey) => range = ConflictRange::Key(KEYS[0]),
            _ => {}
        }
        let probes = Probes { base, ranges: [range].into_iter().collect() };
        let is_asked = resolver == 0 || !self.has(Flaw::AsksOneResolver);
        let own = partitions.divide(&probes).swap_remove(resolver).filter(|_| is_asked);
        let Some((probes, _)) = own else { return Proof::UNOPPOSED };
        set_hooks(Hooks { on_probe: |_| (), should_provoke: |_| GIVES_UP.take() });
        GIVES_UP.set(gives_up);
        let proof =
            checker.prove(&probes, &KeyRange::new(BOUNDS[resolver], BOUNDS[resolver + 1]), &mut 0);
        GIVES_UP.set(false);
        proof
    }

    /// The base and the read version, if the client has its answer and uses the early rows.
    fn used(&self, state: &State) -> Option<(Version, Version)> {
        let (base, version) = (state.base?, state.read_version?);
        let widened = |mut proof: Proof| {
            if self.has(Flaw::IgnoresLaggingResolver) {
                proof.checked = version;
            }
            proof.widened(1, version)
        };
        let proof = widened(state.proofs[0]?).and(widened(state.proofs[1]?));
        let claimed = if self.has(Flaw::IgnoresBaseAboveVersion) { version } else { base };
        proof.holds(0, claimed, version).then_some((base, version))
    }

    /// Whether the rows are right whichever server has given them: one of any generation that has
    /// reached the base, with a copy of the shard from any committed version.
    ///
    /// If a forced recovery has dropped the read version itself, a server of the new history has no
    /// such snapshot. Its rows must then be those that an ordinary read would get from it.
    fn is_snapshot(&self, state: &State) -> bool {
        let (Some((base, version)), Some(asked)) = (self.used(state), state.asked) else {
            return true;
        };
        let snapshot = state.generations[asked].rows_at(version);
        let mut serving =
            state.generations.iter().filter(|it| it.version_after(it.committed) >= base);
        serving.all(|server| {
            let is_dropped = server.version_after(server.inherited) > version
                && state.generations[asked]
                    .batches
                    .iter()
                    .any(|it| it.0 == version && !server.batches.contains(it));
            let snapshot = if is_dropped { server.rows_at(version) } else { snapshot };
            (0..=server.committed)
                .map(|batches| server.version_after(batches))
                .filter(|&copied| copied <= base || self.has(Flaw::AnswersBeforeCopy))
                .all(|copied| server.rows_at(base.max(copied)) == snapshot)
        })
    }
}

impl Checkable for EarlyRead {}

impl Model for EarlyRead {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { generations: vec![Generation::default()], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Batch::{Chunk, Delivery, Fill, Set, Stamped, Unlisted};
        let (generations, last) = (0..state.generations.len(), state.generations.last().unwrap());
        if state.batches_ordered < if is_full() { 3 } else { 2 } {
            let delivery = last.batches.iter().any(|it| it.1 == Chunk).then_some(Delivery);
            let batches =
                [Set(0), Set(1), Unlisted, Stamped, Chunk, Fill].into_iter().chain(delivery);
            actions.extend(batches.map(Action::Order));
        }
        actions.extend((last.committed < last.batches.len()).then_some(Action::Commit));
        if generations.len() == 1 {
            actions.extend((0..=last.batches.len()).map(|kept| Action::Recover { kept }));
        }
        let Some(asked) = state.asked else {
            return actions.extend(generations.map(|generation| match state.base {
                None => Action::LearnBase { generation },
                Some(_) => Action::Ask { generation },
            }));
        };
        actions.extend(state.read_version.is_none().then_some(Action::GetWatermark));
        for generation in generations.filter(|&it| it == asked || self.has(Flaw::MixesGenerations))
        {
            let Generation { batches, inherited, .. } = &state.generations[generation];
            for resolver in (0..2).filter(|&it| state.proofs[it].is_none()) {
                for checked in *inherited..=batches.len() {
                    let troubles = [None, Some(Trouble::Evicts), Some(Trouble::GivesUp)];
                    actions.extend(troubles.map(|trouble| Action::Prove {
                        generation,
                        resolver,
                        checked,
                        trouble,
                    }));
                }
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        let watermark =
            |at: usize| before.generations[at].version_after(before.generations[at].committed);
        let last = state.generations.last_mut()?;
        match action {
            Action::Order(batch) => {
                last.batches.push((last.version_after(last.batches.len()).plus(1), batch));
                state.batches_ordered += 1;
            }
            Action::Commit => last.committed += 1,
            Action::Recover { kept } => {
                let mut batches = last.batches[..kept].to_vec();
                if kept < last.committed && !self.has(Flaw::ForcesWithoutLeap) {
                    let end = BatchId { version: last.version_after(kept), ..BatchId::ORIGIN };
                    batches.push((leap_after(end, &Founding::default()).version, Batch::Chunk));
                }
                let (inherited, committed) = (batches.len(), batches.len());
                state.generations.push(Generation { batches, inherited, committed });
            }
            Action::LearnBase { generation } => state.base = Some(watermark(generation)),
            Action::Ask { generation } => state.asked = Some(generation),
            Action::GetWatermark => state.read_version = Some(watermark(state.asked?)),
            Action::Prove { generation, resolver, checked, trouble } => {
                let asked = (&before.generations[generation], resolver);
                state.proofs[resolver] = Some(self.prove(asked, checked, trouble, state.base?));
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SNAPSHOT, Self::is_snapshot),
            Property::sometimes(
                "older rows are used after a recovery",
                |model: &Self, state: &State| {
                    state.asked == Some(1)
                        && model.used(state).is_some_and(|(base, version)| base < version)
                },
            ),
        ]
    }
}

#[test]
fn proven_rows_are_the_snapshot() {
    EarlyRead { flaw: None }.assert_safe();
}

#[test]
fn each_rule_is_needed() {
    use Flaw::*;
    for flaw in [
        IgnoresLaggingResolver,
        IgnoresBaseAboveVersion,
        MixesGenerations,
        VouchesBeforeOpening,
        VouchesForEvictedHistory,
        VouchesAfterGivingUp,
        AsksOneResolver,
        ProbesFirstKey,
        HidesUnlistedWrites,
        HidesChunkedWrites,
        HidesStampedKeys,
        FillsWithoutCommit,
        ForcesWithoutLeap,
        AnswersBeforeCopy,
    ] {
        print!("{flaw:?}: ");
        EarlyRead { flaw: Some(flaw) }.assert_breaks(SNAPSHOT);
    }
}
