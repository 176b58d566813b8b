//! Which hosts have a balancer's proxies. A proxy never moves: another is made in its place.

use std::{cmp::Reverse, collections::BTreeSet};

use meshgate_model::{HostId, HostRef, Id, Version, proxy::Proxy};
use serde_json::{Map, json};

use super::{are_current, are_of_this_history, ports_of, reconcile};
use crate::{
    Caller, Edit, Error, Guard, Request, Role, Site, Tenant, directory,
    http::{Fields, Result},
    resources::{
        Call,
        lbaas::{balancers::OWNER, unsupported},
        ports::{self, PORTS},
    },
    serve::require_room_for_port,
    state::{
        Key, Port, QuotaOverrides,
        lbaas::{Balancer, ProxyPart},
    },
};

/// A balancer has one in each zone, within these bounds, as far as there are hosts.
const FEWEST: usize = 2;
const MOST: usize = 3;

/// An eighth of all hosts' room is kept for projects' first balancers, and for replacements.
const RESERVE_DIVISOR: u64 = 8;

/// A draining proxy keeps its clients for this much longer, until every host and gateway sends new ones elsewhere.
const CLOSING_S: u64 = 3;
/// It is removed after this. By default its idle connections have timed out by then.
const DRAIN_S: u64 = 60;

pub const NO_HOST: &str = "That needs a proxy, and no host takes those yet. Ask the operator to mark two or more with `meshgate proxies`";

/// A host that the operator has marked.
#[derive(Clone, Debug)]
pub struct ProxyHost {
    /// Which.
    pub host: HostRef,
    /// As in `binding:host_id`.
    pub name: String,
    /// Empty for none.
    pub zone: String,
    /// How many proxies it takes.
    pub capacity: u32,
    /// How many it has. Writes to different tenants do not see each other's, so together they can exceed the capacity.
    pub load: u32,
    /// Whether it runs them.
    pub fitness: Fitness,
}

/// Whether a host runs proxies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fitness {
    /// It is connected, and says so.
    Ready,
    /// It keeps those that it has, and gets no more.
    Doubtful,
    /// It is retired, or has been gone or unable for seconds.
    Lost,
}

fn host_of(port: &Port) -> Option<HostId> {
    Some(port.object.binding?.host.id)
}

/// The proxies that may stay where they are, each with its host.
fn kept<'a>(tenant: &Tenant, balancer: Id, hosts: &'a [ProxyHost]) -> Vec<(Id, &'a ProxyHost)> {
    let place = |(id, port)| Some((id, hosts.iter().find(|it| Some(it.host.id) == host_of(port))?));
    ports_of(tenant, balancer)
        .filter_map(place)
        .filter(|it| it.1.fitness != Fitness::Lost)
        .collect()
}

/// The host for a further proxy, if the balancer should have one. `salt` parts the choices of writes that do not see each other.
fn next_host<'a>(
    tenant: &Tenant,
    balancer: Id,
    hosts: &'a [ProxyHost],
    salt: u64,
) -> Option<&'a ProxyHost> {
    let kept = kept(tenant, balancer, hosts);
    let wanted = BTreeSet::from_iter(hosts.iter().map(|it| &it.zone)).len().clamp(FEWEST, MOST);
    let in_zone = |host: &ProxyHost| kept.iter().filter(|it| it.1.zone == host.zone).count();
    let is_open = |it: &&ProxyHost| {
        it.fitness == Fitness::Ready
            && it.load < it.capacity
            && kept.iter().all(|(_, other)| other.host != it.host)
            && (kept.len() < wanted || kept.len() < MOST && in_zone(it) == 0)
    };
    let rank = |it: &&ProxyHost| {
        let tenths_free = u64::from(it.capacity - it.load) * 10 / u64::from(it.capacity);
        (
            in_zone(it),
            Reverse(tenths_free),
            meshgate_model::SplitMix::new(salt ^ it.host.id.0).next_u64(),
        )
    };
    hosts.iter().filter(is_open).min_by_key(rank)
}

