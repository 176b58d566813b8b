//! A member that sees its clients' addresses, and sends to them unasked.

use super::*;

#[test]
fn a_stream_whose_flow_is_lost_leaves_by_no_other_address_and_goes_on_once_its_client_speaks() {
    for is_moved in [false, true] {
        let mut site = Site::new(true, 1);
        let member = site.members[0].1;
        let open = site.callers().map(|(from, to)| site.world.connect(from, to, UDP).unwrap());
        if is_moved {
            site.world.hosts[0].kill();
            site.world.move_to(member, 1);
        } else {
            site.world.restart(0, Disk::Empty);
            site.world.send_rarp(member);
        }
        site.wait(2_000);
        for stream in &open {
            assert_eq!(site.world.send(member, &stream.response), None, "{is_moved}");
        }
        for stream in &open {
            for _ in 0..5 {
                site.world.client_speaks(stream);
                site.wait(1_000);
            }
            assert!(site.world.works(stream), "{is_moved}");
        }
        assert!(site.world.connect(member, SERVER, UDP).is_some(), "another socket");
    }
}

#[test]
fn its_socket_may_call_the_outside_if_no_client_can_be_there() {
    let mut site = Site::new(true, 1);
    let member = site.members[0].1;
    site.edit(site.balancer, |it| {
        if let Object::Balancer(it) = it {
            it.floating = None;
        }
    });
    let stream = site.world.connect(site.client, VIP, UDP).unwrap();
    site.world.restart(0, Disk::Empty);
    site.world.send_rarp(member);
    site.wait(2_000);
    assert!(site.world.connect(member, SERVER, UDP).is_some(), "another socket");
    let call =
        Packet { from: stream.response.from, ..site.world.packet(member, SERVER, Kind::Udp) };
    assert!(site.world.send(member, &call).is_some());
}

/// Its member's port is stateful, stateless, or has no port security.
fn each_kind_of_member() -> impl Iterator<Item = (Site, ObjectRef)> {
    [(true, false), (true, true), (false, false)].into_iter().map(|(is_secured, is_stateless)| {
        let mut site = Site::new(true, 1);
        let member = site.members[0].1;
        site.world.edit(|cloud| {
            let port = cloud.port(member);
            (port.port_security, port.is_stateless) = (is_secured, is_stateless);
        });
        (site, member)
    })
}

fn lose_flows(site: &mut Site, vm: ObjectRef) {
    site.world.connect(vm, SERVER, TCP).expect("an empty table loses nothing");
    site.world.restart(site.world.cloud.runs_on[&vm], Disk::Empty);
    site.world.send_rarp(vm);
    site.wait(2_000);
}

#[test]
fn a_member_that_keeps_no_flows_answers_direct_calls_but_sends_no_lost_stream() {
    for (mut site, member) in each_kind_of_member() {
        let (client, stream) = (site.client, site.world.connect(site.client, VIP, UDP).unwrap());
        for loser in [member, client] {
            lose_flows(&mut site, loser);
            assert_eq!(site.world.send(member, &stream.response), None);
            let direct = site.world.connect(client, "10.0.0.101:8080", UDP).unwrap();
            site.world.wait(40_000);
            assert!(site.world.works(&direct));
        }
    }
}

/// From the port that it serves, to a new one of that VM.
fn speaks_first(site: &mut Site, member: ObjectRef, vm: ObjectRef) -> bool {
    let call = site.world.packet(vm, "10.0.0.101:8080", Kind::Udp).reply(Kind::Udp);
    site.world
        .send(member, &call)
        .is_some_and(|(to, seen)| (to, seen.from) == (vm.into(), call.from))
}

#[test]
fn its_socket_may_call_a_vm_that_has_not_called_its_balancer() {
    let mut site = Site::new(true, 1);
    let (member, client) = (site.members[0].1, site.client);
    lose_flows(&mut site, member);
    let has_arrived = speaks_first(&mut site, member, client);
    meshgate_testkit::expect_failure("a-members-socket-cannot-speak-first", || {
        assert!(has_arrived)
    });
}
