//! A balancer whose VIP a static route leads to a middlebox. The TCP connections from before that route keep their members.
//!
//! A gateway knows a connection's way from its SYN. For any other, it asks the members' hosts whether one has it
//! straight from the outside, and holds the segment meanwhile.

use std::time::Duration;

use meshgate_model::{Id, ObjectRef, TenantId, Version};
use meshgate_wire::packet::{FlowKey, Ip, protocol};

use super::{
    MEMBER_WAIT,
    cache::{Entry, Search},
};
use crate::{
    DropReason,
    gateway::{
        Gateway, GatewaySink,
        forward::{flow_of, is_opening},
        queues::{defer_until, millis},
    },
    time::Millis,
};

/// A host that has not answered by then may be dead, so the connection's next segment goes to the middlebox.
const ANSWER_WAIT: Millis = Millis(100);

/// In a larger pool, only a gateway that has carried a connection keeps it from the middlebox.
const MAX_ASKED: usize = 256;

impl Gateway {
    /// Sends on or holds a packet for the floating IP of such a balancer, whose port is `owner`.
    pub(in crate::gateway) fn divert(
        &mut self,
        owner: ObjectRef,
        packet: Ip<&[u8]>,
        now: Duration,
        sink: &mut impl GatewaySink,
    ) -> Result<(), DropReason> {
        let (tenant, tuple, time) = (owner.tenant, flow_of(packet), millis(now));
        let known = self.connections.get(tenant, tuple);
        let waits = match known.filter(|_| !is_opening(packet)) {
            _ if tuple.protocol != protocol::TCP || self.config.service(tenant, tuple).is_err() => {
                false
            }
            Some(Entry::Known(id, _)) => {
                return self.send_to_member(ObjectRef { tenant, id }, packet, now, sink);
            }
            Some(Entry::Diverted { unanswered, asked_at }) => {
                unanswered > 0 && time < asked_at + ANSWER_WAIT
            }
            _ => {
                // The tenant's allowance of questions begins with its first entry.
                self.connections.set(
                    tenant,
                    tuple,
                    Entry::Diverted { unanswered: 0, asked_at: time },
                    time,
                );
                let unanswered =
                    if is_opening(packet) { 0 } else { self.ask_all(tenant, packet, now, sink) };
                self.connections.set(
                    tenant,
                    tuple,
                    Entry::Diverted { unanswered, asked_at: time },
                    time,
                );
                unanswered > 0
            }
        };
        if waits {
            let (queue, until) = (&mut self.queues.sought, time + MEMBER_WAIT);
            return defer_until(
                queue,
                (tenant, tuple, time),
                packet.bytes(),
                DropReason::NoFlow,
                until,
            );
        }
        let middlebox = self.config.receiver_for(owner, tuple.destination);
        self.admit(middlebox, packet)?;
        self.send(middlebox, packet.bytes(), sink)
    }

    /// Returns how many members it has asked.
    fn ask_all(
        &mut self,
        tenant: TenantId,
        packet: Ip<&[u8]>,
        now: Duration,
        sink: &mut impl GatewaySink,
    ) -> u16 {
        let (tuple, search) = (flow_of(packet), Search::of(packet));
        let service = self.config.service(tenant, tuple);
        let members = service.iter().flat_map(|it| it.pool.members_after(Id(0)));
        let mut asked = 0;
        for member in Vec::from_iter(members.take(MAX_ASKED)) {
            let may_ask = self.connections.may_ask(tenant, now);
            asked += u16::from(may_ask && self.seek((tenant, tuple), member, search, sink));
        }
        asked
    }

    /// Takes one member's answer. `holder` is that member, if it has the connection.
    pub(super) fn hear_of_diverted(
        &mut self,
        (tenant, tuple): (TenantId, FlowKey),
        holder: Option<Id>,
        now: Duration,
        sink: &mut impl GatewaySink,
    ) {
        let Some(Entry::Diverted { unanswered, asked_at }) = self.connections.get(tenant, tuple)
        else {
            return;
        };
        let Some(unanswered) = unanswered.checked_sub(1) else { return };
        let entry = holder
            .map_or(Entry::Diverted { unanswered, asked_at }, |it| Entry::Known(it, Version::ZERO));
        self.connections.set(tenant, tuple, entry, millis(now));
        if holder.is_some() || unanswered == 0 {
            let waiting = self.queues.sought.take_key(tuple);
            self.balance_again(waiting, now, sink);
        }
    }
}
