//! Many writes to one tenant, which become one stored change.

mod others;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use meshgate_model::{
    Change, Effect, Epoch, Format, Head, Id, Keyring, Object, ObjectRef, Record, Secret, TenantId,
    Version,
};

pub(crate) use others::Guard;

use crate::{
    Caller, Claims, Cloud, Error, Request, Resource, Response, Site, Steps, Tenant, directory,
    state::{Entry, Key, Stored, bootstrap},
};

/// Takes a tenant to its next version. Each write sees those before it, and is all or nothing.
#[derive(Clone, Debug)]
pub struct Draft {
    before: Tenant,
    tenant: Tenant,
    epoch: Epoch,
    touched: Vec<Id>,
    /// The undo log: what each of `touched` held before. A clone of the tenant would do as well, but
    /// would make every write copy its path through every map.
    replaced: Vec<Option<Arc<Entry>>>,
    /// What the write in hand has put in that log. It needs only the first of each.
    logged: BTreeSet<Id>,
    /// What it has changed since [`Edit::settle`] last ran, each with what it held then.
    unsettled: BTreeMap<Id, Option<Arc<Entry>>>,
}

/// A [`Draft`] as it once was.
pub struct Savepoint {
    head: Head,
    touched: usize,
    /// To check the undo log against.
    #[cfg(debug_assertions)]
    tenant: Tenant,
}

impl Draft {
    /// Starts from `tenant`, in the store's present `epoch`.
    pub fn begin(tenant: Tenant, epoch: Epoch) -> Self {
        let (touched, replaced, logged, unsettled) = Default::default();
        Self { before: tenant.clone(), tenant, epoch, touched, replaced, logged, unsettled }
    }

    /// The tenant with the writes so far.
    pub fn tenant(&self) -> &Tenant {
        &self.tenant
    }

    /// The version that this draft makes.
    pub fn version(&self) -> Version {
        self.before.head.version.next(self.epoch)
    }

    /// The ids written so far, in order. One that a later write changed again is listed again.
    pub fn touched(&self) -> &[Id] {
        &self.touched
    }

    /// What [`touched`](Self::touched) ids held before their writes, from position `from` on.
    pub fn replaced(&self, from: usize) -> impl Iterator<Item = (Id, &Resource)> {
        self.written(from).filter_map(|(id, old)| Some((id, old?)))
    }

    /// The same, with the ids that held nothing.
    pub fn written(&self, from: usize) -> impl Iterator<Item = (Id, Option<&Resource>)> {
        let log = self.touched[from..].iter().zip(&self.replaced[from..]);
        log.map(|(&id, entry)| (id, entry.as_deref().map(|it| it.resource())))
    }

    /// Carries out a write whose [`Request::target`] is this tenant.
    /// Unless the response [is a success](Response::is_success), nothing has changed.
    pub fn write(
        &mut self,
        request: &Request,
        cloud: &dyn Cloud,
        claims: &mut dyn Claims,
    ) -> Response {
        self.attempt(cloud, claims, |edit| request.write(edit)).unwrap_or_else(Response::from)
    }

