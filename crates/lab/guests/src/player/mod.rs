//! One machine's guests: a thread for each shard.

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
    rings::Rings,
    transport::Transport,
    udp::{Agents, Socket},
    worker::{Command, Mailbox, Worker},
};
use crate::{
    Notice, PlayerIx, Seating, Tally,
    call::Span,
    shard::{self, Shard},
    traffic::Traffic,
    world::World,
};

/// What a player needs to know of the run.
#[derive(Clone, Debug)]
pub struct Config {
    /// The same on every machine.
    pub plan: Arc<Plan>,
    /// The same on every machine.
    pub seating: Seating,
    /// Which player this is.
    pub player: PlayerIx,
    /// One UDP address for each of its threads, which every agent can reach.
    pub listen: Vec<SocketAddr>,
    /// Each host's VM socket, then each gateway's outside socket.
    pub agents: Vec<SocketAddr>,
    /// Where the agents on this machine take offers of rings. The rest are reached by UDP.
    pub ring_sockets: Vec<(HostIx, PathBuf)>,
    /// The ports of the VMs that exist at the start. Those of other players are ignored.
    pub ports: Vec<(VmIx, Uuid)>,
}

/// Takes a notice to the [`Player::notify`] of the given player, reliably and in order. It must not block.
pub type Post = Arc<dyn Fn(PlayerIx, Notice) + Send + Sync>;

/// Why a player could not start.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// [`Config::listen`] or [`Config::agents`] has the wrong length.
    #[error("a player needs one address for each of its threads and one for each agent")]
    Addresses,
    /// A socket or a thread could not be made.
    #[error("cannot play guests on {0}: {1}; choose another range of ports")]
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
    /// Whether the run is over and no guest of this player waits for an answer.
    pub idle: bool,
    /// The connections that each agent has carried.
    pub by_agent: Vec<(HostIx, u64)>,
}

/// How long before the warm-up a player starts to open its standing connections.
pub fn lead_time(plan: &Plan) -> Duration {
    Duration::from_micros(shard::lead(plan) as u64)
}

/// Plays one machine's share of a plan. Dropping it stops its threads.
pub struct Player {
    mailboxes: Vec<Arc<Mailbox>>,
    threads: Mutex<Vec<JoinHandle<Tally>>>,
}

impl Player {
    /// Returns once the hosts have confirmed all of this player's VMs.
    pub fn start(config: Config, post: &Post) -> Result<Self, Error> {
        let Config { plan, seating, player, listen, agents, ring_sockets, ports } = config;
        let shards = seating.shards_of(player);
        if listen.len() != shards.len() || agents.len() != plan.agents() as usize {
            return Err(Error::Addresses);
        }
        let (agents, world) = (Arc::new(Agents::new(agents)), Arc::new(World::new(plan, seating)));
        let traffic = Arc::new(Traffic::new(world.clone()));
        let mut player = Self { mailboxes: Vec::new(), threads: Mutex::default() };
        let most_rings = rings::affordable() / listen.len().max(1);
        let (attached, outcomes) = mpsc::channel();
        for (index, address) in shards.zip(listen) {
            let failed = |error| Error::Listen(address, error);
            let sockets =
                ring_sockets.iter().filter(|&&(agent, _)| world.seating.serves(index, agent));
            // Gateways come last in the list, and gain the most.
            let sockets = sockets.rev().take(most_rings).cloned();
            let mut worker = Worker {
                shard: Shard::new(world.clone(), traffic.clone(), index),
                transport: Transport {
                    socket: Socket::bind(address, agents.clone()).map_err(failed)?,
                    rings: Rings::new(address, sockets.collect()).map_err(failed)?,
                },
                mailbox: Arc::new(Mailbox::new().map_err(failed)?),
                measured: Span::new(world.warm_at, world.end_at),
                post: post.clone(),
                last_frame: 0,
            };
            ports.iter().for_each(|&(vm, port)| worker.shard.plug(vm, port));
            player.mailboxes.push(worker.mailbox.clone());
            let attached = attached.clone();
            let thread = thread::Builder::new().name(format!("guests-{index}")).spawn(move || {
                // Nobody listens if another thread has already failed.
                _ = attached.send(worker.attach());
                worker.run()
            });
            player.threads.get_mut().push(thread.map_err(failed)?);
        }
        let outcome: Result<(), HostIx> = outcomes.iter().take(player.mailboxes.len()).collect();
        outcome.map(|()| player).map_err(|host| Error::Unattached(world.plan.host_name(host)))
    }

    /// Says when the warm-up begins, which must be at least [`lead_time`] from now.
    pub fn begin(&self, origin: Instant) {
        self.post(|| Command::Begin(origin));
    }

    /// Never blocks.
    pub fn notify(&self, notice: &Notice) {
        let notice = Arc::new(notice.clone());
        self.post(|| Command::Notice(notice.clone()));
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
            all.idle &= one.idle;
            for (agent, count) in one.by_agent {
                *by_agent.entry(agent).or_default() += count;
            }
        }
        Progress { by_agent: by_agent.into_iter().collect(), ..all }
    }

    /// Stops the guests. Call it when every player is idle, since they answer each other's calls.
    pub fn finish(&self) -> Tally {
        self.post(|| Command::Finish);
        let mut tally = Tally::default();
        for thread in self.threads.lock().drain(..) {
            // A lost share must not pass for a clean one.
            tally.merge(thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        }
        tally
    }

    fn post(&self, command: impl Fn() -> Command) {
        self.mailboxes.iter().for_each(|mailbox| mailbox.post(command()));
    }
}

impl Drop for Player {
    fn drop(&mut self) {
        self.post(|| Command::Finish);
    }
}
