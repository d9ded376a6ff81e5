//! Several times the top rate is offered, whatever becomes of earlier transactions.
//!
//! The nodes are far slower than real ones, so that an overload is quick to play.

use std::{
    cell::{Cell, RefCell},
    convert::Infallible,
    ops::Range,
    rc::Rc,
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use ledgerline_client::{Database, Options, Priority, Transaction};
use ledgerline_protocol::messages::control::Configure;
use ledgerline_runtime::race;

use ledgerline_sim::{
    cluster::Cluster,
    scenario::{Costs, Scenario},
    story::Story,
    world::{CpuCosts, Latency},
};
use ledgerline_stories::{SECOND, application, inspect::status, seed, stage, stage_on};

fn slow_nodes() -> Scenario {
    // On three machines, and with one proxy, the top rate does not change as roles and shards move.
    let mut scenario = Scenario::calm(3);
    let cpu = CpuCosts { received_kilobyte: Duration::from_micros(200), ..CpuCosts::default() };
    scenario.hardware.costs = Some(Costs { cpu, bytes_per_second: 1_250_000_000 });
    scenario
}

struct Load<'a> {
    cluster: &'a Cluster,
    clients: Vec<Database>,
    /// How often the application begins a transaction that has timed out.
    tries: u32,
    /// What it takes between its read and its write.
    work: Duration,
    value_bytes: usize,
    /// When each that committed ended, and how long its last try took.
    commits: RefCell<Vec<(Duration, Duration)>>,
}

impl<'a> Load<'a> {
    fn new(cluster: &'a Cluster, clients: usize, options: Options) -> Self {
        let clients = (0..clients).map(|_| application(cluster).with_options(options)).collect();
        Self {
            cluster,
            clients,
            tries: 1,
            work: Duration::ZERO,
            value_bytes: 2000,
            commits: RefCell::default(),
        }
    }

    fn now(&self) -> Duration {
        self.cluster.timeline().now()
    }

    async fn transact(&self, number: usize) {
        let key = &format!("{}", self.cluster.rng.below(1 << 40));
        let body = async |tx: Transaction| {
            tx.get(key).await?;
            if !self.work.is_zero() {
                self.cluster.sleep(self.work).await;
            }
            tx.set(format!("written/{}", number % 100), vec![7; self.value_bytes]);
            Ok(())
        };
        for _ in 0..self.tries {
            let began = self.now();
            if self.clients[number % self.clients.len()].run(body).await.is_ok() {
                return self.commits.borrow_mut().push((self.now(), self.now() - began));
            }
        }
    }

    /// Offers each rate for its seconds, with at most `most` under way, and the last rate for ever.
    async fn offer(&self, steps: &[(f64, u32)], most: usize) -> Infallible {
        let (mut under_way, mut due) = (FuturesUnordered::new(), self.now());
        let last = std::iter::repeat(steps[steps.len() - 1]);
        let gaps = steps.iter().copied().chain(last).flat_map(|(rate, seconds)| {
            std::iter::repeat_n(SECOND.div_f64(rate), rate as usize * seconds as usize)
        });
        for (number, gap) in gaps.enumerate() {
            due += gap;
            if under_way.len() < most {
                under_way.push(self.transact(number));
            }
            if due > self.now() + SECOND / 1000 {
                let go_on = async {
                    under_way.by_ref().count().await;
                    std::future::pending().await
                };
                race(self.cluster.sleep(due - self.now()), go_on).await;
            }
        }
        unreachable!()
    }

    fn times(&self, span: Range<Duration>) -> Vec<Duration> {
        let commits = self.commits.borrow();
        commits.iter().filter(|(ended, _)| span.contains(ended)).map(|(_, time)| *time).collect()
    }

    fn rate(&self, span: Range<Duration>) -> f64 {
        self.times(span.clone()).len() as f64 / (span.end - span.start).as_secs_f64()
    }

    fn p99(&self, span: Range<Duration>) -> Duration {
        let mut times = self.times(span);
        times.sort_unstable();
        times[times.len() * 99 / 100]
    }
}

async fn top_rate(cluster: &Cluster, story: &Story) -> f64 {
    assert!(story.operator.configure(Configure::Proxies(Some(1))).await);
    let load = Load::new(cluster, 4, Options::default());
    let (began, work) = (load.now(), async |worker: usize| {
        for round in 0.. {
            load.transact(worker + round).await
        }
    });
    race(cluster.sleep(5 * SECOND), async { _ = join_all((0..80).map(work)).await }).await;
    cluster.sleep(3 * SECOND).await;
    load.rate(began + SECOND..began + 5 * SECOND)
}

/// `settling` is how many seconds after the overload the application still has work from it.
fn check_overload(clients: usize, factor: f64, millis: Option<u64>, tries: u32, settling: u32) {
    // Slow nodes move their work in convoys, so the rate of a few seconds varies by a third.
    let shares = [0, 1, 2]
        .map(|later| useful_share(seed() * 3 + later, clients, factor, millis, tries, settling));
    assert!(shares.iter().sum::<f64>() / 3.0 > 0.9, "{shares:?} of the top rate");
}

