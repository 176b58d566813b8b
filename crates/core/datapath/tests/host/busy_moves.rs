//! A VM with a large flow table moves between hosts that are some way apart.

use meshgate_datapath::timeouts::TCP_CLOSED;
use meshgate_model::ObjectRef;

use crate::world::*;

const FLOWS: usize = 40_000;

/// A VM with [`FLOWS`] connections, whose move from host 0 to host 1 is prepared. Those hosts' datagrams wait for [`Move::cross`].
struct Move {
    world: World,
    vm: ObjectRef,
    samples: Vec<Connection>,
    one_way_ms: u64,
    /// What is on its way, and for how many more milliseconds.
    flying: Vec<(u64, Datagram)>,
    /// What the old host has sent to the new one.
    bytes: usize,
}

impl Move {
    fn prepare(round_trip_ms: u64) -> Self {
        Self::prepare_after(round_trip_ms, |_, _| {})
    }

    fn prepare_after(round_trip_ms: u64, before: impl FnOnce(&mut World, &[Connection])) -> Self {
        let mut world = World::with_table(8 << 20);
        let vm = world.vm(0, "10.0.0.5");
        world.vm(2, "10.0.0.6");
        let all = (0..FLOWS).map(|_| world.connect(vm, "10.0.0.6:80", TCP).unwrap());
        let samples = Vec::from_iter(all.enumerate().filter(|it| it.0 % 97 == 0).map(|it| it.1));
        world.wait(2_000);
        before(&mut world, &samples);
        world.network = Box::new(|it| (usize::from(it.from + it.to != 1), false));
        world.capture.clear();
        world.edit(|cloud| cloud.prepare(vm, 1));
        Self { world, vm, samples, one_way_ms: round_trip_ms / 2, flying: Vec::new(), bytes: 0 }
    }

    /// One millisecond passes.
    fn cross(&mut self) {
        for sent in self.world.capture.drain(..).filter(|it| it.from + it.to == 1) {
            self.bytes += if sent.from == 0 { sent.bytes.len() } else { 0 };
            self.flying.push((self.one_way_ms, sent));
        }
        self.world.now += std::time::Duration::from_millis(1);
        self.flying.iter_mut().for_each(|it| it.0 -= 1);
        for (_, datagram) in self.flying.extract_if(.., |it| it.0 == 0) {
            self.world.receive(datagram);
        }
        self.world.settle();
    }

    /// The guest resumes on the new host after so long. Returns for how many round trips its packets then wait.
    fn resume_after(&mut self, millis: u64) -> u64 {
        (0..millis).for_each(|_| self.cross());
        self.world.cloud.runs_on.insert(self.vm, 1);
        self.world.send_rarp(self.vm);
        let mut waited = 0_u64;
        while self.world.count("migrations_completed") == 0 {
            self.cross();
            waited += 1;
        }
        self.world.network = Box::new(|_| (1, false));
        let host = self.world.hosts[1].host.as_ref().unwrap();
        assert_eq!(host.flows(self.vm, 0, self.world.now).total, FLOWS);
        waited.div_ceil(2 * self.one_way_ms)
    }

    fn assert_all_work(&mut self) {
        assert!(self.samples.iter().all(|it| self.world.works(it)));
    }
}

#[test]
fn a_round_trip_carries_thousands_of_flows() {
    let mut it = Move::prepare(8);
    let round_trips = it.resume_after(0);
    assert!(round_trips <= 8, "{round_trips}");
    it.assert_all_work();
}

#[test]
fn no_flow_is_sent_twice_because_the_hosts_are_far_apart() {
    let [near, far] = [2, 24].map(|round_trip| {
        // Flows that expire between a pull and its repeat give the two answers different ends.
        let mut it = Move::prepare_after(round_trip, |world, samples| {
            for Connection { client, request, .. } in &samples[..40] {
                let reset = Packet::new(request.from, request.to, Kind::tcp("R", 110, 0));
                world.send(*client, &reset).unwrap();
            }
            world.wait(TCP_CLOSED.0 * 17 / 16 - 15);
        });
        (0..600).for_each(|_| it.cross());
        it.bytes
    });
    // Only the first pull is repeated, since the round trip is not yet known.
    assert!(far < near * 5 / 4, "{far} bytes in place of {near}");
}

#[test]
fn a_copy_ahead_that_is_cut_short_is_not_begun_again() {
    let mut whole = Move::prepare(8);
    let all = whole.resume_after(0);
    let mut it = Move::prepare(8);
    (0..(all - 2) * 8).for_each(|_| it.cross());
    // These change both in the part that is copied, and in the rest.
    let closed = [it.samples.remove(0), it.samples.pop().unwrap()];
    closed.iter().for_each(|connection| it.world.close(connection));
    let rest = it.resume_after(0);
    assert!(rest <= 3, "{rest} of {all} round trips");
    it.assert_all_work();
    it.world.wait(2_000);
    assert!(closed.iter().all(|connection| !it.world.server_speaks(connection)));
}

#[test]
fn the_old_host_drops_the_flows_although_the_new_one_restarts_before_the_activation() {
    let left_behind = |restarts: bool| {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        let open = world.connect(vm, SERVER, TCP).unwrap();
        world.edit(|cloud| cloud.prepare(vm, 1));
        world.cloud.runs_on.insert(vm, 1);
        world.send_rarp(vm);
        world.hosts[0].hypervisor.end(vm);
        assert!(world.works(&open));
        if restarts {
            world.restart(1, Disk::Kept);
        }
        world.edit(|cloud| cloud.bind(vm, 1));
        world.wait(700_000);
        assert!(world.works(&open));
        world.hosts[0].host.as_ref().unwrap().flows(vm, 0, world.now).total
    };
    assert_eq!(left_behind(false), 0);
    let flows = left_behind(true);
    meshgate_testkit::expect_failure("a-move-leaves-its-flows-behind", || assert_eq!(flows, 0));
}
