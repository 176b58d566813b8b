//! The real datapath, driven by a script that the input spells.
//!
//! Each step is an [`Action`] byte, a choice byte, a two-byte length and that many bytes. The
//! fuzzer holds the tenant's keys, so it gets behind the tag as a buggy or hostile peer would.

use std::{
    collections::VecDeque, net::SocketAddr, sync::atomic::Ordering::Relaxed, time::Duration,
};

use meshgate_datapath::overload::Work;
use meshgate_datapath::{Arrival, Settings, gateway::GatewaySettings};
use meshgate_model::{Generation, ObjectRef, TenantId, Version};
use meshgate_testkit::{
    Agent, GatewayFiles, HostFiles, Output, Outputs, Party, introduced, open, reseal, seal,
    snapshot,
};
use meshgate_wire::{
    admin::Query,
    packet::{ETHERNET_BYTES, Ethernet, Ip},
    stream::{Update, UpdateKind},
    tunnel::{End, Header, Kind, Marks, Peers, Sealed, Timestamps},
};

use crate::{
    config::{self, BYSTANDER, GATEWAY, MOVER, STAYER, TENANT, UNSECURED, agent},
    parsers::mend,
};

/// The order in which agents get config and timers.
const GATEWAY_FIRST: [usize; 3] = [2, 0, 1];

const MAX_STEPS: usize = 32;

/// More datagrams than this from one step means that they go round in a circle.
const MAX_DATAGRAMS: usize = 20_000;

/// What a step does. Add to the end, so that kept crashes keep their meaning.
#[derive(Clone, Copy)]
pub enum Action {
    FromVm,
    FromOutside,
    /// A sealed frame, whose header the choice byte spells.
    Data,
    /// A sealed state message.
    State,
    /// The bytes are XORed into the next state message that the hosts send each other.
    Tamper,
    Wait,
    Move,
    /// The bytes are XORed into the flow table or its rollback guard first.
    Restart,
    /// The bytes are the entries of a frame.
    Configure,
    Trace,
    /// From now on, each packet has waited for as many milliseconds as the choice byte says.
    Backlog,
    /// A sealed copy of a frame. The first eight bytes are the names in its header.
    Replicated,
}

const ACTIONS: [Action; 12] = {
    use Action::*;
    [
        FromVm,
        FromOutside,
        Data,
        State,
        Tamper,
        Wait,
        Move,
        Restart,
        Configure,
        Trace,
        Backlog,
        Replicated,
    ]
};

pub fn play(mut script: &[u8]) {
    let mut world = World::new();
    for _ in 0..MAX_STEPS {
        let Some((&[action, choice, low, high], rest)) = script.split_first_chunk() else { break };
        let bytes;
        (bytes, script) = rest.split_at(rest.len().min(u16::from_le_bytes([low, high]).into()));
        if let Some(&action) = ACTIONS.get(usize::from(action)) {
            world.act(action, choice, bytes.to_vec());
            world.carry();
        }
    }
}

struct World {
    /// The two hosts, and then the gateway.
    agents: Vec<Agent>,
    files: [HostFiles; 2],
    /// Of each agent.
    outputs: [Outputs; 3],
    in_flight: VecDeque<(SocketAddr, Vec<u8>)>,
    now: Duration,
    waited: Duration,
    generation: u64,
    version: Version,
    forged: u64,
    tampering: Vec<u8>,
}

impl World {
    fn new() -> Self {
        let mut world = Self {
            agents: Vec::new(),
            // A ninth of the guard holds the ports. With less, a host would have none to fuzz.
            files: [(); 2].map(|()| HostFiles::new(2048, 9 * 4096)),
            outputs: Default::default(),
            in_flight: VecDeque::new(),
            now: Duration::ZERO,
            waited: Duration::ZERO,
            generation: 1,
            version: Version(1),
            forged: 0,
            tampering: Vec::new(),
        };
        world.agents = vec![world.start_host(0), world.start_host(1), world.start_gateway()];
        world
    }

    fn snapshots(&self, reader: u8) -> [(TenantId, Vec<u8>); 3] {
        let (own, other) = (config::tenant(TENANT, self.generation), config::tenant(BYSTANDER, 1));
        [(TenantId::FLEET, config::fleet(reader)), (TENANT, own), (BYSTANDER, other)]
    }

