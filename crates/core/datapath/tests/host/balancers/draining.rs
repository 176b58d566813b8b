//! A member that takes no new connections gets only the datagrams of flows that it has.

use super::*;

/// Where each caller's datagram arrives. None is answered.
fn receivers(site: &mut Site, datagrams: &[(Party, Packet)]) -> Vec<Option<Party>> {
    let send = |(from, datagram): &(Party, Packet)| {
        site.world.arrived.clear();
        site.world.inject(*from, &datagram.bytes());
        site.wait(1_000);
        site.world.arrival().map(|it| it.0)
    };
    datagrams.iter().map(send).collect()
}

fn datagrams(site: &mut Site) -> [(Party, Packet); 2] {
    site.callers().map(|(from, to)| (from, site.world.packet(from, to, Kind::Udp)))
}

fn member(site: &Site, at: usize) -> [Option<Party>; 2] {
    [Some(site.members[at].1.into()); 2]
}

const RETIREMENTS: [fn(&mut Member); 2] = [|it| it.weight = 0, |it| it.is_backup = true];

#[test]
fn a_socket_keeps_a_drained_member_or_a_backup_only_until_its_flow_has_timed_out() {
    for retire in RETIREMENTS {
        let mut site = Site::new(false, 1);
        let datagrams = datagrams(&mut site);
        assert_eq!(receivers(&mut site, &datagrams), member(&site, 0));
        site.add_member();
        site.edit_member(0, retire);
        for (rest, at) in [(0, 0), (25_000, 0), (25_000, 0), (35_000, 1), (0, 1)] {
            site.world.wait(rest);
            assert_eq!(receivers(&mut site, &datagrams), member(&site, at), "{rest}");
        }
    }
}

#[test]
fn a_socket_that_a_limit_has_only_refused_does_not_keep_a_drained_member_or_a_backup() {
    for retire in RETIREMENTS {
        let mut site = Site::new(false, 1);
        site.limit(Some(0));
        let datagrams = datagrams(&mut site);
        (0..2).for_each(|_| assert_eq!(receivers(&mut site, &datagrams), [None; 2]));
        site.add_member();
        site.edit_member(0, retire);
        site.limit(Some(100));
        assert_eq!(receivers(&mut site, &datagrams), member(&site, 1));
    }
}

#[test]
fn a_drained_member_keeps_its_flows_through_its_hosts_silence_although_no_other_takes_any() {
    let mut site = Site::new(false, 1);
    let datagrams = datagrams(&mut site);
    assert_eq!(receivers(&mut site, &datagrams), member(&site, 0));
    site.edit_member(0, |it| it.weight = 0);
    site.world.hosts[0].kill();
    assert_eq!(receivers(&mut site, &datagrams), [None; 2]);
    site.world.restart(0, Disk::Kept);
    site.wait(1_000);
    assert_eq!(receivers(&mut site, &datagrams), member(&site, 0));
}
