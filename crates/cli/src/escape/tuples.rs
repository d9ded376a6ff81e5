//! Packed tuples as text, such as `("notes", 7, b"\xff", (null, true), 1.5)`.

use std::{fmt::Write, iter::Peekable, str::Bytes};

use foundationdb_tuple::{pack, unpack};
use ledgerline_layers::packed_elements;

use super::{Word, text_of, unescape};

const NULL: u8 = 0x00;
const BYTES: u8 = 0x01;
const TEXT: u8 = 0x02;
const NESTED: u8 = 0x05;
/// After a zero byte, it says that this does not end the nested tuple.
const ESCAPE: u8 = 0xff;
/// The types that are written in hexadecimal: the prefix, the code and the length of each.
const OPAQUE: [(&str, u8, usize); 2] = [("uuid:", 0x30, 16), ("stamp:", 0x33, 12)];
/// Deeper tuples are neither read nor shown, so that no key can overflow the stack.
const DEPTH_MAX: usize = 16;

/// Packs the tuple whose opening parenthesis has just been read.
pub fn parse(text: &mut Peekable<Bytes>) -> Option<Word> {
    parse_elements(text, 0)
}

/// `None` unless [`parse`] would give back exactly these bytes.
pub fn show(packed: &[u8]) -> Option<String> {
    let text = show_elements(packed_elements(packed)?, 0)?;
    (parse(&mut text[1..].bytes().peekable())? == packed).then_some(text)
}

fn parse_elements(text: &mut Peekable<Bytes>, depth: usize) -> Option<Word> {
    let mut packed = Word::new();
    while !skip(text, b')') {
        packed.extend(parse_element(text, depth)?);
        if !skip(text, b',') {
            return skip(text, b')').then_some(packed);
        }
    }
    Some(packed)
}

fn parse_element(text: &mut Peekable<Bytes>, depth: usize) -> Option<Word> {
    if skip(text, b'(') {
        let inner = (depth < DEPTH_MAX).then(|| parse_elements(text, depth + 1))??;
        return Some([&[NESTED], &inner[..], &[NULL]].concat());
    }
    let is_bare = |byte: &u8| byte.is_ascii_alphanumeric() || b"+-.:".contains(byte);
    let word = String::from_iter(std::iter::from_fn(|| text.next_if(is_bare).map(char::from)));
    Some(match word.as_str() {
        "" => pack(&String::from_utf8(parse_quoted(text)?).ok()?),
        "b" => pack(&parse_quoted(text)?),
        "null" if depth > 0 => vec![NULL, ESCAPE],
        "null" => vec![NULL],
        "true" | "false" => pack(&(word == "true")),
        _ if word.contains(':') => parse_opaque(&word)?,
        _ if word.ends_with("f32") => pack(&word.strip_suffix("f32")?.parse::<f32>().ok()?),
        _ if word.contains(['.', 'e', 'i', 'N']) => pack(&word.parse::<f64>().ok()?),
        _ => pack(&word.parse::<i128>().ok()?),
    })
}

fn parse_quoted(text: &mut Peekable<Bytes>) -> Option<Word> {
    text.next_if_eq(&b'"')?;
    let mut word = Word::new();
    loop {
        match text.next()? {
            b'"' => return Some(word),
            b'\\' => word.push(unescape(text)?),
            byte => word.push(byte),
        }
    }
}

fn parse_opaque(word: &str) -> Option<Word> {
    let &(prefix, code, length) = OPAQUE.iter().find(|it| word.starts_with(it.0))?;
    let digits = word[prefix.len()..].chars().filter(|&it| it != '-').map(|it| it.to_digit(16));
    let digits = digits.collect::<Option<Vec<_>>>().filter(|it| it.len() == 2 * length)?;
    Some([code].into_iter().chain(digits.chunks(2).map(|it| (16 * it[0] + it[1]) as u8)).collect())
}

/// Passes any spaces, and then `byte` if that comes next.
fn skip(text: &mut Peekable<Bytes>, byte: u8) -> bool {
    while text.next_if_eq(&b' ').is_some() {}
    text.next_if_eq(&byte).is_some()
}

fn show_elements(elements: Vec<&[u8]>, depth: usize) -> Option<String> {
    let shown = elements.into_iter().map(|element| show_element(element, depth));
    Some(format!("({})", shown.collect::<Option<Vec<_>>>()?.join(", ")))
}

fn show_element(packed: &[u8], depth: usize) -> Option<String> {
    Some(match packed {
        [NULL, ..] => "null".into(),
        [BYTES, ..] => format!("b\"{}\"", text_of(&unpack::<Vec<u8>>(packed).ok()?)),
        [TEXT, ..] => format!("\"{}\"", text_of(unpack::<String>(packed).ok()?.as_bytes())),
        // A null inside is no element by itself, so a tuple that nests one is shown as bytes.
        [NESTED, inner @ .., NULL] if depth < DEPTH_MAX => {
            show_elements(packed_elements(inner)?, depth + 1)?
        }
        [0x0c..=0x1c, ..] => unpack::<i128>(packed).ok()?.to_string(),
        [0x20, ..] => format!("{:?}f32", unpack::<f32>(packed).ok()?),
        [0x21, ..] => format!("{:?}", unpack::<f64>(packed).ok()?),
        [0x26 | 0x27] => unpack::<bool>(packed).ok()?.to_string(),
        _ => {
            let mut text = String::from(OPAQUE.iter().find(|it| it.1 == packed[0])?.0);
            packed[1..].iter().for_each(|byte| _ = write!(text, "{byte:02x}"));
            text
        }
    })
}

#[cfg(test)]
mod tests {
    use foundationdb_tuple::Versionstamp;

    use super::*;

    fn read(text: &str) -> Option<Word> {
        parse(&mut text[1..].bytes().peekable())
    }

    #[test]
    fn every_type_is_read_and_shown_as_the_layers_pack_it() {
        let stamp = Versionstamp::complete([1; 10], 2);
        for (text, packed) in [
            (r#"("é;\")\x00", b"\xff")"#, pack(&("é;\")\0", vec![0xff_u8]))),
            ("(0, -7, 18446744073709551615)", pack(&(0, -7, u64::MAX))),
            ("(-9223372036854775808)", pack(&i64::MIN)),
            (
                "(null, (true, (1)), 1.0, -inf, 2.5f32)",
                pack(&(None::<u16>, (true, (1,)), 1f64, f64::NEG_INFINITY, 2.5f32)),
            ),
            ("(stamp:010101010101010101010002)", pack(&stamp)),
        ] {
            assert_eq!(show(&packed).as_deref(), Some(text));
            assert_eq!(read(text), Some(packed), "{text}");
        }
        assert_eq!(read("( (null,) ,1 )"), Some(pack(&((None::<u16>,), 1))));
    }

    #[test]
    fn what_is_no_tuple_is_refused() {
        for text in
            ["(1", "(1 2)", "(,)", "(word)", r#"("\xff")"#, "(uuid:12)", &"(".repeat(99_999)]
        {
            assert_eq!(read(text), None, "{text}");
        }
        assert_eq!(show(&[vec![NESTED; 50_000], vec![NULL; 50_000]].concat()), None);
    }
}
