//! How an unchanged FoundationDB program reads a snapshot, besides by setting its version.

use ledgerline_client::{Database, Error, KeyRange, LazySnapshot, Transaction};
use parking_lot::Mutex;

const VARIABLE: &str = "LEDGERLINE_SNAPSHOT";
const LONG_TAG: &[u8] = b"ledgerline:long";

/// The name is looked up once, so that all transactions of a database read one version.
pub fn named_by_variable(database: &Database) -> Option<LazySnapshot> {
    let (name, database) =
        (std::env::var_os(VARIABLE).filter(|it| !it.is_empty())?, database.clone());
    Some(LazySnapshot::new(async move { database.snapshot(&name.to_string_lossy()).await }))
}

pub fn apply_tag(database: &Database, tx: &Transaction, tag: &[u8]) {
    if tag == LONG_TAG {
        let database = database.clone();
        LazySnapshot::new(async move { database.take_snapshot(KeyRange::ALL).await }).apply_to(tx);
    }
}

/// The number of a snapshot's error cannot say what is wrong. A run of the same error is explained once.
pub fn explain(error: &Error) {
    static LAST: Mutex<String> = Mutex::new(String::new());
    if let Error::Snapshot(why) = error
        && std::mem::replace(&mut *LAST.lock(), why.clone()) != *why
    {
        eprintln!("libfdb_c: {why}");
    }
}
