//! The process and its children.

use std::{
    fs::File,
    io, mem,
    os::{
        fd::AsRawFd,
        unix::process::{CommandExt, parent_id},
    },
    path::Path,
    process::{self, Command},
};

use crate::check;

/// Makes the kernel kill the child when the *thread* that spawns it ends, however it ends.
pub fn die_with_parent(command: &mut Command) -> &mut Command {
    let parent = process::id();
    let arm = move || {
        // SAFETY: this option takes one integer and touches no memory.
        check(unsafe { libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL as libc::c_ulong) })?;
        // The parent may have died before the signal was armed.
        if parent_id() == parent { Ok(()) } else { Err(io::Error::from_raw_os_error(libc::ESRCH)) }
    };
    // SAFETY: between fork and exec, `arm` makes two system calls and neither allocates nor locks.
    unsafe { command.pre_exec(arm) }
}

/// Runs the command as nobody's child, in a session of its own, so that it survives whatever ends
/// this process with its group or its children. It ignores SIGTERM, which systemd sends to all of a
/// unit, so it must end by itself. The `Child` that `spawn` gives has ended already.
pub fn outlive_parent(command: &mut Command) -> &mut Command {
    let detach = || {
        // SAFETY: it installs no handler.
        unsafe { libc::signal(libc::SIGTERM, libc::SIG_IGN) };
        // SAFETY: this process has one thread, and the copy goes straight on to `exec`.
        if crate::check(unsafe { libc::fork() })? > 0 {
            // SAFETY: it ends the process without running any of its code.
            unsafe { libc::_exit(0) }
        }
        // SAFETY: it takes no argument.
        crate::check(unsafe { libc::setsid() }).map(drop)
    };
    // SAFETY: the closure makes only calls that are safe after a fork, and allocates nothing.
    unsafe { command.pre_exec(detach) }
}

/// Gives the child hard limits on its open files, its bytes of memory and each thread's stack, and no core dump.
pub fn limit_child(
    command: &mut Command,
    files: u64,
    bytes: u64,
    stack_bytes: u64,
) -> &mut Command {
    let limit = move || {
        for (kind, most) in [
            (libc::RLIMIT_NOFILE, files),
            (libc::RLIMIT_AS, bytes),
            (libc::RLIMIT_STACK, stack_bytes),
            (libc::RLIMIT_CORE, 0),
        ] {
            // SAFETY: it only reads the limit, which outlives the call.
            check(unsafe {
                libc::setrlimit(kind, &libc::rlimit { rlim_cur: most, rlim_max: most })
            })?;
        }
        Ok(())
    };
    // SAFETY: the closure makes only calls that are safe after a fork, and allocates nothing.
    unsafe { command.pre_exec(limit) }
}

/// Lets the child ask [`has_been_stopped`]. A SIGCONT that is blocked still has its effect, and stays pending.
pub fn remember_stops(command: &mut Command) -> &mut Command {
    // SAFETY: all zeroes are an empty set, which outlives both calls.
    let block = || unsafe {
        let mut set = mem::zeroed();
        libc::sigaddset(&mut set, libc::SIGCONT);
        check(libc::sigprocmask(libc::SIG_BLOCK, &set, std::ptr::null_mut())).map(drop)
    };
    // SAFETY: the closure makes only calls that are safe after a fork, and allocates nothing.
    unsafe { command.pre_exec(block) }
}

/// Whether this process, started with [`remember_stops`], has ever been told to go on.
pub fn has_been_stopped() -> bool {
    // SAFETY: all zeroes are an empty set, which outlives both calls.
    unsafe {
        let mut set = mem::zeroed();
        libc::sigpending(&mut set) != 0 || libc::sigismember(&set, libc::SIGCONT) != 0
    }
}

/// Whether the kernel confirms that no process has this file open for writing. If one opens it just
/// then, this process ends by SIGIO.
pub fn has_no_writer(path: &Path) -> bool {
    // SAFETY: this command takes one integer. The lease ends as the file is closed.
    let lease = |it: File| unsafe { libc::fcntl(it.as_raw_fd(), libc::F_SETLEASE, libc::F_RDLCK) };
    File::open(path).map(lease).is_ok_and(|result| result == 0)
}

/// From now on this thread, and what it spawns, waits for a core on waking instead of seizing one.
pub fn wake_without_preempting() -> io::Result<()> {
    set_scheduler(0, libc::SCHED_BATCH, 0)
}

/// From now on that thread (0 is the caller), and what it spawns, has the lowest real-time priority. Such threads run
/// in order of waking, each until it sleeps or yields, or for a tenth of a second at most.
pub fn run_in_order_of_waking(thread: u32) -> io::Result<()> {
    set_scheduler(thread, libc::SCHED_RR, 1)
}

/// Whether this thread has a real-time priority.
pub fn is_real_time() -> bool {
    // SAFETY: it takes no pointer.
    matches!(unsafe { libc::sched_getscheduler(0) }, libc::SCHED_FIFO | libc::SCHED_RR)
}

fn set_scheduler(thread: u32, policy: libc::c_int, sched_priority: libc::c_int) -> io::Result<()> {
    let parameters = libc::sched_param { sched_priority };
    // SAFETY: it only reads `parameters`, which outlives the call.
    check(unsafe { libc::sched_setscheduler(thread.cast_signed(), policy, &parameters) }).map(drop)
}

/// Gives freed heap pages back to the kernel, which glibc does not do for the middle of its heap.
pub fn release_free_memory() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes no pointer, and touches only memory that the allocator holds as free.
    unsafe {
        libc::malloc_trim(0);
    }
}

/// From now on a heap shrinks whenever much is free at its top. Otherwise glibc allows twice the largest block that
/// was ever freed, and [`release_free_memory`] reaches only the top of the main thread's heap.
pub fn keep_heaps_short() {
    #[cfg(target_env = "gnu")]
    // SAFETY: it takes no pointer.
    unsafe {
        libc::mallopt(libc::M_TRIM_THRESHOLD, 128 << 10);
    }
}
