//! What every tenant starts with.
//!
//! Neutron makes a project's default security group on its first *read*. Here the group has fixed
//! ids, so a read can show it without a write, and the tenant's first change stores the same.

use meshgate_model::{self as model, Direction, Id, Remote, TenantId};

use super::{Common, Group, Resource, Rule, Tenant};

/// The name of the default security group.
pub const DEFAULT_GROUP: &str = "default";

/// The ids of the first default group and its two rules.
pub const IDS: [Id; 3] = [Id(1), Id(2), LAST_ID];
/// The highest id that no tenant hands out, not even the fleet.
pub const LAST_ID: Id = Id(3);

/// A group whose members may call anyone, and be called by each other.
pub fn default_group([group, egress, ingress]: [Id; 3], now: u64) -> [(Id, Resource); 3] {
    let common = Common {
        name: DEFAULT_GROUP.to_owned(),
        description: "Default security group".to_owned(),
        ..Common::new(now)
    };
    [
        (group, Group { common, is_default: true, unknown: Default::default() }.into()),
        (egress, open_rule(group, Direction::Egress, Remote::default(), now).into()),
        (ingress, open_rule(group, Direction::Ingress, Remote::Group(group), now).into()),
    ]
}

/// A rule for every protocol and port.
pub fn open_rule(group: Id, direction: Direction, remote: Remote, now: u64) -> Rule {
    let object = model::Rule { group, direction, remote, ..model::Rule::default() };
    Rule { common: Common::new(now), object, ..Rule::default() }
}

/// How a project that was never written looks to a reader.
pub fn unwritten(id: TenantId, project: &str, now: u64) -> Tenant {
    let mut tenant = Tenant::new(id);
    project.clone_into(&mut tenant.head.project);
    // A token without a project has no group.
    for (id, resource) in default_group(IDS, now).into_iter().filter(|_| !project.is_empty()) {
        tenant.replace(id, Some(super::Entry::new(resource)));
    }
    tenant
}
