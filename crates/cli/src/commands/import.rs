//! `ledgerline import`: loads an export, or copies a FoundationDB cluster through that cluster's own client library.
//!
//! No transaction lasts long enough to read all of a cluster, so nobody may write to it meanwhile. The copy is
//! then compared with the source row by row, which also notices most writers that did not stop.
//!
//! [`restore::Import`] keeps applications out of the keys meanwhile.

use std::{
    cell::RefCell,
    path::{Path, PathBuf},
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use ledgerline_backup::{
    compare::has_rows,
    restore::{self, ImportWriter},
};
use ledgerline_client::{Database, admin::SiteAdmin};
use ledgerline_layers::{Row, Scan, Store, Transaction};
use ledgerline_loadgen::{ForeignStore, ForeignTransaction, Library};
use ledgerline_protocol::{ClusterFile, ClusterId, KeyRange, Version, key_after};

use super::{
    ClusterArgs,
    export::{contents::Contents, parallel, unless_all},
    range::RangeArgs,
};
use crate::terminal::{Progress, say};

/// The keys are cut into about this many parts, unless those would be very small.
const PARTS: u64 = 2048;
const PART_BYTES_MIN: u64 = 4 << 20;
const PARTS_AT_ONCE: usize = 32;
/// What one transaction should read or write. Pages begin with a few rows, and adapt.
const PAGE_BYTES: usize = 200_000;
const PAGE_ROWS_FIRST: usize = 16;
const PAGE_ROWS_MAX: usize = 4096;

#[derive(Args)]
pub struct Import {
    #[command(flatten)]
    cluster: ClusterArgs,
    /// An export, or the source's cluster file. Stop a source's writers first, and if you can, lock it
    #[arg(long, value_name = "PATH")]
    from: PathBuf,
    /// The source's libfdb_c.so: FoundationDB's, of release 7.3 or later, or an old Ledgerline's
    #[arg(long, value_name = "FILE")]
    client_lib: Option<PathBuf>,
    #[command(flatten)]
    range: RangeArgs,
    /// Delete whatever this cluster has in those keys now
    #[arg(long)]
    overwrite: bool,
}

impl Import {
    pub async fn run(self) -> Result<()> {
        match &self.client_lib {
            Some(client_lib) => self.copy_cluster(client_lib).await,
            None => self.load_export().await,
        }
    }

    /// Reads all of the export before it changes anything.
    async fn load_export(&self) -> Result<()> {
        let (from, began) = (self.from.display(), Instant::now());
        let contents = Contents::read(&self.from)?.with_context(|| {
            format!("{from} is not a whole export. To copy a cluster, name its library with --client-lib")
        })?;
        let totals =
            contents.totals.with_context(|| format!("the export to {from} has not finished"))?;
        let (exported, parts) = (contents.range()?, contents.parts(&self.from)?);
        let range = exported.intersection(&self.range.range()?);
        let range = range.with_context(|| format!("the export has only the keys {exported}"))?;
        let mut half_written = Vec::new();
        for part in &contents.half_written {
            half_written.extend(part.range()?.intersection(&range).map(|it| (it, part.through)));
        }
        let target = self.cluster.connect_as_operator().await?;
        let version = contents.snapshot.version;
        let import = self.import(&range, version, Some(contents.time(&self.from)?));
        import.check(&target).await?;
        let damaged = "the export is damaged, and nothing was written";
        let found = parallel::for_each(&parts, "Checked", |job, part| job.read(part, |_| Ok(())));
        ensure!(found.context(damaged)? == totals, "{damaged}: its rows fail their checksum");

        let loaded = AtomicUsize::new(0);
        let load = async |writer: &ImportWriter| {
            let found = parallel::for_each(&parts, "Loaded", |job, part| {
                job.read(part, |rows| {
                    let [first, end] =
                        [&range.begin, &range.end].map(|it| rows.partition_point(|row| row.0 < it));
                    loaded.fetch_add(end - first, Relaxed);
                    job.tokio.block_on(write(writer, &rows[first..end]))
                })
            });
            ensure!(found? == totals, "the export has changed since it was checked");
            for (part, through) in &half_written {
                writer.note_half_written(part, *through).await?;
            }
            Ok(())
        };
        import.run(&target, load).await?;
        let (rows, seconds) = (loaded.into_inner(), began.elapsed().as_secs_f64());
        Ok(say!(
            "Imported {rows} rows{} as of version {version}, in {seconds:.1} s.",
            unless_all(&range)
        )?)
    }

    async fn copy_cluster(&self, client_lib: &Path) -> Result<()> {
        let (range, began) = (self.range.range()?, Instant::now());
        // Our own library would open the target as the source too, and --overwrite would clear it.
        // So read the file as that library does.
        let file = std::fs::read(&self.from).with_context(|| self.from.display().to_string())?;
        let own: Option<ClusterFile> = String::from_utf8_lossy(&file).parse().ok();
        let (target_file, _) = self.cluster.load()?;
        ensure!(own.as_ref().is_none_or(|it| it.id != target_file.id), "that is the same cluster");
        let target = self.cluster.connect_as_operator().await?;
        self.import(&range, Version(0), None).check(&target).await?;
        if let Some(source) = &own {
            check_is_apart(source, &target, target_file.id).await?;
        }
        let library = Library::load_copies(client_lib, 1)?.remove(0);
        let source = library.open(&self.from)?;
        let parts = parts(&source, &range).await.context("cannot read the source")?;
        let source_version = async || read(&source, async |tx| tx.read_version().await).await;
        let stamps = source_version().await?;
        let load = async |writer: &ImportWriter| {
            let copy = async |_: &KeyRange, rows: &[Row]| write(writer, rows).await;
            let (rows, bytes) = for_each_page(&source, &parts, "Copied", copy).await?;
            let compare =
                async |range: &KeyRange, rows: &[Row]| compare(&target, range, rows).await;
            for_each_page(&source, &parts, "Verified", compare).await?;
            let version = source_version().await?;
            target.advance_version_past(version).await?;
            anyhow::Ok((rows, bytes, version))
        };
        let (rows, bytes, version) = self.import(&range, stamps, None).run(&target, load).await?;
        Ok(say!(
            "Imported and verified {rows} rows, {}, in {:.1} s. Versions are now above {version}.",
            ByteSize(bytes),
            began.elapsed().as_secs_f64()
        )?)
    }

    fn import(
        &self,
        range: &KeyRange,
        version: Version,
        time: Option<Duration>,
    ) -> restore::Import {
        let (from, range) = (self.from.display().to_string(), range.clone());
        restore::Import { from, range, version, time, may_overwrite: self.overwrite }
    }
}

/// Fails if clearing the `target` could change what is read from the `source`: its standby follows it, and so do
/// the clients of a site that it has replaced.
async fn check_is_apart(source: &ClusterFile, target: &Database, id: ClusterId) -> Result<()> {
    let site = target.view().get().and_then(|it| it.cluster_state.configuration.site.clone());
    let Some(site) = site else { return Ok(()) };
    // A cluster that refuses this command's certificate is no site of the target's.
    let theirs = SiteAdmin::new(target.runtime(), source.into()).site().await.ok().flatten();
    let is_linked = site.peer.iter().any(|peer| peer.id == source.id)
        || theirs.iter().flat_map(|it| &it.peer).any(|peer| peer.id == id);
    let stays = std::env::var("LEDGERLINE_SITE").is_ok_and(|it| it == "local");
    ensure!(
        !is_linked || (stays && theirs.is_some_and(|it| !it.is_standby())),
        "that is this cluster's other site, and nothing was written. If it is no standby now, set \
         LEDGERLINE_SITE=local to read its own rows. Otherwise export them, and import the file"
    );
    Ok(())
}

async fn read<T>(
    source: &ForeignStore,
    mut body: impl AsyncFnMut(&ForeignTransaction) -> ledgerline_layers::Result<T>,
) -> Result<T> {
    let attempt = async |tx: &ForeignTransaction| {
        tx.prepare_for_export()?;
        body(tx).await
    };
    Ok(source.retry(attempt).await?)
}

/// Cuts `range` into parts, ordered so that those under way at any time are scattered over all
/// keys.
async fn parts(source: &ForeignStore, range: &KeyRange) -> Result<Vec<KeyRange>> {
    let bytes = read(source, async |tx| tx.estimated_size(range).await).await?;
    let part_bytes = PART_BYTES_MIN.max(bytes / PARTS);
    let mut bounds = read(source, async |tx| tx.split_points(range, part_bytes).await).await?;
    bounds.retain(|key| range.contains(key));
    bounds.extend([range.begin.clone(), range.end.clone()]);
    bounds.sort();
    bounds.dedup();
    let mut parts = Vec::from_iter(bounds.windows(2).enumerate());
    parts.sort_by_key(|(index, _)| index.reverse_bits());
    Ok(parts.iter().map(|(_, pair)| KeyRange::new(pair[0].clone(), pair[1].clone())).collect())
}

/// Hands `visit` ranges that cover `parts`, each with all the source's rows in it. Returns the
/// count of rows and of their bytes.
async fn for_each_page(
    source: &ForeignStore,
    parts: &[KeyRange],
    verb: &str,
    visit: impl AsyncFn(&KeyRange, &[Row]) -> Result<()>,
) -> Result<(usize, u64)> {
    let totals = RefCell::new((Progress::default(), 0, 0));
    let walk = async |part: &KeyRange| {
        let (mut rest, mut limit) = (part.clone(), PAGE_ROWS_FIRST);
        while !rest.is_empty() {
            let mut attempts = 0;
            let page = read(source, async |tx| {
                // Rows may have become far larger than the last, and too many to read in time.
                limit = (limit >> attempts.min(1)).max(1);
                attempts += 1;
                tx.scan(Scan::of(rest.clone()).limit(limit).snapshot()).await
            });
            let rows = page.await.context("cannot read the source")?;
            let end = rows.get(limit - 1).map_or(rest.end.clone(), |(last, _)| key_after(last));
            visit(&KeyRange::new(rest.begin, end.clone()), &rows).await?;
            let bytes: usize = rows.iter().map(size).sum();
            rest.begin = end;
            limit = (limit * PAGE_BYTES / bytes.max(1)).clamp(1, PAGE_ROWS_MAX.min(4 * limit));

            let (line, all_rows, all_bytes) = &mut *totals.borrow_mut();
            (*all_rows, *all_bytes) = (*all_rows + rows.len(), *all_bytes + bytes as u64);
            line.show(format!("{verb} {all_rows} rows, {}", ByteSize(*all_bytes)));
        }
        anyhow::Ok(())
    };
    stream::iter(parts).map(walk).buffer_unordered(PARTS_AT_ONCE).try_collect::<()>().await?;
    let (_, rows, bytes) = totals.into_inner();
    Ok((rows, bytes))
}

fn size((key, value): &Row) -> usize {
    key.len() + value.len()
}

async fn write(writer: &ImportWriter, mut rows: &[Row]) -> Result<()> {
    while !rows.is_empty() {
        let sums = rows.iter().scan(0, |sum, row| Some(std::mem::replace(sum, *sum + size(row))));
        let (some, rest) = rows.split_at(sums.take_while(|sum| *sum < 2 * PAGE_BYTES).count());
        writer.write(some).await?;
        rows = rest;
    }
    Ok(())
}

async fn compare(target: &Database, range: &KeyRange, expected: &[Row]) -> Result<()> {
    ensure!(
        has_rows(target, range.clone(), expected).await?,
        "the copy differs from the source in {range}: stop all writers of the source, and import \
         again with --overwrite"
    );
    Ok(())
}