    /// Runs `work` and then the pass of `invariants` over its edits, and undoes those if either fails.
    pub fn attempt<T>(
        &mut self,
        cloud: &dyn Cloud,
        claims: &mut dyn Claims,
        work: impl FnOnce(&mut Edit<'_>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let (savepoint, steps) = (self.savepoint(), Steps::from_now());
        self.logged.clear();
        self.unsettled.clear();
        let (is_import, outdated) = Default::default();
        let mut edit =
            Edit { draft: self, cloud, others: cloud, claims, is_import, outdated, steps };
        let result = work(&mut edit).and_then(|done| edit.settle().map(|()| done));
        if result.is_err() {
            self.roll_back(savepoint);
        }
        result
    }

    /// A point to go back to.
    pub fn savepoint(&self) -> Savepoint {
        Savepoint {
            head: self.tenant.head.clone(),
            touched: self.touched.len(),
            #[cfg(debug_assertions)]
            tenant: self.tenant.clone(),
        }
    }

    /// Undoes every write since `savepoint`.
    pub fn roll_back(&mut self, savepoint: Savepoint) {
        let undone = savepoint.touched..;
        for (id, entry) in self.touched.drain(undone.clone()).zip(self.replaced.drain(undone)).rev()
        {
            self.tenant.replace(id, entry);
        }
        self.tenant.head = savepoint.head;
        #[cfg(debug_assertions)]
        assert!(self.tenant == savepoint.tenant, "an undone write has left a trace");
    }

    fn set(&mut self, id: Id, resource: Option<Resource>) {
        let old = self.tenant.replace(id, resource.map(Entry::new));
        self.unsettled.entry(id).or_insert_with(|| old.clone());
        if self.logged.insert(id) {
            self.replaced.push(old);
            self.touched.push(id);
        }
    }

    /// The tenant as it will be once the change is stored, and that change, if there is any.
    pub fn finish(mut self) -> (Tenant, Option<Change>) {
        self.tenant.head.version = self.version();
        self.touched.sort_unstable();
        self.touched.dedup();
        let written = self.tenant.head.version;
        let stored = |resource: &Resource| Record { written, ..resource.to_record() };
        let changed = |&id: &Id| {
            let new = self.tenant.resource(id);
            (self.before.resource(id) != new).then(|| (id, new.map(stored)))
        };
        let records = Vec::from_iter(self.touched.iter().filter_map(changed));
        // An id that was handed out must be saved even if its resource has come and gone.
        if records.is_empty() && self.tenant.head.last_id == self.before.head.last_id {
            return (self.before, None);
        }
        let takes_away = |(id, record): &(Id, Option<Record>)| {
            let old = self.before.resource(*id).and_then(Resource::object);
            let (old, new) = (old.as_ref(), record.as_ref().and_then(|it| it.object.as_ref()));
            old != new && Effect::of(old, new).takes_away
        };
        let earlier = self.before.head.last_revocation();
        let revoked = if records.iter().any(takes_away) { written } else { earlier };
        (self.tenant.head.revoked, self.tenant.head.revoked_as_of) = (revoked, written);
        let change = Change { tenant: self.tenant.id(), head: self.tenant.head.clone(), records };
        (self.tenant, Some(change))
    }
}

/// One write in progress. It dereferences to the tenant as edited so far.
pub struct Edit<'a> {
    draft: &'a mut Draft,
    /// What belongs to no tenant.
    pub cloud: &'a dyn Site,
    /// The other tenants, which only `draft/others.rs` hands out.
    others: &'a dyn Cloud,
    /// Public addresses.
    pub claims: &'a mut dyn Claims,
    /// An import grants no NAT ranges. For those a router might take an address that Neutron has given out.
    pub(crate) is_import: bool,
    /// See [`Batch::outdated`](crate::import::Batch::outdated).
    pub(crate) outdated: BTreeSet<TenantId>,
    /// The work that it has taken.
    pub(crate) steps: Steps,
}

impl std::ops::Deref for Edit<'_> {
    type Target = Tenant;

    fn deref(&self) -> &Tenant {
        &self.draft.tenant
    }
}

