//! The mark that makes each frame unique, and lets any machine judge it without asking the sender.
//!
//! It is an experimental TCP option (RFC 6994), so a SYN has room for it and NAT leaves it alone.
//! In UDP and in an ICMP echo the same bytes start the payload.

use serde::{Deserialize, Serialize};
use std::net::Ipv4Addr;

use crate::call::{Party, Time};

pub(crate) const MARK_BYTES: usize = 36;
/// The option's kind, length and experiment id.
const MAGIC: [u8; 4] = [253, MARK_BYTES as u8, b'M', b'g'];
/// Times are cut to this many microseconds, so that 32 bits last for days.
const TICK: Time = 100;

/// A frame's place in its conversation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Turn {
    Syn,
    SynAck,
    Request,
    /// The callee has a whole window of the request, and wants the next.
    MoreRequest,
    Reply,
    /// The caller wants this window of the reply.
    MoreReply,
    Fin,
    LastAck,
    Reset,
    /// The callee of a quiet connection speaks first.
    Push,
    PushAck,
    /// A server in TIME_WAIT answers a SYN with the last ACK of the old connection.
    OldAck,
}

impl Turn {
    const ALL: [Self; 12] = {
        use Turn::*;
        [
            Syn,
            SynAck,
            Request,
            MoreRequest,
            Reply,
            MoreReply,
            Fin,
            LastAck,
            Reset,
            Push,
            PushAck,
            OldAck,
        ]
    };

    pub fn is_callers(self) -> bool {
        !matches!(
            self,
            Self::SynAck
                | Self::MoreRequest
                | Self::Reply
                | Self::LastAck
                | Self::Push
                | Self::OldAck
        )
    }
}

/// What the callee must know about a conversation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// One exchange, which the callee closes.
    Short,
    Standing,
    /// One exchange, then silence until the callee speaks.
    Quiet,
    /// Its messages are as short as can be.
    Probe,
    Flood,
    /// It must never arrive.
    Hostile,
    /// One datagram of any size, which the callee sends back.
    Echo,
    /// The reply is several datagrams at once.
    Burst,
}

impl Purpose {
    const ALL: [Self; 8] = [
        Self::Short,
        Self::Standing,
        Self::Quiet,
        Self::Probe,
        Self::Flood,
        Self::Hostile,
        Self::Echo,
        Self::Burst,
    ];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub caller: Party,
    pub callee: Party,
    /// The caller's own port, before any translation.
    pub caller_port: u16,
    /// The address dialled. On a call to the outside, where that is the callee's own, this is
    /// the caller's address as the callee first saw it.
    pub address: Ipv4Addr,
    /// On a call through source NAT, the port that the callee first saw; 0 until it has told.
    pub seen_port: u16,
    /// Identifies the exchange at the end that began it. Answers repeat it.
    pub ticket: u32,
    /// Counts frames from the sender's shard to the addressee's home.
    pub serial: u32,
    pub sent: Time,
    /// Which segment of its message this is.
    pub part: u16,
    pub turn: Turn,
    pub purpose: Purpose,
    /// The sender knows that the call is allowed, so its arrival needs no second look.
    pub vouched: bool,
    /// The sending VM's placement: how many of its planned changes had been made when it last
    /// moved.
    pub placement: u8,
}

impl Mark {
    pub fn sender(&self) -> Party {
        if self.turn.is_callers() { self.caller } else { self.callee }
    }

    pub fn addressee(&self) -> Party {
        if self.turn.is_callers() { self.callee } else { self.caller }
    }

    /// No two frames of a run have the same.
    pub fn identity(&self) -> [u32; 4] {
        [self.sender().to_bits(), self.addressee().to_bits(), self.serial, self.placement.into()]
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        let (caller, callee) = (self.caller.to_bits(), self.callee.to_bits());
        let sent = self.sent.div_euclid(TICK) as u32;
        let words = [caller, callee, self.address.to_bits(), self.ticket, self.serial, sent];
        let kind = self.turn as u8 | (self.purpose as u8) << 4 | u8::from(self.vouched) << 7;
        let halves = [self.caller_port, self.seen_port, self.part];
        out.extend_from_slice(&MAGIC);
        out.extend_from_slice(words.map(u32::to_be_bytes).as_flattened());
        out.extend_from_slice(halves.map(u16::to_be_bytes).as_flattened());
        out.extend_from_slice(&[kind, self.placement]);
    }

    /// The mark that `bytes` start with.
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let body: &[u8; MARK_BYTES - MAGIC.len()] = bytes.strip_prefix(&MAGIC)?.first_chunk()?;
        let word = |index: usize| u32::from_be_bytes(body.as_chunks().0[index]);
        let half = |index: usize| u16::from_be_bytes(body.as_chunks().0[index]);
        let [.., kind, placement] = *body;
        Some(Self {
            caller: Party::from_bits(word(0)),
            callee: Party::from_bits(word(1)),
            address: word(2).into(),
            ticket: word(3),
            serial: word(4),
            sent: Time::from(word(5) as i32) * TICK,
            caller_port: half(12),
            seen_port: half(13),
            part: half(14),
            turn: *Turn::ALL.get(usize::from(kind & 0xf))?,
            purpose: *Purpose::ALL.get(usize::from(kind >> 4 & 7))?,
            vouched: kind >> 7 == 1,
            placement,
        })
    }

    /// The first mark anywhere in `bytes`, however broken or wrapped the packet around it is.
    pub fn find(bytes: &[u8]) -> Option<Self> {
        (0..bytes.len()).find_map(|at| Self::parse(&bytes[at..]))
    }
}
