//! Three API servers, a store, two hosts and two gateways.

use std::{collections::BTreeMap, time::Duration};

use meshgate_model::*;
use meshgate_neutron::{Caller, OneByOne, Request, Role};
use meshgate_wire::stream::Progress;
use meshgate_writer::*;
use serde_json::{Value, json};

use crate::store::Store;

pub const GATEWAYS: [&str; 2] = ["gateway-0", "gateway-1"];
pub const AGENTS: [&str; 4] = ["host-0", "host-1", GATEWAYS[0], GATEWAYS[1]];

pub struct Server {
    pub cache: StoreCache,
    pub settings: Settings,
    pub queues: BTreeMap<TenantId, WriteQueue<usize>>,
    pub random: Box<dyn Fn() -> u128>,
}

pub struct Rig {
    pub store: Store,
    pub servers: Vec<Server>,
    pub now: Duration,
    /// Every server's wall clock.
    pub unix_seconds: u64,
    /// The external network.
    pub public: String,
    answers: Vec<Option<Answer>>,
    hold_down: Duration,
}

pub fn caller(project: &str) -> Caller {
    let role = if project == "admin" { Role::Admin } else { Role::Member };
    Caller::new(project, role)
}

pub fn write(project: &str, method: &str, path: &str, body: Value, key: Option<&str>) -> Write {
    let (path, query) = path.split_once('?').unwrap_or((path, ""));
    let (caller, path) = (caller(project), format!("/v2.0/{path}"));
    let body = if body.is_null() { Vec::new() } else { body.to_string().into_bytes() };
    let key = key.map(|key| IdempotencyKey::new(key.as_bytes(), &caller, method, &path, &body));
    let request = Request::parse(caller, method, &path, query, &body, None).unwrap();
    Write { work: Work::Request(request), key, limited: project != "admin" }
}

/// Steps of the import of `project`, in the tenant of `holder`.
pub fn import(project: &str, holder: &str, steps: Value) -> Write {
    let batch = json!({"project": project, "holder": holder, "steps": steps});
    plain(Work::Request(Request::import(serde_json::from_value(batch).unwrap()).unwrap()))
}

pub fn plain(work: Work) -> Write {
    Write { work, key: None, limited: false }
}

/// The one member of a reply's body.
pub fn member(body: &[u8]) -> Value {
    let body: Value = serde_json::from_slice(body).unwrap_or(json!({"": null}));
    body.as_object().unwrap().values().next().unwrap().clone()
}

impl Rig {
    /// With `pool` as the public subnet, and a hold-down of one second.
    pub fn new(pool: &str) -> Self {
        Self::with_hold_down(pool, Duration::from_secs(1))
    }

    pub fn with_hold_down(pool: &str, hold_down: Duration) -> Self {
        let (store, servers, answers) = (Store::default(), Vec::new(), Vec::new());
        let mut rig = Self {
            store,
            servers,
            answers,
            hold_down,
            now: Duration::ZERO,
            unix_seconds: 0,
            public: String::new(),
        };
        rig.servers = (0..3).map(|index| rig.boot(index)).collect();
        let agents = AGENTS.iter().zip(1..).map(|(name, port)| {
            Host::new(
                name.to_string(),
                ([127, 0, 0, 1], port).into(),
                if name.starts_with("host") { HostRole::Host } else { HostRole::Gateway },
            )
        });
        assert_eq!(rig.run(0, plain(Work::Enrol(agents.collect()))).response.status, 200);
        rig.public = rig.create("admin", "network", json!({"router:external": true}));
        rig.create(
            "admin",
            "subnet",
            json!({"network_id": rig.public, "cidr": pool, "ip_version": 4}),
        );
        rig
    }

    /// A server that has just read the store.
    pub fn boot(&self, index: u8) -> Server {
        let settings =
            Settings { server: index.into(), hold_down: self.hold_down, ..Settings::default() };
        let mut cache = StoreCache::new(&settings);
        cache.reset(&self.store.snapshot(), self.now).unwrap();
        // Every start has its own seed, as a real one does.
        let seed = (self.answers.len() as u128) << 8 | u128::from(index);
        let numbers = std::cell::RefCell::new(SplitMix::new(seed as u64));
        let half = move || u128::from(numbers.borrow_mut().next_u64());
        let random = Box::new(move || half() << 64 | half());
        Server { cache, settings, queues: BTreeMap::new(), random }
    }

    /// Gives a write to a server, and returns the number of its answer.
    pub fn submit(&mut self, server: usize, write: Write) -> usize {
        let (server, tenant) = (&mut self.servers[server], write.work.tenant());
        let queue = server.queues.entry(tenant).or_insert_with(|| WriteQueue::new(tenant));
        queue.submit(write, self.answers.len(), self.now, &server.settings);
        self.answers.push(None);
        self.answers.len() - 1
    }

    /// Collects a server's answers, and what it asks of the store.
    pub fn poll(&mut self, server: usize) -> Vec<(TenantId, Step)> {
        let Server { cache, settings, queues, random } = &mut self.servers[server];
        let context = RequestContext {
            view: cache.view(),
            settings,
            random,
            unix_seconds: self.unix_seconds,
            base_url: "",
        };
        let mut steps = Vec::new();
        for (&tenant, queue) in queues {
            steps.extend(std::iter::from_fn(|| queue.poll(context)).map(|step| (tenant, step)));
            for (number, answer) in queue.answers() {
                assert!(self.answers[number].replace(answer).is_none(), "answered twice");
            }
        }
        steps
    }

