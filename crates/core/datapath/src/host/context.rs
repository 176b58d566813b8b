//! What a feature may touch besides its own state, if it changes flows or the leases in the config.
//!
//! As for [a port's machines](crate::ports::effects), those changes are made at once, because the feature reads them back.
//! It asks for all else by a [`SideEffect`], so it sends nothing, and calls no other feature.

use meshgate_wire::tunnel::PairKeys;

use super::{clock::Waking, config::Config, verdict::SideEffect, view::HostView};
use crate::{
    conntrack::FlowTable,
    pipeline::Fragments,
    ports::{LocalPorts, effects::Nonces},
    time::Time,
};

pub struct Context<'a> {
    pub config: &'a mut Config,
    pub ports: &'a mut LocalPorts,
    pub flows: &'a mut FlowTable,
    pub fragments: &'a Fragments,
    /// They show which agents have been retired.
    pub keys: &'a PairKeys,
    pub nonces: &'a mut Nonces,
    pub now: Time,
    pub waking: Waking,
    pub effects: &'a mut Vec<SideEffect>,
}

impl Context<'_> {
    pub fn view(&self) -> HostView<'_> {
        let Self { config, ports, flows, fragments, now, waking, .. } = self;
        HostView { config, ports, flows, fragments, now: *now, waking: *waking }
    }

    /// The machine's clock.
    pub fn uptime(&self) -> Time {
        self.waking.uptime(self.now)
    }
}
