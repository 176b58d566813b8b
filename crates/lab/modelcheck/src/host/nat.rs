//! Which flows an active port may open, after `pipeline/nat.rs` and `ports/recovery.rs`.

use super::{
    Context, Guest, Host, Stay,
    stay::{Datagrams, Ranges},
};
use crate::{
    Rule,
    flows::{Flow, Flows},
    gateways::Gateways,
};

impl Stay {
    /// Whether it has waited out every flow from before it.
    pub fn has_outwaited(&self, cx: &Context) -> bool {
        let has_guest = self.is_waiting() || !cx.setup.has(Rule::WaitFromArrival);
        self.is_old && has_guest && !self.knowledge.is_whole()
    }

    /// Whether its guest may still be running on an earlier host.
    pub fn is_provisional(&self, cx: &Context) -> bool {
        self.guest != Guest::Seen && !self.is_complete && cx.setup.has(Rule::EarlyTables)
    }

    fn resume(&mut self, flows: Flows) {
        self.table = self.table.filter(|it| !(self.doubtful.contains(it) && flows.involves(it)));
        self.doubtful = self.doubtful.filter(|it| self.table.contains(it));
        self.has_opened |= !flows.is_empty();
        self.import(flows);
    }

    /// Whether the table has every TCP connection on the active ranges.
    pub fn knows_active(&self, cx: &Context) -> bool {
        self.knowledge.ranges.are_known && cx.config.spare > self.knowledge.ranges.spare
    }
}

impl Host {
    /// Whether a datagram or a SYN from that socket may leave by that port.
    pub fn may_send(&self, flow: Flow, cx: &Context) -> bool {
        let Some(stay) = self.active(cx) else { return false };
        let is_active_port = cx.config.active_ports.contains(&flow.port);
        if cx.setup.is_tcp() {
            let Ranges { are_known, spare } = stay.knowledge.ranges;
            let is_usable = match stay.knows_active(cx) || !cx.setup.has(Rule::KnownRanges) {
                true => is_active_port,
                false => are_known && flow.port == spare && spare == cx.config.spare,
            };
            // A SYN replaces its socket's earlier connection.
            return is_usable && !stay.table.filter(|it| it.socket != flow.socket).involves(flow);
        }
        let lacks_none = stay.knowledge.is_whole()
            || self.disputed.is_some_and(|disputed| !disputed.involves(flow))
            || !cx.setup.has(Rule::WholeTable);
        stay.trusted().contains(flow) || lacks_none && is_active_port && !stay.table.involves(flow)
    }

    pub fn send(&mut self, flow: Flow) {
        if let Some(stay) = self.own.stay.as_mut().filter(|stay| !stay.table.contains(flow)) {
            stay.table = stay.table.filter(|it| it.socket != flow.socket) | flow.into();
            (stay.has_opened, stay.has_translated) = (true, true);
        }
    }

    pub fn needs_reports(&self, cx: &Context) -> bool {
        self.active(cx).is_some_and(|stay| match cx.setup.is_tcp() {
            // The table may have become whole by waiting, which a search of TCP leaves out.
            true => !stay.knowledge.ranges.are_known,
            false => stay.knowledge.datagrams != Datagrams::All && self.disputed.is_none(),
        })
    }

    /// Only a stay that may yet have the gateways forget the flow needs to tell it from an older one.
    pub fn note_later_datagram(&mut self, flow: Flow) {
        let is_frozen = self.own.frozen_for().is_some();
        if let Some(stay) = self.own.stay.as_mut().filter(|_| !is_frozen)
            && (stay.guest == Guest::Seen || stay.is_unplaced)
            && !(stay.is_complete
                && stay.knowledge.datagrams == Datagrams::All
                && self.attachment.is_past_boot())
        {
            stay.later = stay.later | flow.into();
        }
    }

    /// Returns the flows that the gateways are to forget.
    pub fn on_reports(&mut self, gateways: &Gateways, cx: &Context) -> Flows {
        let ended = self.take_reports(gateways, cx);
        self.own.stay.iter_mut().for_each(Stay::note_fenced);
        ended
    }

    fn take_reports(&mut self, gateways: &Gateways, cx: &Context) -> Flows {
        let Some(stay) = &mut self.own.stay else { return Flows::NONE };
        let Gateways { record, has_gap, used, .. } = *gateways;
        if cx.setup.is_tcp() {
            let ranges = &mut stay.knowledge.ranges;
            ranges.are_known = ranges.spare == cx.config.spare
                && (ranges.spare > used || !cx.setup.has(Rule::UnusedSpare));
        } else if stay.knowledge.datagrams == Datagrams::Unsettled {
            // The flows that the table lacks have ended. Those that it contradicts leave the record.
            stay.resume(record);
            let rivals = record.filter(|flow| !stay.table.contains(flow));
            let is_older = |flow| stay.guest == Guest::Seen && !stay.later.contains(flow);
            let ended = rivals.filter(|flow| is_older(flow) || !cx.setup.has(Rule::TimelyForget));
            if ended == rivals {
                stay.knowledge.datagrams = Datagrams::All;
            }
            return ended;
        } else if stay.is_unplaced
            && !stay.has_kept_device
            && cx.setup.has(Rule::UnplacedDistrustsReports)
        {
            // The datapath keeps the reports until the stay is placed. Here it asks again.
        } else if !has_gap || !cx.setup.has(Rule::NoGap) {
            let disputed =
                if cx.setup.has(Rule::Disputes) { record.disputed() } else { Flows::NONE };
            stay.resume(record.filter(|flow| !disputed.contains(flow)));
            if stay.guest != Guest::Seen && cx.setup.has(Rule::EarlyReports) {
                return Flows::NONE;
            }
            if disputed.is_empty() {
                stay.knowledge.datagrams = Datagrams::All;
            }
            self.disputed = Some(disputed).filter(|it| !it.is_empty());
        }
        Flows::NONE
    }

    /// Until a stay is sure to be the only one that serves the guest, another may turn to any spare.
    pub(super) fn distrust_spare(&mut self, cx: &Context) {
        let Some(stay) = &mut self.own.stay else { return };
        let is_unsure = !stay.has_served && cx.setup.has(Rule::DistrustSpare);
        let is_restored =
            cx.config.spare_epoch < cx.config.epoch && cx.setup.has(Rule::RestoredSpare);
        let ranges = &mut stay.knowledge.ranges;
        if !ranges.are_known && (is_unsure || is_restored || self.is_unconfirmed) {
            ranges.spare = ranges.spare.max(cx.config.spare);
        }
    }

    /// Whether the spare is newer than any that an earlier stay can have used.
    pub fn has_new_spare(&self, cx: &Context) -> bool {
        let ranges = self.active(cx).map(|stay| stay.knowledge.ranges);
        ranges.is_some_and(|it| !it.are_known && cx.config.spare > it.spare)
    }

    pub fn turn_to_spare(&mut self, cx: &Context) {
        if let Some(stay) = &mut self.own.stay {
            stay.knowledge.ranges = Ranges { are_known: true, spare: cx.config.spare };
        }
    }

    /// Every flow from before the stay has timed out.
    pub fn become_whole(&mut self) {
        self.disputed = None;
        if let Some(stay) = &mut self.own.stay {
            stay.knowledge.datagrams = Datagrams::All;
        }
    }
}
