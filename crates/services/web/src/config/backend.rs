//! A pool, as one listener uses it.

use std::{collections::BTreeSet, net::IpAddr};

use meshgate_model::proxy::{Algorithm, Backend, Frontend, Header, Persistence, Preamble};

use super::{
    Draft, backend_name, checks, endpoint,
    frontend::{mode, timeout},
    server_name,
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
        let has_cookie = frontend.is_http && self.persistence(pool);

        let mut shared = pool.tls.as_ref().map(|it| self.tls_to_members(it)).unwrap_or_default();
        shared += match pool.preamble {
            Some(Preamble::V1) => " send-proxy",
            Some(Preamble::V2) => " send-proxy-v2",
            None => "",
        };
        let check = pool.check.as_ref();
        check.iter().for_each(|it| self.check(pool, it));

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
                has_cookie.then(|| format!(" cookie {name}")),
                check.map(|it| checks::of_server(pool, it, server)),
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
}
