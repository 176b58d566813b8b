//! Load balancers that need proxies.

use meshgate_model::{
    Epoch, Format, Object, ObjectRef, Version,
    proxy::{Action, Content, Proxy, ProxyReport},
};
use meshgate_neutron::{
    Caller, Fitness, Request, Role,
    state::{Kind, lbaas::ProxyPart},
};
use serde_json::{Value, json};

use crate::harness::{Api, Routed, column, text};

const CERTIFICATE: &str = "https://keys.example/v1/secrets/0a7c5f7e-3c1b-4b0e-9d55-6a0f1c2d3e4f";

struct Site {
    api: Api,
    routed: Routed,
    id: String,
    listener: String,
    pool: String,
}

/// A TLS listener at 10.0.0.2, with a monitored member at 10.0.0.100.
fn tree(subnet: &str) -> Value {
    let monitor = json!({"type": "HTTP", "delay": 1, "timeout": 1, "max_retries": 1});
    let members = [json!({"address": "10.0.0.100", "protocol_port": 8080})];
    let pool = json!({"protocol": "HTTP", "lb_algorithm": "ROUND_ROBIN", "members": members, "healthmonitor": monitor});
    let listener = json!({"protocol": "TERMINATED_HTTPS", "protocol_port": 443, "default_tls_container_ref": CERTIFICATE, "default_pool": pool});
    json!({"loadbalancer": {"vip_subnet_id": subnet, "listeners": [listener]}})
}

impl Site {
    fn new() -> Self {
        let mut api = Api::new();
        api.cloud.mark(&["a", "a", "b", "c"]);
        let routed = api.routed("10.0.0.0/24");
        let made = api.ok("POST lbaas/loadbalancers", tree(&routed.subnet))["loadbalancer"].take();
        api.create(
            "port",
            json!({"network_id": routed.network, "fixed_ips": [{"ip_address": "10.0.0.100"}]}),
        );
        let [id, listener, pool] =
            [&made, &made["listeners"][0], &made["pools"][0]].map(|it| text(&it["id"]));
        Self { api, routed, id, listener, pool }
    }

    fn ports(&mut self) -> Vec<String> {
        let ports = self.api.get("ports?device_owner=Octavia:proxy")["ports"].take();
        ports.as_array().unwrap().iter().map(|it| text(&it["id"])).collect()
    }

    fn hosts(&mut self) -> Vec<u64> {
        let mut hosts = Vec::from_iter(
            self.ports().iter().map(|it| self.api.sent(it).0.binding.unwrap().host.id.0),
        );
        hosts.sort_unstable();
        hosts
    }

    fn config(&mut self) -> Proxy {
        let port = self.ports().remove(0);
        *self.api.sent(&port).1.proxy.unwrap()
    }

    fn status(&mut self) -> Value {
        self.api.get(&format!("lbaas/loadbalancers/{}", self.id))["loadbalancer"]["provisioning_status"].take()
    }

    fn report(&mut self, which: usize, report: ProxyReport) {
        let port = ObjectRef::from_uuid(self.ports()[which].parse().unwrap()).unwrap();
        self.api.cloud.reports.insert(port, ProxyReport { port, ..report });
    }

    fn serve(&mut self) {
        let serves = self.config().version;
        (0..self.ports().len())
            .for_each(|it| self.report(it, ProxyReport { serves, ..Default::default() }));
    }

    fn policy(&mut self, mut fields: Value) -> String {
        fields["listener_id"] = json!(self.listener);
        text(&self.api.ok("POST lbaas/l7policies", json!({"l7policy": fields}))["l7policy"]["id"])
    }

    /// The ports of the VIP that lead to members.
    fn ways(&self) -> Vec<u16> {
        let parts = self.api.cloud.tenants.values().flat_map(|it| it.all::<ProxyPart>());
        let port = |it: &ProxyPart| match &it.object {
            Some(Object::Listener(it)) => Some(it.protocol_port),
            _ => None,
        };
        parts.filter_map(|it| port(it.1)).collect()
    }
}

fn path(value: &str) -> Value {
    json!({"type": "PATH", "compare_type": "STARTS_WITH", "value": value})
}

