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
    world::SimRng,
};

/// All mixes draw from one row of keys, each from every so many of them.
const KEYS: usize = 1000;

#[derive(Clone, Debug)]
pub struct Mix {
    keys: usize,
    steps_max: usize,
    value_bytes_max: usize,
    /// The chance that a transaction waits in its middle, perhaps until it is too old.
    pause_chance: f64,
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
    pub fn draw(rng: &SimRng) -> Self {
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
            keys: rng.pick(&[10, 50, 200, KEYS]),
            steps_max: rng.pick(&[2, 5, 12]),
            value_bytes_max: rng.pick_weighted(&[
                (16, 6),
                (300, 8),
                (4000, 3),
                (VALUE_BYTES_MAX, 1),
            ]),
            pause_chance: rng.pick(&[0.0, 0.01, 0.1]),
            weights: usual
                .map(|(action, weight)| (action, weight * rng.pick(&[1, 3, 9])))
                .collect(),
        }
    }

    fn key(&self, rng: &SimRng) -> Key {
        self.key_at(rng.below(self.keys), rng)
    }

    /// Now and then the key right after the usual one, to try the edges of ranges.
    fn key_at(&self, index: usize, rng: &SimRng) -> Key {
        let suffix = if rng.chance(0.05) { "\0" } else { "" };
        format!("model/key/{:04}{suffix}", index * (KEYS / self.keys)).into()
    }

    fn range(&self, rng: &SimRng) -> KeyRange {
        let first = rng.below(self.keys);
        let width = (rng.magnitude(1.0, self.keys as f64).powf(rng.fraction())) as usize;
        KeyRange::new(self.key_at(first, rng), self.key_at(first + width, rng))
    }

    pub(super) fn query(&self, rng: &SimRng) -> Query {
        let limit = rng.pick(&[1, 2, rng.within(1..=30), usize::MAX]);
        Query { range: self.range(rng), reverse: rng.chance(0.4), limit, snapshot: rng.chance(0.2) }
    }

    fn value(&self, rng: &SimRng) -> Value {
        let len = rng.magnitude(1.0, self.value_bytes_max as f64 * 2.0) as usize - 1;
        rng.bytes(len.min(self.value_bytes_max)).into()
    }

    fn other_atomic(&self, rng: &SimRng) -> Write {
        let key = self.key(rng);
        match rng.below(10) {
            0 => Write::Append(key, self.suffix(rng)),
            1 => Write::ByteMax(key, self.value(rng)),
            2 => Write::ByteMin(key, self.value(rng)),
            3 => {
                let likely = [vec![], vec![0], 1i64.to_le_bytes().to_vec()];
                Write::CompareAndClear(key, rng.pick(&likely).into())
            }
            _ => Write::Arithmetic(rng.pick(&Arithmetic::ALL), key, number(rng)),
        }
    }

    /// Where values may be large, some only just fit after a short value, or only just do not.
    fn suffix(&self, rng: &SimRng) -> Value {
        let is_long = self.value_bytes_max == VALUE_BYTES_MAX && rng.chance(0.3);
        let short = rng.pick(&[0, 1, 8, rng.within(2..=9)]);
        rng.bytes(if is_long { VALUE_BYTES_MAX - short } else { short }).into()
    }
}

/// Of any width, and rich in the digits that carry and that tie.
fn number(rng: &SimRng) -> Value {
    let width = rng.pick(&[1, 2, 8, rng.within(0..=OPERAND_BYTES_MAX)]);
    (0..width).map(|_| rng.pick(&[0, 1, 0xff, rng.u64() as u8])).collect()
}

pub async fn transact(worker: &Worker, mix: &Mix) {
    let rng = &worker.rng;
    let options = Options {
        timeout: rng.chance(0.2).then(|| rng.millis(1.0, 5000.0)),
        retry_limit: Some(rng.pick(&[0, 2, 10])),
        ..Options::default()
    };
    worker.transact(options, async |attempt| act(worker, mix, &attempt).await).await;
}

async fn act(worker: &Worker, mix: &Mix, attempt: &Recorder) -> Result<()> {
    let rng = &worker.rng;
    let steps = rng.within(1..=mix.steps_max);
    let actions: Vec<Action> = (0..steps).map(|_| rng.pick_weighted(&mix.weights)).collect();
    if actions.iter().any(|action| action.reads()) {
        attempt.take_read_version().await?;
    }
    let mut reads: Vec<LocalBoxFuture<Result<()>>> = Vec::new();
    for action in actions {
        if rng.chance(mix.pause_chance / steps as f64) {
            worker.cluster.sleep(rng.millis(1.0, 6000.0)).await;
        }
        match action {
            Action::Get => {
                reads.push(attempt.get(mix.key(rng), rng.chance(0.2)).map_ok(drop).boxed_local());
            }
            Action::GetRange => {
                reads.push(attempt.get_range(mix.query(rng)).map_ok(drop).boxed_local());
            }
            Action::Latest => {
                let latest = Query { range: LEDGER, reverse: true, limit: 2, snapshot: true };
                reads.push(attempt.get_range(latest).map_ok(drop).boxed_local());
            }
            Action::Stream => _ = attempt.stream(mix.query(rng)).await?,
            Action::DependOn => attempt.depend_on(mix.range(rng)),
            Action::Set => attempt.write(Write::Set(mix.key(rng), mix.value(rng))),
            Action::Clear => attempt.write(Write::Clear(mix.key(rng))),
            Action::ClearRange => attempt.write(Write::ClearRange(mix.range(rng))),
            Action::Add => attempt.write(Write::Add(mix.key(rng), rng.pick(&[1, 1, -1, 300]))),
            Action::OtherAtomic => attempt.write(mix.other_atomic(rng)),
        }
        // Otherwise the reads stay open across the steps that follow.
        if rng.chance(0.5) {
            try_join_all(reads.drain(..)).await?;
        }
    }
    try_join_all(reads).await?;
    if rng.chance(0.05) {
        attempt.write(Write::Stamp(mix.key(rng)));
    }
    Ok(())
}
