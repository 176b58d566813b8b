//! One guest, three hosts, the store and the gateways, and what each step does to them.

mod checks;
mod network;
mod steps;

pub use checks::Harm;
pub use steps::{Event, Step};

use self::network::Packet;
use crate::{
    Rule, Setup,
    flows::{Flow, Flows},
    gateways::Gateways,
    host::{Context, DeviceId, Host, Silence, Stay},
    store::{Generation, HOSTS, HostId, Rank, Store, Write},
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct World {
    store: Store,
    hosts: [Host; HOSTS as usize],
    /// The newest binding that each host has handed over to, whether or not it remembers that.
    yielded: [Rank; HOSTS as usize],
    gateways: Gateways,
    /// Where the guest runs.
    guest: Device,
    /// The copy that a live migration has left paused on the old host.
    paused: Option<Device>,
    /// The device that the guest has just left, whose frames may still be queued.
    left: Option<Device>,
    /// The guest has run on the host of the prepared binding, and has left it.
    has_left_prepared: bool,
    /// The store has bound the port elsewhere, and the guest has yet to leave.
    is_lingering: bool,
    straggler: Option<Packet>,
    /// The truth: how the outside sees each live connection.
    live: Flows,
    /// There has been a fault, or an unplaced stay has got a table, which a later walk may have to distrust.
    may_lose_flows: bool,
    has_sent: bool,
    has_unread_write: bool,
    spent: Spent,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Device {
    host: HostId,
    id: DeviceId,
    /// The binding under which the guest really came.
    rank: Rank,
    /// It has carried no RARP, and no agent has read a frame from it.
    is_unused: bool,
    /// An agent has seen how the guest came to it.
    is_marked: bool,
    /// Its host has rebooted, and the guest has yet to start again.
    is_gone: bool,
}

/// How much of each bound has been used.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Spent {
    moves: u8,
    faults: u8,
    connections: u8,
    mishaps: u8,
}

impl World {
    /// The guest has booted on host 0, which has settled that with the gateways.
    pub fn new(setup: &Setup) -> Self {
        let guest = Device { rank: (0, Generation::FIRST), is_unused: true, ..Device::default() };
        let mut world = Self { guest, ..Self::default() };
        for event in [Event::Learn(0), Event::Attach, Event::Frame, Event::ProveBoot] {
            _ = world.handle(0, event, setup);
        }
        world.hosts[0].become_whole();
        world.hosts[0].own.stay.iter_mut().for_each(Stay::note_fenced);
        world
    }

    /// Takes a step, and checks what comes of it.
    pub fn apply(&mut self, step: Step, setup: &Setup) -> Result<(), Harm> {
        self.spent.faults += u8::from(step.fault().is_some());
        self.may_lose_flows |= step.fault().is_some();
        self.spent.mishaps += u8::from(self.is_mishap(step));
        self.has_unread_write = matches!(step, Step::Store(write) if write != Write::Rotate);
        match step {
            Step::Store(write) => self.write(write),
            Step::BootOn(host) => {
                self.start_on(host, true);
                self.live = Flows::default();
                (self.left, self.straggler, self.paused) = (None, None, None);
            }
            Step::ResumeOn(host) => self.start_on(host, !setup.has(Rule::TrueBoot)),
            Step::FallBack => {
                let paused = self.paused.take().unwrap_or_default();
                self.move_to(paused);
            }
            Step::Close(socket) => {
                let closed = self.working(setup).filter(|flow| flow.socket == socket);
                self.expire(|flow| closed.contains(flow));
                self.live = self.live.filter(|flow| flow.socket != socket);
            }
            Step::StragglerArrives => {
                self.straggler.take().map_or(Ok(()), |packet| self.forward(packet, setup))?;
            }
            Step::Wait(kept) => self.wait(self.live.filter(|flow| kept >> flow.socket & 1 == 1)),
            Step::RebootGateway => {
                self.gateways =
                    Gateways::rebooted(self.store.newest_port(), self.store.newest_generation());
                (self.left, self.straggler) = (None, None);
            }
            Step::Host(me, event) => self.handle(me, event, setup)?,
        }
        self.tidy(setup);
        self.check_table(setup)
    }

    /// Clears what no step within the bounds can read any more, so that equal states look equal.
    fn tidy(&mut self, setup: &Setup) {
        if self.spent.mishaps == setup.mishaps {
            self.left = None;
        }
        if self.spent.moves == setup.moves {
            self.paused = None;
        }
        if self.spent.faults == setup.faults {
            self.is_lingering = false;
            let stays = self.hosts.iter_mut().flat_map(|host| host.own.stays_mut());
            stays.for_each(|stay| stay.has_translated = false);
        }
    }

    fn write(&mut self, write: Write) {
        let was_bound = self.store.latest().binding_on(self.guest.host).is_some();
        self.store.write(write);
        self.has_left_prepared &= write == Write::Rotate;
        let (config, is_restore) = (self.store.latest(), matches!(write, Write::Restore(_)));
        self.is_lingering |= was_bound && config.binding_on(self.guest.host).is_none();
        // A restore takes far longer than an agent lets a frame wait.
        self.left.take_if(|_| is_restore);
        // Nobody resumes the paused copy once the store has given up its host.
        self.paused.take_if(|it| is_restore || it.host != config.binding().host);
    }

    fn handle(&mut self, me: HostId, event: Event, setup: &Setup) -> Result<(), Harm> {
        let mut cx = self.context(me, setup);
        let (at, mut silence) = (usize::from(me), Silence::Short);
        match event {
            Event::Learn(version) | Event::Reboot(version) => {
                if event == Event::Reboot(version) {
                    // A host that only loses its runtime folder keeps its devices, and its disk too.
                    let has_old_disk = version < self.hosts[at].version;
                    self.guest.is_gone |= has_old_disk && self.guest.host == me;
                    self.paused.take_if(|it| has_old_disk && it.host == me);
                    self.hosts[at] = Host::rebooted();
                }
                cx.config = self.store.config(version);
                self.hosts[at].apply(version, &cx);
            }
            Event::Confirm => self.hosts[at].confirm(&cx),
            Event::Attach => {
                // A device's frames are queued only while an agent is attached to it.
                self.left.take_if(|device| device.host == me);
                let device = self.device_on(me).unwrap_or_default();
                self.hosts[at].attach(device.id, (device.is_unused, device.is_marked), &cx);
            }
            Event::Frame => {
                self.guest.is_unused = false;
                self.hosts[at].on_frame(&cx);
            }
            Event::ProveBoot => self.hosts[at].prove_boot(),
            Event::Send(flow) => {
                let packet = self.send(flow, &cx);
                self.forward(packet, setup)?;
            }
            Event::SendLate(flow) => self.straggler = Some(self.send(flow, &cx)),
            Event::Pull(of) => self.pull(of, true, &cx),
            Event::PullInVain(of) => self.pull(of, false, &cx),
            Event::TimeOut => silence = Silence::Overdue,
            Event::GiveUp => silence = Silence::Final,
            Event::AskGateways => self.ask_gateways(&cx),
            Event::TurnToSpare => self.hosts[at].turn_to_spare(&cx),
            Event::Outwait => self.hosts[at].become_whole(),
            Event::Restart => self.hosts[at].restart(setup),
            Event::Release => self.hosts[at].own.release(),
            Event::LoseTables => self.hosts[at].lose_tables(setup),
        }
        self.hosts[at].reconcile(silence, &cx);
        if let Some(stay) = self.serving(setup) {
            self.guest.is_marked |=
                !stay.is_unplaced || stay.knowledge.is_whole() || !setup.has(Rule::LateMark);
        }
        self.may_lose_flows |=
            self.host(me).own.stay.is_some_and(|it| it.is_unplaced && !it.is_blank());
        Ok(())
    }

    fn start_on(&mut self, host: HostId, is_unused: bool) {
        let config = self.store.latest();
        let generation = config.binding_on(host).map_or(Generation::NONE, |it| it.generation);
        let active = config.binding().host;
        let paused = Device { is_unused: false, ..self.guest };
        self.paused = Some(paused).filter(|it| host != active && it.host == active && !it.is_gone);
        let (id, rank) = (self.spent.moves + 1, (config.epoch, generation));
        self.move_to(Device { host, id, rank, is_unused, ..Device::default() });
    }

    fn move_to(&mut self, device: Device) {
        let left = std::mem::replace(&mut self.guest, device);
        let prepared = self.store.latest().pending().map(|to| to.host);
        self.has_left_prepared |= prepared == Some(left.host) && device.host != left.host;
        (self.left, self.is_lingering) = (Some(left), false);
        self.spent.moves += 1;
    }

    /// Every datagram flow but the `kept` ones times out. Other hosts keep theirs, as one does whose
    /// agent was down meanwhile.
    fn wait(&mut self, kept: Flows) {
        self.expire(|flow| !kept.contains(flow));
        (self.live, self.gateways.record, self.gateways.has_gap) = (kept, kept, false);
        (self.left, self.straggler) = (None, None);
        self.hosts.iter_mut().flat_map(|host| &mut host.own.stay).for_each(|it| it.is_old = true);
    }

    /// Removes flows from the table of the guest's host.
    fn expire(&mut self, is_over: impl Fn(Flow) -> bool) {
        if let Some(stay) = &mut self.hosts[usize::from(self.guest.host)].own.stay {
            stay.table = stay.table.filter(|flow| !is_over(flow));
            stay.doubtful = stay.doubtful.filter(|flow| !is_over(flow));
        }
    }

    fn context<'a>(&self, me: HostId, setup: &'a Setup) -> Context<'a> {
        let time = if setup.clocks { self.spent.moves } else { 0 };
        Context { me, config: self.store.config(self.host(me).version), time, setup }
    }

    fn host(&self, host: HostId) -> &Host {
        &self.hosts[usize::from(host)]
    }

    /// What that host's packets and queries carry.
    fn rank(&self, cx: &Context) -> Rank {
        (cx.config.epoch, self.host(cx.me).own.holds())
    }

    fn device_on(&self, host: HostId) -> Option<Device> {
        [self.guest].into_iter().chain(self.paused).find(|it| it.host == host && !it.is_gone)
    }

    /// Whether an agent has the device that the guest runs on.
    fn is_attached(&self) -> bool {
        self.host(self.guest.host).attachment.device == Some(self.guest.id)
    }
}
