//! What users do in a run of [`Kind::Balancers`](crate::Kind::Balancers). Each packet from the outside takes any gateway.

use std::{net::SocketAddrV4, time::Duration};

use meshgate_model::{Id, Member, ObjectRef, TenantId};
use meshgate_testkit::{Kind, Packet, ethernet_frame};
use meshgate_wire::{packet::ETHERNET_BYTES, tunnel::Sealed};
use rand::Rng;

use super::{World, events::Event};
use crate::{
    checks::{
        Verdict,
        balancers::{Choice, config, is_balanced, tenant_of},
    },
    scenario::{Fault, RandomExt},
    workload::{self, ClientAction, Connection, Party, Protocol, Side, Step, balancer},
};

impl World {
    /// Changes a pool or calls a balancer, again and again until the storm ends.
    pub(super) fn use_balancer(&mut self) {
        let tenant = self.io.random.random_range(0..self.scenario.tenants);
        let calls = self.calls_to_balancer(tenant);
        if self.io.random.random_ratio(1, 6) {
            self.plan(self.io.now, Event::ClientAction(ClientAction::EditPool));
        } else if let Some((client, to)) = self.io.random.pick(calls) {
            let (protocol, held) = (
                self.io.random.among([Protocol::Tcp, Protocol::Tcp, Protocol::Udp]),
                self.held_by_vms(),
            );
            self.guests.open((client, to, protocol), &self.history, held, &mut self.io);
        }
        self.go_on_with_datagrams();
        let next = self.io.now + self.io.random.millis(0..100);
        if next < self.scenario.storm_ends {
            self.plan(next, Event::UseBalancer);
        }
    }

    /// One of the latest flows sends another.
    fn go_on_with_datagrams(&mut self) {
        let is_wanted = |it: &Connection| {
            is_balanced(it) && it.protocol == Protocol::Udp && it.is_live(self.io.now)
        };
        let latest = self.guests.connections.iter().enumerate().rev().filter(|it| is_wanted(it.1));
        if let Some(index) = self.io.random.pick(Vec::from_iter(latest.take(20).map(|it| it.0))) {
            self.guests.send(index, Side::Client, Step::Data, &self.history, &mut self.io);
        }
    }

    /// Judges a chooser's packet on its first tunnel, which has the member's id in place of its MACs. `None` for any other.
    pub(super) fn sent_to_member(&mut self, datagram: &[u8], clear: &[u8]) -> Option<Verdict> {
        let member = Id(u64::from_be_bytes(*clear.strip_prefix(&[0xff, 0, 0, 0])?.first_chunk()?));
        let packet = workload::Packet::parse(clear.get(ETHERNET_BYTES..)?).ok()??;
        let sent =
            *self.guests.sent.get(packet.mark).filter(|it| {
                it.side == Side::Client && !self.checks.trips.has_begun(packet.mark)
            })?;
        let version = Sealed::parse(datagram).ok()?.claimed().version;
        let all = &self.guests.connections;
        let choice = Choice { member, version, sent, connection: &all[sent.connection], all };
        Some(self.checks.choices.made(
            &choice,
            (&self.history, &self.scenario, self.io.now),
            &mut self.coverage,
        ))
    }

    /// One from the outside, and one from any of the tenant's VMs.
    fn calls_to_balancer(&mut self, tenant: usize) -> Vec<(Party, SocketAddrV4)> {
        let own = self
            .guests
            .vms()
            .into_iter()
            .filter(|&vm| vm.tenant == balancer::tenant_id(tenant) && self.guests.can_talk(vm));
        let inside = self.io.random.pick(own).map(|vm| (Some(vm), balancer::VIP));
        inside.into_iter().chain([(None, balancer::floating_ip(tenant))]).collect()
    }

    /// A guest that has just booted is out until its next check, a second later, and the end of that lease.
    fn must_be_healthy(&self, vm: ObjectRef) -> bool {
        let has_recovered = |&at| at + Duration::from_millis(1_200) < self.io.now;
        self.guests.can_talk(vm) && self.checks.silent_at.get(&vm).is_none_or(has_recovered)
    }

    /// Whether a tenant's listener is at its limit, both by its statistics and by what the guests have seen.
    fn is_full(&self, tenant: TenantId) -> bool {
        self.history.latest(tenant).and_then(config::limited).is_some_and(|(id, limit)| {
            self.machines.connections(ObjectRef { tenant, id }, self.io.now) >= limit
                && self.checks.handshakes.most_open(tenant, &self.guests, self.io.now) as u64
                    >= limit
        })
    }

