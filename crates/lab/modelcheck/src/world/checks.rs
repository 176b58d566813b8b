//! What must hold in every state.

use super::{World, steps::Event};
use crate::{
    Rule, Setup,
    flows::{Flow, Flows},
    host::Stay,
    store::HOSTS,
};

/// What went wrong.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    /// A live connection leaves by a second public port.
    SecondTranslation,
    /// Two live connections have one public port.
    SharedPort,
    /// A packet from the outside reaches another socket of the guest.
    WrongSocket,
    /// No state was lost and every host answers, yet the guest lacks a connection or may open none.
    Stuck,
}

impl World {
    /// A packet that is about to reach the outside.
    pub(super) fn check_packet(&self, flow: Flow) -> Result<(), Harm> {
        match self.live.rival_of(flow) {
            Some(live) if live.socket == flow.socket => Err(Harm::SecondTranslation),
            Some(_) => Err(Harm::SharedPort),
            None => Ok(()),
        }
    }

    /// The server may send at any time, and so may an open TCP connection, whatever the gateways know.
    pub(super) fn check_table(&self, setup: &Setup) -> Result<(), Harm> {
        let Some(stay) = self.serving(setup) else { return Ok(()) };
        let is_reached = !self.is_fenced(self.rank(&self.context(self.guest.host, setup)), setup);
        for live in self.live.iter() {
            for flow in stay.trusted().iter().filter(|&flow| flow != live) {
                if flow.port == live.port && is_reached {
                    return Err(Harm::WrongSocket);
                } else if flow.socket == live.socket && setup.is_tcp() {
                    return Err(Harm::SecondTranslation);
                }
            }
        }
        Ok(())
    }

    /// Dropping everything would be safe too. So while there has been no fault, the relays and the
    /// hosts alone must be able to bring every connection back, without a gateway or a wait.
    pub fn check_progress(&self, setup: &Setup) -> Result<(), Harm> {
        let (config, me) = (self.store.latest(), self.guest.host);
        let destination = config.pending().unwrap_or(config.binding()).host;
        if self.may_lose_flows || setup.without.is_some() || me != destination {
            return Ok(());
        }
        let mut world = self.clone();
        let is_well = |world: &Self| {
            let knows = world.serving(setup).unwrap_or_default().knowledge;
            let may_open = if setup.is_tcp() { knows.ranges.are_known } else { knows.is_whole() };
            may_open && world.working(setup) == world.live
        };
        let version = self.store.version();
        for host in (0..HOSTS).filter(|&host| self.store.has_named(host)) {
            world.handle(host, Event::Learn(version), setup)?;
        }
        if !world.is_attached() {
            world.handle(me, Event::Attach, setup)?;
        }
        for event in [Event::Frame, Event::Confirm] {
            world.handle(me, event, setup)?;
        }
        loop {
            let before = world.clone();
            (0..HOSTS).try_for_each(|of| world.handle(me, Event::Pull(of), setup))?;
            if is_well(&world) {
                return Ok(());
            } else if world == before {
                return Err(Harm::Stuck);
            }
        }
    }

    /// Whether the guest's host is in a state that [`Rule::KeptFreeze`] rules out.
    pub fn is_assumed_away(&self, setup: &Setup) -> bool {
        let cx = self.context(self.guest.host, setup);
        let has_thawed = self.guest.rank < self.yielded[usize::from(cx.me)];
        let may_serve = self.host(cx.me).bound(&cx).is_some() && self.is_attached();
        // The datagrams of a guest that has yet to leave need it only beside a second fault or a mishap.
        let is_exposed = setup.is_tcp() || self.spent.moves > 0 || setup.faults + setup.mishaps > 1;
        has_thawed && may_serve && is_exposed && setup.has(Rule::KeptFreeze)
    }

    /// The live connections whose packets get from the guest to the outside.
    pub(super) fn working(&self, setup: &Setup) -> Flows {
        let Some(stay) = self.serving(setup) else { return Flows::NONE };
        let rank = self.rank(&self.context(self.guest.host, setup));
        let is_passed = setup.is_tcp() || !self.is_fenced(rank, setup);
        self.live.filter(|flow| is_passed && stay.trusted().contains(flow))
    }

    /// The stay that passes the guest's packets.
    pub(super) fn serving(&self, setup: &Setup) -> Option<Stay> {
        let me = Some(self.guest.host).filter(|_| self.is_attached())?;
        self.host(me).active(&self.context(me, setup))
    }
}
