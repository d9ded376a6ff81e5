//! A failure moves only the roles that it has struck, and a change of load moves none.

use std::{cell::Cell, collections::BTreeSet, rc::Rc, time::Duration};

use futures::future::join_all;
use ledgerline_client::{Database, Error, Transaction};
use ledgerline_protocol::{Address, Generation, Process, Trust, status::NodeClass};
use ledgerline_sim::{
    cluster::{Cluster, Machine},
    faults::Misbehaviour,
    scenario::Scenario,
    story::Story,
};
use ledgerline_stories::{
    SECOND, application,
    inspect::{links_between, machine_at, view},
    stage,
};

/// Six machines that store, and so many for the pipeline.
pub fn with_pipeline(machines: usize) -> Scenario {
    let mut scenario = Scenario::calm(6 + machines);
    scenario.machines[6..].fill(vec![NodeClass::Pipeline]);
    scenario
}

pub fn generation(story: &Story) -> Generation {
    view(story).cluster_state.generation.clone().unwrap()
}

/// Each role with its node. A log's role includes its team, and a resolver's its range.
fn roles(generation: &Generation) -> BTreeSet<(String, Address)> {
    let role = |name: String, holder: &Process| (name, holder.address.clone());
    let mut roles = BTreeSet::from([role("sequencer".into(), &generation.sequencer)]);
    roles.extend(generation.proxies.iter().map(|it| role("proxy".into(), it)));
    for resolver in &generation.resolvers {
        roles.insert(role(format!("resolver from {:?}", resolver.begin), &resolver.process));
    }
    for (team, logs) in generation.logs.teams.iter().enumerate() {
        roles.extend(logs.iter().map(|it| role(format!("log of team {team}"), it)));
    }
    roles
}

/// The nodes that have lost a role, which others have taken.
fn losers(before: &Generation, after: &Generation) -> Vec<Address> {
    let (before, after) = (roles(before), roles(after));
    let names = |roles: &BTreeSet<(String, _)>| Vec::from_iter(roles.iter().map(|it| it.0.clone()));
    assert_eq!(names(&before), names(&after), "there are other roles");
    Vec::from_iter(BTreeSet::from_iter(before.difference(&after).map(|it| it.1.clone())))
}

#[test]
fn a_recovery_moves_only_the_roles_that_have_failed_and_none_moves_back() {
    let victims: [fn(&Generation) -> &Process; 3] = [
        |it| &it.sequencer,
        |it| &it.logs.teams[0][0],
        |it| it.logs.teams.last().unwrap().last().unwrap(),
    ];
    for machines in [7, 24] {
        stage(with_pipeline(machines), async move |cluster, story| {
            if machines > 7 {
                story.operator.reshape(4, 2).await;
            }
            for victim in victims {
                let before = generation(story);
                let failed = victim(&before).address.clone();
                let machine = machine_at(cluster, &failed);
                Misbehaviour::Crash.during(cluster, &machine, cluster.sleep(SECOND)).await;
                story.commit().await;
                cluster.sleep(8 * SECOND).await;
                let after = generation(story);
                assert_eq!(losers(&before, &after), [failed]);
                assert_eq!(after.id().ordinal, before.id().ordinal + 1);
            }
        });
    }
}

/// Clients that each add one to a counter of their own, again and again.
pub struct Counting {
    databases: Vec<Database>,
    counts: Vec<Cell<u64>>,
    /// The longest that each has waited for a commit.
    waits: Vec<Cell<Duration>>,
}

impl Counting {
    const CLIENTS: usize = 16;

    /// Runs `incident` under this load, and checks that each commit was applied once. Returns the clients'
    /// longest waits, the shortest first.
    pub async fn through(cluster: &Cluster, incident: impl Future<Output = ()>) -> Vec<Duration> {
        Self::by(cluster, || application(cluster), incident).await
    }

    async fn by(
        cluster: &Cluster,
        connect: impl Fn() -> Database,
        incident: impl Future<Output = ()>,
    ) -> Vec<Duration> {
        let this = Self {
            databases: (0..Self::CLIENTS).map(|_| connect()).collect(),
            counts: vec![Cell::default(); Self::CLIENTS],
            waits: vec![Cell::default(); Self::CLIENTS],
        };
        let is_over = Cell::new(false);
        let work = async |client: usize| {
            while !is_over.get() {
                this.add_one(cluster, client).await;
            }
        };
        let play = async {
            cluster.sleep(SECOND).await;
            this.waits.iter().for_each(|wait| wait.set(Duration::ZERO));
            incident.await;
            is_over.set(true);
        };
        futures::join!(play, join_all((0..Self::CLIENTS).map(work)));
        // What a frozen proxy still had arrives meanwhile.
        cluster.sleep(SECOND).await;
        for (client, database) in this.databases.iter().enumerate() {
            let read = async |tx: Transaction| tx.get(Self::key(client)).await;
            let stored = database.run(read).await.unwrap().unwrap();
            let stored = u64::from_le_bytes(stored[..].try_into().unwrap());
            assert_eq!(stored, this.counts[client].get(), "a commit was lost or repeated");
        }
        let mut waits = Vec::from_iter(this.waits.iter().map(Cell::get));
        waits.sort();
        waits
    }

