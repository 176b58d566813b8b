//! Who may do what with a resource that exists.

use meshgate_model::Id;

use crate::{
    Caller, Error, Tenant,
    http::Result,
    resources::{Collection, public},
    state::{AddressScope, DefaultRule, SubnetPool},
};

/// What a caller wants to do with a resource.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Operation {
    /// Read it, or name it in a resource of the caller's own.
    See,
    /// Edit or delete it, or add a part to it.
    Change,
    /// Something that only an admin may do, as the refusal calls it.
    Administer(&'static str),
}

/// Why a caller may not.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// It must not learn that the resource exists.
    Hidden,
    /// It sees the resource, but only an admin may do this.
    NeedsAdmin(&'static str),
}

/// Decides about the resource `id` of `owner`. A reader's write is refused before it gets here.
pub fn authorize(
    caller: &Caller,
    owner: &Tenant,
    id: Id,
    operation: Operation,
) -> Result<(), Refusal> {
    let is_public = || public::is_visible(owner, id);
    let is_shared = || {
        owner.get(id).is_some_and(|it: &SubnetPool| it.is_shared)
            || owner.get(id).is_some_and(|it: &AddressScope| it.is_shared)
    };
    let is_default_rule = || owner.get::<DefaultRule>(id).is_some();
    match operation {
        _ if caller.is_admin() => Ok(()),
        _ if !sees_all_of(caller, owner) && !is_public() && !is_shared() && !is_default_rule() => {
            Err(Refusal::Hidden)
        }
        Operation::See => Ok(()),
        Operation::Administer(what) => Err(Refusal::NeedsAdmin(what)),
        // Every tenant uses it, whichever project it is in.
        Operation::Change if is_public() => {
            Err(Refusal::NeedsAdmin("Changing an external network"))
        }
        Operation::Change if is_shared() => {
            Err(Refusal::NeedsAdmin("Changing a shared subnet pool or address scope"))
        }
        Operation::Change if is_default_rule() => {
            Err(Refusal::NeedsAdmin("Changing a default security group rule"))
        }
        Operation::Change => Ok(()),
    }
}

/// Whether [`authorize`] lets the caller see each resource of a tenant, so that a list need not ask.
/// The project is compared, not its hash, so that a collision shows nothing.
pub fn sees_all_of(caller: &Caller, owner: &Tenant) -> bool {
    caller.is_admin() || owner.head().project == caller.project
}

impl Collection {
    /// The resource of this kind that `uuid` names in `owner`, if the caller may do this with it.
    pub fn find_for(
        &self,
        caller: &Caller,
        owner: &Tenant,
        uuid: &str,
        operation: Operation,
    ) -> Result<Id> {
        let id = self.find(owner, uuid)?;
        authorize(caller, owner, id, operation).map(|()| id).map_err(|refusal| match refusal {
            Refusal::Hidden => self.not_found(uuid),
            Refusal::NeedsAdmin(what) => Error::forbidden(what, "an admin"),
        })
    }
}
