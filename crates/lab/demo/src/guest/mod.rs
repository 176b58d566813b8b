//! One VM, or one machine outside the cloud.

mod link;
mod stack;

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use meshgate_client::Port;
use parking_lot::Mutex;
use smoltcp::iface::SocketHandle;
use smoltcp::wire::{EthernetAddress, HardwareAddress, Ipv4Cidr};
use tokio::net::UdpSocket;
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::timeout;

use self::{link::Link, stack::Stack};

const TIMEOUT: Duration = Duration::from_secs(15);
const RETRY: Duration = Duration::from_millis(200);

/// A machine with one network card. It runs until it is dropped.
pub struct Guest {
    shared: Arc<Shared>,
    driver: JoinHandle<()>,
}

struct Shared {
    stack: Mutex<Stack>,
    socket: UdpSocket,
    /// Tells the driver that the stack has something to send.
    wake: Notify,
    /// Tells those who wait for something that the driver has taken a turn.
    turned: Notify,
}

/// What a guest answers to each line that it is sent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Greeting {
    /// The guest that answered.
    pub name: String,
    /// The caller, as that guest sees it.
    pub caller: SocketAddr,
}

impl Guest {
    /// Boots a VM on `port`, at its host's VM socket, and waits for an address from DHCP.
    pub async fn boot(name: &str, port: &Port, host: SocketAddr) -> Result<Self> {
        let mac = port.mac_address.split(':').map(|byte| u8::from_str_radix(byte, 16).ok());
        let mac = mac.collect::<Option<Vec<_>>>().and_then(|bytes| bytes.try_into().ok());
        let mac = EthernetAddress(mac.context("the port has no MAC address")?);
        let link = Link::of_vm(port.id, port.host().context("the port is on no host")?, host);
        let guest = Self::start(Stack::new(name, link, mac.into())).await?;
        guest.attach(host).await?;
        guest.shared.change(Stack::start_dhcp);
        let leased = timeout(TIMEOUT, guest.shared.until(|stack| stack.address())).await;
        leased.map_err(|_| anyhow!("{name} got no address; is DHCP enabled on its subnet?"))?;
        Ok(guest)
    }

    /// Starts a machine outside the cloud, which every one of the gateways can reach.
    pub async fn outside(name: &str, address: Ipv4Addr, gateways: &[SocketAddr]) -> Result<Self> {
        let first = *gateways.first().context("no gateway has an outside socket")?;
        let mut stack = Stack::new(name, Link::of_outside(address, first), HardwareAddress::Ip);
        stack.set_address(Ipv4Cidr::new(address, 32), Some(address));
        let guest = Self::start(stack).await?;
        for &gateway in gateways {
            guest.attach(gateway).await?;
        }
        Ok(guest)
    }

    async fn start(stack: Stack) -> Result<Self> {
        let socket = UdpSocket::bind((stack.link.agent.ip(), 0)).await?;
        let shared = Arc::new(Shared {
            stack: stack.into(),
            socket,
            wake: Notify::default(),
            turned: Notify::default(),
        });
        Ok(Self { driver: tokio::spawn(shared.clone().drive()), shared })
    }

    /// Makes an agent send this guest's frames here: a moving VM plugs into its new host.
    pub async fn attach(&self, agent: SocketAddr) -> Result<()> {
        let request = self.shared.stack.lock().link.attach_to(agent);
        for _ in 0..TIMEOUT.div_duration_f32(RETRY) as u32 {
            self.shared.socket.send_to(&request, agent).await?;
            let echo =
                self.shared.until(|stack| stack.link.attached_to.take_if(|from| *from == agent));
            if timeout(RETRY, echo).await.is_ok() {
                return Ok(());
            }
        }
        Err(anyhow!("the agent at {agent} does not answer; is the cluster up?"))
    }

    /// Sends its frames to this host from now on: a moving VM resumes there.
    pub fn resume_on(&self, host: &str, agent: SocketAddr) {
        self.shared.change(|stack| stack.link.move_to(host, agent));
    }

    /// Its IP address.
    pub fn address(&self) -> Ipv4Addr {
        self.shared.stack.lock().address().unwrap_or(Ipv4Addr::UNSPECIFIED)
    }

    /// Answers connections to this TCP port from now on.
    pub fn serve(&self, port: u16) {
        self.shared.change(|stack| stack.serve(port));
    }

