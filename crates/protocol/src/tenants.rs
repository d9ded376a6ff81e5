//! Tenants: named clients whose rights are limited to some key prefixes.
//!
//! A tenant's certificate carries its name, and its [`Tenant`] record lies under `\xff/tenants/`. Keys are never
//! rewritten, and no request names a tenant. Each request says what it needs of the caller's [`Rights`] in
//! [`Scoped`](crate::messages::Scoped).
//!
//! A right to read *starts* at the version of the commit that gave it, so a prefix's new owner cannot read its past.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    ConflictRange, Founding, Key, KeyRange, METADATA_VERSION_KEY, SYSTEM_BEGIN, Version,
    shard_map::SHARDS, stored::Stored,
};

pub const TENANTS: KeyRange = KeyRange::of_static(b"\xff/tenants/", b"\xff/tenants0");
/// Gets a new versionstamp with every change to [`TENANTS`], so that nodes need poll only one key.
pub const STAMP_KEY: &[u8] = b"\xff/tenants-stamp";
/// `NAME/PREFIX` in this range has the versionstamp at which that right to read starts.
pub const STARTS: KeyRange = KeyRange::of_static(b"\xff/tenants-start/", b"\xff/tenants-start0");
/// `NAME` in this range marks a name that was revoked. Its certificates are still valid, and may have leaked.
pub const WITHDRAWN: KeyRange =
    KeyRange::of_static(b"\xff/tenants-withdrawn/", b"\xff/tenants-withdrawn0");
/// Has the [`approval`] of the history in which the table is known to lack no revocation. In any other, all tenants
/// are suspended. Each site has its own.
pub const APPROVAL_KEY: &[u8] = b"\xff/tenants-approval";
/// A node serves tenants for this long after it began its last read of the table. It is a little under the two
/// seconds that are promised for a revocation.
pub const LEASE: Duration = Duration::from_millis(1900);
/// Where restores leave their notices for layers.
pub const RESTORE_NOTICES: KeyRange = KeyRange::of_static(b"\xff/restored/", b"\xff/restored0");
pub const PREFIXES_MAX: usize = 64;
pub const PREFIX_BYTES_MAX: usize = 1000;
pub const SHARE_MAX: u32 = 1000;
/// The length of a DNS label, which is how a certificate carries the name.
const NAME_BYTES_MAX: usize = 63;
/// A tenant's certificate is written to `NAME.pem`, and must not replace one of these.
const RESERVED_NAMES: [&str; 5] = ["authority", "client", "ledgerline", "node", "operator"];

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tenant {
    /// Prefixes that it may read.
    pub read: Vec<Key>,
    /// Prefixes that it may read and write.
    pub write: Vec<Key>,
    /// Its weight when requests must wait. A client that is no tenant has 1.
    pub share: u32,
    /// The most bytes a second that it may read and write, in the whole cluster.
    pub rate: Option<u64>,
    /// The most bytes under its `write` prefixes, before its commits slow to a trickle.
    pub size: Option<u64>,
}

impl Default for Tenant {
    fn default() -> Self {
        Self { read: Vec::new(), write: Vec::new(), share: 1, rate: None, size: None }
    }
}

impl Tenant {
    /// All that it may read.
    pub fn prefixes(&self) -> impl Iterator<Item = &Key> {
        self.read.iter().chain(&self.write)
    }

    pub fn check(&self) -> Result<(), String> {
        let prefixes = || self.prefixes();
        Err(if !(1..=PREFIXES_MAX).contains(&prefixes().count()) {
            format!("a tenant has 1 to {PREFIXES_MAX} prefixes to read or write")
        } else if prefixes().any(|prefix| prefix.len() > PREFIX_BYTES_MAX) {
            format!("a tenant's prefix has at most {PREFIX_BYTES_MAX} bytes")
        } else if prefixes().any(|it| *it >= SYSTEM_BEGIN && *it != METADATA_VERSION_KEY) {
            "the only system key that a tenant can be given is \\xff/metadataVersion".into()
        } else if !(1..=SHARE_MAX).contains(&self.share) {
            format!("a tenant's share is from 1 to {SHARE_MAX}")
        } else if self.rate == Some(0) {
            "a tenant's rate must be above zero".into()
        } else {
            return Ok(());
        })
    }
}

