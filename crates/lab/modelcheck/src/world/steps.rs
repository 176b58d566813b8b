//! What can happen next. Any step may wait for ever, which covers pauses, partitions and outages.

use super::World;
use crate::{
    Fault, Rule, Setup,
    flows::{Flow, PORTS, SOCKETS},
    host::Context,
    store::{HOSTS, HostId, Version, Write},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Store(Write),
    /// The guest starts afresh on a new device, and has no connections.
    BootOn(HostId),
    /// It goes on running on a new device, after a live migration or from a saved image.
    ResumeOn(HostId),
    /// The copy on a migration's new host is destroyed. The paused one goes on, without a RARP.
    FallBack,
    /// The TCP connection of this socket ends.
    Close(u8),
    /// The late datagram comes to a gateway.
    StragglerArrives,
    /// For 191 s, only the sockets with these bits send.
    Wait(u8),
    RebootGateway,
    Host(HostId, Event),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// It gets this version of the config, which need not be the latest.
    Learn(Version),
    /// A relay says that its config is current.
    Confirm,
    /// The agent finds the port's device.
    Attach,
    /// It reads a frame from the guest.
    Frame,
    ProveBoot,
    /// A datagram or a SYN leaves, and comes to a gateway at once.
    Send(Flow),
    /// A datagram leaves, and is late or lost.
    SendLate(Flow),
    /// That host answers its pull.
    Pull(HostId),
    /// That host takes its pull, and the answer is lost.
    PullInVain(HostId),
    /// Its walk has had no answer for 500 ms.
    TimeOut,
    /// Its walk has had no answer for two hours.
    GiveUp,
    AskGateways,
    TurnToSpare,
    /// It finds that its stay has lasted for 191 s.
    Outwait,
    Restart,
    Release,
    LoseTables,
    /// It loses the rollback guard too, and its disk has this version. A device that it had stays.
    Reboot(Version),
}

impl Step {
    pub fn fault(self) -> Option<Fault> {
        match self {
            Self::Store(Write::Restore(_)) => Some(Fault::Restore),
            Self::Wait(_) => Some(Fault::Wait),
            Self::RebootGateway => Some(Fault::Gateway),
            Self::Host(_, Event::Reboot(_)) => Some(Fault::Reboot),
            Self::Host(_, Event::LoseTables) => Some(Fault::LostTables),
            Self::Host(_, Event::Release) => Some(Fault::Release),
            Self::Host(_, Event::GiveUp) => Some(Fault::GiveUp),
            _ => None,
        }
    }
}

impl World {
    /// The steps that are possible within the bounds.
    pub fn steps(&self, setup: &Setup) -> Vec<Step> {
        let mut steps = Vec::with_capacity(64);
        let mut offer = |is_possible: bool, step: Step| {
            if is_possible && self.allows(step, setup) {
                steps.push(step);
            }
        };
        if self.store.version() < setup.writes {
            self.writes(setup, &mut |is_possible, write| offer(is_possible, Step::Store(write)));
        }
        if self.spent.moves < setup.moves {
            self.moves(setup, &mut offer);
        }
        for me in 0..HOSTS {
            let cx = self.context(me, setup);
            self.events(&cx, &mut |is_possible, event| offer(is_possible, Step::Host(me, event)));
        }
        offer(true, Step::RebootGateway);
        offer(self.straggler.is_some(), Step::StragglerArrives);
        if setup.is_tcp() {
            self.live.iter().for_each(|flow| offer(true, Step::Close(flow.socket)));
        } else {
            let working = self.working(setup).iter().fold(0, |bits, flow| bits | 1 << flow.socket);
            (0..1 << SOCKETS).for_each(|kept| offer(kept & !working == 0, Step::Wait(kept)));
        }
        steps
    }

    fn allows(&self, step: Step, setup: &Setup) -> bool {
        let takes_long = step == Step::RebootGateway && setup.faults.max(setup.moves) > 1
            || matches!(step, Step::Wait(_)) && self.paused.is_some();
        // A write can be put off until something reads it, which spares the search many states.
        let reads_store = match step {
            Step::Host(_, event) => event == Event::Learn(self.store.version()),
            _ => matches!(step, Step::Store(_) | Step::BootOn(_) | Step::ResumeOn(_)),
        };
        let is_in_bounds =
            |fault| self.spent.faults < setup.faults && setup.only.is_none_or(|only| only == fault);
        step.fault().is_none_or(is_in_bounds)
            && (!self.is_mishap(step) || self.spent.mishaps < setup.mishaps)
            && (reads_store || !self.has_unread_write)
            && !(takes_long && self.is_lingering && setup.has(Rule::LeavesSoon))
    }

    pub(super) fn is_mishap(&self, step: Step) -> bool {
        match step {
            Step::Host(host, Event::Send(_)) => host != self.guest.host,
            Step::Host(_, Event::SendLate(_) | Event::PullInVain(_) | Event::Restart) => true,
            _ => false,
        }
    }

