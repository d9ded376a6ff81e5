//! Takes each request to the role that answers it. If the node has no such role, the request is
//! dropped, which its caller sees at once.

use std::{rc::Rc, sync::Arc, time::Duration};

use ledgerline_host::{health::probes, link_speed};
use ledgerline_protocol::{
    GenerationId, View,
    messages::{
        Request,
        backup::{ReadClock, RunTask},
        changes::{FollowChanges, HoldChanges},
        control::{
            AskAboutRun, Beat, Complain, Configure, ConfirmStart, DeclareLost, ExchangeStandings,
            FindController, FollowView, GetFounding, GetMetrics, GetStatus, Heartbeat, Identify,
            Identity, Learn, Padding, Probe, ReportDistribution, ReportTransactions, Seek, Survey,
            TimeSample,
        },
        coordinator::{AskCoordinator, Question},
        log::{ReadDropped, Seal},
        proxy::{Commit, GetReadVersion, ResolveCommits},
        resolver::{AwaitCut, AwaitTurn, CheckShare, Prove},
        sequencer::{
            AdvanceVersion, BorrowRoom, FollowCuts, FollowRouting, FollowWatermark, GetWatermark,
            Order,
        },
        tenants::{ConfirmTenants, ReportUsage},
    },
};
use ledgerline_proxy::{Inspected, Proxy};
use ledgerline_rpc::{Feed, Incoming, Responder};

use super::{pipeline::Pipeline, relay::Relayable, state::Node};

const BACKED_UP_RETRY: Duration = Duration::from_millis(100);

impl Node {
    pub(super) fn route(self: &Rc<Self>, incoming: Incoming) -> Option<()> {
        match incoming.tag() {
            FollowView::TAG
            | GetStatus::TAG
            | GetMetrics::TAG
            | GetFounding::TAG
            | AskAboutRun::TAG
            | Survey::TAG
            | Identify::TAG => self.answer(incoming),
            _ if self.overtaken_by.read(Option::is_some) => self.route_when_overtaken(incoming),
            // Drop the request at once: if it waited, it could be of another founding than the node
            // then joins.
            30.. if self.host.rpc.founding().is_none() => None,
            // A stopped node answers this too.
            tag if tag == ReadDropped::TAG => {
                self.log.handle(incoming);
                Some(())
            }
            // Only a caller that names no founding gets this far.
            DeclareLost::TAG | 20.. if self.host.rpc.cluster_identity().is_stopped() => None,
            70..100 => {
                self.storage.handle(incoming);
                Some(())
            }
            53..70 | 150..160 => {
                self.log.handle(incoming);
                Some(())
            }
            CheckShare::TAG => incoming.call().map(|(ask, reply): (CheckShare, _)| {
                self.pipeline.with_role(ask.generation, |p| &p.resolver, |r| r.on_check(ask, reply))
            }),
            AwaitCut::TAG => incoming.call().map(|(AwaitCut { generation, count }, reply)| {
                self.pipeline.with_role(
                    generation,
                    |p| &p.resolver,
                    move |r| r.on_await_cut(count, reply),
                )
            }),
            Prove::TAG => incoming.call().map(|(ask, reply): (Prove, _)| {
                self.pipeline.with_role(ask.generation, |p| &p.resolver, |r| r.on_prove(ask, reply))
            }),
            AwaitTurn::TAG => incoming.stream().map(|(ask, feed): (AwaitTurn, _)| {
                self.pipeline.with_pipeline(ask.ordinal, |pipeline| {
                    pipeline.resolver.as_ref().map_or((), |r| r.on_await_turn(ask, feed))
                })
            }),
            28 | 29 | 44..49 => self.sites.handle(incoming),
            38..50 => self.route_to_sequencer(incoming),
            30..37 => self.route_to_proxy(incoming),
            FollowChanges::TAG | HoldChanges::TAG => {
                self.change_feeds.handle(incoming);
                Some(())
            }
            ConfirmTenants::TAG | ReportUsage::TAG => self.tenants.handle(incoming),
            ReadClock::TAG => {
                incoming.call().map(|(ReadClock, reply)| reply.send(&self.host.runtime.unix_time()))
            }
            RunTask::TAG => incoming.stream().map(|(request, feed)| {
                self.tasks.spawn(self.backup.clone().on_run_task(request, feed))
            }),
            AskCoordinator::TAG => {
                incoming.call().map(|(ask, reply)| self.coordinator.on_ask(ask, reply))
            }
            ConfirmStart::TAG => incoming
                .call()
                .map(|(ConfirmStart, reply)| reply.send(&self.coordinator.confirm_start())),
            Heartbeat::TAG | Complain::TAG | Configure::TAG | ReportDistribution::TAG => {
                self.route_to_controller(incoming)
            }
            _ => self.answer(incoming),
        }
    }

