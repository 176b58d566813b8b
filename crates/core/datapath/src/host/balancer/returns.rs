//! When each member may last have come back from being down or out. Another may have taken its flows of datagrams before that.

use std::collections::BTreeMap;

use meshgate_model::{Id, ObjectRef, Version};
use meshgate_wire::stream::{Update, UpdateKind};

use crate::{balancer::Balancers, time::Time};

#[derive(Clone, Copy, Debug)]
pub struct Return {
    /// By the machine's clock.
    pub at: Time,
    pub version: Version,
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
                let kept =
                    last.filter(|it| is_one_commit && serves.is_some() && it.serves == serves);
                self.members.insert(named(id), kept.unwrap_or(Return { at, version, serves }));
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
                    .and_modify(|it| (it.at, it.version) = (at, version));
            }
            self.monitors.extend(balancers.pool_id_of(id).map(|pool| (named(id), pool)));
        }
    }
}
