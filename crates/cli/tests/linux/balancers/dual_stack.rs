//! A balancer with a VIP of each IP version, and members of both in one pool.

use super::*;
use crate::ipv6;

#[test]
fn a_dual_stack_balancer_carries_and_checks_both_versions() {
    let Some(mut cloud) = Cloud::start() else { return };
    ipv6::enable(&cloud);
    let tenant = Tenant::new(&cloud, "a");
    let subnets = [0, 1].map(|network| ipv6::add_subnet(&cloud, &tenant, network, "slaac", None));
    ipv6::open_firewall(&cloud, &tenant);
    let rule = json!({"security_group_id": tenant.group, "direction": "ingress", "ethertype": "IPv6", "protocol": "udp"});
    tenant.create(&cloud, "security_group_rule", rule);
    let [first, second, client] = [(0, "host-0", 1), (1, "host-1", 2), (1, "host-2", 3)]
        .map(|(network, host, mac)| ipv6::boot(&cloud, &tenant, network, host, mac));
    let [own, other, caller] =
        [&first, &second, &client].map(|it| IpAddr::from(ipv6::await_address(&cloud, it)));
    let addresses = [own, other, first.address().into()];
    let (members, mut open) =
        ([Member::serve(first, "first"), Member::serve(second, "second")], Vec::new());

    for (provider, check) in [("amphora", "HTTP"), ("ovn", "TCP")] {
        let listeners = listeners(&addresses, [Some(check), Some("UDP-CONNECT")]);
        let tree = json!({"provider": provider, "listeners": listeners, "additional_vips": [{"subnet_id": subnets[0]["id"]}]});
        let balancer = Balancer::post(&cloud, &tenant, &members[0].guest, tree);
        (0..2).for_each(|listener| balancer.await_statuses(&cloud, listener, ["ONLINE"; 2]));
        let vip =
            balancer.shown["additional_vips"][0]["ip_address"].as_str().unwrap().parse().unwrap();
        for (from, source) in
            [(&*client, caller), (&members[0].guest, own), (&cloud.internet, ipv6::SERVER.into())]
        {
            let seen = |(name, member)| {
                format!(
                    "{name} {}",
                    if provider == "ovn" && member != source { source } else { vip }
                )
            };
            let (streams, answers) = call(from, vip);
            assert_eq!(answers, [("first", own), ("second", other)].map(seen).into(), "{provider}");
            assert_eq!(ask(from, vip).len(), 2, "{provider}, from {source}");
            open.extend(streams.into_iter().take(4));
        }
        let by_ipv4 = call(&cloud.internet, balancer.public).1;
        assert!(by_ipv4.iter().all(|it| it.starts_with("first")), "{by_ipv4:?}");
        let (program, dir) = (env!("CARGO_BIN_EXE_meshgate"), cloud.dir.path().display());
        for from in [id(&client.port), &ipv6::SERVER.to_string()] {
            let trace = cloud
                .fleet
                .run(&format!("{program} trace --dir {dir} {from} {vip} --tcp {LISTENER_PORT}"));
            assert!(trace.contains("it goes to the member [2001:"), "{trace}");
        }
    }
    cloud.kill("gateway-0");
    cloud.kill("host-0");
    cloud.restart("host-0");
    assert_alive(&open, "after a gateway's death and a restart");
}

#[test]
fn a_guest_projects_dual_stack_balancer_works_on_a_shared_network() {
    let Some(mut cloud) = Cloud::start() else { return };
    ipv6::enable(&cloud);
    let [owner, mut guest] = ["owner", "a"].map(|name| Tenant::new(&cloud, name));
    let subnet = ipv6::add_subnet(&cloud, &owner, 0, "slaac", None);
    crate::sharing::share(&cloud, &owner.networks[0]);
    guest.networks[0] = owner.networks[0].clone();
    [&owner, &guest].into_iter().for_each(|it| ipv6::open_firewall(&cloud, it));
    let [server, client] = [(&guest, "host-0", 1), (&owner, "host-1", 2)]
        .map(|(tenant, host, mac)| ipv6::boot(&cloud, tenant, 0, host, mac));
    let [own, _] = [&server, &client].map(|it| IpAddr::from(ipv6::await_address(&cloud, it)));
    let listeners = listeners(&[own, server.address().into()], [Some("HTTP"), None]);
    let tree = json!({"project_id": server.port["project_id"], "listeners": listeners, "additional_vips": [{"subnet_id": subnet["id"]}]});
    let member = Member::serve(server, "guest");
    let balancer = Balancer::post(&cloud, &guest, &member.guest, tree);
    balancer.await_statuses(&cloud, 0, ["ONLINE"; 2]);
    let Balancer { vip, public, shown } = balancer;
    let vip6 = shown["additional_vips"][0]["ip_address"].as_str().unwrap().parse().unwrap();
    let call_all = |cloud: &Cloud| {
        let ways = [
            (&*client, vip, vip),
            (&*client, vip6, vip6),
            (&cloud.internet, public, vip),
            (&cloud.internet, vip6, vip6),
        ];
        ways.map(|(from, to, seen)| {
            let (mut streams, answers) = call(from, to);
            assert_eq!(answers, [format!("guest {seen}")].into());
            streams.remove(0)
        })
    };
    let open = call_all(&cloud);
    ["store-0", "host-0"].into_iter().for_each(|name| cloud.kill(name));
    cloud.restart("host-0");
    assert_alive(&open, "after a restart without the store");
}
