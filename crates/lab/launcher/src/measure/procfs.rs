//! What the kernel knows about a process, and about the cores.

use std::collections::BTreeMap;
use std::fs;
use std::time::Duration;

use nix::time::ClockId;
use nix::unistd::Pid;

use super::WakeUps;

/// The unit of times in `/proc/PID/stat`, on every architecture.
const TICK: Duration = Duration::from_millis(10);

/// User and kernel time of all its threads, to the nanosecond. The ticks in `/proc` would
/// round each of 4,000 nearly idle agents down by 5 ms.
pub(crate) fn cpu_time(pid: u32) -> Option<Duration> {
    let clock = ClockId::pid_cpu_clock_id(Pid::from_raw(pid.cast_signed())).ok()?;
    clock.now().ok().map(Duration::from)
}

/// User and kernel time of the children that it has waited for.
pub(crate) fn reaped_cpu_time(pid: u32) -> Option<Duration> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let ticks =
        after_name(&stat)?.split(' ').skip(13).take(2).map(|field| field.parse::<u32>().ok());
    Some(TICK * ticks.sum::<Option<u32>>()?)
}

/// The same for all that it has started, running or waited for.
pub(crate) fn descendants_cpu_time(pid: u32) -> Duration {
    let running = children(pid)
        .into_iter()
        .map(|child| cpu_time(child).unwrap_or_default() + descendants_cpu_time(child));
    running.chain(reaped_cpu_time(pid)).sum()
}

/// Zero for what cannot be read.
pub(crate) fn wake_ups(pid: u32) -> WakeUps {
    let numbers = |line: &str, from| -> [u64; 3] {
        let mut fields = line.split_whitespace().skip(from);
        std::array::from_fn(|_| fields.next().and_then(|it| it.parse().ok()).unwrap_or_default())
    };
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    let [user_ticks, kernel_ticks, _] = numbers(after_name(&stat).unwrap_or_default(), 11);
    let threads = of_each_thread(pid, "schedstat").map(|line| {
        let [ran_ns, waited_ns, count] = numbers(&line, 0);
        WakeUps { count, ran_ns, waited_ns, ..WakeUps::default() }
    });
    let ticks = WakeUps { user_ticks, kernel_ticks, ..WakeUps::default() };
    threads.fold(ticks, |sum, thread| sum.with(thread, u64::saturating_add))
}

/// Whether any of its threads has yet to exit, and so may hold its files.
pub(crate) fn is_alive(pid: u32) -> bool {
    thread_states(pid).any(|state| !"ZX".contains(state))
}

/// Whether all of its threads have stopped or exited.
pub(crate) fn is_still(pid: u32) -> bool {
    thread_states(pid).all(|state| "TZX".contains(state))
}

/// Its children, whichever thread started them.
pub(crate) fn children(pid: u32) -> Vec<u32> {
    let lists: String = of_each_thread(pid, "children").collect();
    lists.split_whitespace().filter_map(|pid| pid.parse().ok()).collect()
}

/// One of its sizes, such as `Pss:` or `Rss:`, mapped files included.
pub(crate) fn memory_bytes(pid: u32, name: &str) -> Option<u64> {
    let rollup = fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok()?;
    let kib = rollup.lines().find_map(|line| line.strip_prefix(name)?.strip_suffix("kB"))?;
    Some(kib.trim().parse::<u64>().ok()? << 10)
}

/// The ids of its threads.
pub(crate) fn threads(pid: u32) -> impl Iterator<Item = u32> {
    let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
    threads.filter_map(|thread| thread.file_name().to_str()?.parse().ok())
}

/// For how long each core, by its number, has had nothing to run. Time that the hypervisor has withheld
/// is not among that.
pub(crate) fn idle_times() -> BTreeMap<usize, Duration> {
    let row = |line: &str| {
        let (core, fields) = line.strip_prefix("cpu")?.split_once(' ')?;
        let fields: Vec<u64> = fields.split(' ').filter_map(|field| field.parse().ok()).collect();
        let &[_, _, _, idle, waiting] = fields.first_chunk()?;
        Some((core.parse().ok()?, TICK.mul_f64((idle + waiting) as f64)))
    };
    fs::read_to_string("/proc/stat").unwrap_or_default().lines().filter_map(row).collect()
}

fn thread_states(pid: u32) -> impl Iterator<Item = char> {
    of_each_thread(pid, "stat").filter_map(|stat| after_name(&stat)?.chars().next())
}

fn of_each_thread(pid: u32, file: &str) -> impl Iterator<Item = String> {
    threads(pid)
        .filter_map(move |id| fs::read_to_string(format!("/proc/{pid}/task/{id}/{file}")).ok())
}

/// A `stat` line from its third field on. The second, the name, may hold anything.
fn after_name(stat: &str) -> Option<&str> {
    Some(stat.rsplit_once(") ")?.1)
}