/// What becomes of the proxies that may not stay.
#[derive(Default)]
struct Outgoing {
    removed: Vec<Id>,
    /// See [`Balancer::draining`].
    draining: Vec<(Id, u64)>,
}

/// Whether the port of a further proxy can be made.
#[derive(Clone, Copy, PartialEq, Eq)]
enum NewPort {
    Untried,
    /// As when the VIP's subnet is full. A proxy that leaves then makes room for its successor.
    Refused,
}

/// That of a lost host goes once another can come. That of an unmarked one is drained once all others serve.
fn outgoing(
    tenant: &Tenant,
    balancer: Id,
    hosts: &[ProxyHost],
    site: &dyn Site,
    new_port: NewPort,
) -> Outgoing {
    let kept = kept(tenant, balancer, hosts);
    let has_host = next_host(tenant, balancer, hosts, 0).is_some();
    let is_refused = has_host && new_port == NewPort::Refused;
    let report =
        |&(id, host): &(Id, &ProxyHost)| site.proxy_report(host.host.id, tenant.object_ref(id));
    let serves = |it| report(it).is_some_and(|it| it.serves != Version::ZERO);
    // A tenant can keep a successor from starting, as by deleting its key.
    let has_failed =
        |it| report(it).is_some_and(|it| it.failure.is_some()) && kept.iter().any(serves);
    let are_ready = kept.iter().all(|it| serves(it) || has_failed(it));
    let is_lost = |port| host_of(port).is_none_or(|it| site.proxy_fitness(it) == Fitness::Lost);
    let survivors =
        Vec::from_iter(ports_of(tenant, balancer).filter(|it| !is_lost(it.1)).map(|it| it.0));
    let draining = tenant.get(balancer).map_or(&[][..], |it: &Balancer| &it.draining);
    let since = |id| draining.iter().find(|it| it.0 == id).map(|it| it.1);
    // While none may stay, this one serves for the others.
    let stand_in =
        survivors.iter().copied().max_by_key(|&it| since(it).is_none()).filter(|_| kept.is_empty());
    let mut outgoing = Outgoing::default();
    for (id, port) in leaving(tenant, balancer, hosts) {
        match since(id) {
            _ if is_lost(port) => {
                outgoing.removed.extend((!survivors.is_empty() || has_host).then_some(id))
            }
            _ if is_refused && ports_of(tenant, balancer).count() == 1 => outgoing.removed.push(id),
            _ if stand_in == Some(id) || kept.is_empty() && !has_host => {}
            Some(since) if site.now() >= since + DRAIN_S => outgoing.removed.push(id),
            Some(since) => outgoing.draining.push((id, since)),
            None if (!has_host || is_refused) && are_ready => {
                outgoing.draining.push((id, site.now()))
            }
            None => {}
        }
    }
    outgoing
}

/// The proxies that may not stay where they are.
fn leaving<'a>(tenant: &'a Tenant, balancer: Id, hosts: &[ProxyHost]) -> Vec<(Id, &'a Port)> {
    let kept = kept(tenant, balancer, hosts);
    ports_of(tenant, balancer).filter(|(id, _)| kept.iter().all(|it| it.0 != *id)).collect()
}

/// Whether a draining proxy should send its clients away. It then gets a later version than the others, with the same
/// config. As after any edit, it closes each connection after its next answer.
pub fn is_closed(balancer: &Balancer, port: Id, now: u64) -> bool {
    balancer.draining.iter().any(|&(id, since)| id == port && now >= since + CLOSING_S)
}

