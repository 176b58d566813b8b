//! A pool, as one listener uses it.
//!
//! A balancer's proxies share no table, and an edit starts a new process. So persistence keeps no state:
//! it hashes the client's address, or names the member in a cookie.

use std::{collections::BTreeSet, net::IpAddr};

use meshgate_model::{
    HttpCheck,
    proxy::{Algorithm, Backend, Check, Frontend, Header, Persistence, Preamble, Word},
};

use super::{
    Draft, backend_name, endpoint,
    frontend::{mode, timeout},
    server_name, text,
};

/// HAProxy places a server on its ring by a number, of which it uses 20 bits.
const SERVER_NUMBERS: u64 = (1 << 20) - 1;

impl Draft<'_> {
    pub(super) fn backend(&mut self, frontend: &Frontend, pool: &Backend) {
        let backend = backend_name(frontend, pool.pool);
        self.line(format_args!("backend {backend}\n  mode {}", mode(frontend)));
        self.line(format_args!("  timeout connect {}", timeout(frontend.timeouts.member_connect)));
        self.line(format_args!("  timeout server {}", timeout(frontend.timeouts.member_data)));
        // Like Octavia's, it follows any that the client has sent.
        if frontend.is_http && frontend.headers.contains(&Header::ForwardedFor) {
            self.line("  option forwardfor");
        }
        let balance = match (&pool.persistence, pool.algorithm) {
            (Some(Persistence::SourceIp), _) | (_, Algorithm::SourceIp) => "source",
            (_, Algorithm::RoundRobin) => "roundrobin",
            (_, Algorithm::LeastConnections) => "leastconn",
            (_, Algorithm::SourceIpPort) => "hash src_port",
        };
        self.line(format_args!("  balance {balance}\n  hash-type consistent\n  option allbackups"));
        let cookie = match pool.persistence.as_ref().filter(|_| frontend.is_http) {
            Some(Persistence::HttpCookie) => Some("SRV insert indirect nocache".into()),
            Some(Persistence::AppCookie(name)) => text::token(name).map(|it| it + " prefix"),
            Some(Persistence::SourceIp) | None => None,
        };
        cookie.iter().for_each(|it| self.line(format_args!("  cookie {it}")));

        let mut shared = pool.tls.as_ref().map(|it| self.tls_to_members(it)).unwrap_or_default();
        shared += match pool.preamble {
            Some(Preamble::V1) => " send-proxy",
            Some(Preamble::V2) => " send-proxy-v2",
            None => "",
        };
        let check = pool.check.as_ref();
        shared += &check.map(|it| self.check(pool, it)).unwrap_or_default();

        let mut numbers = BTreeSet::new();
        for server in &pool.servers {
            let (name, via) =
                (server_name(server.member), endpoint(server.via.ip(), server.via.port()));
            let mut candidates =
                (0..).map(|step| 1 + server.member.0.wrapping_add(step) % SERVER_NUMBERS);
            let number = candidates.find(|&it| numbers.insert(it)).unwrap_or_default();
            let options = [
                self.source_for(server.via.ip()),
                server.is_backup.then(|| " backup".into()),
                cookie.as_ref().map(|_| format!(" cookie {name}")),
                check.and(server.check_port).map(|it| format!(" port {it}")),
            ];
            let (weight, options) =
                (server.weight.min(256), String::from_iter(options.into_iter().flatten()));
            if let Some(&passes) = self.setting.verdicts.get(&server.member) {
                // As `show servers state` would give it, for a member that this process has yet to check.
                let (state, port) = (if passes { 2 } else { 0 }, server.via.port());
                self.states += &format!(
                    "0 {backend} {number} {name} - {state} 0 {weight} {weight} 0 1 0 0 6 0 0 0 - {port} -\n"
                );
            }
            self.line(format_args!(
                "  server {name} {via} id {number} weight {weight}{options}{shared}"
            ));
        }
    }

    /// With a source, HAProxy lets its port be reused. Otherwise no later listener could have that port.
    fn source_for(&self, vip: IpAddr) -> Option<String> {
        let own = self.port.addresses.iter().find(|it| it.is_ipv4() == vip.is_ipv4())?;
        Some(format!(" source {}", endpoint(*own, 0)))
    }

    /// Returns the options of each server.
    fn check(&mut self, pool: &Backend, check: &Check) -> String {
        let milliseconds = |seconds: u32| timeout(1_000 * u64::from(seconds.max(1)));
        self.line(format_args!("  timeout check {}", milliseconds(check.timeout_s)));
        check.http.iter().for_each(|it| self.http_check(pool, it));
        let (inter, rise, fall) =
            (milliseconds(check.delay_s), check.rise.max(1), check.fall.max(1));
        let mut options = format!(" check inter {inter} rise {rise} fall {fall}");
        match (&pool.tls, check.is_tls) {
            (Some(tls), true) if !tls.alpn.is_empty() => {
                let alpn = Vec::from_iter(tls.alpn.iter().map(|it| it.word())).join(",");
                options += &format!(" check-ssl check-alpn {alpn}");
            }
            (Some(_), true) => options += " check-ssl",
            (Some(_), false) => options += " no-check-ssl",
            (None, true) => options += " check-ssl verify none",
            (None, false) => {}
        }
        options + if pool.preamble.is_some() { " check-send-proxy" } else { "" }
    }

    fn http_check(
        &mut self,
        pool: &Backend,
        HttpCheck { method, path, host, statuses }: &HttpCheck,
    ) {
        let method = text::token(method).unwrap_or_else(|| "GET".into());
        let send = format!("  http-check send meth {method} uri {}", text::url(path));
        self.line("  option httpchk");
        match host.as_deref() {
            None => self.line(send),
            // Each member's own address, which is not the one that the proxy calls.
            Some("") => {
                let line = |it: &meshgate_model::proxy::Server| match it.address {
                    IpAddr::V4(address) => format!("{} {address}\n", server_name(it.member)),
                    IpAddr::V6(address) => format!("{} [{address}]\n", server_name(it.member)),
                };
                let hosts = self.file(
                    &format!("p{}.hosts", pool.pool.0),
                    pool.servers.iter().map(line).collect(),
                );
                self.line(format_args!("{send} ver HTTP/1.1 hdr Host %[srv_name,map({hosts})]"));
            }
            Some(host) => self
                .line(format_args!("{send} ver HTTP/1.1 hdr Host {}", text::url_as_format(host))),
        }
        let statuses = Vec::from_iter(statuses.iter().map(|(low, high)| format!("{low}-{high}")));
        if !statuses.is_empty() {
            self.line(format_args!("  http-check expect status {}", statuses.join(",")));
        }
    }
}
