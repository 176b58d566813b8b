//! The next request on a connection that is idle during an edit.
//!
//! Closing that connection could lose a request that is on its way. So the old process takes one more, however
//! much later. It hands that to the newest process, whose policies and members are the ones that hold.

use meshgate_model::proxy::Frontend;

use super::{Draft, frontend::timeout};

/// Less than the time for which the API keeps the way to a member that has been removed.
const IDLE_MS_WITHOUT_HANDOVER: u64 = 20_000;

/// A client's certificate cannot be handed on.
fn hands_over(frontend: &Frontend) -> bool {
    frontend.is_http && frontend.tls.as_ref().is_none_or(|it| it.tls.authorities.is_none())
}

impl Draft<'_> {
    /// Must come before the frontend's other rules.
    pub(super) fn hand_over(&mut self, frontend: &Frontend) {
        let id = frontend.listener.0;
        self.line("  tcp-request content set-var(sess.sni) ssl_fc_sni");
        // Whoever comes this way has shown no certificate.
        if frontend.is_http && frontend.tls.as_ref().is_none_or(|it| !it.requires_certificate) {
            self.line(format_args!("  bind abns@l{id} accept-proxy"));
            self.line("  tcp-request content set-var(sess.sni) fc_pp_authority");
        }
        if hands_over(frontend) {
            self.line("  http-request allow if { stopping }");
            self.line(format_args!("  use_backend l{id}-next if {{ stopping }}"));
        } else if frontend.is_http {
            let idle = timeout(frontend.timeouts.client_data).min(IDLE_MS_WITHOUT_HANDOVER);
            self.line(format_args!("  timeout http-keep-alive {idle}"));
        }
    }

    pub(super) fn successor(&mut self, frontend: &Frontend) {
        if hands_over(frontend) {
            let (id, never) = (frontend.listener.0, timeout(0_u32));
            self.line(format_args!(
                "backend l{id}-next
  mode http
  timeout connect 10s
  timeout server {never}
  option http-server-close
  server next abns@l{id} send-proxy-v2 proxy-v2-options authority"
            ));
        }
    }
}
