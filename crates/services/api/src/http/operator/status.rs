//! The state of the whole system, as this server sees it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use axum::Json;
use futures_util::future::join_all;
use meshgate_model::{HostRole, ObjectRef};
use meshgate_neutron::state::Port;
use meshgate_wire::admin::{Answer, Query};
use meshgate_wire::operator::{Agent, PortWithoutDevice, Relay, Status, Upgrade};
use meshgate_writer::View;
use tokio::{sync::oneshot, time::timeout};

use super::Operator;
use super::blame::{Blame, MAX_LAG_MS, is_behind};
use crate::engine::{Effort, Event, FleetReport, unix_seconds, with_effort};
use crate::relays::Links;

/// How long a gateway has to say how it is.
const QUERY_TIME: Duration = Duration::from_secs(2);
const MAX_NAMES: usize = 5;
const MAX_LISTED_PORTS: usize = 100;
/// How long a new VM may take to get its device. It is Nova's default `vif_plugging_timeout`.
const BUILD_SECONDS: u64 = 300;
const STARTING: &str = "this API server is starting; ask again";

pub(super) async fn status(Operator { server, .. }: Operator) -> Json<Status> {
    let engine = &server.engine;
    let (is_open, view) = (engine.latest().is_some(), engine.latest().unwrap_or_default());
    let (store, agents) = tokio::join!(engine.store.members(), server.agents(&view));
    let (asker, fleet) = oneshot::channel();
    let _ = engine.events.send(Event::Report(asker)).await;
    let fleet = fleet.await.unwrap_or_default();

    let (mut gateways, hosts): (Vec<_>, _) =
        agents.into_iter().partition(|agent| agent.role == HostRole::Gateway);
    for gateway in gateways.iter_mut().filter(|gateway| !gateway.connected) {
        gateway.applied = fleet.confirmed.get(&gateway.id).copied().unwrap_or_default();
    }
    let connected = gateways.iter_mut().filter(|gateway| gateway.connected);
    join_all(connected.map(|gateway| ask_health(&server.links, gateway))).await;
    let relays = server.args.relays.iter().enumerate();
    let mut missing = with_effort(Effort::Heavy, || ports_without_device(&view));
    let (devices_missing, overdue) = (missing.len(), overdue_devices(&missing));
    missing.truncate(MAX_LISTED_PORTS);
    let gateway_missing =
        gateways.is_empty() && with_effort(Effort::Heavy, || needs_gateway(&view));
    let mut status = Status {
        revision: view.revision(),
        live_revision: view.live_revision(),
        cleared_revision: view.cleared_revision(),
        stale_ms: fleet.store_stale.map(|stale| stale.as_millis() as u64),
        tenants: view.tenants().count(),
        public_addresses: view.public_addresses(),
        store,
        relays: relays.map(|(index, address)| relay(&fleet, index, address.clone())).collect(),
        gateways,
        hosts,
        devices_missing,
        ports_without_device: missing,
        gateway_missing,
        upgrade: view
            .upgrade()
            .map(|(format, names)| Upgrade { format: format.0, waits_for: names.into() }),
        quarantine_s: view.rest_left_after_restore().map(|left| left.as_secs()),
        limited: engine.limited.list(&view, engine.now()),
        proxies: super::proxies::capacities(&view),
        problems: Vec::new(),
    };
    status.problems = problems(&status, &view, engine.why_unreadable());
    if !is_open && status.problems.is_empty() {
        status.problems.push(STARTING.into());
    }
    status.problems.splice(..0, server.why_closed(&view).filter(|_| is_open));
    status.problems.extend(overdue);
    status.problems.extend(server.ledger.as_ref().and_then(|it| it.shortage()));
    let absent = view.hosts_before_epoch().filter(|&(id, _)| !view.is_present(id));
    status.problems.extend(absent.take(MAX_NAMES).map(|(_, name)| {
        format!(
            "{name} may serve ports that the store has forgotten, so no older network takes a new \
             port, and no host begins to bridge one: bring it back, or switch it off and retire it"
        )
    }));
    status.problems.extend(view.withheld_networks().take(MAX_NAMES).map(|id| {
        format!(
            "the restored network {id} carries nothing, since another project may be on its \
             segment: bring back or retire each host that is not connected"
        )
    }));
    status.problems.extend(stalled_ports(&server.links, &view, &status.hosts).await);
    status
        .problems
        .extend(with_effort(Effort::Heavy, || super::proxies::problems(&view, &server.args)));
    with_effort(Effort::Heavy, || {
        super::chores::add_refused(&mut status, engine.context(&view, ""))
    });
    status.problems.extend(super::import::unfinished(&view));
    status.problems.extend(with_effort(Effort::Heavy, || stranded_ports(&view)));
    status.problems.extend(with_effort(Effort::Heavy, || stuck_moves(&view)));
    status.problems.extend(with_effort(Effort::Heavy, || ports_without_nat(&view)));
    if gateway_missing && view.has_retired_an_agent() {
        let text = "no gateway is enrolled, so VMs have no way in or out: enrol one, and start it";
        status.problems.push(text.into());
    }
    Json(status)
}

