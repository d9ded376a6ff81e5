//! Status from a node that is not the controller, and above all when there is none.

use std::{collections::BTreeMap, rc::Rc, sync::Arc, time::Duration};

use futures::future::{join_all, join3};
use ledgerline_client::{Error, Options, Transaction};
use ledgerline_host::{Host, advice};
use ledgerline_protocol::{
    ClusterState, Descent, Process, Trust,
    limits::COPIES,
    messages::{
        control::GetStatus,
        coordinator::{CoordinatorReply, Question},
    },
    shard_map::{SHARDS, Shard},
    status::{NodeStatus, Role, Status},
};
use ledgerline_rpc::{Responder, RpcError};
use ledgerline_runtime::yield_now;

use super::{runs::first_team, state::Node};

const TIMEOUT: Duration = Duration::from_millis(700);
/// Long enough to get past two silent replicas, and short of what commands wait for a status.
const READ_TIMEOUT: Duration = Duration::from_millis(1500);
const READ_VERSION_POLL: Duration = Duration::from_millis(50);

impl Node {
    pub(super) fn on_get_status(self: &Rc<Self>, request: GetStatus, reply: Responder<GetStatus>) {
        let this = self.clone();
        if reply.trust() > Trust::Client {
            return self.tasks.spawn(async move { reply.send(&this.status(request).await) });
        }
        let forwarded = request.forwarded;
        let requests = &self.status_requests[usize::from(forwarded)];
        requests.waiting.borrow_mut().push(reply);
        if !requests.is_serving.replace(true) {
            self.tasks.spawn(async move { this.serve_statuses(forwarded).await });
        }
    }

    async fn serve_statuses(&self, forwarded: bool) {
        let requests = &self.status_requests[usize::from(forwarded)];
        while let waiting = requests.waiting.take()
            && !waiting.is_empty()
        {
            let status = self.status(GetStatus { forwarded }).await;
            for reply in waiting.into_iter().filter(|reply| !reply.is_backed_up()) {
                reply.send(&status);
                yield_now().await;
            }
        }
        requests.is_serving.set(false);
    }

    pub(super) async fn status(&self, GetStatus { forwarded }: GetStatus) -> Status {
        let stopped = self.host.rpc.cluster_identity().standing().and_then(|it| it.why_stopped());
        let stopped = stopped.or(self.overtaken_by.get().map(|it| advice::on_revived_run(&it)));
        if let Some(controller) = self.controller.get().filter(|_| stopped.is_none()) {
            controller.await_roll_call().await;
            return controller.status();
        }
        if let Some(controller) =
            self.host.controller.get().filter(|_| !forwarded && stopped.is_none())
        {
            let reply = self.host.rpc.call(&controller, &GetStatus { forwarded: true });
            if let Ok(Ok(status)) = self.host.runtime.timeout(TIMEOUT, reply).await {
                return status;
            }
        }
        let (info, report) = (self.host.info.clone(), self.report());
        let own = NodeStatus { info, down_for: None, problem: None, roles: Vec::new(), report };
        let disk_reserve_bytes = self.host.settings.disk_reserve_bytes;
        let mut status = Status { nodes: vec![own], disk_reserve_bytes, ..Status::default() };
        match (stopped, self.host.cluster_state()) {
            (Some(reason), _) => status.waiting_for = Some(format!("an operator, since {reason}")),
            (None, Some(cluster_state)) => self.diagnose(cluster_state, &mut status).await,
            (None, None) => {
                let advice = "a seed that knows the cluster. If it is new, run `ledgerline init`";
                status.waiting_for = Some(advice.into());
            }
        }
        status
    }

