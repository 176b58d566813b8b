//! One connection, and what its two ends send and answer.

use std::{
    collections::BTreeMap,
    net::{IpAddr, Ipv4Addr, SocketAddrV4},
};

use meshgate_datapath::timeouts;
use meshgate_model::{Mac, ObjectRef, Port, Version};
use meshgate_sync::timing::Now;
use meshgate_testkit::ethernet_frame;
use rand::Rng;

use super::Guests;
use crate::{
    nodes::{Io, Message},
    scenario::{Node, ms},
    workload::{History, Packet, Protocol, Step, ipv6},
};

pub const OUTSIDE_SERVER: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 9);
pub const SECOND_SERVER: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 10);
const OUTSIDE_CLIENT: Ipv4Addr = Ipv4Addr::new(203, 0, 113, 7);
/// How much sooner than its hosts a guest gives up on a silent connection.
const IDLE_MARGIN_MS: u64 = 5_000;

/// A VM, or else the outside.
pub type Party = Option<ObjectRef>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Client,
    Server,
}

/// Whether an address is one that tenants can be granted.
pub fn is_public(address: Ipv4Addr) -> bool {
    matches!(address.octets()[0], 100 | 198)
}

/// Who took a call, and how it looked there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Callee {
    pub party: Party,
    pub from: SocketAddrV4,
    pub to: SocketAddrV4,
}

#[derive(Clone, Debug)]
pub struct Connection {
    pub protocol: Protocol,
    pub client: Party,
    pub from: SocketAddrV4,
    pub to: SocketAddrV4,
    pub callee: Option<Callee>,
    pub first_sequence: u32,
    /// For the client and the server: no older version of its tenant had a part in the opening.
    pub since: [Version; 2],
    pub opened_at: Now,
    /// When its client had last booted by then.
    pub booted_at: Now,
    /// When the first packet that reached its server was sent.
    pub called_at: Now,
    /// When its client first went on in another run, or lost a table.
    pub displaced_at: Option<Now>,
    pub is_accepted: bool,
    pub accepted_at: Now,
    pub is_established: bool,
    pub established_at: Now,
    pub is_closed: bool,
    /// Its client has fallen back to a copy that never had it.
    pub is_undone: bool,
    /// A later connection has its client's socket, so neither end answers any more.
    pub is_replaced: bool,
    /// A disk that may have held its state was lost. Its ends do not know that.
    pub is_forgotten: bool,
    /// When the latest packet that got through was sent.
    pub passed_at: Now,
    /// How many bytes its client has uploaded, and how many of them have reached its server.
    pub uploaded: [u32; 2],
}

impl Connection {
    pub fn has_end(&self, vm: ObjectRef) -> bool {
        [self.client, self.callee.and_then(|callee| callee.party)].contains(&Some(vm))
    }

    pub fn is_private(&self) -> bool {
        self.to.ip().is_private()
    }

    pub fn is_ipv6(&self) -> bool {
        ipv6::is_alias(*self.to.ip())
    }

    pub fn is_translated(&self) -> bool {
        !self.is_private() && !self.is_ipv6()
    }

    pub fn is_translated_datagram(&self) -> bool {
        self.protocol != Protocol::Tcp && self.is_translated()
    }

    /// Whether gateways keep a record of all that it needs: a VM's datagrams to the outside.
    pub fn is_on_record(&self) -> bool {
        self.protocol != Protocol::Tcp && [OUTSIDE_SERVER, SECOND_SERVER].contains(self.to.ip())
    }

    pub fn awaits_answer(&self) -> bool {
        self.protocol == Protocol::Tcp && !self.is_accepted
    }

    /// Its client falls back to the copy that was paused at that time.
    pub(super) fn rewind_client(&mut self, paused_at: Now, keeps_datagrams: bool) {
        self.displaced_at.take_if(|at| *at == paused_at);
        // If only the destroyed copy's SYN got through, the server's connection is that copy's.
        let began = if self.protocol == Protocol::Tcp { self.called_at } else { self.opened_at };
        if began > paused_at {
            self.is_undone = !(keeps_datagrams && self.is_on_record());
            self.is_closed |= self.is_undone;
        } else if self.protocol == Protocol::Tcp && self.accepted_at > paused_at {
            (self.is_accepted, self.is_established) = (false, false);
            (self.passed_at, self.uploaded) = (self.called_at, [0; 2]);
        }
    }

    /// Whether its ends still count on it.
    pub fn is_live(&self, now: Now) -> bool {
        let idle = match self.protocol {
            Protocol::Tcp if self.is_established => timeouts::TCP_ESTABLISHED,
            Protocol::Tcp => timeouts::TCP_TRANSITORY,
            Protocol::Udp if self.is_accepted => timeouts::UDP_STREAM,
            Protocol::Udp => timeouts::UDP_SHORT,
            Protocol::Icmp => timeouts::ICMP,
        };
        !self.is_closed && now < self.passed_at + ms(idle.0 - IDLE_MARGIN_MS)
    }
}

