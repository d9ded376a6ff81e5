//! The controller's second task, which goes on during a recovery. It assesses the nodes, works out the
//! backlog for the proxies, updates the view's hints, and notices when the controller should resign.

use std::collections::BTreeSet;

use ledgerline_host::pacing::backlog;
use ledgerline_protocol::{Address, Process, View};

use super::{
    roster::{Health, Member, Roster},
    state::Controller,
};

impl Controller {
    /// Ends with the reason to resign.
    pub(super) async fn monitor(&self) -> String {
        let (mut seen, mut outdone_since) = (0, None);
        loop {
            self.await_news(&mut seen).await;
            let (view, now) = (self.view.get(), self.host.runtime.now());
            let cluster_state = &view.cluster_state;
            self.assess(cluster_state);
            self.give_up_nodes();
            self.mark_copies();
            let why =
                self.roster.read(|it| self.reason_to_resign(it, cluster_state, &mut outdone_since));
            if let Some(why) = why {
                return why.into();
            }
            let hinted = self.roster.read(|roster| {
                let (distribution, settings) = (self.distribution.borrow(), &self.host.settings);
                let nodes = roster.up().map(|Member { info, report, heard, .. }| {
                    (&info.process.address, backlog::Node { info, report, age: now - *heard })
                });
                self.throttle.replace(backlog::assess(
                    &nodes.collect(),
                    cluster_state,
                    distribution.as_ref(),
                    roster.highest_watermark().version,
                    settings,
                ));
                View {
                    distributor: self.distributor(roster, &view),
                    map_holders: self.map_holders(roster, &view),
                    is_beyond_memory: is_beyond_memory(roster, &view),
                    lost_owners: roster.lost_owners().into_iter().cloned().collect(),
                    ..View::clone(&view)
                }
            });
            if hinted.distributor != view.distributor {
                self.distribution.replace(None);
            }
            if hinted != *view {
                self.publish(hinted);
            }
        }
    }

    fn map_holders(&self, roster: &Roster, view: &View) -> Vec<Address> {
        let is_unheard = |address: &&Address| roster.get(address).is_none();
        let inherited =
            view.map_holders.iter().filter(|_| self.is_newly_elected()).filter(is_unheard);
        let heard = roster.up().filter(|it| it.holds_map()).map(|it| &it.process().address);
        BTreeSet::from_iter(heard.chain(inherited)).into_iter().cloned().collect()
    }

    /// The present distributor if it is fit, or else the best node, preferably one without a role.
    fn distributor(&self, roster: &Roster, view: &View) -> Option<Process> {
        let is_staying = |member: &&Member| !member.is_draining(&view.cluster_state.configuration);
        let candidates = || roster.up().filter(is_staying);
        let flaws = |member: &Member| !member.is_connected();
        let is_fit = |member: &Member| !flaws(member) || candidates().all(flaws);
        let will_do = |process: &&Process| match roster.health(process) {
            Health::Up => roster.get(&process.address).filter(is_staying).is_some_and(is_fit),
            Health::Unheard => self.is_newly_elected(),
            Health::Gone => false,
        };
        let successor = || {
            view.cluster_state.generation.as_ref()?;
            let busy: BTreeSet<_> = view.cluster_state.processes().collect();
            let rank =
                |it: &&Member| (flaws(it), it.problem.is_some(), busy.contains(it.process()));
            candidates().min_by_key(rank).map(Member::process)
        };
        view.distributor.as_ref().filter(will_do).or_else(successor).cloned()
    }
}

/// Whether the data far exceeds storage's caches. Every client is told of a change, so the answer
/// changes only when over two thirds of the servers disagree with it.
fn is_beyond_memory(roster: &Roster, view: &View) -> bool {
    let reports = roster.up().filter_map(|member| member.report.storage.as_ref());
    let holders = reports.filter(|storage| storage.holds_shards);
    let (all, against) = holders.fold((0, 0), |(all, against), storage| {
        (all + 1, against + usize::from(storage.is_beyond_memory != view.is_beyond_memory))
    });
    view.is_beyond_memory != (3 * against > 2 * all)
}
