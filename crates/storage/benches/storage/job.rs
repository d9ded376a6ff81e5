//! What one storage server sees of Quillbox: the same keys, sizes and skew, without the checks.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;

use ledgerline_engine::Direction;
use ledgerline_protocol::{Mutation, MutationKind, MutationsBuilder, Version};
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};

pub const NOTES: usize = 32;
const PART_BYTES: usize = 10_000;

const HEADER: u8 = 0;
const RECORDS: u8 = 1;
const BY_TIME: u8 = 2;
const BY_TITLE: u8 = 3;
const BY_TAG: u8 = 4;
const CHANGES: u8 = 5;
const COUNTERS: u8 = 6;

/// What a record has beside the note's body: its stamp, title and tags.
const HEAD_BYTES: usize = 45;

pub enum Read {
    Get(Vec<u8>),
    Scan(Range<Vec<u8>>, Direction, usize),
}

#[derive(Clone, Copy, Default)]
pub struct Note {
    saved: u64,
    /// When the title and the first tag last changed.
    titled: u64,
    tagged: u64,
    parts: u64,
}

impl Note {
    /// Its index, place and value in each index. The last bit of a tag tells a note's two apart.
    fn entries(self, id: u64) -> [(u8, u64, &'static [u8]); 5] {
        let word = |since: u64| (since + id).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        [
            (BY_TIME, self.saved, &[]),
            (BY_TITLE, word(self.titled), &[]),
            (BY_TAG, word(self.tagged) >> 48 | 1, &[]),
            (BY_TAG, word(0) >> 48 & !1, &[]),
            (CHANGES, self.saved, &[1; 3]),
        ]
    }
}

/// `None` while the job replays what its store already has.
pub type Out<'a, 'b> = &'a mut Option<&'b mut MutationsBuilder>;

/// About what a folder takes, if that is the median note's size.
pub fn folder_bytes(note_bytes: usize) -> usize {
    8900 + 73 * note_bytes
}

pub struct Job {
    random: SmallRng,
    /// Reads have their own, so that the writes can be replayed without them.
    reading: SmallRng,
    noise: Vec<u8>,
    /// The median.
    note_bytes: usize,
    folders: Vec<[Note; NOTES]>,
    editors: VecDeque<(usize, usize)>,
    last_saved: (usize, usize),
}

impl Job {
    pub fn new(folders: usize, note_bytes: usize) -> Self {
        let mut random = SmallRng::seed_from_u64(1);
        let mut noise = vec![0; 8 << 20];
        random.fill_bytes(&mut noise);
        let notes = vec![[Note::default(); NOTES]; folders];
        let mut job = Self {
            random,
            reading: SmallRng::seed_from_u64(2),
            noise,
            note_bytes,
            folders: notes,
            editors: VecDeque::new(),
            last_saved: (0, 0),
        };
        job.editors = (0..folders.div_ceil(4)).map(|_| job.pick()).collect();
        job
    }

    pub fn folders(&self) -> u64 {
        self.folders.len() as u64
    }

    /// Loads the folder whose turn this is. The order is scattered, as with many loaders.
    pub fn fill(&mut self, turn: u64, version: Version, out: Out) {
        let folder = self.scatter(turn as usize);
        if let Some(out) = out {
            out.push(Mutation::new(MutationKind::Set, &key(folder, HEADER, &[]), &[1; 65]));
        }
        (0..NOTES).for_each(|note| self.write(folder, note, version, out));
    }

    pub fn save(&mut self, version: Version, out: Out) {
        let (folder, note) = self.editors.pop_front().expect("there is an editor");
        let next = if self.random.random_bool(0.1) { self.pick() } else { (folder, note) };
        self.editors.push_back(next);
        let (folder, note, notes) = match self.random.random_bool(0.07) {
            true => (self.pick().0, self.pick().1, 9),
            false => (folder, note, 1),
        };
        (0..notes).for_each(|step| self.write(folder, (note + 7 * step) % NOTES, version, out));
        self.last_saved = (folder, note);
        let Some(out) = out else { return };
        for counter in 1..3 {
            out.push(Mutation::new(MutationKind::Add, &key(folder, COUNTERS, &[counter]), &[1; 8]));
        }
    }

    /// The range of a folder that is drawn as for a save, less its header and counters, and the keys that it must have.
    pub fn draw_folder(&mut self) -> (Range<Vec<u8>>, BTreeSet<Vec<u8>>) {
        let ((folder, _), mut keys) = (self.pick_to_read(), BTreeSet::new());
        for (id, note) in (0..).zip(self.folders[folder]) {
            keys.extend((0..note.parts).map(|part| key(folder, RECORDS, &[id, part])));
            keys.extend(note.entries(id).map(|(index, at, _)| key(folder, index, &[at, id])));
        }
        (key(folder, RECORDS, &[])..key(folder, COUNTERS, &[]), keys)
    }

