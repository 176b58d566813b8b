//! The description of a kind of resource, from which `serve` provides its endpoints.

use std::collections::BTreeSet;

use meshgate_model::{Format, Id};
use serde_json::{Value, json};
use uuid::Uuid;

use super::action::Action;
use crate::{
    Caller, Cloud, Edit, Error, Guard, Tenant, directory,
    http::{Field, Fields, Result, excerpt},
    state::{Common, Kind, implied},
};

/// Attributes that every resource shows.
const STANDARD: [&str; 8] = [
    "id",
    "project_id",
    "tenant_id",
    "description",
    "tags",
    "created_at",
    "updated_at",
    "revision_number",
];

pub type Update = fn(&mut Edit<'_>, Id, Call<'_>) -> Result<()>;

/// An alias in `/extensions`, and what it gives.
pub type Extension = (&'static str, &'static str);

/// A kind of resource. `serve` deals with the standard attributes and `name`.
pub struct Collection {
    pub kind: Kind,
    /// What follows `/v2.0/`, or the resource that it is [`nested`](Self::nested) under. It may
    /// have several segments, as `qos/policies` has.
    pub path: &'static str,
    /// What wraps a list of them.
    pub plural: &'static str,
    /// What wraps one.
    pub singular: &'static str,
    /// What errors call one.
    pub title: &'static str,
    /// The type of the error for one that does not exist.
    pub missing: &'static str,
    /// Attributes that can be given only at creation.
    pub fixed: &'static [&'static str],
    /// Attributes that can be given at any time.
    pub editable: &'static [&'static str],
    /// Attributes that are only shown.
    pub computed: &'static [&'static str],
    /// The attribute that names a resource of the same tenant, which tells an admin's create
    /// which tenant it is for.
    pub parent: Option<&'static str>,
    /// The kinds that name one and are shown inside it, and so add to the cost of showing it.
    pub embeds: &'static [Kind],
    /// Its further endpoints.
    pub actions: &'static [Action],
    /// What it adds to `/extensions`. Clients choose how to work by that list.
    pub extensions: &'static [Extension],
    /// The format that every process must support before one can be made.
    pub since: Format,
    /// For a collection whose path lies under another resource's.
    pub nested: Option<Nested>,
    pub create: fn(&mut Edit<'_>, Id, Common, Call<'_>) -> Result<()>,
    pub update: Option<Update>,
    pub delete: fn(&mut Edit<'_>, Id, &Caller) -> Result<()>,
    /// All attributes but the standard ones.
    pub show: fn(View<'_>, Id) -> Option<Value>,
}

/// Where a collection such as `/floatingips/ID/port_forwardings` hangs.
pub struct Nested {
    pub under: Kind,
    /// The resource that one of its members is under.
    pub parent_of: fn(&Tenant, Id) -> Option<Id>,
}

/// One resource's part of a write.
#[derive(Clone, Copy)]
pub struct Call<'a> {
    pub caller: &'a Caller,
    pub fields: Fields<'a>,
    /// The resource that the path is nested under.
    pub under: Option<Id>,
}

/// A tenant, as one caller sees it.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub tenant: &'a Tenant,
    pub cloud: &'a dyn Cloud,
    pub caller: &'a Caller,
}

impl<'a> View<'a> {
    pub fn of(edit: &'a Edit<'_>, caller: &'a Caller) -> Self {
        Self { tenant: edit, cloud: edit.others(Guard::Needless), caller }
    }

    /// That of an object that may be another tenant's.
    pub fn uuid(self, object: meshgate_model::ObjectRef) -> Uuid {
        directory::uuid(self.cloud, self.tenant, object)
    }

    pub fn uuids(self, ids: impl IntoIterator<Item = Id>) -> Vec<Uuid> {
        ids.into_iter().map(|id| self.tenant.uuid(id)).collect()
    }
}

