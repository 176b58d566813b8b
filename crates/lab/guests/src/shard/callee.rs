//! The end that answers. Its sequence numbers follow from those that it is sent, so it keeps
//! nothing for an open connection, and sends an answer again when it is asked again.

use std::{net::SocketAddrV4, ops::Range};

use foldhash::{HashMap, HashSet};
use meshgate_workload::Protocol;
use rand::Rng;

use super::{
    Shard,
    connection::{Connection, Message, Role, WINDOW},
    time_wait::{SynVerdict, TimeWait},
};
use crate::{
    call::{Call, Party, SECOND, Time},
    packet::{
        ACK, FIN, PSH, Purpose, SYN, Segment, Turn,
        unreachable::{self, CLOSED_PORT},
    },
};

/// The callee of a quiet connection speaks within this much of the end.
const SPEAKS_WITHIN: Time = 10 * SECOND;
/// Over UDP it speaks this long after its reply. With its retransmissions that is within the flow's life.
const UDP_SPEAKS_AFTER: Range<Time> = SECOND..8 * SECOND;

#[derive(Default)]
pub(super) struct Callees {
    /// The parts that have come of a window of a long request, by caller, ticket and window.
    requests: HashMap<(Party, u32, u16), u32>,
    /// Quiet connections that already have their time to speak.
    quiet: HashSet<(Party, u16, SocketAddrV4)>,
    pub time_wait: TimeWait,
}

impl Shard {
    pub(super) fn answer(&mut self, asked: &Segment, placement: u8) {
        let mut answer = mirror(asked, placement);
        let [request, _] = Message::pair(&self.world, asked.mark.purpose);
        let (time_wait, is_server) =
            (&mut self.callees.time_wait, asked.mark.callee.vm().is_none());
        match asked.mark.turn {
            Turn::Syn if is_server => match time_wait.on_syn(asked, self.now) {
                SynVerdict::Accept => self.accept(asked, answer),
                SynVerdict::Ack { sequence, acknowledged } => {
                    self.oracle.stats.work.time_wait_collisions += 1;
                    self.send_as(Segment { sequence, acknowledged, ..answer }, Turn::OldAck, ACK);
                }
                SynVerdict::Drop => {}
            },
            Turn::Syn => self.accept(asked, answer),
            Turn::Reset if is_server => time_wait.on_reset(asked, self.now),
            Turn::Request if is_server && asked.destination.port() == CLOSED_PORT => {
                self.refuse(asked)
            }
            Turn::Request if asked.mark.purpose == Purpose::Echo => {
                self.send_as(Segment { bytes: asked.bytes, ..answer }, Turn::Reply, 0)
            }
            Turn::Request => self.on_request(asked, answer, request),
            Turn::MoreReply => self.send_reply(answer, asked.mark.part),
            Turn::Fin => {
                if is_server {
                    time_wait.on_fin(asked, self.now);
                }
                answer.acknowledged = asked.sequence.wrapping_add(1);
                self.send_as(answer, Turn::LastAck, ACK);
            }
            Turn::Push => self.send_as(answer, Turn::PushAck, ACK),
            _ => {}
        }
    }

    fn accept(&mut self, syn: &Segment, mut answer: Segment) {
        // A repeated SYN must get the same number, unless it has another translation.
        let source = syn.source.ip().to_bits() ^ u32::from(syn.source.port()) << 16;
        answer.sequence = (syn.sequence ^ source).wrapping_mul(0x9e37_79b9);
        answer.acknowledged = syn.sequence.wrapping_add(1);
        self.send_as(answer, Turn::SynAck, SYN | ACK);
    }

    fn refuse(&mut self, asked: &Segment) {
        let gateway = self.gateways.choose(None, &mut self.random);
        self.oracle.stats.work.frames_sent += 1;
        self.out.push(gateway, |out| unreachable::write(out, asked, self.world.ipv6_ends(asked)));
    }

