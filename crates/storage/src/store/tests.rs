//! Short stories about one counter, each of which goes wrong if one rule is left out.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use futures::executor::block_on;
use ledgerline_engine::{Direction, Engine, Immediate, KEY_END, Limit, ModelDisk};
use ledgerline_host::cursor::Chunks;
use ledgerline_protocol::messages::log::Entry;
use ledgerline_protocol::messages::storage::{Chunk, Rows};
use ledgerline_protocol::{
    BatchNumber, Key, Mutation, MutationKind, Mutations, Value, atomic, key_after,
    limits::VALUE_BYTES_MAX,
};
use proptest::collection::vec;
use proptest::prelude::*;

use super::*;
use crate::window::LATEST;
use crate::work::Work;

const COUNTER: &[u8] = b"counter";
const RANGE: KeyRange = KeyRange::of_static(b"c", b"d");
const WINDOW_VERSIONS: u64 = 10;

struct Story {
    store: Store,
    engine: Rc<dyn Engine>,
    manifest: Manifest,
}

impl Story {
    fn new() -> Self {
        let engine = ModelDisk::new().engine(Rc::new(Immediate));
        block_on(engine.open()).unwrap();
        Self { store: Self::store(Manifest::default()), engine, manifest: Manifest::default() }
    }

    fn store(manifest: Manifest) -> Store {
        Store::new(manifest, SizeSample::new(), WINDOW_VERSIONS, 1 << 20)
    }

    /// Batch n has version n and adds one, so the counter should always equal the version.
    fn follow_to(&mut self, last: u64) {
        for n in self.store.applied.number.0 + 1..=last {
            let mutations = [Mutation::new(MutationKind::Add, COUNTER, &[1])].into_iter().collect();
            let entries = [Entry {
                chunked_commit: None,
                batch_id: BatchId { number: BatchNumber(n), version: Version(n) },
                mutations,
            }];
            let mut bases = Bases::default();
            assert!(self.store.gather(&entries, &*self.engine, &mut bases).unwrap().is_empty());
            self.store.apply(&entries, &bases);
        }
    }

    /// All of the range at once, from a source that is at `version`.
    fn add_counter(&mut self, version: u64) -> bool {
        self.add_chunk(RANGE, version, vec![(COUNTER.into(), vec![version as u8].into())])
    }

    fn add_chunk(&mut self, range: KeyRange, version: u64, rows: Vec<(Key, Value)>) -> bool {
        let (version, rows) = (Version(version), Rows { rows, more: false });
        self.store.add_chunk(&RANGE, Chunk { version, range, rows })
    }

    fn holding(rows: Vec<(Key, Value)>) -> Self {
        let mut story = Self::new();
        story.store.begin_copy(&RANGE);
        assert!(story.add_chunk(RANGE, 0, rows));
        story
    }

    fn write(&mut self) {
        while self.write_one() {}
    }

    fn write_one(&mut self) -> bool {
        let Some(unwritten) = self.store.begin_write() else { return false };
        self.manifest.advance(&unwritten.source);
        block_on(self.engine.write(unwritten.batch(), Vec::new())).unwrap();
        self.store.finish_write(&unwritten);
        true
    }

    fn restart(&mut self) {
        self.store = Self::store(self.manifest.clone());
    }

    fn read(&self, version: u64) -> Result<u64, ReadError> {
        self.store.check_key(COUNTER, Version(version))?;
        let stored = block_on(self.engine.get(vec![COUNTER.into()])).unwrap().remove(0);
        let value = self.store.window.get(COUNTER, Version(version)).unwrap_or(stored.as_deref());
        Ok(value.map_or(0, |value| value[0].into()))
    }
}

#[test]
fn mutations_that_pass_while_a_chunk_is_in_flight_are_folded_into_it() {
    let mut story = Story::new();
    story.follow_to(3);
    story.store.begin_copy(&RANGE);
    story.follow_to(8);
    assert!(story.add_counter(5));
    story.follow_to(9);
    assert_eq!(story.read(9), Err(ReadError::NotHere), "the engine does not have the chunk yet");
    story.write();
    assert_eq!(
        [7, 8, 9, 10].map(|version| story.read(version)),
        [Err(ReadError::NotHere), Ok(8), Ok(9), Err(ReadError::Behind(Version(9)))]
    );
}

