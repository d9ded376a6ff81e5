//! Keeps a full-text index of the keys under `notes/` current, from a change feed.
//!
//! ```sh
//! cargo run --release -p ledgerline-client --features real --example search_index -- CLUSTER_FILE
//! ledgerline shell --exec 'set notes/a "buy milk"; range search/word/milk/ search/word/milk0'
//! ```
//!
//! The index is kept in the same cluster here, to need nothing else. What matters is the same for a
//! search engine elsewhere: the feed's position is saved *together with* what was made of it. Then
//! the program can be killed at any moment, and each change still counts exactly once.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use ledgerline_client::{
    ChangeFeedError, Database, Key, KeyRange, Mutation, MutationKind, Scan, Transaction, Version,
    key_after,
};

const NOTES: KeyRange = KeyRange::of_static(b"notes/", b"notes0");
/// `search/word/WORD/NOTE` is the index, and `search/text/NOTE` is what it was made from.
const WORD: &[u8] = b"search/word/";
const TEXT: &[u8] = b"search/text/";
const POSITION: &[u8] = b"search/position";
const HOLD: &str = "search-index";
const WORD_BYTES_MAX: usize = 100;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let db = Database::open(std::env::args().nth(1).context("name a cluster file")?)?;
    let saved = db.run(|tx| tx.get(POSITION)).await?;
    let mut position = match saved.and_then(|saved| saved.first_chunk().copied()) {
        Some(saved) => Version(u64::from_be_bytes(saved)),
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

async fn follow(db: &Database, after: Version) -> Result<std::convert::Infallible> {
    let (mut feed, mut held) = (db.changes(NOTES, after), after);
    loop {
        let changes = &feed.next().await?;
        let is_due = changes.through.time_since(held).as_secs() >= 5;
        if is_due || !changes.commits.is_empty() {
            db.run(|tx| async move {
                for mutation in changes.commits.iter().flat_map(|commit| commit.mutations.iter()) {
                    apply(&tx, mutation).await?;
                }
                tx.set(POSITION, changes.through.0.to_be_bytes());
                Ok(())
            })
            .await?;
        }
        if is_due {
            // If the hold is broken, the feed will say whether anything was lost by that.
            _ = db.hold_changes(HOLD, changes.through).await;
            held = changes.through;
        }
    }
}

async fn apply(tx: &Transaction, change: Mutation<'_>) -> ledgerline_client::Result<()> {
    let Mutation { kind, key, operand } = change;
    match kind {
        MutationKind::Set => index(tx, key, Some(operand)).await,
        MutationKind::Clear => index(tx, key, None).await,
        MutationKind::ClearRange => {
            let texts = Scan::new([TEXT, key].concat(), [TEXT, operand].concat());
            for (text, _) in tx.get_range(texts).await?.rows {
                index(tx, &text[TEXT.len()..], None).await?;
            }
            Ok(())
        }
        // An atomic operation does not say what it led to, but the note does.
        _ => index(tx, key, tx.snapshot().get(key).await?.as_deref()).await,
    }
}

async fn index(
    tx: &Transaction,
    note: &[u8],
    text: Option<&[u8]>,
) -> ledgerline_client::Result<()> {
    let text_key = [TEXT, note].concat();
    let entries = |text: &[u8]| {
        let words = text.split(|byte| !byte.is_ascii_alphanumeric());
        let words = words.filter(|word| (1..=WORD_BYTES_MAX).contains(&word.len()));
        BTreeSet::from_iter(words.map(|it| [WORD, &it.to_ascii_lowercase(), b"/", note].concat()))
    };
    entries(&tx.get(&text_key).await?.unwrap_or_default()).iter().for_each(|old| tx.clear(old));
    entries(text.unwrap_or_default()).iter().for_each(|new| tx.set(new, ""));
    match text {
        Some(text) => tx.set(text_key, text),
        None => tx.clear(text_key),
    }
    Ok(())
}

/// Indexes every note afresh, and returns the version after which to follow. Notes that change
/// meanwhile come through the feed as well, which leaves each as it last was.
async fn rebuild(db: &Database) -> Result<Version> {
    let clear = |tx: Transaction| {
        tx.clear_range("search/", "search0");
        tx.read_version()
    };
    let start = db.run(clear).await?;
    db.hold_changes(HOLD, start).await?;
    let mut next = Some(NOTES.begin);
    while let Some(begin) = next {
        let page = async |tx: Transaction| -> ledgerline_client::Result<Option<Key>> {
            let scan = Scan::new(begin.clone(), NOTES.end).limit(100);
            let rows = tx.snapshot().get_range(scan).await?.rows;
            for (note, text) in &rows {
                index(&tx, note, Some(text)).await?;
            }
            Ok(rows.last().map(|(last, _)| key_after(last)))
        };
        next = db.run(page).await?;
    }
    Ok(start)
}
