//! A backup in a folder that the nodes and the operator's commands share.
//!
//! The folder may be unmounted at any moment. The mount point that is left would read as empty, and
//! keep writes on this machine. So each request opens the folder, checks that it is the same one, and
//! reaches every file through that handle.

use std::{
    fs::{self, DirBuilder, File, Metadata, Permissions},
    io::{self, ErrorKind, Write},
    os::{
        fd::AsRawFd,
        unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown},
    },
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;
use futures::{
    FutureExt, SinkExt, StreamExt, TryFutureExt, channel::mpsc, executor::block_on,
    future::BoxFuture, stream::BoxStream,
};
use ledgerline_backup::repository::{FOLDERS, ID, MANIFESTS};
use ledgerline_runtime::ObjectStore;
use tokio::runtime::Handle;

use crate::{
    object_stores::{NAMES_AHEAD_MAX, io_threads, listing},
    privacy,
};

/// The root of a file system has this folder even when empty, and only the superuser may read it.
const LOST_AND_FOUND: &str = "lost+found";

pub struct FolderStore {
    path: Arc<Path>,
    identity: (u64, u64),
    /// The backup's id, as it was stored when the folder was opened.
    label: Option<Bytes>,
    io: Handle,
}

impl FolderStore {
    pub fn open(path: PathBuf) -> io::Result<Self> {
        let folder = fs::metadata(&path)?;
        if !folder.is_dir() {
            return Err(ErrorKind::NotADirectory.into());
        }
        if path.join(ID).is_file() {
            privacy::close_folder(&path, &FOLDERS);
        }
        let label = fs::read(path.join(ID)).ok().map(Bytes::from);
        Ok(Self { path: path.into(), identity: identity(&folder), label, io: io_threads()? })
    }

    /// Runs `request` with a path that leads to the folder, whatever is mounted or renamed meanwhile.
    fn run<T: Send + 'static>(
        &self,
        name: &str,
        request: impl FnOnce(&Path, &str) -> io::Result<T> + Send + 'static,
    ) -> BoxFuture<'static, io::Result<T>> {
        let (path, expected, name) = (self.path.clone(), self.identity, name.to_owned());
        let task = self.io.spawn_blocking(move || {
            let check = |found: Metadata| match identity(&found) == expected {
                true => Ok(()),
                false => Err(io::Error::other("its folder has been unmounted or replaced")),
            };
            let outcome = File::open(&path).and_then(|handle| {
                let root = PathBuf::from(format!("/proc/self/fd/{}", handle.as_raw_fd()));
                check(fs::metadata(&root)?)?;
                let outcome = request(&root, &name)?;
                check(fs::metadata(&path)?).map(|()| outcome)
            });
            outcome.map_err(|it| io::Error::other(format!("{}: {it}", path.join(name).display())))
        });
        async { task.await? }.boxed()
    }
}

impl ObjectStore for FolderStore {
    fn put(&self, name: &str, bytes: Bytes) -> BoxFuture<'static, io::Result<()>> {
        self.run(name, move |root, name| write(root, name, &bytes))
    }

    fn replace(&self, name: &str, bytes: Bytes) -> BoxFuture<'static, io::Result<()>> {
        self.put(name, bytes)
    }

    fn get(&self, name: &str) -> BoxFuture<'static, io::Result<Option<Bytes>>> {
        let read = |root: &Path, name: &str| found(fs::read(root.join(name)).map(Bytes::from));
        let (first, name) = (self.run(name, read), name.to_owned());
        let (path, label, io) = (self.path.to_path_buf(), self.label.clone(), self.io.clone());
        // A writer must begin anew in a folder that has been mounted again, which may be an older copy.
        // A reader checks each file, and so may go on in any that has the same backup.
        let again = async move |error| match io.spawn_blocking(|| Self::open(path)).await? {
            Ok(store) if label.is_some() && store.label == label => store.run(&name, read).await,
            _ => Err(error),
        };
        first.or_else(again).boxed()
    }

    fn list(&self, folder: &str) -> BoxStream<'static, io::Result<(String, u64)>> {
        let (mut sender, listed) = mpsc::channel(NAMES_AHEAD_MAX);
        let walk = self.run(folder, move |root, folder| {
            let mut folders = vec![PathBuf::from(folder)];
            while let Some(folder) = folders.pop() {
                for entry in found(fs::read_dir(root.join(&folder)))?.into_iter().flatten() {
                    let path = folder.join(entry?.file_name());
                    let name = path.to_string_lossy().into_owned();
                    if name == LOST_AND_FOUND || is_draft(&name) {
                        continue;
                    }
                    let Some(metadata) = found(fs::metadata(root.join(&path)))? else { continue };
                    if metadata.is_dir() {
                        folders.push(path);
                    } else if block_on(sender.send((name, metadata.len()))).is_err() {
                        return Ok(());
                    }
                }
            }
            Ok(())
        });
        listing(listed, walk).boxed()
    }

    fn compute(&self, work: Box<dyn FnOnce() + Send>) {
        self.io.spawn_blocking(work);
    }

    fn delete(&self, name: &str) -> BoxFuture<'static, io::Result<()>> {
        self.run(name, |root, name| found(fs::remove_file(root.join(name))).map(drop))
    }
}

