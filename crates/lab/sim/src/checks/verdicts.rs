//! A packet in either direction passes only while the config allows its connection at both ends: by the
//! sender's version at some time between its reading and its leaving, and by the receiver's when it came.

use std::collections::BTreeMap;

use meshgate_model::{ObjectRef, Version};
use meshgate_sync::timing::Now;

use super::{
    Arrival, Verdict,
    connections::Relation,
    order::Order,
    policy::{admits, has_route, lets_out},
    require,
};
use crate::{
    Coverage,
    scenario::{Fleet, ms},
    workload::{Callee, Connection, History, Protocol, Sent, Side, State, Step, paths},
};

/// A packet waits for 900 ms at most at each of its two ports.
const LONGEST_HOLD: Now = ms(1_800);

/// A VM, the host that handled its packet, and what that held of its tenant then.
#[derive(Clone, Copy, Debug)]
pub struct End {
    pub vm: ObjectRef,
    pub host: usize,
    pub version: Version,
    /// The part of that whose [grace](super::grace) was over.
    pub binding: Version,
}

#[derive(Default)]
pub struct Verdicts {
    /// By mark.
    senders: BTreeMap<usize, End>,
    /// By mark, the version at which its host read it, and when. That may have passed it by any since, and then held it.
    taken: BTreeMap<usize, (Version, Now)>,
    /// By connection.
    openers: BTreeMap<usize, Version>,
}

impl Verdicts {
    pub fn taken(&mut self, mark: usize, taken: (Version, Now)) {
        self.taken.entry(mark).or_insert(taken);
    }

    /// Only a packet's first step counts.
    pub fn left(&mut self, (mark, sent): (usize, &Sent), sender: End) {
        if (sent.side, sent.step) == (Side::Client, Step::Open) {
            let oldest = self.openers.entry(sent.connection).or_insert(sender.version);
            *oldest = sender.version.min(*oldest);
        }
        self.senders.entry(mark).or_insert(sender);
    }

    /// The oldest config by which a host has sent this connection's SYN.
    pub fn oldest_opener(&self, connection: usize) -> Option<Version> {
        self.openers.get(&connection).copied()
    }

    pub fn arrived(
        &mut self,
        (arrival, (host, binding), relation): (&Arrival, (usize, Version), Relation),
        (cloud, now): ((&History, &Order), Now),
        coverage: &mut Coverage,
    ) -> Verdict {
        let Arrival { party, packet, version, sent, connection, .. } = *arrival;
        let sender = self.senders.get(&packet.mark).copied();
        let receiver = party.map(|vm| End { vm, host, version, binding });
        let (client, server) = match sent.side {
            Side::Client => (sender, receiver),
            // Another connection's flow has let it in.
            Side::Server if relation == Relation::Leftover => return Ok(()),
            Side::Server => (receiver, sender),
        };
        let may_call = |state: &State, client: ObjectRef| {
            lets_out(state, client.id, connection)
                && server.is_none_or(|it| has_route(state, connection, sent.side, it.vm.id))
        };
        let here = (sent.side == Side::Client).then_some(Callee {
            party,
            from: packet.from,
            to: packet.to,
        });
        let call = Connection { callee: here.or(connection.callee), ..connection.clone() };
        let may_answer = |state: &State, server: ObjectRef| admits(state, server.id, &call);
        let denied =
            |end| format!("{party:?} got {packet:?}, which {end:?} denies: {connection:?}");

        // What the receiver knows binds a client's held packet too, below.
        let taken = self.taken.get(&packet.mark);
        let as_sent = |end: Option<End>, is_allowed: &dyn Fn(&State, ObjectRef) -> bool| {
            let passed_earlier = end.zip(taken).and_then(|(end, &(since, _))| {
                let held = cloud.1.received(end.host, end.vm.tenant, since);
                let ends =
                    held.take_while(|&it| it < end.version).map(|version| End { version, ..end });
                ends.filter(|&it| allows(Some(it), cloud, is_allowed)).last()
            });
            if allows(end, cloud, is_allowed) { end } else { passed_earlier.or(end) }
        };
        let (client, server) = match sent.side {
            Side::Client => (as_sent(client, &may_call), server),
            Side::Server
                if client.zip(server).is_some_and(|(a, b)| a.host == b.host)
                    && taken.is_some_and(|it| now < it.1 + LONGEST_HOLD) =>
            {
                (client, as_sent(server, &may_answer))
            }
            Side::Server => (client, server),
        };
        require!(allows(client, cloud, may_call), "egress", "{}", denied(client));
        // Without its flow, a server's datagram is a call of its own.
        let may_be_a_call = sent.side == Side::Server
            && connection.protocol != Protocol::Tcp
            && connection.is_forgotten;
        require!(
            may_be_a_call || allows(server, cloud, may_answer),
            "verdict",
            "{}",
            denied(server)
        );

        // Within a tenant, what one end has lost binds once the other end has known it for the grace.
        if let Some((client, server)) = client.zip(server)
            && connection.is_private()
            && sent.side == Side::Client
        {
            // A restore may have brought back what the erased history had taken away.
            let bound = |it: End, other: End, is_allowed: &dyn Fn(&State, ObjectRef) -> bool| {
                let at = |version: Version| Some(End { version: it.version.max(version), ..it });
                let mut since =
                    cloud.0.since(it.vm.tenant, other.binding).iter().map(|it| it.version);
                let restored =
                    since.find(|it| it.epoch() > other.binding.epoch() && *it <= other.version);
                [other.binding]
                    .into_iter()
                    .chain(restored)
                    .any(|it| allows(at(it), cloud, is_allowed))
            };
            let lacks = |it: End, other: End| denied(Some(End { version: other.binding, ..it }));
            require!(bound(client, server, &may_call), "stale-sender", "{}", lacks(client, server));
            require!(
                bound(server, client, &may_answer),
                "stale-receiver",
                "{}",
                lacks(server, client)
            );
        }
        match sent.side {
            Side::Server if paths::is_routed(connection.to) => {
                coverage.count("paths: routed reply")
            }
            Side::Server if paths::is_forwarded(connection.to) => {
                coverage.count("paths: forwarded reply");
            }
            _ => {}
        }
        Ok(())
    }
}

/// A flow moves with its guest, so a later version counts too if another of that VM's hosts has had it.
fn allows(
    end: Option<End>,
    (history, order): (&History, &Order),
    is_allowed: impl Fn(&State, ObjectRef) -> bool,
) -> bool {
    let Some(End { vm, host, version, .. }) = end else { return true };
    let was_elsewhere = |later: Version| {
        let ports = history.since(vm.tenant, Version::ZERO).iter().filter_map(|it| it.port(vm.id));
        let bindings = ports.flat_map(|it| it.binding.into_iter().chain(it.prepared));
        let mut hosts = bindings.map(|it| Fleet::agent_at(it.host.tunnel));
        hosts.any(|other| other != host && order.has_ever_held(other, vm.tenant, later))
    };
    let first = history.since(vm.tenant, version).iter().find(|it| is_allowed(it, vm));
    first.is_some_and(|it| it.version == version || was_elsewhere(it.version))
}