/// The overdue ones first.
fn ports_without_device(view: &View) -> Vec<PortWithoutDevice> {
    let now = unix_seconds();
    let describe = |(id, port): (ObjectRef, &Port)| {
        let has_moved = port.object.detail.as_ref().is_some_and(|d| !d.previous.is_empty());
        PortWithoutDevice {
            port: view.uuid(id),
            name: port.common.name.clone(),
            server: port.device_id.clone(),
            host: port.active.host.clone(),
            overdue: port.is_novas() && (has_moved || port.common.updated_at + BUILD_SECONDS < now),
        }
    };
    let mut ports: Vec<_> = view.ports_without_device().map(describe).collect();
    ports.sort_by_key(|port| !port.overdue);
    ports
}

fn overdue_devices(ports: &[PortWithoutDevice]) -> Option<String> {
    let advice = "check that each VM runs on the host that its port is bound to";
    match ports.iter().filter(|port| port.overdue).count() {
        0 => None,
        1 => Some(format!("1 port has no device on its host, and carries nothing: {advice}")),
        n => Some(format!("{n} ports have no device on their hosts, and carry nothing: {advice}")),
    }
}

async fn stalled_ports(links: &Links, view: &View, hosts: &[Agent]) -> Vec<String> {
    let hosts = Vec::from_iter(hosts.iter().filter(|it| it.warnings.has_stalled_ports));
    let asked = hosts.iter().take(MAX_LISTED_PORTS).map(|it| it.id).collect();
    let mut answers = BTreeMap::from_iter(links.survey(asked, &Query::Versions).await);
    let mut lines = Vec::new();
    for Agent { id, name, .. } in hosts {
        let Some(Some(Answer::Versions(answer))) = answers.remove(id) else {
            lines.push(format!("ports on {name} have no device or no NAT; read its agent's log"));
            continue;
        };
        lines.extend(answer.stalled_ports.iter().filter_map(|(port, why)| {
            Some(format!("port {} on {name} {why}", view.uuid(ObjectRef::from_uuid(*port)?)))
        }));
    }
    lines.truncate(MAX_LISTED_PORTS);
    lines
}

fn stranded_ports(view: &View) -> Option<String> {
    let of = |tenant| view.stranded_ports(tenant).map(|(_, port)| port.active.host.as_str());
    let hosts: Vec<_> = view.tenants().flat_map(of).collect();
    let names: Vec<_> = BTreeSet::from_iter(&hosts).into_iter().take(MAX_NAMES).copied().collect();
    let advice = "move those VMs, or enrol the name again and start its agent";
    let (ports, names) = (hosts.len(), names.join(", "));
    (ports > 0)
        .then(|| format!("ports on retired hosts carry nothing ({ports}, on {names}): {advice}"))
}

fn ports_without_nat(view: &View) -> Option<String> {
    let ports: Vec<_> = view.ports_without_nat().collect();
    let ids: Vec<_> = ports.iter().take(MAX_NAMES).map(|&id| view.uuid(id).to_string()).collect();
    let advice = match view.have_ports_cleared() {
        true => {
            "bring back or retire any gateway that is down, raise their project's \
             public_address quota, or add a public subnet"
        }
        false => "none is granted in a new epoch's first 4 minutes",
    };
    let (count, ids) = (ports.len(), ids.join(", "));
    (count > 0).then(|| format!("running VMs have no NAT range ({count}, as {ids}): {advice}"))
}

