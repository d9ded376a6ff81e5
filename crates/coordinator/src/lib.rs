//! The coordinator: keeps one copy of the register in which the cluster state is chosen.
//! The rules are in [`acceptor`] and [`tenure`]; this gives them a disk and a network.

pub mod acceptor;
mod formats;
pub mod tenure;

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    io,
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use acceptor::{Acceptor, Register};
use futures::{
    StreamExt,
    future::join_all,
    lock::Mutex,
    stream::{self, FuturesUnordered},
};
use ledgerline_host::{Host, health::DiskHealth, twin_file::TwinFile};
use ledgerline_protocol::{
    Ballot, BootId, ClusterState, Descent, Machine, NodeId, Process,
    limits::COPIES,
    messages::coordinator::{Answer, AskCoordinator, CoordinatorReply, Question, Tenure},
};
use ledgerline_rpc::Responder;
use ledgerline_runtime::{Disk, Instant, Tasks, probe};

use self::tenure::Round;

/// How long a candidate's question waits for this node to notice that the controller is gone.
const CONTROLLER_LOSS_WAIT: Duration = Duration::from_millis(150);
/// The machines that stood for controller last are kept waiting this long, so that each gets a
/// turn. Otherwise one that fails as controller could be elected again and again.
const ROTATION_WAIT: Duration = Duration::from_secs(1);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(2);
/// A member has this long to answer at its own address, since a disk elsewhere may be an old copy.
const MOVED_WAIT: Duration = Duration::from_secs(1);
/// How long a question from a later run waits for this node to believe in that run.
const PROOF_WAIT: Duration = Duration::from_millis(300);
/// Blank members may have been retired and erased. In this time a node that has started asks its seeds and old role
/// holders, and a controller of later coordinators tells the seeds: see `node::membership`. So a mistaken
/// [confirmation](Coordinator::confirm_start) does no harm while those run.
const SUCCESSORS_WAIT: Duration = Duration::from_millis(2500);
const SAVE_RETRY: Duration = Duration::from_secs(2);
const TELL_TENURES_EVERY: Duration = Duration::from_secs(1);
const CATCH_UP_RETRY: Duration = Duration::from_millis(50);

/// Runs on every node, and does nothing until a cluster state names the node.
pub struct Coordinator {
    host: Rc<Host>,
    tasks: Tasks,
    started: Instant,
    acceptor: RefCell<Option<Acceptor>>,
    /// The file, and the register that it holds.
    saved: Mutex<(TwinFile<Register>, Option<Register>)>,
    /// Whether the saved register is blank, so that a restart would undo the catching up.
    is_saved_blank: Cell<bool>,
    /// If so, a node without a register counts as an empty disk, though it has its old id.
    may_have_lost_register: bool,
    pub disk_health: DiskHealth,
    /// The machines that last stood for controller, the latest first. There are as many as may be
    /// faulty at once.
    last_candidates: RefCell<[Option<Machine>; COPIES - 1]>,
    /// Where members' disks have last said that they are, if not at a member's address.
    moved: RefCell<BTreeMap<NodeId, Process>>,
    /// The epoch that an operator has said to be the last, until this member has caught up.
    confirmed_epoch: Cell<Option<u64>>,
}

/// Whom a coordinator that is catching up has asked.
enum Asked {
    Member(usize),
    Moved(NodeId, Process),
}

