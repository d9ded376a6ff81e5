//! A small value that is replaced atomically with one sync.
//!
//! It is written to two files in turn, so a torn write leaves the value before it. Each file holds,
//! with numbers in little-endian:
//!
//! | bytes | field |
//! |---|---|
//! | 4 | the length of the rest |
//! | … | the [stored] value, which begins with its version |
//! | 8 | a sequence number, which is higher in the newer file |
//! | 8 | checksum of the value and the sequence number |

use std::{io, marker::PhantomData, sync::Arc};

use ledgerline_protocol::stored::{self, FormatError, Stored};
use ledgerline_runtime::{Disk, File};

use crate::{bad_sectors::read_around, halt::Unreadable};

pub struct TwinFile<T> {
    files: [Arc<dyn File>; 2],
    sequence: u64,
    value: PhantomData<T>,
}

impl<T: Stored> TwinFile<T> {
    /// Opens the pair of files, and returns the newest intact value, if there is one. Fails, and
    /// changes nothing, if either file is intact but not understood: it may be the newer.
    pub async fn open(disk: &dyn Disk, name: &str) -> io::Result<(Self, Option<T>)> {
        let (existing, names) = (disk.list().await?, [0, 1].map(|twin| format!("{name}.{twin}")));
        let (mut files, mut copies) = ([None, None], Vec::new());
        for (name, slot) in names.iter().zip(&mut files).filter(|(it, _)| existing.contains(it)) {
            let file = slot.insert(disk.open(name).await?);
            let Some(&len) = read_around(disk, &**file, 4).await?.first_chunk() else { continue };
            let bytes = read_around(disk, &**file, 4 + u32::from_le_bytes(len) as usize).await?;
            copies.extend(
                decode(bytes.get(4..).unwrap_or_default())
                    .map_err(|reason| Unreadable::new(name, reason))?,
            );
        }
        let mut open_or_create = async |twin: usize| match files[twin].take() {
            Some(file) => Ok(file),
            None => disk.create(&names[twin]).await,
        };
        let files = [open_or_create(0).await?, open_or_create(1).await?];
        let (sequence, value) = copies.into_iter().max_by_key(|copy| copy.0).unzip();
        Ok((Self { files, sequence: sequence.unwrap_or(0), value: PhantomData }, value))
    }

    /// Like [`Self::open`], but makes no file, so a full disk does not keep the node from starting.
    pub async fn load(disk: &dyn Disk, name: &str) -> io::Result<Option<T>> {
        match disk.list().await?.iter().filter(|it| it.starts_with(name)).count() {
            0 | 1 => Ok(None),
            _ => Ok(Self::open(disk, name).await?.1),
        }
    }

    /// Whether no value was found, and none has been saved since.
    pub fn is_empty(&self) -> bool {
        self.sequence == 0
    }

    pub async fn save(&mut self, value: &T) -> io::Result<()> {
        let sequence = self.sequence + 1;
        self.files[sequence as usize % 2].write(0, encode(sequence, value).into()).await?;
        self.sequence = sequence;
        Ok(())
    }
}

/// The bytes of one whole file.
pub fn encode(sequence: u64, value: &impl Stored) -> Vec<u8> {
    let checked =
        stored::with_checksum([&stored::encode(value), &sequence.to_le_bytes()[..]].concat());
    [&(checked.len() as u32).to_le_bytes(), &checked[..]].concat()
}

/// The sequence number and the value in what follows a file's length, or `None` if it is damaged.
pub fn decode<T: Stored>(bytes: &[u8]) -> Result<Option<(u64, T)>, FormatError> {
    let Some(content) = stored::intact(bytes) else { return Ok(None) };
    let (value, sequence) = content.split_last_chunk().ok_or(FormatError::malformed::<T>())?;
    Ok(Some((u64::from_le_bytes(*sequence), stored::decode(value)?)))
}
