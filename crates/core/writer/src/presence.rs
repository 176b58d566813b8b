//! What a server knows of whether an agent is connected. It hears agents only through relays, so silence may mean nothing.

use meshgate_model::{HostId, HostRole, Id, Object, TenantId};

use crate::View;

/// Whether an agent is connected.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Presence {
    /// A relay has it, and it keeps up.
    Present,
    /// It is at no relay that this server, or one that it knows of, hears.
    Absent,
    /// It may be at a relay that this server misses, or on its way back after a restart. This never makes a
    /// port `DOWN` or a request a conflict.
    Unknown,
}

/// Which relays a server hears, and so what it may conclude from an agent's absence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Hearing {
    /// It was given none.
    #[default]
    Unlinked,
    /// It misses one that other servers may hear.
    Some,
    /// It misses only those that no other server hears. Agents leave such a relay if they can.
    AllInUse,
    All,
}

impl View {
    /// Whether a relay has this agent.
    pub fn is_present(&self, host: HostId) -> bool {
        self.present.contains_key(&host)
    }

    /// The agents that a relay has, in order of id.
    pub fn present(&self) -> impl Iterator<Item = HostId> {
        self.present.keys().copied()
    }

    /// What this server may conclude about an agent.
    pub fn presence(&self, agent: HostId) -> Presence {
        let has_left = self.departed.contains(&agent);
        match self.hearing {
            _ if !has_left && self.has_yet_to_report(agent) => Presence::Unknown,
            _ if self.is_present(agent) => Presence::Present,
            Hearing::Some => Presence::Unknown,
            Hearing::AllInUse if !has_left => Presence::Unknown,
            Hearing::AllInUse | Hearing::All | Hearing::Unlinked => Presence::Absent,
        }
    }

    /// Whether the server has just started, and this agent has not had its say. Its relay may have restarted too.
    fn has_yet_to_report(&self, agent: HostId) -> bool {
        let enrolled = || self.tenant(TenantId::FLEET)?.get(Id(agent.0));
        let is_host = || matches!(enrolled(), Some(Object::Host(it)) if it.role == HostRole::Host);
        self.hearing != Hearing::Unlinked
            && self.enrolled_before_start.contains(&agent)
            && (!self.is_present(agent) || self.devices(agent).is_none() && is_host())
    }

    /// Whether the cloud has a relay that this server does not hear.
    pub fn misses_a_relay(&self) -> bool {
        matches!(self.hearing, Hearing::Some | Hearing::AllInUse)
    }

    /// Whether other servers may hear a relay that this one misses.
    pub fn may_hear_less(&self) -> bool {
        self.hearing == Hearing::Some
    }
}
