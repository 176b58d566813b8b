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
