//! Notes. Each is a pure function of its place, revision and time, so that any note that is read
//! can be checked byte for byte without having been remembered.

use arrayvec::{ArrayString, ArrayVec};
use bytes::Bytes;
use ledgerline_layers::records::{IndexEntries, IndexId, IndexVersion, Record};
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};
use rand_distr::StandardNormal;
use serde::{Deserialize, Serialize};

use crate::workload::seed_of;

pub const BY_TIME: IndexId = 0;
const BY_TITLE: IndexId = 1;
const BY_TAG: IndexId = 2;

const BYTES_MEDIAN: f64 = 700.0;
/// Puts the 99th percentile, 2.326 deviations out, at 14 KB.
const BYTES_SIGMA: f64 = 1.288;
pub const BYTES_MAX: usize = 200_000;

/// Of a hundred revisions, how many change the title, and how many one tag. These bring a save
/// to 13 mutations on average.
const TITLE_CHANGES: u64 = 45;
const TAG_CHANGES: u64 = 65;
const TAGS_MAX: usize = 4;

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// A logical time. Every attempt to save has its own.
    pub time: u64,
    title: ArrayString<12>,
    tags: ArrayVec<ArrayString<2>, TAGS_MAX>,
    #[serde(skip)]
    body: Bytes,
}

impl Note {
    /// `place` is a seed that stands for the run, the folder and the note's id.
    pub fn generate(place: u64, revision: u64, time: u64, bytes_max: usize) -> Self {
        let (note, bytes, mut random) = Self::without_body(place, revision, time, bytes_max);
        let mut body = vec![0; bytes];
        let (words, tail) = body.as_chunks_mut();
        words.iter_mut().for_each(|word| *word = random.next_u64().to_le_bytes());
        random.fill_bytes(tail);
        Self { body: body.into(), ..note }
    }

    /// Whether this equals what [`Self::generate`] makes for its time, without making the body.
    pub fn is_intact(&self, place: u64, revision: u64, bytes_max: usize) -> bool {
        let (due, bytes, mut random) = Self::without_body(place, revision, self.time, bytes_max);
        let (words, tail) = self.body.as_chunks();
        let are_words_right = words.iter().all(|word| *word == random.next_u64().to_le_bytes());
        let due_tail = &mut [0; 8][..tail.len()];
        random.fill_bytes(due_tail);
        (&self.title, &self.tags, self.body.len()) == (&due.title, &due.tags, bytes)
            && are_words_right
            && tail == due_tail
    }

    /// With the size of the body, and the source of its bytes.
    fn without_body(
        place: u64,
        revision: u64,
        time: u64,
        bytes_max: usize,
    ) -> (Self, usize, SmallRng) {
        let era = |changes| (revision * changes + place % 100) / 100;
        let title = word(seed_of([place, 1, era(TITLE_CHANGES)]));
        let tag = |n| word(seed_of([place, 2, n, if n == 0 { era(TAG_CHANGES) } else { 0 }]));
        let tags = (0..seed_of([place, 3]) % (TAGS_MAX as u64 + 1)).map(tag).collect();

        let mut random = SmallRng::seed_from_u64(seed_of([place, revision, time]));
        let bytes = BYTES_MEDIAN * (BYTES_SIGMA * random.sample::<f64, _>(StandardNormal)).exp();
        (Self { time, title, tags, body: Bytes::new() }, (bytes as usize).min(bytes_max), random)
    }
}

fn word<const LETTERS: usize>(seed: u64) -> ArrayString<LETTERS> {
    let letters = std::array::from_fn(|n| b'a' + (seed >> (4 * n) & 15) as u8);
    ArrayString::from_byte_string(&letters).expect("letters are text")
}

impl Record for Note {
    const INDEX_VERSIONS: &[(IndexId, IndexVersion)] = &[(BY_TIME, 1), (BY_TITLE, 1), (BY_TAG, 1)];

    fn encode(&self) -> Vec<u8> {
        let bytes = Vec::with_capacity(64 + self.body.len());
        let mut bytes = postcard::to_extend(self, bytes).expect("a vector has room");
        bytes.extend_from_slice(&self.body);
        bytes
    }

    fn decode(bytes: Bytes) -> Option<Self> {
        let (note, body) = postcard::take_from_bytes(&bytes).ok()?;
        Some(Self { body: bytes.slice_ref(body), ..note })
    }

    fn index(&self, entries: &mut IndexEntries<'_>) {
        entries.add(BY_TIME, self.time);
        entries.add(BY_TITLE, self.title.as_str());
        self.tags.iter().for_each(|tag| entries.add(BY_TAG, tag.as_str()));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_change_to_any_byte_of_a_note_or_to_its_length_is_noticed() {
        for time in 0..16 {
            let bytes_max = 90 + time as usize;
            let encoded = Note::generate(7, 3, time, bytes_max).encode();
            let is_intact = |bytes: &[u8]| {
                let note = Note::decode(Bytes::copy_from_slice(bytes));
                note.is_some_and(|note| note.is_intact(7, 3, bytes_max))
            };
            assert!(is_intact(&encoded));
            assert!(!is_intact(&[&encoded[..], &[0]].concat()));
            for at in 0..encoded.len() {
                let mut changed = encoded.clone();
                changed[at] ^= 1;
                assert!(!is_intact(&changed) && !is_intact(&encoded[..at]));
            }
        }
    }

    #[test]
    fn sizes_follow_the_job() {
        let size = |n| Note::generate(n, 1, n, BYTES_MAX).body.len();
        let mut sizes: Vec<_> = (0..50_000).map(size).collect();
        sizes.sort();
        assert!((670..730).contains(&sizes[25_000]), "median {}", sizes[25_000]);
        assert!((13_000..15_000).contains(&sizes[49_500]), "p99 {}", sizes[49_500]);
    }
}
