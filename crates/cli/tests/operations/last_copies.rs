//! Rows that are left on a node which the shard map no longer names.

use ledgerline_protocol::{
    Address, KeyRange,
    messages::storage::{Holding, Holdings},
    status::NodeStatus,
};
use tokio::process::Child;

use crate::{Fixture, Outcome, command, eventually};

const FOUNDERS: usize = 5;

/// A cluster whose users' keys are on nodes that have no other role, so that those can all be lost.
struct Owners {
    fixture: Fixture,
    added: Vec<Child>,
}

impl Owners {
    async fn start() -> Self {
        let fixture = Fixture::start(|plan| {
            (plan.nodes, plan.pipeline_nodes) = (FOUNDERS, 2);
            plan.node_arguments = vec!["--replace-after=5s".into()];
        });
        let mut this = Self { fixture: fixture.await, added: Vec::new() };
        this.fixture.shell("set kept yes; set later old").await.output();
        eventually(this.fixture.cluster.wait_for_full_strength()).await;
        this.added = Vec::from_iter((FOUNDERS..FOUNDERS + 3).map(|node| this.spawn(node)));
        eventually(async { while this.owners().await.iter().any(|node| *node < FOUNDERS) {} })
            .await;
        this
    }

    fn spawn(&self, node: usize) -> Child {
        let (plan, class) = (self.fixture.cluster.plan(), ["--class=storage".into()]);
        let mut command = command(&[&plan.argv(node)[1..], &class].concat());
        command.stderr(std::process::Stdio::null()).spawn().unwrap()
    }

    fn address(&self, node: usize) -> Address {
        self.fixture.cluster.plan().address(node)
    }

    /// Once no move is under way.
    async fn owners(&self) -> Vec<usize> {
        let cluster = &self.fixture.cluster;
        cluster
            .wait_for(|it| it.distribution.as_ref().is_some_and(|map| map.shards_moving == 0))
            .await;
        let shards = cluster.database().run(|tx| tx.locations(KeyRange::USER)).await.unwrap();
        (0..FOUNDERS + 4)
            .filter(|node| shards[0].addresses.contains(&self.address(*node)))
            .collect()
    }

    async fn kill(&mut self, nodes: &[usize]) {
        for &node in nodes {
            match node.checked_sub(FOUNDERS) {
                Some(index) => self.added[index].kill().await.unwrap(),
                None => self.fixture.cluster.node(node).kill(),
            }
        }
    }

    async fn until_no_copy_is_left(&self) {
        let cluster = &self.fixture.cluster;
        eventually(
            cluster.wait_for(|it| it.distribution.as_ref().is_some_and(|map| map.copies_min == 0)),
        )
        .await;
    }

    async fn salvage(&self, verb: &str, more: &[&str]) -> Outcome {
        let node = self.address(FOUNDERS);
        self.fixture.run(&[&["salvage", verb, node.as_str()], more].concat()).await
    }
}

#[tokio::test]
async fn a_forced_recovery_takes_what_former_owners_still_have_on_their_disks() {
    let mut cluster = Owners::start().await;
    let (database, former) =
        (cluster.fixture.cluster.database().clone(), cluster.address(FOUNDERS));
    // The logs must reach back to the former owner, however long all this takes.
    let present = database.run(|tx| tx.read_version()).await.unwrap();
    database.hold_changes("former-owner", present).await.unwrap();
    let has_synced = |node: &NodeStatus| {
        node.info.process.address == former
            && node.report.storage.iter().any(|it| it.durable.version > present)
    };
    eventually(cluster.fixture.cluster.wait_for(|it| it.nodes.iter().any(has_synced))).await;
    cluster.added.push(cluster.spawn(FOUNDERS + 3));
    cluster.kill(&[FOUNDERS]).await;
    eventually(async { while cluster.owners().await.contains(&FOUNDERS) {} }).await;
    cluster.fixture.shell("set later new").await.output();
    let owners = cluster.owners().await;
    cluster.kill(&owners).await;
    cluster.until_no_copy_is_left().await;

    cluster.added[0] = cluster.spawn(FOUNDERS);
    let holding = async || {
        Some(database.rpc().call(&former, &Holdings::ALL).await.ok()?.holding(&KeyRange::USER))
    };
    eventually(async { while !matches!(holding().await, Some(Holding::Whole { .. })) {} }).await;
    let is_up = |node: &NodeStatus| node.info.process.address == former && node.down_for.is_none();
    eventually(cluster.fixture.cluster.wait_for(|it| it.nodes.iter().any(is_up))).await;
    let said = cluster.fixture.run(&["force-recover", "--yes"]).await.output();
    assert!(!said.contains("No node that is up has a copy"), "{said}");
    let rows = cluster.fixture.shell("get kept; get later").await.output();
    assert!(rows.contains("yes") && rows.contains("new"), "{rows}");
}

#[tokio::test]
async fn rows_that_turn_up_after_a_write_off_can_be_printed_loaded_and_discarded() {
    let mut cluster = Owners::start().await;
    let owners = cluster.owners().await;
    cluster.kill(&owners).await;
    cluster.until_no_copy_is_left().await;
    cluster.fixture.run(&["force-recover", "--yes"]).await.output();
    assert!(!cluster.fixture.shell("get kept; set later new").await.output().contains("yes"));

    cluster.added[0] = cluster.spawn(FOUNDERS);
    let list = async || cluster.fixture.run(&["salvage", "list"]).await;
    eventually(async { while !list().await.stdout.contains("kept-1") {} }).await;
    list().await.fails_with(&["more may be set aside", "is down"]);
    assert_eq!(
        cluster.salvage("print", &["kept-1"]).await.output(),
        "{\"key\":\"kept\",\"value\":\"yes\"}\n{\"key\":\"later\",\"value\":\"old\"}\n"
    );
    cluster.salvage("load", &["kept-1"]).await.fails_with(&["may be newer"]);
    for node in owners.iter().filter(|node| **node != FOUNDERS) {
        cluster.fixture.run(&["declare-lost", "--yes", &format!("node-{node}")]).await.output();
    }
    eventually(async { while !list().await.success {} }).await;
    cluster.salvage("load", &["kept-1"]).await.fails_with(&["nothing was changed"]);
    let said = cluster.salvage("load", &["kept-1", "--yes"]).await.output();
    assert!(said.contains("Loaded 1 rows, and left out 1"), "{said}");
    let rows = cluster.fixture.shell("get kept; get later").await.output();
    assert!(rows.contains("yes") && rows.contains("new"), "{rows}");

    let folder = cluster.fixture.cluster.plan().data_dir(FOUNDERS).join("storage/kept-1");
    cluster.salvage("discard", &["live", "--yes"]).await.fails_with(&["no store named \"live\""]);
    cluster.salvage("discard", &["kept-1"]).await.fails_with(&["nothing was changed"]);
    assert!(folder.exists());
    cluster.salvage("discard", &["kept-1", "--yes"]).await.output();
    assert!(!folder.exists());
}

#[tokio::test]
async fn a_list_of_stores_set_aside_fails_unless_every_node_was_asked() {
    let mut fixture = Fixture::start(|_| {}).await;
    eventually(fixture.cluster.wait_for_full_strength()).await;
    assert_eq!(fixture.run(&["salvage", "list"]).await.output(), "No store is set aside.\n");
    (0..2).for_each(|node| fixture.cluster.node(node).kill());
    eventually(async { while fixture.run(&["salvage", "list"]).await.success {} }).await;
    fixture.run(&["salvage", "list"]).await.fails_with(&["more may be set aside"]);
}
