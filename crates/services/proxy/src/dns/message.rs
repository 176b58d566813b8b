//! What a guest's query gets, and what of it a forwarder is sent. There is no I/O here.

use std::net::IpAddr;

use hickory_proto::{
    op::{Edns, Header, Message, MessageType, Metadata, OpCode, Query, ResponseCode},
    rr::{
        DNSClass, Name, RData, Record, RecordType,
        rdata::{PTR, SOA},
    },
    serialize::binary::{BinDecodable, BinDecoder},
};
use meshgate_wire::proxy::{Found, Owner, Question};

/// For how many seconds a guest may keep an answer about a port. That there is none it may not keep at all.
const TTL: u32 = 5;

/// What a UDP answer may always take (RFC 1035), and the most that it does here (DNS Flag Day 2020).
const MIN_UDP_BYTES: u16 = 512;
const MAX_UDP_BYTES: u16 = 1_232;

/// IPv6's and UDP's.
const HEADER_BYTES: u16 = 48;

/// A query that may be answered.
pub struct GuestQuery {
    metadata: Metadata,
    query: Query,
    edns: Option<Edns>,
}

impl GuestQuery {
    /// For any other message, the error has the response, if it gets one.
    pub fn parse(bytes: &[u8]) -> Result<Self, Option<Vec<u8>>> {
        let header = Header::from_bytes(bytes).ok();
        let metadata = header.ok_or(None)?.metadata;
        if metadata.message_type != MessageType::Query {
            return Err(None);
        }
        let Message { queries, edns, .. } = Message::from_vec(bytes)
            .map_err(|_| response(&metadata, None, None, ResponseCode::FormErr).to_vec().ok())?;
        let only = queries.first().filter(|_| queries.len() == 1);
        let code = match only {
            _ if metadata.op_code != OpCode::Query => ResponseCode::NotImp,
            _ if edns.as_ref().is_some_and(|edns| edns.version() > 0) => ResponseCode::BADVERS,
            None => ResponseCode::FormErr,
            // A forwarder may trust hosts with its zones, or with facts about itself.
            Some(query)
                if query.query_class != DNSClass::IN
                    || matches!(query.query_type, RecordType::AXFR | RecordType::IXFR) =>
            {
                ResponseCode::Refused
            }
            Some(query) => return Ok(Self { metadata, query: query.clone(), edns }),
        };
        Err(response(&metadata, only, edns.as_ref(), code).to_vec().ok())
    }

    /// What to ask the agent.
    pub fn question(&self) -> Question {
        let name = &self.query.name;
        match name.parse_arpa_name() {
            Ok(net) if net.prefix_len() == net.max_prefix_len() => Question::Address(net.addr()),
            // A dot or a byte that is no letter comes out escaped, and so matches no port.
            _ => {
                let mut text = name.to_lowercase().to_ascii();
                text.pop();
                Question::Name(text)
            }
        }
    }

    /// Whether it asks for the address of a single label, which a forwarder might take for a machine of the underlay.
    pub fn is_for_bare_name(&self) -> bool {
        use RecordType::{A, AAAA, ANY};
        self.query.name.iter().len() == 1 && matches!(self.query.query_type, A | AAAA | ANY)
    }

    /// Whether it asks about a top-level zone as such, which no port's name hides.
    pub fn is_for_top_level_zone(&self) -> bool {
        use RecordType::{DNSKEY, DS, NS, SOA};
        self.query.name.iter().len() == 1 && matches!(self.query.query_type, DNSKEY | DS | NS | SOA)
    }

    /// The longest UDP answer that the guest takes, and that reaches it in one piece.
    pub fn udp_limit(&self, mtu: u16) -> u16 {
        let asked = self.edns.as_ref().map_or(0, Edns::max_payload);
        asked.min(mtu.saturating_sub(HEADER_BYTES)).clamp(MIN_UDP_BYTES, MAX_UDP_BYTES)
    }

    /// The response with no more than this code.
    pub fn error(&self, code: ResponseCode) -> Option<Vec<u8>> {
        self.response(code).to_vec().ok()
    }

