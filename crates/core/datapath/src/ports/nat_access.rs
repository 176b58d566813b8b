//! What a port's table lets its packets do.

use meshgate_model::{Id, Life, Port};
use meshgate_wire::{packet::protocol, tunnel::Stamp};

use super::LocalPort;
use crate::{
    conntrack::{Coverage, Flow, NatKind, NatTable, Ownership},
    pipeline::Missing,
    time::{Millis, Time},
    timeouts::WHOLE_AFTER,
};

/// For this long after its table's last progress, a port holds the packets that more would let pass.
const HOLD_TIME: Millis = Millis(900);

/// A guest and its flows come this soon after its binding, unless it is stopped or its last host is silent.
pub const GUEST_WAIT: Millis = Millis(3_000);

impl LocalPort {
    /// That of the attached run.
    #[inline]
    pub fn table(&self) -> Option<&NatTable> {
        self.ownership().table.as_ref().filter(|table| table.is_attached)
    }

    #[inline]
    fn serving(&self) -> Option<&NatTable> {
        self.table().filter(|table| table.is_serving())
    }

    #[inline]
    fn datagrams(&self, table: &NatTable) -> Coverage {
        let is_overtaken = self.config.as_ref().is_some_and(|it| table.is_overtaken(it.term()));
        if is_overtaken { Coverage::Barred } else { table.past.datagrams }
    }

    /// Whether a packet may pass by this flow.
    #[inline(always)]
    pub fn may_use(&self, flow: &Flow) -> bool {
        let is_usable = |table: &NatTable| {
            let awaits_term = table.past.term.is_none() && flow.is_recalled();
            flow.protocol() == protocol::TCP && !table.doubts(flow) && !awaits_term
                || self.datagrams(table)
                    >= if flow.is_doubted() { Coverage::Whole } else { Coverage::Partial }
        };
        match flow.belongs_to_run() {
            true => self.serving().is_some_and(is_usable),
            // No later run would look here for it, and that might translate the guest's answers anew.
            false => !flow.is_translated_datagram() || self.table().is_some(),
        }
    }

