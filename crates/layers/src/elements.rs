//! Cutting a packed tuple into its elements, without unpacking them.
//!
//! Unpacking recurses for each nested tuple, so stored bytes could overflow the stack. And packing
//! anew may give other bytes, since bindings differ over some integers.

const NULL: u8 = 0x00;
pub(crate) const NESTED: u8 = 0x05;
/// After a zero byte, it says that this does not end the string or the nested tuple.
const ESCAPE: u8 = 0xff;
const ZERO: u8 = 0x14;

/// The bytes of each element of `packed`, or `None` if it is no tuple.
pub fn packed_elements(packed: &[u8]) -> Option<Vec<&[u8]>> {
    let (mut elements, mut begin, mut end, mut depth) = (Vec::new(), 0, 0, 0usize);
    while let Some(rest @ [_, ..]) = packed.get(end..) {
        end += match rest {
            [NESTED, ..] => {
                depth += 1;
                1
            }
            [NULL, ESCAPE, ..] if depth > 0 => 2,
            [NULL, ..] => {
                depth = depth.saturating_sub(1);
                1
            }
            _ => scalar_bytes(rest)?,
        };
        if depth == 0 {
            elements.push(packed.get(std::mem::replace(&mut begin, end)..end)?);
        }
    }
    (begin == packed.len()).then_some(elements)
}

/// The length of the element that `packed` begins with, if its type is known.
fn scalar_bytes(packed: &[u8]) -> Option<usize> {
    let (&code, rest) = packed.split_first()?;
    let is_end = |&at: &usize| rest[at] == NULL && rest.get(at + 1) != Some(&ESCAPE);
    let content = match code {
        // Byte strings and text.
        0x01 | 0x02 => (0..rest.len()).find(is_end)? + 1,
        // Integers. The longest have their length in front, inverted if they are negative.
        0x0b => 1 + usize::from(!*rest.first()?),
        0x0c..=0x1c => code.abs_diff(ZERO).into(),
        0x1d => 1 + usize::from(*rest.first()?),
        // Floats, doubles, booleans, UUIDs and versionstamps.
        0x20 => 4,
        0x21 => 8,
        0x26 | 0x27 => 0,
        0x30 => 16,
        0x33 => 12,
        _ => return None,
    };
    Some(1 + content)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tuple::{Versionstamp, pack};

    #[test]
    fn every_type_is_cut_where_it_ends() {
        let elements = [
            pack(&(None::<u16>,)),
            pack(&(b"a\x00\xff\x00".to_vec(),)),
            pack(&("",)),
            pack(&((None::<u16>, ("\0", (0,)), None::<u16>),)),
            pack(&(i64::MIN,)),
            pack(&(0,)),
            pack(&(u64::MAX,)),
            [&[0x1d, 8][..], &[0xff; 8]].concat(),
            [&[0x0b, !8][..], &[0; 8]].concat(),
            pack(&(1f32,)),
            pack(&(1f64,)),
            pack(&(true,)),
            [&[0x30][..], &[5; 16]].concat(),
            pack(&(Versionstamp::complete([0; 10], 0),)),
        ];
        assert_eq!(packed_elements(&elements.concat()).unwrap(), elements);
        for element in elements.iter().filter(|element| element.len() > 1) {
            assert_eq!(packed_elements(&element[..element.len() - 1]), None, "{element:?}");
        }
    }
}
