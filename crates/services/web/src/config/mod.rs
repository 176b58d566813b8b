//! HAProxy's files for one proxy. A tenant's text enters them only through `text`.

mod backend;
mod certificate;
mod checks;
mod cookies;
mod frontend;
mod handover;
mod paths;
mod policies;
mod text;
mod tls;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt::{self, Write},
    net::IpAddr,
};

use meshgate_model::{
    Id,
    proxy::{Action, Backend, CHECK_PORT, Frontend, Proxy},
};
use meshgate_wire::web::ProxyPort;

use crate::folder::CONFIG;

/// The file that names all the others.
pub const MAIN_FILE: &str = "haproxy.cfg";
const STATE_FILE: &str = "states";

/// What the files depend on besides the tenant's config.
pub struct Setting {
    /// How many it has.
    pub threads: u8,
    /// Whether it takes clients.
    pub is_open: bool,
    /// Whether each member passes its checks, as far as that is known.
    pub verdicts: BTreeMap<Id, bool>,
}

/// The files as they are being written.
struct Draft<'a> {
    port: &'a ProxyPort,
    setting: &'a Setting,
    main: String,
    /// The lines of [`STATE_FILE`].
    states: String,
    others: BTreeMap<String, String>,
}

/// Each file of the folder `config`, by its name.
pub fn files(port: &ProxyPort, setting: &Setting) -> BTreeMap<String, String> {
    let mut draft =
        Draft { port, setting, main: String::new(), states: "1\n".into(), others: BTreeMap::new() };
    draft.global();
    for frontend in &port.proxy.frontends {
        draft.frontend(frontend);
        draft.successors(frontend);
        pools_of(&port.proxy, frontend).for_each(|pool| draft.backend(frontend, pool));
    }
    draft.others.extend([(MAIN_FILE.into(), draft.main), (STATE_FILE.into(), draft.states)]);
    draft.others
}

impl Draft<'_> {
    fn line(&mut self, line: impl fmt::Display) {
        _ = writeln!(self.main, "{line}");
    }

    /// Adds a file, and returns its path.
    fn file(&mut self, name: &str, text: String) -> String {
        self.others.insert(name.into(), text);
        format!("/{CONFIG}/{name}")
    }

    fn global(&mut self) {
        let threads = self.setting.threads;
        // All listeners would share one cache of TLS sessions, and a resumed session is not verified.
        // Tickets remain, for which each listener has keys of its own.
        self.line(format_args!(
            "global
  tune.ssl.cachesize 0
  tune.ssl.default-dh-param 2048
  expose-experimental-directives
  nbthread {threads}
  stats socket fd@0 level admin expose-fd listeners
  server-state-file /{CONFIG}/{STATE_FILE}
  max-spread-checks 1s
  ssl-load-extra-files none
  ssl-server-verify required
defaults
  load-server-state-from-file global
  option idle-close-on-response
  retries 3
  option redispatch 1
backend nowhere
  mode http
  timeout connect 1s
  timeout server 1s"
        ));
        if self.setting.is_open && self.port.proxy.frontends.iter().all(|it| it.port != CHECK_PORT)
        {
            self.line("frontend alive\n  timeout client 1s\n  tcp-request connection reject");
            self.bind(CHECK_PORT, "");
        }
    }

    fn bind(&mut self, port: u16, options: &str) {
        for &address in &self.port.addresses {
            self.line(format_args!("  bind {}{options}", endpoint(address, port)));
        }
    }
}

/// Those that a frontend can send to.
fn pools_of<'a>(
    proxy: &'a Proxy,
    frontend: &Frontend,
) -> impl Iterator<Item = &'a Backend> + use<'a> {
    let of_policies = frontend.policies.iter().filter_map(|it| match it.action {
        Action::Pool(pool) => Some(pool),
        _ => None,
    });
    let named = BTreeSet::from_iter(of_policies.chain(frontend.default_pool));
    proxy.backends.iter().filter(move |it| named.contains(&it.pool))
}

/// A pool is a backend for each of its listeners, whose mode and timeouts it takes.
fn backend_name(frontend: &Frontend, pool: Id) -> String {
    format!("l{}-p{}", frontend.listener.0, pool.0)
}

fn server_name(member: Id) -> String {
    format!("m{}", member.0)
}

/// The member that HAProxy knows by this name.
pub fn member_of(server: &str) -> Option<Id> {
    server.strip_prefix('m')?.parse().ok().map(Id)
}

fn endpoint(address: IpAddr, port: u16) -> String {
    format!("{}@{address}:{port}", family(address))
}

fn family(address: IpAddr) -> &'static str {
    if address.is_ipv4() { "ipv4" } else { "ipv6" }
}
