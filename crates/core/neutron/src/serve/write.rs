//! Carries out a write within its tenant.

use meshgate_model::Id;

use super::{
    Request, crossing, quotas,
    read::{RESOURCE_BYTES, weight},
    request::named_project,
    route::{Item, QuotaRoute, Route, require_under},
    tags,
};
use crate::{
    Edit, Error, Guard, Response, Tenant,
    access::Operation,
    http::{Field, Fields, Method, Result, excerpt, to_json},
    resources::{
        Call, Collection, View,
        action::{Action, Arguments, Run},
        groups, lbaas,
    },
    services::{Endpoint, Serve},
    sharing,
    state::{Common, Kind, Port},
};

/// A member's bulk request is given up after this much work. 10,000 ordinary ports take a fifth of it.
const MAX_BULK_STEPS: usize = 2_500_000;

impl Request {
    pub(crate) fn write(&self, edit: &mut Edit<'_>) -> Result<Response> {
        if let Some(refusal) = &self.refusal {
            return Err(Error::clone(refusal));
        }
        if let Route::Import(batch) = &self.route {
            return crate::import::write(edit, batch);
        }
        if let Some(project) = self.target().project {
            edit.bootstrap(&project)?;
        }
        // No quota counts against it.
        if self.needs_default_group() && !edit.head().project.is_empty() {
            groups::ensure_default(edit);
        }
        edit.settle()?;
        let before = edit.totals();
        let response =
            self.dispatch(edit).map_err(|it| sharing::explain(edit, &self.caller, it))?;
        edit.settle()?;
        sharing::require_lenders(edit)?;
        crate::import::require_finished(edit)?;
        // A deletion can add a little, such as the record of NAT ranges that must rest.
        // No limit refuses a move, or a full project could keep its hosts from being emptied.
        let is_bookkeeping = matches!(self.route, Route::Quotas(_) | Route::Lender(_));
        if !self.is_delete() && !self.is_only_move() && !is_bookkeeping {
            quotas::enforce(&self.caller, before, edit)?;
            quotas::enforce_shares(&self.caller, before, edit)?;
        }
        Ok(response)
    }

    /// Whether Neutron would now make the default group again, if an admin has deleted it.
    fn needs_default_group(&self) -> bool {
        match &self.route {
            Route::Collection(of, _) => matches!(of.kind, Kind::Network | Kind::Port | Kind::Group),
            Route::Item(item, _) => item.collection.kind == Kind::Port && !self.is_delete(),
            Route::Project(_) | Route::Lender(_) => true,
            _ => false,
        }
    }

    /// About how long the resource is that this write's reply shows, before `fields` shortens it.
    /// It stops counting at `most`.
    pub fn shown_bytes(&self, tenant: &Tenant, most: usize) -> usize {
        let item = match (&self.route, self.method) {
            (Route::Item(item, _), Method::Put)
            | (Route::Action(item, Action { run: Run::Update(_), .. }, _), _) => item,
            _ => return 0,
        };
        let id = item.collection.find(tenant, &item.id);
        id.map_or(0, |id| {
            weight(item.collection, tenant, id, most / RESOURCE_BYTES) * RESOURCE_BYTES
        })
    }

    fn dispatch(&self, edit: &mut Edit<'_>) -> Result<Response> {
        let own = |item| self.own(edit, item, Operation::Change);
        match (&self.route, self.method) {
            (Route::Collection(collection, parent), Method::Post) => {
                if parent.as_ref().is_some_and(|it| it.collection.kind == Kind::QosPolicy) {
                    self.caller.require_admin("Changing a QoS policy")?;
                }
                let under = parent.as_ref().map(own).transpose()?;
                self.create_all(edit, collection, under)
            }
            (Route::Item(item, parent), Method::Put | Method::Delete) => {
                let operation =
                    if self.is_delete() { Operation::Delete } else { Operation::Change };
                // As in Neutron, a body that fits no resource is refused before any is looked for.
                let id = self
                    .own(edit, item, operation)
                    .map_err(|it| self.fault_in_body(item.collection).unwrap_or(it))?;
                let id = require_under(edit, item, id, parent.as_ref().map(own).transpose()?)?;
                self.revise(edit, id, |edit| self.change(edit, item.collection, id))?;
                Ok(self.reply(edit, item.collection, id))
            }
            (Route::Tags(item, tag), _) if item.collection.has_attribute("tags") => {
                let id = own(item)?;
                let write = |common: &mut Common| tags::write(self, &mut common.tags, tag.as_ref());
                self.revise(edit, id, |edit| edit_common(edit, id, write))
            }
            (Route::Action(item, action, segment), _) => self.act(edit, item, action, segment),
            (Route::Quotas(QuotaRoute::Limits(project)), Method::Put | Method::Delete) => {
                quotas::write(self, edit, project)
            }
            (Route::Service(Endpoint { serve: Serve::Write(_, write), .. }, segment), _) => {
                write(edit, self.asked(edit.others(Guard::Needless), segment))
            }
            (Route::Project(_), _) => Ok(Response::empty(204)),
            (Route::Lender(_), _) => {
                sharing::become_lender(edit);
                Ok(Response::empty(204))
            }
            _ => Err(Error::no_such_method()),
        }
    }

