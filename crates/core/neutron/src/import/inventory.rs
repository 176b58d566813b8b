//! What earlier imports have left, and whether anything else has changed it since.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr};

use ipnet::IpNet;
use meshgate_model::{Id, TenantId};
use serde::{Deserialize, Serialize};
use siphasher::sip::SipHasher13;
use uuid::Uuid;

use super::put::{collection_of, kind_name};
use crate::state::{FloatingIp, Group, ImportRecord, Key, Kind, QuotaOverrides};
use crate::{Cloud, Resource, Tenant};

/// A project that an import has written.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Project {
    /// What has become of it.
    pub standing: Standing,
    /// Of all that Neutron had at the last import.
    pub digest: String,
    /// What it still has of that.
    pub resources: Vec<Held>,
    /// Whether other projects may use its groups, address groups or QoS policies.
    #[serde(default)]
    pub is_lender: bool,
}

/// What has become of an imported project.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Standing {
    /// It is as Neutron had it.
    Whole,
    /// The same, but for what the operator agreed to lose.
    WithLosses,
    /// A client of this API has changed or deleted a part of it.
    Edited,
    /// Its import is under way, or was interrupted.
    Unfinished,
}

/// An imported resource.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Held {
    /// As in [`Step::Put`](super::Step::Put).
    pub kind: String,
    /// Neutron's.
    pub id: Uuid,
    /// The project in whose tenant it is, if that is another.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub holder: Option<String>,
    /// What it has of an external network or a shared pool.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub public: Vec<IpNet>,
    /// It is a floating IP that leads to another project's network or port.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub leads_abroad: bool,
    /// It is a stateless security group.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_stateless: bool,
}

/// Every project that an import has written.
pub fn inventory(cloud: &dyn Cloud) -> BTreeMap<String, Project> {
    let describe = |home: Tenant| {
        let (standing, mut resources) = (standing(cloud, &home)?, Vec::new());
        for_each(cloud, &home, |tenant, id| {
            let holder = (tenant.id() != home.id()).then(|| tenant.head().project.clone());
            let kind = collection_of(tenant, id).map(|it| kind_name(it).to_owned());
            let public =
                tenant.resource(id).map(|it| public_prefixes(tenant, it)).unwrap_or_default();
            let leads_abroad = tenant.get(id).is_some_and(|it: &FloatingIp| {
                it.remote.is_some()
                    || it
                        .association
                        .is_some_and(|it| tenant.project_of(it.port) != home.head().project)
            });
            resources.extend(kind.map(|kind| Held {
                kind,
                id: tenant.uuid(id),
                holder,
                public,
                leads_abroad,
                is_stateless: tenant.get(id).is_some_and(|it: &Group| it.is_stateless),
            }));
        });
        let digest = record(&home)?.1.digest.clone();
        Some((
            home.head().project.clone(),
            Project { standing, digest, resources, is_lender: home.is_lender() },
        ))
    };
    cloud.tenants().into_iter().filter_map(describe).collect()
}

/// Whether this tenant's project is closed to its members, who would see only a part of it.
pub fn is_unfinished(home: &Tenant) -> bool {
    home.count(Kind::ImportRecord) > 0 && record(home).is_some_and(|(_, it)| it.is_unfinished)
}

pub(super) fn record(home: &Tenant) -> Option<(Id, &ImportRecord)> {
    home.all().next()
}

pub(super) fn standing(cloud: &dyn Cloud, home: &Tenant) -> Option<Standing> {
    Some(match record(home)?.1 {
        it if it.is_unfinished => Standing::Unfinished,
        it if it.fingerprint != fingerprint(cloud, home) => Standing::Edited,
        it if it.is_whole => Standing::Whole,
        _ => Standing::WithLosses,
    })
}

/// The project's own limits that an import has set, or else the others.
pub(super) fn limits(home: &Tenant, are_imported: bool) -> impl Iterator<Item = &(String, i64)> {
    let imported = record(home).map_or(&[][..], |it| &it.1.quotas);
    let all = home.all::<QuotaOverrides>().flat_map(|(_, it)| &it.limits);
    all.filter(move |it| imported.contains(&it.0) == are_imported)
}

fn public_prefixes(tenant: &Tenant, resource: &Resource) -> Vec<IpNet> {
    let whole = |address: Ipv4Addr| IpAddr::from(address).into();
    match resource {
        Resource::FloatingIp(it) => vec![whole(it.public.address)],
        Resource::Router(it) => {
            let ipv6 = it.ipv6_address.map(|it| it.address.into());
            it.gateway.map(|it| whole(it.address)).into_iter().chain(ipv6).collect()
        }
        Resource::Subnet(it) => Vec::from_iter(it.shared_origin.map(|_| it.object.cidr)),
        Resource::Port(it) if crate::resources::public::is_external(tenant, it.object.network) => {
            it.object.fixed_ips.iter().map(|it| it.address.into()).collect()
        }
        _ => Vec::new(),
    }
}

/// Changes with any edit or deletion of what was imported. So no ordinary write need know of imports.
pub(super) fn fingerprint(cloud: &dyn Cloud, home: &Tenant) -> u64 {
    let hash = |name: &[u8], number: [u8; 8]| SipHasher13::new().hash(&[name, &number].concat());
    let mut sum =
        limits(home, true).fold(0, |sum, it| sum ^ hash(it.0.as_bytes(), it.1.to_le_bytes()));
    for_each(cloud, home, |tenant, id| {
        let revision = tenant.resource(id).and_then(|it| it.common()).map_or(0, |it| it.revision);
        sum ^= hash(tenant.uuid(id).as_bytes(), revision.to_le_bytes());
    });
    sum
}

/// The tenant of the project that a resource is imported with, if that does not hold it. A subnet, a rule or a
/// policy comes with the project that does.
pub(super) fn imported_with(resource: &Resource) -> Option<TenantId> {
    resource
        .guest()
        .filter(|_| !matches!(resource.kind(), Kind::Subnet | Kind::Rule | Kind::Policy))
}

fn for_each(cloud: &dyn Cloud, home: &Tenant, mut visit: impl FnMut(&Tenant, Id)) {
    let is_guests = |tenant: &Tenant, id| tenant.resource(id).and_then(imported_with).is_some();
    home.imported_ids().filter(|&id| !is_guests(home, id)).for_each(|id| visit(home, id));
    for holder in cloud.tenants_concerning(home.id()) {
        let own = holder.ids(Key::Guest(home.id())).filter(|&id| is_guests(&holder, id));
        own.filter(|&id| holder.imported_as(id).is_some()).for_each(|id| visit(&holder, id));
    }
}
