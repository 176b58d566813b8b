//! Which events Nova must be sent, and when.
//!
//! | event | follows from | survives the death of every API server because |
//! |---|---|---|
//! | `network-vif-plugged`, `-unplugged` | the hosts' lists of devices: `plugs` | a server that starts repeats the recent plugs |
//! | `network-changed`, `network-vif-deleted` | a write: `saved` | the write saves the event too |
//!
//! Nova throws away an event that it is not waiting for. So an early one is lost, and the VM that then
//! waits for it ends in `ERROR`. And an event names no host, so while a move is prepared Nova takes any
//! plug for the new host's.

mod plugs;
mod queue;
pub(crate) mod saved;

use std::time::Duration;

use imbl::ordmap::DiffItem;
use meshgate_model::{ObjectRef, Transaction};
use meshgate_neutron::state::Port;
use meshgate_schema::Schema;
use uuid::Uuid;

use self::{
    plugs::{PlugChange, Plugs},
    queue::{Pending, Queue, Slot},
    saved::Delivered,
};
use crate::View;

/// The server that saved an event sends it. The others do if it is still saved after this long.
const TAKEOVER_TIME: Duration = Duration::from_secs(2);

/// The kinds of event that Nova takes from the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(closed)]
pub enum EventName {
    /// The VM may start, or its migration may.
    #[schema(1)]
    Plugged,
    /// The VM has stopped using the port.
    #[schema(2)]
    Unplugged,
    /// What Nova has cached about the port is out of date.
    #[schema(3)]
    Changed,
    /// The port is gone, and Nova should take the NIC out.
    #[schema(4)]
    Deleted,
}

impl EventName {
    /// As Nova spells it.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Plugged => "network-vif-plugged",
            Self::Unplugged => "network-vif-unplugged",
            Self::Changed => "network-changed",
            Self::Deleted => "network-vif-deleted",
        }
    }
}

/// One event for Nova.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NovaEvent {
    /// What happened.
    pub name: EventName,
    /// To which of Nova's servers.
    pub server: Uuid,
    /// To which of its ports.
    pub port: ObjectRef,
    /// The id by which Nova knows that port.
    pub tag: Uuid,
    slot: Slot,
    /// Tells it from an equal event that takes its place while Nova has yet to answer.
    serial: u64,
}

/// How one attempt to send an event ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Delivery {
    /// Nova took it.
    Sent,
    /// Nova has no such server on any host, and that is to be expected: the VM is not running.
    Obsolete,
    /// Nova would not take it. It is tried again.
    Refused,
    /// Nova did not answer, or had an error of its own. It is tried again.
    Failed,
}

/// One API server's events for Nova. Show it each new view, send what is [`due`](Self::due), and
/// give it the answers. An event stays due until then.
#[derive(Debug)]
pub struct Notifier {
    api_server: u64,
    view: View,
    plugs: Plugs,
    queue: Queue,
    delivered: Delivered,
}

impl Notifier {
    /// For the API server with this [`Settings::server`](crate::Settings::server), which starts now.
    pub fn new(api_server: u64, unix_seconds: u64) -> Self {
        Self {
            api_server,
            view: View::default(),
            plugs: Plugs::new(unix_seconds),
            queue: Queue::default(),
            delivered: Delivered::default(),
        }
    }

    /// Takes in a newer view. Its cost follows the difference from the last one.
    pub fn observe(&mut self, view: &View, now: Duration) {
        let before = std::mem::replace(&mut self.view, view.clone());
        for PlugChange { port, slot, event } in self.plugs.review(&before, view) {
            let pending = event.map(|(event, needs)| Pending::of_device(event, needs, now));
            self.queue.set(port, slot, pending);
        }
        for difference in before.nova_events.diff(&view.nova_events) {
            let (&(port, server, lane), saved) = match difference {
                DiffItem::Add(key, (saved, _))
                | DiffItem::Update { new: (key, (saved, _)), .. } => (key, Some(saved)),
                DiffItem::Remove(key, _) => (key, None),
            };
            let slot = Slot::Saved(server, lane);
            let pending = saved.map(|saved| {
                let wait =
                    if saved.writer == self.api_server { Duration::ZERO } else { TAKEOVER_TIME };
                let tag = saved.imported.unwrap_or_else(|| port.uuid());
                Pending::saved(
                    NovaEvent { name: saved.name, server, port, tag, slot, serial: 0 },
                    now + wait,
                )
            });
            self.queue.set(port, slot, pending);
        }
    }

    /// Forgets the events that Nova has stopped waiting for, and returns them.
    pub fn expire(&mut self, now: Duration) -> Vec<NovaEvent> {
        self.queue.expire(now)
    }

    /// Up to `most` events to send now: plugs first, since VMs wait for them, and tenants in turn.
    pub fn due(&self, most: usize, now: Duration) -> Vec<NovaEvent> {
        self.queue.due(&self.view, most, now)
    }

    /// Takes the HTTP status that Nova gave this event, or `None` if it did not answer.
    pub fn on_answer(&mut self, event: &NovaEvent, status: Option<u16>, now: Duration) -> Delivery {
        let is_running = match event.name {
            EventName::Plugged => true,
            EventName::Unplugged => false,
            EventName::Changed => {
                self.plugs.is_plugged(event.port) || self.plugs.has_plugged_port(event.server)
            }
            EventName::Deleted => self.plugs.has_plugged_port(event.server),
        };
        let delivery = match status {
            Some(200..300) => Delivery::Sent,
            // Nova also says 404 of a server that the account may not see.
            Some(404 | 422) if !is_running => Delivery::Obsolete,
            Some(300..500) => Delivery::Refused,
            _ => Delivery::Failed,
        };
        if !self.queue.has(event) {
            return delivery;
        }
        if matches!(delivery, Delivery::Refused | Delivery::Failed) {
            self.queue.back_off(event, now);
        } else {
            self.queue.set(event.port, event.slot, None);
            if let Slot::Saved(server, lane) = event.slot {
                self.delivered.add(&self.view, (event.port, server, lane));
            }
        }
        delivery
    }

    /// Deletes the saved events that Nova has answered. Whatever the outcome, just ask again later.
    pub fn cleanup(&mut self) -> Option<Transaction> {
        self.delivered.cleanup(&self.view)
    }
}

/// The server that a port belongs to. Nova refuses a whole request over one id that is not a UUID.
fn server_of(port: &Port) -> Option<Uuid> {
    Uuid::try_parse(&port.device_id).ok().filter(|_| port.is_novas())
}
