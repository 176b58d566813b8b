//! What a folder remembers from one `up` to the next.

use std::fs;
use std::net::{IpAddr, Ipv6Addr};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use meshgate_launcher::{Layout, Loopback, PortRange, Shape};
use serde::{Deserialize, Serialize};

const SETTINGS_FILE: &str = "settings.json";

/// The size of a cluster. What is left out stays as it was the last time.
#[derive(clap::Args)]
pub struct Size {
    /// How many hosts [default: 4]
    #[arg(long, value_name = "N")]
    hosts: Option<usize>,
    /// How many gateways [default: 2]
    #[arg(long, value_name = "N")]
    gateways: Option<usize>,
    /// How many store members: 1, 3 or 5 [default: 3]
    #[arg(long, value_name = "N")]
    store_replicas: Option<usize>,
    /// The ports to use, on the cluster's own 127.x.y.z address [default: 7100-16383]
    #[arg(long, value_name = "FIRST-LAST")]
    ports: Option<PortRange>,
    /// Use ::1 instead of that address, to try an IPv6 underlay
    #[arg(long)]
    ipv6_underlay: bool,
}

#[derive(Serialize, Deserialize)]
struct Settings {
    address: std::net::Ipv4Addr,
    #[serde(default)]
    ipv6_underlay: bool,
    ports: PortRange,
    hosts: usize,
    gateways: usize,
    store_replicas: usize,
}

/// Lays out the cluster in `dir`, on the addresses that its store already knows, if any.
pub fn lay_out(dir: &Path, size: &Size) -> Result<(Layout, Loopback)> {
    let path = dir.join(SETTINGS_FILE);
    let (settings, loopback) = if path.exists() {
        let saved = serde_json::from_slice(&fs::read(&path)?);
        let saved: Settings = saved.with_context(|| format!("cannot read {}", path.display()))?;
        let loopback = Loopback::lock(saved.address)?;
        (size.applied_to(saved)?, loopback)
    } else {
        let loopback = Loopback::any()?;
        (size.or_defaults(&loopback)?, loopback)
    };
    let shape = Shape::new(settings.hosts, settings.gateways, settings.store_replicas);
    let machine = if settings.ipv6_underlay {
        IpAddr::V6(Ipv6Addr::LOCALHOST).into()
    } else {
        loopback.machine()
    };
    let layout = Layout::plan(&shape, &[machine], settings.ports)?;
    fs::write(&path, serde_json::to_string_pretty(&settings)?)?;
    Ok((layout, loopback))
}

impl Size {
    fn or_defaults(&self, loopback: &Loopback) -> Result<Settings> {
        let store_replicas = self.store_replicas.unwrap_or(3);
        ensure!([1, 3, 5].contains(&store_replicas), "--store-replicas must be 1, 3 or 5");
        Ok(Settings {
            address: loopback.address(),
            ipv6_underlay: self.ipv6_underlay,
            ports: self.ports.unwrap_or_default(),
            hosts: self.hosts.unwrap_or(4),
            gateways: self.gateways.unwrap_or(2),
            store_replicas,
        })
    }

    fn applied_to(&self, saved: Settings) -> Result<Settings> {
        unchanged("--gateways", self.gateways, saved.gateways)?;
        unchanged("--store-replicas", self.store_replicas, saved.store_replicas)?;
        unchanged("--ipv6-underlay", self.ipv6_underlay.then_some(true), saved.ipv6_underlay)?;
        unchanged("--ports", self.ports, saved.ports)?;
        Ok(Settings { hosts: self.hosts.unwrap_or(saved.hosts), ..saved })
    }
}

fn unchanged<T: PartialEq + std::fmt::Display>(
    flag: &str,
    given: Option<T>,
    saved: T,
) -> Result<()> {
    let same = given.is_none_or(|given| given == saved);
    ensure!(same, "this cluster was made with {flag} {saved}; keep that, or use another --dir");
    Ok(())
}