impl Collection {
    /// As in Neutron, a policy has only an id and a project.
    fn standard(&self) -> &'static [&'static str] {
        if self.kind == Kind::Policy { &STANDARD[..3] } else { &STANDARD }
    }

    /// Whether one may belong to another project than its [`parent`](Self::parent), in whose tenant it is.
    pub fn may_be_guests(&self) -> bool {
        super::GUEST_KINDS.contains(&self.kind)
    }

    /// The attributes that may name its [`parent`](Self::parent), with those of logs and of a load balancer's parts.
    pub fn parents(&self) -> impl Iterator<Item = &'static str> {
        self.parent.into_iter().chain([
            "vip_network_id",
            "vip_port_id",
            "listener_id",
            "resource_id",
        ])
    }

    pub fn has_attribute(&self, name: &str) -> bool {
        [self.standard(), self.fixed, self.editable, self.computed]
            .iter()
            .any(|list| list.contains(&name))
    }

    /// Whether it is a part of the Load Balancer API.
    pub fn is_octavias(&self) -> bool {
        self.kind.is_octavias()
    }

    pub fn not_found(&self, id: &str) -> Error {
        let message = format!("{} {} could not be found.", self.title, excerpt(id));
        Error { missing: id.parse().ok(), ..Error::new(404, self.missing, message) }
    }

    /// The resource of this kind that `text` names within `tenant`. Another tenant's is missing
    /// in just the same way as one that never existed.
    pub fn find(&self, tenant: &Tenant, text: &str) -> Result<Id> {
        let id = directory::locate_in(tenant, text);
        let fits = |kind| kind == self.kind || (kind, self.kind) == (Kind::ServicePort, Kind::Port);
        id.filter(|&id| tenant.resource(id).is_some_and(|resource| fits(resource.kind())))
            .ok_or_else(|| self.not_found(text))
    }

    /// [`find`](Self::find) for a field of a body, where a malformed id is a 400.
    pub fn named_by(&self, tenant: &Tenant, field: Field<'_>) -> Result<Id> {
        let id = self.find(tenant, Self::uuid_text(field)?)?;
        let is_others = || tenant.is_implied(id) || tenant.project_of(id) != tenant.head().project;
        if self.kind == Kind::Port && is_others() {
            return Err(
                field.invalid("The port is another project's, a router's or a floating IP's")
            );
        }
        Ok(id)
    }

    pub fn uuid_text(field: Field<'_>) -> Result<&str> {
        let text = field.value.as_str().filter(|text| text.parse::<Uuid>().is_ok());
        text.ok_or_else(|| field.is_not("a valid UUID"))
    }

    /// Whether it is one of the attributes that [`render_labels`](Self::render_labels) has.
    pub fn is_label(&self, name: &str) -> bool {
        self.standard()[..3].contains(&name) || name == "name" && self.editable.contains(&name)
    }

    /// Some of a resource's id, project and name, at a tenth of the cost of all. `None` for one that is only implied.
    pub fn render_labels(&self, tenant: &Tenant, id: Id, names: &BTreeSet<&str>) -> Option<Value> {
        let common = tenant.resource(id).filter(|_| !implied::is_counterpart(id))?.common()?;
        let label = |&name: &&str| match name {
            "id" => json!(tenant.uuid(id)),
            "name" => json!(common.name),
            _ => json!(tenant.project_of(id)),
        };
        Some(names.iter().map(|name| (*name, label(name))).collect())
    }

    /// A resource as clients see it.
    pub fn render(&self, view: View<'_>, id: Id) -> Option<Value> {
        let common = view.tenant.resource(id)?.common()?;
        let mut shown = (self.show)(view, id)?;
        let project = view.tenant.project_of(id);
        // Octavia writes no zone, and Go's clients refuse one.
        let zone = |it| it == 'Z' && self.is_octavias();
        let time = |seconds| json!(timestamp(seconds).trim_end_matches(zone));
        let has_changed_abroad = self.kind == Kind::FloatingIp
            && crate::sharing::floating::names_lost_port(view.cloud, view.tenant, id);
        let standard = [
            json!(view.tenant.uuid(id)),
            json!(project),
            json!(project),
            json!(common.description),
            json!(common.tags),
            time(common.created_at),
            time(common.updated_at),
            json!(common.revision + u64::from(has_changed_abroad)),
        ];
        let map = shown.as_object_mut()?;
        for (&name, value) in self.standard().iter().zip(standard) {
            map.entry(name).or_insert(value);
        }
        if self.editable.contains(&"name") {
            map.insert("name".into(), json!(common.name));
        }
        Some(shown)
    }
}

/// In the form `2027-01-01T03:24:48Z`.
fn timestamp(seconds: u64) -> String {
    let time = i64::try_from(seconds).ok().and_then(|s| jiff::Timestamp::from_second(s).ok());
    time.unwrap_or_default().to_string()
}

impl std::fmt::Debug for Collection {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(self.plural)
    }
}
