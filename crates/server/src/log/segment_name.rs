//! A segment's file name: `log-v3-SEQUENCE-SALT`.

use std::fmt;

use ledgerline_protocol::stored::FormatError;

const PREFIX: &str = "log-v";
/// Of a segment's name, headers and checksums. Each body has a version of its own.
const VERSION: u8 = 3;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentName {
    pub sequence: u64,
    pub salt: u64,
}

impl SegmentName {
    /// `None` for a file that is not the log's.
    pub fn parse(file: &str) -> Option<Result<Self, FormatError>> {
        let (version, rest) = file.strip_prefix(PREFIX)?.split_once('-')?;
        let (name, found, known) = ("log-segment", version.parse().ok()?, VERSION);
        if found != known {
            return Some(Err(FormatError::Version { name, found, known }));
        }
        let parsed = rest.split_once('-').and_then(|(sequence, salt)| {
            Some(Self {
                sequence: sequence.parse().ok()?,
                salt: u64::from_str_radix(salt, 16).ok()?,
            })
        });
        let exact = parsed.filter(|parsed| parsed.file_name() == file);
        Some(exact.ok_or(FormatError::Malformed { name, version: known }))
    }

    pub fn file_name(self) -> String {
        self.to_string()
    }
}

impl fmt::Display for SegmentName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{PREFIX}{VERSION}-{:010}-{:016x}", self.sequence, self.salt)
    }
}
