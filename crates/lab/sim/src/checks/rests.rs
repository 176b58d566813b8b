//! Servers go on answering whoever had an address. So a connection's packets reach another VM only once its own VM
//! has been without that public port for a whole rest, and another tenant's only once its tenant has been without
//! the address. It makes no difference how either came by it: by a grant, a restore, or a word after a restore.
//!
//! A floating IP that a tenant or a restore gives to another of its own VMs is the one exception, but for [answers](Rests::check_answer).

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddrV4,
};

use meshgate_model::{Epoch, ObjectRef, TenantId, Version};
use meshgate_sync::timing::Now;

use super::{
    Verdict,
    isolation::{Claim, claims_of},
    require,
};
use crate::{
    Coverage,
    nodes::HOLD_DOWN,
    scenario::{Scenario, ms},
    workload::{Connection, History, Party, Protocol, Sent, Side, ipv6, paths},
};

/// The time for which the store has one VM on a claim, within one epoch.
struct Tenure {
    vm: ObjectRef,
    claim: Claim,
    epoch: Epoch,
    from: Now,
    until: Option<Now>,
}

#[derive(Default)]
pub struct Rests {
    /// In the order of their beginnings.
    tenures: Vec<Tenure>,
    /// The marks of packets that a gateway has sent to a VM, with that VM.
    passed: BTreeSet<(usize, ObjectRef)>,
    /// For each connection and VM, the latest epoch in which a gateway has taken the VM for its end.
    carried_in: BTreeMap<(usize, ObjectRef), Epoch>,
}

impl Rests {
    /// Notes a tenant's latest version.
    pub fn take_in(&mut self, tenant: TenantId, history: &History, now: Now) {
        let Some(state) = history.latest(tenant) else { return };
        let (mut claims, epoch) = (claims_of(state), state.version.epoch());
        let open = self.tenures.iter_mut().filter(|it| it.vm.tenant == tenant);
        for tenure in open.filter(|it| it.until.is_none()) {
            let is_same = |it: &Claim| *it == tenure.claim && it.holder == tenure.vm.id;
            match claims.iter().position(is_same).filter(|_| tenure.epoch == epoch) {
                Some(at) => _ = claims.remove(at),
                None => tenure.until = Some(now),
            }
        }
        self.tenures.extend(claims.into_iter().map(|claim| {
            let vm = ObjectRef { tenant, id: claim.holder };
            Tenure { vm, claim, epoch, from: now, until: None }
        }));
    }

    /// A gateway that holds `version` of the tenant has carried a packet to or from its connection's own VM.
    pub fn carried(&mut self, sent: Sent, vm: ObjectRef, version: Version) {
        let epoch = self.carried_in.entry((sent.connection, vm)).or_default();
        *epoch = version.epoch().max(*epoch);
    }

    /// A gateway that holds `version` of a VM's tenant sends that VM a packet. It has a flow for it only by rare chance.
    pub fn passed(
        &mut self,
        (vm, version): (ObjectRef, Version),
        (mark, sent, connection): (usize, Sent, &Connection),
        (history, now): (&History, Now),
        coverage: &mut Coverage,
    ) -> Verdict {
        self.passed.insert((mark, vm));
        let Some(end) = End::of(sent, connection).filter(|end| end.vm != vm) else {
            self.carried(sent, vm, version);
            return Ok(());
        };
        let carried_in =
            self.carried_in.get(&(sent.connection, end.vm)).copied().unwrap_or_default();
        let claims = history.at(vm.tenant, version).map(claims_of).unwrap_or_default();
        let is_floating = claims.iter().any(|it| it.holder == vm.id && end.is_floating(it));
        // A guest's floating IP is its own project's, and its NAT range the network owner's.
        let owner = |vm: ObjectRef, is_floating| {
            if is_floating { history.project_of(vm) } else { vm.tenant }
        };
        let former_owner = owner(end.vm, self.was_floating(end));
        let is_lawful = if owner(vm, is_floating) != former_owner {
            coverage.count(match connection.is_ipv6() {
                false => "packet for an address's next tenant",
                true => "IPv6: packet for a prefix's next tenant",
            });
            let has_address = |it: &Tenure| {
                it.claim.guest.unwrap_or(it.vm.tenant) == former_owner
                    && it.claim.address == ipv6::grant_of(*end.public.ip())
            };
            self.has_rested(has_address, connection.passed_at, now)
        } else if connection.is_ipv6() {
            // Within a tenant, a fixed IP goes to the next VM at once.
            true
        } else {
            coverage.count("packet for a port's next VM");
            is_floating
                && (self.was_floating(end)
                    || self.is_tenants_doing((end, carried_in), (vm, version.epoch())))
                || self.has_rested(|it| end.is_held_in(it), connection.passed_at, now)
        };
        require!(is_lawful, "early-reply", "{vm:?} at {version} got {sent:?} of {connection:?}");
        Ok(())
    }

