//! Reads back everything at the end, and holds it against the API's earlier answers.

use std::{collections::BTreeMap, time::Duration};

use ipnet::Ipv4Net;
use meshgate_client::{Error, Request};
use meshgate_workload::{TenantIx, route_of};
use serde::Deserialize;

use super::{Tenancy, ledger::Thing};

/// The store may still be recovering from a fault that lasted to the end.
const PATIENCE: Duration = Duration::from_secs(60);
const FIELDS: &str = "fields=description&fields=binding:host_id&fields=port_id&fields=routes";

/// As much of any listed object as is compared.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Listed {
    description: String,
    #[serde(rename = "binding:host_id", alias = "port_id")]
    state: Option<String>,
    routes: Vec<Route>,
}

#[derive(Deserialize)]
struct Route {
    destination: Ipv4Net,
}

impl Tenancy {
    /// Whether a read succeeds now, which takes an API server and a majority of the store.
    pub async fn can_read(&self) -> bool {
        let request = Request::get(format!("/v2.0/networks/{}?fields=id", self.public_network));
        self.servers.attempt(0, &request).await.into_result().is_ok()
    }

    /// Adds whatever contradicts an answer to the journal.
    pub async fn check_history(&self) {
        let listed = self.list_all().await;
        let mut found = self.journal.lock().contradictions.clone();
        match listed {
            Ok(listed) => self.ledger.lock().compare(&listed, &mut found),
            Err(error) => found.lost_writes.add(|| format!("nothing can be read back: {error}")),
        }
        self.journal.lock().contradictions = found;
    }

    async fn list_all(&self) -> Result<BTreeMap<String, Vec<String>>, Error> {
        let tenants = 0..self.plan.tenants.len() as TenantIx;
        let routers: BTreeMap<_, _> =
            tenants.map(|tenant| (Thing::Router(tenant).label(), tenant)).collect();
        let client = self.servers.client.with_timeout(PATIENCE);
        let mut all = BTreeMap::<_, Vec<_>>::new();
        for collection in [
            "networks",
            "subnets",
            "security-groups",
            "security-group-rules",
            "routers",
            "ports",
            "floatingips",
        ] {
            let list = Request::get(format!("/v2.0/{collection}?{FIELDS}"));
            let reply = client.settle(0, &list, PATIENCE).await.into_result()?;
            for object in reply.json::<BTreeMap<String, Vec<Listed>>>()?.into_values().flatten() {
                if let Some(&tenant) = routers.get(&object.description) {
                    for route in
                        object.routes.iter().filter_map(|route| route_of(route.destination.addr()))
                    {
                        all.entry(Thing::Route(tenant, route).label())
                            .or_default()
                            .push(String::new());
                    }
                }
                all.entry(object.description).or_default().push(object.state.unwrap_or_default());
            }
        }
        Ok(all)
    }
}
