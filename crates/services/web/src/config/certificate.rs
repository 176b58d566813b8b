//! What rules and headers know of a client's certificate.
//!
//! They read it from variables, because a request that was handed over does not come on the client's own connection.

use std::collections::BTreeSet;

use meshgate_model::proxy::{Frontend, Header, Subject};
use meshgate_wire::proxy::secrets;

use super::text;

/// One thing that a certificate says.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fact {
    /// Of letters and digits. It means the same in every process.
    pub name: String,
    /// How HAProxy reads it from the client's connection.
    pub fetch: String,
}

impl Fact {
    /// What a header tells members, if that is about the certificate.
    pub fn of_header(header: Header) -> Option<Self> {
        let (name, fetch) = match header {
            Header::ForwardedFor | Header::ForwardedPort | Header::ForwardedProto => return None,
            Header::ClientVerify => ("verify", "ssl_c_verify"),
            Header::ClientHasCert => ("used", "ssl_c_used"),
            Header::ClientDn => ("subject", "ssl_c_s_dn"),
            Header::ClientCn => ("name", "ssl_c_s_dn(cn)"),
            Header::Issuer => ("issuer", "ssl_c_i_dn"),
            Header::ClientSha1 => ("digest", "ssl_c_sha1,hex"),
            Header::ClientNotBefore => ("since", "ssl_c_notbefore"),
            Header::ClientNotAfter => ("until", "ssl_c_notafter"),
        };
        Some(Self { name: name.into(), fetch: fetch.into() })
    }

    /// What an L7 rule looks at, if that is about the certificate and its `key` can be a field's name.
    pub fn of_rule(subject: Subject, key: &str) -> Option<Self> {
        match subject {
            Subject::HasCertificate => Self::of_header(Header::ClientHasCert),
            Subject::VerifyResult => Self::of_header(Header::ClientVerify),
            Subject::DnField => {
                let fetch = format!("ssl_c_s_dn({})", text::argument(key)?);
                let name = String::from_iter(key.bytes().map(|it| format!("{it:02x}")));
                Some(Self { name: format!("field{name}"), fetch })
            }
            _ => None,
        }
    }

    /// All that the listener's rules and headers read.
    pub fn read_by(frontend: &Frontend) -> BTreeSet<Self> {
        let conditions = frontend.policies.iter().flat_map(|it| &it.conditions);
        let of_rules = conditions.filter_map(|it| Self::of_rule(it.subject, &it.key));
        of_rules.chain(frontend.headers.iter().filter_map(|&it| Self::of_header(it))).collect()
    }

    /// Those are zero for a client without a certificate, which lacks the others.
    pub fn is_number(&self) -> bool {
        ["used", "verify"].contains(&&*self.name)
    }

    pub fn variable(&self) -> String {
        format!("txn.client_{}", self.name)
    }
}

/// Names all that a client's certificate is verified by, if the listener asks for one.
pub fn trust(frontend: &Frontend) -> Option<String> {
    let tls = &frontend.tls.as_ref()?.tls;
    let revocations = tls.revocations.map(secrets::name).unwrap_or_default();
    Some(text::word(&format!("{}_{revocations}", secrets::name(tls.authorities?))))
}
