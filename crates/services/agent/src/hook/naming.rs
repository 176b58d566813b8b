//! Names a guest that is running already.
//!
//! A hook that called libvirt would deadlock it, so a process of its own does that. It submits the
//! report only afterwards: until then a migration would carry an earlier run's name.

use std::{
    env,
    fs::File,
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use anyhow::{Context, ensure};
use uuid::Uuid;

use super::{
    HookArgs, STATE_FOLDER,
    domain::{Domain, NAMESPACE, PREFIX},
};
use crate::runs::{Name, Origin, Report};

/// A daemon that is down for longer starts the naming again when it reconnects.
const TRIES: u32 = 30;
const PAUSE: Duration = Duration::from_secs(1);

pub(super) fn lock_file(guest: Uuid) -> PathBuf {
    Path::new(STATE_FOLDER).join(format!("{guest}.lock"))
}

/// Returns at once, and does nothing if the process has a report.
pub(super) fn start(args: &HookArgs, report: &Report) -> anyhow::Result<()> {
    if is_reported(args, report) {
        return Ok(());
    }
    // libvirt waits until the hook's output is closed, so the child must not share that.
    let log =
        File::options().append(true).create(true).open(Path::new(STATE_FOLDER).join("log"))?;
    let mut command = Command::new(env::current_exe()?);
    command.args(["hook", "--name", &args.name, "--runs"]).arg(&args.runs).arg("name");
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(log).process_group(0);
    let input = command.spawn()?.stdin.context("the child has no input")?;
    Ok(serde_json::to_writer(input, report)?)
}

fn is_reported(args: &HookArgs, report: &Report) -> bool {
    let mut all = Report::files_in(&args.runs).filter_map(|path| Report::read(&path).ok());
    all.any(|other| other.process == report.process && other.run.host == args.name)
}

pub(super) fn name_and_submit(args: &HookArgs, report: Report) -> anyhow::Result<()> {
    let guest = report.server.context("the report names no guest")?;
    let Some(qemu) = report.process.open()? else { return Ok(()) };
    // The child of a boot may still be trying when the daemon comes back and starts another.
    let lock = File::create(lock_file(guest))?;
    lock.lock()?;
    let mut result = Ok(());
    for _ in 0..TRIES {
        if qemu.has_ended() || is_reported(args, &report) {
            return Ok(());
        }
        result = set_name(args, guest, &report).and_then(|it| Ok(it.submit(&args.runs)?));
        if result.is_ok() {
            break;
        }
        thread::sleep(PAUSE);
    }
    result.with_context(|| format!("cannot name the guest {guest}, so it has no NAT"))
}

/// Returns the report that is true of the guest.
fn set_name(args: &HookArgs, guest: Uuid, report: &Report) -> anyhow::Result<Report> {
    let (guest, mut report) = (guest.to_string(), report.clone());
    // This waits for the start to finish, and only then is its reason known.
    let xml = virsh(&["dumpxml", &guest])?;
    // Newer libvirt reverts to a snapshot with the command line of a boot.
    if virsh(&["domstate", "--reason", &guest])?.contains("snapshot") {
        report.run = Name::after(Domain::parse(&xml)?.name.as_ref(), &args.name);
        report.start = Origin::Unknown;
    }
    let element = format!(r#"<run name="{}"/>"#, report.run);
    virsh(&["metadata", &guest, NAMESPACE, "--live", "--key", PREFIX, "--set", &element])?;
    Ok(report)
}

fn virsh(arguments: &[&str]) -> anyhow::Result<String> {
    let mut command = Command::new("virsh");
    command.env("LC_ALL", "C").args(["--connect", "qemu:///system"]).args(arguments);
    let output = command.output().context("cannot run virsh")?;
    ensure!(output.status.success(), "virsh: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8(output.stdout)?)
}
