//! Taking an address on an external network, which another tenant owns.

use std::{
    collections::BTreeSet,
    net::{IpAddr, Ipv4Addr},
    time::Duration,
};

use ipnet::IpNet;
use meshgate_model::{FixedIp, Id, ObjectRef, TenantId};

use super::{Collection, networks::NETWORKS, subnets::SUBNETS};
use crate::{
    Caller, ClaimError, ClaimLimits, Edit, Error, Guard, Ipv6Request, PublicSubnet, Tenant,
    access::Operation,
    directory,
    http::{Field, Result},
    invariants::former_servers,
    state::{
        Access, Draw, Key, Network, Pool, PublicAddress, Resource, Subnet,
        numbers::{address_at, number_of},
    },
};

/// Whether this is an external network, or a subnet of one.
pub fn is_external(owner: &Tenant, id: Id) -> bool {
    match owner.resource(id) {
        Some(Resource::Network(network)) => network.external,
        Some(Resource::Subnet(subnet)) => is_external(owner, subnet.object.network),
        _ => false,
    }
}

/// The subnet `id`, if it is on an external network.
pub fn subnet(owner: &Tenant, id: Id) -> Option<PublicSubnet> {
    let subnet = owner.get::<Subnet>(id).filter(|_| is_external(owner, id))?;
    let IpNet::V4(cidr) = subnet.object.cidr else { return None };
    let siblings = owner.naming::<Subnet>(subnet.object.network);
    let network_pools =
        siblings.flat_map(|(_, sibling)| &sibling.pools).filter_map(Pool::ipv4).collect();
    let pools = subnet.pools.iter().filter_map(Pool::ipv4).collect();
    Some(PublicSubnet { id: owner.object_ref(id), cidr, pools, network_pools })
}

/// The same for each of these subnets, as a claim tries them: first without any address that is named as a server's,
/// and always without those that are `kept`.
pub fn drawable(owner: &Tenant, ids: &[Id], kept: &[IpAddr]) -> Vec<PublicSubnet> {
    let mut all = Vec::new();
    for (draw, &id) in Draw::IN_ORDER.into_iter().flat_map(|it| ids.iter().map(move |id| (it, id)))
    {
        let pools = drawn_from(owner, id, draw, kept).iter().filter_map(Pool::ipv4).collect();
        let next = subnet(owner, id).map(|it| PublicSubnet { pools, ..it });
        all.extend(next.filter(|it| !all.contains(it)));
    }
    all
}

/// A subnet's pools without the addresses at which guests are told of a server. Those are given only by name.
fn drawn_from(owner: &Tenant, subnet: Id, draw: Draw, kept: &[IpAddr]) -> Vec<Pool> {
    let mut parts = Vec::new();
    for pool in owner.get::<Subnet>(subnet).into_iter().flat_map(|it| &it.pools) {
        let part = |start, end| {
            let (start, end) = (address_at(start, pool.start)?, address_at(end, pool.start)?);
            (start <= end).then_some(Pool { start, end })
        };
        let mut from = Some(number_of(pool.start));
        // A random draw from a vast IPv6 pool meets none, and would begin in its first part.
        let is_vast = number_of(pool.end) - number_of(pool.start) > u32::MAX.into();
        let keys = draw.keys().iter().filter(|_| !is_vast);
        let named = keys.flat_map(|key| owner.scan(key(pool.start)..=key(pool.end)));
        let named = named.filter_map(|(key, _)| match key {
            Key::Server(address) | Key::AbsentServer(address) => Some(number_of(address)),
            _ => None,
        });
        let kept = kept.iter().filter(|&&it| !is_vast && pool.contains(it));
        for named in BTreeSet::from_iter(named.chain(kept.map(|&it| number_of(it)))) {
            parts.extend(from.zip(named.checked_sub(1)).and_then(|it| part(it.0, it.1)));
            from = named.checked_add(1);
        }
        parts.extend(from.and_then(|it| part(it, number_of(pool.end))));
    }
    parts
}

/// An external network.
pub struct External {
    owner: Tenant,
    network: Id,
}

