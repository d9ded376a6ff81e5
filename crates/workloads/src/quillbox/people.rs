//! Who does what next: the mix of transactions and their skew.

use std::{collections::VecDeque, time::Duration};

use ledgerline_layers::records::RecordId;
use rand::{Rng, rngs::SmallRng, seq::index};
use rand_distr::Zipf;

use super::Shape;
use crate::workload::scatter;

pub const SAVE_SHARE: f64 = 0.33;
const SYNC_SHARE: f64 = 0.60;

const DELETE_SHARE: f64 = 0.05;
const BATCH_SHARE: f64 = 0.07;
const BATCH_NOTES_MAX: usize = 16;

const SAVES_IN_A_ROW: f64 = 10.0;
const SHARED_SHARE: f64 = 0.1;
const USER_SKEW: f64 = 0.5;
const SHARED_SKEW: f64 = 0.9;
/// One note is being edited for every so many users. A save comes from each editor in turn.
const USERS_PER_EDITOR: usize = 4;

/// Half of all syncs answer a notification of a save. The rest are polls, and find nothing.
const NOTIFIED_SHARE: f64 = 0.5;
/// Older notifications are dropped. Their changes arrive with the folder's next sync.
const NOTIFICATIONS_MAX: usize = 32;
/// For this share of the time, every sync is a device that reconnects and starts afresh.
const STORM_SHARE: f64 = 0.005;

pub enum Action {
    Edit { folder: usize, note: RecordId },
    Batch { folder: usize, notes: Vec<RecordId> },
    Delete { folder: usize, near: RecordId },
    Sync { folder: usize },
    Reconnect { folder: usize },
    List { folder: usize, pick: usize },
}

/// One worker's share of the people.
pub struct People {
    shape: Shape,
    random: SmallRng,
    users: Zipf<f64>,
    shared: Zipf<f64>,
    /// The folder and note of each editor who is not saving, with the next to save at the front.
    editors: VecDeque<(usize, RecordId)>,
    editors_max: usize,
    notifications: VecDeque<usize>,
}

impl People {
    pub fn new(shape: Shape, random: SmallRng, workers: usize) -> Self {
        let zipf = |count, skew| Zipf::new(count as f64, skew).expect("there is a folder");
        let mut people = Self {
            shape,
            random,
            users: zipf(shape.users, USER_SKEW),
            shared: zipf(shape.shared_folders(), SHARED_SKEW),
            editors: VecDeque::new(),
            editors_max: shape.users.div_ceil(USERS_PER_EDITOR * workers),
            notifications: VecDeque::new(),
        };
        people.editors = (0..people.editors_max).map(|_| people.new_editor()).collect();
        people
    }

    pub fn next(&mut self, now: Duration) -> Action {
        match self.random.random::<f64>() {
            draw if draw < SAVE_SHARE => self.save(),
            draw if draw < SAVE_SHARE + SYNC_SHARE => self.sync(now),
            _ => Action::List { folder: self.folder(), pick: self.random.random::<u32>() as usize },
        }
    }

    /// An editor saves again only after this, as a device would. If editors took turns whatever
    /// happened, a slow store would find them conflicting with themselves, and get slower still.
    pub fn on_edited(&mut self, folder: usize, note: RecordId) {
        if self.editors.len() < self.editors_max {
            let is_done = self.random.random_bool(1.0 / SAVES_IN_A_ROW);
            let editor = if is_done { self.new_editor() } else { (folder, note) };
            self.editors.push_back(editor);
        }
    }

    pub fn on_saved(&mut self, folder: usize) {
        if !self.notifications.contains(&folder) {
            if self.notifications.len() == NOTIFICATIONS_MAX {
                self.notifications.pop_front();
            }
            self.notifications.push_back(folder);
        }
    }

    fn save(&mut self) -> Action {
        let draw = self.random.random::<f64>();
        if draw < DELETE_SHARE {
            return Action::Delete { folder: self.folder(), near: self.note() };
        }
        if draw < DELETE_SHARE + BATCH_SHARE {
            let count = self.random.random_range(2..=BATCH_NOTES_MAX).min(self.shape.notes);
            let notes = index::sample(&mut self.random, self.shape.notes, count);
            let notes = notes.iter().map(|id| id as RecordId).collect();
            return Action::Batch { folder: self.folder(), notes };
        }
        let (folder, note) = self.editors.pop_front().unwrap_or_else(|| self.new_editor());
        Action::Edit { folder, note }
    }

    fn sync(&mut self, now: Duration) -> Action {
        let phase = now.div_duration_f64(self.shape.storm_every).fract();
        if (0.5..0.5 + STORM_SHARE).contains(&phase) {
            return Action::Reconnect { folder: self.random.random_range(0..self.shape.folders()) };
        }
        let is_notified = self.random.random_bool(NOTIFIED_SHARE);
        let notified = is_notified.then(|| self.notifications.pop_front()).flatten();
        Action::Sync { folder: notified.unwrap_or_else(|| self.folder()) }
    }

    fn new_editor(&mut self) -> (usize, RecordId) {
        (self.folder(), self.note())
    }

    fn folder(&mut self) -> usize {
        let rank = match self.random.random_bool(SHARED_SHARE) {
            true => self.shape.users + self.random.sample(self.shared) as usize,
            false => self.random.sample(self.users) as usize,
        };
        scatter(rank - 1, self.shape.folders())
    }

    fn note(&mut self) -> RecordId {
        self.random.random_range(0..self.shape.notes as RecordId)
    }
}
