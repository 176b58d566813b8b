//! Static routes, egress rules and port forwardings that keep changing, in a run of [`Kind::Paths`](crate::Kind::Paths).

use std::{
    net::{Ipv4Addr, SocketAddrV4},
    ops::RangeInclusive,
};

use meshgate_model::{Direction, Ethertype, Object, ObjectRef, TenantId};
use rand::{Rng, rngs::SmallRng};
use serde_json::{Value, json};

use super::{FIRST_OPEN_PORT, OPEN_PORT, State, TOGGLED_PORT, bootstrap::Project};
use crate::scenario::RandomExt;

/// Every VM has this prefix as a pair. Only static routes lead to it.
pub const ROUTED_PREFIX: &str = "10.9.0.0/24";
/// The first may have a route of its own.
pub const ROUTED: [Ipv4Addr; 2] = [Ipv4Addr::new(10, 9, 0, 1), Ipv4Addr::new(10, 9, 0, 2)];
/// The first two are forwarded together, to one private port.
pub const FORWARDED_PORTS: RangeInclusive<u16> = 5_000..=5_002;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PathAction {
    /// Without its rule for all egress, a VM may only ping and call [`OPEN_PORT`].
    ToggleEgress,
    SetRoutes,
    Forward,
    EditForwarding,
    DeleteForwarding,
}

/// The floating IP whose ports that tenant forwards.
pub fn floating_ip(tenant: usize) -> Ipv4Addr {
    Ipv4Addr::new(198, 18, 3, 10 + tenant as u8)
}

pub fn is_floating_ip_of(tenant: TenantId, address: Ipv4Addr) -> bool {
    (0..3).any(|it| floating_ip(it) == address && super::balancer::tenant_id(it) == tenant)
}

pub fn is_forwarded(to: SocketAddrV4) -> bool {
    FORWARDED_PORTS.contains(&to.port())
}

pub fn is_routed(to: SocketAddrV4) -> bool {
    ROUTED.contains(to.ip())
}

/// `forwardings` are the ids of those that the project has made, oldest first.
pub fn compose(
    action: PathAction,
    (project, forwardings): (&Project, &[&str]),
    state: &State,
    random: &mut SmallRng,
) -> Option<(&'static str, String, Value)> {
    let uuid = |id| ObjectRef { tenant: project.tenant(), id }.uuid();
    let any_vm = |random: &mut SmallRng| {
        let (id, port) = random.pick(state.ports().filter(|it| it.1.binding.is_some()))?;
        Some((uuid(id), port.fixed_ips.first()?.address))
    };
    let collection = format!("floatingips/{}/port_forwardings", project.forwarded.as_ref()?);
    let a_forwarding = |random: &mut SmallRng| {
        Some(format!("{collection}/{}", random.pick(forwardings.iter().rev().take(4))?))
    };
    let a_target = |random: &mut SmallRng| {
        let (port, address) = any_vm(random)?;
        let service = random.among([OPEN_PORT, OPEN_PORT, FIRST_OPEN_PORT, TOGGLED_PORT]);
        Some(json!({
            "internal_port_id": port,
            "internal_ip_address": address,
            "internal_port_range": service.to_string(),
        }))
    };
    Some(match action {
        PathAction::ToggleEgress => {
            let is_it = |it: &Object| {
                matches!(it, Object::Rule(rule) if rule.protocol.is_none()
                    && (rule.direction, rule.ethertype) == (Direction::Egress, Ethertype::Ipv4)
                    && uuid(rule.group).to_string() == project.group)
            };
            match state.objects.iter().find(|it| is_it(it.1)) {
                Some((&id, _)) => {
                    ("DELETE", format!("security-group-rules/{}", uuid(id)), Value::Null)
                }
                None => {
                    let rule = json!({"security_group_id": project.group, "direction": "egress"});
                    ("POST", "security-group-rules".into(), json!({"security_group_rule": rule}))
                }
            }
        }
        PathAction::SetRoutes => {
            let (wide, narrow) = (ROUTED_PREFIX.to_owned(), format!("{}/32", ROUTED[0]));
            let edited = if random.random() { wide } else { narrow };
            let kept = state.routes().iter().filter(|it| it.destination.to_string() != edited);
            let kept = kept.map(|it| (it.destination.to_string(), it.nexthop));
            let new = any_vm(random).filter(|_| random.random_ratio(3, 4));
            let routes = kept.chain(new.map(|it| (edited.clone(), it.1)));
            let routes = routes.map(|(to, by)| json!({"destination": to, "nexthop": by}));
            let body = json!({"router": {"routes": Value::from_iter(routes)}});
            ("PUT", format!("routers/{}", project.router), body)
        }
        PathAction::Forward => {
            let (mut fields, first) = (a_target(random)?, FORWARDED_PORTS.start());
            fields["protocol"] = random.among(["tcp", "udp"]).into();
            fields["external_port_range"] = match random.random() {
                true => format!("{first}:{}", first + 1).into(),
                false => FORWARDED_PORTS.end().to_string().into(),
            };
            ("POST", collection, json!({"port_forwarding": fields}))
        }
        PathAction::EditForwarding => {
            ("PUT", a_forwarding(random)?, json!({"port_forwarding": a_target(random)?}))
        }
        PathAction::DeleteForwarding => ("DELETE", a_forwarding(random)?, Value::Null),
    })
}
