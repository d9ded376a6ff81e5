//! Keeps a full-text index of the keys under `notes/` current, from a change feed.
//!
//! ```sh
//! cargo run --release -p ledgerline-client --features real --example search_index -- CLUSTER_FILE
//! ledgerline shell --exec 'set notes/a "buy milk"; range search/word/milk/ search/word/milk0'
//! ```
//!
//! The index is kept in the same cluster here, to need nothing else. What matters is the same for a
//! search engine elsewhere: the feed's position is saved *together with* the last of what was made of
//! it. Changes that do not fit in that transaction go before it, and are harmless to repeat. So the
//! program can be killed at any moment, and the index still ends up right.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use ledgerline_client::{
    ChangeFeedError, Database, Key, KeyRange, Mutation, MutationKind, Position, Scan, Transaction,
    key_after,
};
use ledgerline_protocol::limits::KEY_BYTES_MAX;
use ring::digest::{SHA256, digest};

const NOTES: KeyRange = KeyRange::of_static(b"notes/", b"notes0");
/// `search/word/WORD/NAME` is the index, and `search/text/NOTE` is what it was made from. A note's name
/// is its key, or if that is long, a hash for which `search/key/NAME` has the key.
const WORD: &[u8] = b"search/word/";
const TEXT: &[u8] = b"search/text/";
const KEY: &[u8] = b"search/key/";
const POSITION: &[u8] = b"search/feed";
const HOLD: &str = "search-index";
const WORD_BYTES_MAX: usize = 100;
/// A transaction takes no more notes once it has so many, or is so large.
const STEP_NOTES: usize = 100;
const STEP_BYTES: usize = 500_000;
/// Replacing one note's entries must fit in a transaction, each with its conflict range.
const NAME_BYTES_MAX: usize = 48;
/// The key of a text has no more of its note's key than this. The name then stands for the rest.
const STEM_BYTES: usize = KEY_BYTES_MAX - TEXT.len() - NAME_BYTES_MAX;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let db = Database::open(std::env::args().nth(1).context("name a cluster file")?)?;
    let saved = db.run(|tx| tx.get(POSITION)).await?;
    let mut position = match saved.and_then(|saved| str::from_utf8(&saved).ok()?.parse().ok()) {
        Some(saved) => saved,
        None => rebuild(&db).await?,
    };
    loop {
        let Err(error) = follow(&db, position).await;
        match error.downcast_ref() {
            Some(ChangeFeedError::TooFarBehind(_)) => position = rebuild(&db).await?,
            _ => return Err(error),
        }
    }
}

async fn follow(db: &Database, after: Position) -> Result<std::convert::Infallible> {
    let (mut feed, mut held) = (db.changes(NOTES, after), after.version());
    loop {
        let changes = &feed.next().await?;
        let position = feed.position().await?;
        let is_due = changes.through.time_since(held).as_secs() >= 5;
        if is_due || !changes.commits.is_empty() {
            let mutations = changes.commits.iter().flat_map(|commit| commit.mutations.iter());
            apply_all(db, &Vec::from_iter(mutations), Some(position)).await?;
        }
        if is_due {
            // If the hold is broken, the feed will say whether anything was lost by that.
            _ = db.hold_changes(HOLD, position).await;
            held = changes.through;
        }
    }
}

