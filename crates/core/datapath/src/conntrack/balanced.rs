//! How many connections each member of a load balancer has open, without reading the table.

use std::net::IpAddr;

use foldhash::fast::FixedState;
use hashbrown::{HashMap, hash_map::Entry};

use super::{
    Flow, NatKind, PortIndex, State,
    live::{LiveCounts, add},
};
use crate::time::Time;

/// What the flows that are counted together have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Served {
    pub port_index: PortIndex,
    pub protocol: u8,
    /// The address and port that the client has called.
    pub called: (IpAddr, u16),
    pub member: (IpAddr, u16),
}

/// Each entry also has its number of flows in the table, expired ones too.
#[derive(Default)]
pub struct OpenConnections(HashMap<Served, (u32, LiveCounts), FixedState>);

impl OpenConnections {
    pub fn get(&self, served: &Served, now: Time) -> u32 {
        self.0.get(served).map_or(0, |it| it.1.at(now).flows)
    }

    /// As [`LiveCounts::count`].
    #[inline]
    pub(super) fn count(&mut self, flow: &Flow, change: i32) {
        if flow.nat != Some(NatKind::Balanced)
            || flow.state() == State::Closed
            || flow.proto.is_cut()
        {
            return;
        }
        let served = Served {
            port_index: flow.port_index,
            protocol: flow.protocol(),
            called: (flow.original.destination, flow.original.destination_port),
            member: (flow.reply.source, flow.reply.source_port),
        };
        let mut entry = match self.0.entry(served) {
            Entry::Occupied(entry) => entry,
            vacant => vacant.insert(Default::default()),
        };
        let (stored, live) = entry.get_mut();
        add(stored, change);
        live.count(flow, change);
        if *stored == 0 {
            entry.remove();
        }
    }
}
