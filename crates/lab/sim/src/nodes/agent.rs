//! An agent: the real follower, config log and seeker, around the real datapath.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use meshgate_datapath::gateway::UplinkState;
use meshgate_model::Revision;
use meshgate_sync::{
    fanout::StreamId,
    follow::{
        Action, Follower, Seeker,
        log::{self, Replay, Witness},
    },
    timing::Now,
};
use meshgate_wire::stream::{Batch, Beacon, FromAgent, MAX_DOWN_BYTES, ToAgent, take_message};
use rand::Rng;

use super::{
    Disk, Io, Message, Observation, Process,
    devices::HostDevices,
    role::{Outputs, Role},
};
use crate::scenario::{Fleet, Node, ms};

/// One batch in this many is preceded by a checkpoint, which a real log gets after a megabyte.
const BATCHES_PER_CHECKPOINT: u32 = 32;

#[derive(Clone, Copy)]
struct Stream {
    relay: Node,
    id: StreamId,
    is_served: bool,
}

pub struct Agent {
    role: Role,
    follower: Follower,
    seeker: Seeker,
    stream: Option<Stream>,
    /// Replies that wait in the socket, which is read only while the seeker is asking.
    beacons: Vec<Beacon>,
    disk: Rc<RefCell<Disk>>,
    devices: Rc<RefCell<HostDevices>>,
}

impl Agent {
    pub fn start(fleet: Fleet, index: usize, disk: Rc<RefCell<Disk>>, io: &mut Io) -> Self {
        io.show(Observation::Started);
        let mut role = Role::start(fleet, index, &mut disk.borrow_mut(), io);
        let devices = Rc::new(RefCell::new(HostDevices::new(index)));
        let follower = replay(&mut disk.borrow_mut(), &mut role, devices.clone(), io);
        role.set_current(follower.revision() > Revision::ZERO);
        io.show(Observation::Ready);
        let seeker = Seeker::new(fleet.relays, io.random.random());
        Self { role, follower, seeker, stream: None, beacons: Vec::new(), disk, devices }
    }

    fn outputs<'a>(&self, io: &'a mut Io) -> Outputs<'a> {
        let served = self.stream.filter(|stream| stream.is_served);
        Outputs {
            io,
            relay: served.map(|stream| (stream.relay, stream.id)),
            devices: self.devices.clone(),
        }
    }

    fn read(&mut self, bytes: &[u8], io: &mut Io) {
        match take_message(bytes, MAX_DOWN_BYTES) {
            Ok(Some((ToAgent::Batch(batch), _))) => self.take(&batch, io),
            Ok(Some((ToAgent::Refused(_), _))) if self.stream.is_some_and(|s| !s.is_served) => {
                self.hang_up(io);
                self.seeker.refused(io.now);
            }
            Ok(Some(_)) => {}
            _ => io.show(Observation::Rejected("a malformed message".into())),
        }
    }

    fn take(&mut self, batch: &Batch, io: &mut Io) {
        if let Err(error) = self.follower.check(batch) {
            return io.show(Observation::Rejected(error.to_string()));
        }
        self.stream.iter_mut().for_each(|stream| stream.is_served = true);
        if !batch.frames.is_empty() {
            append(&mut self.disk.borrow_mut(), batch, io);
        }
        let mut out = self.outputs(io);
        batch.frames.iter().for_each(|frame| self.role.apply(frame, &mut out));
        self.follower.advance(batch);
        self.role.set_current(self.follower.revision() > Revision::ZERO);
        out.report_devices();
        if let Role::Gateway(gateway) = &mut self.role {
            gateway.heard_relay(ms(batch.stale_ms.into()), out.io.now);
        }
        if batch.confirm {
            out.tell_relay(FromAgent::Applied);
        }
        self.seeker.heard(io.now);
        self.seeker.served(batch.stale_ms);
    }

    fn read_beacons(&mut self, io: &Io) {
        if self.seeker.is_asking() {
            self.beacons.drain(..).for_each(|beacon| self.seeker.reply(beacon, io.now));
        }
    }

    fn hang_up(&mut self, io: &mut Io) {
        if let Some(stream) = self.stream.take() {
            io.send(stream.relay, Message::Closed(stream.id));
        }
    }

    fn lose_stream(&mut self, io: &mut Io) {
        self.hang_up(io);
        self.seeker.lost(io.now);
    }
}

