//! How many of a member's balancer ports each client has lately taken for datagrams.
//!
//! Such a port rests for half a minute however short they are, so a flood could take them all. Once half are
//! taken, clients get equal shares. This is forgotten in a restart, and does not stop a flood from forged addresses.

use std::net::{IpAddr, Ipv6Addr};

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use meshgate_wire::{packet::FlowKey, tunnel::End};

use super::{Flow, PortIndex};
use crate::{
    time::{Millis, Time},
    timeouts::UDP_SHORT,
};

/// Flows are counted by periods, all but the latest of which span a port's rest.
const PERIODS: usize = 5;
const PERIOD: Millis = Millis(UDP_SHORT.0 * 17 / 16 / (PERIODS as u64 - 1) + 1);

/// The latest period comes first.
type Counts = [u32; PERIODS];

#[derive(Default)]
struct Taken {
    total: Counts,
    by_client: HashMap<IpAddr, Counts, FixedState>,
}

#[derive(Default)]
pub struct Callers {
    members: HashMap<(PortIndex, IpAddr, u16), Taken, FixedState>,
    period: u64,
    seed: u64,
}

impl Callers {
    pub(super) fn new(seed: u64) -> Self {
        Self { seed, ..Self::default() }
    }

    /// Whether the client of a new `flow` may have one more of so many `ports`. The member is to see `key`'s destination.
    pub fn has_share(&self, flow: &Flow, key: &FlowKey, ports: u32, now: Time) -> bool {
        let member = (flow.port_index, key.destination, key.destination_port);
        let Some(Taken { total, by_client }) = self.members.get(&member) else { return true };
        let current =
            PERIODS.saturating_sub((now.0 / PERIOD.0).saturating_sub(self.period) as usize);
        let sum = |counts: &Counts| counts[..current].iter().sum::<u32>();
        // An eighth is left for the clients that have yet to come.
        let share = (ports - ports / 8) / by_client.len().max(1) as u32;
        sum(total) < ports / 2 || by_client.get(&client_of(flow)).is_none_or(|it| sum(it) <= share)
    }

    /// A flow has been opened.
    #[inline]
    pub(super) fn note(&mut self, flow: &Flow, now: Time) {
        let has_port =
            flow.is_balanced_datagram() && flow.reply.destination != flow.original.source;
        if has_port && !flow.is_short_service() && !flow.is_reservation() {
            self.count(flow, now);
        }
    }

    fn count(&mut self, flow: &Flow, now: Time) {
        let passed = (now.0 / PERIOD.0).saturating_sub(self.period);
        if passed > 0 {
            self.period += passed;
            let age = |counts: &mut Counts| {
                let passed = PERIODS.min(passed as usize);
                counts.rotate_right(passed);
                counts[..passed].fill(0);
                *counts != [0; PERIODS]
            };
            self.members.retain(|_, it| {
                it.by_client.retain(|_, counts| age(counts));
                age(&mut it.total)
            });
        }
        let member = (flow.port_index, flow.reply.source, flow.reply.source_port);
        let taken = self.members.entry(member).or_insert_with(|| Taken {
            by_client: HashMap::with_hasher(FixedState::with_seed(self.seed)),
            ..Taken::default()
        });
        taken.total[0] += 1;
        taken.by_client.entry(client_of(flow)).or_default()[0] += 1;
    }
}

/// One on the outside has a whole IPv6 subnet.
fn client_of(flow: &Flow) -> IpAddr {
    match flow.original.source {
        IpAddr::V6(it) if flow.peer == End::OUTSIDE.port => {
            Ipv6Addr::from(it.to_bits() >> 64 << 64).into()
        }
        address => address,
    }
}
