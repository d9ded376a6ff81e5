//! [`Custody`] on a real disk, for any engine that keeps a store in one folder.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::Arc;
use std::time::SystemTime;

use parking_lot::Mutex;

use super::{Custody, Header, Listing, Place, header_files};
use crate::pool::Pool;
use crate::{Engine, Pending, Result};

const OWNER_PREFIX: &str = "owner-";
/// What is left of a store that is being erased. It is removed unread, so no person may think of this name.
const TRASH: &str = ".half-erased-by-ledgerline";

/// Makes what [`Custody::damaged`] returns, from the store's folder.
type DamagedEngine = dyn Fn(PathBuf, usize) -> Rc<dyn Engine>;

/// The folders that have been seen with a header, whatever their names are now.
#[derive(Clone, Default)]
struct Headed(Arc<Mutex<BTreeSet<FolderId>>>);

/// The device, the inode, and the time of birth, since an inode is reused.
type FolderId = (u64, u64, Option<SystemTime>);

impl Headed {
    fn id_of(store: &Path) -> Option<FolderId> {
        fs::metadata(store).ok().map(|it| (it.dev(), it.ino(), it.created().ok()))
    }

    fn note(&self, store: &Path) {
        self.0.lock().extend(Self::id_of(store));
    }

    fn has(&self, store: &Path) -> bool {
        Self::id_of(store).is_some_and(|id| self.0.lock().contains(&id))
    }
}

/// A folder with one folder for each store, named by its [`Place`]. Others in it are never touched.
pub struct Folders {
    root: PathBuf,
    live: Rc<dyn Engine>,
    damaged: Box<DamagedEngine>,
    /// One thread, which keeps the changes in order.
    pool: Pool,
    headed: Headed,
}

impl Folders {
    /// `live` must keep its files in the folder of [`Place::Live`] under `root`.
    pub fn new(root: PathBuf, live: Rc<dyn Engine>, damaged: Box<DamagedEngine>) -> Self {
        Self {
            root,
            live,
            damaged,
            pool: Pool::new("engine-custody", 1),
            headed: Headed::default(),
        }
    }

    fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce(&Path) -> io::Result<T> + Send + 'static,
    ) -> Pending<T> {
        let root = self.root.clone();
        self.pool.run(move || Ok(job(&root)?))
    }
}

impl Custody for Folders {
    fn list(&self) -> Pending<Listing> {
        let headed = self.headed.clone();
        self.run(move |root| {
            remove_folder(&root.join(TRASH))?;
            let mut listing = Listing::default();
            for name in names_in(root)? {
                listing.owner_files.extend(name.strip_prefix(OWNER_PREFIX).map(String::from));
                let Some(place) = Place::parse(&name) else { continue };
                let store = root.join(name);
                let header = header_files::read(&store).map_err(Into::into);
                if let Ok(Some(_)) = header {
                    headed.note(&store);
                }
                if place != Place::Live || header != Ok(None) || !is_unbegun(&store)? {
                    listing.stores.push((place, header));
                }
            }
            listing.stores.sort_by_key(|(place, _)| *place);
            Ok(listing)
        })
    }

    fn live(&self) -> Rc<dyn Engine> {
        self.live.clone()
    }

    fn damaged(&self, place: Place, sharers: usize) -> Rc<dyn Engine> {
        assert_ne!(place, Place::Live);
        (self.damaged)(path_of(&self.root, place), sharers)
    }

    fn write_header(&self, place: Place, header: Header) -> Pending<()> {
        let headed = self.headed.clone();
        self.run(move |root| {
            let store = path_of(root, place);
            if place == Place::Live {
                create_store(&store)?;
            }
            header_files::write(&store, &header).inspect(|()| headed.note(&store))
        })
    }

    fn mend_header(&self, place: Place, header: Header) -> Pending<()> {
        let headed = self.headed.clone();
        self.run(move |root| {
            let store = path_of(root, place);
            let header = headed.has(&store).then_some(&header);
            header_files::mend(&store, header).inspect(|()| headed.note(&store))
        })
    }

