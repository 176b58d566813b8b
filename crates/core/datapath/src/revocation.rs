//! A change that takes a permission away binds as soon as a packet's sender has it, even if its receiver is cut off.
//!
//! The sender applies the receiver's rules too, and sends the packet on with its [`Objection`]. A receiver with older config
//! then holds it. Any other decides by itself, so its log has the drop, and a sender that is behind refuses nothing.
//!
//! Any other kind of change is in [`Unjudged`], whatever it is. A receiver that lacks such a one opens no flow.

use std::collections::BTreeMap;

use meshgate_model::{Direction, Id, Object, Version};
use meshgate_wire::{
    packet::{FlowKey, Ip, Transport, icmp},
    tunnel::{Header, Objection, PrivateEnd},
};

use crate::{
    conntrack::Side,
    pipeline::{CtState, Firewall, View, can_open},
    tables::{RemoteEndpoint, Service},
};

/// Beyond so many ports, the older half of their changes count for every port.
const MAX_CHANGED_PORTS: usize = 256;

/// A tenant's changes whose effect on a packet its sender cannot tell. That is each one, unless it is known to be otherwise.
#[derive(Debug, Default)]
pub struct Unjudged {
    /// The last that may concern any port.
    all: Version,
    /// The last that has removed or edited a rule or an address group, for a sender that cannot apply a port's.
    rules: Version,
    /// The last that has given a router another interface. That leads no open flow to a middlebox.
    attached: Version,
    /// The last of each VM's port, if that is later.
    ports: BTreeMap<Id, Version>,
}

/// What the tables have under an entry's id.
pub enum Held {
    /// Or an address group.
    Rule,
    VmPort,
    Interface,
    /// Or nothing.
    Other,
}

impl Held {
    pub fn of(is_vm_port: bool, is_rule: bool, is_interface: bool) -> Self {
        match (is_vm_port, is_rule, is_interface) {
            (true, ..) => Self::VmPort,
            (_, true, _) => Self::Rule,
            (.., true) => Self::Interface,
            _ => Self::Other,
        }
    }
}

impl Unjudged {
    /// A snapshot does not say what has changed.
    pub fn since(version: Version) -> Self {
        Self { all: version, rules: version, attached: version, ports: BTreeMap::new() }
    }

    /// Takes an entry of a delta, before the tables do.
    pub fn note(
        &mut self,
        (id, object): (Id, Option<&Object>),
        version: Version,
        held: impl FnOnce() -> Held,
    ) {
        match object {
            Some(Object::Port(port)) if port.router.is_none() => {
                self.ports.insert(id, version);
            }
            Some(Object::Port(_)) => match held() {
                Held::Other => self.attached = version,
                _ => *self = Self { rules: self.rules, ..Self::since(version) },
            },
            Some(Object::Rule(_) | Object::AddressGroup(_)) => {
                if let Held::Rule = held() {
                    self.rules = version;
                }
            }
            Some(it) if !it.may_have_taken_away() => {}
            None => match held() {
                Held::Rule => self.rules = version,
                // Nothing is sent to a port that is gone.
                Held::VmPort => drop(self.ports.remove(&id)),
                Held::Interface | Held::Other => {
                    *self = Self { rules: self.rules, ..Self::since(version) }
                }
            },
            Some(_) => *self = Self { rules: self.rules, ..Self::since(version) },
        }
        if self.ports.len() > MAX_CHANGED_PORTS {
            let mut versions = Vec::from_iter(self.ports.values().copied());
            self.all = *versions.select_nth_unstable(MAX_CHANGED_PORTS / 2).1;
            self.ports.retain(|_, it| *it > self.all);
        }
    }

    /// The version that a host needs for the packets whose rules their sender cannot apply.
    pub fn last_of_rules(&self, revoked: Version) -> Version {
        self.rules.min(revoked)
    }

    /// The version that the host of `port` needs for a new flow. No permission has gone after `revoked`.
    pub fn last_for(&self, port: Id, revoked: Version) -> Version {
        self.last_for_open(port, revoked).max(self.attached.min(revoked))
    }

