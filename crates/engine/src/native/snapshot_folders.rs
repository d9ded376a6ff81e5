//! [`Snapshots`] on a real disk: `snapshots/NAME`, beside the stores.

use std::collections::BTreeSet;
use std::fs::{self, File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use super::NativeEngine;
use super::checkpoint::Checkpoint;
use super::store::Condition;
use crate::custody::folders::{create_store, names_in, remove_folder};
use crate::files::RealFolder;
use crate::pool::Pool;
use crate::{Engine, Pending, Snapshots};

const DRAFT: &str = ".half-saved";
const TRASH: &str = ".half-erased";

pub struct SnapshotFolders {
    live: NativeEngine,
    live_folder: PathBuf,
    root: PathBuf,
    engine_over: Box<dyn Fn(PathBuf) -> NativeEngine>,
    /// One thread, which keeps the changes in order.
    pool: Pool,
}

impl SnapshotFolders {
    pub fn new(live: NativeEngine, live_folder: PathBuf) -> Self {
        let (root, pool) =
            (live_folder.with_file_name("snapshots"), Pool::new("engine-snapshot", 1));
        // What a crash has left would hold disk space for ever.
        _ = [DRAFT, TRASH].map(|name| remove_folder(&root.join(name)));
        Self { engine_over: live.for_snapshots(), live, live_folder, root, pool }
    }
}

impl Snapshots for SnapshotFolders {
    fn save(&self, name: &str) -> Pending<()> {
        let (live, root, saved) =
            (self.live_folder.clone(), self.root.clone(), self.root.join(name));
        self.live.between_writes(move |store| {
            if !saved.try_exists()? {
                let draft = root.join(DRAFT);
                remove_folder(&draft)?;
                create_store(&draft)?;
                let linked = store.link_files(&|it| fs::hard_link(live.join(it), draft.join(it)));
                linked.inspect_err(|_| _ = remove_folder(&draft))?;
                File::open(&draft)?.sync_all()?;
                fs::rename(draft, saved)?;
            }
            Ok(File::open(root)?.sync_all()?)
        })
    }

    fn list(&self) -> Pending<Vec<(String, u64)>> {
        let (live, root) = (self.live_folder.clone(), self.root.clone());
        self.pool.run(move || {
            let shared = BTreeSet::from_iter(files_in(&live)?.iter().map(Metadata::ino));
            let measure = |name: String| {
                let files = files_in(&root.join(&name))?;
                let own = files.iter().filter(|file| !shared.contains(&file.ino()));
                Ok((name, own.map(Metadata::len).sum()))
            };
            names_in(&root)?.into_iter().filter(|it| root.join(it).is_dir()).map(measure).collect()
        })
    }

    fn metadata(&self, name: &str) -> Pending<Option<Vec<u8>>> {
        let folder = RealFolder::new(self.root.join(name));
        self.pool.run(move || {
            Ok(Checkpoint::read(&*folder, Condition::Damaged)?.and_then(|it| it.metadata))
        })
    }

    fn engine(&self, name: &str) -> Rc<dyn Engine> {
        Rc::new((self.engine_over)(self.root.join(name)))
    }

    fn erase(&self, name: &str) -> Pending<()> {
        let (root, saved) = (self.root.clone(), self.root.join(name));
        self.pool.run(move || {
            let trash = root.join(TRASH);
            remove_folder(&trash)?;
            if saved.try_exists()? {
                fs::rename(saved, &trash)?;
                File::open(root)?.sync_all()?;
            }
            Ok(remove_folder(&trash)?)
        })
    }
}

/// Leaves out a file that is removed meanwhile.
fn files_in(folder: &Path) -> io::Result<Vec<Metadata>> {
    let files = names_in(folder)?.into_iter().map(|name| fs::metadata(folder.join(name)));
    files.filter(|file| !file.as_ref().is_err_and(|it| it.kind() == ErrorKind::NotFound)).collect()
}
