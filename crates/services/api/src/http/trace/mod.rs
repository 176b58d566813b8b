//! `POST /meshgate/v1/trace`: asks each agent on an imagined packet's way what it would do.

mod redaction;

use std::{
    net::{Ipv4Addr, Ipv6Addr},
    sync::Arc,
    time::Duration,
};

use axum::{
    Json,
    extract::{Request, State},
};
use futures_util::{StreamExt, stream::FuturesUnordered};
use meshgate_model::{HostId, HostRole, ObjectRef};
use meshgate_neutron::{
    Error,
    state::{Network, Port, RuleCopy},
};
use meshgate_wire::{
    admin::{Answer, Query, Trace, TraceEntry, TraceOutcome, TraceQuery},
    operator::Hop,
};
use meshgate_writer::View;
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::{Reply, Server, body::Upload, outage::Basis};
use crate::{audit::Event, gate::Gate, ledger::project_of};

/// Host, gateway, host, and a VM's old host on each trip; more would be a loop.
const MAX_HOPS: usize = 8;

const MAX_BODY_BYTES: usize = 4 << 10;
const AGENT_TIME: Duration = Duration::from_secs(3);

const OUT_OF_SERVICE: &str = "out_of_service";

/// A project's traces take turns, and each begins with this wait.
const TENANTS_PAUSE: Duration = Duration::from_millis(100);

/// Well under what one agent queues, so that operators' questions find room.
const TENANTS_AT_ONCE: usize = 8;

/// Addresses that no machine has.
const NOBODY: (Ipv4Addr, Ipv6Addr) =
    (Ipv4Addr::new(192, 88, 99, 9), Ipv6Addr::new(0x3fff, 0, 0, 0, 0, 0, 0, 9));

/// The tenants' share of the agents' time.
pub(super) struct Tracers {
    each: Gate<String>,
    all: Gate<()>,
}

impl Default for Tracers {
    fn default() -> Self {
        Self { each: Gate::new(1), all: Gate::new(TENANTS_AT_ONCE) }
    }
}

pub(super) async fn trace(
    State(server): State<Arc<Server>>,
    request: Request,
) -> Result<Json<Value>, Reply> {
    let (parts, body) = request.into_parts();
    let mut upload = Upload::new(body);
    let principal = server.authenticate(&parts, &mut upload).await?;
    let packet: TraceQuery = serde_json::from_slice(&upload.finish(MAX_BODY_BYTES).await?)
        .map_err(|error| Error::invalid("packet", error))?;
    let is_alike = |source: std::net::IpAddr| source.is_ipv4() == packet.destination.is_ipv4();
    if !packet.source.map_or(packet.entry != TraceEntry::Outside, is_alike) {
        return Err(
            Error::invalid("source", "give an address of the destination's IP version").into()
        );
    }
    if principal.is_operator {
        server.audit.log(
            server.entry(Event::Query, &parts).by(&principal).asking(json!(Query::Trace(packet))),
        );
        let basis = server.basis().await?;
        let hops = server.follow(basis.view(), packet, None).await;
        return Ok(Json(json!({"hops": hops.map_err(|it| doubt(&basis, it))?})));
    }

    let project = principal.caller.project.as_str();
    let _turn = server.tracers.each.enter(project.to_owned()).await;
    sleep(TENANTS_PAUSE).await;
    let (_place, basis) = (server.tracers.all.enter(()).await, server.basis().await?);
    let hop = trace_for_tenant(&server, basis.view(), packet, project).await;
    Ok(Json(json!({"hops": [hop.map_err(|it| doubt(&basis, it))?]})))
}

/// A port that the last view lacks, or has on no host, may have been made or bound since.
fn doubt(basis: &Basis, error: Error) -> Error {
    match (basis, error.status) {
        (Basis::Last(_), 404 | 409) => {
            Error::unavailable("The store has no majority or cannot be reached. Try again later.")
        }
        _ => error,
    }
}

async fn trace_for_tenant(
    server: &Server,
    view: &View,
    packet: TraceQuery,
    project: &str,
) -> Result<Hop, Error> {
    let is_own = |resource| project_of(view, resource) == Some(project);
    match packet.entry {
        TraceEntry::Vm { port } if !is_own(port) => return Err(no_such_port(port)),
        TraceEntry::Tunnel { destination: Some(port), .. } if !is_own(port) => {
            return Err(Error::invalid("entry", "its destination is no port of this project"));
        }
        _ => {}
    }
    let hops =
        server.follow(view, packet, Some(project)).await.map_err(|error| match error.status {
            503 => Error::unavailable("The trace cannot be made now. Try again later."),
            _ => error,
        })?;
    let shown = redaction::for_tenant(hops, is_own).ok_or_else(|| {
        let message =
            format!("{} and that port lead to none of this project's ports.", packet.destination);
        Error::new(404, "AddressNotFound", message)
    })?;
    Ok(Hop { agent: String::new(), packet, trace: shown })
}

fn no_such_port(port: uuid::Uuid) -> Error {
    Error::new(404, "PortNotFound", format!("Port {port} could not be found."))
}