/// The balancers that have something to [`tend`].
pub fn due(tenant: &Tenant, hosts: &[ProxyHost], site: &dyn Site) -> Vec<Id> {
    let ports = tenant.scan(Key::ProxyOn(HostId(0))..=Key::ProxyOn(HostId(u64::MAX)));
    let proxies = ports.filter_map(|(_, id)| tenant.get::<Port>(id)?.object.proxy());
    let mut balancers = BTreeSet::from_iter(proxies.map(|it| it.balancer));
    balancers.retain(|&id| {
        let Some(balancer) = tenant.get::<Balancer>(id) else { return false };
        let Outgoing { removed, draining } = outgoing(tenant, id, hosts, site, NewPort::Untried);
        let versions = |closed| {
            let ports = ports_of(tenant, id)
                .filter(move |it| is_closed(balancer, it.0, site.now()) == closed);
            ports.filter_map(|it| Some(it.1.object.proxy()?.version))
        };
        let must_close = versions(true).any(|own| versions(false).any(|other| own <= other));
        let vip_mac = tenant.get::<Port>(balancer.object.port).map(|it| it.object.mac);
        let has_wrong_hop = |(_, port): (Id, &Port)| {
            port.object.proxy().zip(vip_mac).is_some_and(|(proxy, mac)| proxy.next_hop != mac)
        };
        let epoch = tenant.head().version.epoch();
        next_host(tenant, id, hosts, 0).is_some()
            || balancer.awaits_ways && are_of_this_history(tenant, id, epoch, site)
            || ports_of(tenant, id).any(has_wrong_hop)
            || !removed.is_empty()
            || draining != balancer.draining
            || must_close
    });
    let ended =
        tenant.find::<ProxyPart>(Key::Lingering).filter(|it| it.1.ends_at <= Some(site.now()));
    let ended = BTreeSet::from_iter(ended.map(|it| it.1.balancer));
    balancers.extend(ended.into_iter().filter(|&it| are_current(tenant, it, site)));
    balancers.into_iter().collect()
}

/// Replaces a balancer's proxies that are on unfit hosts, adds those that it lacks, and removes the ways that have lingered.
pub fn tend(edit: &mut Edit<'_>, balancer: Id) -> Result<()> {
    let mut refusal = replace(edit, balancer, NewPort::Untried)?;
    if refusal.is_some() {
        refusal = replace(edit, balancer, NewPort::Refused)?;
    }
    if let Some(refusal) = refusal.clone().filter(|_| !super::has_any(edit, balancer)) {
        return Err(refusal);
    }
    reconcile(edit, balancer)?;
    // A port that was refused has used up an id, which is not worth saving every second.
    refusal.filter(|_| edit.written().next().is_none()).map_or(Ok(()), Err)
}

/// Returns why a port could not be made, if one could not.
fn replace(edit: &mut Edit<'_>, balancer: Id, new_port: NewPort) -> Result<Option<Error>> {
    let hosts = edit.cloud.proxy_hosts(edit);
    let is_replacing = !leaving(edit, balancer, &hosts).is_empty();
    let Outgoing { removed, draining } = outgoing(edit, balancer, &hosts, edit.cloud, new_port);
    removed.into_iter().for_each(|it| edit.remove(it));
    edit.put(balancer, Balancer { draining, ..edit.copy(balancer)? });
    // No quota keeps a balancer from replacing its first two, and those that leave do not count.
    let has_room =
        |edit: &Edit<'_>| match is_replacing && kept(edit, balancer, &hosts).len() < FEWEST {
            true => Ok(()),
            false => require_room_for_port(
                edit,
                edit.project_of(balancer),
                leaving(edit, balancer, &hosts).len(),
            ),
        };
    Ok(add(edit, balancer, &has_room).err())
}

/// Gives a balancer that has no proxy as many as it can get. It fails if that is none.
pub fn add_first(edit: &mut Edit<'_>, balancer: Id) -> Result<()> {
    let hosts = edit.cloud.proxy_hosts(edit);
    if hosts.is_empty() {
        return Err(unsupported("this request", NO_HOST));
    }
    if next_host(edit, balancer, &hosts, 0).is_none() {
        let message = "This needs a proxy, and every host that takes those is full or down. `meshgate status` shows the operator which.";
        return Err(Error::unavailable(message));
    }
    // One that has had proxies gets them again, as in a failover.
    if edit.naming::<ProxyPart>(balancer).next().is_none() {
        require_share(edit, edit.project_of(balancer), &hosts)?;
    }
    let added = add(edit, balancer, &|_| Ok(()));
    if super::has_any(edit, balancer) { Ok(()) } else { added }
}