#[test]
fn a_chunk_skips_the_mutations_that_it_already_has_even_after_a_restart() {
    let mut story = Story::new();
    story.store.begin_copy(&RANGE);
    assert!(story.add_counter(6));
    story.write();
    story.follow_to(8);
    assert_eq!(story.read(8), Ok(8));
    story.restart();
    story.follow_to(8);
    assert_eq!(story.read(8), Ok(8));
}

#[test]
fn versions_that_the_engine_has_passed_are_refused() {
    let mut story = Story::holding(Vec::new());
    story.follow_to(25);
    story.write();
    assert_eq!([14, 15].map(|version| story.read(version)), [Err(ReadError::TooOld), Ok(15)]);
    story.restart();
    assert_eq!([9, 10].map(|version| story.read(version)), [Err(ReadError::TooOld), Ok(10)]);
}

#[test]
fn a_dropped_range_is_copied_again_only_once_it_has_left_the_engine() {
    let mut story = Story::holding(Vec::new());
    let wanted = [RANGE].into_iter().collect();
    story.follow_to(4);
    story.store.drop_range(&RANGE);
    for version in 5..20 {
        story.follow_to(version);
        story.write();
        assert_eq!(story.store.copyable(&RANGE).get(COUNTER), None);
    }
    story.follow_to(20);
    story.write();
    assert_eq!(story.store.copyable(&RANGE), wanted);
    assert!(story.manifest.held.is_empty());
    assert_eq!(block_on(story.engine.get(vec![COUNTER.into()])), Ok(vec![None]));
}

#[test]
fn a_dropped_range_answers_older_reads_until_it_leaves_the_engine() {
    let mut story = Story::holding(Vec::new());
    story.write();
    story.follow_to(4);
    story.store.drop_range(&RANGE);
    story.follow_to(12);
    assert_eq!([3, 5].map(|version| story.read(version)), [Ok(3), Err(ReadError::NotHere)]);
    story.follow_to(20);
    story.write();
    assert_eq!(story.read(3), Err(ReadError::NotHere));
}

#[test]
fn a_dropped_range_that_the_window_does_not_touch_is_copied_again_at_once() {
    // Too small to be in the sample of sizes, which the drop would write to.
    let stale = || Key::from_static(b"c9");
    let mut story = Story::holding(vec![(stale(), Value::new())]);
    story.write();
    story.store.drop_range(&RANGE);
    story.follow_to(21);
    assert_eq!(story.store.copyable(&RANGE), [RANGE].into_iter().collect());
    story.store.begin_copy(&RANGE);
    assert!(story.add_counter(21));
    // A crash after any of the writes leaves the right count, and no stale row.
    while story.write_one() {
        let (engine, manifest) = (story.engine.clone(), story.manifest.clone());
        let mut after = Story { store: Story::store(manifest.clone()), engine, manifest };
        after.follow_to(22);
        assert_eq!(after.read(22), Ok(22));
        assert_eq!(block_on(after.engine.get(vec![stale().into()])), Ok(vec![None]));
    }
}

#[test]
fn a_window_that_keeps_a_range_from_being_copied_is_written_early() {
    let mut story = Story::holding(Vec::new());
    let wanted = [RANGE].into_iter().collect();
    story.write();
    story.follow_to(4);
    story.store.drop_range(&RANGE);
    assert_eq!(
        story.store.copyable(&RANGE),
        [KeyRange::new("counter\0", "d")].into_iter().collect()
    );
    story.store.drain_for(&wanted);
    story.write();
    assert_eq!(story.store.copyable(&RANGE), wanted);
}

