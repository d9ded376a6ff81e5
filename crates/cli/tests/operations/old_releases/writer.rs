//! Fills a cluster of an old release, and lists what it holds. `scripts/write-old-data` builds this
//! against that release's own client and layers. It is also a module of the tests, which list a
//! cluster in the same words, so it uses only names that every release has.

use std::fmt::Write;

use bytes::Bytes;
use ledgerline_client::{Database, KeyRange, MutationKind};
use ledgerline_layers::{
    records::{IndexEntries, IndexId, Record, RecordStore},
    tuple::Subspace,
};

/// The prefix of all that the load writes. Each client counts its commits under its own number.
pub const LOAD: &str = "load/";
pub const LOAD_CLIENTS: usize = 6;
const BY_WORD: IndexId = 0;
const NOTES: u64 = 12;
/// The largest go to value files.
const VALUE_BYTES: [usize; 6] = [0, 1, 300, 5000, 20_000, 100_000];
/// All that take a plain operand.
const ATOMIC_KINDS: [u8; 10] = [2, 6, 7, 8, 9, 12, 13, 16, 17, 20];

struct Note(String);

impl Record for Note {
    fn encode(&self) -> Vec<u8> {
        self.0.clone().into()
    }

    fn decode(bytes: Bytes) -> Option<Self> {
        String::from_utf8(bytes.into()).ok().map(Self)
    }

    fn index(&self, entries: &mut IndexEntries<'_>) {
        self.0.split(' ').take(2).for_each(|word| entries.add(BY_WORD, word));
    }
}

fn notes() -> RecordStore<Note> {
    RecordStore::new(Subspace::from("notes"))
}

/// Each `round` overwrites, clears and adds to part of what those before it wrote.
pub async fn write(database: &Database, round: usize) {
    let key = |row: usize| format!("row/{row:03}{}", "k".repeat([0, 100, 1000, 0, 0][row % 5]));
    let rows = database.run(async |tx| {
        for row in 30 * round..30 * round + 42 {
            let text = format!("{row} of round {round}. ");
            tx.set(key(row), Vec::from_iter(text.bytes().cycle().take(VALUE_BYTES[row % 6])));
        }
        Ok(())
    });
    rows.await.unwrap();
    let others = database.run(async |tx| {
        tx.clear_range(key(7 * round + 3), key(7 * round + 7));
        tx.clear(key(30 * round + 17));
        tx.atomic(MutationKind::AppendIfFits, key(22), "and more");
        for byte in ATOMIC_KINDS {
            let kind = MutationKind::from_byte(byte).unwrap();
            tx.atomic(kind, format!("atomic/{byte}"), [0x5a, round as u8 + 1]);
        }
        let stamped = [&b"stamp/"[..], &[0; 10], &6u32.to_le_bytes()].concat();
        tx.set_versionstamped_key(&stamped, [round as u8]);
        tx.set_versionstamped_value(format!("stamped/{round}"), &stamped);
        Ok(())
    });
    others.await.unwrap();
    let (notes, deleted) = (&notes(), (round as u64 + 4) % NOTES);
    let records = database.try_run(|tx| async move {
        if round == 0 {
            notes.create(&tx, b"label");
        }
        for id in
            (0..NOTES).filter(|id| (round == 0 || id % 3 == round as u64 % 3) && *id != deleted)
        {
            let body = "text".repeat(if id % 4 == 0 { 30_000 } else { 5 });
            notes.save(&tx, id, &Note(format!("note{id} round{round} {body}"))).await?;
        }
        notes.delete(&tx, deleted).await
    });
    records.await.unwrap();
}

/// What the `number`th commit of one of the load's clients sets. Those of the first are large enough to go in chunks.
pub fn load_rows(client: usize, number: u64) -> impl Iterator<Item = (String, String)> {
    let (rows, repeats) = if client == 0 { (30, 2000) } else { (2, 1) };
    (0..rows).map(move |row| {
        let key = format!("{LOAD}{client}/{number:06}/{row:02}");
        (key.clone(), format!("<{key}>").repeat(repeats))
    })
}

/// Commits until the process is killed, and prints `CLIENT NUMBER` for each commit that is acknowledged.
#[cfg(not(test))]
async fn load(database: Database, client: usize) {
    for number in 0.. {
        let commit = database.run(async |tx| {
            load_rows(client, number).for_each(|(key, value)| tx.set(key, value));
            tx.atomic(MutationKind::Add, format!("{LOAD}{client}"), 1u64.to_le_bytes());
            Ok(())
        });
        commit.await.unwrap();
        println!("{client} {number}");
    }
}

/// Every row, one on a line.
pub async fn list_rows(database: &Database) -> String {
    lines(database.run(|tx| tx.get_range(KeyRange::USER)).await.unwrap().rows)
}

pub fn lines(rows: Vec<(Bytes, Bytes)>) -> String {
    let line = |(key, value): (Bytes, Bytes)| {
        format!("{} = {}\n", key.escape_ascii(), value.escape_ascii())
    };
    rows.into_iter().map(line).collect()
}

/// The record store as an application reads it. Panics if its index does not match its records.
pub async fn list_records(database: &Database) -> String {
    let notes = &notes();
    let list = database.try_run(|tx| async move {
        let (mut text, mut words) = (format!("{:?}\n", notes.header(&tx).await?), Vec::new());
        for id in 0..NOTES {
            if let Some(Note(note)) = notes.load(&tx, id).await?.record {
                words.extend(note.split(' ').take(2).map(|word| (word.to_string(), id)));
                writeln!(text, "{id}: {note}").unwrap();
            }
        }
        words.sort();
        assert_eq!(notes.entries::<String>(&tx, notes.index(BY_WORD)).await?, words);
        let usage = notes.usage(&tx).await?;
        writeln!(text, "{} records, {} changes", usage.records, usage.changes).unwrap();
        Ok::<_, ledgerline_layers::Error>(text)
    });
    list.await.unwrap()
}

#[cfg(not(test))]
#[tokio::main]
async fn main() {
    let [_, file, command] = &Vec::from_iter(std::env::args())[..] else { panic!("FILE COMMAND") };
    let database = &Database::open(file).unwrap();
    match &command[..] {
        "rows" => print!("{}", list_rows(database).await),
        "records" => print!("{}", list_records(database).await),
        "version" => println!("{}", database.run(|tx| tx.read_version()).await.unwrap().0),
        "load" => {
            for client in 0..LOAD_CLIENTS {
                tokio::spawn(load(Database::open(file).unwrap(), client));
            }
            std::future::pending().await
        }
        round => write(database, round.parse().unwrap()).await,
    }
}
