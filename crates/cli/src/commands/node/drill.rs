//! Faults on request, for benchmarks: the kinds that a signal cannot cause from outside.

use std::{io, path::PathBuf, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use ledgerline_runtime::{Disk, File, FolderState, Signal};
use ledgerline_server::NodeHandle;

use crate::local::Drill;

const POLL: Duration = Duration::from_millis(20);

/// From now on the node suffers whatever [`Drill`] is in its folder. Returns the disk that it must use.
pub fn start(data_dir: PathBuf, disk: Arc<dyn Disk>, handle: NodeHandle) -> Arc<dyn Disk> {
    let delay = Signal::<Duration>::default();
    let slowed = Slowed { inner: disk, delay: delay.clone() };
    tokio::spawn(async move {
        loop {
            let drill = Drill::read(&data_dir);
            delay.set(drill.disk_delay);
            handle.hold_storage_back(drill.storage_lag);
            tokio::time::sleep(POLL).await;
        }
    });
    Arc::new(slowed)
}

struct Slowed<T: ?Sized> {
    inner: Arc<T>,
    delay: Signal<Duration>,
}

type Done<T> = BoxFuture<'static, io::Result<T>>;

impl Slowed<dyn Disk> {
    fn slowed(&self, file: Done<Arc<dyn File>>) -> Done<Arc<dyn File>> {
        let delay = self.delay.clone();
        async move { Ok(Arc::new(Slowed { inner: file.await?, delay }) as _) }.boxed()
    }
}

impl Disk for Slowed<dyn Disk> {
    fn list(&self) -> Done<Vec<String>> {
        self.inner.list()
    }

    fn create(&self, name: &str) -> Done<Arc<dyn File>> {
        self.slowed(self.inner.create(name))
    }

    fn open(&self, name: &str) -> Done<Arc<dyn File>> {
        self.slowed(self.inner.open(name))
    }

    fn rename(&self, from: &str, to: &str) -> Done<()> {
        self.inner.rename(from, to)
    }

    fn remove(&self, name: &str) -> Done<()> {
        self.inner.remove(name)
    }

    fn put_back_files(&self, sentinel: &str) -> Done<FolderState> {
        self.inner.put_back_files(sentinel)
    }

    fn free_bytes(&self) -> u64 {
        self.inner.free_bytes()
    }

    fn volume(&self) -> Option<u64> {
        self.inner.volume()
    }
}

impl File for Slowed<dyn File> {
    fn read(&self, offset: u64, len: usize) -> Done<Bytes> {
        self.inner.read(offset, len)
    }

    fn block_bytes(&self) -> usize {
        self.inner.block_bytes()
    }

    fn read_uncached(&self, offset: u64, len: usize) -> Done<Bytes> {
        self.inner.read_uncached(offset, len)
    }

    fn write(&self, offset: u64, bytes: Bytes) -> Done<()> {
        let (written, delay) = (self.inner.write(offset, bytes), self.delay.get());
        if delay.is_zero() {
            return written;
        }
        written.then(move |result| tokio::time::sleep(delay).map(|()| result)).boxed()
    }
}
