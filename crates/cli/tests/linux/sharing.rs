//! Several projects on one network: a tenant's that is shared, and the public one.

use std::{
    net::{Ipv4Addr, TcpStream, UdpSocket},
    time::Duration,
};

use meshgate_client::Request;
use meshgate_testkit::Receive;
use serde_json::{Value, json};

use crate::{
    cloud::{Cloud, SERVER},
    dns::resolve,
    guest::Guest,
    ipv6,
    metadata::curl,
    migration::assert_alive,
    namespace::Namespace,
    sealed::{Sealed, assert_sealed},
    tenant::{OPEN_PORT, Tenant, id},
};

pub fn share(cloud: &Cloud, network: &Value) {
    let path = format!("/v2.0/networks/{}", network.as_str().unwrap());
    cloud.call(Request::put(path, &json!({"network": {"shared": true}})));
}

/// A port of `tenant` on any network, in its open group unless `more` says otherwise.
pub fn port(
    cloud: &Cloud,
    tenant: &Tenant,
    (network, host): (&Value, &str),
    mut more: Value,
) -> Value {
    let mut port =
        json!({"network_id": network, "binding:host_id": host, "security_groups": [tenant.group]});
    port.as_object_mut().unwrap().append(more.as_object_mut().unwrap());
    let port = tenant.create(cloud, "port", port);
    cloud.settle();
    port
}

pub fn boot(cloud: &Cloud, tenant: &Tenant, place: (&Value, &str), more: Value) -> Guest {
    let guest = Guest::new(port(cloud, tenant, place, more));
    guest.plug_tap();
    guest
}

/// Nothing listens there, so a SYN that arrives is answered with a reset.
#[track_caller]
pub fn assert_silent(caller: &Namespace, address: Ipv4Addr, port: u16) {
    let call = caller
        .inside(|| TcpStream::connect_timeout(&(address, port).into(), Duration::from_millis(300)));
    assert_eq!(call.unwrap_err().kind(), std::io::ErrorKind::TimedOut);
}

#[test]
fn projects_on_a_shared_network_keep_their_own_firewalls_and_floating_ips() {
    let Some(mut cloud) = Cloud::start() else { return };
    let [owner, a, b] = ["owner", "a", "b"].map(|name| Tenant::new(&cloud, name));
    let network = &owner.networks[0];
    share(&cloud, network);
    let closed = a.create(&cloud, "security_group", json!({}))["id"].take();
    let own_only =
        json!({"security_group_id": closed, "direction": "ingress", "remote_group_id": closed});
    a.create(&cloud, "security_group_rule", own_only);
    let [a0, a1] = ["host-0", "host-1"]
        .map(|host| boot(&cloud, &a, (network, host), json!({"security_groups": [closed]})));
    let b0 = boot(&cloud, &b, (network, "host-2"), json!({}));

    assert_eq!(a0.exchange(a1.address(), &a1), a0.address().to_string());
    a0.exchange(b0.address(), &b0);
    assert_silent(&b0, a1.address(), OPEN_PORT + 1);
    // The owner may send from a member's address, and is no member for that.
    let pairs = json!({"allowed_address_pairs": [{"ip_address": a0.address()}]});
    let poser = boot(&cloud, &owner, (network, "host-1"), pairs);
    poser.run(&format!("ip address add {}/32 dev {}", a0.address(), poser.device()));
    let inbox = a1.inside(|| UdpSocket::bind(("0.0.0.0", 9)).unwrap());
    for (sender, port, text) in [(&poser, 1001, "forged"), (&a0, 1002, "own")] {
        let socket = sender.inside(|| UdpSocket::bind((a0.address(), port)).unwrap());
        socket.set_broadcast(true).unwrap();
        sender.run(&format!(
            "ip neighbour replace {} lladdr {} dev {}",
            a1.address(),
            a1.port["mac_address"].as_str().unwrap(),
            sender.device()
        ));
        for to in [a1.address(), Ipv4Addr::BROADCAST] {
            socket.send_to(text.as_bytes(), (to, 9)).unwrap();
        }
    }
    inbox.set_read_timeout(Some(crate::PATIENCE)).unwrap();
    assert_eq!([(); 2].map(|()| inbox.receive(&mut [0; 9]).unwrap()), ["own".len(); 2]);
    // Its project's own network has the same range, and stays apart.
    let at_home = b.boot(&cloud, "10.1.0.200", "host-2");
    assert!(at_home.try_run(&format!("ping -c 1 -W 0.3 {}", b0.address())).is_err());
    assert!(b0.try_run("ping -c 1 -W 0.3 10.1.0.200").is_err());

    let anyone = a.create(
        &cloud,
        "security_group_rule",
        json!({"security_group_id": closed, "direction": "ingress"}),
    );
    let floating = a.floating_ip(&cloud, &a1);
    b0.exchange(a1.address(), &a1);
    assert_eq!(cloud.internet.exchange(floating, &a1), SERVER.to_string());
    assert_eq!(a1.exchange(SERVER, &cloud.internet), floating.to_string());
    cloud.call(Request::delete(format!("/v2.0/security-group-rules/{}", id(&anyone))));
    cloud.settle();

    let open = [a0.call(a1.address(), &a1).0, b0.call(SERVER, &cloud.internet).0];
    ["store-0", "api-0", "api-1", "host-1"].into_iter().for_each(|name| cloud.kill(name));
    cloud.restart("host-1");
    assert_alive(&open, "without the store");
    assert_silent(&b0, a1.address(), OPEN_PORT + 1);
    assert_silent(&cloud.internet, floating, OPEN_PORT + 1);
}

