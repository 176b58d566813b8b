//! Random requests from three tenants and an admin, a third of them damaged on purpose.
//!
//! The harness checks each write. Here: nothing panics, no answer is a 5xx, a member changes only
//! its own tenant, and no answer shows a member an id that it may not see.

use std::collections::{BTreeMap, BTreeSet};

use meshgate_model::{ObjectRef, TenantId};
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use serde_json::{Value, json};

use crate::{
    audit::{self, Lists},
    harness::{Api, Routed},
};

const SEEDS: u64 = 200;
const AUDITED_SEEDS: u64 = 30;
const STEPS: usize = 600;

/// A request a line. `<kind>` is an id of that kind; `#` is a small number.
const TEMPLATES: &str = include_str!("../../../../../tests/clients/requests.txt");

/// For the runs in which alice and bob use each other's resources. They get the other templates for these kinds too.
const SHARING: &str = r#"
POST rbac-policies {"rbac_policy": {"object_type": "network", "object_id": "<network>", "action": "access_as_shared", "target_tenant": "$other"}}
POST rbac-policies {"rbac_policy": {"object_type": "network", "object_id": "<network>", "action": "access_as_external", "target_tenant": "$other"}}
POST rbac-policies {"rbac_policy": {"object_type": "security_group", "object_id": "<security_group>", "action": "access_as_shared", "target_tenant": "$other"}}
PUT rbac-policies/<rbac_policy> {"rbac_policy": {"target_tenant": "*"}}
DELETE rbac-policies/<rbac_policy>
POST ports {"port": {"network_id": "<public>"}}
PUT ports/<port> {"port": {"security_groups": ["<security_group>"]}}
"#;

struct Generator {
    random: StdRng,
    shares: bool,
    /// The ids that exist, by project and kind.
    ids: BTreeMap<(String, String), Vec<String>>,
}

impl Generator {
    /// One of everything, so that deep states are reached early.
    fn furnish(&mut self, api: &mut Api, project: &str) {
        let Routed { network, subnet, router } = api.routed("10.1.0.0/24");
        let port = api.port(&network);
        let ip = api.create("floatingip", json!({"floating_network_id": api.public}));
        let line = format!("POST floatingips/{ip}/port_forwardings");
        let fields = json!({"internal_port_id": port, "external_port": 1, "internal_port": 1});
        self.remember(&line, &api.ok(&line, json!({"port_forwarding": fields})));
        api.sign_in("admin").ok(
            &format!("PUT ports/{port}"),
            json!({"port": {"binding:host_id": "host-1", "device_owner": "compute:nova"}}),
        );
        api.ok(&format!("POST ports/{port}/bindings"), json!({"binding": {"host": "host-2"}}));
        if self.shares {
            let group = api.sign_in(project).create("security_group", json!({}));
            for (kind, id) in [("network", &network), ("security_group", &group)] {
                api.share(kind, id, other(project));
            }
            self.ids.insert((project.into(), "security_group".into()), vec![group]);
        }
        let kinds = ["network", "subnet", "router", "port", "floatingip"];
        for (kind, id) in kinds.into_iter().zip([network, subnet, router, port, ip]) {
            self.ids.insert((project.into(), kind.into()), vec![id]);
        }
    }

    fn fill(&mut self, template: &str, project: &str, public: &str) -> String {
        let mut text = template.replace("<public>", public);
        while let Some((before, rest)) = text.split_once('<') {
            let (kind, after) = rest.split_once('>').unwrap();
            let (other, odds) = if self.shares { (other(project), 3) } else { ("bob", 12) };
            let owner = if self.random.random_ratio(1, odds) { other } else { project };
            let ids = self.ids.get(&(owner.into(), kind.into())).map_or(&[][..], Vec::as_slice);
            // The oldest few, so that requests meet on the same resources.
            let id =
                ids[..ids.len().min(4)].choose(&mut self.random).map_or(public, String::as_str);
            text = format!("{before}{id}{after}");
        }
        let number = |c| if c == '#' { self.random.random_range('1'..='3') } else { c };
        text.chars().map(number).collect()
    }

    fn damage(&mut self, value: &mut Value) {
        let children: Vec<_> = match value {
            Value::Array(items) => items.iter_mut().collect(),
            Value::Object(map) => map.values_mut().collect(),
            _ => Vec::new(),
        };
        if !children.is_empty() && self.random.random_ratio(9, 10) {
            let at = self.random.random_range(0..children.len());
            return self.damage(children.into_iter().nth(at).unwrap());
        }
        let junk = json!([
            null, true, -1, 0, 65536, 1e300, u64::MAX, "", "é".repeat(300), "0.0.0.0", "0.0.0.0/0",
            "255.255.255.255", "255.255.255.255/32", "::/0", "10.1.0.0/33", "9:1", "0:65535",
            [], [[]], [{}], {}, {"": null}, "00000000-0000-8000-8000-000000000000"
        ]);
        *value = junk.as_array().unwrap().choose(&mut self.random).unwrap().clone();
    }

