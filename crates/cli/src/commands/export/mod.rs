//! `ledgerline export`: the keys of one moment, as files that other tools read.
//!
//! The keys are cut into parts, and the [`Contents`] are written before any row. Each part's file gets its name only
//! once it is whole and durable. So the same command goes on after any interruption, at the same snapshot.

pub mod contents;
mod formats;
pub mod parallel;

use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use futures::FutureExt;
use ledgerline_client::{Database, Options, Scan, Snapshot};
use ledgerline_protocol::{KeyRange, Trust, key_after};
use parking_lot::Mutex;

use self::{
    contents::{Contents, HalfWritten, LAYOUT, Part, Totals},
    formats::Format,
    parallel::{Job, PAGE_BYTES},
};
use super::{ClusterArgs, range::RangeArgs};
use crate::{
    escape::Escaped,
    terminal::{note, say},
};

/// The keys are cut into about this many parts, unless those would be very small.
const PARTS: u64 = 256;
const PART_BYTES_MIN: u64 = 8 << 20;
const RENEW_EVERY_MAX: Duration = Duration::from_mins(1);

#[derive(Args)]
#[command(after_help = "\
If an export is interrupted, the same command goes on with it. `ledgerline import --from PATH` loads one.")]
pub struct Export {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// A new folder, or one file if this ends in .jsonl or .parquet
    #[arg(long, value_name = "PATH")]
    to: PathBuf,
    /// [default: as PATH ends, or else jsonl]
    #[arg(long)]
    format: Option<Format>,
    /// Export this snapshot [default: a new one, which is deleted afterwards]
    #[arg(long, value_name = "NAME")]
    snapshot: Option<String>,
    /// How long the new snapshot is kept after the export has been interrupted
    #[arg(long, default_value = "24h", value_name = "TIME", value_parser = crate::units::duration)]
    #[arg(conflicts_with = "snapshot")]
    keep: Duration,
    #[command(flatten)]
    range: RangeArgs,
}

impl Export {
    pub async fn run(self) -> Result<()> {
        let (began, to, of_file) = (Instant::now(), self.to.display(), Format::of_file(&self.to));
        let (format, wanted) =
            (self.format.or(of_file).unwrap_or(Format::Jsonl), self.range.range()?);
        ensure!(of_file.is_none_or(|it| it == format), "{to} is the name of another format");
        let folder = &of_file.map_or(self.to.clone(), |_| self.to.with_added_extension("parts"));
        // An attempt that fails before it has begun leaves an empty folder, which is no claim to the file.
        let may_exist = folder.is_dir() && (of_file.is_none() || Contents::read(folder)?.is_some());
        ensure!(may_exist || !self.to.exists(), "{to} exists already");
        // The read cache would only keep rows in memory that are never read again.
        let options = Options { read_your_writes: false, ..Options::default() };
        let database = self.cluster.connect_to_data().await?.with_options(options);
        fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        let lock = File::open(folder)?;
        lock.try_lock().with_context(|| format!("another export may be writing {to}"))?;
        let (mut contents, snapshot) = match Contents::read(folder)? {
            Some(contents) => {
                self.resume(&database, contents, format, &wanted).await.with_context(|| {
                    format!(
                        "cannot go on with the export in {}: remove it to begin anew",
                        folder.display()
                    )
                })?
            }
            None => {
                ensure!(
                    fs::read_dir(folder)?.next().is_none(),
                    "{} is not empty",
                    folder.display()
                );
                self.begin(&database, folder, format, &wanted).await?
            }
        };

        let parts = contents.parts(folder)?;
        let _renewal = contents.owns_snapshot.then(|| {
            let (task, handle) = keep_renewed(snapshot.clone()).remote_handle();
            tokio::spawn(task);
            handle
        });
        let totals = write_parts(&parts, &snapshot, &mut contents, folder)?;
        contents.totals = Some(totals);
        if of_file.is_some() {
            write_whole(&self.to, |file| {
                format.join(file, parts.iter().map(|it| File::open(&it.path)))
            })?;
            contents.bounds.drain(1..parts.len());
        }
        contents.write(&self.to)?;
        if of_file.is_some() {
            fs::remove_dir_all(folder)?;
        }
        if contents.owns_snapshot {
            snapshot.delete().await?;
        }
        let (rows, bytes, version) =
            (totals.rows, ByteSize(totals.bytes), contents.snapshot.version);
        let seconds = began.elapsed().as_secs_f64();
        Ok(say!(
            "Exported {rows} rows{}, {bytes}, as of version {version} to {to}, in {seconds:.1} s.",
            unless_all(&contents.range()?)
        )?)
    }

