//! Bytes as people read and type them.

use std::fmt::{self, Write};

/// Shows bytes as one word that the shell reads back as the same bytes.
pub struct Escaped<'a>(pub &'a [u8]);

impl fmt::Display for Escaped<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let quoted = self.0.is_empty() || self.0.iter().any(|byte| b" ;".contains(byte));
        let quoted = quoted || matches!(self.0, b"reverse" | b"limit");
        let quote = if quoted { "\"" } else { "" };
        f.write_str(quote)?;
        for &byte in self.0 {
            match byte {
                b'\\' | b'"' => write!(f, "\\{}", byte as char)?,
                b' '..=b'~' => f.write_char(byte as char)?,
                _ => write!(f, "\\x{byte:02x}")?,
            }
        }
        f.write_str(quote)
    }
}

impl Escaped<'_> {
    /// The escaped bytes without quotes, for where something else marks the ends, such as in JSON.
    /// [`unescaped`] reads it back.
    pub fn unquoted(&self) -> String {
        // An export escapes gigabytes, for which `write!` is several times too slow.
        let digit = |nibble: u8| char::from(b"0123456789abcdef"[usize::from(nibble)]);
        let mut text = String::with_capacity(self.0.len());
        for &byte in self.0 {
            match byte {
                b'\\' => text.push_str(r"\\"),
                b' '..=b'~' => text.push(byte as char),
                _ => text.extend(['\\', 'x', digit(byte >> 4), digit(byte & 15)]),
            }
        }
        text
    }
}

/// The bytes of one argument, in which only a backslash is special.
pub fn unescaped(text: &str) -> Result<Word, SyntaxError> {
    let (mut bytes, mut word) = (text.bytes(), Word::new());
    while let Some(byte) = bytes.next() {
        word.push(if byte == b'\\' {
            unescape(&mut bytes).ok_or(SyntaxError::Escape)?
        } else {
            byte
        });
    }
    Ok(word)
}

pub type Word = Vec<u8>;

/// A word of a statement.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Token {
    pub word: Word,
    /// It was quoted or escaped, in part at least, and so is no keyword.
    pub is_literal: bool,
}

impl Token {
    pub fn is_keyword(&self, keyword: &str) -> bool {
        !self.is_literal && self.word == keyword.as_bytes()
    }
}

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum SyntaxError {
    #[error("a quote is not closed")]
    OpenQuote,
    #[error(r#"a backslash must begin \xNN, \n, \t, \\, \", \; or an escaped space"#)]
    Escape,
}

/// Cuts text into statements at semicolons and line ends, and those into words at spaces.
pub fn split(text: &str) -> Result<Vec<Vec<Token>>, SyntaxError> {
    let (mut statements, mut words, mut word) = (Vec::new(), Vec::new(), None::<Token>);
    let mut quoted = false;
    let mut bytes = text.bytes();
    while let Some(byte) = bytes.next() {
        match byte {
            b'\\' => {
                let token = word.get_or_insert_default();
                token.is_literal = true;
                token.word.push(unescape(&mut bytes).ok_or(SyntaxError::Escape)?);
            }
            b'"' => {
                quoted = !quoted;
                word.get_or_insert_default().is_literal = true;
            }
            b';' | b'\n' | b'\r' if !quoted => {
                words.extend(word.take());
                statements.push(std::mem::take(&mut words));
            }
            _ if byte.is_ascii_whitespace() && !quoted => words.extend(word.take()),
            _ => word.get_or_insert_default().word.push(byte),
        }
    }
    words.extend(word);
    statements.push(words);
    statements.retain(|words| !words.is_empty());
    if quoted { Err(SyntaxError::OpenQuote) } else { Ok(statements) }
}

fn unescape(bytes: &mut impl Iterator<Item = u8>) -> Option<u8> {
    match bytes.next()? {
        b'x' => {
            let mut digit = || char::from(bytes.next()?).to_digit(16);
            Some((digit()? * 16 + digit()?) as u8)
        }
        b'n' => Some(b'\n'),
        b't' => Some(b'\t'),
        byte @ (b'\\' | b'"' | b';' | b' ') => Some(byte),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn split(text: &str) -> Result<Vec<Vec<Word>>, SyntaxError> {
        let words = |tokens: Vec<Token>| tokens.into_iter().map(|token| token.word).collect();
        Ok(super::split(text)?.into_iter().map(words).collect())
    }

    #[test]
    fn splits_statements_and_words() {
        let set = [&b"set"[..], b"a;\xff b", b""].map(Word::from).to_vec();
        assert_eq!(split(r#" set "a;\xFF "b "" ;; commit"#), Ok(vec![set, vec![b"commit".into()]]));
        assert_eq!(split(r#"get "a"#), Err(SyntaxError::OpenQuote));
        assert_eq!(split(r"get \x4"), Err(SyntaxError::Escape));
    }

    proptest! {
        #[test]
        fn reads_back_what_it_shows(bytes: Vec<u8>) {
            prop_assert_eq!(unescaped(&Escaped(&bytes).unquoted()), Ok(bytes.clone()));
            prop_assert_eq!(split(&Escaped(&bytes).to_string()), Ok(vec![vec![bytes]]));
        }
    }
}
