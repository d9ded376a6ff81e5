//! Testing the disk by a small write every few seconds.
//!
//! A node without a role writes nothing, and so would look like a sound spare for ever, whatever had
//! become of its disk. Only `status` goes by this test: it moves no role.
//!
//! The test's file also shows whether the folder has been emptied or moved. The roles would go on with files that no
//! restart finds. Single files that have gone are put back, and the test fails for as long as they cannot be.

use std::{cell::Cell, io, sync::Arc, time::Duration};

use ledgerline_protocol::status::DiskTest;
use ledgerline_runtime::{Disk, File, FolderState, Instant, Runtime};

/// Nothing ever reads it.
const FILE_NAME: &str = "disk-test";
const INTERVAL: Duration = Duration::from_secs(3);
/// Between tests after one that has failed, or has taken longer than this.
const INTERVAL_IN_DOUBT: Duration = Duration::from_millis(200);
/// Any disk has a slow write now and then. So one alone counts for this much less.
const LONE_DELAY_DIVISOR: u32 = 4;

#[derive(Default)]
pub(super) struct DiskTester {
    /// How long the last three tests took, the latest first.
    times: Cell<[Duration; 3]>,
    has_failed: Cell<bool>,
    testing_since: Cell<Option<Instant>>,
}

impl DiskTester {
    pub fn report(&self, now: Instant) -> DiskTest {
        if self.has_failed.get() {
            return DiskTest::Failed;
        }
        let times @ [last, before, _] = self.times.get();
        let so_far = self.testing_since.get().map_or(Duration::ZERO, |at| now - at);
        // The test that is under way may take seconds more, and has proved this much already.
        let usual = median(times).max(median([so_far, last, before]));
        DiskTest::Took(usual.max(last.max(so_far) / LONE_DELAY_DIVISOR))
    }

    /// Ends only if the test's file is deleted or moved.
    pub async fn run(&self, runtime: &Runtime, disks: &[Arc<dyn Disk>]) {
        let mut files: Vec<Option<Arc<dyn File>>> = vec![None; disks.len()];
        loop {
            let began = runtime.now();
            self.testing_since.set(Some(began));
            let mut lacks_files = false;
            for (disk, file) in disks.iter().zip(&mut files) {
                match disk.put_back_files(FILE_NAME).await {
                    Ok(FolderState::Whole) => {}
                    Ok(FolderState::Erased) => return,
                    Err(error) => {
                        lacks_files = true;
                        if !self.has_failed.get() {
                            tracing::warn!(%error, "a restart would not find all of this node's files");
                        }
                    }
                }
                *file = write(&**disk, file.take()).await.ok();
            }
            self.testing_since.set(None);
            self.has_failed.set(lacks_files || files.iter().any(Option::is_none));
            self.times.update(|[last, before, _]| [runtime.now() - began, last, before]);
            let was_slow = self.times.get()[..2].iter().any(|time| *time > INTERVAL_IN_DOUBT);
            let is_in_doubt = was_slow || self.has_failed.get();
            runtime.sleep(if is_in_doubt { INTERVAL_IN_DOUBT } else { INTERVAL }).await;
        }
    }
}

/// Call this before the node closes its files, since a deleted one then goes for good.
pub(super) async fn put_back_files(disks: &[Arc<dyn Disk>]) {
    for disk in disks {
        if let Err(error) = disk.put_back_files(FILE_NAME).await {
            tracing::error!(%error, "the next start will not find all of this node's files");
        }
    }
}

fn median(mut times: [Duration; 3]) -> Duration {
    times.sort();
    times[1]
}

async fn write(disk: &dyn Disk, file: Option<Arc<dyn File>>) -> io::Result<Arc<dyn File>> {
    let file = match file {
        Some(file) => file,
        None => disk.create(FILE_NAME).await?,
    };
    file.write(0, vec![0; file.block_bytes()].into()).await?;
    Ok(file)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_slow_test_counts_before_it_has_ended() {
        let (tester, second) = (DiskTester::default(), Duration::from_secs(1));
        tester.times.set([2 * second, Duration::ZERO, Duration::ZERO]);
        assert_eq!(tester.report(Instant(second)), DiskTest::Took(second / 2));
        tester.testing_since.set(Some(Instant(Duration::ZERO)));
        assert_eq!(tester.report(Instant(second)), DiskTest::Took(second));
    }
}
