//! Prepares the machine for a role, and starts it with no more privileges than it needs.

use std::fs::{self, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::os::unix::net::UnixDatagram;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{self, Gid, Pid, Resource, Rlimit, Uid};
use rustix::thread::{self, CapabilitySet, CapabilitySets};

use super::plan::Plan;
use super::watch::{NOTIFY_SOCKET, Running};
use crate::machine::services::run;

/// A relay has three streams for each of its agents, and a host a socket for each of its VMs.
const OPEN_FILES: u64 = 65_536;

pub fn start(mut plan: Plan) -> Result<Running> {
    let owner = fs::metadata(&plan.credentials).with_context(|| {
        format!("cannot use {}; does this machine have that role?", plan.credentials.display())
    })?;
    let user =
        (process::geteuid().is_root() && owner.uid() != 0).then(|| (owner.uid(), owner.gid()));
    for (folder, mode) in &plan.folders {
        make_folder(folder, *mode, user)
            .with_context(|| format!("cannot make {}", folder.display()))?;
    }
    if let Some(rules) = &plan.filter {
        load_filter(rules)
            .context("cannot load the packet filter; that takes nft and CAP_NET_ADMIN")?;
    }
    plan.outside_device.map(forward_for).transpose()?;
    raise_file_limit().context("cannot raise the limit of open files")?;
    if let Some(user) = user {
        let capabilities = plan.capabilities.unwrap_or(CapabilitySet::empty());
        become_user(user, capabilities)
            .with_context(|| format!("cannot run as user {}, with {capabilities:?}", user.0))?;
    }
    thread::set_no_new_privs(true)?;

    plan.relays.iter_mut().try_for_each(|it| it.write())?;
    let mut command = Command::new(&plan.program);
    command.args(&plan.arguments).envs(&plan.settings).env_remove(NOTIFY_SOCKET);
    let watchdog = plan.watchdog.as_deref().map(|path| {
        command.env(NOTIFY_SOCKET, path);
        _ = fs::remove_file(path);
        UnixDatagram::bind(path).with_context(|| format!("cannot make {}", path.display()))
    });
    let watchdog = watchdog.transpose()?;
    process::set_child_subreaper((!plan.leaves_children).then(process::getpid))?;
    let child = meshgate_sys::die_with_parent(&mut command).spawn();
    let child = child.with_context(|| format!("cannot run {}", plan.program.display()))?;
    keep_only(CapabilitySet::empty())?;
    Ok(Running { role: Pid::from_child(&child), watchdog, plan })
}

/// One that exists is left as it is, but for its owner: systemd has made it, or a volume is mounted there.
fn make_folder(path: &Path, mode: u32, user: Option<(u32, u32)>) -> io::Result<()> {
    if !path.exists() {
        fs::create_dir_all(path)?;
        fs::set_permissions(path, Permissions::from_mode(mode))?;
    }
    match user {
        Some((user, group)) if fs::metadata(path)?.uid() != user => {
            fs::set_permissions(path, Permissions::from_mode(mode))?;
            chown(path, Some(user), Some(group))
        }
        _ => Ok(()),
    }
}

fn load_filter(rules: &str) -> Result<()> {
    let mut nft = Command::new("nft");
    let mut nft = nft.args(["-f", "-"]).stdin(Stdio::piped()).stderr(Stdio::piped()).spawn()?;
    // If it ends early, its own words say why.
    _ = nft.stdin.take().map(|mut input| input.write_all(rules.as_bytes()));
    let output = nft.wait_with_output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(())
}

/// The device outlives the agent, so the routes that the agent gives it do too.
fn forward_for(device: &str) -> Result<()> {
    const FORWARDING: &str = "/proc/sys/net/ipv4/ip_forward";
    if run("ip", &["link", "show", device]).is_err() {
        run("ip", &["tuntap", "add", device, "mode", "tun", "multi_queue"])?;
    }
    run("ip", &["link", "set", device, "up"])?;
    // A container may only read this, unless it is privileged.
    if fs::read_to_string(FORWARDING)?.trim() != "1" {
        let advice = "cannot turn on forwarding; set net.ipv4.ip_forward=1 on this machine";
        fs::write(FORWARDING, "1").context(advice)?;
    }
    Ok(())
}

fn raise_file_limit() -> io::Result<()> {
    let Rlimit { current, maximum } = process::getrlimit(Resource::Nofile);
    let wanted = OPEN_FILES.min(maximum.unwrap_or(u64::MAX));
    let current = current.map(|it| it.max(wanted));
    Ok(process::setrlimit(Resource::Nofile, Rlimit { current, maximum })?)
}

/// The programs that this thread then starts have the `capabilities` too.
fn become_user((user, group): (u32, u32), capabilities: CapabilitySet) -> io::Result<()> {
    let (user, group) = (Uid::from_raw(user), Gid::from_raw(group));
    thread::set_keep_capabilities(true)?;
    thread::set_thread_groups(&[])?;
    thread::set_thread_res_gid(group, group, group)?;
    thread::set_thread_res_uid(user, user, user)?;
    keep_only(capabilities)?;
    Ok(capabilities
        .iter()
        .try_for_each(|it| thread::configure_capability_in_ambient_set(it, true))?)
}

fn keep_only(set: CapabilitySet) -> io::Result<()> {
    let sets = CapabilitySets { effective: set, permitted: set, inheritable: set };
    Ok(thread::set_capabilities(None, sets)?)
}