    /// After a power cut, the later cluster needs this node's word that it has none of its votes and batches.
    fn route_when_overtaken(&self, incoming: Incoming) -> Option<()> {
        match incoming.tag() {
            Seal::TAG => self.log.handle(incoming),
            AskCoordinator::TAG => {
                let (ask, reply): (AskCoordinator, _) = incoming.call()?;
                if ask.question == Question::Inspect {
                    self.coordinator.on_ask(ask, reply);
                }
            }
            _ => return None,
        }
        Some(())
    }

    fn route_to_sequencer(&self, incoming: Incoming) -> Option<()> {
        let role: fn(&Pipeline) -> &_ = |pipeline| &pipeline.sequencer;
        match incoming.tag() {
            Order::TAG => incoming.call().map(|(order, reply): (Order, _)| {
                self.pipeline.with_role(order.generation, role, |s| s.on_order(order, reply))
            }),
            BorrowRoom::TAG => {
                incoming.stream().map(|(BorrowRoom { generation, proxy, bytes }, feed)| {
                    self.pipeline
                        .with_role(generation, role, move |s| s.on_borrow_room(proxy, bytes, feed))
                })
            }
            GetWatermark::TAG => incoming.call().map(|(GetWatermark { generation }, reply)| {
                self.pipeline.with_role(generation, role, |s| s.on_get_watermark(reply))
            }),
            AdvanceVersion::TAG => {
                incoming.call().map(|(AdvanceVersion { generation, to }, reply)| {
                    self.pipeline
                        .with_role(generation, role, move |s| s.on_advance_version(to, reply))
                })
            }
            FollowRouting::TAG => incoming.stream().map(|(FollowRouting { generation }, feed)| {
                self.pipeline.with_role(generation, role, |s| s.on_follow_routing(feed))
            }),
            FollowCuts::TAG => incoming.stream().map(|(ask, feed): (FollowCuts, _)| {
                self.pipeline.with_role(ask.generation, role, |s| s.on_follow_cuts(ask, feed))
            }),
            FollowWatermark::TAG => {
                incoming.stream().map(|(FollowWatermark { generation }, feed)| {
                    self.pipeline.with_role(generation, role, |s| s.on_follow(feed))
                })
            }
            _ => None,
        }
    }

    fn route_to_proxy(self: &Rc<Self>, incoming: Incoming) -> Option<()> {
        match incoming.tag() {
            GetReadVersion::TAG => incoming.call().map(|(ask, reply): (GetReadVersion, _)| {
                self.ask_proxy((ask.ordinal, ask.run), ask, reply, |p, ask, r| {
                    p.on_get_read_version(ask, r)
                })
            }),
            Commit::TAG => incoming.prepared().map(|(Inspected { commit, summary }, reply)| {
                self.ask_proxy(
                    (commit.ordinal, commit.run),
                    commit,
                    reply,
                    |proxy, commit, reply| proxy.on_commit(Inspected { commit, summary }, reply),
                )
            }),
            ResolveCommits::TAG => incoming.call().map(|(ask, reply): (ResolveCommits, _)| {
                self.ask_proxy((ask.ordinal, ask.run), ask, reply, Proxy::on_resolve)
            }),
            _ => None,
        }
    }

    fn ask_proxy<R: Relayable>(
        self: &Rc<Self>,
        (ordinal, run): (u64, Option<GenerationId>),
        request: R,
        reply: Responder<R>,
        handle: impl FnOnce(&Rc<Proxy>, R, Responder<R>) + 'static,
    ) {
        let this = self.clone();
        self.pipeline.with_pipeline(ordinal, move |pipeline| match &pipeline.proxy {
            Some(_) if pipeline.run != run => reply.send(&R::UNAVAILABLE),
            Some(proxy) => handle(proxy, request, reply),
            None => request.relay(&this, ordinal, reply),
        })
    }

    fn route_to_controller(&self, incoming: Incoming) -> Option<()> {
        // Decode it first, so that a caller who lacks the right is told so by any node, not by the
        // controller alone.
        if incoming.tag() == Configure::TAG {
            let (ask, reply) = incoming.call()?;
            return self.controller.get().map(|controller| controller.on_configure(ask, reply));
        }
        let controller = self.controller.get()?;
        match incoming.tag() {
            Heartbeat::TAG => {
                incoming.call().map(|(beat, reply)| controller.on_heartbeat(beat, reply))
            }
            Complain::TAG => incoming.call().map(|(complaint, reply)| {
                controller.on_complaint(complaint);
                reply.send(&());
            }),
            ReportDistribution::TAG => incoming
                .call()
                .map(|(report, reply)| reply.send(&controller.on_distribution(report))),
            _ => None,
        }
    }

