//! What each machine works out alone from the command line: the plan, and what runs where.

use std::{
    hash::Hasher,
    net::{IpAddr, SocketAddr, ToSocketAddrs},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use meshgate_guests::expected_loads;
use meshgate_launcher::{Layout, Loopback, Machine, Place, ProcessId, Role, Secret, Shape};
use meshgate_workload::{HostIx, Plan, Spec};
use rustix::thread::{CpuSet, sched_getaffinity};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher24;

use crate::{BenchArgs, Switch};

/// All that it takes to make the plan again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Workload {
    pub text: String,
    pub scale: f64,
    pub sets: Vec<String>,
}

impl Workload {
    pub fn plan(&self) -> Result<Plan> {
        Ok(Plan::new(Spec::load(&self.text, self.scale, &self.sets)?)?)
    }
}

/// A run, as one machine sees it.
#[derive(Clone)]
pub(crate) struct Site {
    pub args: BenchArgs,
    pub workload: Workload,
    pub plan: Arc<Plan>,
    /// How much of the traffic each host is to carry.
    pub loads: Vec<u32>,
    pub layout: Layout,
    /// For each machine, how much it gets of the load that its `=CORES` would give it.
    pub capacities: Vec<f64>,

    /// This machine's index.
    pub machine: usize,
    /// How many cores it has. Later this program may be kept to some of them.
    pub cores: usize,
    /// Which those are, by their numbers.
    pub allowed_cores: CpuSet,
    /// Equal on machines that were given the same workload, list and secret.
    pub fingerprint: u64,
    /// If there is one, the layout has the machines' addresses behind it.
    pub switch: Option<Arc<Switch>>,
    /// A run on one machine keeps an address to itself, so that several can run side by side.
    loopback: Option<Arc<Loopback>>,
}

impl Site {
    pub fn new(args: BenchArgs, switch: Option<Arc<Switch>>) -> Result<Self> {
        let file = args.file.display().to_string();
        let text =
            std::fs::read_to_string(&args.file).with_context(|| format!("cannot read {file}"))?;
        let workload = Workload { text, scale: args.scale, sets: args.sets.clone() };
        let plan = Arc::new(workload.plan().context(file)?);
        let loopback = args.machines.is_empty().then(Loopback::any).transpose()?.map(Arc::new);
        let machines = match (&loopback, &switch) {
            (Some(loopback), _) => vec![loopback.machine()],
            (_, Some(switch)) => switch.inner_machines(),
            _ => args.machines.iter().map(|text| resolve(text)).collect::<Result<_>>()?,
        };
        let (machine, count) = (args.machine.unwrap_or_default(), machines.len());
        ensure!(machine < count, "--machine must be below {count}, the length of --machines");
        let shape = shape(&plan, &args);
        let loads = expected_loads(&plan);
        let capacities = vec![1.0; count];
        let layout =
            Layout::plan_for_loads(&shape, &machines, args.ports, Some(&loads), &capacities)?;
        let mut hasher = SipHasher24::new();
        let agreed = (
            &plan.spec,
            plan.changes.last(),
            shape,
            &machines,
            args.ports,
            &args.secret,
            &args.api_flags,
            args.switch_gap_us,
        );
        hasher.write(format!("{agreed:?} {loads:?}").as_bytes());
        hasher.write_u8(args.deal_by_cost.into());
        let fingerprint = hasher.finish();
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Ok(Self {
            args,
            workload,
            plan,
            loads,
            layout,
            capacities,
            machine,
            cores,
            allowed_cores: sched_getaffinity(None).context("cannot tell which cores to use")?,
            fingerprint,
            switch,
            loopback,
        })
    }

    /// The same run, with the hosts and gateways dealt again.
    pub fn dealt(&self, capacities: Vec<f64>) -> Result<Self> {
        if capacities == self.capacities {
            return Ok(self.clone());
        }
        let (shape, machines) = (self.layout.shape(), self.layout.machines());
        let layout = Layout::plan_for_loads(
            shape,
            machines,
            self.args.ports,
            Some(&self.loads),
            &capacities,
        )?;
        Ok(Self { layout, capacities, ..self.clone() })
    }

