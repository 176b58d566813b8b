//! What a tenant's one load balancer allows, worked out the slow and obvious way.

use std::net::{IpAddr, SocketAddrV4};

use meshgate_model::{Id, Listener, Member, Object};

use crate::{
    checks::policy,
    workload::{Connection, Protocol, State, balancer::VIP},
};

fn listener(state: &State, protocol: Protocol) -> Option<&Listener> {
    state.objects.values().find_map(|it| match &**it {
        Object::Listener(listener) if listener.protocol == protocol as u8 => Some(listener),
        _ => None,
    })
}

pub fn allows_anyone(state: &State, protocol: Protocol) -> bool {
    listener(state, protocol).is_some_and(|it| it.allowed.is_empty())
}

/// The listener that has one, and its limit.
pub fn limited(state: &State) -> Option<(Id, u64)> {
    state.objects.iter().find_map(|(&id, it)| match &**it {
        Object::Listener(listener) => Some((id, listener.connection_limit?.into())),
        _ => None,
    })
}

pub fn limit(state: &State, protocol: Protocol) -> Option<usize> {
    Some(listener(state, protocol)?.connection_limit? as usize)
}

/// Those of the pool for that protocol.
pub fn members(state: &State, protocol: Protocol) -> impl Iterator<Item = (Id, &Member)> {
    let pool = listener(state, protocol).and_then(|it| it.pool);
    state.objects.iter().filter_map(move |(&id, it)| match &**it {
        Object::Member(member) if Some(member.pool) == pool => Some((id, member)),
        _ => None,
    })
}

pub fn is_monitored(state: &State, member: &Member) -> bool {
    state.objects.values().any(|it| matches!(&**it, Object::Monitor(it) if it.pool == member.pool))
}

pub fn goes_by_load(state: &State, member: &Member) -> bool {
    state
        .objects
        .get(&member.pool)
        .is_some_and(|it| matches!(&**it, Object::Pool(it) if it.by_load))
}

/// Those that share new connections while all are healthy.
pub fn takers(state: &State, protocol: Protocol) -> Vec<(Id, &Member)> {
    let mut all = Vec::from_iter(
        members(state, protocol).filter(|it| it.1.weight > 0 && it.1.port.is_some()),
    );
    if all.iter().any(|it| !it.1.is_backup) {
        all.retain(|it| !it.1.is_backup);
    }
    all
}

/// That member, if it is in the connection's pool and the listener allows the client.
pub fn serving<'a>(state: &'a State, id: Id, connection: &Connection) -> Option<&'a Member> {
    let (listener, client) =
        (listener(state, connection.protocol)?, IpAddr::V4(*connection.from.ip()));
    let Object::Member(member) = &**state.objects.get(&id)? else { return None };
    let is_allowed =
        listener.allowed.is_empty() || listener.allowed.iter().any(|it| it.contains(&client));
    (is_allowed && listener.pool == Some(member.pool) && member.port.is_some()).then_some(member)
}

/// Whether a member sees the client's address, and not the VIP.
pub fn sees_client(state: &State, member: &Member, connection: &Connection) -> bool {
    state.objects.values().any(|it| matches!(&**it, Object::Balancer(it) if it.keeps_source))
        && member.address != *connection.from.ip()
}

/// Whether a member's security groups let in what it would see.
pub fn admits(state: &State, member: &Member, connection: &Connection) -> bool {
    // The VIP's port is in no group.
    let client = connection.client.filter(|_| sees_client(state, member, connection));
    let seen = Connection {
        client,
        to: SocketAddrV4::new(*VIP.ip(), member.protocol_port),
        ..connection.clone()
    };
    member.port.is_some_and(|port| policy::admits(state, port, &seen))
}
