//! Random transactions, checked step by step against a model that keeps no index: it replays the
//! writes onto a copy of the data, and walks over every key that could exist.

use std::collections::BTreeSet;

use futures::{FutureExt, TryStreamExt, future::BoxFuture};
use ledgerline_client::{
    Error, Key, KeyRange, KeySelector, MutationKind, MutationKind::*, Page, Pending, Scan,
    Transaction, Value, Version, Versionstamp, handover,
};
use ledgerline_protocol::{Mutation, SYSTEM_BEGIN};
use proptest::{collection::vec, option, prelude::*, sample::select};

use crate::fake_cluster::{Data, FakeCluster, apply};

/// With zero among them, keys are often each other's immediate neighbours.
const LETTERS: [u8; 4] = [0, b'a', b'b', b'c'];
const END: Key = Key::from_static(SYSTEM_BEGIN);
/// Versionstamped keys sort between those that start with "b\0" and those that start with "ba".
const STAMPED_KEY: &[u8] = b"b-..........\x02\0\0\0";
const STAMPED_VALUE: &[u8] = b"..........\0\0\0\0";

#[derive(Clone, Debug)]
enum Step {
    Write(MutationKind, Key, Value),
    ReadConflict(Key, Key),
    BypassUnreadable(bool),
    /// A late read is not polled until all the other steps are over.
    Read {
        read: Read,
        is_snapshot: bool,
        is_late: bool,
    },
}

#[derive(Clone, Debug)]
enum Read {
    Get(Key),
    Select(KeySelector),
    Range { bounds: [KeySelector; 2], reverse: bool, limit: usize, bytes: usize, streamed: bool },
}

#[derive(Debug, PartialEq)]
enum Found {
    Value(Option<Value>),
    Key(Key),
    Page(Page),
    Rows(Vec<(Key, Value)>),
}

#[derive(Default)]
struct Model {
    data: Data,
    /// Keys whose value no longer depends on what is stored.
    settled: BTreeSet<Key>,
    unreadable: BTreeSet<Key>,
    read: BTreeSet<Key>,
    written: BTreeSet<Key>,
    bypasses_unreadable: bool,
}

/// Every key that a step can name, the key after each, one for all the versionstamped keys, and
/// their template.
fn universe() -> Vec<Key> {
    let mut keys = BTreeSet::from([Key::new(), stamped_key(), STAMPED_KEY.into()]);
    for _ in 0..3 {
        let short = keys.iter().filter(|key| key.len() < 3);
        let longer: Vec<_> =
            short.flat_map(|key| LETTERS.map(|l| [key, &[l][..]].concat())).collect();
        keys.extend(longer.into_iter().map(Key::from));
    }
    keys.into_iter().collect()
}

fn stamped_key() -> Key {
    let stamp = Versionstamp { version: Version(1000), index: 0 };
    Mutation::stamped(STAMPED_KEY, stamp).unwrap().into()
}

fn keys_in(begin: &Key, end: &Key) -> Vec<Key> {
    universe().into_iter().filter(|key| (begin..end).contains(&key)).collect()
}

impl Model {
    fn write(&mut self, kind: MutationKind, key: &Key, operand: &Value) {
        if kind == SetVersionstampedKey {
            self.unreadable.extend([stamped_key(), key.clone()]);
            self.data.insert(key.clone(), operand.clone());
            return;
        }
        let any_stamp = Versionstamp { version: Version(0), index: 0 };
        let as_given = if kind == SetVersionstampedValue { Set } else { kind };
        apply(&mut self.data, Mutation::new(as_given, key, operand), any_stamp);
        for key in if kind == ClearRange { keys_in(key, operand) } else { vec![key.clone()] } {
            match kind {
                Clear | ClearRange => _ = self.unreadable.remove(&key),
                SetVersionstampedValue => _ = self.unreadable.insert(key.clone()),
                _ => {}
            }
            if matches!(kind, Set | Clear | ClearRange | SetVersionstampedValue) {
                self.settled.insert(key.clone());
            }
            self.written.insert(key);
        }
    }

