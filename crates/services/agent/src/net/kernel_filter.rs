//! Keeps loaded the nftables rules that guard the machine's own kernel from tenants.
//!
//! They must outlast the agent, so their tables have no owner. A reload of the machine's firewall usually begins with
//! `flush ruleset`, which deletes such tables.

use std::{
    io::{self, Write},
    process::{Command, Stdio},
    thread,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use netlink_packet_core::NetlinkBuffer;
use netlink_sys::{Socket, SocketAddr, protocols::NETLINK_NETFILTER};

/// From `linux/netfilter/nfnetlink.h` and `nf_tables.h`.
const NFNLGRP_NFTABLES: u32 = 7;
const DELETED_TABLE: u16 = 10 << 8 | 2;

const RETRY_GAP: Duration = Duration::from_secs(1);

/// Returns the pid that `nft` had.
pub fn load(rules: &str) -> Result<u32> {
    let mut nft = Command::new("nft");
    // The hook's own output is the guest's XML.
    nft.args(["-f", "-"]).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped());
    let mut nft = nft.spawn().context("cannot run nft; install nftables")?;
    // If it ends early, its own words say why.
    _ = nft.stdin.take().map(|mut input| input.write_all(rules.as_bytes()));
    let (pid, output) = (nft.id(), nft.wait_with_output()?);
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(pid)
}

/// Loads them now, and again whenever any table is deleted, from a thread of its own.
pub fn keep(rules: String) -> io::Result<()> {
    let mut news = Socket::new(NETLINK_NETFILTER)?;
    news.bind(&SocketAddr::new(0, 1 << (NFNLGRP_NFTABLES - 1)))?;
    thread::Builder::new().name("kernel-filter".into()).spawn(move || {
        let mut has_failed = false;
        loop {
            let loaded = load(&rules);
            match &loaded {
                // An error means that news was lost.
                Ok(own) => {
                    while news.recv_from_full().is_ok_and(|it| !deletes_table(&it.0, *own)) {}
                }
                Err(_) if has_failed => thread::sleep(RETRY_GAP),
                Err(error) => tracing::error!("cannot load the packet filter again: {error:#}"),
            }
            has_failed = loaded.is_err();
        }
    })?;
    Ok(())
}

/// An operator's rules may themselves delete a table before they make it. That was the process `own`.
fn deletes_table(mut messages: &[u8], own: u32) -> bool {
    while let Ok(message) = NetlinkBuffer::new_checked(messages) {
        if message.message_type() == DELETED_TABLE && message.port_number() != own {
            return true;
        }
        let length = (message.length() as usize).next_multiple_of(4);
        messages = messages.get(length..).unwrap_or_default();
    }
    false
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::net::taps::tests::enter_namespace;

    #[test]
    fn the_rules_come_back_after_each_reload_of_the_firewall() {
        if !meshgate_testkit::has_programs(&["nft"]) || !enter_namespace("reload") {
            return;
        }
        keep(include_str!("../../../../../deploy/gateway.nft").to_owned()).unwrap();
        let is_loaded = || {
            let listed = Command::new("nft").args(["list", "ruleset"]).output().unwrap();
            String::from_utf8_lossy(&listed.stdout).contains("iifname \"meshgate0\" drop")
        };
        for _ in 0..3 {
            let mut looks = (0..6_000).inspect(|_| thread::sleep(Duration::from_millis(10)));
            assert!(looks.any(|_| is_loaded()));
            load("flush ruleset\ntable inet filter {}").unwrap();
        }
    }
}
