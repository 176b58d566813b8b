//! Writes that involve more than one tenant: where they go, and what must be saved before them.

use std::collections::BTreeSet;

use meshgate_model::{Id, ObjectRef, TenantId};

use super::{
    Request,
    read::Reader,
    request::named_project,
    route::{Item, Route},
};
use crate::{
    Caller, Cloud, Resource, Tenant,
    access::{Operation, authorize},
    directory,
    http::{Fields, Method},
    resources::{Collection, groups::GROUPS, public, rbac},
    state::{Access, Key, Kind},
};

/// The attributes that may name another project's security group.
const GROUP_NAMES: [&str; 3] = ["security_groups", "remote_group_id", "resource_id"];

impl Request {
    /// The tenant of the caller's project, whose rates a member's write counts against.
    pub fn payer(&self) -> TenantId {
        match self.holder {
            Some(_) => directory::tenant_id(&self.caller.project),
            None => self.target().tenant,
        }
    }

    /// Whether this write names resources of several tenants, or an unknown host. It then needs [`route_in`](Self::route_in) and
    /// [`first_writes`](Self::first_writes), with a cloud that has every write which was answered before it came.
    pub fn is_crossing(&self, cloud: &dyn Cloud) -> bool {
        let target = self.target().tenant;
        let is_others =
            |uuid: &str| directory::locate(cloud, uuid).is_some_and(|it| it.tenant != target);
        let crosses = |fields: Fields<'_>| {
            let gateway = fields.given("external_gateway_info");
            ["remote_address_group_id", "port_id", "qos_policy_id", "vip_qos_policy_id"]
                .into_iter()
                .chain(GROUP_NAMES)
                .flat_map(|name| uuids(fields, name))
                .chain(gateway.and_then(|it| it.value["qos_policy_id"].as_str()))
                .any(is_others)
                || self.caller.is_admin()
                    && uuids(fields, "binding:host_id")
                        .any(|it| !it.is_empty() && cloud.host(it).is_none())
                || self.possible_guest_of(target, fields).is_some()
        };
        let may_lead_abroad =
            self.route.owner().is_some_and(|it| it.collection.kind == Kind::FloatingIp)
                && cloud.tenant(target).is_some_and(|it| it.is_lender());
        may_lead_abroad
            || self.port_to_inherit_from().is_some_and(|it| guest_with(cloud, it) != Some(None))
            || self.named_holder().is_some()
            || self.resources().into_iter().any(crosses)
    }

    /// The other tenant's resource that a member's write is to, or the parent of its new port, trunk or part of a load balancer.
    pub fn named_holder(&self) -> Option<ObjectRef> {
        let named = match (&self.route, self.route.owner()) {
            _ if self.caller.is_admin() => None,
            (_, Some(Item { collection, id })) if collection.may_be_guests() => self.locate(id),
            (Route::Collection(of, None), _)
                if matches!(of.kind, Kind::Port | Kind::Trunk) || of.is_octavias() =>
            {
                self.locate(parent(of, *self.resources().first()?)?)
            }
            _ => None,
        };
        named.filter(|it| it.tenant != directory::tenant_id(&self.caller.project))
    }

    /// Sends a member's write to the tenant that it names, if the member has business there or the write
    /// `was_answered` there. A stranger's stays in its own tenant to be refused, and costs the other nothing.
    pub fn route_in(&mut self, cloud: &dyn Cloud, was_answered: impl Fn(TenantId) -> bool) {
        if let Some(port) = self.port_to_inherit_from() {
            let answered = || cloud.tenants().iter().map(Tenant::id).find(|&it| was_answered(it));
            self.holder = guest_with(cloud, port).unwrap_or_else(answered);
            return;
        }
        self.stays_home = self.asks_for_public_vip(cloud).is_some();
        let holder = self.named_holder().filter(|_| !self.stays_home);
        let Some(ObjectRef { tenant, id }) = holder else { return };
        let may_write = |holder: Tenant| match (&self.route, network_of(&holder, id)) {
            (Route::Collection(..), Some(network)) => {
                holder.grants(network, Access::Shared, &self.caller.project)
            }
            _ => authorize(&self.caller, &holder, id, Operation::Change).is_ok(),
        };
        let own = directory::tenant_id(&self.caller.project);
        let goes = was_answered(tenant)
            || !was_answered(own) && cloud.tenant(tenant).is_some_and(may_write);
        self.holder = goes.then_some(tenant);
    }

    /// The port of an admin's new floating IP that names no project. It belongs in the tenant of that port's project.
    fn port_to_inherit_from(&self) -> Option<ObjectRef> {
        let Route::Collection(of @ Collection { kind: Kind::FloatingIp, .. }, None) = self.route
        else {
            return None;
        };
        let first = *self.resources().first()?;
        let inherits = self.caller.is_admin() && named_project(first).ok()?.is_none();
        self.locate(parent(of, first).filter(|_| inherits)?)
    }

    /// Such a VIP is a floating IP, and so belongs in the tenant of its members.
    fn asks_for_public_vip(&self, cloud: &dyn Cloud) -> Option<()> {
        let Route::Collection(of @ Collection { kind: Kind::Balancer, .. }, None) = self.route
        else {
            return None;
        };
        let ObjectRef { tenant, id } = self.locate(parent(of, *self.resources().first()?)?)?;
        public::is_external(&cloud.tenant(tenant)?, id).then_some(())
    }

    /// The projects whose groups this write may copy, and that are not ready for that.
    pub(super) fn new_lenders(&self, cloud: &dyn Cloud) -> BTreeSet<String> {
        let (reader, target) = (Reader { request: self, cloud }, self.target().tenant);
        let (mut projects, mut groups) = (BTreeSet::new(), BTreeSet::new());
        for fields in self.resources() {
            projects.extend(self.guest_of(cloud, target, fields).map(String::from));
            groups.extend(GROUP_NAMES.into_iter().flat_map(|name| uuids(fields, name)));
        }
        let owners = groups
            .into_iter()
            .filter_map(|id| reader.find(&Item { collection: &GROUPS, id: id.into() }).ok());
        projects
            .extend(owners.filter(|it| it.0.id() != target).map(|it| it.0.head().project.clone()));
        let is_ready = |it: Tenant| it.is_lender() && it.ids(Key::DefaultGroup).next().is_some();
        projects.retain(|it| !cloud.tenant(directory::tenant_id(it)).is_some_and(is_ready));
        projects
    }

    /// The project of a new resource, unless it is that of the tenant `target`.
    fn guest_of<'a>(
        &'a self,
        cloud: &dyn Cloud,
        target: TenantId,
        fields: Fields<'a>,
    ) -> Option<&'a str> {
        let (of, project) = self.possible_guest_of(target, fields)?;
        let is_parents = self.caller.is_admin()
            && named_project(fields).ok()?.is_none()
            && !is_admins_own(&self.caller, &cloud.tenant(target)?, of, fields);
        (!is_parents).then_some(project)
    }

    /// What that may be, by the request alone. Only a current cloud shows whether an admin's resource is its parent's instead.
    fn possible_guest_of<'a>(
        &'a self,
        target: TenantId,
        fields: Fields<'a>,
    ) -> Option<(&'a Collection, &'a str)> {
        let of = match self.route {
            Route::Collection(of, _) if of.may_be_guests() => of,
            _ => return None,
        };
        let named = named_project(fields).ok()?.filter(|_| self.caller.is_admin());
        let project = named.unwrap_or(&self.caller.project);
        (directory::tenant_id(project) != target).then_some((of, project))
    }

    /// Whether it may change something of which other tenants may have copies.
    pub fn may_outdate_copies(&self) -> bool {
        let of = match &self.route {
            Route::Collection(of, None) => Some(*of),
            route => route.owner().map(|it| it.collection),
        };
        matches!(self.route, Route::Import(_))
            || self.may_recall()
            || of.is_some_and(|of| {
                of.kind.may_be_copied() || matches!(of.kind, Kind::Rule | Kind::Log)
            })
    }

    /// Whether it may delete an external network, and so other tenants' floating IPs.
    pub fn may_recall(&self) -> bool {
        self.caller.is_admin()
            && self.is_delete()
            && matches!(&self.route, Route::Item(it, _) if it.collection.kind == Kind::Network)
    }

    /// Whether it may make the first subnet of an external network, for which [routers wait](crate::mending::waiting_routers).
    pub fn may_add_public_subnets(&self) -> bool {
        self.caller.is_admin()
            && matches!(self.route, Route::Collection(of, _) if of.kind == Kind::Subnet)
    }

    /// Each resource that the body creates or edits.
    pub(super) fn resources(&self) -> Vec<Fields<'_>> {
        match (&self.route, self.method) {
            (Route::Collection(of, _), Method::Post) => {
                self.new_resources(of).map(|it| it.0).unwrap_or_default()
            }
            (Route::Item(item, _), Method::Put) => {
                Vec::from_iter(self.wrapped(item.collection.singular))
            }
            _ => Vec::new(),
        }
    }
}