pub fn key(name: &str) -> Key {
    [&TENANTS.begin[..], name.as_bytes()].concat().into()
}

pub fn withdrawn_key(name: &str) -> Key {
    [&WITHDRAWN.begin[..], name.as_bytes()].concat().into()
}

/// Changes with each forced recovery, since that may have dropped a revocation without a trace.
pub fn approval(founding: &Founding) -> [u8; 8] {
    founding.forced_generation.map_or(0, |ordinal| ordinal + 1).to_be_bytes()
}

/// What comes before the prefix in a tenant's keys in [`STARTS`].
pub fn starts_key(name: &str) -> Key {
    [&STARTS.begin[..], name.as_bytes(), b"/"].concat().into()
}

/// For each prefix, the version since which a tenant has had the right to read it without a break. Where prefixes
/// overlap, the earliest counts.
pub type Starts = BTreeMap<Key, Version>;

pub fn check_name(name: &str) -> Result<(), String> {
    let is_label = name.bytes().all(|it| matches!(it, b'a'..=b'z' | b'0'..=b'9' | b'-'))
        && (1..=NAME_BYTES_MAX).contains(&name.len())
        && name.trim_matches('-') == name;
    if !is_label {
        Err(format!(
            "a tenant's name has 1 to {NAME_BYTES_MAX} lower-case letters, digits and inner hyphens"
        ))
    } else if RESERVED_NAMES.contains(&name) {
        Err(format!("`{name}` names another certificate, and cannot name a tenant"))
    } else {
        Ok(())
    }
}

/// Whether a tenant that has `own` of some scarce things may take one of the `free` ones. It gets two thirds of
/// what others leave, or its first.
pub fn may_take_another(own: usize, free: usize) -> bool {
    own == 0 || 3 * (own + 1) <= 2 * (own + free)
}

/// Whether `range` is of system keys that every client needs, and that name other tenants' keys. A tenant's scan of
/// it is answered with rows made for that tenant, never with the stored ones.
pub fn is_filtered(range: &KeyRange) -> bool {
    SHARDS.covers(range) || RESTORE_NOTICES.covers(range)
}

/// The keys that one tenant may touch, and its share.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Rights {
    pub name: String,
    /// Includes the metadata version.
    pub readable: KeySet,
    pub writable: KeySet,
    pub share: u32,
    /// For one reply to a scan. Its tenant waits while that is paid off at the rate.
    pub scan_bytes_max: u32,
    starts: Starts,
    /// From this version on, all of `readable` may be read.
    pub last_start: Version,
}

impl Rights {
    /// Rights that cover all versions.
    pub fn new(name: &str, tenant: &Tenant) -> Self {
        Self {
            name: name.into(),
            share: tenant.share,
            scan_bytes_max: tenant
                .rate
                .and_then(|rate| rate.div_ceil(4).try_into().ok())
                .unwrap_or(u32::MAX),
            readable: KeySet::readable(tenant.prefixes()),
            writable: KeySet::of_prefixes(tenant.write.iter().map(|it| &it[..])),
            starts: Starts::new(),
            last_start: Version(0),
        }
    }

    pub fn starting_at(self, starts: Starts) -> Self {
        Self { last_start: starts.values().copied().max().unwrap_or_default(), starts, ..self }
    }

    /// The keys that may be read as they were at `version`.
    pub fn readable_at(&self, version: Version) -> KeySet {
        let started = self.starts.iter().filter(|(_, start)| **start <= version);
        match version >= self.last_start {
            true => self.readable.clone(),
            false => KeySet::readable(started.map(|(prefix, _)| prefix)),
        }
    }