    /// The requests that any node answers itself.
    fn answer(self: &Rc<Self>, incoming: Incoming) -> Option<()> {
        let (this, host) = (self.clone(), &self.host);
        match incoming.tag() {
            FollowView::TAG => {
                incoming.stream().map(|(FollowView, feed)| self.tasks.spawn(this.feed_views(feed)))
            }
            GetStatus::TAG => incoming.call().map(|(ask, reply)| self.on_get_status(ask, reply)),
            GetMetrics::TAG => {
                incoming.call().map(|(GetMetrics, reply)| reply.send(&self.metrics()))
            }
            FindController::TAG => incoming.call().map(|(ask, reply)| {
                self.tasks.spawn(async move { reply.send(&this.on_find_controller(ask).await) })
            }),
            AskAboutRun::TAG => incoming.call().map(|(ask, reply)| {
                self.tasks.spawn(async move { reply.send(&this.on_ask_about_run(ask).await) })
            }),
            Probe::TAG => incoming.call().map(|(ask, reply)| {
                self.tasks.spawn(async move { reply.send(&probes::answer(&this.host, ask).await) })
            }),
            TimeSample::TAG => incoming.call().map(|(ask, reply)| {
                self.tasks.spawn(async move {
                    reply.send(&link_speed::on_time_sample(&this.host, ask).await)
                })
            }),
            ReportTransactions::TAG => {
                incoming.call().map(|(ReportTransactions(report), reply)| {
                    reply.meter().inspect(|it| it.reports.lock().add(host.runtime.now(), &report));
                    reply.send(&());
                })
            }
            Beat::TAG => incoming.notice().map(|beat| host.vital_signs.hear(beat, &host.runtime)),
            Padding::TAG => incoming.call().map(|(Padding(_), reply)| reply.send(&())),
            Seek::TAG => incoming.call().map(|(ask, reply)| {
                self.tasks.spawn(async move { reply.send(&this.on_seek(ask).await) })
            }),
            Identify::TAG => incoming.call().map(|(Identify, reply)| {
                let (info, founding) = (host.info.clone(), host.rpc.founding());
                reply.send(&Identity { info, founding, cluster_state: host.cluster_state() })
            }),
            Survey::TAG => incoming.call().map(|(Survey, reply)| {
                self.tasks.spawn(async move { reply.send(&this.disk_contents().await) })
            }),
            GetFounding::TAG => incoming
                .call()
                .map(|(GetFounding, reply)| reply.send(&host.rpc.cluster_identity().standing())),
            ExchangeStandings::TAG => incoming
                .call()
                .map(|(ExchangeStandings(theirs), reply)| reply.send(&self.on_exchange(&theirs))),
            Learn::TAG => incoming.call().map(|(Learn(cluster_state), reply)| {
                self.tasks.spawn(async move {
                    this.on_learn(cluster_state).await.inspect(|has_joined| reply.send(has_joined));
                })
            }),
            DeclareLost::TAG => incoming.call().map(|(DeclareLost(machine), reply)| {
                host.declare_lost(&machine);
                self.controller.get().inspect(|controller| controller.on_declared_lost(machine));
                reply.send(&());
            }),
            _ => None,
        }
    }

    async fn feed_views(self: Rc<Self>, feed: Feed<FollowView>) {
        if let Some(later) = self.overtaken_by.get() {
            if !feed.is_backed_up() && feed.send(&View::without_hints(later)).await.is_ok() {
                _ = feed.while_open(std::future::pending::<()>()).await;
            }
            return;
        }
        let mut sent = None;
        loop {
            let newer =
                |view: &Option<Arc<View>>| view.clone().filter(|v| Some(v.recency()) > sent);
            let Ok(view) = feed.while_open(self.host.view.wait_for(newer)).await else { return };
            // One connection may have thousands of these streams, and read none.
            if feed.is_backed_up() {
                let Ok(()) = feed.while_open(self.host.runtime.sleep(BACKED_UP_RETRY)).await else {
                    return;
                };
                continue;
            }
            sent = Some(view.recency());
            if feed.send(&view).await.is_err() {
                return;
            }
        }
    }
}
