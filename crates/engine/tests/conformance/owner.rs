//! An engine's owner, which writes and reads at random, and checks every answer against the [`Model`].
//!
//! A wrong answer panics. An error is returned, since what may fail depends on the disk.

use std::cell::Cell;
use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use futures::executor::block_on;
use futures::future::join;
use ledgerline_engine::{Cached, Direction, Engine, EngineError, Limit, Result, Rows};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::model::{Load, Model, Values};

const NO_LIMIT: Limit = Limit { rows: usize::MAX, bytes: usize::MAX };
const DIRECTIONS: [Direction; 2] = [Direction::Forward, Direction::Reverse];
const READS_IN_A_ROUND: usize = 4;

#[derive(Clone)]
pub struct Owner {
    model: Model,
    /// The write that the open store is at.
    current: u64,
    /// The last write that was made durable.
    pub durable: u64,
    pub random: SmallRng,
}

impl Owner {
    pub fn new(seed: u64, load: Load) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        Self { model: Model::new(load, &mut random), current: 0, durable: 0, random }
    }

    /// The same owner with other luck, at a time when `durable` was its last durable write.
    pub fn fork(&mut self, durable: u64) -> Self {
        let mut model = self.model.clone();
        model.forget_before(durable);
        Self { model, current: durable, durable, random: SmallRng::from_rng(&mut self.random) }
    }

    /// Opens the store, and checks that it names a write which includes the durable one.
    pub fn open(&mut self, engine: &dyn Engine) -> Result<()> {
        let metadata = block_on(engine.open())?;
        let found =
            metadata.as_ref().map_or(0, |it| u64::from_be_bytes(*it.first_chunk().unwrap()));
        let durable = self.durable;
        assert!(
            self.model.includes(found, durable),
            "write {durable} was durable, but {found} came back"
        );
        assert!(
            metadata == (found > 0).then(|| metadata_of(found)),
            "wrong metadata for write {found}"
        );
        self.current = found;
        Ok(())
    }

    pub fn open_and_check(&mut self, engine: &dyn Engine) -> Result<()> {
        self.open(engine)?;
        self.check_in_parts(engine, 1).pop().expect("there is one part")
    }

    /// Scans all keys in so many parts, and says how each went.
    pub fn check_in_parts(&mut self, engine: &dyn Engine, parts: usize) -> Vec<Result<()>> {
        let (keys, state) = (self.model.keys.len(), [self.model.values(self.current)]);
        let mut check = |places: Range<usize>| {
            let direction = DIRECTIONS[self.random.random_range(0..2)];
            let rows =
                block_on(engine.scan(self.model.range(places.clone()), direction, NO_LIMIT))?;
            self.model.check_scan(&state, places, direction, rows.iter(), true);
            Ok(())
        };
        (0..parts).map(|part| check(keys * part / parts..keys * (part + 1) / parts)).collect()
    }

    pub fn make_durable(&mut self, engine: &dyn Engine) -> Result<()> {
        block_on(engine.make_durable())?;
        self.durable = self.current;
        Ok(())
    }

    /// A few writes, with reads that overlap them. After an error the store must be opened again.
    pub fn write_and_read(&mut self, engine: &dyn Engine) -> Result<()> {
        let (mut batches, mut states) = (Vec::new(), vec![self.model.values(self.current)]);
        for _ in 0..self.random.random_range(1..=4) {
            let (number, batch) = self.model.draw_write(self.current, &mut self.random);
            batches.push((Arc::new(batch), metadata_of(number)));
            states.push(self.model.values(number));
            self.current = number;
        }
        let (begun, ended) = (Cell::new(0), Cell::new(0));
        let writes = async {
            for (batch, metadata) in batches {
                begun.set(begun.get() + 1);
                engine.write(batch, metadata).await?;
                ended.set(begun.get());
            }
            Ok(())
        };
        let reads = async {
            for _ in 0..READS_IN_A_ROUND {
                let first = ended.get();
                let reader =
                    Reader { engine, model: &self.model, states: &|| &states[first..=begun.get()] };
                reader.read(&mut self.random).await?;
            }
            Ok(())
        };
        match block_on(join(writes, reads)) {
            // The gravest error must not hide behind the other.
            (_, Err(damage @ EngineError::Corrupt(_))) => Err(damage),
            (writes, reads) => writes.and(reads),
        }
    }
}

fn metadata_of(write: u64) -> Vec<u8> {
    write.to_be_bytes().repeat(1 + (write * write % 97) as usize)
}

struct Reader<'a> {
    engine: &'a dyn Engine,
    model: &'a Model,
    /// What the store may have held since the read began.
    states: &'a dyn Fn() -> &'a [Values],
}

impl Reader<'_> {
    async fn read(&self, random: &mut SmallRng) -> Result<()> {
        let keys = self.model.keys.len();
        let count = [1, 10, 100, keys][random.random_range(0..4)];
        if random.random_bool(0.4) {
            let places = Vec::from_iter((0..count).map(|_| random.random_range(0..keys)));
            return self.get(&places, random.random()).await;
        }
        let first = random.random_range(0..=keys - count);
        let limit = match random.random_range(0..3) {
            0 => Limit { rows: random.random_range(1..50), ..NO_LIMIT },
            1 => Limit { bytes: random.random_range(1..100_000), ..NO_LIMIT },
            _ => NO_LIMIT,
        };
        self.scan(first..first + count, DIRECTIONS[random.random_range(0..2)], limit).await
    }

    async fn get(&self, places: &[usize], is_urgent: bool) -> Result<()> {
        let Self { engine, model, states } = self;
        for &place in places {
            let mut value = Vec::new();
            if let Cached::Hit(exists) = engine.get_cached(&model.keys[place], &mut value)? {
                model.check_value(states(), place, exists.then_some(&value));
            }
        }
        let keys = places.iter().map(|place| model.keys[*place].clone()).collect();
        let values = if is_urgent { engine.get_urgently(keys) } else { engine.get(keys) }.await?;
        assert_eq!(values.len(), places.len());
        for (&place, value) in places.iter().zip(values) {
            model.check_value(states(), place, value.as_deref());
        }
        Ok(())
    }

    async fn scan(&self, places: Range<usize>, direction: Direction, limit: Limit) -> Result<()> {
        let Self { engine, model, states } = self;
        let range = model.range(places.clone());
        let check = |rows: &Rows, direction, cached| {
            let mut again = Rows::default();
            let stop = rows
                .iter()
                .position(|(key, value)| again.push(key, value, limit) == ControlFlow::Break(()));
            assert_eq!(stop.map(|at| at + 1), rows.is_limited().then_some(rows.len()), "{limit:?}");
            let is_whole = cached == Cached::Hit(()) && !rows.is_limited();
            model.check_scan(states(), places.clone(), direction, rows.iter(), is_whole);
        };
        let (mut visited, mut copied) = (Rows::default(), Rows::default());
        let visit = &mut |key: &[u8], value: &[u8]| visited.push(key, value, limit);
        let cached = engine.scan_cached(range.clone(), direction, visit)?;
        check(&visited, direction, cached);
        let cached = engine.copy_cached(range.clone(), &mut copied, limit)?;
        check(&copied, Direction::Forward, cached);
        check(&engine.scan(range, direction, limit).await?, direction, Cached::Hit(()));
        Ok(())
    }
}
