//! The state of the whole system, as this server sees it.

use axum::Json;
use meshgate_ledger::View;
use meshgate_model::HostRole;
use meshgate_wire::operator::{Agent, Relay, Status};
use tokio::sync::oneshot;

use super::Admin;
use crate::engine::{Event, FleetReport};

/// The promise: a connected host applies a change within this.
const MAX_LAG_MS: u64 = 3000;
const MAX_NAMES: usize = 5;

pub(super) async fn status(Admin { server, .. }: Admin) -> Json<Status> {
    let engine = &server.engine;
    let view = engine.latest().unwrap_or_default();
    let (store, agents) = tokio::join!(engine.store.members(), server.agents(&view));
    let (asker, fleet) = oneshot::channel();
    let _ = engine.events.send(Event::Report(asker)).await;
    let fleet = fleet.await.unwrap_or_default();

    let (mut gateways, hosts): (Vec<_>, _) =
        agents.into_iter().partition(|agent| agent.role == HostRole::Gateway);
    for gateway in gateways.iter_mut().filter(|gateway| !gateway.connected) {
        gateway.applied = fleet.confirmed.get(&gateway.id).copied().unwrap_or_default();
    }
    let relays = server.args.relays.iter().enumerate();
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
        problems: Vec::new(),
    };
    status.problems = problems(&status, &view);
    Json(status)
}

fn relay(fleet: &FleetReport, index: usize, address: String) -> Relay {
    let Some(state) = fleet.relays.get(&index) else {
        return Relay { address, ..Relay::default() };
    };
    let (revision, applied, agents) = (state.revision, state.applied, state.agents);
    let stale_ms = state.stale.as_millis() as u64;
    Relay { address, connected: true, revision, applied, stale_ms, agents }
}

fn problems(status: &Status, view: &View) -> Vec<String> {
    let mut problems = Vec::new();
    if status.stale_ms.is_none_or(|stale| stale > MAX_LAG_MS) {
        let text = "the store has no majority: writes are refused, and hosts keep forwarding";
        problems.push(text.to_owned());
    }
    let pool = view.pool_usage();
    if pool.size > 0 && pool.unavailable >= pool.size {
        let text = "the public pool is empty: add a public subnet, or wait for those that rest";
        problems.push(format!("{text} ({} of {})", pool.resting, pool.size));
    }
    if !view.may_grant() {
        let text = "no public address is granted until every gateway has confirmed the restore";
        problems.push(text.to_owned());
    }
    for member in status.store.iter().filter(|m| !m.healthy || m.problem.is_some()) {
        let why = member.problem.as_deref().unwrap_or("unhealthy");
        problems.push(format!("store member {}: {why}", member.address));
    }
    for relay in &status.relays {
        if !relay.connected {
            problems.push(format!("relay {} cannot be reached", relay.address));
        } else if relay.stale_ms > MAX_LAG_MS {
            problems.push(format!("relay {} has lost touch with the store", relay.address));
        }
    }
    let is_absent = |agent: &&Agent| !agent.connected;
    let lags = |agent: &&Agent| u64::from(agent.lag_ms) > MAX_LAG_MS;
    let stuck = "released public addresses are not reused until it returns or is removed";
    problems.extend(
        status
            .gateways
            .iter()
            .filter(is_absent)
            .map(|gateway| format!("{} is not connected: {stuck}", gateway.name)),
    );
    problems.extend(name(status.hosts.iter().filter(is_absent), "not connected"));
    problems
        .extend(name(status.gateways.iter().chain(&status.hosts).filter(lags), "over 3 s behind"));
    problems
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