    /// Without a fault, no gateway sends `vm` an answer to another VM's live flow of datagrams. It may have that flow too.
    pub fn check_answer(
        (vm, sent): (ObjectRef, Sent),
        all: &[Connection],
        (scenario, now): (&Scenario, Now),
    ) -> Verdict {
        let connection = &all[sent.connection];
        let Some(end) = End::of(sent, connection).filter(|end| end.vm != vm) else { return Ok(()) };
        let is_its_own = |it: &Connection| {
            (it.client, it.from.port(), it.to) == (Some(vm), end.public.port(), connection.to)
        };
        let span = connection.opened_at.saturating_sub(ms(1_000))..now;
        let is_orphan = (connection.protocol, sent.side) == (Protocol::Udp, Side::Server)
            && end.public.port() != connection.to.port()
            && now < connection.passed_at + ms(25_000)
            && !all.iter().any(is_its_own)
            && !scenario.faults.iter().any(|it| it.overlaps(&span));
        let is_floating = end.has_own_port && !connection.is_ipv6();
        require!(!(is_orphan && is_floating), "orphan", "{vm:?} got {sent:?} of {connection:?}");
        Ok(())
    }

    /// A host gives it to no third VM.
    pub fn arrived(
        &self,
        party: Party,
        (mark, sent, connection): (usize, Sent, &Connection),
    ) -> Verdict {
        let Some(end) = End::of(sent, connection) else { return Ok(()) };
        // A prefix may have gone to the sender's own tenant, whose hosts need no gateway to reach it.
        let sender =
            [connection.client, connection.callee.and_then(|it| it.party)][sent.side as usize];
        let tenants = [Some(end.vm), sender].map(|it| Some(it?.tenant));
        let is_its_end = |vm: ObjectRef| {
            vm == end.vm || connection.is_ipv6() && tenants.contains(&Some(vm.tenant))
        };
        let is_lawful = party.is_some_and(|vm| is_its_end(vm) || self.passed.contains(&(mark, vm)));
        require!(is_lawful, "early-reply", "{party:?} got {sent:?} of {connection:?}");
        Ok(())
    }

    /// Whether a whole rest without such a tenure has passed since the connection was last carried. What was
    /// never its own cannot have rested.
    fn has_rested(&self, is_its: impl Fn(&Tenure) -> bool, carried_at: Now, now: Now) -> bool {
        let (mut free_from, mut was_its) = (carried_at, false);
        for tenure in self.tenures.iter().filter(|it| is_its(it)) {
            if was_its && tenure.from >= free_from + HOLD_DOWN {
                return true;
            }
            (free_from, was_its) = (free_from.max(tenure.until.unwrap_or(now)), true);
        }
        was_its && now >= free_from + HOLD_DOWN
    }

    /// Whether the connection has used the address as its VM's floating IP. A restore may move that too.
    fn was_floating(&self, end: End) -> bool {
        self.tenures.iter().any(|it| end.is_floating(&it.claim) && end.is_held_in(it))
    }

    /// Whether the tenant's writes, and not a restore, have made the address a floating IP of `other` for a gateway in
    /// that epoch. Both VMs must have had it in one epoch, and a restore must have left it with the later of them.
    fn is_tenants_doing(
        &self,
        (end, carried_in): (End, Epoch),
        (other, gateways): (ObjectRef, Epoch),
    ) -> bool {
        let is_others = |it: &Tenure| it.vm == other && end.is_floating(&it.claim);
        self.tenures.iter().filter(|it| is_others(it)).any(|&Tenure { epoch, .. }| {
            let last = |is_its: &dyn Fn(&Tenure) -> bool| {
                self.tenures.iter().rposition(|it| it.epoch == epoch && is_its(it))
            };
            let (own, others) = (last(&|it| end.is_held_in(it)), last(&is_others));
            let is_in_order = match own < others {
                true => carried_in <= epoch && epoch <= gateways,
                false => epoch == gateways,
            };
            own.is_some() && is_in_order
        })
    }
}

/// The VM that a packet of a connection is for, and the public port by which that connection has reached it.
#[derive(Clone, Copy)]
struct End {
    vm: ObjectRef,
    public: SocketAddrV4,
    /// A floating IP changes no port.
    has_own_port: bool,
}

