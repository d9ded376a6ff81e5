//! A file for data that does not fit in memory. It has no name, so it goes when the process does.

use std::{
    env, fs, io,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use ledgerline_runtime::File;

/// `/tmp` is often in memory.
const USUAL_FOLDER: &str = "/var/tmp";

/// It is made at its first use, and never synced.
#[derive(Default)]
pub struct Scratch(Arc<OnceLock<io::Result<fs::File>>>);

impl Scratch {
    fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce(&fs::File) -> io::Result<T> + Send + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        let file = self.0.clone();
        let job = tokio::task::spawn_blocking(move || {
            let folder = PathBuf::from(env::var_os("TMPDIR").unwrap_or(USUAL_FOLDER.into()));
            let named =
                |error: &io::Error| io::Error::other(format!("{}: {error}", folder.display()));
            let file =
                file.get_or_init(|| tempfile::tempfile_in(&folder)).as_ref().map_err(named)?;
            job(file).map_err(|error| named(&error))
        });
        job.map(|outcome| outcome?).boxed()
    }
}

impl File for Scratch {
    /// Fails at the end of the file.
    fn read(&self, offset: u64, len: usize) -> BoxFuture<'static, io::Result<Bytes>> {
        self.run(move |file| {
            let mut bytes = vec![0; len];
            file.read_exact_at(&mut bytes, offset).map(|()| bytes.into())
        })
    }

    fn write(&self, offset: u64, bytes: Bytes) -> BoxFuture<'static, io::Result<()>> {
        self.run(move |file| file.write_all_at(&bytes, offset))
    }
}
