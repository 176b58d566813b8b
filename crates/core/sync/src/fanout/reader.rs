//! What a relay knows about one agent: what it holds, what it is owed, and what it has confirmed.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use meshgate_model::{HostId, HostRole, Revision, TenantId, Version};
use meshgate_wire::stream::{Batch, Frame, FrameKind, ToAgent, Want, put_message};

use super::{catalog::Catalog, lanes::Lane, tenant::Audience};
use crate::timing::{Now, is_stale};

/// An agent that leaves a change unconfirmed for this long stops holding up `ACTIVE`.
const UNRESPONSIVE: Duration = Duration::from_secs(1);

/// An agent with this many unconfirmed batches is sent no more, so that it merges instead.
const MAX_UNCONFIRMED_BATCHES: usize = 32;

/// The oldest change that an agent lacks.
#[derive(Clone, Copy, Debug)]
pub(super) struct Debt {
    /// It has all that it needs up to this.
    pub after: Revision,
    pub since: Now,
}

#[derive(Debug, Default)]
pub(super) struct Reader {
    pub name: String,
    pub opened: Now,
    /// It is sent nothing until the relay holds this, so that its versions never go back.
    pub floor: Revision,
    /// Set once it is being served.
    pub identity: Option<(HostId, HostRole)>,
    /// Its versions once it has applied all that was sent.
    pub held: BTreeMap<TenantId, Version>,
    /// The tenants that it should hold.
    pub following: BTreeSet<TenantId>,
    /// Those of them that it has no ports in any more, and until when it keeps them.
    pub lingering: BTreeMap<TenantId, Now>,
    pub wants: VecDeque<(Want, Now)>,
    /// The best lane that it waits in.
    pub lane: Option<Lane>,
    /// Its stream has not taken the last batch yet.
    pub blocked: bool,
    pub last_sent: Now,
    pub told_stale: bool,
    dirty: BTreeSet<TenantId>,
    unsent: Option<Debt>,
    unconfirmed: VecDeque<Debt>,
    caught_up_once: bool,
}

impl Reader {
    pub fn new(name: String, floor: Revision, held: Vec<(TenantId, Version)>, now: Now) -> Self {
        Self {
            name,
            floor,
            held: held.into_iter().collect(),
            opened: now,
            last_sent: now,
            ..Self::default()
        }
    }

    /// Notes that the tenant needs a frame.
    pub fn owe(&mut self, tenant: TenantId, debt: Debt) {
        self.dirty.insert(tenant);
        self.unsent.get_or_insert(debt);
    }

    pub fn is_owed(&self) -> bool {
        self.unsent.is_some()
    }

    pub fn can_take_more(&self) -> bool {
        !self.blocked && self.unconfirmed.len() < MAX_UNCONFIRMED_BATCHES
    }

    pub fn confirm(&mut self) {
        self.caught_up_once |= self.unconfirmed.pop_front().is_some();
    }

    pub fn oldest_debt(&self) -> Option<Debt> {
        self.unconfirmed.front().copied().or(self.unsent)
    }

    /// Whether it has caught up and keeps up.
    pub fn is_present(&self, now: Now) -> bool {
        self.caught_up_once && self.oldest_debt().is_none_or(|debt| now < debt.since + UNRESPONSIVE)
    }

    /// Appends one batch with all that it lacks. `scratch` is only there to be reused.
    pub fn write_batch(
        &mut self,
        catalog: &Catalog,
        stale_ms: u32,
        scratch: &mut Vec<u8>,
        out: &mut Vec<u8>,
    ) {
        scratch.clear();
        let mut spans = Vec::new();
        for tenant in std::mem::take(&mut self.dirty) {
            let start = scratch.len();
            if let Some((kind, version)) = self.catch_up(catalog, tenant, scratch) {
                spans.push((tenant, kind, version, start..scratch.len()));
            }
        }
        let frames = spans.into_iter().map(|(tenant, kind, version, span)| Frame {
            tenant,
            kind,
            version,
            entries: &scratch[span],
        });
        let revision = if self.identity.is_some() { catalog.revision } else { Revision::ZERO };
        let debt = self.unsent.take();
        self.unconfirmed.extend(debt);
        self.told_stale = is_stale(stale_ms);
        put_message(
            out,
            &ToAgent::Batch(Batch {
                revision,
                stale_ms,
                confirm: debt.is_some(),
                frames: frames.collect(),
            }),
        );
    }

    fn catch_up(
        &mut self,
        catalog: &Catalog,
        id: TenantId,
        out: &mut Vec<u8>,
    ) -> Option<(FrameKind, Version)> {
        let (host, role) = self.identity?;
        let Some(tenant) = catalog.tenants.get(&id).filter(|_| self.following.contains(&id)) else {
            return self.held.remove(&id).map(|version| (FrameKind::Leave, version));
        };
        let held = self.held.get(&id).copied();
        if held >= Some(tenant.version) {
            return None;
        }
        self.held.insert(id, tenant.version);
        let audience = if role == HostRole::Gateway && id != TenantId::FLEET {
            Audience::Gateway
        } else {
            Audience::Host(host)
        };
        Some((tenant.catch_up(audience, held, out), tenant.version))
    }
}
