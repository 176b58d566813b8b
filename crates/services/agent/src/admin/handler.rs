//! Answers operators' requests.
//!
//! Parsing and formatting happen here, on the control side. A worker is asked only for the values.

use meshgate_datapath::{FlowCursor, FlowPage};
use meshgate_model::{HostRole, ObjectRef};
use meshgate_wire::admin::{Answer, Counters, Flows, Query, Versions};
use uuid::Uuid;

use super::metrics;
use crate::{
    Args,
    clock::now,
    control::{RelayClient, RelayStatus},
    lab::inject_fault,
    worker::Workers,
};

/// This many still fit in one message to a relay.
const MAX_FLOWS_LISTED: usize = 10_000;

const NO_VMS: &str = "a gateway has no VMs; ask the port's host";

pub enum Request {
    /// The head of an HTTP request.
    Http(String),
    /// A [`Query`]. Only one from this machine's admin socket may inject faults.
    Query { json: String, is_local: bool },
    /// The rest of a `flows` query.
    Flows(FlowListing),
}

pub enum Progress {
    /// The text to send back.
    Done(String),
    /// The request needs another step.
    Unfinished(Request),
}

/// A walk through the flow table, one page at a time, with packets forwarded between the pages.
pub struct FlowListing {
    port: ObjectRef,
    limit: usize,
    cursor: FlowCursor,
    found: Flows,
}

pub struct Handler {
    name: String,
    role: HostRole,
    allow_faults: bool,
}

impl Handler {
    pub fn new(args: &Args) -> Self {
        Self { name: args.name.clone(), role: args.role, allow_faults: args.allow_faults }
    }

