//! What can be said at the prompt.

use std::str::FromStr;

use anyhow::{Result, anyhow};
use clap::ValueEnum;
use ledgerline_protocol::{KEYSPACE_END, KeyRange, SYSTEM_BEGIN};

use super::format::Format;
use crate::escape::{Escaped, Token, Word};

const ROWS_DEFAULT: usize = 100;

#[derive(Debug, PartialEq)]
pub enum Statement {
    Operate(Operation),
    List(KeyRange, Rows),
    Watch(Word),
    Begin,
    Commit,
    Rollback,
    /// With its name, unless a new one is to be taken.
    Snapshot(Option<Word>),
    Present,
    SystemKeys(bool),
    Format(Format),
    Status,
    Help(Option<Word>),
    Exit,
}

/// A step of the open transaction, or else a transaction of its own.
#[derive(Debug, PartialEq)]
pub enum Operation {
    Get(Word),
    Set(Word, Word),
    Add(Word, i64),
    /// With the amount, the least result and the most.
    AddWithin(Word, [i64; 3]),
    Clear(Word),
    ClearRange(Word, Word),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Rows {
    pub limit: usize,
    pub reverse: bool,
}

pub struct Form {
    pub name: &'static str,
    pub arguments: &'static str,
    pub meaning: &'static str,
}

const fn form(name: &'static str, arguments: &'static str, meaning: &'static str) -> Form {
    Form { name, arguments, meaning }
}

pub const FORMS: &[Form] = &[
    form("get", "KEY", "print a value"),
    form("range", "[BEGIN [END]] [limit N] [reverse]", "list from BEGIN up to, but not, END"),
    form("prefix", "PREFIX [limit N] [reverse]", "list the keys that begin with PREFIX"),
    form("set", "KEY VALUE", "write a value"),
    form("add", "KEY NUMBER [LEAST MOST]", "add to an 8-byte number, only within any bounds"),
    form("clear", "KEY", "remove a key"),
    form("clearrange", "BEGIN END", "remove from BEGIN up to, but not, END"),
    form("watch", "KEY", "wait until a value changes"),
    form("begin", "", "open a transaction; once it has read, it has 5 s"),
    form("commit", "", "commit the open transaction"),
    form("rollback", "", "abandon the open transaction"),
    form("snapshot", "[NAME]", "read at that snapshot, or a new one, with no limit of 5 s"),
    form("present", "", "leave the snapshot"),
    form("system", "on|off", r"allow reading the system's keys, from \xff up"),
    form("format", "readable|escaped", r"print tuples and UTF-8 as such, or with \xNN"),
    form("status", "", "say how the cluster is doing"),
    form("help", "[STATEMENT]", "explain the statements"),
    form("exit", "", "leave"),
];

pub const SYNTAX: &str = r#"Outside begin and commit, each statement is a transaction of its own. Separate statements
with `;`. Quote words with spaces, "like this", and write any byte as \xNN, and a packed
tuple as \("notes", 7)."#;

impl Statement {
    pub fn parse(tokens: &[Token]) -> Result<Self> {
        let (Token { word: name, .. }, arguments) =
            tokens.split_first().expect("statements are never empty");
        Self::recognize(name, arguments).ok_or_else(|| {
            match FORMS.iter().find(|form| form.name.as_bytes() == name) {
                Some(form) => anyhow!("usage: {} {}", form.name, form.arguments),
                None => anyhow!("there is no statement `{}`: try `help`", Escaped(name)),
            }
        })
    }

