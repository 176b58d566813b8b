//! Turns writes into transactions, and the store's outcomes into answers.

mod addresses;
mod backlog;
mod batch;
mod contention;
mod cost;
mod doubts;
mod facts;
mod fleet_file;
mod group_commit;
pub(crate) mod hosts;
mod jobs;
mod keys;
mod pace;
mod prefixes;
mod queue;
mod rates;
pub(crate) mod receipts;
mod refusals;
mod rehearsal;
mod saved_replies;
mod scheduler;
mod unobserved;
mod window;

use std::time::Duration;

pub use backlog::Share;
pub(crate) use cost::{bytes_of_change, bytes_of_globals};
pub use fleet_file::{FleetChanges, InService, check_fleet, set_fleet};
pub use group_commit::GroupCommit;
pub use jobs::Scope;
pub use keys::KeyStage;
pub(crate) use keys::keyring_of;
use meshgate_model::{
    Generation, Host, HostId, ObjectRef, RangeRequest, Receipt, Revision, TenantId, Version,
};
use meshgate_neutron::{Error, Request, Response};
pub use queue::{Step, WriteQueue};
pub use refusals::{Chore, refused_chores};
pub use rehearsal::rehearse_import;
pub use saved_replies::IdempotencyKey;
pub use scheduler::{Overloaded, Scheduler};

/// A write is answered this long after it came, at the latest, if its write queue is ticked.
pub const ANSWER_TIME: Duration = Duration::from_millis(4500);

/// The most terms that one write grants.
pub const MAX_TERMS: usize = 1_024;

/// Something to change in one tenant.
#[derive(Clone, Debug)]
pub enum Work {
    /// A write to the Networking API.
    Request(Request),
    /// A host's request about a port's NAT ranges.
    Ranges(HostId, RangeRequest),
    /// Requests for terms, all about this tenant's ports. Any beyond [`MAX_TERMS`] or 1 MiB are left for their hosts to repeat.
    Terms(TenantId, Vec<(HostId, RangeRequest)>),
    /// Frees the NAT ranges whose rest is over, and releases the addresses that this empties.
    Reclaim(TenantId),
    /// Binds the ports of retired hosts to the hosts that have those names now.
    Rebind(TenantId),
    /// [Mends](meshgate_neutron::mending) the records that are not as they should be.
    Mend(TenantId),
    /// Makes and deletes the records that keep a released address from other projects, and withholds contested ports.
    KeepAddresses(TenantId),
    /// Replaces load balancers' proxies that are on unfit hosts, and adds those that they lack.
    TendProxies(TenantId),
    /// Ends a port's prepared move of this generation, as the hosts say that it went.
    EndMove(ObjectRef, Generation),
    /// Brings a tenant's copy of another's group or floating IP up to date.
    Refresh(TenantId, ObjectRef),
    /// Takes the next step in the rotation of a tenant's or the fleet's keys, if they are at this stage.
    Rotate(TenantId, KeyStage),
    /// Takes back the keys and retirements that an agent has kept, if a restore has lost them.
    TakeBack(TenantId, Receipt),
    /// Records [`Settings::authority`](crate::Settings::authority). A new one has every key replaced.
    NoteAuthority,
    /// Adds hosts and gateways to the fleet. Those that are there already stay as they are. With none, it
    /// founds an empty store.
    Enrol(Vec<Host>),
    /// Sets the zone of some agents, or drains or undrains gateways.
    ChangeHosts(meshgate_wire::operator::HostChange),
    /// Adds a host or gateway whose name and address no other has, if its name has been retired this often.
    Join(Host, u32),
    /// Takes a host or gateway out of the fleet, and has the others refuse it.
    Remove {
        /// Which.
        name: String,
        /// Even if ports are placed on it.
        force: bool,
    },
}

impl Work {
    /// The tenant whose write queue it belongs in.
    pub fn tenant(&self) -> TenantId {
        match self {
            Self::Request(request) => request.target().tenant,
            Self::Ranges(_, ask) => ask.port.tenant,
            Self::EndMove(port, _) => port.tenant,
            Self::Terms(tenant, _)
            | Self::Reclaim(tenant)
            | Self::Rebind(tenant)
            | Self::Mend(tenant)
            | Self::KeepAddresses(tenant)
            | Self::TendProxies(tenant)
            | Self::Refresh(tenant, _)
            | Self::Rotate(tenant, _)
            | Self::TakeBack(tenant, _) => *tenant,
            Self::NoteAuthority
            | Self::Enrol(_)
            | Self::Join(..)
            | Self::ChangeHosts(_)
            | Self::Remove { .. } => TenantId::FLEET,
        }
    }

