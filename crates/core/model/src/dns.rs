//! The names of ports, as API servers show them and hosts resolve them. All are in lower case.

use std::net::IpAddr;

use meshgate_schema::{Schema, Unknown};

/// The cloud's domain, unless the operator names another. It is Neutron's.
pub const DEFAULT_DOMAIN: &str = "openstacklocal";

/// The longest name that Neutron takes.
pub const MAX_NAME_BYTES: usize = 255;

/// What a tenant has called a port. Neither part ends in a dot, and either may be empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
pub struct PortName {
    /// Relative to the cloud's domain, its network's and its own.
    #[schema(1)]
    pub name: String,
    /// Its own domain.
    #[schema(2)]
    pub domain: String,
    /// The client gave the name with the cloud's domain, and expects it back so.
    #[schema(3)]
    pub was_qualified: bool,
    /// As [`PortDetail::guest`](crate::PortDetail::guest). Each project has names of its own.
    #[schema(1001, must_understand)]
    pub guest: Option<crate::TenantId>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

impl PortName {
    /// Whether it is one label without a domain of its own, as Nova's names are. A host can tell which queries
    /// such a name might answer.
    pub fn is_simple(&self) -> bool {
        self.domain.is_empty() && !self.name.contains('.')
    }
}

/// The name that every fixed IP has, such as `host-10-0-0-5`.
pub fn name_for(address: IpAddr) -> String {
    format!("host-{address}").replace(['.', ':'], "-")
}

/// The inverse of [`name_for`].
pub fn address_in(name: &str) -> Option<IpAddr> {
    let digits = name.strip_prefix("host-")?;
    [".", ":"].into_iter().find_map(|mark| digits.replace('-', mark).parse().ok())
}

/// The labels that `name` has before `domain`.
pub fn relative_to<'a>(name: &'a str, domain: &str) -> Option<&'a str> {
    name.strip_suffix(domain)?.strip_suffix('.')
}

/// A host name or a domain (RFC 1123), in lower case and without a final dot.
pub fn parse_name(text: &str) -> Result<String, &'static str> {
    let name = text.strip_suffix('.').unwrap_or(text);
    if name.len() > MAX_NAME_BYTES {
        return Err("A DNS name has at most 255 characters");
    }
    let is_label = |label: &str| {
        (1..64).contains(&label.len())
            && label.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-')
            && label.trim_matches('-') == label
    };
    if !name.split('.').all(is_label) {
        return Err("Each part of a DNS name has 1 to 63 letters, digits and inner hyphens");
    }
    if name.rsplit_once('.').is_some_and(|(_, last)| last.bytes().all(|it| it.is_ascii_digit())) {
        return Err("The last part of a DNS name must not be all digits");
    }
    Ok(name.to_ascii_lowercase())
}
