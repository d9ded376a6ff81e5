//! A node of a segment's tree: a few dozen sorted keys, each with a number.
//!
//! A search is slow for the cache lines that it waits for one after another, and for its mispredicted
//! branches. So a node is one piece of memory that can be prefetched whole. It has its keys' common
//! prefix, and for each key a *slot* with the next 27 bytes, which compares as one number. Only keys
//! that are longer still, and agree that far, have to be looked up.

use std::cmp::Ordering;
use std::ops::Range;

use ledgerline_protocol::shared_bytes;
use prefetch_index::prefetch_index;

use super::CACHE_LINE_BYTES;
use super::writes::WriteId;

/// A node that reaches this many keys is split.
pub const FANOUT: usize = if cfg!(test) { 4 } else { 32 };
/// A search first finds the right run of this many slots.
const RUN: usize = if cfg!(test) { 2 } else { 4 };
const SLOT_KEY_BYTES: usize = 27;
const INLINE_PREFIX_BYTES: usize = 48;
const PADDED_BYTES: usize = INLINE_PREFIX_BYTES + size_of::<Slot>();

pub type NodeId = u32;
pub const NO_NODE: NodeId = NodeId::MAX;

#[derive(Clone)]
#[repr(C, align(64))]
pub struct Node {
    /// The start of the prefix.
    prefix: [u8; INLINE_PREFIX_BYTES],
    prefix_bytes: u16,
    len: u8,
    /// A sweep has had all the keys in or below it since their last update.
    pub is_swept: bool,
    /// For a leaf, its neighbours. Above, `before` is the child below the first key.
    pub before: NodeId,
    pub after: NodeId,
    /// A write of the key that the node has in its parent.
    pub separator: WriteId,
    slots: [Slot; FANOUT],
}

/// From the top: 27 bytes of a key padded with zeros, how many bytes there were (28 for any more),
/// and the key's number.
#[derive(Clone, Copy)]
struct Slot([u64; 4]);

/// A key, with a copy of its start from which words can be loaded at any offset.
pub struct SearchKey<'a> {
    pub key: &'a [u8],
    padded: [u8; PADDED_BYTES],
}

impl<'a> SearchKey<'a> {
    #[inline]
    pub fn new(key: &'a [u8]) -> Self {
        let (mut this, bytes) = (Self { key, padded: [0; _] }, key.len().min(PADDED_BYTES));
        this.padded[..bytes].copy_from_slice(&key[..bytes]);
        this
    }

    /// Then a search of any node may have to look up whole keys.
    pub fn is_long(&self) -> bool {
        self.key.len() > PADDED_BYTES
    }

    /// Its slot after a prefix, with the number 0.
    #[inline]
    fn slot(&self, prefix_bytes: usize) -> Slot {
        if prefix_bytes > INLINE_PREFIX_BYTES {
            return SearchKey::new(&self.key[prefix_bytes..]).inline_slot(0);
        }
        self.inline_slot(prefix_bytes)
    }

    #[inline]
    fn inline_slot(&self, prefix_bytes: usize) -> Slot {
        let (words, _) = self.padded[prefix_bytes..][..size_of::<Slot>()].as_chunks();
        let [a, b, c, d] = [0, 1, 2, 3].map(|index| u64::from_be_bytes(words[index]));
        let length = (self.key.len() - prefix_bytes).min(SLOT_KEY_BYTES + 1) as u64;
        Slot([a, b, c, (d >> 40 << 8 | length) << u32::BITS])
    }
}

impl Slot {
    /// It is above every key, so that a search always takes the same steps.
    const UNUSED: Self = Self([u64::MAX; 4]);

    fn number(self) -> u32 {
        self.0[3] as u32
    }

    fn with_number(mut self, number: u32) -> Self {
        self.0[3] = self.0[3] >> u32::BITS << u32::BITS | u64::from(number);
        self
    }

    fn is_truncated(self) -> bool {
        usize::from((self.0[3] >> u32::BITS) as u8) > SLOT_KEY_BYTES
    }

    fn high(&self) -> u128 {
        u128::from(self.0[0]) << u64::BITS | u128::from(self.0[1])
    }

    fn low(&self) -> u128 {
        u128::from(self.0[2]) << u64::BITS | u128::from(self.0[3])
    }

    #[inline]
    fn ties_with(&self, other: &Self) -> bool {
        let (Self(a), Self(b)) = (self, other);
        (a[0] ^ b[0]) | (a[1] ^ b[1]) | (a[2] ^ b[2]) | (a[3] ^ b[3]) >> u32::BITS == 0
    }
}

impl Node {
    pub const EMPTY: Self = Self {
        prefix: [0; _],
        prefix_bytes: 0,
        len: 0,
        is_swept: false,
        before: NO_NODE,
        after: NO_NODE,
        separator: 0,
        slots: [Slot::UNUSED; _],
    };

    pub fn len(&self) -> usize {
        self.len.into()
    }

    pub fn number(&self, index: usize) -> u32 {
        self.slots[index].number()
    }

    pub fn set_number(&mut self, index: usize, number: u32) {
        self.slots[index] = self.slots[index].with_number(number);
    }

    #[inline]
    pub fn prefetch(&self) {
        prefetch_index(&self.prefix[..], 0);
        for line in 0..size_of_val(&self.slots) / CACHE_LINE_BYTES {
            prefetch_index(&self.slots[..], line * CACHE_LINE_BYTES / size_of::<Slot>());
        }
    }

