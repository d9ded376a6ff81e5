//! The model's contents at any version, for holding backups and change feeds against.

use ledgerline_protocol::{KeyRange, Version, Versionstamp};

use super::{
    LEDGER, MODELLED, Query, Row, Write, difference,
    store::{Store, Undo},
};

/// Every write that took effect, in order.
pub struct Snapshots(pub(super) Vec<(Versionstamp, Write)>);

impl Snapshots {
    /// Only of the keys that the model knows.
    pub fn rows_at(&self, version: Version, range: &KeyRange) -> Vec<Row> {
        let mut store = Store::default();
        for (stamp, write) in self.0.iter().take_while(|(stamp, _)| stamp.version <= version) {
            store.apply(write, *stamp, &mut Undo::new());
        }
        store.read(&Query::all_of(range.clone()))
    }

    /// Holds those of `rows` that the model knows against its own.
    pub fn check(&self, version: Version, range: &KeyRange, rows: &[Row]) -> Result<(), String> {
        let known = rows.iter().filter(|(key, _)| MODELLED.contains(key) || LEDGER.contains(key));
        match difference(&Vec::from_iter(known.cloned()), &self.rows_at(version, range)) {
            Some(difference) => Err(format!("at version {version}, {difference}")),
            None => Ok(()),
        }
    }
}
