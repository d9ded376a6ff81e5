//! More watches than one connection can keep open.

use ledgerline_protocol::messages::storage::{Get, Watch};
use ledgerline_server::memory::roles_bytes;

use ledgerline_sim::scenario::Scenario;
use ledgerline_stories::{SECOND, application, stage};

#[test]
fn watches_leave_room_for_the_reads_of_their_connection() {
    let mut scenario = Scenario::calm(3);
    scenario.settings.memory_bytes = roles_bytes(64 << 30);
    stage(scenario, async |cluster, _| {
        let database = application(cluster);
        let version = async || database.run(|tx| tx.read_version()).await.unwrap();
        let watched = version().await;
        let server = database.rpc().peer(&cluster.nodes()[0].address);
        let mut watches = Vec::new();
        for batch in 0..11 {
            let watch =
                |key| Watch { version: watched, key: format!("{batch}/{key}").into(), value: None };
            watches.extend((0..10_000).map(|key| server.stream(&watch(key))));
            cluster.sleep(SECOND / 10).await;
        }
        let get = Get { version: version().await, key: "other".into() };
        assert_eq!(server.call(&get).await, Ok(Ok(None)));
    });
}
