//! A relay's core: one copy of the store in, one stream for each agent out.
//!
//! The shell feeds it with [`Fanout::reset`], [`Fanout::commit`] and [`Fanout::confirm_fresh`]
//! from the store, and with [`Fanout::open`] and the like from agents. After any of those, and at
//! [`Fanout::deadline`] after [`Fanout::tick`], it calls [`Fanout::poll_send`] until that is empty.
//!
//! A batch always holds everything that its agent lacks. So the only question is *when* an agent
//! is served, and a wrong answer costs time, never correctness. `lanes` answers it.

mod admission;
mod catalog;
mod devices;
mod dispatch;
mod encoded;
mod lanes;
mod progress;
mod reader;
mod tenant;

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::time::Duration;

use meshgate_model::{HostId, Revision, TenantId};
use meshgate_wire::stream::{Devices, ToAgent, put_message};
pub use progress::Presence;

use self::{
    catalog::Catalog,
    lanes::{Budget, Lane, Lanes, Wheel},
    reader::Reader,
};
use crate::timing::{GATEWAY_HEARTBEAT, HEARTBEAT, MERGE_PERIOD, Now, is_stale, whole_ms};

/// The paced lane makes up for a timer that fires this late.
const PACE_SLACK: Duration = Duration::from_millis(2);

/// The shell's name for an agent's stream. It is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId(pub u64);

/// What to do with the bytes that [`Fanout::poll_send`] wrote.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Send {
    /// Write them to this stream.
    To(StreamId),
    /// Write them, then close the stream. The core has already forgotten it.
    Last(StreamId),
}

/// The agents that follow a tenant.
#[derive(Debug, Default)]
struct Followers {
    hosts: BTreeSet<StreamId>,
    policy_budget: Budget,
}

/// A relay's state.
#[derive(Debug, Default)]
pub struct Fanout {
    catalog: Catalog,
    /// When the question was put that the store's leader last confirmed.
    fresh_at: Option<Now>,
    readers: BTreeMap<StreamId, Reader>,
    by_host: BTreeMap<HostId, StreamId>,
    gateways: BTreeSet<StreamId>,
    followers: BTreeMap<TenantId, Followers>,
    /// Streams that are open but not served yet.
    waiting: BTreeSet<StreamId>,
    refused: Vec<(StreamId, String)>,
    lanes: Lanes,
    wheel: Wheel,
    /// The time between two sends from the paced lane.
    pace: Duration,
    next_paced: Now,
    placement_budget: Budget,
    policy_budget: Budget,
    scratch: Vec<u8>,
}

impl Fanout {
    /// With nothing in it. A large tenant's policy edit goes to its quiet hosts at `sends_per_s`.
    pub fn new(sends_per_s: NonZeroU32) -> Self {
        Self { pace: Duration::from_secs(1) / sends_per_s.get(), ..Self::default() }
    }

    /// What it holds.
    pub fn revision(&self) -> Revision {
        self.catalog.revision
    }

    /// How long ago the store's leader last confirmed that it lacked nothing.
    pub fn stale_ms(&self, now: Now) -> u32 {
        self.fresh_at.map_or(u32::MAX, |at| whole_ms(now.saturating_sub(at)))
    }

    /// The leader said, in answer to a question put at `asked_at`, that nothing is missing.
    pub fn confirm_fresh(&mut self, revision: Revision, asked_at: Now, now: Now) {
        self.catalog.revision = self.catalog.revision.max(revision);
        self.fresh_at = self.fresh_at.max(Some(asked_at));
        self.admit_waiting(now);
    }

    /// The host at the other end of a stream that is being served.
    pub fn host_of(&self, stream: StreamId) -> Option<HostId> {
        Some(self.readers.get(&stream)?.identity?.0)
    }

    /// The inverse of [`host_of`](Self::host_of).
    pub fn stream_of(&self, host: HostId) -> Option<StreamId> {
        self.by_host.get(&host).copied()
    }

