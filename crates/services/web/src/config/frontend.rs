//! A listener.

use meshgate_model::proxy::{Frontend, Header, Hsts, Word};

use super::{Draft, backend_name, family, pools_of};

impl Draft<'_> {
    pub(super) fn frontend(&mut self, frontend: &Frontend) {
        let name = format!("l{}", frontend.listener.0);
        self.line(format_args!("frontend {name}\n  mode {}", mode(frontend)));
        self.line(format_args!("  timeout client {}", timeout(frontend.timeouts.client_data)));
        let tls = frontend.tls.as_ref().map(|it| self.termination(&name, it));
        self.bind(frontend.port, &tls.unwrap_or_default());
        // The PROXY header names what the client has called.
        for &address in &self.port.addresses {
            for vip in self.port.proxy.vips.iter().filter(|it| it.is_ipv4() == address.is_ipv4()) {
                let family = family(address);
                self.line(format_args!(
                    "  tcp-request connection set-dst {family}({vip}) if {{ dst {address} }}"
                ));
            }
        }
        self.hand_over(frontend);
        if frontend.is_http {
            frontend.headers.iter().for_each(|&it| self.header(frontend, it));
            frontend.tls.iter().flat_map(|it| it.hsts).for_each(|it| self.hsts(it));
            self.policies(frontend);
        }
        if let Some(pool) =
            pools_of(&self.port.proxy, frontend).find(|it| Some(it.pool) == frontend.default_pool)
        {
            self.line(format_args!("  default_backend {}", backend_name(frontend, pool.pool)));
        }
    }

    fn header(&mut self, frontend: &Frontend, header: Header) {
        let port = frontend.port.to_string();
        let value = match header {
            // Each backend adds it, so that a request which is handed over gets it once.
            Header::ForwardedFor => return,
            Header::ForwardedPort => &port,
            Header::ForwardedProto if frontend.tls.is_some() => "https",
            Header::ForwardedProto => "http",
            Header::ClientVerify => "%[ssl_c_verify]",
            Header::ClientHasCert => "%[ssl_c_used]",
            Header::ClientDn => "%[ssl_c_s_dn]",
            Header::ClientCn => "%[ssl_c_s_dn(cn)]",
            Header::Issuer => "%[ssl_c_i_dn]",
            Header::ClientSha1 => "%[ssl_c_sha1,hex]",
            Header::ClientNotBefore => "%[ssl_c_notbefore]",
            Header::ClientNotAfter => "%[ssl_c_notafter]",
        };
        self.line(format_args!("  http-request set-header {} {value}", header.word()));
    }

    fn hsts(&mut self, Hsts { max_age, include_subdomains, preload }: Hsts) {
        let subdomains = if include_subdomains { "; includeSubDomains" } else { "" };
        let preload = if preload { "; preload" } else { "" };
        self.line(format_args!(
            "  http-after-response set-header Strict-Transport-Security 'max-age={max_age}{subdomains}{preload}'"
        ));
    }
}

pub(super) fn mode(frontend: &Frontend) -> &'static str {
    if frontend.is_http { "http" } else { "tcp" }
}

/// Zero stands for none. HAProxy counts in 31 bits, which wrap, so its longest safe wait is 23 days.
pub(super) fn timeout(milliseconds: impl Into<u64>) -> u64 {
    const LONGEST: u64 = 2_000_000_000;
    Some(milliseconds.into()).filter(|it| (1..LONGEST).contains(it)).unwrap_or(LONGEST)
}
