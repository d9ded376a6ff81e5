use std::{fmt, io, ops::RangeInclusive};

use ledgerline_protocol::{KeyRange, Version, stored::FormatError};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// The most damaged objects that one error message names.
const NAMED_MAX: usize = 20;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the backup's store failed: {0}")]
    Store(String),
    #[error(
        "there is no backup there: the object `backup` is missing. A folder must be one that all \
         nodes and this command share"
    )]
    NoBackup,
    #[error("the key file cannot be used: {0}")]
    KeyFile(String),
    #[error("the backup is encrypted: pass its key with --key-file")]
    KeyNeeded,
    #[error("the backup is encrypted with another key than the one in that key file")]
    WrongKey,
    #[error("a key file was given, but the backup is not encrypted")]
    NotEncrypted,
    /// The text of an error that a task met.
    #[error("{0}")]
    Worker(String),
    #[error("that place holds another backup: choose an empty one")]
    OtherBackup,
    #[error("that place is not empty, it has `{0}`: choose an empty one")]
    PlaceNotEmpty(String),
    #[error(
        "another cluster has written to this backup, perhaps one that was started from copies of \
         this one's disks. Its newest versions are not of this cluster: stop the backup, and start \
         one in an empty place"
    )]
    OtherCluster,
    #[error(
        "the store lacks the backup's newest manifest, which reached version {0}. If that is lost \
         for good, stop the backup, and start one in an empty place"
    )]
    ManifestLost(Version),
    #[error("the backup is damaged: {}", list_damage(.0))]
    Damaged(Vec<Damage>),
    #[error("the backup cannot restore {wanted}: {}", list_windows(.windows))]
    NotRestorable { wanted: String, windows: Vec<RangeInclusive<Version>> },
    #[error("the backup ends earlier, at version {0}")]
    EndsEarlier(Version),
    #[error(
        "the backup did not read the clock at that time, as when its site lags or has stopped, so it \
         cannot tell what had been committed by then: choose another time, or use --version"
    )]
    TimeUnknown,
    #[error(
        "that time lies between version {from} and version {to}, but an outage, a leap of the \
         versions or a wrong clock hides where: choose with --version"
    )]
    TimeInDoubt { from: Version, to: Version },
    #[error("a backup to {0} is running: stop it first")]
    AlreadyRunning(String),
    #[error("another worker has taken over the backup, or it was stopped")]
    Deposed,
    #[error("the cluster has data in {0}, and nothing was written: pass --overwrite to replace it")]
    NotEmpty(KeyRange),
    #[error(
        "another restore or import, of {range} as of version {version}, is unfinished, and nothing \
         was written: wait for it, or give it up with `ledgerline restore --abandon`. If it was cut \
         short, run a restore's command again, or replace all of those keys with --overwrite"
    )]
    OtherRestore { range: KeyRange, version: Version },
    #[error("{0} restores are unfinished, which is the limit: try again when one has ended")]
    TooManyRestores(usize),
    #[error("several restores are unfinished: name the keys of one, as with --prefix")]
    SeveralRestores,
    #[error("{0}")]
    CannotRestore(String),
    #[error(
        "the cluster no longer knows this restore or import: it was abandoned or replaced, or it ended long ago"
    )]
    RestoreGone,
    #[error("another worker has advanced this part of the restore, or the restore has stopped")]
    PartChanged,
    #[error("a system key cannot be read: {0}")]
    Format(#[from] FormatError),
    #[error(transparent)]
    Transaction(#[from] ledgerline_client::Error),
}

/// What is wrong with one object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Damage {
    pub name: String,
    /// The end of a sentence that begins with the object's name, as in "is missing".
    pub fault: String,
}

impl Error {
    pub(crate) fn damaged(name: &str, fault: impl fmt::Display) -> Self {
        Self::Damaged(vec![Damage { name: name.into(), fault: fault.to_string() }])
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::Store(error.to_string())
    }
}

impl ledgerline_client::BodyError for Error {
    fn store_error(&self) -> Option<&ledgerline_client::Error> {
        match self {
            Self::Transaction(error) => Some(error),
            _ => None,
        }
    }
}

impl fmt::Display for Damage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} {}", self.name, self.fault)
    }
}

fn list_damage(all: &[Damage]) -> String {
    let named = all.iter().take(NAMED_MAX).map(Damage::to_string);
    let rest = (all.len() > NAMED_MAX).then(|| format!("and {} more", all.len() - NAMED_MAX));
    Vec::from_iter(named.chain(rest)).join("; ")
}

fn list_windows(windows: &[RangeInclusive<Version>]) -> String {
    if windows.is_empty() {
        return "its first snapshot is not complete yet".into();
    }
    let each = windows.iter().map(|window| format!("{} to {}", window.start(), window.end()));
    format!("it has versions {}", Vec::from_iter(each).join(", "))
}
