//! Starts HAProxy without ever giving it a privilege, since it reads a tenant's certificates and clients' bytes.
//!
//! It has a user of its own, and sees only its jail and the machine's programs. HAProxy then forbids itself to fork.

use std::{
    fs::{self, File},
    os::unix::{fs::symlink, process::CommandExt},
    path::{Path, PathBuf},
    process::{Child, Command},
};

use anyhow::{Context, ensure};
use nix::sched::{CloneFlags, unshare};
use rustix::{
    mount::{MountPropagationFlags, mount_bind, mount_bind_recursive, mount_change},
    process::{Resource, chdir, chroot, getrlimit},
    thread::{self, CapabilitySet, CapabilitySets, CpuSet},
};

use crate::Limits;

/// Where programs and their libraries are. Most machines have all but the first as links.
const PROGRAMS: [&str; 3] = ["usr", "lib", "lib64"];
const DEVICES: [&str; 2] = ["dev/null", "dev/urandom"];

/// HAProxy lowers its limit of connections to fit.
const FILES_PER_MIB: u64 = 32;

/// Each thread's stack counts against the limit of memory, used or not.
const STACK_BYTES: u64 = 512 << 10;

/// Its path without links, as a jail has it.
pub fn find_haproxy(path: &Path) -> anyhow::Result<PathBuf> {
    let found = fs::canonicalize(path).with_context(|| {
        format!("cannot find {}; install the package haproxy, or give --haproxy", path.display())
    })?;
    ensure!(found.starts_with("/usr"), "--haproxy must be under /usr: a proxy sees nothing else");
    Ok(found)
}

/// The calling thread is left in the jail, so it must end afterwards.
pub fn spawn(
    mut command: Command,
    jail: &Path,
    user: u32,
    limits: Limits,
) -> anyhow::Result<Child> {
    enter(jail).context("cannot make its jail, which needs CAP_SYS_ADMIN and CAP_SYS_CHROOT")?;
    pin(user, limits)?;
    // Ambient capabilities would outlast the change of user.
    let own = thread::capabilities(None)?;
    thread::set_capabilities(None, CapabilitySets { inheritable: CapabilitySet::empty(), ..own })?;
    thread::set_no_new_privs(true)?;
    let most_files = getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX);
    let files = most_files.min(FILES_PER_MIB * u64::from(limits.proxy_memory_mib));
    meshgate_sys::limit_child(&mut command, files, limits.memory_bytes(), STACK_BYTES);
    // Each further arena of glibc's would take 64 MiB of that limit.
    command.env_clear().env("MALLOC_ARENA_MAX", "1").uid(user).gid(user).process_group(0);
    command.spawn().context("cannot start HAProxy as a user of its own")
}

fn enter(jail: &Path) -> anyhow::Result<()> {
    unshare(CloneFlags::CLONE_FS | CloneFlags::CLONE_NEWNS | CloneFlags::CLONE_NEWIPC)?;
    rustix::process::umask(rustix::fs::Mode::from_raw_mode(0o022));
    // The machine's unmounts reach this copy, and no mount here reaches the machine.
    mount_change("/", MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC)?;
    for name in PROGRAMS {
        let (outer, inner) = (Path::new("/").join(name), jail.join(name));
        match fs::read_link(&outer) {
            Ok(_) if inner.is_symlink() => {}
            Ok(target) => symlink(target, inner)?,
            Err(_) if outer.exists() => {
                fs::create_dir_all(&inner)?;
                mount_bind_recursive(outer, inner)?;
            }
            Err(_) => {}
        }
    }
    fs::create_dir_all(jail.join("dev"))?;
    for name in DEVICES {
        File::create(jail.join(name))?;
        mount_bind(Path::new("/").join(name), jail.join(name))?;
    }
    chroot(jail)?;
    Ok(chdir("/")?)
}

/// All of a proxy's processes share the same few cores, however many its edits have left.
fn pin(user: u32, limits: Limits) -> anyhow::Result<()> {
    let (allowed, mut chosen) = (thread::sched_getaffinity(None)?, CpuSet::new());
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&it| allowed.is_set(it)));
    let own = cores.iter().cycle().skip(user as usize % cores.len());
    own.take(usize::from(limits.proxy_threads) + 1).for_each(|&it| chosen.set(it));
    Ok(thread::sched_setaffinity(None, &chosen)?)
}