#[test]
fn a_guest_on_the_public_network_has_its_own_address_towards_everyone() {
    let Some(mut cloud) = Cloud::start() else { return };
    let [a, b] = ["a", "b"].map(|name| Tenant::new(&cloud, name));
    let public = &open_public_network(&cloud);
    let (own, others) = (
        boot(&cloud, &a, (public, "host-0"), json!({})),
        boot(&cloud, &b, (public, "host-1"), json!({})),
    );
    let address = own.address();
    assert_eq!(own.exchange(SERVER, &cloud.internet), address.to_string());
    assert_eq!(cloud.internet.exchange(address, &own), SERVER.to_string());
    cloud.internet.ping(address, "-s 4000 -M dont");
    assert_silent(&cloud.internet, address, OPEN_PORT + 1);
    assert_eq!(own.exchange(others.address(), &others), address.to_string());

    // Routers' addresses and floating IPs are on its subnet too.
    let private = b.boot(&cloud, "10.1.0.5", "host-0");
    assert!(private.exchange(address, &own).starts_with("198.1"));
    let floating = b.floating_ip(&cloud, &private);
    assert_eq!(own.exchange(floating, &private), address.to_string());

    own.run(&format!("ip address add {}/32 dev {}", others.address(), own.device()));
    assert!(own.try_run(&format!("ping -c 1 -W 0.3 -I {} {SERVER}", others.address())).is_err());
    crate::eventually("that is dropped", || cloud.drops("host-0", &["spoofed"]) > Some(0));

    let open = [own.call(SERVER, &cloud.internet).0, cloud.internet.call(address, &own).0];
    ["store-0", "gateway-0", "host-0"].into_iter().for_each(|name| cloud.kill(name));
    cloud.restart("host-0");
    assert_alive(&open, "without the store and a gateway");
}

/// What the operator does to let projects boot VMs there.
pub fn open_public_network(cloud: &Cloud) -> Value {
    let public = cloud.manifest["public_network"].clone();
    share(cloud, &public);
    let subnet =
        cloud.call(Request::get("/v2.0/subnets?router:external=true"))["subnets"][0].take();
    cloud.call(Request::put(
        format!("/v2.0/subnets/{}", id(&subnet)),
        &json!({"subnet": {"enable_dhcp": true}}),
    ));
    public
}

#[test]
fn a_guest_on_a_shared_network_gets_its_own_projects_names_and_metadata() {
    let Some(site) = Sealed::start() else { return };
    let cloud = &site.cloud;
    let [owner, a, b] = ["owner", "a", "b"].map(|name| Tenant::new(cloud, name));
    let place = (&owner.networks[0], "host-0");
    share(cloud, place.0);
    let owners = site.boot(&owner, ("10.1.0.100", "host-0"), json!({"dns_name": "mirror"}));
    owner.port_with(cloud, "10.2.0.100", "host-1", json!({"dns_name": "secret"}));
    port(cloud, &b, place, json!({"dns_name": "web"}));
    port(cloud, &b, place, json!({"dns_name": "www", "dns_domain": "example."}));
    let guest = boot(
        cloud,
        &a,
        place,
        json!({"dns_name": "web", "device_id": "11111111-1111-4111-8111-111111111111"}),
    );
    assert_sealed(&guest);

    assert_eq!(resolve(&guest, "web"), format!("NOERROR {}", guest.address()));
    assert_eq!(resolve(&guest, "mirror"), "NOERROR 10.1.0.100");
    assert_eq!(resolve(&guest, "secret.openstacklocal"), "NXDOMAIN");
    assert_eq!(resolve(&owners, "web.openstacklocal"), "NXDOMAIN");
    for asker in [&guest, &owners] {
        assert_eq!(resolve(asker, "www.example"), "NOERROR 192.0.2.7");
    }
    let seen: Value = serde_json::from_str(&curl(&guest, "/openstack", "")).unwrap();
    assert_eq!(seen["headers"]["x-tenant-id"], guest.port["project_id"]);
    assert_ne!(guest.port["project_id"], owners.port["project_id"]);
}

#[test]
fn a_port_on_a_stateful_public_ipv6_subnet_reaches_the_outside() {
    let Some(cloud) = Cloud::start_if_installed(&["dhclient"]) else { return };
    let (tenant, network) = (Tenant::new(&cloud, "a"), &cloud.manifest["public_network"]);
    ipv6::enable(&cloud);
    ipv6::open_firewall(&cloud, &tenant);
    let subnet = json!({"network_id": network, "ip_version": 6, "use_default_subnetpool": true,
        "ipv6_address_mode": "dhcpv6-stateful", "ipv6_ra_mode": "dhcpv6-stateful"});
    cloud.call(Request::post("/v2.0/subnets", &json!({"subnet": subnet})));
    let guest = Guest::new(port(&cloud, &tenant, (network, "host-0"), json!({})));
    guest.plug_veth(&cloud);
    guest.run(&format!("ip link set eth0 address {} up", guest.port["mac_address"]));
    let address = ipv6::addresses(&cloud, &guest.port)[0];
    assert!(ipv6::dhclient(&guest, "").contains(&address.to_string()));
    guest.run(&format!("ip address replace {address} dev eth0"));
    ipv6::await_address(&cloud, &guest);
    assert_eq!(guest.exchange(ipv6::SERVER, &cloud.internet), address.to_string());
    cloud.internet.exchange(address, &guest);
}