    /// Whether the right to read some of `ranges`, which are all readable now, starts after `version`.
    pub fn start_after<'a>(
        &self,
        version: Version,
        ranges: impl IntoIterator<Item = ConflictRange<'a>>,
    ) -> bool {
        version < self.last_start && {
            let readable = self.readable_at(version);
            !ranges.into_iter().all(|range| readable.covers(range))
        }
    }

    pub fn check_read(&self, keys: ConflictRange<'_>) -> Result<(), String> {
        if self.readable.covers(keys) { Ok(()) } else { Err(self.denial("read", keys)) }
    }

    pub fn check_write(&self, keys: ConflictRange<'_>) -> Result<(), String> {
        if self.writable.covers(keys) { Ok(()) } else { Err(self.denial("write", keys)) }
    }

    fn denial(&self, action: &str, keys: ConflictRange<'_>) -> String {
        const SHOWN_BYTES_MAX: usize = 100;
        let show =
            |key: &[u8]| format!("\"{}\"", key[..key.len().min(SHOWN_BYTES_MAX)].escape_ascii());
        let keys = Vec::from_iter(keys.bounds().map(show)).join("..");
        format!("the tenant `{}` may not {action} {keys}", self.name)
    }
}

/// Ranges in order, of which no two touch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeySet(Vec<KeyRange>);

impl KeySet {
    fn readable<'a>(prefixes: impl Iterator<Item = &'a Key>) -> Self {
        Self::of_prefixes(prefixes.map(|it| &it[..]).chain([METADATA_VERSION_KEY]))
    }

    fn of_prefixes<'a>(prefixes: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut ranges = Vec::from_iter(prefixes.filter_map(|prefix| match prefix {
            METADATA_VERSION_KEY => Some(KeyRange::single(prefix)),
            _ => KeyRange::prefix(prefix).intersection(&KeyRange::USER),
        }));
        ranges.sort();
        ranges.dedup_by(|next, kept| {
            let touches = next.begin <= kept.end;
            if touches && kept.end < next.end {
                kept.end = next.end.clone();
            }
            touches
        });
        Self(ranges)
    }

    pub fn ranges(&self) -> &[KeyRange] {
        &self.0
    }

    pub fn covers(&self, keys: ConflictRange<'_>) -> bool {
        self.last_from(keys.begin()).is_some_and(|range| !keys.reaches(&range.end))
    }

    /// The last range that begins at or before `key`.
    fn last_from(&self, key: &[u8]) -> Option<&KeyRange> {
        self.0[..self.0.partition_point(|range| range.begin <= key)].last()
    }

    /// The smallest range that has all of the set's keys in `range`.
    pub fn narrow(&self, range: &KeyRange) -> Option<KeyRange> {
        let parts = self.0.iter().filter_map(|own| own.intersection(range));
        parts.reduce(|first, last| KeyRange::new(first.begin, last.end))
    }

    /// `key` if it is in the set, or else the start of the gap that it lies in. This keeps keys in order.
    pub fn round_down(&self, key: &Key) -> Key {
        self.last_from(key).map_or_else(Key::new, |range| key.min(&range.end).clone())
    }

    /// All keys in order, cut at the set's bounds and where the system keys begin. Each piece comes with whether
    /// it is in the set.
    pub fn tiling(&self) -> Vec<(KeyRange, bool)> {
        let fixed = [KeyRange::USER, KeyRange::SYSTEM];
        let mut bounds =
            Vec::from_iter(self.0.iter().chain(&fixed).flat_map(|it| [&it.begin, &it.end]));
        bounds.sort();
        bounds.dedup();
        let piece = |pair: &[&Key]| {
            let is_inside = self.covers(ConflictRange::Key(pair[0]));
            (KeyRange::new(pair[0].clone(), pair[1].clone()), is_inside)
        };
        bounds.windows(2).map(piece).collect()
    }
}

#[derive(Serialize, Deserialize)]
pub struct TenantLayout {
    read: Vec<Vec<u8>>,
    write: Vec<Vec<u8>>,
    share: u32,
    rate: Option<u64>,
    size: Option<u64>,
}

impl Stored for Tenant {
    const NAME: &'static str = "tenant";
    const VERSION: u8 = 1;
    type Layout = TenantLayout;

    fn to_layout(&self) -> TenantLayout {
        let Self { read, write, share, rate, size } = self.clone();
        let [read, write] = [read, write].map(|it| it.into_iter().map(Vec::from).collect());
        TenantLayout { read, write, share, rate, size }
    }

    fn from_layout(TenantLayout { read, write, share, rate, size }: TenantLayout) -> Option<Self> {
        let [read, write] = [read, write].map(|it| it.into_iter().map(Key::from).collect());
        Some(Self { read, write, share, rate, size }).filter(|tenant| tenant.check().is_ok())
    }
}
