//! Routers' public addresses, which a gateway answers pings for.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    time::Duration,
};

use meshgate_model::{Mac, Object, ObjectRef, TenantId};
use meshgate_wire::packet::{ETHERNET_BYTES, Ethernet, Ip};

use super::{Gateway, GatewaySink, claims::ClaimKind};
use crate::{Counter, DropReason, services};

/// The routers that are up and lead outside.
#[derive(Default)]
pub(super) struct Routers {
    /// Each with its first address, if the API server has recorded that.
    all: BTreeMap<ObjectRef, Option<IpAddr>>,
    /// While an address changes tenants, the two updates may come in either order.
    by_address: BTreeSet<(IpAddr, ObjectRef)>,
}

impl Routers {
    /// Takes one entry of an update, of any kind.
    pub fn write(&mut self, at: ObjectRef, object: Option<&Object>) {
        if let Some(Some(address)) = self.all.remove(&at) {
            self.by_address.remove(&(address, at));
        }
        if let Some(Object::Router(router)) = object
            && router.up
            && router.external
        {
            self.all.insert(at, router.public_address);
            self.by_address.extend(router.public_address.map(|address| (address, at)));
        }
    }

    pub fn remove_tenant(&mut self, tenant: TenantId) {
        let all = self.all.range(ObjectRef { tenant, ..ObjectRef::default() }..).map(|it| *it.0);
        for router in Vec::from_iter(all.take_while(|it| it.tenant == tenant)) {
            self.write(router, None);
        }
    }

    pub fn addresses(&self) -> impl Iterator<Item = IpAddr> {
        self.by_address.iter().map(|it| it.0)
    }

    pub fn with_address(&self, address: IpAddr) -> Option<ObjectRef> {
        let first = self.by_address.range((address, ObjectRef::default())..).next();
        first.filter(|it| it.0 == address).map(|it| it.1)
    }
}

impl Gateway {
    /// The router that has a public address. Its NAT ranges show the further ones that it has taken.
    pub(super) fn router_at(&self, address: IpAddr) -> Option<ObjectRef> {
        let routers = &self.config.routers;
        match self.config.claims.first_on(address) {
            Some((claim, owner)) => Some(ObjectRef { id: claim.router, ..owner })
                .filter(|it| claim.kind == ClaimKind::Range && routers.all.contains_key(it)),
            None => routers.with_address(address),
        }
    }

    /// Answers in a router's name, to the outside or to a VM.
    pub(super) fn answer_ping(
        &mut self,
        router: ObjectRef,
        request: Ip<&[u8]>,
        now: Duration,
        sink: &mut impl GatewaySink,
    ) -> Result<(), DropReason> {
        self.hold_down.check(request.destination(), router.tenant)?;
        self.send_echo_reply(request, now, sink)
    }

    pub(super) fn send_echo_reply(
        &mut self,
        request: Ip<&[u8]>,
        now: Duration,
        sink: &mut impl GatewaySink,
    ) -> Result<(), DropReason> {
        let (mut frame, link) = (Vec::new(), Ethernet::ipv4(Mac::default(), Mac::default()));
        if !services::echo_reply(&mut frame, link, request) {
            return Err(DropReason::Unsupported);
        }
        let reply = Ip::parse_bare(&frame[ETHERNET_BYTES..]).map_err(|_| DropReason::Malformed)?;
        self.send_on(reply, now, sink)?;
        self.stats.count(Counter::PingsAnswered);
        Ok(())
    }
}
