//! How the agent gives back a frame that a QoS policy has held up.

use crate::{Arrival, Delayed, Host, Sink};

impl Host {
    /// Goes on with a frame that the agent has [delayed](Sink::delay).
    pub fn resume(
        &mut self,
        delayed: Delayed,
        frame: &mut [u8],
        arrival: Arrival,
        sink: &mut impl Sink,
    ) {
        self.wake(arrival.now, sink);
        self.executor.resume(delayed, frame, arrival, sink);
    }
}
