//! Which hosts have a balancer's proxies. A proxy never moves: another is made in its place.

use std::{cmp::Reverse, collections::BTreeSet};

use meshgate_model::{HostId, HostRef, Id, Version, proxy::Proxy};
use serde_json::{Map, json};

use super::{are_current, ports_of, reconcile};
use crate::{
    Caller, Edit, Error, Request, Role, Site, Tenant,
    http::{Fields, Result},
    resources::{
        Call,
        lbaas::{balancers::OWNER, unsupported},
        ports::{self, PORTS},
    },
    state::{
        Key, Port,
        lbaas::{Balancer, ProxyPart},
    },
};

/// A balancer has one in each zone, within these bounds, as far as there are hosts.
const FEWEST: usize = 2;
const MOST: usize = 3;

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

/// That of a lost host goes once another can come. That of an unmarked one is drained once all others serve.
fn outgoing(tenant: &Tenant, balancer: Id, hosts: &[ProxyHost], site: &dyn Site) -> Outgoing {
    let kept = kept(tenant, balancer, hosts);
    let has_successor = next_host(tenant, balancer, hosts, 0).is_some();
    let serves = |&(id, host): &(Id, &ProxyHost)| {
        let report = site.proxy_report(host.host.id, tenant.object_ref(id));
        report.is_some_and(|it| it.serves != Version::ZERO)
    };
    let is_lost = |port| host_of(port).is_none_or(|it| site.proxy_fitness(it) == Fitness::Lost);
    let has_survivor = ports_of(tenant, balancer).any(|it| !is_lost(it.1));
    let draining = tenant.get(balancer).map_or(&[][..], |it: &Balancer| &it.draining);
    let mut outgoing = Outgoing::default();
    for (id, port) in ports_of(tenant, balancer).filter(|(id, _)| kept.iter().all(|it| it.0 != *id))
    {
        match draining.iter().find(|it| it.0 == id) {
            _ if is_lost(port) => {
                outgoing.removed.extend((has_survivor || has_successor).then_some(id))
            }
            _ if kept.is_empty() => {}
            Some(&(_, since)) if site.now() >= since + DRAIN_S => outgoing.removed.push(id),
            Some(&entry) => outgoing.draining.push(entry),
            None if !has_successor && kept.iter().all(serves) => {
                outgoing.draining.push((id, site.now()))
            }
            None => {}
        }
    }
    outgoing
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
        let Outgoing { removed, draining } = outgoing(tenant, id, hosts, site);
        let versions = |closed| {
            let ports = ports_of(tenant, id)
                .filter(move |it| is_closed(balancer, it.0, site.now()) == closed);
            ports.filter_map(|it| Some(it.1.object.proxy()?.version))
        };
        let must_close = versions(true).any(|own| versions(false).any(|other| own <= other));
        next_host(tenant, id, hosts, 0).is_some()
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
    let Outgoing { removed, draining } =
        outgoing(edit, balancer, &edit.cloud.proxy_hosts(edit), edit.cloud);
    removed.into_iter().for_each(|it| edit.remove(it));
    edit.put(balancer, Balancer { draining, ..edit.copy(balancer)? });
    add(edit, balancer)?;
    reconcile(edit, balancer)?;
    // A port that was refused has used up an id, which is not worth saving every second.
    let has_written = edit.written().next().is_some();
    has_written.then_some(()).ok_or_else(|| Error::unavailable("No proxy can be added."))
}

/// Makes as many as a balancer lacks and can get. It fails only if that is left with none.
pub fn add(edit: &mut Edit<'_>, balancer: Id) -> Result<()> {
    let (hosts, salt) = (edit.cloud.proxy_hosts(edit), u128::from_le_bytes(edit.cloud.random()));
    let mut why = match hosts.is_empty() {
        true => unsupported("this request", NO_HOST),
        false => Error::unavailable(
            "This needs a proxy, and every host that takes those is full or down. `meshgate status` shows the operator which.",
        ),
    };
    while let Some(host) = next_host(edit, balancer, &hosts, salt as u64) {
        if let Err(refusal) = create_port(edit, balancer, host) {
            why = refusal;
            break;
        }
    }
    if super::has_any(edit, balancer) { Ok(()) } else { Err(why) }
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
