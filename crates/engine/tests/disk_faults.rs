//! RocksDB on a real file system that loses power or fills up, since the simulator never runs it.
//!
//! The file system is on a loop device, which takes root. Without that, the tests say so and pass.
#![cfg(target_os = "linux")]
#![allow(clippy::disallowed_methods, reason = "these run on the real clock")]

mod churn;

use std::fs::File;
use std::io::Write;
use std::os::fd::AsRawFd;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use churn::Churn;
use futures::executor::block_on;
use ledgerline_engine::{Direction, Engine, EngineError, KEY_END, Limit, RocksEngine, SimpleBatch};

/// Small, so that memtables fill and flush by themselves.
const MEMORY_BYTES: usize = 8 << 20;
const ROWS: u32 = 500;

struct Volume(tempfile::TempDir);

impl Volume {
    fn new() -> Option<Self> {
        let volume = Self(tempfile::tempdir().unwrap());
        std::fs::create_dir(volume.root()).unwrap();
        let is_usable =
            volume.shell("truncate -s 128M image && mkfs.ext4 -q -m 0 image") && volume.mount();
        if !is_usable {
            eprintln!("not tested: cannot mount a loop device");
        }
        is_usable.then_some(volume)
    }

    fn root(&self) -> PathBuf {
        self.0.path().join("root")
    }

    fn engine(&self) -> RocksEngine {
        RocksEngine::new(self.root().join("engine"), MEMORY_BYTES)
    }

    fn mount(&self) -> bool {
        self.shell("mount -o loop image root")
    }

    /// A mount namespace that anybody has made meanwhile keeps the stopped file system alive, and
    /// mounting the image would then only find that again.
    fn restore_power(&self) {
        let detach = r#"umount root && while [ -n "$(losetup -j image)" ]; do sleep 0.1; done"#;
        assert!(self.shell(detach) && self.mount());
    }

    fn shell(&self, script: &str) -> bool {
        Command::new("sh").args(["-c", script]).current_dir(&self.0).status().unwrap().success()
    }

    /// Stops the file system without letting it write anything more, not even its journal.
    #[allow(unsafe_code, reason = "an ioctl")]
    fn cut_power(&self) {
        const SHUTDOWN: u32 = 0x8004_587d;
        const NO_LOG_FLUSH: u32 = 2;
        let root = File::open(self.root()).unwrap();
        // SAFETY: the descriptor is open, and this request only reads the one integer.
        assert_eq!(unsafe { libc::ioctl(root.as_raw_fd(), SHUTDOWN as _, &NO_LOG_FLUSH) }, 0);
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        self.shell("umount --quiet --lazy root");
    }
}

/// Write `number` clears all that came before it, and leaves rows that name it.
async fn write(engine: &dyn Engine, number: u32) -> Result<(), EngineError> {
    let rows = (number..number + ROWS).map(|key| (key.to_be_bytes().to_vec(), Some(value(number))));
    let batch = SimpleBatch {
        clears: vec![Vec::new()..number.to_be_bytes().to_vec()],
        rows: rows.collect(),
    };
    engine.write(Arc::new(batch), number.to_be_bytes().to_vec()).await
}

fn value(number: u32) -> Vec<u8> {
    number.to_be_bytes().repeat(200)
}

/// Opens the engine, checks that it holds exactly the write that it says, and returns its number.
async fn open_and_check(engine: &dyn Engine) -> u32 {
    let metadata = engine.open().await.unwrap();
    let number = metadata.map_or(0, |metadata| u32::from_be_bytes(metadata.try_into().unwrap()));
    let everything = Limit { rows: usize::MAX, bytes: usize::MAX };
    let rows = engine.scan(b""..KEY_END, Direction::Forward, everything).await.unwrap();
    assert_eq!(rows.iter().len() as u32, if number == 0 { 0 } else { ROWS });
    assert!(
        rows.iter().zip(number..).all(|(row, key)| row == (&key.to_be_bytes(), &value(number)))
    );
    number
}

/// Writes until that fails. Returns the last write that was made durable, and the error.
///
/// A sync that races with the file system's shutdown can succeed without effect. A machine without
/// power would not hear that answer, so none counts once `is_off`.
async fn write_until_failure(
    engine: &dyn Engine,
    mut durable: u32,
    is_off: &AtomicBool,
) -> (u32, EngineError) {
    let mut written = durable;
    loop {
        let round = async {
            for number in written + 1..=written + 5 {
                write(engine, number).await?;
            }
            engine.make_durable().await
        };
        match round.await {
            Ok(()) => written += 5,
            Err(error) => return (durable, error),
        }
        if !is_off.load(SeqCst) {
            durable = written;
        }
    }
}

