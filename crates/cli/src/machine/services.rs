//! Gives a machine's credentials to its services' users, and starts its systemd units.

use std::net::{IpAddr, UdpSocket};
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use meshgate_issuer::{API_SERVER_FILES, Kind, Role};

use super::CONFIG_DIR;
use super::folder::Folder;

#[derive(clap::Args)]
pub struct Services {
    #[command(flatten)]
    pub folder: Folder,
    /// Only write the files: give them to no other user, and start no unit
    #[arg(long)]
    files_only: bool,
    /// Give the files to the services' users, and start no unit; the container image sets this
    #[arg(long, env = "MESHGATE_NO_UNITS")]
    no_units: bool,
}

impl Services {
    /// Fails now for what would otherwise fail after the machine has taken its name.
    pub fn check(&self, kind: Kind, address: IpAddr) -> Result<()> {
        let is_own = !address.is_unspecified() && UdpSocket::bind((address, 0)).is_ok();
        ensure!(is_own, "{address} is not an address of this machine");
        if self.files_only || self.no_units {
            return Ok(());
        }
        let is_standard = self.folder.path == Path::new(CONFIG_DIR);
        ensure!(is_standard, "the units read {CONFIG_DIR}, so --config-dir needs --files-only");
        let (unit, package) = match kind {
            Kind::Control => ("meshgate-store.service", "meshgate-control"),
            Kind::Host | Kind::Gateway => ("meshgate-host.service", "meshgate-agent"),
        };
        let state = run("systemctl", &["show", "--property=LoadState", "--value", unit])?;
        ensure!(state.trim() == "loaded", "systemd has no {unit}; install the package {package}");
        Ok(())
    }

    /// Starts the units of these roles, and `more`, now and at every boot. If the credentials `are_new`,
    /// units that run are restarted.
    pub fn start(&self, roles: &[Role], more: &[&str], are_new: bool) -> Result<()> {
        if self.files_only {
            return Ok(());
        }
        let folder = self.folder.path.display();
        let give = |owner, name| run("chown", &["-R", owner, &format!("{folder}/{name}")]);
        for &role in roles {
            give(if role == Role::Relay { "meshgate-relay:" } else { "meshgate:" }, role.name())?;
        }
        for name in API_SERVER_FILES.into_iter().filter(|_| roles.contains(&Role::Api)) {
            give(":meshgate", name)?;
        }
        if self.no_units {
            return Ok(());
        }
        let units = Vec::from_iter(roles.iter().map(|role| format!("meshgate-{}", role.name())));
        let mut units = Vec::from_iter(units.iter().map(String::as_str));
        units.extend(more.iter().chain(&["meshgate-renew.timer"]));
        for verb in ["enable", if are_new { "restart" } else { "start" }] {
            run("systemctl", &[&[verb], &units[..]].concat())?;
        }
        if are_new && roles.contains(&Role::Host) {
            // libvirt finds its hooks only when it starts, and the others their address. A pattern may match no unit.
            let units = [
                "[l]ibvirtd.service",
                "[v]irtqemud.service",
                "[m]eshgate-proxy.service",
                "[m]eshgate-web.service",
            ];
            run("systemctl", &[&["try-restart"], &units[..]].concat())?;
        }
        Ok(())
    }
}

pub fn run(program: &str, arguments: &[&str]) -> Result<String> {
    let failed = || format!("`{program} {}` failed", arguments.join(" "));
    let output = Command::new(program).args(arguments).output().with_context(failed)?;
    let said = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "{}: {}", failed(), said.trim());
    Ok(String::from_utf8_lossy(&output.stdout).into())
}
