//! A request, checked as far as it can be without any state.

use meshgate_model::{TenantId, proxy::SecretRef};
use serde_json::{Map, Value};

use super::route::{Item, QuotaRoute, Route};
use crate::{
    Caller, Cloud, Error, Role, directory,
    http::{Field, Fields, MAX_TEXT_CHARS, Method, Query, Result},
    resources::{
        Collection,
        action::{Action, Class},
        lbaas::tls,
    },
    services::{Asked, Endpoint, Scope, Serve, project_in},
    state::{Key, Kind},
};

/// The most resources that one request creates.
const MAX_BULK: usize = 10_000;

/// The tenant that a write belongs to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Target {
    /// The tenant.
    pub tenant: TenantId,
    /// Its project, unless an admin named only one of its objects.
    pub project: Option<String>,
}

impl Target {
    fn of_project(project: &str) -> Self {
        Self { tenant: directory::tenant_id(project), project: Some(project.to_owned()) }
    }
}

/// A request to the Networking API.
#[derive(Clone, Debug)]
pub struct Request {
    pub(super) caller: Caller,
    pub(super) method: Method,
    pub(super) route: Route,
    pub(super) query: Query,
    body: Map<String, Value>,
    /// The revisions that `If-Match` accepts.
    pub(super) if_match: Option<Vec<u64>>,
    /// The other tenant that [`route_in`](Self::route_in) has sent it to.
    pub(super) holder: Option<TenantId>,
    /// That has found that it stays in its own project's tenant, although it names another's network.
    pub(super) stays_home: bool,
    /// What [`resolve`](Self::resolve) has found.
    pub(super) located: Vec<(uuid::Uuid, meshgate_model::ObjectRef)>,
    /// See [`refuse`](Self::refuse).
    pub(super) refusal: Option<Box<Error>>,
}

impl Request {
    /// Reads a request. `path` starts with `/v2.0`; `query` is what follows the `?`.
    pub fn parse(
        caller: Caller,
        method: &str,
        path: &str,
        query: &str,
        body: &[u8],
        if_match: Option<&str>,
    ) -> Result<Self> {
        let (method, query) = (Method::parse(method)?, Query::parse(query)?);
        let query = if path.starts_with("/v2.0/lbaas/") {
            query.without_octavias_spelling()
        } else {
            query
        };
        let route = Route::parse(path, method, &query)?;
        if method != Method::Get && caller.role == Role::Reader {
            return Err(Error::forbidden("Changing a project", "the member role"));
        }
        // Tempest sends the text "null" where there is nothing to say.
        let takes_none = matches!(
            route,
            Route::Tags(_, Some(_)) | Route::Action(_, Action { ignores_body: true, .. }, _)
        );
        let has_body = matches!(method, Method::Post | Method::Put) && !takes_none;
        let body = if has_body { read_body(body)? } else { Map::new() };
        let if_match = if_match.filter(|text| text.trim() != "*").map(read_if_match).transpose()?;
        Ok(Self {
            caller,
            method,
            route,
            query,
            body,
            if_match,
            holder: None,
            stays_home: false,
            located: Vec::new(),
            refusal: None,
        })
    }

    /// Has a write get this answer, unless it repeats one that has been answered already.
    pub fn refuse(&mut self, refusal: Error) {
        self.refusal = Some(Box::new(refusal));
    }

    /// A write that no path leads to.
    pub(super) fn internal(caller: Caller, route: Route) -> Self {
        let (query, body, if_match, holder, stays_home, located, refusal) = Default::default();
        Self {
            caller,
            method: Method::Put,
            route,
            query,
            body,
            if_match,
            holder,
            stays_home,
            located,
            refusal,
        }
    }

    /// Whether it goes to [`Draft::write`](crate::Draft::write), not to
    /// [`read`](crate::read).
    pub fn is_write(&self) -> bool {
        match self.route {
            Route::Service(endpoint, _) => matches!(endpoint.serve, Serve::Write(..)),
            _ => self.method != Method::Get,
        }
    }

    /// Whether it reads the [`Catalog`](crate::Catalog).
    pub fn is_list(&self) -> bool {
        matches!(self.route, Route::Collection(..)) && !self.is_write()
    }

    /// Whether it asks for a load balancer's statistics. Its reply then only names the `hosts` to ask, and the `listeners`.
    pub fn needs_statistics(&self) -> bool {
        matches!(self.route, Route::Action(_, action, _) if action.class == Class::Statistics)
    }

    /// For a listener's deletion, the request for its statistics. Nobody can ask for those afterwards.
    pub fn last_statistics(&self) -> Option<Self> {
        let Route::Item(item, None) = &self.route else { return None };
        (self.is_delete() && item.collection.kind == Kind::Listener).then_some(())?;
        let action = item.collection.actions.iter().find(|it| it.class == Class::Statistics)?;
        let route = Route::Action(item.clone(), action, String::new());
        Some(Self { method: Method::Get, ..Self::internal(self.caller.clone(), route) })
    }

