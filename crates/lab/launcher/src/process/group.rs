//! A process group that is killed when the launcher ends, however it ends.
//!
//! A small shell, the janitor, reads a pipe that only the launcher holds open. When the pipe
//! closes, it kills the group, stopped members and grandchildren included, and removes the
//! runtime folder. Unlike a parent-death signal, this does not depend on which thread started
//! a child, and lets children be started by `posix_spawn`, which does not copy page tables.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};

/// A dying process may still add a file, hence the second try.
const JANITOR: &str = r#"
trap '' HUP INT TERM
read -r _
kill -s KILL -- "-$1"
rm -rf -- "$2" || { sleep 1; rm -rf -- "$2"; }
"#;

#[derive(Debug)]
pub(crate) struct Group {
    /// Has exited, but until it is waited for, it keeps the group's id in being and in our hands.
    leader: Child,
    janitor: Child,
}

impl Group {
    pub fn new(runtime_folder: &Path) -> Result<Self> {
        let leader = shell(":").stdin(Stdio::null()).spawn().context("cannot run /bin/sh")?;
        let janitor = shell(JANITOR)
            .arg("meshgate-janitor")
            .arg(leader.id().to_string())
            .arg(runtime_folder)
            .stdin(Stdio::piped())
            .spawn()?;
        Ok(Self { leader, janitor })
    }

    /// Makes `command` start as a member.
    pub fn adopt(&self, command: &mut Command) {
        command.process_group(self.leader.id().cast_signed());
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        // Waiting closes the pipe first.
        let _ = self.janitor.wait();
        let _ = self.leader.wait();
    }
}

/// In a group of its own, where the terminal's Ctrl-C does not reach it.
fn shell(script: &str) -> Command {
    let mut command = Command::new("/bin/sh");
    command.args(["-c", script]).process_group(0).stdout(Stdio::null()).stderr(Stdio::null());
    command
}
