//! Requests that come to a retired process, on connections from before an edit.
//!
//! Closing an idle connection could lose a request that is on its way. So the retired process takes one more, however
//! much later. It decides nothing: it hands each to the newest process, by an *inner socket* of the listener.
//! If that process will not take it, the client gets no answer, and so connects again.

use meshgate_model::proxy::{Frontend, Header, Word};

use super::{
    Draft,
    certificate::{self, Fact},
    frontend::timeout,
};

/// Begins the names of the headers that carry a certificate's facts from one process to the other.
const CARRIER: &str = "x-meshgate-client-";

/// Holds for a request that this process hands on.
pub const IS_HANDED_ON: &str = "{ var(txn.successor) -m found }";

/// A listener has an inner socket for each kind of client.
#[derive(Clone, Copy)]
enum Client {
    Anonymous,
    Certified,
}

impl Client {
    fn socket(self, frontend: &Frontend) -> String {
        match self {
            Self::Anonymous => format!("l{}", frontend.listener.0),
            Self::Certified => format!("c{}", frontend.listener.0),
        }
    }

    fn came(self, frontend: &Frontend) -> String {
        format!("{{ so_name {} }}", self.socket(frontend))
    }

    /// Those whose requests the listener may hand on.
    fn all_of(frontend: &Frontend) -> impl Iterator<Item = Self> + use<> {
        let certified = frontend.tls.as_ref().map(|_| Self::Certified);
        [Self::Anonymous].into_iter().chain(certified)
    }
}

impl Draft<'_> {
    pub(super) fn inner_sockets(&mut self, frontend: &Frontend) {
        let takes_anonymous = frontend.tls.as_ref().is_none_or(|it| !it.requires_certificate);
        let clients =
            [(Client::Anonymous, takes_anonymous), (Client::Certified, frontend.tls.is_some())];
        for socket in clients.into_iter().filter(|it| it.1).map(|it| it.0.socket(frontend)) {
            self.line(format_args!("  bind abns@{socket} accept-proxy name {socket}"));
        }
        self.line("  tcp-request content set-var(sess.sni) ssl_fc_sni");
        self.line("  tcp-request content set-var(sess.sni) fc_pp_authority");
    }

    /// Must come before the frontend's other rules for requests.
    pub(super) fn hand_over(&mut self, frontend: &Frontend) {
        let [anonymous, certified] =
            [Client::Anonymous, Client::Certified].map(|it| it.socket(frontend));
        let came_certified = Client::Certified.came(frontend);
        // This process may have retired too, since an earlier one handed that over. It goes on with its facts.
        if frontend.tls.is_some() {
            self.line(format_args!(
                "  http-request set-var(txn.successor) str({certified}-next) if {{ stopping }} {came_certified}
  http-request allow if {IS_HANDED_ON}"
            ));
        }
        self.learn_certificate(frontend);
        self.line(format_args!(
            "  http-request set-var(txn.successor) str({anonymous}-next) if {{ stopping }} !{came_certified}"
        ));
        self.pass_certificate(frontend);
        self.line(format_args!("  http-request allow if {IS_HANDED_ON}"));
    }

    /// Sets the variable of each fact. A certificate that a retired process has verified counts only if the authorities
    /// and revocations are still the same, and if that process has passed on each fact that matters now.
    fn learn_certificate(&mut self, frontend: &Frontend) {
        if frontend.tls.is_none() {
            return;
        }
        let [anonymous, certified] =
            [Client::Anonymous, Client::Certified].map(|it| it.came(frontend));
        let trust = certificate::trust(frontend);
        if let Some(trust) = &trust {
            self.line(format_args!(
                "  http-request reject if {certified} !{{ req.fhdr({CARRIER}trust) -m str {trust} }}"
            ));
        }
        for fact in Fact::read_by(frontend) {
            let set = format!("  http-request set-var({})", fact.variable());
            self.line(format_args!("{set} {}", fact.fetch));
            if fact.is_number() {
                self.line(format_args!("{set} int(0) if {anonymous} || {certified}"));
            }
            if trust.is_some() {
                let header = format!("req.fhdr({CARRIER}{})", fact.name);
                self.line(format_args!(
                    "  http-request reject if {certified} !{{ {header} -m found }}
{set} {header},b64dec,concat if {certified} !{{ {header} -m len 0 }}"
                ));
            }
        }
        self.line(format_args!("  http-request del-header {CARRIER} -m beg if {certified}"));
    }

    fn pass_certificate(&mut self, frontend: &Frontend) {
        let Some(trust) = certificate::trust(frontend) else { return };
        let socket = Client::Certified.socket(frontend);
        let is_so = format!("{IS_HANDED_ON} {{ ssl_c_used }}");
        self.line(format_args!(
            "  http-request set-var(txn.successor) str({socket}-next) if {is_so}
  http-request del-header {CARRIER} -m beg if {is_so}
  http-request set-header {CARRIER}trust {trust} if {is_so}"
        ));
        // The newest process may have a header more than this one.
        let mut facts = Fact::read_by(frontend);
        facts.extend(Header::ALL.iter().filter_map(|&it| Fact::of_header(it)));
        for Fact { name, fetch } in facts {
            self.line(format_args!(
                "  http-request set-header {CARRIER}{name} %[{fetch},concat,base64] if {is_so}"
            ));
        }
    }

    /// Must come after the frontend's rules for requests, and before its other choices of a backend.
    pub(super) fn choose_successor(&mut self) {
        self.line(format_args!("  use_backend %[var(txn.successor)] if {IS_HANDED_ON}"));
    }

    pub(super) fn successors(&mut self, frontend: &Frontend) {
        for client in Client::all_of(frontend).filter(|_| frontend.is_http) {
            let (socket, never) = (client.socket(frontend), timeout(0_u32));
            self.line(format_args!(
                "backend {socket}-next
  mode http
  timeout connect 10s
  timeout server {never}
  retries 0
  option http-server-close
  errorfile 502 /dev/null
  errorfile 503 /dev/null
  server next abns@{socket} send-proxy-v2 proxy-v2-options authority"
            ));
        }
    }
}
