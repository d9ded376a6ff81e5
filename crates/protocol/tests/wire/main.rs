//! Fails when a message changes within a protocol version.
//!
//! `vN.txt` has a line for each request, struct and enum variant of version N, taken from this
//! crate's source, and the bytes of what is packed by hand. The newest version must match its file.
//! An older one that this build still speaks must have all its lines: it may only have gained
//! requests, types and last variants, which nobody sends until the cluster version allows it.
//!
//! The source is read because tracing the types cannot get past their checks on decoding.

use std::{collections::BTreeSet, fs, path::Path};

use ledgerline_protocol::{
    ConflictRange, ConflictRanges, KeyRange, Mutation, MutationKind, Mutations, ProtocolRange,
    ProtocolVersion, RangeList, codec, messages::storage::Rows,
};
use quote::ToTokens;
use syn::{Attribute, Fields, Item};

const CRATE: &str = env!("CARGO_MANIFEST_DIR");

#[test]
fn no_message_changes_within_a_version() {
    let ProtocolRange { oldest, newest } = ProtocolRange::OWN;
    for version in oldest..=newest {
        let path = Path::new(CRATE).join(format!("tests/wire/v{version}.txt"));
        let lines = describe(version);
        if version == newest && std::env::var_os("WRITE_WIRE_SAMPLE").is_some() {
            fs::write(&path, String::from_iter(lines.iter().map(|line| format!("{line}\n"))))
                .unwrap();
        }
        let sample = fs::read_to_string(&path).unwrap_or_default();
        let sample = BTreeSet::from_iter(sample.lines().map(String::from));
        let lost = Vec::from_iter(sample.difference(&lines));
        let gained = Vec::from_iter(lines.difference(&sample));
        assert!(
            !sample.is_empty() && lost.is_empty() && (gained.is_empty() || version < newest),
            "protocol version {version} has changed. If no release speaks it yet, run \
             scripts/wire-sample. If one does, see \"Changing a message\" in CONTRIBUTING.md.\n\
             It was {lost:#?}\nIt is {gained:#?}"
        );
    }
}

#[test]
fn only_a_marked_field_leaves_an_earlier_version_as_it_was() {
    let lines = |source: &str, version| {
        describe_item(&syn::parse_str(&format!("#[derive(Serialize)] {source}")).unwrap(), version)
    };
    let (old, marked) =
        ("struct A { x: u8 }", r#"struct A { #[serde(with = "Since::<2>")] y: u8, x: u8 }"#);
    assert_eq!(lines(marked, 1), lines(old, 1));
    assert_eq!(lines(marked, 2), lines("struct A { y: u8, x: u8 }", 2));
    assert_ne!(lines("struct A { x: u16 }", 1), lines(old, 1));
    assert!(lines("enum B { X, Y }", 1).starts_with(&lines("enum B { X }", 1)));
    assert!(!lines("enum B { Y, X }", 1).contains(&lines("enum B { X }", 1)[0]));
}

fn describe(version: ProtocolVersion) -> BTreeSet<String> {
    let (mut lines, mut paths) = (BTreeSet::new(), vec![Path::new(CRATE).join("src")]);
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
        } else if path.extension().is_some_and(|it| it == "rs") {
            let file = syn::parse_file(&fs::read_to_string(path).unwrap()).unwrap();
            lines.extend(file.items.iter().flat_map(|item| describe_item(item, version)));
        }
    }
    lines.extend(codec::in_version(version, packed_by_hand).map(|(name, bytes)| {
        format!("bytes {name} {}", String::from_iter(bytes.iter().map(|it| format!("{it:02x}"))))
    }));
    lines
}

fn describe_item(item: &Item, version: ProtocolVersion) -> Vec<String> {
    let is_sent = |attributes: &[Attribute], name: &syn::Ident| {
        let derives = attributes.iter().filter(|it| it.path().is_ident("derive"));
        // Stored layouts have samples of their own.
        derives.map(text).any(|it| it.contains("Serialize"))
            && !name.to_string().ends_with("Layout")
    };
    match item {
        Item::Struct(it) if is_sent(&it.attrs, &it.ident) => {
            vec![format!("struct {}{}", it.ident, fields(&it.fields, version))]
        }
        Item::Enum(it) if is_sent(&it.attrs, &it.ident) => (it.variants.iter().enumerate())
            .map(|(index, variant)| {
                format!(
                    "enum {} {index} {}{}",
                    it.ident,
                    variant.ident,
                    fields(&variant.fields, version)
                )
            })
            .collect(),
        Item::Type(it) => vec![format!("type {} = {}", it.ident, text(&it.ty))],
        Item::Macro(it) if it.mac.path.is_ident("requests") => {
            let table = text(&it.mac.tokens);
            table.split_terminator(';').map(|row| format!("request {}", row.trim())).collect()
        }
        _ => Vec::new(),
    }
}

fn fields(fields: &Fields, version: ProtocolVersion) -> String {
    let present = fields.iter().filter_map(|field| {
        let mut words = Vec::new();
        for attribute in field.attrs.iter().filter(|it| it.path().is_ident("serde")).map(text) {
            let is_early = |mark| {
                let (since, _) = attribute.split_once(mark)?.1.split_once('>')?;
                Some(version < since.parse().unwrap())
            };
            match is_early("Since::<") {
                Some(true) => return None,
                Some(false) => {}
                None => words.push(attribute),
            }
        }
        words.extend(field.ident.iter().map(|name| format!("{name}:")));
        words.push(text(&field.ty));
        Some(words.join(" "))
    });
    format!("({})", Vec::from_iter(present).join(", "))
}

fn text(code: &impl ToTokens) -> String {
    let spaced = code.to_token_stream().to_string();
    let tight = [(" :: ", "::"), (" < ", "<"), (" >", ">"), (" ,", ","), ("# [", "[")];
    tight.iter().fold(spaced, |text, (from, to)| text.replace(from, to))
}

fn packed_by_hand() -> [(&'static str, Vec<u8>); 4] {
    let kinds = [MutationKind::Set, MutationKind::Add];
    let mutations = Mutations::from_iter(kinds.map(|kind| Mutation::new(kind, b"key", b"operand")));
    let ranges = [KeyRange::new("a", "a\0"), KeyRange::new("bc", "bd")];
    let conflicts = ranges.iter().map(|it| ConflictRange::between(&it.begin, &it.end).unwrap());
    let rows = Rows { rows: vec![("key".into(), "value".into())], more: true };
    [
        ("Mutations", codec::encode(&mutations)),
        ("ConflictRanges", codec::encode(&ConflictRanges::from_iter(conflicts))),
        ("RangeList", codec::encode(&RangeList::from_iter(&ranges))),
        ("Rows", codec::encode(&rows)),
    ]
}
