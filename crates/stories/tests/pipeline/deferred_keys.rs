//! Writes to keys that no replica's disk will read.

use std::{collections::BTreeMap, rc::Rc, time::Duration};

use ledgerline_client::{Scan, Transaction};
use ledgerline_engine::Fault;
use ledgerline_protocol::{KeyRange, MutationKind, MutationKind::*, atomic};
use ledgerline_runtime::race;

use ledgerline_sim::{
    audit,
    cluster::Cluster,
    probes::{self, Counts},
    run::run,
    scenario::Scenario,
    story::Story,
    world::{Link, SimRng},
};
use ledgerline_stories::{SECOND, TIME_LIMIT, seed};

const DEFERRED: &str = "storage: deferred a key that it could not read";
const KEPT: &str = "storage: kept a key that no replica could read";
const ROWS: usize = 10;

type Write = (MutationKind, Vec<u8>, Vec<u8>);

fn row(index: usize) -> Vec<u8> {
    format!("row/{index:02}").into()
}

fn all_rows() -> KeyRange {
    KeyRange::prefix(b"row/")
}

/// Some rows, and what they should be.
struct Table {
    cluster: Rc<Cluster>,
    story: Story,
    expected: BTreeMap<Vec<u8>, Vec<u8>>,
}

impl Table {
    async fn commit(&mut self, writes: &[Write]) {
        let commit = self.story.operator.database.run(async |tx: Transaction| {
            for (kind, key, operand) in writes {
                match kind {
                    Set => tx.set(key, operand),
                    Clear => tx.clear(key),
                    ClearRange => tx.clear_range(key, operand),
                    _ => tx.atomic(*kind, key, operand),
                }
            }
            Ok(())
        });
        self.story.within(TIME_LIMIT, "commit", commit).await.unwrap().unwrap();
        for (kind, key, operand) in writes {
            if *kind == ClearRange {
                self.expected.retain(|other, _| !(key..operand).contains(&other));
            } else {
                let new = atomic::apply(*kind, self.expected.remove(key).as_deref(), operand);
                self.expected.extend(new.map(|new| (key.clone(), new)));
            }
        }
    }

    /// Says whether there is an answer in time. If so, it must be right.
    async fn can_get(&self, key: &[u8], limit: Duration) -> bool {
        let get = self.story.operator.database.run(|tx: Transaction| tx.get(key));
        let Ok(Ok(value)) = self.story.within(limit, "get", get).await else { return false };
        assert_eq!(value.as_deref(), self.expected.get(key).map(|it| &it[..]), "a wrong value");
        true
    }

    /// Likewise.
    async fn can_scan(&self, is_reverse: bool, rows_max: usize, limit: Duration) -> bool {
        let scan = self.story.operator.database.run(|tx: Transaction| {
            let scan = Scan::new(all_rows().begin, all_rows().end).limit(rows_max);
            tx.get_range(if is_reverse { scan.reverse() } else { scan })
        });
        let Ok(Ok(page)) = self.story.within(limit, "scan", scan).await else { return false };
        let mut expected = Vec::from_iter(self.expected.clone());
        if is_reverse {
            expected.reverse();
        }
        expected.truncate(if page.more { page.rows.len() } else { rows_max });
        let rows = page.rows.iter().map(|(key, value)| (key.to_vec(), value.to_vec()));
        assert_eq!(Vec::from_iter(rows), expected, "wrong rows");
        true
    }

    fn spoil(&self, fault: &Fault) {
        self.cluster.nodes().iter().for_each(|it| it.drive.borrow().corrupt_engine(fault.clone()));
    }

    fn heal(&self) {
        self.cluster.nodes().iter().for_each(|node| node.drive.borrow().set_trouble(None));
    }

    fn restart(&self) {
        self.cluster.nodes().iter().for_each(|node| self.cluster.take_down(node));
        self.cluster.nodes().iter().for_each(|node| self.cluster.bring_up(node));
    }
}

/// Whether storage can defer one more key.
enum Deferral {
    Allowed,
    AtItsLimit,
}

/// Plays `incident` once only storage has the rows. Then the disks heal, and nothing may be lost.
fn rows_survive(deferral: Deferral, incident: impl AsyncFnOnce(&mut Table) + 'static) -> Counts {
    rows_survive_on(3, deferral, incident)
}

