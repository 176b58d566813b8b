//! One end of a balanced connection hears no relay, and the other has a change.

use meshgate_model::Version;

use super::{datagrams::receiver, *};

type Change = fn(&mut Site);

const MEMBERS_HOST: usize = 1;

/// The client, the VIP and the only member with a weight are on three networks.
fn site(keeps_source: bool) -> Site {
    let mut site = Site::new(keeps_source, 2);
    site.edit_member(0, |it| it.weight = 0);
    site
}

fn set_router_down(site: &mut Site) {
    site.world.edit(|cloud| cloud.router(ROUTER).up = false);
}

fn set_network_down(site: &mut Site, address: &str) {
    site.edit(Cloud::network_of(ip(address)), |it| {
        if let Object::Network(it) = it {
            it.up = false
        }
    });
}

fn detach_clients_subnet(site: &mut Site) {
    let network = site.world.cloud.read(site.client).network;
    site.world.edit(|cloud| {
        cloud.objects(TenantId(1)).retain(
            |_, it| !matches!(it, Object::Port(it) if it.router.is_some() && it.network == network),
        );
    });
}

fn renumber_client(site: &mut Site) {
    let client = site.client;
    site.world.edit(|cloud| cloud.port(client).fixed_ips[0].address = ip("10.0.2.6").into());
}

/// It takes a permission away, but none of these connections', and its grace is not over.
fn set_other_port_down(site: &mut Site) {
    let other = site.members[0].1;
    site.world.cloud.is_in_grace = true;
    site.world.edit(|cloud| cloud.port(other).up = false);
}

/// Whether the member's packet of each connection arrives anywhere.
fn streams(site: &mut Site, all: &[Connection]) -> Vec<bool> {
    all.iter().map(|it| site.world.send(it.server, &it.response).is_some()).collect()
}

#[test]
fn a_member_sends_a_stale_client_nothing_once_that_has_lost_its_route_or_its_address() {
    let changes: [Change; 4] =
        [set_other_port_down, detach_clients_subnet, set_router_down, renumber_client];
    for (case, change) in changes.into_iter().enumerate() {
        for keeps_source in [false, true] {
            let mut site = site(keeps_source);
            let open = [TCP, UDP].map(|it| site.world.connect(site.client, VIP, it).unwrap());
            site.world.cut(HOSTS - 1, true);
            change(&mut site);
            assert_eq!(streams(&mut site, &open), [case == 0; 2], "{case} {keeps_source}");
        }
    }
}

#[test]
fn a_connection_goes_on_once_its_client_has_its_route_again() {
    let mut site = site(false);
    let open = [TCP, UDP].map(|it| site.world.connect(site.client, VIP, it).unwrap());
    set_router_down(&mut site);
    assert_eq!(streams(&mut site, &open), [false; 2]);
    site.world.edit(|cloud| cloud.router(ROUTER).up = true);
    site.wait(60_000);
    assert!(open.iter().all(|it| site.world.works(it)));
}

#[test]
fn a_stale_member_sends_the_outside_nothing_once_its_network_or_the_way_to_its_vip_is_down() {
    let changes: [Change; 4] = [
        set_other_port_down,
        |site| set_network_down(site, "10.0.0.100"),
        |site| set_network_down(site, "10.0.1.101"),
        set_router_down,
    ];
    for (case, change) in changes.into_iter().enumerate() {
        let mut site = site(false);
        let open = [TCP, UDP].map(|it| site.world.connect(Party::Outside, PUBLIC, it).unwrap());
        site.world.cut(MEMBERS_HOST, true);
        change(&mut site);
        assert_eq!(streams(&mut site, &open), [case == 0; 2], "{case}");
    }
}

fn cut_choosers(site: &mut Site, is_cut: bool) {
    site.world.gateways.iter_mut().for_each(|it| it.is_cut = is_cut);
    site.world.cut(HOSTS - 1, is_cut);
}

/// Moves the weight to the other member.
fn drain(site: &mut Site) {
    (0..2).for_each(|at| site.edit_member(at, |it| it.weight ^= 1));
}

#[test]
fn a_drained_member_gets_no_new_connection_from_a_stale_chooser() {
    let mut site = site(false);
    let open = site.connect_all(1);
    cut_choosers(&mut site, true);
    drain(&mut site);
    let calls = [Kind::tcp("S", 1, 0), Kind::Udp].map(|kind| {
        site.callers().map(|(from, to)| (from, site.world.packet(from, to, kind.clone())))
    });
    let receivers = |site: &mut Site| {
        for (from, first) in calls.as_flattened() {
            site.world.inject(*from, &first.bytes());
        }
        site.wait(1_000);
        Vec::from_iter(site.world.arrived.drain(..).map(|it| it.0))
    };
    (0..2).for_each(|_| assert_eq!(receivers(&mut site), []));
    assert!(open.iter().all(|it| site.world.works(it)));
    cut_choosers(&mut site, false);
    assert_eq!(receivers(&mut site), [site.members[0].1.into(); 4]);
}

#[test]
fn a_drained_member_that_has_lost_its_table_gets_its_datagrams_back_from_a_stale_chooser() {
    let mut site = site(true);
    site.edit_member(1, |it| it.serves_since = Version(1));
    let open = site.callers().map(|(from, to)| site.world.connect(from, to, UDP).unwrap());
    cut_choosers(&mut site, true);
    drain(&mut site);
    site.world.restart(MEMBERS_HOST, Disk::Empty);
    site.world.send_rarp(site.members[1].1);
    site.wait(3_000);
    for flow in &open {
        assert_eq!(receiver(&mut site, flow), Some(flow.server));
    }
}

#[test]
fn a_member_whose_host_has_missed_its_new_weight_gets_new_connections() {
    let mut site = site(false);
    site.world.cut(0, true);
    drain(&mut site);
    assert_eq!(site.shares(1), [4, 0]);
}