impl Coordinator {
    pub async fn start(
        host: Rc<Host>,
        tasks: Tasks,
        disk: &dyn Disk,
        has_lost_identity: bool,
    ) -> io::Result<Rc<Self>> {
        let (file, register) = TwinFile::<Register>::open(disk, "register").await?;
        // A node that moves to a new founding saves its identity first: see `Self::save_appointment`.
        let was_member = host
            .cluster_state()
            .is_some_and(|it| it.founding.has_begun() && it.coordinators.includes(host.address()));
        let acceptor = register.clone().map(|mut register| {
            host.info.release.raise(&mut register.appointment);
            host.info.release.raise(&mut register.accepted.cluster_state);
            host.adopt(register.appointment.clone());
            Acceptor::restarted(register, host.info.process.boot)
        });
        Ok(Rc::new(Self {
            disk_health: DiskHealth::new(host.runtime.clone(), "coordinator"),
            started: host.runtime.now(),
            host,
            tasks,
            last_candidates: RefCell::default(),
            moved: RefCell::default(),
            confirmed_epoch: Cell::new(None),
            acceptor: RefCell::new(acceptor),
            is_saved_blank: Cell::new(register.as_ref().is_none_or(|it| it.is_blank)),
            may_have_lost_register: has_lost_identity || was_member,
            saved: Mutex::new((file, register)),
        }))
    }

    /// A claim unseats whoever runs under this node's address, so the node must first have looked for such a one.
    pub async fn claim_seat(self: Rc<Self>) {
        futures::join!(self.clone().stay_caught_up(), self.tell_tenures());
    }

    /// The epoch in which this node may vote, and its promise there.
    pub fn voting(&self) -> Option<(u64, Ballot)> {
        let acceptor = self.acceptor.borrow();
        let is_sound = self.disk_health.error().is_none() && !self.is_saved_blank.get();
        let acceptor = acceptor.as_ref().filter(|a| a.caught_up && is_sound)?;
        Some((acceptor.coordinators().epoch, acceptor.register.promised))
    }

    /// The register and its epoch, even if the cluster state places no coordinator at this address.
    pub fn inspect(&self) -> Option<(u64, Answer)> {
        let mut acceptor = self.acceptor.borrow_mut();
        let acceptor = acceptor.as_mut()?;
        let is_own = self.host.rpc.founding() == Some(acceptor.register.appointment.founding.id);
        is_own.then(|| (acceptor.coordinators().epoch, acceptor.answer(&Question::Inspect)))
    }

    /// Takes an operator's word that no later coordinators exist. Says whether this member has yet to catch up.
    ///
    /// A member that was retired may be erased, and its answer is then that of one whose disk has failed. Beside one old
    /// disk, two such answers show no trace of the later coordinators, and no node can know better.
    pub fn confirm_start(&self) -> bool {
        let acceptor = self.acceptor.borrow();
        let epoch = acceptor.as_ref().filter(|it| !it.caught_up).map(|it| it.coordinators().epoch);
        self.confirmed_epoch.set(epoch);
        epoch.is_some()
    }

    /// Keeps at most one address for each member.
    pub fn note_moved(&self, disk: NodeId, process: Process) {
        let Some(known) = self.host.cluster_state() else { return };
        let mut moved = self.moved.borrow_mut();
        moved.insert(disk, process);
        moved.retain(|disk, process| known.coordinators.has_moved(*disk, &process.address));
    }

    pub fn on_ask(
        self: &Rc<Self>,
        ask_coordinator: AskCoordinator,
        responder: Responder<AskCoordinator>,
    ) {
        let this = self.clone();
        self.tasks.spawn(async move {
            if let Some(reply) = this.ask_coordinator(ask_coordinator).await {
                responder.send(&reply);
            }
        });
    }

