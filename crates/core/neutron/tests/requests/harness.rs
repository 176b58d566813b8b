//! Sends requests as the API server would, one draft each.

use meshgate_model::{self as model, Change, ObjectRef, TenantId};
use meshgate_neutron::{
    Caller, Catalog, Cloud, Draft, Edit, Request, Response, Role, Site, Tenant, due_proxies,
    mending, read, sharing,
    state::{FloatingIp, Key, Kind, Port},
    tend_proxies,
};
use serde_json::{Value, json};

use crate::{
    cloud::{Addresses, Memory},
    consistency,
};

pub struct Api {
    pub cloud: Memory,
    /// The id of the external network.
    pub public: String,
    /// What the last request stored.
    pub change: Option<Change>,
    pub if_match: Option<&'static str>,
    caller: Caller,
}

/// A network with a subnet, on a router with a gateway.
pub struct Routed {
    pub network: String,
    pub subnet: String,
    pub router: String,
}

impl Api {
    /// A cloud with one external network, in which `alice` is signed in.
    pub fn new() -> Self {
        let mut api = Self {
            cloud: Memory::default(),
            public: String::new(),
            change: None,
            if_match: None,
            caller: Caller::new("admin", Role::Admin),
        };
        api.public = api.create("network", json!({"name": "public", "router:external": true}));
        api.subnet(&api.public.clone(), "198.18.0.0/15");
        api.sign_in("alice");
        api
    }

    /// `admin` is an admin, `octavia` a service, `auditor` a reader in `alice`, and any other name a member.
    pub fn sign_in(&mut self, name: &str) -> &mut Self {
        let (project, role) = match name {
            "admin" | "octavia" => (name, Role::Admin),
            "auditor" => ("alice", Role::Reader),
            _ => (name, Role::Member),
        };
        self.caller = Caller { is_service: name == "octavia", ..Caller::new(project, role) };
        self
    }

    /// `line` is a method and a path under `/v2.0`.
    pub fn send(&mut self, line: &str, body: &Value) -> (u16, Value) {
        let (method, target) = line.split_once(' ').unwrap();
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let (path, body) = (format!("/v2.0/{path}"), body.to_string());
        self.change = None;
        let caller = self.caller.clone();
        let response =
            match Request::parse(caller, method, &path, query, body.as_bytes(), self.if_match) {
                Ok(mut request) => {
                    if request.is_write() {
                        request.route_in(&self.cloud, |_| false);
                    }
                    request.first_writes(&self.cloud).iter().for_each(|it| drop(self.write(it)));
                    if request.is_write() {
                        self.write(&request)
                    } else {
                        read(&request, &self.cloud)
                    }
                }
                Err(error) => error.into(),
            };
        let body =
            (!response.body.is_empty()).then(|| serde_json::from_slice(&response.body).unwrap());
        (response.status, body.unwrap_or_default())
    }

    fn write(&mut self, request: &Request) -> Response {
        let response = self.edit(request.target().tenant, request, |draft, cloud, claims| {
            draft.write(request, cloud, claims)
        });
        let change = self.change.take();
        let tenants =
            if request.may_add_public_subnets() { self.cloud.tenants() } else { Vec::new() };
        for tenant in tenants {
            for id in mending::waiting_routers(&tenant, |id| self.cloud.tenants.get(&id)) {
                self.edit(tenant.id(), id, |draft, cloud, claims| {
                    let done = draft.attempt(cloud, claims, |edit| mending::mend(edit, id));
                    done.map_or_else(Response::from, |()| Response::empty(204))
                });
            }
        }
        while self.refresh_copies() {}
        consistency::check_copies(&self.cloud);
        if change.is_some() && self.cloud.tenants.values().all(|it| it.count(Kind::Port) < 100) {
            let rebuilt = Catalog::of(self.cloud.tenants.values());
            assert!(self.cloud.catalog == rebuilt, "the catalog has not followed {request:?}");
        }
        self.change = change;
        response
    }

    /// One round of a server's upkeep of proxies. Returns whether that changed anything.
    pub fn tend_proxies(&mut self) -> bool {
        self.change = None;
        for tenant in self.cloud.tenants() {
            for id in due_proxies(&tenant, &self.cloud.proxy_hosts(&tenant), &self.cloud) {
                self.edit(tenant.id(), id, |draft, cloud, claims| {
                    let done = draft.attempt(cloud, claims, |edit| tend_proxies(edit, id));
                    done.map_or_else(Response::from, |()| Response::empty(204))
                });
            }
        }
        self.change.is_some()
    }

