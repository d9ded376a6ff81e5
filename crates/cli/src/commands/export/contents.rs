//! What an export says of itself, beside its rows.

use std::{
    fs::File,
    io::ErrorKind,
    path::{Path, PathBuf},
    time::{Duration, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use ledgerline_layers::Row;
use ledgerline_protocol::{
    Key, KeyRange, Version, codec,
    limits::{KEY_BYTES_MAX, VALUE_BYTES_MAX},
    snapshots::SnapshotId,
};
use serde::{Deserialize, Serialize};

use super::formats::Format;
use crate::{
    escape::{Escaped, unescaped},
    files,
};

/// A later release that changes what the files mean raises this, and goes on reading the earlier ones.
pub const LAYOUT: u32 = 1;

#[derive(Serialize, Deserialize)]
pub struct Contents {
    pub layout: u32,
    pub format: Format,
    #[serde(flatten)]
    pub snapshot: SnapshotId,
    /// When the snapshot was taken, in seconds since 1970. Earlier releases did not say.
    pub unix_seconds: Option<u64>,
    /// The name of the snapshot, and whether the export made that for itself.
    pub name: Option<String>,
    pub owns_snapshot: bool,
    /// Escaped keys. Each file has the rows from one of these up to the next.
    pub bounds: Vec<String>,
    /// The keys that a restore, an import or a write-off had left half written.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub half_written: Vec<HalfWritten>,
    /// `None` until the export has finished.
    pub totals: Option<Totals>,
    /// Until then, what each finished part had when it was written, by its index.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub written: Vec<(usize, Totals)>,
}

#[derive(Serialize, Deserialize)]
pub struct HalfWritten {
    /// Escaped keys.
    begin: String,
    end: String,
    /// What was committed after this version is whole.
    pub through: Version,
}

impl HalfWritten {
    pub fn new((range, through): (KeyRange, Version)) -> Self {
        let [begin, end] = [range.begin, range.end].map(|key| Escaped(&key).unquoted());
        Self { begin, end, through }
    }

    pub fn range(&self) -> Result<KeyRange> {
        Ok(KeyRange::new(unescaped(&self.begin)?, unescaped(&self.end)?))
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub rows: u64,
    pub bytes: u64,
    /// A sum over the rows, so it does not depend on how they are divided among files.
    checksum: u64,
}

impl Totals {
    pub fn of(rows: &[Row]) -> Self {
        let one = |(key, value): &Row| {
            let hashes = [key, value].map(|it| codec::checksum(it).to_le_bytes());
            let bytes = (key.len() + value.len()) as u64;
            Self { rows: 1, bytes, checksum: codec::checksum(hashes.as_flattened()) }
        };
        rows.iter().map(one).fold(Self::default(), Self::plus)
    }

    pub fn plus(self, other: Self) -> Self {
        let checksum = self.checksum.wrapping_add(other.checksum);
        Self { rows: self.rows + other.rows, bytes: self.bytes + other.bytes, checksum }
    }
}

/// One file of an export.
pub struct Part {
    pub index: usize,
    pub path: PathBuf,
    pub format: Format,
    pub range: KeyRange,
}

impl Contents {
    /// An export is a folder of files, or one file. Tools that read a folder of tables skip a name that begins with `_`.
    fn path_for(export: &Path) -> PathBuf {
        match Format::of_file(export) {
            Some(_) => export.with_added_extension("export.json"),
            None => export.join("_export.json"),
        }
    }

    pub fn read(export: &Path) -> Result<Option<Self>> {
        let path = Self::path_for(export);
        let read = || {
            let contents: Self = match std::fs::read_to_string(&path) {
                Err(error)
                    if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) =>
                {
                    return Ok(None);
                }
                text => serde_json::from_str(files::without_mark(&text?))?,
            };
            ensure!(contents.layout == LAYOUT, "a later release has written it");
            contents.keys().map(|_| Some(contents))
        };
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    pub fn write(&self, export: &Path) -> Result<()> {
        files::write(&Self::path_for(export), serde_json::to_string_pretty(self)?)
    }

    /// About when the cluster was at the snapshot's version, since 1970.
    pub fn time(&self, export: &Path) -> Result<Duration> {
        let written = Self::path_for(export).metadata()?.modified()?.duration_since(UNIX_EPOCH);
        Ok(self.unix_seconds.map_or(written.unwrap_or_default(), Duration::from_secs))
    }

    pub fn range(&self) -> Result<KeyRange> {
        self.keys().map(|keys| KeyRange::new(keys[0].clone(), keys[keys.len() - 1].clone()))
    }

    /// In key order.
    pub fn parts(&self, export: &Path) -> Result<Vec<Part>> {
        let part = |(index, pair): (usize, &[Key])| {
            let path = match Format::of_file(export) {
                Some(_) => export.into(),
                None => export.join(format!("part-{index:06}.{}", self.format.extension())),
            };
            Part {
                index,
                path,
                format: self.format,
                range: KeyRange::new(pair[0].clone(), pair[1].clone()),
            }
        };
        Ok(self.keys()?.windows(2).enumerate().map(part).collect())
    }

    fn keys(&self) -> Result<Vec<Key>> {
        let keys: Vec<Key> =
            self.bounds.iter().map(|it| Ok(unescaped(it)?.into())).collect::<Result<_>>()?;
        let is_sound = keys.len() > 1
            && keys.is_sorted_by(|a, b| a < b)
            && keys.last() <= Some(&KeyRange::USER.end);
        ensure!(is_sound, "its bounds are not user keys in order");
        Ok(keys)
    }
}

impl Part {
    /// What its file has now.
    pub fn totals(&self) -> Result<Totals> {
        self.rows()?.try_fold(Totals::default(), |sum, row| Ok(sum.plus(Totals::of(&[row?]))))
    }

    /// Fails at a row that is out of place, or that no cluster would take.
    pub fn rows(&self) -> Result<impl Iterator<Item = Result<Row>>> {
        let mut last = None;
        Ok(self.format.read(File::open(&self.path)?)?.map(move |row| {
            let (key, value) = row?;
            let is_next = last.replace(key.clone()).is_none_or(|last| last < key);
            ensure!(
                key.len() <= KEY_BYTES_MAX && value.len() <= VALUE_BYTES_MAX,
                "a row is too large"
            );
            ensure!(
                is_next && self.range.contains(&key),
                "the key \"{}\" is out of order",
                key.escape_ascii()
            );
            Ok((key, value))
        }))
    }
}
