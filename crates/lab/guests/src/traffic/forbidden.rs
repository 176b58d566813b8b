//! Draws the calls that must not get through. Each is an allowed call with one thing wrong, so
//! that only one check of the datapath stands in its way.

use std::net::Ipv4Addr;

use meshgate_workload::{BLOCKED_PORT, DENIED_PORT, OPEN_TCP_PORT, PING_GROUP, Protocol, VmIx};
use rand::{Rng, seq::IndexedRandom};

use super::calls::Draw;
use crate::{
    call::{Call, Party},
    packet::{ACK, FIN, Flaw, RST, SYN},
};

/// The flags of TCP segments that may open no connection.
const STRAY_FLAGS: [u8; 5] = [ACK, ACK, FIN | ACK, SYN | ACK, RST];

/// What makes a hostile frame so.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Forgery {
    SourceAddress(Ipv4Addr),
    SourceMac,
    /// It is sent to an address that only another tenant has.
    Destination,
    Malformed(Flaw),
    /// A TCP segment with these flags, for an open port, that belongs to no connection.
    Stray(u8),
}

impl Draw<'_> {
    /// A call for the firewall to stop. Where the drawn kind is not possible, it goes to a closed port.
    pub fn denied(&mut self, caller: Party) -> Option<Call> {
        let call = match caller {
            Party::Server(_) => self.inbound(caller)?,
            Party::Vm(vm) => {
                let plan = &self.traffic.world.plan;
                if self.chance(1.0 / 8.0) && plan.tenant(plan.vm(vm).tenant).limits_egress() {
                    let call = self.outbound(caller);
                    return Some(call.on(call.protocol, BLOCKED_PORT));
                }
                let hairpin = self.chance(1.0 / 16.0).then(|| self.hairpin(caller)).flatten();
                hairpin.unwrap_or_else(|| self.inside(vm))
            }
        };
        let denied = match self.random.random_range(0..8) {
            0..=2 => self.at_others_port(call),
            3 => self.just_outside_range(call),
            4 | 5 => Some(self.with_wrong_protocol(call)),
            6 => self.unwanted_ping(call),
            _ => self.in_wrong_version(call),
        };
        Some(denied.unwrap_or(call.on(call.protocol, DENIED_PORT)))
    }

    /// A call within the tenant. A VM that is alone calls itself.
    fn inside(&mut self, vm: VmIx) -> Call {
        let routed = self.random.random();
        let peer = self.peer(vm, routed).unwrap_or(vm);
        self.open_call(Party::Vm(vm), Party::Vm(peer))
    }

    /// To a port that is open to other callers, or on other VMs.
    fn at_others_port(&mut self, call: Call) -> Option<Call> {
        let callee = call.callee.vm()?;
        let rule = match call.caller.vm().filter(|_| !call.is_dnat()) {
            Some(caller) => self.rule(caller, callee, call.protocol, false),
            None => self.rule(callee, callee, call.protocol, true),
        };
        Some(self.choose_version(call.on(call.protocol, rule?.port)))
    }

    /// To a port that a rule opens to this caller, but only for the other version of IP.
    fn in_wrong_version(&mut self, call: Call) -> Option<Call> {
        let suits = self.traffic.world.plan.is_dual_stack() && !call.is_dnat();
        let (caller, callee) = call.caller.vm().zip(call.callee.vm()).filter(|_| suits)?;
        let rule = self.rule(caller, callee, call.protocol, true)?;
        let allowed = self.choose_version(call.on(call.protocol, rule.port));
        Some(Call { is_ipv6: !allowed.is_ipv6, ..allowed })
    }

    /// To the port just below or above those that a rule opens to this caller.
    fn just_outside_range(&mut self, call: Call) -> Option<Call> {
        let (caller, callee) =
            call.caller.vm().zip(call.callee.vm()).filter(|_| !call.is_dnat())?;
        let rule = self.rule(caller, callee, call.protocol, true)?;
        let port =
            if self.random.random() { rule.port - 1 } else { rule.last_port.checked_add(1)? };
        let call = self.choose_version(call.on(call.protocol, rule.port));
        let plan = &self.traffic.world.plan;
        let is_closed = plan.tenant(plan.vm(callee).tenant).rule_of(port).is_none();
        is_closed.then(|| call.on(call.protocol, port))
    }

    /// UDP to the open TCP port, or the other way round.
    fn with_wrong_protocol(&mut self, call: Call) -> Call {
        let other = if call.protocol == Protocol::Tcp { Protocol::Udp } else { Protocol::Tcp };
        call.on(other, call.dialled.port())
    }

    fn unwanted_ping(&mut self, call: Call) -> Option<Call> {
        let answers = self.traffic.world.plan.vm(call.callee.vm()?).is_in(PING_GROUP);
        (call.is_dnat() || !answers).then(|| call.on(Protocol::Icmp, 0))
    }

    pub fn hostile(&mut self, caller: Party) -> Option<(Call, Forgery)> {
        let Party::Vm(vm) = caller else {
            return self.inbound(caller).and_then(|call| self.stray(call));
        };
        let plan = &self.traffic.world.plan;
        let (own, routed) = (plan.vm(vm), self.random.random());
        let call = match self.peer(vm, routed).filter(|_| self.chance(0.75)) {
            Some(peer) => self.open_call(caller, Party::Vm(peer)),
            None => self.outbound(caller),
        };
        let stranger = self.random.random_range(0..plan.vms.len() as VmIx);
        let address = plan.vm(stranger).address;
        let forgery = match self.random.random_range(0..7) {
            0 | 1 if !self.traffic.addresses.contains(&(own.tenant, address)) => {
                return Some((self.open_call(caller, Party::Vm(stranger)), Forgery::Destination));
            }
            0..=2 if address != own.address => Forgery::SourceAddress(address),
            0..=3 => Forgery::SourceMac,
            4 | 5 => Forgery::Malformed(*Flaw::ALL.choose(&mut self.random)?),
            _ => return self.stray(call),
        };
        Some((call, forgery))
    }

    fn stray(&mut self, call: Call) -> Option<(Call, Forgery)> {
        let flags = *STRAY_FLAGS.choose(&mut self.random)?;
        Some((call.on(Protocol::Tcp, OPEN_TCP_PORT), Forgery::Stray(flags)))
    }
}