/// The segment ends at version 10, and version 6 clears the counter, or all around it but not it.
#[test]
fn after_an_early_clear_and_a_restart_no_read_gets_another_versions_value() {
    for (begin, expected) in [("c", Err(ReadError::NotHere)), ("cp", Ok(3))] {
        let mut story = Story::holding(vec![("cz".into(), vec![0; 1000].into())]);
        story.write();
        let follow = |story: &mut Story| {
            let clear = Mutation::new(MutationKind::ClearRange, begin.as_bytes(), b"d");
            story.follow_to(5);
            apply_in_slices(story, [clear].into_iter().collect());
            story.follow_to(20);
        };
        follow(&mut story);
        let (unwritten, at_20) = (story.store.begin_write().unwrap(), story.read(20));
        let (whole, mut last) = (unwritten.batch(), story.manifest.clone());
        last.advance(&unwritten.source);
        let ranges = block_on(early_clears::choose(&*whole, &RangeSet::default())).ranges;
        let (batch, manifest) =
            early_clears::write(whole, &ranges, (story.manifest.clone(), &last));
        block_on(story.engine.write(batch, Vec::new())).unwrap();
        assert_eq!(block_on(story.engine.get(vec![b"cz".into()])), Ok(vec![None]));
        assert_eq!(story.read(20), at_20);

        story.manifest = manifest;
        story.restart();
        story.follow_to(3);
        assert_eq!(story.read(3), expected);
        follow(&mut story);
        assert_eq!(story.read(20), at_20);
    }
}

#[test]
fn a_source_that_is_behind_is_waited_for_only_once() {
    let mut story = Story::new();
    story.follow_to(3);
    story.store.begin_copy(&RANGE);
    story.follow_to(9);
    assert!(story.add_chunk(KeyRange::new("c", "c0"), 4, Vec::new()));
    let rest = story.store.next_fetch(&RANGE, 1).unwrap();
    assert_eq!(rest.version, Version(4));
    assert!(story.add_chunk(rest.range, 6, vec![(COUNTER.into(), vec![6].into())]));
    story.write();
    assert_eq!(story.read(9), Ok(9));
}

#[test]
fn a_copy_that_was_cancelled_takes_no_chunk() {
    let mut story = Story::new();
    story.store.begin_copy(&RANGE);
    story.store.cancel_copies(|_| true);
    assert!(!story.add_counter(0));
}

#[test]
fn small_appends_to_a_large_value_do_not_overrun_the_budget() {
    let mut story = Story::holding(vec![(COUNTER.into(), vec![0; 90_000].into())]);
    let append = |n| Entry {
        chunked_commit: None,
        batch_id: BatchId { number: BatchNumber(n), version: Version(n) },
        mutations: [Mutation::new(MutationKind::AppendIfFits, COUNTER, &[1])].into_iter().collect(),
    };
    let entries: Vec<_> = (1..=1000).map(append).collect();
    while let rest @ [_, ..] = &entries[story.store.applied.number.0 as usize..] {
        let mut bases = Bases::default();
        assert!(story.store.gather(rest, &*story.engine, &mut bases).unwrap().is_empty());
        story.store.apply(rest, &bases);
        assert!(story.store.window.bytes() < 2 * story.store.budget_bytes);
        story.write();
    }
    let stored = block_on(story.engine.get(vec![COUNTER.into()])).unwrap().remove(0);
    let value = story.store.window.get(COUNTER, Version(1000)).unwrap_or(stored.as_deref());
    assert_eq!(value.map(<[u8]>::len), Some(91_000));
}

#[test]
fn a_heavy_batch_is_applied_once_in_slices_even_across_restarts() {
    let keys: Vec<_> = (0..200).map(|key| [b'c', key]).collect();
    let rows = keys.iter().map(|key| (key.to_vec().into(), vec![0; 20_000].into()));
    let mut story = Story::holding(rows.collect());
    story.write();
    let clear = Mutation::new(MutationKind::ClearRange, &keys[50], &keys[150]);
    let appends = keys.iter().rev().map(|key| Mutation::new(MutationKind::AppendIfFits, key, b"!"));
    let mutations = appends.clone().chain([clear]).chain(appends).collect();
    let entries = [Entry {
        chunked_commit: None,
        batch_id: BatchId { number: BatchNumber(1), version: Version(1) },
        mutations,
    }];

    let mut bases = Bases::default();
    while story.store.applied != entries[0].batch_id {
        assert!(story.store.gather(&entries, &*story.engine, &mut bases).unwrap().is_empty());
        if story.store.is_too_heavy(&bases) {
            let mut keys = SliceKeys::default();
            let mutations = story.store.unapplied(&entries);
            mutations.for_each(|it| story.store.consider_for_slice(it, &bases, &mut keys));
            bases = keys.into_bases();
            continue;
        }
        story.store.apply(&entries, &std::mem::take(&mut bases));
        assert!(!story.store.is_full());
        assert_eq!(story.store.check_key(&keys[0], Version(0)), Err(ReadError::NotHere));
        let before = story.manifest.clone();
        story.write();
        if story.manifest != before {
            story.restart();
        }
    }
    for (index, key) in keys.iter().enumerate() {
        let stored = block_on(story.engine.get(vec![key.to_vec()])).unwrap().remove(0);
        let value = story.store.window.get(key, Version(1)).unwrap_or(stored.as_deref());
        assert_eq!(value.unwrap().len(), if (50..150).contains(&index) { 1 } else { 20_002 });
    }
}