fn useful_share(
    seed: u64,
    clients: usize,
    factor: f64,
    millis: Option<u64>,
    tries: u32,
    settling: u32,
) -> f64 {
    let share = Rc::new(Cell::new(0.0));
    let found = share.clone();
    stage_on(seed, slow_nodes(), async move |cluster, story| {
        let top = top_rate(cluster, story).await;
        let timeout = millis.map(Duration::from_millis);
        let load = Load::new(cluster, clients, Options { timeout, ..Options::default() });
        let (load, began) = (Load { tries, ..load }, cluster.timeline().now());
        let at = |seconds: u32| began + seconds * SECOND;
        let steps = [(top * 0.4, 3), (top * factor, 8), (top * 0.4, 1)];
        let watch = async {
            cluster.sleep(3 * SECOND - SECOND / 10).await;
            assert_eq!(status(story).await.limited_by, None);
            cluster.sleep(5 * SECOND).await;
            assert!(status(story).await.limited_by.is_some());
            cluster.sleep(at(15 + settling) - load.now()).await;
            assert_eq!(status(story).await.limited_by, None);
        };
        let most = if timeout.is_some() { usize::MAX } else { top as usize };
        race(watch, async { match load.offer(&steps, most).await {} }).await;
        let shares = (0..15).map(|it| (100.0 * load.rate(at(it)..at(it + 1)) / top) as u32);
        let (before, after) =
            (load.p99(at(1)..at(3)), load.p99(at(13 + settling)..at(15 + settling)));
        let figures = format!("{:?}% of {top}; {before:?}, {after:?}", Vec::from_iter(shares));
        println!("{clients} clients, {factor} times, {timeout:?}: {figures}");
        assert!(after < 2 * before, "{figures}");
        found.set(load.rate(at(6)..at(11)) / top);
    });
    share.get()
}

#[test]
fn without_timeouts_an_overload_gets_the_top_rate() {
    check_overload(4, 3.0, None, 1, 1);
}

#[test]
fn so_it_does_with_short_timeouts() {
    [2.0, 10.0].into_iter().for_each(|factor| check_overload(4, factor, Some(250), 1, 0));
}

#[test]
fn so_it_does_with_timeouts_of_a_second() {
    check_overload(4, 10.0, Some(1000), 1, 0);
}

#[test]
fn so_it_does_with_long_timeouts() {
    check_overload(4, 3.0, Some(5000), 1, 4);
}

#[test]
fn so_it_does_with_prompt_retries() {
    check_overload(4, 2.0, Some(250), 10, 2);
}

#[test]
fn so_it_does_from_many_light_clients() {
    check_overload(300, 3.0, Some(1000), 1, 0);
}

/// Commits take as long as on a large cluster of noisy machines, and a thousand are under way.
#[test]
fn a_cluster_that_is_slow_but_has_room_takes_a_sudden_load_whole() {
    let mut scenario = Scenario::calm(5);
    scenario.hardware.disk = Latency::steady(SECOND / 25);
    stage(scenario, async |cluster, story| {
        cluster.sleep(10 * SECOND).await;
        let load = Load { value_bytes: 10, ..Load::new(cluster, 4, Options::default()) };
        let began = load.now();
        let watch = async {
            for _ in 0..6 {
                cluster.sleep(SECOND / 2).await;
                assert_eq!(status(story).await.limited_by, None);
            }
        };
        race(watch, async { match load.offer(&[(20_000.0, 1)], usize::MAX).await {} }).await;
        let [first, later] =
            [0, 2].map(|it| load.p99(began + it * SECOND..began + (it + 1) * SECOND));
        println!("{first:?} {later:?}");
        assert!(first < later * 3 / 2, "{first:?}, and then {later:?}");
    });
}

/// Half of the ordinary transactions spend 20 ms in their application, which is no queue.
#[test]
fn batch_work_gets_most_of_an_idle_cluster_and_leaves_others_their_latency() {
    stage(slow_nodes(), async |cluster, story| {
        let top = top_rate(cluster, story).await;
        let quick = Load::new(cluster, 1, Options::default());
        let slow = Load { work: SECOND / 50, ..Load::new(cluster, 1, Options::default()) };
        let batch =
            Load::new(cluster, 2, Options { priority: Priority::Batch, ..Options::default() });
        let (steps, began) = ([(top / 50.0, 1)], batch.now());
        let others = race(quick.offer(&steps, 100), slow.offer(&steps, 100));
        let job = async {
            cluster.sleep(4 * SECOND).await;
            race(cluster.sleep(10 * SECOND), async {
                match batch.offer(&[(2.0 * top, 1)], 400).await {}
            })
            .await;
        };
        race(job, async { match others.await {} }).await;
        let (alone, beside) =
            (began + SECOND..began + 4 * SECOND, began + 8 * SECOND..began + 14 * SECOND);
        let (share, times) =
            (batch.rate(beside.clone()) / top, [alone, beside].map(|it| quick.p99(it)));
        println!("{share} {times:?}");
        assert!(share > 0.5 && times[1] < 4 * times[0], "{share} of the top rate; {times:?}");
    });
}
