//! An application that follows a key range through the storm. Replaying what it was given must
//! lead from one of the model's snapshots to each later one.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use ledgerline_client::{ChangeFeedError, Committed, Database};
use ledgerline_protocol::{Key, KeyRange, Mutation, MutationKind, Trust, Version, atomic};
use ledgerline_runtime::probe;

use crate::{
    cluster::Cluster,
    model::{self, Row, Snapshots},
    world::SimRng,
};

pub const HOLD: &str = "follower";
/// The model's snapshot is compared after about so many of each stretch's commits.
const COMPARISONS: f64 = 5.0;

pub struct Follower {
    cluster: Rc<Cluster>,
    database: Database,
    rng: SimRng,
    range: KeyRange,
    /// The unbroken stretches of the feed. A new one begins whenever the follower is told that it
    /// is too far behind.
    stretches: RefCell<Vec<Stretch>>,
}

struct Stretch {
    after: Version,
    commits: Vec<Committed>,
    through: Version,
}

impl Follower {
    pub fn new(cluster: &Rc<Cluster>) -> Self {
        let rng = cluster.rng.fork();
        let database =
            cluster.connect(&cluster.director, cluster.network.add_machine(), Trust::Client);
        let range = rng.pick(&[
            KeyRange::USER,
            KeyRange::new("ledger/", "model/key/0500"),
            KeyRange::new("model/key/0200", "model/key/0700"),
        ]);
        Self { cluster: cluster.clone(), database, rng, range, stretches: RefCell::default() }
    }

    /// Follows until it has passed `end`. It may be dropped at any moment, and called again.
    pub async fn follow(&self, end: Version) {
        let Self { database, rng, stretches, .. } = self;
        let uses_hold = rng.chance(0.5);
        let through = || stretches.borrow().last().map(|stretch| stretch.through);
        let mut is_lost = through().is_none();
        while is_lost || through() < Some(end) {
            if std::mem::take(&mut is_lost) {
                let after = self.present().await;
                stretches.borrow_mut().push(Stretch { after, commits: Vec::new(), through: after });
            }
            let saved = through().expect("a stretch has begun");
            if uses_hold && database.hold_changes(HOLD, saved).await.is_err() {
                probe("follower: its hold was broken");
            }
            if end == Version(u64::MAX) && rng.chance(0.3) {
                self.cluster.sleep(rng.millis(10.0, 4000.0)).await;
            }
            let mut feed = database.changes(self.range.clone(), saved);
            for _ in 0..rng.within(1..=100) {
                let changes = match feed.next().await {
                    Ok(changes) => changes,
                    Err(ChangeFeedError::TooFarBehind(_)) => {
                        is_lost = true;
                        break;
                    }
                    Err(error) => panic!("a change feed failed: {error}"),
                };
                let mut stretches = stretches.borrow_mut();
                let stretch = stretches.last_mut().expect("a stretch has begun");
                let versions = changes.commits.iter().map(|commit| commit.version);
                let versions = [stretch.through].into_iter().chain(versions);
                assert!(versions.clone().is_sorted_by(|a, b| a < b), "a change feed went back");
                assert!(versions.max() <= Some(changes.through), "a change feed overshot");
                stretch.commits.extend(changes.commits);
                stretch.through = changes.through;
                if changes.through >= end {
                    break;
                }
            }
        }
    }

    pub async fn catch_up(&self) {
        self.follow(self.present().await).await
    }

    async fn present(&self) -> Version {
        self.database.run(|tx| tx.read_version()).await.expect("nothing forbids it")
    }

    pub fn check(&self, snapshots: &Snapshots) -> Result<(), String> {
        for Stretch { after, commits, through } in self.stretches.take() {
            let mut rows = BTreeMap::from_iter(snapshots.rows_at(after, &self.range));
            let compare = |rows: &BTreeMap<Key, _>, version| {
                let rows: Vec<Row> = rows.clone().into_iter().collect();
                let compared = snapshots.check(version, &self.range, &rows);
                compared.map_err(|why| format!("the change feed after {after}: {why}"))
            };
            for Committed { version, mutations } in &commits {
                for Mutation { kind, key, operand } in mutations.iter() {
                    let key = Key::copy_from_slice(key);
                    assert!(self.range.contains(&key), "a change feed gave {}", model::show(&key));
                    if kind == MutationKind::ClearRange {
                        assert!(*operand <= *self.range.end, "a change feed's clear was not cut");
                        rows.retain(|row, _| *row < key || **row >= *operand);
                    } else if let Some(new) =
                        atomic::apply(kind, rows.remove(&key).as_deref(), operand)
                    {
                        rows.insert(key, new.into());
                    }
                }
                if self.rng.chance(COMPARISONS / commits.len() as f64) {
                    compare(&rows, *version)?;
                }
            }
            compare(&rows, through)?;
        }
        Ok(())
    }
}