/// Applies the next batch as the applier would, and returns the most that the window held.
fn apply_in_slices(story: &mut Story, mutations: Mutations) -> usize {
    let n = story.store.applied.number.0 + 1;
    let batch_id = BatchId { number: BatchNumber(n), version: Version(n) };
    let entries = [Entry { chunked_commit: None, batch_id, mutations }];
    let (mut bases, mut bytes_max) = (Bases::default(), 0);
    while story.store.applied != batch_id {
        while story.store.is_full() {
            assert!(story.write_one());
        }
        assert!(story.store.gather(&entries, &*story.engine, &mut bases).unwrap().is_empty());
        if story.store.is_too_heavy(&bases) {
            let mut keys = SliceKeys::default();
            let mutations = story.store.unapplied(&entries);
            mutations.for_each(|it| story.store.consider_for_slice(it, &bases, &mut keys));
            bases = keys.into_bases();
            continue;
        }
        story.store.apply(&entries, &std::mem::take(&mut bases));
        bytes_max = bytes_max.max(story.store.window.bytes());
    }
    bytes_max
}

/// The slice spans the counter, which moves away and back before the slice is written. The newer
/// copy overtakes it, and the manifest must go on giving that copy's version.
#[test]
fn a_range_that_returns_before_its_slice_is_written_counts_each_addition_once() {
    let heavy = [b"a", b"e", b"f", b"g", b"h"];
    let rows = heavy.map(|key| (Key::from_static(key), Value::from(vec![0; 40_000])));
    let (mut story, whole) = (Story::new(), KeyRange::new("a", "z"));
    let rows = Rows { rows: rows.into(), more: false };
    story.store.begin_copy(&whole);
    story.store.add_chunk(&whole, Chunk { version: Version(0), range: whole.clone(), rows });
    story.write();
    let appends = heavy.map(|key| Mutation::new(MutationKind::AppendIfFits, key, b"!"));
    apply_in_slices(&mut story, appends.into_iter().collect());

    // Batch 1 did not add, so the counter is one less than the version.
    story.store.drop_range(&RANGE);
    story.follow_to(6);
    if story.store.copyable(&RANGE).get(COUNTER).is_none() {
        story.store.drain_for(&[RANGE].into_iter().collect());
        story.write();
    }
    story.store.begin_copy(&RANGE);
    assert!(story.add_chunk(RANGE, 6, vec![(COUNTER.into(), vec![5].into())]));
    story.follow_to(12);
    story.write();
    assert_eq!(story.read(12), Ok(11));

    story.restart();
    if story.store.applied.number == BatchNumber(0) {
        apply_in_slices(&mut story, appends.into_iter().collect());
    }
    story.follow_to(12);
    assert_eq!(story.read(12), Ok(11));
}

/// The values are in the window, so none of them counts as a base.
#[test]
fn one_batch_of_appends_to_values_in_the_window_does_not_overrun_the_budget() {
    let (mut story, keys) =
        (Story::holding(Vec::new()), Vec::from_iter((0..15).map(|n| [b'c', n])));
    story.write();
    for key in &keys {
        let set = Mutation::new(MutationKind::Set, key, &[0; 66_000]);
        apply_in_slices(&mut story, [set].into_iter().collect());
    }
    let appends = keys.iter().map(|key| Mutation::new(MutationKind::AppendIfFits, key, b"!"));
    let bytes = apply_in_slices(&mut story, appends.clone().chain(appends).collect());
    assert!(bytes < 2 * story.store.budget_bytes, "{bytes} of {}", story.store.budget_bytes);
}

