//! Tenants and their clients.

use ledgerline_client::{Database, Result, Tenant, Transaction};
use ledgerline_protocol::Address;
use ledgerline_sim::{cluster::Cluster, story::Story};

use crate::inspect::status;

/// Part of every key and value of the other tenants. The tenant under test never sends it.
pub const SECRET: &str = "secret";

pub fn writer_of(prefix: &'static str) -> Tenant {
    Tenant { write: vec![prefix.into()], ..Tenant::default() }
}

/// The network fails the run if any byte sent to this client spells [`SECRET`].
pub fn connect(cluster: &Cluster, tenant: &str) -> Database {
    let machine = cluster.network.add_machine_of(tenant, SECRET);
    cluster.connect(&cluster.director, machine, ledgerline_protocol::Trust::Client)
}

pub async fn nodes(story: &Story) -> Vec<Address> {
    status(story).await.nodes.into_iter().map(|it| it.info.process.address).collect()
}

pub async fn set_tenant(story: &Story, name: &str, tenant: &Tenant) {
    let operator = &story.operator.database;
    let version = operator.set_tenant(name, tenant).await.unwrap();
    assert_eq!(operator.confirm_tenants(version, &nodes(story).await).await, []);
}

pub async fn write(database: &Database, change: impl Fn(&Transaction)) -> Result<()> {
    database
        .run(async |tx| {
            change(&tx);
            Ok(())
        })
        .await
}