#[test]
fn a_tree_gets_a_proxy_in_each_zone_and_its_deletion_leaves_nothing() {
    let mut site = Site::new();
    assert!(matches!(site.hosts()[..], [11 | 12, 13, 14]));
    let config = site.config();
    assert_eq!(config.backends[0].servers[0].via.ip(), config.vips[0]);
    assert_eq!(Vec::from_iter(config.secrets().map(|it| it.id.to_string())), [&CERTIFICATE[32..]]);
    site.api.delete(&format!("lbaas/loadbalancers/{}?cascade=true", site.id));
    assert_eq!(site.ports(), [""; 0]);
    assert!(site.api.cloud.tenants.values().all(|it| it.count(Kind::ProxyPart) == 0));
}

#[test]
fn a_balancer_is_active_only_while_every_proxy_serves_its_version() {
    let mut site = Site::new();
    assert_eq!(site.status(), "PENDING_CREATE");
    site.serve();
    assert_eq!(site.status(), "ACTIVE");
    let line = format!("PUT lbaas/listeners/{}", site.listener);
    site.api.ok(&line, json!({"listener": {"name": "no proxy needs this"}}));
    assert_eq!(site.status(), "ACTIVE");
    let edited = site.api.ok(&line, json!({"listener": {"hsts_max_age": 60}}));
    assert_eq!(edited["listener"]["provisioning_status"], "PENDING_UPDATE");
    let serves = site.config().version;
    for which in 0..3 {
        assert_ne!(site.status(), "ACTIVE");
        site.report(which, ProxyReport { serves, ..Default::default() });
    }
    assert_eq!(site.status(), "ACTIVE");
    site.report(1, ProxyReport { failure: Some((serves, "no key".into())), ..Default::default() });
    assert_eq!(site.status(), "ERROR");
}

#[test]
fn a_member_is_online_while_any_proxy_finds_it_so() {
    let mut site = Site::new();
    let members = format!("lbaas/pools/{}/members", site.pool);
    let port = text(&site.api.get("ports?fixed_ips=ip_address=10.0.0.100")["ports"][0]["id"]);
    site.api.sign_in("admin").set("port", &port, json!({"binding:host_id": "host-1"}));
    let Proxy { version: serves, backends, .. } = site.config();
    for (which, expected) in [(0, "ONLINE"), (1, "ONLINE"), (2, "ERROR")] {
        if which == 0 {
            assert_eq!(site.api.get(&members)["members"][0]["operating_status"], "OFFLINE");
            site.serve();
        }
        let failing = vec![backends[0].servers[0].member];
        site.report(which, ProxyReport { serves, failing, ..Default::default() });
        assert_eq!(site.api.get(&members)["members"][0]["operating_status"], expected);
    }
}

#[test]
fn a_lost_hosts_proxy_is_replaced_but_the_last_one_stays() {
    let mut site = Site::new();
    let (version, before) = (site.config().version, site.hosts());
    site.api.cloud.proxy_hosts[3].fitness = Fitness::Doubtful;
    assert!(!site.api.tend_proxies());
    site.api.cloud.proxy_hosts[3].fitness = Fitness::Lost;
    assert!(site.api.tend_proxies());
    assert_eq!((site.hosts(), site.config().version), (vec![11, 12, 13], version));
    assert_ne!(before, site.hosts());
    site.api.cloud.proxy_hosts.iter_mut().for_each(|it| it.fitness = Fitness::Lost);
    assert!(!site.api.tend_proxies());
    let shown = site.api.get(&format!("lbaas/loadbalancers/{}", site.id));
    assert_eq!(shown["loadbalancer"]["operating_status"], "ERROR");
}