    async fn unanswering<'a>(&self, processes: &'a [Process]) -> Vec<&'a Process> {
        let Host { runtime, rpc, .. } = &*self.host;
        let ping = async |it: &'a Process| {
            (runtime.timeout(TIMEOUT, rpc.peer(&it.address).ping()).await != Ok(Ok(())))
                .then_some(it)
        };
        join_all(processes.iter().map(ping)).await.into_iter().flatten().collect()
    }

    /// Asks the coordinators why there is no controller.
    async fn diagnose(&self, cluster_state: Arc<ClusterState>, status: &mut Status) {
        let inspect = self.host.ask_coordinator(cluster_state.clone(), Question::Inspect);
        let members = &cluster_state.coordinators.members;
        let Host { runtime, rpc, .. } = &*self.host;
        let replies = members.iter().map(|Process { address, .. }| {
            join3(
                runtime.timeout(TIMEOUT, rpc.call(address, &inspect)),
                runtime.timeout(TIMEOUT, rpc.peer(address).ping()),
                runtime.timeout(TIMEOUT, runtime.is_listening(address)),
            )
        });
        let serving = async { self.is_committing().await && self.is_every_team_readable().await };
        let (replies, is_serving) = futures::join!(join_all(replies), serving);
        status.available = is_serving;
        let mut voteless = Vec::new();
        let (mut voters, mut refusal, misdials) = (0, None, rpc.misdials());
        let (mut in_other_runs, mut latest) = (Vec::new(), cluster_state.clone());
        let (mut silent, mut blank) = (Vec::<&Process>::new(), Vec::new());
        let (mut mute, mut absent, mut foreign) = (Vec::new(), Vec::new(), Vec::new());
        let mut substitutes = 0;
        for ((place, member), (reply, pong, is_listening)) in
            members.iter().enumerate().zip(replies)
        {
            match reply {
                Ok(Ok(CoordinatorReply::Answer(answer))) if answer.is_blank => blank.push(member),
                Ok(Ok(CoordinatorReply::Answer(answer))) if !answer.caught_up => {
                    voteless.push(member)
                }
                Ok(Ok(CoordinatorReply::Superseded(it)))
                    if it.revision <= cluster_state.revision
                        || self.host.descent(&it) != Descent::Direct =>
                {
                    in_other_runs.push(&member.address);
                    latest = std::cmp::max_by_key(it, latest, |it| it.revision);
                }
                Ok(Ok(CoordinatorReply::Answer(answer)))
                    if cluster_state.coordinators.is_substitute(place, answer.boot) =>
                {
                    substitutes += 1
                }
                Ok(Ok(_)) => voters += 1,
                Ok(Err(error @ RpcError::Refused(_))) => {
                    refusal = Some(format!(". {} {error}", member.address));
                    foreign.push(member);
                }
                // Some other node has its address.
                Ok(Err(_)) if pong == Ok(Ok(())) => silent.push(member),
                _ if misdials.iter().any(|it| it.dialled == member.address) => silent.push(member),
                _ if is_listening == Ok(true) => mute.push(member),
                _ => {
                    silent.push(member);
                    absent.push(member);
                }
            }
        }
        let (count, needed) = (members.len(), cluster_state.coordinators.votes_needed());
        let needs_word =
            !blank.is_empty() && voters + substitutes < cluster_state.coordinators.majority();
        let is_all_heard =
            [&silent, &mute, &foreign].iter().all(|it| it.is_empty()) && in_other_runs.is_empty();
        if voters + substitutes == count {
            voters = count;
        }
        // The others then refuse to answer this node.
        let is_given_up = self.host.lost.read(|lost| {
            lost.depletes(&cluster_state)
                && lost.coordinators.contains(&self.host.info.process.machine)
        });
        status.is_quorum_lost =
            silent.len() + blank.len() + foreign.len() >= COPIES && !is_given_up;
        let reason = if status.is_quorum_lost {
            advice::on_lost_quorum(&silent, &blank, &foreign)
        } else if is_given_up {
            // This may be the only seed that is left, so it names those that are not there at all.
            self.host
                .lost
                .read(|lost| absent.retain(|it| !lost.coordinators.contains(&it.machine)));
            match absent.is_empty() {
                true => Status::DECLARED_LOST.into(),
                false => {
                    format!("{}. {}", Status::DECLARED_LOST, advice::start_or_declare_lost(&absent))
                }
            }
        } else if voters < needed && !in_other_runs.is_empty() {
            // A machine that has not answered may yet vouch for the later run.
            let mut awaited = self.unanswering(first_team(&latest)).await;
            awaited.retain(|log| silent.iter().all(|it| it.address != log.address));
            awaited.extend(&silent);
            let is_stray = in_other_runs.len() >= cluster_state.coordinators.majority();
            let strays = if is_stray { vec![self.host.address()] } else { in_other_runs };
            match awaited.is_empty() {
                true => advice::on_other_run(strays),
                false => format!(
                    "machines that can tell which disks are the newest. {}. If that does not help, it \
                     waits for {}",
                    advice::start_or_declare_lost(&awaited),
                    advice::on_other_run(strays)
                ),
            }
        } else if voters < needed && !mute.is_empty() {
            advice::on_mute_coordinators(&mute, &silent)
        } else if voters < needed && !foreign.is_empty() {
            advice::on_foreign_coordinators(&foreign, &silent)
        } else if voters < needed && silent.is_empty() && !voteless.is_empty() {
            advice::on_voteless_coordinators(&voteless)
        } else if voters >= needed || silent.is_empty() {
            "the coordinators to elect a controller".into()
        } else {
            format!(
                "coordinators: {voters} of {count} can vote, and {needed} must. One that has \
                 restarted votes again only after hearing from {needed} that can, or from all. {}. If \
                 one is back at another address, run `ledgerline readdress` with that address",
                advice::start_or_declare_lost(&silent)
            )
        };
        let reason = match needs_word && !status.is_quorum_lost {
            true if is_all_heard => advice::on_blank_coordinators(&blank),
            true => {
                format!("{reason}. It also waits for {}", advice::on_blank_coordinators(&blank))
            }
            false => reason,
        };
        status.waiting_for = Some(reason + &refusal.unwrap_or_default());
        status.generation = cluster_state.ordinal();
        status.cluster_version = Some(cluster_state.cluster_version);
        status.configuration = cluster_state.configuration.clone();
        status.unheard = silent
            .iter()
            .chain(&mute)
            .chain(&foreign)
            .map(|member| member.address.clone())
            .collect();
        if cluster_state.coordinators.includes(self.host.address()) {
            status.nodes[0].roles.push(Role::Coordinator);
        }
    }

    /// Reads one key from each set of servers that own a shard together.
    async fn is_every_team_readable(&self) -> bool {
        let read = async |tx: Transaction| {
            let rows = tx.get_range(SHARDS).await?.rows;
            let shards = rows.iter().filter_map(|(_, value)| Shard::decode(value).ok());
            let keys = BTreeMap::from_iter(shards.map(|shard| {
                (Vec::from_iter(shard.owners.iter().map(|it| it.node)), shard.range.begin)
            }));
            let reads = join_all(keys.values().map(|key| tx.get(key))).await.into_iter();
            reads.filter(|read| *read != Err(Error::Locked)).try_for_each(|read| read.map(drop))
        };
        let database = self.database.with_options(Options::system());
        matches!(self.host.runtime.timeout(READ_TIMEOUT, database.run(read)).await, Ok(Ok(())))
    }

    /// Whether commits go on. Even an idle generation commits empty batches, so its read version
    /// rises.
    async fn is_committing(&self) -> bool {
        let rise = async {
            let first = self.database.begin().read_version().await?;
            while self.database.begin().read_version().await? <= first {
                self.host.runtime.sleep(READ_VERSION_POLL).await;
            }
            Ok::<_, Error>(())
        };
        matches!(self.host.runtime.timeout(TIMEOUT, rise).await, Ok(Ok(())))
    }
}
