use std::time::Duration;

use ledgerline_protocol::{
    CommitId, ConflictRange, ConflictRanges, Key, KeyRange, Version, Versionstamp,
    messages::resolver::{Footprint, Verdict},
    share::{self, Check},
};
use proptest::{collection::vec, prelude::*};

use super::{Checker, history::History, meter::Meter};

/// Tests use few keys.
const LIST_BYTES_MIN: usize = 20;
const WINDOW: u64 = 300;

fn pack(ranges: &[KeyRange]) -> ConflictRanges {
    ranges.iter().filter_map(|range| ConflictRange::between(&range.begin, &range.end)).collect()
}

fn check(read_version: u64, reads: &[KeyRange], writes: &[KeyRange]) -> Check {
    let read_version = Some(Version(read_version));
    Check { read_version, reads: pack(reads), writes: pack(writes), ..Check::default() }
}

/// As the resolver gets it, at `Version(7)` and behind three others.
fn received(check: &Check) -> Footprint {
    let first = Versionstamp { version: Version(7), index: 3 };
    share::footprints(std::slice::from_ref(check), first).remove(0)
}

fn footprint(read_version: u64, reads: &[KeyRange], writes: &[KeyRange]) -> Footprint {
    received(&check(read_version, reads, writes))
}

/// Keeps every write, and compares each read with all of them.
struct Naive {
    opening: Version,
    writes: Vec<(Version, KeyRange)>,
}

impl Naive {
    fn check(&mut self, version: Version, transaction: &Check) -> Verdict {
        if let Some(read_version) = transaction.read_version {
            if read_version < self.opening.max(version.minus(WINDOW)) {
                return Verdict::TooOld;
            }
            let unseen = self.writes.iter().filter(|(at, _)| *at > read_version || *at == version);
            for read in transaction.reads.iter().map(ConflictRange::to_key_range) {
                if unseen.clone().any(|(_, write)| write.intersects(&read)) {
                    return Verdict::Conflict(read);
                }
            }
        }
        self.writes.extend(transaction.writes.iter().map(|write| (version, write.to_key_range())));
        Verdict::Pass
    }
}

/// Short keys over a few letters, so that equal keys, prefixes and successors are all common.
fn any_key() -> impl Strategy<Value = Vec<u8>> {
    vec(prop::sample::select(&[0, 1, b'a', b'b', 0xff][..]), 0..5)
}

fn any_range() -> impl Strategy<Value = KeyRange> {
    prop_oneof![
        30 => any_key().prop_map(|key| KeyRange::single(&key)),
        10 => (any_key(), any_key(), any_key()).prop_map(|(prefix, begin, end)| {
            KeyRange::new([&prefix[..], &begin].concat(), [prefix, end].concat())
        }),
        1 => (any_key(), any_key()).prop_map(|(begin, end)| KeyRange::new(begin, end)),
    ]
}

/// Mostly with a common prefix.
fn any_writes() -> impl Strategy<Value = Vec<KeyRange>> {
    (any_key(), 0..4usize, vec(any_range(), 0..6)).prop_map(|(mut prefix, length, ranges)| {
        prefix.truncate(length);
        let under = |key: &[u8]| [&prefix[..], key].concat();
        ranges.iter().map(|range| KeyRange::new(under(&range.begin), under(&range.end))).collect()
    })
}

proptest! {
    #[test]
    fn verdicts_match_a_naive_model(
        batches in vec((1..12u64, vec((
            prop_oneof![0..20u64, 0..WINDOW + 20],
            prop_oneof![4 => vec(any_range(), 0..3), 1 => vec(any_range(), 0..12)],
            any_writes(),
            any::<bool>(),
        ), 0..5)), 1..200),
        list_bytes_min in prop::sample::select(&[LIST_BYTES_MIN, 1000][..]),
    ) {
        let mut version = Version(1000);
        let mut checker = Checker::new(version, WINDOW, u64::MAX).listing_from(list_bytes_min);
        let mut naive = Naive { opening: version, writes: Vec::new() };
        for (step, batch) in batches {
            version = version.plus(step);
            let batch: Vec<_> = batch
                .iter()
                .map(|(age, reads, writes, is_ordered)| {
                    let plain = check(version.0 - age, reads, writes);
                    let (reads, writes) = (plain.reads.ordered(), plain.writes.ordered());
                    if *is_ordered { Check { reads, writes, ..plain } } else { plain }
                })
                .collect();
            let footprints = Vec::from_iter(batch.iter().map(received));
            for (transaction, verdict) in batch.iter().zip(checker.check(version, &footprints)) {
                // Of several conflicts, any may be named.
                if let Verdict::Conflict(range) = &verdict {
                    prop_assert!(transaction.reads.iter().any(|read| read.to_key_range() == *range));
                    let reads = pack(std::slice::from_ref(range));
                    prop_assert_eq!(naive.check(version, &Check { reads, ..transaction.clone() }), verdict);
                } else {
                    prop_assert_eq!(naive.check(version, transaction), verdict);
                }
            }
        }
    }
}

proptest! {
    #[test]
    fn ordering_ranges_keeps_their_keys(ranges in vec(any_range(), 0..12), keys in vec(any_key(), 50)) {
        let (plain, ordered) = (pack(&ranges), pack(&ranges).ordered());
        prop_assert!(ordered.is_ordered());
        for key in keys.iter().map(|key| ConflictRange::Key(key)) {
            let has = |ranges: &ConflictRanges| ranges.iter().any(|range| range.intersects(key));
            prop_assert_eq!(has(&ordered), has(&plain));
        }
    }
}