fn rows_survive_on(
    machines: usize,
    deferral: Deferral,
    incident: impl AsyncFnOnce(&mut Table) + 'static,
) -> Counts {
    let mut scenario = Scenario::calm(machines);
    scenario.settings.cache_bytes_max = 0;
    scenario.settings.log_retention_versions = scenario.settings.window_versions;
    if let Deferral::AtItsLimit = deferral {
        scenario.settings.deferred_key_bytes_max = 0;
    }
    let report = run(seed(), scenario, async move |cluster, history| {
        let story = Story::found(cluster.clone(), history).await?;
        story.heal().await?;
        let mut table = Table { cluster: cluster.clone(), story, expected: BTreeMap::new() };
        table.commit(&Vec::from_iter((0..ROWS).map(|index| (Set, row(index), vec![7])))).await;
        table.story.heal().await?;
        cluster.sleep(40 * SECOND).await;

        incident(&mut table).await;
        table.heal();
        let read = audit::read_all(&table.story.operator.database, all_rows());
        let rows = table.story.within(TIME_LIMIT, "read the rows", read).await??;
        let rows = rows.iter().map(|(key, value)| (key.to_vec(), value.to_vec()));
        assert!(rows.eq(table.expected.clone()), "rows were lost or changed");
        table.story.conclude(&[]).await
    });
    assert_eq!(report.violation, None);
    report.probes
}

#[test]
fn operations_that_wait_for_a_key_are_applied_once_and_in_order() {
    rows_survive(Deferral::Allowed, async |table| {
        table.spoil(&Fault::UnreadableRange(row(5)..row(6)));
        for round in 0..6 {
            let kinds = [AppendIfFits, Add, Xor].into_iter().cycle().take(100);
            let writes = kinds.map(|kind| (kind, row(5), vec![round + 1; 3]));
            table.commit(&Vec::from_iter(writes.chain([(Add, row(6), vec![1])]))).await;
            table.cluster.sleep(u32::from(round) * 4 * SECOND).await;
            table.restart();
            assert!(table.can_get(&row(6), TIME_LIMIT).await, "another key is not served");
        }
        assert!(
            table.can_scan(false, 5, TIME_LIMIT).await && table.can_scan(true, 4, TIME_LIMIT).await
        );
    });
}

#[test]
fn a_set_or_a_clear_ends_the_wait_for_a_key() {
    rows_survive(Deferral::Allowed, async |table| {
        table.spoil(&Fault::UnreadableRange(row(0)..row(3)));
        table.commit(&[0, 1, 2].map(|index| (Add, row(index), vec![1]))).await;
        table.cluster.sleep(20 * SECOND).await;
        assert!(!table.can_get(&row(0), SECOND).await);
        let ends = [(Set, row(0), vec![3]), (Clear, row(1), vec![]), (ClearRange, row(2), row(4))];
        table.commit(&ends).await;
        table.commit(&[0, 1, 2].map(|index| (Add, row(index), vec![1]))).await;
        for index in 0..3 {
            assert!(table.can_get(&row(index), 2 * SECOND).await);
        }
    });
}

/// Reads come just as the disks heal, when the engine has the old values and would give them.
#[test]
fn keys_whose_operations_wait_are_never_read_wrongly() {
    rows_survive(Deferral::Allowed, async |table| {
        let rng = SimRng::new(seed());
        let kinds = [Add, Add, Xor, AppendIfFits, ByteMin, CompareAndClear, Set, Clear, ClearRange];
        let write = |_| match (rng.pick(&kinds), rng.below(ROWS)) {
            (ClearRange, index) => (ClearRange, row(index), row(index + 2)),
            (kind, index) => (kind, row(index), vec![rng.below(4) as u8]),
        };
        table.spoil(&Fault::UnreadableRange(row(0)..row(ROWS)));
        table.commit(&Vec::from_iter((0..ROWS).map(|index| (Add, row(index), vec![1])))).await;
        table.cluster.sleep(5 * SECOND).await;
        for _ in 0..60 {
            // No commits are promised while every disk reports errors.
            let cluster = table.cluster.clone();
            let heal_if_stuck = async {
                cluster.sleep(10 * SECOND).await;
                cluster.nodes().iter().for_each(|node| node.drive.borrow().set_trouble(None));
                std::future::pending().await
            };
            let writes = Vec::from_iter((0..rng.within(1..=4)).map(write));
            race(table.commit(&writes), heal_if_stuck).await;
            table.cluster.sleep(rng.millis(10.0, 15_000.0)).await;
            if rng.chance(0.1) {
                table.restart();
            }
            table.heal();
            let moment = rng.millis(5.0, 100.0);
            let get = table.can_get(&row(rng.below(ROWS)), moment).await;
            let scan = table.can_scan(rng.chance(0.5), rng.within(1..=ROWS), moment).await;
            tracing::info!(get, scan, "read");
            table.spoil(&Fault::FailingReads);
        }
    });
}

