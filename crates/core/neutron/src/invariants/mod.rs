//! The pass that ends every write.
//!
//! A request, an import or upkeep only puts and removes the resources that it is about. What follows from that
//! for others is worked out here, from what has changed. The pass refuses only what is *newly* wrong, so that
//! a record which is wrong already can still be edited and deleted.

mod contested;
pub(crate) mod external_users;
pub(crate) mod former_servers;
mod former_subnets;
mod ports;
mod revisions;
mod servers;

use meshgate_model::Id;

use crate::{
    Edit, Error, Resource,
    http::Result,
    resources::{COLLECTIONS, lbaas},
    sharing,
    state::{Key, Kind},
};

impl Edit<'_> {
    /// Runs the pass over what has changed since it last ran. [`Draft::attempt`](crate::Draft::attempt) ends
    /// with it, so call it only to read its results, as for a reply.
    pub(crate) fn settle(&mut self) -> Result<()> {
        for (id, old) in self.copy_unsettled() {
            let old = old.as_deref().map(|it| it.resource());
            ports::follow(self, id, old)?;
            lbaas::ports::follow(self, id, old)?;
            former_subnets::follow(self, id, old);
            servers::follow(self, id, old);
            former_servers::follow(self, id, old);
            external_users::follow(self, id, old);
        }
        sharing::settle(self)?;
        contested::check(self)?;
        self.unsettled().try_for_each(|(id, old)| require_unnamed(self, id, old))?;
        revisions::raise(self);
        self.mark_settled();
        Ok(())
    }
}

/// Fails if a resource that was removed is still named by another.
fn require_unnamed(edit: &Edit<'_>, id: Id, old: Option<&Resource>) -> Result<()> {
    let may_be_named =
        |it: &Resource| it.common().is_some() && !matches!(it.kind(), Kind::Rule | Kind::Member);
    if !old.is_some_and(may_be_named) || edit.resource(id).is_some() {
        return Ok(());
    }
    for of in COLLECTIONS.iter().filter(|it| edit.count(it.kind) > 0) {
        if edit.ids(Key::Names(id, of.kind)).next().is_some() {
            let uuid = old.and_then(|it| it.common()?.imported).unwrap_or_else(|| edit.uuid(id));
            return Err(Error::conflict("InUse", format!("{uuid} is in use by {}.", of.plural)));
        }
    }
    Ok(())
}
