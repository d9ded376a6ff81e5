//! A limit on the memory of a group of processes, the kernel's cache of their files included.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result};

const ROOT: &str = "/sys/fs/cgroup";

/// A child of the cgroup that this process is in. Drop it after its processes have ended.
pub struct MemoryLimit {
    path: PathBuf,
}

impl MemoryLimit {
    pub fn new(bytes: u64) -> Result<Self> {
        let memberships = fs::read_to_string("/proc/self/cgroup")?;
        let own = |controller: &str| {
            memberships.lines().find_map(|line| {
                let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
                let is_it = controllers.split(',').any(|name| name == controller);
                is_it.then(|| Path::new(ROOT).join(controller).join(path))
            })
        };
        let limit = match (own("memory"), own("")) {
            (Some(own), _) => Self::in_version_1(&own, bytes),
            (None, own) => Self::in_version_2(&own.context("there are no cgroups")?, bytes),
        };
        limit.context(
            "cannot limit memory: run as root, or under `systemd-run --user --scope -p Delegate=yes`",
        )
    }

    /// A process joins by writing its id here.
    pub fn members_file(&self) -> PathBuf {
        self.path.join("cgroup.procs")
    }

    fn in_version_1(own: &Path, bytes: u64) -> Result<Self> {
        let limit = Self::create(own)?;
        fs::write(limit.path.join("memory.limit_in_bytes"), bytes.to_string())?;
        fs::write(limit.path.join("memory.swappiness"), "0")?;
        Ok(limit)
    }

    /// Only a cgroup without processes can limit its children, so this process first steps aside.
    fn in_version_2(own: &Path, bytes: u64) -> Result<Self> {
        let parking = own.join("ledgerline-bench");
        fs::create_dir_all(&parking)?;
        fs::write(parking.join("cgroup.procs"), std::process::id().to_string())?;
        fs::write(own.join("cgroup.subtree_control"), "+memory")?;
        let limit = Self::create(own)?;
        fs::write(limit.path.join("memory.max"), bytes.to_string())?;
        // Absent from a kernel without swap.
        _ = fs::write(limit.path.join("memory.swap.max"), "0");
        Ok(limit)
    }

    fn create(own: &Path) -> Result<Self> {
        let path = own.join(format!("ledgerline-nodes-{}", std::process::id()));
        fs::create_dir(&path)?;
        Ok(Self { path })
    }
}

impl Drop for MemoryLimit {
    fn drop(&mut self) {
        _ = fs::remove_dir(&self.path);
    }
}
