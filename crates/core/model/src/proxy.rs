//! What a load balancer's proxy serves. Each of its proxy ports has the whole of it, in [`PortDetail::proxy`](crate::PortDetail::proxy).
//!
//! The balancer carries both legs. It spreads a listener's clients over the proxies, which see each client's own address.
//! A proxy then calls each member at a port of the VIP, so that the member sees the VIP, as it does without a proxy.
//!
//! What is set down is left out. Every `String` is a tenant's text, and has no control character.

use std::net::{IpAddr, SocketAddr};

use meshgate_schema::Schema;
use uuid::Uuid;

use crate::{HttpCheck, Id, Mac, ObjectRef, Version};

/// A proxy accepts connections on this TCP port for as long as it serves. The balancer's monitor calls it.
pub const CHECK_PORT: u16 = 65_535;

/// All that one proxy serves.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct Proxy {
    /// Whose it is.
    #[schema(1)]
    pub balancer: Id,
    /// The version that last changed anything here. A restore can bring an earlier one back.
    #[schema(2)]
    pub version: Version,
    /// At most one of each IP version. The port has one address for each.
    #[schema(3)]
    pub vips: Vec<IpAddr>,
    /// That of the VIP's port. The proxy sends every frame there.
    #[schema(4)]
    pub next_hop: Mac,
    /// Each has a port of its own.
    #[schema(5)]
    pub frontends: Vec<Frontend>,
    /// Every pool that a frontend names.
    #[schema(6)]
    pub backends: Vec<Backend>,
}

/// A listener. The balancer enforces its `allowed_cidrs` and its connection limit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct Frontend {
    /// Which.
    #[schema(1)]
    pub listener: Id,
    /// The TCP port that clients call, on the VIP and on the proxy alike.
    #[schema(2)]
    pub port: u16,
    /// Whether it reads HTTP. Otherwise it passes bytes, and has no policies or headers.
    #[schema(3)]
    pub is_http: bool,
    /// TLS ends here.
    #[schema(4)]
    pub tls: Option<Termination>,
    /// Where a request goes that no policy matches. Without one it gets 503.
    #[schema(5)]
    pub default_pool: Option<Id>,
    /// In order. The first that matches decides.
    #[schema(6)]
    pub policies: Vec<Policy>,
    /// What it tells members.
    #[schema(7)]
    pub headers: Vec<Header>,
    /// Octavia's `timeout_*`.
    #[schema(8)]
    pub timeouts: Timeouts,
}

/// In milliseconds, at most `i32::MAX`. Zero is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
#[allow(missing_docs, reason = "each is Octavia's of that name")]
pub struct Timeouts {
    #[schema(1)]
    pub client_data: u32,
    #[schema(2)]
    pub member_connect: u32,
    #[schema(3)]
    pub member_data: u32,
    #[schema(4)]
    pub tcp_inspect: u32,
}

/// Something in Barbican, which never changes there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Schema)]
#[schema(closed)]
pub struct SecretRef {
    /// Its id there.
    #[schema(1)]
    pub id: Uuid,
    /// What it must hold.
    #[schema(2)]
    pub content: Content,
}

/// What an API server gives a host for a [`SecretRef`], in PEM.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Schema)]
#[schema(closed)]
pub enum Content {
    /// A certificate, its intermediates, and its key.
    #[schema(1)]
    Identity,
    /// The certificates of authorities.
    #[schema(2)]
    Authorities,
    /// Lists of revoked certificates.
    #[schema(3)]
    Revocations,
}

/// What both ends of TLS have.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct Tls {
    /// Its own certificates. A frontend has at least one: the first is the default, and SNI chooses among all. A backend has at most one.
    #[schema(1)]
    pub identities: Vec<SecretRef>,
    /// Who must have signed the peer's certificate. Without one, that is not checked.
    #[schema(2)]
    pub authorities: Option<SecretRef>,
    /// Only beside `authorities`.
    #[schema(3)]
    pub revocations: Option<SecretRef>,
    /// OpenSSL's names, of letters, digits, `-` and `_`. Those of TLS 1.3 begin with `TLS_`. A version that has none is [not spoken](Self::spoken_versions).
    #[schema(4)]
    pub ciphers: Vec<String>,
    /// Sorted, and never empty.
    #[schema(5)]
    pub versions: Vec<TlsVersion>,
    /// The preferred one first.
    #[schema(6)]
    pub alpn: Vec<Alpn>,
}

/// A listener's end of TLS.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct Termination {
    /// It has `authorities` only if it asks clients for a certificate.
    #[schema(1)]
    pub tls: Tls,
    /// A client without a certificate is refused.
    #[schema(2)]
    pub requires_certificate: bool,
    /// The `Strict-Transport-Security` of every response.
    #[schema(3)]
    pub hsts: Option<Hsts>,
}

/// RFC 6797.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
#[allow(missing_docs, reason = "each is the directive of that name")]
pub struct Hsts {
    #[schema(1)]
    pub max_age: u32,
    #[schema(2)]
    pub include_subdomains: bool,
    #[schema(3)]
    pub preload: bool,
}