    fn recognize(name: &[u8], tokens: &[Token]) -> Option<Self> {
        let arguments = words(tokens);
        Some(match (name, &arguments[..]) {
            (b"watch", [key]) => Self::Watch(key.clone()),
            (b"begin", []) => Self::Begin,
            (b"commit", []) => Self::Commit,
            (b"rollback", []) => Self::Rollback,
            (b"snapshot", [] | [_]) => Self::Snapshot(arguments.first().cloned()),
            (b"present", []) => Self::Present,
            (b"system", [word]) if word == b"on" || word == b"off" => {
                Self::SystemKeys(word == b"on")
            }
            (b"format", [word]) => {
                Self::Format(Format::from_str(str::from_utf8(word).ok()?, false).ok()?)
            }
            (b"status", []) => Self::Status,
            (b"help", [] | [_]) => Self::Help(arguments.first().cloned()),
            (b"exit" | b"quit", []) => Self::Exit,
            (b"prefix", [prefix, ..]) => match Rows::take_from(&tokens[1..])? {
                ([], rows) => Self::List(KeyRange::prefix(prefix), rows),
                _ => return None,
            },
            (b"range", _) => match Rows::take_from(tokens)? {
                ([], rows) => list(vec![], SYSTEM_BEGIN.into(), rows),
                ([Token { word: begin, .. }], rows) => {
                    let end = if **begin < *SYSTEM_BEGIN { SYSTEM_BEGIN } else { KEYSPACE_END };
                    list(begin.clone(), end.into(), rows)
                }
                ([begin, end], rows) => list(begin.word.clone(), end.word.clone(), rows),
                ([begin, end, limit], rows) => {
                    let limit = number(&limit.word).filter(|&limit| limit > 0)?;
                    list(begin.word.clone(), end.word.clone(), Rows { limit, ..rows })
                }
                _ => return None,
            },
            _ => Self::Operate(Operation::recognize(name, tokens)?),
        })
    }
}

fn list(begin: Word, end: Word, rows: Rows) -> Statement {
    Statement::List(KeyRange::new(begin, end), rows)
}

impl Operation {
    pub fn is_read(&self) -> bool {
        matches!(self, Self::Get(_))
    }

    fn recognize(name: &[u8], tokens: &[Token]) -> Option<Self> {
        Some(match (name, &words(tokens)[..]) {
            (b"get", [key]) => Self::Get(key.clone()),
            (b"set", [key, value]) => Self::Set(key.clone(), value.clone()),
            (b"add", [key, delta]) => Self::Add(key.clone(), number(delta)?),
            (b"add", [key, delta, least, most]) => {
                Self::AddWithin(key.clone(), [number(delta)?, number(least)?, number(most)?])
            }
            (b"clear", [key]) => Self::Clear(key.clone()),
            (b"clearrange", [begin, end]) => Self::ClearRange(begin.clone(), end.clone()),
            _ => return None,
        })
    }
}

impl Rows {
    /// Takes `limit N` and `reverse` off the end of `words`.
    fn take_from(mut words: &[Token]) -> Option<(&[Token], Self)> {
        let mut rows = Self { limit: ROWS_DEFAULT, reverse: false };
        loop {
            match words {
                [rest @ .., last] if last.is_keyword("reverse") => {
                    (words, rows.reverse) = (rest, true)
                }
                [rest @ .., name, limit] if name.is_keyword("limit") => {
                    (words, rows.limit) = (rest, number(&limit.word).filter(|&limit| limit > 0)?);
                }
                _ => return Some((words, rows)),
            }
        }
    }
}

fn words(tokens: &[Token]) -> Vec<Word> {
    tokens.iter().map(|token| token.word.clone()).collect()
}

fn number<T: FromStr>(word: &[u8]) -> Option<T> {
    str::from_utf8(word).ok()?.parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(text: &str, (begin, end): (&str, &[u8]), limit: usize, reverse: bool) {
        let range = list(begin.into(), end.into(), Rows { limit, reverse });
        let statement = Statement::parse(&crate::escape::split(text).unwrap()[0]);
        assert_eq!(statement.unwrap(), range, "{text}");
    }

    #[test]
    fn a_quoted_key_is_not_taken_for_a_keyword() {
        check("range reverse", ("", SYSTEM_BEGIN), ROWS_DEFAULT, true);
        check(r#"range "reverse""#, ("reverse", SYSTEM_BEGIN), ROWS_DEFAULT, false);
        check(r"range a \x72everse reverse", ("a", b"reverse"), ROWS_DEFAULT, true);
        check(r#"range "limit" m limit 5"#, ("limit", b"m"), 5, false);
    }
}