    /// The reads of one transaction. There are three transactions for each save, and each goes to
    /// one of three replicas, so a server sees one for each save that it applies.
    pub fn reads(&mut self) -> Vec<Read> {
        let draw: f64 = self.reading.random();
        let (folder, note) = match draw {
            ..0.33 => self.editors[0],
            ..0.63 => self.last_saved,
            _ => self.pick_to_read(),
        };
        let get = |note: usize| Read::Get(key(folder, RECORDS, &[note as u64, 0]));
        let changes = |from| {
            Read::Scan(
                key(folder, CHANGES, &[from])..key(folder, COUNTERS, &[]),
                Direction::Forward,
                100,
            )
        };
        let saved = |note: usize| self.folders[folder][note].saved;
        let mut reads = match draw {
            ..0.33 => vec![get(note)],
            ..0.63 => vec![changes(saved(note)), get(note), get((note + 1) % NOTES)],
            ..0.93 => vec![changes((0..NOTES).map(saved).max().unwrap_or(0) + 1)],
            _ => vec![
                Read::Scan(
                    key(folder, BY_TIME, &[])..key(folder, BY_TITLE, &[]),
                    Direction::Reverse,
                    20,
                ),
                get(note),
            ],
        };
        reads.push(Read::Get(key(folder, HEADER, &[])));
        reads
    }

    fn write(&mut self, folder: usize, note: usize, version: Version, out: Out) {
        let normal: f64 = (0..12).map(|_| self.random.random::<f64>()).sum::<f64>() - 6.0;
        let bytes =
            HEAD_BYTES + ((self.note_bytes as f64 * (1.29 * normal).exp()) as usize).min(200_000);
        let body = &self.noise[self.random.random_range(0..self.noise.len() - bytes)..][..bytes];
        let old = self.folders[folder][note];
        let mut changed = |chance, last| {
            if old.parts == 0 || self.random.random_bool(chance) { version.0 } else { last }
        };
        let (titled, tagged) = (changed(0.45, old.titled), changed(0.5, old.tagged));
        let parts = bytes.div_ceil(PART_BYTES) as u64;
        let new = Note { saved: version.0, titled, tagged, parts };
        self.folders[folder][note] = new;
        let (id, Some(out)) = (note as u64, out) else { return };
        let mut push = |kind, key: Vec<u8>, value| out.push(Mutation::new(kind, &key, value));
        for (part, value) in (0..).zip(body.chunks(PART_BYTES)) {
            push(MutationKind::Set, key(folder, RECORDS, &[id, part]), value);
        }
        for part in new.parts..old.parts {
            push(MutationKind::Clear, key(folder, RECORDS, &[id, part]), &[]);
        }
        for ((index, from, _), (_, to, value)) in old.entries(id).into_iter().zip(new.entries(id)) {
            if old.parts > 0 && from != to {
                push(MutationKind::Clear, key(folder, index, &[from, id]), &[]);
            }
            if old.parts == 0 || from != to {
                push(MutationKind::Set, key(folder, index, &[to, id]), value);
            }
        }
    }

    fn pick(&mut self) -> (usize, usize) {
        let draws = self.random.random();
        self.note_at(draws)
    }

    fn pick_to_read(&mut self) -> (usize, usize) {
        let draws = self.reading.random();
        self.note_at(draws)
    }

    /// Squaring a uniform draw gives Zipf 0.5.
    fn note_at(&self, [folder, note]: [f64; 2]) -> (usize, usize) {
        let rank = (folder.powi(2) * self.folders.len() as f64) as usize;
        (self.scatter(rank), (note * NOTES as f64) as usize)
    }

    fn scatter(&self, rank: usize) -> usize {
        const PRIME: usize = 1_000_000_007;
        rank * PRIME % self.folders.len()
    }
}

fn key(folder: usize, kind: u8, numbers: &[u64]) -> Vec<u8> {
    let mut key = Vec::with_capacity(48);
    key.extend(b"\x02quillbox\0\x1c12345678");
    key.extend((folder as u32).to_be_bytes());
    key.push(kind);
    // As in a tuple: a length, and no leading zeros.
    for number in numbers {
        let digits = &number.to_be_bytes()[number.leading_zeros() as usize / 8..];
        key.push(0x14 + digits.len() as u8);
        key.extend(digits);
    }
    key
}
