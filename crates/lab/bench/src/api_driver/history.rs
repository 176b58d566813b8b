//! Reads back everything at the end, and compares it with the API's earlier answers.

use std::{
    collections::{BTreeMap, HashMap},
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use ipnet::IpNet;
use meshgate_client::Request;
use meshgate_guests::Findings;
use meshgate_model::TenantId;
use meshgate_wire::digest::Digests;
use meshgate_workload::{ipv4_of, route_of};
use parking_lot::Mutex;
use serde_json::{Value, json, value::RawValue};
use tokio::task::JoinSet;
use uuid::Uuid;

use super::{ApiDriver, digests::StoredTables, expected::Resource, writer::id_of};

/// The store may still be recovering from a fault that lasted to the end.
const TIMEOUT: Duration = Duration::from_secs(60);
const OBJECTS_PER_PAGE: usize = 10_000;
/// Each collection, and what is read of its objects besides their ids and descriptions.
const COMPARED: [(&str, &str); 7] = [
    ("networks", "name"),
    (
        "subnets",
        "network_id ip_version cidr gateway_ip ipv6_ra_mode ipv6_address_mode subnetpool_id",
    ),
    ("security-groups", "name"),
    (
        "security-group-rules",
        "security_group_id direction ethertype protocol port_range_min port_range_max \
         remote_ip_prefix remote_group_id",
    ),
    ("routers", "name external_gateway_info routes"),
    (
        "ports",
        "name network_id mac_address fixed_ips security_groups device_owner binding:host_id \
         allowed_address_pairs",
    ),
    ("floatingips", "floating_network_id floating_ip_address port_id"),
];
/// Where the ports are in that list. Their floating IPs must follow them.
const FIRST_OF_PORTS: usize = 5;

/// What the API lists at the end.
#[derive(Default)]
struct Listing {
    /// The state of each object, by its label.
    states: BTreeMap<String, Vec<String>>,
    /// Objects with a field that is not as it was saved.
    different: Findings,
}

impl Listing {
    fn note(&mut self, label: String, state: &str) {
        self.states.entry(label).or_default().push(state.to_owned());
    }

    fn merge(&mut self, other: Self) {
        for (label, states) in other.states {
            self.states.entry(label).or_default().extend(states);
        }
        self.different.merge(other.different);
    }
}

impl ApiDriver {
    /// Whether a read succeeds now, which takes an API server and a majority of the store.
    pub async fn can_read(&self) -> bool {
        let request = Request::get(format!("/v2.0/networks/{}?fields=id", self.public_network));
        self.servers.attempt(0, &request).await.1.into_result().is_ok()
    }

    /// Adds whatever contradicts an answer to the journal. Returns what the agents must hold, if all
    /// could be read. `tunnels` has each host's tunnel address, by its name.
    pub async fn check_history(
        self: &Arc<Self>,
        tunnels: HashMap<String, SocketAddr>,
    ) -> Option<BTreeMap<TenantId, Digests>> {
        let stored = Arc::new(Mutex::new(StoredTables::new(tunnels)));
        let listed = self.list_all(&stored).await;
        let is_whole = listed.is_ok();
        let mut found = self.journal.lock().contradictions.clone();
        match listed {
            Ok(listed) => {
                self.expected.lock().compare(&listed.states, &mut found);
                found.lost_writes.merge(listed.different);
            }
            Err(error) => found.lost_writes.add(|| format!("nothing can be read back: {error}")),
        }
        self.journal.lock().contradictions = found;
        is_whole.then(|| std::mem::take(&mut stored.lock().tenants))
    }

    /// Makes a write that concerns no VM. Returns whether it was saved.
    pub async fn touch(&self, nth: u32) -> bool {
        let body = json!({"network": {"description": format!("touch {nth}")}});
        self.servers
            .client
            .call(Request::put(format!("/v2.0/networks/{}", self.public_network), &body))
            .await
            .is_ok()
    }

    /// Two servers each list about half of the objects.
    async fn list_all(self: &Arc<Self>, stored: &Arc<Mutex<StoredTables>>) -> Result<Listing> {
        let resources = Arc::new(HashMap::from_iter(self.expected.lock().ids()));
        let (mut first, second) = tokio::try_join!(
            self.list_some(0, &COMPARED[..FIRST_OF_PORTS], &resources, stored),
            self.list_some(1, &COMPARED[FIRST_OF_PORTS..], &resources, stored),
        )?;
        first.merge(second);
        Ok(first)
    }

    /// Each page is compared on a thread of its own, while the next is read.
    async fn list_some(
        self: &Arc<Self>,
        server: usize,
        collections: &[(&'static str, &str)],
        resources: &Arc<HashMap<Uuid, Resource>>,
        stored: &Arc<Mutex<StoredTables>>,
    ) -> Result<Listing> {
        let (client, mut whole) = (self.servers.client.with_timeout(TIMEOUT), Listing::default());
        for &(collection, fields) in collections {
            let fields = fields.split(' ').collect::<Vec<_>>().join("&fields=");
            let first =
                format!("fields=id&fields=description&fields={fields}&limit={OBJECTS_PER_PAGE}");
            let (mut next, mut pages) = (Some(first), JoinSet::new());
            let name = collection.replace('-', "_");
            while let Some(query) = next {
                let request = Request::get(format!("/v2.0/{collection}?{query}"));
                let reply = client.settle(server, &request, TIMEOUT).await.into_result()?;
                next = next_query(&reply.body, &name)?;
                let (driver, stored, resources, name) =
                    (self.clone(), stored.clone(), resources.clone(), name.clone());
                pages.spawn_blocking(move || {
                    let (page, mut listing) = (reply.json::<Value>()?, Listing::default());
                    for object in list(&page[&name]) {
                        let resource = id_of(object).and_then(|id| resources.get(&id).copied());
                        driver.note_listed(object, resource, &mut listing);
                        stored.lock().note(collection, object);
                    }
                    anyhow::Ok(listing)
                });
            }
            for listing in pages.join_all().await {
                whole.merge(listing?);
            }
        }
        Ok(whole)
    }

    /// `resource` is what was saved under the object's id, if anything was.
    fn note_listed(&self, object: &Value, resource: Option<Resource>, listing: &mut Listing) {
        let label = match resource {
            // The API made it, so it has no label.
            Some(rule @ Resource::DefaultEgress(..)) => rule.label(),
            _ => object["description"].as_str().unwrap_or_default().to_owned(),
        };
        let state = object["binding:host_id"].as_str().or(object["port_id"].as_str());
        listing.note(label, state.unwrap_or_default());
        let Some(resource) = resource else { return };
        let Some(mut wanted) = self.as_saved(resource) else { return };
        match resource {
            Resource::Router(tenant) => {
                for listed in list(&object["routes"]) {
                    let destination = listed["destination"].as_str().and_then(|it| it.parse().ok());
                    let route = destination.and_then(|it| match it {
                        IpNet::V4(range) => route_of(range.addr()),
                        IpNet::V6(range) => route_of(ipv4_of(range.addr())),
                    });
                    if let Some(route) =
                        route.filter(|&it| self.route_fields(tenant, it) == *listed)
                    {
                        listing.note(Resource::Route(tenant, route).label(), "");
                    }
                }
            }
            Resource::Port(vm) if self.plan.vm(vm).joins.is_some() => {
                let with_further = json!(self.groups(vm, true));
                if agrees(&with_further, &object["security_groups"]) {
                    listing.note(Resource::Member(vm).label(), "");
                    wanted["security_groups"] = with_further;
                }
            }
            _ => {}
        }
        if !agrees(&wanted, object) {
            listing
                .different
                .add(|| format!("{resource:?} was saved as {wanted}, but is {object}"));
        }
    }

    /// The fields that no later write changes. `ExpectedState` tracks the others.
    fn as_saved(&self, resource: Resource) -> Option<Value> {
        let mut fields = match resource {
            Resource::Floating(floating) => self.floating_fields(floating),
            _ => self.creation(resource)?.fields,
        };
        if let Resource::Port(vm) = resource
            && self.plan.is_dual_stack()
        {
            let slaac = self.plan.ipv6(self.plan.vm(vm).tenant, self.plan.vm(vm).address);
            fields["fixed_ips"].as_array_mut()?.push(json!({"ip_address": slaac}));
        }
        let all = fields.as_object_mut()?;
        all.remove("binding:host_id");
        // What was left out must not have appeared.
        let (absent, nothing) = match resource.nouns().1 {
            "security_group_rule" => (&["remote_ip_prefix", "remote_group_id"][..], Value::Null),
            "port" => (&["allowed_address_pairs"][..], json!([])),
            _ => (&[][..], Value::Null),
        };
        absent.iter().for_each(|&key| _ = all.entry(key).or_insert(nothing.clone()));
        Some(fields)
    }
}

/// The query of the page that follows this one. It skips the objects, which takes a fraction of the time of parsing them.
fn next_query(page: &[u8], name: &str) -> Result<Option<String>> {
    let page: HashMap<&str, &RawValue> = serde_json::from_slice(page)?;
    let Some(links) = page.get(&*format!("{name}_links")) else { return Ok(None) };
    let links: Vec<Value> = serde_json::from_str(links.get())?;
    let next = links.iter().find(|it| it["rel"] == "next");
    Ok(next.and_then(|it| Some(it["href"].as_str()?.split_once('?')?.1.to_owned())))
}

pub(super) fn list(value: &Value) -> &[Value] {
    value.as_array().map_or(&[], Vec::as_slice)
}

/// Whether `found` has all that is `wanted`. An object may have more fields. A list may be in any
/// order.
fn agrees(wanted: &Value, found: &Value) -> bool {
    match wanted {
        Value::Object(fields) => fields.iter().all(|(key, value)| agrees(value, &found[key])),
        Value::Array(items) => {
            let is_listed = |item| list(found).iter().any(|other| agrees(item, other));
            items.len() == list(found).len() && items.iter().all(is_listed)
        }
        _ => wanted == found,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_field_that_differs_is_noticed() {
        let wanted = json!({"groups": ["a", "b"], "ips": [{"ip": 1}], "remote": null});
        for (found, is_same) in [
            (json!({"groups": ["b", "a"], "ips": [{"ip": 1, "mac": 2}], "status": "UP"}), true),
            (json!({"groups": ["a"], "ips": [{"ip": 1}]}), false),
            (json!({"groups": ["a", "b", "c"], "ips": [{"ip": 1}]}), false),
            (json!({"groups": ["a", "b"], "ips": [{"ip": 2}]}), false),
            (json!({"groups": ["a", "b"], "ips": [{"ip": 1}], "remote": "c"}), false),
        ] {
            assert_eq!(agrees(&wanted, &found), is_same, "{found}");
        }
    }
}
