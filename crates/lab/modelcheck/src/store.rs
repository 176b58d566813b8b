//! Every version of the guest's port, as `neutron/resources/ports/placement.rs` writes them.

use arrayvec::ArrayVec;

use crate::flows::Port;

pub type HostId = u8;

pub const HOSTS: HostId = 3;

/// The number of writes so far.
pub type Version = u8;

/// The number of restores so far.
pub type Epoch = u8;

pub const MAX_WRITES: usize = 7;

/// Its epoch is in the upper four bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Generation(u8);

impl Generation {
    pub const NONE: Self = Self(0);
    pub const FIRST: Self = Self(1);
    pub const MAX: Self = Self(u8::MAX);

    /// Of a prepared binding: what its old host gets after a rollback.
    pub fn rolled_back(self) -> Self {
        Self(self.0 + 1)
    }

    pub fn minus(self, count: u8) -> Self {
        Self(self.0.saturating_sub(count))
    }

    /// How many lie between an earlier one and this.
    pub fn count_after(self, earlier: Self) -> u8 {
        self.0.saturating_sub(earlier.0).saturating_sub(1)
    }

    pub fn epoch(self) -> Epoch {
        self.0 >> 4
    }
}

/// How gateways order bindings. A restore can take a port back to a lower generation.
pub type Rank = (Epoch, Generation);

#[derive(Clone, Copy, Debug)]
pub struct Binding {
    pub host: HostId,
    pub generation: Generation,
    /// It was prepared, and then rolled back.
    pub is_abandoned: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Write {
    /// A live migration to this host begins.
    Prepare(HostId),
    /// Activates the binding that is prepared on this host, or makes a new one.
    Bind(HostId),
    RollBack,
    /// The spare range becomes the only active one, and another spare is granted.
    Rotate,
    /// From a backup of this version.
    Restore(Version),
}

#[derive(Clone, Debug)]
pub struct Config {
    pub epoch: Epoch,
    /// The active binding, and then the earlier ones.
    pub bindings: ArrayVec<Binding, { 2 * MAX_WRITES + 2 }>,
    pub prepared: Option<Binding>,
    pub active_ports: std::ops::Range<Port>,
    pub spare: Port,
    /// In which the spare was granted.
    pub spare_epoch: Epoch,
    /// A bit for each range that the port has, in any state.
    pub ranges: u8,
}

impl Config {
    pub fn binding(&self) -> Binding {
        self.bindings[0]
    }

    /// The moves since that generation, pending or given up, to a host that has had an earlier binding.
    pub fn bypasses(&self, since: Generation, me: HostId) -> impl Iterator<Item = Binding> {
        let given_up =
            self.bindings.iter().filter(move |it| it.is_abandoned && it.generation > since);
        let pending = self.pending().filter(|to| to.host != me);
        pending.into_iter().chain(given_up.copied()).filter(|to| {
            self.bindings.iter().any(|it| it.host == to.host && it.generation < to.generation)
        })
    }

    /// The prepared binding, unless it is from before a restore.
    pub fn pending(&self) -> Option<Binding> {
        self.prepared.filter(|to| to.generation.epoch() >= self.epoch)
    }

    /// The active or pending binding on that host.
    pub fn binding_on(&self, host: HostId) -> Option<Binding> {
        self.pending().into_iter().chain([self.binding()]).find(|it| it.host == host)
    }

    pub fn names(&self, host: HostId) -> bool {
        self.bindings.iter().chain(&self.prepared).any(|it| it.host == host)
    }

    /// Whether the active binding is that host's first, and not the port's.
    pub fn is_first_visit(&self, host: HostId) -> bool {
        self.bindings.len() > 1 && self.bindings[1..].iter().all(|it| it.host != host)
    }

    fn succeed(&mut self, host: HostId, generation: Generation) {
        self.bindings.insert(0, Binding { host, generation, is_abandoned: false });
    }

    /// Enters the pending binding in the history, as one that may have run. Returns its generation.
    fn abandon(&mut self) -> Option<Generation> {
        let pending = self.pending();
        self.prepared = None;
        self.bindings.insert(0, Binding { is_abandoned: true, ..pending? });
        pending.map(|it| it.generation)
    }

    fn roll_back(&mut self) {
        let host = self.binding().host;
        if let Some(Generation(abandoned)) = self.abandon() {
            self.succeed(host, Generation(abandoned + 1));
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Store(ArrayVec<Write, MAX_WRITES>);

impl Store {
    pub fn write(&mut self, write: Write) {
        self.0.push(write);
    }

    pub fn version(&self) -> Version {
        self.0.len() as Version
    }

    pub fn latest(&self) -> Config {
        self.config(self.version())
    }

    pub fn has_named(&self, host: HostId) -> bool {
        host == 0 || self.0.contains(&Write::Prepare(host)) || self.0.contains(&Write::Bind(host))
    }

    /// No binding so far is later than this.
    pub fn newest_generation(&self) -> Generation {
        let config = self.latest();
        config.prepared.unwrap_or(config.binding()).generation
    }

    /// The newest range that has ever been granted. None is granted twice.
    pub fn newest_port(&self) -> Port {
        2 + count(&self.0, |write| write == Write::Rotate)
    }

    pub fn config(&self, version: Version) -> Config {
        let writes = &self.0[..version.into()];
        let Some(&last) = writes.last() else {
            let first = Binding { host: 0, generation: Generation::FIRST, is_abandoned: false };
            let bindings = ArrayVec::from_iter([first]);
            let (active_ports, spare, ranges) = (0..2, 2, 0b111);
            return Config {
                epoch: 0,
                bindings,
                prepared: None,
                active_ports,
                spare,
                spare_epoch: 0,
                ranges,
            };
        };
        let mut config = self.config(if let Write::Restore(to) = last { to } else { version - 1 });
        // The odd number after it is for a rollback.
        let generation = Generation(config.epoch << 4 | (2 * version));
        match last {
            Write::Prepare(host) => {
                config.roll_back();
                config.prepared = Some(Binding { host, generation, is_abandoned: false });
            }
            Write::Bind(host) => match config.pending() {
                Some(prepared) if prepared.host == host => {
                    config.prepared = None;
                    config.succeed(host, prepared.generation);
                }
                _ => {
                    config.abandon();
                    config.succeed(host, generation);
                }
            },
            Write::RollBack => config.roll_back(),
            Write::Rotate => {
                config.active_ports = config.spare..config.spare + 1;
                config.spare = 2 + count(writes, |write| write == Write::Rotate);
                (config.spare_epoch, config.ranges) =
                    (config.epoch, config.ranges | 1 << config.spare);
            }
            Write::Restore(_) => config.epoch = count(writes, |it| matches!(it, Write::Restore(_))),
        }
        config
    }
}

fn count(writes: &[Write], is_counted: impl Fn(Write) -> bool) -> u8 {
    writes.iter().filter(|&&write| is_counted(write)).count() as u8
}
