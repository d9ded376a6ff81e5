//! Notes. Each is a pure function of its place, revision and time, so that any note that is read
//! can be checked byte for byte without having been remembered.

use bytes::Bytes;
use ledgerline_layers::records::{IndexEntries, IndexId, Record};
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

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// A logical time. Every attempt to save has its own.
    pub time: u64,
    title: String,
    tags: Vec<String>,
    #[serde(skip)]
    body: Bytes,
}

impl Note {
    /// `place` is a seed that stands for the run, the folder and the note's id.
    pub fn generate(place: u64, revision: u64, time: u64, bytes_max: usize) -> Self {
        let era = |changes| (revision * changes + place % 100) / 100;
        let title = word(seed_of([place, 1, era(TITLE_CHANGES)]), 12);
        let tag = |n| word(seed_of([place, 2, n, if n == 0 { era(TAG_CHANGES) } else { 0 }]), 2);
        let tags = (0..seed_of([place, 3]) % 5).map(tag).collect();

        let mut random = SmallRng::seed_from_u64(seed_of([place, revision, time]));
        let bytes = BYTES_MEDIAN * (BYTES_SIGMA * random.sample::<f64, _>(StandardNormal)).exp();
        let mut body = vec![0; (bytes as usize).min(bytes_max)];
        random.fill_bytes(&mut body);
        Self { time, title, tags, body: body.into() }
    }
}

fn word(seed: u64, letters: usize) -> String {
    (0..letters).map(|n| char::from(b'a' + (seed >> (4 * n) & 15) as u8)).collect()
}

impl Record for Note {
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
        entries.add(BY_TITLE, &self.title);
        self.tags.iter().for_each(|tag| entries.add(BY_TAG, tag));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_follow_the_job() {
        let size = |n| Note::generate(n, 1, n, BYTES_MAX).body.len();
        let mut sizes: Vec<_> = (0..50_000).map(size).collect();
        sizes.sort();
        assert!((670..730).contains(&sizes[25_000]), "median {}", sizes[25_000]);
        assert!((13_000..15_000).contains(&sizes[49_500]), "p99 {}", sizes[49_500]);
    }
}
