//! [`Custody`] on a real disk, for any engine that keeps a store in one folder.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use super::{Custody, Header, Listing, Place, header_files};
use crate::pool::Pool;
use crate::{Engine, Pending, Result};

const OWNER_PREFIX: &str = "owner-";
/// What is left of a store that is being erased. It is removed unread, so no person may think of this name.
const TRASH: &str = ".half-erased-by-ledgerline";

/// Makes what [`Custody::damaged`] returns, from the store's folder.
type DamagedEngine = dyn Fn(PathBuf, usize) -> Rc<dyn Engine>;

/// A folder with one folder for each store, named by its [`Place`]. Others in it are never touched.
pub struct Folders {
    root: PathBuf,
    live: Rc<dyn Engine>,
    damaged: Box<DamagedEngine>,
    /// One thread, which keeps the changes in order.
    pool: Pool,
}

impl Folders {
    /// `live` must keep its files in the folder of [`Place::Live`] under `root`.
    pub fn new(root: PathBuf, live: Rc<dyn Engine>, damaged: Box<DamagedEngine>) -> Self {
        Self { root, live, damaged, pool: Pool::new("engine-custody", 1) }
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
        self.run(|root| {
            remove_folder(&root.join(TRASH))?;
            let mut listing = Listing::default();
            for name in names_in(root)? {
                listing.owner_files.extend(name.strip_prefix(OWNER_PREFIX).map(String::from));
                let Some(place) = Place::parse(&name) else { continue };
                let store = root.join(name);
                let header = header_files::read(&store).map_err(Into::into);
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
        self.run(move |root| {
            let store = path_of(root, place);
            if place == Place::Live {
                create_store(&store)?;
            }
            header_files::write(&store, &header)
        })
    }

    fn mend_header(&self, place: Place, header: Header) -> Pending<()> {
        self.run(move |root| header_files::mend(&path_of(root, place), &header))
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
