//! How a command is told which keys it is for.

use std::fmt;

use anyhow::{Result, ensure};
use clap::Args;
use ledgerline_protocol::{Key, KeyRange, SYSTEM_BEGIN, limits::KEY_BYTES_MAX};

use crate::escape;

#[derive(Args)]
pub struct RangeArgs {
    /// Only the keys that start with this. In keys, \xNN stands for any byte, and \("notes", 7) for a packed tuple
    #[arg(long, value_name = "KEY", value_parser = parse_key, conflicts_with_all = ["begin", "end"])]
    prefix: Option<Key>,
    /// Only the keys from this one on
    #[arg(long, value_name = "KEY", value_parser = parse_key)]
    begin: Option<Key>,
    /// Only the keys before this one
    #[arg(long, value_name = "KEY", value_parser = parse_key)]
    end: Option<Key>,
}

pub fn parse_key(text: &str) -> Result<Key> {
    let key = escape::unescaped(text)?;
    ensure!(key.len() <= KEY_BYTES_MAX, "a key has at most {KEY_BYTES_MAX} bytes");
    ensure!(*key <= *SYSTEM_BEGIN, "keys from \\xff up belong to the system");
    Ok(key.into())
}

impl RangeArgs {
    /// The range that the options name, which must be within the user keys.
    pub fn range(&self) -> Result<KeyRange> {
        let range = self.unchecked();
        ensure!(!range.is_empty(), "there is no key in {range}");
        Ok(range)
    }

    /// Likewise, but all keys include the system's, since layers read the metadata version.
    pub fn for_snapshot(&self) -> Result<KeyRange> {
        self.range().map(|range| if range == KeyRange::USER { KeyRange::ALL } else { range })
    }

    fn unchecked(&self) -> KeyRange {
        let after_prefix = self.prefix.as_ref().and_then(|prefix| {
            let last = prefix.iter().rposition(|byte| *byte != 0xff)?;
            Some([&prefix[..last], &[prefix[last] + 1]].concat().into())
        });
        let begin = self.prefix.clone().or(self.begin.clone()).unwrap_or_default();
        KeyRange::new(begin, after_prefix.or(self.end.clone()).unwrap_or(KeyRange::USER.end))
    }
}

impl fmt::Display for RangeArgs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.unchecked() {
            all if all == KeyRange::USER => f.write_str("all keys"),
            range => range.fmt(f),
        }
    }
}
