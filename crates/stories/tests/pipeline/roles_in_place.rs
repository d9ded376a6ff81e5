//! A failure moves only the roles that it has struck, and a change of load moves none.

use std::collections::BTreeSet;

use ledgerline_protocol::{Address, Generation, Process, status::NodeClass};
use ledgerline_sim::{faults::Misbehaviour, scenario::Scenario, story::Story};
use ledgerline_stories::{
    SECOND,
    inspect::{machine_at, view},
    stage,
};

/// Six machines that store, and so many for the pipeline.
fn with_pipeline(machines: usize) -> Scenario {
    let mut scenario = Scenario::calm(6 + machines);
    scenario.machines[6..].fill(vec![NodeClass::Pipeline]);
    scenario
}

fn generation(story: &Story) -> Generation {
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