    /// `None` if this node is no member, cannot save its answer, or must not help the asker.
    async fn ask_coordinator(
        &self,
        AskCoordinator { known, question, asker, tenures }: AskCoordinator,
    ) -> Option<CoordinatorReply> {
        self.host.learn(known.clone());
        if self.host.descent(&known) == Descent::Unproven {
            let settled =
                |own: &Arc<ClusterState>| (own.descent(&known) != Descent::Unproven).then_some(());
            _ = self
                .host
                .runtime
                .timeout(PROOF_WAIT, self.host.wait_for_cluster_state(settled))
                .await;
        }
        if question == Question::PreVote
            && self.last_candidates.borrow().contains(&Some(asker.clone()))
        {
            self.host.runtime.sleep(ROTATION_WAIT).await;
        }
        if let Question::Prepare(_) | Question::PreVote = question {
            let leaderless = self.host.controller.wait_until(Option::is_none);
            if self.host.runtime.timeout(CONTROLLER_LOSS_WAIT, leaderless).await.is_err() {
                return Some(CoordinatorReply::HasController);
            }
        }
        if let Question::Prepare(_) = question {
            self.note_candidate(&asker);
        }
        let cluster_state =
            self.host.cluster_state().filter(|own| own.founding.id == known.founding.id)?;
        if cluster_state.revision > known.revision || self.host.descent(&known) != Descent::Direct {
            return Some(CoordinatorReply::Superseded(cluster_state));
        }
        // Do not let the survivors decide alone if the lost members, were they to come back and
        // catch up, would be a second majority.
        if self
            .host
            .lost
            .read(|lost| lost.coordinators.contains(&asker) && lost.depletes(&cluster_state))
        {
            return None;
        }
        let answer = |acceptor: &mut Acceptor| {
            acceptor.hear_of(&tenures, self.place_in(&cluster_state));
            acceptor.answer(&question)
        };
        let has_moved =
            cluster_state.coordinators.has_moved(self.host.info.id, self.host.address());
        let answer = match has_moved && question == Question::Inspect {
            true => self.with_register(&cluster_state, answer)?,
            false => self.with_acceptor(&cluster_state, answer)?,
        };
        match self.save().await {
            true => Some(CoordinatorReply::Answer(answer)),
            false if question == Question::Inspect => {
                self.inspect_saved(cluster_state).await.map(CoordinatorReply::Answer)
            }
            false => None,
        }
    }

    /// What this member would answer after a restart. When all have restarted, the others need its answer to
    /// catch up, although it cannot vote.
    async fn inspect_saved(&self, cluster_state: Arc<ClusterState>) -> Option<Answer> {
        let (info, epoch) = (&self.host.info, cluster_state.coordinators.epoch);
        let saved = self.saved.lock().await.1.clone();
        let is_forgetful = saved.is_none() && self.may_have_lost_register;
        let is_current = |Register { appointment, .. }: &Register| {
            appointment.founding.id == cluster_state.founding.id
                && appointment.coordinators.epoch >= epoch
        };
        let mut register = saved.filter(is_current).unwrap_or_else(|| {
            Acceptor::appointed(cluster_state, info.process.boot, info.id).register
        });
        register.is_blank |= is_forgetful;
        let mut acceptor = Acceptor::restarted(register, info.process.boot);
        (acceptor.coordinators().epoch == epoch).then(|| acceptor.answer(&Question::Inspect))
    }

    fn place_in(&self, cluster_state: &ClusterState) -> Option<usize> {
        cluster_state.coordinators.addresses().position(|it| it == self.host.address())
    }

    /// The question that tells another member the tenures that this one knows.
    fn inspection(&self, cluster_state: &Arc<ClusterState>) -> Option<AskCoordinator> {
        let tenures = self.with_acceptor(cluster_state, |it| it.register.tenures.clone())?;
        let inspect = self.host.ask_coordinator(cluster_state.clone(), Question::Inspect);
        Some(AskCoordinator { tenures, ..inspect })
    }

    /// Tells each member the highest claim to its seat, once. If that is a dead boot's, the member has no vote until
    /// it claims again, which it can do only while most of the others are up.
    async fn tell_tenures(self: Rc<Self>) {
        let (host, mut told) = (&self.host, Vec::<Tenure>::new());
        loop {
            host.runtime.sleep(TELL_TENURES_EVERY).await;
            let cluster_state = host.cluster_state().filter(|_| self.voting().is_some());
            let Some(inspect) = cluster_state.and_then(|it| self.inspection(&it)) else { continue };
            told.resize(inspect.tenures.len(), Tenure::default());
            let seats = inspect.known.coordinators.addresses().zip(&inspect.tenures).zip(&mut told);
            let tell = seats.map(async |((member, &tenure), told)| {
                if tenure.number > 0
                    && tenure != *told
                    && let reply = host.rpc.call(member, &inspect)
                    && let Ok(Ok(CoordinatorReply::Answer(_))) =
                        host.runtime.timeout(CATCH_UP_TIMEOUT, reply).await
                {
                    *told = tenure;
                }
            });
            join_all(tell).await;
        }
    }

