//! A numbered series of writes that overwrite, delete and clear rows of many sizes. It makes
//! garbage fast, and what it leaves after any write can be worked out again.

use std::collections::BTreeMap;
use std::sync::Arc;

use ledgerline_engine::{Direction, Engine, EngineError, KEY_END, Limit, SimpleBatch};
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};

pub const KEYS: u32 = 4000;
const CHANGES_IN_A_WRITE: usize = 100;
const VALUE_BYTES_MAX: usize = 6000;
pub const NO_LIMIT: Limit = Limit { rows: usize::MAX, bytes: usize::MAX };

/// What the engine must hold after a number of writes.
#[derive(Default)]
pub struct Churn {
    pub writes: u32,
    pub rows: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl Churn {
    /// Opens the engine, and checks that it holds exactly the write that it names.
    pub async fn open_and_check(engine: &dyn Engine) -> Self {
        let metadata = engine.open().await.unwrap();
        let writes = metadata.map_or(0, |number| u32::from_be_bytes(number.try_into().unwrap()));
        let mut churn = Self::default();
        (0..writes).for_each(|_| _ = churn.next());
        churn.check(engine).await.unwrap();
        churn
    }

    pub async fn write(&mut self, engine: &dyn Engine) -> Result<(), EngineError> {
        engine.write(Arc::new(self.next()), self.writes.to_be_bytes().into()).await
    }

    /// Panics if the engine answers wrongly.
    pub async fn check(&self, engine: &dyn Engine) -> Result<(), EngineError> {
        let rows = engine.scan(b""..KEY_END, Direction::Forward, NO_LIMIT).await?;
        let expected = self.rows.iter().map(|(key, value)| (&key[..], &value[..]));
        assert!(rows.iter().eq(expected), "wrong rows after write {}", self.writes);
        Ok(())
    }

    pub fn next(&mut self) -> SimpleBatch {
        self.writes += 1;
        let mut random = SmallRng::seed_from_u64(self.writes.into());
        let mut batch = SimpleBatch::default();
        if random.random_bool(0.1) {
            let first = random.random_range(0..KEYS);
            let range = key(first)..key(first + random.random_range(1..100));
            self.rows.retain(|key, _| !range.contains(key));
            batch.clears.push(range);
        }
        for _ in 0..CHANGES_IN_A_WRITE {
            let key = key(random.random_range(0..KEYS));
            let value = random.random_bool(0.95).then(|| {
                let mut value = vec![0; random.random_range(0..VALUE_BYTES_MAX)];
                random.fill_bytes(&mut value);
                value
            });
            match value.clone() {
                Some(value) => self.rows.insert(key.clone(), value),
                None => self.rows.remove(&key),
            };
            batch.rows.insert(key, value);
        }
        batch
    }
}

pub fn key(number: u32) -> Vec<u8> {
    format!("key/{number:05}").into_bytes()
}
