//! Each tenant's load balancer, in a run of [`Kind::Balancers`](crate::Kind::Balancers).

use std::net::{Ipv4Addr, SocketAddrV4};

use meshgate_model::{Member, Object, ObjectRef, TenantId};
use rand::{Rng, rngs::SmallRng};
use serde_json::{Value, json};

use super::{FRIENDS_PORT, History, OPEN_PORT, Protocol, TOGGLED_PORT};
use crate::scenario::RandomExt;

/// No other call goes to this port.
pub const VIP: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(10, 0, 0, 200), 8_000);

/// That of one listener for TCP in four.
const LIMIT: i64 = 6;

pub fn floating_ip(tenant: usize) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::new(198, 18, 2, 10 + tenant as u8), VIP.port())
}

pub fn tenant_id(tenant: usize) -> TenantId {
    TenantId::of_project(&format!("tenant-{tenant}"))
}

pub fn admits_anyone(member: &Member) -> bool {
    member.protocol_port == OPEN_PORT
}

/// With no members yet. Half of the pools have a monitor, and a third go by load.
fn tree(port: ObjectRef, random: &mut SmallRng) -> Value {
    let is_monitored = random.random::<bool>();
    let monitor = |kind: &str| {
        is_monitored.then(|| json!({"type": kind, "delay": 1, "timeout": 1, "max_retries": 1, "max_retries_down": 1}))
    };
    let algorithm = if port.id.0.is_multiple_of(3) { "LEAST_CONNECTIONS" } else { "ROUND_ROBIN" };
    let listener = |(protocol, monitor): (&str, Option<Value>)| {
        let limit = if protocol == "TCP" && port.id.0 % 4 == 1 { LIMIT } else { -1 };
        let pool =
            json!({"protocol": protocol, "lb_algorithm": algorithm, "healthmonitor": monitor});
        json!({"protocol": protocol, "protocol_port": VIP.port(), "default_pool": pool, "connection_limit": limit})
    };
    let listeners = [("TCP", monitor("TCP")), ("UDP", monitor("UDP-CONNECT"))].map(listener);
    json!({"loadbalancer": {"vip_port_id": port.uuid().to_string(), "provider": random.among(["amphora", "ovn"]), "listeners": listeners}})
}

/// The request that makes a tenant's balancer, or else gives a pool most of its VMs, with new weights. Now and then a
/// listener shuts out its VMs or the outside, until its next edit.
pub fn edit(
    tenant: TenantId,
    history: &History,
    random: &mut SmallRng,
) -> Option<(&'static str, String, Value)> {
    let state = history.latest(tenant)?;
    if !state.objects.values().any(|it| matches!(**it, Object::Balancer(_))) {
        let (id, _) =
            state.ports().find(|it| it.1.fixed_ips.iter().any(|ip| ip.address == *VIP.ip()))?;
        return Some((
            "POST",
            "lbaas/loadbalancers".into(),
            tree(ObjectRef { tenant, id }, random),
        ));
    }
    let (&listener_id, listener) =
        random.pick(state.objects.iter().filter_map(|(id, it)| match &**it {
            Object::Listener(listener) => Some((id, listener)),
            _ => None,
        }))?;
    if !listener.allowed.is_empty() || random.random_ratio(1, 40) {
        let cidrs =
            listener.allowed.is_empty().then(|| [random.among(["10.0.0.0/16", "203.0.113.0/24"])]);
        let path = format!("lbaas/listeners/{}", ObjectRef { tenant, id: listener_id }.uuid());
        return Some(("PUT", path, json!({"listener": {"allowed_cidrs": cidrs}})));
    }
    let id = listener.pool?;
    let members = state.ports().filter(|it| it.1.binding.is_some()).filter_map(|(vm, port)| {
        let service = match (listener.protocol == Protocol::Tcp as u8, vm.0 % 11) {
            (true, 0) => TOGGLED_PORT,
            (true, 1) => FRIENDS_PORT,
            _ => OPEN_PORT,
        };
        let member = json!({
            "address": port.fixed_ips.first()?.address, "protocol_port": service,
            "weight": random.random_range(0..4), "backup": random.random_ratio(1, 8),
        });
        random.random_ratio(19, 20).then_some(member)
    });
    Some((
        "PUT",
        format!("lbaas/pools/{}/members", ObjectRef { tenant, id }.uuid()),
        json!({"members": Value::from_iter(members)}),
    ))
}