    /// Takes the ids from the lists, and so also has those of VIPs' ports, interfaces and nested resources.
    fn remember_all(&mut self, lists: &Lists) {
        self.ids.clear();
        for (path, row) in lists.rows() {
            let kind =
                path.rsplit('/').next().unwrap().replace('-', "_").replace("policies", "policys");
            let project = if row["project_id"] == "bob" { "bob" } else { "alice" };
            if row["project_id"] != "admin" && row["project_id"] != "" {
                let key = (project.into(), kind.strip_suffix('s').unwrap().into());
                self.ids.entry(key).or_default().push(row["id"].as_str().unwrap().into());
            }
        }
    }

    fn remember(&mut self, line: &str, reply: &Value) {
        for (kind, made) in
            reply.as_object().into_iter().flatten().filter(|_| line.starts_with("POST"))
        {
            if let (Some(project), Some(id)) = (made["project_id"].as_str(), made["id"].as_str()) {
                self.ids.entry((project.into(), kind.clone())).or_default().push(id.into());
            }
        }
    }
}

fn other(project: &str) -> &'static str {
    if project == "bob" { "alice" } else { "bob" }
}

pub fn ids_in(text: &str) -> BTreeSet<ObjectRef> {
    let words = text.split(|c: char| !c.is_ascii_hexdigit() && c != '-');
    words.filter_map(|word| ObjectRef::from_uuid(word.parse().ok()?)).collect()
}

