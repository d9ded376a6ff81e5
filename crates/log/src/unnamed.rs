//! The stripes that a log copies for a team which has not named it yet.
//!
//! A node that says that it holds a stripe is taken for a member that has moved, and gets the place of a silent
//! one (`controller/src/moved_logs.rs`). That member may have the last copy of some batches. So a log keeps quiet about
//! a stripe that it has only copied, and an empty file, `copying-ORDINAL-ATTEMPT`, makes it do so after a restart.
//! For a further stripe of that generation, the name ends in `-TEAM`.

use std::{cell::RefCell, collections::BTreeMap, io};

use ledgerline_protocol::GenerationId;
use ledgerline_runtime::Disk;

pub const PREFIX: &str = "copying-";

/// A generation, and the team unless the log has no other stripe of it.
type Name = (GenerationId, Option<usize>);

/// For each stripe, whether its file has been made.
#[derive(Default)]
pub struct Unnamed(RefCell<BTreeMap<Name, bool>>);

impl Unnamed {
    pub fn load(&self, files: &[String]) {
        self.0.replace(files.iter().filter_map(|file| Some((parse(file)?, true))).collect());
    }

    pub fn contains(&self, (generation, team): (GenerationId, usize)) -> bool {
        [None, Some(team)].iter().any(|&team| self.0.borrow().contains_key(&(generation, team)))
    }

    pub fn insert(&self, generation: GenerationId, team: Option<usize>) {
        self.0.borrow_mut().entry((generation, team)).or_insert(false);
    }

    /// Must succeed before any batch of the stripe is written.
    pub async fn save(
        &self,
        disk: &dyn Disk,
        (generation, team): (GenerationId, usize),
    ) -> io::Result<()> {
        for name in [(generation, None), (generation, Some(team))] {
            if self.0.borrow().get(&name) == Some(&false) {
                disk.create(&file_name(name)).await?;
                self.0.borrow_mut().insert(name, true);
            }
        }
        Ok(())
    }

    /// Returns the files to remove.
    pub fn forget(&self, is_over: impl Fn(GenerationId, Option<usize>) -> bool) -> Vec<String> {
        let mut names = self.0.borrow_mut();
        let over = names.extract_if(.., |&(generation, team), _| is_over(generation, team));
        over.filter(|(_, is_saved)| *is_saved).map(|(name, _)| file_name(name)).collect()
    }
}

fn file_name((GenerationId { ordinal, attempt }, team): Name) -> String {
    let team = team.map(|team| format!("-{team}")).unwrap_or_default();
    format!("{PREFIX}{ordinal}-{attempt}{team}")
}

fn parse(file: &str) -> Option<Name> {
    let mut parts = file.strip_prefix(PREFIX)?.splitn(3, '-');
    let (ordinal, attempt) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
    Some((GenerationId { ordinal, attempt }, parts.next().map(str::parse).transpose().ok()?))
}
