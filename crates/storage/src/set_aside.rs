//! The stores that were set aside, since they may have the last of some rows that were written off, or
//! commits that a forced recovery has dropped.
//!
//! They serve nothing and follow nothing. An operator can read one out, or discard it by its name.

use std::cell::RefCell;
use std::rc::Rc;

use futures::lock::Mutex;
use ledgerline_client::Database;
use ledgerline_engine::{Direction, Engine, EngineError, Limit};
use ledgerline_protocol::messages::storage::{ReadSetAside, Rows, Salvaged};
use ledgerline_protocol::{Key, KeyRange, Version, key_after};
use ledgerline_runtime::Runtime;

use super::gate::{self, Case, inquiry};
use super::persist::decode_manifest;
use super::range_map::RangeSet;
use super::store::Manifest;
use super::stores::{DISK_RETRY_AFTER, OwnStore, Stores};

const PAGE: Limit = Limit { rows: 10_000, bytes: 1 << 20 };

pub struct SetAside {
    stores: Rc<Stores>,
    listed: RefCell<Vec<(String, Manifest)>>,
    /// The store that was last read stays open, for its next page. The lock keeps operations apart.
    open: Mutex<Option<(Rc<OwnStore>, Manifest)>>,
}

impl SetAside {
    pub fn new(stores: Rc<Stores>) -> Self {
        Self { stores, listed: RefCell::default(), open: Mutex::default() }
    }

    /// The name of each store, and what it may have.
    pub fn list(&self) -> Vec<(String, Manifest)> {
        self.listed.borrow().clone()
    }

    pub fn names(&self) -> Vec<String> {
        self.listed.borrow().iter().map(|(name, _)| name.clone()).collect()
    }

    pub async fn take_quarantined(&self) -> Result<(), EngineError> {
        self.stores.set_aside_quarantined().await?;
        self.look().await
    }

    /// Takes in the stores that a disk error has left on their way here. Never ends.
    pub async fn finish_moves(self: Rc<Self>, runtime: Runtime) {
        loop {
            self.stores.has_interrupted_moves().await;
            loop {
                runtime.sleep(DISK_RETRY_AFTER).await;
                if self.stores.finish_moves().await.is_ok() && self.look().await.is_ok() {
                    break;
                }
            }
        }
    }

    /// Lists the stores afresh.
    pub async fn look(&self) -> Result<(), EngineError> {
        let mut open = self.open.lock().await;
        *open = None;
        let mut listed = Vec::new();
        for store in self.stores.set_aside().await? {
            let manifest = manifest_of(&*store.engine).await;
            store.engine.close().await?;
            listed.push((
                store.place.to_string(),
                manifest.unwrap_or_else(|_| Manifest::of_all_keys()),
            ));
        }
        self.listed.replace(listed);
        Ok(())
    }

    pub async fn read(
        &self,
        database: &Database,
        request: ReadSetAside,
    ) -> Result<Salvaged, String> {
        let ReadSetAside { name, range, is_written_off_only } = request;
        let mut write_offs = None;
        if is_written_off_only {
            let read = database.run(|tx| inquiry::write_offs(tx, Version(0))).await;
            write_offs =
                Some(read.map_err(|error| format!("cannot read the write-offs: {error}"))?);
        }
        let mut open = self.open.lock().await;
        if open.as_ref().is_none_or(|(store, _)| store.place.to_string() != name) {
            *open = None;
            let stores = self.stores.set_aside().await.map_err(|error| error.to_string())?;
            let store = stores
                .iter()
                .find(|it| it.place.to_string() == name)
                .ok_or_else(|| no_such(&name))?;
            let manifest = manifest_of(&*store.engine).await;
            let manifest =
                manifest.map_err(|error| format!("`{name}` cannot be opened: {error}"))?;
            *open = Some((store.clone(), manifest));
        }
        let (store, manifest) = open.as_ref().expect("it has just been opened");
        let mut wanted = manifest.held.within([&range]);
        if let Some(write_offs) = write_offs {
            let lost =
                Vec::from_iter(write_offs.iter().flat_map(|it| gate::rows_before(manifest, it)));
            wanted = wanted.within(&lost);
        }
        first_page(&*store.engine, &wanted).await
    }

    pub async fn discard(&self, name: &str) -> Result<(), String> {
        let permit = gate::judge(&Case::Order { name, set_aside: &self.names() }).permit();
        let permit = permit.ok_or_else(|| no_such(name))?;
        let mut open = self.open.lock().await;
        *open = None;
        self.stores.discard_set_aside(&permit).await.map_err(|error| error.to_string())?;
        self.listed.borrow_mut().retain(|(other, _)| other != name);
        Ok(())
    }
}

fn no_such(name: &str) -> String {
    format!("no store named {name:?} is set aside")
}

async fn manifest_of(engine: &dyn Engine) -> Result<Manifest, String> {
    let metadata = engine.open().await.map_err(|error| error.to_string())?;
    let manifest =
        metadata.map(|it| decode_manifest(&it)).transpose().map_err(|error| error.to_string())?;
    Ok(manifest.flatten().ok_or("its manifest is missing or damaged")?)
}

/// Near a bad block it goes row by row, so that all before that is saved.
async fn first_page(engine: &dyn Engine, wanted: &RangeSet) -> Result<Salvaged, String> {
    let Some(range @ KeyRange { begin, end }) = wanted.ranges().next() else {
        return Ok(Salvaged { rows: Rows::default(), next: None });
    };
    let scan = |limit| engine.scan(&begin[..]..&end[..], Direction::Forward, limit);
    let found = match scan(PAGE).await {
        Err(_) => scan(Limit { rows: 1, ..PAGE }).await,
        found => found,
    };
    let found = found.map_err(|error| format!("cannot read the first row of {range}: {error}"))?;
    let next = found.last_key().filter(|_| found.is_limited()).map_or(end.clone(), key_after);
    let rows = found.iter().map(|row| <[_; 2]>::from(row).map(Key::copy_from_slice).into());
    Ok(Salvaged { rows: Rows { rows: rows.collect(), more: false }, next: Some(next) })
}
