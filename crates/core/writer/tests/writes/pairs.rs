//! Every pair of some requests that meet, sent at once. They must end as one of their two orders does.

use std::collections::BTreeMap;

use meshgate_writer::Write;
use serde_json::{Value, json};

use crate::{rig::*, sharing::shared, store::Store};

/// A line is a caller and a request. `NAME =` before that names what it makes, and `<NAME>` is its id.
const START: &str = r#"
net = owner POST networks {"network": {}}
sub = owner POST subnets {"subnet": {"network_id": "<net>", "cidr": "172.16.0.0/24", "ip_version": 4}}
router = owner POST routers {"router": {"external_gateway_info": {"network_id": "<public>"}}}
_ = owner PUT routers/<router>/add_router_interface {"subnet_id": "<sub>"}
share = owner POST rbac-policies {"rbac_policy": {"object_type": "network", "object_id": "<net>", "action": "access_as_shared", "target_tenant": "c"}}
_ = owner POST rbac-policies {"rbac_policy": {"object_type": "network", "object_id": "<net>", "action": "access_as_shared", "target_tenant": "a"}}
port = a POST ports {"port": {"network_id": "<net>"}}
ip = a POST floatingips {"floatingip": {"floating_network_id": "<public>"}}
owners_ip = owner POST floatingips {"floatingip": {"floating_network_id": "<public>"}}
own = a POST security-groups {"security_group": {}}
group = b POST security-groups {"security_group": {}}
lent = b POST rbac-policies {"rbac_policy": {"object_type": "security_group", "object_id": "<group>", "action": "access_as_shared", "target_tenant": "a"}}
list = d POST address-groups {"address_group": {}}
listed = d POST rbac-policies {"rbac_policy": {"object_type": "address_group", "object_id": "<list>", "action": "access_as_shared", "target_tenant": "a"}}
qos = admin POST qos/policies {"policy": {"shared": true}}
empty = admin POST networks {"network": {}}
outer = admin POST rbac-policies {"rbac_policy": {"object_type": "network", "object_id": "<empty>", "action": "access_as_external", "target_tenant": "a"}}
spare = admin POST networks {"network": {"router:external": true}}
range = admin POST subnets {"subnet": {"network_id": "<spare>", "cidr": "198.19.0.0/24", "ip_version": 4}}
home = c POST networks {"network": {}}
_ = admin PUT quotas/c {"quota": {"port": 1, "public_address": 1}}
"#;

const REQUESTS: &str = r#"
a PUT floatingips/<ip> {"floatingip": {"port_id": "<port>"}}
a PUT floatingips/<ip> {"floatingip": {"qos_policy_id": "<qos>"}}
a POST floatingips {"floatingip": {"floating_network_id": "<public>", "port_id": "<port>"}}
admin PUT floatingips/<owners_ip> {"floatingip": {"port_id": "<port>"}}
a DELETE floatingips/<ip>
a PUT ports/<port> {"port": {"fixed_ips": []}}
a PUT ports/<port> {"port": {"security_groups": ["<group>"]}}
a PUT ports/<port> {"port": {"security_groups": ["<own>"], "qos_policy_id": "<qos>"}}
a DELETE ports/<port>
owner PUT routers/<router>/remove_router_interface {"subnet_id": "<sub>"}
owner PUT routers/<router> {"router": {"external_gateway_info": {"network_id": "<spare>"}}}
owner DELETE rbac-policies/<share>
a POST security-group-rules {"security_group_rule": {"security_group_id": "<own>", "direction": "ingress", "remote_group_id": "<group>"}}
a POST security-group-rules {"security_group_rule": {"security_group_id": "<own>", "direction": "ingress", "remote_address_group_id": "<list>"}}
a DELETE security-groups/<own>
b PUT security-groups/<group> {"security_group": {"stateful": false}}
b DELETE security-groups/<group>
b DELETE rbac-policies/<lent>
d DELETE address-groups/<list>
d DELETE rbac-policies/<listed>
admin DELETE qos/policies/<qos>
admin PUT qos/policies/<qos> {"policy": {"shared": false}}
a POST routers {"router": {"external_gateway_info": {"network_id": "<empty>"}}}
admin POST routers {"router": {"external_gateway_info": {"network_id": "<empty>"}}}
admin DELETE networks/<empty>
admin DELETE rbac-policies/<outer>
c POST floatingips {"floatingip": {"floating_network_id": "<spare>", "floating_ip_address": "198.19.0.9"}}
admin DELETE subnets/<range>
admin DELETE networks/<spare>
admin PUT networks/<spare> {"network": {"router:external": false}}
c POST ports {"port": {"network_id": "<home>"}}
c POST ports {"port": {"network_id": "<public>"}}
c POST lbaas/loadbalancers {"loadbalancer": {"vip_subnet_id": "<sub>"}}
admin PUT quotas/c {"quota": {"port": 0, "force": false}}
"#;