impl Edit<'_> {
    /// The version that this write will be part of.
    pub fn version(&self) -> Version {
        self.draft.version()
    }

    /// Refuses a feature until every connected process supports the format that brought it.
    /// Only an admin is told the names of machines.
    pub(crate) fn require_format(
        &self,
        since: Format,
        feature: &str,
        caller: &Caller,
    ) -> Result<(), Error> {
        let common = self.cloud.format();
        if since <= common {
            return Ok(());
        }
        if !self.cloud.is_upgrading_to(since) {
            return Err(Error::unavailable(format!(
                "No relay has yet told this server whether the cloud supports '{feature}'. Try again."
            )));
        }
        let oldest = self.cloud.format_held_back_by().filter(|_| caller.is_admin());
        let oldest = oldest.unwrap_or("the processes that `meshgate status` names");
        let message = format!(
            "'{feature}' needs format {since}, and the cloud is still on format {common}. \
             Try again once the operator has upgraded {oldest}."
        );
        Err(Error::new(409, "UpgradeInProgress", message))
    }

    /// The ids that this write has touched so far, each with what it held before.
    pub(crate) fn written(&self) -> impl Iterator<Item = (Id, Option<&Resource>)> {
        self.log().map(|(id, entry)| (id, entry.map(Entry::resource)))
    }

    /// The same since [`settle`](Self::settle) last ran.
    pub(crate) fn unsettled(&self) -> impl Iterator<Item = (Id, Option<&Resource>)> {
        self.draft.unsettled.iter().map(|(&id, old)| (id, old.as_deref().map(Entry::resource)))
    }

    /// Those again, to go through while writing.
    pub(crate) fn copy_unsettled(&self) -> BTreeMap<Id, Option<Arc<Entry>>> {
        self.draft.unsettled.clone()
    }

    pub(crate) fn mark_settled(&mut self) {
        self.draft.unsettled.clear();
    }

    /// The [written](Self::written) ids that are new, or take more room than they did.
    pub(crate) fn grown(&self) -> impl Iterator<Item = Id> {
        let has_grown = |(id, old): &(Id, Option<&Entry>)| {
            old.is_none_or(|old| self.bytes_to_write(*id) > old.stored_bytes)
        };
        self.log().filter(has_grown).map(|(id, _)| id)
    }

    fn log(&self) -> impl Iterator<Item = (Id, Option<&Entry>)> {
        let Draft { touched, replaced, logged, .. } = &*self.draft;
        let from = touched.len() - logged.len();
        touched[from..].iter().copied().zip(replaced[from..].iter().map(Option::as_deref))
    }

    /// An id that the tenant has never used.
    pub fn take_id(&mut self) -> Id {
        let head = &mut self.draft.tenant.head;
        head.last_id = head.last_id.max(bootstrap::LAST_ID);
        head.take_id(self.draft.epoch)
    }

    /// An id for a port. A host knows a VM's device only by its name, which is made of the id. So
    /// no port of any tenant has that name, and nobody can aim at one that a stale host still has.
    pub(crate) fn take_port_id(&mut self) -> Id {
        loop {
            let random = u128::from_le_bytes(self.cloud.random()) as u64;
            let head = &mut self.draft.tenant.head;
            head.last_id = head.last_id.max(bootstrap::LAST_ID);
            let id = head.take_random_id(self.draft.epoch, random);
            if self.resource(id).is_none() && self.namesakes(id, self.uuid(id)).next().is_none() {
                return id;
            }
        }
    }

    /// The other ports, of any tenant, whose devices have the name that this one's has by its `uuid`.
    pub(crate) fn namesakes(&self, id: Id, uuid: uuid::Uuid) -> impl Iterator<Item = ObjectRef> {
        let number = meshgate_model::tap_number(uuid);
        let own = self.ids(Key::Tap(number)).filter(move |&other| other != id);
        let others = self.others(Guard::Derived).ports_with_tap(number).into_iter();
        own.map(|id| self.object_ref(id)).chain(others.filter(|port| port.tenant != self.id()))
    }

    /// Gives the fleet the key that seals its receipts. It is saved with the next change.
    pub fn set_escrow(&mut self, escrow: Secret) {
        self.draft.tenant.head.escrow = Some(escrow);
    }

    /// Sets [`Head::renewed_escrow`](meshgate_model::Head::renewed_escrow).
    pub fn renew_escrow(&mut self, escrow: Secret) {
        self.draft.tenant.head.renewed_escrow = Some(escrow);
    }

    /// Writes a resource, new or not.
    pub fn put(&mut self, id: Id, resource: impl Into<Resource>) {
        let resource = resource.into();
        if self.resource(id) != Some(&resource) {
            self.draft.set(id, Some(resource));
        }
    }

    /// Deletes a resource.
    pub fn remove(&mut self, id: Id) {
        self.draft.set(id, None);
    }

    /// A copy to edit of something that another resource names, and that therefore exists.
    pub(crate) fn copy<T: Stored>(&self, id: Id) -> Result<T, Error> {
        self.count_copy(id);
        self.get(id).cloned().ok_or_else(Error::no_such_path)
    }

    /// Fails if the tenant of `project` belongs to another project.
    pub(crate) fn require_own_tenant(&self, project: &str) -> Result<(), Error> {
        let home = self.tenant(directory::tenant_id(project), Guard::Needless);
        home.is_none_or(|it| it.head.project == project).then_some(()).ok_or_else(collision)
    }

    /// Gives a tenant that was never written its project, its keyring and its default security
    /// group; returns whether it did. Fails if the tenant belongs to another project.
    pub fn bootstrap(&mut self, project: &str) -> Result<bool, Error> {
        if self.resource(Id::SECRET).is_some() {
            return (self.head.project == project).then_some(false).ok_or_else(collision);
        }
        project.clone_into(&mut self.draft.tenant.head.project);
        let mut keyring = Keyring::new(Secret(self.cloud.random()), self.cloud.now());
        let thefts = self.cloud.thefts();
        (keyring.exposure.oldest, keyring.exposure.newest) = (thefts, thefts);
        self.put(Id::SECRET, Object::Keyring(keyring));
        if self.id() != TenantId::FLEET {
            for (id, resource) in bootstrap::resources(project, self.others(Guard::Derived)) {
                let head = &mut self.draft.tenant.head;
                head.last_id = head.last_id.max(id);
                self.put(id, resource);
            }
        }
        Ok(true)
    }
}

fn collision() -> Error {
    let message = "This project's id has the same hash as another's. Use another id.";
    Error::conflict("ProjectIdCollision", message)
}