/// What a client asks of an external network. It may leave out either part.
#[derive(Clone, Copy, Default)]
pub struct Wish<'a> {
    pub subnet: Option<Field<'a>>,
    pub address: Option<Ipv4Addr>,
    /// The `device_owner` of the port that Neutron would make for it.
    pub owner: &'a str,
}

impl External {
    /// The external network that a field names.
    pub fn named_by(edit: &Edit<'_>, caller: &Caller, field: Field<'_>) -> Result<Self> {
        let text = Collection::uuid_text(field)?;
        let owner =
            edit.owner_of(text, |_| Guard::Use(crate::Shared::ExternalNetworks)).into_owned();
        let network = NETWORKS.find_for(caller, &owner, text, Operation::See)?;
        let may_use = caller.is_admin()
            || owner.id() == edit.id()
            || owner.grants(network, Access::External, &caller.project);
        match owner.get::<Network>(network) {
            Some(Network { external: true, .. }) if may_use => Ok(Self { owner, network }),
            _ => Err(field.is_not("an external network")),
        }
    }

    /// An external network of the tenant that is being written.
    pub fn own(edit: &Edit<'_>, network: Id) -> Self {
        Self { owner: Tenant::clone(edit), network }
    }

    pub fn id(&self) -> ObjectRef {
        self.owner.object_ref(self.network)
    }

    /// The addresses of former servers, which a project may not have.
    fn kept_from(&self, edit: &Edit<'_>, project: TenantId) -> Vec<IpAddr> {
        former_servers::kept_public(edit, self.id(), project)
    }

    pub fn has_subnet(&self, subnet: ObjectRef) -> bool {
        self.owner.naming::<Subnet>(self.network).any(|it| self.owner.object_ref(it.0) == subnet)
    }

    pub fn lacks_ipv4(&self) -> bool {
        self.owner.subnets_of(self.network, 4).next().is_none()
    }

    /// Whether an address that is held already fulfils a wish.
    pub fn satisfies(&self, held: PublicAddress, wish: Wish<'_>) -> bool {
        let subnet = |field: Field<'_>| directory::locate_in(&self.owner, field.value.as_str()?);
        held.network == self.id()
            && wish.subnet.is_none_or(|field| subnet(field) == Some(held.subnet.id))
            && wish.address.is_none_or(|address| address == held.address)
    }

    /// Claims an address for a router. One whose ports all rest is the last choice: its VMs would need another.
    pub fn claim_for_nat(
        &self,
        edit: &mut Edit<'_>,
        caller: &Caller,
        router: Id,
        wish: Wish<'_>,
    ) -> Result<PublicAddress> {
        let wish = Wish { owner: "network:router_gateway", ..wish };
        let (space, limits) = (edit.nat_space.clone(), limits_for(edit, edit, caller, wish));
        let has_room = |address: Ipv4Addr| space.of(address.into()).free > 0;
        let holder = edit.object_ref(router);
        let subnets = self.subnets_for(caller, wish, &self.kept_from(edit, edit.id()))?;
        for subnet in subnets.iter().filter(|_| wish.address.is_none()) {
            if let Ok(address) = edit.claims.claim_with_room(subnet, &has_room, holder, limits) {
                return Ok(PublicAddress { network: self.id(), subnet: subnet.id, address });
            }
        }
        if let Some(address) = wish.address.filter(|&it| edit.claims.is_released_by_port(it)) {
            crate::ranges::floating_ip_deleted(edit, address.into());
        }
        self.claim(edit, caller, router, wish)
    }

    /// Claims an address for the resource `holder`.
    pub fn claim(
        &self,
        edit: &mut Edit<'_>,
        caller: &Caller,
        holder: Id,
        wish: Wish<'_>,
    ) -> Result<PublicAddress> {
        let (holder, limits) = (edit.object_ref(holder), limits_for(edit, edit, caller, wish));
        self.claim_by(caller, wish, &self.kept_from(edit, edit.id()), |subnet| {
            edit.claims.claim(subnet, wish.address, holder, limits)
        })
    }

