//! The network namespace in which the kernel speaks TCP and UDP with guests. Its only device is a TUN,
//! so no packet of a guest's can get from there to the host's own network.

use std::{fs, io, net::Ipv4Addr, sync::mpsc, thread};

use anyhow::Context;
use meshgate_wire::proxy::CLIENT_PORTS;
use nix::sched::{CloneFlags, unshare};
use rustix::thread::{CapabilitySet, CapabilitySets, set_capabilities};
use socket2::{Domain, Socket, Type};
use tokio::sync::oneshot;
use tun_rs::{DeviceBuilder, SyncDevice};

/// The kernel's address in the namespace. The rest of its /8 stands for guests.
pub const KERNEL: Ipv4Addr = Ipv4Addr::new(10, 0, 0, 1);

/// Room for the first segments of a thousand replies at once.
const QUEUE_PACKETS: u32 = 16_384;

type Order = (Type, oneshot::Sender<io::Result<Socket>>);

/// A handle on the one thread that is in the namespace. A socket made there stays there.
pub struct Namespace {
    orders: mpsc::Sender<Order>,
}

impl Namespace {
    /// Makes the namespace, and runs `prepare` in it with the caller's capabilities. Its thread then has none.
    pub fn create<T: Send + 'static>(
        prepare: fn() -> io::Result<T>,
    ) -> anyhow::Result<(Self, SyncDevice, T)> {
        let ((orders, incoming), (done, made)) = (mpsc::channel::<Order>(), mpsc::channel());
        thread::Builder::new().name("namespace".into()).spawn(move || {
            let all = enter().and_then(|tun| Ok((tun, prepare()?, drop_capabilities()?)));
            _ = done.send(all);
            for (kind, reply) in incoming {
                _ = reply.send(Socket::new(Domain::IPV4, kind.nonblocking(), None));
            }
        })?;
        let (tun, prepared, ()) = made.recv()??;
        Ok((Self { orders }, tun, prepared))
    }

    /// A socket in the namespace that does not block.
    pub async fn socket(&self, kind: Type) -> io::Result<Socket> {
        let (reply, socket) = oneshot::channel();
        _ = self.orders.send((kind, reply));
        socket.await.map_err(io::Error::other)?
    }
}

fn enter() -> anyhow::Result<SyncDevice> {
    unshare(CloneFlags::CLONE_NEWNET)
        .context("cannot make a network namespace, which needs CAP_SYS_ADMIN")?;
    let tun = DeviceBuilder::new().ipv4(KERNEL, 8, None).build_sync();
    let tun =
        tun.context("cannot make a TUN device, which needs CAP_NET_ADMIN and /dev/net/tun")?;
    // Linux refuses this in an unprivileged container. TCP then sends again what a burst has lost.
    if let Err(error) = tun.set_tx_queue_len(QUEUE_PACKETS) {
        tracing::warn!(%error, "the proxy's device keeps its short queue");
    }
    let ports = format!("{} {}", CLIENT_PORTS.start(), CLIENT_PORTS.end());
    fs::write("/proc/sys/net/ipv4/ip_local_port_range", ports)
        // For ports 53 and 80, which a user other than root could not bind.
        .and_then(|()| fs::write("/proc/sys/net/ipv4/ip_unprivileged_port_start", "0"))
        // It would tell a guest that the bytes have come which `unanswered` holds back.
        .and_then(|()| fs::write("/proc/sys/net/ipv4/tcp_dsack", "0"))
        .context("cannot write /proc/sys/net in the proxy's own namespace")?;
    Ok(tun)
}

/// Those of the calling thread, and so of the threads that it starts later.
pub fn drop_capabilities() -> io::Result<()> {
    let none = CapabilitySet::empty();
    let sets = CapabilitySets { effective: none, permitted: none, inheritable: none };
    Ok(set_capabilities(None, sets)?)
}
