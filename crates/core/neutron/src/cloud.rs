//! What a request needs from outside its own tenant.

use std::{
    net::{IpAddr, Ipv4Addr},
    time::Duration,
};

use ipnet::IpNet;
use meshgate_model::{
    Format, Formats, Host, HostId, HostRef, ObjectRef, Segment, TenantId, proxy::ProxyReport,
};
use uuid::Uuid;

use crate::{
    Fitness, ProxyHost,
    ranges::RangeSizes,
    state::{FormerServer, Ipv4Pool, Key, Pool, Port, Quotas, Tenant},
};

/// What belongs to no tenant: the fleet, the settings, the clock, and chance.
pub trait Site {
    /// Seconds since 1970.
    fn now(&self) -> u64;

    /// Bytes that nobody can guess. They become secrets, as well as MAC addresses.
    fn random(&self) -> [u8; 16];

    /// Whether `host` may still have a port with this number that has left it. `was_unique` says whether
    /// the port that asks is known to have had the number to itself when it was made.
    fn may_mistake(&self, _host: HostId, _number: u64, _was_unique: bool) -> bool {
        false
    }

    /// Whether this host has said that libvirt runs there without the hook.
    fn lacks_hook(&self, _host: HostId) -> bool {
        false
    }

    /// The physical networks that a host says it has, each with its device. `None` if it is not connected.
    fn physical_networks(&self, _host: HostId) -> Option<&[(String, String)]> {
        None
    }

    /// The enrolled host of this name. A gateway is not one: it runs no VMs.
    fn host(&self, name: &str) -> Option<HostRef>;

    /// Every enrolled host and gateway.
    fn agents(&self) -> Vec<Agent>;

    /// The zone of each agent of this role, at least once. Every network and router that is shown asks for it.
    fn zones(&self, role: meshgate_model::HostRole) -> Vec<String> {
        self.agents().into_iter().filter(|it| it.host.role == role).map(|it| it.host.zone).collect()
    }

    /// Whether the hosts that need this bound port have applied [`Port::placed_at`], and its own
    /// host has its device.
    fn is_active(&self, id: ObjectRef, port: &Port) -> bool;

    /// Whether this agent may be at a relay that this server does not hear.
    fn is_out_of_sight(&self, _agent: HostId) -> bool {
        false
    }

    /// The hosts that take load balancers' proxies. Their loads count `edited` in place of the stored tenant.
    fn proxy_hosts(&self, _edited: &Tenant) -> Vec<ProxyHost> {
        Vec::new()
    }

    /// Whether a host runs proxies, be it marked or not.
    fn proxy_fitness(&self, _host: HostId) -> Fitness {
        Fitness::Doubtful
    }

    /// The last that a host has said of the proxy on this port.
    fn proxy_report(&self, _host: HostId, _port: ObjectRef) -> Option<&ProxyReport> {
        None
    }

    /// What the hosts say of a port's prepared move.
    fn whereabouts(&self, _id: ObjectRef, _port: &Port) -> Whereabouts {
        Whereabouts::Unknown
    }

    /// [`Keyring::thefts`](meshgate_model::Keyring::thefts) of the fleet's keyring.
    fn thefts(&self) -> u64 {
        0
    }

    /// The newest format that every connected relay, agent and API server supports.
    fn format(&self) -> Format {
        Formats::SUPPORTED.newest
    }

    /// Whether some process is known to lack `format`. While no relay reports, none is.
    fn is_upgrading_to(&self, format: Format) -> bool {
        self.format() < format
    }

    /// The names of a few that support no newer [`format`](Self::format), while others do.
    fn format_held_back_by(&self) -> Option<&str> {
        None
    }

    /// The limits of a tenant that has none of its own.
    fn default_quotas(&self) -> Quotas;

    /// The largest packet that the underlay can tunnel whole: the default and the highest `mtu`.
    fn tunnel_mtu(&self) -> u16 {
        1370
    }

    /// The MTU of a new overlay that names none, if it is to be less than the tunnel's.
    fn overlay_mtu(&self) -> Option<u16> {
        None
    }

    /// The VLANs for provider networks that name none.
    fn vlan_ranges(&self) -> &[crate::VlanRange] {
        &[]
    }

    /// The domain that every port has a name in, without the final dot.
    fn dns_domain(&self) -> &str {
        meshgate_model::dns::DEFAULT_DOMAIN
    }

    /// Where clients reach this API, with its version, for links.
    fn base_url(&self) -> String;
}

/// That, and the committed state of every tenant. A write gets it only by naming its guard.
pub trait Cloud: Site {
    /// One tenant, if it was ever written.
    fn tenant(&self, id: TenantId) -> Option<Tenant>;

