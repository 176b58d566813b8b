//! Makes the copies of a frame or a message: one for each host, within a budget, and a few at a time.
//!
//! A frame for 4,000 hosts takes milliseconds to send. So it waits in its tenant's queue, tenants take
//! turns, and the agent reads its devices between two turns.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Bound::{Excluded, Unbounded},
    time::Duration,
};

use meshgate_model::{HostRef, Id, ObjectRef, TenantId, TokenBucket};
use meshgate_wire::{
    packet::ETHERNET_BYTES,
    peer::Message,
    tunnel::{Header, Names},
};

use super::{Audience, Replication};
use crate::{
    DropReason,
    fragments::{Datagram, FragmentTable},
    overload::MAX_AGE,
    tables::{Hosts, Receiver, Tenant},
    time::Time,
};

/// How many copies a port may have made in a second, and all of a tenant's ports on this host.
const PORT_COPIES_PER_S: usize = 25_000;
const TENANT_COPIES_PER_S: usize = 50_000;

/// A budget may be spent so far ahead. Any frame passes while it is not, however large its network.
const BURST: Duration = Duration::from_millis(500);

/// So many further ports on a host count as one more copy.
const PORTS_PER_COPY: usize = 8;
/// So does reading the rules of so many sets of groups. A shared network has a set for each project.
const SETS_PER_COPY: usize = 64;

/// The most copies in one turn.
const TURN: usize = 32;

/// The most fragmented datagrams that it remembers.
const MAX_DATAGRAMS: usize = 256;

#[derive(Default)]
pub struct Replicator {
    /// None is empty.
    queues: BTreeMap<TenantId, VecDeque<Job>>,
    /// Whose turn was last.
    served: TenantId,
    budgets: Budgets,
    /// These are apart, so that a storm delays no failover.
    message_budgets: Budgets,
    firsts: FragmentTable<(ObjectRef, Datagram), Audience, MAX_DATAGRAMS>,
    /// The broadcasts whose first fragments ports have taken from a wire.
    taken: FragmentTable<(ObjectRef, Datagram), (), MAX_DATAGRAMS>,
}