/// Returns the templates that succeeded at least once.
fn run(seed: u64, templates: &[&'static str], shares: bool) -> BTreeSet<&'static str> {
    let mut api = Api::new();
    api.cloud.mark(&["a", "b"]);
    let public = ids_in(&api.get("networks").to_string());
    let mut generator =
        Generator { random: StdRng::seed_from_u64(seed), shares, ids: BTreeMap::new() };
    if shares {
        let public = api.public.clone();
        api.sign_in("admin").share("network", &public, "*");
    }
    let mut succeeded = BTreeSet::new();
    // An admin may give a port or a rule any project's group, and that then shows that id.
    let mut told = BTreeSet::new();
    for project in ["alice", "bob"] {
        generator.furnish(api.sign_in(project), project);
    }
    for _ in 0..STEPS {
        let project = *["alice", "alice", "bob"].choose(&mut generator.random).unwrap();
        let caller = *[project, project, "admin", "auditor"].choose(&mut generator.random).unwrap();
        let template = *templates.choose(&mut generator.random).unwrap();
        let request = generator
            .fill(template, project, &api.public)
            .replace("$project", project)
            .replace("$other", other(project));
        let (line, body) = request.split_once(" {").map_or((&*request, "}"), |parts| parts);
        let mut body: Value = serde_json::from_str(&format!("{{{body}")).unwrap();
        if generator.random.random_ratio(1, 3) {
            generator.damage(&mut body);
        }
        // The admin leaves the external network alone, which the rest of the run needs.
        let is_barred =
            request.contains(&api.public) || !shares && body["network"]["shared"] == true;
        let caller = if caller == "admin" && is_barred { project } else { caller };
        let (status, reply) = api.sign_in(caller).send(line, &body);
        assert!(status < 500, "seed {seed}: {line} {body} gave {reply}");
        if let Some(change) = api.change.as_ref().filter(|_| caller == "admin") {
            let groups = ids_in(&format!(
                "{} {} {}",
                body["security_group_rule"]["remote_address_group_id"],
                body["security_group_rule"]["remote_group_id"],
                body["port"]["security_groups"]
            ));
            told.extend(groups.into_iter().map(|id| (change.tenant, id)));
        }
        if caller != "admin" && !shares {
            let own = TenantId::of_project(if caller == "auditor" { "alice" } else { caller });
            assert!(api.change.as_ref().is_none_or(|change| change.tenant == own));
            let sent = ids_in(&format!("{line} {body}"));
            let may_see = |id: &ObjectRef| {
                let is_anothers = id.tenant != own && api.cloud.tenants.contains_key(&id.tenant);
                !is_anothers
                    || public.contains(id)
                    || told.contains(&(own, *id))
                    || status >= 400 && sent.contains(id)
            };
            assert!(
                ids_in(&reply.to_string()).iter().all(may_see),
                "seed {seed}: {line} gave {reply}"
            );
        }
        if status < 300 {
            succeeded.insert(template);
            generator.remember(line, &reply);
            let exists = |id: &String| {
                let id = ObjectRef::from_uuid(id.parse().unwrap()).unwrap();
                api.cloud.tenants[&id.tenant].resource(id.id).is_some()
            };
            generator.ids.values_mut().for_each(|ids| ids.retain(exists));
        }
    }
    succeeded
}

#[test]
fn no_request_panics_leaks_or_leaves_a_tenant_inconsistent() {
    let is_request = |line: &&str| line.starts_with(char::is_uppercase);
    let templates: Vec<_> = TEMPLATES.lines().filter(is_request).collect();
    run_all(SEEDS, &templates, false);
}

#[test]
fn no_request_between_projects_that_share_leaves_a_copy_wrong() {
    let kinds = ["networks", "subnets ", "ports", "security-group", "floatingips", "routers"];
    let is_chosen = |line: &&str| {
        line.split_once(' ').is_some_and(|(method, path)| {
            ["POST", "PUT", "DELETE"].contains(&method)
                && kinds.iter().any(|it| path.starts_with(it))
                && !path.contains("<subnetpool>")
        })
    };
    run_all(
        SEEDS / 4,
        &Vec::from_iter(TEMPLATES.lines().filter(is_chosen).chain(SHARING.trim().lines())),
        true,
    );
}

fn run_all(seeds: u64, templates: &[&'static str], shares: bool) {
    let succeeded: BTreeSet<_> = (0..seeds).flat_map(|seed| run(seed, templates, shares)).collect();
    let never: Vec<_> = templates
        .iter()
        .filter(|it| !succeeded.contains(*it) && (!shares || SHARING.contains(*it)))
        .collect();
    assert!(never.is_empty(), "these were always refused, so they tested little: {never:#?}");
}

fn all_templates() -> Vec<&'static str> {
    let lines =
        [TEMPLATES, SHARING, include_str!("templates.txt")].into_iter().flat_map(str::lines);
    lines.filter(|line| line.starts_with(char::is_uppercase)).collect()
}

#[test]
fn every_write_and_every_action_has_a_template() {
    let shape = |template: &str| {
        let line =
            template.split(" {").next().unwrap().trim_end_matches(" !").split('=').next().unwrap();
        let (path, flag) = line.split_at(line.find('?').unwrap_or(line.len()));
        let blank =
            |it| if str::starts_with(it, '<') || str::ends_with(it, '#') { "*" } else { it };
        Vec::from_iter(path.split('/').map(blank)).join("/") + flag
    };
    let (known, mut all) = (
        BTreeSet::from_iter(all_templates().into_iter().map(shape)),
        meshgate_neutron::endpoints(),
    );
    // The audit reads each list that has a POST.
    all.retain(|it| !known.contains(it) && !known.contains(&it.replace("GET", "POST")));
    assert_eq!(all, [""; 0]);
}

#[test]
fn after_any_requests_the_answers_agree_with_each_other_and_all_can_be_deleted() {
    let templates = all_templates();
    let mut unused = BTreeSet::from_iter(templates.iter().filter(|it| !it.ends_with('!')));
    let posts = Vec::from_iter(templates.iter().filter(|it| it.starts_with("POST")));
    for seed in 0..AUDITED_SEEDS {
        let (mut api, random) = (Api::new(), StdRng::seed_from_u64(seed));
        api.cloud.mark(&["a", "b"]);
        let mut generator = Generator { random, shares: true, ids: BTreeMap::new() };
        for project in ["alice", "bob"] {
            generator.furnish(api.sign_in(project), project);
        }
        let (mut lists, public) = (Lists::default(), api.public.clone());
        api.sign_in("admin").share("network", &public, "*");
        for step in 0..posts.len() + STEPS {
            let random = &mut generator.random;
            // First one of everything.
            let (template, project, caller) = match posts.get(step) {
                Some(&post) => (post, "alice", "admin"),
                None => {
                    let project = *["alice", "alice", "bob"].choose(random).unwrap();
                    (
                        templates.choose(random).unwrap(),
                        project,
                        *[project, "admin"].choose(random).unwrap(),
                    )
                }
            };
            let request = generator.fill(template.trim_end_matches(" !"), project, &public);
            let request = request.replace("$project", project).replace("$other", other(project));
            let (line, body) = request.split_once(" {").unwrap_or((&request, "}"));
            let body = serde_json::from_str(&format!("{{{body}")).unwrap();
            let mut status = api.sign_in(project).send(line, &body).0;
            if status >= 400 && !request.contains(&public) {
                status = api.sign_in(caller).send(line, &body).0;
            }
            assert!(status < 500 || status == 501, "seed {seed}: {request}");
            if status < 300 {
                unused.remove(template);
            }
            if api.change.is_some() {
                let before = std::mem::replace(&mut lists, Lists::read(&mut api));
                lists.check(&before, &format!("seed {seed}: {request}"));
                generator.remember_all(&lists);
            }
        }
        lists.check_queries(&mut api);
        audit::delete_all(&mut api);
    }
    unused.retain(|it| !TEMPLATES.contains(**it) && !SHARING.contains(**it));
    assert!(unused.is_empty(), "these were always refused, so they tested little: {unused:#?}");
}