/// An enum whose variants Octavia's API has words for.
pub trait Word: Copy + PartialEq + 'static {
    /// Every variant.
    const ALL: &'static [Self];

    /// Octavia's word.
    fn word(self) -> &'static str;
}

macro_rules! words {
    ($(#[$doc:meta] $name:ident { $(#[$number:meta] $variant:ident = $word:literal,)* })*) => {$(
        #[$doc]
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Schema)]
        #[schema(closed)]
        pub enum $name { $(#[doc = $word] #[$number] $variant,)* }

        impl Word for $name {
            const ALL: &'static [Self] = &[$(Self::$variant),*];

            fn word(self) -> &'static str {
                match self { $(Self::$variant => $word,)* }
            }
        }
    )*};
}

words! {
    /// A version of TLS.
    TlsVersion {
        #[schema(1)] Tls10 = "TLSv1",
        #[schema(2)] Tls11 = "TLSv1.1",
        #[schema(3)] Tls12 = "TLSv1.2",
        #[schema(4)] Tls13 = "TLSv1.3",
    }
    /// A protocol within TLS.
    Alpn {
        #[schema(1)] Http10 = "http/1.0",
        #[schema(2)] Http11 = "http/1.1",
        #[schema(3)] Http2 = "h2",
    }
    /// A header that a proxy puts into each request.
    Header {
        #[schema(1)] ForwardedFor = "X-Forwarded-For",
        #[schema(2)] ForwardedPort = "X-Forwarded-Port",
        #[schema(3)] ForwardedProto = "X-Forwarded-Proto",
        #[schema(4)] ClientVerify = "X-SSL-Client-Verify",
        #[schema(5)] ClientHasCert = "X-SSL-Client-Has-Cert",
        #[schema(6)] ClientDn = "X-SSL-Client-DN",
        #[schema(7)] ClientCn = "X-SSL-Client-CN",
        #[schema(8)] Issuer = "X-SSL-Issuer",
        #[schema(9)] ClientSha1 = "X-SSL-Client-SHA1",
        #[schema(10)] ClientNotBefore = "X-SSL-Client-Not-Before",
        #[schema(11)] ClientNotAfter = "X-SSL-Client-Not-After",
    }
    /// What an L7 rule looks at.
    Subject {
        #[schema(1)] HostName = "HOST_NAME",
        #[schema(2)] Path = "PATH",
        #[schema(3)] FileType = "FILE_TYPE",
        #[schema(4)] Header = "HEADER",
        #[schema(5)] Cookie = "COOKIE",
        #[schema(6)] HasCertificate = "SSL_CONN_HAS_CERT",
        #[schema(7)] VerifyResult = "SSL_VERIFY_RESULT",
        #[schema(8)] DnField = "SSL_DN_FIELD",
    }
    /// How an L7 rule compares.
    Comparison {
        #[schema(1)] EqualTo = "EQUAL_TO",
        #[schema(2)] StartsWith = "STARTS_WITH",
        #[schema(3)] EndsWith = "ENDS_WITH",
        #[schema(4)] Contains = "CONTAINS",
        #[schema(5)] Regex = "REGEX",
    }
    /// How a pool chooses a member.
    Algorithm {
        #[schema(1)] RoundRobin = "ROUND_ROBIN",
        #[schema(2)] LeastConnections = "LEAST_CONNECTIONS",
        #[schema(3)] SourceIp = "SOURCE_IP",
        #[schema(4)] SourceIpPort = "SOURCE_IP_PORT",
    }
    /// The header of the PROXY protocol that begins each connection to a member.
    Preamble {
        #[schema(1)] V1 = "PROXY",
        #[schema(2)] V2 = "PROXYV2",
    }
}

/// An L7 policy.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct Policy {
    /// It matches if all do. There is at least one.
    #[schema(1)]
    pub conditions: Vec<Condition>,
    /// What it then does.
    #[schema(2)]
    pub action: Action,
}

/// What an L7 policy does with a request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub enum Action {
    /// 403.
    #[default]
    #[schema(1)]
    Reject,
    /// Sends it to this backend.
    #[schema(2)]
    Pool(Id),
    /// Answers with this status, and this URL as the `Location`.
    #[schema(3)]
    RedirectTo(u16, String),
    /// The same, with the request's path and query after it.
    #[schema(4)]
    RedirectPrefix(u16, String),
}

/// An L7 rule.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct Condition {
    /// What it looks at.
    #[schema(1)]
    pub subject: Subject,
    /// Which header, cookie or field of the DN, as an HTTP token. Empty for the other subjects.
    #[schema(2)]
    pub key: String,
    /// How.
    #[schema(3)]
    pub comparison: Comparison,
    /// With what. It is `True` for [`Subject::HasCertificate`], and a number for [`Subject::VerifyResult`].
    #[schema(4)]
    pub value: String,
    /// It matches if the comparison fails.
    #[schema(5)]
    pub is_inverted: bool,
}

