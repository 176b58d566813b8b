//! Answers a request that changes nothing.

use meshgate_model::{Id, ObjectRef};
use serde_json::json;

use super::{
    Request, extensions, list, listing, quotas,
    route::{Item, QuotaRoute, Route, require_under},
    tags,
};
use crate::{
    Cloud, Error, Response, Tenant,
    access::Operation,
    directory,
    http::Result,
    resources::{
        COLLECTIONS, Collection, View,
        action::{Action, Run},
    },
    services::{Endpoint, Serve},
    state::{Key, Kind},
};

/// Answers a request that is not a write.
pub fn read(request: &Request, cloud: &dyn Cloud) -> Response {
    Reader { request, cloud }.answer().unwrap_or_else(Response::from)
}

/// A read that shows this many ordinary resources takes about a millisecond.
pub(super) const COSTLY_WEIGHT: usize = 100;
/// And this many, under 20.
const LONG_WEIGHT: usize = 1_500;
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
    let cost = match &request.route {
        Route::Collection(of, under) => reader.cost_of_list(of, under.as_ref(), COSTLY_WEIGHT),
        Route::Item(item, _) => reader
            .find(item)
            .map_or(0, |(tenant, id)| weight(item.collection, &tenant, id, COSTLY_WEIGHT)),
        Route::Quotas(QuotaRoute::All) | Route::Service(..) => COSTLY_WEIGHT,
        // Only a port's bindings are known to be few.
        Route::Action(item, ..) if item.collection.kind != Kind::Port => COSTLY_WEIGHT,
        _ => 0,
    };
    cost >= COSTLY_WEIGHT
}

/// Whether a costly read may take much longer than a page of a list does. A page should not wait behind such a one.
pub fn is_long(request: &Request, cloud: &dyn Cloud) -> bool {
    let Route::Collection(of, under) = &request.route else { return true };
    Reader { request, cloud }.cost_of_list(of, under.as_ref(), LONG_WEIGHT) >= LONG_WEIGHT
}

/// As how many ordinary resources one counts when it is shown, with those that are shown inside it.
pub(super) fn weight(of: &Collection, tenant: &Tenant, id: Id, most: usize) -> usize {
    let inner = of.embeds.iter().flat_map(|&kind| tenant.ids(Key::Names(id, kind))).take(most);
    inner.chain([id]).map(|id| tenant.bytes_to_write(id).div_ceil(RESOURCE_BYTES).max(1)).sum()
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
            Route::Project(_) | Route::Lender(_) | Route::Import(_) => Err(Error::no_such_path()),
            Route::Extensions(alias) => extensions::read(alias.as_deref()),
            Route::Service(endpoint, segment) => self.serve(endpoint, segment),
            Route::Quotas(route) => quotas::read(self, route),
            Route::Collection(collection, under) => {
                list::read(self, collection, self.parent(under.as_ref())?)
            }
            Route::Item(item, under) => self.show(item, under.as_ref()),
            Route::Tags(item, tag) => {
                let (tenant, id) = self.find(item)?;
                let common = tenant.resource(id).and_then(|resource| resource.common());
                tags::read(common.map_or(&[], |common| &common.tags), tag.as_ref())
            }
            Route::Action(item, action, segment) => self.act(item, action, segment),
        }
    }

    fn parent(self, under: Option<&Item>) -> Result<Option<ObjectRef>> {
        under.map(|it| self.find(it).map(|(tenant, id)| tenant.object_ref(id))).transpose()
    }

    fn cost_of_list(self, of: &Collection, under: Option<&Item>, most: usize) -> usize {
        self.parent(under).map_or(0, |under| list::cost(self, of, under, most))
    }

    fn serve(self, endpoint: &Endpoint, segment: &str) -> Result<Response> {
        let asked = self.request.asked(self.cloud, segment);
        match endpoint.serve {
            Serve::List(of) => listing::read(self, endpoint.path, of, asked),
            Serve::Read(read) => read(asked),
            Serve::Write(..) => Err(Error::no_such_method()),
        }
    }

    fn index(self) -> Response {
        let describe = |collection: &Collection| {
            let href = format!("{}/{}", self.cloud.base_url(), collection.path);
            json!({
                "collection": collection.plural,
                "links": [{"rel": "self", "href": href}],
                "name": collection.singular,
            })
        };
        let top = COLLECTIONS.iter().copied().filter(|it| it.nested.is_none() && !it.is_octavias());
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

    fn act(self, item: &Item, action: &Action, segment: &str) -> Result<Response> {
        let (tenant, id) = self.find_for(item, action.needs)?;
        let view = self.view(&tenant);
        match action.run {
            Run::List(name, rows) => list::plain(&self.request.query, name, rows(view, id)),
            Run::Show(show) => Ok(Response::json(200, &show(view, id, segment)?)),
            Run::Write(_) | Run::Update(_) => Err(Error::no_such_method()),
        }
    }

    /// A resource that the caller may see.
    pub fn find(self, item: &Item) -> Result<(Tenant, Id)> {
        self.find_for(item, Operation::See)
    }

    fn find_for(self, item: &Item, operation: Operation) -> Result<(Tenant, Id)> {
        let Item { collection, id } = item;
        let owner = self.owner(id).ok_or_else(|| collection.not_found(id))?;
        let id = collection.find_for(&self.request.caller, &owner, id, operation)?;
        Ok((owner, id))
    }

    /// The tenant that a UUID points into. The caller's own always exists.
    pub fn owner(self, uuid: &str) -> Option<Tenant> {
        let own = &self.request.caller.project;
        match directory::locate(self.cloud, uuid)?.tenant {
            id if id == directory::tenant_id(own) => Some(self.project(own)),
            id => directory::tenant_by_id(self.cloud, id),
        }
    }

    pub fn project(self, project: &str) -> Tenant {
        directory::tenant(self.cloud, project)
    }

    pub fn view<'v>(self, tenant: &'v Tenant) -> View<'v>
    where
        'a: 'v,
    {
        View { tenant, cloud: self.cloud, caller: &self.request.caller }
    }
}
