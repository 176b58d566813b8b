//! An nftables rule that counts and drops the packets with one token, after every other rule of the machine.
//!
//! Its table belongs to a netlink socket. So `nft flush ruleset` leaves it alone, and it ends with the process.

use std::io;

use netlink_packet_core::{
    NLA_F_NESTED, NLM_F_ACK, NLM_F_CREATE, NLM_F_REQUEST, NLMSG_ERROR, NlasIterator,
};
use netlink_sys::{Socket, SocketAddr, protocols::NETLINK_NETFILTER};

/// Where a packet has the token, counted from its transport header.
pub const TOKEN_AT: u32 = 20;

// From `linux/netfilter/nfnetlink.h` and `nf_tables.h`. Attributes are named where they are used.
const BATCH_BEGIN: u16 = 16;
const BATCH_END: u16 = 17;
const NFTABLES: u8 = 10;
const NEW_TABLE: u8 = 0;
const NEW_CHAIN: u8 = 3;
const NEW_RULE: u8 = 6;
const NEW_OBJECT: u8 = 18;
const GET_AND_RESET_OBJECT: u8 = 21;
const FAMILY_IPV4: u8 = 2;
const FAMILY_IPV6: u8 = 10;
const TABLE_HAS_OWNER: u32 = 2;
const POSTROUTING: u32 = 4;
const OBJECT_COUNTER: u32 = 1;
const TRANSPORT_HEADER: u32 = 2;
const EQUAL: u32 = 0;
const DROP: u32 = 0;
const VERDICT_REGISTER: u32 = 0;
const DATA_REGISTER: u32 = 1;

/// Only connection tracking comes later, which thus keeps nothing of a trapped packet.
const PRIORITY: u32 = i32::MAX as u32 - 1;

/// That of the chain, and of the counter.
const NAME: &str = "probes";

const NETLINK_HEADER_BYTES: usize = 16;
const HEADERS_BYTES: usize = NETLINK_HEADER_BYTES + 4;

pub struct Trap {
    pub token: [u8; 8],
    socket: Socket,
    family: u8,
    table: String,
}

impl Trap {
    pub fn set(is_ipv4: bool) -> io::Result<Self> {
        let mut socket = Socket::new(NETLINK_NETFILTER)?;
        socket.bind_auto()?;
        socket.connect(&SocketAddr::new(0, 0))?;
        // The kernel has answered by the time that a request is sent.
        socket.set_non_blocking(true)?;
        let family = if is_ipv4 { FAMILY_IPV4 } else { FAMILY_IPV6 };
        let table = format!("meshgate_uplink_check_{:08x}", rand::random::<u32>());
        let trap = Self { token: rand::random(), socket, family, table };

        let table = || text(1, &trap.table);
        let hook = nest(4, [number(1, POSTROUTING), number(2, PRIORITY)]);
        let data = nest(4, []);
        let batch = [
            message(BATCH_BEGIN, 0, [0, 0, 0, NFTABLES], []),
            trap.request(NEW_TABLE, NLM_F_CREATE, [table(), number(2, TABLE_HAS_OWNER)]),
            trap.request(NEW_CHAIN, NLM_F_CREATE, [table(), text(3, NAME), hook]),
            trap.request(NEW_OBJECT, NLM_F_CREATE, [trap.counter(), data]),
            trap.request(NEW_RULE, NLM_F_CREATE | NLM_F_ACK, [table(), text(2, NAME), trap.rule()]),
            message(BATCH_END, 0, [0, 0, 0, NFTABLES], []),
        ];
        trap.exchange(&batch.concat())?;
        Ok(trap)
    }

    /// Whether it has caught a packet since the last call.
    pub fn has_caught(&self) -> io::Result<bool> {
        let reply = self.exchange(&self.request(GET_AND_RESET_OBJECT, 0, [self.counter()]))?;
        let data = reply.get(HEADERS_BYTES..).and_then(|it| find(it, 4));
        let packets = data.and_then(|it| find(&it, 2)).ok_or(io::ErrorKind::InvalidData)?;
        Ok(packets.iter().any(|&byte| byte != 0))
    }

    /// Its table, name and type.
    fn counter(&self) -> Vec<u8> {
        [text(1, &self.table), text(2, NAME), number(3, OBJECT_COUNTER)].concat()
    }

    /// `@th,160,64 TOKEN counter name probes drop`
    fn rule(&self) -> Vec<u8> {
        let step = |name, fields: &[Vec<u8>]| nest(1, [text(1, name), nest(2, [fields.concat()])]);
        let (register, length) = (number(1, DATA_REGISTER), self.token.len() as u32);
        let place = [number(2, TRANSPORT_HEADER), number(3, TOKEN_AT), number(4, length)].concat();
        let (token, drop) = (attribute(1, &self.token), nest(2, [number(1, DROP)]));
        nest(
            4,
            [
                step("payload", &[register.clone(), place]),
                step("cmp", &[register, number(2, EQUAL), nest(3, [token])]),
                step("objref", &[number(1, OBJECT_COUNTER), text(2, NAME)]),
                step("immediate", &[number(1, VERDICT_REGISTER), nest(2, [drop])]),
            ],
        )
    }

    fn request<const N: usize>(&self, kind: u8, flags: u16, fields: [Vec<u8>; N]) -> Vec<u8> {
        message(u16::from_be_bytes([NFTABLES, kind]), flags, [self.family, 0, 0, 0], fields)
    }

    /// The first reply, which is the first error if there is any.
    fn exchange(&self, request: &[u8]) -> io::Result<Vec<u8>> {
        self.socket.send(request, 0)?;
        let (reply, _) = self.socket.recv_from_full()?;
        let code = reply.get(NETLINK_HEADER_BYTES..).and_then(<[u8]>::first_chunk);
        let is_verdict = reply.get(4..6) == Some(&NLMSG_ERROR.to_ne_bytes());
        match code.filter(|_| is_verdict).map(|&it| i32::from_ne_bytes(it)) {
            None | Some(0) => Ok(reply),
            Some(code) => Err(io::Error::from_raw_os_error(-code)),
        }
    }
}

fn message<const N: usize>(kind: u16, flags: u16, head: [u8; 4], fields: [Vec<u8>; N]) -> Vec<u8> {
    let fields = fields.concat();
    let length = ((HEADERS_BYTES + fields.len()) as u32).to_ne_bytes();
    let (kind, flags) = (kind.to_ne_bytes(), (flags | NLM_F_REQUEST).to_ne_bytes());
    [&length[..], &kind, &flags, &[0; 8], &head, &fields].concat()
}

fn attribute(kind: u16, value: &[u8]) -> Vec<u8> {
    let length = (4 + value.len() as u16).to_ne_bytes();
    let mut bytes = [&length[..], &kind.to_ne_bytes(), value].concat();
    bytes.resize(bytes.len().next_multiple_of(4), 0);
    bytes
}

fn nest<const N: usize>(kind: u16, fields: [Vec<u8>; N]) -> Vec<u8> {
    attribute(kind | NLA_F_NESTED, &fields.concat())
}

fn number(kind: u16, value: u32) -> Vec<u8> {
    attribute(kind, &value.to_be_bytes())
}

fn text(kind: u16, value: &str) -> Vec<u8> {
    attribute(kind, &[value.as_bytes(), &[0]].concat())
}

fn find(fields: &[u8], kind: u16) -> Option<Vec<u8>> {
    let mut all = NlasIterator::new(fields).map_while(Result::ok);
    all.find(|it| it.kind() == kind).map(|it| it.value().to_vec())
}
