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
use super::room::Room;
use super::usage::{FileUsage, Position, Usage, short_end};
use crate::Result;
use crate::values::FileNumber;

/// Victims are chosen while the other files have more garbage than this share of the live data.
/// More would mean less to move, but more laps within the same space.
const GARBAGE_SHARE_MAX: f64 = 0.22;

#[derive(Default)]
pub(super) struct Sweep {
    position: Position,
}

impl Sweep {
    pub fn load(db: &DB) -> Result<Self> {
        let position = db.get(SWEEP_KEY)?.map(|stored| postcard::from_bytes(&stored));
        Ok(Self { position: position.transpose()?.unwrap_or_default() })
    }

    /// Lets go of the fullest victims, until what is left to move fits into `room`.
    pub fn release_victims(usage: &mut Usage, room: Room, changes: &mut Changes) {
        let mut victims = Vec::from_iter(usage.files.iter_mut().filter(|(_, it)| it.is_victim()));
        let mut to_move: u64 = victims.iter().map(|(_, file)| file.live_bytes()).sum();
        victims.sort_by(|(_, a), (_, b)| a.live_share().total_cmp(&b.live_share()));
        while to_move > room.for_many_files()
            && let Some((number, file)) = victims.pop()
        {
            if victims.is_empty() && to_move <= room.for_one_file() {
                return;
            }
            to_move -= file.live_bytes();
            file.empty_at = None;
            file.store(*number, changes);
        }
    }

    /// Takes the emptiest files first. Their live values may be on the disk twice for a lap, so they
    /// must fit in half of the room. `live_bytes` are those of the index and the values.
    ///
    /// A store keeps no more garbage than its disk has room above the reserve. That goes only for
    /// files in which something has died, since moving the others would never end.
    pub fn choose_victims<'a>(
        &self,
        files: impl Iterator<Item = (&'a FileNumber, &'a mut FileUsage)>,
        live_bytes: u64,
        garbage_min: u64,
        room: Room,
        changes: &mut Changes,
    ) {
        let (victims, mut others): (Vec<_>, Vec<_>) = files.partition(|(_, file)| file.is_victim());
        let mut to_move: u64 = victims.iter().map(|(_, file)| file.live_bytes()).sum();
        let mut garbage: u64 = others.iter().map(|(_, file)| file.garbage_bytes()).sum();
        let garbage_max = (live_bytes as f64 * GARBAGE_SHARE_MAX) as u64 + garbage_min;
        if garbage <= garbage_max.min(room.above_reserve()) {
            return;
        }
        let mut for_first = victims.is_empty().then(|| room.for_one_file());
        others.sort_by(|(_, a), (_, b)| a.live_share().total_cmp(&b.live_share()));
        for (number, file) in others {
            let is_due =
                garbage > garbage_max || garbage > room.above_reserve() && file.has_dead_values();
            let fits =
                to_move + file.live_bytes() <= for_first.unwrap_or(room.for_many_files() / 2);
            if !is_due || !fits {
                continue;
            }
            (to_move, for_first) = (to_move + file.live_bytes(), None);
            garbage -= file.garbage_bytes();
            let ((lap, at), keys) = (&self.position, &file.keys);
            file.empty_at = Some(match *at <= keys.start {
                true => (*lap, keys.end.clone()),
                false => (lap + 1, short_end(at.min(&keys.end))),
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
    /// have been swept.
    pub fn advance(&mut self, key: Option<Vec<u8>>, changes: &mut Changes) {
        let lap = self.position.0;
        self.position = key.map_or((lap + 1, Vec::new()), |key| (lap, key));
        changes.put_own(SWEEP_KEY, &self.position);
    }

    /// The victims whose keys it has all passed.
    pub fn empty_files(&self, usage: &Usage) -> Vec<FileNumber> {
        let is_passed = |empty_at: &Position| *empty_at <= self.position;
        let empty =
            usage.files.iter().filter(|(_, it)| it.empty_at.as_ref().is_some_and(is_passed));
        empty.map(|(number, _)| *number).collect()
    }
}
