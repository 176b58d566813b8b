//! What must hold of the API's answers after any requests. It asks only as a client could.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value, json};

use crate::harness::{Api, text};

/// These repeat another resource's attributes, or are statuses. They change without a new revision.
const BORROWED: [&str; 8] = [
    "operating_status",
    "port_details",
    "provisioning_status",
    "pvlan_type",
    "qos_network_policy_id",
    "router:external",
    "shared",
    "status",
];

/// Each list by its path, as an admin sees it.
#[derive(Default)]
pub struct Lists(BTreeMap<String, Vec<Value>>);

fn list(api: &mut Api, path: &str) -> Vec<Value> {
    let reply = api.sign_in("admin").get(path);
    let rows = reply.as_object().unwrap().iter().find(|it| !it.0.ends_with("_links"));
    rows.unwrap().1.as_array().unwrap().clone()
}

fn ids<'a>(rows: impl IntoIterator<Item = &'a Value>) -> Vec<String> {
    rows.into_iter().map(|it| text(&it["id"])).collect()
}

impl Lists {
    pub fn read(api: &mut Api) -> Self {
        let (mut lists, endpoints) = (BTreeMap::<_, Vec<_>>::new(), meshgate_neutron::endpoints());
        for path in endpoints.iter().filter_map(|it| it.strip_prefix("DELETE ")?.strip_suffix("/*"))
        {
            let paths = match path.split_once("/*/") {
                Some((_, "bindings")) => Vec::new(),
                Some((outer, _)) => {
                    ids(&lists[outer]).iter().map(|id| path.replace('*', id)).collect()
                }
                None => vec![path.to_owned()],
            };
            lists.extend(paths.into_iter().map(|path| (path.clone(), list(api, &path))));
        }
        Self(lists)
    }

    pub fn rows(&self) -> impl Iterator<Item = (&str, &Value)> {
        self.0.iter().flat_map(|(path, rows)| rows.iter().map(move |it| (&**path, it)))
    }

    /// Every id that is shown is listed itself, and whatever reads otherwise than `before` has a higher revision.
    pub fn check(&self, before: &Self, request: &str) {
        let listed = BTreeSet::from_iter(ids(self.rows().map(|it| it.1)));
        let earlier = BTreeMap::from_iter(before.rows().map(|(_, it)| (it["id"].as_str(), it)));
        for (_, row) in self.rows() {
            let old = earlier.get(&row["id"].as_str());
            let old =
                old.filter(|it| it["revision_number"].as_u64() >= row["revision_number"].as_u64());
            for (name, value) in row.as_object().unwrap() {
                // A client may leave any text there.
                for id in crate::generated::ids_in(&value.to_string())
                    .iter()
                    .filter(|_| name != "device_id")
                {
                    assert!(
                        listed.contains(&id.uuid().to_string()),
                        "{request}: {name} of {row} is gone"
                    );
                }
                if let Some(old) =
                    old.filter(|it| it["revision_number"].is_u64() && !BORROWED.contains(&&**name))
                {
                    assert_eq!(old[name], *value, "{request}: {name} of {row} has no new revision");
                }
            }
        }
    }

    /// Filters and pages give what the whole lists imply, and quotas count what those have.
    pub fn check_queries(&self, api: &mut Api) {
        for (path, rows) in &self.0 {
            for (name, value) in rows.last().into_iter().flat_map(|it| it.as_object().unwrap()) {
                let shown = value.as_str().map_or_else(|| value.to_string(), String::from);
                let is_plain =
                    shown.chars().all(|it| it.is_ascii_alphanumeric() || ".:/-_".contains(it));
                if is_plain && !value.is_null() && !shown.is_empty() {
                    let found = ids(&list(api, &format!("{path}?{name}={shown}")));
                    let equal = ids(rows.iter().filter(|it| it[name] == *value));
                    // Some values have several spellings.
                    let is_exact = !["remote_ip_prefix", "protocol"].contains(&&**name);
                    let agrees = if is_exact {
                        found == equal
                    } else {
                        equal.iter().all(|it| found.contains(it))
                    };
                    assert!(agrees, "{path}?{name}={shown} finds {found:?}, and not {equal:?}");
                }
            }
            let mut paged = list(api, &format!("{path}?limit=3"));
            while let Some(last) = paged.last()
                && let page @ [_, ..] =
                    &list(api, &format!("{path}?limit=3&marker={}", text(&last["id"])))[..]
            {
                paged.extend_from_slice(page);
            }
            assert_eq!(paged, *rows);
        }
        for project in ["alice", "bob"] {
            let quotas = api.get(&format!("quotas/{project}/details"))["quota"].take();
            for (name, quota) in quotas.as_object().unwrap() {
                let stem = name.replace('_', "").replace("policy", "policie") + "s";
                let is_its = |path: &str| path.rsplit('/').next().unwrap().replace('-', "") == stem;
                if self.0.keys().any(|it| is_its(it)) {
                    let own = self
                        .rows()
                        .filter(|(path, it)| is_its(path) && it["project_id"] == project);
                    assert_eq!(quota["used"], own.count(), "{name} of {project}");
                }
            }
        }
    }
}

/// Deletes everything, in whichever order works.
pub fn delete_all(api: &mut Api) {
    let mut left = usize::MAX;
    while left > 0 {
        let lists = Lists::read(api);
        let count = lists.rows().count();
        assert!(
            count < std::mem::replace(&mut left, count),
            "these stay: {:#?}",
            Vec::from_iter(lists.rows())
        );
        for (_, router) in
            lists.rows().filter(|it| it.0 == "routers" && it.1["routes"] != json!([]))
        {
            api.set("router", &text(&router["id"]), json!({"routes": []}));
        }
        for (_, trunk) in lists.rows().filter(|it| it.0 == "trunks") {
            api.set("trunk", &text(&trunk["id"]), json!({"admin_state_up": true}));
        }
        for (path, row) in lists.rows() {
            if row["device_owner"] == "network:router_interface" {
                let line =
                    format!("PUT routers/{}/remove_router_interface", text(&row["device_id"]));
                api.send(&line, &json!({"port_id": row["id"]}));
            } else {
                api.send(&format!("DELETE {path}/{}", text(&row["id"])), &Value::Null);
            }
        }
    }
}
