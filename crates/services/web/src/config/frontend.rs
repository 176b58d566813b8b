//! A listener.

use meshgate_model::proxy::{Frontend, Header, Hsts, Word};

use super::{Draft, backend_name, certificate::Fact, family, handover::IS_HANDED_ON, pools_of};

impl Draft<'_> {
    pub(super) fn frontend(&mut self, frontend: &Frontend) {
        let name = format!("l{}", frontend.listener.0);
        self.line(format_args!("frontend {name}\n  mode {}", mode(frontend)));
        self.line(format_args!("  timeout client {}", timeout(frontend.timeouts.client_data)));
        let tls = frontend.tls.as_ref().map(|it| self.termination(&name, it));
        if self.setting.is_open {
            self.bind(frontend.port, &tls.unwrap_or_default());
        }
        // The PROXY header names what the client has called.
        for &address in &self.port.addresses {
            for vip in self.port.proxy.vips.iter().filter(|it| it.is_ipv4() == address.is_ipv4()) {
                let family = family(address);
                self.line(format_args!(
                    "  tcp-request connection set-dst {family}({vip}) if {{ dst {address} }}"
                ));
            }
        }
        self.inner_sockets(frontend);
        if frontend.is_http {
            self.hand_over(frontend);
            frontend.headers.iter().for_each(|&it| self.header(frontend, it));
            frontend.tls.iter().flat_map(|it| it.hsts).for_each(|it| self.hsts(it));
            self.split_prefixed_cookies();
            self.policies(frontend);
            self.choose_successor();
            self.choose_pool(frontend);
        }
        if let Some(pool) =
            pools_of(&self.port.proxy, frontend).find(|it| Some(it.pool) == frontend.default_pool)
        {
            self.line(format_args!("  default_backend {}", backend_name(frontend, pool.pool)));
        }
    }

    fn header(&mut self, frontend: &Frontend, header: Header) {
        let value = match (header, Fact::of_header(header)) {
            (_, Some(fact)) => format!("%[var({})]", fact.variable()),
            (Header::ForwardedPort, _) => frontend.port.to_string(),
            (Header::ForwardedProto, _) if frontend.tls.is_some() => "https".into(),
            (Header::ForwardedProto, _) => "http".into(),
            // Each backend adds X-Forwarded-For, so that a request which is handed over gets it once.
            _ => return,
        };
        self.line(format_args!("  http-request set-header {} {value}", header.word()));
    }

    fn hsts(&mut self, Hsts { max_age, include_subdomains, preload }: Hsts) {
        let subdomains = if include_subdomains { "; includeSubDomains" } else { "" };
        let preload = if preload { "; preload" } else { "" };
        self.line(format_args!(
            "  http-after-response set-header Strict-Transport-Security 'max-age={max_age}{subdomains}{preload}' unless {IS_HANDED_ON}"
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
