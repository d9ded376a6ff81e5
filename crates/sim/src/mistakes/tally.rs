//! The judge of mistakes that may give up data.
//!
//! The audited rows stay as they are, and each new row is written once, beside one of them. So the right
//! answer for a key does not depend on any order, and a row is missing only if it has been lost.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    rc::Rc,
    time::Duration,
};

use ledgerline_client::{Database, Options, Transaction};
use ledgerline_protocol::{Key, KeyRange, Value};
use ledgerline_runtime::race;

use crate::{
    audit,
    cluster::{Cluster, Node},
    model::{Row, show},
    story::{Story, TIME_LIMIT},
};

const TRANSACTION_TIMEOUT: Duration = Duration::from_secs(1);

/// What one history may have, and what it must.
pub struct Tally {
    cluster: Rc<Cluster>,
    /// Tells this history's new keys from those of any other.
    name: &'static str,
    audited: Vec<Row>,
    possible: RefCell<BTreeMap<Key, Value>>,
    owed: RefCell<BTreeSet<Key>>,
    given_up: RefCell<Vec<KeyRange>>,
    /// Until a write-off ends, it also loses what is written to its keys.
    is_writing_off: Cell<bool>,
}

impl Tally {
    pub fn new(cluster: &Rc<Cluster>, name: &'static str, audited: &[Row]) -> Self {
        Self {
            cluster: cluster.clone(),
            name,
            audited: audited.to_vec(),
            possible: RefCell::new(audited.iter().cloned().collect()),
            owed: RefCell::new(audited.iter().map(|(key, _)| key.clone()).collect()),
            given_up: RefCell::default(),
            is_writing_off: Cell::new(false),
        }
    }

    /// Reads and writes through `database` for as long as `body` takes.
    pub async fn beside<T>(
        &self,
        database: &Database,
        body: impl Future<Output = Result<T, String>>,
    ) -> Result<T, String> {
        race(body, async { match self.work(database).await? {} }).await
    }

    async fn work(&self, database: &Database) -> Result<Infallible, String> {
        let rng = &self.cluster.rng;
        let options = Options { timeout: Some(TRANSACTION_TIMEOUT), ..Options::default() };
        let database = database.with_options(options);
        loop {
            self.cluster.sleep(rng.millis(20.0, 600.0)).await;
            let (near, _) = rng.pick(&self.audited);
            if rng.chance(0.5) {
                if let Ok(found) = database.run(|tx| tx.get(&near)).await {
                    self.check_row(&near, found.as_ref())?;
                }
                continue;
            }
            let suffix = format!("/{}/{}", self.name, self.possible.borrow().len());
            let (key, value) =
                (Key::from([&near[..], suffix.as_bytes()].concat()), Value::from(suffix));
            self.possible.borrow_mut().insert(key.clone(), value.clone());
            let (given_up, was_writing_off) =
                (self.given_up.borrow().len(), self.is_writing_off.get());
            let write = async |transaction: Transaction| {
                transaction.set(&key, &value);
                Ok(())
            };
            if database.run(write).await.is_ok() {
                let is_at_risk = was_writing_off || given_up < self.given_up.borrow().len();
                if !(is_at_risk && self.is_given_up(&key)) {
                    self.owed.borrow_mut().insert(key);
                }
            }
        }
    }

    /// The operator has agreed to lose `ranges`.
    pub fn begin_write_off(&self, ranges: Vec<KeyRange>) {
        self.given_up.borrow_mut().extend(ranges.iter().cloned());
        self.owed.borrow_mut().retain(|key| !ranges.iter().any(|range| range.contains(key)));
        self.is_writing_off.set(true);
    }

    pub fn end_write_off(&self) {
        self.is_writing_off.set(false);
    }

    /// The operator has agreed to lose the latest commits.
    pub fn give_up_new_rows(&self) {
        let is_audited = |key: &Key| self.audited.binary_search_by(|(it, _)| it.cmp(key)).is_ok();
        self.owed.borrow_mut().retain(is_audited);
    }

    /// Lets this history have any of the rows that have been sent to its `parent` so far.
    pub fn inherit(&self, parent: &Self) {
        self.possible.borrow_mut().extend(parent.possible.borrow().clone());
    }

    /// Names an audited row of `range` that the cluster does not have.
    pub async fn first_missing(
        &self,
        database: &Database,
        range: &KeyRange,
    ) -> Result<Option<String>, String> {
        let found = BTreeSet::from_iter(audit::read_all(database, range.clone()).await?);
        Ok(self.audited_in(range).find(|row| !found.contains(*row)).map(|(key, _)| show(key)))
    }

    pub fn is_given_up(&self, key: &[u8]) -> bool {
        self.given_up.borrow().iter().any(|range| range.contains(key))
    }

    fn audited_in(&self, range: &KeyRange) -> impl Iterator<Item = &Row> {
        self.audited.iter().filter(|(key, _)| range.contains(key))
    }

    fn check_row(&self, key: &Key, found: Option<&Value>) -> Result<(), String> {
        let (name, shown) = (self.name, show(key));
        match found {
            None if self.owed.borrow().contains(key) => {
                Err(format!("P1: history {name} has lost {shown}, which nobody gave up"))
            }
            Some(value) if self.possible.borrow().get(key) != Some(value) => {
                Err(format!("P2: history {name} never had {shown} = {}", show(value)))
            }
            _ => Ok(()),
        }
    }

    /// Demands that the cluster heals, and then checks every row on every owner.
    pub async fn audit(&self, story: &Story) -> Result<(), String> {
        story.within(TIME_LIMIT, "commit", story.commit()).await?;
        story.heal().await?;
        let database = &story.operator.database;
        let rows = audit::read_all(database, KeyRange::USER);
        let rows = story.within(TIME_LIMIT, "serve the audit", rows).await??;
        let found = BTreeMap::from_iter(rows.iter().cloned());
        let keys = Vec::from_iter(found.keys().chain(&*self.owed.borrow()).cloned());
        keys.iter().try_for_each(|key| self.check_row(key, found.get(key)))?;
        let replicas = async || audit::check_replicas(&self.cluster, database, &rows).await;
        story.eventually("keep three copies", replicas).await
    }

    /// Fails unless each audited row of `range` that has been given up is in a store of one of the `nodes`.
    pub async fn check_kept(&self, range: &KeyRange, nodes: &[Rc<Node>]) -> Result<(), String> {
        let mut kept = BTreeSet::new();
        for image in Vec::from_iter(nodes.iter().map(|node| node.drive.borrow().image())) {
            kept.extend(image.rows(range).await);
        }
        match self.audited_in(range).find(|row| self.is_given_up(&row.0) && !kept.contains(*row)) {
            Some((key, _)) => Err(format!("{nodes:?} erased the last copy of {}", show(key))),
            None => Ok(()),
        }
    }
}
