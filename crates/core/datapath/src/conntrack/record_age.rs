//! How long ago a gateway is known to have recorded a translated flow of datagrams.
//!
//! A host that loses its state trusts the gateways' record to show every live flow. But a gateway
//! cannot tell which flow a packet from the outside belongs to. So such a packet may keep a flow
//! alive only while the record is known to outlast it, and the host has the record renewed in time.
//!
//! The flow keeps this in the word that TCP uses for sequence numbers. It is relative to
//! [`Flow::changed`], so it stays true on another host's clock.

use super::{Flow, ProtoState, proto_state::RECORDED_AS_STREAM};
use crate::time::Time;

/// What a packet from the outside needs before it may pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Renewal {
    NotDue,
    /// The packet may pass. Asking now saves later ones the wait.
    Due,
    /// The record could end before the flow does.
    Overdue,
}

impl Flow {
    /// For a packet that takes the flow to `after`. The host's clock has run without a stop since
    /// `awake_since`; a gateway's does not stop with it.
    pub fn renewal(&self, after: ProtoState, awake_since: Time, now: Time) -> Renewal {
        if !self.is_translated_datagram() {
            return Renewal::NotDue;
        }
        // The record, like the flow, is kept for a sixteenth longer than the idle time.
        let slack = after.idle_limit(self.protocol()) / 16;
        let recorded = self.recorded_at();
        let needs_longer = self.is_short_service()
            && after.is_stream()
            && self.proto.expected & RECORDED_AS_STREAM == 0;
        match now.since(recorded) {
            age if age > slack || recorded < awake_since || needs_longer => Renewal::Overdue,
            age if age > slack * 3 / 4 => Renewal::Due,
            _ => Renewal::NotDue,
        }
    }

    /// A gateway has acknowledged a renewal that was sent at that time, for a stream's idle time or not.
    pub fn note_recorded(&mut self, sent_at: Time, as_stream: bool) {
        if sent_at >= self.recorded_at() {
            self.set_recorded_at(sent_at);
            self.proto.expected = self.proto.expected & !RECORDED_AS_STREAM | u32::from(as_stream);
        }
    }

    /// A new flow counts as recorded: its peer can only answer a packet that crossed a gateway.
    pub(super) fn recorded_at(&self) -> Time {
        Time(self.changed.0.saturating_add_signed(self.proto.awaited.cast_signed().into()))
    }

    pub(super) fn set_recorded_at(&mut self, time: Time) {
        let offset = time.0.cast_signed() - self.changed.0.cast_signed();
        self.proto.awaited = i32::try_from(offset).unwrap_or(i32::MIN).cast_unsigned();
    }
}