    /// Every tenant, in any order.
    fn tenants(&self) -> Vec<Tenant>;

    /// The resources of every tenant, indexed for lists.
    fn catalog(&self) -> crate::Catalog;

    /// The tenants for which [`Tenant::concerns_all`] holds, in any order.
    fn external_tenants(&self) -> Vec<Tenant>;

    /// The other tenants that [concern](Tenant::concerns) the project of this one.
    fn tenants_concerning(&self, guest: TenantId) -> Vec<Tenant> {
        self.tenants().into_iter().filter(|it| it.concerns(guest)).collect()
    }

    /// The tenants that have a copy of this group or floating IP.
    fn holders(&self, source: ObjectRef) -> Vec<Tenant> {
        self.tenants().into_iter().filter(|it| it.copy_of(source).is_some()).collect()
    }

    /// At least the floating IPs of which this tenant has a [stale](crate::sharing::is_stale) copy, or lacks one.
    fn stale_copies(&self, holder: TenantId) -> Vec<ObjectRef>;

    /// The resource that has kept this id of Neutron's.
    fn imported(&self, uuid: Uuid) -> Option<ObjectRef> {
        self.tenants().iter().find_map(|it| Some(it.object_ref(it.imported_id(uuid)?)))
    }

    /// The id by which clients know an object.
    fn uuid(&self, object: ObjectRef) -> Uuid {
        self.tenant(object.tenant).unwrap_or_else(|| Tenant::new(object.tenant)).uuid(object.id)
    }

    /// The ports of all tenants that have this [`ObjectRef::tap_number`].
    fn ports_with_tap(&self, number: u64) -> Vec<ObjectRef> {
        let of = |tenant: &Tenant| -> Vec<_> {
            tenant.ids(Key::Tap(number)).map(|id| tenant.object_ref(id)).collect()
        };
        self.tenants().iter().flat_map(of).collect()
    }

    /// Who has DHCP tell guests of a server at this address, in all tenants.
    fn namers_of_server(&self, address: std::net::IpAddr) -> Vec<crate::state::Namer> {
        let of = |tenant: &Tenant| -> Vec<_> {
            let ids =
                tenant.ids(Key::Server(address)).chain(tenant.ids(Key::AbsentServer(address)));
            ids.map(|id| tenant.namer(id)).collect()
        };
        self.tenants().iter().flat_map(of).collect()
    }

    /// The records of former servers on this network, each after its id.
    fn former_servers(&self, network: ObjectRef) -> Vec<(ObjectRef, FormerServer)> {
        let of = |tenant: &Tenant| -> Vec<_> {
            let all = tenant.all::<FormerServer>().filter(|it| it.1.network == network);
            all.map(|it| (tenant.object_ref(it.0), it.1.clone())).collect()
        };
        self.tenants().iter().flat_map(of).collect()
    }

    /// `false` until upkeep has written the records that earlier releases may have failed to leave.
    fn has_recorded_servers(&self) -> bool {
        true
    }

    /// Those that it has yet to write for this network.
    fn unrecorded_servers(&self, _network: ObjectRef) -> Vec<FormerServer> {
        Vec::new()
    }

    /// Whether [`namers_of_server`](Self::namers_of_server) knows all that was saved before this record.
    fn has_seen(&self, record: ObjectRef, _of: &FormerServer) -> bool {
        self.tenant(record.tenant).is_some_and(|it| it.resource(record.id).is_some())
    }

    /// The public addresses in this range that some tenant holds. Those that rest are not among them.
    fn held_addresses(&self, first: Ipv4Addr, last: Ipv4Addr) -> Vec<Ipv4Addr>;

    /// How many public addresses a tenant holds, or has released and that still rest.
    fn public_addresses(&self, _tenant: TenantId) -> usize {
        0
    }
}

/// An enrolled host or gateway.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Agent {
    /// Which.
    pub id: HostId,
    /// How it was enrolled.
    pub host: Host,
    /// Whether a relay has it, or it is changing relays.
    pub is_connected: bool,
    /// What an admin has said of it.
    pub description: String,
}

/// Where the guest of a port with a prepared move is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Whereabouts {
    /// No move is prepared, or it may be under way.
    Unknown,
    /// It runs on the new host, and no longer on the old one.
    Moved,
    /// It has spoken on the old host, well after that was frozen.
    FellBack,
    /// The new host is not connected, and so cannot say.
    Unheard,
}

/// Something of one tenant's that other tenants' writes rely on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shared {
    /// The external networks, with their subnets and policies.
    ExternalNetworks,
    /// A lender's groups, address groups, floating IPs and QoS policies.
    Originals(TenantId),
    /// The addresses, interfaces and gateways by which floating IPs reach other projects' ports in this tenant.
    Ways(TenantId),
    /// That the project of this tenant is open for edits, and no import is writing it.
    Openness(TenantId),
    /// That this host is enrolled.
    Host(HostId),
}