#[test]
fn an_unmarked_host_keeps_its_proxy_until_its_successor_serves() {
    let mut site = Site::new();
    site.serve();
    site.api.cloud.proxy_hosts.pop();
    site.api.cloud.mark(&["c"]);
    site.api.cloud.proxy_hosts[3].host.id.0 = 15;
    assert!(site.api.tend_proxies());
    assert!(site.hosts().ends_with(&[14, 15]) && !site.api.tend_proxies());
    site.serve();
    let state = |site: &mut Site| {
        assert!(site.api.tend_proxies() && !site.api.tend_proxies());
        let parts = site.api.cloud.tenants.values().flat_map(|it| it.all::<ProxyPart>());
        let drained = parts
            .filter(|it| matches!(&it.1.object, Some(Object::Member(it)) if it.weight == 0))
            .count();
        let ports = site.ports();
        let proxies = Vec::from_iter(ports.iter().map(|it| site.api.sent(it).1.proxy.unwrap()));
        assert!(proxies.iter().all(|it| !it.frontends.is_empty()), "a kept connection needs them");
        let closed =
            proxies.iter().filter(|it| proxies.iter().any(|other| other.version < it.version));
        (ports.len(), drained, closed.count())
    };
    assert_eq!(state(&mut site), (4, 1, 0));
    site.api.cloud.elapsed += 3;
    assert_eq!(state(&mut site), (4, 1, 1));
    site.api.cloud.elapsed += 57;
    assert_eq!(state(&mut site), (3, 0, 0));
    assert!(site.hosts().ends_with(&[13, 15]));
}

#[test]
fn a_deleted_members_way_lingers_and_its_port_goes_to_no_other() {
    let mut site = Site::new();
    let (first, line) = (site.ways(), format!("PUT lbaas/pools/{}/members", site.pool));
    site.api.ok(&line, json!({"members": []}));
    assert!(site.config().backends[0].servers.is_empty());
    site.api.cloud.elapsed += 79;
    assert!(!site.api.tend_proxies() && site.ways() == first);
    site.api.cloud.elapsed += 1;
    assert!(site.api.tend_proxies() && site.ways().is_empty());
    site.api.ok(&line, json!({"members": [{"address": "10.0.0.100", "protocol_port": 81}]}));
    let second = site.ways();
    assert!(second.len() == 1 && second != first);

    let listener =
        json!({"loadbalancer_id": site.id, "protocol": "TCP", "protocol_port": second[0]});
    site.api.ok("POST lbaas/listeners", json!({"listener": listener}));
    assert_eq!(site.ways(), second, "a way shares its port with a listener");
    assert_eq!(site.ways(), [site.config().backends[0].servers[0].via.port()]);
}

#[test]
fn a_way_stays_while_its_member_is_up_or_a_proxy_serves_an_older_config() {
    let mut site = Site::new();
    site.serve();
    site.api.ok(
        &format!("PUT lbaas/listeners/{}", site.listener),
        json!({"listener": {"default_pool_id": null}}),
    );
    site.serve();
    site.api.cloud.elapsed += 1_000;
    assert!(!site.api.tend_proxies() && site.ways().len() == 1);
    site.api.ok(
        &format!("PUT lbaas/listeners/{}", site.listener),
        json!({"listener": {"hsts_max_age": 1}}),
    );
    site.api.delete(&format!("lbaas/pools/{}", site.pool));
    site.api.cloud.elapsed += 1_000;
    assert!(!site.api.tend_proxies() && site.ways().len() == 1);
    site.serve();
    assert!(site.api.tend_proxies() && site.ways().is_empty());
}

#[test]
fn nobody_changes_a_proxys_port_or_puts_it_to_another_use() {
    let mut site = Site::new();
    let port = site.ports().remove(0);
    let address = site.api.show("port", &port)["fixed_ips"][0]["ip_address"].take();
    let (router, public) = (site.api.create("router", json!({})), site.api.public.clone());
    for name in ["alice", "admin"] {
        for (line, body) in [
            (format!("PUT ports/{port}"), json!({"port": {"port_security_enabled": false}})),
            (format!("PUT ports/{port}/tags/a"), Value::Null),
            (format!("POST ports/{port}/bindings"), json!({"binding": {"host": "host-1"}})),
            (format!("PUT routers/{router}/add_router_interface"), json!({"port_id": port})),
            (
                "POST floatingips".into(),
                json!({"floatingip": {"floating_network_id": public, "port_id": port}}),
            ),
            ("POST trunks".into(), json!({"trunk": {"port_id": port}})),
            ("POST lbaas/loadbalancers".into(), json!({"loadbalancer": {"vip_port_id": port}})),
            (
                format!("POST lbaas/pools/{}/members", site.pool),
                json!({"member": {"address": address, "protocol_port": 443}}),
            ),
        ] {
            let (status, reply) = site.api.sign_in(name).send(&line, &body);
            assert!(status >= 400 && site.api.change.is_none(), "{name}: {line} gave {reply}");
        }
    }
    site.api.sign_in("alice").refused(&format!("DELETE ports/{port}"), Value::Null, 409, "proxy");
    site.api.sign_in("admin").delete(&format!("ports/{port}"));
    assert!(site.api.tend_proxies() && site.ports().len() == 3);
}

