//! Visits every order of events within a budget, breadth first.

use std::{
    fmt,
    hash::{BuildHasher, Hash},
    iter::successors,
};

use foldhash::{HashMap, HashSet, quality::FixedState};

use crate::{
    setup::Setup,
    world::{Step, World},
};

/// What a search came to.
#[derive(Debug)]
pub struct Outcome {
    /// How many states it reached.
    pub states: usize,
    /// Without one, it has visited them all.
    pub failure: Option<Failure>,
}

/// A shortest history that goes wrong.
#[derive(Debug)]
pub struct Failure {
    /// What went wrong.
    pub what: &'static str,
    /// From the guest's first boot.
    pub steps: Vec<Step>,
}

/// The states so far, told apart by a hash of 64 bits.
#[derive(Default)]
struct Seen {
    /// The budget that was left at the first visit. A visit with no more than that shows nothing new.
    first_budget: HashMap<u64, [u8; 6]>,
    others: HashSet<u64>,
}

impl Seen {
    fn insert(&mut self, world: &World) -> bool {
        let (hasher, (left, rest)) = (FixedState::default(), world.split());
        let key = hasher.hash_one(rest);
        match self.first_budget.get(&key) {
            None => self.first_budget.insert(key, left).is_none(),
            Some(first) => {
                left.iter().zip(first).any(|(left, first)| left > first)
                    && self.others.insert(hasher.hash_one((key, left)))
            }
        }
    }
}

/// Searches until a state is wrong, or all have been visited.
pub fn search(setup: &Setup) -> Outcome {
    let (start, mut seen) = (World::new(setup), Seen::default());
    seen.insert(&start);
    // For each state, the one before it and the step between them.
    let mut came_by = vec![(0_u32, Step::Boot)];
    let mut level = vec![(0_u32, start)];
    while !level.is_empty() {
        for (index, world) in std::mem::take(&mut level) {
            let is_lost = setup.without.is_none() && !world.is_whole_without_help(setup);
            if let Some(what) = world.wrong.or(is_lost.then_some("a loss without a fault")) {
                let back = successors(Some(index), |&it| Some(came_by[it as usize].0));
                let back = back.take_while(|&it| it > 0).map(|it| came_by[it as usize].1);
                let mut steps = Vec::from_iter(back);
                steps.reverse();
                return Outcome { states: came_by.len(), failure: Some(Failure { what, steps }) };
            }
            world.steps(setup, &mut |step, next| {
                if seen.insert(&next) {
                    level.push((came_by.len() as u32, next));
                    came_by.push((index, step));
                }
            });
        }
    }
    Outcome { states: came_by.len(), failure: None }
}

/// Takes a step that a world allows, and what that does to it.
pub type Offer<'a, S, W> = &'a mut dyn FnMut(S, &dyn Fn(&mut W));

/// The same search for a model that keeps its own bounds. Returns how many states it has reached, and the steps to a wrong one.
pub fn shortest_history<S: Copy, W: Clone + Default + Hash>(
    is_wrong: impl Fn(&W) -> bool,
    steps: impl Fn(&W, Offer<S, W>),
) -> (usize, Option<Vec<S>>) {
    let (mut seen, hasher) = (HashSet::default(), FixedState::default());
    let mut came_by: Vec<Option<(usize, S)>> = vec![None];
    let mut level = vec![(0, W::default())];
    while !level.is_empty() {
        for (index, world) in std::mem::take(&mut level) {
            if is_wrong(&world) {
                let back = successors(came_by[index], |it| came_by[it.0]);
                let mut steps = Vec::from_iter(back.map(|it| it.1));
                steps.reverse();
                return (came_by.len(), Some(steps));
            }
            steps(&world, &mut |step, change| {
                let mut next = world.clone();
                change(&mut next);
                if seen.insert(hasher.hash_one(&next)) {
                    level.push((came_by.len(), next));
                    came_by.push(Some((index, step)));
                }
            });
        }
    }
    (came_by.len(), None)
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} states, ", self.states)?;
        match &self.failure {
            None => write!(f, "all visited, nothing wrong"),
            Some(Failure { what, steps }) => {
                write!(f, "{what} in {} steps\n    {steps:?}", steps.len())
            }
        }
    }
}