    /// The tenant whose rates and backlog it counts against. On a shared network that is the caller's own.
    pub fn payer(&self) -> TenantId {
        if let Self::Request(request) = self { request.payer() } else { self.tenant() }
    }

    /// What it counts towards in a server's backlog.
    pub fn share(&self) -> Share {
        if self.may_revoke() {
            Share::Revocations(self.payer())
        } else {
            Share::Writes(self.payer())
        }
    }

    fn may_revoke(&self) -> bool {
        matches!(self, Self::Request(request) if request.may_revoke())
    }

    /// Whether a VM waits for it, or a write that is saved already. These go before all other writes.
    pub fn is_move(&self) -> bool {
        matches!(self, Self::Request(request) if request.is_move())
            || matches!(self, Self::EndMove(..) | Self::Refresh(..))
    }

    /// Whether it is a move and no more. No limit refuses those.
    fn is_only_move(&self) -> bool {
        matches!(self, Self::Request(request) if request.is_only_move())
            || matches!(self, Self::EndMove(..) | Self::Refresh(..))
    }

    /// Whether even a full store takes it. It adds little, and a VM's traffic or the fleet's safety depends on it.
    fn cannot_wait(&self) -> bool {
        match self {
            Self::Request(request) => request.is_only_move(),
            Self::Ranges(_, ask) => {
                ask.term.is_some() || ask.claim.is_some() || ask.health.is_some()
            }
            Self::Enrol(_) | Self::Join(..) => false,
            _ => true,
        }
    }

    fn takes_away(&self) -> bool {
        self.is_delete() || matches!(self, Self::Request(request) if request.is_removal())
    }

    fn is_delete(&self) -> bool {
        matches!(self, Self::Request(request) if request.is_delete())
    }
}

/// Work, with the terms on which it was asked for.
#[derive(Clone, Debug)]
pub struct Write {
    /// What to do.
    pub work: Work,
    /// Makes it happen at most once, however often it is sent.
    pub key: Option<IdempotencyKey>,
    /// Whether it counts against the tenant's rates and its share of the store. An admin's does not.
    pub limited: bool,
}

/// Where a write stands in history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Position {
    /// The tenant.
    pub tenant: TenantId,
    /// Its first version with the write in it.
    pub version: Version,
    /// A revision of the store with the write in it.
    pub revision: Revision,
}

/// How a write ended: 2xx saved, 4xx or 503 never takes effect, 504 unknown.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Answer {
    /// For the client.
    pub response: Response,
    /// Present with a 2xx.
    pub position: Option<Position>,
    /// Whether this repeats the answer to an earlier request with the same key.
    pub replayed: bool,
    /// Whether the client must not be answered until the tenant's [refreshes](crate::View::refreshes) are saved.
    /// That goes for a refusal too: a 404 tells a client that repeats a deletion that the rule is gone.
    pub awaits_copies: bool,
}

impl Answer {
    fn at(response: Response, position: Position) -> Self {
        Self { position: response.is_success().then_some(position), ..response.into() }
    }

    /// Certainly not done.
    pub fn unavailable(why: impl ToString) -> Self {
        Error::unavailable(why.to_string()).into()
    }

    /// Not done, because its sender asks for too much.
    pub fn too_many(why: impl Into<String>) -> Self {
        Error::new(429, "TooManyWrites", why).into()
    }

    /// Done or not, or yet to be.
    pub fn unknown() -> Self {
        let message = "The store did not answer in time, and this change may or may not take \
                       effect. Send it again with the same Idempotency-Key to find out.";
        Error::new(504, "OutcomeUnknown", message).into()
    }
}

impl From<Error> for Answer {
    fn from(error: Error) -> Self {
        Response::from(error).into()
    }
}

impl From<Response> for Answer {
    fn from(response: Response) -> Self {
        Self { response, position: None, replayed: false, awaits_copies: false }
    }
}