    fn note_candidate(&self, machine: &Machine) {
        let mut last = self.last_candidates.borrow_mut();
        if last[0].as_ref() != Some(machine) {
            last.rotate_right(1);
            last[0] = Some(machine.clone());
        }
    }

    /// Uses the acceptor for the epoch of the chosen `cluster_state`, if this node is a member of it.
    fn with_acceptor<T>(
        &self,
        cluster_state: &Arc<ClusterState>,
        action: impl FnOnce(&mut Acceptor) -> T,
    ) -> Option<T> {
        let is_member = cluster_state.coordinators.includes(self.host.address());
        is_member.then(|| self.with_register(cluster_state, action))?
    }

    /// Likewise, also for a member that has moved. That never catches up, and so never votes.
    fn with_register<T>(
        &self,
        cluster_state: &Arc<ClusterState>,
        action: impl FnOnce(&mut Acceptor) -> T,
    ) -> Option<T> {
        let epoch = cluster_state.coordinators.epoch;
        let mut acceptor = self.acceptor.borrow_mut();
        let is_outdated = |old: &Acceptor| {
            old.register.appointment.founding.id != cluster_state.founding.id
                || old.coordinators().epoch < epoch
        };
        if acceptor.as_ref().is_none_or(is_outdated) {
            let info = &self.host.info;
            let mut new = Acceptor::appointed(cluster_state.clone(), info.process.boot, info.id);
            new.register.is_blank |=
                self.may_have_lost_register && acceptor.is_none() && !new.caught_up;
            *acceptor = Some(new);
        }
        acceptor.as_mut().filter(|acceptor| acceptor.coordinators().epoch == epoch).map(action)
    }

    /// Must have succeeded before the node's identity is saved with `cluster_state`. A member that then
    /// finds no register has lost it.
    pub async fn save_appointment(&self, cluster_state: &Arc<ClusterState>) -> bool {
        !self.is_saved_blank.get()
            || self.with_acceptor(cluster_state, |_| ()).is_none()
            || self.save().await
    }

    /// Makes the register durable as it is now, and says whether that worked.
    async fn save(&self) -> bool {
        let (file, saved) = &mut *self.saved.lock().await;
        let register = self.acceptor.borrow().as_ref().map(|acceptor| acceptor.register.clone());
        let Some(register) = register.filter(|register| saved.as_ref() != Some(register)) else {
            return true;
        };
        if self.disk_health.watch(file.save(&register)).await.is_err() {
            return false;
        }
        self.is_saved_blank.set(register.is_blank);
        *saved = Some(register);
        true
    }

    async fn stay_caught_up(self: Rc<Self>) {
        let mut heard = Vec::new();
        loop {
            let cluster_state =
                self.host.wait_for_cluster_state(|cluster_state| Some(cluster_state.clone())).await;
            let behind =
                self.with_acceptor(&cluster_state, |acceptor| !acceptor.caught_up) == Some(true);
            if behind {
                let round = self.catch_up(&cluster_state, &heard);
                let outcome = self.host.runtime.timeout(CATCH_UP_TIMEOUT, round).await;
                if let Ok(Some(boots)) = outcome {
                    heard = boots;
                    continue;
                }
            }
            // Also retries a save that failed while answering.
            self.save().await;
            let newer = self
                .host
                .wait_for_cluster_state(|r| (r.revision > cluster_state.revision).then_some(()));
            let rest = if behind { CATCH_UP_RETRY } else { SAVE_RETRY };
            _ = self.host.runtime.timeout(rest, newer).await;
        }
    }

