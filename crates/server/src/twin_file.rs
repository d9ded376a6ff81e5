//! A small value that is replaced atomically with one sync.
//!
//! It is written to two files in turn, so a torn write leaves the value before it. Each file holds
//! a length (4 bytes, little-endian) and a checked encoding of a sequence number and the value.

use std::{io, marker::PhantomData, sync::Arc};

use ledgerline_protocol::codec::{self, DecodeError};
use ledgerline_runtime::{Disk, File};
use serde::{Serialize, de::DeserializeOwned};

const FORMAT: u8 = 1;

pub struct TwinFile<T> {
    files: [Arc<dyn File>; 2],
    sequence: u64,
    value: PhantomData<T>,
}

impl<T: Serialize + DeserializeOwned> TwinFile<T> {
    /// Also returns the newest intact value, if there is one.
    pub async fn open(disk: &dyn Disk, name: &str) -> io::Result<(Self, Option<T>)> {
        let existing = disk.list().await?;
        let open = async |name: String| match existing.contains(&name) {
            true => disk.open(&name).await,
            false => disk.create(&name).await,
        };
        let files = [open(format!("{name}.0")).await?, open(format!("{name}.1")).await?];
        let copies = [Self::read(&*files[0]).await?, Self::read(&*files[1]).await?];
        let (sequence, value) = copies.into_iter().flatten().max_by_key(|copy| copy.0).unzip();
        Ok((Self { files, sequence: sequence.unwrap_or(0), value: PhantomData }, value))
    }

    async fn read(file: &dyn File) -> io::Result<Option<(u64, T)>> {
        let Some(&len) = file.read(0, 4).await?.first_chunk() else { return Ok(None) };
        let bytes = file.read(4, u32::from_le_bytes(len) as usize).await?;
        decode(&bytes)
    }

    pub async fn save(&mut self, value: &T) -> io::Result<()> {
        let sequence = self.sequence + 1;
        let checked = codec::encode_checked(FORMAT, &(sequence, value));
        let bytes = [&(checked.len() as u32).to_le_bytes(), &checked[..]].concat();
        self.files[sequence as usize % 2].write(0, bytes.into()).await?;
        self.sequence = sequence;
        Ok(())
    }
}

/// A sequence number and a value, or `None` if they are damaged.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<Option<(u64, T)>> {
    match codec::decode_checked(FORMAT, bytes) {
        Ok(copy) => Ok(Some(copy)),
        Err(error @ DecodeError::Format { .. }) => Err(io::Error::other(error)),
        Err(_) => Ok(None),
    }
}
