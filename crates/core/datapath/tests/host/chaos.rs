//! Random moves and faults under traffic. No packet may be mistranslated, duplicated or looped at
//! any time, and unless a disk was lost every connection works once the faults end.

use std::collections::{BTreeMap, BTreeSet};

use meshgate_model::ObjectRef;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::world::*;

/// Set `MESHGATE_SEEDS` to explore more, and `MESHGATE_FIRST_SEED` to repeat one.
const SEEDS: u64 = 300;

struct Run {
    world: World,
    random: SmallRng,
    vms: [ObjectRef; 2],
    connections: Vec<Connection>,
    /// For each mark in flight: who must get it, and how its reverse looks there.
    expected: BTreeMap<u64, (Party, Packet)>,
    /// How each opening packet was seen outside.
    translations: BTreeSet<(std::net::SocketAddrV4, bool)>,
    marks: u64,
}

impl Run {
    fn new(seed: u64) -> Self {
        let mut world = World::with_table(64 << 10);
        // A marked packet may be held, and arrive in the middle of another connection's handshake.
        world.diverts = |party, bytes| mark_of(&parse(party, bytes)).is_some();
        let vms = [world.vm(0, "10.0.0.5"), world.vm(1, "10.0.1.5")];
        let random = SmallRng::seed_from_u64(seed);
        Self {
            world,
            random,
            vms,
            connections: Vec::new(),
            expected: BTreeMap::new(),
            translations: BTreeSet::new(),
            marks: 0,
        }
    }

    fn step(&mut self, old_disks: Option<&[Disk]>) {
        let (host, vm) =
            (self.random.random_range(0..HOSTS), self.vms[self.random.random_range(0..2)]);
        let world = &mut self.world;
        match self.random.random_range(0..24) {
            0..3 => world.edit(|cloud| cloud.bind(vm, host)),
            3 if world.cloud.runs_on[&vm] != host => world.edit(|cloud| cloud.prepare(vm, host)),
            4 => world.hosts[host].kill(),
            5 => world.hosts[host].pause(),
            6 => world.cut(host, true),
            7 if let Some(disks) = old_disks => {
                let disk = if self.random.random() { Disk::Empty } else { disks[host].clone() };
                world.restart(host, disk);
            }
            8..13 => self.heal(host),
            13..16 => world.wait([1, 30, 300, 700][self.random.random_range(0..4)]),
            16..20 => self.connect(vm),
            _ => self.speak(),
        }
        self.check();
    }

    fn heal(&mut self, host: usize) {
        let node = &mut self.world.hosts[host];
        match node.host {
            Some(_) => node.resume(self.world.now),
            None => node.restart(Disk::Kept, self.world.now),
        }
        self.world.cut(host, false);
    }

    fn connect(&mut self, vm: ObjectRef) {
        let peer = if vm == self.vms[0] { "10.0.1.5:80" } else { "10.0.0.5:80" };
        let to = if self.random.random_bool(0.7) { SERVER } else { peer };
        let protocol = if self.random.random() { TCP } else { UDP };
        let Some(connection) = self.world.connect(vm, to, protocol) else { return };
        let translation = (connection.response.to, protocol == TCP);
        assert!(to != SERVER || self.translations.insert(translation), "a translation is shared");
        self.connections.push(connection);
    }

    fn speak(&mut self) {
        for connection in self.connections.clone() {
            let mut ends =
                [(connection.client, connection.request), (connection.server, connection.response)];
            ends.rotate_left(self.random.random_range(0..2));
            let [(from, packet), to] = ends;
            self.marks += 1;
            self.expected.insert(self.marks, to);
            self.world
                .inject(from, &Packet { data: self.marks.to_be_bytes().into(), ..packet }.bytes());
        }
    }

    fn check(&mut self) {
        self.world.settle();
        self.world.arrived.clear();
        for (party, bytes) in std::mem::take(&mut self.world.diverted) {
            let seen = parse(party, &bytes);
            let mark = mark_of(&seen).unwrap();
            let (to, reverse) = self.expected.remove(&mark).expect("a packet was delivered twice");
            assert_eq!(
                (party, seen.from, seen.to),
                (to, reverse.to, reverse.from),
                "mistranslated"
            );
        }
    }

    fn check_for_loops(&self) {
        let mut trips = BTreeMap::<_, Vec<_>>::new();
        let is_data = |datagram: &&Datagram| datagram.is_data();
        for datagram in self.world.capture.iter().filter(is_data) {
            let frame = datagram.open().1;
            let packet = &frame[14..][..u16::from_be_bytes([frame[16], frame[17]]).into()];
            if let Ok(mark) = <[u8; 8]>::try_from(Packet::parse([packet]).data) {
                trips.entry(mark).or_default().push((datagram.from, datagram.to));
            }
        }
        for hops in trips.values() {
            assert!(
                hops.len() <= 2 && hops.iter().all(|hop| hop.1 != hops[0].0),
                "looped: {hops:?}"
            );
        }
    }
}

fn parse(party: Party, bytes: &[u8]) -> Packet {
    Packet::parse([&bytes[if party == Party::Outside { 0 } else { 14 }..]])
}

fn mark_of(packet: &Packet) -> Option<u64> {
    Some(u64::from_be_bytes(packet.data.as_slice().try_into().ok()?))
}

fn explore(loses_disks: bool) {
    let number = |name, default| std::env::var(name).map_or(default, |text| text.parse().unwrap());
    let first = number("MESHGATE_FIRST_SEED", 0);
    for seed in first..first + number("MESHGATE_SEEDS", SEEDS) {
        println!("seed {seed}");
        let mut run = Run::new(seed);
        (0..6).for_each(|index| run.connect(run.vms[index % 2]));
        let old_disks: Vec<_> = run.world.hosts.iter().map(Node::copy_disk).collect();
        let mut random = SmallRng::seed_from_u64(!seed);
        run.world.network = Box::new(move |datagram| match datagram.is_data() {
            true => (1, false),
            false => ([0, 1, 1, 2][random.random_range(0..4)], random.random()),
        });
        run.world.releases_old_calls = true;
        (0..80).for_each(|_| run.step(loses_disks.then_some(&old_disks)));
        run.world.releases_old_calls = false;

        run.world.network = Box::new(|_| (1, false));
        (0..HOSTS).for_each(|host| run.heal(host));
        run.world.wait(4_000);
        run.check();
        run.check_for_loops();
        for connection in &run.connections {
            assert!(run.world.works(connection) || loses_disks, "broken: {connection:?}");
        }
        for vm in run.vms {
            assert!(run.world.connect(vm, SERVER, TCP).is_some());
            assert!(run.world.connect(vm, SERVER, UDP).is_some() || loses_disks);
        }
    }
}

#[test]
fn faults_cost_time_but_no_connection() {
    explore(false);
}

#[test]
fn lost_disks_cost_connections_but_no_right_answer() {
    explore(true);
}
