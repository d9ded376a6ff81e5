//! Scans that prefetch, and reads that wait for company: what they save, and that they change no answer.

use std::{cell::Cell, ops::RangeInclusive, time::Duration};

use futures::future::{join_all, try_join_all};
use ledgerline_client::{Database, Error, Key, KeyRange, Prefetch, Scan, Transaction};
use ledgerline_protocol::{messages::control::Configure, tenants::Tenant};
use ledgerline_runtime::race;
use ledgerline_sim::{probes, scenario::Scenario, world::Latency};
use ledgerline_stories::{
    SECOND, application, stage, stage_at_length,
    tenants::{connect, set_tenant, write, writer_of},
};

const FOLDERS: usize = 20;
const RECORDS: usize = 8;

fn scenario() -> Scenario {
    let mut scenario = Scenario::calm(8);
    scenario.settings.shard_bytes_max = 16 << 10;
    scenario
}

/// A folder's entries are in its table `i`, and point at records in the tables on both sides.
fn key(folder: usize, table: char, id: usize) -> String {
    format!("{folder:02}/{table}{id}")
}

fn entries(folder: usize, table: char) -> Scan {
    let prefetch = Prefetch::new(4, format!("{folder:02}/{table}").as_bytes(), b"").unwrap();
    Scan::prefix(format!("{folder:02}/i")).prefetch(prefetch)
}

async fn fill(database: &Database) {
    for folder in 0..FOLDERS {
        let rows = |tx: &Transaction| {
            for (id, table) in (0..RECORDS).flat_map(|id| ['a', 'i', 'r'].map(|it| (id, it))) {
                tx.set(key(folder, table, id), vec![0; if table == 'i' { 0 } else { 400 }]);
            }
        };
        write(database, rows).await.unwrap();
    }
}

type Records = Vec<Option<Key>>;

async fn records(tx: &Transaction, folder: usize, table: char) -> Result<Records, Error> {
    try_join_all((0..RECORDS).map(|id| tx.get(key(folder, table, id)))).await
}

/// Only the records change, so a proof for the entries alone would pass off old ones.
#[test]
fn prefetched_rows_are_the_snapshots_while_shards_move_and_machines_fail() {
    stage_at_length(scenario(), async |cluster, story| {
        let (reader, writer, rng) =
            (application(cluster), application(cluster), cluster.rng.fork());
        fill(&writer).await;
        let (pick, compared) = (|| (rng.below(FOLDERS), rng.pick(&['a', 'r'])), Cell::new(0));
        let change = async {
            loop {
                let ((folder, table), id, value) = (pick(), rng.below(RECORDS), rng.bytes(400));
                let change = |tx: &Transaction| match value[0] {
                    0..32 => tx.clear(key(folder, table, id)),
                    _ => tx.set(key(folder, table, id), &value),
                };
                write(&writer, change).await.unwrap();
                cluster.sleep(SECOND / 50).await;
            }
        };
        let compare = async || -> Result<(), Error> {
            let ((folder, table), tx, plain) = (pick(), reader.begin(), writer.begin());
            assert_eq!(tx.get_range(entries(folder, table)).await?.rows.len(), RECORDS);
            plain.set_read_version(tx.read_version().await?);
            assert_eq!(records(&tx, folder, table).await?, records(&plain, folder, table).await?);
            compared.update(|it| it + 1);
            Ok(())
        };
        let read = async {
            loop {
                _ = compare().await;
                cluster.sleep(SECOND / 50).await;
            }
        };
        let disturb = async {
            for pair in cluster.machines()[4..].chunks(2) {
                assert!(
                    story.operator.configure(Configure::Exclude(vec![pair[0].name.clone()])).await
                );
                cluster.sleep(5 * SECOND).await;
                cluster.cut_power(&pair[1]);
                cluster.sleep(5 * SECOND).await;
                cluster.restore_power(&pair[1]);
                cluster.sleep(10 * SECOND).await;
            }
        };
        race(disturb, race(change, read)).await;
        assert!(compared.get() > 1000, "only {compared:?} were compared");
        assert!(probes::count("storage: prefetched a row for a scan") > 4000);
    });
}

