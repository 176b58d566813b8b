//! What users do in a run of [`Kind::Balancers`](crate::Kind::Balancers). Each packet from the outside takes any gateway.

use std::{net::SocketAddrV4, time::Duration};

use meshgate_model::ObjectRef;
use meshgate_testkit::{Kind, Packet, ethernet_frame};
use rand::Rng;

use super::{World, events::Event};
use crate::{
    checks::balancers,
    scenario::RandomExt,
    workload::{ClientAction, Party, Protocol, balancer},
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
        let next = self.io.now + self.io.random.millis(0..100);
        if next < self.scenario.storm_ends {
            self.plan(next, Event::UseBalancer);
        }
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

    /// Calls each balancer whose members all run, for an audit.
    pub(super) fn call_balancers(&mut self) -> Vec<usize> {
        let mut opened = Vec::new();
        for number in 0..self.scenario.tenants {
            let tenant = balancer::tenant_id(number);
            let members = self
                .history
                .latest(tenant)
                .into_iter()
                .flat_map(|it| balancers::members(it, Protocol::Tcp));
            let ports =
                Vec::from_iter(members.filter(|it| it.1.weight > 0).filter_map(|it| it.1.port));
            if !ports.is_empty()
                && ports.iter().all(|&id| self.must_be_healthy(ObjectRef { tenant, id }))
            {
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
        // Every packet of a user has a mark after its headers.
        let check = (bytes.len() == 40 && bytes[12..16] == balancer::VIP.ip().octets())
            .then(|| Packet::parse([bytes]))?;
        if !self.guests.can_talk(vm) {
            self.checks.silent_at.insert(vm, self.io.now);
        } else if let Kind::Tcp(flags, sequence, _) = &check.kind
            && flags == "S"
            && let Some(port) =
                self.history.port(vm).filter(|_| self.guests.host_of(vm) == Some(agent))
        {
            let fails = self.io.now < self.scenario.storm_ends && self.io.random.random_ratio(1, 8);
            let answer = check.reply(Kind::tcp(
                if fails { "AR" } else { "SA" },
                0,
                sequence.wrapping_add(1),
            ));
            self.guests.send_frame(
                vm,
                ethernet_frame(port.mac, port.mac, &answer.bytes_with_id(0)),
                &mut self.io,
            );
        }
        Some(())
    }
}
