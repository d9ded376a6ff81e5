//! Keys that storage owns.

/// Most keys fit inline, where comparing them follows no pointer.
pub type Key = smallvec::SmallVec<[u8; 48]>;

/// The first key after `key`.
pub fn successor(key: &[u8]) -> Key {
    let mut next = Key::from_slice(key);
    next.push(0);
    next
}
