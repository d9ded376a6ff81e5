//! A Bloom filter of a segment's keys, which spares most point reads the search of its tree.

use std::hash::BuildHasher;

use prefetch_index::prefetch_index;
use rustc_hash::FxBuildHasher;

const KEYS_IN_A_WORD: usize = 5;
/// Zeroing more at once would stall the event loop.
const WORDS_MAX: usize = 1 << 17;
const PENDING_KEYS: usize = 4;

/// Each key sets three bits of one word. Too many keys, or colliding ones, only cost searches.
#[derive(Default)]
pub struct Bloom {
    /// Allocated for the first key. A filter of no words lets every key pass.
    words: Vec<u64>,
    words_planned: usize,
    keys: usize,
    /// The last few keys, whose words are being prefetched.
    pending: [KeyHash; PENDING_KEYS],
}

#[derive(Clone, Copy, Default, PartialEq)]
pub struct KeyHash(u64);

impl KeyHash {
    #[inline]
    pub fn of(key: &[u8]) -> Self {
        Self(FxBuildHasher.hash_one(key))
    }

    fn word(self, words: usize) -> usize {
        (((self.0 >> u32::BITS) * words as u64) >> u32::BITS) as usize
    }

    fn bits(self) -> u64 {
        1 << (self.0 & 63) | 1 << (self.0 >> 6 & 63) | 1 << (self.0 >> 12 & 63)
    }
}

impl Bloom {
    /// An empty filter for the next segment, which will likely have as many keys.
    pub fn successor(&self) -> Self {
        let words = self.keys.div_ceil(KEYS_IN_A_WORD).max(self.words_planned / 2);
        Self { words_planned: words.min(WORDS_MAX), ..Self::default() }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.words[..])
    }

    #[inline]
    pub fn prefetch(&self, hash: KeyHash) {
        prefetch_index(&self.words, hash.word(self.words_planned));
    }

    pub fn insert(&mut self, hash: KeyHash) {
        self.keys += 1;
        if self.keys == 1 {
            self.words = vec![0; self.words_planned];
        }
        self.prefetch(hash);
        let hash = std::mem::replace(&mut self.pending[self.keys % PENDING_KEYS], hash);
        if let Some(word) = self.words.get_mut(hash.word(self.words_planned)) {
            *word |= hash.bits();
        }
    }

    #[inline]
    pub fn may_contain(&self, hash: KeyHash) -> bool {
        self.words.get(hash.word(self.words_planned)).is_none_or(|word| hash.bits() & !word == 0)
            || self.pending.contains(&hash)
    }
}

#[test]
fn a_filter_passes_its_own_keys_and_few_others() {
    let hash = |number: u32| KeyHash::of(format!("users/{number:08}/header").as_bytes());
    let mut bloom = Bloom { keys: 10_000, ..Bloom::default() }.successor();
    (0..10_000).for_each(|number| bloom.insert(hash(number)));
    assert!((0..10_000).all(|number| bloom.may_contain(hash(number))));
    let passed = (10_000..20_000).filter(|number| bloom.may_contain(hash(*number))).count();
    assert!(passed < 300, "{passed}");
}
