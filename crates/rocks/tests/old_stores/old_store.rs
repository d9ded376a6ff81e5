//! Writes stores of layout 2, as 7f152596 did, for the tests of their conversion. The command line's tests open
//! folders that the releases themselves wrote.

use std::cell::RefCell;
use std::fs;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;

use ledgerline_engine::files::RealFolder;
use ledgerline_engine::values::{Appender, ValueFiles};
use ledgerline_engine::{
    Batch, Cached, Direction, Engine, Immediate, KEY_END, Limit, ModelDisk, Pending, Result, Rows,
    Visitor,
};
use rust_rocksdb::{DB, DBCompressionType, Options, WriteBatch};
use twox_hash::XxHash3_64;

const FILE_BYTES: u64 = 2 << 20;
const TABLE_BYTES: u64 = 1 << 20;

/// Its reads see only what it has written itself.
pub struct OldStore {
    path: PathBuf,
    model: Rc<dyn Engine>,
    open: RefCell<Option<(DB, Option<Appender>)>>,
}

impl OldStore {
    pub fn new(folder: impl AsRef<Path>) -> Self {
        let model = ModelDisk::new().engine(Rc::new(Immediate));
        Self { path: folder.as_ref().join("live"), model, open: RefCell::default() }
    }

    pub fn compact(&self) {
        self.open.borrow().as_ref().unwrap().0.compact_range::<&[u8], &[u8]>(None, None);
    }

    fn note_durable(&self, db: &DB) {
        let (count, current) = (count_of_changes(db), fs::read(self.path.join("CURRENT")).unwrap());
        let hashes = [&count.to_le_bytes(), &current[..]].map(XxHash3_64::oneshot);
        let (fields, path) = ([count, hashes[0], hashes[1]], self.path.join("DURABLE"));
        fs::write(&path, fields.map(u64::to_le_bytes).as_flattened()).unwrap();
        for path in path.ancestors().take(4) {
            fs::File::open(path).unwrap().sync_all().unwrap();
        }
    }
}

/// The names of the tables that the MANIFEST of the live store in `folder` has.
pub fn known_tables(folder: &Path) -> Vec<PathBuf> {
    let index = DB::open_for_read_only(&Options::default(), folder.join("live"), false);
    let tables = index.and_then(|it| it.live_files()).unwrap_or_default();
    tables.iter().map(|table| table.name.trim_start_matches('/').into()).collect()
}

fn own_key(name: &[u8]) -> Vec<u8> {
    [KEY_END, name].concat()
}

fn encoded(value: impl serde::Serialize) -> Vec<u8> {
    postcard::to_stdvec(&value).unwrap()
}

fn count_of_changes(db: &DB) -> u64 {
    db.get(own_key(b"c")).unwrap().map_or(0, |it| postcard::from_bytes(&it).unwrap())
}

impl Engine for OldStore {
    fn snapshots(&self) -> std::rc::Rc<dyn ledgerline_engine::Snapshots> {
        unreachable!("no release with this layout had snapshots")
    }

    fn open(&self) -> Pending<Option<Vec<u8>>> {
        let mut options = Options::default();
        options.create_if_missing(true);
        options.set_disable_auto_compactions(true);
        options.set_allow_fallocate(false);
        options.set_compression_type(DBCompressionType::Lz4);
        options.set_target_file_size_base(TABLE_BYTES);
        self.open.take();
        let db = DB::open(&options, &self.path).unwrap();
        self.note_durable(&db);
        self.open.replace(Some((db, None)));
        self.model.open()
    }

    fn close(&self) -> Pending<()> {
        self.open.take();
        self.model.close()
    }

    fn write(&self, batch: Arc<dyn Batch>, metadata: Vec<u8>) -> Pending<()> {
        let (mut open, mut changes) = (self.open.borrow_mut(), WriteBatch::default());
        let (db, head) = open.as_mut().unwrap();
        batch.clears().for_each(|clear| changes.delete_range(clear.start, clear.end));
        let next_file = || {
            let files = ValueFiles::open(RealFolder::new(&self.path)).unwrap();
            files.create(files.list().unwrap().len() as u64 + 1).unwrap()
        };
        for (key, value) in batch.rows() {
            match value {
                None => changes.delete(key),
                Some([]) => changes.put(key, []),
                Some(value) if value.len() < 256 => changes.put(key, [&[0], value].concat()),
                Some(value) => {
                    let pointer = head.get_or_insert_with(next_file).append(key, value).unwrap();
                    changes.put(key, encoded((1u8, pointer)));
                }
            }
        }
        if let Some(file) = head {
            file.sync().unwrap();
            let usage = (file.len(), file.len(), 0u64, &b""[..], KEY_END);
            changes.put(own_key(&encoded((b'f', file.number))), encoded(usage));
        }
        head.take_if(|file| file.len() >= FILE_BYTES);
        changes.put(KEY_END, &metadata);
        changes.put(own_key(b"l"), [2]);
        changes.put(own_key(b"c"), encoded(count_of_changes(db) + 1));
        db.write_without_wal(&changes).unwrap();
        self.model.write(batch.clone(), metadata)
    }

    fn make_durable(&self) -> Pending<()> {
        let open = self.open.borrow();
        let (db, _) = open.as_ref().unwrap();
        db.flush().unwrap();
        self.note_durable(db);
        self.model.make_durable()
    }

    fn get_cached(&self, key: &[u8], value: &mut Vec<u8>) -> Result<Cached<bool>> {
        self.model.get_cached(key, value)
    }

    fn get(&self, keys: Vec<Vec<u8>>) -> Pending<Vec<Option<Vec<u8>>>> {
        self.model.get(keys)
    }

    fn scan_cached(
        &self,
        range: Range<&[u8]>,
        way: Direction,
        visit: Visitor,
    ) -> Result<Cached<()>> {
        self.model.scan_cached(range, way, visit)
    }

    fn scan(&self, range: Range<&[u8]>, way: Direction, limit: Limit) -> Pending<Rows> {
        self.model.scan(range, way, limit)
    }
}
