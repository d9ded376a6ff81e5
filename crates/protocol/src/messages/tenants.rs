//! To any node: following the table of [tenants](crate::tenants), and what clients use.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::Version;

/// Answered once the node serves no tenant by a table older than this version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfirmTenants(pub Version);

/// To the distributor's node: how many bytes each tenant with a limit has used at the sender since its last report.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReportUsage(pub BTreeMap<String, u64>);

/// Where a tenant stands against its limits, in the whole cluster.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Balance {
    /// How long its rate takes to pay for what it has used.
    pub debt: Duration,
    pub is_over_size: bool,
}
