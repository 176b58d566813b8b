//! Keeps an import from destroying what a client has made or changed in Meshgate.
//!
//! Deleting a resource takes others along, as a group does its rules. So this judges what a write has
//! done, whatever its steps were, and needs no list of what depends on what.

use meshgate_model::{Id, TenantId};

use super::inventory;
use crate::resources::COLLECTIONS;
use crate::state::{Common, Key, keys};
use crate::{Edit, Error, Guard, Resource, Shared, directory, http::Result};

const MAX_NAMED: usize = 10;

/// Fails if this write has deleted a resource that was not imported, or has parted it from another.
pub(super) fn require_no_loss(edit: &Edit<'_>) -> Result<()> {
    let is_unused_default = |(_, old): &(Id, Option<&Resource>)| matches!(old, Some(Resource::Group(it)) if it.is_default && it.common.imported.is_none() && it.common.revision == 1);
    let unused_default = edit.written().find(is_unused_default).map(|it| it.0);
    // The parts of a public VIP go only with their load balancer.
    let is_hidden =
        |old: Option<&Resource>| old.and_then(Resource::common).is_some_and(|it| it.is_balancers);
    let hidden = Vec::from_iter(edit.written().filter(|it| is_hidden(it.1)).map(|it| it.0));
    let describe = |(id, old): (Id, Option<&Resource>)| {
        let (old, own) = (old?, edit.object_ref(id));
        let (title, object) = match old {
            // Nobody has made these.
            Resource::Group(_) if unused_default == Some(id) => return None,
            Resource::Rule(it) if unused_default == Some(it.object.group) => return None,
            Resource::DefaultRule(it) if it.common.created_at == 0 => return None,
            // It has an address, and follows whichever port has that.
            Resource::Member(_) if edit.resource(id).is_some() => return None,
            Resource::Port(it) if it.object.proxy().is_some() => return None,
            _ if hidden.contains(&id) => return None,
            Resource::Port(it) if hidden.contains(&it.object.network) => return None,
            Resource::FloatingCopy(it) => ("Floating IP", it.source),
            _ if old.common()?.imported.is_some() => return None,
            _ => (COLLECTIONS.iter().find(|it| it.kind == old.kind())?.title, own),
        };
        let is_link = |key: &Key| matches!(key, Key::Kind(_) | Key::Names(..) | Key::Address(..));
        let kept = edit.resource(id).map(|new| keys(own, new)).unwrap_or_default();
        let is_harmed = keys(own, old).iter().any(|key| is_link(key) && !kept.contains(key));
        let uuid = edit.uuid_of(object);
        (is_harmed && !directory::is_foreign(uuid)).then(|| format!("{title} {uuid}"))
    };
    let lost = Vec::from_iter(edit.written().filter_map(describe).take(MAX_NAMED));
    let message = format!(
        "This would delete or disconnect what was made in Meshgate: {}. Delete that first.",
        lost.join(", ")
    );
    lost.is_empty().then_some(()).ok_or_else(|| Error::conflict("MadeInMeshgate", message))
}

/// Fails if a client's request has changed what an unfinished import has brought. The rest of that import
/// could not tell this from its own work, and would undo it.
pub fn require_finished(edit: &Edit<'_>) -> Result<()> {
    for (id, old) in edit.written() {
        let Some((old, common)) = old.and_then(|it| Some((it, it.common()?))) else { continue };
        let revision = || Some(edit.resource(id)?.common()?.revision);
        if common.imported.is_none() || revision() == Some(common.revision) {
            continue;
        }
        let home = inventory::imported_with(old).unwrap_or(edit.id());
        let home = edit.tenant(home, Guard::Use(Shared::Openness(home)));
        if let Some(home) = home.filter(|it| inventory::is_unfinished(it)) {
            let message = format!(
                "The import of the project {} is unfinished. Try again once `meshgate import` has ended.",
                home.head().project
            );
            return Err(Error::conflict("ImportInProgress", message));
        }
    }
    Ok(())
}

impl Edit<'_> {
    /// Whether this is an import, whose run leaves a resource of the project of `home` as Neutron has it.
    pub(crate) fn leaves_as_in_neutron(&self, home: TenantId, resource: &Common) -> bool {
        self.is_import && resource.imported.is_some() && !self.outdated.contains(&home)
    }
}
