//! What every tenant starts with.
//!
//! Neutron makes a project's default security group on its first *read*. Here the group has fixed
//! ids, so a read can show it without a write, and the tenant's first change stores the same.

use meshgate_model::{self as model, Direction, Ethertype, Id, Remote, TenantId};

use super::{Common, DefaultRule, Group, Resource, Rule, Tenant};
use crate::{
    Cloud,
    directory::{self, CLOUD_PROJECT},
};

/// The name of the default security group.
pub const DEFAULT_GROUP: &str = "default";

/// The id of a tenant's first default group. Each of its rules has the id of its template.
const FIRST_GROUP: Id = Id(1);
/// The highest id that no tenant hands out, not even the fleet.
pub const LAST_ID: Id = Id(3);

/// What a project has before its first write.
pub fn resources(project: &str, cloud: &dyn Cloud) -> Vec<(Id, Resource)> {
    match project {
        // The fleet, or a token without a project.
        "" => Vec::new(),
        CLOUD_PROJECT => first_default_rules(),
        _ => {
            let rules = first_rules(FIRST_GROUP, true, cloud).into_iter();
            let group = (FIRST_GROUP, default_group(cloud.now()).into());
            [group].into_iter().chain(rules.map(|(id, rule)| (id, rule.into()))).collect()
        }
    }
}

pub fn default_group(now: u64) -> Group {
    let common = Common {
        name: DEFAULT_GROUP.to_owned(),
        description: "Default security group".to_owned(),
        ..Common::new(now)
    };
    Group { common, is_stateless: false, is_default: true, unknown: Default::default() }
}

/// The rules that a new group gets, each with the id of its template.
pub fn first_rules(group: Id, is_default: bool, cloud: &dyn Cloud) -> Vec<(Id, Rule)> {
    let applies = |(_, template): &(Id, &DefaultRule)| {
        if is_default { template.in_default } else { template.in_others }
    };
    let copy = |(id, template): (Id, &DefaultRule)| {
        let mut rule = Rule { common: Common::new(cloud.now()), ..template.to_rule() };
        rule.object.group = group;
        if let Remote::Group(parent) = &mut rule.object.remote {
            *parent = group;
        }
        (id, rule)
    };
    directory::tenant(cloud, CLOUD_PROJECT).all().filter(applies).map(copy).collect()
}

/// Neutron's: a group's members may call anyone, and the default group's be called by each other.
fn first_default_rules() -> Vec<(Id, Resource)> {
    let of_family = |ethertype: Ethertype| {
        [
            (ethertype, Direction::Egress, "egress", ethertype.anyone()),
            (ethertype, Direction::Ingress, "ingress", Remote::Group(Id::default())),
        ]
    };
    let rules = [Ethertype::Ipv4, Ethertype::Ipv6].into_iter().flat_map(of_family);
    let template = |(ethertype, direction, name, remote)| {
        let description = format!("Legacy default SG rule for {name} traffic");
        let common = Common { description, ..Common::new(0) };
        let object = model::Rule { direction, ethertype, remote, ..model::Rule::default() };
        let rule = Rule { common, object, ..Rule::default() };
        DefaultRule::new(rule, true, direction == Direction::Egress).into()
    };
    (FIRST_GROUP.0 + 1..).map(Id).zip(rules.map(template)).collect()
}

/// How a project that was never written looks to a reader.
pub fn unwritten(id: TenantId, project: &str, cloud: &dyn Cloud) -> Tenant {
    let mut tenant = Tenant::new(id);
    project.clone_into(&mut tenant.head.project);
    for (id, resource) in resources(project, cloud) {
        tenant.replace(id, Some(super::Entry::new(resource)));
    }
    tenant
}
