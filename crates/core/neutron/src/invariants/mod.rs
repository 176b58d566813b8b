//! The pass that ends every write.
//!
//! A request, an import or upkeep only puts and removes the resources that it is about. What follows from that
//! for others is worked out here, from what has changed. The pass refuses only what is *newly* wrong, so that
//! a record which is wrong already can still be edited and deleted.

mod contested;
pub(crate) mod external_users;
pub mod former_servers;
mod former_subnets;
mod ports;
mod revisions;
mod servers;
pub(crate) mod translations;

use meshgate_model::Id;

use crate::{
    Edit, Error, Resource,
    http::Result,
    resources::{COLLECTIONS, lbaas},
    sharing,
    state::{Entry, Key, Kind, Port, Stored},
};

impl Edit<'_> {
    /// Runs the pass over what has changed since it last ran. [`Draft::attempt`](crate::Draft::attempt) ends
    /// with it, so call it only to read its results, as for a reply.
    pub(crate) fn settle(&mut self) -> Result<()> {
        let written = self.copy_unsettled();
        written.iter().try_for_each(|(&id, old)| self.follow(id, old.as_deref()))?;
        // The ports that this makes or removes have their consequences too.
        let mut ports = match lbaas::proxies::settle(self)? {
            true => self.copy_unsettled(),
            false => Default::default(),
        };
        ports.retain(|id, old| {
            let is_proxy = |it: &Port| it.object.proxy().is_some();
            let was_proxy =
                old.as_ref().and_then(|it| Port::of(it.resource())).is_some_and(is_proxy);
            !written.contains_key(id) && was_proxy != self.get(*id).is_some_and(is_proxy)
        });
        ports.iter().try_for_each(|(&id, old)| self.follow(id, old.as_deref()))?;
        sharing::settle(self)?;
        contested::check(self)?;
        for (id, old) in self.unsettled() {
            require_unnamed(self, id, old)?;
            translations::check(self, id, old)?;
        }
        revisions::raise(self);
        self.mark_settled();
        Ok(())
    }

    fn follow(&mut self, id: Id, old: Option<&Entry>) -> Result<()> {
        let old = old.map(Entry::resource);
        ports::follow(self, id, old)?;
        lbaas::ports::follow(self, id, old)?;
        lbaas::check_subnet(self, id, old)?;
        former_subnets::follow(self, id, old);
        servers::follow(self, id, old);
        former_servers::follow(self, id, old);
        external_users::follow(self, id, old);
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
