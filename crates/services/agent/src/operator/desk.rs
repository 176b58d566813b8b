//! Answers operators' questions.

use meshgate_model::{HostRole, ObjectRef, Revision};
use meshgate_wire::admin::{Answer, Counters, Query, Versions};
use uuid::Uuid;

use super::{metrics, server::Protocol};
use crate::{
    Args,
    clock::now,
    control::{Control, ControlStatus},
    lab::inject_fault,
    net::Tunnel,
    role::Inspect,
};

/// This many still fit in one message to a relay.
const MAX_FLOWS_LISTED: usize = 10_000;

const NO_VMS: &str = "a gateway has no VMs; ask the port's host";

/// Who is asking.
pub enum Caller<'a> {
    /// Someone on this machine, who may be allowed to inject faults.
    Local(&'a mut Control),
    /// An operator, through the API.
    Relay,
}

/// The control link as it last was. A copy, because the link itself may be what is asking.
#[derive(Clone, Copy, Default)]
pub struct ControlView {
    revision: Revision,
    connected: bool,
    confirmed: bool,
    stale_ms: u32,
    pub received_bytes: u64,
    rejected: u64,
}

impl From<ControlStatus> for ControlView {
    fn from(status: ControlStatus) -> Self {
        let ControlStatus { revision, relay, stale_ms, received_bytes, rejected, .. } = status;
        let confirmed = status.trust == meshgate_model::Trust::Confirmed;
        Self { revision, connected: relay.is_some(), confirmed, stale_ms, received_bytes, rejected }
    }
}

pub struct Desk {
    name: String,
    role: HostRole,
    allow_faults: bool,
    pub control: ControlView,
}

impl Desk {
    pub fn new(args: &Args) -> Self {
        let (name, control) = (args.name.clone(), ControlView::default());
        Self { name, role: args.role, allow_faults: args.allow_faults, control }
    }

    /// The bytes that answer one request on an operator's connection.
    pub fn serve(
        &self,
        protocol: Protocol,
        request: &str,
        caller: Caller<'_>,
        role: &mut impl Inspect,
        tunnel: &mut Tunnel,
    ) -> String {
        match protocol {
            Protocol::Admin => self.answer(request, caller, role, tunnel) + "\n",
            Protocol::Http => {
                let complaint = role.complaint(now());
                metrics::serve(request, complaint.as_deref(), || self.counters(role, tunnel))
            }
        }
    }

    /// JSON in, JSON out.
    pub fn answer(
        &self,
        query: &str,
        caller: Caller<'_>,
        role: &mut impl Inspect,
        tunnel: &mut Tunnel,
    ) -> String {
        let answer = serde_json::from_str(query)
            .map_err(|error| format!(r#"bad query: {error}; try {{"query":"counters"}}"#))
            .and_then(|query| self.decide(query, caller, role, tunnel))
            .unwrap_or_else(|message| Answer::Error { message });
        // These types have only string keys, so they have no way to fail.
        serde_json::to_string(&answer).unwrap_or_default()
    }

    fn decide(
        &self,
        query: Query,
        caller: Caller<'_>,
        role: &mut impl Inspect,
        tunnel: &mut Tunnel,
    ) -> Result<Answer, String> {
        Ok(match query {
            Query::Counters => Answer::Counters(self.counters(role, tunnel)),
            Query::Versions => Answer::Versions(self.versions(role)),
            Query::Trace(query) => Answer::Trace(role.trace(&query, now())),
            Query::Flows { port, limit } => {
                let flows = role.flows(port_of(port)?, limit.min(MAX_FLOWS_LISTED), now());
                Answer::Flows(flows.ok_or(NO_VMS)?)
            }
            Query::Capture { port, from } => {
                Answer::Capture(role.capture(port_of(port)?, from, now()).ok_or(NO_VMS)?)
            }
            Query::Cut { .. } | Query::Lose { .. } => {
                let control = match caller {
                    Caller::Local(control) if self.allow_faults => Some(control),
                    _ => None,
                };
                inject_fault(&query, control, tunnel)?
            }
        })
    }

    fn versions(&self, role: &impl Inspect) -> Versions {
        Versions {
            name: self.name.clone(),
            role: self.role,
            host: role.id(),
            connected: self.control.connected,
            in_service: role.trouble().is_none(),
            trouble: role.complaint(now()),
            revision: self.control.revision,
            tenants: role.versions(),
        }
    }

    fn counters(&self, role: &mut impl Inspect, tunnel: &Tunnel) -> Counters {
        let ControlView { revision, connected, confirmed, stale_ms, received_bytes, rejected } =
            self.control;
        let totals = [("control_received_bytes", received_bytes), ("control_rejected", rejected)];
        let levels = [
            ("healthy", role.complaint(now()).is_none().into()),
            ("connected", connected.into()),
            ("config_confirmed", confirmed.into()),
            ("revision", revision.number()),
            ("relay_stale_ms", stale_ms.into()),
        ];
        let mut counters = role.counters(now());
        counters.counters.extend(totals.map(|(name, count)| (name.into(), count)));
        counters.gauges.extend(levels.map(|(name, level)| (name.into(), level)));
        tunnel.report(&mut counters);
        counters
    }
}

fn port_of(uuid: Uuid) -> Result<ObjectRef, String> {
    ObjectRef::from_uuid(uuid).ok_or_else(|| format!("{uuid} is not the id of a Meshgate port"))
}
