//! When and where violations occurred, so that they can be set beside what bare packets met there.

use std::collections::BTreeMap;

use meshgate_workload::{HostIx, Micros};
use serde::{Deserialize, Serialize};

use super::Violation;
use crate::GeneratorIx;

/// Of each kind, on one thread.
const MAX_SIGHTINGS: usize = 4096;

/// One violation's time and path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    /// When what went wrong began.
    pub from: Micros,
    /// When it ended.
    pub until: Micros,
    /// The agents at its ends.
    pub agents: Vec<HostIx>,
    /// The generator that emulated its outside server, if it had one.
    pub outside: Option<GeneratorIx>,
    /// Whether it also passed some gateway.
    pub needs_gateway: bool,
}

/// The first few thousand of each kind from each thread.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sightings(pub BTreeMap<Violation, Vec<Sighting>>);

impl Sightings {
    /// Notes one, if there is room.
    pub fn add(&mut self, violation: Violation, sighting: impl FnOnce() -> Sighting) {
        let all = self.0.entry(violation).or_default();
        all.extend((all.len() < MAX_SIGHTINGS).then(sighting));
    }

    /// Takes all of `other`'s.
    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(kind, more)| self.0.entry(kind).or_default().extend(more));
    }
}
