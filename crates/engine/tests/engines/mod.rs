//! Running one test on each engine.

use std::path::PathBuf;

use ledgerline_engine::{Engine, Folders, NativeEngine, RocksEngine};

#[allow(dead_code, reason = "no test uses all of it")]
pub trait Subject: Engine + Sized {
    fn with_reserve(folder: PathBuf, memory_bytes: usize, reserve_bytes: u64) -> Self;
    fn into_custody(self) -> Folders;

    /// Takes the disk's reserve to be half the memory.
    fn new(folder: impl Into<PathBuf>, memory_bytes: usize) -> Self {
        Self::with_reserve(folder.into(), memory_bytes, memory_bytes as u64 / 2)
    }
}

impl Subject for RocksEngine {
    fn with_reserve(folder: PathBuf, memory_bytes: usize, reserve_bytes: u64) -> Self {
        Self::for_node(folder, memory_bytes, reserve_bytes, || {})
    }

    fn into_custody(self) -> Folders {
        self.into_custody()
    }
}

impl Subject for NativeEngine {
    fn with_reserve(folder: PathBuf, memory_bytes: usize, reserve_bytes: u64) -> Self {
        Self::new(folder, memory_bytes, reserve_bytes)
    }

    fn into_custody(self) -> Folders {
        self.into_custody()
    }
}

/// Makes the tests `rocks::NAME` and `native::NAME` of each function that is generic over a [`Subject`].
macro_rules! on_both_engines {
    ($($test:ident),* $(,)?) => {
        mod rocks {
            $(#[test]
            fn $test() {
                super::$test::<ledgerline_engine::RocksEngine>();
            })*
        }
        mod native {
            $(#[test]
            fn $test() {
                super::$test::<ledgerline_engine::NativeEngine>();
            })*
        }
    };
}
pub(crate) use on_both_engines;
