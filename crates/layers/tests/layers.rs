//! The record store and the queue, on the store in memory.

use bytes::Bytes;
use futures::{executor::block_on, future::try_join_all};
use ledgerline_client::Error as ClientError;
use ledgerline_layers::{
    Error, Scan, Store, Transaction,
    memory::MemoryStore,
    queue::Queue,
    range_of,
    records::{IndexEntries, Record, RecordId, RecordStore, Usage},
    tuple::Subspace,
};

const BY_WORD: u16 = 0;
const BY_LENGTH: u16 = 1;

#[derive(Debug, PartialEq)]
struct Text(String);

impl Record for Text {
    fn encode(&self) -> Vec<u8> {
        self.0.clone().into()
    }

    fn decode(bytes: Bytes) -> Option<Self> {
        String::from_utf8(bytes.into()).ok().map(Self)
    }

    fn index(&self, entries: &mut IndexEntries<'_>) {
        self.0.split_whitespace().for_each(|word| entries.add(BY_WORD, word));
        entries.add(BY_LENGTH, self.0.len());
    }
}

struct Texts(MemoryStore, RecordStore<Text>);

impl Texts {
    fn with(texts: &[&str]) -> Self {
        let this = Self(MemoryStore::default(), RecordStore::new(Subspace::from("texts")));
        (0..).zip(texts).for_each(|(id, text)| this.save(id, text));
        this
    }

    fn save(&self, id: RecordId, text: &str) {
        block_on(self.0.transact(async |tx| self.1.save(tx, id, &Text(text.into())).await))
            .unwrap();
    }

    fn delete(&self, id: RecordId) {
        block_on(self.0.transact(async |tx| self.1.delete(tx, id).await)).unwrap();
    }

    fn containing(&self, word: &str) -> Vec<RecordId> {
        let (tx, scan) = (self.0.begin(), self.1.index_equal(BY_WORD, word));
        block_on(self.1.entries::<String>(&tx, scan)).unwrap().iter().map(|entry| entry.1).collect()
    }

    fn audit(&self) -> Result<usize, Error> {
        block_on(self.1.audit(&self.0.begin())).map(|slots| slots.len())
    }
}

#[test]
fn indexes_and_counters_follow_the_records() {
    let texts = Texts::with(&["a b", "b c c", "c"]);
    assert_eq!(texts.containing("b"), [0, 1]);
    texts.save(0, "c d e f");
    texts.delete(1);
    texts.delete(9);
    assert_eq!(texts.containing("b"), []);
    assert_eq!(texts.containing("c"), [0, 2]);

    let tx = texts.0.begin();
    let longest = texts.1.index_between(BY_LENGTH, 0, 100).reverse().limit(1);
    assert_eq!(block_on(texts.1.entries(&tx, longest)).unwrap(), [(7, 0)]);
    assert_eq!(block_on(texts.1.usage(&tx)).unwrap(), Usage { records: 2, bytes: 8, changes: 5 });
    assert_eq!(texts.audit().unwrap(), 3);
}

#[test]
fn long_records_grow_and_shrink() {
    let texts = Texts::with(&[]);
    for length in [250_000, 20_000, 10_001, 10_000, 0, 30_000] {
        texts.save(0, &" ".repeat(length));
        let slot = block_on(texts.1.load(&texts.0.begin(), 0)).unwrap();
        assert_eq!(slot.record, Some(Text(" ".repeat(length))));
        texts.audit().unwrap();
    }
    texts.delete(0);
    texts.audit().unwrap();
}

#[test]
fn the_change_log_keeps_each_records_latest_change() {
    let texts = Texts::with(&["a", "b", "c"]);
    let changes = |cursor| block_on(texts.1.changes(&texts.0.begin(), cursor, 10)).unwrap();
    let cursor = changes(None)[2].at;
    assert_eq!(changes(Some(cursor)), []);
    texts.save(1, "d");
    texts.delete(0);
    texts.save(1, "e");
    let news = changes(Some(cursor)).into_iter().map(|c| (c.at.id, c.revision, c.deleted));
    assert_eq!(news.collect::<Vec<_>>(), [(0, 2, true), (1, 3, false)]);
}

#[test]
fn the_audit_notices_any_row_that_is_missing_changed_or_extra() {
    let make = || Texts::with(&["a b", &" ".repeat(25_000), "c"]);
    let everything = Scan::of(range_of(&Subspace::from("texts")));
    for (key, value) in block_on(make().0.begin().scan(everything)).unwrap() {
        let longer = |bytes: &[u8]| [bytes, &[0x14]].concat();
        for damage in ["missing", "changed", "extra"] {
            let texts = make();
            let tx = texts.0.begin();
            match damage {
                "missing" => tx.clear(key.to_vec()),
                "changed" => tx.set(key.to_vec(), longer(&value)),
                _ => tx.set(longer(&key), value.to_vec()),
            }
            block_on(tx.commit()).unwrap();
            assert!(matches!(texts.audit(), Err(Error::Inconsistent(_))), "{damage} {key:?}");
        }
    }
}

#[test]
fn competing_consumers_take_each_item_once() {
    let (store, queue) = (MemoryStore::default(), Queue::new(Subspace::from("jobs")));
    for batch in [0..30, 30..60] {
        let tx = store.begin();
        queue.push(&tx, batch.map(|item| vec![item]));
        block_on(tx.commit()).unwrap();
    }
    let first = block_on(store.transact(async |tx| queue.pop(tx).await)).unwrap();
    assert_eq!(first.unwrap()[..], [0]);

    let consume = async |consumer| {
        let mut taken = Vec::new();
        while let Some(item) =
            store.transact(async |tx| queue.pop_among(tx, 3, consumer).await).await?
        {
            taken.push(item[0]);
        }
        Ok::<_, Error>(taken)
    };
    let mut taken = block_on(try_join_all((0..5).map(consume))).unwrap().concat();
    taken.sort();
    assert_eq!(taken, (1..60).collect::<Vec<_>>());
}

#[test]
fn pushes_in_one_transaction_keep_every_item_in_order() {
    let (store, queue) = (MemoryStore::default(), Queue::new(Subspace::from("jobs")));
    let item = |number: u32| number.to_le_bytes().to_vec();
    let tx = store.begin();
    for numbers in [0..1, 1..3, 3..70_000] {
        queue.push(&tx, numbers.map(item));
    }
    block_on(tx.commit()).unwrap();
    let items = block_on(queue.peek(&store.begin(), usize::MAX)).unwrap();
    assert!(items.into_iter().eq((0..70_000).map(item)));
}

#[test]
fn the_store_in_memory_refuses_what_the_client_does() {
    fn refusal<T>(work: impl Future<Output = Result<T, Error>>) -> ClientError {
        match block_on(work).map(drop) {
            Err(Error::Client(error)) => error,
            other => panic!("{other:?}"),
        }
    }
    let Texts(store, texts) = Texts::with(&["a"]);
    let tx = store.begin();
    let backwards = texts.index_between(BY_LENGTH, 9, 1);
    assert_eq!(refusal(tx.scan(backwards.clone())), ClientError::ReversedRange);

    block_on(texts.save(&tx, 1, &Text("b".into()))).unwrap();
    assert_eq!(refusal(texts.load(&tx, 1)), ClientError::Unreadable);
    assert_eq!(refusal(texts.changes(&tx, None, 2)), ClientError::Unreadable);
    assert_eq!(block_on(texts.changes(&tx, None, 1)).unwrap().len(), 1);

    tx.clear_range(backwards.range);
    assert_eq!(refusal(tx.commit()), ClientError::ReversedRange);
}