/// If each copied its value, this would move 100 GB.
#[test]
fn a_batch_of_very_many_appends_fills_values_to_the_limit() {
    let mut story = Story::holding(Vec::new());
    let (keys, bytes): ([&[u8]; 2], Vec<u8>) = ([b"c1", b"c2"], (0..=255).collect());
    let operands = bytes.chunks(1).cycle().take(300_000);
    let appends = operands
        .flat_map(|byte| keys.map(|key| Mutation::new(MutationKind::AppendIfFits, key, byte)));
    let mutations: Mutations = appends.collect();
    let first = mutations.iter().take(6).collect();
    let entry = |n, mutations| Entry {
        chunked_commit: None,
        batch_id: BatchId { number: BatchNumber(n), version: Version(n) },
        mutations,
    };
    let (entries, mut bases) = ([entry(1, first), entry(2, mutations)], Bases::default());
    assert!(story.store.gather(&entries, &*story.engine, &mut bases).unwrap().is_empty());
    assert_eq!(story.store.apply(&entries, &bases), 2);

    let full: Vec<u8> = (0..3).chain((0..=255).cycle()).take(VALUE_BYTES_MAX).collect();
    for key in keys {
        assert_eq!(story.store.window.get(key, Version(1)), Some(Some(&full[..3])));
        assert!(story.store.window.get(key, Version(2)) == Some(Some(&full[..])));
    }
}

fn any_mutation() -> impl Strategy<Value = (MutationKind, Vec<u8>, Vec<u8>)> {
    use MutationKind::*;
    let kind = prop::sample::select(vec![Set, Set, Add, Add, AppendIfFits, Clear, ClearRange]);
    let key = || vec(0..6u8, 1..3);
    (kind, key(), key()).prop_map(|(kind, a, b)| match kind {
        ClearRange => (kind, a.clone().min(b.clone()), key_after(&a.max(b)).to_vec()),
        _ => (kind, a, b),
    })
}

fn apply_to_model(
    model: &mut BTreeMap<Vec<u8>, Vec<u8>>,
    batch: &[(MutationKind, Vec<u8>, Vec<u8>)],
) {
    for (kind, key, operand) in batch {
        if *kind == MutationKind::ClearRange {
            model.retain(|other, _| !(key..operand).contains(&other));
        } else {
            let old = model.remove(key);
            model.extend(
                atomic::apply(*kind, old.as_deref(), operand).map(|new| (key.clone(), new)),
            );
        }
    }
}

proptest! {
    /// The store holds every other range, and the engine takes segments between any two steps.
    #[test]
    fn entries_applied_in_steps_are_seen_whole_or_not_at_all(
        batches in vec(vec(any_mutation(), 0..30), 1..40),
        step_work in 1..30usize,
        writes_every in 1..20usize,
    ) {
        let mut story = Story::new();
        let held = [0, 2, 4].map(|first| KeyRange::new(vec![first], vec![first + 1]));
        story.store = Story::store(Manifest { held: held.iter().cloned().collect(), ..Manifest::default() });
        let (mut model, mut steps) = (BTreeMap::<Vec<u8>, Vec<u8>>::new(), 0usize);
        let check = |story: &Story, model: &BTreeMap<Vec<u8>, Vec<u8>>| {
            let keys = (0..6).flat_map(|a| (0..6).map(move |b| vec![a, b]).chain([vec![a]]));
            for key in keys.filter(|key| held.iter().any(|range| range.contains(key))) {
                let stored = block_on(story.engine.get(vec![key.clone()])).unwrap().remove(0);
                let value = story.store.window.get(&key, story.store.applied.version);
                assert_eq!(value.unwrap_or(stored.as_deref()), model.get(&key).map(|it| &it[..]));
            }
        };
        for (n, batch) in (1..).zip(&batches) {
            let mutations = batch.iter().map(|(kind, key, operand)| Mutation::new(*kind, key, operand));
            let batch_id = BatchId { number: BatchNumber(n), version: Version(4 * n) };
            let entries = [Entry { batch_id, mutations: mutations.collect(), chunked_commit: None }];
            let mut bases = Bases::default();
            story.store.gather(&entries, &*story.engine, &mut bases).unwrap();
            while story.store.apply_step(&entries, &bases, &mut Work::up_to(step_work)) == 0 {
                steps += 1;
                if steps.is_multiple_of(writes_every) {
                    story.write();
                    check(&story, &model);
                }
                if story.store.must_gather_again(&entries[0], &bases) {
                    story.store.gather(&entries, &*story.engine, &mut bases).unwrap();
                }
            }
            apply_to_model(&mut model, batch);
            check(&story, &model);
        }
    }
}

