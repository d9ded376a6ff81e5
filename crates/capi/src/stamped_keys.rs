//! How an attempt's versionstamped keys show to the attempt itself, as in FoundationDB.

use ledgerline_client::{KeyRange, Transaction, Version, Versionstamp, key_after};
use ledgerline_protocol::Mutation;

/// The keys, each with the offset of its stamp. The size limit bounds them, since it ends the attempt.
#[derive(Default)]
pub struct StampedKeys(Vec<Vec<u8>>);

impl StampedKeys {
    /// Notes `key`, and returns it as `BYPASS_UNREADABLE` shows it.
    pub fn add<'a>(&'a mut self, client: &Transaction, key: &'a [u8]) -> &'a [u8] {
        // The client judges a malformed key, and one whose placeholder makes it a system key, as given.
        let is_as_legal = |shown: &Vec<u8>| (shown[0] == 0xff) == (key[0] == 0xff);
        let shown = Mutation::stamped(key, lowest(client)).filter(is_as_legal);
        let Some(mut shown) = shown.filter(|_| client.failure().is_none()) else {
            return key;
        };
        shown.extend(&key[shown.len()..]);
        self.0.push(shown);
        &self.0[self.0.len() - 1]
    }

    /// What the attempt has written, in order, with all that these keys may yet become.
    pub fn write_conflict_ranges(&self, client: &Transaction) -> Vec<KeyRange> {
        let highest = Versionstamp { version: Version(u64::MAX), index: u16::MAX };
        let stamps = client.committed().map_or([lowest(client), highest], |stamp| [stamp; 2]);
        let mut ranges = client.write_conflict_ranges();
        ranges.extend(self.0.iter().map(|key| {
            let [first, last] = stamps.map(|it| Mutation::stamped(key, it).expect("well formed"));
            KeyRange::new(first, key_after(&last))
        }));
        ranges.sort_by(|a, b| a.begin.cmp(&b.begin));
        ranges.dedup_by(|next, kept| {
            let touches = next.begin <= kept.end;
            if touches && next.end > kept.end {
                kept.end = next.end.clone();
            }
            touches
        });
        ranges
    }
}

fn lowest(client: &Transaction) -> Versionstamp {
    Versionstamp { version: client.known_read_version().unwrap_or_default(), index: 0 }
}
