//! A breadth-first search of every state, and random runs for bounds that it could not finish.

use std::{
    collections::HashSet, fmt, hash::BuildHasher, mem::discriminant, ops::Range,
    panic::resume_unwind, thread,
};

use foldhash::quality::FixedState;

use crate::{
    Harm, Setup,
    world::{Event, Step, World},
};

/// What a search has found.
#[derive(Debug)]
pub struct Outcome {
    /// How many states it checked.
    pub states: usize,
    /// The first failure, if there is one.
    pub failure: Option<Failure>,
}

/// A run that ends in harm.
#[derive(Debug)]
pub struct Failure {
    /// What went wrong at its end.
    pub harm: Harm,
    pub(crate) steps: Vec<Step>,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?} after {} steps:", self.harm, self.steps.len())?;
        self.steps.iter().try_for_each(|step| match step {
            Step::Host(host, event) => write!(f, "\n    host {host}: {event:?}"),
            _ => write!(f, "\n    {step:?}"),
        })
    }
}

/// A state is kept as the last step of a shortest run to it, and is built again when it is needed.
#[derive(Clone, Copy)]
struct Node {
    parent: u32,
    step: Option<Step>,
}

struct Search<'a> {
    setup: &'a Setup,
    nodes: Vec<Node>,
    /// States are told apart by 64 bits. Among 50 million, two are confused once in 15,000 searches.
    seen: HashSet<u64, FixedState>,
}

/// How many states a thread expands before the results are merged.
const BATCH: usize = 8_192;

/// Visits every state within the bounds. A failure that it returns is a shortest one.
pub fn search(setup: &Setup, threads: usize) -> Outcome {
    search_after(&[], setup, threads)
}

/// The same for the runs that begin with these steps.
pub(crate) fn search_after(opening: &[Step], setup: &Setup, threads: usize) -> Outcome {
    let mut nodes = vec![Node { parent: 0, step: None }];
    nodes.extend((0..).zip(opening).map(|(parent, &step)| Node { parent, step: Some(step) }));
    let mut search = Search { setup, nodes, seen: HashSet::default() };
    let mut next = opening.len();
    while next < search.nodes.len().min(setup.states) {
        let (shared, end) = (&search, search.nodes.len().min(next + BATCH * threads));
        let size = (end - next).div_ceil(threads);
        let parts = (next..end).step_by(size).map(|start| start..end.min(start + size));
        for result in side_by_side(parts, |part| shared.expand(part)) {
            match result {
                Ok(found) => {
                    let new = found.into_iter().filter(|&(state, _)| search.seen.insert(state));
                    search.nodes.extend(new.map(|(_, node)| node));
                }
                Err(failure) => {
                    return Outcome { states: search.nodes.len(), failure: Some(failure) };
                }
            }
        }
        next = end;
    }
    Outcome { states: next, failure: None }
}

impl Search<'_> {
    /// The states that follow these nodes and have not been seen.
    fn expand(&self, nodes: Range<usize>) -> Result<Vec<(u64, Node)>, Failure> {
        let mut found = Vec::new();
        for at in nodes {
            let mut steps = self.run_to(at);
            let world = replay(&steps, self.setup);
            if let Err(harm) = world.check_progress(self.setup) {
                return Err(Failure { harm, steps });
            }
            for step in world.steps(self.setup) {
                match after(&world, step, self.setup) {
                    Ok(next) => {
                        let state = next.map(|it| FixedState::default().hash_one(it));
                        let node = Node { parent: at as u32, step: Some(step) };
                        found.extend(state.filter(|it| !self.seen.contains(it)).zip(Some(node)));
                    }
                    Err(harm) => {
                        steps.push(step);
                        return Err(Failure { harm, steps });
                    }
                }
            }
        }
        Ok(found)
    }

    fn run_to(&self, at: usize) -> Vec<Step> {
        let parent = |node: &Node| Some(self.nodes[node.parent as usize]);
        let nodes = std::iter::successors(Some(self.nodes[at]), parent);
        let mut steps: Vec<_> = nodes.map_while(|node| node.step).collect();
        steps.reverse();
        steps
    }
}

/// The longest random run.
const RUN_STEPS: usize = 60;

const STRETCH_STEPS: usize = 8;

