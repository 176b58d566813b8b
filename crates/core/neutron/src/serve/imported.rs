//! Requests that bring resources from Neutron, or name those that have kept its ids.

use std::sync::Arc;

use meshgate_model::{Id, ObjectRef, TenantId};

use super::{Request, route::Route};
use crate::http::{MAX_TEXT_CHARS, Result};
use crate::{Caller, Cloud, Error, Role, directory, import::Batch};

impl Request {
    /// The write of one batch of an import.
    pub fn import(batch: Batch<'static>) -> Result<Self> {
        if ![&batch.project, &batch.holder]
            .iter()
            .all(|it| (1..=MAX_TEXT_CHARS).contains(&it.len()))
        {
            return Err(Error::invalid("project", "It is empty or too long"));
        }
        let caller = Caller::new(batch.project.clone(), Role::Admin);
        Ok(Self::internal(caller, Route::Import(Arc::new(batch))))
    }

    /// Whether it is such a write.
    pub fn is_import(&self) -> bool {
        matches!(self.route, Route::Import(_))
    }

    /// Looks up the ids of Neutron's that may decide its [`target`](Self::target). Returns whether it found all.
    /// One that the cloud lacks leads to the tenant `otherwise`, where the write may have deleted it.
    pub fn resolve(&mut self, cloud: &dyn Cloud, otherwise: Option<TenantId>) -> bool {
        let foreign = self.named_ids().into_iter().filter_map(|it| it.parse().ok());
        let foreign = Vec::from_iter(foreign.filter(|&it| directory::is_foreign(it)));
        let gone = otherwise.map(|tenant| ObjectRef { tenant, id: Id::SECRET });
        self.located =
            foreign.iter().filter_map(|&it| Some((it, cloud.imported(it).or(gone)?))).collect();
        self.located.len() == foreign.len()
    }

    /// What its path names, or else the parent of its first new resource.
    fn named_ids(&self) -> Vec<&str> {
        match (self.route.owner(), &self.route) {
            (Some(owner), _) => vec![&owner.id],
            (None, Route::Collection(of, _)) if let Some(&first) = self.resources().first() => {
                of.parents().filter_map(|name| first.filled(name)?.str().ok()).collect()
            }
            _ => Vec::new(),
        }
    }

    /// The object that one of those stands for.
    pub(super) fn locate(&self, uuid: &str) -> Option<ObjectRef> {
        let uuid = uuid.parse().ok()?;
        directory::decode(uuid).or_else(|| Some(self.located.iter().find(|it| it.0 == uuid)?.1))
    }
}
