//! Who calls whom, and who speaks next.

use std::net::{Ipv4Addr, SocketAddrV4};

use meshgate_model::{ObjectRef, Version};
use rand::Rng;

use super::{
    Connection, Guests, Party, Side,
    connection::{OUTSIDE_SERVER, SECOND_SERVER, address_of, v4},
    dual_stack, paths,
};
use crate::{
    nodes::Io,
    scenario::{Kind, RandomExt},
    workload::{
        CLOSED_PORT, FIRST_OPEN_PORT, FRIENDS_PORT, History, OPEN_PORT, Protocol, Step,
        TOGGLED_PORT, ipv6,
    },
};

/// More than half of a NAT range, so that its host asks for another.
const BURST_CONNECTIONS: usize = 40;
/// How many connections speak in one [`Guests::probe`].
const PROBED_CONNECTIONS: usize = 48;

impl Guests {
    /// Somebody opens, uses or closes a connection. `held` is what a host has of a tenant.
    pub fn act(&mut self, history: &History, held: impl Fn(ObjectRef) -> Version, io: &mut Io) {
        let recent = self.connections.len().saturating_sub(io.random.among([8, 64, usize::MAX]));
        let index = io.random.random_range(recent..=self.connections.len());
        let connection = self.connections.get(index).filter(|c| c.is_live(io.now));
        match (io.random.random_range(0..400), connection) {
            (0, _) => {
                let vm = io.random.pick(self.vms());
                let server = SocketAddrV4::new(OUTSIDE_SERVER, OPEN_PORT);
                for _ in 0..BURST_CONNECTIONS * usize::from(vm.is_some()) {
                    self.open((vm, server, Protocol::Tcp), history, &held, io);
                }
            }
            (1..5, _) => {
                let (_, to, protocol) = self.any_call(history, io);
                let forged = io.random.among(match ipv6::is_alias(*to.ip()) {
                    false => [[10, 0, 0, 11], [10, 0, 1, 99], [198, 18, 0, 4]],
                    true => [[172, 16, 0, 11], [172, 16, 1, 99], [100, 0, 0, 11]],
                });
                self.open_from(
                    self.new_socket(forged.into()),
                    (None, to, protocol),
                    history,
                    held,
                    io,
                );
            }
            (100..130, Some(c)) if c.protocol == Protocol::Tcp && c.is_established => {
                self.connections[index].is_closed = true;
                self.send(index, Side::Client, Step::Close, history, io);
            }
            (200.., _) if self.fleet.is_focused => {
                let vm = io.random.pick(self.vms());
                let usual =
                    if self.fleet.is_short_of_ports { Protocol::Tcp } else { Protocol::Udp };
                let protocol = [usual, usual, usual, Protocol::Udp];
                let server = SocketAddrV4::new(OUTSIDE_SERVER, OPEN_PORT);
                if vm.is_some() {
                    self.open((vm, server, io.random.among(protocol)), history, held, io);
                }
            }
            (130..140, Some(c)) if c.is_established && *c.to.ip() == OUTSIDE_SERVER => {
                match c.protocol {
                    Protocol::Tcp => {
                        for step in [Step::ForgedFin, Step::ForgedSyn, Step::ForgedReset] {
                            self.send(index, Side::Server, step, history, io);
                        }
                    }
                    _ => self.call_from_same_socket(index, history, held, io),
                }
            }
            (100.., Some(c)) => {
                let side = io.random.among([Side::Client, Side::Server]);
                let may_speak = match side {
                    Side::Client => c.is_accepted || c.protocol != Protocol::Tcp,
                    Side::Server => c.is_established,
                };
                if may_speak {
                    self.send(index, side, Step::Data, history, io);
                }
            }
            _ => {
                let call = self.any_call(history, io);
                self.open(call, history, held, io);
            }
        }
    }

    /// A VM goes on with its latest datagram flows to the outside, and begins another.
    pub fn speak(
        &mut self,
        vm: ObjectRef,
        history: &History,
        held: impl Fn(ObjectRef) -> Version,
        io: &mut Io,
    ) {
        let is_wanted =
            |c: &Connection| c.client == Some(vm) && c.is_on_record() && c.is_live(io.now);
        let all = (0..self.connections.len()).rev();
        for index in Vec::from_iter(all.filter(|&at| is_wanted(&self.connections[at])).take(3)) {
            self.send(index, Side::Client, Step::Data, history, io);
        }
        let server = SocketAddrV4::new(OUTSIDE_SERVER, OPEN_PORT);
        self.open((Some(vm), server, Protocol::Udp), history, held, io);
    }

    /// One side of the latest connections across NAT speaks. Sometimes TCP clients close instead.
    pub fn probe(&mut self, history: &History, io: &mut Io) {
        let (side, closes) = io.random.among([
            (Side::Server, false),
            (Side::Server, false),
            (Side::Client, false),
            (Side::Client, true),
            (Side::Client, true),
        ]);
        let is_wanted = |c: &Connection| {
            let may_speak = c.is_established || side == Side::Client && c.protocol != Protocol::Tcp;
            may_speak && !c.is_private() && c.is_live(io.now)
        };
        let all = (0..self.connections.len()).rev();
        let wanted = all.filter(|&at| is_wanted(&self.connections[at])).take(PROBED_CONNECTIONS);
        for index in Vec::from_iter(wanted) {
            let connection = &mut self.connections[index];
            connection.is_closed = closes && connection.protocol == Protocol::Tcp;
            let step = if connection.is_closed { Step::Close } else { Step::Data };
            self.send(index, side, step, history, io);
        }
    }

