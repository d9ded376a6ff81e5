//! The footprints to check. Keys are shaped as the tuple layer and the record store make them.

use ledgerline_protocol::{
    CommitId, ConflictRange, ConflictRanges, KeyRange, Version, share::Check,
};

const USERS: u64 = 1_000_000;

pub struct Mix {
    pub name: &'static str,
    pub transaction: fn(&mut Generator, Version) -> Check,
}

pub const MIXES: [Mix; 5] = [
    Mix { name: "saves", transaction: save },
    Mix { name: "late", transaction: late_save },
    Mix { name: "spans", transaction: spans },
    Mix { name: "scattered", transaction: scattered },
    Mix { name: "queues", transaction: queues },
];

/// Quillbox's save: 3 point reads and a span read, 13 point writes and now and then a span write.
fn save(generator: &mut Generator, now: Version) -> Check {
    let (user, note) = (generator.user(), generator.below(200));
    let key = |part: &str, numbers: &[u64]| tuple(user, part, numbers);
    let record = prefixed(key("records", &[note]));
    let reads = [single(key("header", &[])), single(key("stamps", &[note])), record.clone()];
    let mut writes = vec![
        single(key("records", &[note, 0])),
        single(key("stamps", &[note])),
        single(key("usage", &[0])),
        single(key("usage", &[1])),
        single(key("changes", &[now.0, generator.below(125)])),
        single(key("changes", &[generator.below(now.0), 0])),
    ];
    for index in ["by_time", "by_time", "by_title", "by_title", "by_tag", "by_tag", "by_tag"] {
        writes.push(single(key(index, &[generator.below(1 << 60), note])));
    }
    if generator.below(10) == 0 {
        writes.push(record);
    }
    generator.footprint(now, &reads, writes)
}

/// A save in a cluster that has a backlog.
fn late_save(generator: &mut Generator, now: Version) -> Check {
    let read_version = now.minus(200_000 + generator.below(600_000));
    Check { read_version: Some(read_version), ..save(generator, now) }
}

/// 4 span reads, one of them over several users, and 4 span writes, in all parts of the store.
fn spans(generator: &mut Generator, now: Version) -> Check {
    let mut span = || {
        let (user, first) = (generator.user(), generator.below(200));
        KeyRange::new(tuple(user, "records", &[first]), tuple(user, "records", &[first + 10]))
    };
    let (mut reads, writes) = (vec![span(), span(), span()], vec![span(), span(), span(), span()]);
    let user = generator.below(USERS);
    reads.push(KeyRange::new(tuple(user, "", &[]), tuple(user + 10, "", &[])));
    generator.footprint(now, &reads, writes)
}

/// As many keys as a save, but no two of them near each other.
fn scattered(generator: &mut Generator, now: Version) -> Check {
    let mut key = |_| single(tuple(generator.below(USERS), "records", &[generator.below(200)]));
    let (reads, writes): (Vec<_>, _) = ((0..3).map(&mut key).collect(), (0..13).map(key).collect());
    generator.footprint(now, &reads, writes)
}

/// An append to one of a few queues and an add to its length: keys that never stop moving, beside
/// keys that never move. One in fifty also takes from the head.
fn queues(generator: &mut Generator, now: Version) -> Check {
    let queue = generator.below(16);
    let item = tuple(queue, "items", &[now.0, generator.below(125)]);
    let mut writes = vec![single(item), single(tuple(queue, "length", &[]))];
    let mut reads = Vec::new();
    if generator.below(50) == 0 {
        let head = KeyRange::new(tuple(queue, "items", &[]), tuple(queue, "items", &[now.0 / 2]));
        reads.push(head.clone());
        writes.push(head);
    }
    generator.footprint(now, &reads, writes)
}

/// A seeded SplitMix64, so that every run checks the same transactions.
#[derive(Default)]
pub struct Generator(u64);

impl Generator {
    fn below(&mut self, bound: u64) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        (mixed ^ (mixed >> 31)) % bound
    }

    /// Zipf with exponent 0.5.
    fn user(&mut self) -> u64 {
        self.below(USERS).pow(2) / USERS
    }

    /// Adds the fence key, and a read version that is 2 to 12 ms old, or for one transaction in a
    /// hundred, up to 4 s.
    fn footprint(&mut self, now: Version, reads: &[KeyRange], mut writes: Vec<KeyRange>) -> Check {
        let spread = if self.below(100) == 0 { 4_000_000 } else { 10_000 };
        let id = CommitId { client: self.below(4000), attempt: now.0 };
        writes.sort();
        Check {
            read_version: Some(now.minus(2_000 + self.below(spread))),
            reads: pack(reads.iter().chain([&KeyRange::single(&id.fence_key())])),
            writes: pack(writes.iter()),
            ..Check::default()
        }
    }
}

fn pack<'a>(ranges: impl Iterator<Item = &'a KeyRange>) -> ConflictRanges {
    ranges.filter_map(|range| ConflictRange::between(&range.begin, &range.end)).collect()
}

fn single(key: Vec<u8>) -> KeyRange {
    KeyRange::single(&key)
}

fn prefixed(prefix: Vec<u8>) -> KeyRange {
    KeyRange::new([&prefix[..], &[0]].concat(), [&prefix[..], &[0xff]].concat())
}

/// The tuple `("quillbox", "users", user, part, numbers...)`.
fn tuple(user: u64, part: &str, numbers: &[u64]) -> Vec<u8> {
    fn push_number(key: &mut Vec<u8>, number: u64) {
        let zeros = number.leading_zeros() as usize / 8;
        key.push(0x1c - zeros as u8);
        key.extend(&number.to_be_bytes()[zeros..]);
    }
    let mut key = Vec::with_capacity(64);
    key.extend(b"\x02quillbox\0\x02users\0");
    push_number(&mut key, user);
    key.extend([b"\x02", part.as_bytes(), b"\0"].into_iter().flatten());
    numbers.iter().for_each(|&number| push_number(&mut key, number));
    key
}
