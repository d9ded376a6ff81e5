//! How an unchanged FoundationDB program reads a snapshot, besides by setting its version.

use ledgerline_client::{Database, Error, LazySnapshot, Snapshot, Transaction};
use parking_lot::Mutex;

use crate::network::Network;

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
        LazySnapshot::new(take_snapshot(database.clone())).apply_to(tx);
    }
}

/// A cluster has room for only a few, so the program must leave none behind when it ends.
async fn take_snapshot(database: Database) -> Result<Snapshot, Error> {
    let network = Network::get().or(Err(Error::Cancelled))?;
    let (snapshot, lease) = database.lease_whole_snapshot(network.until_stopped()).await?;
    database.runtime().spawn(network.finish_before_exit(lease));
    Ok(snapshot)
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