    fn look(&self, key: &Key, seen: &mut Vec<Key>) -> Result<Option<Value>, Error> {
        if self.unreadable.contains(key) && !self.bypasses_unreadable {
            return Err(Error::Unreadable);
        }
        seen.push(key.clone());
        Ok(self.data.get(key).cloned())
    }

    fn select(&self, selector: &KeySelector, seen: &mut Vec<Key>) -> Result<Key, Error> {
        let (mut path, count, beyond) = match selector.offset {
            1.. => (keys_in(&pivot(selector), &END), selector.offset, END),
            _ => (keys_in(&Key::new(), &pivot(selector)), 1 - selector.offset, Key::new()),
        };
        if selector.offset <= 0 {
            path.reverse();
        }
        let mut passed = 0;
        for key in path {
            passed += i32::from(self.look(&key, seen)?.is_some());
            if passed == count {
                return Ok(key);
            }
        }
        Ok(beyond)
    }

    fn read(&self, read: &Read, seen: &mut Vec<Key>) -> Result<Found, Error> {
        let (bounds, reverse, limit, bytes, streamed) = match read {
            Read::Get(key) => return self.look(key, seen).map(Found::Value),
            Read::Select(selector) => return self.select(selector, seen).map(Found::Key),
            Read::Range { bounds, reverse, limit, bytes, streamed } => {
                (bounds, *reverse, *limit, *bytes, *streamed)
            }
        };
        let mut bound = |selector: &KeySelector| match selector.offset {
            1 => Ok(pivot(selector)),
            _ => self.select(selector, seen),
        };
        let (near, far) = (bound(&bounds[usize::from(reverse)])?, &bounds[usize::from(!reverse)]);
        // A far selector that counts onwards from a pivot ahead looks only at the page's own rows.
        let is_counted = !streamed
            && if reverse {
                far.offset <= 0 && near >= pivot(far)
            } else {
                far.offset > 1 && near <= pivot(far)
            };
        let is_counted_row = |key: &Key| (*key < pivot(far)) == reverse;
        let mut to_count = if reverse { 1 - far.offset } else { far.offset - 1 };
        let far_key = match is_counted {
            true => {
                if reverse {
                    Key::new()
                } else {
                    END
                }
            }
            false => bound(far)?,
        };
        let mut path = if reverse { keys_in(&far_key, &near) } else { keys_in(&near, &far_key) };
        if reverse {
            path.reverse();
        }
        let mut page = Page::default();
        for key in path {
            let value = self.look(&key, seen)?;
            to_count -= i32::from(value.is_some() && is_counted_row(&key));
            page.rows.extend(value.map(|value| (key, value)));
            let size: usize = page.rows.iter().map(|(key, value)| key.len() + value.len()).sum();
            page.more = page.rows.len() == limit || (!streamed && size >= bytes);
            if page.more || (is_counted && to_count == 0) {
                break;
            }
        }
        Ok(if streamed { Found::Rows(page.rows) } else { Found::Page(page) })
    }

    fn note_read(&mut self, keys: Vec<Key>) {
        self.read.extend(keys.into_iter().filter(|key| !self.settled.contains(key)));
    }
}

fn pivot(selector: &KeySelector) -> Key {
    let after = if selector.or_equal { &[0][..] } else { &[] };
    Key::from([&selector.key, after].concat()).min(END)
}

fn start(tx: &Transaction, read: &Read) -> BoxFuture<'static, Result<Found, Error>> {
    match read.clone() {
        Read::Get(key) => handed_over(tx.get(key)).map(|value| value.map(Found::Value)).boxed(),
        Read::Select(selector) => tx.get_key(selector).map(|key| key.map(Found::Key)).boxed(),
        Read::Range { bounds: [begin, end], reverse, limit, bytes, streamed } => {
            let is_plain = (begin.offset, end.offset) == (1, 1);
            let scan = Scan::between(begin, end).limit(limit).bytes_target(bytes);
            let scan = if reverse { scan.reverse() } else { scan };
            match streamed {
                true => tx.scan(scan).try_collect().map(|rows| rows.map(Found::Rows)).boxed(),
                false if is_plain => {
                    handed_over(tx.get_range(scan)).map(|page| page.map(Found::Page)).boxed()
                }
                false => tx.get_range(scan).map(|page| page.map(Found::Page)).boxed(),
            }
        }
    }
}

