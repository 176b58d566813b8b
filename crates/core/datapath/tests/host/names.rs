//! What a host says of its tenants' names, and which frames it gives its proxy.

use meshgate_datapath::DropReason;
use meshgate_model::{Object, ObjectRef, dns::PortName};
use meshgate_testkit::{Outputs, counted, measure};
use meshgate_wire::proxy::{Occupant, Question};

use crate::world::*;

fn name(cloud: &mut Cloud, vm: ObjectRef, name: &str) {
    cloud.port(vm).dns = Some(PortName { name: name.into(), ..PortName::default() }.into());
}

fn boot_named(world: &mut World, tenant: u64, address: &str, called: &str) -> ObjectRef {
    world.edit(|cloud| {
        let vm = cloud.boot(tenant, 1, address);
        name(cloud, vm, called);
        vm
    })
}

/// The owner, and then the answers, that a VM on host 0 gets for a name or an address.
fn ask(world: &World, vm: ObjectRef, text: &str) -> String {
    let question = text.parse().map_or_else(|_| Question::Name(text.into()), Question::Address);
    let found = counted(|| world.hosts[0].host.as_ref().unwrap().look_up(vm, &question));
    let answers = found.addresses.iter().map(ToString::to_string).chain(found.name);
    Vec::from_iter([format!("{:?}", found.owner)].into_iter().chain(answers)).join(" ")
}

#[test]
fn a_name_stands_for_the_nearest_ports_that_have_it_and_never_for_another_tenants() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| (cloud.add_network(0, 9, 1400), cloud.boot(1, 0, "10.0.0.5")));
    boot_named(&mut world, 1, "10.0.0.8", "db");
    let places = ["10.0.0.7", "10.0.1.7", "10.0.9.7"];
    let ports = places.map(|address| boot_named(&mut world, 0, address, "db"));
    for (port, address) in ports.into_iter().zip(places) {
        assert_eq!(ask(&world, vm, "db.cloud"), format!("Tenant {address}"));
        assert_eq!(ask(&world, vm, address), "Tenant db.cloud");
        world.edit(|cloud| cloud.delete(port.id));
        assert_eq!(ask(&world, vm, address), "Nobody");
    }
    assert_eq!([ask(&world, vm, "db.cloud"), ask(&world, vm, "10.0.0.8")], ["Nobody"; 2]);
}

#[test]
fn a_port_without_an_address_hides_no_namesake() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let [near, _] = ["10.0.0.7", "10.0.1.7"].map(|it| boot_named(&mut world, 0, it, "db"));
    world.edit(|cloud| cloud.port(near).fixed_ips.clear());
    assert_eq!(ask(&world, vm, "db.cloud"), "Tenant 10.0.1.7");
}

#[test]
fn a_name_of_many_labels_is_found_in_its_domain() {
    let mut world = World::new();
    let (vm, long) = (world.vm(0, "10.0.0.5"), ["a"; 100].join("."));
    boot_named(&mut world, 0, "10.0.0.7", &long);
    assert_eq!(ask(&world, vm, &format!("{long}.cloud")), "Tenant 10.0.0.7");
}

#[test]
fn only_names_and_addresses_that_may_be_outside_are_left_to_a_forwarder() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let elsewhere = boot_named(&mut world, 0, "10.0.0.7", "a.b");
    for (question, expected) in [
        ("a.b", "Tenant 10.0.0.7"),
        ("a.b.cloud", "Tenant 10.0.0.7"),
        ("host-10-0-0-1", "Tenant 10.0.0.1"),
        ("cloud", "Tenant"),
        ("www.example.cloud", "Nobody"),
        ("100.64.0.1", "Nobody"),
        ("fd00::1", "Nobody"),
        ("::ffff:172.16.0.1", "Nobody"),
        ("a.b.example", "Outside"),
        ("host-10-0-0-1.example", "Outside"),
        ("a.owncloud", "Outside"),
        ("203.0.113.1", "Outside"),
        ("", "Outside"),
    ] {
        assert_eq!(ask(&world, vm, question), expected, "{question}");
    }
    assert_eq!(ask(&world, elsewhere, "a.b"), "Undecided");
}

