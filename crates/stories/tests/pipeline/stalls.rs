//! A proxy or a resolver stands still for less than the failure timeout, and only those who need it wait.

use std::{cell::Cell, rc::Rc, time::Duration};

use futures::future::{join, join_all};
use ledgerline_client::Database;
use ledgerline_protocol::{
    Address, CommitId, ConflictRange, Generation, Mutation, MutationKind, Version,
    messages::{
        control::Configure,
        proxy::{Abort, Commit, CommitOutcome},
    },
    status::NodeClass,
};

use ledgerline_sim::{cluster::Cluster, faults::Misbehaviour, scenario::Scenario, story::Story};
use ledgerline_stories::{
    SECOND, application,
    inspect::{controller, links_between, machine_at, view},
    stage,
};

const STALL: Duration = Duration::from_millis(150);
/// A commit takes about five milliseconds.
const PROMPT: Duration = Duration::from_millis(25);

/// Sends commits to the proxy of its choice.
struct Sender {
    cluster: Rc<Cluster>,
    database: Database,
    generation: Generation,
    attempts: Cell<u64>,
}

impl Sender {
    async fn read_version(&self) -> Version {
        self.database.run(|tx| tx.read_version()).await.unwrap()
    }

    /// With the time that it took.
    async fn commit(
        &self,
        proxy: &Address,
        read_version: Version,
        reads: &[&[u8]],
        write: &[u8],
    ) -> (CommitOutcome, Duration) {
        let commit = Commit {
            ordinal: self.generation.id().ordinal,
            run: None,
            priority: Default::default(),
            holds_turn: false,
            origin: None,
            tag: None,
            id: CommitId { client: 1, attempt: self.attempts.replace(self.attempts.get() + 1) },
            read_version,
            reads: reads.iter().map(|key| ConflictRange::Key(key)).collect(),
            writes: [ConflictRange::Key(write)].into_iter().collect(),
            mutations: [Mutation::new(MutationKind::Set, write, b"")].into_iter().collect(),
            bounded_adds: Vec::new(),
        };
        let began = self.cluster.timeline().now();
        let outcome = self.database.rpc().call(proxy, &commit).await.unwrap();
        (outcome, self.cluster.timeline().now() - began)
    }

    /// The place of one of `nodes` that has no second role.
    fn lone_role<'a>(&self, story: &Story, mut nodes: impl Iterator<Item = &'a Address>) -> usize {
        let Generation { sequencer, proxies, resolvers, logs, .. } = &self.generation;
        let roles = resolvers.iter().map(|it| &it.process).chain(proxies).chain([sequencer]);
        let roles = Vec::from_iter(roles.chain(logs.teams.iter().flatten()).map(|it| &it.address));
        let controller = controller(&self.cluster, story);
        let is_lone = |node: &Address| {
            roles.iter().filter(|it| **it == node).count() == 1
                && machine_at(&self.cluster, node).id != controller.id
        };
        nodes.position(is_lone).expect("there are nodes to spare")
    }
}

fn on_wide_pipeline(incident: impl AsyncFnOnce(&Rc<Cluster>, &Story, Sender) + 'static) {
    let mut scenario = Scenario::calm(22);
    scenario.machines[4..].fill(vec![NodeClass::Pipeline]);
    stage(scenario, async |cluster, story| {
        assert!(story.operator.configure(Configure::Resolvers(Some(3))).await);
        story.operator.reshape(3, 2).await;
        let generation = view(story).cluster_state.generation.clone().unwrap();
        let (before, database) = (story.operator.generation(), application(cluster));
        let sender = Sender { cluster: cluster.clone(), database, generation, attempts: 0.into() };
        // So that all connections are open.
        for proxy in &sender.generation.proxies {
            for resolver in sender.generation.resolvers.iter().cycle().take(6) {
                sender
                    .commit(&proxy.address, sender.read_version().await, &[], &resolver.begin)
                    .await;
            }
        }
        incident(cluster, story, sender).await;
        assert_eq!(story.operator.generation(), before, "there was a recovery");
    });
}

/// Its transactions have passed their checks, and it has not heard from the logs. One of them reads what another
/// proxy's transaction writes, and the rest write what that reads.
fn overtake_frozen_proxy(writers: usize, are_old: bool) {
    on_wide_pipeline(async move |cluster, story, sender| {
        let Generation { proxies, logs, .. } = &sender.generation;
        let place = sender.lone_role(story, proxies.iter().map(|it| &it.address));
        let [frozen, other] = [place, (place + 1) % proxies.len()].map(|it| &proxies[it].address);
        let (machine, version) = (machine_at(cluster, frozen), sender.read_version().await);
        let logs = logs.teams.iter().flatten().map(|log| machine_at(cluster, &log.address).id);
        let slow = Misbehaviour::SlowLinks(links_between(&machine, logs), PROMPT);

        let reader = sender.commit(frozen, version, &[b"read"], b"own");
        let writers =
            join_all((0..writers).map(|_| sender.commit(frozen, version, &[], b"written")));
        let overtake = async {
            slow.during(cluster, &machine, cluster.sleep(PROMPT)).await;
            let commit = async {
                if are_old {
                    cluster.sleep(STALL - PROMPT).await;
                    sender.commit(other, version, &[], b"meanwhile").await;
                }
                let rest = if are_old { PROMPT } else { STALL };
                join(sender.commit(other, version, &[b"written"], b"read"), cluster.sleep(rest))
                    .await
            };
            Misbehaviour::Pause.during(cluster, &machine, commit).await.0
        };
        let ((outcome, took), (reader, writers)) = join(overtake, join(reader, writers)).await;
        assert!(
            matches!(outcome, CommitOutcome::Committed(_)),
            "refused for a candidate: {outcome:?}"
        );
        assert!(took < PROMPT, "it waited for {took:?}");
        assert!(matches!(reader.0, CommitOutcome::NotCommitted(Abort::Conflict(_))), "{reader:?}");
        assert!(
            writers.iter().all(|it| matches!(it.0, CommitOutcome::Committed(_)) && it.1 > STALL)
        );
    });
}