    fn key(client: usize) -> [u8; 1] {
        [(client * 15) as u8]
    }

    async fn add_one(&self, cluster: &Cluster, client: usize) {
        let began = cluster.timeline().now();
        let add = async |tx: Transaction| {
            tx.add(Self::key(client), 1);
            Ok::<_, Error>(())
        };
        self.databases[client].run(add).await.unwrap();
        self.counts[client].update(|count| count + 1);
        self.waits[client].update(|wait| wait.max(cluster.timeline().now() - began));
        cluster.sleep(SECOND / 100).await;
    }
}

/// Strikes one role of a wide cluster, which must be dismissed with no recovery. Returns the clients' waits.
fn strike(
    victim: fn(&Generation) -> &Process,
    fault: fn(&Cluster, &Generation, &Machine) -> Misbehaviour,
) -> Vec<Duration> {
    let waits = Rc::new(Cell::new(Vec::new()));
    let measured = waits.clone();
    stage(with_pipeline(22), async move |cluster, story| {
        let before = generation(story);
        let failed = victim(&before).clone();
        let machine = machine_at(cluster, &failed.address);
        let incident = async {
            let replaced = async {
                cluster.sleep(3 * SECOND).await;
                assert_eq!(generation(story).dismissed, std::slice::from_ref(&failed));
            };
            fault(cluster, &before, &machine).during(cluster, &machine, replaced).await;
            cluster.sleep(5 * SECOND).await;
        };
        measured.set(Counting::through(cluster, incident).await);
        let after = generation(story);
        assert_eq!(after.id(), before.id(), "there was a recovery");
        assert_eq!(losers(&before, &after), [failed.address]);
    });
    waits.take()
}

fn cut_off_from<'a>(
    cluster: &Cluster,
    machine: &Machine,
    others: impl IntoIterator<Item = &'a Process>,
) -> Misbehaviour {
    let others = others.into_iter().map(|it| machine_at(cluster, &it.address).id);
    Misbehaviour::Cut(links_between(machine, others))
}

fn isolated(cluster: &Cluster, machine: &Machine) -> Misbehaviour {
    Misbehaviour::Cut(links_between(machine, cluster.machines().iter().map(|it| it.id)))
}

/// Most clients must notice nothing, and the others wait for no longer than `limit`.
fn check_waits(waits: &[Duration], limit: Duration) {
    assert!(waits[waits.len() / 2] < SECOND / 10 && waits[waits.len() - 1] < limit, "{waits:?}");
}

#[test]
fn a_dead_proxy_is_replaced_with_no_recovery_and_nobody_waits() {
    check_waits(&strike(|it| &it.proxies[0], |_, _, _| Misbehaviour::Crash), SECOND / 10);
}

#[test]
fn a_frozen_proxy_is_replaced_with_no_recovery_and_delays_only_its_own_clients() {
    for fault in
        [|_: &_, _: &_, _: &_| Misbehaviour::Pause, |_: &_, _: &_, _: &_| Misbehaviour::PowerCut]
    {
        check_waits(&strike(|it| &it.proxies[0], fault), SECOND * 3 / 2);
    }
}

/// Clients still reach it, so only its dismissal tells them to go elsewhere.
#[test]
fn a_proxy_that_is_cut_off_is_replaced_with_no_recovery_and_delays_only_its_own_clients() {
    let faults: [fn(&Cluster, &Generation, &Machine) -> Misbehaviour; 3] = [
        |cluster, _, machine| isolated(cluster, machine),
        |cluster, generation, machine| cut_off_from(cluster, machine, [&generation.sequencer]),
        |cluster, it, machine| cut_off_from(cluster, machine, it.logs.teams.iter().flatten()),
    ];
    for fault in faults {
        check_waits(&strike(|it| &it.proxies[0], fault), SECOND * 5 / 2);
    }
}

/// Idle batches still commit, so each proxy by itself looks like the one to dismiss.
#[test]
fn a_sequencer_that_no_proxy_reaches_is_replaced() {
    stage(with_pipeline(22), async |cluster, story| {
        let before = generation(story);
        let machine = machine_at(cluster, &before.sequencer.address);
        let fault = cut_off_from(cluster, &machine, &before.proxies);
        let incident = fault.during(cluster, &machine, cluster.sleep(6 * SECOND));
        let waits = Counting::through(cluster, incident).await;
        assert!(waits.iter().all(|&wait| wait < 3 * SECOND), "{waits:?}");
        assert_ne!(generation(story).sequencer, before.sequencer);
    });
}

