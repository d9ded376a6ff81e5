//! A [`Disk`] behind FUSE, so that an engine runs unchanged, whichever calls it makes.
//!
//! The kernel caches no contents, so every read and write arrives here.

use std::ffi::OsStr;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use fuser::*;

use crate::disk::Disk;
use crate::tree::{Entry, Inode, Tree};

/// Names and lengths change only through the kernel, so it may keep them.
const TTL: Duration = Duration::from_secs(3600);
/// A process that is killed while it waits for its own answer could otherwise never end.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
const BLOCK_BYTES: usize = 512;

pub struct Mount {
    _session: BackgroundSession,
    folder: tempfile::TempDir,
    server: Server,
}

impl Mount {
    pub fn new(tree: Tree) -> io::Result<Self> {
        let (folder, server) =
            (tempfile::tempdir()?, Server(Arc::new(Mutex::new(Disk::new(tree)))));
        let session = spawn_mount(server.clone(), &folder, &Config::default())?;
        Ok(Self { _session: session, folder, server })
    }

    /// The folder for a node's stores, which the engine has to make.
    pub fn stores(&self) -> PathBuf {
        self.folder.path().join("stores")
    }

    /// All calls wait while it is held.
    pub fn disk(&self) -> MutexGuard<'_, Disk> {
        self.server.disk()
    }
}

#[derive(Clone)]
struct Server(Arc<Mutex<Disk>>);

impl Server {
    fn disk(&self) -> MutexGuard<'_, Disk> {
        self.0.lock().unwrap()
    }

    fn attributes(&self, inode: Inode) -> FileAttr {
        let disk = self.disk();
        let bytes = disk.tree.files.get(&inode).map(|file| file.bytes().len());
        FileAttr {
            ino: INodeNo(inode),
            size: bytes.unwrap_or(0) as u64,
            blocks: bytes.unwrap_or(0).div_ceil(BLOCK_BYTES) as u64,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind: bytes.map_or(FileType::Directory, |_| FileType::RegularFile),
            perm: 0o700,
            nlink: bytes.map_or(2, |_| disk.links(inode) as u32),
            uid: 0,
            gid: 0,
            rdev: 0,
            flags: 0,
            blksize: disk.tree.sector_bytes.max(4096) as u32,
        }
    }

    fn answer_entry(
        &self,
        reply: ReplyEntry,
        call: impl FnOnce(&mut Disk) -> Result<Inode, Errno>,
    ) {
        let outcome = call(&mut self.disk());
        match outcome {
            Ok(inode) => reply.entry(&TTL, &self.attributes(inode), Generation(0)),
            Err(error) => reply.error(error),
        }
    }

    fn answer(&self, reply: ReplyEmpty, call: impl FnOnce(&mut Disk) -> Result<(), Errno>) {
        match call(&mut self.disk()) {
            Ok(()) => reply.ok(),
            Err(error) => reply.error(error),
        }
    }

    fn on_opened(&self, inode: Inode) {
        *self.disk().handles.entry(inode).or_default() += 1;
    }
}

fn entry(folder: INodeNo, name: &OsStr) -> Entry {
    (folder.0, name.into())
}

#[rustfmt::skip]
impl Filesystem for Server {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> io::Result<()> {
        _ = config.set_request_timeout(REQUEST_TIMEOUT);
        Ok(())
    }

    fn lookup(&self, _: &Request, folder: INodeNo, name: &OsStr, reply: ReplyEntry) {
        self.answer_entry(reply, |disk| disk.find(&entry(folder, name)));
    }

