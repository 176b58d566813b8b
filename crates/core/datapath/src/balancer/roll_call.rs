//! One question to the hosts of all of a pool's members.
//!
//! Answers drive it, and so do the packets that wait for its end. A host that stays silent is passed over, as for a lease.

use std::collections::BTreeMap;

use meshgate_model::Id;

use crate::{
    tables::balancers::{ASK_GAP, MAX_UNANSWERED},
    time::Time,
};

/// So many members are asked at a time.
const WINDOW: usize = 64;

#[derive(Debug, Default)]
struct Question<T> {
    unanswered: u8,
    ask_at: Time,
    about: T,
}

/// `T` is what differs between the questions.
#[derive(Debug, Default)]
pub struct RollCall<T> {
    /// Members are taken in order of id, and this one was the last.
    reached: Id,
    open: BTreeMap<Id, Question<T>>,
    is_over: bool,
    passed_over: Vec<Id>,
}

impl<T: Copy + Default> RollCall<T> {
    pub fn is_over(&self) -> bool {
        self.is_over
    }

    /// The members that have stayed silent.
    pub fn passed_over(&self) -> &[Id] {
        &self.passed_over
    }

    /// The questions to send now. `after` gives the member that follows an id.
    pub fn poll(&mut self, after: impl Fn(Id) -> Option<Id>, now: Time) -> Vec<(Id, T)> {
        let silent =
            self.open.extract_if(.., |_, it| it.unanswered >= MAX_UNANSWERED && it.ask_at <= now);
        self.passed_over.extend(silent.map(|it| it.0));
        while !self.is_over
            && self.open.len() < WINDOW
            && let Some(next) = after(self.reached)
        {
            self.reached = next;
            self.open.insert(next, Question::default());
        }
        self.is_over = self.open.is_empty();
        let due = self.open.iter_mut().filter(|(_, it)| it.ask_at <= now);
        due.map(|(&member, it)| {
            (it.unanswered, it.ask_at) = (it.unanswered.saturating_add(1), now + ASK_GAP);
            (member, it.about)
        })
        .collect()
    }

    /// Takes a member's answer to a question. Returns whether that was awaited.
    pub fn hear(&mut self, member: Id, about: T) -> bool
    where
        T: PartialEq,
    {
        self.open.extract_if(member..=member, |_, it| it.about == about).next().is_some()
    }
}
