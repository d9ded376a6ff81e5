//! The faults must be as harsh as they claim to be, or passing seeds would prove little.

use std::{collections::BTreeSet, time::Duration};

use futures::FutureExt;
use ledgerline_protocol::{Address, Trust};
use ledgerline_runtime::{Runtime, Socket};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::*;

const SECOND: Duration = Duration::from_secs(1);
const LATENCY: Latency = Latency::steady(Duration::from_millis(1));

struct World {
    executor: Executor,
    network: Network,
    process: Process,
    runtime: Runtime,
    link: Link,
}

fn simulate<T: 'static>(seed: u64, test: impl AsyncFnOnce(World) -> T + 'static) -> T {
    let executor = Executor::new(SimRng::new(seed));
    let network = Network::new(executor.timeline().clone(), SimRng::new(seed), LATENCY, 1000);
    let link = Link { from: network.add_machine(), to: network.add_machine() };
    let process = executor.start_process("test", Scheduling::PERFECT);
    let runtime = process.runtime(&network, link.from, Trust::Node);
    let world =
        World { executor: executor.clone(), network, process: process.clone(), runtime, link };
    let (task, result) = test(world).remote_handle();
    executor.spawn(&process, task);
    while executor.step() {}
    result.now_or_never().expect("the test is stuck")
}

impl World {
    async fn connect(&self) -> (Box<dyn Socket>, Box<dyn Socket>) {
        let address = Address::new("there:1");
        let mut listener = self.network.listen(self.link.to, address.clone());
        let caller = self.runtime.connect(&address).await.unwrap();
        (caller, listener.accept().await.unwrap().socket)
    }

    async fn is_silent(&self, socket: &mut Box<dyn Socket>) -> bool {
        self.runtime.timeout(SECOND, socket.read_u8()).await.is_err()
    }
}

#[test]
fn a_cut_link_holds_bytes_and_their_writer_back() {
    simulate(1, async |world| {
        let (mut caller, mut callee) = world.connect().await;
        let (sent, mut received) = (SimRng::new(1).bytes(50_000), vec![0; 50_000]);
        world.network.cut(&[world.link]);
        let mut write = caller.write_all(&sent).boxed_local();
        assert!(world.runtime.timeout(SECOND, &mut write).await.is_err());
        assert!(world.is_silent(&mut callee).await);
        world.network.heal(&[world.link]);
        futures::try_join!(write, callee.read_exact(&mut received)).unwrap();
        assert_eq!(sent, received);
    });
}

#[test]
fn a_power_cut_is_silent_until_the_machine_is_back_and_spoken_to() {
    simulate(1, async |world| {
        let (mut caller, callee) = world.connect().await;
        world.network.power_off(world.link.to);
        drop(callee);
        world.network.power_on(world.link.to);
        assert!(world.is_silent(&mut caller).await);
        caller.write_u8(1).await.unwrap();
        assert_eq!(caller.read_u8().await.unwrap_err().kind(), std::io::ErrorKind::ConnectionReset);
    });
}

#[test]
fn a_leap_of_the_clock_fires_timers_early() {
    simulate(1, async |world| {
        let leap = async { world.process.leap_clock(99 * SECOND) };
        futures::join!(world.runtime.sleep(100 * SECOND), leap);
        assert_eq!(world.executor.timeline().now().as_secs(), 1);
    });
}

#[test]
fn a_crash_may_keep_any_sectors_of_a_write_but_keeps_all_of_a_finished_one() {
    let survivors = |seed| {
        simulate(seed, async |World { executor, process, .. }| {
            let drive = Drive::new(process.clone(), executor.timeline().clone(), LATENCY, 0.0);
            let file = drive.mount(&process).0.create("file").await.unwrap();
            file.write(0, vec![1; 512].into()).await.unwrap();
            drop(file.write(512, vec![1; 1024].into()));
            drive.crash();
            let bytes = file.read(0, 2000).await.unwrap();
            [0, 1, 2].map(|sector| bytes.chunks(512).nth(sector) == Some(&[1; 512]))
        })
    };
    let seen: BTreeSet<_> = (0..300).map(survivors).collect();
    let expected = [[true, false, false], [true, false, true], [true, true, false], [true; 3]];
    assert_eq!(seen, expected.into());
}

#[test]
fn tasks_take_turns_on_a_core_and_a_card_has_a_rate() {
    const POLL: Duration = Duration::from_millis(10);
    simulate(1, async |world| {
        let (mut caller, mut callee) = world.connect().await;
        world.network.limit_bandwidth(1000);
        let began = world.runtime.now();
        caller.write_all(&[0; 500]).await.unwrap();
        callee.read_exact(&mut [0; 500]).await.unwrap();
        assert_eq!((world.runtime.now() - began).as_millis() / 10, 50);

        let busy = world.executor.start_process("busy", Scheduling::PERFECT);
        busy.charge_for_cpu(CpuCosts { poll: POLL, ..CpuCosts::default() });
        let starts = (0..3).map(|_| {
            let clock = busy.clone();
            let (task, start) = async move { clock.true_time() }.remote_handle();
            world.executor.spawn(&busy, task);
            start
        });
        let starts = futures::future::join_all(starts).await;
        assert_eq!([starts[1] - starts[0], starts[2] - starts[1]], [POLL; 2]);
    });
}
