//! The engine that a node is given. It leaves a store with RocksDB's engine while there is no room to convert it.

use std::cell::RefCell;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;

use super::budget::Budget;
use super::conversion;
use super::store::Condition;
use super::threads::Threads;
use crate::custody::folders::path_of;
use crate::files::RealFolder;
use crate::{
    Batch, Cached, Custody, Direction, Engine, EngineError, Folders, Limit, Pending, Place, Result,
    RocksEngine, Rows, Visitor,
};

#[derive(Clone)]
pub struct NativeEngine {
    root: PathBuf,
    budget: Budget,
    own: Threads,
    /// Has the store, if the last opening could not convert it. Each opening tries again.
    old: Rc<RefCell<Option<RocksEngine>>>,
}

impl NativeEngine {
    /// A closed engine that keeps the live store of `folder`, and uses about `memory_bytes`. With less than
    /// `disk_reserve_bytes` free, the node's cluster refuses commits.
    pub fn new(folder: impl Into<PathBuf>, memory_bytes: usize, disk_reserve_bytes: u64) -> Self {
        let (root, budget) = (folder.into(), Budget { memory_bytes, disk_reserve_bytes });
        let own = Threads::new(path_of(&root, Place::Live), budget);
        Self { root, budget, own, old: Rc::default() }
    }

    /// Whether this engine has written any of the stores in `folder`, which no other can then open.
    pub fn has_stores_in(folder: &Path) -> bool {
        let mut stores = std::fs::read_dir(folder).into_iter().flatten().flatten();
        stores.any(|store| {
            [super::checkpoint::NAME, super::journal::MARK]
                .iter()
                .any(|it| store.path().join(it).exists())
        })
    }

    /// The custody of all stores in this engine's folder. The damaged ones together get a quarter as much memory,
    /// and are never converted.
    pub fn into_custody(self) -> Folders {
        let (root, live) = (self.root.clone(), Rc::new(self.clone()));
        let damaged = move |path: PathBuf, sharers: usize| -> Rc<dyn Engine> {
            let place = path.file_name().and_then(|name| Place::parse(name.to_str()?));
            if conversion::is_due(&*RealFolder::new(&path)).unwrap_or(false) {
                let stores = self.old_engine().into_custody();
                return stores.damaged(place.expect("a store is named by its place"), sharers);
            }
            // A third of the share is for an appender's buffer and a record, which do not shrink with the budget.
            let memory_bytes = self.budget.memory_bytes / 4 / sharers / 3 * 2;
            let is_set_aside = matches!(place, Some(Place::Kept(_)));
            let condition = if is_set_aside { Condition::SetAside } else { Condition::Damaged };
            Rc::new(self.own.damaged(path, condition, Budget { memory_bytes, ..self.budget }))
        };
        Folders::new(root, live, Box::new(damaged))
    }

    fn old_engine(&self) -> RocksEngine {
        let Budget { memory_bytes, disk_reserve_bytes } = self.budget;
        RocksEngine::for_node(&self.root, memory_bytes, disk_reserve_bytes, || {})
    }

    #[inline]
    fn with<T>(&self, call: impl FnOnce(&dyn Engine) -> T) -> T {
        match &*self.old.borrow() {
            Some(old) => call(old),
            None => call(&self.own),
        }
    }
}

macro_rules! forward {
    ($($name:ident($($argument:ident: $kind:ty),*) -> $answer:ty;)*) => {
        $(fn $name(&self, $($argument: $kind),*) -> $answer {
            self.with(|engine| engine.$name($($argument),*))
        })*
    };
}

impl Engine for NativeEngine {
    fn open(&self) -> Pending<Option<Vec<u8>>> {
        let engine = self.clone();
        if let Some(closed) = self.old.borrow().as_ref().map(Engine::close) {
            return Box::pin(async move {
                closed.await?;
                engine.old.take();
                engine.open().await
            });
        }
        let opened = self.own.open();
        Box::pin(async move {
            match opened.await {
                Err(EngineError::DiskFull) if engine.own.is_unconverted() => {
                    engine.old.replace(Some(engine.old_engine()));
                    engine.set_cache_bytes(engine.own.lent_bytes());
                    engine.with(|old| old.open()).await
                }
                outcome => outcome,
            }
        })
    }

    fn set_cache_bytes(&self, bytes: usize) {
        self.own.set_cache_bytes(bytes);
        self.old.borrow().iter().for_each(|old| old.set_cache_bytes(bytes));
    }

    forward! {
        close() -> Pending<()>;
        get_cached(key: &[u8], value: &mut Vec<u8>) -> Result<Cached<bool>>;
        get(keys: Vec<Vec<u8>>) -> Pending<Vec<Option<Vec<u8>>>>;
        get_urgently(keys: Vec<Vec<u8>>) -> Pending<Vec<Option<Vec<u8>>>>;
        scan_cached(range: Range<&[u8]>, way: Direction, visit: Visitor) -> Result<Cached<()>>;
        copy_cached(range: Range<&[u8]>, rows: &mut Rows, limit: Limit) -> Result<Cached<()>>;
        scan(range: Range<&[u8]>, way: Direction, limit: Limit) -> Pending<Rows>;
        scan_stored(range: Range<&[u8]>, way: Direction, limit: Limit) -> Pending<Rows>;
        write(batch: Arc<dyn Batch>, metadata: Vec<u8>) -> Pending<()>;
        make_durable() -> Pending<()>;
        promised_bytes() -> u64;
        debt_bytes() -> u64;
    }
}