/// They are as many as a reader may race with.
#[test]
fn a_frozen_proxys_recent_candidates_hold_up_nobody() {
    overtake_frozen_proxy(64, false);
}

#[test]
fn a_frozen_proxys_old_candidates_hold_up_nobody() {
    overtake_frozen_proxy(1000, true);
}

/// One proxy gets a commit for the frozen resolver at each `interval`, and after every so many one for another.
fn freeze_resolver_under(interval: Duration, every: u32) {
    on_wide_pipeline(async move |cluster, story, sender| {
        let Generation { proxies, resolvers, .. } = &sender.generation;
        let place = sender.lone_role(story, resolvers.iter().map(|it| &it.process.address));
        let [frozen, other] = [place, (place + 1) % resolvers.len()].map(|it| &resolvers[it]);
        let (machine, version) =
            (machine_at(cluster, &frozen.process.address), sender.read_version().await);
        let commit = async |tick: u32, key: &[u8]| {
            cluster.sleep(interval * tick).await;
            sender.commit(&proxies[0].address, version, &[], key).await
        };
        let ticks = 0..STALL.div_duration_f64(interval) as u32;
        let needy = join_all(ticks.clone().map(|tick| commit(tick, &frozen.begin)));
        let others = join_all(ticks.step_by(every as usize).map(|tick| commit(tick, &other.begin)));
        let freeze = Misbehaviour::Pause.during(cluster, &machine, cluster.sleep(STALL));
        let (_, (needy, others)) = join(freeze, join(needy, others)).await;

        assert!(others.iter().all(|it| matches!(it.0, CommitOutcome::Committed(_))));
        let longest = others.iter().map(|it| it.1).max().unwrap();
        assert!(longest < PROMPT, "a commit with other keys waited for {longest:?}");
        assert!(needy[0].1 > STALL / 2 && needy.iter().all(|it| it.0 != CommitOutcome::Unknown));
        cluster.sleep(SECOND).await;
    });
}

#[test]
fn a_frozen_resolver_holds_up_only_transactions_with_its_keys() {
    freeze_resolver_under(Duration::from_millis(5), 1);
}

#[test]
fn others_go_on_although_every_payload_needs_the_frozen_resolver() {
    freeze_resolver_under(Duration::from_micros(250), 1);
}

#[test]
fn others_go_on_although_most_payloads_have_only_the_frozen_resolvers_keys() {
    freeze_resolver_under(Duration::from_micros(250), 20);
}

/// The proxy gives up on the frozen resolver's transactions, and their cuts overtake their shares. So the resolver
/// takes them for candidates until they expire.
#[test]
fn shares_that_were_given_up_refuse_no_reader_for_long() {
    on_wide_pipeline(async move |cluster, story, sender| {
        let Generation { proxies, resolvers, .. } = &sender.generation;
        let place = sender.lone_role(story, resolvers.iter().map(|it| &it.process.address));
        let [late, other] = [place, (place + 1) % resolvers.len()].map(|it| &resolvers[it]);
        let (proxy, version) = (&proxies[0].address, sender.read_version().await);
        let machine = machine_at(cluster, &late.process.address);
        let link = Misbehaviour::Cut(links_between(&machine, [machine_at(cluster, proxy).id]));
        let writers = join_all(
            (0..200).map(|at| sender.commit(proxy, version, &[], &[late, other][at % 2].begin)),
        );
        let writers = link.during(cluster, &machine, writers).await;
        let refused = writers.iter().filter(|it| matches!(it.0, CommitOutcome::NotCommitted(_)));
        assert_eq!(refused.count(), 100);

        cluster.sleep(SECOND / 2).await;
        let (outcome, _) =
            sender.commit(proxy, sender.read_version().await, &[&late.begin], b"own").await;
        assert!(matches!(outcome, CommitOutcome::Committed(_)), "refused for nothing: {outcome:?}");
    });
}

/// Each reader also needs the frozen resolver. So the writer after it in its payload is ordered first.
#[test]
fn a_reader_loses_to_a_later_writer_of_its_own_payload_that_overtakes_it() {
    on_wide_pipeline(async move |cluster, story, sender| {
        let Generation { proxies, resolvers, .. } = &sender.generation;
        let place = sender.lone_role(story, resolvers.iter().map(|it| &it.process.address));
        let [frozen, other] = [place, (place + 1) % resolvers.len()].map(|it| &resolvers[it]);
        let (proxy, version) = (&proxies[0].address, sender.read_version().await);
        let pairs = join_all((0..8).map(async |pair| {
            let key = [&other.begin[..], &[0, pair]].concat();
            let reads = [&key[..]];
            let reader = sender.commit(proxy, version, &reads, &frozen.begin);
            join(reader, sender.commit(proxy, version, &[], &key)).await
        }));
        let machine = machine_at(cluster, &frozen.process.address);
        let freeze = Misbehaviour::Pause.during(cluster, &machine, cluster.sleep(2 * PROMPT));

        for ((reader, _), (writer, took)) in join(freeze, pairs).await.1 {
            assert!(matches!(writer, CommitOutcome::Committed(_)) && took < PROMPT, "{writer:?}");
            assert!(
                matches!(reader, CommitOutcome::NotCommitted(Abort::Conflict(_))),
                "{reader:?}"
            );
        }
    });
}