impl Default for Condition {
    fn default() -> Self {
        let (key, value, is_inverted) = Default::default();
        Self { subject: Subject::Path, key, comparison: Comparison::EqualTo, value, is_inverted }
    }
}

/// A pool. One that is set down has no servers.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct Backend {
    /// Which.
    #[schema(1)]
    pub pool: Id,
    /// How it chooses.
    #[schema(2)]
    pub algorithm: Algorithm,
    /// All proxies of a balancer must keep a client on the same member.
    #[schema(3)]
    pub persistence: Option<Persistence>,
    /// Its destination is the VIP and the listener's port.
    #[schema(4)]
    pub preamble: Option<Preamble>,
    /// It speaks TLS to members.
    #[schema(5)]
    pub tls: Option<Tls>,
    /// Its monitor.
    #[schema(6)]
    pub check: Option<Check>,
    /// The members that are up and have a port, in order of id.
    #[schema(7)]
    pub servers: Vec<Server>,
}

/// What keeps a client on one member.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(closed)]
pub enum Persistence {
    /// Its address.
    #[schema(1)]
    SourceIp,
    /// A cookie that the proxy sets.
    #[schema(2)]
    HttpCookie,
    /// The application's cookie of this name, which is an HTTP token.
    #[schema(3)]
    AppCookie(String),
}

/// A health monitor.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct Check {
    /// It begins with a TLS handshake: `HTTPS` and `TLS-HELLO`. So does `HTTP` in a backend that has TLS, for the members without a `check_port`.
    #[schema(1)]
    pub is_tls: bool,
    /// What it then asks for.
    #[schema(2)]
    pub http: Option<HttpCheck>,
    /// At least 1, and under 2,147,484.
    #[schema(3)]
    pub delay_s: u32,
    /// Likewise.
    #[schema(4)]
    pub timeout_s: u32,
    /// As in [`Monitor`](crate::Monitor).
    #[schema(5)]
    pub rise: u8,
    /// Likewise.
    #[schema(6)]
    pub fall: u8,
}

/// A member.
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct Server {
    /// Which.
    #[schema(1)]
    pub member: Id,
    /// The VIP, and the port of it that leads to this member alone.
    #[schema(2)]
    pub via: SocketAddr,
    /// The port of that VIP for checks, if they go elsewhere.
    #[schema(3)]
    pub check_port: Option<u16>,
    /// Its own address, for a check's `Host` header. The proxy cannot reach it.
    #[schema(4)]
    pub address: IpAddr,
    /// From 0 to 256.
    #[schema(5)]
    pub weight: u16,
    /// As in [`Member`](crate::Member).
    #[schema(6)]
    pub is_backup: bool,
}

/// What a host says of one load balancer's proxy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct ProxyReport {
    /// Its port.
    #[schema(1)]
    pub port: ObjectRef,
    /// The [version](Proxy::version) by which it serves every new connection. Zero while it serves none.
    #[schema(2)]
    pub serves: Version,
    /// A version that it has failed to serve, and why. It goes on trying.
    #[schema(3)]
    pub failure: Option<(Version, String)>,
    /// The members that fail their checks, sorted.
    #[schema(4)]
    pub failing: Vec<Id>,
    /// The members whose first check has yet to end, sorted. The others of that version pass, if they have a monitor.
    #[schema(5)]
    pub unchecked: Vec<Id>,
}

impl Proxy {
    /// All that it needs from Barbican. One may come more than once.
    pub fn secrets(&self) -> impl Iterator<Item = SecretRef> + '_ {
        let ends = self.frontends.iter().filter_map(|it| Some(&it.tls.as_ref()?.tls));
        ends.chain(self.backends.iter().filter_map(|it| it.tls.as_ref())).flat_map(Tls::secrets)
    }
}

impl Tls {
    /// Whether one of its ciphers is for this version. As in Octavia, TLS 1.3 has its three strong suites unless others are named.
    pub fn has_cipher_for(&self, version: TlsVersion) -> bool {
        version == TlsVersion::Tls13
            || self.ciphers.is_empty()
            || self.ciphers.iter().any(|it| !it.starts_with("TLS_"))
    }

    /// Those of its versions that have a cipher, in order. OpenSSL can leave out no version between two others,
    /// so those below such a gap are left out too. If none has a cipher, which the API refuses, each has its defaults.
    pub fn spoken_versions(&self) -> Vec<TlsVersion> {
        let has_any = self.versions.iter().any(|&it| self.has_cipher_for(it));
        let is_spoken =
            |it: &TlsVersion| self.versions.contains(it) && (!has_any || self.has_cipher_for(*it));
        let newest = TlsVersion::ALL.iter().copied().rev().skip_while(|it| !is_spoken(it));
        let mut spoken = Vec::from_iter(newest.take_while(is_spoken));
        spoken.reverse();
        spoken
    }

    /// All that it needs from Barbican.
    pub fn secrets(&self) -> impl Iterator<Item = SecretRef> + '_ {
        self.identities.iter().copied().chain(self.authorities).chain(self.revocations)
    }
}
