//! What a host's proxy reads: guests' frames and queries, forwarders' responses, and the agent's messages.

use meshgate_model::dns;
use meshgate_proxy::{
    dns_message::{GuestQuery, take_response},
    packets,
};
use meshgate_schema::Message;
use meshgate_wire::proxy::{Found, FromProxy, Occupant, Owner, Question, ToProxy};

/// An A query with EDNS and a cookie, and a PTR query.
pub const QUERIES: [&[u8]; 2] = [
    b"\0\x01\x01\0\0\x01\0\0\0\0\0\x01\x0dhost-10-0-0-5\x0eopenstacklocal\0\0\x01\0\x01\
      \0\0\x29\x04\xd0\0\0\x80\0\0\x0c\0\x0a\0\x08cookie!!",
    b"\0\x02\x01\0\0\x01\0\0\0\0\0\0\x015\x010\x010\x0210\x07in-addr\x04arpa\0\0\x0c\0\x01",
];

pub fn query(bytes: &[u8]) {
    _ = (ToProxy::decode(bytes), FromProxy::decode(bytes));
    let is_response_to_it = |it: &[u8]| it[..2] == bytes[..2] && it[2] & 0x80 != 0;
    let query = match GuestQuery::parse(bytes) {
        Ok(query) => query,
        Err(response) => {
            return assert!(response.is_none_or(|it| is_response_to_it(&it) && it.len() <= 512));
        }
    };
    if let Question::Name(name) = query.question() {
        _ = (dns::address_in(&name), dns::parse_name(&name));
    }
    let (addresses, name) = (vec![[10, 0, 0, 5].into(); 40], Some("db.example".into()));
    let limit = query.udp_limit(576);
    for found in [Found { owner: Owner::Tenant, addresses, name, mtu: 576 }, Found::default()] {
        let response = query.answer(&found).and_then(|it| query.fit(it, limit));
        assert!(response.is_some_and(|it| is_response_to_it(&it) && it.len() <= limit.into()));
    }
    let sent = query.for_forwarder(limit);
    // A header, the longest question, and an OPT record without options.
    assert!(sent.to_vec().is_ok_and(|it| it.len() <= 12 + 259 + 11));
    take_response(&sent, bytes.to_vec());
}

pub fn frame(bytes: &[u8]) {
    let Some((peer, packet)) = packets::parse(Occupant::default(), bytes) else { return };
    let mut inner = Vec::new();
    if packets::to_kernel(&packet, [10, 0, 0, 2].into(), &mut inner).is_some() {
        assert_eq!((inner[0], &inner[12..20]), (0x45, &[10, 0, 0, 2, 10, 0, 0, 1][..]));
    }
    packets::to_guest(&packet, peer, &mut Vec::new());
}