    /// Takes a request one step further, with at most one call to the workers.
    pub fn step(
        &self,
        request: Request,
        relay: &mut RelayClient,
        workers: &mut impl Workers,
    ) -> Progress {
        let progress = match request {
            Request::Http(head) => Ok(Progress::Done(serve_http(&head, relay.status(), workers))),
            Request::Query { json, is_local } => serde_json::from_str(&json)
                .map_err(|error| format!(r#"bad query: {error}; try {{"query":"counters"}}"#))
                .and_then(|query| self.start_query(query, is_local, relay, workers)),
            Request::Flows(listing) => listing.step(workers),
        };
        progress.unwrap_or_else(|message| Progress::Done(error(message)))
    }

    fn start_query(
        &self,
        query: Query,
        is_local: bool,
        relay: &mut RelayClient,
        workers: &mut impl Workers,
    ) -> Result<Progress, String> {
        let answer = match query {
            Query::Counters => Answer::Counters(collect_metrics(relay.status(), workers)),
            Query::Gateways => {
                Answer::Gateways { heard: workers.inspect(|role, _| role.probe_gateway(now())) }
            }
            Query::Versions => Answer::Versions(self.versions(relay.status(), workers)),
            Query::Tables => Answer::Tables { tenants: workers.inspect(|role, _| role.digests()) },
            Query::Routes => {
                let routes = workers.inspect(|role, _| role.routes(now()));
                Answer::Routes(routes.ok_or("only a gateway has routes to announce")?)
            }
            Query::Meters { idle_s } => {
                let meters = workers.inspect(move |role, _| role.meters(idle_s, now()));
                let (meters, continuity) = meters.ok_or(NO_VMS)?;
                Answer::Meters { meters, continuity: Some(continuity) }
            }
            Query::Trace(query) => {
                Answer::Trace(workers.inspect(move |role, _| role.trace(&query, now())))
            }
            Query::Traffic { listeners } => {
                let ids = Vec::from_iter(listeners.into_iter().filter_map(ObjectRef::from_uuid));
                let ((sum, meters), earlier) = workers.inspect(move |role, _| {
                    (role.traffic(&ids, now()), role.earlier_traffic(&ids))
                });
                Answer::Traffic { sum, meters: Some(meters), earlier }
            }
            Query::Flows { port, limit } => {
                let (port, limit) = (port_of(port)?, limit.min(MAX_FLOWS_LISTED));
                return FlowListing {
                    port,
                    limit,
                    cursor: FlowCursor::default(),
                    found: Flows::default(),
                }
                .step(workers);
            }
            Query::Capture { port, from } => {
                let port = port_of(port)?;
                let capture = workers.inspect(move |role, _| role.capture(port, from, now()));
                Answer::Capture(capture.ok_or(NO_VMS)?)
            }
            Query::Cut { .. } | Query::Delay { .. } | Query::Lose { .. } => {
                inject_fault(&query, is_local && self.allow_faults, relay, workers)?
            }
        };
        Ok(Progress::Done(to_json(&answer)))
    }

    fn versions(&self, status: RelayStatus, workers: &mut impl Workers) -> Versions {
        let (name, own_role) = (self.name.clone(), self.role);
        workers.inspect(move |role, _| Versions {
            name,
            role: own_role,
            host: role.id(),
            connected: status.is_connected,
            in_service: role.why_out_of_service().is_none(),
            trouble: status.waits_for.or_else(|| role.why_unhealthy(now())),
            revision: status.revision,
            tenants: role.versions(),
            stalled_ports: role
                .stalled_ports(now())
                .into_iter()
                .map(|(port, why)| (port.uuid(), why))
                .collect(),
        })
    }
}

impl FlowListing {
    fn step(mut self, workers: &mut impl Workers) -> Result<Progress, String> {
        let (port, cursor, room) = (self.port, self.cursor, self.limit - self.found.flows.len());
        let page = workers.inspect(move |role, _| role.flows(port, cursor, room, now()));
        let FlowPage { found, next } = page.ok_or(NO_VMS)?;
        self.found.total += found.total;
        self.found.flows.extend(found.flows);
        Ok(match next {
            Some(cursor) => Progress::Unfinished(Request::Flows(Self { cursor, ..self })),
            None => Progress::Done(to_json(&Answer::Flows(self.found))),
        })
    }
}

/// An agent without a relay is healthy for as long as it forwards on the config that it has.
fn serve_http(head: &str, status: RelayStatus, workers: &mut impl Workers) -> String {
    let mut words = head.split([' ', '?']);
    let (status, body) = match (words.next(), words.next()) {
        (Some("GET"), Some("/metrics")) => {
            ("200 OK", metrics::render(collect_metrics(status, workers)))
        }
        (Some("GET"), Some("/healthz")) => {
            match status.waits_for.or_else(|| workers.inspect(|role, _| role.why_unhealthy(now())))
            {
                None => ("200 OK", "ok\n".into()),
                Some(why) => ("503 Service Unavailable", format!("{why}\n")),
            }
        }
        (Some("GET"), Some("/med")) => {
            match workers
                .inspect(|role, _| role.med(now()).ok_or_else(|| role.why_unhealthy(now())))
            {
                Ok(med) => ("200 OK", format!("{med}\n")),
                Err(Some(why)) => ("503 Service Unavailable", format!("{why}\n")),
                Err(None) => ("404 Not Found", "only a gateway has a MED\n".into()),
            }
        }
        _ => ("404 Not Found", "try GET /metrics or GET /healthz\n".into()),
    };
    format!(
        "HTTP/1.1 {status}\r\nContent-Type: text/plain; version=0.0.4\r\n\
         Content-Length: {}\r\nConnection: close\r\n\r\n{body}",
        body.len()
    )
}

fn collect_metrics(status: RelayStatus, workers: &mut impl Workers) -> Counters {
    let (mut counters, is_healthy) = workers.inspect(|role, tunnel| {
        let mut counters = role.counters(now());
        tunnel.report(&mut counters);
        (counters, role.why_unhealthy(now()).is_none())
    });
    let RelayStatus {
        revision,
        is_connected,
        stale_ms,
        ref waits_for,
        received_bytes,
        rejected,
        ..
    } = status;
    counters.counter(
        "control_received_bytes",
        "Bytes of config and heartbeats from relays",
        received_bytes,
    );
    counters.counter(
        "control_rejected",
        "Messages from relays that were malformed or out of order",
        rejected,
    );
    counters.counter(
        "control_reconnections",
        "Streams to relays that were opened after the first",
        status.reconnections,
    );
    counters.counter(
        "control_suspicions",
        "Times that it left a relay which seemed silent, stale or behind",
        status.suspicions,
    );
    counters.counter(
        "control_handshakes",
        "Connections to relays that were dialled, those that stand by included",
        status.handshakes,
    );
    counters.gauge("healthy", "1 while /healthz answers 200", is_healthy.into());
    counters.gauge("connected", "1 while a relay serves this agent", is_connected.into());
    counters.gauge("carried", "1 while a peer carries that stream", status.is_carried.into());
    let help = "Other hosts' streams that it carries to a relay";
    counters.gauge("carried_streams", help, status.carried_streams as u64);
    counters.gauge(
        "config_confirmed",
        "1 if the config is known to be no older than before the last reboot",
        waits_for.is_none().into(),
    );
    counters.gauge(
        "config_disk_failed",
        "1 while the config disk refuses writes",
        status.warnings.config_disk_failed.into(),
    );
    counters.gauge(
        "config_disk_stalled",
        "1 while a write to the config disk has taken over 3 s",
        status.warnings.config_disk_stalled.into(),
    );
    counters.gauge(
        "state_unsaved",
        "1 while --dir or --runtime-dir has no room, so that a restart would lose state",
        status.warnings.state_unsaved.into(),
    );
    counters.gauge(
        "config_unreadable",
        "1 while a tenant's packets are dropped because its config needs a newer release",
        status.warnings.unreadable_config.into(),
    );
    counters.gauge(
        "certificate_expiry_timestamp_seconds",
        "When its certificate expires, or 0 if it never does",
        status.certificate_expiry,
    );
    counters.gauge("revision", "The store revision held, within its epoch", revision.number());
    counters.gauge(
        "relay_stale_ms",
        "How old the relay last said that its copy is",
        stale_ms.into(),
    );
    counters
}

/// The JSON that refuses a query.
pub fn error(message: impl Into<String>) -> String {
    to_json(&Answer::Error { message: message.into() })
}

fn to_json(answer: &Answer) -> String {
    // These types have only string keys, so encoding them cannot fail.
    serde_json::to_string(answer).unwrap_or_default()
}

fn port_of(uuid: Uuid) -> Result<ObjectRef, String> {
    ObjectRef::from_uuid(uuid).ok_or_else(|| format!("{uuid} is not the id of a Meshgate port"))
}