#[test]
fn what_needs_a_proxy_is_refused_with_the_reason_if_there_can_be_none() {
    let mut api = Api::new();
    let (line, body) = ("POST lbaas/loadbalancers", tree(&api.routed("10.0.0.0/24").subnet));
    api.refused(line, body.clone(), 501, "meshgate proxies");
    api.cloud.mark(&["a"]);
    api.cloud.old_format = Some(Format::FOURTH);
    api.refused(line, body.clone(), 409, "UpgradeInProgress");
    api.cloud.old_format = None;
    let mut of_ovn = body.clone();
    of_ovn["loadbalancer"]["provider"] = json!("ovn");
    api.refused(line, of_ovn, 501, "amphora");
    api.cloud.proxy_hosts[0].capacity = 1;
    api.ok(line, body.clone());
    api.refused(line, body, 503, "full or down");
}

#[test]
fn a_listener_that_needs_no_proxy_gets_none() {
    let mut site = Site::new();
    let pool = json!({"protocol": "HTTP", "lb_algorithm": "ROUND_ROBIN"});
    let listener = json!({"protocol": "HTTP", "protocol_port": 80, "default_pool": pool, "insert_headers": {"X-Forwarded-For": "false"}});
    let body =
        json!({"loadbalancer": {"vip_subnet_id": site.routed.subnet, "listeners": [listener]}});
    let made = site.api.ok("POST lbaas/loadbalancers", body);
    assert_eq!(
        (site.ports().len(), &made["loadbalancer"]["provisioning_status"]),
        (3, &json!("ACTIVE"))
    );
}

#[test]
fn policies_keep_their_order_and_follow_their_pools() {
    let mut site = Site::new();
    let pool =
        json!({"loadbalancer_id": site.id, "protocol": "HTTP", "lb_algorithm": "ROUND_ROBIN"});
    let pool = text(&site.api.ok("POST lbaas/pools", json!({"pool": pool}))["pool"]["id"]);
    let first = site.policy(
        json!({"action": "REDIRECT_TO_POOL", "redirect_pool_id": pool, "rules": [path("/a")]}),
    );
    site.policy(json!({"action": "REJECT", "position": 99}));
    let third = site.policy(json!({"action": "REDIRECT_TO_URL", "redirect_url": "https://a.example/%7E", "position": 1, "rules": [path("/b")]}));
    let positions =
        |site: &mut Site| column(&site.api.get("lbaas/l7policies")["l7policies"], "position");
    assert_eq!(positions(&mut site), json!([2, 3, 1]));
    let actions = |site: &mut Site| {
        Vec::from_iter(site.config().frontends.remove(0).policies.into_iter().map(|it| it.action))
    };
    assert!(matches!(&actions(&mut site)[..], [Action::RedirectTo(302, _), Action::Pool(_)]));

    site.api.ok(
        &format!("PUT lbaas/l7policies/{third}"),
        json!({"l7policy": {"redirect_prefix": "http://b.example"}}),
    );
    site.api.delete(&format!("lbaas/pools/{pool}"));
    assert_eq!(
        actions(&mut site),
        [Action::RedirectPrefix(302, "http://b.example".into()), Action::Reject]
    );
    site.api.delete(&format!("lbaas/l7policies/{first}"));
    assert_eq!(positions(&mut site), json!([2, 1]));
}

