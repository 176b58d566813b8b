//! A value reads back as it was written, and a filter reads it as a body does.

use serde_json::{Value, json};

use crate::{
    harness::{Api, Routed},
    invariants::{balancer, slaac},
    sharing::shared,
};

fn count(api: &mut Api, path: &str) -> usize {
    api.get(path).as_object().unwrap().values().next().unwrap().as_array().unwrap().len()
}

#[test]
fn octavias_lists_are_filtered_by_protocol_and_by_time() {
    let mut api = Api::new();
    let subnet = api.routed("10.1.0.0/24").subnet;
    let pool = json!({"protocol": "TCP", "lb_algorithm": "ROUND_ROBIN"});
    let listener = json!({"protocol": "HTTP", "protocol_port": 80});
    balancer(&mut api, json!({"vip_subnet_id": subnet, "pools": [pool], "listeners": [listener]}));
    let queries = ["pools?protocol=TCP", "pools?changed_since=2000-01-01T00:00:00Z"];
    assert_eq!(queries.map(|it| count(&mut api, &format!("lbaas/{it}"))), [1, 1]);
    assert_eq!(count(&mut api, "lbaas/listeners?protocol=HTTP"), 1);
}

#[test]
fn an_ipv6_address_is_found_however_it_is_spelled() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    api.create("subnet", json!({"network_id": network, "cidr": "fd00:7::/64", "ip_version": 6, "gateway_ip": "fd00:7::1"}));
    api.create(
        "port",
        json!({"network_id": network, "fixed_ips": [{"ip_address": "fd00:7:0:0::10"}]}),
    );
    let queries = ["ports?fixed_ips=ip_address=fd00:7:0:0::10", "subnets?gateway_ip=FD00:7:0::1"];
    assert_eq!(queries.map(|it| count(&mut api, it)), [1, 1]);
}

#[test]
fn a_rule_for_one_ipv6_address_reads_back_as_written() {
    let mut api = Api::new();
    let rule = json!({"security_group_id": api.create("security_group", json!({})), "direction": "ingress",
                      "ethertype": "IPv6", "remote_ip_prefix": "2001:db8::7"});
    let id = api.create("security_group_rule", rule);
    assert_eq!(api.show("security_group_rule", &id)["remote_ip_prefix"], "2001:db8::7");
    assert_eq!(count(&mut api, "security-group-rules?remote_ip_prefix=2001:db8::7/128"), 1);
}

#[test]
fn a_log_of_a_guests_port_shows_the_guests_own_group() {
    let (mut api, Routed { network, .. }, _) = shared();
    let group = api.sign_in("bob").create("security_group", json!({}));
    let port = api.create("port", json!({"network_id": network, "security_groups": [group]}));
    let log = json!({"log": {"resource_type": "security_group", "resource_id": group, "target_id": port}});
    assert_eq!(api.sign_in("admin").ok("POST log/logs", log)["log"]["resource_id"], json!(group));
}

#[test]
fn free_addresses_are_counted_for_the_ip_version_that_is_asked_for() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    api.subnet(&network, "10.7.1.0/29");
    api.create("subnet", slaac(&network));
    api.port(&network);
    let path = format!("network-ip-availabilities?ip_version=4&network_id={network}");
    let row = api.sign_in("admin").get(&path)["network_ip_availabilities"][0].take();
    assert_eq!([&row["used_ips"], &row["total_ips"]], [1, 5]);
}

#[test]
fn a_routers_ipv6_address_counts_as_used() {
    let mut api = Api::new();
    let network = api.sign_in("admin").create("network", json!({"router:external": true}));
    api.create(
        "subnet",
        json!({"network_id": network, "cidr": "2001:db8:a::/120", "ip_version": 6}),
    );
    api.port(&network);
    for project in ["alice", "bob"] {
        let router = json!({"external_gateway_info": {"network_id": network}});
        api.sign_in(project).create("router", router);
    }
    let shown = api.sign_in("admin").get(&format!("network-ip-availabilities/{network}"));
    assert_eq!(shown["network_ip_availability"]["used_ips"], 3);
}