    fn writes(&self, setup: &Setup, offer: &mut impl FnMut(bool, Write)) {
        let config = self.store.latest();
        // Hosts 1 and 2 are alike, so host 1 is named first.
        let hosts = (0..HOSTS).filter(|&host| host < 2 || self.store.has_named(1));
        for host in hosts.filter(|&host| host != config.binding().host) {
            offer(config.binding_on(host).is_none(), Write::Prepare(host));
            offer(
                config.binding_on(host).is_none() || self.may_use_prepared(setup),
                Write::Bind(host),
            );
        }
        offer(config.pending().is_some(), Write::RollBack);
        (0..self.store.version()).for_each(|version| offer(true, Write::Restore(version)));

        let asks_to_rotate = |me| {
            let cx = self.context(me, setup);
            let stay = self.host(me).active(&cx).filter(|stay| !stay.knows_active(&cx));
            let binding = config.binding_on(me).filter(|_| cx.config.spare == config.spare);
            stay.zip(binding).is_some_and(|(stay, binding)| stay.generation == binding.generation)
        };
        let has_room = self.store.newest_port() + 1 < PORTS;
        offer(setup.is_tcp() && has_room && (0..HOSTS).any(asks_to_rotate), Write::Rotate);
    }

    fn moves(&self, setup: &Setup, offer: &mut impl FnMut(bool, Step)) {
        let config = self.store.latest();
        offer(true, Step::BootOn(config.binding().host));
        offer(true, Step::ResumeOn(config.binding().host));
        if let Some(to) = config.pending() {
            let known = self.context(to.host, setup).config.pending();
            let is_expected = known.is_some_and(|it| it.generation == to.generation)
                || !setup.has(Rule::ExpectedMove);
            offer(is_expected && self.may_use_prepared(setup), Step::ResumeOn(to.host));
        }
        offer(self.paused.is_some(), Step::FallBack);
    }

    fn may_use_prepared(&self, setup: &Setup) -> bool {
        !self.has_left_prepared || !setup.has(Rule::OneTry)
    }

    fn events(&self, cx: &Context, offer: &mut impl FnMut(bool, Event)) {
        let (me, latest) = (cx.me, self.store.version());
        if !self.store.has_named(me) {
            return;
        }
        let host = self.host(me);
        let (bound, active) = (host.bound(cx), host.active(cx));
        (host.version + 1..=latest).for_each(|version| offer(true, Event::Learn(version)));
        let needs_relay = host.is_unconfirmed
            || host.own.stays().any(|stay| stay.awaits_config())
            || host.awaits_guest_on_device(cx)
            || active.is_some_and(|stay| !stay.later.is_empty());
        offer(needs_relay && host.version == latest, Event::Confirm);

        let is_new = self.device_on(me).is_some_and(|it| host.attachment.device != Some(it.id))
            || self.device_on(me).is_some() && host.is_orphan_bound(cx);
        offer(is_new && cx.config.binding_on(me).is_some(), Event::Attach);
        offer(me == self.guest.host && self.is_attached() && host.awaits_frame(cx), Event::Frame);
        offer(host.may_prove_boot(cx), Event::ProveBoot);
        self.packets(cx, offer);

        for of in (0..HOSTS).filter(|&of| host.pull(of, cx).is_some()) {
            offer(true, Event::Pull(of));
            offer(true, Event::PullInVain(of));
        }
        offer(bound.is_some() && active.is_none(), Event::TimeOut);
        offer(active.is_some() && host.is_asking(cx), Event::GiveUp);
        let asks = host.needs_reports(cx) || host.is_in_doubt(cx) || host.asks_for_traffic(cx);
        offer(asks, Event::AskGateways);
        offer(cx.setup.is_tcp() && host.has_new_spare(cx), Event::TurnToSpare);
        offer(
            active.is_some_and(|stay| stay.has_outwaited(cx)) && !host.may_be_away(),
            Event::Outwait,
        );

        offer(true, Event::Restart);
        offer(host.may_release(cx), Event::Release);
        offer(host.own.stays().any(|stay| stay.has_translated), Event::LoseTables);
        (0..=host.version).for_each(|version| offer(true, Event::Reboot(version)));
    }

    fn packets(&self, cx: &Context, offer: &mut impl FnMut(bool, Event)) {
        let (host, setup) = (self.host(cx.me), cx.setup);
        let is_guests = cx.me == self.guest.host && self.is_attached();
        let sender = if is_guests { Some(self.guest) } else { self.left };
        // A frame that changes the stay is a step of its own.
        let has_met = |device| host.has_met(device, cx);
        if !sender.is_some_and(|device| device.host == cx.me && has_met(device.id)) {
            return;
        }
        let all = (0..SOCKETS).flat_map(|socket| (0..PORTS).map(move |port| Flow { socket, port }));
        // The sockets are alike, and so are the first two ports.
        let is_distinct = |flow: &Flow| self.has_sent || flow.socket == 0 && flow.port != 1;
        for flow in all.filter(is_distinct).filter(|&flow| host.may_send(flow, cx)) {
            let is_allowed = match self.live.has_socket(flow.socket) {
                true if self.gateways.record.contains(flow)
                    && self.working(setup).contains(flow) =>
                {
                    false
                }
                true => !setup.is_tcp(),
                false => self.spent.connections < setup.connections,
            };
            offer(is_allowed, Event::Send(flow));
            offer(is_allowed && is_guests && !setup.is_tcp(), Event::SendLate(flow));
        }
    }
}
