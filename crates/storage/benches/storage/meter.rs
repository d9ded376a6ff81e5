//! The kernel's counts of what this process has used.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ledgerline_engine::Written;
use rustix::fs::{Advice, fadvise};
use rustix::time::{ClockId, clock_gettime};

use crate::server::Server;

pub struct Reading {
    /// By the name of the thread. Threads that have ended count only in the total.
    times: BTreeMap<String, Duration>,
    total_time: Duration,
    /// What was given to `write`, so that a memory-backed disk counts too.
    written_bytes: u64,
    by_kind: Written,
    disk_read_bytes: u64,
    cold_reads: u64,
    sent_bytes: u64,
}

impl Reading {
    pub fn take(server: &Server) -> Self {
        let io = fs::read_to_string("/proc/self/io").expect("Linux");
        let count = |name| io.lines().find_map(|line| line.strip_prefix(name)?.parse().ok());
        Self {
            times: thread_times(),
            total_time: time(ClockId::ProcessCPUTime),
            written_bytes: count("wchar: ").unwrap_or(0),
            by_kind: server.written(),
            disk_read_bytes: count("read_bytes: ").unwrap_or(0),
            cold_reads: server.cold_reads,
            sent_bytes: server.sent_bytes,
        }
    }

    /// Describes what has been used since, for each of `count` operations.
    pub fn until_now(&self, server: &Server, count: u64) -> String {
        let now = Self::take(server);
        let each = |field: fn(&Self) -> u64| (field(&now) - field(self)) as f64 / count as f64;
        let micros = |time: Duration| time.as_secs_f64() * 1e6 / count as f64;
        let threads = now.times.iter().map(|(name, time)| {
            let before = self.times.get(name).copied().unwrap_or_default();
            format!(
                "{} {:.1}",
                name.trim_start_matches("engine-"),
                micros(time.saturating_sub(before))
            )
        });
        format!(
            "{:.0} B sent, written {:.2} times; {:.2} cold reads, {:.0} B from disk; {:.1} µs ({})\n  \
             bytes of new values {:.0}, moved values {:.0}, index {:.0} (runs {:.0}, journal {:.0}, checkpoints {:.0}); {} laps ended",
            each(|reading| reading.sent_bytes),
            each(|reading| reading.written_bytes) / each(|reading| reading.sent_bytes),
            each(|reading| reading.cold_reads),
            each(|reading| reading.disk_read_bytes),
            micros(now.total_time - self.total_time),
            threads.collect::<Vec<_>>().join(", "),
            each(|it| it.by_kind.new_values),
            each(|it| it.by_kind.moved_values),
            each(|it| it.by_kind.runs + it.by_kind.journal + it.by_kind.checkpoints),
            each(|it| it.by_kind.runs),
            each(|it| it.by_kind.journal),
            each(|it| it.by_kind.checkpoints),
            now.by_kind.laps - self.by_kind.laps,
        )
    }
}

/// The main thread's includes making up the job.
fn thread_times() -> BTreeMap<String, Duration> {
    let mut times = BTreeMap::new();
    for task in fs::read_dir("/proc/self/task").expect("Linux").flatten() {
        let read = |name| fs::read_to_string(task.path().join(name)).unwrap_or_default();
        let nanos = read("schedstat").split(' ').next().and_then(|field| field.parse().ok());
        *times.entry(read("comm").trim().to_string()).or_default() +=
            Duration::from_nanos(nanos.unwrap_or(0));
    }
    times
}

pub fn own_time() -> Duration {
    time(ClockId::ThreadCPUTime)
}

fn time(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().expect("it is positive")
}

pub fn peak_memory_bytes() -> u64 {
    let status = fs::read_to_string("/proc/self/status").expect("Linux");
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).expect("Linux");
    1024 * line.trim().trim_end_matches(" kB").parse::<u64>().expect("it is a number")
}

pub fn file_bytes(folder: &Path) -> u64 {
    files(folder).filter_map(|path| Some(path.metadata().ok()?.len())).sum()
}

pub fn drop_from_page_cache(folder: &Path) {
    for file in files(folder).flat_map(fs::File::open) {
        _ = fadvise(&file, 0, None, Advice::DontNeed);
    }
}

fn files(folder: &Path) -> impl Iterator<Item = PathBuf> {
    fs::read_dir(folder.join("live")).into_iter().flatten().flatten().map(|entry| entry.path())
}