/// What tenants compete for: public addresses, ranges of shared pools, and the use of shared groups.
///
/// Claims and releases made for a request that then fails must be undone by the implementer.
pub trait Claims {
    /// Takes `wanted`, which is known to lie in the subnet, or any free address of its pools.
    fn claim(
        &mut self,
        subnet: &PublicSubnet,
        wanted: Option<Ipv4Addr>,
        owner: ObjectRef,
        limits: ClaimLimits,
    ) -> Result<Ipv4Addr, ClaimError>;

    /// Takes any address of the subnet's pools, but of the tenant's own resting ones only one that `has_room`.
    fn claim_with_room(
        &mut self,
        subnet: &PublicSubnet,
        _has_room: &dyn Fn(Ipv4Addr) -> bool,
        owner: ObjectRef,
        limits: ClaimLimits,
    ) -> Result<Ipv4Addr, ClaimError> {
        self.claim(subnet, None, owner, limits)
    }

    /// Gives up an address that this tenant holds.
    fn release(&mut self, address: Ipv4Addr);

    /// As [`claim`](Self::claim), for a `port` on the external network itself. It counts against the port's
    /// project, whose tenant is `guest`.
    fn claim_for_port(
        &mut self,
        subnet: &PublicSubnet,
        wanted: Option<Ipv4Addr>,
        (_guest, port): (TenantId, ObjectRef),
        limits: ClaimLimits,
    ) -> Result<Ipv4Addr, ClaimError> {
        self.claim(subnet, wanted, port, limits)
    }

    /// Whether an address is in quarantine because a port on the external network has given it up.
    fn is_released_by_port(&self, _address: Ipv4Addr) -> bool {
        false
    }

    /// Frees what overlaps `prefix`, if it is in quarantine and its former tenant `needs_none`. Fails until
    /// every gateway has confirmed that release, unless that tenant is the `heir` itself.
    fn end_quarantine(
        &mut self,
        (_prefix, _heir): (IpNet, TenantId),
        _needs_none: &dyn Fn(TenantId) -> bool,
    ) -> Result<(), ClaimError> {
        Ok(())
    }

    /// For a write that begins to use something. It is saved only if that has not changed meanwhile.
    fn begin_use(&self, of: Shared);

    /// For a write that changes something, and has looked at who uses it. It is saved only if no other
    /// has [begun to](Self::begin_use) meanwhile.
    fn exclude_new_users(&self, of: Shared);

    /// Takes a range of a shared subnet pool for the subnet `holder`.
    fn claim_prefix(
        &mut self,
        request: &PrefixRequest<'_>,
        holder: ObjectRef,
    ) -> Result<IpNet, ClaimError>;

