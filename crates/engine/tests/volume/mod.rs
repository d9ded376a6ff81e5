//! A real file system on a loop device. That takes root. Without it, a test says so and passes.
#![allow(dead_code, reason = "each test program uses a part")]

use std::fs::File;
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::process::Command;

pub const SECTOR_SIZES: [usize; 3] = [512, 4 << 10, 16 << 10];

pub struct Volume {
    folder: tempfile::TempDir,
    sector_bytes: usize,
}

impl Volume {
    /// Ext4 takes sectors over 4 KiB from Linux 6.19.
    pub fn with_sectors(sector_bytes: usize) -> Option<Self> {
        Self::prepared_by("true", sector_bytes)
    }

    /// Its syncs do not wait for whatever else the machine's disk is doing.
    pub fn in_memory(sector_bytes: usize) -> Option<Self> {
        Self::prepared_by(r#"mount -t tmpfs volume "$PWD""#, sector_bytes)
    }

    fn prepared_by(script: &str, sector_bytes: usize) -> Option<Self> {
        let volume = Self { folder: tempfile::tempdir().unwrap(), sector_bytes };
        let is_prepared = volume.shell(script);
        std::fs::create_dir(volume.root()).unwrap();
        let blocks = if sector_bytes > 1024 { format!("-b {sector_bytes}") } else { String::new() };
        let format =
            format!("truncate -s 128M image && mkfs.ext4 -Fq -m 0 {blocks} image 2>/dev/null");
        let is_usable = is_prepared && volume.shell(&format) && volume.mount();
        if !is_usable {
            eprintln!(
                "not tested: cannot mount a loop device with sectors of {sector_bytes} bytes"
            );
        }
        is_usable.then_some(volume)
    }

    /// Where the image is, and the mount point.
    pub fn folder(&self) -> &Path {
        self.folder.path()
    }

    pub fn root(&self) -> PathBuf {
        self.folder().join("root")
    }

    /// A device that is detached while it is in use goes away when it is unmounted.
    pub fn mount(&self) -> bool {
        let attach = format!("device=$(losetup -f --show -b {} image)", self.sector_bytes);
        self.shell(&format!(r#"{attach} && trap "losetup -d $device" EXIT && mount $device root"#))
    }

    /// A mount namespace that anybody has made meanwhile keeps the stopped file system alive, and
    /// mounting the image would then only find that again. So this goes on with a copy.
    pub fn restore_power(&self) {
        assert!(self.shell("umount --lazy root && cp image copy && mv copy image") && self.mount());
    }

    /// Stops the file system without letting it write anything more, not even its journal.
    #[allow(unsafe_code, reason = "an ioctl")]
    pub fn cut_power(&self) {
        const SHUTDOWN: u32 = 0x8004_587d;
        const NO_LOG_FLUSH: u32 = 2;
        let root = File::open(self.root()).unwrap();
        // SAFETY: the descriptor is open, and this request only reads the one integer.
        assert_eq!(unsafe { libc::ioctl(root.as_raw_fd(), SHUTDOWN as _, &NO_LOG_FLUSH) }, 0);
    }

    pub fn shell(&self, script: &str) -> bool {
        Command::new("sh")
            .args(["-c", script])
            .current_dir(self.folder())
            .status()
            .unwrap()
            .success()
    }
}

impl Drop for Volume {
    fn drop(&mut self) {
        self.shell(r#"umount --quiet --lazy root "$PWD""#);
    }
}
