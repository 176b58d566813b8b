//! The servers and next hops that DHCP tells guests of.

use std::{collections::BTreeSet, net::IpAddr};

use ipnet::IpNet;
use meshgate_model::{Id, ObjectRef, TenantId};
use meshgate_schema::{Schema, Unknown};

use super::{Key, Port, Resource, Subnet, Tenant};

/// An address in a port's DHCP options.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct NamedServer {
    /// As the option has it.
    #[schema(1)]
    pub address: IpAddr,
    /// The tenant of the project that had it when it was named, if any had.
    #[schema(2)]
    pub holder: Option<TenantId>,
}

/// An address that was given up, and that a subnet or a port of another tenant may name as a server's.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
pub struct FormerServer {
    /// The address.
    #[schema(1)]
    pub address: IpAddr,
    /// Its network, which for a floating IP is another tenant's.
    #[schema(2)]
    pub network: ObjectRef,
    /// The tenant of the project that had it.
    #[schema(3)]
    pub holder: TenantId,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// A project whose subnet or port names a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Namer {
    /// That project's own tenant.
    pub project: TenantId,
    /// The tenant that stores the subnet or the port.
    pub tenant: TenantId,
}

/// How hard a free address is kept from a project because another names it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Draw {
    /// Any address that is named is passed over.
    Choosy,
    /// The pool has nothing else. Only the addresses of former servers are passed over.
    LastResort,
}

impl Draw {
    pub const IN_ORDER: [Self; 2] = [Self::Choosy, Self::LastResort];

    /// The keys that find those who name an address.
    pub fn keys(self) -> &'static [fn(IpAddr) -> Key] {
        match self {
            Self::Choosy => &[Key::Server, Key::AbsentServer],
            Self::LastResort => &[Key::Server],
        }
    }
}

impl Subnet {
    /// Its name servers, and the next hops of its host routes.
    pub(crate) fn servers(&self) -> BTreeSet<IpAddr> {
        let next_hops = self.object.host_routes.iter().map(|it| it.nexthop);
        self.object.dns.iter().copied().chain(next_hops).collect()
    }
}

impl Port {
    /// The addresses in its DHCP options, also those within a URL or a path.
    pub(crate) fn servers(&self) -> BTreeSet<IpAddr> {
        let options = self.dhcp_options.iter().chain(&self.dhcpv6_options);
        let items = options.flat_map(|it| it.value.split(',')).map(str::trim);
        let words = items.filter(|it| it.parse::<IpNet>().is_err()).flat_map(|item| {
            let ipv4 = item.split(|it: char| !it.is_ascii_digit() && it != '.');
            ipv4.chain(item.split(['[', ']']))
        });
        words.filter_map(|it| it.parse().ok()).collect()
    }

    /// Who had one of its [`servers`](Self::servers). `own` is its project.
    pub(crate) fn holder_of_server(&self, address: IpAddr, own: TenantId) -> Option<TenantId> {
        self.others_servers
            .iter()
            .find(|it| it.address == address)
            .map_or(Some(own), |it| it.holder)
    }
}

impl Tenant {
    /// The servers that one of its resources names.
    pub fn servers_named_by(&self, id: Id) -> impl Iterator<Item = (IpAddr, Namer)> {
        let servers = match self.resource(id) {
            Some(Resource::Subnet(subnet)) => subnet.servers(),
            Some(Resource::Port(port)) => port.servers(),
            _ => BTreeSet::new(),
        };
        servers.into_iter().map(move |it| (it, self.namer(id)))
    }

    pub(crate) fn namer(&self, id: Id) -> Namer {
        let project = self.get(id).map_or(self.id(), |port| self.tenant_of(port));
        Namer { project, tenant: self.id() }
    }

    /// The tenant of a port's project.
    pub(crate) fn tenant_of(&self, port: &Port) -> TenantId {
        port.object.project().guest().unwrap_or(self.id())
    }

    /// Whether another project's guests are told of a server at this address, which was not `project`'s.
    pub(crate) fn is_others_server(&self, address: IpAddr, project: TenantId, draw: Draw) -> bool {
        let mut naming = draw.keys().iter().flat_map(|key| self.ids(key(address)));
        naming.any(|id| match self.get::<Port>(id) {
            Some(port) => {
                let own = self.tenant_of(port);
                own != project && port.holder_of_server(address, own) != Some(project)
            }
            None => self.id() != project,
        })
    }
}
