//! A workload that can be judged across failovers. Each commit adds one to a counter that it has read, and leaves a
//! row under its versionstamp.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    time::Duration,
};

use ledgerline_client::{ChangeFeedError, Database, Error, Position, Transaction};
use ledgerline_protocol::{KeyRange, Version, Versionstamp};

use ledgerline_sim::audit;
use ledgerline_stories::{SECOND, sites::Sites};

const ROWS: KeyRange = KeyRange::of_static(b"site/row/", b"site/row0");
const COUNTER: &str = "site/counter";

#[derive(Clone, Copy, Debug)]
pub struct Receipt {
    pub number: u64,
    pub stamp: Versionstamp,
    pub at: Duration,
    pub is_replicated: bool,
}

#[derive(Default)]
pub struct Ledger {
    pub receipts: RefCell<Vec<Receipt>>,
    /// The commits whose outcome stayed unknown.
    pub unknown: RefCell<Vec<u64>>,
    /// The counter at some versions, with when it was asked for.
    pub readings: RefCell<Vec<(Version, u64, Duration)>>,
    pub is_closed: Cell<bool>,
    numbers: Cell<u64>,
}

async fn counter(tx: &Transaction) -> Result<u64, Error> {
    Ok(tx.get(COUNTER).await?.map_or(0, |it| u64::from_le_bytes(it[..].try_into().unwrap())))
}

impl Ledger {
    pub async fn write(&self, sites: &Sites, database: &Database, is_replicated: bool) {
        database.wait_for_standby(is_replicated);
        while !self.is_closed.get() {
            let number = self.numbers.replace(self.numbers.get() + 1);
            let body = async |tx: Transaction| {
                counter(&tx).await?;
                tx.add(COUNTER, 1);
                let offset = (ROWS.begin.len() as u32).to_le_bytes();
                let key = [&ROWS.begin[..], &[0; Versionstamp::BYTES], &offset].concat();
                tx.set_versionstamped_key(key, number.to_le_bytes());
                Ok(tx)
            };
            // So that distant clients do not lose every conflict, most commits only add.
            let blind =
                |tx: Transaction| body(if number.is_multiple_of(4) { tx } else { tx.snapshot() });
            match database.run(blind).await {
                Ok(tx) => self.receipts.borrow_mut().push(Receipt {
                    number,
                    stamp: tx.committed().unwrap(),
                    at: sites.clusters[0].timeline().now(),
                    is_replicated,
                }),
                Err(Error::CommitForgotten) => self.unknown.borrow_mut().push(number),
                Err(error) => panic!("a client was told: {error}"),
            }
            sites.sleep((SECOND / 5).mul_f64(sites.clusters[0].rng.fraction().powi(2))).await;
        }
    }

    pub async fn read(&self, sites: &Sites, database: &Database) {
        while !self.is_closed.get() {
            let (tx, asked) = (database.begin(), sites.clusters[0].timeline().now());
            tx.configure(|options| options.timeout = Some(SECOND));
            if let (Ok(count), Ok(version)) = futures::join!(counter(&tx), tx.read_version()) {
                self.readings.borrow_mut().push((version, count, asked));
            }
            sites.sleep(SECOND / 10).await;
        }
    }

    /// Demands that a feed from `position`, before which no row was written, gives each row once and in order.
    /// It may end only at a version that was dropped, or that is from before the present primary was seeded.
    pub async fn follow(&self, database: &Database, position: Position) {
        let (mut feed, mut rows) = (database.changes(ROWS, position), 0);
        while !self.is_closed.get() {
            match feed.next().await {
                Ok(changes) => {
                    rows += changes.commits.iter().flat_map(|it| it.mutations.iter()).count();
                    self.readings.borrow_mut().push((changes.through, rows as u64, Duration::ZERO));
                }
                Err(ChangeFeedError::TooFarBehind(at)) => {
                    let is_dropped = database.was_dropped(at).await.unwrap();
                    let view = database.view().get().unwrap();
                    let is_seeded = view.cluster_state.site().unwrap().is_exact_at(at);
                    return assert!(is_dropped || !is_seeded, "a feed has ended at {at}");
                }
                Err(error) => panic!("a feed was told: {error}"),
            }
        }
    }

    /// Once nobody writes. Returns the commits that were acknowledged, and are gone.
    pub async fn audit(&self, database: &Database) -> Vec<Receipt> {
        let mut stamps = BTreeMap::new();
        for (key, value) in audit::read_all(database, ROWS).await.unwrap() {
            let stamp = Versionstamp::from_bytes(key[ROWS.begin.len()..].try_into().unwrap());
            let number = u64::from_le_bytes(value[..].try_into().unwrap());
            assert_eq!(stamps.insert(number, stamp), None, "commit {number} took effect twice");
        }
        let count = database.run(async |tx| counter(&tx).await).await;
        assert_eq!(count, Ok(stamps.len() as u64));
        let site = database.view().get().unwrap().cluster_state.configuration.site.clone().unwrap();
        for &(version, count, _) in &*self.readings.borrow() {
            let rows = stamps.values().filter(|stamp| stamp.version <= version).count() as u64;
            assert!(count == rows || site.has_dropped(version), "{count} for {rows} at {version}");
        }
        let mut lost = Vec::new();
        for receipt in &*self.receipts.borrow() {
            let is_dropped = site.has_dropped(receipt.stamp.version);
            let expected = (!is_dropped).then_some(receipt.stamp);
            assert_eq!(stamps.remove(&receipt.number), expected, "{receipt:?}");
            assert!(!(is_dropped && receipt.is_replicated), "dropped {receipt:?}");
            lost.extend(is_dropped.then_some(*receipt));
        }
        stamps.retain(|number, _| !self.unknown.borrow().contains(number));
        assert_eq!(stamps, BTreeMap::new(), "nobody committed these");
        lost
    }

    /// The longest time between two acknowledgements, of those since `moment`.
    pub fn longest_pause_since(&self, moment: Duration) -> Duration {
        let receipts = self.receipts.borrow();
        let pairs = receipts.windows(2).filter(|pair| pair[1].at >= moment);
        pairs.map(|pair| pair[1].at - pair[0].at).max().expect("nothing was committed")
    }
}
