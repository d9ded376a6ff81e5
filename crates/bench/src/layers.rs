//! Each part of the layers on small and large inputs. A row whose figures rise has a cost that outgrows its job.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use clap::Args;
use futures::{TryStreamExt, future::try_join_all, stream};
use ledgerline_client::{Database, Transaction};
use ledgerline_layers::{
    Error,
    blobs::BlobStore,
    jobs::JobQueue,
    records::{IndexEntries, IndexId, IndexVersion, Record, RecordFeed, RecordStore, Schema},
};

use crate::testbed::Testbed;

const BATCH: usize = 100;
const WORKERS: usize = 16;
/// Jobs take several commits each, so there are only a tenth as many.
const JOB_STEP: usize = 10;
const JOBS_AT_ONCE: usize = 25;

/// How often a call that should not depend on the size is timed.
const REPEATS: usize = 100;
const GROUPS: u64 = 10;

const BY_NUMBER: IndexId = 0;
const BY_EXPIRY: IndexId = 1;
const BY_GROUP: IndexId = 2;

const UNIQUE: u16 = 0;
const PLAIN: u16 = 1;
const SUMMED: u16 = 2;
const NEXT: u16 = 3;

#[derive(Args)]
pub struct Arguments {
    /// The records in a store, ten times the jobs in a queue, and the kilobytes in a blob
    #[arg(long, value_delimiter = ',', default_value = "1000,10000,100000")]
    sizes: Vec<usize>,
    #[command(flatten)]
    testbed: Testbed,
}

/// Each release has another version of the first index.
struct Numbered<const RELEASE: u16>(u64);

impl<const RELEASE: u16> Record for Numbered<RELEASE> {
    const INDEX_VERSIONS: &[(IndexId, IndexVersion)] =
        &[(BY_NUMBER, RELEASE), (BY_EXPIRY, 1), (BY_GROUP, 1)];
    const UNIQUE_INDEXES: &[IndexId] = if RELEASE == UNIQUE { &[BY_NUMBER] } else { &[] };
    const AGGREGATE_INDEXES: &[IndexId] = if RELEASE == SUMMED { &[BY_GROUP] } else { &[] };
    const EXPIRY_INDEX: Option<IndexId> = Some(BY_EXPIRY);

    fn encode(&self) -> Vec<u8> {
        self.0.to_le_bytes().repeat(12)
    }

    fn decode(bytes: Bytes) -> Option<Self> {
        Some(Self(u64::from_le_bytes(*bytes.first_chunk()?)))
    }

    fn index(&self, entries: &mut IndexEntries<'_>) {
        entries.add(BY_NUMBER, self.0 + u64::from(RELEASE));
        entries.add(BY_EXPIRY, self.0);
        entries.add(BY_GROUP, self.0 % GROUPS);
    }
}

fn records<const RELEASE: u16>(name: &str) -> RecordStore<Numbered<RELEASE>> {
    RecordStore::new(("layers", name).into())
}