    /// Whether it is too early to catch up from these `answers`, since the epoch may be over without a trace in them.
    /// As many as `strays` of the blank ones stand for folders of another run, which no retirement explains.
    fn awaits_successors(
        &self,
        acceptor: &Acceptor,
        answers: &[(usize, Answer)],
        strays: usize,
    ) -> bool {
        let voters = answers.iter().filter(|(_, answer)| answer.caught_up).count();
        let blank = answers.iter().filter(|(_, answer)| answer.is_blank).count()
            + usize::from(acceptor.register.is_blank);
        let is_early = self.host.runtime.now() - self.started < SUCCESSORS_WAIT;
        let is_confirmed = self.confirmed_epoch.get() == Some(acceptor.coordinators().epoch);
        voters < acceptor.coordinators().majority()
            && (blank > 0 && is_early || blank > strays && !is_confirmed)
    }

    /// Asks the other members once. See [`Acceptor::take_seat`] for the boots.
    async fn catch_up(
        &self,
        cluster_state: &Arc<ClusterState>,
        heard: &[BootId],
    ) -> Option<Vec<BootId>> {
        let (inspect, place) = (self.inspection(cluster_state)?, self.place_in(cluster_state)?);
        let lost = self.host.lost.get().coordinators;
        let mut round = Round { place, heard: heard.to_vec(), lost, ..Round::default() };
        let (members, rpc, inspect) =
            (&cluster_state.coordinators.members, &self.host.rpc, &inspect);
        let others = (0..members.len()).filter(|&other| other != place);
        let in_place = FuturesUnordered::from_iter(others.map(|place| {
            let reply = rpc.call(&members[place].address, inspect);
            async move { (Asked::Member(place), reply.await) }
        }));
        let elsewhere = self.moved.borrow().clone().into_iter().map(async |(disk, process)| {
            self.host.runtime.sleep(MOVED_WAIT).await;
            let reply = rpc.call(&process.address, inspect).await;
            (Asked::Moved(disk, process), reply)
        });
        let mut replies = stream::select(in_place, FuturesUnordered::from_iter(elsewhere));
        let mut strays = 0;
        loop {
            let mut unconfirmed = None;
            let caught_up = self.with_acceptor(cluster_state, |acceptor| {
                if !self.awaits_successors(acceptor, &round.answers, strays) {
                    let now = self.host.runtime.unix_time().as_millis() as u64;
                    unconfirmed = acceptor.take_seat(&round, now);
                }
                acceptor.caught_up
            });
            if caught_up == Some(true) {
                self.confirmed_epoch.set(None);
                probe("coordinator: caught up after a restart");
                tracing::info!("coordinator has caught up, and votes again");
                return None;
            } else if unconfirmed.is_some() {
                return unconfirmed;
            }
            match replies.next().await {
                // A folder of another run has none of this one's votes.
                Some((Asked::Member(place), Ok(CoordinatorReply::Superseded(other))))
                    if self.host.descent(&other) == Descent::Diverged =>
                {
                    strays += 1;
                    round.answers.push((place, Answer::blank(cluster_state.clone())));
                }
                Some((Asked::Member(place), Ok(CoordinatorReply::Answer(answer)))) => {
                    round.answers.push((place, answer));
                }
                // Another boot at that address may have another disk.
                Some((Asked::Moved(disk, process), Ok(CoordinatorReply::Answer(answer)))) => {
                    round.moved.extend((answer.boot == process.boot).then_some((disk, answer)));
                }
                Some((_, Ok(CoordinatorReply::Superseded(newer)))) => {
                    self.host.learn(newer);
                    if self.host.has_passed(cluster_state) {
                        return None;
                    }
                }
                Some((_, Ok(CoordinatorReply::HasController) | Err(_))) => {}
                None => return None,
            }
        }
    }
}
