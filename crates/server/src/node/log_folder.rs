//! Pairing a data folder with a log folder on another disk.
//!
//! A node that started with the wrong one, or without its own, would pass for a log that has lost its commits, or
//! would trim another's. So each folder has an empty file, its mark, and the two names end in the same random
//! number. The data folder's is made first, as `.new`, and is renamed once the log folder has its own.

use std::{io, sync::Arc};

use ledgerline_log as log;
use ledgerline_runtime::{Disk, File, Runtime};

use super::setup::{LogFolderError, NodeError};

const IN_DATA_FOLDER: &str = "has-log-dir-";
const IN_LOG_FOLDER: &str = "is-log-dir-";
const UNFINISHED: &str = ".new";

/// The marks that two folders have yet to get.
pub(super) struct Pairing {
    /// That of an earlier attempt.
    number: Option<String>,
}

/// Whether the data folder with these `names` has its log elsewhere.
pub(super) fn is_used(names: &[String]) -> bool {
    number_in(names, IN_DATA_FOLDER).is_some_and(|number| !number.ends_with(UNFINISHED))
}

/// Refuses folders that do not belong together. It writes nothing.
pub(super) async fn check(
    data: &dyn Disk,
    log: Option<&dyn Disk>,
) -> Result<Option<Pairing>, NodeError> {
    let log_names = match log {
        Some(log) => Some(log.list().await.map_err(LogFolderError::Disk)?),
        None => None,
    };
    Ok(judge(&data.list().await?, log_names.as_deref())?)
}

/// A node does not start without its marks, and only open files are [put back](Disk::put_back_files).
pub(super) async fn open_marks(disks: &[Arc<dyn Disk>]) -> Vec<Arc<dyn File>> {
    let is_mark =
        |name: &&String| name.starts_with(IN_DATA_FOLDER) || name.starts_with(IN_LOG_FOLDER);
    let mut marks = Vec::new();
    for disk in disks.iter().filter(|_| disks.len() > 1) {
        for name in disk.list().await.iter().flatten().filter(is_mark) {
            marks.extend(disk.open(name).await);
        }
    }
    marks
}

fn judge(data: &[String], log: Option<&[String]>) -> Result<Option<Pairing>, LogFolderError> {
    if number_in(data, IN_LOG_FOLDER).is_some() {
        return Err(LogFolderError::GivenAsDataFolder);
    }
    let own = number_in(data, IN_DATA_FOLDER).map(|it| it.trim_end_matches(UNFINISHED));
    let mark = own.filter(|_| is_used(data)).map(|number| format!("{IN_DATA_FOLDER}{number}"));
    let Some(log) = log else {
        return mark.map_or(Ok(None), |mark| Err(LogFolderError::NotGiven { mark }));
    };
    let is_of_data_folder = |name: &String| {
        ["identity.", "founding-", "register.", IN_DATA_FOLDER]
            .iter()
            .any(|it| name.starts_with(it))
    };
    match (number_in(log, IN_LOG_FOLDER), mark) {
        _ if log.iter().any(is_of_data_folder) => Err(LogFolderError::IsDataFolder),
        (found @ Some(number), _) if found != own => {
            Err(LogFolderError::Foreign { mark: format!("{IN_DATA_FOLDER}{number}") })
        }
        (None, Some(mark)) => Err(LogFolderError::Missing { mark }),
        _ if data.iter().any(|name| log::is_own_file(name)) => Err(LogFolderError::NotMoved),
        (_, Some(_)) => Ok(None),
        (_, None) => Ok(Some(Pairing { number: own.map(Into::into) })),
    }
}

fn number_in<'a>(names: &'a [String], prefix: &str) -> Option<&'a str> {
    names.iter().find_map(|name| name.strip_prefix(prefix))
}

impl Pairing {
    /// Must succeed before the log starts.
    pub async fn save(self, runtime: &Runtime, data: &dyn Disk, log: &dyn Disk) -> io::Result<()> {
        let is_begun = self.number.is_some();
        let number = self.number.unwrap_or_else(|| format!("{:016x}", runtime.random()));
        let mark = format!("{IN_DATA_FOLDER}{number}");
        let unfinished = format!("{mark}{UNFINISHED}");
        if !is_begun {
            data.create(&unfinished).await?;
        }
        log.create(&format!("{IN_LOG_FOLDER}{number}")).await?;
        data.rename(&unfinished, &mark).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pairing_that_a_power_cut_has_interrupted_goes_on_with_the_same_number() {
        let data = ["has-log-dir-7.new".into()];
        for log in [&[][..], &["is-log-dir-7".into()]] {
            assert_eq!(judge(&data, Some(log)).unwrap().unwrap().number.as_deref(), Some("7"));
        }
        let foreign = judge(&data, Some(&["is-log-dir-8".into()]));
        assert!(matches!(foreign, Err(LogFolderError::Foreign { .. })));
    }
}