struct Start {
    store: Store,
    ids: BTreeMap<&'static str, String>,
}

#[derive(Clone, Copy, Debug)]
enum Timing {
    InTurn,
    OneServer,
    /// Both decide before either saves.
    TwoServers,
}

impl Start {
    fn new(rig: &mut Rig) -> Self {
        let mut start =
            Self { store: Store::default(), ids: [("public", rig.public.clone())].into() };
        for (name, line) in START.lines().filter_map(|it| it.split_once(" = ")) {
            let write = rig.prepare(0, start.write(line));
            let response = rig.run(0, write).response;
            assert!(response.is_success(), "{line}");
            start.ids.extend(member(&response.body)["id"].as_str().map(|id| (name, id.into())));
        }
        Self { store: rig.store.clone(), ..start }
    }

    fn write(&self, line: &str) -> Write {
        let line = self
            .ids
            .iter()
            .fold(line.to_owned(), |line, (name, id)| line.replace(&format!("<{name}>"), id));
        let words = Vec::from_iter(line.splitn(4, ' '));
        let body = words.get(3).map_or(Value::Null, |it| serde_json::from_str(it).unwrap());
        write(words[0], words[1], words[2], body, None)
    }

    /// Which of the two succeed, and what then exists.
    fn play(&self, rig: &mut Rig, lines: [&str; 2], timing: Timing) -> ([bool; 2], Vec<String>) {
        rig.store = self.store.clone();
        rig.servers = (0..3).map(|index| rig.boot(index)).collect();
        rig.pass(50);
        rig.confirm(&GATEWAYS);
        let prepare = |rig: &mut Rig, line| rig.prepare(0, self.write(line));
        let answers = match timing {
            Timing::InTurn => lines.map(|line| {
                refresh(rig);
                let write = prepare(rig, line);
                rig.run(0, write)
            }),
            Timing::OneServer => lines
                .map(|it| prepare(rig, it))
                .map(|it| rig.submit(0, it))
                .map(|it| rig.finish(0, it)),
            Timing::TwoServers => {
                let [first, second] = lines.map(|it| prepare(rig, it));
                let decided = [(1, first), (2, second)].map(|(server, write)| {
                    rig.feed(server);
                    (server, rig.submit(server, write), rig.poll(server))
                });
                decided.map(|(server, number, steps)| {
                    rig.execute(server, steps);
                    rig.finish(server, number)
                })
            }
        };
        refresh(rig);
        (answers.map(|it| it.response.is_success()), self.summary(rig))
    }

    /// Each resource, by the named ones that it shows. New ids and addresses are drawn at random.
    fn summary(&self, rig: &mut Rig) -> Vec<String> {
        let (mut all, mut addresses) = (Vec::new(), 0);
        for path in
            ["floatingips", "ports", "routers", "security-group-rules", "rbac-policies", "networks"]
        {
            for row in rig.get("admin", path).as_array().unwrap() {
                let text = row.to_string();
                let names =
                    Vec::from_iter(self.ids.iter().filter(|it| text.contains(it.1)).map(|it| it.0));
                all.push(json!([path, row["project_id"], names]).to_string());
                addresses += row["fixed_ips"].to_string().matches("\"198.1").count();
            }
        }
        let usage = rig.servers[0].cache.view().pool_usage();
        assert_eq!(
            usage.unavailable - usage.resting,
            addresses,
            "the claims are not those of the ports"
        );
        all.sort();
        all
    }
}

fn refresh(rig: &mut Rig) {
    while let Some(write) = rig.refreshes(0).pop() {
        assert!(rig.run(0, write).response.is_success());
    }
}

#[test]
fn two_requests_at_once_end_as_one_of_their_orders_does() {
    let mut rig = shared().0;
    let (start, lines) = (Start::new(&mut rig), Vec::from_iter(REQUESTS.trim().lines()));
    let mut wrong = Vec::new();
    for (at, &one) in lines.iter().enumerate() {
        for &other in &lines[at..] {
            let orders = [[one, other], [other, one]];
            let serial = orders.map(|it| start.play(&mut rig, it, Timing::InTurn));
            for (at, timing) in [0, 1]
                .into_iter()
                .flat_map(|at| [(at, Timing::OneServer), (at, Timing::TwoServers)])
            {
                let ([first, second], state) = start.play(&mut rig, orders[at], timing);
                let is_like =
                    |at: usize, successes| serial[at].0 == successes && serial[at].1 == state;
                if !is_like(at, [first, second]) && !is_like(1 - at, [second, first]) {
                    wrong.push(format!("{timing:?} {:?}: {:?}", [first, second], orders[at]));
                }
            }
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}