    /// The response from the host's own config.
    pub fn answer(&self, found: &Found) -> Option<Vec<u8>> {
        let (Query { name, query_type, .. }, exists) = (&self.query, found.owner == Owner::Tenant);
        let mut response =
            self.response(if exists { ResponseCode::NoError } else { ResponseCode::NXDomain });
        response.metadata.authoritative = true;
        let addresses = found.addresses.iter().map(|&address| match address {
            IpAddr::V4(address) => RData::A(address.into()),
            IpAddr::V6(address) => RData::AAAA(address.into()),
        });
        let names =
            found.name.iter().flat_map(|it| Name::from_labels(it.split('.').map(str::as_bytes)));
        let all = addresses.chain(names.map(|name| RData::PTR(PTR(name))));
        let wanted = all.filter(|it| [it.record_type(), RecordType::ANY].contains(query_type));
        response.add_answers(wanted.map(|it| Record::from_rdata(name.clone(), TTL, it)));
        if response.answers.is_empty() {
            let (zone, nobody) = (name.base_name(), Name::root());
            let soa = SOA::new(nobody.clone(), nobody, 0, 0, 0, 0, 0);
            response.add_authority(Record::from_rdata(zone, 0, RData::SOA(soa)));
        }
        response.to_vec().ok()
    }

    /// `response` if it fits, and otherwise one that tells the guest to ask again by TCP.
    pub fn fit(&self, response: Vec<u8>, limit: u16) -> Option<Vec<u8>> {
        match response.len() <= limit.into() {
            true => Some(response),
            false => self.response(ResponseCode::NoError).truncate().to_vec().ok(),
        }
    }

    /// Only the question and its flags go on. No record, option or signature of the guest's does.
    pub fn for_forwarder(&self, udp_limit: u16) -> Message {
        let mut message = Message::query();
        message.metadata.recursion_desired = true;
        message.metadata.checking_disabled = self.metadata.checking_disabled;
        message.metadata.authentic_data = self.metadata.authentic_data;
        message.add_query(self.query.clone());
        message.edns = self.edns.as_ref().map(|asked| edns_like(asked, udp_limit));
        message
    }

    /// A forwarder's response, under the guest's id.
    pub fn adopt(&self, mut response: Vec<u8>) -> Option<Vec<u8>> {
        *response.first_chunk_mut()? = self.metadata.id.to_be_bytes();
        Some(response)
    }

    fn response(&self, code: ResponseCode) -> Message {
        response(&self.metadata, Some(&self.query), self.edns.as_ref(), code)
    }
}

/// A forwarder's response with its code, if it is one to `sent`. Its records are not read.
pub fn take_response(sent: &Message, bytes: Vec<u8>) -> Option<(ResponseCode, Vec<u8>)> {
    use ResponseCode::{FormErr, NotImp, Refused, ServFail};
    let mut decoder = BinDecoder::new(&bytes);
    let Header { metadata, counts } = Header::read(&mut decoder).ok()?;
    let (code, question) = (metadata.response_code, sent.queries.first());
    match counts.queries {
        _ if metadata.id != sent.metadata.id || metadata.message_type != MessageType::Response => {
            None
        }
        1 => (Query::read(&mut decoder).ok().as_ref() == question).then_some((code, bytes)),
        // One that knows no EDNS says so by a bare header, which a guest would not take.
        0 if matches!(code, FormErr | NotImp | Refused | ServFail) => {
            Some((code, response(&sent.metadata, question, None, code).to_vec().ok()?))
        }
        _ => None,
    }
}

fn response(
    to: &Metadata,
    query: Option<&Query>,
    edns: Option<&Edns>,
    code: ResponseCode,
) -> Message {
    let mut response = Message::error_msg(to.id, to.op_code, code);
    response.metadata.recursion_desired = to.recursion_desired;
    response.metadata.checking_disabled = to.checking_disabled;
    response.metadata.recursion_available = true;
    response.queries.extend(query.cloned());
    response.edns = edns.map(|asked| edns_like(asked, MAX_UDP_BYTES));
    response
}

fn edns_like(asked: &Edns, udp_limit: u16) -> Edns {
    let mut edns = Edns::new();
    edns.set_max_payload(udp_limit).set_dnssec_ok(asked.flags().dnssec_ok);
    edns
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_response_without_a_question_counts_only_as_an_error_and_gets_the_question() {
        let mut sent = Message::query();
        sent.add_query(Query::query(Name::root(), RecordType::NS));
        let bare = |code| {
            take_response(&sent, response(&sent.metadata, None, None, code).to_vec().unwrap())
        };
        let (code, bytes) = bare(ResponseCode::FormErr).unwrap();
        assert_eq!(
            (code, &Message::from_vec(&bytes).unwrap().queries),
            (ResponseCode::FormErr, &sent.queries)
        );
        assert_eq!([ResponseCode::NoError, ResponseCode::NXDomain].map(bare), [None, None]);
    }
}
