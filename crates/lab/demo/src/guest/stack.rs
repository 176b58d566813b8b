//! A guest's TCP stack, with its DHCP client and its one kind of server.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use anyhow::Result;
use smoltcp::iface::{Config, Interface, SocketHandle, SocketSet};
use smoltcp::socket::{dhcpv4, tcp};
use smoltcp::time::Instant;
use smoltcp::wire::{HardwareAddress, Ipv4Cidr};

use super::link::Link;

const SOCKET_BUFFER_BYTES: usize = 4096;
/// Listening sockets for each served port; each takes one connection.
const BACKLOG: usize = 8;
/// Short, so that a guest has its address as soon as its host has its port.
const DISCOVER_RETRY: Duration = Duration::from_millis(3);
const REQUEST_RETRY: Duration = Duration::from_millis(200);
/// After an ARP request, smoltcp sends no other for this long, even once it is answered.
const ARP_SILENCE: Duration = Duration::from_secs(1);
/// A caller that vanished is forgotten after this long with data unacknowledged.
const SERVER_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) struct Stack {
    pub link: Link,
    name: String,
    interface: Interface,
    sockets: SocketSet<'static>,
    dhcp: Option<SocketHandle>,
    served_ports: Vec<u16>,
    servers: Vec<SocketHandle>,
    /// Closed by their owners, and kept until they have said so.
    closing: Vec<SocketHandle>,
    next_port: u16,
}

impl Stack {
    pub fn new(name: &str, mut link: Link, hardware: HardwareAddress) -> Self {
        let mut config = Config::new(hardware);
        config.random_seed = rand::random();
        Self {
            name: name.to_owned(),
            interface: Interface::new(config, &mut link, Instant::now()),
            link,
            sockets: SocketSet::new(Vec::new()),
            dhcp: None,
            served_ports: Vec::new(),
            servers: Vec::new(),
            closing: Vec::new(),
            next_port: rand::random(),
        }
    }

    pub fn start_dhcp(&mut self) {
        let mut client = dhcpv4::Socket::new();
        let mut retry = client.get_retry_config();
        (retry.discover_timeout, retry.initial_request_timeout) =
            (DISCOVER_RETRY.into(), REQUEST_RETRY.into());
        client.set_retry_config(retry);
        self.dhcp = Some(self.sockets.add(client));
    }

    pub fn set_address(&mut self, address: Ipv4Cidr, router: Option<Ipv4Addr>) {
        self.interface
            .update_ip_addrs(|addresses| *addresses = [address.into()].into_iter().collect());
        if let Some(router) = router {
            let _ = self.interface.routes_mut().add_default_ipv4_route(router);
        }
    }

    pub fn address(&self) -> Option<Ipv4Addr> {
        self.interface.ipv4_addr()
    }

    pub fn serve(&mut self, port: u16) {
        self.served_ports.push(port);
    }

    pub fn connect(&mut self, to: SocketAddrV4) -> Result<SocketHandle> {
        self.next_port = self.next_port.wrapping_add(1) | 0x8000;
        let mut socket = new_socket();
        socket.connect(self.interface.context(), to, self.next_port)?;
        Ok(self.sockets.add(socket))
    }

    pub fn socket(&mut self, handle: SocketHandle) -> &mut tcp::Socket<'static> {
        self.sockets.get_mut(handle)
    }

    pub fn close(&mut self, handle: SocketHandle) {
        self.socket(handle).close();
        self.closing.push(handle);
    }

    /// Does all that is due, and says how long nothing more will be.
    pub fn turn(&mut self) -> Option<Duration> {
        self.refill_backlog();
        self.interface.poll(self.now(), &mut self.link, &mut self.sockets);
        self.take_lease();
        self.answer_callers();
        for handles in [&mut self.servers, &mut self.closing] {
            let is_over =
                |sockets: &SocketSet, handle| !sockets.get::<tcp::Socket>(handle).is_open();
            let (over, open): (Vec<_>, _) =
                handles.iter().partition(|&&h| is_over(&self.sockets, h));
            *handles = open;
            over.into_iter().for_each(|handle| drop(self.sockets.remove(handle)));
        }
        self.interface.poll_delay(self.now(), &self.sockets).map(Duration::from)
    }

    /// The clock skips each ARP silence, which would otherwise be timed as Meshgate's.
    fn now(&self) -> Instant {
        Instant::now() + (ARP_SILENCE * self.link.arp_frames).into()
    }

    fn take_lease(&mut self) {
        let event = self.dhcp.and_then(|dhcp| self.sockets.get_mut::<dhcpv4::Socket>(dhcp).poll());
        if let Some(dhcpv4::Event::Configured(lease)) = event {
            let (address, router) = (lease.address, lease.router);
            self.set_address(address, router);
        }
    }

    fn refill_backlog(&mut self) {
        for &port in &self.served_ports {
            let servers =
                self.servers.iter().map(|&handle| self.sockets.get::<tcp::Socket>(handle));
            let waiting =
                servers.filter(|s| s.is_listening() && s.listen_endpoint().port == port).count();
            for _ in waiting..BACKLOG {
                let mut socket = new_socket();
                socket.set_timeout(Some(SERVER_TIMEOUT.into()));
                if socket.listen(port).is_ok() {
                    self.servers.push(self.sockets.add(socket));
                }
            }
        }
    }

    fn answer_callers(&mut self) {
        for &handle in &self.servers {
            let socket = self.sockets.get_mut::<tcp::Socket>(handle);
            let text =
                socket.recv(|bytes| (bytes.len(), String::from_utf8_lossy(bytes).into_owned()));
            match (text, socket.remote_endpoint()) {
                (Ok(text), Some(caller)) => {
                    let greeting = format!("{caller} {}\n", self.name);
                    let answer = match text.starts_with("GET ") {
                        true => page(&text, &greeting),
                        false => greeting.repeat(text.matches('\n').count()),
                    };
                    let _ = socket.send_slice(answer.as_bytes());
                }
                (Err(tcp::RecvError::Finished), _) => socket.close(),
                _ => {}
            }
        }
    }
}

/// The answer to an HTTP request, which must have come in one piece. It repeats what a proxy has said of the client.
fn page(request: &str, greeting: &str) -> String {
    let is_forwarded = |line: &&str| line.to_ascii_lowercase().starts_with("x-forwarded-");
    let forwarded = request.lines().filter(is_forwarded).flat_map(|line| [line, "\n"]);
    let body = String::from_iter([greeting].into_iter().chain(forwarded));
    format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{body}", body.len())
}

fn new_socket() -> tcp::Socket<'static> {
    let buffer = || tcp::SocketBuffer::new(vec![0; SOCKET_BUFFER_BYTES]);
    let mut socket = tcp::Socket::new(buffer(), buffer());
    socket.set_ack_delay(None);
    socket
}