/// Two nodes are spare, and the last failure finds none.
#[test]
fn a_dismissed_process_gets_no_role_again_until_a_recovery() {
    let mut scenario = with_pipeline(20);
    scenario.machines[..6].fill(vec![NodeClass::Storage]);
    stage(scenario, async |cluster, story| {
        let first = generation(story);
        let freeze_a_proxy = async || {
            let machine = machine_at(cluster, &generation(story).proxies[0].address);
            Misbehaviour::Pause.during(cluster, &machine, cluster.sleep(2 * SECOND)).await;
            cluster.sleep(6 * SECOND).await;
        };
        let incident = async {
            for dismissals in 1..=2 {
                freeze_a_proxy().await;
                let now = generation(story);
                assert_eq!((now.id(), now.dismissed.len()), (first.id(), dismissals));
            }
            freeze_a_proxy().await;
        };
        Counting::through(cluster, incident).await;
        let last = generation(story);
        assert!(last.id() != first.id(), "a dismissed process was recruited again");
        assert_eq!((last.proxies.len(), last.dismissed.len()), (first.proxies.len(), 0));
    });
}

/// It asks a coordinator to pass its commits on, and cannot see which proxy has them.
#[test]
fn a_client_behind_a_relay_does_not_wait_for_a_dismissed_proxy() {
    stage(with_pipeline(22), async |cluster, story| {
        let (before, host) = (generation(story), cluster.network.add_machine());
        let proxies =
            Vec::from_iter(before.proxies.iter().map(|it| machine_at(cluster, &it.address)));
        proxies.iter().for_each(|proxy| cluster.network.cut(&links_between(proxy, [host])));
        let connect = || cluster.connect(&cluster.director, host, Trust::Client);
        let incident = async {
            cluster.sleep(2 * SECOND).await;
            Misbehaviour::Pause.during(cluster, &proxies[0], cluster.sleep(5 * SECOND)).await;
        };
        let waits = Counting::by(cluster, connect, incident).await;
        assert!(waits.iter().all(|&wait| wait < 3 * SECOND), "{waits:?}");
        assert_eq!(generation(story).id(), before.id(), "there was a recovery");
    });
}

#[test]
fn roles_go_to_the_spares_whose_hosts_withhold_least() {
    stage(with_pipeline(24), async |cluster, story| {
        let before = generation(story);
        let is_spare = |it: &Rc<Machine>| before.processes().all(|role| role.machine != it.name);
        let spares = Vec::from_iter(cluster.machines().into_iter().skip(6).filter(is_spare));
        let (quick, slow) = spares.split_at(2);
        let resolver = machine_at(cluster, &before.resolvers[1].process.address);
        slow.iter().chain([&resolver]).for_each(|it| it.processes()[0].claim_withheld_share(0.5));
        Counting::through(cluster, cluster.sleep(5 * SECOND)).await;
        let moved = generation(story);
        assert_eq!(moved.id(), before.id(), "there was a recovery");
        assert_eq!(losers(&before, &moved), [resolver.nodes[0].address.clone()]);

        cluster.take_down(&machine_at(cluster, &before.sequencer.address).nodes[0]);
        cluster.sleep(SECOND).await;
        let after = generation(story);
        let newcomers = [&after.sequencer, &after.resolvers[1].process];
        assert!(newcomers.iter().all(|new| quick.iter().any(|it| it.name == new.machine)));
    });
}

#[test]
fn a_resolver_that_fails_is_replaced_with_no_recovery() {
    let faults: [fn(&Cluster, &Generation, &Machine) -> Misbehaviour; 5] = [
        |_, _, _| Misbehaviour::Crash,
        |_, _, _| Misbehaviour::Pause,
        |cluster, _, machine| isolated(cluster, machine),
        |cluster, generation, machine| cut_off_from(cluster, machine, [&generation.sequencer]),
        |cluster, generation, machine| cut_off_from(cluster, machine, &generation.proxies),
    ];
    for fault in faults {
        let waits = strike(|it| &it.resolvers[0].process, fault);
        assert!(waits.iter().all(|&wait| wait < 2 * SECOND), "{waits:?}");
    }
}

/// Only the dead resolver knew of the write.
#[test]
fn a_read_that_a_dismissed_resolver_would_have_refused_does_not_commit() {
    stage(with_pipeline(22), async |cluster, story| {
        let (before, database) = (generation(story), application(cluster));
        let stale = database.begin();
        stale.get([0]).await.unwrap();
        let write = async |tx: Transaction| {
            tx.set([0], "new");
            Ok::<_, Error>(())
        };
        database.run(write).await.unwrap();
        cluster.take_down(&machine_at(cluster, &before.resolvers[0].process.address).nodes[0]);
        cluster.sleep(SECOND / 2).await;
        stale.set([0], "stale");
        let outcome = story.within(SECOND, "refuse it", stale.commit()).await.unwrap();
        assert!(matches!(outcome, Err(Error::TooOld)), "{outcome:?}");
        database.run(write).await.unwrap();
        assert_eq!(generation(story).id(), before.id(), "there was a recovery");
    });
}
