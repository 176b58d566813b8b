//! One tenant's enabled firewall logs, by what they select.

use std::collections::{BTreeMap, BTreeSet};

use meshgate_model::{Id, Log, TenantId, TokenBucket};
use uuid::Uuid;

/// A port and a group, or any; and whether it is for what is accepted or for what is dropped.
type Selector = (Option<Id>, Option<Id>, bool);

#[derive(Debug, Default)]
pub struct Logs {
    by_id: BTreeMap<Id, Log>,
    by_selector: BTreeSet<(Selector, Id)>,
    /// That of each other project with a port here, and under `None` the tenant's own.
    pub budgets: BTreeMap<Option<TenantId>, Budget>,
}

/// One project's lines on this host.
#[derive(Debug, Default)]
pub struct Budget {
    pub rate: TokenBucket,
    /// How many that has refused since the last one.
    pub skipped: u64,
}

impl Logs {
    /// A tenant without logs has no table.
    pub fn write(table: &mut Option<Box<Self>>, id: Id, log: Option<Log>) {
        if let Some(logs) = table
            && let Some(Log { port, group, .. }) = logs.by_id.remove(&id)
        {
            for is_accepted in [false, true] {
                logs.by_selector.remove(&((port, group, is_accepted), id));
            }
            table.take_if(|it| it.by_id.is_empty());
        }
        if let Some(log @ Log { enabled: true, accepted, dropped, group, port, .. }) = log {
            let logs = table.get_or_insert_default();
            logs.by_id.insert(id, log);
            logs.by_selector.extend(accepted.then_some(((port, group, true), id)));
            logs.by_selector.extend(dropped.then_some(((port, group, false), id)));
        }
    }

    /// See [`Log::shown_as`].
    pub fn shown_as(&self, log: Id) -> Option<Uuid> {
        self.by_id.get(&log)?.shown_as
    }

    /// A log that selects this verdict at a port in `groups`. One for a group counts only if that `has_decided`.
    pub fn find(
        &self,
        (port, groups): (Id, &[Id]),
        is_accepted: bool,
        has_decided: impl Fn(Id) -> bool,
    ) -> Option<Id> {
        groups.iter().copied().map(Some).chain([None]).find_map(|group| {
            let first = |port| {
                let selector = (port, group, is_accepted);
                self.by_selector.range((selector, Id(0))..=(selector, Id(u64::MAX))).next()
            };
            first(Some(port))
                .or_else(|| first(None))
                .map(|it| it.1)
                .filter(|_| group.is_none_or(&has_decided))
        })
    }
}