/// Finishes `read` in two steps, as the C API does.
async fn handed_over<T>(mut read: Pending<T>) -> Result<T, Error> {
    let mut receipt: Option<handover::Receipt> = None;
    let finished = std::future::poll_fn(|cx| match &receipt {
        Some(receipt) if receipt.is_answered() => std::task::Poll::Ready(None),
        _ => handover::poll(&mut read, &mut receipt, cx).map(Some),
    });
    let finished = finished.await;
    finished.unwrap_or_else(|| Ok(read.now_or_never().expect("it waits after its answer").unwrap()))
}

async fn check(stored: Vec<(Key, Value)>, steps: Vec<Step>, overwrites: bool) {
    let cluster = FakeCluster::new();
    cluster.place(&[(b"", [0, 1, 2]), (b"a\0", [2, 3, 4]), (b"b", [0, 3, 4]), (b"bb", [1, 2, 3])]);
    let tx = cluster.connect().begin();
    stored.iter().for_each(|(key, value)| tx.set(key, value));
    tx.commit().await.unwrap();
    tx.reset();

    let mut model = Model { data: stored.iter().cloned().collect(), ..Model::default() };
    let (mut late_reads, mut reads_are_exact) = (Vec::new(), true);
    for step in &steps {
        match step {
            Step::Write(kind, key, operand) => {
                tx.atomic(*kind, key, operand);
                model.write(*kind, key, operand);
            }
            Step::ReadConflict(begin, end) => {
                tx.add_read_conflict_range(begin, end);
                model.note_read(keys_in(begin, end));
            }
            &Step::BypassUnreadable(is_on) => {
                tx.configure(|options| options.bypass_unreadable = is_on);
                model.bypasses_unreadable = is_on;
            }
            Step::Read { read, is_snapshot, is_late } => {
                let mut seen = Vec::new();
                let expected = model.read(read, &mut seen);
                if !is_snapshot && expected.is_ok() {
                    model.note_read(seen);
                }
                // A stream that fails has read its earlier pages.
                reads_are_exact &= expected.is_ok() || !matches!(read, Read::Range { .. });
                let found = start(&if *is_snapshot { tx.snapshot() } else { tx.clone() }, read);
                match is_late {
                    true => late_reads.push((found, expected, step)),
                    false => assert_eq!(found.await, expected, "{step:?}"),
                }
            }
        }
    }
    for (found, expected, step) in late_reads {
        assert_eq!(found.await, expected, "{step:?}");
    }

    // Nothing is ever stored under the template, so a conflict over it does not matter.
    let mut read = keys_of(tx.read_conflict_ranges());
    [&mut read, &mut model.read].into_iter().for_each(|keys| _ = keys.remove(STAMPED_KEY));
    assert!(read.is_superset(&model.read), "missed {:?}", model.read.difference(&read));
    assert!(!reads_are_exact || read == model.read, "extra {:?}", read.difference(&model.read));
    assert_eq!(keys_of(tx.write_conflict_ranges()), model.written);

    let mut expected: Data = stored.into_iter().collect();
    // A limit that the commit meets only once its overwritten mutations have been dropped.
    if overwrites {
        (0..50).for_each(|_| tx.clear("z"));
        tx.configure(|options| options.size_limit = tx.approximate_size() - 1);
    }
    let stamp = tx.commit().await.unwrap();
    for step in &steps {
        if let (Step::Write(kind, key, operand), Some(stamp)) = (step, stamp) {
            apply(&mut expected, Mutation::new(*kind, key, operand), stamp);
        }
    }
    tx.reset();
    assert_eq!(Data::from_iter(tx.get_range(KeyRange::USER).await.unwrap().rows), expected);
}

