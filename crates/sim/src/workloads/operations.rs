//! Random transactions, over so few keys that they meet all the time.

use futures::{
    FutureExt, TryFutureExt,
    future::{LocalBoxFuture, try_join_all},
};
use ledgerline_client::{Options, Result};
use ledgerline_protocol::{Key, KeyRange, Value, limits::VALUE_BYTES_MAX};

use super::Worker;
use crate::{
    model::{Arithmetic, LEDGER, OPERAND_BYTES_MAX, Query, Recorder, Write},
    world::Dice,
};

/// All mixes draw from one row of keys, each from every so many of them.
const KEYS: usize = 1000;

#[derive(Clone, Debug)]
pub struct Mix {
    keys: usize,
    steps_max: usize,
    value_bytes_max: usize,
    /// The chance that a transaction waits in its middle, perhaps until it is too old.
    dawdle_chance: f64,
    weights: Vec<(Action, usize)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Get,
    GetRange,
    Stream,
    /// Reads the newest entries of the ledger.
    Latest,
    DependOn,
    Set,
    Clear,
    ClearRange,
    Add,
    OtherAtomic,
}

impl Action {
    fn reads(self) -> bool {
        matches!(self, Self::Get | Self::GetRange | Self::Stream | Self::Latest | Self::DependOn)
    }
}

impl Mix {
    pub fn draw(dice: &Dice) -> Self {
        use Action::*;
        let usual = [
            (Get, 8),
            (GetRange, 5),
            (Stream, 1),
            (Latest, 2),
            (DependOn, 1),
            (Set, 8),
            (Clear, 2),
        ];
        let usual = usual.into_iter().chain([(ClearRange, 1), (Add, 6), (OtherAtomic, 6)]);
        Self {
            keys: dice.pick(&[10, 50, 200, KEYS]),
            steps_max: dice.pick(&[2, 5, 12]),
            value_bytes_max: dice.pick_weighted(&[
                (16, 6),
                (300, 8),
                (4000, 3),
                (VALUE_BYTES_MAX, 1),
            ]),
            dawdle_chance: dice.pick(&[0.0, 0.01, 0.1]),
            weights: usual
                .map(|(action, weight)| (action, weight * dice.pick(&[1, 3, 9])))
                .collect(),
        }
    }

    fn key(&self, dice: &Dice) -> Key {
        self.key_at(dice.below(self.keys), dice)
    }

    /// Now and then the key right after the usual one, to try the edges of ranges.
    fn key_at(&self, index: usize, dice: &Dice) -> Key {
        let suffix = if dice.chance(0.05) { "\0" } else { "" };
        format!("model/key/{:04}{suffix}", index * (KEYS / self.keys)).into()
    }

    fn range(&self, dice: &Dice) -> KeyRange {
        let first = dice.below(self.keys);
        let width = (dice.magnitude(1.0, self.keys as f64).powf(dice.fraction())) as usize;
        KeyRange::new(self.key_at(first, dice), self.key_at(first + width, dice))
    }

    pub(super) fn query(&self, dice: &Dice) -> Query {
        let limit = dice.pick(&[1, 2, dice.within(1..=30), usize::MAX]);
        Query {
            range: self.range(dice),
            reverse: dice.chance(0.4),
            limit,
            snapshot: dice.chance(0.2),
        }
    }

    fn value(&self, dice: &Dice) -> Value {
        let len = dice.magnitude(1.0, self.value_bytes_max as f64 * 2.0) as usize - 1;
        dice.bytes(len.min(self.value_bytes_max)).into()
    }

    fn other_atomic(&self, dice: &Dice) -> Write {
        let key = self.key(dice);
        match dice.below(10) {
            0 => Write::Append(key, self.suffix(dice)),
            1 => Write::ByteMax(key, self.value(dice)),
            2 => Write::ByteMin(key, self.value(dice)),
            3 => {
                let likely = [vec![], vec![0], 1i64.to_le_bytes().to_vec()];
                Write::CompareAndClear(key, dice.pick(&likely).into())
            }
            _ => Write::Arithmetic(dice.pick(&Arithmetic::ALL), key, number(dice)),
        }
    }

    /// Where values may be large, some only just fit after a short value, or only just do not.
    fn suffix(&self, dice: &Dice) -> Value {
        let is_long = self.value_bytes_max == VALUE_BYTES_MAX && dice.chance(0.3);
        let short = dice.pick(&[0, 1, 8, dice.within(2..=9)]);
        dice.bytes(if is_long { VALUE_BYTES_MAX - short } else { short }).into()
    }
}

/// Of any width, and rich in the digits that carry and that tie.
fn number(dice: &Dice) -> Value {
    let width = dice.pick(&[1, 2, 8, dice.within(0..=OPERAND_BYTES_MAX)]);
    (0..width).map(|_| dice.pick(&[0, 1, 0xff, dice.u64() as u8])).collect()
}

pub async fn transact(worker: &Worker, mix: &Mix) {
    let dice = &worker.dice;
    let options = Options {
        timeout: dice.chance(0.2).then(|| dice.millis(1.0, 5000.0)),
        retry_limit: Some(dice.pick(&[0, 2, 10])),
        ..Options::default()
    };
    worker.transact(options, async |attempt| act(worker, mix, &attempt).await).await;
}

async fn act(worker: &Worker, mix: &Mix, attempt: &Recorder) -> Result<()> {
    let dice = &worker.dice;
    let steps = dice.within(1..=mix.steps_max);
    let actions: Vec<Action> = (0..steps).map(|_| dice.pick_weighted(&mix.weights)).collect();
    if actions.iter().any(|action| action.reads()) {
        attempt.take_read_version().await?;
    }
    let mut reads: Vec<LocalBoxFuture<Result<()>>> = Vec::new();
    for action in actions {
        if dice.chance(mix.dawdle_chance / steps as f64) {
            worker.cluster.sleep(dice.millis(1.0, 6000.0)).await;
        }
        match action {
            Action::Get => {
                reads.push(attempt.get(mix.key(dice), dice.chance(0.2)).map_ok(drop).boxed_local());
            }
            Action::GetRange => {
                reads.push(attempt.get_range(mix.query(dice)).map_ok(drop).boxed_local());
            }
            Action::Latest => {
                let latest = Query { range: LEDGER, reverse: true, limit: 2, snapshot: true };
                reads.push(attempt.get_range(latest).map_ok(drop).boxed_local());
            }
            Action::Stream => _ = attempt.stream(mix.query(dice)).await?,
            Action::DependOn => attempt.depend_on(mix.range(dice)),
            Action::Set => attempt.write(Write::Set(mix.key(dice), mix.value(dice))),
            Action::Clear => attempt.write(Write::Clear(mix.key(dice))),
            Action::ClearRange => attempt.write(Write::ClearRange(mix.range(dice))),
            Action::Add => attempt.write(Write::Add(mix.key(dice), dice.pick(&[1, 1, -1, 300]))),
            Action::OtherAtomic => attempt.write(mix.other_atomic(dice)),
        }
        // Otherwise the reads stay open across the steps that follow.
        if dice.chance(0.5) {
            try_join_all(reads.drain(..)).await?;
        }
    }
    try_join_all(reads).await?;
    if dice.chance(0.05) {
        attempt.write(Write::Stamp(mix.key(dice)));
    }
    Ok(())
}
