//! Who a certificate says that its holder is.

use std::str::FromStr;

use rustls::pki_types::{CertificateDer, DnsName, ServerName};

/// The DNS name that every control certificate carries, and no agent's. Clients verify it
/// instead of an address, so a relay or store member can move without a new certificate.
pub const CONTROL_NAME: &str = "control.meshgate.internal";

/// etcd takes a client's user from its certificate's common name. This user may do anything.
pub const STORE_WRITER: &str = "root";
/// This one may only read.
pub const STORE_READER: &str = "reader";

// Identities are URI subject names in SPIFFE's form.
const AGENT_PREFIX: &str = "spiffe://meshgate/agent/";
const CONTROL_PREFIX: &str = "spiffe://meshgate/control/";
const READER_PREFIX: &str = "spiffe://meshgate/reader/";

// Further URIs each end in a number. The times are seconds since 1970.
pub(crate) const RETIREMENTS_PREFIX: &str = "meshgate:retirements/";
pub(crate) const ISSUED_PREFIX: &str = "meshgate:issued/";
pub(crate) const EXPIRES_PREFIX: &str = "meshgate:expires/";

/// The holder of a certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Peer {
    /// The agent of the host or gateway with this name.
    Agent(String),
    /// A store member, API server or relay.
    Control(String),
    /// A relay, as the store knows it.
    Reader(String),
}

impl Peer {
    /// The holder's name.
    pub fn name(&self) -> &str {
        let (Self::Agent(name) | Self::Control(name) | Self::Reader(name)) = self;
        name
    }

    #[cfg(feature = "authority")]
    pub(crate) fn to_uri(&self) -> String {
        match self {
            Self::Agent(name) => format!("{AGENT_PREFIX}{name}"),
            Self::Control(name) => format!("{CONTROL_PREFIX}{name}"),
            Self::Reader(name) => format!("{READER_PREFIX}{name}"),
        }
    }

    fn from_uri(uri: &str) -> Option<Self> {
        let named = |prefix| uri.strip_prefix(prefix).map(str::to_owned);
        (named(AGENT_PREFIX).map(Self::Agent))
            .or_else(|| named(CONTROL_PREFIX).map(Self::Control))
            .or_else(|| named(READER_PREFIX).map(Self::Reader))
    }
}

/// Reads the holder from a chain that TLS has already verified.
pub fn peer(chain: &[CertificateDer<'_>]) -> Option<Peer> {
    let leaf = webpki::EndEntityCert::try_from(chain.first()?).ok()?;
    leaf.valid_uri_names().find_map(Peer::from_uri)
}

/// How often an agent's name had been retired when the leaf of this verified chain was issued.
pub fn retirements(chain: &[CertificateDer<'_>]) -> u32 {
    number(chain, RETIREMENTS_PREFIX).unwrap_or(0)
}

pub(crate) fn number<T: FromStr>(chain: &[CertificateDer<'_>], prefix: &str) -> Option<T> {
    let leaf = webpki::EndEntityCert::try_from(chain.first()?).ok()?;
    leaf.valid_uri_names().find_map(|uri| uri.strip_prefix(prefix)?.parse().ok())
}

/// Whether the leaf's subject, which is only a common name, is [`STORE_WRITER`].
pub(crate) fn is_store_writer(chain: &[CertificateDer<'_>]) -> bool {
    let name = [&[STORE_WRITER.len() as u8], STORE_WRITER.as_bytes()].concat();
    let leaf = chain.first().and_then(|leaf| webpki::EndEntityCert::try_from(leaf).ok());
    leaf.is_some_and(|leaf| leaf.subject().ends_with(&name))
}

/// [`CONTROL_NAME`], as a TLS client asks for it.
#[expect(clippy::expect_used, reason = "a constant, which every handshake in the tests parses")]
pub fn control_name() -> ServerName<'static> {
    DnsName::try_from(CONTROL_NAME).expect("a valid DNS name").into()
}
