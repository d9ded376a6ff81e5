//! How the shell prints keys and values.

use clap::ValueEnum;

use crate::escape::{Escaped, readable};

/// Either gives words that the shell reads back as the same bytes.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Format {
    /// Tuples and UTF-8 as such
    Readable,
    /// ASCII, with \xNN for every other byte
    Escaped,
}

impl Format {
    pub fn word(self, bytes: &[u8]) -> String {
        match self {
            Self::Readable => readable(bytes),
            Self::Escaped => Escaped(bytes).to_string(),
        }
    }
}
