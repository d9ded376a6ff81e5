//! Bursts of bounded adds to a few keys that stay near their bounds, among other reads and writes of those.

use futures::future::join_all;
use ledgerline_client::{Error, Options, Result};
use ledgerline_protocol::{Key, KeyRange};

use super::Worker;
use crate::{
    model::{Query, Recorder, Write},
    world::SimRng,
};

/// Beside each of the other modelled keys, so that they have several resolvers. Other workloads scan and clear the last.
const KEYS: [&str; 4] = ["model/1", "model/z/stock", "model/d/stock", "model/key/0500/stock"];

#[derive(Clone, Debug)]
pub struct Stock {
    keys: usize,
    /// Values stay from `least` to so much more, but for the odd write.
    least: i64,
    width: i64,
    /// That a step is anything but a bounded add.
    other_chance: f64,
    burst_max: usize,
    /// Writes have no conflict ranges, which would break P3 if anything but snapshot reads touched the keys.
    hides_writes: bool,
}

impl Stock {
    pub fn draw(rng: &SimRng) -> Self {
        let (width, hides_writes) = (rng.pick(&[1, 3, 3, 20]), rng.chance(0.25));
        Self {
            keys: rng.pick(&[1, 1, 2, KEYS.len() - usize::from(hides_writes)]),
            least: rng.pick(&[0, 0, 0, -width, i64::MIN, i64::MAX - width]),
            width,
            other_chance: rng.pick(&[0.0, 0.05, 0.3]),
            burst_max: rng.pick(&[2, 6, 16]),
            hides_writes,
        }
    }

    fn key(&self, rng: &SimRng) -> Key {
        KEYS[rng.below(self.keys)].into()
    }

    fn add(&self, rng: &SimRng) -> Write {
        let (key, most) = (self.key(rng), self.least + self.width);
        let (amount, bounds) = match rng.below(20) {
            // It takes a key that is missing to where the others are.
            0 | 1 => (rng.pick(&[self.least, most]), self.least..=most),
            2 => (rng.pick(&[i64::MIN, i64::MAX, 0]), i64::MIN..=i64::MAX),
            3 => (rng.pick(&[-1, 1]), self.least + 1..=most - 1),
            _ => (rng.pick(&[-1, -1, 1, 1, -2, 2]), self.least..=most),
        };
        Write::AddWithin(key, amount, bounds)
    }

    async fn other(&self, rng: &SimRng, attempt: &Recorder) -> Result<()> {
        let key = self.key(rng);
        let number = (self.least + rng.below(self.width as usize + 1) as i64).to_le_bytes();
        match rng.below(8) {
            0 | 1 => _ = attempt.get(key, self.hides_writes || rng.chance(0.5)).await?,
            2 if !self.hides_writes => {
                _ = attempt.get_range(Query::all_of(KeyRange::new("model/d", "model/e"))).await?
            }
            3 => attempt.depend_on(KeyRange::new("model/counter/", "model/counter0")),
            4 => attempt.write(Write::Add(key, rng.pick(&[-1, 1]))),
            5 => attempt.write(Write::Clear(key)),
            _ => {
                let value = [number, [7; 8]].concat()[..rng.pick(&[8, 8, 1, 11])].to_vec();
                attempt.write(Write::Set(key, value.into()));
            }
        }
        Ok(())
    }
}

pub async fn burst(worker: &Worker, stock: &Stock) {
    let count = worker.rng.within(1..=stock.burst_max);
    join_all((0..count).map(|_| transact(worker, stock))).await;
    worker.rest_after(count as u32).await;
}

async fn transact(worker: &Worker, stock: &Stock) {
    let rng = &worker.rng;
    let options = Options { retry_limit: Some(rng.pick(&[0, 10])), ..Options::default() };
    let body = async |attempt: Recorder| {
        let attempt = if stock.hides_writes { attempt.without_write_conflicts() } else { attempt };
        let steps =
            Vec::from_iter((0..rng.pick(&[1, 1, 2, 4])).map(|_| rng.chance(stock.other_chance)));
        if steps.contains(&true) || rng.chance(0.3) {
            attempt.take_read_version().await?;
            worker.cluster.sleep(rng.millis(0.01, rng.pick(&[5.0, 5.0, 2000.0]))).await;
        }
        for is_other in steps {
            match is_other {
                true => stock.other(rng, &attempt).await?,
                false => attempt.write(stock.add(rng)),
            }
        }
        Ok(())
    };
    worker.transact_or(Some(Error::BoundPassed), options, body).await;
}