    /// Claims an address for a port of `project` on this network.
    pub fn claim_for_port(
        &self,
        edit: &mut Edit<'_>,
        caller: &Caller,
        (project, port): (&str, Id),
        wish: Wish<'_>,
    ) -> Result<FixedIp> {
        let home = directory::tenant(edit.others(Guard::Derived), project);
        let limits = limits_for(edit, &home, caller, wish);
        let holder = (home.id(), edit.object_ref(port));
        let public = self.claim_by(caller, wish, &self.kept_from(edit, home.id()), |subnet| {
            edit.claims.claim_for_port(subnet, wish.address, holder, limits)
        })?;
        Ok(FixedIp { subnet: public.subnet.id, address: public.address.into() })
    }

    /// The IPv6 subnet that a router asks for, by its id or by an address. With neither, the oldest.
    /// `None` if the wish is not for IPv6.
    pub fn ipv6_subnet(
        &self,
        caller: &Caller,
        named: Option<Field<'_>>,
        address: Option<IpAddr>,
    ) -> Result<Option<ObjectRef>> {
        let named = named.map(|it| directory::locate_in(&self.owner, it.value.as_str()?));
        let fits = |&(id, subnet): &(Id, &Subnet)| {
            named.is_none_or(|it| it == Some(id))
                && address.is_none_or(|it| may_choose(caller, subnet, it))
        };
        match (self.owner.subnets_of(self.network, 6).find(fits), address) {
            (None, Some(address @ IpAddr::V6(_))) => Err(outside_pools(address)),
            (found, _) => Ok(found.map(|it| self.owner.object_ref(it.0))),
        }
    }

    /// Claims an address of an IPv6 subnet for a port or a router of `project`.
    pub fn claim_ipv6(
        &self,
        edit: &mut Edit<'_>,
        (project, holder): (&str, Id),
        subnet: Id,
        wanted: Option<IpAddr>,
    ) -> Result<IpAddr> {
        // An automatic address has no claim.
        if wanted.is_some_and(|it| self.owner.ids(Key::Address(subnet, it)).next().is_some()) {
            return Err(self.explain(ClaimError::Taken, wanted));
        }
        let holder = edit.object_ref(holder);
        let kept = self.kept_from(edit, directory::tenant_id(project));
        let mut claim = |draw| {
            edit.claims.claim_ipv6(&Ipv6Request {
                subnet: self.owner.object_ref(subnet),
                pools: &drawn_from(&self.owner, subnet, draw, &kept),
                wanted,
                holder,
                project: directory::tenant_id(project),
            })
        };
        let address = claim(Draw::Choosy).or_else(|_| claim(Draw::LastResort));
        address.map_err(|it| self.explain(it, wanted))
    }

    fn claim_by(
        &self,
        caller: &Caller,
        wish: Wish<'_>,
        kept: &[IpAddr],
        mut claim: impl FnMut(&PublicSubnet) -> Result<Ipv4Addr, ClaimError>,
    ) -> Result<PublicAddress> {
        let mut refusal = ClaimError::Exhausted(None);
        for subnet in self.subnets_for(caller, wish, kept)? {
            match claim(&subnet) {
                Ok(address) => {
                    return Ok(PublicAddress { network: self.id(), subnet: subnet.id, address });
                }
                Err(ClaimError::Exhausted(None)) => {}
                Err(other) => refusal = other,
            }
        }
        Err(self.explain(refusal, wish.address.map(IpAddr::from)))
    }

    fn explain(&self, refusal: ClaimError, wanted: Option<IpAddr>) -> Error {
        let network = self.owner.uuid(self.network);
        let retry = |wait: Duration| {
            let seconds = wait.as_secs() + 1;
            format!("Try again in {seconds} s; it takes longer if a gateway is down.")
        };
        let refuse = |why: String| match wanted {
            Some(address) => Error::conflict(
                "IpAddressAlreadyAllocated",
                format!("IP address {address} already allocated on network {network}.{why}"),
            ),
            None => Error::conflict(
                "IpAddressGenerationFailure",
                format!("No more IP addresses available on network {network}.{why}"),
            ),
        };
        match refusal {
            ClaimError::Taken | ClaimError::Exhausted(None) => refuse(String::new()),
            ClaimError::Resting(wait) | ClaimError::Exhausted(Some(wait)) => refuse(format!(
                " An address that another project has released rests until no more replies can come \
                 for it. {}",
                retry(wait)
            )),
            ClaimError::Unconfirmed => refuse(
                " Another project has released it, and a host has yet to confirm that. It is free once \
                 that host has, or is retired."
                    .into(),
            ),
            ClaimError::Restored(wait) => refuse(format!(
                " The cloud was restored from a backup, and all addresses rest until no more replies \
                 can come for whoever used them since. {}",
                retry(wait)
            )),
            ClaimError::Forgotten => refuse(
                " The cloud was restored, and a host may still serve another project's VM at any \
                 address. Try again once that host has caught up, or is retired."
                    .into(),
            ),
            ClaimError::OverQuota(wait) => {
                let message = format!(
                    "Quota exceeded for resources: ['public_address']. It counts floating IPs, \
                     routers' addresses, and released addresses while they rest or a subnet or port \
                     names them; unless it is set, it is also a share of the free pool. This project may \
                     take back what it releases at once. An admin can raise the quota. {}",
                    wait.map(retry).unwrap_or_default()
                );
                Error::conflict("OverQuota", message.trim_end())
            }
        }
    }

