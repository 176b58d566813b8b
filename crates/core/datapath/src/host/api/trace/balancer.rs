//! A balancer's steps in `meshgate trace`.

use std::net::SocketAddr;

use meshgate_model::{Id, ObjectRef};

use super::TraceLog;
use crate::{
    DropReason,
    host::{balancer::Monitors, view::HostView},
    pipeline::{CtState, View},
};

impl TraceLog {
    pub fn choice(&mut self, view: &View, id: Id) {
        let member = view.tenant.balancers.as_ref().and_then(|it| it.member(id));
        if let Some(member) = member.map(|it| SocketAddr::new(it.address, it.protocol_port)) {
            self.add("balancer", format!("it goes to the member {member}"), Some(id));
        }
    }

    /// Only a real connection has the other members' connections counted.
    pub fn limit(
        &mut self,
        host: &HostView,
        view: &View,
        ct_state: &CtState,
    ) -> Result<(), DropReason> {
        let Some((service, member)) = ct_state.flow().and_then(|it| view.member_of(it)) else {
            return Ok(());
        };
        let Some(limit) = service.listener.connection_limit else { return Ok(()) };
        let open = host.open_connections(self.port.tenant, service, member);
        let detail =
            format!("all members together may have {limit} connections, and this one has {open}");
        self.add("limit", detail, Some(service.listener_id));
        if open < limit { Ok(()) } else { Err(DropReason::ConnectionLimit) }
    }

    /// A chooser asks for this verdict before it sends a real packet.
    pub fn health(&mut self, monitors: &Monitors, member: ObjectRef) -> Result<(), DropReason> {
        let Some(is_healthy) = monitors.verdict(member) else { return Ok(()) };
        let detail = match is_healthy {
            Some(true) => "the member passes its checks",
            Some(false) => "the member fails its checks, so a real connection tries another",
            None => "the member's first check has not ended, so a real connection waits for that",
        };
        self.add("monitor", detail.to_owned(), Some(member.id));
        if is_healthy == Some(true) { Ok(()) } else { Err(DropReason::NoMember) }
    }
}
