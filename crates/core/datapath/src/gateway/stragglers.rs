//! Other gateways that may still lead an address to the tenant that had it before a restore.
//!
//! Nobody can stop one that is cut off. So the side that has the restore keeps the address from its
//! next tenant, until each such gateway is accounted for.

use std::{collections::BTreeMap, net::SocketAddr};

use meshgate_model::{Epoch, HostId, HostRef, Id, RetiredName};
use meshgate_schema::Schema;

use super::vouching::Position;
use crate::time::{Millis, Time};

/// A gateway that keeps up is seen to do so within this.
const USUAL_LAG: Millis = Millis(2_000);

/// How far the slowest gateway is behind this one. It may still use what this one has as released.
#[derive(Debug, Default)]
pub(super) struct Lag {
    /// Where this one was at some time, until all others are seen to have got there.
    mark: Option<(Position, Time)>,
    /// When the mark before was set, unless they were level on reaching it. They may still lack what came just after.
    behind_since: Option<Time>,
    /// The longest lag that has lately ended, and until when it counts.
    ended: (Millis, Time),
}

impl Lag {
    /// `slowest` is `None` unless every other gateway has lately reported.
    pub fn observe(&mut self, own: Position, slowest: Option<Position>, rest: Millis, now: Time) {
        let &mut (mark, since) = self.mark.get_or_insert((own, now));
        if slowest >= Some(mark) {
            if self.behind_since.unwrap_or(since) + USUAL_LAG < now {
                self.ended = (self.longest(now), now + rest);
            }
            self.behind_since = (slowest < Some(own)).then_some(since);
            self.mark = Some((own, now));
        }
    }

    /// No other gateway is enrolled.
    pub fn end(&mut self, rest: Millis, now: Time) {
        if let Some((mark, _)) = self.mark {
            self.observe(mark, Some(mark), rest, now);
        }
        self.mark = None;
    }

    pub fn has_peers(&self) -> bool {
        self.mark.is_some()
    }

    /// By how much longer than a hold-down a release must be remembered.
    pub fn longest(&self, now: Time) -> Millis {
        let present = self.mark.map(|(_, since)| now - self.behind_since.unwrap_or(since));
        let present = present.filter(|lag| *lag > USUAL_LAG);
        present.max((now < self.ended.1).then_some(self.ended.0)).unwrap_or(Millis::ZERO)
    }

    /// The same, but beside other gateways it allows for a lag that is too short to be noticed.
    pub fn at_most(&self, now: Time) -> Millis {
        self.longest(now).max(self.mark.map_or(Millis::ZERO, |_| USUAL_LAG))
    }
}

/// The names in the fleet.
#[derive(Clone, Debug, Default)]
pub(super) struct Roster {
    pub gateways: BTreeMap<HostId, (String, SocketAddr)>,
    pub retired: BTreeMap<Id, RetiredName>,
}

impl Roster {
    pub fn remove(&mut self, id: Id) {
        self.gateways.remove(&id.into());
        self.retired.remove(&id);
    }

    pub fn times_retired(&self, name: &str) -> u32 {
        self.retired.values().find(|it| it.name == name).map_or(0, |it| it.times)
    }

    /// One that is enrolled again is waited for like any other.
    fn accounts_for(&self, gateway: &LostGateway) -> bool {
        self.gateways.values().any(|(name, _)| *name == gateway.name)
            || self.times_retired(&gateway.name) > gateway.times_retired
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(closed)]
pub(super) struct LostGateway {
    #[schema(1)]
    pub agent: HostRef,
    #[schema(2)]
    pub name: String,
    /// How often earlier machines of that name had been.
    #[schema(3)]
    times_retired: u32,
}

/// The gateways that a restore has dropped from the fleet, although nobody has retired them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub(super) struct ForgottenGateways {
    /// The last restore that has been looked at.
    #[schema(1)]
    epoch: Epoch,
    /// Those that are not accounted for.
    #[schema(2)]
    gateways: Vec<LostGateway>,
    /// There have been some. The API servers know nothing of those, so their hold-down is no guide.
    #[schema(3)]
    pub had_any: bool,
}

impl ForgottenGateways {
    /// Takes an update of the fleet in `epoch`. `before` is empty unless that begins the epoch.
    pub fn compare(&mut self, epoch: Epoch, before: Roster, after: &Roster) {
        if epoch > self.epoch {
            let describe = |(&id, &(ref name, tunnel)): (&HostId, &(String, _))| LostGateway {
                agent: HostRef { id, tunnel },
                name: name.clone(),
                times_retired: before.times_retired(name),
            };
            for lost in before.gateways.iter().map(describe).filter(|it| !after.accounts_for(it)) {
                self.gateways.push(lost);
                (self.epoch, self.had_any) = (epoch, true);
            }
        }
        if epoch >= self.epoch {
            self.gateways.retain(|it| !after.accounts_for(it));
        }
    }

    /// A gateway says that a relay has told it of this epoch. If that has erased it, it carries nothing.
    pub fn hear(&mut self, gateway: HostId, epoch: Epoch) -> bool {
        let count = self.gateways.len();
        self.gateways.retain(|it| it.agent.id != gateway || epoch < self.epoch);
        self.gateways.len() < count
    }

    pub fn iter(&self) -> impl Iterator<Item = &LostGateway> {
        self.gateways.iter()
    }

    pub fn is_empty(&self) -> bool {
        self.gateways.is_empty()
    }
}
