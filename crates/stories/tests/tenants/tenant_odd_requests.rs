//! Requests of a tenant that our own client never makes.

use std::cell::Cell;

use futures::future::join_all;
use ledgerline_protocol::{
    Key, KeyRange, Version,
    messages::{
        changes::FollowChanges,
        snapshots::ReadSnapshot,
        storage::{Cut, Measure, Scan},
    },
    shard_map::{SHARDS, shard_key},
    tenants::RESTORE_NOTICES,
};
use ledgerline_rpc::RpcError;
use ledgerline_runtime::race;

use ledgerline_stories::{
    SECOND,
    inspect::status,
    stage,
    tenants::{SECRET, nodes, write},
};

use super::tenants::{scenario, share_cluster};

fn scan(version: Version, range: KeyRange, reverse: bool, limit: u32) -> Scan {
    Scan {
        version,
        range,
        reverse,
        rows_max: limit,
        bytes_max: limit,
        is_bulk: false,
        prefetch: None,
    }
}

/// The network looks for others' keys in every reply.
#[test]
fn no_range_shows_a_tenant_other_keys_although_it_is_empty_or_reversed() {
    stage(scenario(), async |cluster, story| {
        let (own, operator) = (share_cluster(cluster, story).await, &story.operator.database);
        operator.create_snapshot("all", KeyRange::ALL, 600 * SECOND).await.unwrap();
        let id = operator.snapshots().await.unwrap()[0].snapshot.id;
        let after = own.run(|tx| tx.read_version()).await.unwrap();
        write(operator, |tx| ["", "m0", "p/"].into_iter().for_each(|key| tx.set(key, SECRET)))
            .await
            .unwrap();
        cluster.sleep(8 * SECOND).await;

        let mut bounds = Vec::from(["", "\0", "m/", "m/public050", "m0", "r/"].map(Key::from));
        bounds.extend([SHARDS, RESTORE_NOTICES].into_iter().flat_map(|it| [it.begin, it.end]));
        bounds.extend([shard_key(b"m/q"), shard_key(b"p/s")]);
        // A server answers only for a range that it has all of, so these reach both edges of the prefix.
        let shards = operator.run(|tx| tx.locations(KeyRange::prefix(b"m/"))).await.unwrap();
        bounds.extend(shards.into_iter().skip(1).map(|it| it.range.begin));
        let (rpc, rows, generation) = (own.rpc(), Cell::new(0), status(story).await.generation);
        for node in &nodes(story).await {
            let ask = async |range: KeyRange| {
                let present = own.run(|tx| tx.read_version()).await.unwrap();
                for (reverse, limit) in [(false, u32::MAX), (true, u32::MAX), (true, 0)] {
                    let at = |version| scan(version, range.clone(), reverse, limit);
                    let old = ReadSnapshot { nonce: id.nonce, scan: at(id.version) };
                    let new = rpc.call(node, &at(present)).await.map(|it| it.map(|it| it.found));
                    for reply in [new, rpc.call(node, &old).await] {
                        reply.iter().flatten().for_each(|it| rows.update(|n| n + it.rows.len()));
                    }
                }
                for cut in [Cut::EveryBytes(0), Cut::ByTraffic(u32::MAX)] {
                    let measure = Measure { ranges: vec![range.clone()], cut: Some(cut) };
                    _ = rpc.call(node, &measure).await;
                }
                let mut feed = rpc.stream(node, &FollowChanges { range, after });
                while matches!(feed.next().await, Ok(Ok(changes)) if changes.through < present) {}
            };
            for begin in &bounds {
                join_all(bounds.iter().map(|end| ask(KeyRange::new(begin.clone(), end.clone()))))
                    .await;
            }
        }
        assert!(rows.get() > 1000, "only {rows:?} rows were served");
        assert_eq!(status(story).await.generation, generation);
    });
}

/// A node makes these reads itself, on the connections over which it learns of a revocation.
#[test]
fn scans_of_the_shard_map_at_absurd_versions_do_not_put_off_a_revocation() {
    stage(scenario(), async |cluster, story| {
        let (own, nodes) = (share_cluster(cluster, story).await, nodes(story).await);
        let present = own.run(|tx| tx.read_version()).await.unwrap();
        let versions = [Version(0), Version(present.0 + 4_000_000), Version(u64::MAX)];
        let ask = async |index: usize| {
            let (node, version) = (&nodes[index % nodes.len()], versions[index % versions.len()]);
            let scan = scan(version, SHARDS, false, u32::MAX);
            while !matches!(own.rpc().call(node, &scan).await, Err(RpcError::Refused(_))) {
                cluster.sleep(SECOND / 5).await;
            }
        };
        let revoke = async {
            cluster.sleep(SECOND).await;
            story.operator.database.revoke_tenant("own").await.unwrap();
            cluster.sleep(2 * SECOND).await;
            panic!("some node still serves the tenant after two seconds");
        };
        race(async { _ = join_all((0..3000).map(ask)).await }, revoke).await;
    });
}