fn write(root: &Path, name: &str, bytes: &[u8]) -> io::Result<()> {
    let (top, path) = (fs::metadata(root)?, root.join(name));
    let shared = privacy::shared_bits(&top);
    let hand_over = |file: &File, mode| {
        // What a command writes as root must stay within the nodes' reach.
        if rustix::process::geteuid().is_root() {
            let nodes = fs::metadata(root.join(MANIFESTS)).map_or(top.uid(), |it| it.uid());
            _ = fchown(file, Some(nodes), None);
        }
        // Some shared file systems have no modes.
        _ = file.set_permissions(Permissions::from_mode(mode));
    };
    let folder = path.parent().expect("it is under the root");
    match DirBuilder::new().mode(0o700).create(folder) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
        outcome => {
            outcome?;
            let made = File::options().read(true).custom_flags(libc::O_NOFOLLOW).open(folder)?;
            hand_over(&made, 0o700 | shared | (top.mode() & libc::S_ISGID));
        }
    }

    let draft = root.join(format!("{name}#{}", rand::random::<u64>()));
    let mut file = File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
    // The id is no secret. An operator writes it, and nodes of any user must read it.
    hand_over(&file, if name == ID { 0o644 } else { 0o600 | (shared & 0o060) });
    let placed = file.write_all(bytes).and_then(|()| file.sync_all());
    placed.and_then(|()| fs::rename(&draft, &path)).inspect_err(|_| _ = fs::remove_file(&draft))?;
    // Another request may have made the folder, and not yet synced its name.
    [folder, root].into_iter().try_for_each(|folder| File::open(folder)?.sync_all())
}

/// Whether a file is one that is still being written, or whose writer was killed.
fn is_draft(name: &str) -> bool {
    name.rsplit_once('#').is_some_and(|(_, number)| number.parse::<u64>().is_ok())
}

fn identity(folder: &Metadata) -> (u64, u64) {
    (folder.dev(), folder.ino())
}

fn found<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(it) if matches!(it.kind(), ErrorKind::NotFound | ErrorKind::IsADirectory) => Ok(None),
        outcome => outcome.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use futures::TryStreamExt;
    use tempfile::TempDir;

    use super::*;

    fn store() -> (TempDir, PathBuf, FolderStore) {
        let root = tempfile::tempdir().unwrap();
        let path = root.path().join("shared");
        fs::create_dir(&path).unwrap();
        (root, path.clone(), FolderStore::open(path).unwrap())
    }

    /// Leaves an empty folder at `path`, as unmounting does, and returns where the old one is.
    fn unmount(path: &Path) -> PathBuf {
        let away = path.with_file_name("away");
        fs::rename(path, &away).unwrap();
        fs::create_dir(path).unwrap();
        away
    }

    #[tokio::test]
    async fn only_reads_go_on_in_a_backup_that_has_been_mounted_anew() {
        let (_root, path, _) = store();
        fs::write(path.join(ID), "id").unwrap();
        let store = FolderStore::open(path.clone()).unwrap();
        unmount(&path);
        assert!(store.get(ID).await.is_err());
        fs::write(path.join(ID), "id").unwrap();
        assert_eq!(store.get(ID).await.unwrap().unwrap(), "id");
        assert!(store.put("logs/1", Bytes::new()).await.is_err());
    }

    #[tokio::test]
    async fn a_listing_has_no_drafts_and_stays_out_of_the_lost_and_found_of_a_file_system() {
        let (_root, _, store) = store();
        for name in ["backup", "logs/1", "logs/2#1", "lost+found/2"] {
            store.put(name, Bytes::new()).await.unwrap();
        }
        let names: Vec<_> = store.list("").map_ok(|(name, _)| name).try_collect().await.unwrap();
        assert_eq!(names, ["backup", "logs/1"]);
    }

    #[tokio::test]
    async fn a_folder_that_is_unmounted_for_a_moment_takes_no_write_and_does_not_read_as_empty() {
        let (_root, path, store) = store();
        store.put("manifests/1", Bytes::new()).await.unwrap();

        let away = unmount(&path);
        assert!(store.put("logs/1", Bytes::new()).await.is_err(), "it took a write");
        assert!(store.replace("manifests/1", Bytes::new()).await.is_err());
        assert!(store.get("manifests/1").await.is_err());
        assert!(store.list("manifests").try_collect::<Vec<_>>().await.is_err());
        fs::rename(away, &path).expect("nothing was written to the mount point");
        assert_eq!(store.get("manifests/1").await.unwrap(), Some(Bytes::new()));
    }

    #[tokio::test]
    async fn a_request_fails_if_its_folder_is_unmounted_meanwhile() {
        let (_root, path, store) = store();
        let request = store.run("logs/1", move |root, name| {
            unmount(&path);
            write(root, name, b"")
        });
        assert!(request.await.is_err());
    }

    #[tokio::test]
    async fn a_request_stays_in_a_folder_that_goes_and_comes_back_meanwhile() {
        let (_root, path, store) = store();
        let request = store.run("logs/1", move |root, name| {
            let away = unmount(&path);
            write(root, name, b"commits")?;
            fs::remove_dir_all(&path).and_then(|()| fs::rename(away, path))
        });
        request.await.unwrap();
        assert_eq!(store.get("logs/1").await.unwrap().unwrap(), "commits");
    }

    #[tokio::test]
    async fn a_write_belongs_to_the_folders_owner_and_to_a_group_only_if_that_shares_it() {
        for (top, expected) in [(0o755, [0o700, 0o600]), (0o2770, [0o2770, 0o660])] {
            let (_root, path, store) = store();
            // Only root can give it away.
            _ = std::os::unix::fs::chown(&path, Some(4500), None);
            fs::set_permissions(&path, Permissions::from_mode(top)).unwrap();
            store.put("expired/1", Bytes::new()).await.unwrap();
            let made = ["expired", "expired/1"].map(|name| fs::metadata(path.join(name)).unwrap());
            assert!(made.iter().all(|it| it.uid() == fs::metadata(&path).unwrap().uid()));
            assert_eq!(made.map(|it| it.mode() & 0o7777), expected);
        }
    }
}
