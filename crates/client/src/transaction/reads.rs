//! A transaction's reads, and the conflict ranges that they leave.
//!
//! A read conflicts with exactly the keys on which its result depended: not with those past the
//! row that filled its page, and not with those that the transaction had set or cleared itself.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
};

use futures::{
    FutureExt, StreamExt, TryStreamExt,
    future::{Either, ready, try_join_all},
    stream::{self, BoxStream},
};
use ledgerline_protocol::{
    ConflictRange, ConflictRanges, METADATA_VERSION_KEY, messages::storage::Cut,
};
use smallvec::SmallVec;

use super::{
    Transaction,
    attempt::{Attempt, Selectors, UnresolvedReads},
    cursor::{Cursor, ReadView, pivot},
    overlay::{Effect, Overlay},
    state::CallContext,
    writes::{admit_range, check_key},
};
use crate::{
    Error, Key, KeyRange, KeySelector, Location, Options, Page, Pending, Result, Scan, Value,
    Version, cluster::ReadVersion, snapshot::Source,
};

/// A stream's pages grow from the first size to the last, so that a caller who stops early has
/// read, and conflicts with, little more than it used.
const STREAM_PAGE_BYTES: (usize, usize) = (16 << 10, 256 << 10);

impl Transaction {
    /// The value of `key`, or `None` if it has none.
    pub fn get(&self, key: impl AsRef<[u8]>) -> Pending<Option<Value>> {
        self.get_value(key.as_ref())
    }

    fn get_value(&self, key: &[u8]) -> Pending<Option<Value>> {
        let started = self.prepare(|context, attempt, options| {
            let effect = self.read_key(key, attempt, options)?;
            // A read version would start the transaction's five seconds.
            if let Some(own) = effect.as_ref().filter(|it| it.is_settled()).map(|it| it.over(None))
            {
                return Ok(async move { context.with_attempt(|_| own) }.boxed());
            }
            let version = attempt.read_version(context.cluster(), options, context.span);
            Ok(value_of(context, attempt, &version, key, effect))
        });
        started.unwrap_or_else(|error| Box::pin(ready(Err(error))))
    }

    /// Notes a read of `key`, and returns what the transaction has done to that key.
    pub(super) fn read_key(
        &self,
        key: &[u8],
        attempt: &mut Attempt,
        options: &Options,
    ) -> Result<Option<Effect>> {
        if key >= options.read_end() && key != METADATA_VERSION_KEY {
            return Err(Error::SystemKey);
        }
        if check_key(key).is_err() {
            // No such key can exist, and FoundationDB says just that.
            return Ok(Some(Effect::Cleared));
        }
        let overlay = self.overlay(ConflictRange::Key(key), attempt, options);
        if overlay.as_ref().is_some_and(|overlay| !overlay.is_readable(key)) {
            return Err(Error::Unreadable);
        }
        let effect = overlay.and_then(|overlay| overlay.effect_on(key).cloned());
        if !self.is_snapshot && !effect.as_ref().is_some_and(Effect::is_settled) {
            attempt.note_read(ConflictRange::Key(key));
        }
        Ok(effect)
    }

    /// The key that `selector` picks. Before the first key that is `""`, and after the last it is
    /// `"\xff"`, or `"\xff\xff"` with access to system keys.
    pub fn get_key(&self, selector: KeySelector) -> Pending<Key> {
        self.operate(|context, attempt, options| {
            let reach = reach([&selector], options)?;
            let mut read = self.range_read(context, reach, attempt, options);
            read.note_selectors(attempt, vec![selector.clone()]);
            Ok(async move {
                let selecting = read.view.select(&read.context, &selector);
                let key =
                    read.context.in_time("get_key", pin!(selecting)).await.map(|(key, seen)| {
                        read.seen.push(seen);
                        key
                    });
                read.end(key)
            })
        })
    }

    /// All the rows of a scan, up to its limit or byte target.
    pub fn get_range(&self, scan: impl Into<Scan>) -> Pending<Page> {
        let mut scan = scan.into();
        self.operate(|context, attempt, options| {
            let mut read =
                self.range_read(context, reach_of_scan(&scan, options)?, attempt, options);
            read.view.prefetch = scan.prefetch.take();
            if scan.begin.offset != 1 || scan.end.offset != 1 {
                read.note_selectors(attempt, vec![scan.begin.clone(), scan.end.clone()]);
            }
            Ok(async move { read.next_page(&scan, None).await })
        })
    }

