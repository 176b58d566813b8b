//! The memory that large requests and replies take, shared out among projects.
//!
//! Small ones are not counted here: the limit on connections bounds them.

use std::sync::Arc;

use axum::body::Bytes;
use meshgate_neutron::{Caller, Error, Role};
use meshgate_writer::Shares;
use parking_lot::Mutex;

pub const SMALL_BYTES: usize = 16 << 10;

/// A project may hold this much, a list of about 800 ports, whatever the others hold. These floors
/// may come to as much again as the account.
const FLOOR_BYTES: usize = 1 << 20;

type Account = Arc<Mutex<Shares<String>>>;

/// Admins have an account apart, so that no number of members can keep Nova from its replies.
pub struct Memory {
    members: Account,
    admins: Account,
}

/// Counts against a project until it is dropped.
pub struct Reservation(Option<(Account, String, usize)>);

impl Memory {
    /// `bytes` is for all members together. An admin's list can hold the whole cloud, so admins get twice that.
    pub fn new(bytes: usize) -> Self {
        let account = |bytes| Arc::new(Mutex::new(Shares::new(bytes)));
        Self { members: account(bytes), admins: account(2 * bytes) }
    }

    pub fn reserve(&self, caller: &Caller, bytes: usize) -> Result<Reservation, Error> {
        if bytes <= SMALL_BYTES {
            return Ok(Reservation(None));
        }
        let account = if caller.role == Role::Admin { &self.admins } else { &self.members };
        let mut shares = account.lock();
        // Twice, so that the project holds no more than is free afterwards.
        let is_share = shares.has_room(&caller.project, 2 * bytes);
        let is_floor = shares.held_by(&caller.project) + bytes <= FLOOR_BYTES
            && shares.total() + bytes <= 2 * shares.capacity();
        if !is_share && !is_floor {
            let message = "This project has too many large requests or unread replies under way. \
                           Finish those first, or ask for less with `limit` and `fields`.";
            return Err(Error::new(429, "TooManyRequests", message));
        }
        shares.take(caller.project.clone(), bytes);
        Ok(Reservation(Some((account.clone(), caller.project.clone(), bytes))))
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.0
            .iter()
            .for_each(|(account, project, bytes)| account.lock().give_back(project, *bytes));
    }
}

/// The same bytes, which keep `guard` until the last of them has been sent or dropped.
pub fn guarded(bytes: Bytes, guard: impl Send + 'static) -> Bytes {
    struct Guarded<G>(Bytes, #[allow(dead_code, reason = "it is only dropped")] G);

    impl<G> AsRef<[u8]> for Guarded<G> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }
    Bytes::from_owner(Guarded(bytes, guard))
}

/// No less than what a JSON text takes once it is parsed. `[{"a":0},...]` grows eightyfold.
pub fn parsed_bytes(json: &[u8]) -> usize {
    let cost = |byte: &u8| match byte {
        b'{' => 704,
        b'[' => 128,
        b',' => 96,
        _ => 2,
    };
    json.iter().map(cost).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_project_keeps_its_floor_while_a_hundred_others_take_all_they_can() {
        let memory = Memory::new(512 << 20);
        let member = |n: u32| Caller::new(n.to_string(), Role::Member);
        let sizes = |n| (15..30).rev().map(move |bits| (member(n), 1 << bits));
        let held: Vec<_> = (0..100).flat_map(sizes).map(|(it, n)| memory.reserve(&it, n)).collect();
        assert!(memory.reserve(&member(100), FLOOR_BYTES).is_ok());
        assert!(memory.reserve(&member(100), 2 * FLOOR_BYTES).is_err());
        drop(held);
    }
}