#[test]
fn a_power_cut_leaves_the_end_of_some_write_and_all_that_was_durable() {
    let Some(volume) = Volume::new() else { return };
    let mut durable = 0;
    for round in 0..12 {
        let engine = volume.engine();
        let found = block_on(open_and_check(&engine));
        assert!(found >= durable, "write {durable} was durable, but {found} came back");
        let error;
        let is_off = AtomicBool::new(false);
        (durable, error) = std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(Duration::from_millis(17 * round));
                is_off.store(true, SeqCst);
                volume.cut_power();
            });
            block_on(write_until_failure(&engine, found, &is_off))
        });
        assert!(matches!(error, EngineError::Io(_)), "{error} would have the store quarantined");
        drop(engine);
        volume.restore_power();
    }
}

/// The test above ignores answers from after the cut, so it would miss a swallowed error.
#[test]
fn a_sync_that_begins_after_a_power_cut_fails() {
    let Some(volume) = Volume::new() else { return };
    block_on(async {
        let engine = volume.engine();
        open_and_check(&engine).await;
        write(&engine, 1).await.unwrap();
        volume.cut_power();
        let answer = engine.make_durable().await;
        assert!(matches!(answer, Err(EngineError::Io(_))), "{answer:?}");
    });
}

#[test]
fn a_full_disk_can_be_read_and_is_written_again_once_there_is_room() {
    let Some(volume) = Volume::new() else { return };
    block_on(async {
        let engine = volume.engine();
        open_and_check(&engine).await;
        write(&engine, 1).await.unwrap();
        engine.make_durable().await.unwrap();

        let path = volume.root().join("ballast");
        let mut ballast = File::create(&path).unwrap();
        for _ in 0..3 {
            while ballast.write_all(&[0; 1024]).is_ok() {}
            ballast.sync_all().unwrap();
            let failure = write_until_failure(&engine, 1, &AtomicBool::new(false)).await;
            assert_eq!(failure, (1, EngineError::DiskFull));
            while ballast.write_all(&[0; 1024]).is_ok() {}
            assert_eq!(open_and_check(&engine).await, 1);
        }

        drop(ballast);
        std::fs::remove_file(path).unwrap();
        assert_eq!(open_and_check(&engine).await, 1);
        write(&engine, 2).await.unwrap();
        engine.make_durable().await.unwrap();
        assert_eq!(open_and_check(&engine).await, 2);
    });
}

/// Churns until a write fails, and returns the last one that was made durable while the power was on.
async fn churn_until_failure(
    engine: &dyn Engine,
    churn: &mut Churn,
    is_off: &AtomicBool,
) -> (u32, EngineError) {
    let mut durable = churn.writes;
    loop {
        let round = async {
            for _ in 0..7 {
                churn.write(engine).await?;
            }
            engine.make_durable().await
        };
        match round.await {
            Ok(()) if !is_off.load(SeqCst) => durable = churn.writes,
            Ok(()) => {}
            Err(error) => return (durable, error),
        }
    }
}

/// In all, several times the volume's size is written.
#[test]
fn a_power_cut_while_garbage_is_collected_loses_nothing_durable() {
    let Some(volume) = Volume::new() else { return };
    let mut durable = 0;
    for round in 0..12 {
        let engine = volume.engine();
        let mut churn = block_on(Churn::open_and_check(&engine));
        assert!(churn.writes >= durable, "{durable} was durable, but {} came back", churn.writes);
        (0..100).for_each(|_| block_on(churn.write(&engine)).unwrap());
        block_on(engine.make_durable()).unwrap();
        let error;
        let is_off = AtomicBool::new(false);
        (durable, error) = std::thread::scope(|scope| {
            scope.spawn(|| {
                std::thread::sleep(Duration::from_millis(7 * round));
                is_off.store(true, SeqCst);
                volume.cut_power();
            });
            block_on(churn_until_failure(&engine, &mut churn, &is_off))
        });
        assert!(matches!(error, EngineError::Io(_)), "{error} would have the store quarantined");
        drop(engine);
        volume.restore_power();
    }
    assert!(block_on(Churn::open_and_check(&volume.engine())).writes >= durable);
}

#[test]
fn a_disk_that_fills_while_garbage_is_collected_loses_nothing_durable() {
    let Some(volume) = Volume::new() else { return };
    let (engine, path) = (volume.engine(), volume.root().join("ballast"));
    for _ in 0..5 {
        let mut churn = block_on(Churn::open_and_check(&engine));
        (0..100).for_each(|_| block_on(churn.write(&engine)).unwrap());
        block_on(engine.make_durable()).unwrap();
        let (mut ballast, is_over) = (File::create(&path).unwrap(), AtomicBool::new(false));
        let (durable, error) = std::thread::scope(|scope| {
            scope.spawn(|| {
                while !is_over.load(SeqCst) {
                    _ = ballast.write_all(&[0; 1 << 16]);
                }
            });
            let failure = block_on(churn_until_failure(&engine, &mut churn, &is_over));
            is_over.store(true, SeqCst);
            failure
        });
        assert_eq!(error, EngineError::DiskFull);
        assert!(block_on(Churn::open_and_check(&engine)).writes >= durable);
        drop(ballast);
        std::fs::remove_file(&path).unwrap();
    }
}