    /// The rows of a scan, fetched page by page as the stream is polled.
    pub fn scan(&self, scan: impl Into<Scan>) -> BoxStream<'static, Result<(Key, Value)>> {
        let mut scan = scan.into();
        scan.bytes_target = scan.bytes_target.min(STREAM_PAGE_BYTES.0);
        let read = self.prepare(|context, attempt, options| {
            let mut read =
                self.range_read(context, reach_of_scan(&scan, options)?, attempt, options);
            read.view.prefetch = scan.prefetch.take();
            // The caller learns nothing until it polls, and then only of the pages that it got.
            read.finish(attempt);
            Ok(read)
        });
        let pages = stream::try_unfold(Some((read, scan, None)), |state| async move {
            let Some((read, mut scan, mut cursor)) = state else { return Ok(None) };
            let mut read = read?;
            let Page { rows, more } = read.next_page(&scan, Some(&mut cursor)).await?;
            scan.rows_max -= rows.len();
            scan.bytes_target = (scan.bytes_target * 2).min(STREAM_PAGE_BYTES.1);
            let rest = (more && scan.rows_max > 0).then_some((Ok(read), scan, cursor));
            Ok::<_, Error>(Some((stream::iter(rows).map(Ok), rest)))
        });
        pages.try_flatten().boxed()
    }

    /// The version of the snapshot that the transaction reads.
    pub fn read_version(&self) -> Pending<Version> {
        let state = &mut *self.state();
        let context = self.context(state);
        let span = context.as_ref().ok().and_then(|it| it.span);
        let version = state.attempt.read_version(self.shared.cluster(), &state.options, span);
        Box::pin(async move {
            let context = context?;
            version.leave_receipt();
            context.in_time("read_version", pin!(version.get())).await
        })
    }

    /// Reads at `version`, which must be from the last five seconds or a snapshot's, instead of at the newest.
    pub fn set_read_version(&self, version: Version) {
        let source = Source::at_version(version, self.layer_cache());
        self.change(|attempt, _| {
            if attempt.demand_version_of_snapshot(version) {
                return Ok(());
            } else if attempt.read_version.is_some() {
                return Err(Error::ReadVersionAlreadySet);
            }
            attempt.source = Some(source.into());
            attempt.read_version = Some(ReadVersion::Given(version));
            Ok(())
        });
    }

    /// Roughly how many bytes `range` holds now. Like the next two, it is no part of the snapshot.
    pub fn estimated_size(&self, range: KeyRange) -> Pending<u64> {
        self.survey(range, |context, range| async move {
            let parts = context.measure(&range, None).await?;
            Ok(parts.iter().map(|(_, part)| part.bytes).sum())
        })
    }

    /// Keys that cut `range` into pieces of about `chunk_bytes`, from its begin to its end.
    pub fn split_points(&self, range: KeyRange, chunk_bytes: u64) -> Pending<Vec<Key>> {
        let (begin, end) = (range.begin.clone(), range.end.clone());
        self.survey(range, move |context, range| async move {
            let cut = Some(Cut::EveryBytes(chunk_bytes.max(1)));
            let mut points = vec![begin];
            for (part, measurement) in context.measure(&range, cut).await? {
                points.extend(measurement.cuts);
                points.extend((part.end < range.end).then_some(part.end));
            }
            points.push(end);
            Ok(points)
        })
    }

    /// The shards that touch `range`, in order.
    pub fn locations(&self, range: KeyRange) -> Pending<Vec<Location>> {
        self.first_locations(range, usize::MAX)
    }

    /// Likewise, but no more than `limit`.
    pub fn first_locations(&self, range: KeyRange, limit: usize) -> Pending<Vec<Location>> {
        self.survey(range, move |context, range| async move {
            context.cluster().shard_map.shards(&range, limit).await
        })
    }

    fn survey<T: Send + 'static, F: Future<Output = Result<T>> + Send + 'static>(
        &self,
        range: KeyRange,
        survey: impl FnOnce(CallContext, KeyRange) -> F,
    ) -> Pending<T> {
        self.operate(|context, _, _| {
            let (begin, end) = admit_range(&range.begin, &range.end, &range.end)?;
            let [begin, end] = [begin, end].map(|bound| bound.min(&KeyRange::ALL.end).to_vec());
            let survey = survey(context.clone(), KeyRange::new(begin, end));
            Ok(async move { context.in_time("survey", pin!(survey)).await })
        })
    }

    fn overlay(
        &self,
        reach: ConflictRange<'_>,
        attempt: &mut Attempt,
        options: &Options,
    ) -> Option<Overlay> {
        let sees_writes = !self.is_snapshot || options.snapshot_read_your_writes;
        sees_writes.then(|| attempt.overlay(reach, options))?
    }

    fn range_read(
        &self,
        context: CallContext,
        reach: KeyRange,
        attempt: &mut Attempt,
        options: &Options,
    ) -> RangeRead {
        let overlay = ConflictRange::between(&reach.begin, &reach.end)
            .and_then(|reach| self.overlay(reach, attempt, options));
        let first = overlay.as_ref().and_then(|overlay| overlay.effect_on(&reach.begin));
        let may_be_own = first.is_some_and(Effect::is_settled);
        let version =
            (!may_be_own).then(|| attempt.read_version(context.cluster(), options, context.span));
        RangeRead {
            context,
            view: ReadView {
                version,
                overlay,
                revision: attempt.writes.revision(),
                end: Key::from_static(options.read_end()),
                prefetch: None,
            },
            conflicts: !self.is_snapshot,
            unfinished: (!self.is_snapshot).then(|| attempt.unfinished_reads.insert((reach, None))),
            is_open_ended: false,
            seen: SmallVec::new(),
        }
    }
}