#[test]
fn text_that_could_be_syntax_or_run_away_is_refused() {
    let mut site = Site::new();
    let policy = site.policy(json!({"action": "REJECT"}));
    let rules = format!("POST lbaas/l7policies/{policy}/rules");
    let regex = |value| json!({"type": "PATH", "compare_type": "REGEX", "value": value});
    let header =
        |key| json!({"type": "HEADER", "compare_type": "EQUAL_TO", "key": key, "value": "a"});
    for rule in [
        path("/a\nb"),
        path("\0"),
        path(""),
        header("a),b("),
        header(""),
        regex("(*LIMIT_MATCH=9999999)a"),
        regex(r"(a)\1"),
        regex("(?R)"),
        regex("[:alpha:]"),
        regex("(?P<a.b>a)"),
        regex("[[a](?R)]"),
        regex("(a{100}){100}"),
        json!({"type": "FILE_TYPE", "compare_type": "CONTAINS", "value": "a"}),
        json!({"type": "SSL_VERIFY_RESULT", "compare_type": "EQUAL_TO", "value": "0 or 1"}),
    ] {
        site.api.refused(&rules, json!({"rule": rule}), 400, "");
    }
    for rule in [path("/a b\"'$#\\é"), regex(r"(?i)^/api/v\d+/[\w.-]{1,64}$")] {
        site.api.ok(&rules, json!({"rule": rule}));
    }
    for url in ["https://a\r\nb: c", "https://a/ b", "ftp://a", "https://", "https://a/\""] {
        site.api.refused(
            &format!("PUT lbaas/l7policies/{policy}"),
            json!({"l7policy": {"redirect_url": url}}),
            400,
            "URL",
        );
    }
    for listener in [
        json!({"tls_ciphers": "AES128-SHA ssl-min-ver SSLv3"}),
        json!({"tls_ciphers": "TLS_AES_128_GCM_SHA256", "tls_versions": ["TLSv1.2"]}),
        json!({"tls_versions": ["TLSv1.1", "TLSv1.3"]}),
        json!({"alpn_protocols": ["h2,a"]}),
        json!({"insert_headers": {"Host": "true"}}),
        json!({"default_tls_container_ref": "file:///etc/passwd"}),
        json!({"default_tls_container_ref": null}),
        json!({"client_authentication": "MANDATORY"}),
    ] {
        site.api.refused(
            &format!("PUT lbaas/listeners/{}", site.listener),
            json!({"listener": listener}),
            400,
            "",
        );
    }
    let persistence = json!({"type": "APP_COOKIE", "cookie_name": "a b"});
    site.api.refused(
        &format!("PUT lbaas/pools/{}", site.pool),
        json!({"pool": {"session_persistence": persistence}}),
        400,
        "name",
    );
}

#[test]
fn a_request_lists_every_secret_that_it_names_at_any_depth() {
    let pool = json!({"crl_container_ref": CERTIFICATE});
    let listener = json!({"sni_container_refs": [CERTIFICATE], "l7policies": [{"redirect_pool": pool}], "name": CERTIFICATE});
    let body = json!({"loadbalancers": [{"listeners": [listener]}]}).to_string();
    let request = Request::parse(
        Caller::new("a", Role::Member),
        "POST",
        "/v2.0/lbaas/loadbalancers",
        "",
        body.as_bytes(),
        None,
    );
    let contents = Vec::from_iter(request.unwrap().secrets().iter().map(|it| it.content));
    assert_eq!(contents, [Content::Identity, Content::Revocations]);
}

