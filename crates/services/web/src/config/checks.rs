//! A pool's monitor.

use std::net::IpAddr;

use meshgate_model::{
    HttpCheck,
    proxy::{Alpn, Backend, Check, Server, Word},
};

use super::{Draft, frontend::timeout, server_name, text};

/// The options of one server. As in Octavia, a check that goes to another port or address than requests do takes
/// neither the pool's PROXY header nor its TLS.
pub fn of_server(pool: &Backend, check: &Check, server: &Server) -> String {
    let (inter, rise, fall) = (milliseconds(check.delay_s), check.rise.max(1), check.fall.max(1));
    let mut options = format!(" check inter {inter} rise {rise} fall {fall}");
    match server.check_port {
        Some(port) => options += &format!(" port {port}"),
        None if pool.preamble.is_some() => options += " check-send-proxy",
        None => {}
    }
    let is_like_a_request = check.http.is_some() && server.check_port.is_none();
    if !(check.is_tls || pool.tls.is_some() && is_like_a_request) {
        return options + if pool.tls.is_some() { " no-check-ssl" } else { "" };
    }
    options += if pool.tls.is_some() { " check-ssl" } else { " check-ssl verify none" };
    // A monitor asks by HTTP/1, unless the pool has only HTTP/2.
    let all = pool.tls.as_ref().map_or(&[][..], |it| &it.alpn);
    let offered = all.iter().filter(|&&it| it != Alpn::Http2 || all.len() == 1);
    let values = [
        ("check-alpn", Vec::from_iter(offered.map(|it| it.word())).join(",")),
        ("check-sni", server_name_of(pool, check).unwrap_or_default().into()),
    ];
    for (name, value) in values.into_iter().filter(|it| !it.1.is_empty()) {
        options += &format!(" {name} {}", text::word(&value));
    }
    options
}

/// The monitor's `domain_name` without its port, unless that is an address. With an authority HAProxy would demand
/// a certificate for that name, which Octavia does not.
fn server_name_of<'a>(pool: &Backend, check: &'a Check) -> Option<&'a str> {
    if pool.tls.as_ref().is_some_and(|it| it.authorities.is_some()) {
        return None;
    }
    let name = check.http.as_ref()?.host.as_ref()?.split(':').next()?;
    (!name.starts_with('[') && name.parse::<IpAddr>().is_err()).then_some(name)
}

fn milliseconds(seconds: u32) -> u64 {
    timeout(1_000 * u64::from(seconds.max(1)))
}

impl Draft<'_> {
    /// The lines of the backend.
    pub(super) fn check(&mut self, pool: &Backend, check: &Check) {
        self.line(format_args!("  timeout check {}", milliseconds(check.timeout_s)));
        check.http.iter().for_each(|it| self.http_check(pool, it));
    }

    fn http_check(
        &mut self,
        pool: &Backend,
        HttpCheck { method, path, host, statuses }: &HttpCheck,
    ) {
        let method = text::token(method).unwrap_or_else(|| "GET".into());
        let send = format!("  http-check send meth {method} uri {}", text::url(path));
        self.line("  option httpchk");
        // HTTP/2 has no request without a host.
        let speaks_http2 = pool.tls.as_ref().is_some_and(|it| it.alpn == [Alpn::Http2]);
        match host.as_deref().or(speaks_http2.then_some("")) {
            None => self.line(send),
            // Each member's own address, which is not the one that the proxy calls.
            Some("") => {
                let line = |it: &Server| match it.address {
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