    fn start_host(&mut self, index: usize) -> Agent {
        let settings =
            Settings { name: (index + 1).to_string(), seed: index as u64, ..Settings::default() };
        let peers = introduced(Peers::in_memory(8, self.now.as_nanos() as u64), [agent(4).id.0]);
        let mut host = Agent::Host(self.files[index].start(settings, peers, self.now).into());
        self.load_config(index as u8 + 1, &mut host);
        host.on_timer(self.now, &mut self.outputs[index]);
        host
    }

    fn start_gateway(&mut self) -> Agent {
        let settings = GatewaySettings { name: GATEWAY.to_string(), ..Default::default() };
        let peers = introduced(Peers::in_memory(8, 0), [agent(4).id.0]);
        let gateway = GatewayFiles::new(4096, 4096).start(settings, peers);
        let mut gateway = Agent::Gateway(gateway.into());
        self.load_config(GATEWAY, &mut gateway);
        gateway.set_current(true);
        gateway
    }

    fn load_config(&mut self, number: u8, agent: &mut Agent) {
        for (tenant, entries) in self.snapshots(number) {
            let update = snapshot(tenant, self.version, &entries);
            let outputs = &mut self.outputs[usize::from(number) - 1];
            outputs.follow(&update);
            assert_eq!(agent.apply(&update, self.now, outputs), Ok(()));
        }
    }

    fn act(&mut self, action: Action, choice: u8, mut bytes: Vec<u8>) {
        self.now += Duration::from_millis(1);
        let (index, now) = (usize::from(choice & 1), self.now);
        let arrival = Arrival::after(self.waited, now);
        if !self.waited.is_zero() {
            self.agents.iter_mut().for_each(|it| it.load().note_work(Work::FULL, now));
        }
        let port = ObjectRef {
            tenant: TENANT,
            id: [MOVER, STAYER, UNSECURED[0], UNSECURED[1]][usize::from(choice >> 1 & 3)],
        };
        let Ok([Agent::Host(host), Agent::Gateway(gateway)]) =
            self.agents.get_disjoint_mut([index, 2])
        else {
            unreachable!("the gateway comes last")
        };
        match action {
            Action::FromVm => {
                mend_frame(&mut bytes);
                host.from_vm(port, &mut bytes, arrival, &mut self.outputs[index]);
            }
            Action::FromOutside => {
                mend(&mut bytes);
                gateway.from_outside(&bytes, arrival, &mut self.outputs[2]);
            }
            Action::Data => {
                mend_frame(&mut bytes);
                self.forge(Kind::Data, choice, &bytes);
            }
            Action::Replicated => {
                mend_frame(bytes.get_mut(8..).unwrap_or_default());
                self.forge(Kind::Replicated, choice, &bytes);
            }
            Action::State => self.forge(Kind::State, choice, &bytes),
            Action::Tamper => self.tampering = bytes,
            Action::Wait => self.wait(Duration::from_millis(1 << (choice % 24))),
            Action::Backlog => self.waited = Duration::from_millis(choice.into()),
            Action::Move => {
                self.generation += 1;
                self.configure(UpdateKind::Snapshot, &config::tenant(TENANT, self.generation));
            }
            Action::Restart => {
                let HostFiles { table, guard, claims, .. } = &self.files[index];
                let words = [table, guard, claims, claims][usize::from(choice >> 1 & 3)].iter();
                for (word, &noise) in words.zip(bytes.as_chunks().0) {
                    word.fetch_xor(u64::from_le_bytes(noise), Relaxed);
                }
                self.agents[index] = self.start_host(index);
            }
            Action::Configure => self.configure(UpdateKind::Delta(self.version), &bytes),
            Action::Trace => {
                if let Ok(Query::Trace(query)) = serde_json::from_slice(&bytes) {
                    drop((host.trace(&query, now), gateway.trace(&query)));
                }
                drop((host.flows(port, 10, now), host.counters(now)));
            }
        }
    }

    fn wait(&mut self, time: Duration) {
        self.now += time;
        for index in GATEWAY_FIRST {
            self.agents[index].on_timer(self.now, &mut self.outputs[index]);
        }
    }

    fn configure(&mut self, kind: UpdateKind, entries: &[u8]) {
        self.version.0 += 1;
        let update = Update { tenant: TENANT, kind, version: self.version, entries };
        for index in GATEWAY_FIRST {
            self.outputs[index].follow(&update);
            assert_eq!(
                self.agents[index].apply(&update, self.now, &mut self.outputs[index]),
                Ok(())
            );
        }
    }

