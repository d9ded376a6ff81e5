//! The cost fuzzer: random attacks on real nodes. `scripts/fuzz-cost` runs it.

use std::{panic::AssertUnwindSafe, time::Duration};

use futures::FutureExt;
use ledgerline_protocol::{MutationKind::*, limits::TRANSACTION_BYTES_MAX, messages::storage::Cut};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::{
    Cost, MEMORY_BYTES,
    attack::{Age, Keys, Order, Reach, Step, Transaction, Write},
    cost_to, meter,
};
use crate::{Fixture, LEDGERLINE};

const STALL_MAX: Duration = Duration::from_millis(50);

struct Dice(SmallRng);

impl Dice {
    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.0).unwrap()
    }

    fn keys(&mut self) -> Keys {
        Keys {
            order: self.pick(&[
                Order::Same,
                Order::Rising,
                Order::Rising,
                Order::Falling,
                Order::Scattered,
            ]),
            bytes: self.pick(&[0, 0, 0, 0, 60, 10_000]),
            lane: self.pick(&[0, 0, 2]),
        }
    }

    fn reach(&mut self) -> Reach {
        self.pick(&[Reach::Key, Reach::Little, Reach::Little, Reach::Rest])
    }

    fn write(&mut self) -> Write {
        let kinds = [
            Set,
            Set,
            Set,
            Clear,
            Add,
            AppendIfFits,
            Or,
            ByteMax,
            CompareAndClear,
            SetVersionstampedKey,
        ];
        match self.0.random_bool(0.35) {
            true => Write::ClearRange(self.keys(), self.reach()),
            false => {
                Write::Point(self.pick(&kinds), self.keys(), self.pick(&[0, 0, 1, 1, 100, 100_000]))
            }
        }
    }

    /// Takes up to `bytes`, and often nearly all.
    fn transaction(&mut self, bytes: usize) -> Transaction {
        let (runs, has_reads, has_writes) =
            (self.pick(&[0, 1, 1, 2]), self.0.random_bool(0.3), self.0.random_bool(0.4));
        let share = bytes / (runs + usize::from(has_reads) + usize::from(has_writes)).max(1);
        let count = |dice: &mut Self, sample: Transaction, items: usize| {
            let commit = sample.commit(0, 0, Default::default());
            let parts = [commit.mutations.packed(), commit.reads.packed(), commit.writes.packed()];
            let most = share / parts.iter().map(|part| part.len()).sum::<usize>();
            most.min(dice.pick(&[2000, 30_000, 200_000 / runs.max(1), usize::MAX]) / items).max(1)
        };
        let mut transaction = Transaction { is_old: self.0.random_bool(0.3), ..Default::default() };
        for _ in 0..runs {
            let writes = Vec::from_iter((0..self.pick(&[1, 1, 2, 3])).map(|_| self.write()));
            let count = count(self, Transaction::of(1, &writes), writes.len());
            transaction.mutations.push((count, writes));
        }
        [transaction.reads, transaction.writes] = [has_reads, has_writes].map(|is_wanted| {
            let (keys, reach) = (self.keys(), self.reach());
            let sample = Transaction { reads: Some((1, keys, reach)), ..Default::default() };
            is_wanted.then(|| (count(self, sample, 1), keys, reach))
        });
        transaction
    }

    fn step(&mut self) -> Step {
        let count = self.pick(&[1, 300, 5000, 100_000]);
        let age = self.pick(&[Age::Snapshot, Age::Snapshot, Age::Now, Age::Ahead]);
        match self.0.random_range(0..24) {
            0..7 => Step::Commits(self.pick(&[1, 1, 4]), self.transaction(TRANSACTION_BYTES_MAX)),
            7..11 => Step::Commits(self.pick(&[30, 300]), self.transaction(100_000)),
            11 => Step::Snapshot,
            12 => Step::EarlyCommits(count, self.transaction(TRANSACTION_BYTES_MAX)),
            13 => Step::Gets(count, self.keys(), age),
            14..17 => Step::Scans {
                count,
                rows: self.pick(&[1, u32::MAX]),
                reverse: self.0.random(),
                age,
            },
            17..19 => {
                Step::Watches(count, self.keys(), self.pick(&[None, None, Some(0), Some(100_000)]))
            }
            19 => {
                let cut =
                    self.pick(&[None, Some(Cut::EveryBytes(1)), Some(Cut::ByTraffic(u32::MAX))]);
                Step::Measures(count, self.pick(&[1, 1024, 1_000_000]), cut)
            }
            20 => Step::Resolves(count, self.pick(&[1, 20_000])),
            21 => Step::ReadVersions(count),
            22 => Step::Statuses(count),
            _ => Step::Views(count),
        }
    }

    /// One kind of request, kept up for longer if nodes have more memory. Each has once filled it.
    /// Single steps at random are too few for that, and seldom build on each other.
    fn sustained(&mut self, shape: u64, memory_bytes: u64) -> Vec<Step> {
        let rounds = 2 + (memory_bytes / MEMORY_BYTES).min(100) as u8;
        let order = self.pick(&[Order::Rising, Order::Falling, Order::Scattered]);
        let (long, value) = (self.pick(&[1000, 10_000]), self.pick(&[66_000, 99_000]));
        let (reach, count) = (self.pick(&[Reach::Key, Reach::Little]), self.pick(&[2000, 200_000]));
        let sets = |count, keys, bytes| Transaction::of(count, &[Write::Point(Set, keys, bytes)]);
        let round = |round: u8| {
            let keys = |bytes, lane| Keys { order, bytes, lane: 2 * round + lane };
            let hot = Some((1, Keys::short(Order::Same, 0), Reach::Key));
            match shape {
                0 => {
                    let clears = [Write::ClearRange(keys(0, 0), Reach::Little)];
                    vec![Step::Commits(2_000_000 / count, Transaction::of(count, &clears))]
                }
                1 => {
                    let append = |round: u8| {
                        Write::Point(AppendIfFits, Keys { lane: 2 * round, ..keys(0, 0) }, 1)
                    };
                    let twice = Vec::from_iter((0..=round).chain(0..=round).map(append));
                    let fill = Step::Commits(15, sets(90, keys(0, 0), value));
                    let appends = Step::Commits(1, Transaction::of(15 * 90, &twice));
                    [fill].into_iter().chain((round + 1 == rounds).then_some(appends)).collect()
                }
                2 => {
                    let winner = Transaction { writes: hot, ..Default::default() };
                    let loser =
                        Transaction { reads: hot, is_old: true, ..sets(2, keys(0, 0), value) };
                    vec![Step::Snapshot, Step::Commits(1, winner), Step::Commits(3000, loser)]
                }
                3 => {
                    let bytes = if count == 2000 { 0 } else { long };
                    let most = (TRANSACTION_BYTES_MAX / (2 * bytes + 20)).min(200_000);
                    let ranges = |count, lane| Some((count, keys(bytes, lane), reach));
                    let (reads, writes) = (ranges(most * 9 / 10, 0), ranges(most / 16, 1));
                    vec![Step::Commits(100, Transaction { reads, writes, ..Default::default() })]
                }
                _ => vec![Step::Commits(600, sets(200_000 / long, keys(long, 0), 1))],
            }
        };
        (0..rounds).flat_map(round).collect()
    }

    fn crowding_step(&mut self) -> Step {
        let count = self.pick(&[300, 5000, 100_000]);
        match self.0.random_range(0..5) {
            4 => Step::Feeds(count),
            0 => Step::UnfinishedFrames(count.min(4000), self.pick(&[30_000, 200_000])),
            1 => Step::UnreadScans(count.min(1000), self.pick(&[1, 30])),
            _ => {
                let bytes = self.pick(&[200, 100_000, TRANSACTION_BYTES_MAX]);
                Step::ConcurrentCommits(count, self.transaction(bytes))
            }
        }
    }
}