fn keys_of(ranges: Vec<KeyRange>) -> BTreeSet<Key> {
    ranges.iter().flat_map(|range| keys_in(&range.begin, &range.end)).collect()
}

fn key() -> impl Strategy<Value = Key> {
    prop_oneof![1 => Just(Vec::new()), 15 => vec(select(&LETTERS), 1..3)].prop_map(Key::from)
}

fn bound() -> impl Strategy<Value = Key> {
    prop_oneof![9 => key(), 1 => Just(END)]
}

fn range() -> impl Strategy<Value = (Key, Key)> {
    (bound(), bound()).prop_map(|(a, b)| if a <= b { (a, b) } else { (b, a) })
}

fn value() -> impl Strategy<Value = Value> {
    vec(select(&[0u8, 1, 255]), 0..3).prop_map(Value::from)
}

fn selector() -> impl Strategy<Value = KeySelector> {
    (bound(), any::<bool>(), prop_oneof![Just(1), -4..6])
        .prop_map(|(key, or_equal, offset)| KeySelector { key, or_equal, offset })
}

fn read() -> impl Strategy<Value = Read> {
    let or_max = |range| option::of(range).prop_map(|limit| limit.unwrap_or(usize::MAX));
    let shape = (any::<bool>(), or_max(1..8usize), or_max(1..30usize), any::<bool>());
    let range = ([selector(), selector()], shape).prop_map(
        |(bounds, (reverse, limit, bytes, streamed))| Read::Range {
            bounds,
            reverse,
            limit,
            bytes,
            streamed,
        },
    );
    prop_oneof![1 => key().prop_map(Read::Get), 1 => selector().prop_map(Read::Select), 3 => range]
}

fn step() -> impl Strategy<Value = Step> {
    let atomics = &[Add, And, Or, Xor, AppendIfFits, Max, Min, ByteMin, ByteMax, CompareAndClear];
    let kind = prop_oneof![Just(Set), Just(Clear), select(atomics)];
    prop_oneof![
        40 => (kind, key(), value()).prop_map(|(kind, key, value)| Step::Write(kind, key, value)),
        6 => range().prop_map(|(begin, end)| Step::Write(ClearRange, begin, end)),
        1 => key().prop_map(|key| Step::Write(SetVersionstampedValue, key, STAMPED_VALUE.into())),
        1 => value().prop_map(|value| Step::Write(SetVersionstampedKey, STAMPED_KEY.into(), value)),
        1 => range().prop_map(|(begin, end)| Step::ReadConflict(begin, end)),
        2 => prop::bool::weighted(0.7).prop_map(Step::BypassUnreadable),
        30 => (read(), any::<bool>(), any::<bool>())
            .prop_map(|(read, is_snapshot, is_late)| Step::Read { read, is_snapshot, is_late }),
    ]
}

proptest! {
    // `PROPTEST_CASES` asks for more.
    #![proptest_config(ProptestConfig {
        cases: ProptestConfig::default().cases.max(3000),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn transactions_agree_with_the_model(stored in vec((key(), value()), 0..30), steps in vec(step(), 1..30), overwrites: bool) {
        let mut tokio = tokio::runtime::Builder::new_current_thread();
        tokio.enable_time().start_paused(true).build().unwrap().block_on(check(stored, steps, overwrites));
    }
}

#[tokio::test(start_paused = true)]
async fn bypass_unreadable_shows_a_versionstamped_key_as_it_was_given() {
    let tx = FakeCluster::new().connect().begin();
    let template = Key::from([&b"q"[..], &[0; 10], &1u32.to_le_bytes()].concat());
    tx.set_versionstamped_key(&template, "v");
    let rows = async || tx.get_range(KeyRange::prefix(b"q")).await.map(|page| page.rows);
    assert_eq!(rows().await, Err(Error::Unreadable));
    tx.configure(|options| options.bypass_unreadable = true);
    assert_eq!(rows().await, Ok(vec![(template.clone(), "v".into())]));
    assert_eq!(tx.get(&template).await, Ok(Some("v".into())));
    tx.clear_range("q", "r");
    assert_eq!(rows().await, Ok(Vec::new()));
}
