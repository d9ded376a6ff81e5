//! A shard of which only parts are left, on nodes that the cluster cannot do without.

use std::{collections::BTreeSet, sync::Arc};

use futures::TryStreamExt;
use ledgerline_client::{
    Transaction,
    admin::{Cleared, SetAsideStore, WriteOff},
};
use ledgerline_engine::SimpleBatch;
use ledgerline_protocol::{Key, KeyRange, Value};
use ledgerline_storage::parts::{decode_manifest, encode_manifest};

use ledgerline_sim::{audit, scenario::Scenario};
use ledgerline_stories::{SECOND, TIME_LIMIT, foundings::on_seeds};

const KEYS: [&str; 4] = ["a", "b", "c", "lost"];

/// Each of three machines is a log and a coordinator, and is left with another row. That is forged.
#[test]
fn parts_of_a_shard_are_given_up_while_their_nodes_run_and_no_row_that_is_left_is_erased() {
    on_seeds(8, Scenario::calm(3), async |cluster, story| {
        let (database, file) = (&story.operator.database, cluster.file());
        let set = async |keys: &[&str], value: &str| {
            let write = async |tx: Transaction| {
                keys.iter().for_each(|key| tx.set(*key, value));
                Ok(())
            };
            database.run(write).await.unwrap();
        };
        set(&KEYS, "old").await;
        // Until the logs are trimmed, a store could be rebuilt from them.
        cluster.sleep(90 * SECOND).await;
        let nodes = cluster.nodes();
        nodes.iter().for_each(|node| cluster.take_down(node));
        for (node, own) in nodes.iter().zip(KEYS) {
            let engine = node.drive.borrow().mount(&cluster.director).1;
            let metadata = engine.open().await.unwrap().unwrap();
            let mut manifest = decode_manifest(&metadata).unwrap().unwrap();
            let holes = KEYS.into_iter().filter(|key| *key != own);
            holes.clone().for_each(|key| manifest.held.remove(&KeyRange::single(key.as_bytes())));
            let rows = holes.map(|key| (key.into(), None)).collect();
            let batch = Arc::new(SimpleBatch { rows, ..SimpleBatch::default() });
            engine.write(batch, encode_manifest(&manifest)).await.unwrap();
            engine.make_durable().await.unwrap();
        }
        nodes.iter().for_each(|node| cluster.bring_up(node));
        cluster.sleep(20 * SECOND).await;

        assert!(WriteOff::plan(database, &file).await.unwrap().is_none(), "gave up parts unasked");
        assert_eq!(WriteOff::obstacles(database, &file).await.unwrap().len(), 3);
        let plan = WriteOff::plan_with_parts(database, &file).await.unwrap().unwrap();
        let cleared = Cleared::test(&plan, database.rpc(), &file, &[]).await.unwrap();
        let written_off = cleared.carry_out(database, &file);
        story.within(TIME_LIMIT, "write the shard off", written_off).await.unwrap().unwrap();
        set(&["later"], "new").await;
        cluster.sleep(TIME_LIMIT / 2).await;
        story.heal().await.unwrap();

        let served = audit::read_all(database, KeyRange::USER).await.unwrap();
        assert_eq!(audit::check_replicas(cluster, database, &served).await, Ok(None));
        let mut left = BTreeSet::from_iter(served);
        for node in &nodes {
            for (store, _) in SetAsideStore::list(database.rpc(), &node.address).await.unwrap() {
                let rows = store.written_off_rows(database.rpc(), KeyRange::USER);
                left.extend(rows.try_concat().await.unwrap());
            }
        }
        let expected = [("a", "old"), ("b", "old"), ("c", "old"), ("later", "new")];
        assert_eq!(left, expected.map(|(key, value)| (Key::from(key), Value::from(value))).into());
    });
}
