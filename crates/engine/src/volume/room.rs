//! How much of the disk's free space the collector may use.
//!
//! It has to copy before it frees, and nothing sets that space aside: commits are admitted down to
//! the reserve, and other stores may share the disk. So each step looks at the disk again.
//!
//! - A lap with many victims stays above the reserve. As room shrinks, it lets victims go.
//! - One victim may use the reserve, but not its last quarter, which lets clears commit. A store
//!   moves on only while it could finish, and those that share a disk make [claims](super::claim).
//! - But a victim that needs only three quarters of that quarter, or of what is left of it, always
//!   goes ahead. Otherwise a disk that is near that line could stay there after a large clear.
#![allow(clippy::disallowed_types, reason = "real stores must not all draw the same")]

use std::hash::{BuildHasher, RandomState};
use std::path::Path;

use crate::Result;

/// In bytes.
#[derive(Clone, Copy)]
pub(super) struct Room {
    free: u64,
    reserve: u64,
    /// What must stay free while one file is emptied.
    kept: u64,
}

impl Room {
    pub fn measure(folder: &Path, reserve: u64) -> Result<Self> {
        let volume = rustix::fs::statvfs(folder).map_err(std::io::Error::from)?;
        let free = volume.f_bavail * volume.f_frsize;
        Ok(Self { free, reserve, kept: draw_kept(reserve) })
    }

    /// The most that may be left to move out of several victims.
    pub fn for_many_files(self) -> u64 {
        self.free.saturating_sub(self.reserve).max(self.free / 16)
    }

    /// The most that may be left to write to free one file. Stores without claims can
    /// each take what the other needed to finish, so each draws its own limit, and one gets ahead.
    pub fn for_one_file(self) -> u64 {
        self.free.saturating_sub(self.kept).max(self.free.min(self.reserve / 4) / 4 * 3)
    }

    /// Whether victims with so much left to move may be kept.
    pub fn allows(self, to_move: u64) -> bool {
        to_move <= self.for_one_file().max(self.for_many_files())
    }

    /// As it is for the store that has claimed `bytes`.
    pub fn with_claim(self, bytes: u64) -> Self {
        Self { free: self.free + bytes, ..self }
    }

    /// With the limit that was drawn for `earlier`.
    pub fn limited_as(self, earlier: Self) -> Self {
        Self { kept: earlier.kept, ..self }
    }
}

/// Between five sixteenths and a half of the reserve. It is seldom near the least, since stores that
/// stop each other there could not go on.
fn draw_kept(reserve: u64) -> u64 {
    let draw = || RandomState::new().hash_one(()) % (reserve / 16 * 3 + 1);
    reserve / 16 * 5 + draw().max(draw())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::volume::claim::Claim;

    const RESERVE: u64 = 32 << 20;

    fn room(free: u64) -> Room {
        Room { free, reserve: RESERVE, kept: RESERVE / 16 * 5 }
    }

    #[test]
    fn more_free_space_never_allows_less() {
        assert!((0..128).map(|it| room(RESERVE / 64 * it).for_one_file()).is_sorted());
    }

    /// Two stores each empty a file of the largest size, and always look at the disk at the same moment.
    /// They have drawn the highest limit, so no later draw can help them.
    fn check_that_a_file_is_freed(tops: [&Path; 2]) {
        let mut stores = tops.map(|_| (Claim::default(), RESERVE / 2));
        let mut free = RESERVE / 16 * 15;
        while stores.iter().all(|(.., left)| *left > 0) {
            let (before, mut claimed) = (free, stores.each_ref().map(|it| it.0.bytes()));
            let seen = [1, 0].map(|other| room(free - claimed[other]));
            for (own, (claim, left)) in stores.iter_mut().enumerate() {
                let (step, unclaimed) = (RESERVE / 64, free - claimed[1 - own]);
                let measure = |own_claim| Ok(room(unclaimed - own_claim));
                if *left <= seen[own].for_one_file()
                    && claim.cover(tops[own], *left, step, measure).unwrap()
                {
                    (*left, free) = (*left - step, free - step);
                }
                claimed[own] = claim.bytes();
            }
            assert!(free < before, "the stores have stopped each other");
        }
    }

    #[test]
    fn of_two_stores_that_share_a_folder_one_frees_a_file() {
        let top = tempfile::tempdir().unwrap();
        check_that_a_file_is_freed([top.path(); 2]);
    }

    #[test]
    fn of_two_stores_that_share_only_a_disk_one_frees_a_file() {
        let tops = [(); 2].map(|()| tempfile::tempdir().unwrap());
        check_that_a_file_is_freed([tops[0].path(), tops[1].path()]);
    }

    /// From now on, the kernel answers this thread as if no file system had `fallocate` or `O_TMPFILE`.
    #[allow(unsafe_code, reason = "a seccomp filter")]
    fn refuse_fallocate_and_unnamed_files() {
        use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_JSET, BPF_LD, BPF_RET, BPF_W};
        let step = |code: u32, k, jt, jf| libc::sock_filter { code: code as u16, jt, jf, k };
        // The offsets of the call's number and of its third argument.
        let [number, flags] = [0, 32].map(|offset| step(BPF_LD | BPF_W | BPF_ABS, offset, 0, 0));
        let mut steps = [
            number,
            step(BPF_JMP | BPF_JEQ, libc::SYS_fallocate as u32, 3, 0),
            step(BPF_JMP | BPF_JEQ, libc::SYS_openat as u32, 0, 3),
            flags,
            step(BPF_JMP | BPF_JSET, (libc::O_TMPFILE & !libc::O_DIRECTORY) as u32, 0, 1),
            step(BPF_RET, libc::SECCOMP_RET_ERRNO | libc::EOPNOTSUPP as u32, 0, 0),
            step(BPF_RET, libc::SECCOMP_RET_ALLOW, 0, 0),
        ];
        let program = libc::sock_fprog { len: steps.len() as u16, filter: steps.as_mut_ptr() };
        // SAFETY: the kernel only copies the program, which outlives the call.
        unsafe {
            assert_eq!(libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1u64, 0u64, 0u64, 0u64), 0);
            let mode = u64::from(libc::SECCOMP_MODE_FILTER);
            assert_eq!(libc::prctl(libc::PR_SET_SECCOMP, mode, &program), 0);
        }
    }

    #[test]
    fn of_two_stores_on_a_disk_without_fallocate_or_unnamed_files_one_frees_a_file() {
        let tops = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let check = || {
            refuse_fallocate_and_unnamed_files();
            check_that_a_file_is_freed([tops[0].path(), tops[1].path()]);
        };
        std::thread::scope(|scope| _ = scope.spawn(check));
        assert!(tops.iter().all(|top| top.path().read_dir().unwrap().next().is_none()));
    }

    /// The rival's claim grows exactly as this one does.
    #[test]
    fn claims_that_are_made_at_once_do_not_fill_the_disk() {
        let (folder, mut claim) = (tempfile::tempdir().unwrap(), Claim::default());
        let measure = |claimed| {
            let free = RESERVE / 16 * 15 - 2 * claimed;
            assert!(free > RESERVE / 4, "clears would be refused");
            Ok(room(free))
        };
        assert_eq!(claim.cover(folder.path(), RESERVE / 2, 0, measure), Ok(false));
        assert_eq!(claim.bytes(), 0);
    }
}
