//! Persistence by a cookie.
//!
//! A balancer's proxies share no table, and an edit starts a new process. So the browser keeps the member's name,
//! in a cookie for each pool. An application's own cookie is left as it is.

use meshgate_model::proxy::{Backend, Persistence};

use super::{Draft, text};

impl Draft<'_> {
    /// The lines of a backend that reads HTTP. Returns whether its servers need a cookie.
    pub(super) fn persistence(&mut self, pool: &Backend) -> bool {
        let own = own_cookie(pool);
        if pool.persistence == Some(Persistence::HttpCookie) {
            // Release 0.5.0 had one name for all pools, and browsers hold that still.
            self.line(format_args!(
                "  cookie {own} insert indirect nocache
  http-request add-header Cookie {own}=%[req.cook(SRV)] if {{ req.cook(SRV) -m found }} !{{ req.cook({own}) -m found }}"
            ));
            return true;
        }
        let Some((name, pattern)) = application_cookie(pool) else { return false };
        // It has the attributes of the application's, so that it is sent as far, and for as long.
        let attributes = format!(
            r#"'res.hdrs,regsub("(?sm)\A(?:.*^(?i:set-cookie): *{pattern}=[^;\r]*([^\r]*))?.*",\1)'"#
        );
        let is_set = format!("{{ res.cook_cnt({name}) gt 0 }}");
        self.line(format_args!(
            "  cookie {own}
  ignore-persist if {{ req.cook_cnt({name}) eq 0 }}
  http-response set-var(txn.attributes) {attributes} if {is_set}
  http-response add-header Set-Cookie {own}=%[srv_name]%[var(txn.attributes)] if {is_set}"
        ));
        true
    }

    /// Release 0.5.0 put the member's name before the application's value, and browsers hold that still.
    pub(super) fn split_prefixed_cookies(&mut self) {
        for pool in &self.port.proxy.backends {
            let Some((name, pattern)) = application_cookie(pool) else { continue };
            let (own, has_prefix) =
                (own_cookie(pool), format!("{{ req.cook({name}) -m reg ^m[0-9]++~ }}"));
            self.line(format_args!(
                r"  http-request set-var(txn.member) req.cook({name}),field(1,~) if {has_prefix}
  http-request add-header Cookie {own}=%[var(txn.member)] if {has_prefix} !{{ req.cook({own}) -m found }}
  http-request replace-header Cookie '^((?:.*; *)?{pattern}=)m[0-9]++~(.*)' \1\2 if {has_prefix}"
            ));
        }
    }
}

fn own_cookie(pool: &Backend) -> String {
    format!("SRV{}", pool.pool.0)
}

/// Its name as the argument of a fetch, and as a regular expression.
fn application_cookie(pool: &Backend) -> Option<(String, String)> {
    let Some(Persistence::AppCookie(name)) = &pool.persistence else { return None };
    Some((text::argument(name)?, text::pattern(name)))
}
