//! Sends the copies of a replicated frame, and hands one that has come to each port that it names.

use std::net::SocketAddr;

use meshgate_model::{Generation, ObjectRef, TenantId};
use meshgate_wire::tunnel::{End, Header, Kind, Names};

use super::Executor;
use crate::{
    Counter, DropReason, Sink,
    host::{
        bridge,
        broadcast::{Replica, Replication},
        queue::{Entry, Work},
        verdict::SideEffect,
    },
};

impl Executor {
    pub(super) fn replicate(
        &mut self,
        replication: Replication,
        frame: &[u8],
        sink: &mut dyn Sink,
    ) -> Result<(), DropReason> {
        match bridge::flood(&self.view(), replication, frame).transpose()? {
            Some(flood) => self.replicate_on_wire((replication, flood), frame, sink),
            None => self.replicate_by_tunnel(replication, frame, sink),
        }
    }

    pub(super) fn replicate_by_tunnel(
        &mut self,
        replication @ Replication { port, audience, .. }: Replication,
        frame: &[u8],
        sink: &mut dyn Sink,
    ) -> Result<(), DropReason> {
        let tenant = self.config.tenant(port.tenant).ok_or(DropReason::UnknownTenant)?;
        let (local, sender) =
            self.ports.find(port).zip(self.config.id()).ok_or(DropReason::NotHere)?;
        let header = Header {
            kind: Kind::Replicated,
            tenant: port.tenant,
            source: local.end(),
            sender,
            version: tenant.version,
            ..Header::default()
        };
        let times = (self.output.admission.came(), self.output.admission.now());
        let receivers = self.replicator.push((tenant, audience), (header, frame), times)?;
        let moving = receivers.iter().filter(|it| tenant.ports.needs_locating(it.port, self.now));
        let mut effects =
            Vec::from_iter(moving.map(|it| SideEffect::Locate(ObjectRef { id: it.port, ..port })));
        self.replicator.remember_first(replication, self.now);
        self.output.stats.count(Counter::Replicated);
        self.send_copies(port.tenant, sink);
        self.apply_side_effects(&mut effects, sink);
        Ok(())
    }

    /// One turn's. A copy for this host goes on the work queue.
    pub(super) fn send_copies(&mut self, tenant: TenantId, sink: &mut dyn Sink) {
        let Self { replicator, config, output, queues, now, .. } = self;
        let hosts_and_time = (&config.hosts, output.admission.now());
        let turn = replicator.take_turn(tenant, hosts_and_time, |to, replica| match replica {
            Replica::Message(port, message) => {
                output.state_message(config, to, port, message, sink)
            }
            Replica::Frame(header, payload) if to.id != header.sender => {
                output.tunnel(config, to, &header, payload, sink)
            }
            Replica::Frame(header, payload) => {
                let entry = Entry::Port { header, from: to.tunnel };
                if let Err(reason) =
                    queues.push(Work { entry, bytes: payload.to_vec(), came: *now })
                {
                    output.stats.drops.count(reason);
                }
            }
        });
        if let Err(reason) = turn {
            output.stats.drops.count(reason);
        }
    }

    /// Decides a copy once for each of its ports, as if it named only that one.
    pub(super) fn distribute(
        &mut self,
        (header, from): (Header, SocketAddr),
        payload: &mut [u8],
        sink: &mut dyn Sink,
    ) -> Result<(), DropReason> {
        let (Names(ports), start) =
            Names::read(header.destination, payload).ok_or(DropReason::MalformedTunnel)?;
        for port in ports {
            let header =
                Header { destination: End { port, generation: Generation::NONE }, ..header };
            self.process(Entry::Port { header, from }, &mut payload[start..], self.now, sink);
        }
        Ok(())
    }
}

/// Whether it is a copy that must be [distributed](Executor::distribute).
#[inline]
pub(super) fn names_several(header: &Header) -> bool {
    header.kind == Kind::Replicated && header.destination.generation != Generation::NONE
}
