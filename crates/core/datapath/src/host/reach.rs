//! Finds another host that this one sends to in vain, for `meshgate status` and `meshgate trace`.
//!
//! A flow may rightly get no answer, so a host that stays silent is probed. Only VMs' packets drive that:
//! there is no timer, and an exchange in both directions causes no probe.

use meshgate_model::HostId;

use crate::time::{Millis, Time};

/// So many silent hosts are watched at a time. One that is found is enough.
const SLOTS: usize = 32;

/// Unanswered packets count as a strike if they are this far apart.
const GAP: Millis = Millis(600);

/// The first two may be the end of one exchange and the start of the next.
const STRIKES_TO_PROBE: u8 = 3;
const STRIKES_TO_REPORT: u8 = 6;

/// A host that has been sent nothing for this long is forgotten. After a single strike another may have its place sooner.
const IDLE: Millis = Millis(5_000);
const BRIEF_IDLE: Millis = Millis(1_500);

#[derive(Clone, Copy, Debug, Default)]
struct Slot {
    host: HostId,
    /// Zero if the slot is free.
    strikes: u8,
    struck_at: Time,
}

#[derive(Debug, Default)]
pub struct Reach([Slot; SLOTS]);

impl Reach {
    /// Notes a VM's packet to a host. Returns whether to probe that.
    #[inline]
    pub fn sent(&mut self, host: HostId, now: Time) -> bool {
        let slot = &mut self.0[host.0 as usize % SLOTS];
        let life = if slot.host != host && slot.strikes == 1 { BRIEF_IDLE } else { IDLE };
        if slot.strikes == 0 || now >= slot.struck_at + life {
            *slot = Slot { host, strikes: 1, struck_at: now };
        } else if slot.host == host && now >= slot.struck_at + GAP {
            (slot.strikes, slot.struck_at) = (slot.strikes.saturating_add(1), now);
            return slot.strikes >= STRIKES_TO_PROBE;
        }
        false
    }

    #[inline]
    pub fn heard(&mut self, host: HostId) {
        let slot = &mut self.0[host.0 as usize % SLOTS];
        if slot.host == host {
            slot.strikes = 0;
        }
    }

    /// Of those that have answered no probe, the one that has done so for the shortest time. The others
    /// are more likely to be dead, which `status` knows anyway.
    pub fn unreached(&self, now: Time) -> Option<HostId> {
        self.lost(now).min_by_key(|it| it.strikes).map(|it| it.host)
    }

    pub fn is_unreached(&self, host: HostId, now: Time) -> bool {
        self.lost(now).any(|it| it.host == host)
    }

    fn lost(&self, now: Time) -> impl Iterator<Item = &Slot> {
        self.0.iter().filter(move |it| it.strikes >= STRIKES_TO_REPORT && now < it.struck_at + IDLE)
    }
}
