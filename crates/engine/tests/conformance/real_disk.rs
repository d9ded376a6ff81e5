//! The same owner on ext4, whose direct I/O needs whole sectors, and which fails in its own ways.

use std::fs::File;
use std::io::Write;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;

use ledgerline_engine::{Engine, EngineError};
use rand::Rng;

use crate::owner::Owner;
use crate::volume::Volume;
use crate::{Subject, during};

const POWER_CUTS: usize = 8;
const FILLS: usize = 2;
/// Enough to overwrite the store's data, so that garbage is being collected.
const ROUNDS_BEFORE_A_FAULT: usize = 12;

pub fn check(subject: &Subject, sector_bytes: usize, seed: u64) {
    let Some(volume) = Volume::in_memory(sector_bytes) else { return };
    let (mut owner, folder) = (Owner::new(seed, subject.load), volume.root().join("stores"));
    for boot in 0..POWER_CUTS + FILLS {
        owner = owner.fork(owner.durable);
        let engine = subject.engine(&folder, boot);
        during(format!("boot {boot}"), || {
            owner.open_and_check(&*engine).unwrap();
            // Half of the cuts come soon after the opening.
            for _ in 0..if boot % 4 < 2 { ROUNDS_BEFORE_A_FAULT } else { 0 } {
                owner.write_and_read(&*engine).and_then(|()| owner.make_durable(&*engine)).unwrap();
            }
            match boot < POWER_CUTS {
                true => cut_power(&mut owner, &*engine, &volume),
                false => fill(&mut owner, &*engine, &volume),
            }
        });
        drop(engine);
        if boot < POWER_CUTS {
            volume.restore_power();
        }
    }
    owner.open_and_check(&*subject.engine(&folder, 0)).unwrap();
}

fn cut_power(owner: &mut Owner, engine: &dyn Engine, volume: &Volume) {
    let (delay, is_off) =
        (Duration::from_millis(owner.random.random_range(0..200)), AtomicBool::new(false));
    let error = std::thread::scope(|scope| {
        scope.spawn(|| {
            std::thread::sleep(delay);
            is_off.store(true, SeqCst);
            volume.cut_power();
        });
        write_until_failure(owner, engine, &is_off)
    });
    assert!(matches!(error, EngineError::Io(_)), "{error} would have the store quarantined");
}

fn fill(owner: &mut Owner, engine: &dyn Engine, volume: &Volume) {
    let path = volume.root().join("ballast");
    let mut ballast = File::create(&path).unwrap();
    let (go_on, told) = std::sync::mpsc::channel::<()>();
    let error = std::thread::scope(|scope| {
        scope.spawn(move || {
            while told.try_recv() == Err(std::sync::mpsc::TryRecvError::Empty) {
                _ = ballast.write_all(&[0; 1 << 16]);
            }
        });
        // Dropped by a panic too.
        let _go_on = go_on;
        write_until_failure(owner, engine, &AtomicBool::new(false))
    });
    assert_eq!(error, EngineError::DiskFull);
    owner.open_and_check(engine).unwrap();
    std::fs::remove_file(path).unwrap();
}

/// A sync that races with the file system's shutdown can succeed without effect. A machine without
/// power would not hear that answer, so none counts once `is_off`.
fn write_until_failure(owner: &mut Owner, engine: &dyn Engine, is_off: &AtomicBool) -> EngineError {
    loop {
        let heard = owner.durable;
        let written = (0..2).try_for_each(|_| owner.write_and_read(engine));
        if let Err(error) = written.and_then(|()| owner.make_durable(engine)) {
            return error;
        }
        if is_off.load(SeqCst) {
            owner.durable = heard;
        }
    }
}
