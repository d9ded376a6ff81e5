//! A segment's file name, which says whose it is: `log-v4-SEQUENCE-SALT-FOUNDING-BOOT`.
//!
//! Version 3 ends after the salt. Earlier releases wrote it, and so does a node that tests its disk before
//! it has joined a founding. Such a segment passes for the node's own.

use std::fmt;

use ledgerline_protocol::{BootId, FoundingId, stored::FormatError};

const PREFIX: &str = "log-v";
/// Of a segment's name, headers and checksums. Each body has a version of its own.
const VERSION: u8 = 4;
const VERSION_WITHOUT_WRITER: u8 = 3;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentName {
    pub sequence: u64,
    pub salt: u64,
    pub writer: Option<Writer>,
}

/// The process that wrote a segment. No other ever adds to it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Writer {
    /// It tells the cluster and the history.
    pub founding: FoundingId,
    /// It tells the node, and so which member of a team the log is.
    pub boot: BootId,
}

impl SegmentName {
    /// `None` for a file that is not the log's.
    pub fn parse(file: &str) -> Option<Result<Self, FormatError>> {
        let (version, rest) = file.strip_prefix(PREFIX)?.split_once('-')?;
        let (name, found, known) = ("log-segment", version.parse().ok()?, VERSION);
        if ![VERSION, VERSION_WITHOUT_WRITER].contains(&found) {
            return Some(Err(FormatError::Version { name, found, known }));
        }
        let exact = Self::parse_fields(rest).filter(|parsed| parsed.file_name() == file);
        Some(exact.ok_or(FormatError::Malformed { name, version: found }))
    }

    fn parse_fields(text: &str) -> Option<Self> {
        let mut fields = text.split('-');
        let sequence = fields.next()?.parse().ok()?;
        let mut hex = || u64::from_str_radix(fields.next()?, 16).ok();
        let (salt, ids) = (hex()?, hex().zip(hex()));
        let writer =
            |(founding, boot)| Writer { founding: FoundingId(founding), boot: BootId(boot) };
        Some(Self { sequence, salt, writer: ids.map(writer) })
    }

    /// An index names its segment without the writer.
    pub fn is_same_segment(self, other: Self) -> bool {
        (self.sequence, self.salt) == (other.sequence, other.salt)
    }

    pub fn file_name(self) -> String {
        self.to_string()
    }
}

impl fmt::Display for SegmentName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let version = self.writer.map_or(VERSION_WITHOUT_WRITER, |_| VERSION);
        write!(f, "{PREFIX}{version}-{:010}-{:016x}", self.sequence, self.salt)?;
        self.writer.map_or(Ok(()), |it| write!(f, "-{:016x}-{:016x}", it.founding.0, it.boot.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_has_a_writer_if_and_only_if_its_version_says_so() {
        let (stem, writer) = ("0000000003-0000000000000004", "-000000000000000a-000000000000000b");
        let parse = |name: String| SegmentName::parse(&name).unwrap().ok();
        let unsigned = parse(format!("log-v3-{stem}")).unwrap();
        let signed = parse(format!("log-v4-{stem}{writer}")).unwrap();
        assert!(unsigned.writer.is_none() && unsigned.is_same_segment(signed));
        assert!(signed.writer == Some(Writer { founding: FoundingId(10), boot: BootId(11) }));
        assert!(parse(format!("log-v4-{stem}")).is_none());
        assert!(parse(format!("log-v3-{stem}{writer}")).is_none());
    }
}