impl Process for Agent {
    fn receive(&mut self, from: Node, message: Message, io: &mut Io) {
        let (relay, id) = self.stream.map(|stream| (stream.relay, stream.id)).unzip();
        match message {
            Message::Down(stream, bytes) if id == Some(stream) => self.read(&bytes, io),
            Message::Closed(stream) if id == Some(stream) => self.lose_stream(io),
            Message::Gone if relay == Some(from) => self.lose_stream(io),
            Message::Beacon(beacon) => {
                self.beacons.push(beacon);
                self.read_beacons(io);
            }
            packet => self.role.carry(from, packet, &mut self.outputs(io)),
        }
    }

    fn lose_uplink(&mut self) {
        if let Role::Gateway(gateway) = &mut self.role {
            gateway.set_uplink(UplinkState::Down);
        }
    }

    fn drops(&self, now: Now) -> BTreeMap<String, u64> {
        match &self.role {
            Role::Host(host) => host.counters(now).drops,
            Role::Gateway(gateway) => gateway.counters().drops,
        }
    }

    fn deadline(&self) -> Now {
        self.seeker.deadline().min(self.role.deadline())
    }

    fn on_timer(&mut self, io: &mut Io) {
        if self.role.deadline() <= io.now {
            self.role.on_timer(&mut self.outputs(io));
        }
        self.read_beacons(io);
        while let Some(action) = self.seeker.poll(self.follower.floor(), io.now) {
            match action {
                Action::Ask(relay, beacon) => io.send(Node::Relay(relay), Message::Beacon(beacon)),
                Action::Connect(relay) => {
                    self.hang_up(io);
                    self.devices.borrow_mut().report.on_new_stream();
                    let (relay, id) = (Node::Relay(relay), StreamId(io.random.random()));
                    self.stream = Some(Stream { relay, id, is_served: false });
                    io.send(relay, Message::Up(id, self.follower.hello()));
                }
            }
        }
    }
}

/// Applies the log if its witness vouches for it, and otherwise starts a new one.
fn replay(
    disk: &mut Disk,
    role: &mut Role,
    devices: Rc<RefCell<HostDevices>>,
    io: &mut Io,
) -> Follower {
    let read = disk.log_witness.and_then(|witness| Replay::read(&disk.log, witness).ok());
    let Some(Replay { batches, follower, good_bytes }) = read else {
        let log = io.random.random();
        let revision = disk.log_witness.map_or(Revision::ZERO, |witness| witness.revision);
        disk.log_witness = Some(Witness { log, revision });
        disk.log = log::header(log);
        return Follower::after_loss(revision);
    };
    let mut out = Outputs { io, relay: None, devices };
    batches.iter().flat_map(|batch| &batch.frames).for_each(|frame| role.apply(frame, &mut out));
    drop(batches);
    disk.log.truncate(good_bytes);
    follower
}

fn append(disk: &mut Disk, batch: &Batch, io: &mut Io) {
    let Some(witness) = &mut disk.log_witness else { return };
    // A real agent rewrites only a long log. A new one is behind its witness until its first batch.
    let has_batches = disk.log != log::header(witness.log);
    if io.random.random_ratio(1, BATCHES_PER_CHECKPOINT) && has_batches {
        match Replay::read(&disk.log, *witness) {
            Ok(replay) => disk.log = replay.checkpoint(witness.log),
            Err(error) => io.show(Observation::Rejected(format!("its own log: {error}"))),
        }
    }
    log::put_record(&mut disk.log, batch);
    witness.revision = batch.revision;
}
