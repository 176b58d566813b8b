//! A proxy's network namespace, whose only device leads to its port. The agent attaches to the other end as to any guest's.
//!
//! Nothing but this handle and the proxy's processes keeps the namespace, so it cannot be left behind.

use std::{
    fmt::Write as _,
    fs::{self, File},
    io::{self, Write},
    net::IpAddr,
    os::fd::AsFd,
    process::{Command, Stdio},
    sync::Arc,
    thread,
};

use anyhow::{Context, ensure};
use meshgate_model::ObjectRef;
use meshgate_wire::web::ProxyPort;
use nix::sched::{CloneFlags, unshare};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};
use tokio::sync::oneshot;

const SETTINGS: [(&str, &str); 8] = [
    // HAProxy has no privileges, and listens before its device is there.
    ("ipv4/ip_unprivileged_port_start", "0"),
    ("ipv4/ip_nonlocal_bind", "1"),
    ("ipv6/ip_nonlocal_bind", "1"),
    // Short connections would leave it no port towards a member.
    ("ipv4/tcp_tw_reuse", "1"),
    // Every address and route comes from the config.
    ("ipv6/conf/default/disable_ipv6", "0"),
    ("ipv6/conf/default/accept_ra", "0"),
    ("ipv6/conf/default/accept_dad", "0"),
    ("ipv4/conf/default/accept_redirects", "0"),
];

#[derive(Clone)]
pub struct Namespace(Arc<File>);

impl Namespace {
    /// An empty one. Any earlier device of this port goes, since the kernel takes its time over a namespace that has ended.
    pub async fn create(port: ObjectRef) -> anyhow::Result<Self> {
        on_own_thread(move || {
            if has_device(port) {
                _ = ip(&format!("link del {}\n", port.tap_name()));
            }
            unshare(CloneFlags::CLONE_NEWNET)
                .context("cannot make a network namespace, which needs CAP_SYS_ADMIN")?;
            for (name, value) in SETTINGS {
                let path = format!("/proc/sys/net/{name}");
                match fs::write(&path, value) {
                    // The kernel has no IPv6.
                    Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                    written => written.with_context(|| format!("cannot write {path}"))?,
                }
            }
            Ok(Self(File::open("/proc/thread-self/ns/net")?.into()))
        })
        .await
    }

    pub fn of_process(pid: i32) -> io::Result<Self> {
        Ok(Self(File::open(format!("/proc/{pid}/ns/net"))?.into()))
    }

    /// Runs `work` on a thread that is in it, and that ends afterwards.
    pub async fn within<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let file = self.0.clone();
        on_own_thread(move || {
            move_into_link_name_space(file.as_fd(), Some(LinkNameSpaceType::Network))?;
            work()
        })
        .await
    }

    /// Makes the device if it is missing, and brings it in line with the port. That breaks no connection.
    pub async fn plug(&self, port: &ProxyPort) -> anyhow::Result<()> {
        let (ProxyPort { mac, mtu, .. }, device) = (port, port.port.tap_name());
        let (mut inner, mut outer) = (String::new(), String::new());
        if !has_device(port.port) {
            let here = rustix::thread::gettid().as_raw_pid();
            writeln!(inner, "link add eth0 type veth peer name {device} netns {here}")?;
        }
        writeln!(inner, "link set eth0 address {mac} mtu {mtu} up")?;
        for &address in &port.addresses {
            writeln!(inner, "address replace {address} dev eth0")?;
        }
        let has_family =
            |vip: &&IpAddr| port.addresses.iter().any(|it| it.is_ipv4() == vip.is_ipv4());
        for vip in port.proxy.vips.iter().filter(has_family) {
            let (next_hop, all) =
                (port.proxy.next_hop, if vip.is_ipv4() { "0.0.0.0/0" } else { "::/0" });
            writeln!(inner, "neighbour replace {vip} lladdr {next_hop} dev eth0 nud permanent")?;
            writeln!(inner, "route replace {all} via {vip} dev eth0 onlink")?;
        }
        self.within(move || ip(&inner)).await?;
        // The host's own kernel has no business on it.
        writeln!(outer, "link set {device} mtu {mtu} arp off multicast off up")?;
        on_own_thread(move || {
            _ = fs::write(format!("/proc/sys/net/ipv6/conf/{device}/disable_ipv6"), "1");
            ip(&outer)
        })
        .await
    }
}

pub fn has_device(port: ObjectRef) -> bool {
    meshgate_sys::tun::index(&port.tap_name()).is_some()
}

/// A pool's thread would stay in whatever namespaces the work has entered.
async fn on_own_thread<T: Send + 'static>(
    work: impl FnOnce() -> anyhow::Result<T> + Send + 'static,
) -> anyhow::Result<T> {
    let (done, result) = oneshot::channel();
    thread::Builder::new().spawn(move || _ = done.send(work())).context("cannot start a thread")?;
    result.await?
}

fn ip(commands: &str) -> anyhow::Result<()> {
    let mut ip = Command::new("ip");
    let ip = ip.args(["-batch", "-"]).stdin(Stdio::piped()).stderr(Stdio::piped());
    let mut ip = ip.spawn().context("cannot run ip; install iproute2")?;
    // If it ends early, its own words say why.
    _ = ip.stdin.take().map(|mut input| input.write_all(commands.as_bytes()));
    let output = ip.wait_with_output()?;
    let said = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "cannot set up its device: {}", said.trim());
    Ok(())
}
