//! When each member may last have come back from being down or out. Another may have taken its flows of datagrams before that.

use std::collections::BTreeMap;

use meshgate_model::{Id, ObjectRef, Version};
use meshgate_wire::stream::{Update, UpdateKind};

use crate::{tables::balancers::Balancers, time::Time};

#[derive(Clone, Copy, Debug)]
pub struct Return {
    /// By the machine's clock.
    pub at: Time,
    pub version: Version,
    /// It was away just before. Otherwise it only may have been.
    pub is_sure: bool,
    /// The port on which it has served ever since.
    serves: Option<Id>,
}

#[derive(Debug, Default)]
pub struct Returns {
    members: BTreeMap<ObjectRef, Return>,
    /// The pool of each monitor.
    monitors: BTreeMap<ObjectRef, Id>,
}

impl Returns {
    pub fn of(&self, member: ObjectRef) -> Option<Return> {
        self.members.get(&member).copied()
    }

    /// Follows an update, which has left its tenant these balancers.
    pub fn follow(&mut self, update: &Update<'_>, balancers: Option<&Balancers>, at: Time) {
        let (version, named) = (update.version, |id| ObjectRef { tenant: update.tenant, id });
        let Some(balancers) = balancers else {
            let all = named(Id(0))..=named(Id(u64::MAX));
            self.members.extract_if(all.clone(), |_, _| true).for_each(drop);
            return self.monitors.extract_if(all, |_, _| true).for_each(drop);
        };
        // Any other may hide a time in which a member was down.
        let is_one_commit =
            matches!(update.kind, UpdateKind::Delta(base) if base.0 + 1 == version.0);
        for id in update.entries().map(|entry| entry.id) {
            let last = self.members.remove(&named(id));
            if let Some(member) = balancers.member(id) {
                let serves = member.port.filter(|_| member.up && member.is_healthy != Some(false));
                let (dated, is_monitored) = (
                    member.serves_since,
                    balancers.pool(member.pool).and_then(|it| it.monitor()).is_some(),
                );
                // Its date hides nothing, unless a monitor may have had it out or it is older than dates.
                let is_exact =
                    dated > Version::ZERO && !is_monitored && member.is_healthy.is_none();
                let has_changed = serves.is_none() || last.is_some_and(|it| it.serves != serves);
                let new = match last {
                    _ if has_changed => Return { at, version, serves, is_sure: true },
                    Some(last) if last.version >= dated && (is_one_commit || is_exact) => last,
                    _ if is_exact => Return { at, version: dated, serves, is_sure: true },
                    _ => Return { at, version, serves, is_sure: false },
                };
                // A restore may have erased a time in which it was away.
                let restored = Version::new(version.epoch(), 0);
                let new = match new.version < restored {
                    true => Return { version: restored, is_sure: false, ..new },
                    false => new,
                };
                self.members.insert(named(id), new);
                continue;
            }
            // A monitor that ends may have had any of them out.
            let pool = self.monitors.remove(&named(id)).and_then(|it| balancers.pool(it));
            for member in pool
                .iter()
                .filter(|it| it.monitor().is_none())
                .flat_map(|it| it.members_after(Id(0)))
            {
                self.members
                    .entry(named(member))
                    .and_modify(|it| *it = Return { at, version, is_sure: false, ..*it });
            }
            self.monitors.extend(balancers.pool_id_of(id).map(|pool| (named(id), pool)));
        }
    }
}
