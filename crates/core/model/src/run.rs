//! The names by which a guest's NAT table follows it. `docs/internals/nat-state.md` has the rules.

use std::hash::Hasher;

use meshgate_schema::Schema;
use siphasher::sip::SipHasher13;

/// One hypervisor process, and where its guest's memory came from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Run {
    /// The guest carries it to the next run.
    pub name: RunName,
    /// How it began.
    pub start: Start,
}

/// How a run began, as its hypervisor reports it.
///
/// Report anything but `Unknown` only while no agent can have passed a frame of the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Start {
    /// The guest has no connections.
    Booted,
    /// The guest was migrated or resumed from this run.
    From(RunName),
    /// It may have any connections.
    Unknown,
    /// Its device says nothing of it. It may have the connections of any earlier run of its port.
    Unreported,
}

/// The name of a run. No two runs of a port have the same.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Schema)]
#[schema(closed)]
pub struct RunName {
    /// Drawn at a boot, and copied from the guest's last name by any other run.
    #[schema(1)]
    pub life: Life,
    /// Where it runs.
    #[schema(2)]
    pub host: HostTag,
    /// Random.
    #[schema(3)]
    pub id: u64,
}

/// All the runs of a guest since one boot. Two lives that draw the same number only cost a wait.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Schema)]
pub struct Life(pub u32);

impl Life {
    /// That of a guest whose boot no hook has seen.
    pub const UNNAMED: Self = Self(0);

    /// What a run with a name and such a life files its datagrams under. Only a boot can name its guest's life,
    /// so no other life need ask for them.
    pub const UNKNOWN: Self = Self((1 << Self::BITS) - 1);

    /// A datagram has room for this many bits.
    pub const BITS: u32 = 24;

    /// Whether its boot was seen.
    pub fn is_known(self) -> bool {
        self != Self::UNNAMED && self != Self::UNKNOWN
    }

    /// One whose boot was not seen may be any.
    pub fn may_be(self, other: Self) -> bool {
        self == other || !self.is_known() || !other.is_known()
    }

    /// A new life, which is never [`UNNAMED`](Self::UNNAMED).
    pub const fn draw(random: u64) -> Self {
        Self((random % ((1 << Self::BITS) - 1)) as u32 + 1)
    }
}

/// Stands for an agent's `--name`, which is all that a hypervisor knows of the fleet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Schema)]
pub struct HostTag(pub u64);

impl HostTag {
    /// The same in every release.
    pub fn of(name: &str) -> Self {
        let mut hasher = SipHasher13::new();
        hasher.write(name.as_bytes());
        Self(hasher.finish())
    }
}

impl Run {
    /// The same run, once its report has been used up.
    pub fn without_report(self) -> Self {
        if self.start == Start::Unreported { self } else { Self { start: Start::Unknown, ..self } }
    }
}