    /// Takes one address of an external IPv6 subnet.
    fn claim_ipv6(&mut self, request: &Ipv6Request<'_>) -> Result<IpAddr, ClaimError>;

    /// Gives up such an address. One that `was_reachable` from the outside goes into quarantine.
    fn release_ipv6(&mut self, subnet: ObjectRef, address: IpAddr, was_reachable: bool);

    /// Why the project of this tenant may not yet have what another has given up, if so. A host comes before a quarantine.
    fn withheld(&self, _what: Reusable<'_>, _project: TenantId) -> Option<Withheld> {
        None
    }

    /// `Some` while a host may serve ports that a restore has erased. Nobody knows what those have.
    fn awaits_restore(&self) -> Option<Withheld> {
        None
    }

    /// Whether there is such a host. Asking this puts no write off.
    fn has_forgotten_ports(&self) -> bool {
        false
    }

    /// Whether a host may serve any port that a restore has erased, be that known or forgotten.
    fn has_erased_ports(&self) -> bool {
        false
    }

    /// Gives up a range of a shared subnet pool.
    fn release_prefix(&mut self, pool: ObjectRef, prefix: IpNet);

    /// Has this write saved only if no other has meanwhile done the same, or claimed a range.
    fn lock_pools(&mut self);

    /// Whether any tenant holds an address of this subnet, apart from some.
    fn in_use(&self, subnet: &PublicSubnet, except: &dyn Fn(Ipv4Addr) -> bool) -> bool;

    /// `false` after a restore, until its quarantine of ports is over. Gateways would carry no new range, and
    /// hosts may ask for the free ports that their VMs still use.
    fn may_grant(&self) -> bool {
        true
    }

    /// Whether the ranges that this tenant has given up may have a new owner: every
    /// gateway has confirmed the release, and a hold-down has passed.
    fn is_cleared(&self, _retired: &crate::state::RetiredRanges, _tenant: &Tenant) -> bool {
        false
    }

    /// How many NAT ports a VM gets.
    fn range_sizes(&self) -> RangeSizes {
        RangeSizes::default()
    }
}

/// What can go from one project to another.
#[derive(Clone, Copy, Debug)]
pub enum Reusable<'a> {
    /// An address of this network.
    Private(meshgate_model::Id, IpAddr),
    /// The same, but only a [borrower](meshgate_model::Port::borrowed) counts as having had it.
    Lent(meshgate_model::Id, IpAddr),
    /// A MAC on this network.
    Mac(meshgate_model::Id, meshgate_model::Mac),
    /// An IPv6 address that the outside reaches.
    Public(IpAddr),
    /// A VLAN, or a flat physical network.
    Segment(&'a Segment),
}

/// Why it cannot yet.
#[derive(Clone, Debug)]
pub enum Withheld {
    /// The host of this name may not know of the release.
    ByHost(String),
    /// The host of this name may not know of a restore.
    Restored(String),
    /// It rests for at least this much longer.
    Resting(Duration),
}

impl Withheld {
    /// For a refusal. Only an admin is told the names of machines.
    pub(crate) fn explain(&self, caller: &crate::Caller) -> String {
        match self {
            Self::ByHost(name) => format!(
                "Another project has had it, and {} has yet to confirm its release. It is free once that \
                 host has, or is retired.",
                if caller.is_admin() { name } else { "a host" }
            ),
            Self::Restored(name) => format!(
                "The cloud was restored, and {} may still serve another project's VM there. Try again \
                 once that host has caught up, or is retired.",
                if caller.is_admin() { name } else { "a host" }
            ),
            Self::Resting(wait) => format!(
                "Another project has had it, and it rests for at least {} s more.",
                wait.as_secs() + 1
            ),
        }
    }
}

/// A subnet of an external network.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PublicSubnet {
    /// Which.
    pub id: ObjectRef,
    /// Its whole range.
    pub cidr: ipnet::Ipv4Net,
    /// The part that is handed out unasked, in rising order.
    pub pools: Vec<Ipv4Pool>,
    /// The pools of all the subnets of its network, of which a tenant's share is worked out.
    pub network_pools: Vec<Ipv4Pool>,
}

/// What a port or a router asks of an external IPv6 subnet.
#[derive(Clone, Copy, Debug)]
pub struct Ipv6Request<'a> {
    /// Which subnet.
    pub subnet: ObjectRef,
    /// Its allocation pools.
    pub pools: &'a [Pool],
    /// An address that is known to lie in the subnet, or any of its pools.
    pub wanted: Option<IpAddr>,
    /// The port or the router.
    pub holder: ObjectRef,
    /// The tenant of its project.
    pub project: TenantId,
}

/// What a new subnet asks of a subnet pool.
#[derive(Clone, Copy, Debug)]
pub struct PrefixRequest<'a> {
    /// Which pool.
    pub pool: ObjectRef,
    /// All its ranges.
    pub prefixes: &'a [IpNet],
    /// A range that is known to lie in those, or any.
    pub wanted: Option<IpNet>,
    /// Its prefix length, which is at least 1.
    pub length: u8,
    /// The most addresses of the pool that the tenant may have.
    pub quota: Option<u128>,
    /// After its first range, the tenant may have no more addresses than it leaves free.
    pub must_share: bool,
    /// The prefix length of the pool's usual ranges, if the tenant must leave some of those whole.
    pub block_length: Option<u8>,
}

impl PrefixRequest<'_> {
    /// How many addresses it asks for.
    pub fn size(&self) -> u128 {
        1 << self.prefixes.first().map_or(0, |it| it.max_prefix_len().saturating_sub(self.length))
    }
}

/// What may keep a tenant from taking one more address out of the pool.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClaimLimits {
    /// The most that it may hold and have resting, together.
    pub quota: Option<usize>,
    /// Once it has this many, it gets no more while it has as many as are free beyond a reserve.
    pub shares_from: Option<usize>,
}

/// Why a public address was not granted. A wait is the least that it can take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClaimError {
    /// The wanted address has an owner.
    Taken,
    /// Another tenant has released the wanted address, and it rests for this much longer.
    Resting(Duration),
    /// A host of the port that had the wanted address has yet to confirm its release.
    Unconfirmed,
    /// The pools have no free address. If some rest, one is free after this.
    Exhausted(Option<Duration>),
    /// The tenant has all the addresses that it may. If some of them rest, one has rested after this.
    OverQuota(Option<Duration>),
    /// The store was restored from a backup, and all addresses rest for this much longer.
    Restored(Duration),
    /// The store has lost changes, and a host may still have any address for a forgotten port.
    Forgotten,
}
