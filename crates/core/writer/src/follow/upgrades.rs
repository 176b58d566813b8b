//! Which format the cloud is on.
//!
//! Relays know only the agents that are connected now. One that is away may be old too, so the store keeps
//! a list of those that have yet to be seen on the newest format.

use std::collections::{BTreeMap, BTreeSet};

use meshgate_model::{Format, Formats, HostId, Id, TenantId, Transaction};
use meshgate_schema::Schema;

use crate::{View, global::GlobalKey};

const NEWEST: Format = Formats::SUPPORTED.newest;

/// How many of the agents that are away are named.
const MAX_NAMED: usize = 5;

/// The agents that an upgrade waits for.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(closed)]
pub(crate) struct Upgrade {
    /// All other agents support this.
    #[schema(1)]
    to: Format,
    /// The oldest that was seen since nobody was awaited.
    #[schema(2)]
    from: Format,
    /// In order.
    #[schema(3)]
    awaited: Vec<HostId>,
    /// The last agent's serial, while any is awaited. An older API server may enrol more, and leave this record alone.
    #[schema(4)]
    last: Option<Id>,
}

impl Default for Upgrade {
    /// That of a new cloud.
    fn default() -> Self {
        Self { to: NEWEST, from: NEWEST, awaited: Vec::new(), last: None }
    }
}

impl Upgrade {
    fn format_of(&self, agent: HostId) -> Format {
        let is_later = self.last.is_some_and(|it| it < agent.serial());
        if is_later || self.awaited.binary_search(&agent).is_ok() { self.from } else { self.to }
    }
}

#[derive(Debug, Default)]
pub(super) struct Upgrades {
    stored: Option<Upgrade>,
    /// What each connected agent supports at least, and each that has left since the store was last right.
    seen: BTreeMap<HostId, Format>,
    /// Those two together, unless either has changed.
    current: Option<Upgrade>,
    /// A few of its agents.
    names: BTreeSet<String>,
    /// What the relays and their clients support, and who holds that back.
    connected: Option<(Format, BTreeSet<String>)>,
}

impl Upgrades {
    pub fn on_stored(&mut self, stored: Option<Upgrade>) {
        (self.stored, self.current) = (stored, None);
    }

    pub fn on_fleet_change(&mut self) {
        self.current = None;
    }

    /// A relay has the agent, and all its clients support `format`.
    pub fn on_seen(&mut self, agent: HostId, format: Format) {
        let format = format.clamp(Formats::SUPPORTED.oldest, NEWEST);
        if self.seen.insert(agent, format) != Some(format) {
            self.current.take_if(|it| it.format_of(agent) != format);
        }
    }

    pub fn on_connected(&mut self, format: Format, held_back_by: BTreeSet<String>) {
        self.connected = Some((format, held_back_by));
    }

    /// Call it after any of the above.
    pub fn update(&mut self, view: &mut View) {
        let enrolled = self.current(view).from;
        let (format, names) = match &self.connected {
            Some((format, names)) if *format <= enrolled => (*format, Some(names)),
            None if self.stored.is_none() => (Format::default(), None),
            _ => (enrolled, Some(&self.names)),
        };
        let names = Vec::from_iter(names.into_iter().flatten().map(String::as_str));
        view.format = format;
        view.held_back_by = (!names.is_empty()).then(|| names.join(", ").into());
    }

    fn current(&mut self, view: &View) -> &Upgrade {
        self.current.get_or_insert_with(|| {
            // A backup of an early release has no record.
            let unrecorded = Upgrade { to: Formats::SUPPORTED.oldest, ..Upgrade::default() };
            let stored = self.stored.as_ref().unwrap_or(&unrecorded);
            let mut current = Upgrade::default();
            self.names.clear();
            for (id, host) in view.hosts() {
                let format = self.seen.get(&id).copied().unwrap_or_else(|| stored.format_of(id));
                if format < NEWEST {
                    current.from = current.from.min(format);
                    current.awaited.push(id);
                    self.names.extend((self.names.len() < MAX_NAMED).then(|| host.name.clone()));
                }
            }
            if !current.awaited.is_empty() {
                current.last = view.hosts().map(|(id, _)| id.serial()).max();
            }
            current
        })
    }

    /// Saves what the store lacks. A newer release's record is left to that release.
    pub fn upkeep(&mut self, view: &View, is_listed: impl Fn(HostId) -> bool) -> Transaction {
        let mut transaction = Transaction { basis: view.revision, ..Transaction::default() };
        let (current, stored) = (self.current(view).clone(), self.stored.as_ref());
        let is_founded = view.tenant(TenantId::FLEET).is_some();
        let has_news = stored.map_or(!self.seen.is_empty(), |it| it.to <= NEWEST);
        if stored == Some(&current) {
            self.seen.retain(|&agent, _| is_listed(agent));
        } else if is_founded && has_news {
            transaction.global_guards.push(GlobalKey::Upgrade.holding(stored));
            transaction.globals.push(GlobalKey::Upgrade.holding(Some(&current)));
        }
        transaction
    }
}