/// A packet, under its mark.
#[derive(Clone, Copy, Debug)]
pub struct Sent {
    pub connection: usize,
    pub side: Side,
    pub step: Step,
    pub at: Now,
    /// [`Connection::uploaded`], as its sender knew it.
    pub uploaded: u32,
    pub has_arrived: bool,
    /// The copy of the client that sent it has since been destroyed by a fall back.
    pub is_undone: bool,
}

impl Guests {
    /// When that guest last lost all its sockets.
    pub fn stopped_at(&self, vm: ObjectRef) -> Now {
        self.vms.get(&vm).map_or(Now::ZERO, |it| it.stopped_at)
    }

    /// When it last lost a table.
    pub fn lost_table_at(&self, vm: ObjectRef) -> Now {
        self.vms.get(&vm).map_or(Now::ZERO, |it| it.lost_table_at)
    }

    /// Whether that guest has changed hosts since it booted.
    pub fn has_moved(&self, vm: ObjectRef) -> bool {
        self.vms.get(&vm).is_some_and(|it| it.moved_at.is_some())
    }

    pub fn open(
        &mut self,
        call: (Party, SocketAddrV4, Protocol),
        history: &History,
        held: impl Fn(ObjectRef) -> Version,
        io: &mut Io,
    ) -> Option<usize> {
        let address = match (call.0, ipv6::is_alias(*call.1.ip())) {
            (None, false) => OUTSIDE_CLIENT,
            (None, true) => ipv6::OUTSIDE_CLIENT,
            (Some(vm), false) => address_of(history.port(vm)?)?,
            (Some(vm), true) => ipv6::source_for(history.port(vm)?, *call.1.ip())?,
        };
        self.open_from(self.new_socket(address), call, history, held, io)
    }

    pub(super) fn open_from(
        &mut self,
        from: SocketAddrV4,
        (client, to, protocol): (Party, SocketAddrV4, Protocol),
        history: &History,
        held: impl Fn(ObjectRef) -> Version,
        io: &mut Io,
    ) -> Option<usize> {
        let index = self.connections.len();
        self.connections.push(Connection {
            protocol,
            client,
            from: Some(from).filter(|from| from.ip() != to.ip())?,
            to,
            callee: None,
            first_sequence: (index as u32).wrapping_mul(0x9e37_79b9),
            since: [client.map_or(Version::ZERO, held), Version::ZERO],
            opened_at: io.now,
            booted_at: client.map_or(Now::ZERO, |it| self.stopped_at(it)),
            called_at: io.now,
            displaced_at: None,
            is_accepted: false,
            is_established: false,
            accepted_at: io.now,
            established_at: io.now,
            is_closed: false,
            is_undone: false,
            is_replaced: false,
            is_forgotten: false,
            passed_at: io.now,
            uploaded: [0; 2],
        });
        self.send(index, Side::Client, Step::Open, history, io);
        Some(index)
    }

    /// A packet has reached the other end of its connection, whose host holds `version`.
    pub fn receive(
        &mut self,
        (party, packet): (Party, Packet),
        version: Version,
        history: &History,
        io: &mut Io,
    ) {
        let sent = &mut self.sent[packet.mark];
        sent.has_arrived = true;
        let (index, connection) = (sent.connection, &mut self.connections[sent.connection]);
        connection.passed_at = connection.passed_at.max(sent.at);
        connection.uploaded[1] = connection.uploaded[1].max(sent.uploaded);
        let (side, step) = match (sent.side, sent.step) {
            (Side::Client, _) if connection.callee.is_none() => {
                connection.callee = Some(Callee { party, from: packet.from, to: packet.to });
                (connection.since[1], connection.called_at) = (version, sent.at);
                (Side::Server, Step::Accept)
            }
            (Side::Client, Step::Open | Step::Data) if !connection.is_accepted => {
                (Side::Server, Step::Accept)
            }
            (Side::Client, Step::Data) if !connection.is_established => {
                (connection.is_established, connection.established_at) = (true, io.now);
                return self.upload(index, history, io);
            }
            (_, Step::Accept) => {
                if !std::mem::replace(&mut connection.is_accepted, true) {
                    connection.accepted_at = io.now;
                }
                (Side::Client, Step::Data)
            }
            (_, Step::Close) => (Side::Server, Step::CloseBack),
            (_, Step::CloseBack) => (Side::Client, Step::LastAck),
            _ => return,
        };
        self.send(index, side, step, history, io);
    }

