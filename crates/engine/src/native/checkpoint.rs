//! The file `CHECKPOINT`: the root of a store, which names its partitions, their runs, and the value files.
//!
//! It has the layout's version in one byte, a [`Checkpoint`] in postcard's encoding, and the XXH3 of both. It is
//! replaced whole, by a rename. All that it names is immutable or only appended to, so a copy of it with hard links
//! to those files is a snapshot.
//!
//! `CHECKPOINT.copy` is for a quarantined store that has lost the first. It is never the newer of the two, and what
//! it names is kept until it has been replaced too.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};

use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::journal::{Sequence, open_uncached, recreate};
use super::run::Run;
use super::store::Condition;
use super::usage::FileUsage;
use crate::files::{Access, Folder};
use crate::values::FileNumber;
use crate::{EngineError, LAYOUT, Result};

pub const NAME: &str = "CHECKPOINT";
pub const COPY_NAME: &str = "CHECKPOINT.copy";
const DRAFT_NAME: &str = "CHECKPOINT.new";
/// It only lacks what later ones may have: [patched metadata](super::metadata) from 4 on, and [signposts](super::run) from 5.
const OLDEST_LAYOUT: u8 = 3;

#[derive(Serialize, Deserialize)]
pub struct Checkpoint {
    /// The last record of the journal when it was written.
    pub sequence: Sequence,
    pub metadata: Option<Vec<u8>>,
    pub next_file: FileNumber,
    /// Their live bytes count only what the runs point to. Replay adds the rest.
    pub files: BTreeMap<FileNumber, FileUsage>,
    pub partitions: Vec<StoredPartition>,
}

#[derive(Serialize, Deserialize)]
pub struct StoredPartition {
    pub end: Vec<u8>,
    /// The first record of the journal that its runs may lack.
    pub replay_from: Sequence,
    pub runs: Vec<Run>,
}

impl Checkpoint {
    pub fn blank() -> Self {
        let all = StoredPartition { end: crate::KEY_END.into(), replay_from: 1, runs: Vec::new() };
        Self {
            sequence: 0,
            metadata: None,
            next_file: 1,
            files: BTreeMap::new(),
            partitions: vec![all],
        }
    }

    /// The first record of the journal that some partition needs.
    pub fn first_needed(&self) -> Sequence {
        self.partitions.iter().map(|it| it.replay_from).min().expect("there is one")
    }

    /// No partition before this key needs the [old index](super::old_index).
    pub fn converted_before(&self) -> &[u8] {
        let converted =
            self.partitions.iter().take_while(|it| !it.runs.iter().any(Run::is_old_index));
        converted.last().map_or(&[], |it| &it.end)
    }

    pub fn read(folder: &dyn Folder, condition: Condition) -> Result<Option<Self>> {
        let first = Self::read_file(folder, NAME);
        if condition != Condition::Sound
            && matches!(first, Ok(None) | Err(EngineError::Corrupt(_) | EngineError::Io(_)))
        {
            // An error of the disk may pass, so it is never reported as damage.
            let copy = Self::read_file(folder, COPY_NAME);
            return if matches!(copy, Ok(Some(_)) | Err(EngineError::Io(_))) {
                copy
            } else {
                first
            };
        }
        first
    }

    /// Fails unless both files are intact on the disk.
    pub fn check(folder: &dyn Folder) -> Result<()> {
        [NAME, COPY_NAME].iter().try_for_each(|name| {
            open_uncached(folder, name)?;
            Self::read_file(folder, name).map(drop)
        })
    }

    fn read_file(folder: &dyn Folder, name: &str) -> Result<Option<Self>> {
        let file = match folder.open(name, Access::Read) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let mut bytes = vec![0; file.len()? as usize];
        file.read_exact_at(&mut bytes, 0)?;
        let intact = bytes
            .split_last_chunk()
            .filter(|(it, sum)| XxHash3_64::oneshot(it).to_le_bytes() == **sum);
        match intact {
            Some(([OLDEST_LAYOUT..=LAYOUT, content @ ..], _)) => {
                postcard::from_bytes(content).map(Some).map_err(|error| {
                    EngineError::Corrupt(format!("the checkpoint does not decode: {error}"))
                })
            }
            Some((&[found, ..], _)) => Err(EngineError::UnknownLayout { found, known: LAYOUT }),
            _ => Err(EngineError::Corrupt("the checkpoint fails its checksum".into())),
        }
    }

    /// Says how many bytes it has written.
    pub fn write(&self, folder: &dyn Folder) -> io::Result<u64> {
        let mut bytes = postcard::to_extend(self, vec![LAYOUT]).expect("a Vec takes any write");
        bytes.extend(XxHash3_64::oneshot(&bytes).to_le_bytes());
        [NAME, COPY_NAME].iter().try_for_each(|name| {
            let draft = recreate(folder, DRAFT_NAME)?;
            draft.write_all_at(&bytes, 0)?;
            draft.sync()?;
            folder.rename(DRAFT_NAME, name)?;
            folder.sync()
        })?;
        Ok(2 * bytes.len() as u64)
    }
}
