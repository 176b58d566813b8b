//! The external networks that only some projects may use. A gateway turns no other project's call round to them.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
};

use ipnet::IpNet;
use meshgate_model::{Object, ObjectRef, TenantId, Users};
use meshgate_wire::{
    packet::{Ip, Transport},
    tunnel::{Marks, OpenedBy},
};

use super::{
    Gateway,
    claims::{ClaimKind, Endpoint},
    forward::flow_of,
    pools::prefixes_of,
};
use crate::DropReason;

/// An external subnet, or a shared IPv6 pool.
struct Range {
    prefixes: Vec<IpNet>,
    /// A pool stands for itself.
    network: ObjectRef,
    /// `None` for every project.
    users: Option<Users>,
}

#[derive(Default)]
pub(super) struct ExternalRanges {
    by_subnet: BTreeMap<ObjectRef, Range>,
    /// Empty while every project may use all of them.
    by_prefix: BTreeMap<IpNet, ObjectRef>,
    lengths: BTreeSet<u8>,
}

impl ExternalRanges {
    /// Takes one entry of an update, of any kind.
    pub fn write(&mut self, at: ObjectRef, object: Option<&Object>) {
        let mut has_changed = self.by_subnet.remove(&at).is_some();
        if let Some(Object::Subnet(subnet)) = object
            && let Some(pools) = &subnet.public_pools
        {
            let (prefixes, network) = match subnet.cidr.prefix_len() {
                0 => (pools.ranges.iter().flat_map(|&it| prefixes_of(it)).collect(), at),
                _ => (vec![subnet.cidr.trunc()], ObjectRef { id: subnet.network, ..at }),
            };
            self.by_subnet.insert(at, Range { prefixes, network, users: subnet.users.clone() });
            has_changed = true;
        }
        if has_changed {
            self.index();
        }
    }

    pub fn remove_tenant(&mut self, tenant: TenantId) {
        if self.by_subnet.extract_if(.., |subnet, _| subnet.tenant == tenant).count() > 0 {
            self.index();
        }
    }

    fn index(&mut self) {
        let is_needed = self.by_subnet.values().any(|it| it.users.is_some());
        let mut all = Vec::from_iter(self.by_subnet.iter().filter(|_| is_needed));
        // A subnet may be the whole of its pool, and then comes later and stays.
        all.sort_by_key(|(id, it)| it.network != **id);
        let prefixes = all.iter().flat_map(|(id, it)| it.prefixes.iter().map(|&net| (net, **id)));
        self.by_prefix = prefixes.collect();
        self.lengths = self.by_prefix.keys().map(IpNet::prefix_len).collect();
    }

    /// The narrowest that has all of a prefix.
    fn holding(&self, prefix: IpNet) -> Option<&Range> {
        let lengths = self.lengths.range(..=prefix.prefix_len()).rev();
        let mut wider = lengths.filter_map(|&it| IpNet::new(prefix.addr(), it).ok());
        self.by_subnet.get(wider.find_map(|it| self.by_prefix.get(&it.trunc()))?)
    }

    /// Whether only some projects may use the addresses of a prefix.
    pub fn is_restricted(&self, prefix: IpNet) -> bool {
        self.holding(prefix).is_some_and(|it| it.users.is_some())
    }

    /// Whether `project` may call `destination`. Whoever has been given a `source` on that network uses it already.
    fn may_call(
        &self,
        project: impl Fn() -> TenantId,
        source: IpAddr,
        destination: IpAddr,
    ) -> bool {
        let Some(Range { network, users: Some(users), .. }) = self.holding(destination.into())
        else {
            return true;
        };
        users.projects.binary_search(&project()).is_ok()
            || self.holding(source.into()).is_some_and(|it| it.network == *network)
    }
}

impl Gateway {
    /// Refuses a port's call to an address of this cloud on an external network that its project may not use.
    pub(super) fn check_call(
        &self,
        port: ObjectRef,
        (source, destination): (IpAddr, IpAddr),
    ) -> Result<(), DropReason> {
        let project = || self.config.port(port).and_then(|it| it.guest()).unwrap_or(port.tenant);
        let is_allowed = self.config.external.may_call(project, source, destination)
            || !self.config.is_public(destination);
        if is_allowed { Ok(()) } else { Err(DropReason::Protected) }
    }

    /// The same for any packet of a port. It may answer such a network's calls.
    #[inline]
    pub(super) fn check_destination(
        &self,
        (port, marks): (ObjectRef, Marks),
        packet: Ip<&[u8]>,
    ) -> Result<(), DropReason> {
        // Its sender may keep no flows. The receiver's host takes these only for a flow that it has.
        let needs_flow_there = || match packet.transport() {
            Transport::LaterFragment => true,
            _ if packet.is_ping() => false,
            _ => (self.config.claims.owner(Endpoint::destination(flow_of(packet))))
                .is_some_and(|(claim, _)| claim.kind == ClaimKind::Range),
        };
        self.check_call(port, (packet.source(), packet.destination())).or_else(|refusal| {
            let is_answer = marks == Marks::ToGateway(OpenedBy::Outside) || needs_flow_there();
            if is_answer { Ok(()) } else { Err(refusal) }
        })
    }
}
