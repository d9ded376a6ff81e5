//! What the nodes ask of their disks, by the kernel's count, against what storage is sent and holds.

use std::{fmt, time::Duration};

use procfs::process::Process;
use tokio::time::{Instant, sleep};

use crate::{memory::size_on_disk, rig::Rig};

const LOOK_EVERY: Duration = Duration::from_secs(2);
/// A server with less data than this is left out of the ratio of space.
const DATA_BYTES_MIN: u64 = 100_000_000;

#[derive(Default)]
pub struct Watch {
    seconds: f64,
    /// The keys and values of the mutations that storage servers were sent.
    sent_bytes: f64,
    storage: Traffic,
    pipeline: Traffic,
    /// The highest ratio of any server's files to its data.
    pub space_amplification: f64,
}

#[derive(Clone, Copy, Default)]
struct Traffic {
    read_bytes: f64,
    written_bytes: f64,
}

impl Watch {
    /// Never ends.
    pub async fn keep_up<T>(&mut self, rig: &Rig, after: Duration) -> T {
        sleep(after).await;
        let split = || {
            let (pipeline, storage) = rig.nodes().split_at(rig.plan().pipeline_nodes);
            [pipeline, storage].map(|nodes| Traffic::of(nodes.iter().map(|node| node.pid)))
        };
        let (began, [pipeline, storage]) = (Instant::now(), split());
        loop {
            sleep(LOOK_EVERY).await;
            let Ok(summary) = rig.plan().summary().await else { continue };
            let (now, last) = (split(), self.seconds);
            self.seconds = began.elapsed().as_secs_f64();
            (self.pipeline, self.storage) = (now[0].since(pipeline), now[1].since(storage));
            for index in 0..rig.nodes().len() {
                let address = rig.plan().address(index);
                let node = summary.nodes.iter().find(|node| node.address == address.as_str());
                let Some(report) = node.and_then(|node| node.storage.as_ref()) else { continue };
                self.sent_bytes += report.written_bytes_per_second as f64 * (self.seconds - last);
                if report.bytes >= DATA_BYTES_MIN {
                    let files = size_on_disk(&rig.plan().data_dir(index).join("storage"));
                    let ratio = files as f64 / report.bytes as f64;
                    self.space_amplification = self.space_amplification.max(ratio);
                }
            }
        }
    }

    pub fn write_amplification(&self) -> f64 {
        self.storage.written_bytes / self.sent_bytes
    }
}

impl Traffic {
    fn of(pids: impl Iterator<Item = u32>) -> Self {
        let counts = pids.filter_map(|pid| Process::new(pid as i32).ok()?.io().ok());
        counts.fold(Self::default(), |sum, io| Self {
            read_bytes: sum.read_bytes + io.read_bytes as f64,
            written_bytes: sum.written_bytes + io.write_bytes as f64,
        })
    }

    fn since(self, before: Self) -> Self {
        Self {
            read_bytes: self.read_bytes - before.read_bytes,
            written_bytes: self.written_bytes - before.written_bytes,
        }
    }
}

impl fmt::Display for Watch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rate = |bytes: f64| bytes / self.seconds / 1e6;
        write!(
            f,
            "MB/s: storage is sent {:.0}, writes {:.0} ({:.2} times) and reads {:.0}; the pipeline \
             writes {:.0} and reads {:.0}. Files are at most {:.2} times a server's data",
            rate(self.sent_bytes),
            rate(self.storage.written_bytes),
            self.write_amplification(),
            rate(self.storage.read_bytes),
            rate(self.pipeline.written_bytes),
            rate(self.pipeline.read_bytes),
            self.space_amplification,
        )
    }
}
