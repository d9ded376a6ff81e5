//! A client that waits while its cluster is founded again learns of that, whatever it waits for.

use futures::{FutureExt, future::join_all};
use ledgerline_client::{Transaction, admin::Refounding};
use ledgerline_protocol::{KeyRange, Trust};

use ledgerline_sim::untested::CarryOut;
use ledgerline_stories::{SECOND, foundings::start_copies, sites::Sites, stage_at_length};

use super::{mishaps::set, scenario};

#[test]
fn every_long_wait_of_a_client_ends_at_a_readdress() {
    stage_at_length(scenario(), async |cluster, _| {
        let sites = Sites::start(cluster, false).await;
        sites.attach(1).await;
        let (client, careful) = (&sites.application(0), &sites.application(0));
        set(careful, "first").await;
        careful.wait_for_standby(true);
        sites.cut_power(1);
        let version = set(client, "unreplicated").await;
        let watcher = client.begin();
        let watch = watcher.watch("quiet");
        watcher.commit().await.unwrap();
        let follow = async {
            let mut feed = client.changes(KeyRange::USER, version);
            while feed.next().await.is_ok() {}
        };
        let hold = async {
            while client.hold_changes("job", version).await.is_ok() {
                sites.sleep(SECOND).await;
            }
        };
        let write = async |tx: Transaction| {
            tx.set("remote", "");
            Ok(())
        };
        let waits = [
            ("a feed", follow.boxed_local()),
            ("a hold", hold.boxed_local()),
            ("a watch", watch.map(|it| assert!(it.is_err())).boxed_local()),
            (
                "`replicated`",
                client.replicated(version).map(|it| assert!(it.is_err())).boxed_local(),
            ),
            ("a remote commit", careful.run(write).map(|it| assert!(it.is_err())).boxed_local()),
        ];
        let waits = waits.map(async |(name, wait)| {
            client.runtime().timeout(45 * SECOND, wait).await.err().map(|_| name)
        });
        let readdress = async {
            sites.sleep(3 * SECOND).await;
            let machines = cluster.machines();
            sites.cut_power(0);
            let disks = machines.iter().map(|it| it.nodes[0].drive.borrow().image());
            start_copies(cluster, &Vec::from_iter(disks));
            let file = cluster.file();
            assert!(client.follow(&file) && careful.follow(&file));
            sites.sleep(3 * SECOND).await;
            let operator = sites.local(0, Trust::Operator);
            let plan = Refounding::readdress(operator.rpc(), &file, &file.seeds).await.unwrap();
            plan.carry_out(operator.rpc(), &file).await.unwrap();
        };
        let (silent, ()) = futures::join!(join_all(waits), readdress);
        assert_eq!(Vec::from_iter(silent.into_iter().flatten()), [""; 0], "these wait in silence");
    });
}
