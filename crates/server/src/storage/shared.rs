//! The little that all the jobs of one server share: the store, the engine under it, and whether
//! that engine can be trusted.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use ledgerline_engine::{Engine, EngineError};
use ledgerline_protocol::messages::storage::ReadError;
use ledgerline_runtime::Signal;

use super::store::Store;
use super::traffic::Traffic;
use crate::host::Host;

/// Why a server's life ends.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Ending {
    #[error("{0}")]
    Engine(#[from] EngineError),
    #[error("the logs no longer reach back to its data")]
    Trimmed,
    #[error("its engine lost writes that were not durable yet")]
    RolledBack,
    #[error("it has no shards left")]
    Emptied,
}

pub struct Shared {
    pub host: Rc<Host>,
    pub engine: Rc<dyn Engine>,
    /// Whether the engine is one that was quarantined, and is expected to have bad blocks.
    pub is_quarantined: bool,
    pub store: RefCell<Store>,
    /// Set when something other than plain progress of the stream happens to the store.
    pub changed: Signal<()>,
    pub traffic: RefCell<Traffic>,
    /// The engine is corrupt, or is being reopened and may hold less than the store believes.
    pub is_suspect: Cell<bool>,
    ending: Signal<Option<Ending>>,
}

impl Shared {
    pub fn new(host: Rc<Host>, engine: Rc<dyn Engine>, store: Store, is_quarantined: bool) -> Self {
        Self {
            store: RefCell::new(store),
            changed: Signal::default(),
            traffic: RefCell::new(Traffic::new(host.runtime.clone())),
            is_suspect: Cell::new(false),
            ending: Signal::default(),
            host,
            engine,
            is_quarantined,
        }
    }

    /// Waits until `look` finds something in the store.
    pub async fn wait_for<T>(&self, mut look: impl FnMut(&Store) -> Option<T>) -> T {
        self.changed.wait_for(|()| look(&self.store.borrow())).await
    }

    /// A copy must wait for this just before it begins, and before it takes in a chunk.
    pub async fn between_entries(&self) {
        self.wait_for(|store| (!store.is_mid_entry()).then_some(())).await;
    }

    /// Fails if the engine cannot be trusted. Call it before using anything read from the engine.
    pub fn check_engine(&self) -> Result<(), EngineError> {
        if self.is_suspect.get() { Err(EngineError::Closed) } else { Ok(()) }
    }

    /// Corruption is the end, unless the store is quarantined already. Any other failed read can be tried
    /// again. Returns what to tell a client.
    pub fn on_read_error(&self, error: EngineError) -> ReadError {
        if matches!(error, EngineError::Corrupt(_)) && !self.is_quarantined {
            self.is_suspect.set(true);
            self.end(error.into());
        }
        ReadError::Overloaded
    }

    /// Has the server stopped soon. The first reason counts.
    pub fn end(&self, reason: Ending) {
        self.ending.update(|ending| _ = ending.get_or_insert(reason));
    }

    pub async fn ended(&self) -> Ending {
        self.ending.wait_for(Option::clone).await
    }
}
