//! One machine's guests: a thread for each shard.

mod busyness;
mod rings;
mod transport;
mod udp;
mod worker;

use std::{
    collections::BTreeMap,
    io,
    net::SocketAddr,
    path::PathBuf,
    sync::{Arc, mpsc},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use meshgate_workload::{HostIx, Plan, VmIx};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use self::{
    busyness::Busyness,
    rings::Rings,
    transport::Transport,
    udp::{Agents, Socket},
    worker::{Command, Mailbox, ShardThread},
};
use crate::{
    GeneratorIx, Notice, ShardMap, Stats,
    call::Span,
    shard::{self, Shard},
    traffic::Traffic,
    world::World,
};

/// What a generator needs to know of the run.
#[derive(Clone, Debug)]
pub struct Config {
    /// The same on every machine.
    pub plan: Arc<Plan>,
    /// The same on every machine.
    pub shard_map: ShardMap,
    /// Which generator this is.
    pub generator: GeneratorIx,
    /// One UDP address for each of its threads, which every agent can reach.
    pub listen: Vec<SocketAddr>,
    /// Each host's VM socket, then each gateway's outside socket.
    pub agents: Vec<SocketAddr>,
    /// Where the agents on this machine take offers of rings. The rest are reached by UDP.
    pub ring_sockets: Vec<(HostIx, PathBuf)>,
    /// The ports of the VMs that exist at the start. Those of other generators are ignored.
    pub ports: Vec<(VmIx, Uuid)>,
}

/// Takes a notice to the [`Generator::notify`] of the given generator, reliably and in order. It
/// must not block.
pub type Post = Arc<dyn Fn(GeneratorIx, Notice) + Send + Sync>;

/// Why a generator could not start.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// [`Config::listen`] or [`Config::agents`] has the wrong length.
    #[error("a generator needs one address for each of its threads and one for each agent")]
    Addresses,
    /// A socket or a thread could not be made.
    #[error("cannot emulate guests on {0}: {1}; choose another range of ports")]
    Listen(SocketAddr, io::Error),
    /// An agent did not confirm its VMs.
    #[error("{0} does not answer on its VM socket; see its log")]
    Unattached(String),
}

/// Counts so far, from the start of the warm-up. Verdicts trail by about 100 ms.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// Connections of every kind.
    pub offered: u64,
    /// Allowed ones that worked.
    pub completed: u64,
    /// Unexcused ones that needed a retransmission.
    pub retried: u64,
    /// Of every kind.
    pub violations: u64,
    /// First answers that VMs still wait for, after a power cut.
    pub unanswered: u64,
    /// Whether the run is over and no guest of this generator waits for an answer.
    pub idle: bool,
    /// The connections that each agent has carried.
    pub by_agent: Vec<(HostIx, u64)>,
}

/// How long before the warm-up a generator starts to open its standing connections.
pub fn lead_time(plan: &Plan) -> Duration {
    Duration::from_micros(shard::lead(plan) as u64)
}

/// Plays one machine's share of a plan. Dropping it stops its threads.
pub struct Generator {
    mailboxes: Vec<Arc<Mailbox>>,
    threads: Mutex<Vec<JoinHandle<Stats>>>,
}

impl Generator {
    /// Returns once the hosts have confirmed all of this generator's VMs.
    pub fn start(config: Config, post: &Post) -> Result<Self, Error> {
        let Config { plan, shard_map, generator, listen, agents, ring_sockets, ports } = config;
        let shards = shard_map.shards_of(generator);
        if listen.len() != shards.len() || agents.len() != plan.agents() as usize {
            return Err(Error::Addresses);
        }
        let (agents, world) =
            (Arc::new(Agents::new(agents)), Arc::new(World::new(plan, shard_map)));
        let traffic = Arc::new(Traffic::new(world.clone()));
        let mut generator = Self { mailboxes: Vec::new(), threads: Mutex::default() };
        let most_rings = rings::affordable() / listen.len().max(1);
        let (attached, outcomes) = mpsc::channel();
        for (index, address) in shards.zip(listen) {
            let failed = |error| Error::Listen(address, error);
            let sockets =
                ring_sockets.iter().filter(|&&(agent, _)| world.shard_map.serves(index, agent));
            // Gateways come last in the list, and gain the most.
            let sockets = sockets.rev().take(most_rings).cloned();
            let mut worker = ShardThread {
                shard: Shard::new(world.clone(), traffic.clone(), index),
                transport: Transport {
                    socket: Socket::bind(address, agents.clone()).map_err(failed)?,
                    rings: Rings::new(address, sockets.collect()).map_err(failed)?,
                },
                mailbox: Arc::new(Mailbox::new().map_err(failed)?),
                measured: Span::new(world.warm_at, world.end_at),
                post: post.clone(),
                busyness: Busyness::default(),
            };
            ports.iter().for_each(|&(vm, port)| worker.shard.plug(vm, port));
            generator.mailboxes.push(worker.mailbox.clone());
            let attached = attached.clone();
            let thread = thread::Builder::new().name(format!("guests-{index}")).spawn(move || {
                // The send fails only if another thread has already failed.
                _ = attached.send(worker.attach());
                worker.run()
            });
            generator.threads.get_mut().push(thread.map_err(failed)?);
        }
        let outcome: Result<(), HostIx> = outcomes.iter().take(generator.mailboxes.len()).collect();
        outcome.map(|()| generator).map_err(|host| Error::Unattached(world.plan.host_name(host)))
    }

    /// Says when the warm-up begins, which must be at least [`lead_time`] from now.
    pub fn begin(&self, origin: Instant) {
        self.post(|| Command::Begin(origin));
    }

    /// Never blocks.
    pub fn notify(&self, notices: Vec<Notice>) {
        let notices: Arc<[_]> = notices.into();
        self.post(|| Command::Notices(notices.clone()));
    }

    /// At most about 100 ms old.
    pub fn progress(&self) -> Progress {
        let (mut all, mut by_agent) = (Progress::default(), BTreeMap::new());
        all.idle = true;
        for mailbox in &self.mailboxes {
            let one = mailbox.progress.lock().clone();
            all.offered += one.offered;
            all.completed += one.completed;
            all.retried += one.retried;
            all.violations += one.violations;
            all.unanswered += one.unanswered;
            all.idle &= one.idle;
            for (agent, count) in one.by_agent {
                *by_agent.entry(agent).or_default() += count;
            }
        }
        Progress { by_agent: by_agent.into_iter().collect(), ..all }
    }

    /// Stops the guests. Call it when every generator is idle, since they answer each other's
    /// calls.
    pub fn finish(&self) -> Stats {
        self.post(|| Command::Finish);
        let mut stats = Stats::default();
        for thread in self.threads.lock().drain(..) {
            // If a thread's results were lost, the run must not look clean.
            stats.merge(thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        }
        stats
    }

    fn post(&self, command: impl Fn() -> Command) {
        self.mailboxes.iter().for_each(|mailbox| mailbox.post(command()));
    }
}

impl Drop for Generator {
    fn drop(&mut self) {
        self.post(|| Command::Finish);
    }
}