    /// Returns whether that changed anything.
    fn refresh_copies(&mut self) -> bool {
        let needs = |tenant: &Tenant| -> Vec<_> {
            let kinds = [
                Kind::AddressCopy,
                Kind::QosCopy,
                Kind::GroupCopy,
                Kind::FloatingCopy,
                Kind::DeletedFloatingIp,
                Kind::FloatingIp,
            ];
            let own = kinds
                .into_iter()
                .flat_map(|it| tenant.ids(Key::Kind(it)))
                .map(|id| (tenant.id(), id));
            let remote =
                tenant.all::<FloatingIp>().filter_map(|(id, it)| Some((it.remote?.tenant, id)));
            own.chain(remote).map(|(holder, id)| (holder, tenant.original(id))).collect()
        };
        Vec::from_iter(self.cloud.tenants.values().flat_map(needs)).into_iter().any(
            |(holder, source)| {
                self.edit(holder, source, |draft, cloud, claims| {
                    let refresh = |edit: &mut Edit<'_>| {
                        sharing::refresh(edit, source);
                        Ok(Response::empty(204))
                    };
                    draft.attempt(cloud, claims, refresh).unwrap()
                });
                self.change.is_some()
            },
        )
    }

    fn edit(
        &mut self,
        id: TenantId,
        request: impl std::fmt::Debug,
        work: impl FnOnce(&mut Draft, &Memory, &mut Addresses) -> Response,
    ) -> Response {
        let mut stored = self.cloud.tenant(id).unwrap_or_else(|| Tenant::new(id));
        let mut draft = Draft::begin(stored.clone(), self.cloud.epoch);
        let mut addresses = self.cloud.addresses.clone();
        let response = work(&mut draft, &self.cloud, &mut addresses);
        let (written, change) = draft.finish();
        if let Some(change) = &change {
            assert!(response.is_success(), "a refused request changed something: {request:?}");
            let before = stored.clone();
            stored.apply(change).unwrap();
            assert!(stored == written, "the change does not rebuild the tenant: {request:?}");
            consistency::check(&before, &stored, &addresses);
            self.cloud.save(stored);
            self.cloud.addresses = addresses;
        }
        self.change = change;
        response
    }

    #[track_caller]
    pub fn ok(&mut self, line: &str, body: Value) -> Value {
        let (status, reply) = self.send(line, &body);
        assert!(status < 300, "{line} gave {status}: {reply}");
        reply
    }

    /// Expects an error whose type or message has `words`.
    #[track_caller]
    pub fn refused(&mut self, line: &str, body: Value, status: u16, words: &str) {
        let (got, reply) = self.send(line, &body);
        let as_expected = got == status && reply["NeutronError"].to_string().contains(words);
        assert!(as_expected, "{line} {body} gave {got}: {reply}");
    }

    #[track_caller]
    pub fn get(&mut self, path: &str) -> Value {
        self.ok(&format!("GET {path}"), Value::Null)
    }

    #[track_caller]
    pub fn delete(&mut self, path: &str) {
        self.ok(&format!("DELETE {path}"), Value::Null);
    }

    /// Returns the new id.
    #[track_caller]
    pub fn create(&mut self, kind: &str, fields: Value) -> String {
        text(&self.ok(&format!("POST {kind}s"), json!({kind: fields}))[kind]["id"])
    }

    #[track_caller]
    pub fn set(&mut self, kind: &str, id: &str, fields: Value) -> Value {
        self.ok(&format!("PUT {kind}s/{id}"), json!({kind: fields}))[kind].take()
    }

    #[track_caller]
    pub fn show(&mut self, kind: &str, id: &str) -> Value {
        self.get(&format!("{kind}s/{id}"))[kind].take()
    }

    pub fn subnet(&mut self, network: &str, cidr: &str) -> String {
        self.create("subnet", json!({"network_id": network, "cidr": cidr, "ip_version": 4}))
    }

    pub fn port(&mut self, network: &str) -> String {
        self.create("port", json!({"network_id": network}))
    }

    /// Returns the policy's id.
    #[track_caller]
    pub fn share(&mut self, kind: &str, id: &str, target: &str) -> String {
        let policy = json!({"object_type": kind, "object_id": id, "action": "access_as_shared", "target_tenant": target});
        text(&self.ok("POST rbac-policies", json!({"rbac_policy": policy}))["rbac_policy"]["id"])
    }

    pub fn routed(&mut self, cidr: &str) -> Routed {
        let network = self.create("network", json!({}));
        let subnet = self.subnet(&network, cidr);
        let gateway = json!({"external_gateway_info": {"network_id": self.public}});
        let router = self.create("router", gateway);
        self.ok(
            &format!("PUT routers/{router}/add_router_interface"),
            json!({"subnet_id": subnet}),
        );
        Routed { network, subnet, router }
    }

    /// What a port's own hosts are sent.
    pub fn sent(&self, port: &str) -> (model::Port, model::PortDetail) {
        let ObjectRef { tenant, id } = ObjectRef::from_uuid(port.parse().unwrap()).unwrap();
        let mut port = self.cloud.tenants[&tenant].get::<Port>(id).unwrap().object.clone();
        let detail = port.detail.take().unwrap();
        (port, *detail)
    }

    /// How many records the last request wrote.
    pub fn records(&self) -> usize {
        self.change.as_ref().map_or(0, |change| change.records.len())
    }
}

pub fn text(value: &Value) -> String {
    value.as_str().unwrap().to_owned()
}

/// One attribute of each resource in a list.
pub fn column(list: &Value, name: &str) -> Value {
    list.as_array().unwrap().iter().map(|item| item[name].clone()).collect()
}
