//! Each version and each time that a backup restores is one that applications could have seen.

use ledgerline_backup::{
    Error,
    restore::{Import, ImportWriter, Moment, abandon, statuses},
};
use ledgerline_protocol::{KeyRange, Version, messages::control::Configure, status::NodeClass};

use ledgerline_sim::{scenario::Scenario, world::Link};
use ledgerline_stories::{
    SECOND,
    restores::{Site, import, row},
    stage,
};

use super::restores::scenario;

fn import_of_some_keys() -> Import {
    Import { range: KeyRange::prefix(b"k1"), ..import(Version(1), true) }
}

#[test]
fn a_version_from_within_an_import_has_its_keys_as_they_were_before() {
    stage(scenario(), async |cluster, story| {
        let site = Site::new(cluster, story);
        site.write(|tx| ["k0", "k1", "k2"].iter().for_each(|key| tx.set(key, "old"))).await;
        site.start_backup(3600 * SECOND).await;
        let load = async |writer: &ImportWriter| {
            writer.write(&row("k11")).await?;
            site.write(|tx| tx.set("k2", "new")).await;
            let within = site.backed_up().await;
            writer.write(&row("k12")).await.map(|()| within)
        };
        let within = import_of_some_keys().run(&site.database, load).await.unwrap();
        let (imported, after) = (site.rows().await, site.backed_up().await);
        site.restore(Moment::Version(within), true).await.unwrap();
        let expected = [("k0", "old"), ("k1", "old"), ("k2", "new")];
        assert_eq!(site.rows().await, expected.map(|(key, value)| (key.into(), value.into())));
        site.restore(Moment::Version(after), true).await.unwrap();
        assert_eq!(site.rows().await, imported);
    });
}

/// As after a failover or a forced recovery.
#[test]
fn a_backup_has_what_was_written_after_a_lock_was_lost() {
    stage(scenario(), async |cluster, story| {
        let site = Site::new(cluster, story);
        site.start_backup(3600 * SECOND).await;
        let fail = async |_: &ImportWriter| {
            site.backed_up().await;
            Err::<(), _>(Error::Store("gone".into()))
        };
        import_of_some_keys().run(&site.database, fail).await.unwrap_err();
        let id = statuses(&site.database).await.unwrap()[0].restore.id;
        assert!(story.operator.configure(Configure::Unlock { id, at: Version(0) }).await);
        site.write(|tx| tx.set("k1", "kept")).await;
        let version = site.backed_up().await;
        abandon(&site.database, &KeyRange::USER).await.unwrap();
        site.restore(Moment::Version(version), true).await.unwrap();
        assert_eq!(site.rows().await, [("k1".into(), "kept".into())]);
    });
}

#[test]
fn a_time_is_exact_although_the_leaders_clock_is_wrong() {
    stage(Scenario::calm(5), async |cluster, story| {
        let site = Site::new(cluster, story);
        let leader = site.database.view().get().unwrap().distributor.clone().unwrap();
        let processes = cluster.machine_at(&leader.address).unwrap().processes();
        processes.iter().for_each(|process| process.step_time_of_day(3 * SECOND));
        site.start_backup(3600 * SECOND).await;
        cluster.sleep(4 * SECOND).await;
        site.write(|tx| tx.set("k", "before")).await;
        cluster.sleep(SECOND).await;
        let time = site.now();
        cluster.sleep(SECOND).await;
        site.write(|tx| tx.set("k", "after")).await;
        site.backed_up().await;
        site.restore(Moment::Time(time), true).await.unwrap();
        assert_eq!(site.rows().await, [("k".into(), "before".into())]);
    });
}

#[test]
fn a_time_has_no_later_commit_although_the_leaders_requests_are_slow() {
    let mut scenario = Scenario::calm(8);
    scenario.machines =
        [vec![vec![NodeClass::Pipeline]; 5], vec![vec![NodeClass::Storage]; 3]].concat();
    scenario.settings.failure_timeout = 3 * SECOND;
    stage(scenario, async |cluster, story| {
        let site = Site::new(cluster, story);
        site.start_backup(3600 * SECOND).await;
        let view = site.database.view().get().unwrap();
        let sequencer = &view.cluster_state.generation.as_ref().unwrap().sequencer;
        let [leader, sequencer] = [view.distributor.as_ref().unwrap(), sequencer]
            .map(|process| cluster.machine_at(&process.address).unwrap());
        let others = cluster.network.machines().into_iter().filter(|to| *to != leader.id);
        let links = Vec::from_iter(others.map(|to| Link { from: leader.id, to }));
        cluster.network.slow_down(&links, 6 * SECOND / 10);
        cluster.sleep(2 * SECOND).await;
        let links =
            ledgerline_stories::inspect::links_between(&sequencer, cluster.network.machines());
        cluster.network.cut(&links);
        cluster.sleep(2 * SECOND).await;
        cluster.cut_power(&sequencer);
        cluster.network.heal(&links);
        cluster.restore_power(&sequencer);
        cluster.sleep(15 * SECOND).await;
        let time = site.now();
        cluster.sleep(SECOND / 5).await;
        site.write(|tx| tx.set("k", "after")).await;
        let later = site.database.run(|tx| tx.read_version()).await.unwrap();
        cluster.sleep(15 * SECOND).await;
        let found = site.catalog().await.version_at(time).await;
        assert!(!found.is_ok_and(|version| version >= later), "it has a later commit");
    });
}
