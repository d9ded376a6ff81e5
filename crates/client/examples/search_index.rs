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
    ChangeFeedError, Database, KeyRange, Mutation, MutationKind, Position, Scan, Transaction,
    key_after,
};
use ledgerline_protocol::limits::KEY_BYTES_MAX;

const NOTES: KeyRange = KeyRange::of_static(b"notes/", b"notes0");
/// `search/word/WORD/NOTE` is the index, and `search/text/NOTE` is what it was made from.
const WORD: &[u8] = b"search/word/";
const TEXT: &[u8] = b"search/text/";
const POSITION: &[u8] = b"search/position";
const HOLD: &str = "search-index";
const WORD_BYTES_MAX: usize = 100;
/// A transaction takes no more notes once it has so many, or is so large.
const STEP_NOTES: usize = 100;
const STEP_BYTES: usize = 500_000;
/// Replacing one note's entries must fit in a transaction, each with its conflict range.
const NOTE_ENTRY_BYTES_MAX: usize = 2_000_000;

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
            let texts = Scan::new([TEXT, key].concat(), [TEXT, operand].concat());
            if let Some((text, _)) = tx.get_range(texts.limit(1)).await?.rows.pop() {
                index(tx, &text[TEXT.len()..], None).await?;
                return Ok(false);
            }
        }
        // An atomic operation does not say what it led to, but the note does.
        _ => index(tx, key, tx.snapshot().get(key).await?.as_deref()).await?,
    }
    Ok(true)
}

async fn index(
    tx: &Transaction,
    note: &[u8],
    text: Option<&[u8]>,
) -> ledgerline_client::Result<()> {
    let text_key = [TEXT, note].concat();
    let entry = |word: &[u8]| [WORD, word, b"/", note].concat();
    words(&tx.get(&text_key).await?.unwrap_or_default())
        .iter()
        .for_each(|old| tx.clear(entry(old)));
    tx.clear(&text_key);
    let Some(text) = text else { return Ok(()) };
    let (words, overhead) = (words(text), entry(b"").len());
    let entry_bytes: usize = words.iter().map(|word| overhead + word.len()).sum();
    if overhead + WORD_BYTES_MAX > KEY_BYTES_MAX || entry_bytes > NOTE_ENTRY_BYTES_MAX {
        eprintln!("too large for the index, and left out: {}", note.escape_ascii());
        return Ok(());
    }
    words.iter().for_each(|new| tx.set(entry(new), ""));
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