#[test]
fn a_filter_reads_a_fraction() {
    let mut api = Api::new();
    let pool = |version| {
        let monitor = json!({"type": "HTTP", "delay": 1, "timeout": 1, "max_retries": 1, "http_version": version});
        json!({"protocol": "HTTP", "lb_algorithm": "ROUND_ROBIN", "healthmonitor": monitor})
    };
    let subnet = api.routed("10.1.0.0/24").subnet;
    crate::invariants::balancer(
        &mut api,
        json!({"vip_subnet_id": subnet, "pools": [pool(1.0), pool(1.1)]}),
    );
    let found = api.get("lbaas/healthmonitors?http_version=1.1&fields=http_version");
    assert_eq!(found["healthmonitors"], json!([{"http_version": 1.1}]));
}

#[test]
fn a_filter_finds_a_dns_name_as_it_was_given() {
    let mut api = Api::new();
    let network = api.create("network", json!({"dns_domain": "Corp.example."}));
    let port = api.create("port", json!({"network_id": network, "dns_name": "DB"}));
    assert_eq!(api.get("ports?dns_name=DB&fields=id")["ports"], json!([{"id": port}]));
    assert_eq!(
        api.get("networks?dns_domain=Corp.example.&fields=id")["networks"],
        json!([{"id": network}])
    );
}

#[test]
fn an_empty_domain_name_is_passed_on_to_withhold_the_domain() {
    let mut api = Api::new();
    let network = api.create("network", json!({}));
    let option = json!({"opt_name": "domain-name", "opt_value": ""});
    let port = api.create("port", json!({"network_id": network, "extra_dhcp_opts": [option]}));
    let sent = api.sent(&port).1.dhcp_options;
    assert_eq!((sent[0].code, sent[0].value.len()), (15, 0));
}

#[test]
fn a_router_lists_just_the_address_that_was_chosen_for_it_and_its_others_apart() {
    let mut api = Api::new();
    let gateway =
        json!({"network_id": api.public, "external_fixed_ips": [{"ip_address": "198.18.9.9"}]});
    let router =
        api.create("router", json!({"external_gateway_info": gateway, "snat_address_count": 3}));
    let shown = api.show("router", &router)["external_gateway_info"].take();
    let lists = ["external_fixed_ips", "further_fixed_ips"];
    assert_eq!(lists.map(|it| shown[it].as_array().map(Vec::len)), [Some(1), Some(2)]);
    let again = api.set("router", &router, json!({"external_gateway_info": shown}));
    assert_eq!(again["external_gateway_info"], shown);
}

#[test]
fn a_router_gives_up_its_empty_addresses_when_its_count_is_cleared() {
    let mut api = Api::new();
    let router = api.routed("10.1.0.0/24").router;
    api.set("router", &router, json!({"snat_address_count": 8}));
    let shown = api.set("router", &router, json!({"snat_address_count": Value::Null}));
    assert_eq!(shown["external_gateway_info"]["external_fixed_ips"].as_array().unwrap().len(), 1);
}

#[test]
fn no_guest_keeps_the_owner_from_adding_an_automatic_subnet() {
    let (mut api, Routed { network, subnet, .. }, _) = shared();
    let wishes = vec![json!({"subnet_id": subnet}); 32];
    let port =
        api.sign_in("bob").create("port", json!({"network_id": network, "fixed_ips": wishes}));
    api.sign_in("admin").ok("PUT quotas/bob", json!({"quota": {"store_mib": 0}}));
    api.sign_in("alice").create("subnet", slaac(&network));
    let shown = api.sign_in("bob").show("port", &port)["fixed_ips"].take();
    assert_eq!(shown.as_array().unwrap().len(), 33);
    api.set("port", &port, json!({"fixed_ips": shown}));
}