fn needs_gateway(view: &View) -> bool {
    let mut ports = view.tenants().flat_map(|tenant| tenant.all::<Port>());
    ports.any(|(_, port)| port.object.binding.is_some() && port.object.is_public())
}

fn stuck_moves(view: &View) -> Vec<String> {
    let describe = |(id, port): (ObjectRef, &Port)| {
        let (id, to) = (view.uuid(id), port.inactive.last().map_or("", |binding| &binding.host));
        format!(
            "the move of port {id} from {} to {to} is stuck: activate that binding if the VM runs \
             there, and delete it if not",
            port.active.host
        )
    };
    view.stuck_moves(unix_seconds()).take(MAX_LISTED_PORTS).map(describe).collect()
}

async fn ask_health(links: &Links, gateway: &mut Agent) {
    let answer = timeout(QUERY_TIME, links.query(gateway.id, r#"{"query":"versions"}"#)).await;
    gateway.trouble = match answer.ok().flatten().map(|body| serde_json::from_str(&body)) {
        Some(Ok(Answer::Versions(versions))) => versions.trouble,
        _ => Some("it does not answer its relay; ask its /healthz".to_owned()),
    };
}

fn relay(fleet: &FleetReport, index: usize, address: String) -> Relay {
    let Some(state) = fleet.relays.get(&index) else {
        return Relay { address, ..Relay::default() };
    };
    let (revision, applied, agents) = (state.revision, state.applied, state.agents);
    let stale_ms = state.stale.as_millis() as u64;
    Relay { address, connected: true, revision, applied, stale_ms, agents }
}

fn problems(status: &Status, view: &View, unreadable: Option<String>) -> Vec<String> {
    let (mut problems, blame) = (Vec::new(), Blame::of(status));
    if let Some(why) = unreadable {
        problems.push(why);
    } else if status.stale_ms.is_none() && status.store.iter().any(|member| member.healthy) {
        problems.push(STARTING.into());
    } else if blame.is_own_link_cut {
        let text = "this API server has lost touch with the store, which the relays still reach: \
                    check its machine and its network, and use another server";
        problems.push(text.to_owned());
    } else if blame.is_store_down {
        let text = "the store has no majority: writes are refused, and hosts keep forwarding";
        problems.push(text.to_owned());
    } else {
        problems.extend(view.lost_history());
    }
    let pool = view.pool_usage();
    if pool.size > 0 && pool.unavailable >= pool.size {
        let text = "the public pool is empty: add a public subnet, or wait for those that rest";
        problems.push(format!("{text} ({} of {})", pool.resting, pool.size));
    }
    if view.members_room() == 0 {
        let text = "the store is short of space: members can only delete; raise its --quota-mib";
        problems.push(text.to_owned());
    }
    for ports in view.namesakes().take(MAX_NAMES) {
        let ids: Vec<_> = ports.iter().map(|&port| view.uuid(port).to_string()).collect();
        let advice = "a host could take one's VM for the other's; replace one with a new port";
        problems.push(format!("ports {} have one device name: {advice}", ids.join(" and ")));
    }
    problems.extend(view.erased_agents().iter().map(|name| {
        format!(
            "{name} runs, but was neither in the restored backup nor in the fleet file: stop it at \
             once, or run `meshgate enrol` for it"
        )
    }));
    let members = status.store.iter().filter(|_| !blame.is_own_link_cut);
    for member in members.filter(|m| !m.healthy || m.problem.is_some()) {
        let why = member.problem.as_deref().unwrap_or("unhealthy");
        problems.push(format!("store member {}: {why}", member.address));
    }
    for relay in &status.relays {
        if !relay.connected {
            problems.push(format!("relay {} cannot be reached", relay.address));
        } else if relay.stale_ms > MAX_LAG_MS && !blame.is_store_down {
            problems.push(format!("relay {} has lost touch with the store", relay.address));
        } else if blame.slow_relays.contains(&*relay.address) {
            problems.push(format!("relay {} keeps its agents over 3 s behind", relay.address));
        }
    }
    for Agent { name, trouble, .. } in &status.gateways {
        problems.extend(trouble.iter().map(|why| format!("{name} is out of service: {why}")));
    }
    let is_absent = |agent: &&Agent| !agent.connected && !blame.are_relays_down;
    let lags = |agent: &&Agent| {
        is_behind(agent) && !agent.relay.as_deref().is_some_and(|it| blame.slow_relays.contains(it))
    };
    let stuck = "released public addresses are not reused until it returns or is removed";
    problems.extend(
        status
            .gateways
            .iter()
            .filter(is_absent)
            .map(|gateway| format!("{} is not connected to a relay: {stuck}", gateway.name)),
    );
    problems.extend(name(status.hosts.iter().filter(is_absent), "not connected"));
    problems
        .extend(name(status.gateways.iter().chain(&status.hosts).filter(lags), "over 3 s behind"));
    problems.extend(warnings(status, view, &blame));
    problems
}

fn warnings(status: &Status, view: &View, blame: &Blame) -> impl Iterator<Item = String> + use<> {
    let (gateways, hosts) = (&status.gateways, &status.hosts);
    let all = || gateways.iter().chain(hosts);
    let lines = [
        name(
            hosts.iter().filter(|it| it.warnings.config_unconfirmed),
            "rebooted, and carrying nothing until the store has a majority or every relay answers",
        ),
        name(all().filter(|it| it.warnings.config_disk_failed), "config disk full or read-only"),
        name(all().filter(|it| it.warnings.config_disk_stalled), "config disk stalled"),
        name(
            all().filter(|it| it.warnings.state_unsaved),
            "no room in --dir or --runtime-dir; make some, or a restart will lose connections",
        ),
        name(
            all().filter(|it| it.warnings.unreadable_config),
            "too old for a tenant's config, and dropping its packets; upgrade",
        ),
        name(
            hosts.iter().filter(|it| it.warnings.reaches_no_gateway && !blame.are_gateways_down),
            "reaching no gateway, so VMs have no way out; check that one is enrolled and in \
             service, and that the underlay passes the tunnels' UDP",
        ),
        name(
            hosts.iter().filter(|it| blame.unreachable.contains(&*it.name)),
            "not reached by several hosts; check that it is not paused, and its underlay",
        ),
        name(
            hosts.iter().filter(|it| it.warnings.hook_missing),
            "running libvirt without Meshgate's hook, so new guests have no NAT and new bindings \
             fail; install it as docs/operating/hypervisors.md says",
        ),
        name(
            hosts.iter().filter(|it| it.warnings.physical_device_missing),
            "a device of --physical-network is down, unplugged or gone, so VMs reach no physical \
             machine there",
        ),
        name(
            hosts.iter().filter(|it| it.warnings.proxy.is_down),
            "proxy down, so guests get no metadata and no DNS; start meshgate-proxy",
        ),
        name(
            hosts.iter().filter(|it| it.warnings.proxy.reaches_no_api),
            "proxy reaching no API server, so guests get no metadata; check its --metadata-servers",
        ),
        name(
            hosts.iter().filter(|it| it.warnings.proxy.reaches_no_forwarder),
            "proxy reaching no name server, so guests resolve no outside name; check its --dns-forwarders",
        ),
        unreported_guests(view, hosts),
    ];
    let cuts = blame.cuts.iter().take(MAX_NAMES).map(|(from, to)| format!("{from} to {to}"));
    let cuts = Vec::from_iter(cuts);
    let cuts = (!cuts.is_empty()).then(|| {
        let advice =
            "check that the second is not paused, and that the underlay passes the tunnels' UDP";
        format!("reaching no host that their VMs send to; {advice}: {}", cuts.join(", "))
    });
    lines.into_iter().chain([cuts]).flatten()
}

fn unreported_guests(view: &View, hosts: &[Agent]) -> Option<String> {
    let describe = |host: &Agent| {
        Some(format!("port {} on {}", view.uuid(host.warnings.port_without_run?), host.name))
    };
    let ports = Vec::from_iter(hosts.iter().filter_map(describe).take(MAX_NAMES));
    let advice = "see docs/operating/hypervisors.md. One port of each host";
    (!ports.is_empty()).then(|| {
        format!(
            "guests without NAT, because nothing has reported how they started; {advice}: {}",
            ports.join(", ")
        )
    })
}

fn name<'a>(agents: impl Iterator<Item = &'a Agent>, what: &str) -> Option<String> {
    let names: Vec<_> = agents.map(|agent| agent.name.as_str()).collect();
    match names.split_at_checked(MAX_NAMES) {
        _ if names.is_empty() => None,
        Some((first, rest @ [_, ..])) => {
            Some(format!("{what}: {} and {} more", first.join(", "), rest.len()))
        }
        _ => Some(format!("{what}: {}", names.join(", "))),
    }
}

#[cfg(test)]
mod tests {
    use meshgate_model::HostId;
    use meshgate_wire::operator::MemberStatus;

    use super::*;

    /// Agents 0 to 3 follow relay `a`, and 4 to 7 relay `b`. The last is a gateway.
    fn sound_status() -> Status {
        let agent = |n: u64| Agent {
            id: HostId(n),
            name: format!("agent-{n}"),
            tunnel: ([192, 0, 2, 1], 1).into(),
            role: if n == 7 { HostRole::Gateway } else { HostRole::Host },
            zone: String::new(),
            drained: false,
            retirements: 0,
            connected: true,
            relay: Some(if n < 4 { "a" } else { "b" }.into()),
            applied: Default::default(),
            lag_ms: 0,
            tenants: 0,
            trouble: None,
            warnings: Default::default(),
        };
        let relay =
            |name: &str| Relay { address: name.into(), connected: true, ..Relay::default() };
        Status {
            stale_ms: Some(0),
            store: vec![MemberStatus { healthy: true, ..MemberStatus::default() }],
            relays: vec![relay("a"), relay("b")],
            hosts: (0..7).map(agent).collect(),
            gateways: vec![agent(7)],
            ..Status::default()
        }
    }

    /// The fault adds one line, which is returned.
    fn only_problem(fault: impl FnOnce(&mut Status)) -> String {
        let (mut status, view) = (sound_status(), View::default());
        let usual = problems(&status, &view, None);
        fault(&mut status);
        let mut found = problems(&status, &view, None);
        found.retain(|it| !usual.contains(it));
        assert_eq!(found.len(), 1, "{found:?}");
        found.remove(0)
    }

    #[test]
    fn a_status_names_the_machine_at_fault_and_not_its_victims() {
        let problem = only_problem(|status| {
            status.stale_ms = Some(9_000);
            status.relays.iter_mut().for_each(|it| it.stale_ms = 9_000);
        });
        assert!(problem.starts_with("the store has no majority"));
        let problem = only_problem(|status| {
            status.stale_ms = Some(9_000);
            status.relays.iter_mut().for_each(|it| it.stale_ms = u32::MAX.into());
            status.hosts.iter_mut().chain(&mut status.gateways).for_each(|it| it.connected = false);
        });
        assert!(problem.starts_with("the store has no majority"));
        let problem = only_problem(|status| {
            (status.stale_ms, status.store[0].healthy) = (Some(9_000), false);
        });
        assert!(problem.starts_with("this API server has lost touch"));
        let problem = only_problem(|it| it.hosts[..3].iter_mut().for_each(|it| it.lag_ms = 9_000));
        assert_eq!(problem, "relay a keeps its agents over 3 s behind");
        assert_eq!(only_problem(|it| it.hosts[1].lag_ms = 9_000), "over 3 s behind: agent-1");
        let problem = only_problem(|status| {
            status.hosts.iter_mut().for_each(|it| it.warnings.unreached_host = Some(HostId(2)));
            status.hosts[2].warnings.unreached_host = Some(HostId(5));
        });
        assert!(problem.starts_with("not reached by several") && problem.ends_with(": agent-2"));
        let problem = only_problem(|status| {
            status.gateways[0].trouble = Some("no uplink".into());
            status.hosts.iter_mut().for_each(|it| it.warnings.reaches_no_gateway = true);
        });
        assert_eq!(problem, "agent-7 is out of service: no uplink");
    }

    #[test]
    fn a_server_that_has_yet_to_read_a_sound_store_does_not_blame_it() {
        for healthy in [true, false] {
            let store = vec![MemberStatus { healthy, ..MemberStatus::default() }];
            let found = problems(&Status { store, ..Status::default() }, &View::default(), None);
            assert_eq!(found[0].contains("no majority"), !healthy);
            assert_eq!(found[0] == STARTING, healthy);
        }
    }
}
