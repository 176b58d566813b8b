//! A cgroup around this process and all that it starts, whose CPU time nothing can slip out of.
//!
//! This process joins it once, and its children are born in it. To move thousands of them one by
//! one would take the kernel a grace period each.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use crate::site::Site;

const PREFIX: &str = "meshgate-bench-";

/// All machines read their cgroups at the same moment, and one kernel serves the readers under one
/// lock. A thousand on loopback addresses stopped every core for seconds.
const MAX_ON_ONE_KERNEL: usize = 16;

pub(crate) struct Cgroup(PathBuf);

impl Cgroup {
    pub fn suits(site: &Site) -> bool {
        let machines = (0..site.machines()).map(|it| site.real_machine(it));
        machines.filter(|machine| machine.address.is_loopback()).count() <= MAX_ON_ONE_KERNEL
    }

    /// `None` if there is no cgroup v2 that this user may divide, or if that would change how the
    /// processes are scheduled.
    pub fn enter() -> Option<Self> {
        let parent = own_folder()?;
        if !fs::read_to_string(parent.join("cgroup.subtree_control")).ok()?.trim().is_empty() {
            return None;
        }
        remove_abandoned(&parent);
        let cgroup = Self(parent.join(format!("{PREFIX}{}", std::process::id())));
        fs::create_dir(&cgroup.0).ok()?;
        // Keeping pressure figures would cost a little at every switch of tasks.
        let _ = fs::write(cgroup.0.join("cgroup.pressure"), "0");
        join(&cgroup.0).map(|()| cgroup)
    }

    pub fn cpu_time(&self) -> Option<Duration> {
        let stat = fs::read_to_string(self.0.join("cpu.stat")).ok()?;
        let micros = stat.lines().find_map(|line| line.strip_prefix("usage_usec "))?;
        micros.parse().ok().map(Duration::from_micros)
    }
}

impl Drop for Cgroup {
    fn drop(&mut self) {
        self.0.parent().and_then(join);
        let _ = fs::remove_dir(&self.0);
    }
}

fn own_folder() -> Option<PathBuf> {
    let (mounts, own) =
        (fs::read_to_string("/proc/mounts").ok()?, fs::read_to_string("/proc/self/cgroup").ok()?);
    let mount =
        mounts.lines().find(|line| line.split(' ').nth(2) == Some("cgroup2"))?.split(' ').nth(1)?;
    Some(Path::new(mount).join(own.lines().find_map(|line| line.strip_prefix("0::/"))?))
}

fn join(cgroup: &Path) -> Option<()> {
    fs::write(cgroup.join("cgroup.procs"), std::process::id().to_string()).ok()
}

/// Those of runs that were killed. The kernel removes only an empty one.
fn remove_abandoned(parent: &Path) {
    for entry in fs::read_dir(parent).into_iter().flatten().flatten() {
        if let Some(pid) = entry.file_name().to_string_lossy().strip_prefix(PREFIX)
            && !Path::new("/proc").join(pid).exists()
        {
            let _ = fs::remove_dir(entry.path());
        }
    }
}
