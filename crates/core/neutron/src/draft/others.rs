//! The only way from a write to other tenants. Those may change before it is saved, so each read names its [`Guard`].

use std::borrow::Cow;

use meshgate_model::{Id, ObjectRef, TenantId};
use uuid::Uuid;

use super::Edit;
use crate::{Cloud, Shared, Tenant, directory};

/// What keeps a write right if what it has read in another tenant changes meanwhile.
#[derive(Clone, Copy)]
pub(crate) enum Guard {
    /// It [begins to use](crate::Claims::begin_use) that.
    Use(Shared),
    /// It changes that, and [looks at its users](crate::Claims::exclude_new_users).
    Users(Shared),
    /// The writer derives one from what is put or claimed: for a public address or prefix, a quota, the default rules,
    /// a network that must be unique, and a device's name. Nothing else may be read under this.
    Derived,
    /// It makes or follows a copy, which every server compares with its source and [refreshes](crate::sharing::refresh).
    Refresh,
    /// It reads what never changes, or only orders free addresses, or words a reply or a refusal. A refusal is decided again on a current view.
    Needless,
}

impl Guard {
    pub fn originals(of: TenantId) -> Self {
        Self::Use(Shared::Originals(of))
    }
}

impl<'a> Edit<'a> {
    /// Every tenant as it is stored.
    pub(crate) fn others(&self, guard: Guard) -> &'a dyn Cloud {
        match guard {
            Guard::Use(of) => self.claims.begin_use(of),
            Guard::Users(of) => self.claims.exclude_new_users(of),
            Guard::Derived | Guard::Refresh | Guard::Needless => {}
        }
        self.others
    }

    /// The same, to read address scopes and subnet pools, under [their lock](crate::Claims::lock_pools).
    pub(crate) fn lock_pools(&mut self) -> &'a dyn Cloud {
        self.claims.lock_pools();
        self.others
    }

    /// Any tenant: another one as it is stored, or this one as edited, which needs no guard.
    pub(crate) fn tenant(&self, id: TenantId, guard: Guard) -> Option<Cow<'_, Tenant>> {
        match id == self.id() {
            true => Some(Cow::Borrowed(self)),
            false => self.others(guard).tenant(id).map(Cow::Owned),
        }
    }

    /// The tenant in which to look for `uuid`: another one as it is stored, or else this one as edited.
    pub(crate) fn owner_of(
        &self,
        uuid: &str,
        guard: impl FnOnce(TenantId) -> Guard,
    ) -> Cow<'_, Tenant> {
        let other = self.locate(uuid).map(|object| object.tenant).filter(|&it| it != self.id());
        let other = other.and_then(|it| directory::tenant_by_id(self.others(guard(it)), it));
        other.map_or(Cow::Borrowed(self), Cow::Owned)
    }

    /// The object of any tenant that a UUID stands for.
    pub(crate) fn locate(&self, uuid: &str) -> Option<ObjectRef> {
        directory::locate(self.others(Guard::Needless), uuid)
    }

    /// The id by which clients know an object of any tenant.
    pub(crate) fn uuid_of(&self, object: ObjectRef) -> Uuid {
        directory::uuid(self.others(Guard::Needless), self, object)
    }

    /// Every tenant, to look for the users of external networks. No further one can come unseen.
    pub(crate) fn external_users(&self) -> Vec<Tenant> {
        self.with_others(self.others(Guard::Users(Shared::ExternalNetworks)).tenants())
    }

    /// The tenants that have a copy of one of this tenant's resources. No further one can come unseen.
    pub(crate) fn holders(&self, id: Id) -> Vec<Tenant> {
        // Only a lender's resources can get a first copy.
        let users = Guard::Users(Shared::Originals(self.id()));
        self.others(if self.is_lender() { users } else { Guard::Needless })
            .holders(self.object_ref(id))
    }

    /// This tenant as edited, after the `stored` ones but for itself.
    pub(crate) fn with_others(&self, mut stored: Vec<Tenant>) -> Vec<Tenant> {
        stored.retain(|it| it.id() != self.id());
        stored.push(Tenant::clone(self));
        stored
    }
}