    async fn begin(
        &self,
        database: &Database,
        folder: &Path,
        format: Format,
        wanted: &KeyRange,
    ) -> Result<(Contents, Snapshot)> {
        let is_client = self.cluster.load()?.1.is_some_and(|tls| tls.kind() == Trust::Client);
        if self.snapshot.is_none() {
            // The client is then at the site that it will use.
            database.run(|tx| tx.read_version()).await?;
            super::refuse_stalled_standby(database, &self.cluster.load()?.0).await?;
        }
        let snapshot = match &self.snapshot {
            Some(name) => database.snapshot(name).await?,
            None if is_client => database.take_snapshot(wanted.clone()).await?,
            None => {
                let name = format!("export-{:08x}", rand::random::<u32>());
                let snapshot = database.create_snapshot(&name, wanted.clone(), self.keep).await?;
                note(format_args!(
                    "Reading the new snapshot `{name}`, which is kept until the export has finished."
                ));
                snapshot
            }
        };
        let range = &range_of(&snapshot, wanted)?;
        let part_bytes =
            PART_BYTES_MIN.max(database.run(|tx| tx.estimated_size(range.clone())).await? / PARTS);
        let mut bounds = database.run(|tx| tx.split_points(range.clone(), part_bytes)).await?;
        bounds.sort();
        bounds.dedup();
        let listed = if self.snapshot.is_some() { database.snapshots().await? } else { Vec::new() };
        let listed = listed.iter().find(|it| it.snapshot.id == snapshot.record().id);
        let age = listed.map_or(Duration::ZERO, |it| it.age);
        let half_written = database.half_written(range, snapshot.version()).await?;
        let contents = Contents {
            layout: LAYOUT,
            format,
            snapshot: snapshot.record().id,
            unix_seconds: Some(database.runtime().unix_time().saturating_sub(age).as_secs()),
            name: snapshot.record().name.clone(),
            owns_snapshot: self.snapshot.is_none(),
            bounds: bounds.iter().map(|key| Escaped(key).unquoted()).collect(),
            half_written: half_written.into_iter().map(HalfWritten::new).collect(),
            totals: None,
            written: Vec::new(),
        };
        contents.write(folder).map(|()| (contents, snapshot))
    }

    async fn resume(
        &self,
        database: &Database,
        contents: Contents,
        format: Format,
        wanted: &KeyRange,
    ) -> Result<(Contents, Snapshot)> {
        ensure!(contents.totals.is_none(), "it has finished");
        let name = contents
            .name
            .as_ref()
            .context("its snapshot had no name, and ended with its command")?;
        let is_same = self.snapshot.as_ref().map_or(contents.owns_snapshot, |it| it == name);
        ensure!(is_same, "it is of the snapshot `{name}`");
        ensure!(contents.format == format, "its format is {}", contents.format.extension());
        let open_at = async |site: &Database| {
            let snapshot = site.snapshot(name).await?;
            let is_same = snapshot.record().id == contents.snapshot;
            ensure!(is_same, "`{name}` is now the name of another snapshot");
            Ok(snapshot)
        };
        let snapshot = match open_at(database).await {
            Ok(snapshot) => snapshot,
            // A snapshot stays at its site, which may have been the primary when the export began.
            Err(missing) => {
                let is_dropped = database.was_dropped(contents.snapshot.version).await?;
                ensure!(!is_dropped, "a failover has dropped its version");
                let local = self.cluster.connect()?.database.with_options(*database.options());
                open_at(&local).await.or(Err(missing))?
            }
        };
        let range = contents.range()?;
        // The export's own snapshot has only the keys that its first command wanted.
        let wanted =
            if contents.owns_snapshot { wanted.clone() } else { range_of(&snapshot, wanted)? };
        ensure!(wanted == range, "it is of the keys {range}");
        note(format_args!("Going on with the export as of version {}.", snapshot.version()));
        Ok((contents, snapshot))
    }
}