    /// The servers of the latest connections to the outside speak.
    pub fn let_servers_speak(&mut self, history: &History, io: &mut Io) {
        let is_wanted =
            |c: &Connection| c.is_established && *c.to.ip() == OUTSIDE_SERVER && c.is_live(io.now);
        let all = (0..self.connections.len()).rev();
        let wanted = all.filter(|&at| is_wanted(&self.connections[at])).take(PROBED_CONNECTIONS);
        for index in Vec::from_iter(wanted) {
            self.send(index, Side::Server, Step::Data, history, io);
        }
    }

    /// Its host will try to give this connection the public port of the earlier one.
    fn call_from_same_socket(
        &mut self,
        earlier: usize,
        history: &History,
        held: impl Fn(ObjectRef) -> Version,
        io: &mut Io,
    ) {
        let Connection { client, from, to, protocol, .. } = self.connections[earlier];
        let to = SocketAddrV4::new(SECOND_SERVER, to.port());
        let is_unused = self.connections.iter().all(|c| (c.from, c.to) != (from, to));
        if is_unused && client.is_some_and(|vm| self.host_of(vm).is_some()) {
            self.open_from(from, (client, to, protocol), history, held, io);
        }
    }

    /// A socket that no connection has had.
    pub(super) fn new_socket(&self, address: Ipv4Addr) -> SocketAddrV4 {
        SocketAddrV4::new(address, 20_000 + self.connections.len() as u16)
    }

    /// Any public address or private one, whoever has it now.
    fn any_call(&self, history: &History, io: &mut Io) -> (Party, SocketAddrV4, Protocol) {
        let random = &mut io.random;
        if self.fleet.kind == Kind::Paths
            && random.random_ratio(2, 3)
            && let Some(call) = self.any_call_on_a_path(random)
        {
            return call;
        }
        let (vm, other) = (random.pick(self.vms()), random.pick(self.vms()));
        let public = Ipv4Addr::new(198, 18, 0, random.random_range(2..7));
        let private = other.and_then(|other| address_of(history.port(other)?));
        let (client, address) = match (random.random_range(0..8), private) {
            (0..3, Some(private)) => (vm, private),
            (3..6, Some(_)) => (vm, OUTSIDE_SERVER),
            (6, _) => (vm, public),
            _ => (None, public),
        };
        let wants_ipv6 = self.fleet.kind == Kind::DualStack && random.random_ratio(3, 4);
        let call = wants_ipv6.then(|| self.any_ipv6_call(history, random)).flatten();
        let (client, address) = call.unwrap_or((client, address));
        let open = random.random_range(FIRST_OPEN_PORT..=OPEN_PORT);
        let closed = random.among([CLOSED_PORT, OPEN_PORT + 1]);
        let (protocol, port) = match random.among([Protocol::Tcp, Protocol::Udp, Protocol::Icmp]) {
            Protocol::Icmp if random.random() => (Protocol::Icmp, 0),
            protocol @ (Protocol::Tcp | Protocol::Udp) if address == OUTSIDE_SERVER => {
                (protocol, OPEN_PORT)
            }
            Protocol::Udp => (Protocol::Udp, random.among([open, open, closed])),
            _ => (Protocol::Tcp, random.among([open, TOGGLED_PORT, FRIENDS_PORT])),
        };
        (client, SocketAddrV4::new(address, port), protocol)
    }

    /// Calls to and from a VM that the latest config allows, each with its client and its server.
    pub fn permitted_calls(
        &self,
        vm: ObjectRef,
        history: &History,
    ) -> Vec<([Party; 2], SocketAddrV4)> {
        let Some((state, port)) = history.latest(vm.tenant).zip(history.port(vm)) else {
            return Vec::new();
        };
        let runs = |id| {
            self.vms.get(&ObjectRef { id, ..vm }).is_some_and(|vm| vm.is_running && !vm.is_adrift)
        };
        if !runs(vm.id) {
            return Vec::new();
        }
        let others = || state.ports().filter(|(id, _)| *id != vm.id && runs(*id)).take(2);
        let private = others()
            .filter_map(|(id, port)| Some((Some(ObjectRef { id, ..vm }), address_of(port)?)));
        let routed = paths::permitted_calls(vm, state).filter(|it| runs(it.0.id));
        let private = private.chain(routed.map(|(server, to)| (Some(server), to)));
        let outward = private.chain(state.is_external().then_some((None, OUTSIDE_SERVER)));
        // A floating IP on a second router gets no answer, because guests send to the first.
        let floating = port.detail.iter().flat_map(|detail| &detail.floating);
        let floating = floating.filter(|floating| Some(floating.router) == state.first_router());
        let inward =
            floating.filter_map(|floating| v4(floating.public)).map(|to| ([None, Some(vm)], to));
        let calls = outward.map(|(server, to)| ([Some(vm), server], to)).chain(inward);
        let peers = others().map(|(id, _)| ObjectRef { id, ..vm });
        let calls = calls.chain(dual_stack::permitted_calls(vm, peers, state));
        calls.map(|(ends, to)| (ends, SocketAddrV4::new(to, OPEN_PORT))).collect()
    }
}