#[test]
fn commits_resume_after_a_restart_although_reads_of_the_disks_fail() {
    rows_survive(Deferral::Allowed, async |table| {
        table.spoil(&Fault::FailingReads);
        table.restart();
        let (cluster, write) = (table.cluster.clone(), [(Set, row(0), vec![1])]);
        let is_stuck = async {
            cluster.sleep(10 * SECOND).await;
            panic!("a commit waits for the reads");
        };
        race(table.commit(&write), is_stuck).await;
    });
}

#[test]
fn with_too_many_unreadable_keys_replicas_wait_and_lose_none() {
    let probes = rows_survive(Deferral::Allowed, async |table| {
        table.spoil(&Fault::UnreadableRange(row(0)..row(1)));
        let add = |last| (Add, [row(0), vec![0; 9000], vec![last]].concat(), vec![1]);
        table.commit(&Vec::from_iter((0..130).map(add))).await;
        table.cluster.sleep(60 * SECOND).await;
    });
    assert!(probes.contains_key(DEFERRED) && probes.contains_key(KEPT));
}

#[test]
fn with_no_room_to_defer_the_last_copy_of_a_key_is_waited_for() {
    let probes = rows_survive(Deferral::AtItsLimit, async |table| {
        let nodes = table.cluster.nodes();
        let gone = Fault::CorruptRange(row(0)..row(1));
        nodes[1..].iter().for_each(|node| node.drive.borrow().corrupt_engine(gone.clone()));
        nodes[0].drive.borrow().corrupt_engine(Fault::UnreadableRange(row(0)..row(1)));
        table.commit(&[(Add, row(0), vec![1])]).await;
        table.cluster.sleep(11 * 60 * SECOND).await;
    });
    assert!(!probes.contains_key(DEFERRED) && probes.contains_key(KEPT));
}

#[test]
fn with_no_room_to_defer_replicas_with_different_bad_sectors_repair_each_other() {
    rows_survive(Deferral::AtItsLimit, async |table| {
        for (index, node) in table.cluster.nodes().iter().enumerate() {
            node.drive.borrow().corrupt_engine(Fault::UnreadableRange(row(index)..row(index + 1)));
        }
        table.commit(&[0, 1, 2].map(|index| (Add, row(index), vec![1]))).await;
        for index in 0..3 {
            assert!(table.can_get(&row(index), TIME_LIMIT).await);
        }
    });
}

#[test]
fn with_no_room_to_defer_two_replicas_do_not_give_a_key_up_on_each_others_word() {
    [30, 40, 60].map(Duration::from_millis).into_iter().for_each(ask_each_other_at_once);
}

/// Both disks work for just the moment in which each replica asks the other, which a slow link
/// makes long. The third is silent meanwhile, and its copy is gone.
fn ask_each_other_at_once(delay: Duration) {
    rows_survive_on(5, Deferral::AtItsLimit, async move |table| {
        let (cluster, mut nodes) = (table.cluster.clone(), table.cluster.nodes());
        let shards = table.story.operator.database.run(|tx| tx.locations(all_rows()));
        let owners = shards.await.unwrap().remove(0).addresses;
        nodes.retain(|node| owners.contains(&node.address));
        let (flaky, silent) = (&nodes[..2], nodes[2].process().unwrap());
        nodes[2].drive.borrow().corrupt_engine(Fault::CorruptRange(row(0)..row(1)));
        silent.pause();
        cluster.sleep(3 * SECOND).await;
        let spoil = |fault: Fault| {
            flaky.iter().for_each(|node| node.drive.borrow().corrupt_engine(fault.clone()));
        };
        spoil(Fault::UnreadableRange(row(0)..row(1)));
        table.commit(&[(Add, row(0), vec![1])]).await;
        let kept = async {
            while probes::count(KEPT) == 0 {
                cluster.sleep(SECOND / 1000).await;
            }
        };
        table.story.within(TIME_LIMIT, "ask for the key in vain", kept).await.unwrap();
        // Both ask again after 2.3 s, having waited for the map. It takes two round trips.
        cluster.sleep(SECOND).await;
        let [from, to] = [0, 1].map(|at| cluster.machine_at(&flaky[at].address).unwrap().id);
        let links = Link { from, to }.both_ways();
        cluster.network.slow_down(&links, delay);
        table.heal();
        cluster.sleep(Duration::from_millis(1285) + delay * 7 / 2).await;
        spoil(Fault::FailingReads);
        cluster.sleep(SECOND).await;
        cluster.network.speed_up(&links, delay);
        cluster.sleep(20 * SECOND).await;
        silent.resume();
    });
}
