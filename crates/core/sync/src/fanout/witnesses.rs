//! Whether a relay may serve an interim copy of the store, by what the agents' disks hold.
//!
//! That copy lacks a confirmed write only if one member's disk is old and the other that saved the write is silent.
//! An agent that has applied the write shows that. Gateways are sent nearly every change, so they are waited for.

use std::collections::BTreeMap;
use std::time::Duration;

use meshgate_model::Revision;

use crate::timing::Now;

/// How long all gateways are waited for. Then half of them will do, since the others may be dead too.
const PATIENCE: Duration = Duration::from_secs(10);

/// After this long without an offer the store may have run, so what was heard before counts no longer.
const LAPSE: Duration = Duration::from_secs(10);

/// Why an interim copy must not be served.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Objection {
    /// This agent holds a later revision.
    #[error(
        "{0} holds changes that the waiting store members lack, so one of their disks is old; \
         start the silent member"
    )]
    Ahead(String),
    /// These gateways have not spoken.
    #[error("waiting for {} to say what their disks hold", .0.join(", "))]
    Unheard(Vec<String>),
}

/// What the agents have told one relay.
#[derive(Debug, Default)]
pub struct Witnesses {
    /// The most that each agent has held, and when it last spoke.
    heard: BTreeMap<String, (Revision, Now)>,
    /// The revision on offer, and when that was first and last seen.
    offer: Option<(Revision, Now, Now)>,
}

impl Witnesses {
    /// An agent holds this much.
    pub fn hear(&mut self, name: &str, holds: Revision, now: Now) {
        let heard = self.heard.entry(name.to_owned()).or_default();
        *heard = (holds.max(heard.0), now);
    }

    /// The most that any agent holds.
    pub fn highest(&self) -> Revision {
        self.heard.values().map(|(holds, _)| *holds).max().unwrap_or_default()
    }

    /// Call it for each offer of a copy with this `revision`, in which these `gateways` are enrolled.
    pub fn judge(
        &mut self,
        revision: Revision,
        gateways: &[String],
        now: Now,
    ) -> Result<(), Objection> {
        let goes_on = self.offer.filter(|&(it, _, last)| it == revision && now < last + LAPSE);
        let since = goes_on.map_or(now, |(_, since, _)| since);
        self.offer = Some((revision, since, now));
        if let Some((name, _)) = self.heard.iter().find(|(_, (holds, _))| *holds > revision) {
            return Err(Objection::Ahead(name.clone()));
        }
        let is_unheard = |name: &&String| self.heard.get(*name).is_none_or(|(_, at)| *at < since);
        let unheard = Vec::from_iter(gateways.iter().filter(is_unheard).cloned());
        // One that has lost its disk need not be waited for, but stands in for no other.
        let has_config =
            |name: &&String| self.heard.get(*name).is_some_and(|it| it.0 > Revision::ZERO);
        let witnesses = gateways.iter().filter(|it| !is_unheard(it)).filter(has_config).count();
        let may_lack = if now < since + PATIENCE { 0 } else { witnesses };
        if unheard.len() > may_lack { Err(Objection::Unheard(unheard)) } else { Ok(()) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const COPY: Revision = Revision(50);

    /// An offer each second, from `from` until `to`, and the last verdict.
    fn offer(it: &mut Witnesses, gateways: &[&str], from: u64, to: u64) -> Result<(), Objection> {
        let gateways = Vec::from_iter(gateways.iter().map(|&name| name.to_owned()));
        (from..to).for_each(|second| drop(it.judge(COPY, &gateways, Now::from_secs(second))));
        it.judge(COPY, &gateways, Now::from_secs(to))
    }

    fn unheard(names: &[&str]) -> Result<(), Objection> {
        Err(Objection::Unheard(names.iter().map(|&it| it.into()).collect()))
    }

    #[test]
    fn all_gateways_are_waited_for_at_first_and_then_half() {
        let (mut it, all) = (Witnesses::default(), ["a", "b", "c"]);
        assert_eq!(offer(&mut it, &all, 0, 1), unheard(&all));
        it.hear("a", COPY, Now::from_secs(1));
        it.hear("host", COPY, Now::from_secs(1));
        assert_eq!(offer(&mut it, &all, 1, 9), unheard(&["b", "c"]));
        assert_eq!(offer(&mut it, &all[..1], 9, 9), Ok(()));
        assert_eq!(offer(&mut it, &all[..2], 9, 9), unheard(&["b"]));
        assert_eq!(offer(&mut it, &all[..2], 9, 10), Ok(()));
        assert_eq!(offer(&mut it, &all, 10, 60), unheard(&["b", "c"]));
        it.hear("b", Revision(7), Now::from_secs(60));
        assert_eq!(offer(&mut it, &all, 60, 61), Ok(()));
    }

    #[test]
    fn a_gateway_that_has_lost_its_disk_is_not_waited_for_and_stands_in_for_no_other() {
        let mut it = Witnesses::default();
        it.hear("a", Revision::ZERO, Now::ZERO);
        assert_eq!(offer(&mut it, &["a"], 0, 0), Ok(()));
        assert_eq!(offer(&mut it, &["a", "b"], 0, 60), unheard(&["b"]));
    }

    #[test]
    fn any_agent_that_is_ahead_stops_the_copy_however_late_it_speaks() {
        let mut it = Witnesses::default();
        assert_eq!(offer(&mut it, &[], 0, 30), Ok(()));
        it.hear("host", Revision(51), Now::from_secs(30));
        it.hear("host", Revision::ZERO, Now::from_secs(31));
        assert_eq!(offer(&mut it, &[], 90, 99), Err(Objection::Ahead("host".into())));
    }

    #[test]
    fn a_gateways_word_from_an_earlier_outage_does_not_count() {
        let mut it = Witnesses::default();
        it.hear("a", COPY, Now::ZERO);
        assert_eq!(offer(&mut it, &["a"], 0, 5), Ok(()));
        assert_eq!(offer(&mut it, &["a"], 60, 90), unheard(&["a"]));
    }
}