    /// The agent applied the oldest batch that asked for confirmation.
    pub fn applied(&mut self, stream: StreamId) {
        if let Some(reader) = self.readers.get_mut(&stream) {
            reader.confirm();
        }
    }

    /// The agent said which of its ports have devices.
    pub fn set_devices(&mut self, stream: StreamId, devices: Devices) {
        if let Some(reader) = self.readers.get_mut(&stream) {
            reader.devices = Some(devices);
        }
    }

    /// A gateway has its config as of `revision` on disk.
    pub fn synced(&mut self, stream: StreamId, revision: Revision) {
        if let Some(reader) = self.readers.get_mut(&stream) {
            reader.synced = revision;
        }
    }

    /// A blocked stream is sent nothing, so a slow agent costs one batch of memory at most.
    pub fn set_blocked(&mut self, stream: StreamId, blocked: bool) {
        if let Some(reader) = self.readers.get_mut(&stream) {
            reader.blocked = blocked;
        }
    }

    /// When [`tick`](Self::tick) is next due.
    pub fn deadline(&self) -> Now {
        let paced = self.lanes.is_waiting(Lane::Paced).then_some(self.next_paced);
        paced.map_or(self.wheel.next_turn, |paced| paced.min(self.wheel.next_turn))
    }

    /// Gives agents their turns in the slow lane.
    pub fn tick(&mut self, now: Now) {
        let stale = is_stale(self.stale_ms(now));
        for stream in self.wheel.advance(now) {
            self.end_lingering(stream, now);
            if self.waiting.contains(&stream) {
                self.admit(stream, now);
            }
            let Some(reader) = self.readers.get(&stream) else { continue };
            // The next turn would come too late for the heartbeat; half a period absorbs jitter.
            let period =
                if self.gateways.contains(&stream) { GATEWAY_HEARTBEAT } else { HEARTBEAT };
            let quiet = now + MERGE_PERIOD / 2 >= reader.last_sent + period;
            let confirmed = reader.reboot.is_some_and(|it| it.is_confirmed(self.fresh_at));
            let due = reader.is_owed()
                || (confirmed && reader.identity.is_some())
                || quiet
                || stale != reader.told_stale;
            if due && reader.lane != Some(Lane::Join) {
                self.enqueue(stream, Lane::Turn);
            }
        }
    }

    fn enqueue(&mut self, stream: StreamId, lane: Lane) {
        if let Some(reader) = self.readers.get_mut(&stream)
            && reader.lane.is_none_or(|current| lane < current)
        {
            reader.lane = Some(lane);
            self.lanes.push(lane, stream);
        }
    }

    /// Appends the most urgent message to `out`. Agents that just connected are left waiting
    /// unless `joins` is set, which lets the shell ration their large batches.
    pub fn poll_send(&mut self, joins: bool, now: Now, out: &mut Vec<u8>) -> Option<Send> {
        if let Some((stream, reason)) = self.refused.pop() {
            put_message(out, &ToAgent::Refused(&reason));
            return Some(Send::Last(stream));
        }
        let stale_ms = self.stale_ms(now);
        loop {
            let (lane, stream) = self.lanes.pop(|lane| match lane {
                Lane::Paced => self.next_paced <= now,
                Lane::Join => joins,
                Lane::Own | Lane::Prompt | Lane::Turn => true,
            })?;
            // A reader that moved to a better lane left its old place behind.
            let Some(reader) =
                self.readers.get_mut(&stream).filter(|reader| reader.lane == Some(lane))
            else {
                continue;
            };
            reader.lane = None;
            if reader.can_take_more() {
                if lane == Lane::Paced {
                    self.next_paced =
                        self.next_paced.max(now.saturating_sub(PACE_SLACK)) + self.pace;
                }
                reader.last_sent = now;
                reader.write_batch(
                    &self.catalog,
                    (self.fresh_at, stale_ms),
                    &mut self.scratch,
                    out,
                );
                return Some(Send::To(stream));
            }
        }
    }
}