    fn send_as(&mut self, mut segment: Segment, turn: Turn, flags: u8) {
        (segment.mark.turn, segment.flags) = (turn, flags);
        self.send(segment);
    }

    fn on_request(&mut self, asked: &Segment, mut answer: Segment, request: Message) {
        let mark = &asked.mark;
        let window = request.window(mark.part - mark.part % WINDOW);
        if window.len() > 1 {
            let key = (mark.caller, mark.ticket, window.start);
            if !request.collect(self.callees.requests.entry(key).or_default(), mark.part) {
                return;
            }
            self.callees.requests.remove(&key);
        }
        let start = asked.sequence.wrapping_sub(request.offset(mark.part));
        answer.acknowledged = start.wrapping_add(request.offset(window.end).min(request.bytes));
        if window.end < request.parts() {
            answer.mark.part = window.end;
            return self.send_as(answer, Turn::MoreRequest, ACK);
        }
        self.send_reply(answer, 0);
        if mark.purpose == Purpose::Quiet {
            self.plan_push(&answer);
        }
    }

    /// `segment` has the sequence number of part `first`.
    fn send_reply(&mut self, mut segment: Segment, first: u16) {
        let [_, reply] = Message::pair(&self.world, segment.mark.purpose);
        for part in reply.window(first) {
            let closes = segment.mark.purpose == Purpose::Short && part + 1 == reply.parts();
            (segment.mark.part, segment.bytes) = (part, reply.bytes_of(part));
            self.send_as(segment, Turn::Reply, PSH | ACK | if closes { FIN } else { 0 });
            segment.sequence = segment.sequence.wrapping_add(segment.bytes.into());
        }
    }

    fn plan_push(&mut self, reply: &Segment) {
        let (mark, end) = (&reply.mark, self.world.end_at);
        let is_outbound = mark.callee.vm().is_none();
        let address = if is_outbound { *reply.source.ip() } else { mark.address };
        let dialled = SocketAddrV4::new(address, reply.source.port());
        let is_tcp = reply.protocol == Protocol::Tcp;
        let (earliest, end) = match is_tcp {
            true => ((end - SPEAKS_WITHIN).max(self.now + SECOND), end),
            false => (self.now + UDP_SPEAKS_AFTER.start, end.min(self.now + UDP_SPEAKS_AFTER.end)),
        };
        if earliest >= end
            || is_tcp && !self.callees.quiet.insert((mark.caller, mark.caller_port, dialled))
        {
            return;
        }
        let call = Call {
            caller: mark.caller,
            callee: mark.callee,
            dialled,
            protocol: reply.protocol,
            is_ipv6: reply.is_ipv6,
        };
        let [_, length] = Message::pair(&self.world, mark.purpose);
        let push = Connection {
            caller_port: mark.caller_port,
            remote: reply.destination,
            seen: is_outbound.then_some(reply.destination),
            sent: reply.sequence.wrapping_add(length.bytes),
            received: reply.acknowledged,
            last_answer: Some(self.now),
            ..Connection::new(call, Role::Push, mark.purpose, reply.source, self.now)
        };
        if let Some(slot) = self.connections.insert(push) {
            let due = self.random.random_range(earliest..end);
            self.wake_at(slot, due);
        }
    }
}

/// An empty segment back to the sender that acknowledges this one.
fn mirror(asked: &Segment, placement: u8) -> Segment {
    let mut mark = asked.mark;
    mark.placement = placement;
    if mark.turn.is_callers() {
        mark.seen_port = asked.source.port();
        if mark.callee.vm().is_none() {
            mark.address = *asked.source.ip();
        }
    }
    Segment {
        source: asked.destination,
        destination: asked.source,
        sequence: asked.acknowledged,
        acknowledged: asked.sequence.wrapping_add(asked.bytes.into()),
        bytes: 0,
        mark,
        ..*asked
    }
}