#[test]
fn no_packet_for_a_service_address_leaves_its_host_and_the_proxy_is_offered_only_its_own() {
    use DropReason::{NoProxy, Spoofed, Unsupported};
    let mut world = World::new();
    world.hosts[0].has_proxy = true;
    world.restart(0, Disk::Kept);
    let (vm, neighbour) = (world.vm(0, "10.0.0.5"), world.vm(0, "10.0.0.6"));
    let tcp = || Kind::tcp("S", 1, 0);
    for (source, to, kind, reason) in [
        (vm, "169.254.169.254:80", tcp(), NoProxy),
        (vm, "169.254.169.253:53", tcp(), NoProxy),
        (vm, "169.254.169.253:53", Kind::Udp, NoProxy),
        (vm, "169.254.169.254:53", Kind::Udp, Unsupported),
        (vm, "169.254.169.254:443", tcp(), Unsupported),
        (vm, "169.254.169.253:80", tcp(), Unsupported),
        (neighbour, "169.254.169.254:80", tcp(), Spoofed),
    ] {
        let (packet, before) = (world.packet(source, to, kind), world.drops(reason));
        assert!(world.send(vm, &packet).is_none());
        assert_eq!(world.drops(reason), before + 1, "{to}");
    }
}

#[test]
fn a_load_balancers_proxy_reaches_neither_the_resolver_nor_the_metadata_service() {
    let mut world = World::new();
    world.hosts[0].has_proxy = true;
    world.restart(0, Disk::Kept);
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.detail(vm).proxy = Some(Default::default()));
    for (to, kind) in
        [("169.254.169.254:80", Kind::tcp("S", 1, 0)), ("169.254.169.253:53", Kind::Udp)]
    {
        let packet = world.packet(vm, to, kind);
        assert!(world.send(vm, &packet).is_none());
    }
    assert_eq!([DropReason::EgressDenied, DropReason::NoProxy].map(|it| world.drops(it)), [2, 0]);
}

/// A case of the test in `scaling`. Only here has every port a name, because the harness's copies of
/// so many strings leave work in the allocator that the next batch would be charged with.
pub fn costs(world: &mut World, [client, ..]: [ObjectRef; 3]) {
    let name_all = |cloud: &mut Cloud, is_named: bool| {
        for (id, object) in cloud.objects(client.tenant).iter_mut() {
            let Object::Port(port) = object else { continue };
            port.dns =
                is_named.then(|| PortName { name: id.0.to_string(), ..PortName::default() }.into());
        }
    };
    world.edit(|cloud| name_all(cloud, true));
    boot_named(world, 0, "10.0.1.77", "db");
    // A lookup alone grows with the depth of two trees, by up to a half.
    measure("four lookups, and a connection", || {
        for question in ["db.cloud", "10.0.1.77", "host-10-0-1-77"] {
            assert!(ask(world, client, question).starts_with("Tenant "));
        }
        assert_eq!(ask(world, client, "a.b.example"), "Outside");
        world.connect(client, "10.0.1.77:80", TCP).unwrap();
    });
    world.edit(|cloud| name_all(cloud, false));
}

#[test]
fn the_proxys_frame_reaches_only_the_run_that_it_is_for() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let guest = world.hosts[0].hypervisor.sender(vm).unwrap();
    let (device, run) = (guest.device.get(), guest.run.unwrap().name.id);
    let delivered = |world: &mut World| {
        let (host, mut out) = (world.hosts[0].host.as_mut().unwrap(), Outputs::default());
        host.from_proxy(
            Occupant { port: vm, server: None, run, device },
            &[0; 60],
            world.now,
            &mut out,
        );
        out.0.len()
    };
    assert_eq!(delivered(&mut world), 1);
    world.boot(vm);
    assert_eq!(delivered(&mut world), 0);
}

#[test]
fn an_unbound_ports_name_stands_for_the_one_that_the_askers_routers_lead_to() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.add_network(0, 9, 1400));
    for (address, public) in [("10.0.1.100", "198.19.0.1"), ("10.0.9.100", "198.19.0.2")] {
        let port = crate::virtual_ips::reserve(&mut world, address, public);
        world.edit(|cloud| name(cloud, port, "db"));
    }
    assert_eq!(ask(&world, vm, "db"), "Tenant 10.0.1.100");
}