    /// A SYN has come from a second source, so its server has two connections. The client goes on with the later,
    /// unless a destroyed copy sent that.
    pub fn reopen(&mut self, mark: usize) {
        let (Sent { connection: index, at, is_undone, .. }, next) =
            (self.sent[mark], self.connections.len());
        let known = &mut self.connections[index];
        let mut new = Connection { callee: None, passed_at: at, ..known.clone() };
        let is_later = at > known.called_at && !is_undone;
        let earlier = if is_later { known } else { &mut new };
        (earlier.is_closed, earlier.is_replaced) = (true, true);
        self.connections.push(new);
        let first = if is_undone { mark } else { 0 };
        let marks = if is_later { mark..self.sent.len() } else { first..mark + 1 };
        let is_its = |it: &&mut Sent| (it.connection, it.side) == (index, Side::Client);
        self.sent[marks].iter_mut().filter(is_its).for_each(|it| it.connection = next);
    }

    /// If no SYN has got through yet, those of a destroyed copy that are still under way open a connection of its own.
    pub(super) fn disown_syns(&mut self, vm: ObjectRef, paused_at: Now) {
        let mut copies = BTreeMap::new();
        for sent in self.sent.iter_mut().rev().take_while(|it| it.at > paused_at) {
            let known = self.connections[sent.connection].clone();
            sent.is_undone |= known.client == Some(vm) && sent.side == Side::Client;
            if known.client == Some(vm) && known.awaits_answer() && known.callee.is_none() {
                sent.connection = *copies.entry(sent.connection).or_insert_with(|| {
                    self.connections.push(Connection {
                        is_closed: true,
                        is_replaced: true,
                        ..known
                    });
                    self.connections.len() - 1
                });
            }
        }
    }

    /// Returns the packet's mark, unless its sender no longer runs.
    pub fn send(
        &mut self,
        index: usize,
        side: Side,
        step: Step,
        history: &History,
        io: &mut Io,
    ) -> Option<usize> {
        let (connection, mark) = (&self.connections[index], self.sent.len());
        if connection.is_replaced || connection.is_undone && side == Side::Client {
            return None;
        }
        let (party, from, to) = match side {
            Side::Client => (connection.client, connection.from, connection.to),
            Side::Server => {
                connection.callee.map(|callee| (callee.party, callee.to, callee.from))?
            }
        };
        let packet = Packet { protocol: connection.protocol, from, to, mark };
        let uploaded = connection.uploaded[side as usize];
        let first = connection.first_sequence;
        let mut firsts = [first; 2];
        firsts[side as usize] = first.wrapping_add(uploaded);
        let bytes = packet.build(step, firsts);
        let (agent, message) = match party {
            None => {
                (io.random.random_range(self.fleet.gateway_agents()), Message::FromOutside(bytes))
            }
            Some(vm) if connection.opened_at < self.vms.get(&vm)?.stopped_at => return None,
            Some(vm) if self.vms.get(&vm)?.needs_lease => return None,
            Some(vm) => {
                let frame =
                    ethernet_frame(history.port(vm)?.mac, next_hop(vm, packet, history)?, &bytes);
                let process = self.vms.get(&vm).filter(|vm| vm.is_running)?.running;
                (process.host, Message::FromVm(vm, frame, process.device))
            }
        };
        self.sent.push(Sent {
            connection: index,
            side,
            step,
            at: io.now,
            uploaded,
            has_arrived: false,
            is_undone: false,
        });
        io.send(Node::Agent(agent), message);
        Some(mark)
    }
}

/// What ARP would have told the VM: a neighbour's MAC follows from its address.
fn next_hop(vm: ObjectRef, packet: Packet, history: &History) -> Option<Mac> {
    let (own, [a, b, c, d]) = (history.port(vm)?, packet.to.ip().octets());
    let to = if packet.from.ip().octets().starts_with(&[a, b, c]) {
        [0xfa, 0x16, 0x3e, 0, c, d]
    } else {
        let (ports, is_ipv6) =
            (history.latest(vm.tenant)?.ports(), ipv6::is_alias(*packet.to.ip()));
        let mut routers = ports.filter(|(_, it)| {
            it.network == own.network && it.router.is_some() && it.has_ipv6() == is_ipv6
        });
        // Each IPv6 subnet's interface is a default router, and a guest may use any.
        if is_ipv6 && packet.mark.is_multiple_of(2) { routers.last() } else { routers.next() }?
            .1
            .mac
            .0
    };
    Some(Mac(to))
}

pub fn address_of(port: &Port) -> Option<Ipv4Addr> {
    v4(port.fixed_ips.first()?.address)
}

pub fn v4(address: IpAddr) -> Option<Ipv4Addr> {
    if let IpAddr::V4(address) = address { Some(address) } else { None }
}