/// Makes one random run for each seed. A failure that it returns has no step that it can do without.
pub fn wander(setup: &Setup, seeds: Range<u64>, threads: usize) -> Outcome {
    let shares = (0..threads).map(|thread| seeds.clone().skip(thread).step_by(threads));
    let outcomes = side_by_side(shares, |seeds| run_each(setup, seeds));
    let states = outcomes.iter().map(|outcome| outcome.states).sum();
    Outcome { states, failure: outcomes.into_iter().find_map(|outcome| outcome.failure) }
}

fn run_each(setup: &Setup, seeds: impl Iterator<Item = u64>) -> Outcome {
    let mut states = 0;
    for seed in seeds {
        let (mut world, mut steps) = (World::new(setup), Vec::new());
        for turn in 0..RUN_STEPS {
            let Some(step) = choose(&world.steps(setup), seed, turn) else { break };
            match after(&world, step, setup) {
                Ok(Some(next)) if next != world => world = next,
                Ok(_) => continue,
                Err(harm) => {
                    steps.push(step);
                    return Outcome {
                        states,
                        failure: Some(shrink(Failure { harm, steps }, setup)),
                    };
                }
            }
            steps.push(step);
            states += 1;
        }
    }
    Outcome { states, failure: None }
}

/// Harm needs hosts that keep up beside one that lags. So in each stretch of a run, each kind of step on
/// each host has a likelihood of its own. Steps that use up a bound are rare, or all would come at first.
fn choose(offered: &[Step], seed: u64, turn: usize) -> Option<Step> {
    let random = FixedState::with_seed(seed);
    let weight = |step: &Step| -> u64 {
        let (host, kind) = match step {
            Step::Host(host, event) => (Some(host), random.hash_one(discriminant(event))),
            _ => (None, random.hash_one(discriminant(step))),
        };
        let is_slow = random.hash_one((host, kind, turn / STRETCH_STEPS)).is_multiple_of(2);
        match step {
            _ if step.fault().is_some() => 4,
            Step::Host(_, Event::Attach | Event::Frame | Event::ProveBoot) => 512,
            Step::Host(_, Event::Send(_)) => 128,
            Step::Host(_, Event::PullInVain(_) | Event::Restart | Event::SendLate(_)) => 4,
            Step::Host(..) if is_slow => 1,
            Step::Host(..) => 512,
            _ => 16,
        }
    };
    let total = offered.iter().map(weight).sum();
    let mut draw = random.hash_one(turn).checked_rem(total)?;
    offered
        .iter()
        .copied()
        .find(|step| draw.checked_sub(weight(step)).map(|it| draw = it).is_none())
}

fn shrink(failure: Failure, setup: &Setup) -> Failure {
    let without = |left_out: usize| {
        let mut steps = failure.steps.clone();
        steps.remove(left_out);
        play(&steps, setup)
    };
    match (0..failure.steps.len()).find_map(without) {
        Some(shorter) => shrink(shorter, setup),
        None => failure,
    }
}

/// Takes those of the steps that are possible, and returns the failure if there is one.
pub(crate) fn play(wanted: &[Step], setup: &Setup) -> Option<Failure> {
    let (mut world, mut steps) = (World::new(setup), Vec::new());
    for &step in wanted {
        if world.steps(setup).contains(&step) {
            steps.push(step);
            match after(&world, step, setup) {
                Ok(next) => world = next?,
                Err(harm) => return Some(Failure { harm, steps }),
            }
        }
    }
    None
}

/// Gives each job a thread, and returns the results in the jobs' order.
fn side_by_side<J: Send, R: Send>(
    jobs: impl Iterator<Item = J>,
    work: impl Fn(J) -> R + Sync,
) -> Vec<R> {
    thread::scope(|scope| {
        let workers = Vec::from_iter(jobs.map(|job| scope.spawn(|| work(job))));
        workers
            .into_iter()
            .map(|it| it.join().unwrap_or_else(|panic| resume_unwind(panic)))
            .collect()
    })
}

/// The next state, or `None` if the assumptions rule it out.
fn after(world: &World, step: Step, setup: &Setup) -> Result<Option<World>, Harm> {
    let mut next = world.clone();
    let verdict = next.apply(step, setup);
    if next.is_assumed_away(setup) { Ok(None) } else { verdict.map(|()| Some(next)) }
}

fn replay(steps: &[Step], setup: &Setup) -> World {
    let mut world = World::new(setup);
    steps.iter().for_each(|&step| _ = world.apply(step, setup));
    world
}
