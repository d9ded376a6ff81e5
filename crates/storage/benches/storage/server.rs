//! A storage server's data structures over the real engine, driven without tasks or a network.

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use futures::FutureExt;
use ledgerline_engine::{Cached, Direction, Engine, Limit, NativeEngine, Pending, Rows, Written};
use ledgerline_protocol::limits::{VERSIONS_PER_SECOND, WINDOW_VERSIONS};
use ledgerline_protocol::messages::log::Entry;
use ledgerline_protocol::{BatchId, KeyRange, MutationsBuilder, Version};
use ledgerline_storage::parts::{
    Bases, Manifest, Progress, Scan, SizeSample, Store, Unwritten, decode_manifest, encode_manifest,
};
use tokio::runtime::{Builder, Runtime};

use crate::job::Read;

pub const BATCHES_PER_SECOND: u64 = 1_000;
/// How many steps of a write a real event loop would find time for between two batches.
const STEPS_IN_A_TURN: usize = 4;

pub struct Server {
    store: Store,
    engine: Rc<NativeEngine>,
    given: Manifest,
    writing: Option<(Unwritten, Pending<()>)>,
    freeing: Option<Box<dyn Iterator<Item = ()>>>,
    synced: Version,
    pub cold_reads: u64,
    pub sent_bytes: u64,
}

thread_local! {
    /// Without one, the engine would read values on threads, and not as it does in a node.
    static RUNTIME: Runtime = Builder::new_current_thread().enable_io().build().expect("a runtime");
}

fn wait<T>(pending: impl Future<Output = ledgerline_engine::Result<T>>) -> T {
    RUNTIME.with(|it| it.block_on(pending)).expect("the engine works")
}

/// Of the batch that follows so many.
pub fn version_after(batches: u64) -> Version {
    BatchId::ORIGIN.version.plus((batches + 1) * (VERSIONS_PER_SECOND / BATCHES_PER_SECOND))
}

impl Server {
    /// Goes on from what the engine has.
    pub fn open(engine: Rc<NativeEngine>, cache_bytes: usize, window_bytes: usize) -> Self {
        engine.set_cache_bytes(cache_bytes);
        let stored =
            wait(engine.open()).map(|it| decode_manifest(&it).ok().flatten().expect("a manifest"));
        let held = [KeyRange::ALL].into_iter().collect();
        let given =
            stored.unwrap_or(Manifest { position: BatchId::ORIGIN, held, ..Manifest::default() });
        let sizes = wait(SizeSample::read(&*engine));
        let store = Store::new(given.clone(), sizes, WINDOW_VERSIONS, window_bytes);
        let (writing, freeing, synced) = Default::default();
        Self { store, engine, given, writing, freeing, synced, cold_reads: 0, sent_bytes: 0 }
    }

    pub fn written(&self) -> Written {
        self.engine.written().expect("the engine works")
    }

    pub fn index_bytes(&self) -> u64 {
        self.engine.index_bytes().expect("the engine works")
    }

    /// How many it has applied.
    pub fn batches(&self) -> u64 {
        self.store.applied().number.0 - BatchId::ORIGIN.number.0
    }

    /// The keys and values that it holds.
    pub fn data_bytes(&self) -> u64 {
        self.store.sizes.total()
    }

    pub fn commit(&mut self, build: impl FnOnce(&mut MutationsBuilder)) {
        let number = self.store.applied().number.next();
        let batch_id = BatchId { number, version: version_after(self.batches()) };
        let mut mutations = MutationsBuilder::default();
        build(&mut mutations);
        let entries = [Entry { chunked_commit: None, batch_id, mutations: mutations.finish() }];
        self.sent_bytes += entries[0].bytes() as u64;
        let mut bases = Bases::default();
        loop {
            let cold =
                self.store.gather(&entries, &*self.engine, &mut bases).expect("the engine works");
            if cold.is_empty() {
                break;
            }
            self.cold_reads += cold.len() as u64;
            let values = wait(self.engine.get(cold.iter().map(|key| key.to_vec()).collect()));
            cold.into_iter().zip(values).for_each(|(key, value)| bases.insert(key, value));
        }
        self.store.apply(&entries, &bases);
        self.persist();
    }

    /// A real server would have seconds for each write, so this one waits after one of its own.
    fn persist(&mut self) {
        self.freeing.take_if(|steps| steps.next().is_none());
        let is_late = self.store.is_full()
            || self.store.applied().number.0.is_multiple_of(BATCHES_PER_SECOND);
        if let Some((unwritten, mut write)) = self.writing.take() {
            match (0..STEPS_IN_A_TURN).find_map(|_| (&mut write).now_or_never()) {
                Some(result) => result.expect("the engine works"),
                None if is_late => wait(write),
                None => return self.writing = Some((unwritten, write)),
            }
            self.store.finish_write(&unwritten);
            self.freeing = Arc::into_inner(unwritten.segment)
                .map(|segment| Box::new(segment.dismantle()) as _);
        }
        if let Some(unwritten) = self.store.begin_write() {
            self.given.advance(&unwritten.source);
            let write = self.engine.write(unwritten.segment.clone(), encode_manifest(&self.given));
            let engine = self.engine.clone();
            let version = self.store.applied().version;
            let must_sync = version.since(self.synced) >= WINDOW_VERSIONS;
            self.synced = if must_sync { version } else { self.synced };
            let write = async move {
                write.await?;
                if must_sync { engine.make_durable().await } else { Ok(()) }
            };
            self.writing = Some((unwritten, write.boxed_local()));
        }
    }

    pub fn read(&mut self, read: Read) {
        let version = self.store.applied().version;
        match read {
            Read::Get(key) => {
                if self.store.window.get(&key, version).is_none()
                    && self.engine.get_cached(&key, &mut Vec::new()) == Ok(Cached::Cold)
                {
                    self.cold_reads += 1;
                    wait(self.engine.get(vec![key]));
                }
            }
            Read::Scan(range, direction, rows) => _ = self.scan(range, direction, rows),
        }
    }

    pub fn scan(&mut self, range: Range<Vec<u8>>, direction: Direction, rows: usize) -> Rows {
        let version = self.store.applied().version;
        let (limit, mut rows) = (Limit { rows, bytes: 8 << 20 }, Rows::default());
        let mut scan = Scan::new(&range.start..&range.end, direction, version, limit);
        let mut progress = scan.run(&mut self.store.window, &*self.engine, &mut rows);
        while progress == Ok(Progress::Cold) {
            self.cold_reads += 1;
            let found = wait(self.engine.scan(scan.rest(), direction, limit));
            progress = scan.resume(&mut self.store.window, &*self.engine, &found, &mut rows);
        }
        rows
    }
}
