//! What a certificate grants, and reading that back in order to renew it.

use std::net::IpAddr;

use rustls::pki_types::CertificateDer;
use x509_parser::extensions::GeneralName;

use crate::identity::{EXPIRES_PREFIX, ISSUED_PREFIX, number};
use crate::{CONTROL_NAME, Peer, PublicKey, peer, retirements};

/// Whom a certificate is for.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Subject {
    /// The agent of a host or gateway. Its certificate is no good for a server, nor once the name has had
    /// more `retirements` than the API counted when it was enrolled.
    Agent { name: String, retirements: u32 },
    /// A store member, API server or relay. `reached_at` lists the IP addresses and DNS names under which
    /// other people's clients, and etcd's peers, will verify it.
    Control { name: String, reached_at: Vec<String> },
    /// A relay, for the store. It can only read, and is no good for a server.
    Reader { name: String },
}

impl Subject {
    /// Who its peers will see.
    pub fn holder(&self) -> Peer {
        match self {
            Self::Agent { name, .. } => Peer::Agent(name.clone()),
            Self::Control { name, .. } => Peer::Control(name.clone()),
            Self::Reader { name } => Peer::Reader(name.clone()),
        }
    }
}

/// What a certificate that expires says.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Certified {
    /// Whom it is for.
    pub subject: Subject,
    /// That one's key.
    pub key: PublicKey,
    /// When it was issued, in seconds since 1970.
    pub issued: u64,
    /// How long it lasts from then.
    pub days: u16,
}

impl Certified {
    /// Reads the leaf of a chain that TLS has already verified.
    pub fn read(chain: &[CertificateDer<'_>]) -> Option<Self> {
        let (_, leaf) = x509_parser::parse_x509_certificate(chain.first()?).ok()?;
        let subject = match peer(chain)? {
            Peer::Agent(name) => Subject::Agent { name, retirements: retirements(chain) },
            Peer::Reader(name) => Subject::Reader { name },
            Peer::Control(name) => {
                let names = &leaf.subject_alternative_name().ok()??.value.general_names;
                Subject::Control { name, reached_at: names.iter().filter_map(address).collect() }
            }
        };
        let issued = number(chain, ISSUED_PREFIX)?;
        let seconds = number::<u64>(chain, EXPIRES_PREFIX)?.checked_sub(issued)?;
        let key = leaf.public_key().subject_public_key.data.as_ref().try_into().ok()?;
        Some(Self { subject, key, issued, days: (seconds / (24 * 3600)).try_into().ok()? })
    }
}

fn address(name: &GeneralName<'_>) -> Option<String> {
    match *name {
        GeneralName::DNSName(name) if name != CONTROL_NAME => Some(name.to_owned()),
        GeneralName::IPAddress(bytes) => {
            let v4 = <[u8; 4]>::try_from(bytes).map(IpAddr::from);
            Some(v4.or(<[u8; 16]>::try_from(bytes).map(IpAddr::from)).ok()?.to_string())
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, SystemTime};

    use rustls::pki_types::pem::PemObject;

    use super::*;
    use crate::{Authority, Secret};

    #[test]
    fn a_certificate_is_read_back_as_it_was_made() {
        let (secret, issued, days) = (Secret::new("one"), 1_900_000_000, 7);
        let authority = Authority::fleet(&secret).unwrap();
        let authority = authority.valid(SystemTime::UNIX_EPOCH + Duration::from_secs(issued), days);
        let key = secret.private_key("test").unwrap().public();
        let reached_at = ["10.0.0.1", "fd00::1", "*.example.com"].map(String::from).into();
        for subject in [
            Subject::Agent { name: "host-7".into(), retirements: 3 },
            Subject::Control { name: "api-0".into(), reached_at },
        ] {
            let pem = authority.certify(&subject, key).unwrap();
            let chain = [CertificateDer::from_pem_slice(pem.as_bytes()).unwrap()];
            assert_eq!(Certified::read(&chain), Some(Certified { subject, key, issued, days }));
        }
    }
}