/// Takes as many transactions as it needs, of which the last saves `position`.
async fn apply_all(
    db: &Database,
    mut changes: &[Mutation<'_>],
    position: Option<Position>,
) -> Result<()> {
    loop {
        let step = |tx: Transaction| async move {
            let mut rest = changes;
            for _ in 0..STEP_NOTES {
                let Some(&change) = rest.first().filter(|_| tx.approximate_size() < STEP_BYTES)
                else {
                    break;
                };
                if apply(&tx, change).await? {
                    rest = &rest[1..];
                }
            }
            if let Some(position) = position.filter(|_| rest.is_empty()) {
                tx.set(POSITION, position.to_string());
            }
            Ok(rest)
        };
        changes = db.run(step).await?;
        if changes.is_empty() {
            return Ok(());
        }
    }
}

/// Applies a change to one note, and returns whether that was all of it.
async fn apply(tx: &Transaction, change: Mutation<'_>) -> ledgerline_client::Result<bool> {
    let Mutation { kind, key, operand } = change;
    match kind {
        MutationKind::Set => index(tx, key, Some(operand)).await?,
        MutationKind::Clear => index(tx, key, None).await?,
        MutationKind::ClearRange => {
            if let Some(note) = first_indexed(tx, key, operand).await? {
                index(tx, &note, None).await?;
                return Ok(false);
            }
        }
        // An atomic operation does not say what it led to, but the note does.
        _ => index(tx, key, tx.snapshot().get(key).await?.as_deref()).await?,
    }
    Ok(true)
}

async fn first_indexed(
    tx: &Transaction,
    begin: &[u8],
    end: &[u8],
) -> ledgerline_client::Result<Option<Key>> {
    let mut from = Key::from([TEXT, stem(begin)].concat());
    let to = [TEXT, stem(end), if end.len() > STEM_BYTES { b"\xff" } else { b"" }].concat();
    while let Some((text, _)) = tx.get_range(Scan::new(from, to.clone()).limit(1)).await?.rows.pop()
    {
        let note = match text.get(TEXT.len() + STEM_BYTES..) {
            Some(name @ [_, ..]) => tx.get([KEY, name].concat()).await?.unwrap_or_default(),
            _ => text.slice(TEXT.len()..),
        };
        if (begin..end).contains(&&note[..]) {
            return Ok(Some(note));
        }
        from = key_after(&text);
    }
    Ok(None)
}

fn stem(note: &[u8]) -> &[u8] {
    &note[..note.len().min(STEM_BYTES)]
}

fn name(note: &[u8]) -> Vec<u8> {
    if note.len() <= NAME_BYTES_MAX {
        return note.into();
    }
    let hash = digest(&SHA256, note);
    let digits = hash.as_ref()[..20].iter().map(|byte| format!("{byte:02x}"));
    format!("#{}", String::from_iter(digits)).into()
}

async fn index(
    tx: &Transaction,
    note: &[u8],
    text: Option<&[u8]>,
) -> ledgerline_client::Result<()> {
    let name = &name(note)[..];
    let text_key = [TEXT, stem(note), if note.len() > STEM_BYTES { name } else { b"" }].concat();
    let entry = |word: &[u8]| [WORD, word, b"/", name].concat();
    words(&tx.get(&text_key).await?.unwrap_or_default())
        .iter()
        .for_each(|old| tx.clear(entry(old)));
    tx.clear(&text_key);
    tx.clear([KEY, name].concat());
    let Some(text) = text else { return Ok(()) };
    if name != note {
        tx.set([KEY, name].concat(), note);
    }
    words(text).iter().for_each(|new| tx.set(entry(new), ""));
    tx.set(text_key, text);
    Ok(())
}

fn words(text: &[u8]) -> BTreeSet<Vec<u8>> {
    let words = text.split(|byte| !byte.is_ascii_alphanumeric());
    let words = words.filter(|word| (1..=WORD_BYTES_MAX).contains(&word.len()));
    words.map(<[u8]>::to_ascii_lowercase).collect()
}

/// Indexes every note afresh, and returns the position after which to follow. Notes that change
/// meanwhile come through the feed as well, which leaves each as it last was.
async fn rebuild(db: &Database) -> Result<Position> {
    let clear = |tx: Transaction| {
        tx.clear_range("search/", "search0");
        tx.read_version()
    };
    let start = db.position_at(db.run(clear).await?).await?;
    db.hold_changes(HOLD, start).await?;
    let mut begin = NOTES.begin;
    loop {
        let page = Scan::new(begin, NOTES.end).limit(STEP_NOTES);
        let rows = db.run(|tx| tx.get_range(page.clone())).await?.rows;
        let Some((last, _)) = rows.last() else { return Ok(start) };
        let sets = rows.iter().map(|(note, text)| Mutation::new(MutationKind::Set, note, text));
        apply_all(db, &Vec::from_iter(sets), None).await?;
        begin = key_after(last);
    }
}
