//! Which tenants hold something of which others, and which of their copies are stale.

use imbl::OrdSet;
use meshgate_model::{Change, Id, ObjectRef, TenantId};
use meshgate_neutron::{
    Resource, sharing,
    state::{FloatingIp, Key},
};

use crate::{IdempotencyKey, View, Work, Write};

const LAST: TenantId = TenantId(u64::MAX);

/// A part of the [`View`]. All of it follows from the store, so every server has the same.
#[derive(Clone, Debug, Default)]
pub(crate) struct Ties {
    /// A project's own tenant, and another that concerns that project.
    concerned: OrdSet<(TenantId, TenantId)>,
    /// A group or a floating IP, and a tenant that has a copy of it.
    copies: OrdSet<(ObjectRef, TenantId)>,
    /// The same for a tenant that needs a [refresh](Work::Refresh).
    stale: OrdSet<(ObjectRef, TenantId)>,
}

impl Ties {
    pub fn concerning(&self, guest: TenantId) -> impl Iterator<Item = TenantId> {
        self.concerned.range((guest, TenantId(0))..=(guest, LAST)).map(|it| it.1)
    }

    pub fn stale_in(&self, holder: TenantId) -> impl Iterator<Item = ObjectRef> {
        self.stale.iter().filter(move |it| it.1 == holder).map(|it| it.0)
    }

    pub fn has_copies_from(&self, lender: TenantId) -> bool {
        let first = (ObjectRef { tenant: lender, id: Id(0) }, TenantId(0));
        self.copies.range(first..).next().is_some_and(|it| it.0.tenant == lender)
    }

    pub fn holders(&self, source: ObjectRef) -> impl Iterator<Item = TenantId> {
        self.copies.range((source, TenantId(0))..=(source, LAST)).map(|it| it.1)
    }
}

/// The entries of [`Ties`] that some changes may add or remove.
#[derive(Debug, Default)]
pub(crate) struct Touched {
    concerned: Vec<(TenantId, TenantId)>,
    copies: Vec<(ObjectRef, TenantId)>,
}

impl Touched {
    /// Call it both before and after `view` gets the change.
    pub fn add(&mut self, view: &View, change: &Change) {
        let (own, ties) = (change.tenant, &view.ties);
        let Some(tenant) = view.tenant(own) else { return };
        if !tenant.has_ties() && !tenant.is_lender() && ties.concerning(own).next().is_none() {
            return;
        }
        for &(id, _) in &change.records {
            let Some(resource) = tenant.resource(id) else { continue };
            self.concerned.extend(resource.concerns().map(|guest| (guest, own)));
            self.copies.extend(resource.source().map(|source| (source, own)));
            // A floating IP may lead to a port that has no copy of it yet.
            if let Some(home) = resource.guest().and_then(|it| view.tenant(it)) {
                let floating = home.find::<FloatingIp>(Key::PartOf(tenant.object_ref(id)));
                self.copies.extend(floating.map(|(id, _)| (home.object_ref(id), own)));
            }
            let needs_one = match resource {
                Resource::FloatingIp(it) => it.remote.map(|it| it.tenant),
                Resource::DeletedFloatingIp(_) => Some(own),
                _ if resource.may_be_copied() => None,
                _ => continue,
            };
            let source = tenant.object_ref(id);
            self.copies
                .extend(ties.holders(source).chain(needs_one).map(|holder| (source, holder)));
        }
    }

    /// Call it once `view` has the whole transaction or snapshot.
    pub fn apply(&mut self, view: &mut View) {
        for entry @ (guest, holder) in std::mem::take(&mut self.concerned) {
            let is_tied = view.tenant(holder).is_some_and(|it| it.concerns(guest));
            set(&mut view.ties.concerned, entry, is_tied);
        }
        let copies = std::mem::take(&mut self.copies);
        for &entry @ (source, holder) in &copies {
            let (holder, lender) = (view.tenant(holder), view.tenant(source.tenant));
            let exists = holder.is_some_and(|it| it.copy_of(source).is_some());
            let is_stale = holder
                .zip(lender)
                .is_some_and(|(it, lender)| sharing::is_stale(it, lender, source));
            set(&mut view.ties.copies, entry, exists);
            set(&mut view.ties.stale, entry, is_stale);
        }
        for (source, _) in copies {
            let is_due =
                view.tenant(source.tenant).is_some_and(|own| match own.resource(source.id) {
                    Some(Resource::DeletedFloatingIp(_)) => {
                        view.ties.holders(source).next().is_none()
                    }
                    Some(Resource::FloatingIp(it)) => {
                        let (owner, holder) = (
                            view.tenant(it.public.network.tenant),
                            it.remote.and_then(|it| view.tenant(it.tenant)),
                        );
                        owner.is_some_and(|it| sharing::is_recalled(it, own, source))
                            || holder
                                .is_some_and(|it| sharing::has_lost_its_port(it, own, source.id))
                    }
                    _ => false,
                });
            set(&mut view.ties.stale, (source, source.tenant), is_due);
        }
    }
}

/// A persistent set copies a path even for a write that changes nothing.
pub(crate) fn set<T: Ord + Clone>(set: &mut OrdSet<T>, item: T, is_in: bool) {
    match (is_in, set.contains(&item)) {
        (true, false) => _ = set.insert(item),
        (false, true) => _ = set.remove(&item),
        _ => {}
    }
}

impl View {
    /// The writes that bring the copies of one lender's resources up to date, or without one, all copies.
    pub fn refreshes(&self, lender: Option<TenantId>) -> impl Iterator<Item = Write> {
        let first = ObjectRef { tenant: lender.unwrap_or(TenantId(0)), id: Id(0) };
        let last = ObjectRef { tenant: lender.unwrap_or(LAST), id: Id(u64::MAX) };
        let stale = self.ties.stale.range((first, TenantId(0))..=(last, LAST));
        stale.map(|&(source, holder)| Write {
            work: Work::Refresh(holder, source),
            key: None,
            limited: false,
        })
    }

    /// Whether a tenant has saved an answer under this key.
    pub fn has_answered(&self, tenant: TenantId, key: &IdempotencyKey) -> bool {
        self.saved_replies.contains_key(&(tenant, key.digest))
    }
}
