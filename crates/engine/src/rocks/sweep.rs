//! Which value files to empty, and where in the key space to look next.
//!
//! A value file does not know its keys. So the index is swept in key order, lap after lap, and each
//! value that lies in a *victim* is moved. That reads the index sequentially, and leaves the values
//! of neighbouring keys side by side. A victim takes no new values, so it is empty once the sweep
//! has passed over all its keys.
//!
//! Invariant: nothing points into a victim but from between the sweep's position and the victim's
//! `empty_at`. Both are stored atomically with the moves, so a restart carries on in the same lap.
//! That matters, since a lap of a terabyte takes hours.

use std::ops::Range;

use rust_rocksdb::DB;

use super::index::{Changes, SWEEP_KEY};
use super::usage::{Position, Usage};
use super::values::FileNumber;
use crate::Result;

/// Victims are chosen while the other files have more garbage than this share of the live data.
/// More would mean less to move, but more laps within the same space.
const GARBAGE_SHARE_MAX: f64 = 0.22;

#[derive(Default)]
pub(super) struct Sweep {
    position: Position,
}

/// What victims are chosen by, in bytes.
pub(super) struct Room {
    /// The live bytes of the index and the values.
    pub live: u64,
    pub garbage_min: u64,
    pub free_on_disk: u64,
}

impl Sweep {
    pub fn load(db: &DB) -> Result<Self> {
        let position = db.get(SWEEP_KEY)?.map(|stored| postcard::from_bytes(&stored));
        Ok(Self { position: position.transpose()?.unwrap_or_default() })
    }

    /// Takes the emptiest files first. Their live values may be on the disk twice for a lap, so they
    /// must fit in half of what is free.
    pub fn choose_victims(&self, usage: &mut Usage, room: Room, changes: &mut Changes) {
        let (victims, mut others): (Vec<_>, Vec<_>) =
            usage.files.iter_mut().partition(|(_, file)| file.is_victim());
        let mut to_move: u64 = victims.iter().map(|(_, file)| file.live_bytes()).sum();
        let mut garbage: u64 = others.iter().map(|(_, file)| file.garbage_bytes()).sum();
        let garbage_max = (room.live as f64 * GARBAGE_SHARE_MAX) as u64 + room.garbage_min;
        if garbage <= garbage_max {
            return;
        }
        others.sort_by(|(_, a), (_, b)| a.live_share().total_cmp(&b.live_share()));
        for (number, file) in others {
            to_move += file.live_bytes();
            if garbage <= garbage_max || to_move > room.free_on_disk / 2 {
                break;
            }
            garbage -= file.garbage_bytes();
            let ((lap, at), keys) = (&self.position, &file.keys);
            file.empty_at = Some(match *at <= keys.start {
                true => (*lap, keys.end.clone()),
                false => (lap + 1, at.min(&keys.end).clone()),
            });
            file.store(*number, changes);
        }
    }

    /// What is left of this lap, without the ends in which no victim has keys.
    pub fn ahead(&self, usage: &Usage) -> Option<Range<Vec<u8>>> {
        let at = &self.position.1;
        let victims = usage.files.values().filter(|file| file.is_victim());
        let ahead = victims.map(|victim| &victim.keys).filter(|keys| keys.end > *at);
        let begin = ahead.clone().map(|keys| &keys.start).min()?.max(at);
        Some(begin.clone()..ahead.map(|keys| &keys.end).max()?.clone())
    }

    /// Goes on to `key`, or to the start of the next lap. All of [`Self::ahead`] before that must
    /// have been swept. Returns the files that are now empty.
    pub fn advance(
        &mut self,
        key: Option<Vec<u8>>,
        usage: &Usage,
        changes: &mut Changes,
    ) -> Vec<FileNumber> {
        let lap = self.position.0;
        self.position = key.map_or((lap + 1, Vec::new()), |key| (lap, key));
        changes.put_own(SWEEP_KEY, &self.position);
        let is_passed = |empty_at: &Position| *empty_at <= self.position;
        let empty =
            usage.files.iter().filter(|(_, it)| it.empty_at.as_ref().is_some_and(is_passed));
        empty.map(|(number, _)| *number).collect()
    }
}