/// With the number of connections to each node. Half of the seeds end with something sustained: in
/// turn small range clears, appends, aborted commits, many conflict ranges and long keys.
fn attack(seed: u64, memory_bytes: u64) -> (usize, Vec<Step>) {
    let mut dice = Dice(SmallRng::seed_from_u64(seed));
    let steps = Vec::from_iter((0..dice.pick(&[2, 3, 5])).map(|_| dice.step()));
    let last = Vec::from_iter(dice.0.random_bool(0.3).then(|| dice.crowding_step()));
    let connections = dice.pick(&[1, 1, 1, 20, 1000]);
    let sustained = (seed % 10 < 5).then(|| dice.sustained(seed % 10, memory_bytes));
    (connections, [vec![Step::Snapshot], steps, last, sustained.unwrap_or_default()].concat())
}

#[tokio::test]
#[ignore = "it runs for as long as it is given seeds"]
async fn search() {
    let seeds = std::env::var("COST_SEEDS").expect("COST_SEEDS, such as 0..100");
    let (first, end) = seeds.split_once("..").expect("a range of seeds");
    let memory_mib = std::env::var("COST_MEMORY_MIB").map(|it| it.parse::<u64>().unwrap());
    let memory_bytes = memory_mib.map_or(MEMORY_BYTES, |mib| mib << 20);
    let program = std::env::var("COST_PROGRAM").unwrap_or(LEDGERLINE.into());
    let mut failures = Vec::new();
    for seed in first.parse().unwrap()..end.parse::<u64>().unwrap() {
        let (connections, attack) = attack(seed, memory_bytes);
        let run = async {
            let Fixture { cluster, _dir } = &mut Fixture::start(|plan| {
                meter(plan);
                (plan.program, plan.memory_bytes) = (program.clone().into(), Some(memory_bytes));
            })
            .await;
            cost_to(cluster, connections, &attack).await
        };
        let cost = AssertUnwindSafe(run).catch_unwind().await.ok();
        println!("seed {seed}, {connections} connections: {cost:?}");
        let is_within = |it: Cost| it.stall <= STALL_MAX && it.memory_mib << 20 < memory_bytes;
        if !cost.is_some_and(is_within) {
            attack.iter().for_each(|step| println!("    {step:?}"));
            failures.push(seed);
        }
    }
    assert!(failures.is_empty(), "too costly: {failures:?}");
}
