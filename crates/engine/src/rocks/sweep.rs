//! Which value files to empty, and where in the key space to look next.
//!
//! A value file does not know its keys. So the index is swept in key order, lap after lap, and each
//! value that lies in a *victim* is moved. That reads the index sequentially, and leaves the values
//! of neighbouring keys side by side. A victim takes no new values, so it is empty once the sweep
//! has passed over all its keys.

use std::collections::BTreeMap;
use std::ops::Range;

use super::usage::Usage;
use super::values::FileNumber;

/// Victims are chosen while the other files have more garbage than this share of the live data.
/// More would mean less to move, but more laps within the same space.
const GARBAGE_SHARE_MAX: f64 = 0.25;

/// A lap, and a key in it.
type Position = (u64, Vec<u8>);

#[derive(Default)]
pub(super) struct Sweep {
    position: Position,
    victims: BTreeMap<FileNumber, Victim>,
}

struct Victim {
    keys: Range<Vec<u8>>,
    empty_at: Position,
}

/// What victims are chosen by, in bytes.
pub(super) struct Room {
    /// The index's and the values'.
    pub live: u64,
    pub garbage_min: u64,
    pub free_on_disk: u64,
}

impl Sweep {
    pub fn is_idle(&self) -> bool {
        self.victims.is_empty()
    }

    pub fn is_victim(&self, file: FileNumber) -> bool {
        self.victims.contains_key(&file)
    }

    /// Takes the emptiest files first. Their live values may be on the disk twice for a lap, so they
    /// must fit in half of what is free.
    pub fn choose_victims(&mut self, usage: &Usage, room: Room) {
        let (victims, mut others): (Vec<_>, Vec<_>) =
            usage.files.iter().partition(|(number, _)| self.is_victim(**number));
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
            let ((lap, at), keys) = (&self.position, file.keys.clone());
            let empty_at = match *at <= keys.start {
                true => (*lap, keys.end.clone()),
                false => (lap + 1, at.min(&keys.end).clone()),
            };
            self.victims.insert(*number, Victim { keys, empty_at });
        }
    }

    /// What is left of this lap, without the ends in which no victim has keys.
    pub fn ahead(&self) -> Option<Range<Vec<u8>>> {
        let at = &self.position.1;
        let ahead = self.victims.values().map(|victim| &victim.keys).filter(|keys| keys.end > *at);
        let begin = ahead.clone().map(|keys| &keys.start).min()?.max(at);
        Some(begin.clone()..ahead.map(|keys| &keys.end).max()?.clone())
    }

    /// Goes on to `key`, or to the start of the next lap. All of [`Self::ahead`] before that must
    /// have been swept. Returns the files that are now empty.
    pub fn advance(&mut self, key: Option<Vec<u8>>) -> Vec<FileNumber> {
        let lap = self.position.0;
        self.position = key.map_or((lap + 1, Vec::new()), |key| (lap, key));
        let empty = self.victims.extract_if(.., |_, victim| victim.empty_at <= self.position);
        empty.map(|(number, _)| number).collect()
    }
}
