//! Who has lately sent a metrics port a whole request. No idle crowd may close their next check.

use std::{collections::VecDeque, net::IpAddr};

const MAX_ASKERS: usize = 64;

/// The latest first.
#[derive(Debug, Default)]
pub struct Askers(VecDeque<IpAddr>);

impl Askers {
    /// A request has come.
    pub fn note(&mut self, from: IpAddr) {
        self.0.retain(|it| *it != from);
        self.0.push_front(from);
        self.0.truncate(MAX_ASKERS);
    }

    /// Whether it is one of them.
    pub fn has(&self, from: IpAddr) -> bool {
        self.0.contains(&from)
    }
}