    fn rename(&self, from: Place, to: Place) -> Pending<()> {
        self.run(move |root| {
            fs::rename(path_of(root, from), path_of(root, to))?;
            sync_folder(root)
        })
    }

    fn erase(&self, place: Place) -> Pending<()> {
        self.run(move |root| {
            let (store, trash) = (path_of(root, place), root.join(TRASH));
            remove_folder(&trash)?;
            // Renamed first, so that a crash cannot leave half a store.
            if store.try_exists()? {
                fs::rename(store, &trash)?;
                sync_folder(root)?;
            }
            remove_folder(&trash)
        })
    }

    fn remove_owner_files(&self) -> Pending<()> {
        self.run(|root| {
            for name in names_in(root)?.iter().filter(|name| name.starts_with(OWNER_PREFIX)) {
                fs::remove_file(root.join(name))?;
                sync_folder(root)?;
            }
            Ok(())
        })
    }
}

pub fn path_of(root: &Path, place: Place) -> PathBuf {
    root.join(place.to_string())
}

/// Durably makes the folder of a store, and the one around it, unless they are there.
pub fn create_store(store: &Path) -> io::Result<()> {
    fs::create_dir_all(store)?;
    store.ancestors().skip(1).take(2).filter(|folder| folder.is_dir()).try_for_each(sync_folder)
}

/// Durably makes a folder for [`Place::Leftovers`] beside `store`, which is of the same owner.
pub fn create_leftovers(store: &Path) -> Result<PathBuf> {
    let root = store.parent().expect("a store is in a folder of stores");
    let place = Place::first_free(Place::Leftovers, |place| path_of(root, place).exists())?;
    let folder = path_of(root, place);
    fs::create_dir(&folder)?;
    sync_folder(root)?;
    // Without a header the files are only kept for longer.
    if let Ok(Some(header)) = header_files::read(store) {
        _ = header_files::write(&folder, &Header { place, ..header });
    }
    Ok(folder)
}

/// Whether the folder has at most what a crash leaves of a first header.
fn is_unbegun(store: &Path) -> io::Result<bool> {
    let is_no_data = |name: &str| header_files::NAMES.contains(&name) || name == "lost+found";
    Ok(names_in(store)?.iter().all(|name| is_no_data(name)))
}

pub fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    if !folder.try_exists()? {
        return Ok(Vec::new());
    }
    fs::read_dir(folder)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
}

fn sync_folder(folder: &Path) -> io::Result<()> {
    File::open(folder)?.sync_all()
}

pub fn remove_folder(folder: &Path) -> io::Result<()> {
    if folder.try_exists()? { fs::remove_dir_all(folder) } else { Ok(()) }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;

    use super::*;
    use crate::{Immediate, ModelDisk};

    #[test]
    fn a_header_is_mended_only_in_a_folder_that_has_had_one() {
        let root = tempfile::tempdir().unwrap();
        let engine = || ModelDisk::new().engine(Rc::new(Immediate));
        let custody = Folders::new(root.path().into(), engine(), Box::new(move |_, _| engine()));
        let (store, header) =
            (path_of(root.path(), Place::Live), Header { place: Place::Live, owner: vec![1] });
        block_on(custody.write_header(Place::Live, header.clone())).unwrap();
        header_files::NAMES.iter().for_each(|name| fs::remove_file(store.join(name)).unwrap());
        block_on(custody.mend_header(Place::Live, header.clone())).unwrap();
        assert_eq!(header_files::read(&store).unwrap().as_ref(), Some(&header));

        fs::rename(&store, root.path().join("moved")).unwrap();
        fs::create_dir(&store).unwrap();
        assert!(block_on(custody.mend_header(Place::Live, header)).is_err());
        assert_eq!(header_files::read(&store).unwrap(), None);
    }
}