/// The value of `key` with the transaction's `effect` on it. If that takes a read from storage, it
/// begins now.
fn value_of(
    context: CallContext,
    attempt: &Attempt,
    version: &ReadVersion,
    key: &[u8],
    effect: Option<Effect>,
) -> Pending<Option<Value>> {
    let apply = move |stored| match effect {
        Some(effect) => effect.over(stored),
        None => stored,
    };
    if let Some(stored) = attempt.cache.get(key) {
        return Box::pin(async move { context.with_attempt(|_| apply(stored)) });
    }
    let key = Key::copy_from_slice(key);
    let fetch = match context.source.clone() {
        Some(source) => Either::Left(source.get(context.shared.connection.cluster.clone(), key)),
        None => Either::Right(context.cluster().storage.get(version, key)),
    };
    Box::pin(async move {
        if let Either::Right(reply) = &fetch {
            reply.leave_receipt();
        }
        let fetched = context.in_time("get", fetch).await;
        let (_, stored) = context.end_read(fetched, |attempt, (key, stored)| {
            if context.caches_reads {
                attempt.cache.insert_key(key, stored.as_ref());
            }
        })?;
        Ok(apply(stored))
    })
}

/// For a commit. Each key is fetched once, however often it comes.
pub(super) async fn stored_values<'a>(
    context: &CallContext,
    version: &ReadVersion,
    keys: Vec<&'a Key>,
) -> Result<BTreeMap<&'a Key, Option<Value>>> {
    let keys = BTreeSet::from_iter(keys);
    let fetches = context.with_attempt(|attempt| {
        Vec::from_iter(
            keys.iter().map(|key| value_of(context.clone(), attempt, version, key, None)),
        )
    });
    Ok(keys.into_iter().zip(try_join_all(fetches?).await?).collect())
}

struct RangeRead {
    context: CallContext,
    view: ReadView,
    conflicts: bool,
    /// The read's entry among the attempt's unfinished reads.
    unfinished: Option<usize>,
    /// It has a selector, so that entry reaches an end of the key space.
    is_open_ended: bool,
    /// What it has depended on, and the attempt has not been told yet.
    seen: SmallVec<[KeyRange; 1]>,
}

impl RangeRead {
    fn note_selectors(&mut self, attempt: &mut Attempt, all: Vec<KeySelector>) {
        self.is_open_ended = true;
        if let Some(entry) = self.unfinished {
            let (overlay, end) = (self.view.overlay.clone(), self.view.end.clone());
            let selectors = Selectors { all, overlay, revision: self.view.revision, end };
            attempt.unfinished_reads[entry].1 = Some(selectors.into());
        }
    }

    /// A stream passes its cursor, which is `None` before the first page.
    async fn next_page(
        &mut self,
        scan: &Scan,
        stream: Option<&mut Option<Cursor>>,
    ) -> Result<Page> {
        let Self { context, view, seen, .. } = self;
        let page = context
            .in_time(
                "get_range",
                pin!(async {
                    if scan.rows_max == 0 {
                        return Ok(Page::default());
                    }
                    let (is_only_page, mut own) = (stream.is_none(), None);
                    let cursor = match stream.unwrap_or(&mut own) {
                        Some(cursor) => cursor,
                        cursor => {
                            let reverse = scan.reverse;
                            let (near, far) = if reverse {
                                (&scan.end, &scan.begin)
                            } else {
                                (&scan.begin, &scan.end)
                            };
                            let near = bound(view, context, near, seen).await?;
                            if is_only_page
                                && far.offset != 1
                                && let Some((page, range)) =
                                    Box::pin(view.read_counted_page(context, &near, scan)).await?
                            {
                                seen.push(range);
                                return Ok(page);
                            }
                            let far = bound(view, context, far, seen).await?;
                            let unread = if reverse {
                                KeyRange::new(far, near)
                            } else {
                                KeyRange::new(near, far)
                            };
                            cursor.insert(Cursor { unread, reverse })
                        }
                    };
                    let ahead = cursor.unread.clone();
                    let page =
                        view.read_page(context, cursor, scan.rows_max, scan.bytes_target).await?;
                    seen.push(cursor.read_part_of(ahead));
                    Ok(page)
                }),
            )
            .await;
        self.end(page)
    }