#[test]
fn a_vip_on_the_public_subnet_takes_one_address_and_shows_its_project_nothing_more() {
    for (caller, is_shared) in [("alice", false), ("alice", true), ("admin", false)] {
        let Site { mut api, routed, .. } = Site::new();
        let public = api.public.clone();
        let subnet = text(&api.show("network", &public)["subnets"][0]);
        if is_shared {
            api.sign_in("admin").share("network", &public, "*");
        }
        let lists = |api: &mut Api, name| {
            ["networks", "subnets", "routers", "floatingips"]
                .map(|it| column(&api.sign_in(name).get(it)[it], "id"))
        };
        let (held, seen, all) =
            (api.cloud.addresses.0.len(), lists(&mut api, "alice"), lists(&mut api, "admin"));
        let mut body = tree(&subnet);
        body["loadbalancer"]["project_id"] = json!("alice");
        body["loadbalancer"]["vip_address"] = json!("198.18.7.7");
        body["loadbalancer"]["listeners"][0]["default_pool"]["members"][0]["subnet_id"] =
            json!(routed.subnet);
        let made = api.sign_in(caller).ok("POST lbaas/loadbalancers", body)["loadbalancer"].take();
        assert_eq!(
            [&made["vip_address"], &made["vip_subnet_id"], &made["vip_network_id"]],
            ["198.18.7.7", &subnet, &public]
        );
        assert_eq!((api.cloud.addresses.0.len(), lists(&mut api, "alice")), (held + 1, seen));
        let found = api.get(&format!("lbaas/loadbalancers?vip_subnet_id={subnet}"));
        assert_eq!(found["loadbalancers"][0]["id"], made["id"]);

        let policy = api
            .sign_in("admin")
            .ok("POST qos/policies", json!({"policy": {"shared": true}}))["policy"]["id"]
            .take();
        let line = format!("PUT lbaas/loadbalancers/{}", text(&made["id"]));
        let limited =
            api.sign_in("alice").ok(&line, json!({"loadbalancer": {"vip_qos_policy_id": policy}}));
        assert_eq!(limited["loadbalancer"]["vip_qos_policy_id"], policy);
        assert_ne!(limited["loadbalancer"]["revision_number"], made["revision_number"]);
        let floating = api.sign_in("admin").get("floatingips?floating_ip_address=198.18.7.7");
        assert_eq!(floating["floatingips"][0]["qos_policy_id"], policy);

        let port = api.sign_in("alice").show("port", &text(&made["vip_port_id"]));
        let (router, inner) = (api.create("router", json!({})), &port["fixed_ips"][0]["subnet_id"]);
        api.refused(
            &format!("PUT routers/{router}/add_router_interface"),
            json!({"subnet_id": inner}),
            409,
            "",
        );
        api.delete(&format!("routers/{router}"));
        api.sign_in("admin").refused(
            "POST ports",
            json!({"port": {"network_id": port["network_id"]}}),
            409,
            "VIP",
        );
        api.refused(&format!("DELETE subnets/{}", text(inner)), Value::Null, 409, "VIP");
        api.sign_in("alice")
            .delete(&format!("lbaas/loadbalancers/{}?cascade=true", text(&made["id"])));
        assert_eq!((api.cloud.addresses.0.len(), lists(&mut api, "admin")), (held, all));
    }
}

#[test]
fn a_guests_proxies_are_its_own_and_go_when_it_is_evicted() {
    let mut site = Site::new();
    site.api.share("network", &site.routed.network, "bob");
    let mut body = tree(&site.routed.subnet);
    body["loadbalancer"]["listeners"][0]["default_pool"]["members"] = json!([]);
    let made = site.api.sign_in("bob").ok("POST lbaas/loadbalancers", body)["loadbalancer"].take();
    let ports = site.ports();
    assert!(ports.len() == 3 && ports.iter().all(|it| site.api.sent(it).1.guest.is_some()));
    assert_ne!(site.config().version, Version::ZERO);
    let floating =
        json!({"floatingip": {"floating_network_id": site.api.public, "port_id": ports[0]}});
    site.api.refused("POST floatingips", floating, 409, "proxy");
    site.api.sign_in("alice").delete(&format!("ports/{}", text(&made["vip_port_id"])));
    assert_eq!(site.ports().len(), 3);
}

impl Site {
    fn fill_subnet(&mut self) {
        let port = json!({"port": {"network_id": self.routed.network}});
        while self.api.send("POST ports", &port).0 == 201 {}
    }

    /// Upkeep runs for some minutes, in which each proxy serves at once. Returns the fewest that there were.
    fn run_upkeep(&mut self) -> usize {
        let round = |_| {
            self.serve();
            self.api.cloud.elapsed += 30;
            self.api.tend_proxies();
            self.ports().len()
        };
        (0..12).map(round).min().unwrap()
    }
}

