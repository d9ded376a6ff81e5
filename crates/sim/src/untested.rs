//! An operator's commands without the test of life. The cluster must be safe after a wrong word too,
//! so stories give up machines that are only silent, or that still run.

use ledgerline_client::{
    Database,
    admin::{AdminError, Cleared, Declaration, Plan, Refounding, WriteOff},
};
use ledgerline_protocol::{ClusterFile, Machine};
use ledgerline_rpc::Rpc;

#[allow(async_fn_in_trait, reason = "a run has one thread")]
pub trait CarryOut<Client> {
    async fn carry_out(&self, client: &Client, file: &ClusterFile) -> Result<(), AdminError>;
}

impl CarryOut<Rpc> for Refounding {
    async fn carry_out(&self, rpc: &Rpc, file: &ClusterFile) -> Result<(), AdminError> {
        cleared(self).carry_out(rpc, file).await
    }
}

impl CarryOut<Database> for WriteOff {
    async fn carry_out(&self, database: &Database, file: &ClusterFile) -> Result<(), AdminError> {
        cleared(self).carry_out(database, file).await
    }
}

pub async fn declare_lost(
    rpc: &Rpc,
    file: &ClusterFile,
    machine: Machine,
) -> Result<usize, AdminError> {
    cleared(&Declaration(machine)).carry_out(rpc, file).await
}

#[allow(clippy::disallowed_methods, reason = "this module is the one exception")]
fn cleared<P: Plan>(plan: &P) -> Cleared<'_, P> {
    Cleared::untested(plan)
}
