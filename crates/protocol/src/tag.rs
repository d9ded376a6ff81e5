//! A name for some of a client's transactions, as FoundationDB's throttling tags are.

use std::fmt::{self, Write};

use serde::{Deserialize, Serialize};

/// Commits are counted under their tags, in `ledgerline top` and the metrics.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tag([u8; 16]);

impl Tag {
    /// Only the first 16 bytes of `name` count.
    pub fn new(name: impl AsRef<[u8]>) -> Self {
        Self(std::array::from_fn(|at| name.as_ref().get(at).copied().unwrap_or(0)))
    }
}

/// A client chooses the bytes, so any that could mislead a terminal or a scraper are shown as `%XX`.
impl fmt::Display for Tag {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let length = self.0.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
        self.0[..length].iter().try_for_each(|&byte| {
            match byte.is_ascii_alphanumeric() || b"-_.:/".contains(&byte) {
                true => out.write_char(byte.into()),
                false => write!(out, "%{byte:02X}"),
            }
        })
    }
}

#[test]
fn a_tag_is_cut_short_and_shown_safely() {
    assert_eq!(Tag::new("nightly-export-of-all").to_string(), "nightly-export-o");
    assert_eq!(Tag::new("a\"\n").to_string(), "a%22%0A");
}