    /// An audit's call that has not opened is excused only if others have taken all the room.
    pub(super) fn excuse_refused_calls(&mut self, calls: &mut Vec<usize>) {
        // A restore may end a handover. The member then keeps room for its flows, for a minute.
        let has_restore =
            self.scenario.faults_in(Duration::ZERO..self.io.now).any(|it| *it == Fault::Restore);
        calls.retain(|&index| {
            let call = &self.guests.connections[index];
            if !is_balanced(call) {
                return true;
            }
            let tenant = tenant_of(call);
            let is_limited = self.history.latest(tenant).and_then(config::limited).is_some();
            if call.is_established && is_limited {
                self.coverage.count("audit: new connections under a limit");
            }
            let members = self
                .history
                .latest(tenant)
                .into_iter()
                .flat_map(|it| config::members(it, Protocol::Tcp));
            let has_moved = members
                .filter_map(|it| it.1.port)
                .any(|id| self.guests.has_moved(ObjectRef { tenant, id }));
            call.is_established || !(self.is_full(tenant) || is_limited && has_restore && has_moved)
        });
    }

    /// Calls each balancer whose members all run and admit anyone, for an audit.
    pub(super) fn call_balancers(&mut self) -> Vec<usize> {
        let mut opened = Vec::new();
        for number in 0..self.scenario.tenants {
            let tenant = balancer::tenant_id(number);
            let state =
                self.history.latest(tenant).filter(|it| config::allows_anyone(it, Protocol::Tcp));
            let members = state.into_iter().flat_map(|it| config::members(it, Protocol::Tcp));
            let must_answer = |it: &Member| {
                Some(
                    self.must_be_healthy(ObjectRef { tenant, id: it.port? })
                        && balancer::admits_anyone(it),
                )
            };
            let answers = Vec::from_iter(
                members.filter(|it| it.1.weight > 0).filter_map(|it| must_answer(it.1)),
            );
            if !answers.is_empty() && !answers.contains(&false) && !self.is_full(tenant) {
                for (client, to) in self.calls_to_balancer(number) {
                    let held = self.held_by_vms();
                    opened.extend(self.guests.open(
                        (client, to, Protocol::Tcp),
                        &self.history,
                        held,
                        &mut self.io,
                    ));
                    self.coverage.count("audit: new balanced connections");
                }
            }
        }
        opened
    }

    /// A guest answers a health check. In the storm, one in eight fails. `None` for any other packet.
    pub(super) fn answer_check(&mut self, agent: usize, vm: ObjectRef, bytes: &[u8]) -> Option<()> {
        // Every packet of a user has a mark after its headers. A host's keepalive has none, and gets no answer.
        let (_, protocol) =
            [(40, Protocol::Tcp), (28, Protocol::Udp)].into_iter().find(|&(length, it)| {
                bytes.len() == length && (bytes[0], bytes[9]) == (0x45, it as u8)
            })?;
        let check = Packet::parse([bytes]);
        let is_answered = self.guests.can_talk(vm) && self.guests.host_of(vm) == Some(agent);
        if protocol == Protocol::Udp && !is_answered {
            self.checks.choices.left_unanswered(vm, self.io.now);
        }
        if !self.guests.can_talk(vm) {
            self.checks.silent_at.insert(vm, self.io.now);
        } else if !matches!(&check.kind, Kind::Tcp(flags, ..) if flags != "S")
            && let Some(port) =
                self.history.port(vm).filter(|_| self.guests.host_of(vm) == Some(agent))
        {
            let fails = self.io.now < self.scenario.storm_ends && self.io.random.random_ratio(1, 8);
            self.checks.choices.checked((vm, protocol), agent, !fails, self.io.now);
            let answer = match check.kind {
                Kind::Tcp(_, sequence, _) => check.reply(Kind::tcp(
                    if fails { "AR" } else { "SA" },
                    0,
                    sequence.wrapping_add(1),
                )),
                _ if fails => check.refusal(),
                _ => check.reply(Kind::Udp),
            };
            self.guests.send_frame(
                vm,
                ethernet_frame(port.mac, port.mac, &answer.bytes_with_id(0)),
                &mut self.io,
            );
        }
        Some(())
    }
}