/// A project gets a further balancer's proxies only while it has fewer than are free beyond a reserve. So one gets under half
/// of the room, and the rest is there for others and for replacements. A quota that was set for it takes the place of this.
fn require_share(edit: &Edit<'_>, project: &str, hosts: &[ProxyHost]) -> Result<()> {
    let cloud = edit.others(Guard::Needless);
    let home = directory::tenant(cloud, project);
    let mut tenants = cloud.tenants_concerning(home.id());
    tenants.push(home.clone());
    let count = |tenant: &Tenant| {
        let all = tenant.scan(Key::ProxyOn(HostId(0))..=Key::ProxyOn(HostId(u64::MAX)));
        all.filter(|it| tenant.project_of(it.1) == project).count() as u64
    };
    let has: u64 = edit.with_others(tenants).iter().map(count).sum();
    let room: u64 = hosts.iter().map(|it| u64::from(it.capacity)).sum();
    let free: u64 = hosts.iter().map(|it| u64::from(it.capacity.saturating_sub(it.load))).sum();
    let mut limits = home.all::<QuotaOverrides>().flat_map(|it| &it.1.limits);
    if has == 0 || has + room / RESERVE_DIVISOR < free || limits.any(|it| it.0 == "load_balancer") {
        return Ok(());
    }
    let message = "Quota exceeded for resources: ['load_balancer']. The project has its share of the cloud's proxies. \
                   The operator can make room for more, or set that quota for this project.";
    Err(Error::conflict("OverQuota", message))
}

/// Makes as many as a balancer lacks, until one is refused.
fn add(
    edit: &mut Edit<'_>,
    balancer: Id,
    has_room: &dyn Fn(&Edit<'_>) -> Result<()>,
) -> Result<()> {
    let (hosts, salt) = (edit.cloud.proxy_hosts(edit), u128::from_le_bytes(edit.cloud.random()));
    while let Some(host) = next_host(edit, balancer, &hosts, salt as u64) {
        has_room(edit)?;
        create_port(edit, balancer, host)?;
    }
    Ok(())
}

fn create_port(edit: &mut Edit<'_>, id: Id, host: &ProxyHost) -> Result<()> {
    let balancer: Balancer = edit.copy(id)?;
    let network = edit.copy::<Port>(balancer.object.port)?.object.network;
    let subnets = [balancer.subnet].into_iter().chain(balancer.additional_subnet);
    let wishes = Vec::from_iter(subnets.map(|it| json!({"subnet_id": edit.uuid(it)})));
    let body = Map::from_iter([
        ("network_id".into(), json!(edit.uuid(network))),
        ("name".into(), json!(format!("octavia-proxy-{}", edit.uuid(id)))),
        ("fixed_ips".into(), json!(wishes)),
        ("security_groups".into(), json!([])),
    ]);
    // Only an admin sees the network of a public VIP.
    let role = if balancer.public_vip.is_some() { Role::Admin } else { Role::Member };
    let caller = Caller::new(edit.project_of(id), role);
    let call = Call { caller: &caller, fields: Fields::new(&body), under: None };
    let (port_id, common) = Request::begin_create(edit, &PORTS, call)?;
    (PORTS.create)(edit, port_id, common, call)?;

    let mut port: Port = edit.copy(port_id)?;
    (port.device_owner, port.device_id) =
        (format!("{OWNER}:proxy"), format!("lb-{}", edit.uuid(id)));
    (port.object.port_security, port.object.groups) = (true, [id].into_iter().collect());
    let detail = port.detail_mut();
    (detail.is_member, detail.proxy) =
        (true, Some(Proxy { balancer: id, ..Proxy::default() }.into()));
    ports::bind(edit, &mut port, host.name.clone(), host.host);
    edit.put(port_id, port);
    Ok(())
}