    /// What it names in Barbican, each once. The caller must be allowed to read all of that, before this is written.
    pub fn secrets(&self) -> Vec<SecretRef> {
        let of = match &self.route {
            Route::Collection(of, _) => Some(*of),
            route => route.owner().map(|it| it.collection),
        };
        let mut found = Vec::new();
        if of.is_some_and(Collection::is_octavias) {
            self.body.iter().for_each(|(name, value)| tls::secrets_in(name, value, &mut found));
        }
        found.sort_unstable();
        found.dedup();
        found
    }

    /// Whether it is a DELETE.
    pub fn is_delete(&self) -> bool {
        self.method == Method::Delete
    }

    /// Whether it is an action such as `remove_subports`, which a deletion may need first.
    pub fn is_removal(&self) -> bool {
        matches!(self.route, Route::Action(_, action, _) if action.path.starts_with("remove_"))
    }

    /// Whether it is one of the usual ways to take a permission away: it deletes a rule, is a [removal](Self::is_removal), or
    /// sets a port's groups or whether it is up.
    pub fn may_revoke(&self) -> bool {
        let sets = |field| self.body.get("port").is_some_and(|port| port.get(field).is_some());
        match &self.route {
            Route::Item(item, _) if self.is_delete() => item.collection.kind == Kind::Rule,
            Route::Item(..) => sets("security_groups") || sets("admin_state_up"),
            _ => self.is_removal(),
        }
    }

    /// Whether it is an admin's write that puts an existing port on a host, or a step of a live
    /// migration. A VM is waiting for each of those.
    pub fn is_move(&self) -> bool {
        let places = match &self.route {
            Route::Action(_, action, _) => action.class == Class::Move,
            Route::Item(..) => self.body.get("port").is_some_and(|port| {
                let next = port.get("binding:profile").and_then(|it| it.get("migrating_to"));
                port.get("binding:host_id").or(next).is_some()
            }),
            _ => false,
        };
        places && self.is_write() && self.caller.is_admin()
    }

    /// Whether it is a move that sets no more of the port than Nova does with one.
    pub fn is_only_move(&self) -> bool {
        let is_novas = |field: &String| {
            field.starts_with("binding:")
                || ["device_id", "device_owner", "dns_name", "mac_address"].contains(&&**field)
        };
        let fields = self.body.get("port").and_then(|port| port.as_object());
        self.is_move() && fields.is_none_or(|it| it.keys().all(is_novas))
    }

    /// Whether it joins a router to a subnet or to the outside, or parts them. That touches every
    /// port behind the router. So may deleting what many others belong to.
    pub fn is_far_reaching(&self) -> bool {
        let router = self.body.get("router");
        let has_dependants = |kind| !matches!(kind, Kind::Port | Kind::Rule | Kind::PortForwarding);
        matches!(self.route, Route::Service(..))
            || matches!(self.route, Route::Action(_, action, _) if action.class == Class::FarReaching)
            || matches!(&self.route, Route::Item(it, _) if self.is_delete() && has_dependants(it.collection.kind))
            || router.is_some_and(|router| router.get("external_gateway_info").is_some())
    }

    /// The tenant that a write belongs to. It is the fleet only for an agent's description.
    ///
    /// A member's goes to its own, whatever the request names, unless [`route_in`](Self::route_in) has found
    /// that it may go to another.
    pub fn target(&self) -> Target {
        if let Some(tenant) = self.holder {
            return Target { tenant, project: None };
        }
        if let Route::Import(batch) = &self.route {
            return Target::of_project(&batch.holder);
        }
        if let Route::Lender(project) = &self.route {
            return Target::of_project(project);
        }
        let own = Target::of_project(&self.caller.project);
        let named = self.caller.is_admin().then(|| self.named_target()).flatten();
        named.filter(|named| named.project.is_some() || named.tenant != own.tenant).unwrap_or(own)
    }

    /// The writes that must come before this request. A project becomes a lender before its groups are copied.
    ///
    /// An admin's list of a project's security groups
    /// makes the default one, as in Neutron: its id leads to no project until that is written. A
    /// member's list makes it again if an admin has deleted it.
    pub fn first_writes(&self, cloud: &dyn Cloud) -> Vec<Self> {
        let write = |route| Self::internal(self.caller.clone(), route);
        if self.is_write() {
            return self.new_lenders(cloud).into_iter().map(Route::Lender).map(write).collect();
        }
        let lists_groups = matches!(&self.route, Route::Collection(of, _) if matches!(of.kind, Kind::Group | Kind::Rule));
        if !lists_groups || self.caller.role == Role::Reader {
            return Vec::new();
        }
        let named = self.query.all("project_id").iter().chain(self.query.all("tenant_id"));
        let is_unwritten = |project: &&String| {
            (1..=MAX_TEXT_CHARS).contains(&project.len())
                && cloud.tenant(directory::tenant_id(project)).is_none()
        };
        let write = |project: &String| write(Route::Project(project.clone()));
        if !self.caller.is_admin() {
            let own = cloud.tenant(directory::tenant_id(&self.caller.project));
            let is_deleted = own.is_some_and(|own| own.ids(Key::DefaultGroup).next().is_none());
            return Vec::from_iter(is_deleted.then(|| write(&self.caller.project)));
        }
        named.filter(is_unwritten).map(write).collect()
    }