    /// The same for an open flow that its sender cannot judge.
    pub fn last_for_open(&self, port: Id, revoked: Version) -> Version {
        self.ports.get(&port).copied().unwrap_or(self.all).min(revoked)
    }
}

/// Whether a trailer leaves a packet of that length within the MTU.
pub fn has_room(length: usize, mtu: Option<u16>) -> bool {
    mtu.is_some_and(|mtu| length + Objection::TRAILER_BYTES <= mtu.into())
}

/// What the rules of a packet's receiver have against it. It comes `from` there with that tuple.
#[inline]
pub fn objection(
    (firewall, is_stateless): (Firewall, bool),
    from: RemoteEndpoint,
    (key, transport): (&FlowKey, Transport),
) -> Option<Objection> {
    let (called, answering) = ports_of(key, transport, is_stateless)?;
    let allows = |way, port| firewall.require(way, from, Service::new(key.protocol, port)).is_ok();
    match () {
        () if allows(Direction::Ingress, called) => None,
        () if !is_stateless && allows(Direction::Egress, answering) => Some(Objection::AsCall),
        () => Some(Objection::Wholly),
    }
}

/// Whether the rules of a packet's receiver would refuse it as a call from some address.
pub fn refuses_somebody(
    (firewall, is_stateless): (Firewall, bool),
    (key, transport): (&FlowKey, Transport),
) -> bool {
    let admits = |port| firewall.admits_anybody(key.source, Service::new(key.protocol, port));
    ports_of(key, transport, is_stateless).is_some_and(|(called, _)| !admits(called))
}

/// The port that rules see in a packet, and in the call that it would answer.
#[inline]
pub fn ports_of(key: &FlowKey, transport: Transport, is_stateless: bool) -> Option<(u16, u16)> {
    match transport {
        Transport::IcmpError { kind, code } if is_stateless => {
            Some((u16::from_be_bytes([kind, code]), 0))
        }
        // The rules have judged the first fragment, or the packet that is quoted.
        Transport::LaterFragment | Transport::IcmpError { .. } => None,
        Transport::Icmp { kind, code } => {
            // Each type of answer follows that of its request, but for IPv4's echo.
            let request = if kind == icmp::ECHO_REPLY { icmp::ECHO_REQUEST } else { kind - 1 };
            Some((u16::from_be_bytes([kind, code]), u16::from_be_bytes([request, 0])))
        }
        Transport::Tcp(_) | Transport::Udp | Transport::Other => {
            Some((key.destination_port, key.source_port))
        }
    }
}

/// Whether a packet that this host's config allows must wait for the sender's, which is newer.
pub fn must_wait(
    view: &View,
    (header, objection): (&Header, Objection),
    packet: &Ip<&[u8]>,
    ct_state: &CtState,
) -> bool {
    let opens = match ct_state {
        CtState::New(_) => true,
        CtState::Untracked => {
            !view.port.is_stateful() && can_open(packet.protocol(), packet.transport())
        }
        _ => false,
    };
    match objection {
        Objection::Wholly => true,
        Objection::AsCall => ct_state.flow().map_or(opens, |it| it.opener == Side::Peer),
        Objection::Unsure(distance) => opens && lacks(view, header, distance),
    }
}

/// Whether this host lacks the version that is so far before the header's.
pub fn lacks(view: &View, header: &Header, distance: u16) -> bool {
    header.version.0.saturating_sub(distance.into()) > view.tenant.version.0
}

/// Whether this host would give a packet from the outside to another address or port than its gateway's config names.
pub fn is_misled(view: &View, (header, end): (&Header, PrivateEnd), ct_state: &CtState) -> bool {
    ct_state.flow().map(|it| it.sent_by(Side::Vm)).is_some_and(|own| match end {
        PrivateEnd::Only(it) => {
            own.source != *it.ip() || it.port() != 0 && own.source_port != it.port()
        }
        PrivateEnd::Likely(address, distance) => {
            own.source != address && lacks(view, header, distance)
        }
    })
}
