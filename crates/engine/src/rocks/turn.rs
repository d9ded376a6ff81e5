//! The stores of a disk that is short of room take turns at collecting.
//!
//! Each must move values before it can free a file, so two at once can each take the room that the
//! other needs to finish. They may be in different processes, and share no folder that they can write.
//! But all can lock bytes of the disk's top folder, which need not exist.
//!
//! A turn is a lock on the byte whose offset is the time of day in seconds, which its holder moves on
//! at each step. Only locks near the present count, so a frozen holder's turn runs out, and a dead
//! one's ends at once. Nothing but progress rests on this. A store that cannot see the top folder,
//! as in most containers, may be unseen by the others, and so makes a [claim](super::claim) as well.
#![allow(clippy::disallowed_methods, reason = "real processes share only the real clock")]

use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

use libc::{F_OFD_GETLK, F_OFD_SETLK, F_RDLCK, F_UNLCK, F_WRLCK, c_int};

/// How often a store that waits asks for its turn.
pub(super) const POLL: Duration = Duration::from_millis(50);
/// A turn runs out if its holder takes no step for so long.
const LEASE_SECONDS: i64 = 10;
/// A store that has had turns for so long leaves a pause for the others, once it has freed a file.
const SHARE: Duration = Duration::from_secs(3);
const PAUSE: Duration = POLL.saturating_mul(3);

pub(super) struct Turn {
    top: Option<File>,
    /// Whether `top` is that of the whole disk, and so the one that others lock.
    pub is_seen_by_all: bool,
    state: State,
}

#[derive(Clone, Copy)]
enum State {
    Unwanted,
    Waiting { until: Instant },
    Held { since: Instant, byte: i64 },
}

impl Turn {
    pub fn on_disk_of(folder: &Path) -> Self {
        let folder = fs::canonicalize(folder).unwrap_or_default();
        let device = |path: &Path| fs::metadata(path).ok().map(|it| it.dev());
        let on_disk = folder.ancestors().take_while(|it| device(it) == device(&folder));
        let (path, top) = on_disk.filter_map(|it| Some((it, File::open(it).ok()?))).last().unzip();
        let mounts = fs::read_to_string("/proc/self/mountinfo").unwrap_or_default();
        let is_seen_by_all = path.is_some_and(|path| is_whole_disk(path, &mounts));
        Self { top, is_seen_by_all, state: State::Unwanted }
    }

    #[cfg(test)]
    pub fn at(top: &Path) -> Self {
        Self { top: File::open(top).ok(), is_seen_by_all: false, state: State::Unwanted }
    }

    /// Takes the turn or renews it, and says whether it could. It never blocks.
    pub fn take(&mut self) -> bool {
        self.take_at(UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64)
    }

    pub fn is_awaited(&self) -> bool {
        matches!(self.state, State::Waiting { .. })
    }

    pub fn end(&mut self) {
        if let State::Held { byte, .. } = std::mem::replace(&mut self.state, State::Unwanted) {
            self.control(F_OFD_SETLK, F_UNLCK, byte, 1);
        }
    }

    pub fn on_file_freed(&mut self) {
        if matches!(self.state, State::Held { since, .. } if since.elapsed() >= SHARE) {
            self.wait(PAUSE);
        }
    }

    pub fn take_at(&mut self, now: i64) -> bool {
        let (since, last) = match self.state {
            State::Waiting { until } if Instant::now() < until => return false,
            State::Held { since, byte } => (since, Some(byte)),
            _ => (Instant::now(), None),
        };
        // Locking comes before looking, so of two that ask at once, one at least sees the other.
        self.control(F_OFD_SETLK, F_RDLCK, now, 1);
        if let Some(last) = last.filter(|last| *last != now) {
            self.control(F_OFD_SETLK, F_UNLCK, last, 1);
        }
        self.state = State::Held { since, byte: now };
        let is_renewed = last.is_some_and(|last| (now - last).abs() < LEASE_SECONDS);
        if !is_renewed && self.is_held_by_another(now) {
            self.wait(Duration::ZERO);
        }
        !self.is_awaited()
    }

