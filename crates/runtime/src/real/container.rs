//! The limits that Linux's control groups, of version 1 or 2, put on this process.
//!
//! A limit may be on the process's own group, or on any above it. A container sees its group at the root.

use std::{
    fs,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use ledgerline_protocol::status::CpuQuota;
use parking_lot::Mutex;

/// A quota can be changed while the process runs.
const READ_AGAIN_AFTER: Duration = Duration::from_secs(2);

/// Counts the process's memory, the cache of its files, and its sockets' buffers.
pub fn memory_limit_bytes() -> Option<u64> {
    Groups::own().memory_limit_bytes()
}

#[derive(Default)]
pub(super) struct QuotaMeter(Mutex<Option<(Instant, Reading)>>);

type Reading = Option<(CpuQuota, Periods)>;

/// Totals, of the periods in which the group has run.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Periods {
    all: u64,
    throttled: u64,
}

impl QuotaMeter {
    pub fn read(&self) -> Option<CpuQuota> {
        let mut last = self.0.lock();
        if last.is_none_or(|(read_at, _)| read_at.elapsed() >= READ_AGAIN_AFTER) {
            let before = last.and_then(|(_, reading)| reading);
            let reading = Groups::own().cpu_quota().map(|(cores, now)| {
                let throttled = before.map_or(0.0, |(_, then)| now.share_throttled_since(then));
                (CpuQuota { cores, throttled }, now)
            });
            *last = Some((Instant::now(), reading));
        }
        Some(last.as_ref()?.1?.0)
    }
}

impl Periods {
    fn share_throttled_since(self, then: Self) -> f32 {
        let all = self.all.saturating_sub(then.all).max(1);
        self.throttled.saturating_sub(then.throttled).min(all) as f32 / all as f32
    }
}

struct Groups {
    root: PathBuf,
    /// As in `/proc/self/cgroup`.
    memberships: String,
}

impl Groups {
    fn own() -> Self {
        let memberships = fs::read_to_string("/proc/self/cgroup").unwrap_or_default();
        Self { root: "/sys/fs/cgroup".into(), memberships }
    }

    /// Those of the process's groups for `controller`, and all above them. Some may not be visible.
    fn folders(&self, controller: &str) -> impl Iterator<Item = PathBuf> {
        let lines = self.memberships.lines();
        let groups = lines.filter_map(|line| line.split_once(':')?.1.split_once(":/"));
        groups.flat_map(move |(controllers, path)| {
            // Version 2 has one tree for all controllers, and names none.
            let is_it = controllers.is_empty() || controllers.split(',').any(|it| it == controller);
            let root = self.root.join(if controllers.is_empty() { "" } else { controller });
            Path::new(path).ancestors().filter(move |_| is_it).map(move |path| root.join(path))
        })
    }

    fn memory_limit_bytes(&self) -> Option<u64> {
        let names = ["memory.max", "memory.high", "memory.limit_in_bytes"];
        let files = self.folders("memory").flat_map(|folder| names.map(|name| folder.join(name)));
        files.filter_map(|file| numbers(&file).first().copied()).min()
    }

    fn cpu_quota(&self) -> Option<(f32, Periods)> {
        let quotas = self.folders("cpu").filter_map(|folder| {
            let names = ["cpu.max", "cpu.cfs_quota_us", "cpu.cfs_period_us"];
            // Without a quota there is only the period, after `max` or `-1`.
            let [quota, period] = names.map(|it| numbers(&folder.join(it))).concat()[..] else {
                return None;
            };
            Some((quota as f32 / period as f32, folder))
        });
        let (cores, folder) = quotas.min_by(|a, b| a.0.total_cmp(&b.0))?;
        let counts = fs::read_to_string(folder.join("cpu.stat")).unwrap_or_default();
        let count = |name| counts.lines().find_map(|it| it.strip_prefix(name)?.parse().ok());
        let [all, throttled] = ["nr_periods ", "nr_throttled "].map(|it| count(it).unwrap_or(0));
        Some((cores, Periods { all, throttled }))
    }
}

fn numbers(file: &Path) -> Vec<u64> {
    let text = fs::read_to_string(file).unwrap_or_default();
    text.split_whitespace().filter_map(|word| word.parse().ok()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn limits(memberships: &str, files: &[(&str, &str)]) -> (Option<u64>, Option<(f32, Periods)>) {
        let root = tempfile::tempdir().unwrap();
        for (name, text) in files {
            let path = root.path().join(name);
            fs::create_dir_all(path.parent().unwrap()).unwrap();
            fs::write(path, text).unwrap();
        }
        let groups = Groups { root: root.path().into(), memberships: memberships.into() };
        (groups.memory_limit_bytes(), groups.cpu_quota())
    }

    #[test]
    fn the_tightest_limit_of_any_group_above_counts() {
        let files = [
            ("pod/node/memory.max", "max\n"),
            ("pod/node/cpu.max", "400000 100000\n"),
            ("pod/memory.max", "1000\n"),
            ("pod/cpu.max", "150000 100000\n"),
            ("pod/cpu.stat", "usage_usec 9\nnr_periods 40\nnr_throttled 10\n"),
            ("other/memory.max", "5\n"),
        ];
        let periods = Periods { all: 40, throttled: 10 };
        assert_eq!(limits("0::/pod/node\n", &files), (Some(1000), Some((1.5, periods))));
        assert_eq!(periods.share_throttled_since(Periods { all: 20, throttled: 5 }), 0.25);
    }

    #[test]
    fn a_container_of_version_1_finds_its_group_at_the_root() {
        let files = [
            ("memory/memory.limit_in_bytes", "2000\n"),
            ("cpu/cpu.cfs_quota_us", "50000\n"),
            ("cpu/cpu.cfs_period_us", "100000\n"),
        ];
        let (memory, cpu) = limits("4:memory:/docker/1\n2:cpu,cpuacct:/docker/1\n0::/\n", &files);
        assert_eq!((memory, cpu.unwrap().0), (Some(2000), 0.5));
    }

    #[test]
    fn the_words_for_no_limit_are_none() {
        let files = [("memory.max", "max\n"), ("cpu.max", "max 100000\n")];
        assert_eq!(limits("0::/\n", &files), (None, None));
        let files = [("cpu/cpu.cfs_quota_us", "-1\n"), ("cpu/cpu.cfs_period_us", "100000\n")];
        assert_eq!(limits("1:cpu:/\n", &files), (None, None));
    }
}
