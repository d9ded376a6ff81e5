//! Value files on a real disk, read by io_uring and by threads.

mod seccomp;

use std::sync::Arc;

use futures::{FutureExt, future::join_all};
use ledgerline_engine::files::{Access, Folder, RealFolder};
use ledgerline_engine::values::{Cache, Pointer, Reader, Reads, ValueFiles, file_name};
use ledgerline_engine::{EngineError, Result};

const VALUES: usize = 3000;

struct Store {
    folder: Arc<RealFolder>,
    files: ValueFiles,
    pointers: Vec<Pointer>,
    reader: Reader,
    path: tempfile::TempDir,
}

fn value(index: usize) -> Vec<u8> {
    let bytes = if index.is_multiple_of(100) { 100_000 } else { 256 + index * 37 % 5000 };
    (index..index + bytes).map(|it| (it % 251) as u8).collect()
}

impl Store {
    fn new() -> Self {
        let path = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let folder = RealFolder::new(path.path());
        let files = ValueFiles::open(folder.clone()).unwrap();
        let mut appenders = [1, 2].map(|number| files.create(number).unwrap());
        let append = |it: usize| appenders[it % 2].append(&it.to_be_bytes(), &value(it)).unwrap();
        let pointers = (0..VALUES).map(append).collect();
        assert!(appenders.iter_mut().all(|appender| appender.sync().unwrap()));
        Self { folder, files, pointers, reader: Reader::default(), path }
    }

    fn reads(&self, indexes: &[usize]) -> Reads {
        let mut reads = Reads::default();
        for (slot, index) in indexes.iter().enumerate() {
            let pointer = self.pointers[*index];
            reads.add(slot, &index.to_be_bytes(), pointer, self.files.get(pointer.file).unwrap());
        }
        reads
    }

    async fn check(&self, indexes: Vec<usize>) -> Result<()> {
        let mut found = vec![Vec::new(); indexes.len()];
        self.reader.run(self.reads(&indexes), |slot, value| found[slot] = value.into()).await?;
        assert!(found.into_iter().eq(indexes.into_iter().map(value)), "a wrong value");
        Ok(())
    }

    /// Far more reads at once than a ring has room for, of every size, among some that are dropped half way.
    async fn check_many(&self) {
        for is_direct in [true, false] {
            self.files.set_direct(is_direct);
            (0..300).for_each(|index| drop(self.check(vec![index]).now_or_never()));
            let single = (0..VALUES).map(|index| vec![index]);
            let strides = [1, 7, 29].map(|step| (0..VALUES).step_by(step).rev().collect());
            let all = single.chain(strides).chain([vec![5, 5], vec![]]);
            join_all(all.map(|indexes| self.check(indexes).map(Result::unwrap))).await;
            let (indexes, mut delivered) = (Vec::from_iter((0..VALUES).step_by(29)), 0);
            let count =
                |slot, found: &[u8]| delivered += usize::from(found == value(indexes[slot]));
            self.reads(&indexes).run(count).unwrap();
            assert_eq!(delivered, indexes.len());
        }
    }

    async fn check_damage(&self) {
        let file = self.folder.open(&file_name(1), Access::Write).unwrap();
        file.write_all_at(b"damage", self.pointers[10].offset).unwrap();
        file.set_len(self.pointers[20].offset + 1).unwrap();
        for damaged in [10, 20, 2000] {
            assert!(matches!(self.check(vec![1, damaged]).await, Err(EngineError::Corrupt(_))));
        }
        self.check(vec![8, 11, 12, 18]).await.unwrap();
    }
}

fn event_loop() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_current_thread().enable_io().build().unwrap()
}

fn has_reader_threads() -> bool {
    let name = |task: std::fs::DirEntry| std::fs::read_to_string(task.path().join("comm"));
    let tasks = std::fs::read_dir("/proc/self/task").unwrap();
    tasks.flatten().flat_map(name).any(|name| name.trim() == "engine-values")
}

/// One test, since the threads of any other would be counted too.
#[test]
fn values_are_read_without_threads_unless_io_uring_is_forbidden() {
    let check = |needs_threads: bool| {
        let (runtime, store) = (event_loop(), Store::new());
        runtime.block_on(store.check_many());
        assert_eq!(has_reader_threads(), needs_threads);
        runtime.block_on(store.check_damage());
    };
    check(io_uring::IoUring::new(1).is_err());
    for call in [libc::SYS_io_uring_setup, libc::SYS_io_uring_enter] {
        let forbidden = || {
            seccomp::forbid(call);
            check(true);
        };
        std::thread::scope(|scope| _ = scope.spawn(forbidden));
    }
}

#[test]
fn a_reader_fills_the_cache_and_a_blocking_read_does_not() {
    let store = Store::new();
    store.files.cache().set_capacity(1 << 20);
    event_loop().block_on(store.check(vec![1])).unwrap();
    store.reads(&[2]).run(|_, _| {}).unwrap();
    let cached = |index: usize| store.files.cache().get(store.pointers[index], <[u8]>::to_vec);
    assert_eq!((cached(1), cached(2)), (Some(value(1)), None));
}

#[test]
fn the_cache_stays_within_its_capacity_and_keeps_what_is_used() {
    let (cache, capacity) = (Cache::default(), 4 << 20);
    let at = |file, it: usize| Pointer { file, offset: it as u64 * 4000, bytes: value(it).len() };
    let has = |file, it| cache.get(at(file, it), |found| assert_eq!(found, value(it))).is_some();
    cache.set_capacity(capacity);
    for index in 0..20_000 {
        cache.insert(at(1, index), &value(index));
        assert!(cache.bytes() <= capacity);
        // The first lap of the hand finds no count at zero, and may evict anything.
        if !has(1, index % 50) {
            assert!(index < 3000, "a busy value was evicted");
            cache.insert(at(1, index % 50), &value(index % 50));
        }
    }
    assert!(cache.bytes() > capacity / 10 * 9 && !has(1, 5000));
    cache.relocate(at(1, 3), at(2, 3));
    cache.remove(at(1, 4));
    assert!(has(2, 3) && !has(1, 3) && !has(1, 4));
    cache.set_capacity(0);
    assert_eq!(cache.bytes(), 0);
}

#[test]
fn a_dead_file_is_reused_only_if_no_reader_or_link_has_it() {
    for (is_read, is_linked) in [(true, false), (false, true), (false, false)] {
        let store = Store::new();
        let reads = is_read.then(|| store.reads(&[0]));
        if is_linked {
            std::fs::hard_link(
                store.path.path().join(file_name(1)),
                store.path.path().join("link"),
            )
            .unwrap();
        }
        let mut appender = store.files.create_from(3, Some(store.files.retire(1))).unwrap();
        appender.append(b"key", b"value").and_then(|_| appender.sync()).unwrap();
        assert_eq!(appender.has_unused_blocks(), !is_read && !is_linked);
        reads.into_iter().for_each(|it| it.run(|_, found| assert!(found == value(0))).unwrap());
    }
}