/// Words that name `range` in a result, unless it has all keys.
pub fn unless_all(range: &KeyRange) -> String {
    if *range == KeyRange::USER { String::new() } else { format!(" of the keys {range}") }
}

/// Without a prefix or bounds, an export has all that its snapshot has.
fn range_of(snapshot: &Snapshot, wanted: &KeyRange) -> Result<KeyRange> {
    let record = snapshot.record();
    let range =
        record.range.intersection(wanted).filter(|it| it == wanted || *wanted == KeyRange::USER);
    range.with_context(|| format!("{record} has only the keys {}", record.range))
}

async fn keep_renewed(snapshot: Snapshot) {
    loop {
        // If the snapshot ends for want of this, its reads say so.
        _ = snapshot.renew().await;
        tokio::time::sleep((snapshot.record().keep / 4).min(RENEW_EVERY_MAX)).await;
    }
}

/// Writes each part whose file does not have just what `contents` says was written to it.
fn write_parts(
    parts: &[Part],
    snapshot: &Snapshot,
    contents: &mut Contents,
    folder: &Path,
) -> Result<Totals> {
    let earlier = BTreeMap::from_iter(contents.written.iter().copied());
    let contents = Mutex::new(contents);
    let totals = parallel::for_each(parts, "Exported", |job, part| {
        if let Some(totals) = earlier.get(&part.index).filter(|it| part.totals().ok() == Some(**it))
        {
            return job.count(*totals);
        }
        let totals = write_part(job, part, snapshot)?;
        let mut contents = contents.lock();
        contents.written.push((part.index, totals));
        contents.write(folder)
    });
    contents.into_inner().written.clear();
    totals
}

fn write_part(job: &Job, part: &Part, snapshot: &Snapshot) -> Result<Totals> {
    let mut totals = Totals::default();
    let (tx, mut rest, mut page) = (snapshot.begin(), part.range.clone(), Vec::new().into_iter());
    let mut next = || {
        if page.len() == 0 && !rest.is_empty() {
            let found =
                job.tokio.block_on(tx.get_range(Scan::from(&rest).bytes_target(PAGE_BYTES)))?;
            let more = Totals::of(&found.rows);
            totals = totals.plus(more);
            job.count(more)?;
            let last = found.rows.last().filter(|_| found.more);
            rest.begin = last.map_or(rest.end.clone(), |(key, _)| key_after(key));
            page = found.rows.into_iter();
        }
        anyhow::Ok(page.next())
    };
    write_whole(&part.path, |file| {
        part.format.write(file, std::iter::from_fn(|| next().transpose()))
    })?;
    Ok(totals)
}

/// The file appears whole and durable, or not at all.
fn write_whole(path: &Path, write: impl FnOnce(&File) -> Result<()>) -> Result<()> {
    let (path, draft) = (std::path::absolute(path)?, path.with_added_extension("unfinished"));
    let file = File::create(&draft)?;
    write(&file).inspect_err(|_| _ = fs::remove_file(&draft))?;
    file.sync_all()?;
    fs::rename(draft, &path)?;
    Ok(File::open(path.parent().expect("a file is in a folder"))?.sync_all()?)
}
