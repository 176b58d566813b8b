//! The renewals of the gateways' record that a host has asked for lately.

use std::collections::{BTreeMap, BTreeSet};

use meshgate_model::{ObjectRef, TenantId};
use meshgate_wire::peer::TranslationKey;

use super::Budget;
use crate::time::{Millis, Time};

/// A flow's renewal is not asked for again this soon, unless it has been answered.
const REPEAT_GAP: Millis = Millis(50);

/// A host heeds `Crowded` only after so many of a tenant's renewals in a period. Or a flood at other hosts
/// would shut the forwarded ports here.
const QUIET_RENEWALS: usize = 64;

/// The renewals of the present period.
#[derive(Default)]
pub struct Renewals {
    budget: Budget,
    /// The tenants for which a gateway has had enough new flows, from all hosts together.
    crowded: BTreeSet<TenantId>,
    unanswered: BTreeMap<(ObjectRef, TranslationKey), Time>,
    /// The copies for a second gateway. They have periods of their own.
    pub copies: Budget,
}

impl Renewals {
    #[inline]
    pub fn expire(&mut self, now: Time) {
        if self.budget.is_over(now) {
            *self = Self { copies: std::mem::take(&mut self.copies), ..Self::default() };
        }
    }

    pub fn begin(&mut self, port: ObjectRef, flow: TranslationKey, now: Time) {
        self.budget.count(port.tenant, now);
        self.unanswered.insert((port, flow), now);
    }

    pub fn end(&mut self, port: ObjectRef, flow: TranslationKey) {
        self.unanswered.remove(&(port, flow));
    }

    /// It lasts to the end of the period.
    pub fn note_crowded(&mut self, tenant: TenantId) {
        if self.budget.of(tenant) >= QUIET_RENEWALS {
            self.crowded.insert(tenant);
        }
    }

    pub fn is_under_way(&self, port: ObjectRef, flow: TranslationKey, now: Time) -> bool {
        self.unanswered.get(&(port, flow)).is_some_and(|&asked| now < asked + REPEAT_GAP)
    }

    /// A tenant may ask for as many as are left, and for new flows half of that.
    pub fn has_room(&self, tenant: TenantId, is_new: bool) -> bool {
        match is_new {
            true => self.budget.has_room(tenant, 3) && !self.crowded.contains(&tenant),
            false => self.budget.has_room(tenant, 1),
        }
    }
}