    fn wait(&mut self, at_least: Duration) {
        self.end();
        self.state = State::Waiting { until: Instant::now() + at_least };
    }

    /// A lock of more than the two bytes of a renewal is some other program's.
    fn is_held_by_another(&self, now: i64) -> bool {
        let found = self.control(F_OFD_GETLK, F_WRLCK, now - LEASE_SECONDS, 2 * LEASE_SECONDS + 1);
        found.is_some_and(|it| c_int::from(it.l_type) != F_UNLCK && (1..=2).contains(&it.l_len))
    }

    /// `None` if the file system has no such locks.
    #[allow(unsafe_code, reason = "only libc has locks that belong to an open file")]
    fn control(&self, command: c_int, kind: c_int, start: i64, len: i64) -> Option<libc::flock> {
        let (l_type, l_whence) = (kind as _, libc::SEEK_SET as _);
        let mut lock = libc::flock { l_type, l_whence, l_start: start, l_len: len, l_pid: 0 };
        // SAFETY: the descriptor is open, and these commands use only the one `flock`.
        let outcome =
            unsafe { libc::fcntl(self.top.as_ref()?.as_raw_fd(), command, &raw mut lock) };
        (outcome == 0).then_some(lock)
    }
}

/// Whether a file system's own root is mounted at `path`. An overlay is some folder of another.
fn is_whole_disk(path: &Path, mounts: &str) -> bool {
    let field = |mount: &str, index| mount.split(' ').nth(index).map(PathBuf::from);
    let mount = mounts.lines().rfind(|mount| field(mount, 4).is_some_and(|it| it == path));
    mount.is_some_and(|it| field(it, 3) == Some("/".into()) && !it.contains(" - overlay "))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_container_s_folders_are_not_taken_for_whole_disks() {
        let mounts = "1 0 0:50 / / rw - overlay overlay rw
2 1 8:1 /nodes/a /data rw - ext4 /dev/sda1 rw
3 1 8:2 / /disk rw shared:1 - ext4 /dev/sda2 rw";
        let paths = ["/", "/data", "/disk", "/disk/a"];
        assert_eq!(paths.map(|it| is_whole_disk(it.as_ref(), mounts)), [false, false, true, false]);
    }

    fn turns(folder: &Path) -> [Turn; 3] {
        [(); 3].map(|()| Turn::at(folder))
    }

    #[test]
    fn a_turn_lasts_while_it_is_renewed_and_its_store_lives() {
        let folder = tempfile::tempdir().unwrap();
        let [mut a, mut b, mut c] = turns(folder.path());
        assert!((100..200).all(|now| a.take_at(now) && !b.take_at(now)));
        a.end();
        assert!(b.take_at(200) && !a.take_at(200));
        drop(b);
        // A child that another test is starting may have the descriptor for a moment.
        while !c.take_at(200) {}
    }

    #[test]
    fn a_frozen_holder_loses_its_turn_and_the_others_still_take_turns() {
        let folder = tempfile::tempdir().unwrap();
        let ([mut frozen, mut b, mut c], later) = (turns(folder.path()), 101 + LEASE_SECONDS);
        assert!(frozen.take_at(100) && !b.take_at(later - 1));
        assert!(b.take_at(later) && !c.take_at(later) && !frozen.take_at(later));
    }

    #[test]
    fn a_store_that_has_had_its_share_lets_another_in() {
        let folder = tempfile::tempdir().unwrap();
        let [mut a, mut b, _] = turns(folder.path());
        assert!(a.take_at(100));
        a.state = State::Held { since: Instant::now() - SHARE, byte: 100 };
        a.on_file_freed();
        assert!(a.is_awaited() && b.take_at(100));
    }
}