impl Story {
    /// What the window and the engine have.
    fn stored(&self, key: &[u8], version: Version) -> Option<Vec<u8>> {
        match self.store.window.get(key, version) {
            Some(value) => value.map(<[u8]>::to_vec),
            None => block_on(self.engine.get(vec![key.into()])).unwrap().remove(0),
        }
    }

    /// The same, with the operations that wait for a deferred key.
    fn with_deferred(&self, key: &[u8]) -> Option<Vec<u8>> {
        let operations = self.store.deferred.keys().get(key).into_iter();
        let rows = operations.flat_map(|it| (0..it.count).map(|index| it.row_key(index)));
        rows.fold(self.stored(key, LATEST), |value, row_key| {
            let row = self.stored(&row_key, LATEST).unwrap();
            let (kind, operand) = Operations::decode_row(&row).unwrap();
            atomic::apply(kind, value.as_deref(), operand)
        })
    }
}

proptest! {
    /// Between any two steps, keys are deferred or recovered, segments are written, or the store restarts.
    #[test]
    fn a_deferred_key_misses_nothing_and_is_never_read_wrongly(
        batches in vec(vec(any_mutation(), 0..6), 1..40),
        events in vec(0..8u8, 0..300),
        step_work in 1..30usize,
    ) {
        defer_at_random(&batches, events, step_work);
    }

    /// Entries are also applied in slices, or come as chunked commits.
    #[test]
    fn a_deferred_key_misses_nothing_of_slices_and_chunked_commits(
        batches in vec(vec(any_mutation(), 0..6), 1..40),
        events in vec(0..12u8, 0..300),
        step_work in 1..30usize,
    ) {
        defer_at_random(&batches, events, step_work);
    }
}

/// Each mutation is a chunk. The keys whose bases are wanted are deferred first.
fn deliver_in_chunks(story: &mut Story, entry: &Entry) {
    let mut chunks = CommitChunks::new(0);
    entry.mutations.iter().for_each(|mutation| chunks.push([mutation].into_iter().collect()));
    let mutations = chunks.unprepared_and(&Mutations::default());
    let rest = [Entry { batch_id: entry.batch_id, mutations, chunked_commit: None }];
    let (store, bases) = (&mut story.store, Bases::default());
    store
        .bases_wanted(&rest, &bases)
        .into_iter()
        .for_each(|key| assert!(store.defer(key, 1 << 20)));
    if store.adopt(&mut chunks, entry.batch_id.version) {
        chunks.prepared().for_each(|mutation| store.note_adopted(mutation, &mut Work::unlimited()));
        assert_eq!(store.apply(&rest, &bases), 1);
    }
}

type Write = (MutationKind, Vec<u8>, Vec<u8>);