#[test]
fn a_fence_passes_and_defeats_its_attempt() {
    let key = [KeyRange::single(b"\xff\xffattempt")];
    let fence = Footprint { read_version: None, ..footprint(0, &[], &key) };
    let mut checker = Checker::new(Version(10), WINDOW, u64::MAX).listing_from(LIST_BYTES_MIN);
    let verdicts = checker.check(Version(11), &[fence, footprint(10, &key, &[])]);
    assert_eq!(verdicts, [Verdict::Pass, Verdict::Conflict(key[0].clone())]);
}

#[test]
fn a_read_version_from_before_the_opening_is_too_old_even_with_no_reads() {
    let mut checker = Checker::new(Version(10), WINDOW, u64::MAX).listing_from(LIST_BYTES_MIN);
    let verdicts = checker.check(Version(11), &[footprint(9, &[], &[]), footprint(10, &[], &[])]);
    assert_eq!(verdicts, [Verdict::TooOld, Verdict::Pass]);
}

#[test]
fn history_that_outgrows_its_memory_is_shortened_and_not_ignored() {
    let large = [KeyRange::single(&[7; 1000])];
    let mut checker = Checker::new(Version(0), WINDOW, 1500).listing_from(LIST_BYTES_MIN);
    checker.check(Version(1), &[footprint(0, &[], &large)]);
    checker.check(Version(2), &[footprint(0, &[], &large)]);
    let batch = [0, 1, 2].map(|read_version| footprint(read_version, &large, &[]));
    assert_eq!(
        checker.check(Version(3), &batch),
        [Verdict::TooOld, Verdict::Conflict(large[0].clone()), Verdict::Pass]
    );
}

#[test]
fn memory_is_flat_under_a_moving_queue_and_a_hot_key_and_is_freed_afterwards() {
    let mut history = History::new(Version(0));
    let mut most_slabs = 0;
    for now in 1..20_000u64 {
        let (version, tail) = (Version(now), now.to_be_bytes());
        history.forget_through(version.minus(WINDOW));
        if now < 19_000 {
            let head = (now / 2).to_be_bytes();
            history.record(ConflictRange::Key(&tail), version);
            history.record(ConflictRange::Span { begin: b"", end: &head }, version);
            history.record(ConflictRange::Key(b"hot"), version);
        }
        most_slabs = most_slabs.max(history.slabs());
    }
    assert!(most_slabs < WINDOW as usize, "{most_slabs} slabs");
    assert_eq!(history.slabs(), 1);
}

#[test]
fn the_report_has_rates_quantiles_and_the_hottest_range() {
    let hot = [KeyRange::single(b"hot")];
    let fence = KeyRange::single(&CommitId { client: 1, attempt: 1 }.fence_key());
    let update =
        |n, key: &KeyRange| footprint(n, &[key.clone(), fence.clone()], std::slice::from_ref(key));
    let mut checker = Checker::new(Version(0), 10_000, u64::MAX).listing_from(LIST_BYTES_MIN);
    let mut meter = Meter::new(Key::new());
    for n in 1..=8000u64 {
        let mut batch = vec![update(n - 1, &KeyRange::single(&n.to_be_bytes()))];
        if n % 80 == 0 {
            batch.extend([update(n - 1, &hot[0]), update(n - 1, &hot[0])]);
        }
        for (transaction, verdict) in batch.iter().zip(checker.check(Version(n), &batch)) {
            let lost = if let Verdict::Conflict(range) = &verdict { Some(range) } else { None };
            meter.observe(transaction, lost);
        }
    }
    let report = meter.take_report(Duration::from_secs(2));
    assert_eq!((report.transactions_per_second, report.conflicts_per_second), (4100, 50));
    assert_eq!(report.hot_ranges, [(hot[0].clone(), 50)]);
    let median =
        u64::from_be_bytes(report.quantiles[report.quantiles.len() / 2][..].try_into().unwrap());
    assert!((3500..4700).contains(&median), "{median}");
}

#[test]
fn a_versionstamped_key_counts_as_a_write_where_it_falls() {
    let [begin, end] = [5, 6].map(|index| {
        [&b"log/"[..], &Versionstamp { version: Version(7), index }.to_bytes()].concat()
    });
    // The other write may agree with the key beyond where the stamp begins.
    for other in [&b"log"[..], b"log/\0\0", b"log/a", b"m"] {
        let plain = check(1, &[], &[KeyRange::single(other)]);
        let stamped = Check { place: 2, stamped_prefixes: vec!["log/".into()], ..plain };
        let expected =
            [ConflictRange::Key(other), ConflictRange::Span { begin: &begin, end: &end }];
        assert_eq!(Vec::from_iter(received(&stamped).writes.expand().iter()), expected);
    }
}

/// Each bucket that is split under a span gets a copy of its long bounds.
#[test]
fn the_copies_of_a_span_count_against_the_memory() {
    const BYTES_MAX: usize = 1 << 20;
    let key = |region: u64, row: u32, bytes: usize| {
        let mut key = [&region.to_be_bytes()[..], &row.to_be_bytes()].concat();
        key.resize(bytes, 0);
        key
    };
    let mut checker = Checker::new(Version(0), 1 << 30, BYTES_MAX as u64);
    for now in 1..400 {
        let span = KeyRange::new(key(now, 0, 3000), key(now, u32::MAX, 3000));
        let keys = (1..100).map(|row| KeyRange::single(&key(now, row, 300)));
        let writes = [span].into_iter().chain(keys);
        let batch = Vec::from_iter(writes.map(|write| footprint(now - 1, &[], &[write])));
        checker.check(Version(now), &batch);
        assert!(checker.filed_bytes() < 2 * BYTES_MAX, "{} bytes", checker.filed_bytes());
    }
}