    /// It comes from a fourth agent, so that it spoils no real one's replay window.
    fn forge(&mut self, kind: Kind, choice: u8, payload: &[u8]) {
        let bit = |n: u8| u64::from(choice >> n & 1);
        let mover = End { port: MOVER, generation: Generation(self.generation + bit(2) - bit(3)) };
        let stayer = End { port: STAYER, generation: Generation(2) };
        let (to, source, destination) = match choice & 3 {
            0 => (GATEWAY, mover, End::OUTSIDE),
            1 => (1, [stayer, End::OUTSIDE][bit(4) as usize], mover),
            2 => (2, [stayer, End::OUTSIDE][bit(4) as usize], mover),
            _ => (2, [mover, End::OUTSIDE][bit(4) as usize], stayer),
        };
        let (source, destination, payload) = match payload.split_first_chunk() {
            Some((&names, payload)) if kind == Kind::Replicated => {
                let generation = Generation(u64::from_be_bytes(names));
                (End { port: UNSECURED[1], ..source }, End { generation, ..mover }, payload)
            }
            _ => (source, destination, payload),
        };
        self.forged += 1;
        let header = Header {
            kind,
            forwarded: bit(5) == 1,
            marks: Marks::None,
            tenant: TENANT,
            source,
            destination,
            private_source: None,
            sender: agent(4).id,
            version: Version(self.version.0 + bit(6)),
            path: 0,
            is_dated: false,
            objection: None,
            sequence: meshgate_testkit::sequence_at(self.now, self.forged),
            timestamps: Timestamps::from_bits(
                payload.last_chunk().map_or(0, |&bytes| u32::from_be_bytes(bytes)) * bit(7) as u32,
            ),
        };
        let sealed = seal(&header, agent(to).id, to == GATEWAY, payload);
        self.in_flight.push_back((agent(to).tunnel, sealed));
    }

    /// Delivers datagrams until none is left.
    fn carry(&mut self) {
        for _ in 0..MAX_DATAGRAMS {
            self.collect();
            let Some((to, mut datagram)) = self.in_flight.pop_front() else { return };
            let Some(number) = (1..=GATEWAY).find(|&n| agent(n).tunnel == to) else { continue };
            let Ok(header) = Sealed::parse(&datagram).map(|sealed| *sealed.claimed()) else {
                continue;
            };
            if header.kind == Kind::State && !self.tampering.is_empty() {
                self.tamper(number, &mut datagram);
            }
            let from = agent(header.sender.0 as u8).tunnel;
            let receiver = &mut self.agents[usize::from(number) - 1];
            let arrival = Arrival::after(self.waited, self.now);
            receiver.note_lag(arrival);
            receiver.receive(
                from,
                &mut datagram,
                arrival,
                &mut self.outputs[usize::from(number) - 1],
            );
        }
        self.collect();
        assert!(self.in_flight.is_empty(), "datagrams go round in a circle");
    }

    /// Checks each frame that a VM was given, and queues the datagrams.
    fn collect(&mut self) {
        for output in self.outputs.iter_mut().flat_map(|it| it.0.drain(..)) {
            match output {
                Output::Tunnel(to, datagram) => self.in_flight.push_back((to, datagram)),
                Output::Arrived(Party::Vm(port), frame) => check_delivery(port, &frame),
                _ => {}
            }
        }
    }

    /// Its first byte counts the messages to leave alone first.
    fn tamper(&mut self, receiver: u8, datagram: &mut Vec<u8>) {
        if let Some(fewer) = self.tampering[0].checked_sub(1) {
            self.tampering[0] = fewer;
            return;
        }
        let Some((header, mut payload)) = open(datagram, agent(receiver).id) else { return };
        payload
            .iter_mut()
            .zip(self.tampering.drain(..).skip(1))
            .for_each(|(byte, noise)| *byte ^= noise);
        *datagram = reseal(datagram, &header, agent(receiver).id, &payload);
    }
}

fn check_delivery(port: ObjectRef, frame: &[u8]) {
    assert_ne!(port.tenant, BYSTANDER, "a frame reached another tenant");
    if Ethernet::parse(frame).is_ok_and(|link| link.ether_type.is_ip()) {
        assert_eq!(Ip::parse_bare(&frame[ETHERNET_BYTES..]).err(), None, "a VM got {frame:x?}");
    }
}

fn mend_frame(frame: &mut [u8]) {
    if Ethernet::parse(frame).is_ok_and(|link| link.ether_type.is_ip()) {
        mend(&mut frame[ETHERNET_BYTES..]);
    }
}