impl Server {
    /// With a `project`, it goes no further than the ports of that one.
    async fn follow(
        &self,
        view: &View,
        packet: TraceQuery,
        project: Option<&str>,
    ) -> Result<Vec<Hop>, Error> {
        let packet = TraceQuery { entry: entry_without_nat(view, packet.entry)?, ..packet };
        let (mut hops, mut next) = (Vec::new(), Some((first_agent(view, packet.entry)?, packet)));
        while let Some((id, packet)) = next.take() {
            let (id, agent, mut trace) = self.ask_or_fail_over(view, id, packet).await?;
            // That a gateway refuses a source would show a tenant which addresses the hosts have.
            if project.is_some() && packet.entry == TraceEntry::Outside && trace.steps.is_empty() {
                let source = Some(if packet.destination.is_ipv4() {
                    NOBODY.0.into()
                } else {
                    NOBODY.1.into()
                });
                trace = self.ask(view, (id, &agent), TraceQuery { source, ..packet }).await?;
                if let TraceOutcome::Tunnelled { next, .. } = &mut trace.outcome {
                    next.source = packet.source;
                }
            }
            if let TraceOutcome::Tunnelled { host, next: packet } = trace.outcome {
                // Whether another project's host answers is not a tenant's to know.
                let is_shown = |port| project.is_none() || project_of(view, port) == project;
                next = redaction::receiver(packet.entry)
                    .is_none_or(is_shown)
                    .then_some((host, packet));
            }
            for object in trace.steps.iter_mut().filter_map(|step| step.object.as_mut()) {
                *object = copied_rule(view, *object).unwrap_or(*object);
            }
            hops.push(Hop { agent, packet, trace });
            if hops.len() > MAX_HOPS {
                return Err(Error::conflict(
                    "Loop",
                    format!("The packet is still travelling after {MAX_HOPS} agents."),
                ));
            }
        }
        Ok(hops)
    }

    /// Hosts and routers leave a gateway that is silent or out of service, so a trace does too.
    async fn ask_or_fail_over(
        &self,
        view: &View,
        id: HostId,
        packet: TraceQuery,
    ) -> Result<(HostId, String, Trace), Error> {
        let retired =
            || Error::conflict("HostRetired", "The packet goes to a host that has been retired.");
        let agent = view.hosts().find(|it| it.0 == id).ok_or_else(retired)?.1;
        let serves = |trace: &Trace| !matches!(&trace.outcome, TraceOutcome::Dropped { reason } if reason == OUT_OF_SERVICE);
        let first = self.ask(view, (id, &agent.name), packet).await;
        if agent.role == HostRole::Gateway && !first.as_ref().is_ok_and(serves) {
            let mut others = FuturesUnordered::from_iter(
                connected_gateways(view).filter(|it| it.0 != id).map(async |(id, name)| {
                    let trace = self.ask(view, (id, name), packet).await.ok().filter(serves)?;
                    Some((id, name.to_owned(), trace))
                }),
            );
            while let Some(answer) = others.next().await {
                if let Some(answer) = answer {
                    return Ok(answer);
                }
            }
        }
        Ok((id, agent.name.clone(), first?))
    }

    async fn ask(
        &self,
        view: &View,
        (id, name): (HostId, &str),
        packet: TraceQuery,
    ) -> Result<Trace, Error> {
        let answer =
            timeout(AGENT_TIME, self.ask_agent(view, (id, name), json!(Query::Trace(packet))))
                .await;
        match answer.ok().flatten().and_then(|it| serde_json::from_str(&it).ok()) {
            Some(Answer::Trace(trace)) => Ok(trace),
            Some(Answer::Error { message }) => {
                Err(Error::unavailable(format!("{name} says: {message}")))
            }
            _ => Err(Error::new(
                503,
                "HostUnreachable",
                format!("The agent of {name} does not answer. See `meshgate status`."),
            )),
        }
    }
}

/// The rule that this is a shared network's copy of.
fn copied_rule(view: &View, copy: uuid::Uuid) -> Option<uuid::Uuid> {
    let ObjectRef { tenant, id } = ObjectRef::from_uuid(copy)?;
    let RuleCopy { source, lender, .. } = view.tenant(tenant)?.get(id)?;
    Some(view.tenant(*lender)?.uuid(*source))
}

/// A machine outside reaches a port's own IPv4 address by a gateway on an external network, and by its host on a bridged one.
fn entry_without_nat(view: &View, entry: TraceEntry) -> Result<TraceEntry, Error> {
    let TraceEntry::Tunnel { source: None, destination: Some(port), .. } = entry else {
        return Ok(entry);
    };
    let network = view.locate(port).and_then(|it| {
        let tenant = view.tenant(it.tenant)?;
        tenant.get::<Network>(tenant.get::<Port>(it.id)?.object.network)
    });
    match network.ok_or_else(|| no_such_port(port))? {
        it if it.external => Ok(TraceEntry::Outside),
        it if it.object.segment.is_some() => Ok(entry),
        _ => Err(Error::bad_request(
            "That port has no floating IP, so only its own tenant can reach it.",
        )),
    }
}

fn connected_gateways(view: &View) -> impl Iterator<Item = (HostId, &str)> {
    let gateways = view.hosts().filter(|it| it.1.role == HostRole::Gateway);
    gateways.filter(|it| view.is_present(it.0)).map(|(id, it)| (id, it.name.as_str()))
}

fn first_agent(view: &View, entry: TraceEntry) -> Result<HostId, Error> {
    match entry {
        TraceEntry::Vm { port }
        | TraceEntry::Tunnel { source: None, destination: Some(port), .. } => {
            let found = view.locate(port).and_then(|it| view.tenant(it.tenant)?.get::<Port>(it.id));
            let binding = found.ok_or_else(|| no_such_port(port))?.object.binding;
            let unbound = || {
                Error::conflict(
                    "PortNotBound",
                    format!("Port {port} is on no host. Attach it to a server first."),
                )
            };
            Ok(binding.ok_or_else(unbound)?.host.id)
        }
        TraceEntry::Outside => {
            let gateway = connected_gateways(view).next();
            gateway.map(|(id, _)| id).ok_or_else(|| Error::unavailable("No gateway is connected."))
        }
        _ => Err(Error::invalid("entry", "a trace starts from 'vm' or from 'outside'")),
    }
}