/// The microseconds for each item, of each part at one size.
struct Column {
    size: usize,
    times: Vec<(&'static str, f64)>,
}

impl Column {
    async fn time<T>(
        &mut self,
        name: &'static str,
        items: usize,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let began = Instant::now();
        let outcome = work.await?;
        self.times.push((name, began.elapsed().as_secs_f64() * 1e6 / items as f64));
        Ok(outcome)
    }
}

pub async fn run(Arguments { sizes, testbed }: Arguments) -> Result<()> {
    ensure!(sizes.iter().all(|&size| size >= BATCH), "a size is at least {BATCH}");
    let rig = testbed.start(|plan| plan).await?;
    rig.wait_for_full_strength().await;
    let (db, mut columns) = (&Database::open(rig.cluster_file())?, Vec::new());
    for size in sizes {
        let mut column = Column { size, times: Vec::new() };
        with_saves(db, &mut column).await?;
        with_queries(db, &mut column).await?;
        with_upkeep(db, &mut column).await?;
        with_jobs(db, &mut column).await?;
        with_a_blob(db, &mut column).await?;
        write(db, |tx| tx.clear_range("\x02layers", "\x02layert")).await?;
        columns.push(column);
    }
    let cells = |cell: &dyn Fn(&Column) -> String| String::from_iter(columns.iter().map(cell));
    println!("{:<40}{}", "µs, at a size of", cells(&|it| format!("{:>10}", it.size)));
    for (row, (name, _)) in columns[0].times.iter().enumerate() {
        println!("{name:<40}{}", cells(&|it| format!("{:>10.1}", it.times[row].1)));
    }
    Ok(())
}

async fn write(db: &Database, body: impl Fn(&Transaction)) -> Result<()> {
    let write = async |tx| {
        body(&tx);
        Ok(())
    };
    Ok(db.run(write).await?)
}

async fn save<const RELEASE: u16>(db: &Database, name: &str, size: usize) -> Result<()> {
    let (store, all) = (&records::<RELEASE>(name), Vec::from_iter((0..size as u64).map(Numbered)));
    for batch in all.chunks(BATCH) {
        let batch = || batch.iter().map(|it| (it.0, Some(it)));
        db.try_run(|tx| async move { store.save_all(&tx, batch()).await }).await?;
    }
    Ok(())
}

async fn with_saves(db: &Database, column: &mut Column) -> Result<()> {
    let size = column.size;
    column.time("save, 100 at once", size, save::<PLAIN>(db, "plain", size)).await?;
    column.time("the same, unique", size, save::<UNIQUE>(db, "unique", size)).await?;
    let before = db.run(|tx| tx.read_version()).await?;
    let space = ("layers", "summed").into();
    let mut feed = RecordFeed::new(db, Schema::<Numbered<SUMMED>>::of(), (&space, 0), before);
    let follow = async {
        let mut seen = 0;
        while seen < size {
            seen += feed.next().await?.records.len();
        }
        Ok(())
    };
    let both = futures::future::try_join(save::<SUMMED>(db, "summed", size), follow);
    column.time("the same, with totals and a feed", size, both).await?;

    let (store, in_one) = (&records::<UNIQUE>("one"), size.min(10_000) as u64);
    let save_and_load = db.try_run(|tx| async move {
        let each = (0..in_one).map(async |id| {
            store.save(&tx, id, &Numbered(id)).await?;
            ensure!(store.load(&tx, id).await?.record.is_some_and(|it| it.0 == id));
            Ok(())
        });
        try_join_all(each).await
    });
    column
        .time("save and load, up to 10,000 at once", in_one as usize, save_and_load)
        .await
        .map(drop)
}

async fn with_queries(db: &Database, column: &mut Column) -> Result<()> {
    let (store, size) = (&records::<SUMMED>("summed"), column.size);
    let pages = async {
        let (mut seen, mut after) = (0, None);
        while seen == 0 || after.is_some() {
            let (scan, from) = (&store.index(BY_NUMBER).limit(BATCH), after.as_ref());
            let page =
                db.try_run(|tx| async move { store.page::<u64>(&tx, scan.clone(), from).await });
            let page = page.await?;
            (seen, after) = (seen + page.items.len(), page.next);
        }
        Ok(seen)
    };
    ensure!(column.time("an entry, in pages of 100", size, pages).await? == size);
    let totals = async {
        for _ in 0..REPEATS {
            let total = db.try_run(|tx| async move { store.total(&tx, BY_GROUP, 0).await }).await?;
            ensure!(total.count == (size as u64).div_ceil(GROUPS));
        }
        Ok(())
    };
    column.time("a total", REPEATS, totals).await?;
    let follow = async {
        let (mut seen, mut last) = (0, None);
        while seen < size {
            let (slots, reached) = store.next_changes(db, last, BATCH).await?;
            (seen, last) = (seen + slots.len(), Some(reached));
        }
        Ok(())
    };
    column.time("follow a store, 100 at once", size, follow).await
}

async fn with_upkeep(db: &Database, column: &mut Column) -> Result<()> {
    let (store, size) = (&records::<NEXT>("plain"), column.size);
    let build = async || Ok(store.build_indexes(db, WORKERS).await?);
    column.time("build an index", size, build()).await?;
    save::<PLAIN>(db, "plain", 1).await?;
    column.time("build again after one older save", 1, build()).await?;
    let expire = async { Ok(store.expire(db, Duration::MAX).await?) };
    ensure!(column.time("expire", size, expire).await? == size as u64);
    let purge = async { Ok(store.purge_deleted(db, Duration::ZERO, Duration::ZERO).await?) };
    ensure!(column.time("purge", size, purge).await? == size as u64);
    Ok(())
}

async fn with_jobs(db: &Database, column: &mut Column) -> Result<()> {
    let jobs = &JobQueue::new(db, ("layers", "jobs").into());
    let count = (column.size / JOB_STEP).next_multiple_of(WORKERS);
    let push = async || {
        for batch in Vec::from_iter(0..count).chunks(BATCH) {
            let push =
                |tx: &_, number: &usize| jobs.push(tx, &number.to_le_bytes(), Duration::ZERO);
            write(db, |tx| batch.iter().for_each(|it| _ = push(tx, it))).await?;
        }
        Ok(())
    };
    column.time("push a job", count, push()).await?;
    let worker = async |_| {
        let mut done = Vec::new();
        for _ in 0..count / WORKERS {
            let lease = &jobs.take(Duration::from_hours(1)).await?;
            ensure!(db.try_run(|tx| async move { jobs.acknowledge(&tx, lease).await }).await?);
            done.push(usize::from_le_bytes(lease.job.payload[..].try_into()?));
        }
        Ok(done)
    };
    let work = try_join_all((0..WORKERS).map(worker));
    let mut done = column.time("take and acknowledge", count, work).await?.concat();
    done.sort_unstable();
    ensure!(done.into_iter().eq(0..count));

    push().await?;
    let worker = async |_| {
        let mut done = Vec::new();
        while let left @ 1.. = count / WORKERS - done.len() {
            let leases = &jobs.take_many(left.min(JOBS_AT_ONCE), Duration::from_hours(1)).await?;
            let held = db.try_run(|tx| async move {
                try_join_all(leases.iter().map(|it| jobs.acknowledge(&tx, it))).await
            });
            ensure!(!held.await?.contains(&false));
            for lease in leases {
                done.push(usize::from_le_bytes(lease.job.payload[..].try_into()?));
            }
        }
        Ok(done)
    };
    let work = try_join_all((0..WORKERS).map(worker));
    let mut done = column.time("the same, 25 at once", count, work).await?.concat();
    done.sort_unstable();
    ensure!(done.into_iter().eq(0..count));
    Ok(())
}

async fn with_a_blob(db: &Database, column: &mut Column) -> Result<()> {
    let (blobs, size) = (&BlobStore::new(db, ("layers", "blobs").into()), column.size);
    let mut contents = vec![0; 1000 * size];
    rand::fill(&mut contents[..]);
    let upload = async {
        let upload = &blobs.upload(stream::iter([Ok::<_, Error>(&contents)])).await?;
        Ok(db.try_run(|tx| async move { blobs.publish(&tx, "blob", upload).await }).await?)
    };
    column.time("upload a kB", size, upload).await?;
    let download = async {
        let blob = db.try_run(|tx| async move { blobs.open(&tx, "blob").await }).await?;
        Ok(blobs.download(blob.expect("it is published")).try_collect::<Vec<_>>().await?)
    };
    ensure!(column.time("download a kB", size, download).await?.concat() == contents);
    Ok(())
}
