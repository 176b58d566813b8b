//! When each part of the config last changed, so that a cached verdict can tell whether it still holds.
//!
//! Nothing is ever removed from a cache. A verdict is compared with this each time that it is used, under the
//! same lock as the change. So a change has voided all that it concerns as soon as it is made.

use std::{hash::BuildHasher, net::IpAddr};

use foldhash::fast::FixedState;
use meshgate_model::{Id, Mac, TenantId};

/// Subjects that share a place void each other's verdicts, which costs only time. At 50 changes a second,
/// that happens to a verdict about twice a minute.
const PLACES: usize = 1 << 16;

/// A part of one tenant's config that a change is about, or that a verdict relies on.
#[derive(Clone, Copy, Debug, Hash)]
pub enum Subject {
    /// Every verdict relies on this one.
    Tenant,
    /// Every change is about this one.
    Anything,
    /// A VM's port, or the rules of a security group.
    Object(Id),
    /// Which port has it.
    Address(IpAddr),
    Mac(Mac),
    /// What is known of the health of its load balancers' members.
    Members,
}

/// Where a subject's last change is noted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place(u16);

/// How many changes there have been.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(pub u64);

/// It takes no memory until it is [kept](Self::keep).
#[derive(Default)]
pub struct Changes {
    now: Moment,
    by_place: Box<[u64]>,
    hasher: FixedState,
}

impl Changes {
    /// Call it before the first verdict is cached.
    pub fn keep(&mut self, seed: u64) {
        if !self.is_kept() {
            (self.by_place, self.hasher) = (vec![0; PLACES].into(), FixedState::with_seed(seed));
        }
    }

    #[inline]
    pub fn is_kept(&self) -> bool {
        !self.by_place.is_empty()
    }

    #[inline]
    pub fn now(&self) -> Moment {
        self.now
    }

    #[inline]
    pub fn place(&self, tenant: TenantId, subject: Subject) -> Place {
        Place((self.hasher.hash_one((tenant, subject)) % PLACES as u64) as u16)
    }

    #[inline]
    pub fn note(&mut self, tenant: TenantId, subjects: &[Subject]) {
        if self.is_kept() && !subjects.is_empty() {
            self.now.0 += 1;
            for &subject in subjects {
                self.by_place[usize::from(self.place(tenant, subject).0)] = self.now.0;
            }
        }
    }

    #[inline]
    pub fn has_changed(&self, Place(place): Place, since: Moment) -> bool {
        self.by_place[usize::from(place)] > since.0
    }
}
