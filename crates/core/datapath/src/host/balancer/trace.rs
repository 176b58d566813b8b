//! A balancer's steps in `meshgate trace`.

use std::net::SocketAddr;

use meshgate_model::{Id, ObjectRef};

use super::Monitors;
use crate::{DropReason, host::trace::TraceLog, pipeline::View};

impl TraceLog {
    pub fn choice(&mut self, view: &View, id: Id) {
        let member = view.tenant.balancers.as_ref().and_then(|it| it.member(id));
        if let Some(member) = member.map(|it| SocketAddr::new(it.address, it.protocol_port)) {
            self.add("balancer", format!("it goes to the member {member}"), Some(id));
        }
    }

    /// A chooser asks for this verdict before it sends a real packet.
    pub fn health(&mut self, monitors: &Monitors, member: ObjectRef) -> Result<(), DropReason> {
        let Some(check) = monitors.checks.get(&member) else { return Ok(()) };
        let detail = match check.is_healthy {
            Some(true) => "the member passes its checks",
            Some(false) => "the member fails its checks, so a real connection tries another",
            None => "the member's first check has not ended, so a real connection waits for that",
        };
        self.add("monitor", detail.to_owned(), Some(member.id));
        if check.is_healthy == Some(true) { Ok(()) } else { Err(DropReason::NoMember) }
    }
}
