//! The system keys that mean something to FoundationDB's servers, and nothing to ours.
//!
//! To store one would tell a program that its lock or setting is in force, and to read one as
//! absent would tell it that the cluster has no servers. So both are refused.

use std::sync::Once;

use ledgerline_client::SystemKeys;

use crate::{
    error::{Code, Result},
    settings::Settings,
};

/// The prefixes under which FoundationDB describes a cluster.
const DESCRIPTIONS: &[&[u8]] = &[
    b"\xff/clusterId",
    b"\xff/conf/",
    b"\xff/coordinators",
    b"\xff/globals/",
    b"\xff/keyServers/",
    b"\xff/logs",
    b"\xff/moveKeysLock/",
    b"\xff/primaryDatacenter",
    b"\xff/processClass",
    b"\xff/server",
    b"\xff/tagLocalityList/",
    b"\xff/worker/",
    b"\xff\x02/backup-agent/",
    b"\xff\x02/backupstatus/",
    b"\xff\x02/datacenterReplicas/",
    b"\xff\x02/db-backup-agent/",
    b"\xff\x02/fdbClientInfo/",
    b"\xff\x02/restore-agent/",
    b"\xff\x02/tLogDatacenters/",
    b"\xff\x02/timeKeeper/",
];

/// The prefixes of its commands. These may be read, since it is true that none is in force.
const COMMANDS: &[&[u8]] = &[
    b"\xff/applyMutations",
    b"\xff/backupEnabled",
    b"\xff/consistencyScan",
    b"\xff/dataDistributionMode",
    b"\xff/dbLocked",
    b"\xff/globalConfig/",
    b"\xff/logRanges/",
    b"\xff/minRequiredCommitVersion",
    b"\xff/storageCache/",
    b"\xff/storageQuota/",
    b"\xff/tagQuota/",
    b"\xff/tenant/",
    b"\xff/versionEpoch",
    b"\xff\x02/ConsistencyCheck/",
    b"\xff\x02/backupPaused",
    b"\xff\x02/backupStarted",
    b"\xff\x02/blobRange",
    b"\xff\x02/feed/",
    b"\xff\x02/healthyZone",
    b"\xff\x02/latencyBandConfig",
    b"\xff\x02/rebalanceDDIgnored",
    b"\xff\x02/throttledTags/",
];

// Without access to system keys, these two leave the refusal to the client, whose error differs.
pub fn check_read(settings: &Settings, key: &[u8]) -> Result<()> {
    match settings.client.system_keys {
        SystemKeys::Hidden => Ok(()),
        SystemKeys::Read | SystemKeys::Write => refuse_under(DESCRIPTIONS, key),
    }
}

pub fn check_write(settings: &Settings, key: &[u8]) -> Result<()> {
    match settings.client.system_keys {
        SystemKeys::Hidden | SystemKeys::Read => Ok(()),
        SystemKeys::Write => refuse_under(DESCRIPTIONS, key).and(refuse_under(COMMANDS, key)),
    }
}

fn refuse_under(prefixes: &[&[u8]], key: &[u8]) -> Result<()> {
    static EXPLAINED: Once = Once::new();
    if !prefixes.iter().any(|prefix| key.starts_with(prefix)) {
        return Ok(());
    }
    EXPLAINED.call_once(|| {
        let key = key.escape_ascii();
        eprintln!("libfdb_c: Ledgerline does not support FoundationDB's system key {key}");
    });
    Err(Code::UNSUPPORTED)
}
