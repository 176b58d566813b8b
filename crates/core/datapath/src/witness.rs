//! Asks for a virtual IP on behalf of a host that gets no answer from its holder's host.
//!
//! That host alone cannot tell a dead holder from a cut between the two, in which the address must stay where it is.
//! Nor can one witness, so any that hears the holder says so, and that outweighs the others.

use std::net::IpAddr;

use meshgate_model::ObjectRef;
use meshgate_wire::peer::Message;

use crate::{
    fragments::FragmentTable,
    time::{Millis, Time},
};

/// A holder counts as silent after questions for this long.
const SILENCE: Millis = Millis(2_000);

/// With more, the tenant that has the most loses its oldest.
const MAX_QUESTIONS: usize = 4_096;

/// Since when each has been unanswered, or `None` if it has just been answered. One that is not repeated is forgotten.
#[derive(Debug, Default)]
pub struct Witness(FragmentTable<(ObjectRef, IpAddr), Option<Time>, MAX_QUESTIONS>);

impl Witness {
    /// Notes a question, and returns what to tell the asker.
    pub fn ask(&mut self, port: ObjectRef, address: IpAddr, now: Time) -> Option<Message> {
        let since = self.0.get((port, address), now).unwrap_or(Some(now));
        self.0.insert(port.tenant, (port, address), since.or(Some(now)), now);
        match since {
            None => Some(Message::Answered { address }),
            Some(since) => (now >= since + SILENCE).then_some(Message::Unanswered { address }),
        }
    }

    pub fn hear_answer(&mut self, port: ObjectRef, address: IpAddr, now: Time) {
        if self.0.get((port, address), now).is_some() {
            self.0.insert(port.tenant, (port, address), None, now);
        }
    }
}
