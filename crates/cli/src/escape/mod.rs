//! Bytes as people read and type them.

mod tuples;

use std::{
    fmt::{self, Write},
    iter::Peekable,
    str::Bytes,
};

/// Shows bytes as one word that the shell reads back as the same bytes.
pub struct Escaped<'a>(pub &'a [u8]);

impl fmt::Display for Escaped<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let quote = if self.needs_quotes() { "\"" } else { "" };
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
    fn needs_quotes(&self) -> bool {
        matches!(self.0, b"" | b"reverse" | b"limit") || self.0.iter().any(|it| b" ;".contains(it))
    }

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

/// Like [`Escaped`], but shows UTF-8 as text, and a tuple as such, also after a prefix of text.
pub fn readable(bytes: &[u8]) -> String {
    let word = |bytes: &[u8]| match Escaped(bytes).needs_quotes() {
        true => format!("\"{}\"", text_of(bytes)),
        false => text_of(bytes),
    };
    // A tuple that begins with a float, a UUID or a stamp begins with a printable byte.
    let first_control = bytes.iter().position(|&byte| byte < b' ');
    for start in str::from_utf8(bytes).is_err().then_some(0).into_iter().chain(first_control) {
        // Small counters, and other padded numbers, would pass for tuples that end in nulls.
        if let Some(tuple) = tuples::show(&bytes[start..]).filter(|it| !it.ends_with("null)")) {
            let prefix = if start == 0 { String::new() } else { word(&bytes[..start]) };
            return format!("{prefix}\\{tuple}");
        }
    }
    word(bytes)
}

/// What may stand between quotes. Characters that are invisible, or steer a terminal, are escaped.
fn text_of(bytes: &[u8]) -> String {
    let mut text = String::with_capacity(bytes.len());
    // Combining marks count as printable only after another character.
    let is_printable = |it| String::from_iter(['a', it]).escape_debug().count() == 2;
    for chunk in bytes.utf8_chunks() {
        for character in chunk.valid().chars() {
            match character {
                '\\' | '"' => text.extend(['\\', character]),
                ' '..='~' => text.push(character),
                _ if is_printable(character) => text.push(character),
                _ => text += &Escaped(character.encode_utf8(&mut [0; 4]).as_bytes()).unquoted(),
            }
        }
        text += &Escaped(chunk.invalid()).unquoted();
    }
    text
}

/// The bytes of one argument, in which only a backslash is special.
pub fn unescaped(text: &str) -> Result<Word, SyntaxError> {
    let (mut bytes, mut word) = (text.bytes().peekable(), Word::new());
    while let Some(byte) = bytes.next() {
        match byte {
            b'\\' => unescape_into(&mut word, &mut bytes)?,
            _ => word.push(byte),
        }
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
    #[error(r#"a backslash must begin \xNN, \n, \t, \\, \", \; an escaped space, or \(a tuple)"#)]
    Escape,
    #[error(r#"a tuple is written like \("text", b"bytes", -7, 1.5, true, null, ("nested"))"#)]
    Tuple,
}

/// Cuts text into statements at semicolons and line ends, and those into words at spaces.
pub fn split(text: &str) -> Result<Vec<Vec<Token>>, SyntaxError> {
    let (mut statements, mut words, mut word) = (Vec::new(), Vec::new(), None::<Token>);
    let mut quoted = false;
    let mut bytes = text.bytes().peekable();
    while let Some(byte) = bytes.next() {
        match byte {
            b'\\' => {
                let token = word.get_or_insert_default();
                token.is_literal = true;
                unescape_into(&mut token.word, &mut bytes)?;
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

/// Reads what follows a backslash.
fn unescape_into(word: &mut Word, bytes: &mut Peekable<Bytes>) -> Result<(), SyntaxError> {
    match bytes.next_if_eq(&b'(') {
        Some(_) => word.extend(tuples::parse(bytes).ok_or(SyntaxError::Tuple)?),
        None => word.push(unescape(bytes).ok_or(SyntaxError::Escape)?),
    }
    Ok(())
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

    #[test]
    fn shows_text_and_tuples_and_nothing_that_steers_a_terminal() {
        for word in
            ["नमस्ते", "(1)", r#""a b/"\("é", 1)"#, r"\x1b[2J\xe2\x80\xae", r"\x01\x00\x00\x00"]
        {
            assert_eq!(readable(&split(word).unwrap()[0][0]), word);
        }
    }

    proptest! {
        #[test]
        fn reads_back_what_it_shows_readably(text: String, bytes: Vec<u8>, tuple: (i64, f64)) {
            let packed = foundationdb_tuple::pack(&(&text, &bytes, tuple));
            for word in [[text.as_bytes(), &packed].concat(), text.into(), bytes, packed] {
                prop_assert_eq!(split(&readable(&word)), Ok(vec![vec![word]]));
            }
        }

        #[test]
        fn reads_back_what_it_shows(bytes: Vec<u8>) {
            prop_assert_eq!(unescaped(&Escaped(&bytes).unquoted()), Ok(bytes.clone()));
            prop_assert_eq!(split(&Escaped(&bytes).to_string()), Ok(vec![vec![bytes]]));
        }
    }
}