#[test]
fn no_name_is_made_up_for_another_projects_address() {
    let mut world = World::dual_stack();
    world.edit_subnet(World::IPV6_SUBNET, |it| it.is_routed = true);
    let vm = world.vm_of(GREEN, 0, "10.0.0.5");
    for (project, address, private, public) in [
        (GREEN, "10.0.0.6", "Tenant", "Tenant"),
        (BLUE, "10.0.0.7", "Tenant", "Outside"),
        (RED, "10.0.0.8", "Nobody", "Outside"),
    ] {
        world.vm_of(project, 1, address);
        assert!(
            ask(&world, vm, &meshgate_testkit::ipv6_for(ip(address)).to_string())
                .starts_with(public)
        );
        assert!(ask(&world, vm, address).starts_with(private));
    }
}

#[test]
fn an_address_within_reach_never_has_the_name_of_its_twin_on_another_network() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.add_network(0, 9, 1400));
    let twin = boot_named(&mut world, 0, "10.0.9.7", "db");
    for address in ["10.0.0.7", "10.0.1.7"] {
        world.edit(|cloud| cloud.port(twin).fixed_ips[0].address = ip(address).into());
        assert_eq!(ask(&world, vm, address), "Nobody");
    }
}

#[test]
fn a_free_address_of_a_routed_prefix_is_nobodys() {
    let mut world = World::dual_stack();
    world.edit_subnet(World::IPV6_SUBNET, |it| {
        (it.cidr, it.is_routed) = (net("2001:db8::/64"), true)
    });
    let vm = world.vm(0, "10.0.0.5");
    assert_eq!(ask(&world, vm, "2001:db8::99"), "Nobody");
    assert_eq!(ask(&world, vm, "2001:db8:1::99"), "Outside");
}

/// A next hop would be a router's, a VM's or nobody's address, and may change while the lease lasts.
#[test]
fn a_lease_with_a_gateway_leads_to_the_hosts_services_by_no_next_hop() {
    let mut world = World::dual_stack();
    let vm = world.vm(0, "10.0.0.5");
    world.hosts[0].has_proxy = true;
    world.restart(0, Disk::Kept);
    let mac = world.mac(vm);
    let discover = Packet::dhcp_discover(mac).bytes();
    world.emit(
        vm,
        &meshgate_testkit::ethernet_frame(mac, meshgate_model::Mac::BROADCAST, &discover),
    );
    let offer = world.frames_at(vm).next().unwrap();
    for last in [253, 254] {
        assert!(offer.windows(9).any(|it| it == [32, 169, 254, 169, last, 0, 0, 0, 0]), "{last}");
    }
    assert!(world.ask(vm, "169.254.169.254").is_some());
}

#[test]
fn a_lease_without_a_gateway_does_so_too_and_has_a_wider_route_for_clients_that_cannot() {
    let mut world = World::dual_stack();
    world.remove_interfaces();
    let vm = world.vm(0, "10.0.0.5");
    let subnet = world.cloud.read(vm).fixed_ips[0].subnet;
    world.edit_subnet(subnet, |it| it.gateway = None);
    world.hosts[0].has_proxy = true;
    world.restart(0, Disk::Kept);
    let mac = world.mac(vm);
    let discover = Packet::dhcp_discover(mac).bytes();
    world.emit(
        vm,
        &meshgate_testkit::ethernet_frame(mac, meshgate_model::Mac::BROADCAST, &discover),
    );
    let routes = [
        [30, 169, 254, 169, 252, 10, 0, 0, 1],
        [32, 169, 254, 169, 254, 0, 0, 0, 0],
        [32, 169, 254, 169, 253, 0, 0, 0, 0],
    ];
    let offer = world.frames_at(vm).next().unwrap();
    assert!(offer.windows(27).any(|it| it == routes.as_flattened()));
}

#[test]
fn a_guest_without_dhcp_or_a_router_finds_the_next_hop_of_its_default_route() {
    let mut world = World::dual_stack();
    world.remove_interfaces();
    let vm = world.vm(0, "10.0.0.5");
    let subnet = world.cloud.read(vm).fixed_ips[0].subnet;
    world.edit_subnet(subnet, |it| it.dhcp = false);
    world.hosts[0].has_proxy = true;
    world.restart(0, Disk::Kept);
    assert!(world.ask(vm, "10.0.0.1").is_some());
    assert_eq!(world.ask(vm, "10.0.0.2"), None);
}
