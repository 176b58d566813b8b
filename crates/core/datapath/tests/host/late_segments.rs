//! Segments of a NAT port's earlier connection, and real ones that look like them.

use meshgate_datapath::timeouts;

use crate::world::*;

fn segment(like: &Packet, sequence: u32, acknowledgement: u32) -> Packet {
    Packet { kind: Kind::tcp("A", sequence, acknowledgement), ..like.clone() }
}

#[test]
fn another_vms_move_lets_no_late_segment_through() {
    let mut world = World::new();
    let [vm, other] = [world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6")];
    world.wait(10);
    let [connection, _] = [vm, other].map(|vm| world.connect(vm, SERVER, TCP).unwrap());
    world.send(vm, &segment(&connection.request, 300_000, 500)).unwrap();
    world.edit(|cloud| cloud.bind(other, 0));
    world.wait(100);
    assert_eq!(world.send(Party::Outside, &segment(&connection.response, 1 << 30, 1 << 29)), None);
}

#[test]
fn old_numbers_from_a_move_shut_no_server_out() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let Connection { request, response, .. } = world.connect(vm, SERVER, TCP).unwrap();
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.wait(3_000);
    // The flow has been copied. A download goes on, and the VM then asks for more.
    world.send(vm, &segment(&request, 200, 5 << 20)).unwrap();
    world.cloud.runs_on.insert(vm, 1);
    world.send_rarp(vm);
    world.edit(|cloud| cloud.bind(vm, 1));
    // The server's ACK renews the flow's timer, and gets no answer that would correct the numbers.
    world.wait(timeouts::TCP_ESTABLISHED.0 / 8);
    let data = segment(&response, 5 << 20, 210);
    world.send(Party::Outside, &Packet { data: Vec::new(), ..data.clone() }).unwrap();
    assert!(world.send(Party::Outside, &data).is_some());
}

/// The new connection has sent over 128 KiB, and the old one's acknowledgement happens to lie within 16 MiB.
#[test]
fn a_late_segment_whose_numbers_fit_does_not_reach_the_ports_next_vm() {
    let mut world = World::new();
    let [first, next] = [world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6")];
    let old = world.connect(first, SERVER, TCP).unwrap();
    let mut ranges = world.edit(|cloud| std::mem::take(&mut cloud.detail(first).ranges));
    world.store_down = true;
    world.wait(meshgate_model::RANGE_REST.as_millis() as u64);
    (ranges[0].first, ranges[0].last) = (old.response.to.port(), old.response.to.port());
    world.edit(|cloud| cloud.detail(next).ranges = ranges);
    let new = world.connect(next, SERVER, TCP).unwrap();
    world.send(next, &segment(&new.request, 300_000, 500)).unwrap();
    let arrival = world.send(Party::Outside, &old.response);
    meshgate_testkit::expect_failure("late-segment-reaches-a-ports-next-vm", || {
        assert_eq!(arrival, None)
    });
}

#[test]
fn a_reset_counts_although_the_vm_has_not_spoken_since_its_move() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let Connection { request, response, .. } = world.connect(vm, SERVER, TCP).unwrap();
    world.send(vm, &segment(&request, 300_000, 500)).unwrap();
    world.edit(|cloud| cloud.prepare(vm, 1));
    world.wait(3_000);
    world.send(vm, &segment(&request, 2 << 20, 5 << 20)).unwrap();
    world.wait(3_000);
    world.cloud.runs_on.insert(vm, 1);
    world.send_rarp(vm);
    world.edit(|cloud| cloud.bind(vm, 1));
    let reset = Packet::new(response.from, response.to, Kind::tcp("RA", 5 << 20, (2 << 20) + 10));
    world.send(Party::Outside, &reset).unwrap();
    world.wait(5_000);
    assert_eq!(world.send(Party::Outside, &segment(&response, 5 << 20, (2 << 20) + 10)), None);
}

#[test]
fn a_reset_needs_no_acknowledgement_number() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let Connection { request, response, .. } = world.connect(vm, SERVER, TCP).unwrap();
    world.send(vm, &segment(&request, 1 << 30, 500)).unwrap();
    let reset = Packet::new(response.from, response.to, Kind::tcp("R", 500, 0));
    world.send(Party::Outside, &reset).unwrap();
    world.wait(5_000);
    assert_eq!(world.send(Party::Outside, &segment(&response, 500, (1 << 30) + 10)), None);
}
