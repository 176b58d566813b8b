//! Answers a request that changes nothing.

use meshgate_model::{Id, TenantId};
use serde_json::json;

use super::{
    Request, extensions, list, quotas,
    route::{Item, Part, QuotaRoute, Route, require_under},
    tags,
};
use crate::{
    Cloud, Error, Response, Tenant,
    http::Result,
    resources::{COLLECTIONS, Collection, View, ports::bindings, public},
    state::{Key, Kind, bootstrap},
};

/// Answers a request that is not a write.
pub fn read(request: &Request, cloud: &dyn Cloud) -> Response {
    Reader { request, cloud }.answer().unwrap_or_else(Response::from)
}

/// A read that shows this many ordinary resources takes about a millisecond.
const COSTLY_WEIGHT: usize = 100;
/// The size of an ordinary resource.
pub(super) const RESOURCE_BYTES: usize = 512;

/// Whether making the reply may take more than about a millisecond. Finding that out does not.
pub fn is_costly(request: &Request, cloud: &dyn Cloud) -> bool {
    if request.is_write() {
        let (tenant, most) =
            (cloud.tenant(request.target().tenant), COSTLY_WEIGHT * RESOURCE_BYTES);
        return tenant.is_some_and(|tenant| request.shown_bytes(&tenant, most) >= most);
    }
    let reader = Reader { request, cloud };
    let find = |item: &Option<Item>| item.as_ref().and_then(|item| reader.find(item).ok());
    let cost = match &request.route {
        Route::Collection(of, under) => list::cost(reader, of, find(under), COSTLY_WEIGHT),
        Route::Item(item, _) => {
            reader.find(item).map_or(0, |(tenant, id)| weight(&tenant, id, COSTLY_WEIGHT))
        }
        Route::Quotas(QuotaRoute::All) => COSTLY_WEIGHT,
        _ => 0,
    };
    cost >= COSTLY_WEIGHT
}

/// As how many ordinary resources one counts when it is shown, with those that are shown inside it.
pub(super) fn weight(tenant: &Tenant, id: Id, most: usize) -> usize {
    let inner = [Kind::Rule, Kind::Subnet, Kind::PortForwarding].into_iter();
    let inner = inner.flat_map(|kind| tenant.ids(Key::Names(id, kind))).take(most);
    inner.chain([id]).map(|id| tenant.bytes_to_write(id).div_ceil(RESOURCE_BYTES)).sum()
}

/// A read in progress.
#[derive(Clone, Copy)]
pub(super) struct Reader<'a> {
    pub request: &'a Request,
    pub cloud: &'a dyn Cloud,
}

impl<'a> Reader<'a> {
    fn answer(self) -> Result<Response> {
        match &self.request.route {
            Route::Index => Ok(self.index()),
            Route::Project(_) => Err(Error::no_such_path()),
            Route::Extensions(alias) => extensions::read(alias.as_deref()),
            Route::ServiceProviders => extensions::providers(&self.request.query),
            Route::Quotas(route) => quotas::read(self, route),
            Route::Collection(collection, under) => {
                let under = under.as_ref().map(|item| self.find(item)).transpose()?;
                list::read(self, collection, under)
            }
            Route::Item(item, under) => self.show(item, under.as_ref()),
            Route::Part(item, part) => self.show_part(item, part),
        }
    }

    fn index(self) -> Response {
        let describe = |collection: &Collection| {
            let href = format!("{}/v2.0/{}", self.cloud.base_url(), collection.path());
            json!({
                "collection": collection.plural,
                "links": [{"rel": "self", "href": href}],
                "name": collection.singular,
            })
        };
        let top = COLLECTIONS.iter().copied().filter(|collection| collection.nested.is_none());
        Response::json(200, &json!({"resources": top.map(describe).collect::<Vec<_>>()}))
    }

    fn show(self, item: &Item, under: Option<&Item>) -> Result<Response> {
        let under = under.map(|parent| self.find(parent)).transpose()?;
        let (tenant, id) = match under {
            Some((tenant, parent)) => {
                let id = item.collection.find(&tenant, &item.id)?;
                require_under(&tenant, item, id, Some(parent)).map(|id| (tenant, id))?
            }
            None => self.find(item)?,
        };
        let shown = item.collection.render(self.view(&tenant), id);
        let shown = shown.ok_or_else(|| item.collection.not_found(&item.id))?;
        Ok(Response::wrapping(200, item.collection.singular, self.request.query.select(shown)))
    }

    fn show_part(self, item: &Item, part: &Part) -> Result<Response> {
        let (tenant, id) = self.find(item)?;
        let admin = || self.request.caller.require_admin("Seeing where a port is placed");
        match part {
            Part::Tags | Part::Tag(_) => {
                let common = tenant.resource(id).and_then(|resource| resource.common());
                tags::read(common.map_or(&[], |common| &common.tags), part)
            }
            Part::Bindings => {
                admin()?;
                list::plain(&self.request.query, "bindings", bindings::show_all(&tenant, id))
            }
            Part::Binding(host) => {
                admin()?;
                Ok(Response::json(200, &bindings::show_one(&tenant, id, host)?))
            }
            _ => Err(Error::no_such_method()),
        }
    }

    /// A resource that the caller may see.
    pub fn find(self, item: &Item) -> Result<(Tenant, Id)> {
        let missing = || item.collection.not_found(&item.id);
        let owner = Collection::parse_id(&item.id).ok_or_else(missing)?.tenant;
        let tenant = self.tenant(owner).ok_or_else(missing)?;
        let id = item.collection.find(&tenant, &item.id)?;
        if self.sees_all_of(&tenant) || public::is_visible(&tenant, id) {
            Ok((tenant, id))
        } else {
            Err(missing())
        }
    }

    /// The project is compared, not its hash, so that a collision shows nothing.
    pub fn sees_all_of(self, tenant: &Tenant) -> bool {
        self.request.caller.is_admin() || tenant.head().project == self.request.caller.project
    }

    /// Any tenant but the fleet. The caller's own always exists.
    pub fn tenant(self, id: TenantId) -> Option<Tenant> {
        let caller = &self.request.caller;
        if id == caller.tenant() {
            Some(self.project(&caller.project))
        } else {
            self.cloud.tenant(id).filter(|_| id != TenantId::FLEET)
        }
    }

    /// A project's tenant. Projects need no creation, so every name has one.
    pub fn project(self, project: &str) -> Tenant {
        let stored = self.cloud.tenant(TenantId::of_project(project));
        let stored = stored.filter(|tenant| tenant.head().project == project);
        stored.unwrap_or_else(|| bootstrap::unwritten(project, self.cloud.now()))
    }

    pub fn view<'v>(self, tenant: &'v Tenant) -> View<'v>
    where
        'a: 'v,
    {
        View { tenant, cloud: self.cloud, caller: &self.request.caller }
    }
}