/// Whether what an admin makes without naming a project is its own project's. Otherwise it is its parent's.
pub(super) fn is_admins_own(
    caller: &Caller,
    holder: &Tenant,
    of: &Collection,
    fields: Fields<'_>,
) -> bool {
    let network = || network_of(holder, directory::locate_in(holder, parent(of, fields)?)?);
    of.kind == Kind::Policy
        || of.kind == Kind::Port && caller.is_service
        || matches!(of.kind, Kind::Port | Kind::Balancer)
            && network().is_some_and(|it| rbac::has_any(holder, it))
}

/// The tenant of a port's project, unless that stores the port. `None` if there is no such port.
fn guest_with(cloud: &dyn Cloud, port: ObjectRef) -> Option<Option<TenantId>> {
    Some(cloud.tenant(port.tenant)?.resource(port.id)?.guest())
}

fn parent<'a>(of: &Collection, fields: Fields<'a>) -> Option<&'a str> {
    of.parents().find_map(|name| fields.filled(name)?.str().ok())
}

/// A network itself, or that of a subnet.
fn network_of(tenant: &Tenant, id: Id) -> Option<Id> {
    match tenant.resource(id)? {
        Resource::Network(_) => Some(id),
        Resource::Subnet(it) => Some(it.object.network),
        _ => None,
    }
}

/// The text of a field, or each text in it.
fn uuids<'a>(fields: Fields<'a>, name: &str) -> impl Iterator<Item = &'a str> + use<'a> {
    let values = fields.given(name).map_or(&[][..], |it| {
        it.value.as_array().map_or(std::slice::from_ref(it.value), Vec::as_slice)
    });
    values.iter().filter_map(|it| it.as_str())
}
