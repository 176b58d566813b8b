//! Rare kinds of traffic. One in some hundred connections is followed by one of them, between the
//! same two ends. Each is sent once, and either works or does not.

use std::net::{Ipv4Addr, SocketAddrV4};

use meshgate_workload::{OPEN_UDP_PORT, Protocol, VmIx};
use rand::seq::IteratorRandom;

use super::{
    Shard,
    connection::{Connection, Message, Role, Slot},
};
use crate::{
    SpotCheck,
    call::{Call, Party, Span},
    oracle::Spot,
    packet::{
        LONGEST_ECHO_BYTES, MARK_BYTES, Mark, Purpose, Turn, dhcp, ethernet,
        unreachable::CLOSED_PORT,
    },
};

impl Shard {
    /// `call` is an allowed one that has just been offered.
    pub(super) fn perhaps_spot_check(&mut self, call: Call) {
        self.spot_checks_owed += self.world.plan.spec.traffic.spot_check_share;
        if self.spot_checks_owed < 1.0 {
            return;
        }
        self.spot_checks_owed -= 1.0;
        let [request, reply] = Message::pair(&self.world, Purpose::Quiet);
        let suits = |kind: &SpotCheck| match kind {
            SpotCheck::FullMtu | SpotCheck::Fragments => true,
            // The outside sends each packet by any gateway, and NAT may take a quiet port away.
            SpotCheck::Order => !call.needs_gateway(),
            SpotCheck::CalleeFirst => !call.needs_gateway() && request.parts() + reply.parts() == 2,
            SpotCheck::IcmpError => call.is_outbound(),
            SpotCheck::Dhcp => call.caller.vm().is_some(),
        };
        let Some(kind) = SpotCheck::ALL.into_iter().filter(suits).choose(&mut self.random) else {
            return;
        };
        let purpose = match kind {
            SpotCheck::Order => Purpose::Burst,
            SpotCheck::CalleeFirst => Purpose::Quiet,
            _ => Purpose::Echo,
        };
        let port = if kind == SpotCheck::IcmpError { CLOSED_PORT } else { OPEN_UDP_PORT };
        let connection =
            self.dial(call.on(Protocol::Udp, port), Role::Spot(kind), purpose, self.now);
        self.open(connection);
    }

    pub(super) fn send_spot_check(&mut self, slot: Slot, kind: SpotCheck) {
        let connection = &self.connections[slot];
        let [request, _] = Message::pair(&self.world, connection.purpose);
        let mut segment = connection.segment(Turn::Request, 0, request);
        segment.bytes = match (kind, connection.call.caller) {
            (SpotCheck::Dhcp, Party::Vm(vm)) => return self.renew_lease(vm, connection.ticket),
            (SpotCheck::FullMtu, _) => segment.full_datagram_bytes(),
            (SpotCheck::Fragments, _) => LONGEST_ECHO_BYTES,
            _ => segment.bytes.max(MARK_BYTES as u16),
        };
        self.send(segment);
    }

    fn renew_lease(&mut self, vm: VmIx, transaction: u32) {
        let guest = &self.guests[vm];
        if guest.may_send() {
            self.oracle.stats.work.frames_sent += 1;
            self.out.push(guest.host, |out| {
                guest.write_prefix(out);
                ethernet::write_header(out, [0xff; 6], guest.mac, false);
                dhcp::write_renewal(out, transaction, guest.mac, guest.address);
            });
        }
    }

    pub(super) fn on_lease(&mut self, vm: VmIx, transaction: u32, granted: Ipv4Addr) {
        if let Some(slot) = self.connections.with_ticket(transaction, Party::Vm(vm)) {
            self.end_spot_check(slot, granted == self.guests[vm].address);
        }
    }

    pub(super) fn on_unreachable(&mut self, vm: VmIx, quoted: SocketAddrV4, mark: &Mark) {
        if let Some(slot) = self.connections.with_ticket(mark.ticket, Party::Vm(vm))
            && self.connections[slot].role == Role::Spot(SpotCheck::IcmpError)
        {
            self.end_spot_check(slot, quoted == self.connections[slot].local);
        }
    }

    /// The parts of a reply must come in their order.
    pub(super) fn on_spot_answer(&mut self, slot: Slot, part: u16) {
        let connection = &mut self.connections[slot];
        let ([_, reply], is_next) =
            (Message::pair(&self.world, connection.purpose), part == connection.window);
        connection.window += 1;
        if !is_next || connection.window == reply.parts() {
            self.end_spot_check(slot, is_next);
        }
    }

    pub(super) fn end_spot_check(&mut self, slot: Slot, passed: bool) {
        let Connection { role: Role::Spot(kind), call, scheduled, .. } = self.connections[slot]
        else {
            return;
        };
        self.oracle.spot_checked(Spot { kind, call, span: Span::new(scheduled, self.now), passed });
        self.connections.remove(slot);
    }
}
