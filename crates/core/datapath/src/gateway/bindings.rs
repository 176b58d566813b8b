//! Which of a port's bindings may still open connections, as far as the config shows.

use meshgate_model::{Generation, MAX_PREVIOUS_BINDINGS, Port};

use crate::time::{Millis, Time};

/// How long after a move the old host may still open connections, for what the VM sent before it
/// left. The new host waits longer than this before it goes on without the old one's flows.
const MOVE_GRACE: Millis = Millis(400);

/// The bindings that a port has had since it came to its present host.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct CurrentBindings {
    /// The generation under which it came. A move that was rolled back does not count, because the
    /// other host could only run the VM with this one's knowledge.
    first: Generation,
    /// The generation that it has now.
    last: Generation,
    /// The generation under which it came to the host before, and until when it is still accepted.
    grace: (Generation, Time),
    /// The latest generation that may have been on another host, from before it came. For a port that is
    /// unbound, the one under which it came to its last host.
    elsewhere: Generation,
}

impl CurrentBindings {
    /// `known` is what the config said until now.
    pub fn of(port: &Port, known: Option<Self>, now: Time) -> Self {
        let Some(detail) = port.detail.as_deref() else { return Self::default() };
        let (binding, mut earlier) = match (port.binding, &detail.previous[..]) {
            (Some(binding), earlier) => (binding, earlier),
            (None, [last, earlier @ ..]) => (*last, earlier),
            (None, []) => return Self::default(),
        };
        let mut first = binding.generation;
        while let [away, here, rest @ ..] = earlier
            && here.host.id == binding.host.id
            && detail.abandoned.contains(&away.generation)
        {
            (first, earlier) = (here.generation, rest);
        }
        if port.binding.is_none() {
            return Self { elsewhere: first, ..Self::default() };
        }
        let is_next =
            |known: Self| earlier.first().is_some_and(|last| last.generation == known.last);
        let grace = match known {
            Some(known) if known.first == first => known.grace,
            // A gateway that has missed moves cannot tell how long ago they were.
            Some(known) if is_next(known) => (known.first, now + MOVE_GRACE),
            _ => (Generation::NONE, Time::ZERO),
        };
        let away = earlier.iter().find(|it| it.host.id != binding.host.id);
        // A full list may have lost that one.
        let oldest = detail.previous.get(MAX_PREVIOUS_BINDINGS - 1);
        let elsewhere = away.or(oldest).map_or(Generation::NONE, |it| it.generation);
        Self { first, last: binding.generation, grace, elsewhere }
    }

    /// Whether another host may have had the port between that generation and these.
    pub fn may_have_left_since(&self, generation: Generation) -> bool {
        generation < self.elsewhere
    }

    /// Whether a move of this generation was prepared since it came, and has been rolled back.
    pub fn spans(&self, generation: Generation) -> bool {
        self.first < generation && generation < self.last
    }

    /// The present generation, if it has stayed on its host since that one.
    pub fn stay_since(&self, generation: Generation) -> Option<Generation> {
        (self.first..self.last).contains(&generation).then_some(self.last)
    }

    pub fn excludes(&self, generation: Generation, now: Time) -> bool {
        let (earlier, until) = self.grace;
        generation < if now < until { earlier } else { self.first }
    }
}