/// What one host is sent.
pub enum Replica<'a> {
    Frame(Header, &'a [u8]),
    /// About this port.
    Message(ObjectRef, &'a Message),
}

enum Body {
    /// `room` is how many bytes of names fit beside the frame.
    Frame {
        header: Header,
        frame: Vec<u8>,
        room: usize,
    },
    Message(Message),
}

struct Job {
    body: Body,
    receivers: Vec<Receiver>,
    /// How many of those have had their copy.
    done: usize,
    /// When the frame reached this machine.
    came: Duration,
}

/// The buckets that are not full. A tenant's own is under the port id zero.
#[derive(Default)]
struct Budgets {
    buckets: BTreeMap<ObjectRef, TokenBucket>,
    swept: Duration,
}

impl Budgets {
    fn payers(port: ObjectRef) -> [(ObjectRef, usize); 2] {
        [(port, PORT_COPIES_PER_S), (ObjectRef { id: Id(0), ..port }, TENANT_COPIES_PER_S)]
    }

    fn check(&self, port: ObjectRef, now: Duration) -> Result<(), DropReason> {
        let mut buckets = Self::payers(port).into_iter().filter_map(|it| self.buckets.get(&it.0));
        if buckets.all(|it| it.time_to_fill(now) < BURST) {
            Ok(())
        } else {
            Err(DropReason::CopyBudget)
        }
    }

    fn charge(&mut self, port: ObjectRef, copies: usize, now: Duration) {
        if now >= self.swept + BURST {
            self.buckets.retain(|_, it| !it.time_to_fill(now).is_zero());
            self.swept = now;
        }
        for (payer, per_s) in Self::payers(port) {
            self.buckets.entry(payer).or_default().charge(copies, per_s, now);
        }
    }
}

impl Replicator {
    /// At once, while any copy is left to send.
    #[inline]
    pub fn due(&self) -> Time {
        if self.queues.is_empty() { Time::NEVER } else { Time::ZERO }
    }

    /// That of the first fragment of a datagram that the port has sent.
    pub fn audience_of(&self, port: ObjectRef, datagram: Datagram, now: Time) -> Option<Audience> {
        self.firsts.get((port, datagram), now)
    }

    pub fn remember_first(
        &mut self,
        Replication { port, audience, begins }: Replication,
        now: Time,
    ) {
        begins
            .into_iter()
            .for_each(|it| self.firsts.insert(port.tenant, (port, it), audience, now));
    }

    pub fn has_taken_first(&self, port: ObjectRef, datagram: Datagram, now: Time) -> bool {
        self.taken.get((port, datagram), now).is_some()
    }

    pub fn take_first(&mut self, port: ObjectRef, datagram: Datagram, now: Time) {
        self.taken.insert(port.tenant, (port, datagram), (), now);
    }

    /// Charges a port for copies that others make.
    pub fn spend(
        &mut self,
        port: ObjectRef,
        copies: usize,
        now: Duration,
    ) -> Result<(), DropReason> {
        self.budgets.check(port, now).map(|()| self.budgets.charge(port, copies, now))
    }

    /// Queues a frame that reached this machine at `came`. Returns its receivers.
    pub fn push(
        &mut self,
        (tenant, audience): (&Tenant, Audience),
        (header, frame): (Header, &[u8]),
        (came, now): (Duration, Duration),
    ) -> Result<&[Receiver], DropReason> {
        let port = ObjectRef { tenant: header.tenant, id: header.source.port };
        let sets = || {
            tenant
                .ports
                .get(port.id)
                .into_iter()
                .flat_map(|it| tenant.ports.receivers(it.network()))
        };
        if matches!(audience, Audience::Admitting { .. }) && sets().nth(SETS_PER_COPY).is_some() {
            self.budgets.check(port, now)?;
            self.budgets.charge(port, sets().count() / SETS_PER_COPY, now);
        }
        let chosen = audience.choose(tenant, port.id)?;
        // A frame for one port costs what any packet does, so it needs no budget and waits for no other.
        let is_single = chosen.count == 1;
        if !is_single {
            self.budgets.check(port, now)?;
        }
        let mtu = tenant.ports.get(port.id).and_then(|it| tenant.mtu(it.network()));
        let room =
            (ETHERNET_BYTES + usize::from(mtu.unwrap_or_default())).saturating_sub(frame.len());
        let job = Job {
            body: Body::Frame { header, frame: frame.to_vec(), room },
            receivers: chosen.receivers(),
            done: 0,
            came,
        };
        let queue = self.queues.entry(port.tenant).or_default();
        if is_single {
            return Ok(&queue.push_front_mut(job).receivers);
        }
        let hosts = job.receivers.chunk_by(|a, b| a.host == b.host).count();
        self.budgets.charge(port, hosts + (chosen.count - hosts) / PORTS_PER_COPY, now);
        Ok(&queue.push_back_mut(job).receivers)
    }

    /// Queues a message about each receiver, ahead of the tenant's frames.
    pub fn push_message(
        &mut self,
        payer: ObjectRef,
        receivers: Vec<Receiver>,
        message: Message,
        now: Duration,
    ) -> Result<(), DropReason> {
        self.message_budgets.check(payer, now)?;
        self.message_budgets.charge(payer, receivers.len(), now);
        let queue = self.queues.entry(payer.tenant).or_default();
        let place = queue.partition_point(|job| matches!(job.body, Body::Message(_)));
        queue.insert(place, Job { body: Body::Message(message), receivers, done: 0, came: now });
        Ok(())
    }

    /// The next of the tenants that have jobs waiting.
    pub fn next_tenant(&mut self) -> Option<TenantId> {
        let after = self.queues.range((Excluded(self.served), Unbounded));
        self.served = *after.chain(&self.queues).next()?.0;
        Some(self.served)
    }

    /// Gives `send` the next few copies of a tenant's oldest job.
    pub fn take_turn(
        &mut self,
        tenant: TenantId,
        (hosts, now): (&Hosts, Duration),
        mut send: impl FnMut(HostRef, Replica),
    ) -> Result<(), DropReason> {
        let Some(queue) = self.queues.get_mut(&tenant) else { return Ok(()) };
        let Some(job) = queue.front_mut() else { return Ok(()) };
        let (is_overdue, mut payload) = (now > job.came + MAX_AGE, Vec::new());
        for _ in 0..TURN {
            let rest = &job.receivers[job.done..];
            let Some(&Receiver { host, port }) = rest.first().filter(|_| !is_overdue) else {
                break;
            };
            job.done += match &job.body {
                Body::Frame { header, frame, room } => {
                    let ports = rest.iter().take_while(|it| it.host == host).map(|it| it.port);
                    payload.clear();
                    let (destination, count) = Names::write(ports, *room, &mut payload);
                    payload.extend_from_slice(frame);
                    send(
                        hosts.get(host),
                        Replica::Frame(Header { destination, ..*header }, &payload),
                    );
                    count
                }
                Body::Message(message) => {
                    send(
                        hosts.get(host),
                        Replica::Message(ObjectRef { tenant, id: port }, message),
                    );
                    1
                }
            };
        }
        queue.pop_front_if(|job| is_overdue || job.done == job.receivers.len());
        if queue.is_empty() {
            self.queues.remove(&tenant);
        }
        if is_overdue { Err(DropReason::Overdue) } else { Ok(()) }
    }
}
