//! The tenants that a host holds. Every way to change one says what the change [is about](Subject).
//!
//! The usual way, [`Tenants::get_mut`], is about all of that tenant. So code that knows nothing of the cache is
//! safe. The narrower ways are all in this file.

use std::ops::Deref;

use litemap::LiteMap;
use meshgate_model::{ObjectRef, TenantId};
use meshgate_wire::stream::Update;

use crate::{
    changes::{Changes, Subject},
    tables::{Tenant, balancers::Balancers},
};

#[derive(Default)]
pub struct Tenants {
    held: LiteMap<TenantId, Box<Tenant>>,
    changes: Changes,
}

impl Deref for Tenants {
    type Target = LiteMap<TenantId, Box<Tenant>>;

    #[inline(always)]
    fn deref(&self) -> &Self::Target {
        &self.held
    }
}

impl Tenants {
    pub fn changes(&self) -> &Changes {
        &self.changes
    }

    pub fn keep_changes(&mut self, seed: u64) {
        self.changes.keep(seed);
    }

    /// It voids all of the tenant's cached verdicts. On a packet's way, look first whether there is anything to change.
    pub fn get_mut(&mut self, id: &TenantId) -> Option<&mut Tenant> {
        self.edit(*id, &[Subject::Tenant])
    }

    pub fn insert(&mut self, id: TenantId, tenant: Box<Tenant>) {
        self.changes.note(id, &[Subject::Tenant]);
        self.held.insert(id, tenant);
    }

    pub fn remove(&mut self, id: &TenantId) -> Option<Box<Tenant>> {
        self.changes.note(*id, &[Subject::Tenant]);
        self.held.remove(id)
    }

    /// To apply this update, and nothing else.
    pub fn for_update(&mut self, update: &Update<'_>) -> Option<&mut Tenant> {
        let tenant = self.held.get_mut(&update.tenant)?;
        if self.changes.is_kept() {
            self.changes.note(update.tenant, &tenant.subjects_of(update));
        }
        Some(tenant)
    }

    /// To change which host a port is on. One that was on none gets its addresses by that.
    pub fn for_move(&mut self, ObjectRef { tenant, id }: ObjectRef) -> Option<&mut Tenant> {
        match self.held.get(&tenant)?.ports.get(id).is_some_and(|it| it.is_bound()) {
            true => self.edit(tenant, &[Subject::Object(id), Subject::Anything]),
            false => self.get_mut(&tenant),
        }
    }

    /// To put a port back where the config has it, which may be on no host.
    pub fn for_unlearning(&mut self, port: ObjectRef) -> Option<&mut Tenant> {
        match self.held.get(&port.tenant)?.ports.is_bound_by_config(port.id) {
            true => self.for_move(port),
            false => self.get_mut(&port.tenant),
        }
    }

    /// To change what is known of members. Only an update changes the balancers themselves.
    pub fn for_members(&mut self, id: TenantId) -> Option<&mut Balancers> {
        self.held.get(&id)?.balancers.as_ref()?;
        self.edit(id, &[Subject::Members])?.balancers.as_deref_mut()
    }

    /// To change what no cached verdict relies on, such as a timer or a log's budget.
    pub fn for_bookkeeping(&mut self, id: TenantId) -> Option<&mut Tenant> {
        self.edit(id, &[])
    }

    fn edit(&mut self, id: TenantId, subjects: &[Subject]) -> Option<&mut Tenant> {
        self.changes.note(id, subjects);
        self.held.get_mut(&id).map(Box::as_mut)
    }
}