fn defer_at_random(batches: &[Vec<Write>], events: Vec<u8>, step_work: usize) {
    let mut story = Story::new();
    story.manifest.held = [KeyRange::USER].into_iter().collect();
    story.restart();
    let (mut models, mut entries) = (vec![BTreeMap::<Vec<u8>, Vec<u8>>::new()], Vec::new());
    for (n, batch) in (1..).zip(batches) {
        let mutations = batch.iter().map(|(kind, key, operand)| Mutation::new(*kind, key, operand));
        let batch_id = BatchId { number: BatchNumber(n), version: Version(4 * n) };
        entries.push(Entry { batch_id, mutations: mutations.collect(), chunked_commit: None });
        let mut model = models[n as usize - 1].clone();
        apply_to_model(&mut model, batch);
        models.push(model);
    }
    let keys = BTreeSet::from_iter(batches.iter().flatten().map(|(_, key, _)| key));
    let (mut events, mut bases) = (events.into_iter(), Bases::default());
    while let Some(next) = entries.get(story.store.applied.number.0 as usize) {
        let next = std::slice::from_ref(next);
        match events.next() {
            Some(0..3) => {
                let wanted = story.store.bases_wanted(next, &bases);
                wanted.into_iter().for_each(|key| assert!(story.store.defer(key, 1 << 20)));
            }
            Some(3) => {
                for (key, operations) in story.store.deferred.keys().clone() {
                    story.store.recover(&key, operations, story.with_deferred(&key));
                }
            }
            Some(4..6) => story.write(),
            Some(6) => {
                story.restart();
                bases = Bases::default();
                continue;
            }
            Some(8..10) if !story.store.is_mid_entry() => {
                let first = events.next().unwrap_or(0) % 6;
                bases = Bases::for_slice(Some(KeyRange::new(vec![first], vec![first + 2])));
            }
            Some(10..12) if !story.store.is_mid_entry() => {
                deliver_in_chunks(&mut story, &next[0]);
                bases = Bases::default();
                continue;
            }
            _ => {}
        }
        story.store.gather(next, &*story.engine, &mut bases).unwrap();
        story.store.apply_step(next, &bases, &mut Work::up_to(step_work));
        if !story.store.is_mid_entry() {
            bases = Bases::default();
        }
        let applied = story.store.applied.number.0 as usize;
        for key in &keys {
            if !story.store.is_mid_entry() {
                let is_ahead = story.store.held.get(key) > Some(story.store.applied.version);
                let model = &models[applied + usize::from(is_ahead)];
                assert_eq!(story.with_deferred(key), model.get(*key).cloned());
            }
            for (n, model) in models[..=applied].iter().enumerate().rev().take(3) {
                let (store, version) = (&story.store, Version(4 * n as u64));
                if store.check_key(key, version).is_ok() && !store.deferred.hides_key(key, version)
                {
                    assert_eq!(story.stored(key, version), model.get(*key).cloned());
                }
            }
        }
    }
}

/// An append stands for a drop.
fn segment_of(batch: &[(MutationKind, Vec<u8>, Vec<u8>)]) -> Unwritten {
    let (mut segment, mut dropped) = (Segment::default(), RangeSet::default());
    for (kind, key, operand) in batch {
        match kind {
            MutationKind::ClearRange => segment.clear(key..operand, Version(1)),
            MutationKind::Clear => segment.put(key, None, Version(1)),
            MutationKind::AppendIfFits => {
                dropped.insert(KeyRange::new(key.clone(), operand.clone()), ())
            }
            _ => segment.put(key, Some(operand), Version(1)),
        }
    }
    let (position, ahead, deferred) = Default::default();
    let source = Source::Stream { position, dropped, ahead, deferred };
    Unwritten { segment: Arc::new(segment), source }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(12))]

    /// Sets are large enough for value files, and the other values stay in the index.
    #[test]
    fn merged_segments_leave_the_engine_as_they_leave_the_model_one_by_one(
        mut writes in vec(vec(vec(any_mutation(), 0..8), 1..8), 4..12),
    ) {
        let sets = writes.iter_mut().flatten().flatten().filter(|it| it.0 == MutationKind::Set);
        sets.for_each(|(.., value)| *value = value.repeat(20_000));
        let folder = tempfile::tempdir().unwrap();
        let real = ledgerline_engine::NativeEngine::new(folder.path().join("store"), 8 << 20, 0);
        let rows_of = |engine: &dyn Engine| {
            let limit = Limit { rows: usize::MAX, bytes: usize::MAX };
            let rows = block_on(engine.scan(&[]..KEY_END, Direction::Forward, limit)).unwrap();
            Vec::from_iter(rows.iter().map(|(key, value)| (key.to_vec(), value.to_vec())))
        };
        let model = Story::new().engine;
        block_on(real.open()).unwrap();
        for (number, batches) in (0u8..).zip(&writes) {
            let segments = Vec::from_iter(batches.iter().map(|batch| segment_of(batch)));
            segments.iter().for_each(|it| block_on(model.write(it.batch(), Vec::new())).unwrap());
            block_on(real.write(merged(&segments), vec![number])).unwrap();
            if number % 3 == 2 {
                block_on(real.make_durable()).unwrap();
                prop_assert_eq!(block_on(real.open()).unwrap(), Some(vec![number]));
            }
            prop_assert!(rows_of(&real) == rows_of(&*model), "they differ after write {}", number);
        }
    }
}

