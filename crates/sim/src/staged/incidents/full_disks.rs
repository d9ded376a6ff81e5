//! Disks that are nearly full.

use std::rc::Rc;

use ledgerline_client::{Options, Transaction};

use super::{SECOND, application, stage};
use crate::{
    cluster::{Cluster, Node},
    scenario::Scenario,
    world::DiskTrouble,
};

fn leave_free(cluster: &Cluster, bytes: u64) {
    let fill = |node: &Rc<Node>| node.drive.borrow().set_trouble(Some(DiskTrouble::Full(bytes)));
    cluster.nodes().iter().for_each(fill);
}

#[test]
fn nearly_full_disks_take_clears_until_little_of_the_reserve_is_left() {
    stage(Scenario::calm(5), async |cluster, _| {
        let options = Options { retry_limit: Some(2), ..Options::default() };
        let database = application(cluster).with_options(options);
        let commits = async |write: fn(&Transaction)| {
            let body = async |transaction| {
                write(&transaction);
                Ok(())
            };
            database.run(body).await.is_ok()
        };
        let reserve = cluster.scenario.settings.disk_reserve_bytes;
        leave_free(cluster, reserve / 2);
        cluster.sleep(SECOND).await;
        assert!(!commits(|tx| tx.set("a", "")).await);
        assert!(!commits(|tx| _ = (tx.clear("a"), tx.set("b", ""))).await);
        assert!(commits(|tx| _ = (tx.clear("a"), tx.clear_range("b", "c"))).await);

        leave_free(cluster, reserve / 16);
        cluster.sleep(SECOND).await;
        assert!(!commits(|tx| tx.clear("a")).await);
    });
}

#[test]
fn an_idle_cluster_writes_little_whether_or_not_disks_are_nearly_full() {
    /// Four blocks a second.
    const USED_BYTES_MAX: u64 = 20 * 4 * 4096;
    stage(Scenario::calm(3), async |cluster, story| {
        let used_of = async |free| {
            leave_free(cluster, free);
            cluster.sleep(20 * SECOND).await;
            match cluster.nodes()[0].drive.borrow().trouble() {
                Some(DiskTrouble::Full(left)) => free - left,
                other => panic!("{other:?}"),
            }
        };
        let (reserve, before) =
            (cluster.scenario.settings.disk_reserve_bytes, story.operator.generation());
        let (usual, sparing) = (used_of(10 * reserve).await, used_of(reserve / 2).await);
        assert!(sparing.max(usual) < USED_BYTES_MAX, "{sparing} bytes, and {usual} with room");
        assert_eq!(story.operator.generation(), before);
    });
}
