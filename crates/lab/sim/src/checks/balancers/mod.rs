//! A balanced connection reaches only members that may have it, and over TCP only one. Replies reach only its client.

mod choices;
pub mod config;

pub use choices::{Choice, Choices};
use meshgate_model::{Id, TenantId, Version};
use meshgate_sync::timing::Now;

use super::{Arrival, Violation, require};
use crate::Coverage;
use crate::workload::{Callee, Connection, History, Protocol, Side, State, Step, balancer};

pub fn is_balanced(connection: &Connection) -> bool {
    connection.to.port() == balancer::VIP.port()
}

pub fn tenant_of(connection: &Connection) -> TenantId {
    let by_address = || {
        balancer::tenant_id(
            (connection.to.ip().to_bits() - balancer::floating_ip(0).ip().to_bits()) as usize,
        )
    };
    connection.client.map_or_else(by_address, |it| it.tenant)
}

/// The member at which a connection looks like that.
fn member_at(state: &State, connection: &Connection, callee: Callee) -> Option<Id> {
    let vm = callee.party.filter(|it| it.tenant == tenant_of(connection))?;
    let (id, member) = config::members(state, connection.protocol).find(|(_, it)| {
        (it.port, it.address, it.protocol_port)
            == (Some(vm.id), (*callee.to.ip()).into(), callee.to.port())
    })?;
    let is_source_right = match config::sees_client(state, member, connection) {
        true => callee.from == connection.from,
        false => callee.from.ip() == balancer::VIP.ip(),
    };
    config::serving(state, id, connection).filter(|_| is_source_right).map(|_| id)
}

/// The same, if its security groups admit that.
fn admitting_member(state: &State, connection: &Connection, callee: Callee) -> Option<Id> {
    let id = member_at(state, connection, callee)?;
    config::admits(state, config::serving(state, id, connection)?, connection).then_some(id)
}

/// Whether the config has allowed a TCP connection ever since it began. Datagrams may change members.
pub fn stands(connection: &Connection, history: &History) -> bool {
    let Some(callee) = connection.callee else { return false };
    let since =
        connection.since.into_iter().filter(|&it| it > Version::ZERO).min().unwrap_or_default();
    // One commit may delete a member and make another on the same port.
    let mut ids = history
        .since(tenant_of(connection), since)
        .iter()
        .map(|it| admitting_member(it, connection, callee));
    connection.protocol == Protocol::Tcp
        && connection.client.is_none_or(|it| history.port(it).is_some())
        && ids.next().flatten().is_some_and(|first| ids.all(|it| it == Some(first)))
}

/// The member that a packet has come to or from. The agent that hands it over decides, by the version that it
/// holds. A member's host may also go by a newer one that has judged the flow.
pub fn member_of(
    arrival: &Arrival,
    version: Version,
    history: &History,
) -> Result<Option<Id>, Violation> {
    let &Arrival { party, packet, sent, connection, .. } = arrival;
    let states = history.since(tenant_of(connection), version);
    let member = match sent.side {
        Side::Client => {
            let here = Callee { party, from: packet.from, to: packet.to };
            states.iter().find_map(|it| admitting_member(it, connection, here))
        }
        Side::Server if packet.from != connection.to => return Ok(None),
        Side::Server => states.first().and_then(|it| member_at(it, connection, connection.callee?)),
    };
    require!(
        member.is_some(),
        "verdict",
        "{party:?} got {packet:?}, which {version} denies, of {connection:?}"
    );
    Ok(member)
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

/// Returns whether its receiver takes it. That has last lost its sockets at `stopped_at`.
pub fn judge(
    arrival: &Arrival,
    (all, stopped_at): (&[Connection], Now),
    coverage: &mut Coverage,
) -> Result<bool, Violation> {
    let &Arrival { party, packet, sent, connection, .. } = arrival;
    let is_right = match sent.side {
        Side::Client => packet.protocol == Protocol::Udp || sent.step == Step::Open,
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
        && all.iter().any(|it| {
            (it.protocol, it.callee) == (Protocol::Tcp, callee) && it.called_at >= stopped_at
        });
    Ok(is_expected(arrival) && !arrival.is_unread && !is_in_use)
}
