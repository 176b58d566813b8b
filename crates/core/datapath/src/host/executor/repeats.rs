//! Asks the cache before a stage, and teaches it what the stage decides.

use meshgate_wire::tunnel::Header;

use super::Executor;
use crate::{
    Counter,
    conntrack::PortIndex,
    host::{
        repeat::{self, Question},
        stage::StageView,
        verdict::{SideEffect, Verdict},
        view::Frame,
    },
};

impl Executor {
    /// For a frame of that local port, with its tunnel header unless the port's guest has just sent it.
    #[inline(never)]
    pub(super) fn decide_by_cache(
        &mut self,
        (index, header): (PortIndex, Option<&Header>),
        frame: &Frame,
        effects: &mut Vec<SideEffect>,
        stage: impl Fn(&StageView, &mut Vec<SideEffect>) -> Verdict,
    ) -> Verdict {
        let host = &stage!(self);
        let Some((cache, local)) = self.cache.as_deref_mut().zip(self.ports.get(index)) else {
            return stage(host, effects);
        };
        let Some(question) = &Question::new((&cache.0, host), (local, header), frame) else {
            return stage(host, effects);
        };
        if let Some(action) = repeat::recall(&mut cache.0, host, question, effects) {
            if cfg!(debug_assertions) {
                let verdict = stage(host, effects);
                assert!(
                    effects.is_empty() && matches!(&verdict, Verdict::Forward(it) if *it == action),
                    "a cached verdict has outlived what it relied on; see host/repeat.rs\n\
                     cached: {action:?}\npipeline: {verdict:?} with {effects:?}\nheader: {header:?}"
                );
            }
            self.output.stats.count(Counter::VerdictsRepeated);
            return Verdict::Forward(action);
        }
        let verdict = stage(host, effects);
        if effects.is_empty() {
            repeat::learn(&mut cache.0, host, question, &verdict);
        }
        verdict
    }
}