    /// Opens a TCP connection. Where a firewall drops it, this waits for ever.
    pub async fn connect(&self, to: SocketAddrV4) -> Result<Connection> {
        let handle = self.shared.change(|stack| stack.connect(to))?;
        let connection = Connection { shared: self.shared.clone(), handle };
        let opened = self.shared.until(|stack| {
            let socket = stack.socket(handle);
            (socket.may_send() || !socket.is_open()).then(|| socket.is_open())
        });
        opened.await.then_some(connection).with_context(|| format!("{to} refused the connection"))
    }
}

impl Drop for Guest {
    fn drop(&mut self) {
        self.driver.abort();
    }
}

/// An established TCP connection to another guest. Dropping it closes it.
pub struct Connection {
    shared: Arc<Shared>,
    handle: SocketHandle,
}

impl Connection {
    /// Closes it, and waits a moment for the other end to agree.
    pub async fn close(self) {
        self.shared.change(|stack| stack.socket(self.handle).close());
        let closed =
            self.shared.until(|stack| (!stack.socket(self.handle).is_open()).then_some(()));
        let _ = timeout(RETRY, closed).await;
    }

    /// Asks for a path by HTTP, and returns the whole answer.
    pub async fn get(self, path: &str) -> Result<String> {
        let request = format!("GET {path} HTTP/1.0\r\n\r\n");
        self.shared.change(|stack| stack.socket(self.handle).send_slice(request.as_bytes()))?;
        let mut answer = String::new();
        let complete = self.shared.until(|stack| {
            let read = stack.socket(self.handle).recv(|bytes| (bytes.len(), bytes.to_vec()));
            answer += &String::from_utf8_lossy(read.as_deref().unwrap_or_default());
            let is_whole = answer.split_once("\r\n\r\n").is_some_and(|(head, body)| {
                let length = head.lines().find_map(|it| it.strip_prefix("content-length: "));
                length.and_then(|it| it.parse().ok()) == Some(body.len())
            });
            (is_whole || read.is_err()).then_some(())
        });
        complete.await;
        self.close().await;
        Ok(answer)
    }

    /// Sends a line, and waits for the answer.
    pub async fn greet(&mut self) -> Result<Greeting> {
        self.shared.change(|stack| stack.socket(self.handle).send_slice(b"hello\n"))?;
        let mut line = Vec::new();
        let complete = self.shared.until(|stack| {
            match stack
                .socket(self.handle)
                .recv(|bytes| (bytes.len(), line.extend_from_slice(bytes)))
            {
                Ok(()) => line.ends_with(b"\n").then_some(Ok(())),
                Err(_) => Some(Err(anyhow!("the connection was reset"))),
            }
        });
        complete.await?;
        let line = String::from_utf8_lossy(&line);
        let (caller, name) = line.trim_end().split_once(' ').context("not a guest's answer")?;
        Ok(Greeting { name: name.to_owned(), caller: caller.parse()? })
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.shared.change(|stack| stack.close(self.handle));
    }
}

impl Shared {
    fn change<T>(&self, change: impl FnOnce(&mut Stack) -> T) -> T {
        let result = change(&mut self.stack.lock());
        self.wake.notify_one();
        result
    }

    async fn until<T>(&self, mut found: impl FnMut(&mut Stack) -> Option<T>) -> T {
        loop {
            let turned = self.turned.notified();
            if let Some(found) = found(&mut self.stack.lock()) {
                return found;
            }
            turned.await;
        }
    }

    async fn drive(self: Arc<Self>) {
        let mut buffer = vec![0; u16::MAX.into()];
        loop {
            let (idle, outgoing, agent) = {
                let mut stack = self.stack.lock();
                (stack.turn(), std::mem::take(&mut stack.link.outgoing), stack.link.agent)
            };
            for datagram in outgoing {
                let _ = self.socket.send_to(&datagram, agent).await;
            }
            self.turned.notify_waiters();
            if idle == Some(Duration::ZERO) {
                tokio::task::yield_now().await;
                continue;
            }
            tokio::select! {
                Ok((length, from)) = self.socket.recv_from(&mut buffer) => {
                    self.stack.lock().link.accept(&buffer[..length], from);
                }
                () = self.wake.notified() => {}
                () = tokio::time::sleep(idle.unwrap_or(TIMEOUT)) => {}
            }
        }
    }
}