#[test]
fn a_prefetched_row_takes_no_time_and_conflicts_only_once_it_is_read() {
    stage(Scenario::calm(5), async |cluster, _| {
        let database = application(cluster);
        fill(&database).await;
        for (changed, outcome) in [(1, Ok(())), (0, Err(Error::Conflict(None).code()))] {
            let tx = database.begin();
            tx.get_range(entries(0, 'r')).await.unwrap();
            tx.set(key(0, 'r', 2), "own");
            let began = cluster.timeline().now();
            assert_eq!(tx.get(key(0, 'r', 0)).await.unwrap().unwrap().len(), 400);
            assert_eq!(tx.get(key(0, 'r', 2)).await.unwrap().unwrap(), "own");
            assert_eq!(cluster.timeline().now(), began);
            write(&database, |tx| tx.set(key(0, 'r', changed), "other")).await.unwrap();
            assert_eq!(tx.commit().await.map(drop).map_err(|it| it.code()), outcome);
        }
    });
}

/// The outcome of a get, after a scan that was to prefetch its row.
async fn get_after_scan(database: &Database, table: char) -> Result<(), Error> {
    database.run(|tx| tx.get_range(Scan::prefix("00/i"))).await.unwrap();
    let tx = database.begin();
    assert_eq!(tx.get_range(entries(0, table)).await.unwrap().rows.len(), RECORDS);
    tx.get(key(0, table, 0)).await.map(drop)
}

#[test]
fn a_tenant_prefetches_only_what_it_may_read() {
    stage(Scenario::calm(5), async |cluster, story| {
        fill(&story.operator.database).await;
        set_tenant(story, "own", &Tenant { read: vec!["00/a".into()], ..writer_of("00/i") }).await;
        let own = connect(cluster, "own");
        assert!(matches!(get_after_scan(&own, 'r').await, Err(Error::Denied(_))));
        assert_eq!(probes::count("storage: prefetched a row for a scan"), 0);
        assert_eq!(get_after_scan(&own, 'a').await, Ok(()));
        assert!(probes::count("storage: prefetched a row for a scan") > 0);
    });
}

#[test]
fn no_scan_prefetches_a_row_that_a_restore_has_locked() {
    stage(Scenario::calm(5), async |cluster, story| {
        let (database, range) = (application(cluster), KeyRange::prefix(b"00/r"));
        fill(&database).await;
        let present = database.run(|tx| tx.read_version()).await.unwrap();
        let lock = Configure::Lock { id: 1, range, present, is_import: true };
        assert!(story.operator.configure(lock).await);
        cluster.sleep(SECOND).await;
        assert_eq!(get_after_scan(&database, 'r').await, Err(Error::Locked));
    });
}

/// Each worker reads one key in a transaction, with pauses. `percent` is the share of reads that must have waited.
fn play_with_distant_roles(workers: usize, percent: RangeInclusive<u64>) {
    const READS: usize = 2000;
    let mut scenario = Scenario { settings: scenario().settings, ..Scenario::calm(14) };
    scenario.hardware.network = Latency::steady(Duration::from_millis(3));
    stage(scenario, async move |cluster, story| {
        assert!(story.operator.configure(Configure::Proxies(Some(5))).await);
        let (database, rng, total) = (application(cluster), cluster.rng.fork(), Cell::default());
        fill(&database).await;
        cluster.sleep(10 * SECOND).await;
        let waited = || probes::count("client: a read waited for company");
        let work = async |_| {
            for _ in 0..READS / workers {
                cluster.sleep(Duration::from_micros(rng.below(5000) as u64)).await;
                let tx = database.begin();
                let value = tx.get(key(rng.below(FOLDERS), 'a', 0));
                tx.read_version().await.unwrap();
                let began = cluster.timeline().now();
                assert!(value.await.unwrap().is_some());
                total.update(|it: Duration| it + cluster.timeline().now() - began);
            }
        };
        let before = waited();
        join_all((0..workers).map(work)).await;
        let (share, mean) = (100 * (waited() - before) / READS as u64, total.get() / READS as u32);
        assert!(percent.contains(&share), "{share}% of reads waited");
        assert!(mean < Duration::from_millis(2), "reads ended {mean:?} after their versions came");
    });
}

#[test]
fn a_busy_clients_first_reads_wait_for_company_while_their_version_is_on_its_way() {
    play_with_distant_roles(50, 50..=110);
}

/// The nodes' own clients read now and then too.
#[test]
fn a_light_clients_reads_do_not_wait() {
    play_with_distant_roles(1, 0..=5);
}
