//! While the store is silent, a gateway tells every relay how much config it holds.
//!
//! Relays pass that on to the store's members, which then do not go on from logs that have less.
//! Relays restart, and forget an earlier outage, so this is repeated.

use std::io;
use std::time::Duration;

use meshgate_channel::Channel;
use meshgate_sync::timing::Now;

/// Between an answer or a failure, and the next call to that relay. A store that is silent for less than this causes no call.
pub(super) const PAUSE: Duration = Duration::from_secs(1);
/// A relay may have a whole fleet's handshakes before this one.
const PATIENCE: Duration = Duration::from_secs(8);
const MAX_ANSWER_BYTES: usize = 1 << 10;

/// For each relay, the call that is under way, and when the next may begin.
#[derive(Default)]
pub(super) struct Testimony(Vec<(Option<Channel>, Now)>);

impl Testimony {
    /// Calls those of the `relays` that are due.
    pub fn give(&mut self, relays: usize, now: Now, call: impl Fn(usize) -> Option<Channel>) {
        self.0.resize_with(relays, Default::default);
        for (relay, (channel, due)) in self.0.iter_mut().enumerate().filter(|it| it.1.1 <= now) {
            *channel = call(relay);
            *due = now + if channel.is_some() { PATIENCE } else { PAUSE };
        }
    }

    pub fn listen(&mut self, scratch: &mut [u8], now: Now) {
        let mut is_answered = |channel: &mut Channel| -> io::Result<bool> {
            channel.receive(scratch, MAX_ANSWER_BYTES)?;
            channel.flush().map(|()| !channel.inbox().is_empty())
        };
        for (channel, due) in &mut self.0 {
            if channel.take_if(|it| is_answered(it).unwrap_or(true)).is_some() {
                *due = now + PAUSE;
            }
        }
    }
}
