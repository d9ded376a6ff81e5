//! A machine's disk: ext4 on a loop device if we may mount one, and otherwise a plain folder.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use ledgerline_rig::sandbox::run;
use rand::Rng;
use rand::seq::IndexedRandom;
use rustix::fs::{FallocateFlags, fallocate, syncfs};

use super::cable::Cable;

/// Images are sparse.
const IMAGE_BYTES: u64 = 2 << 30;
const UNMOUNT_TIME_LIMIT: Duration = Duration::from_secs(10);

pub struct Disk {
    root: PathBuf,
    image: Option<PathBuf>,
    cable: Option<Cable>,
}

impl Disk {
    pub fn folder(root: PathBuf) -> Result<Disk> {
        fs::create_dir_all(&root)?;
        Ok(Disk { root, image: None, cable: None })
    }

    pub fn ext4(root: PathBuf, may_hang: bool) -> Result<Disk> {
        let image = root.with_extension("img");
        fs::create_dir_all(&root)?;
        File::create(&image)?.set_len(IMAGE_BYTES)?;
        run(Command::new("mkfs.ext4").args(["-q", "-m", "0"]).arg(&image))?;
        let cable = if may_hang { Cable::attach(&image).ok() } else { None };
        let image = cable.as_ref().map_or(image, |cable| cable.end.clone());
        let disk = Disk { root, image: Some(image), cable };
        disk.mount()?;
        Ok(disk)
    }

    pub fn is_ext4(&self) -> bool {
        self.image.is_some()
    }

    pub fn can_hang(&self) -> bool {
        self.cable.is_some()
    }

    pub fn set_hung(&self, hung: bool) -> Result<()> {
        self.cable.as_ref().context("this disk cannot hang")?.set_hung(hung)
    }

    pub fn data(&self) -> PathBuf {
        self.root.join("data")
    }

    fn backup(&self) -> PathBuf {
        self.root.with_extension("old")
    }

    fn mount(&self) -> Result<()> {
        let image = self.image.as_ref().context("not a loop device")?;
        run(Command::new("mount").args(["-o", "loop,discard"]).arg(image).arg(&self.root)).map(drop)
    }

    /// Drops all that was not synced. Nothing works again until [`Self::remount`].
    #[allow(unsafe_code, reason = "no safe wrapper has this ioctl")]
    pub fn cut_power(&self) -> Result<()> {
        const SHUTDOWN: u32 = 0x8004_587d;
        const WITHOUT_FLUSHING: u32 = 2;
        // On a plain folder, this would stop the file system of the machine that we run on.
        ensure!(self.is_ext4(), "not a loop device");
        let (root, flags) = (File::open(&self.root)?, WITHOUT_FLUSHING);
        ensure!(device(&self.root)? != device(&self.root.join(".."))?, "the image is not mounted");
        // SAFETY: the descriptor is open, and the kernel only reads one u32 through the pointer.
        let result = unsafe { libc::ioctl(root.as_raw_fd(), SHUTDOWN as _, &raw const flags) };
        ensure!(result == 0, "cannot shut the file system down: {}", io::Error::last_os_error());
        Ok(())
    }

    pub fn remount(&self) -> Result<()> {
        // The kernel may hold a killed node's files for a moment longer, as when it takes an io_uring down.
        let began = Instant::now();
        while let Err(error) = run(Command::new("umount").arg(&self.root)) {
            ensure!(began.elapsed() < UNMOUNT_TIME_LIMIT, error);
            sleep(Duration::from_millis(20));
        }
        self.mount()
    }

    /// The machine must be stopped or frozen.
    pub fn back_up(&self) -> Result<()> {
        remove(&self.backup())?;
        if self.data().exists() {
            copy(&self.data(), &self.backup())?;
        }
        Ok(())
    }

    pub fn restore_backup(&self) -> Result<()> {
        remove(&self.data())?;
        if self.backup().exists() {
            copy(&self.backup(), &self.data())?;
        }
        self.sync()
    }

    pub fn erase(&self) -> Result<()> {
        remove(&self.data())?;
        self.sync()
    }

    /// Keeps a later power cut from undoing our own changes by halves.
    fn sync(&self) -> Result<()> {
        if self.is_ext4() {
            syncfs(File::open(&self.root)?)?;
        }
        Ok(())
    }

    /// Flips one bit in some file, and says which. The machine must be stopped or frozen.
    pub fn flip_bit(&self, rng: &mut impl Rng) -> Result<String> {
        let files = nonempty_files(&self.data())?;
        let (path, length) = files.choose(rng).context("the machine has no files")?;
        let file = File::options().read(true).write(true).open(path)?;
        // The end of a file is its newest part, and the likeliest to matter.
        let first = if rng.random() { length.saturating_sub(8192) } else { 0 };
        let (offset, mut byte) = (rng.random_range(first..*length), [0]);
        file.read_exact_at(&mut byte, offset)?;
        file.write_all_at(&[byte[0] ^ 1 << rng.random_range(0..8)], offset)?;
        Ok(format!("byte {offset} of {length} in {}", path.strip_prefix(self.data())?.display()))
    }

    /// Takes every free block but `spare_bytes`.
    pub fn fill(&self, spare_bytes: u64) -> Result<()> {
        ensure!(self.is_ext4(), "not a loop device");
        let mut ballast =
            File::options().create(true).append(true).open(self.root.join("ballast"))?;
        for step in [64 << 20, 1 << 20, 4096] {
            while fallocate(&ballast, FallocateFlags::empty(), ballast.metadata()?.len(), step)
                .is_ok()
            {}
        }
        while ballast.write_all(&[0; 4096]).is_ok() {}
        Ok(ballast.set_len(ballast.metadata()?.len().saturating_sub(spare_bytes))?)
    }

    /// Syncs the folder, or else a power cut could bring the ballast back.
    pub fn make_room(&self) -> Result<()> {
        fs::remove_file(self.root.join("ballast"))?;
        Ok(File::open(&self.root)?.sync_all()?)
    }
}

fn device(path: &Path) -> Result<u64> {
    Ok(std::os::unix::fs::MetadataExt::dev(&fs::metadata(path)?))
}

pub fn copy(from: &Path, to: &Path) -> Result<()> {
    run(Command::new("cp").arg("-a").arg(from).arg(to)).map(drop)
}

pub fn remove(folder: &Path) -> Result<()> {
    match fs::remove_dir_all(folder) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error.into()),
        _ => Ok(()),
    }
}

fn nonempty_files(folder: &Path) -> Result<Vec<(PathBuf, u64)>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let metadata = entry.metadata()?;
        if metadata.is_dir() {
            files.extend(nonempty_files(&entry.path())?);
        } else if metadata.len() > 0 {
            files.push((entry.path(), metadata.len()));
        }
    }
    Ok(files)
}
