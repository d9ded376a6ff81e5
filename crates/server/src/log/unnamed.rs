//! The stripes that a log copies for a team which has not named it yet.
//!
//! A node that says that it holds a stripe is taken for a member that has moved, and gets the place of a silent
//! one (`controller/moved_logs.rs`). That member may have the last copy of some batches. So a log keeps quiet about
//! a stripe that it has only copied, and an empty file, `copying-ORDINAL-ATTEMPT`, makes it do so after a restart.

use std::{cell::RefCell, collections::BTreeMap, io};

use ledgerline_protocol::GenerationId;
use ledgerline_runtime::Disk;

const PREFIX: &str = "copying-";

/// For each generation, whether its file has been made.
#[derive(Default)]
pub struct Unnamed(RefCell<BTreeMap<GenerationId, bool>>);

impl Unnamed {
    pub fn load(&self, files: &[String]) {
        self.0.replace(files.iter().filter_map(|file| Some((parse(file)?, true))).collect());
    }

    pub fn contains(&self, generation: GenerationId) -> bool {
        self.0.borrow().contains_key(&generation)
    }

    pub fn insert(&self, generation: GenerationId) {
        self.0.borrow_mut().entry(generation).or_insert(false);
    }

    /// Must succeed before any batch of the generation is written.
    pub async fn save(&self, disk: &dyn Disk, generation: GenerationId) -> io::Result<()> {
        if self.0.borrow().get(&generation) == Some(&false) {
            disk.create(&file_name(generation)).await?;
            self.0.borrow_mut().insert(generation, true);
        }
        Ok(())
    }

    /// Returns the files to remove.
    pub fn forget(&self, is_over: impl Fn(GenerationId) -> bool) -> Vec<String> {
        let mut generations = self.0.borrow_mut();
        let over = generations.extract_if(.., |generation, _| is_over(*generation));
        over.filter(|(_, is_saved)| *is_saved)
            .map(|(generation, _)| file_name(generation))
            .collect()
    }
}

fn file_name(GenerationId { ordinal, attempt }: GenerationId) -> String {
    format!("{PREFIX}{ordinal}-{attempt}")
}

fn parse(file: &str) -> Option<GenerationId> {
    let (ordinal, attempt) = file.strip_prefix(PREFIX)?.split_once('-')?;
    Some(GenerationId { ordinal: ordinal.parse().ok()?, attempt: attempt.parse().ok()? })
}
