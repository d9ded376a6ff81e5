//! A way to make a disk hang: its image is reached through a process, which can be stopped.
//!
//! That process serves the image as a one-file FUSE file system, with the loop device on top. While it is
//! stopped, every request to the device waits. Unlike `fsfreeze`, this cannot outlive the sandbox: when the
//! process dies, all requests fail. For that it must hold no mount of the disks, since the last holder
//! unmounts them as it exits, and would wait for its own answer.

use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result};
use fuser::{
    Config, FileAttr, FileHandle, FileType, Filesystem, FopenFlags, INodeNo, LockOwner, OpenFlags,
    ReplyAttr, ReplyData, ReplyEmpty, ReplyOpen, ReplyWrite, Request, Session, SessionACL,
    WriteFlags,
};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::mount::{MountFlags, mount};
use rustix::process::{Pid, Signal, kill_process};

pub struct Cable {
    /// The image, as seen through the cable.
    pub end: PathBuf,
    server: Child,
}

impl Cable {
    /// The image's folder must be the mount that holds all disks.
    pub fn attach(image: &Path) -> Result<Cable> {
        let open = |path: &Path| File::options().read(true).write(true).open(path);
        let (fuse, end) = (open(Path::new("/dev/fuse"))?, image.with_extension("cable"));
        File::create(&end)?;
        let options = format!("fd={},rootmode=100000,user_id=0,group_id=0", fuse.as_raw_fd());
        let options = std::ffi::CString::new(options)?;
        mount("cable", &end, "fuse", MountFlags::empty(), options.as_c_str())?;
        let server = Command::new("unshare")
            .args(["--mount", "sh", "-c", r#"umount --lazy "$0" && exec "$1" serve-cable"#])
            .arg(image.parent().context("the image has no folder")?)
            .arg(std::env::current_exe()?)
            .stdin(fuse)
            .stdout(open(image)?)
            .spawn()?;
        Ok(Cable { end, server })
    }

    pub fn set_hung(&self, hung: bool) -> Result<()> {
        let signal = if hung { Signal::STOP } else { Signal::CONT };
        Ok(kill_process(Pid::from_child(&self.server), signal)?)
    }
}

/// Serves the image that is standard output, to the FUSE connection that is standard input.
pub fn serve() -> Result<()> {
    let image = Image(io::stdout().as_fd().try_clone_to_owned()?.into());
    let fuse = io::stdin().as_fd().try_clone_to_owned()?;
    Ok(Session::from_fd(image, fuse, SessionACL::All, Config::default())?.run()?)
}

struct Image(File);

impl Filesystem for Image {
    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        let attributes = |size| FileAttr {
            ino,
            size,
            blocks: 0,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind: FileType::RegularFile,
            perm: 0o600,
            nlink: 1,
            uid: 0,
            gid: 0,
            rdev: 0,
            flags: 0,
            blksize: 4096,
        };
        match self.0.metadata() {
            Ok(metadata) => reply.attr(&Duration::from_secs(3600), &attributes(metadata.len())),
            Err(error) => reply.error(error.into()),
        }
    }

    /// With no cache in between, no request gets past a hung cable.
    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        size: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let mut bytes = vec![0; size as usize];
        match self.0.read_at(&mut bytes, offset) {
            Ok(count) => reply.data(&bytes[..count]),
            Err(error) => reply.error(error.into()),
        }
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        bytes: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        match self.0.write_all_at(bytes, offset) {
            Ok(()) => reply.written(bytes.len() as u32),
            Err(error) => reply.error(error.into()),
        }
    }

    /// The image is in memory. Answering at all keeps the kernel asking, so that syncs hang too.
    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        reply.ok();
    }

    /// Discarded blocks give their memory back.
    fn fallocate(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        length: u64,
        mode: i32,
        reply: ReplyEmpty,
    ) {
        match fallocate(&self.0, FallocateFlags::from_bits_retain(mode as u32), offset, length) {
            Ok(()) => reply.ok(),
            Err(error) => reply.error(io::Error::from(error).into()),
        }
    }
}
