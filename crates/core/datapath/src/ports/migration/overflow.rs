//! The open TCP connections that a move has found no room for. They stall, and go on once there is some, as those of a late table do.
//!
//! Datagrams come back from the gateways, or open their flows again. A load balancer's connection would pass its listener's limit.

use meshgate_wire::packet::protocol;

use crate::{
    conntrack::{FLOWS_PER_VM, Flow, NatKind, State},
    ports::effects::{Context, Effect},
    time::{Millis, Time},
};

const GAP: Millis = Millis(250);
const MAX_PER_STEP: usize = 4_096;

/// It is for one run, and is not saved.
#[derive(Debug, Default)]
pub struct Overflow {
    flows: Vec<Flow>,
    next: Time,
}

impl Overflow {
    pub fn is_empty(&self) -> bool {
        self.flows.is_empty()
    }

    pub fn keep(&mut self, flow: Flow) {
        let is_open = flow.protocol() == protocol::TCP
            && matches!(flow.state(), State::Established | State::HalfClosed);
        if is_open
            && flow.nat != Some(NatKind::Balanced)
            && self.flows.len() < FLOWS_PER_VM as usize
        {
            self.flows.push(flow);
        }
    }

    pub fn poll(&mut self, cx: &mut Context) {
        if self.flows.is_empty() {
            return self.flows.shrink_to_fit();
        }
        let (now, lineage) = (cx.host.now, cx.ownership().lineage());
        if now >= self.next {
            self.next = now + GAP;
            cx.host.flows.sweep_all(now);
            for _ in 0..MAX_PER_STEP {
                let has_room = cx.host.flows.has_room_for_import(cx.index);
                let Some(flow) = self.flows.pop_if(|it| has_room || it.is_expired(now)) else {
                    break;
                };
                let flow = Flow { port_index: cx.index, ..flow };
                if !flow.is_expired(now) && cx.host.flows.import(&flow, lineage, now).is_ok() {
                    cx.invalidate_copies();
                }
            }
        }
        cx.emit(Effect::WakeAt(self.next));
    }
}