proptest! {
    #[test]
    fn merged_segments_leave_the_engine_as_they_would_one_by_one(
        batches in vec(vec(any_mutation(), 0..8), 2..12),
    ) {
        let segments = Vec::from_iter(batches.iter().map(|batch| segment_of(batch)));
        let rows_after = |writes: &mut dyn Iterator<Item = &[Unwritten]>| {
            let (engine, limit) = (Story::new().engine, Limit { rows: usize::MAX, bytes: usize::MAX });
            writes.for_each(|it| block_on(engine.write(merged(it), Vec::new())).unwrap());
            let rows = block_on(engine.scan(&[]..KEY_END, Direction::Forward, limit)).unwrap();
            Vec::from_iter(rows.iter().map(|(key, value)| (key.to_vec(), value.to_vec())))
        };
        let at_once = rows_after(&mut [&segments[..1], &segments[1..]].into_iter());
        prop_assert_eq!(at_once, rows_after(&mut segments.chunks(1)));
    }
}

/// The batch is made on the event loop, which cannot pause in that. Only the engine's thread, and
/// the cache, which can, may go through its clears.
#[test]
#[allow(clippy::disallowed_methods, reason = "it compares two pieces of work")]
fn a_drop_does_not_have_all_the_clears_of_its_segment_walked_at_once() {
    let (mut segment, key) = (Segment::default(), |n: u32| n.to_be_bytes().to_vec());
    (0..100_000).for_each(|n| segment.clear(&key(4 * n)..&key(4 * n + 2), Version(1)));
    let dropped = [(1, 3), (6, 8), (11, 399_993)].map(|(a, b)| KeyRange::new(key(a), key(b)));
    let (position, ahead, deferred) = Default::default();
    let source =
        Source::Stream { position, dropped: dropped.into_iter().collect(), ahead, deferred };
    let unwritten = Unwritten { segment: Arc::new(segment), source };

    let joined = [(0, 3), (4, 10), (11, 399_994), (399_996, 399_998)].map(|(a, b)| key(a)..key(b));
    let batch = unwritten.batch();
    assert!(batch.clears().eq(joined.iter().map(|range| &range.start[..]..&range.end[..])));
    let quickest = |work: &dyn Fn()| {
        let time = |_| Some(std::time::Instant::now()).inspect(|_| work()).map(|it| it.elapsed());
        (0..10).filter_map(time).min().unwrap()
    };
    let walk = quickest(&|| {
        _ = std::hint::black_box(ledgerline_engine::Batch::clears(&*unwritten.segment).count())
    });
    assert!(quickest(&|| drop(unwritten.batch())) < walk / 10);
}

/// A bulk load is the likeliest way to half a terabyte, and its commits come in chunks.
#[test]
fn the_rows_of_a_chunked_commit_do_not_have_the_whole_sample_thinned_in_one_step() {
    let (mut written, mut sizes) = (SizeSample::new(), SizeSample::new());
    for row in 0..200_000u32 {
        written.on_put(&row.to_be_bytes(), Some(60), &mut |key, it| sizes.load(key, it.unwrap()));
    }
    let mut store = Store::new(Manifest::default(), sizes, WINDOW_VERSIONS, 1 << 20);
    let mut work = Work::up_to(4096);
    while !work.is_spent() {
        store.note_adopted(Mutation::new(MutationKind::Set, COUNTER, &[1]), &mut work);
    }
    let removed = 200_000 - store.sizes.weights(&KeyRange::ALL).count();
    assert!((1..10_000).contains(&removed), "{removed} rows were removed in one step");
}