    fn create_all(
        &self,
        edit: &mut Edit<'_>,
        of: &Collection,
        under: Option<Id>,
    ) -> Result<Response> {
        edit.require_format(of.since, of.plural, &self.caller)?;
        let (items, bulk) = self.new_resources(of)?;
        let before = edit.totals();
        let create = |fields| {
            let id = Self::create(edit, of, Call { caller: &self.caller, fields, under })?;
            // Now as well as at the end, so that a request far over its quota costs little.
            quotas::enforce(&self.caller, before, edit).map(|()| id)
        };
        let ids = items.into_iter().map(create).collect::<Result<Vec<_>>>()?;
        edit.settle()?;
        let view = View::of(edit, &self.caller);
        let created = ids.iter().map(|&id| edit.uuid(id)).collect();
        let mut shown =
            ids.into_iter().filter_map(|id| of.render(view, id)).map(|r| self.query.select(r));
        let response = if bulk {
            Response::list(201, of.plural, shown.map(|it| to_json(&it)), None)
        } else {
            Response::wrapping(201, of.singular, shown.next().unwrap_or_default())
        };
        Ok(Response { created, ..response })
    }

    pub(crate) fn create(edit: &mut Edit<'_>, of: &Collection, call: Call<'_>) -> Result<Id> {
        let (id, common) = Self::begin_create(edit, of, call)?;
        (of.create)(edit, id, common, call)?;
        quotas::enforce_for_new(call.caller, edit, of, id).map(|()| id)
    }

    /// The id and the standard attributes of a new resource.
    pub(crate) fn begin_create(
        edit: &mut Edit<'_>,
        of: &Collection,
        call: Call<'_>,
    ) -> Result<(Id, Common)> {
        if edit.steps.taken() > MAX_BULK_STEPS && !call.caller.is_admin() {
            let message = "This request takes too much work, and changed nothing. Split it up.";
            return Err(Error::new(413, "ChangeTooLarge", message));
        }
        let fields = call.fields;
        check_names(of, fields, &[of.fixed, &["project_id", "tenant_id", "tags"]], |name| {
            format!("Attribute '{name}' not allowed in POST")
        })?;
        let project = other_project(edit, of, call)?.unwrap_or_default().to_owned();
        let mut common = Common { project, ..Common::new(edit.cloud.now()) };
        assign_common(of, &mut common, fields)?;
        let id = if of.kind == Kind::Port { edit.take_port_id() } else { edit.take_id() };
        Ok((id, common))
    }

    fn fault_in_body(&self, of: &Collection) -> Option<Error> {
        let fields =
            self.wrapped(of.singular).ok().filter(|_| !of.is_octavias() && of.update.is_some())?;
        check_editable(of, fields)
            .and_then(|()| assign_common(of, &mut Common::default(), fields))
            .err()
    }

    /// A PUT or a DELETE of a resource.
    fn change(&self, edit: &mut Edit<'_>, of: &Collection, id: Id) -> Result<()> {
        if self.method == Method::Delete {
            return (of.delete)(edit, id, &self.caller);
        }
        of.update.ok_or_else(Error::no_such_method)?;
        let fields = self.wrapped(of.singular)?;
        Self::update(edit, of, id, Call { caller: &self.caller, fields, under: None })
    }

    pub(crate) fn update(
        edit: &mut Edit<'_>,
        of: &Collection,
        id: Id,
        call: Call<'_>,
    ) -> Result<()> {
        let (update, fields) = (of.update.ok_or_else(Error::no_such_method)?, call.fields);
        check_editable(of, fields)?;
        update(edit, id, call)?;
        Self::set_common(edit, of, id, fields)
    }

    /// Applies whichever of `name`, `description` and `tags` are given.
    pub(crate) fn set_common(
        edit: &mut Edit<'_>,
        of: &Collection,
        id: Id,
        fields: Fields<'_>,
    ) -> Result<()> {
        edit_common(edit, id, |common| assign_common(of, common, fields))
    }

    fn act(
        &self,
        edit: &mut Edit<'_>,
        item: &Item,
        action: &Action,
        segment: &str,
    ) -> Result<Response> {
        let id = self.own(edit, item, action.needs)?;
        let given = Arguments { caller: &self.caller, segment, body: self.body() };
        match action.run {
            Run::Write(write) => self.revise(edit, id, |edit| write(edit, id, given)),
            Run::Update(update) => {
                self.revise(edit, id, |edit| update(edit, id, given))?;
                if action.is_unwrapped {
                    let shown = item.collection.render(View::of(edit, &self.caller), id);
                    return Ok(Response::json(200, &shown.unwrap_or_default()));
                }
                Ok(self.reply(edit, item.collection, id))
            }
            Run::List(..) | Run::Show(_) => Err(Error::no_such_method()),
        }
    }