impl End {
    fn of(sent: Sent, connection: &Connection) -> Option<Self> {
        let callee = connection.callee.filter(|_| !connection.is_private())?;
        let (party, public, own) = match sent.side {
            Side::Server => (connection.client, callee.from, connection.from),
            // That address stays with its tenant, and `connections` checks where its port leads.
            Side::Client if paths::is_forwarded(connection.to) => return None,
            Side::Client => (callee.party, connection.to, callee.to),
        };
        let has_own_port = public.port() == own.port();
        Some(Self { vm: party?, public, has_own_port })
    }

    fn is_floating(self, claim: &Claim) -> bool {
        claim.range.is_none() && claim.address == *self.public.ip()
    }

    fn is_held_in(self, Tenure { vm, claim, .. }: &Tenure) -> bool {
        *vm == self.vm
            && claim.address == *self.public.ip()
            && claim.ports.contains(&self.public.port())
            && (claim.range.is_some() || self.has_own_port)
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use meshgate_model::Id;

    use super::*;
    use crate::workload::{Callee, Protocol, Step};

    const CALLER: ObjectRef = ObjectRef { tenant: TenantId(1), id: Id(1) };
    const PUBLIC: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(198, 18, 0, 2), 1_024);
    const CARRIED_AT: u32 = 10;

    /// Times are in tenths of a rest.
    fn at(tenths: u32) -> Now {
        HOLD_DOWN * tenths / 10
    }

    /// Whether a reply may go to another VM at `now`, if its caller has had the port for these times.
    /// The answer must be the same for a VM of its own tenant and for one of another.
    fn may_go_elsewhere(times: &[(u32, Option<u32>)], now: u32) -> bool {
        let claim = Claim {
            guest: None,
            address: (*PUBLIC.ip()).into(),
            ports: PUBLIC.port()..=PUBLIC.port(),
            range: Some(Id(9)),
            holder: CALLER.id,
            is_resting: false,
        };
        let tenure = |&(from, until): &(u32, Option<u32>)| Tenure {
            vm: CALLER,
            claim: claim.clone(),
            epoch: Epoch::default(),
            from: at(from),
            until: until.map(at),
        };
        let mut rests = Rests { tenures: times.iter().map(tenure).collect(), ..Rests::default() };
        let to = SocketAddrV4::new(Ipv4Addr::new(203, 0, 113, 9), 80);
        let connection = Connection {
            protocol: Protocol::Udp,
            client: Some(CALLER),
            from: SocketAddrV4::new(Ipv4Addr::new(10, 0, 0, 5), 40_000),
            to,
            callee: Some(Callee { party: None, from: PUBLIC, to }),
            first_sequence: 0,
            since: [Version::ZERO; 2],
            opened_at: at(CARRIED_AT),
            booted_at: Now::ZERO,
            called_at: at(CARRIED_AT),
            displaced_at: None,
            is_accepted: true,
            is_established: true,
            accepted_at: at(CARRIED_AT),
            established_at: at(CARRIED_AT),
            is_closed: false,
            is_undone: false,
            is_replaced: false,
            is_forgotten: false,
            passed_at: at(CARRIED_AT),
            uploaded: [0; 2],
        };
        let (side, step) = (Side::Server, Step::Data);
        let sent = Sent {
            connection: 0,
            side,
            step,
            at: at(now),
            uploaded: 0,
            has_arrived: false,
            is_undone: false,
        };
        let [own, other] = [CALLER.tenant, TenantId(2)].map(|tenant| {
            let vm = (ObjectRef { tenant, id: Id(2) }, Version::ZERO);
            let cloud = (&History::default(), at(now));
            let verdict = rests.passed(vm, (0, sent, &connection), cloud, &mut Coverage::default());
            verdict.err().map(|it| it.check)
        });
        assert_eq!(own, other);
        own != Some("early-reply")
    }

    #[test]
    fn a_reply_goes_elsewhere_only_after_a_whole_rest() {
        assert!(!may_go_elsewhere(&[(0, None)], 100));
        assert!(!may_go_elsewhere(&[(0, Some(30))], 39));
        assert!(may_go_elsewhere(&[(0, Some(30))], 40));
        // A port that comes back ends its rest, unless that was over.
        assert!(!may_go_elsewhere(&[(0, Some(30)), (39, None)], 100));
        assert!(may_go_elsewhere(&[(0, Some(30)), (40, None)], 100));
        // A stale gateway has carried the connection since.
        assert!(!may_go_elsewhere(&[(0, Some(5))], CARRIED_AT + 9));
    }

    #[test]
    fn a_port_that_was_never_the_callers_has_not_rested() {
        assert!(!may_go_elsewhere(&[], 100));
    }

    #[test]
    fn a_port_that_the_caller_got_only_later_has_not_rested() {
        assert!(!may_go_elsewhere(&[(50, None)], 100));
    }
}
