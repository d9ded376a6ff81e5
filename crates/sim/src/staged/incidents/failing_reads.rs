//! Storage whose disk can be written but not read.

use ledgerline_engine::Fault;
use ledgerline_protocol::{KeyRange, messages::storage::Get};

use super::{SECOND, application, stage};
use crate::scenario::Scenario;

#[test]
fn a_disk_whose_reads_keep_failing_is_reported_until_it_heals() {
    let mut scenario = Scenario::calm(5);
    scenario.settings.cache_bytes_max = 0;
    stage(scenario, async |cluster, story| {
        let database = application(cluster);
        let is_reported = async || {
            story.operator.look_again().await;
            let errors = story.operator.with_status(|status| {
                status.nodes.iter().filter(|node| node.report.disk_error.is_some()).count()
            });
            errors == Some(1)
        };
        let owner = database.run(|tx| tx.locations(KeyRange::single(b"key")));
        let owner = owner.await.unwrap()[0].addresses[0].clone();
        let node = cluster.nodes().into_iter().find(|it| it.address == owner).unwrap();
        node.drive.borrow().corrupt_engine(Fault::FailingReads);
        for _ in 0..8 {
            let version = database.run(async |tx| tx.read_version().await).await.unwrap();
            _ = database.rpc().call(&node.address, &Get { version, key: "key".into() }).await;
            cluster.sleep(SECOND / 2).await;
        }
        assert!(is_reported().await);
        node.drive.borrow().set_trouble(None);
        cluster.sleep(10 * SECOND).await;
        assert!(!is_reported().await);
    });
}