    fn named_target(&self) -> Option<Target> {
        let of_object = |id: &str| Some(Target { tenant: self.locate(id)?.tenant, project: None });
        match (&self.route, self.route.owner()) {
            (Route::Collection(of, _) | Route::Item(Item { collection: of, .. }, _), _)
                if of.kind == Kind::DefaultRule =>
            {
                Some(Target::of_project(directory::CLOUD_PROJECT))
            }
            (_, Some(owner)) => of_object(&owner.id),
            (Route::Quotas(QuotaRoute::Limits(project)) | Route::Project(project), _) => {
                (project.len() <= MAX_TEXT_CHARS).then(|| Target::of_project(project))
            }
            (Route::Service(Endpoint { serve: Serve::Write(Scope::Fleet, _), .. }, _), _) => {
                Some(Target { tenant: TenantId::FLEET, project: None })
            }
            (Route::Service(_, segment), _) => {
                project_in(segment, &self.caller).ok().map(Target::of_project)
            }
            (Route::Collection(collection, _), _) => {
                let first = *self.new_resources(collection).ok()?.0.first()?;
                let named = |name| of_object(first.filled(name)?.str().ok()?);
                let parent = || collection.parents().find_map(named).filter(|_| !self.stays_home);
                let project = named_project(first).ok()?.map(Target::of_project);
                let is_others = |it: &Target| {
                    project
                        .as_ref()
                        .is_none_or(|own| collection.may_be_guests() && own.tenant != it.tenant)
                };
                parent().filter(is_others).or(project)
            }
            _ => None,
        }
    }

    pub(super) fn asked<'a>(&'a self, cloud: &'a dyn Cloud, segment: &'a str) -> Asked<'a> {
        Asked { cloud, caller: &self.caller, segment, query: &self.query, body: self.body() }
    }

    /// The whole body.
    pub(super) fn body(&self) -> Fields<'_> {
        Fields::new(&self.body)
    }

    /// The object that the body wraps in `name`.
    pub(super) fn wrapped(&self, name: &str) -> Result<Fields<'_>> {
        self.body().wrapped(name)
    }

    /// What a POST asks to create, and whether it came as a list.
    pub(super) fn new_resources(&self, of: &Collection) -> Result<(Vec<Fields<'_>>, bool)> {
        let Some(list) = self.body().get(of.plural) else {
            return Ok((vec![self.wrapped(of.singular)?], false));
        };
        self.body().only(&[of.plural])?;
        let items = list.list(MAX_BULK, |item| {
            let inner = item.value.get(of.singular).unwrap_or(item.value);
            inner.as_object().map(Fields::new).ok_or_else(|| item.is_not("a dictionary"))
        })?;
        if items.is_empty() {
            return Err(list.invalid("Resources required"));
        }
        Ok((items, true))
    }
}

/// The project that a new resource is to belong to, under either of its names.
pub(super) fn named_project(fields: Fields<'_>) -> Result<Option<&str>> {
    let read = |name| Ok(fields.optional(name, Field::str)?.filter(|text| !text.is_empty()));
    match (read("project_id")?, read("tenant_id")?) {
        (Some(project), Some(tenant)) if project != tenant => {
            Err(Error::bad_request("'project_id' and 'tenant_id' do not match"))
        }
        (project, tenant) => Ok(project.or(tenant)),
    }
}

fn read_body(bytes: &[u8]) -> Result<Map<String, Value>> {
    if bytes.trim_ascii().is_empty() {
        return Ok(Map::new());
    }
    let body: Option<_> = serde_json::from_slice(bytes).map_err(|error| {
        let (line, column) = (error.line(), error.column());
        let message = format!("The body is not a JSON object; see line {line}, column {column}.");
        Error::new(400, "MalformedRequestBody", message)
    })?;
    Ok(body.unwrap_or_default())
}

fn read_if_match(header: &str) -> Result<Vec<u64>> {
    let revision = |part: &str| {
        part.trim().trim_matches('"').strip_prefix("revision_number=")?.parse::<u64>().ok()
    };
    let revisions: Option<_> = header.split(',').map(revision).collect();
    revisions.ok_or_else(|| Error::invalid("If-Match", "Write it as revision_number=N"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(method: &str, path: &str, body: &str) -> Request {
        let caller = Caller::new("a", Role::Member);
        Request::parse(caller, method, path, "", body.as_bytes(), None).unwrap()
    }

    #[test]
    fn no_spelling_makes_costly_work_look_light() {
        assert!(parse("PUT", "/v2.0/routers/1/add_router_interface.json", "{}").is_far_reaching());
        let escaped = r#"{"router": {"\u0065xternal_gateway_info": null}}"#;
        assert!(parse("PUT", "/v2.0/routers/1", escaped).is_far_reaching());
        assert!(parse("DELETE", "/v2.0/security-groups/1", "").is_far_reaching());
        assert!(!parse("PUT", "/v2.0/routers/1", r#"{"router": {}}"#).is_far_reaching());
    }
}
