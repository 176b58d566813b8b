//! The kernel runs a cluster's processes where and how the launcher says that it does.

use std::collections::BTreeSet;

use meshgate_launcher::{
    Cluster, Disk, Fault, Layout, Loopback, Options, PortRange, Role, Scheduling, Secret, Shape,
};
use rustix::thread::{CpuSet, Pid, sched_getaffinity};
use tempfile::TempDir;

const SCHED_RR: &str = "2";

fn cores(pid: u32) -> BTreeSet<usize> {
    let set = sched_getaffinity(Pid::from_raw(pid.cast_signed())).unwrap();
    (0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect()
}

fn is_real_time(pid: u32) -> bool {
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat")).unwrap();
    stat.split(' ').nth(40) == Some(SCHED_RR)
}

/// Starts two idle hosts, restarts one, and returns the scheduling that was used.
async fn check(asked: Option<Scheduling>) -> Scheduling {
    let (address, dir) = (Loopback::any().unwrap(), TempDir::new().unwrap());
    let layout = Layout::plan(&Shape::new(2, 1, 1), &[address.machine()], PortRange::default());
    let mut options = Options::new(layout.unwrap(), dir.path(), Secret::new("shared")).unwrap();
    options.scheduling = asked.unwrap_or(options.scheduling);
    let cluster = Cluster::start(options).await.unwrap();
    let restart = Fault::Kill { victims: vec![Role::Host.at(1)], disk: Disk::Empty };
    cluster.begin(&restart).await.unwrap();
    cluster.end(&restart).await.unwrap();
    assert!(!is_real_time(cluster.pid(Role::Host.at(1)).unwrap()));
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    cluster.rebalance().await.unwrap();

    let (used, all) = (cluster.scheduling(), cores(0));
    let (mut hosts, mut others) = (BTreeSet::new(), BTreeSet::new());
    for id in cluster.processes() {
        let (pid, is_host) = (cluster.pid(id).unwrap(), id.role == Role::Host);
        assert_eq!(is_real_time(pid), is_host && used == Scheduling::RealTime, "{id}");
        assert!(!is_real_time(pid) || cores(pid).len() == 1, "{id}");
        if is_host { &mut hosts } else { &mut others }.extend(cores(pid));
    }
    if used == Scheduling::Shared {
        assert_eq!((&hosts, &others), (&all, &all));
    } else {
        assert_eq!((&all - &hosts, hosts.len()), (others, cluster.host_cores()));
    }
    used
}

#[tokio::test(flavor = "multi_thread")]
async fn hosts_have_cores_of_their_own_only_if_asked() {
    assert_eq!(check(None).await, Scheduling::Shared);
    let own_cores = cores(0).len();
    if own_cores > 1 && own_cores == std::thread::available_parallelism().unwrap().get() {
        let may =
            std::thread::spawn(|| meshgate_sys::run_in_order_of_waking(0)).join().unwrap().is_ok();
        let nearest = if may { Scheduling::RealTime } else { Scheduling::Split };
        assert_eq!(check(Some(Scheduling::RealTime)).await, nearest);
    }
}