    /// A resource of the tenant being written. Another's is refused as the caller may know of it.
    fn own(&self, edit: &Edit<'_>, item: &Item, operation: Operation) -> Result<Id> {
        let Item { collection, id } = item;
        collection.find_for(
            &self.caller,
            &edit.owner_of(id, |_| Guard::Needless),
            id,
            operation,
        )?;
        let found = collection.find(edit, id)?;
        if collection.kind == Kind::Port && edit.is_implied(found) {
            let message = format!(
                "Port {id} cannot be changed via the port API. Change its router or floating IP."
            );
            return Err(Error::conflict("ServicePortInUse", message));
        }
        // An admin's deletion has the proxy replaced.
        let is_replacement = operation == Operation::Delete && self.caller.is_admin();
        if !(is_replacement && edit.get(found).is_some_and(|it: &Port| it.object.proxy().is_some()))
        {
            lbaas::require_unowned(edit, found)?;
        }
        Ok(found)
    }

    /// Runs `work` if `If-Match` allows, and settles it.
    fn revise<T>(
        &self,
        edit: &mut Edit<'_>,
        id: Id,
        work: impl FnOnce(&mut Edit<'_>) -> Result<T>,
    ) -> Result<T> {
        sharing::floating::forget_lost_port(edit, id);
        edit.settle()?;
        let revision = edit.resource(id).and_then(|r| r.common()).map_or(0, |c| c.revision);
        if self.if_match.as_ref().is_some_and(|accepted| !accepted.contains(&revision)) {
            let message = format!("If-Match does not hold: the revision_number is {revision}.");
            return Err(Error::new(412, "RevisionNumberConstraintFailed", message));
        }
        let result = work(edit)?;
        edit.settle().map(|()| result)
    }

    /// The resource as it now is, if it still exists.
    fn reply(&self, edit: &Edit<'_>, of: &Collection, id: Id) -> Response {
        match of.render(View::of(edit, &self.caller), id) {
            Some(shown) => Response::wrapping(200, of.singular, self.query.select(shown)),
            None => Response::empty(204),
        }
    }
}

/// The project of a new resource, unless that is its tenant's own.
fn other_project<'a>(edit: &Edit<'_>, of: &Collection, call: Call<'a>) -> Result<Option<&'a str>> {
    let Call { caller, fields, .. } = call;
    let project = match named_project(fields)? {
        Some(project) if caller.is_admin() || project == caller.project => project,
        Some(_) => {
            return Err(Error::bad_request(
                "Specifying 'project_id' or 'tenant_id' other than the authenticated project in \
                 request requires admin privileges",
            ));
        }
        None if caller.is_admin() && !crossing::is_admins_own(caller, edit, of, fields) => {
            return Ok(None);
        }
        None => &caller.project,
    };
    // An admin may name an object of a tenant that does not exist; the lookup of that object says so.
    if ["", project].contains(&&*edit.head().project) || project.is_empty() {
        return Ok(None);
    }
    if !of.may_be_guests() {
        return Err(Error::bad_request(
            "Everything in one request must have the same 'project_id'",
        ));
    }
    edit.require_own_tenant(project).map(|()| Some(project))
}

fn check_editable(of: &Collection, fields: Fields<'_>) -> Result<()> {
    check_names(of, fields, &[], |name| format!("Cannot update read-only attribute {name}"))
}

/// Refuses attributes that are neither editable nor in `also`.
fn check_names(
    of: &Collection,
    fields: Fields<'_>,
    also: &[&[&str]],
    read_only: impl Fn(&str) -> String,
) -> Result<()> {
    let lists = || [of.editable, &["description"]].into_iter().chain(also.iter().copied());
    match fields
        .names()
        .find(|name| !(of.has_attribute(name) && lists().any(|list| list.contains(name))))
    {
        None => Ok(()),
        Some(name) if of.has_attribute(name) => Err(Error::bad_request(read_only(name))),
        Some(name) => {
            Err(Error::bad_request(format!("Unrecognized attribute(s) '{}'", excerpt(name))))
        }
    }
}

fn assign_common(of: &Collection, common: &mut Common, fields: Fields<'_>) -> Result<()> {
    fields.assign("name", &mut common.name, Field::text)?;
    let most = if of.is_octavias() { tags::MAX_BALANCER_TAGS } else { tags::MAX_TAGS };
    fields.assign("tags", &mut common.tags, |it| tags::read_list(it, most))?;
    fields.assign("description", &mut common.description, Field::text)
}

fn edit_common<T>(
    edit: &mut Edit<'_>,
    id: Id,
    work: impl FnOnce(&mut Common) -> Result<T>,
) -> Result<T> {
    let mut resource = edit.resource(id).cloned().ok_or_else(Error::no_such_path)?;
    let result = work(resource.common_mut().ok_or_else(Error::no_such_path)?)?;
    edit.put(id, resource);
    Ok(result)
}