    fn subnets_for(
        &self,
        caller: &Caller,
        wish: Wish<'_>,
        kept: &[IpAddr],
    ) -> Result<Vec<PublicSubnet>> {
        let subnets = self.owner.naming::<Subnet>(self.network);
        let mut ids: Vec<_> =
            subnets.filter(|it| it.1.object.cidr.addr().is_ipv4()).map(|it| it.0).collect();
        if ids.is_empty() {
            let reason = format!(
                "Network {} does not contain any IPv4 subnet",
                self.owner.uuid(self.network)
            );
            return Err(Error::senseless("external network", reason));
        }
        if wish.subnet.is_none() && wish.address.is_none() || !caller.is_admin() {
            let rank = |&id: &Id| self.owner.get::<Subnet>(id)?.rank_for(wish.owner);
            ids.retain(|id| rank(id).is_some());
            ids.sort_by_key(rank);
        }
        if let Some(field) = wish.subnet {
            let text = Collection::uuid_text(field)?;
            let id = SUBNETS.find(&self.owner, text).ok().filter(|id| ids.contains(id));
            ids = vec![id.ok_or_else(|| SUBNETS.not_found(text))?];
        }
        if let Some(address) = wish.address {
            ids.retain(|&id| {
                self.owner.get(id).is_some_and(|s| may_choose(caller, s, address.into()))
            });
            if ids.is_empty() {
                return Err(outside_pools(address.into()));
            }
            let project = directory::tenant_id(&caller.project);
            if !caller.is_admin()
                && (kept.contains(&address.into())
                    || self.owner.is_others_server(address.into(), project, Draw::LastResort))
            {
                return Err(self.explain(ClaimError::Taken, Some(address.into())));
            }
        }
        Ok(drawable(&self.owner, &ids, kept))
    }
}

fn outside_pools(address: IpAddr) -> Error {
    let message =
        format!("IP address {address} is not in an allocation pool of the specified network.");
    Error::new(400, "InvalidIpForNetwork", message)
}

/// Those of the project of `home`. An admin is stopped only by a number that was set for it, and an import by none.
fn limits_for(edit: &Edit<'_>, home: &Tenant, caller: &Caller, wish: Wish<'_>) -> ClaimLimits {
    let mut set = home.all::<crate::state::QuotaOverrides>().flat_map(|it| &it.1.limits);
    match !caller.is_admin() || !edit.is_import && set.any(|it| it.0 == "public_address") {
        true => {
            let ClaimLimits { quota, shares_from } =
                edit.cloud.default_quotas().public_addresses(home);
            let mut kept = former_servers::kept_by(edit, home);
            kept.retain(|&it| wish.address.is_none_or(|wanted| wanted != it));
            let less = |limit: Option<usize>| limit.map(|it| it.saturating_sub(kept.len()));
            ClaimLimits { quota: less(quota), shares_from: less(shares_from) }
        }
        false => ClaimLimits::default(),
    }
}

/// What lies outside the pools is the operator's own.
fn may_choose(caller: &Caller, subnet: &Subnet, address: IpAddr) -> bool {
    let usable = subnet.admits(address) && subnet.object.gateway != Some(address);
    usable && (caller.is_admin() || subnet.pools.iter().any(|pool| pool.contains(address)))
}
