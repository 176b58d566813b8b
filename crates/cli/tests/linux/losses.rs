//! Datagrams that nobody sends again, on a machine that may be busy.
//!
//! A busy agent that gets no CPU for 100 ms drops what has waited for it, so a packet that meets such a
//! stall proves nothing. That takes two witnesses: the kernel must show the stall while this very packet
//! was under way, and the agent must have counted a drop for it. Any other loss fails the test.

use std::{
    io::ErrorKind,
    net::{SocketAddr, UdpSocket},
    ops::Range,
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use meshgate_testkit::Receive;
use serde_json::json;

use crate::{
    PATIENCE,
    cloud::{AGENTS, Cloud, ask},
    stalls::{MAX_WAIT, Stalls},
};

/// Each drop that a stall causes, for how long after the stall, and whether only at the agent that had it.
/// Starved agents go on shedding new connections for a while, and hosts shed them for a gateway.
const LATE: [(&str, Duration, bool); 3] = [
    ("overdue", Duration::from_millis(5), true),
    ("too_old", Duration::ZERO, false),
    ("overloaded", Duration::from_secs(4), false),
];

/// A packet that meets no stall has passed three agents by then.
const FLIGHT_TIME: Duration = MAX_WAIT.saturating_mul(3);

/// After this much silence the agents are asked what they have dropped.
pub const SILENCE: Duration = Duration::from_secs(1);

/// More than this is no accident of a busy machine.
const MAX_STALLS_EXCUSED: usize = 10;

pub struct Losses {
    stalls: Stalls,
    /// One for each process that `stalls` watches.
    agents: Vec<Agent>,
    excuses: usize,
}

struct Agent {
    /// `None` once a later process has it.
    admin_socket: Option<PathBuf>,
    /// The drops that no loss has used yet.
    unspent: Drops,
    counted: Drops,
}

type Drops = [u64; LATE.len()];

/// Runs `send`, and says between which times that was.
pub fn timed(send: impl FnOnce()) -> Range<Instant> {
    let began = Instant::now();
    send();
    began..Instant::now()
}

impl Losses {
    pub fn from_now(cloud: &Cloud) -> Self {
        Self::at(cloud, &AGENTS)
    }

    /// The same for some of the cloud's agents.
    pub fn at(cloud: &Cloud, agents: &[&str]) -> Self {
        let mut losses = Self { stalls: Stalls::watch(), agents: Vec::new(), excuses: 0 };
        agents.iter().for_each(|it| losses.watch(cloud.pid(it), cloud.admin_socket(it)));
        losses
    }

    /// Watches a further agent, or an agent's next process.
    pub fn watch(&mut self, pid: u32, admin_socket: &Path) {
        for earlier in &mut self.agents {
            earlier.admin_socket.take_if(|it| it == admin_socket);
        }
        self.stalls.add(pid);
        let counted = drops(admin_socket).unwrap_or_default();
        let admin_socket = Some(admin_socket.into());
        self.agents.push(Agent { admin_socket, counted, unspent: Drops::default() });
    }

    /// Asks the agents what they have dropped. Call it before one ends, since its counters end with it.
    pub fn count(&mut self) {
        for agent in &mut self.agents {
            let Some(now) = agent.admin_socket.as_deref().and_then(drops) else { continue };
            for (reason, unspent) in agent.unspent.iter_mut().enumerate() {
                *unspent += now[reason].saturating_sub(agent.counted[reason]);
            }
            agent.counted = now;
        }
    }

    /// Whether each of the packets that were sent at these times has met a stall, and has a drop of its own.
    pub fn are_excused(&mut self, lost: &[Range<Instant>]) -> bool {
        self.count();
        let mut unspent = Vec::from_iter(self.agents.iter().map(|it| it.unspent));
        let agents = || 0..self.agents.len();
        let mut take_drop = |sent: &Range<Instant>| {
            let mut all = (0..LATE.len()).flat_map(|it| agents().map(move |at| (at, it)));
            let found = all.find(|&(agent, reason)| {
                let (_, lasts, is_own) = LATE[reason];
                let time = sent.start - lasts..sent.end + FLIGHT_TIME;
                let mut suspects = agents().filter(|&it| it == agent || !is_own);
                unspent[agent][reason] > 0 && suspects.any(|it| self.stalls.any_during(it, &time))
            });
            found.map(|(agent, reason)| unspent[agent][reason] -= 1).is_some()
        };
        let are_excused = lost.iter().all(&mut take_drop);
        if are_excused {
            println!("{} packets met a stall, and do not count", lost.len());
            // The drops up to an excuse account for nothing more.
            self.agents.iter_mut().for_each(|it| it.unspent = Drops::default());
            self.excuses += 1;
            assert!(self.excuses <= MAX_STALLS_EXCUSED, "the agents stall all the time");
        }
        are_excused
    }

    /// Gives the next datagram, whichever it is. What was `sent` goes `again` only if its loss is excused.
    #[track_caller]
    pub fn receive(
        &mut self,
        socket: &UdpSocket,
        mut sent: Range<Instant>,
        again: impl Fn(),
    ) -> (Vec<u8>, SocketAddr) {
        loop {
            if let Some(datagram) = next_datagram(socket) {
                return datagram;
            }
            if self.are_excused(std::slice::from_ref(&sent)) {
                sent = timed(&again);
            }
            assert!(sent.end.elapsed() < PATIENCE, "a datagram was lost, and not in a stall");
        }
    }

    /// The same for a datagram that has yet to be sent.
    #[track_caller]
    pub fn pass(&mut self, socket: &UdpSocket, send: impl Fn()) -> (Vec<u8>, SocketAddr) {
        self.receive(socket, timed(&send), send)
    }
}

fn drops(admin_socket: &Path) -> Option<Drops> {
    let drops = ask(admin_socket, json!({"query": "counters"}))?["drops"].take();
    Some(LATE.map(|(reason, ..)| drops[reason].as_u64().unwrap_or(0)))
}

/// `None` after [`SILENCE`].
pub fn next_datagram(socket: &UdpSocket) -> Option<(Vec<u8>, SocketAddr)> {
    let mut data = [0; 4_096];
    socket.set_read_timeout(Some(SILENCE)).unwrap();
    match socket.receive_from(&mut data) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => None,
        read => read.map(|(length, from)| Some((data[..length].to_vec(), from))).unwrap(),
    }
}