    /// The live translations that the table may lack, and that a new flow might therefore belong to.
    #[inline]
    pub fn missing(&self, now: Time) -> Missing<'_> {
        let Some(table) = self.serving().filter(|it| it.past.term.is_some()) else {
            return Missing::Anything;
        };
        match (self.datagrams(table), &self.machine.recovery) {
            (Coverage::Whole, _) => Missing::Nothing,
            (Coverage::Partial, it) => {
                it.only_missing(now).map_or(Missing::Datagrams, Missing::Disputed)
            }
            (Coverage::Barred | Coverage::Presumed, _) => Missing::Datagrams,
        }
    }

    /// Whether flows may be about to come from an earlier host.
    pub fn expects_flows(&self, now: Time) -> bool {
        self.machine.import.expects_parent(now)
    }

    /// Whether load balancers may have brought it live flows of datagrams that are lost, or still on an earlier host.
    pub fn may_lack_balanced(&self, now: Time, config_current_at: Time) -> bool {
        // Only current config tells a stop from a move, which would keep lost flows alive.
        let is_whole = |it: NatTable| it.past.is_complete && !it.past.has_forgotten;
        let is_stopped = match config_current_at > self.stay_began() {
            true => self.has_stopped_here() || self.has_no_guest(now),
            false => self.has_stopped_here() && self.ownership().table.is_none_or(is_whole),
        };
        let is_moving = self.config.as_ref().is_none_or(|it| it.prepared.is_some());
        let is_in_doubt = self.machine.import.is_in_doubt(now);
        let may_have_lost =
            (now < self.knows_balanced_from() || is_in_doubt) && (is_moving || !is_stopped);
        (may_have_lost || !self.ownership().is_imported) && !self.has_stayed_long(now)
    }

    /// Whether it has been without one for so long that none is on its way.
    pub fn has_no_guest(&self, now: Time) -> bool {
        self.table().is_none()
            && self.attachment().guest().is_none()
            && now >= self.stay_began() + GUEST_WAIT
    }

    /// Whether its guest's last run has ended here, or it has yet to have one.
    fn has_stopped_here(&self) -> bool {
        let Some(port) = self.config.as_ref() else { return false };
        let is_first_host = port.detail.as_ref().is_some_and(|it| it.previous.is_empty());
        let is_last = |it: NatTable| it.has_met_guest && !it.is_frozen && !it.is_attached;
        let Ownership { table, expects_guest, .. } = *self.ownership();
        self.attachment().guest().is_none()
            && table.map_or(is_first_host && expects_guest, |it| is_last(it) && !expects_guest)
    }

    /// Whether every flow of datagrams has expired that has had no packet during this stay.
    pub fn has_stayed_long(&self, now: Time) -> bool {
        now >= self.stay_began() + WHOLE_AFTER
    }

    /// Whether its guest may have live flows of datagrams to load balancers that this host lacks.
    #[inline]
    pub fn may_lack_picks(&self, now: Time) -> bool {
        !self.has_stayed_long(now) && !self.has_every_flow()
    }

    /// Whether it has lost no flow since its guest's boot.
    pub fn has_every_flow(&self) -> bool {
        self.serving().is_some_and(|it| {
            self.datagrams(it) >= Coverage::Partial && it.past.is_complete && !it.past.has_forgotten
        })
    }

    /// Whether its guest runs here, and a TCP connection that has no flow here will never get one from another table.
    pub fn awaits_no_flow(&self, now: Time) -> bool {
        let has_whole_past = match self.table() {
            Some(table) => {
                table.is_serving()
                    && table.past.lacks.is_none()
                    && table.past.datagrams != Coverage::Presumed
                    && (table.past.is_complete || self.ownership().is_imported)
            }
            None => self.attachment().guest().is_some() && self.ownership().is_imported,
        };
        let import = &self.machine.import;
        // A guest that is being moved may yet fall back.
        let is_moving = self.config.as_ref().is_none_or(|it| it.prepared.is_some());
        has_whole_past && !is_moving && !import.is_in_doubt(now) && !import.has_overflow()
    }

    /// Whether a packet that NAT has no flow or port for may be about to get one.
    pub fn is_recovering(&self, now: Time) -> bool {
        let lacks_nothing = |table: &NatTable| {
            !table.is_frozen
                && self.datagrams(table) == Coverage::Whole
                && self.snat_pool().knows_connections
        };
        let is_lacking = self.config.as_ref().is_some_and(Port::is_public)
            && !self.table().is_some_and(lacks_nothing);
        is_lacking && now < self.machine.changed_at + HOLD_TIME || self.expects_flows(now)
    }

    /// Whether this new flow may be a handshake that was lost, and that a gateway is about to report.
    #[inline]
    pub fn may_have_lost_handshake(&self, flow: &Flow, now: Time) -> bool {
        self.machine.handshakes.are_awaited(now)
            && (flow.protocol(), flow.nat) == (protocol::TCP, Some(NatKind::Source))
    }

    /// Whether a packet that has to wait is worth an [`Event::Awaited`](super::Event::Awaited).
    pub fn is_newly_awaited(&self, now: Time) -> bool {
        self.machine.awaited_at.is_none_or(|at| now >= at + HOLD_TIME)
    }

    /// What a gateway is told with a datagram of this flow.
    pub fn stamp(&self, flow: &Flow) -> Stamp {
        // Config alone translates what the outside has opened, so no term outdates that.
        let term = self.table().filter(|_| flow.belongs_to_run()).and_then(|it| it.past.term);
        Stamp { life: self.life(), term: term.unwrap_or(Id(u64::MAX)) }
    }

    pub fn life(&self) -> Life {
        self.table().map_or(Life::UNNAMED, |table| table.life)
    }

    /// No gateway has a record of the datagrams that a middlebox hands back, and they outlast its boot. So only
    /// a port's first run knows them all, and any other once those from before its term have timed out.
    #[inline]
    pub fn knows_handed_back_from(&self) -> Time {
        match self.table() {
            Some(table) if table.term_since == Time::ZERO && table.past.term.is_some() => {
                Time::ZERO
            }
            Some(table) => table.term_since + WHOLE_AFTER,
            None => Time::NEVER,
        }
    }

    /// The same for the datagrams that load balancers have brought. Those end with the guest's life.
    #[inline]
    pub fn knows_balanced_from(&self) -> Time {
        match self.serving().filter(|it| self.datagrams(it) != Coverage::Barred) {
            Some(table) if table.past.is_complete && !table.past.has_forgotten => Time::ZERO,
            Some(table) => table.term_since + WHOLE_AFTER,
            None => Time::NEVER,
        }
    }

    /// Whether all the flows that it lacks are from its life's first table, which lacked none itself.
    pub fn has_lost_once(&self) -> bool {
        self.serving().is_some_and(|it| {
            self.datagrams(it) >= Coverage::Partial
                && it.past.follows == Some(Id(0))
                && !it.past.has_forgotten
        })
    }

    /// Why a packet through NAT is dropped as unconfirmed, and what to do about it.
    pub fn explain_missing(&self, now: Time, uptime: Time) -> String {
        let Some(table) = self.table() else {
            return "the guest's run has no name. Install the libvirt hook on this host".into();
        };
        if !table.is_serving() {
            return "the guest has sent no frame on this host since it came or left".into();
        }
        let reason = match (
            self.datagrams(table),
            self.missing(now),
            self.machine.recovery.obstacles(now),
        ) {
            (Coverage::Barred, ..) => {
                return "this host lacks the guest's translations, and the store has yet to give it a term. \
                        Check that the binding is active, and that the host reaches the store".into();
            }
            (Coverage::Presumed, ..) => {
                return "the guest's device came without an alias, and neither the store nor all gateways have said \
                        whether it has run elsewhere. Reconnect the host, or set the alias on a new device".into();
            }
            (_, Missing::Nothing, _) => return "a gateway has yet to confirm this flow".into(),
            (_, Missing::Disputed(_), _) => "the gateways disagree about this one".into(),
            (.., (silent, _)) if !silent.is_empty() => {
                let ids = Vec::from_iter(silent.iter().map(|id| id.0.to_string())).join(", ");
                format!(
                    "the gateways with these ids have not reported: {ids}. Start or retire them"
                )
            }
            (.., (_, true)) => {
                "a gateway has lately rebooted or joined, so its record has a gap".into()
            }
            _ => "it has yet to hear from the gateways".into(),
        };
        let end = match table.whole_at {
            Some(at) => format!("within {} s", at.since(uptime).ceil_secs()),
            None => format!("{} s after the guest's next frame", WHOLE_AFTER.ceil_secs()),
        };
        format!("this host may have lost translations, and {reason}. The wait ends {end}")
    }
}