    fn getattr(&self, _: &Request, inode: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&TTL, &self.attributes(inode.0));
    }

    fn setattr(
        &self, _: &Request, inode: INodeNo, _: Option<u32>, _: Option<u32>, _: Option<u32>,
        length: Option<u64>, _: Option<TimeOrNow>, _: Option<TimeOrNow>, _: Option<SystemTime>,
        _: Option<FileHandle>, _: Option<SystemTime>, _: Option<SystemTime>, _: Option<SystemTime>,
        _: Option<BsdFileFlags>, _: bool, reply: ReplyAttr,
    ) {
        match length.map(|length| self.disk().set_length(inode.0, length as usize)) {
            Some(Err(error)) => reply.error(error),
            _ => reply.attr(&TTL, &self.attributes(inode.0)),
        }
    }

    fn mkdir(
        &self, _: &Request, folder: INodeNo, name: &OsStr, _: u32, _: u32, _: Owner, reply: ReplyEntry,
    ) {
        self.answer_entry(reply, |disk| disk.create(entry(folder, name), false));
    }

    fn create(
        &self, _: &Request, folder: INodeNo, name: &OsStr, _: u32, _: u32, _: i32, _: bool, _: Owner,
        reply: ReplyCreate,
    ) {
        let created = self.disk().create(entry(folder, name), true);
        match created.inspect(|inode| self.on_opened(*inode)).map(|inode| self.attributes(inode)) {
            Ok(it) => reply.created(&TTL, &it, Generation(0), FileHandle(0), FopenFlags::FOPEN_DIRECT_IO),
            Err(error) => reply.error(error),
        }
    }

    fn unlink(&self, _: &Request, folder: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.answer(reply, |disk| disk.remove(entry(folder, name)));
    }

    fn rmdir(&self, request: &Request, folder: INodeNo, name: &OsStr, reply: ReplyEmpty) {
        self.unlink(request, folder, name, reply);
    }

    fn rename(
        &self, _: &Request, folder: INodeNo, name: &OsStr, new_folder: INodeNo, new_name: &OsStr,
        flags: RenameFlags, _: Option<Owner>, reply: ReplyEmpty,
    ) {
        if flags.contains(RenameFlags::RENAME_EXCHANGE) {
            return reply.error(Errno::EINVAL);
        }
        self.answer(reply, |disk| disk.rename(entry(folder, name), entry(new_folder, new_name)));
    }

    fn link(&self, _: &Request, inode: INodeNo, folder: INodeNo, name: &OsStr, reply: ReplyEntry) {
        self.disk().link(inode.0, entry(folder, name));
        self.answer_entry(reply, |_| Ok(inode.0));
    }

    fn open(&self, _: &Request, inode: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        self.on_opened(inode.0);
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn release(
        &self, _: &Request, inode: INodeNo, _: FileHandle, _: OpenFlags, _: Option<LockOwner>, _: bool,
        reply: ReplyEmpty,
    ) {
        let handles = &mut self.disk().handles;
        handles.entry(inode.0).and_modify(|count| *count -= 1);
        handles.retain(|_, count| *count > 0);
        reply.ok();
    }

    fn read(
        &self, _: &Request, inode: INodeNo, _: FileHandle, offset: u64, len: u32, _: OpenFlags,
        _: Option<LockOwner>, reply: ReplyData,
    ) {
        match self.disk().read(inode.0, offset as usize, len as usize) {
            Ok(bytes) => reply.data(bytes),
            Err(error) => reply.error(error),
        }
    }

    fn write(
        &self, _: &Request, inode: INodeNo, _: FileHandle, offset: u64, bytes: &[u8], _: WriteFlags,
        flags: OpenFlags, _: Option<LockOwner>, reply: ReplyWrite,
    ) {
        let mut disk = self.disk();
        match disk.write(inode.0, offset as usize, bytes) {
            Ok(written) => {
                // With no cache, the kernel leaves this flag to the file system.
                if flags.0 & libc::O_DSYNC != 0 {
                    disk.sync(inode.0);
                }
                reply.written(written as u32)
            }
            Err(error) => reply.error(error),
        }
    }

    fn fsync(&self, _: &Request, inode: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        self.disk().sync(inode.0);
        reply.ok();
    }

    fn fsyncdir(&self, request: &Request, inode: INodeNo, handle: FileHandle, _: bool, reply: ReplyEmpty) {
        self.fsync(request, inode, handle, false, reply);
    }

    /// An entry's position is its inode, which stays as it is while others are removed.
    fn readdir(&self, _: &Request, folder: INodeNo, _: FileHandle, after: u64, mut reply: ReplyDirectory) {
        let mut children = Vec::from_iter(
            self.disk().tree.children(folder.0).map(|(name, inode)| (inode, name.to_owned())),
        );
        children.sort();
        for (inode, name) in children.into_iter().filter(|(inode, _)| *inode > after) {
            if reply.add(INodeNo(inode), inode, self.attributes(inode).kind, name) {
                break;
            }
        }
        reply.ok();
    }

    fn statfs(&self, _: &Request, _: INodeNo, reply: ReplyStatfs) {
        let (disk, block) = (self.disk(), BLOCK_BYTES as u32);
        let [used, free] = [disk.used_bytes(), disk.free_bytes()].map(|it| (it / BLOCK_BYTES) as u64);
        reply.statfs(used + free, free, free, 0, 0, block, 255, block);
    }
}
