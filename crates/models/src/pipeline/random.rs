//! Long random histories, for what only many transactions reach: the index of candidates, and the limits on its work.
//! They also show that no transaction is aborted without a reason.

use std::collections::BTreeSet;

use fastrand::Rng;
use ledgerline_protocol::{
    ConflictRange, KeyRange, Version, Versionstamp,
    messages::{proxy::Abort, sequencer::Loss},
    prefix_end,
    share::Check,
};

use super::{
    NODES, Pipeline, attempt, bounds, fence,
    promises::{self, Sorted},
    state::{Action, CatchUp, Live, Outcome, State, Then},
};
use crate::is_full;

fn pipeline(payloads: Vec<Vec<Check>>, maps: &[&[(&'static str, usize)]]) -> Pipeline {
    let map = |map: &&[(&'static str, usize)]| map.iter().map(|it| (it.0.into(), it.1)).collect();
    Pipeline {
        payloads,
        maps: maps.iter().map(map).collect(),
        window_versions: 1 << 20,
        lifetime: 1 << 18,
        checks_max: 16,
        troubles: Vec::new(),
        troubles_max: 0,
        has_probes: false,
        flaw: None,
    }
}

fn attempt_on(id: u64, reads: &[KeyRange], writes: &[KeyRange]) -> Check {
    fn borrow(ranges: &[KeyRange]) -> Vec<ConflictRange<'_>> {
        ranges.iter().filter_map(|it| ConflictRange::between(&it.begin, &it.end)).collect()
    }
    attempt(id, &borrow(reads), &borrow(writes))
}

/// Each of the `users` has so many keys.
fn draw_transaction(rng: &mut Rng, id: u64, users: u8, keys: u16) -> Check {
    if rng.usize(..30) == 0 {
        return fence(rng.u64(id.saturating_sub(20)..id + 20));
    }
    let user = |rng: &mut Rng| rng.u8(..users) * (u8::MAX / users);
    let (home, is_scattered) = (user(rng), rng.usize(..3) == 0);
    let [reads, writes] = [(); 2].map(|()| {
        let count = if rng.usize(..40) == 0 { rng.usize(..200) } else { rng.usize(..4) };
        let range = |_| {
            let (user, first) = (if is_scattered { user(rng) } else { home }, rng.u16(..keys));
            let key = |user: u8, number: u16| [&[user][..], &number.to_be_bytes()].concat();
            match rng.usize(..40) {
                0 => KeyRange::new(key(user, first), key(user.max(home), rng.u16(..keys))),
                1 => {
                    let stamp = |it| Versionstamp { version: Version(it), index: 0 }.to_bytes();
                    let [begin, end] =
                        [id / 4, id / 4 + 5].map(|it| [&[home][..], &stamp(it)].concat());
                    KeyRange::new(begin, end)
                }
                2..7 => KeyRange::new(key(user, first), key(user, first + rng.u16(1..4))),
                _ => KeyRange::single(&key(user, first)),
            }
        };
        Vec::from_iter((0..count).map(range))
    });
    let mut check = attempt_on(id, &reads, &writes);
    check.stamped_prefixes.extend((rng.usize(..20) == 0).then(|| vec![home].into()));
    check
}

struct Run {
    model: Pipeline,
    state: State,
    live: Live,
    /// The payloads whose read versions were in the future.
    impatient: BTreeSet<usize>,
    seed: u64,
}

impl Run {
    fn new(model: Pipeline, seed: u64) -> Self {
        Self {
            state: State::first(&model),
            model,
            live: Live::default(),
            impatient: BTreeSet::new(),
            seed,
        }
    }

    fn step(&mut self, action: Action) {
        self.state.step(&self.model, action, &mut self.live);
    }

    fn is_over(&self) -> bool {
        self.state.outcomes.len() == self.model.payloads.iter().map(Vec::len).sum::<usize>()
    }

    /// About `width` payloads are under way at a time.
    fn draw_action(&mut self, rng: &mut Rng, width: usize, has_faults: bool) -> Option<Action> {
        let (model, state) = (&self.model, &self.state);
        let is_between_rounds = state.next_cut.is_empty();
        let is_rare = |rng: &mut Rng, odds| has_faults && rng.usize(..odds) == 0;
        let catch_up = |rng: &mut Rng, node: usize| {
            let (had, all) = (state.resolvers[node].cuts, state.cuts.len());
            let count = if rng.bool() { all } else { rng.usize(had..=all) };
            CatchUp { count, has_gap: count > had + 1 && is_rare(rng, 50) }
        };
        if is_between_rounds && is_rare(rng, 200) {
            return rng.choice(Vec::from_iter(model.faults(state))).map(|(_, fault)| fault);
        } else if is_rare(rng, 200) {
            let node = rng.usize(..NODES);
            return Some(Action::Probe(node, catch_up(rng, node)));
        }
        let open = (0..state.checks.len()).filter(|&it| state.checks[it].is_open());
        let (open, payload) = (Vec::from_iter(open), state.read_versions.len());
        if open.len() < width && payload < model.payloads.len() && rng.bool() {
            let is_future = is_rare(rng, 20);
            self.impatient.extend(is_future.then_some(payload));
            let (now, by) = (state.version, rng.u64(..6));
            return Some(Action::Send(
                payload,
                if is_future { now.plus(by) } else { now.minus(by) },
            ));
        }
        let check = rng.choice(open)?;
        if rng.bool() {
            let (&seat, &node) = rng.choice(&state.checks[check].unanswered)?;
            return Some(match is_rare(rng, 50) {
                true => Action::GiveUp { check, seat },
                false => Action::Deliver {
                    check,
                    seat,
                    catch_up: catch_up(rng, node),
                    is_reserved: false,
                },
            });
        }
        let mut seats = Vec::from_iter(state.checks[check].answers.keys().copied());
        seats.retain(|_| rng.usize(..5) > 0);
        let then = rng.choice([Then::SameBatch, Then::NextBatch, Then::Cut])?;
        state.checks[check].can_order(model, &seats).then(|| {
            match is_between_rounds && is_rare(rng, 50) {
                true => Action::Drop { check, seats },
                false => Action::Order { check, seats, then },
            }
        })
    }

    /// Sends the payloads and has them checked one by one, and only then orders two of them.
    fn crowd(model: Pipeline, order: [usize; 2]) -> Self {
        let (mut run, catch_up) = (Self::new(model, 0), CatchUp { count: 0, has_gap: false });
        for check in 0..run.model.payloads.len() {
            run.step(Action::Send(check, Version(0)));
            for seat in run.state.checks[check].unanswered.clone().into_keys() {
                run.step(Action::Deliver { check, seat, catch_up, is_reserved: false });
            }
        }
        for check in order {
            let seats = run.state.checks[check].answers.keys().copied().collect();
            run.step(Action::Order { check, seats, then: Then::Cut });
        }
        run.assert_promises();
        run
    }

    fn assert_promises(&self) {
        let Self { model, state, seed, .. } = self;
        assert!(promises::is_serial(model, state), "seed {seed}: {}", promises::SERIAL);
        assert!(promises::answers_are_true(model, state), "seed {seed}: {}", promises::ANSWERS);
        assert!(
            promises::read_versions_are_in_the_window(model, state),
            "seed {seed}: {}",
            promises::WINDOW
        );
        assert!(bounds::adds_fit(model, state), "seed {seed}: {}", bounds::BOUNDS);
        assert!(bounds::refusals_are_true(model, state), "seed {seed}: {}", bounds::REFUSALS);
        assert!(!state.has_hidden_a_write, "seed {seed}: {}", promises::PROOFS);
    }

    fn aborts(&self) -> Vec<&Outcome> {
        self.state.outcomes.values().filter(|it| !matches!(it, Outcome::Committed(_))).collect()
    }

    /// A race is lost only to a commit that came first and unseen. A resolver also refuses a reader for an earlier
    /// writer in its own payload, or for a crowd of writers. A versionstamped key counts as its whole prefix.
    fn assert_conflicts_have_reasons(&self) {
        let Self { model, state, impatient, seed, .. } = self;
        let writers = Vec::from_iter(state.outcomes.iter().map(|(&id, outcome)| {
            let Check { writes, stamped_prefixes, .. } = state.transaction(model, id);
            let whole = stamped_prefixes
                .iter()
                .map(|it| KeyRange::new(it.clone(), prefix_end(it).unwrap()));
            let stamp = if let Outcome::Committed(stamp) = outcome { Some(*stamp) } else { None };
            (id, stamp, Sorted::new(writes.iter().map(ConflictRange::to_key_range).chain(whole)))
        }));
        for (&id, outcome) in state.outcomes.iter().filter(|it| !impatient.contains(&it.0.0)) {
            let check = state.transaction(model, id);
            let reads = Sorted::reads(&check);
            let mut rivals = writers.iter().filter(|it| it.2.meets(&reads));
            let is_unseen = |stamp: &Versionstamp| Some(stamp.version) > check.read_version;
            let has_reason = match outcome {
                Outcome::Lost(Loss::Race(_), own) => {
                    rivals.any(|(_, stamp, _)| stamp.is_some_and(|it| is_unseen(&it) && it < *own))
                }
                Outcome::Aborted(Abort::Conflict(_)) => {
                    let checks = |payload| {
                        state.checks.iter().filter(move |it| it.id.payload.proxy == payload)
                    };
                    rivals.clone().flat_map(|it| checks(it.0.0)).count() > CROWD
                        || rivals.any(|(rival, stamp, _)| {
                            stamp.as_ref().is_some_and(is_unseen) || rival.0 == id.0 && *rival < id
                        })
                }
                _ => true,
            };
            assert!(has_reason, "seed {seed}: {id:?} was aborted for nothing: {outcome:?}");
        }
    }
}

/// With more writers under way, a reader may be refused.
const CROWD: usize = 64;

fn play(seed: u64, has_faults: bool) -> Run {
    let rng = &mut Rng::with_seed(seed);
    let (users, keys) = (rng.choice([2, 16, 100]).unwrap(), rng.choice([4, 100, 5000]).unwrap());
    play_with(seed, rng, has_faults, |rng, id| draw_transaction(rng, id, users, keys))
}

fn play_with(
    seed: u64,
    rng: &mut Rng,
    has_faults: bool,
    draw: impl Fn(&mut Rng, u64) -> Check,
) -> Run {
    let mut ids = 0..;
    let payload = |_| {
        let ids = ids.by_ref().take(rng.usize(1..8));
        ids.map(|id| draw(rng, id)).collect()
    };
    let maps = [&[("", 0), ("m", 1)][..], &[("", 1), ("\x1e\0\x02", 2), ("x", 0)], &[("", 0)]];
    let mut model = pipeline((0..60).map(payload).collect(), &maps);
    if has_faults {
        (model.window_versions, model.lifetime) = (40, rng.u64(2..20));
    }
    let (mut run, width) = (Run::new(model, seed), rng.choice([2, 8, 30]).unwrap());
    while !run.is_over() {
        run.draw_action(rng, width, has_faults).into_iter().for_each(|action| run.step(action));
    }
    run.assert_promises();
    run
}

fn seeds() -> impl Iterator<Item = u64> {
    0..if is_full() { 20_000 } else { 50 }
}

#[test]
fn many_transactions_keep_the_promises_through_faults() {
    let committed: usize = seeds().map(|seed| play(seed, true).state.committed.len()).sum();
    assert!(committed > 50 * seeds().count());
}

#[test]
fn without_faults_only_a_clash_aborts_a_transaction() {
    for run in seeds().map(|seed| play(seed, false)) {
        run.assert_conflicts_have_reasons();
        for abort in run.aborts() {
            let is_conflict = matches!(
                abort,
                Outcome::Lost(Loss::Race(_), _) | Outcome::Aborted(Abort::Conflict(_))
            );
            assert!(is_conflict, "seed {}: {abort:?}", run.seed);
        }
    }
}

#[test]
fn many_bounded_adds_keep_the_promises_through_faults() {
    let draw = |rng: &mut Rng, id| {
        let [reads, writes, unlisted] = [(); 3].map(|()| {
            Vec::from_iter(
                (rng.usize(..25) == 0).then(|| KeyRange::single(&[b"bpz"[rng.usize(..3)]])),
            )
        });
        let check = Check {
            unlisted: attempt_on(id, &[], &unlisted).writes,
            ..attempt_on(id, &reads, &writes)
        };
        b"bpz".iter().fold(check, |check, &key| match rng.usize(..5) {
            0 => bounds::adding(check, key, -1, rng.i64(-2..=0)),
            1 => bounds::adding(check, key, 1, -1000),
            _ => check,
        })
    };
    let refusals = seeds().map(|seed| {
        let run = play_with(seed, &mut Rng::with_seed(seed), true, draw);
        run.aborts().iter().filter(|it| matches!(it, Outcome::Lost(Loss::BoundPassed, _))).count()
    });
    assert!(refusals.sum::<usize>() > seeds().count());
}

/// So many keys from all over, none of which is in a call with another `kind`.
fn scattered(rng: &mut Rng, count: usize, kind: u8) -> Vec<KeyRange> {
    let key = |_| KeyRange::single(&[&(rng.u32(..) >> 1).to_be_bytes()[..], &[kind]].concat());
    (0..count).map(key).collect()
}

const ONE_RESOLVER: &[&[(&str, usize)]] = &[&[("", 0)]];

#[test]
fn scattered_candidates_refuse_nobody_whom_they_do_not_meet() {
    let rng = &mut Rng::with_seed(0);
    for (crowd, own_keys, keys) in
        [(3000, 2, 700), (3000, 10, 100), (300, 100, 100), (20, 5000, 10)]
    {
        for crowd_writes in [true, false] {
            let mut draw = |id, count, writes| {
                let keys = scattered(rng, count, u8::from(writes));
                if writes { attempt_on(id, &[], &keys) } else { attempt_on(id, &keys, &[]) }
            };
            let first = (0..crowd).map(|id| draw(id, own_keys, crowd_writes)).collect();
            let second = (0..20).map(|id| draw(crowd + id, keys, !crowd_writes)).collect();
            let run = Run::crowd(pipeline(vec![first, second], ONE_RESOLVER), [0, 1]);
            let aborts = run.aborts();
            assert!(aborts.is_empty(), "{crowd} of {own_keys} keys, then {keys} keys: {aborts:?}");
        }
    }
}

/// Comparing the large sets takes all that a share may cost, so the search ends before it has met the small one.
#[test]
fn a_search_that_gives_up_lets_nobody_pass() {
    let (rng, shared) = (&mut Rng::with_seed(0), [KeyRange::single(b"\xf0")]);
    let [large, mut other] = [0, 1].map(|kind| scattered(rng, 130_000, kind));
    other.extend(shared.clone());
    let writers = vec![attempt_on(1, &[], &large), attempt_on(2, &[], &shared)];
    let run =
        Run::crowd(pipeline(vec![writers, vec![attempt_on(3, &other, &[])]], ONE_RESOLVER), [0, 1]);
    assert_eq!(run.aborts(), [&Outcome::Aborted(Abort::TooOld)]);

    let readers = vec![attempt_on(1, &large, &[]), attempt_on(2, &shared, &[])];
    let run =
        Run::crowd(pipeline(vec![readers, vec![attempt_on(3, &[], &other)]], ONE_RESOLVER), [1, 0]);
    assert!(matches!(run.aborts()[..], [Outcome::Aborted(Abort::Refused(_))]));
}

/// The writers that the search does find never commit.
#[test]
fn a_reader_is_refused_if_it_has_too_many_writers_to_name() {
    let key = |number: u64| [KeyRange::single(&number.to_be_bytes())];
    let [stalled, last] = [0..2 * CROWD as u64, 1000..1001]
        .map(|ids| ids.map(|id| attempt_on(id, &[], &key(id))).collect());
    let reader = vec![attempt_on(2000, &[KeyRange::new("", "z")], &[])];
    let run = Run::crowd(pipeline(vec![stalled, last, reader], ONE_RESOLVER), [1, 2]);
    assert!(matches!(run.aborts()[..], [Outcome::Aborted(Abort::Conflict(_))]));
}