    /// Like [`slice::binary_search`]. `key_of` gives the whole key that has a number.
    #[inline]
    pub fn search<'k>(
        &self,
        key: &SearchKey,
        key_of: impl Fn(u32) -> &'k [u8],
    ) -> Result<usize, usize> {
        let prefix_bytes = usize::from(self.prefix_bytes);
        if !self.has_inline_prefix_of(key) {
            match key.key[..prefix_bytes.min(key.key.len())].cmp(self.prefix(&key_of)) {
                Ordering::Less => return Err(0),
                Ordering::Greater => return Err(self.len()),
                Ordering::Equal => {}
            }
        }
        let wanted = key.slot(prefix_bytes);
        let low = self.rank(&wanted);
        if !self.slots[low].ties_with(&wanted) {
            return Err(low);
        } else if !wanted.is_truncated() {
            return Ok(low);
        }
        let ties = self.slots[low..].partition_point(|slot| slot.ties_with(&wanted));
        let known = prefix_bytes + SLOT_KEY_BYTES;
        // With branches, unlike the standard library's search, so the next key loads while this one is compared.
        let mut rest = low..low + ties;
        while !rest.is_empty() {
            let middle = rest.start + rest.len() / 2;
            match key_of(self.number(middle))[known..].cmp(&key.key[known..]) {
                Ordering::Less => rest.start = std::hint::black_box(middle + 1),
                Ordering::Equal => return Ok(middle),
                Ordering::Greater => rest.end = middle,
            }
        }
        Err(rest.start)
    }

    /// The same node with a shorter prefix, if `key` could not be inserted at `index` otherwise.
    #[inline]
    pub fn widened_for<'k>(
        &self,
        index: usize,
        key: &SearchKey,
        key_of: impl Fn(u32) -> &'k [u8],
    ) -> Option<Self> {
        if (1..self.len()).contains(&index) || self.has_inline_prefix_of(key) {
            return None;
        }
        let prefix = common_prefix(key.key, self.prefix(&key_of));
        (prefix.len() < self.prefix_bytes.into()).then(|| self.with_prefix(prefix, key_of))
    }

    /// The same node with a longer prefix, if there is one and some key does not fit its slot.
    pub fn narrowed<'k>(&self, key_of: impl Fn(u32) -> &'k [u8]) -> Option<Self> {
        let slots = &self.slots[..self.len()];
        let (first, last) = (slots.first()?, slots.last()?);
        let start_alike = (first.0[0] ^ last.0[0]).leading_zeros() >= u8::BITS;
        (start_alike && slots.iter().any(|slot| slot.is_truncated())).then(|| {
            self.with_prefix(common_prefix(key_of(first.number()), key_of(last.number())), &key_of)
        })
    }

    /// The key must have the node's prefix.
    #[inline]
    pub fn insert(&mut self, index: usize, key: &SearchKey, number: u32) {
        let len = self.len();
        self.slots.copy_within(index..len, index + 1);
        self.slots[index] = key.slot(self.prefix_bytes.into()).with_number(number);
        self.len += 1;
    }

    /// Removes all keys but these.
    pub fn keep(&mut self, indexes: Range<usize>) {
        self.len = indexes.len() as u8;
        self.slots.copy_within(indexes.clone(), 0);
        self.slots[indexes.len()..].fill(Slot::UNUSED);
    }

    /// How many slots are below `wanted`. The high halves mostly settle that, in two rounds of
    /// comparisons that do not wait for each other.
    #[inline]
    fn rank(&self, wanted: &Slot) -> usize {
        let is_below = |index: usize| usize::from(self.slots[index].high() < wanted.high());
        let first = RUN * (1..FANOUT / RUN).map(|run| is_below(run * RUN - 1)).sum::<usize>();
        let low = first + (0..RUN - 1).map(|index| is_below(first + index)).sum::<usize>();
        let is_below = |slot: &&Slot| (slot.high() == wanted.high()) & (slot.low() < wanted.low());
        low + self.slots[low..].iter().take_while(is_below).count()
    }

    #[inline]
    fn has_inline_prefix_of(&self, key: &SearchKey) -> bool {
        const MASKS: [[u8; INLINE_PREFIX_BYTES]; 2] = [[u8::MAX; _], [0; _]];
        let bytes = usize::from(self.prefix_bytes);
        if bytes > INLINE_PREFIX_BYTES.min(key.key.len()) {
            return false;
        }
        let mask = &MASKS.as_flattened()[INLINE_PREFIX_BYTES - bytes..][..INLINE_PREFIX_BYTES];
        let word = |bytes: &[u8], at: usize| u64::from_ne_bytes(bytes.as_chunks().0[at]);
        let difference = |at| (word(&self.prefix, at) ^ word(&key.padded, at)) & word(mask, at);
        (0..INLINE_PREFIX_BYTES / 8).fold(0, |all, at| all | difference(at)) == 0
    }

    fn prefix<'a, 'k: 'a>(&'a self, key_of: &impl Fn(u32) -> &'k [u8]) -> &'a [u8] {
        let bytes = usize::from(self.prefix_bytes);
        self.prefix.get(..bytes).unwrap_or_else(|| &key_of(self.number(0))[..bytes])
    }

    fn with_prefix<'k>(&self, prefix: &[u8], key_of: impl Fn(u32) -> &'k [u8]) -> Self {
        let mut node = Self { prefix_bytes: prefix.len() as u16, ..*self };
        node.prefix.copy_from_slice(&SearchKey::new(prefix).padded[..INLINE_PREFIX_BYTES]);
        for slot in &mut node.slots[..self.len()] {
            let rest = SearchKey::new(&key_of(slot.number())[prefix.len()..]);
            *slot = rest.slot(0).with_number(slot.number());
        }
        node
    }
}

fn common_prefix<'a>(a: &'a [u8], b: &[u8]) -> &'a [u8] {
    &a[..shared_bytes(a, b)]
}
