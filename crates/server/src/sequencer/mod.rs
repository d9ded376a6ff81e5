//! The sequencer: gives each batch its number and version, and owns the watermark.
//!
//! The watermark is the last batch such that it and all before it are durable on all their logs.
//! Nothing above it is acknowledged, read or delivered to storage, so no recovery ever has to take
//! anything back.
//!
//! Each step of the watermark costs every storage server a message from every team whose batches it
//! passes. With many teams that is a great many small messages, so there it takes fewer, longer
//! steps: see [`pace`].

mod pace;

use std::{cell::RefCell, collections::VecDeque, rc::Rc};

use ledgerline_protocol::{
    Address, Generation, Mark,
    messages::{
        log::Stripe,
        sequencer::{FollowWatermark, GetWatermark, NextBatch, ReportDurable},
    },
};
use ledgerline_rpc::{Feed, Responder};
use ledgerline_runtime::{Instant, Signal, Tasks, probe};

use self::pace::{BatchPace, WatermarkPace};
use crate::{health::Complainer, host::Host};

/// Proxies have better evidence of who is at fault, so they get to complain first.
const STALL_PATIENCES: f32 = 4.0;

pub struct Sequencer {
    host: Rc<Host>,
    tasks: Tasks,
    watermark: Signal<Mark>,
    state: RefCell<State>,
}

struct State {
    /// The last mark given out, and when.
    last: (Mark, Instant),
    batch_pace: BatchPace,
    watermark_pace: WatermarkPace,
    /// The watermark will take its next step when a timer ends.
    is_resting: bool,
    /// The batches above the watermark, in order.
    in_flight: VecDeque<InFlight>,
}

struct InFlight {
    mark: Mark,
    proxy: Address,
    began: Instant,
    /// Set once the batch is durable.
    waiting: Option<Responder<ReportDurable>>,
}

impl Sequencer {
    pub fn start(host: Rc<Host>, tasks: Tasks, generation: &Generation) -> Rc<Self> {
        let (opening, now) = (generation.logs.opening, host.runtime.now());
        let state = State {
            last: (opening, now),
            batch_pace: BatchPace::default(),
            watermark_pace: WatermarkPace::new(generation.logs.teams.len()),
            is_resting: false,
            in_flight: VecDeque::new(),
        };
        let complainer = Complainer { host: host.clone(), generation: generation.id() };
        let this = Rc::new(Self {
            host,
            tasks: tasks.clone(),
            watermark: Signal::new(opening),
            state: RefCell::new(state),
        });
        tasks.spawn(this.clone().watch_progress(complainer, generation.proxies[0].address.clone()));
        this
    }

    pub fn watermark(&self) -> Mark {
        self.watermark.get()
    }

    pub fn on_next_batch(self: &Rc<Self>, request: NextBatch, responder: Responder<NextBatch>) {
        let wait = self.state.borrow_mut().batch_pace.wait(self.host.runtime.now());
        if wait.is_zero() {
            return responder.send(&self.next_mark(request.proxy));
        }
        let this = self.clone();
        self.tasks.spawn(async move {
            this.host.runtime.sleep(wait).await;
            responder.send(&this.next_mark(request.proxy));
        });
    }

    fn next_mark(&self, proxy: Address) -> Mark {
        let (mut state, now) = (self.state.borrow_mut(), self.host.runtime.now());
        let (last, then) = state.last;
        // A leap of the clock must not make every transaction too old.
        let step_max = self.host.settings.window_versions / 8;
        let step = ((now - then).as_micros() as u64).min(step_max).max(1);
        let mark = Mark { number: last.number.next(), version: last.version.plus(step) };
        state.last = (mark, now);
        state.in_flight.push_back(InFlight { mark, proxy, began: now, waiting: None });
        mark
    }

    pub fn on_durable(self: &Rc<Self>, report: ReportDurable, responder: Responder<ReportDurable>) {
        let mut state = self.state.borrow_mut();
        let State { in_flight, watermark_pace, is_resting, .. } = &mut *state;
        let Some(batch) = in_flight.iter_mut().find(|b| b.mark.number == report.number) else {
            return;
        };
        batch.waiting = Some(responder);
        watermark_pace.observe(self.host.runtime.now() - batch.began);
        if !*is_resting {
            self.advance(&mut state);
        }
    }

    /// Takes the watermark as far as it can go.
    fn advance(self: &Rc<Self>, state: &mut State) {
        let State { in_flight, watermark_pace, is_resting, .. } = state;
        // Logs hear first, so that storage has a version before anyone can ask to read at it.
        let durable = in_flight.iter().take_while(|batch| batch.waiting.is_some()).count();
        if let Some(last) = durable.checked_sub(1) {
            self.watermark.set(in_flight[last].mark);
        }
        in_flight.drain(..durable).flat_map(|batch| batch.waiting).for_each(|r| r.send(&()));

        let rest = watermark_pace.rest_after(durable, self.host.runtime.now());
        *is_resting = !rest.is_zero();
        if *is_resting {
            probe("sequencer: rested the watermark");
            let this = self.clone();
            self.tasks.spawn(async move {
                this.host.runtime.sleep(rest).await;
                this.advance(&mut this.state.borrow_mut());
            });
        }
    }

    pub fn on_get_watermark(&self, responder: Responder<GetWatermark>) {
        responder.send(&self.watermark.get());
    }

    pub fn on_follow(&self, passing: Option<Stripe>, feed: Feed<FollowWatermark>) {
        let watermark = self.watermark.clone();
        self.tasks.spawn(async move {
            loop {
                let sent = watermark.get();
                let next = sent.number.next();
                let due = passing.map_or(next, |stripe| stripe.number_from(next));
                let advanced = watermark.wait_until(|mark| mark.number >= due);
                if feed.send(&sent).await.is_err() || feed.while_open(advanced).await.is_err() {
                    return;
                }
            }
        });
    }

    /// Even an idle cluster commits empty batches, so a watermark that stays put is always a fault.
    async fn watch_progress(self: Rc<Self>, complainer: Complainer, first_proxy: Address) {
        loop {
            let seen = self.watermark.get();
            let oldest = self.state.borrow().in_flight.front().map(|batch| batch.proxy.clone());
            let proxy = oldest.unwrap_or_else(|| first_proxy.clone());
            let advanced = self.watermark.wait_until(|mark| *mark > seen);
            complainer.watch(&proxy, "holds up the watermark", STALL_PATIENCES, advanced).await;
        }
    }
}
