//! The processes. Each but the store is the real core, in a shell that does what the real shell
//! does, with messages in place of sockets and memory in place of files.

mod agent;
mod api;
mod config_disk;
mod devices;
mod disk;
mod hook;
mod relay;
mod role;
mod store;

use std::{collections::BTreeMap, num::NonZeroU32, rc::Rc};

pub use agent::Agent;
pub use api::{Api, HOLD_DOWN, settings};
pub use disk::{Disk, Files};
pub use hook::Report;
use meshgate_model::{
    Commit, HostId, Id, Object, ObjectRef, Outcome, RangeRequest, Revision, Snapshot, TenantId,
    Transaction, Version,
};
use meshgate_sync::{fanout::StreamId, timing::Now};
use meshgate_wire::stream::{FromAgent, Progress, RelayCall, RelayProbe, UpdateKind};
use meshgate_writer::{Answer, Write};
use rand::rngs::SmallRng;
pub use relay::Relay;
pub use store::Store;

use crate::scenario::{Fleet, Node};

pub trait Process {
    fn receive(&mut self, from: Node, message: Message, io: &mut Io);
    fn deadline(&self) -> Now;
    fn on_timer(&mut self, io: &mut Io);

    /// A gateway's machine shows that it has no way out.
    fn lose_uplink(&mut self) {}

    /// How many packets it has dropped, by reason.
    fn drops(&self, _now: Now) -> BTreeMap<String, u64> {
        BTreeMap::new()
    }

    /// How many connections of a listener its members have.
    fn connections(&self, _listener: ObjectRef, _now: Now) -> u64 {
        0
    }
}

/// All that a process can touch.
pub struct Io {
    /// For an agent, its machine's uptime. For all else, the time since the run began.
    pub now: Now,
    /// The time since the run began, for everyone.
    pub time_of_day: Now,
    /// How long the message in hand has waited for its receiver.
    pub waited: Now,
    /// Whether its receiver's own work fills its CPU, and its link.
    pub fills: (bool, bool),
    pub random: SmallRng,
    pub outputs: Vec<Output>,
    pub reports: hook::Reports,
}

impl Io {
    pub fn send(&mut self, to: Node, message: Message) {
        self.outputs.push(Output::Send(to, message));
    }

    pub fn show(&mut self, observation: Observation) {
        self.outputs.push(Output::Show(observation));
    }
}

pub enum Output {
    Send(Node, Message),
    Show(Observation),
}

#[derive(Clone, Debug)]
pub enum Message {
    // To the store. A number pairs a request with its reply.
    Watch,
    Commit(u64, Box<Transaction>),
    Confirm(u64),
    // From the store.
    Reset(Rc<Snapshot>),
    Committed(Rc<Commit>),
    Fresh {
        revision: Revision,
        asked_at: Now,
    },
    Outcome(u64, Outcome),
    Confirmed(u64, Option<Revision>),
    // Between an agent and a relay.
    Up(StreamId, FromAgent),
    Down(StreamId, Vec<u8>),
    Closed(StreamId),
    RelayProbe(RelayProbe),
    RelayCall(RelayCall),
    // Between an API server and a relay.
    Relink,
    Progress(Progress),
    Ranges(HostId, RangeRequest),
    /// The sender died, and its streams were reset.
    Gone,
    // From users. An API request has its client's number.
    Request(usize, Box<Write>),
    /// With the device that it is on.
    FromVm(ObjectRef, Vec<u8>, NonZeroU32),
    /// The hook has written a report of that port's guest, or its process has ended.
    Reported(ObjectRef),
    FromOutside(Vec<u8>),
    /// A datagram, and its payload in the clear for the checks and the trace.
    Tunnel(Vec<u8>, Box<[u8]>),
}

/// What users and the checks see of a process.
#[derive(Debug)]
pub enum Observation {
    Saved(Rc<Commit>),
    /// The store as a backup taken at this revision left it.
    Restored(Rc<Snapshot>, Revision),
    Answered(usize, Answer),
    /// What an API server takes to be live on every host, and confirmed by every gateway.
    Reached {
        live: Revision,
        cleared: Revision,
    },
    /// The ports that an API server now calls `ACTIVE`.
    Active(crate::checks::status::ActivePorts),
    /// A host has sent an ARP probe to that port's device.
    Probed(ObjectRef),
    /// A host has taken up a hypervisor's report.
    Attached(ObjectRef, meshgate_datapath::Guest),
    /// An agent started. Frames from its log follow, and then [`Ready`](Self::Ready).
    Started,
    Ready,
    Applied(AppliedFrame),
    /// An agent has put a batch into use, and whether its relay was in touch with the store.
    Served(bool),
    /// Whether an agent uses its config now, and whether it is a gateway that forwards.
    Service {
        is_current: bool,
        is_serving: bool,
    },
    /// An agent could not use what a relay sent.
    Rejected(String),
    /// An IP packet for a VM, or else for the outside, and the device that the agent wrote it to.
    Delivered(Option<ObjectRef>, Vec<u8>, Option<std::num::NonZeroU32>),
}

#[derive(Debug)]
pub struct AppliedFrame {
    pub tenant: TenantId,
    pub kind: UpdateKind,
    pub version: Version,
    pub entries: Vec<(Id, Option<Object>)>,
}

/// An API server's random numbers. Here they must repeat with the seed, and need not be secret.
pub fn seeded_random(seed: [u8; 16], fleet: Fleet) -> Box<dyn Fn() -> u128> {
    let hasher = siphasher::sip128::SipHasher24::new_with_key(&seed);
    let drawn = std::cell::Cell::new(0_u64);
    // The lowest bits are the step from one port's id to the next.
    let mask = if fleet.has_same_ids { u128::MAX << 16 } else { u128::MAX };
    Box::new(move || hasher.hash(&drawn.replace(drawn.get() + 1).to_le_bytes()).as_u128() & mask)
}