    fn end<T>(&mut self, result: Result<T>) -> Result<T> {
        let mut is_counted = !self.conflicts || self.unfinished.is_some();
        let output = self.context.clone().end_read(result, |attempt, _| {
            self.finish(attempt);
            is_counted = true;
        })?;
        // A stream's page that arrives after the commit began is not among its conflict ranges.
        if is_counted { Ok(output) } else { Err(Error::UsedAfterCommit) }
    }

    fn finish(&mut self, attempt: &mut Attempt) {
        if let Some(entry) = self.unfinished.take() {
            attempt.unfinished_reads.remove(entry);
        }
        for range in self.seen.drain(..).filter(|_| self.conflicts) {
            attempt.note_range_read(&range, self.view.overlay.as_ref());
        }
    }
}

/// Nothing depends on the keys that a dropped selector might have reached, and a tenant has no right to most of them.
impl Drop for RangeRead {
    fn drop(&mut self) {
        if let Some(entry) = self.unfinished.filter(|_| self.is_open_ended) {
            _ = self.context.with_attempt(|attempt| attempt.unfinished_reads.remove(entry));
        }
    }
}

/// A commit's reads, with what its unfinished selectors do depend on in place of all that they might. A tenant is
/// denied the latter.
pub(super) async fn exact_reads(
    context: &CallContext,
    version: &ReadVersion,
    UnresolvedReads(mut reads, selectors): UnresolvedReads,
) -> Result<ConflictRanges> {
    for Selectors { all, overlay, revision, end } in selectors {
        let view =
            ReadView { version: Some(version.clone()), overlay, revision, end, prefetch: None };
        let mut seen = SmallVec::new();
        let last = match &all[..] {
            [begin, end] => {
                let begin = bound(&view, context, begin, &mut seen).await?;
                KeyRange::new(begin, bound(&view, context, end, &mut seen).await?)
            }
            key => view.select(context, &key[0]).await?.1,
        };
        let ranges = seen.iter().chain([&last]);
        ranges
            .filter_map(|it| ConflictRange::between(&it.begin, &it.end))
            .for_each(|it| reads.push(it));
    }
    Ok(reads.finish().ordered_if_many())
}

/// The key at which a selector makes a range begin or end.
async fn bound(
    view: &ReadView,
    context: &CallContext,
    selector: &KeySelector,
    seen: &mut SmallVec<[KeyRange; 1]>,
) -> Result<Key> {
    // No key lies between the pivot and the first key from it on, so there is no need to look.
    if selector.offset == 1 {
        return Ok(pivot(selector, &view.end));
    }
    let (key, range) = Box::pin(view.select(context, selector)).await?;
    seen.push(range);
    Ok(key)
}

fn reach_of_scan(scan: &Scan, options: &Options) -> Result<KeyRange> {
    if scan.is_reversed_range {
        return Err(Error::ReversedRange);
    }
    let (begin, end) = (&scan.begin, &scan.end);
    if begin.offset != 1 || end.offset != 1 {
        return reach([begin, end], options);
    }
    let [begin, end] = pivots([begin, end], options)?;
    Ok(KeyRange::new(begin, end))
}

/// Everything on which the keys that `selectors` pick, and the keys between those, may depend.
fn reach<const N: usize>(selectors: [&KeySelector; N], options: &Options) -> Result<KeyRange> {
    let pivots = pivots(selectors, options)?;
    let looks_back = selectors.iter().any(|selector| selector.offset <= 0);
    let looks_ahead = selectors.iter().any(|selector| selector.offset > 0);
    let begin = pivots.iter().min().filter(|_| !looks_back).cloned().unwrap_or_default();
    let end = pivots.iter().max().filter(|_| !looks_ahead).cloned();
    Ok(KeyRange::new(begin, end.unwrap_or(Key::from_static(options.read_end()))))
}

fn pivots<const N: usize>(selectors: [&KeySelector; N], options: &Options) -> Result<[Key; N]> {
    let end = Key::from_static(options.read_end());
    if selectors.iter().any(|selector| selector.key > end) {
        return Err(Error::SystemKey);
    }
    Ok(selectors.map(|selector| pivot(selector, &end)))
}
