//! Datagrams that nobody sends again, on a machine that may be busy.
//!
//! An agent that gets no CPU for 100 ms must drop what has waited for it. So a test may lose a packet,
//! but only if an agent has counted such a drop, and each drop accounts for one loss.

use std::{
    io::{self, ErrorKind},
    net::{SocketAddr, UdpSocket},
    time::Duration,
};

use crate::{
    cloud::{AGENTS, Cloud},
    eventually,
};

/// The drops that only a delay causes.
const LATE: [&str; 4] = ["overdue", "overloaded", "congested", "too_old"];

/// A host asks the gateways about a new guest, and again if an answer is late. A gateway that has read the
/// query refuses the datagrams that it has overtaken. Where no binding changes, nothing else counts as this.
const OVERTAKEN: &str = "stale_binding";

/// How long a read waits before the agents are asked what they have dropped.
const READ_TIME: Duration = Duration::from_millis(100);

pub struct Losses {
    reasons: Vec<&'static str>,
    /// What each agent had counted when it was last asked.
    counted: [u64; AGENTS.len()],
    /// The drops that account for no loss yet.
    unclaimed: u64,
}

impl Losses {
    /// Earlier drops account for nothing.
    pub fn from_now(cloud: &Cloud) -> Self {
        Self::counting(cloud, [&LATE[..], &[OVERTAKEN]].concat())
    }

    /// The same for a test that changes a binding.
    pub fn during_a_move(cloud: &Cloud) -> Self {
        Self::counting(cloud, LATE.to_vec())
    }

    fn counting(cloud: &Cloud, reasons: Vec<&'static str>) -> Self {
        let counted = AGENTS.map(|agent| cloud.drops(agent, &reasons).unwrap_or(0));
        Self { reasons, counted, unclaimed: 0 }
    }

    /// Whether so many more packets were dropped for being late. If so, those drops are used up.
    pub fn account_for(&mut self, cloud: &Cloud, lost: usize) -> bool {
        for (agent, counted) in AGENTS.iter().zip(&mut self.counted) {
            let now = cloud.drops(agent, &self.reasons).unwrap_or(*counted);
            self.unclaimed += now.saturating_sub(std::mem::replace(counted, now));
        }
        self.unclaimed.checked_sub(lost as u64).map(|rest| self.unclaimed = rest).is_some()
    }

    /// Waits for a datagram that is `wanted`. It is sent `again` only for a drop that accounts for its loss.
    #[track_caller]
    pub fn receive(
        &mut self,
        cloud: &Cloud,
        socket: &UdpSocket,
        wanted: impl Fn(&[u8]) -> bool,
        again: impl Fn(),
    ) -> (Vec<u8>, SocketAddr) {
        let mut found = None;
        eventually("a datagram arrives, or its drop is counted", || {
            found = std::iter::from_fn(|| next_datagram(socket)).find(|(data, _)| wanted(data));
            if found.is_none() && self.account_for(cloud, 1) {
                again();
            }
            found.is_some()
        });
        found.unwrap()
    }
}

/// `None` if none comes soon.
pub fn next_datagram(socket: &UdpSocket) -> Option<(Vec<u8>, SocketAddr)> {
    let mut data = [0; 4_096];
    socket.set_read_timeout(Some(READ_TIME)).unwrap();
    match uninterrupted(|| socket.recv_from(&mut data)) {
        Err(error) if error.kind() == ErrorKind::WouldBlock => None,
        read => read.map(|(length, from)| Some((data[..length].to_vec(), from))).unwrap(),
    }
}

/// Linux ends a read that has a timeout at any signal, even at the SIGCHLD of another test's command.
pub fn uninterrupted<T>(mut read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    loop {
        match read() {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            result => return result,
        }
    }
}