    pub fn secret(&self) -> Secret {
        match (&self.args.secret, &self.loopback) {
            (Some(secret), _) => Secret::new(secret),
            (None, Some(_)) => Secret::new(&format!("{:x}", rand::random::<u128>())),
            (None, None) => Secret::new(&format!("{:x}", self.fingerprint)),
        }
    }

    pub fn machines(&self) -> usize {
        self.layout.machines().len()
    }

    /// A machine as `--machines` names it.
    pub fn real_machine(&self, machine: usize) -> Machine {
        self.switch.as_ref().map_or(self.layout.machines()[machine], |it| it.real_machine(machine))
    }

    /// How many times less often than usual a machine does its periodic chores, so that all machines
    /// together do no more than `usual` of them would.
    pub fn thrift(&self, usual: usize) -> u32 {
        self.machines().div_ceil(usual) as u32
    }

    /// Where the coordinator listens.
    pub fn hub_address(&self) -> Result<SocketAddr> {
        self.layout.lab_address(0, 0).context("--ports is too narrow")
    }

    /// Where this machine's `nth` thread of guests listens.
    pub fn guests_address(&self, nth: u32) -> Result<SocketAddr> {
        self.layout.lab_address(self.machine, 1 + nth as u16).context("--ports is too narrow")
    }

    /// Where a machine answers bare round trips.
    pub fn echo_address(&self, machine: usize) -> Result<SocketAddr> {
        self.layout.lab_address(machine, Layout::LAB_PORTS - 1).context("--ports is too narrow")
    }

    /// Where a machine takes the packets of the trial.
    pub fn trial_address(&self, machine: usize) -> Result<SocketAddr> {
        self.layout.lab_address(machine, Layout::LAB_PORTS - 2).context("--ports is too narrow")
    }

    /// Every agent, in the plan's order.
    pub fn agents(&self) -> impl Iterator<Item = &Place> {
        self.layout.of_role(Role::Host).iter().chain(self.layout.of_role(Role::Gateway))
    }

    /// The agents on this machine.
    pub fn own_agents(&self) -> impl Iterator<Item = (HostIx, ProcessId)> {
        let own = (0..).zip(self.agents()).filter(|(_, place)| place.machine == self.machine);
        own.map(|(agent, place)| (agent, place.id))
    }

    pub fn process_of(&self, agent: HostIx) -> ProcessId {
        match agent.checked_sub(self.plan.spec.fleet.hosts) {
            None => Role::Host.at(agent as usize),
            Some(gateway) => Role::Gateway.at(gateway as usize),
        }
    }
}

fn shape(plan: &Plan, args: &BenchArgs) -> Shape {
    let fleet = &plan.spec.fleet;
    let usual =
        Shape::new(fleet.hosts as usize, fleet.gateways as usize, fleet.store_replicas as usize)
            .in_zones(fleet.zones as usize);
    Shape {
        api_servers: args.api_servers.map_or(usual.api_servers, usize::from),
        relays: args.relays.map_or(usual.relays, usize::from),
        control_machines: args.control_machines,
        ..usual
    }
}

/// Reads `HOST` or `HOST=CORES`.
pub(crate) fn resolve(text: &str) -> Result<Machine> {
    let (name, cores) = text.trim().split_once('=').unwrap_or((text.trim(), "1"));
    let weight = cores.parse().with_context(|| format!("`{text}` is not HOST or HOST=CORES"))?;
    let found = (name, 0).to_socket_addrs().with_context(|| format!("cannot resolve `{name}`"))?;
    // Some systems also list a machine's own name under a loopback address.
    let address = found.map(|found| found.ip()).min_by_key(|ip: &IpAddr| (ip.is_loopback(), *ip));
    Ok(Machine { address: address.with_context(|| format!("`{name}` has no address"))?, weight })
}
