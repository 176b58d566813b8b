//! Flows that a move or a gateway has brought, and that found no room in the table. They stall, and go on once there is some.

use crate::{
    conntrack::{FLOWS_PER_VM, Flow},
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

    /// Returns whether there was room here.
    pub fn keep(&mut self, flow: Flow) -> bool {
        let fits = self.flows.len() < FLOWS_PER_VM as usize;
        self.flows.extend(fits.then_some(flow));
        fits
    }

    /// Gives each live flow to `put`, as the table has room for it.
    pub fn poll(&mut self, mut put: impl FnMut(&Flow, &mut Context), cx: &mut Context) {
        if self.flows.is_empty() {
            return self.flows.shrink_to_fit();
        }
        let now = cx.host.now;
        if now >= self.next {
            self.next = now + GAP;
            cx.host.flows.sweep_all(now);
            for _ in 0..MAX_PER_STEP {
                let has_room = cx.host.flows.has_room_for_import(cx.index);
                let Some(flow) = self.flows.pop_if(|it| has_room || it.is_expired(now)) else {
                    break;
                };
                if !flow.is_expired(now) {
                    put(&Flow { port_index: cx.index, ..flow }, cx);
                }
            }
        }
        cx.emit(Effect::WakeAt(self.next));
    }
}
