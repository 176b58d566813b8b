//! A balanced connection reaches only members of its balancer, and over TCP only one. Replies reach only its client.

use meshgate_model::{Id, Member, Object, ObjectRef, TenantId, Version};

use super::{Arrival, Violation, require};
use crate::Coverage;
use crate::workload::{Callee, Connection, History, Protocol, Side, State, Step, balancer};

pub fn is_balanced(connection: &Connection) -> bool {
    connection.to.port() == balancer::VIP.port()
}

fn tenant_of(connection: &Connection) -> TenantId {
    let by_address = || {
        balancer::tenant_id(
            (connection.to.ip().to_bits() - balancer::floating_ip(0).ip().to_bits()) as usize,
        )
    };
    connection.client.map_or_else(by_address, |it| it.tenant)
}

/// Those of the pool for that protocol.
pub fn members(state: &State, protocol: Protocol) -> impl Iterator<Item = (Id, &Member)> {
    let pool = state.objects.values().find_map(|it| match &**it {
        Object::Listener(listener) if listener.protocol == protocol as u8 => listener.pool,
        _ => None,
    });
    state.objects.iter().filter_map(move |(&id, it)| match &**it {
        Object::Member(member) if Some(member.pool) == pool => Some((id, member)),
        _ => None,
    })
}

fn has_member(state: &State, protocol: Protocol, vm: ObjectRef) -> bool {
    members(state, protocol).any(|it| it.1.port == Some(vm.id))
}

/// Whether the config has allowed a TCP connection ever since it began. Datagrams may change members.
pub fn stands(connection: &Connection, history: &History) -> bool {
    let Some(vm) = connection.callee.and_then(|it| it.party) else { return false };
    let since =
        connection.since.into_iter().filter(|&it| it > Version::ZERO).min().unwrap_or_default();
    // One commit may delete a member and make another on the same port.
    let id_in =
        |state| members(state, Protocol::Tcp).find(|it| it.1.port == Some(vm.id)).map(|it| it.0);
    let mut ids = history.since(vm.tenant, since).iter().map(id_in);
    connection.protocol == Protocol::Tcp
        && connection.client.is_none_or(|it| history.port(it).is_some())
        && ids.next().flatten().is_some_and(|first| ids.all(|it| it == Some(first)))
}

/// Whether it has come to the end that has its connection.
fn is_expected(&Arrival { party, packet, sent, connection, .. }: &Arrival) -> bool {
    match sent.side {
        Side::Client => connection
            .callee
            .is_none_or(|it| it == Callee { party, from: packet.from, to: packet.to }),
        Side::Server => {
            (party, packet.from, packet.to) == (connection.client, connection.to, connection.from)
        }
    }
}

/// Returns whether its receiver takes it.
pub fn judge(
    arrival: &Arrival,
    (all, history): (&[Connection], &History),
    coverage: &mut Coverage,
) -> Result<bool, Violation> {
    let &Arrival { party, packet, sent, connection, .. } = arrival;
    let is_right = match sent.side {
        Side::Client => {
            let was_member = |vm: ObjectRef| {
                history
                    .since(vm.tenant, Version::ZERO)
                    .iter()
                    .any(|it| has_member(it, packet.protocol, vm))
            };
            let is_allowed =
                party.is_some_and(|vm| vm.tenant == tenant_of(connection) && was_member(vm));
            require!(
                is_allowed,
                "leak",
                "{party:?} is no member, and got {packet:?} of {connection:?}"
            );
            packet.protocol == Protocol::Udp || sent.step == Step::Open
        }
        // Without its flow, a datagram for the client's own address begins a connection from the member's.
        Side::Server => {
            packet.protocol == Protocol::Udp
                && packet.from != connection.to
                && packet.to == connection.from
                && party.is_none_or(|vm| {
                    vm.tenant == tenant_of(connection) || party == connection.client
                })
        }
    };
    require!(
        is_right || is_expected(arrival),
        "mistranslated",
        "{party:?} got {packet:?}, {sent:?}, of {connection:?}"
    );
    coverage.count(if is_expected(arrival) {
        "balancer: packet delivered"
    } else {
        "balancer: a SYN or datagram begins anew"
    });
    // A guest accepts no SYN on a tuple on which it has a connection, even one whose flow is lost.
    let callee = Some(Callee { party, from: packet.from, to: packet.to });
    let is_in_use = (packet.protocol, sent.side, connection.callee)
        == (Protocol::Tcp, Side::Client, None)
        && all.iter().any(|it| (it.protocol, it.callee) == (Protocol::Tcp, callee));
    Ok(is_expected(arrival) && !arrival.is_unread && !is_in_use)
}
