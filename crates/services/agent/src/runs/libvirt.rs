//! Whether the libvirt daemon that runs now calls the hook.
//!
//! The hook leaves a file for each daemon that calls it. So a daemon that was started again without
//! the hook, as in a container that has lost a mount, is not mistaken for the one before.

use std::{
    fs,
    io::{self, ErrorKind},
    path::{Path, PathBuf},
};

use super::{
    Process,
    report::{create_readable, make_folder},
};

/// Written by libvirtd and by virtqemud alike, after they have called their `daemon` hook.
const DRIVER_PID_FILE: &str = "/run/libvirt/qemu/driver.pid";

const PREFIX: &str = "called-by.";

fn announcement(folder: &Path, daemon: Process) -> PathBuf {
    folder.join(format!("{PREFIX}{}.{}", daemon.pid, daemon.start))
}

/// Records that `daemon` calls the hook, and forgets the daemons that have ended.
pub fn announce_hook(folder: &Path, daemon: Process) -> io::Result<()> {
    make_folder(folder)?;
    for entry in fs::read_dir(folder)?.flatten() {
        let name = entry.file_name();
        let pid = name.to_str().and_then(|it| it.strip_prefix(PREFIX)?.split('.').next());
        if pid.and_then(|it| it.parse().ok()).is_some_and(|pid| Process::with_pid(pid).is_err()) {
            let _ = fs::remove_file(entry.path());
        }
    }
    match create_readable(&announcement(folder, daemon)) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => Err(error),
        _ => Ok(()),
    }
}

/// `false` on a machine where libvirt's QEMU driver is not running.
pub fn is_hook_missing(folder: &Path) -> bool {
    is_unannounced(folder, DRIVER_PID_FILE.as_ref())
}

fn is_unannounced(folder: &Path, pid_file: &Path) -> bool {
    Process::from_pid_file(pid_file).is_ok_and(|daemon| !announcement(folder, daemon).exists())
}

#[cfg(test)]
mod tests {
    use std::process::{self, Command};

    use super::*;

    #[test]
    fn the_hook_is_missing_until_the_running_daemon_has_called_it() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, pid_file) = (dir.path().join("runs"), dir.path().join("driver.pid"));
        assert!(!is_unannounced(&folder, &pid_file), "the machine has no libvirt");

        let mut earlier = Command::new("sleep").arg("600").spawn().unwrap();
        announce_hook(&folder, Process::with_pid(earlier.id()).unwrap()).unwrap();
        earlier.kill().and_then(|()| earlier.wait()).unwrap();
        fs::write(&pid_file, process::id().to_string()).unwrap();
        assert!(is_unannounced(&folder, &pid_file));

        announce_hook(&folder, Process::with_pid(process::id()).unwrap()).unwrap();
        assert!(!is_unannounced(&folder, &pid_file));
        assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
    }
}
