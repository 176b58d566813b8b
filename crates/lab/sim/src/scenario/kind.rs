//! The kinds of seed. Each has a range of its own, so a seed's number says what it does.

use clap::ValueEnum;

/// Seeds from here on hunt for wrong translations. Those need several faults to meet on one VM, so
/// these runs have one tenant with one or two VMs, which move often and talk mostly to the outside.
pub const FIRST_FOCUSED_SEED: u64 = 1_000_000_000_000;

/// From this far into each kind's range, restores skip epochs as the clock's numbers do, and most runs have some.
/// Earlier seeds number them in a row, as `--epoch` can.
pub const FIRST_CLOCKED_SEED: u64 = 100_000_000_000;

/// What a range of seeds aims at.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
pub enum Kind {
    /// Several tenants, and every kind of change and fault
    Ordinary,
    /// One or two VMs that move often, while faults strike their hosts
    Focused,
    /// Focused, with a second router that has a gateway on the subnets
    TwoRouters,
    /// Focused, and an island's config comes late but steadily, or in a backlog with nothing behind it
    Lagging,
    /// Lagging, with more moves, and guests that always reboot and reuse their sockets
    Restless,
    /// Focused, with emulated VMs
    Emulated,
    /// Restless, with emulated VMs
    RestlessEmulated,
    /// Focused, with crash loops, and guests that run on while they are unbound or a restore has them elsewhere
    Adrift,
    /// Ordinary, with emulated VMs, lagging streams, crash loops and such guests
    Mixed,
    /// Ordinary, and guests also broadcast, and pass virtual IPs to each other
    Segments,
    /// Ordinary, and each tenant has a load balancer whose pools keep changing
    Balancers,
    /// Ordinary and lagging, with equal IPv6 addresses in all tenants, and public prefixes that change tenants
    DualStack,
    /// Ordinary, and projects put VMs on each other's networks while shares come and go
    Sharing,
    /// Ordinary and lagging, while static routes, egress rules and port forwardings keep changing
    Paths,
    /// Sharing, while guests announce each other's addresses, any partition lasts for seconds, and restores see what they erase
    Borders,
}

impl Kind {
    /// That of the range which has this seed.
    pub fn of(seed: u64) -> Self {
        let kinds = Self::value_variants().iter();
        kinds.copied().rfind(|kind| kind.first_seed() <= seed).unwrap_or(Self::Ordinary)
    }

    /// Where its range begins.
    pub fn first_seed(self) -> u64 {
        let halves = match self {
            Self::Ordinary => 0,
            Self::Focused => 2,
            Self::TwoRouters => 3,
            Self::Lagging => 4,
            Self::Restless => 5,
            Self::Emulated => 6,
            Self::RestlessEmulated => 7,
            Self::Adrift => 8,
            Self::Mixed => 10,
            Self::Segments => 12,
            Self::Balancers => 14,
            Self::DualStack => 16,
            Self::Sharing => 18,
            Self::Paths => 20,
            Self::Borders => 22,
        };
        halves * FIRST_FOCUSED_SEED / 2
    }

    /// The most of `seeds` runs that may lose a connection. Several faults on one VM can hide a translation,
    /// and its flow is then dropped. Each rate is about twice what was measured, and the
    /// rest allows for chance in a small sweep.
    pub fn most_lost(self, seeds: u64) -> u64 {
        let per_100_000 = match self {
            Self::Ordinary | Self::Segments | Self::Balancers | Self::Sharing => 30,
            Self::Mixed | Self::DualStack | Self::Paths | Self::Borders => 150,
            Self::Focused | Self::TwoRouters | Self::Lagging | Self::Emulated | Self::Adrift => 300,
            Self::Restless | Self::RestlessEmulated => 400,
        };
        ceiling(seeds, per_100_000)
    }

    /// The same for connections that have met a restore, which is alike for all kinds.
    pub fn most_lost_in_restores(seeds: u64) -> u64 {
        ceiling(seeds, 200)
    }

    pub(crate) fn is_focused(self) -> bool {
        !matches!(
            self,
            Self::Ordinary
                | Self::Mixed
                | Self::Segments
                | Self::Balancers
                | Self::DualStack
                | Self::Sharing
                | Self::Paths
                | Self::Borders
        )
    }

    pub(crate) fn is_sharing(self) -> bool {
        matches!(self, Self::Sharing | Self::Borders)
    }

    pub(crate) fn is_lagging(self) -> bool {
        self.is_restless()
            || matches!(self, Self::Lagging | Self::Mixed | Self::DualStack | Self::Paths)
    }

    pub(crate) fn is_restless(self) -> bool {
        matches!(self, Self::Restless | Self::RestlessEmulated)
    }

    pub(crate) fn is_emulated(self) -> bool {
        matches!(self, Self::Emulated | Self::RestlessEmulated | Self::Mixed)
    }

    pub(crate) fn is_adrift(self) -> bool {
        matches!(self, Self::Adrift | Self::Mixed)
    }
}

fn ceiling(seeds: u64, per_100_000: u64) -> u64 {
    let expected = seeds * per_100_000 / 100_000;
    expected + 2 * expected.isqrt() + 2
}