#[test]
fn a_full_subnet_keeps_no_proxy_on_a_host_that_is_taken_out() {
    for (marked, taken_out) in [(3, 1), (2, 2), (1, 1)] {
        let mut site = Site::new();
        site.api.cloud.proxy_hosts.truncate(marked);
        site.api.cloud.proxy_hosts.iter_mut().for_each(|it| it.zone = it.name.clone());
        site.run_upkeep();
        site.fill_subnet();
        let hosts = &mut site.api.cloud.proxy_hosts[..taken_out];
        hosts.iter_mut().for_each(|it| it.host.id.0 += 100);
        let mut wanted = Vec::from_iter(site.api.cloud.proxy_hosts.iter().map(|it| it.host.id.0));
        wanted.sort_unstable();
        assert!(site.run_upkeep() > 0);
        assert_eq!(site.hosts(), wanted, "{taken_out} of {marked}");
    }
}

#[test]
fn a_quota_of_ports_stops_a_further_proxy_but_no_replacement() {
    let mut site = Site::new();
    site.api.cloud.proxy_hosts.truncate(2);
    site.run_upkeep();
    let used = site.api.get("quotas/alice/details")["quota"]["port"]["used"].take();
    site.api.sign_in("admin").ok("PUT quotas/alice", json!({"quota": {"port": used}}));
    site.api.cloud.mark(&["b"]);
    site.run_upkeep();
    assert_eq!(site.hosts(), [11, 12]);
    site.api.cloud.proxy_hosts.remove(0);
    assert_eq!((site.run_upkeep(), site.hosts()), (2, vec![12, 13]));
}

#[test]
fn a_project_gets_under_half_of_the_clouds_proxies_unless_its_quota_is_set() {
    let mut api = Api::new();
    api.cloud.mark(&["a", "a"]);
    api.cloud.proxy_hosts.iter_mut().for_each(|it| it.capacity = 20);
    let greedy = tree(&api.routed("10.0.0.0/24").subnet);
    let made =
        (0..20).take_while(|_| api.send("POST lbaas/loadbalancers", &greedy).0 == 201).count();
    assert_eq!(made, 9);
    api.refused("POST lbaas/loadbalancers", greedy.clone(), 409, "its share");
    let other = tree(&api.sign_in("bob").routed("10.0.0.0/24").subnet);
    api.ok("POST lbaas/loadbalancers", other);
    api.sign_in("admin").ok("PUT quotas/alice", json!({"quota": {"load_balancer": 10}}));
    api.sign_in("alice").ok("POST lbaas/loadbalancers", greedy);
}

#[test]
fn proxies_follow_a_new_mac_of_their_vip() {
    let mut site = Site::new();
    let shown = site.api.get(&format!("lbaas/loadbalancers/{}", site.id));
    let (port, mac) = (text(&shown["loadbalancer"]["vip_port_id"]), "fa:16:3e:11:22:33");
    site.api.set("port", &port, json!({"mac_address": mac}));
    assert_eq!(site.config().next_hop.to_string(), mac);
}

#[test]
fn a_member_gets_no_way_while_a_proxy_may_serve_a_config_that_a_restore_has_erased() {
    let mut site = Site::new();
    let (before, erased) = (site.ways(), Version(site.config().version.0 + 5));
    site.api.cloud.epoch = Epoch(1);
    site.serve();
    site.report(0, ProxyReport { serves: erased, ..Default::default() });
    let member = json!({"member": {"address": "10.0.0.100", "protocol_port": 81}});
    site.api.ok(&format!("POST lbaas/pools/{}/members", site.pool), member);
    assert!(!site.api.tend_proxies());
    assert_eq!((site.ways(), site.status()), (before.clone(), json!("PENDING_CREATE")));
    site.serve();
    assert!(site.api.tend_proxies());
    let ways = site.ways();
    assert!(ways.len() == 2 && ways[1].abs_diff(before[0]) > 10_000, "{ways:?}");
    assert_eq!(site.config().backends[0].servers.len(), 2);
}
