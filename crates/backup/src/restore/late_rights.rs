//! A restore brings the newest table of tenants, and rows that may be older. A right that started after the restored
//! version does not cover those rows, which may be a former owner's.

use ledgerline_client::Database;
use ledgerline_protocol::{
    Key, KeyRange, SYSTEM_BEGIN, Version,
    tenants::{KeySet, PREFIXES_MAX, Rights},
};

use crate::{Result, compare::has_rows, tenants::TenantTable};

/// Takes from `table` each prefix that would show its tenant a row of `database` that it could not read at `version`.
/// The parts of that prefix which it could read stay. A tenant that has nothing left is left out.
pub(super) async fn withhold(
    mut table: TenantTable,
    database: &Database,
    version: Version,
) -> Result<TenantTable> {
    for (name, tenant) in &mut table.tenants {
        let Some(starts) = table.starts.get(name) else { continue };
        let readable = Rights::new(name, tenant).starting_at(starts.clone()).readable_at(version);
        let mut room = PREFIXES_MAX - tenant.prefixes().count();
        for prefixes in [&mut tenant.write, &mut tenant.read] {
            for prefix in std::mem::take(prefixes) {
                if !has_rows_outside(database, &prefix, &readable).await? {
                    prefixes.push(prefix);
                    continue;
                }
                let started = starts.iter().filter(|(_, start)| **start <= version).map(|it| it.0);
                let parts = started.filter(|it| it.starts_with(&prefix) && **it < SYSTEM_BEGIN);
                let parts = Vec::from_iter(parts.take(room + 1).cloned());
                room = room + 1 - parts.len();
                prefixes.extend(parts);
            }
        }
    }
    table.tenants.retain(|_, tenant| tenant.prefixes().next().is_some());
    Ok(table)
}

async fn has_rows_outside(database: &Database, prefix: &Key, readable: &KeySet) -> Result<bool> {
    let Some(range) = KeyRange::prefix(prefix).intersection(&KeyRange::USER) else {
        return Ok(false);
    };
    let gaps = readable.tiling().into_iter().filter(|(_, is_readable)| !is_readable);
    for gap in Vec::from_iter(gaps.filter_map(|(gap, _)| gap.intersection(&range))) {
        if !has_rows(database, gap, &[]).await? {
            return Ok(true);
        }
    }
    Ok(false)
}
