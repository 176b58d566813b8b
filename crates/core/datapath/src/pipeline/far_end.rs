//! The ACL of a port on another host, for as long as that host lacks a revocation and no [floor](crate::floor) rises.

use meshgate_model::Id;
use meshgate_wire::packet::{FlowKey, Transport, icmp};

use super::{Firewall, can_open};
use crate::{
    DropReason,
    conntrack::{Flow, PortIndex, Side},
    tables::RemoteEndpoint,
    time::Time,
};

/// A port whose flows are elsewhere. Its VM is [`Side::Vm`] here.
#[derive(Clone, Copy)]
pub struct FarEnd<'a> {
    pub firewall: Firewall<'a>,
    pub is_stateless: bool,
    /// Those in which its rules see the other end.
    pub peer_groups: &'a [Id],
}

/// What a port's rules make of a packet that they do not refuse.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Allowed {
    Surely,
    /// Only the port's own host knows whether it is one.
    AsAnswer,
}

impl FarEnd<'_> {
    /// For a packet that `sender` has sent, with the tuple that the port's VM sees. `opener` is that of its flow, if known.
    pub fn judge(
        &self,
        (sender, opener): (Side, Option<Side>),
        (key, transport): (FlowKey, Transport),
    ) -> Result<Allowed, DropReason> {
        let (call, request) = match transport {
            // The rules have judged the first fragment, or the packet that is quoted.
            Transport::LaterFragment | Transport::IcmpError { .. } => return Ok(Allowed::Surely),
            // Each type of answer follows that of its request, but for IPv4's echo.
            Transport::Icmp { kind: kind @ icmp::ECHO_REPLY, code } => {
                ([kind, code], [icmp::ECHO_REQUEST, 0])
            }
            Transport::Icmp { kind, code } => ([kind, code], [kind - 1, 0]),
            Transport::Tcp(_) | Transport::Udp | Transport::Other => Default::default(),
        };
        let as_call = || self.require((sender, key), call);
        let as_answer = || self.require((sender.other(), key.reversed()), request);
        let is_syn = matches!(transport, Transport::Tcp(_)) && can_open(key.protocol, transport);
        match opener {
            _ if self.is_stateless || is_syn => as_call(),
            Some(opener) if opener == sender => as_call(),
            Some(_) => as_answer(),
            None if as_call().is_ok() => Ok(()),
            None => return as_answer().map(|()| Allowed::AsAnswer),
        }
        .map(|()| Allowed::Surely)
    }

    fn require(&self, (opener, key): (Side, FlowKey), opening: [u8; 2]) -> Result<(), DropReason> {
        let flow = Flow::new(PortIndex::default(), opener, key, Time::ZERO);
        let flow = Flow { opening: u16::from_be_bytes(opening), ..flow };
        let (direction, service) = flow.asked_for();
        let address = flow.sent_by(Side::Vm).destination;
        let peer = RemoteEndpoint { address, groups: self.peer_groups };
        self.firewall.require(direction, peer, service)
    }
}
