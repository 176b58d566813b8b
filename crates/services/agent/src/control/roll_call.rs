//! Asks every relay what it holds, over TLS.
//!
//! With the store down, an agent's config counts as confirmed if no relay has more: whatever the agent held
//! before came from one of them. Their replies to probes only hint at that, since anyone can forge those.

use std::{
    collections::BTreeMap,
    io,
    time::{Duration, Instant},
};

use meshgate_channel::Channel;
use meshgate_model::Revision;
use meshgate_wire::stream::{ToAgent, take_message};

/// A call that some relay has not answered is given up after this long, and may then begin again.
const PATIENCE: Duration = Duration::from_secs(4);

const MAX_ANSWER_BYTES: usize = 1 << 10;

#[derive(Default)]
pub(super) struct RollCall {
    channels: Vec<Channel>,
    ends: Option<Instant>,
    relays: usize,
    /// The most relays that any has heard of. An old disk can bring back a `--relays` that lacks some.
    pub most_relays: usize,
    /// What each relay's process holds. One that has yet to read the store does not count.
    answers: BTreeMap<u64, Revision>,
}

impl RollCall {
    pub fn is_under_way(&self) -> bool {
        self.ends.is_some_and(|ends| Instant::now() < ends)
    }

    /// `channels` has the question on its way to each of the `relays`, as far as it could be opened.
    pub fn begin(&mut self, channels: Vec<Channel>, relays: usize) {
        let (ends, answers) = (Some(Instant::now() + PATIENCE), BTreeMap::new());
        *self = Self { channels, ends, relays, answers, most_relays: self.most_relays };
    }

    pub fn listen(&mut self, scratch: &mut [u8]) {
        let is_under_way = self.is_under_way();
        let mut is_waiting = |channel: &mut Channel| -> io::Result<bool> {
            channel.receive(scratch, MAX_ANSWER_BYTES)?;
            let answer =
                take_message(channel.inbox(), MAX_ANSWER_BYTES).map_err(io::Error::other)?;
            match answer {
                Some((ToAgent::Present { process, revision, relays }, _))
                    if revision > Revision::ZERO =>
                {
                    self.most_relays = self.most_relays.max(relays as usize);
                    self.answers.insert(process, revision);
                }
                Some(_) => {}
                None => return channel.flush().map(|()| is_under_way),
            }
            Ok(false)
        };
        self.channels.retain_mut(|channel| is_waiting(channel).unwrap_or(false));
    }

    /// Whether every relay has answered, and none had more than `revision`.
    pub fn confirms(&self, revision: Revision) -> bool {
        self.answers.len() == self.relays.max(self.most_relays).max(1)
            && self.answers.values().all(|it| *it <= revision)
    }
}
