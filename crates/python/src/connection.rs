//! A client with its network thread, and what `fork` does to them.
//!
//! A child has the parent's client but not its thread, which may have held any lock. So the child neither uses nor
//! drops what it has inherited, and connects anew.

use std::{
    path::{Path, PathBuf},
    process,
    sync::Arc,
};

use ledgerline_client as client;
use parking_lot::Mutex;
use pyo3::{exceptions::PyOSError, prelude::*};
use tokio::runtime::{Builder, Runtime};

use crate::errors::Refused;

/// A cluster file, and this process's connection by it. The lock is held only with the GIL, and so never at a fork.
pub struct Connector {
    path: PathBuf,
    connected: Mutex<Connected<client::Database>>,
}

/// Something of a client's, which works in one process, and for as long as that client's thread runs.
pub struct Connected<T> {
    /// Always present until it is dropped.
    parts: Option<(T, Arc<NetworkThread>)>,
    process: u32,
}

struct NetworkThread(Option<Runtime>);

impl Connector {
    pub fn open(path: &Path) -> PyResult<Self> {
        // A child may have changed its folder.
        Ok(Self { connected: connect(path)?.into(), path: std::path::absolute(path)? })
    }

    pub fn connect(&self, options: client::Options) -> PyResult<Connected<client::Database>> {
        let mut connected = self.connected.lock();
        if connected.process != process::id() {
            *connected = connect(&self.path)?;
        }
        Ok(connected.beside(connected.inner().with_options(options)))
    }
}

fn connect(path: &Path) -> PyResult<Connected<client::Database>> {
    let runtime = Builder::new_multi_thread()
        .worker_threads(1)
        .thread_name("ledgerline")
        .enable_all()
        .build()?;
    let database = {
        let _inside = runtime.enter();
        client::Database::open(path).map_err(|error| PyOSError::new_err(error.to_string()))?
    };
    let thread = Arc::new(NetworkThread(Some(runtime)));
    Ok(Connected { parts: Some((database, thread)), process: process::id() })
}

impl<T> Connected<T> {
    /// Another value that came of the same client.
    pub fn beside<U>(&self, value: U) -> Connected<U> {
        let parts = self.parts.as_ref().map(|(_, thread)| (value, thread.clone()));
        Connected { parts, process: self.process }
    }

    /// For one that this call has made.
    pub fn inner(&self) -> &T {
        &self.parts.as_ref().expect("it has not been dropped").0
    }

    /// For one that Python has kept.
    pub fn get(&self) -> PyResult<&T> {
        let why = "this object is of the process before a fork: make another in this one";
        (self.process == process::id()).then(|| self.inner()).ok_or_else(|| Refused::new_err(why))
    }
}

impl<T> Drop for Connected<T> {
    fn drop(&mut self) {
        if self.process != process::id() {
            std::mem::forget(self.parts.take());
        }
    }
}

impl Drop for NetworkThread {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
