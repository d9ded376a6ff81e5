//! Looking up the names of nodes.
//!
//! The C library takes seconds over a name while a DNS server is down, which is longer than a dial
//! may take, and it cannot be interrupted. So a look-up has a thread of its own, which no disk
//! write waits for, and outlives the dial that began it. A name has one under way at most.
//!
//! Every dial asks anew, since nodes move. If the answer is late it uses the last one, and its
//! connection ends if that turns out to have been out of date: another node may have the address.

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::{
        Arc, LazyLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use ledgerline_protocol::Address;
use parking_lot::Mutex;
use tokio::{sync::watch, time::timeout};

/// How long a dial waits for a look-up, if there is an earlier answer to fall back on.
const PROMPT: Duration = Duration::from_millis(100);
/// And if there is none. A dial has two seconds in all, and should fail with this as its reason.
const DIAL_WAIT_MAX: Duration = Duration::from_millis(1500);
/// What the C library needs by default to get past two dead servers, and a little more.
const FIRST_WAIT_MAX: Duration = Duration::from_secs(12);
/// A look-up that fails after this long has met silent servers, and says nothing about the name.
const SILENCE: Duration = Duration::from_secs(1);
/// Beyond this many under way, a name is not looked up until a later dial.
const LOOK_UPS_MAX: usize = 512;
const THREAD_STACK_BYTES: usize = 512 << 10;
/// A name is forgotten when nobody has dialled it for this long.
const UNUSED_MAX: Duration = Duration::from_hours(24);

/// Shared by all of a process's runtimes.
pub(super) static NAMES: LazyLock<Names> =
    LazyLock::new(|| Names::new(|host| Ok((host, 0).to_socket_addrs()?.collect())));

type Resolve = dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync;

pub(super) struct Names {
    resolve: Arc<Resolve>,
    hosts: Mutex<BTreeMap<String, watch::Sender<Host>>>,
    under_way: Arc<AtomicUsize>,
}

struct Host {
    /// With no port. Those of IPv4 come first, since a node that has both listens there.
    addresses: Vec<SocketAddr>,
    /// Why the last look-up failed, if it did.
    error: Option<String>,
    /// When the last look-up began.
    began: Instant,
    is_under_way: bool,
    /// Whether the last look-up that has ended was not [`PROMPT`].
    was_slow: bool,
}

/// One dial's view of a look-up.
pub(super) struct LookUp {
    host: watch::Receiver<Host>,
    began: Instant,
    port: u16,
}

impl Names {
    pub fn new(
        resolve: impl Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync + 'static,
    ) -> Self {
        Self { resolve: Arc::new(resolve), hosts: Mutex::default(), under_way: Arc::default() }
    }

    /// Begins a look-up, or joins the one that is under way.
    pub fn look_up(&self, address: &Address) -> LookUp {
        if let Ok(literal) = address.as_str().parse::<SocketAddr>() {
            let host = watch::channel(Host { addresses: vec![literal], ..Host::new() }).1;
            return LookUp::new(host, literal.port());
        }
        let parts = address.as_str().rsplit_once(':');
        let Some((name, Ok(port))) = parts.map(|(name, port)| (name, port.parse())) else {
            let error = Some("expected HOST:PORT".into());
            return LookUp::new(watch::channel(Host { error, ..Host::new() }).1, 0);
        };
        let mut hosts = self.hosts.lock();
        if !hosts.contains_key(name) {
            hosts.retain(|_, host| host.borrow().began.elapsed() < UNUSED_MAX);
        }
        let host = hosts.entry(name.into()).or_insert_with(|| watch::Sender::new(Host::new()));
        if !host.borrow().is_under_way && self.under_way.load(Relaxed) < LOOK_UPS_MAX {
            self.begin(name.into(), host);
        }
        LookUp::new(host.subscribe(), port)
    }

    fn begin(&self, name: String, host: &watch::Sender<Host>) {
        host.send_modify(|host| (host.began, host.is_under_way) = (Instant::now(), true));
        self.under_way.fetch_add(1, Relaxed);
        let (resolve, under_way, host) =
            (self.resolve.clone(), self.under_way.clone(), host.clone());
        let end = move |outcome| {
            under_way.fetch_sub(1, Relaxed);
            host.send_modify(|host| host.on_outcome(outcome));
        };
        let (fail, thread) = (end.clone(), thread::Builder::new().name("look-up".into()));
        let spawned = thread.stack_size(THREAD_STACK_BYTES).spawn(move || end(resolve(&name)));
        if let Err(error) = spawned {
            fail(Err(error));
        }
    }
}

impl Host {
    fn new() -> Self {
        let (addresses, began) = (Vec::new(), Instant::now());
        Self { addresses, error: None, began, is_under_way: false, was_slow: false }
    }

    fn on_outcome(&mut self, outcome: io::Result<Vec<SocketAddr>>) {
        let took = self.began.elapsed();
        (self.is_under_way, self.was_slow) = (false, took > PROMPT);
        self.error = outcome.as_ref().err().map(io::Error::to_string);
        if outcome.is_ok() || took < SILENCE {
            self.addresses = outcome.unwrap_or_default();
            self.addresses.sort_by_key(SocketAddr::is_ipv6);
        }
    }
}

impl LookUp {
    fn new(host: watch::Receiver<Host>, port: u16) -> Self {
        let began = host.borrow().began;
        Self { host, began, port }
    }

    /// The addresses to dial, of which there is at least one.
    pub async fn addresses(&mut self) -> io::Result<Vec<SocketAddr>> {
        let patience = match &*self.host.borrow() {
            Host { addresses, .. } if addresses.is_empty() => DIAL_WAIT_MAX,
            Host { was_slow: true, .. } => Duration::ZERO,
            Host { began, .. } => PROMPT.saturating_sub(began.elapsed()),
        };
        _ = timeout(patience, self.end()).await;
        match (self.known(), self.host.borrow().error.clone()) {
            (addresses, _) if !addresses.is_empty() => Ok(addresses),
            (_, Some(error)) => Err(io::Error::other(error)),
            (_, None) => Err(io::Error::other("its name is still being looked up: check DNS")),
        }
    }

    /// Waits for a name's first addresses, for longer than a dial can. Says whether it has any.
    pub async fn first_answer(mut self) -> bool {
        if self.known().is_empty() {
            _ = timeout(FIRST_WAIT_MAX, self.end()).await;
        }
        !self.known().is_empty()
    }

    /// Whether, once the look-up has ended, the name has other addresses and not the one `dialled`.
    pub async fn has_left(mut self, dialled: SocketAddr) -> bool {
        self.end().await;
        let addresses = self.known();
        !addresses.is_empty() && !addresses.contains(&dialled)
    }

    /// Waits for the end of the look-up that was under way when it began. Another may have begun
    /// by the time that this is polled.
    async fn end(&mut self) {
        let ours = self.began;
        _ = self.host.wait_for(|host| !host.is_under_way || host.began > ours).await;
    }

    fn known(&self) -> Vec<SocketAddr> {
        let mut addresses = self.host.borrow().addresses.clone();
        addresses.iter_mut().for_each(|address| address.set_port(self.port));
        addresses
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use futures::future::join_all;

    use super::*;

    /// Each look-up ends when it is sent its answer.
    fn scripted() -> (Names, mpsc::Sender<&'static str>, Address) {
        let (answer, answers) = mpsc::channel::<&str>();
        let answers = Mutex::new(answers);
        let names = Names::new(move |_| {
            let answer = answers.lock().recv().map_err(io::Error::other)?;
            answer.split(' ').map(|it| it.parse().map_err(io::Error::other)).collect()
        });
        (names, answer, Address::new("db:4500"))
    }

    fn run(test: impl Future<Output = ()>) {
        tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(test);
    }

    #[test]
    fn one_look_up_outlives_all_the_dials_that_wait_for_it_and_serves_the_next() {
        run(async {
            let (names, answer, db) = scripted();
            let dial = async |_| names.look_up(&db).addresses().await;
            for outcome in join_all((0..100).map(dial)).await {
                assert!(outcome.unwrap_err().to_string().contains("looked up"));
            }
            assert_eq!(names.under_way.load(Relaxed), 1);
            let first = names.look_up(&db);
            answer.send("[::1]:0 127.0.0.1:0").unwrap();
            assert!(first.first_answer().await);
            let expected = ["127.0.0.1:4500", "[::1]:4500"].map(|it| it.parse().unwrap());
            assert_eq!(dial(0).await.unwrap(), expected);
        });
    }

    #[test]
    fn a_dial_that_used_an_old_answer_learns_that_the_name_has_moved() {
        run(async {
            let (names, answer, db) = scripted();
            answer.send("127.0.0.1:0").unwrap();
            assert!(names.look_up(&db).first_answer().await);
            for (now, has_left) in [("127.0.0.1:0", false), ("127.0.0.2:0", true)] {
                let mut look_up = names.look_up(&db);
                let dialled = look_up.addresses().await.unwrap()[0];
                answer.send(now).unwrap();
                assert_eq!(look_up.has_left(dialled).await, has_left);
            }
        });
    }
}