    pub fn queue(&mut self, server: usize, project: &str) -> &mut WriteQueue<usize> {
        self.servers[server].queues.get_mut(&TenantId::of_project(project)).unwrap()
    }

    /// Lets the store answer these steps.
    pub fn execute(&mut self, server: usize, steps: Vec<(TenantId, Step)>) {
        for (tenant, step) in steps {
            let queue = self.servers[server].queues.get_mut(&tenant).unwrap();
            match step {
                Step::Commit(transaction) => queue.on_outcome(self.store.commit(&transaction)),
                Step::Confirm => queue.on_confirmed(Some(self.store.revision)),
                Step::Announce(transaction) => drop(self.store.commit(&transaction)),
            }
        }
    }

    /// Brings a server's copy up to date.
    pub fn feed(&mut self, server: usize) {
        let cache = &mut self.servers[server].cache;
        if cache.view().revision().epoch() != self.store.revision.epoch() {
            cache.reset(&self.store.snapshot(), self.now).unwrap();
        }
        let seen = self.store.log.partition_point(|c| c.revision <= cache.view().revision());
        self.store.log[seen..].iter().for_each(|commit| cache.apply(commit, self.now).unwrap());
        // A server soon does so too, so this work counts as a write's and not as the next list's.
        drop(cache.view().for_lists(&OneByOne));
    }

    /// Runs one server until it has this answer. Its feed moves only after it has tried.
    pub fn finish(&mut self, server: usize, number: usize) -> Answer {
        for _ in 0..20 {
            let steps = self.poll(server);
            let answer = self.answer(number).cloned();
            self.execute(server, steps);
            if let Some(answer) = answer {
                return answer;
            }
            self.feed(server);
        }
        panic!("no answer");
    }

    pub fn answer(&self, number: usize) -> Option<&Answer> {
        self.answers[number].as_ref()
    }

    pub fn run(&mut self, server: usize, write: Write) -> Answer {
        let number = self.submit(server, write);
        self.finish(server, number)
    }

    /// A write through server 0 that must succeed.
    pub fn call(&mut self, project: &str, method: &str, path: &str, body: Value) -> Value {
        let response = self.run(0, write(project, method, path, body, None)).response;
        assert!(response.is_success(), "{}", String::from_utf8_lossy(&response.body));
        member(&response.body)
    }

    pub fn create(&mut self, project: &str, kind: &str, fields: Value) -> String {
        let made = self.call(project, "POST", &format!("{kind}s"), json!({kind: fields}));
        made["id"].as_str().unwrap().to_owned()
    }

    /// Reads through server 0.
    pub fn get(&mut self, project: &str, path: &str) -> Value {
        self.feed(0);
        let Server { cache, settings, random, .. } = &self.servers[0];
        let context =
            RequestContext { view: cache.view(), settings, random, unix_seconds: 0, base_url: "" };
        let (path, query) = path.split_once('?').unwrap_or((path, ""));
        let request =
            Request::parse(caller(project), "GET", &format!("/v2.0/{path}"), query, &[], None);
        member(&meshgate_neutron::read(&request.unwrap(), &context).body)
    }

    pub fn agent(&self, name: &str) -> HostId {
        self.servers[0].cache.view().host(name).unwrap().0
    }

    /// Lets time pass on every server, with a working store.
    pub fn pass(&mut self, millis: u32) {
        for _ in 0..millis.div_ceil(50) {
            self.now += Duration::from_millis(50);
            for server in 0..self.servers.len() {
                self.feed(server);
                let Server { cache, queues, .. } = &mut self.servers[server];
                cache.on_fresh(self.now);
                cache.tick(self.now);
                queues.values_mut().for_each(|queue| queue.tick(self.now));
            }
        }
    }

    pub fn keep_up(&mut self) {
        self.feed(0);
        self.servers[0].cache.upkeep().iter().for_each(|upkeep| drop(self.store.commit(upkeep)));
        for reclaim in self.servers[0].cache.reclaims() {
            self.run(0, reclaim);
        }
        self.feed(0);
    }

    /// These gateways confirm all that is in the store.
    pub fn confirm(&mut self, gateways: &[&str]) {
        let gateways =
            gateways.iter().map(|name| (self.agent(name), self.store.revision)).collect();
        let progress = Progress {
            gateways,
            on_every_disk: self.store.revision,
            format: meshgate_model::Formats::SUPPORTED.newest,
            ..Progress::default()
        };
        self.servers.iter_mut().for_each(|server| server.cache.on_progress(9, &progress, self.now));
    }

    /// A network behind a router with a gateway. Returns the ids of both.
    pub fn routed_network(&mut self, project: &str) -> (String, String) {
        let network = self.create(project, "network", json!({}));
        let subnet = json!({"network_id": network, "cidr": "10.0.0.0/8", "ip_version": 4});
        let subnet = self.create(project, "subnet", subnet);
        let gateway = json!({"external_gateway_info": {"network_id": self.public}});
        let router = self.create(project, "router", gateway);
        let path = format!("routers/{router}/add_router_interface");
        self.call(project, "PUT", &path, json!({"subnet_id": subnet}));
        (network, router)
    }

    /// A port on `host-0`.
    pub fn vm(&mut self, network: &str) -> String {
        self.create("admin", "port", json!({"network_id": network, "binding:host_id": "host-0"}))
    }
}
