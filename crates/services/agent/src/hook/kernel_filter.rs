//! Loads `deploy/taps.nft` for a guest that starts before the host's role has, as beside a container after a reboot.

use std::{
    fs,
    io::{ErrorKind, Write},
    process::{Command, Stdio},
};

use anyhow::{Context, Result, ensure};

const SHIPPED: &str = include_str!("../../../../../deploy/taps.nft");
/// The role prefers this too.
const OPERATORS: &str = "/etc/meshgate/taps.nft";

pub fn load() -> Result<()> {
    let rules = match fs::read_to_string(OPERATORS) {
        Err(error) if error.kind() == ErrorKind::NotFound => SHIPPED.to_owned(),
        read => read.context(OPERATORS)?,
    };
    let mut nft = Command::new("nft");
    // The hook's own output is the guest's XML.
    nft.args(["-f", "-"]).stdin(Stdio::piped()).stdout(Stdio::null());
    let mut nft = nft.spawn().context("cannot run nft; install nftables beside libvirt")?;
    // If it ends early, its own words say why.
    _ = nft.stdin.take().map(|mut input| input.write_all(rules.as_bytes()));
    ensure!(nft.wait()?.success(), "nft refused the rules");
    Ok(())
}
