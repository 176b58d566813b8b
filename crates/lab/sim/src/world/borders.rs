//! What guests do in a run of [`Kind::Borders`]: they announce any address of their network, and call any.

use std::{collections::BTreeSet, net::Ipv4Addr};

use meshgate_model::{Mac, ObjectRef};
use meshgate_sync::timing::Now;
use meshgate_testkit::ethernet_frame;
use rand::Rng;

use super::{World, events::Event, segments::address_of};
use crate::{
    checks::{Verdict, require},
    scenario::{Kind, RandomExt},
    workload::segment,
};

#[derive(Default)]
pub struct Borders {
    /// What each guest answers for, beside its own address.
    announced: BTreeSet<(ObjectRef, Ipv4Addr)>,
    /// By mark: who has called which address, and when.
    calls: Vec<(ObjectRef, Ipv4Addr, Now)>,
    arrived: BTreeSet<usize>,
}

impl World {
    pub(super) fn cross_border(&mut self) -> Option<()> {
        let next = self.io.now + self.io.random.millis(0..20);
        if next < self.scenario.storm_ends {
            self.plan(next, Event::CrossBorder);
        } else {
            self.borders.announced.clear();
            return None;
        }
        let vm = self.io.random.pick(self.guests.vms())?;
        let port = self.history.port(vm)?;
        let own = address_of(port)?;
        let (network, end) = (own.octets()[2], self.io.random.random_range(10..13));
        let frame = if self.io.random.random_ratio(1, 5) {
            let address = Ipv4Addr::new(10, 0, network, end);
            self.borders.announced.insert((vm, address));
            segment::arp(port.mac, address, None)
        } else {
            let to = Ipv4Addr::new(10, 0, self.io.random.among([network, 1 - network]), end);
            let mut ports = self.history.latest(vm.tenant)?.ports().map(|it| it.1);
            let router = ports.find(|it| it.router.is_some() && it.network == port.network)?;
            // Every port that has had an address has had the same MAC.
            let next_hop =
                self.io.random.among([router.mac, Mac([0xfa, 0x16, 0x3e, 0, network, end])]);
            self.borders.calls.push((vm, to, self.io.now));
            ethernet_frame(
                port.mac,
                next_hop,
                &segment::packet(own, to, self.borders.calls.len() - 1),
            )
        };
        self.guests.send_frame(vm, frame, &mut self.io);
        Some(())
    }

    /// `None` unless it is ARP, or one of these calls.
    pub(super) fn delivered_at_border(
        &mut self,
        agent: usize,
        vm: ObjectRef,
        bytes: &[u8],
    ) -> Option<Verdict> {
        if self.scenario.fleet.kind != Kind::Borders {
            return None;
        }
        if segment::is_arp(bytes) {
            self.answer_for_announced(agent, vm, bytes);
            return Some(Ok(()));
        }
        let mark = segment::mark_of(bytes)?;
        Some(self.judge_call(agent, vm, mark))
    }

    fn judge_call(&mut self, agent: usize, vm: ObjectRef, mark: usize) -> Verdict {
        let (caller, to, sent) = self.borders.calls[mark];
        require!(caller.tenant == vm.tenant, "leak", "{caller:?} called {to} and reached {vm:?}");
        require!(
            self.borders.arrived.insert(mark),
            "duplicate",
            "{vm:?} got {caller:?}'s call to {to}"
        );
        let version = self.checks.order.held(agent, vm.tenant).unwrap_or_default();
        let cloud = (&self.history, self.io.now);
        self.checks.tenures.arrived((vm, version), (to, sent), cloud, &mut self.coverage)
    }

    fn answer_for_announced(&mut self, agent: usize, vm: ObjectRef, probe: &[u8]) -> Option<()> {
        let (asker, address) =
            (segment::prober(probe)?, (*probe.get(24..)?.first_chunk::<4>()?).into());
        if self.borders.announced.contains(&(vm, address)) && self.guests.host_of(vm) == Some(agent)
        {
            let answer = segment::arp(self.history.port(vm)?.mac, address, Some(asker));
            self.guests.send_frame(vm, answer, &mut self.io);
        }
        Some(())
    }
}
