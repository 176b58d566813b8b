//! A listener's L7 policies. HAProxy would run every redirect before it chose a pool, so here all are
//! `http-request` rules, in the tenant's order.

use meshgate_model::proxy::{Action, Comparison, Condition, Frontend, Subject};

use super::{Draft, backend_name, pools_of, text};

/// How often a regular expression may backtrack over one value, for all of its starting places together.
const MAX_REGEX_STEPS: u32 = 50_000;

const REDIRECT_CODES: [u16; 5] = [301, 302, 303, 307, 308];

impl Draft<'_> {
    pub(super) fn policies(&mut self, frontend: &Frontend) {
        if frontend.policies.is_empty() {
            return;
        }
        let pools = Vec::from_iter(pools_of(&self.port.proxy, frontend).map(|it| it.pool));
        for (number, policy) in frontend.policies.iter().enumerate() {
            let mut all = String::new();
            for (at, condition) in policy.conditions.iter().enumerate() {
                let name = format!("r{number}-{at}");
                self.condition(&name, condition, &all);
                if policy.action == Action::Reject {
                    self.refuse_repeats(&name, condition, &all);
                }
                all += &format!(" {}{name}", if condition.is_inverted { "!" } else { "" });
            }
            let code = |it: &u16| if REDIRECT_CODES.contains(it) { *it } else { 302 };
            let action = match &policy.action {
                Action::Reject => "deny".into(),
                Action::Pool(pool) if pools.contains(pool) => {
                    format!("set-var(txn.pool) str({})", backend_name(frontend, *pool))
                }
                Action::Pool(_) => "set-var(txn.pool) str(nowhere)".into(),
                Action::RedirectTo(status, url) => {
                    format!("redirect location {} code {}", text::url_as_format(url), code(status))
                }
                Action::RedirectPrefix(status, url) => {
                    format!("redirect prefix {} code {}", text::url_as_format(url), code(status))
                }
            };
            self.line(format_args!(
                "  http-request {action} if{}",
                if all.is_empty() { " FALSE" } else { &all }
            ));
            if matches!(policy.action, Action::Pool(_)) {
                self.line("  http-request allow if { var(txn.pool) -m found }");
            }
        }
        self.line("  use_backend %[var(txn.pool)] if { var(txn.pool) -m found }");
    }

    /// HAProxy can tell only whether some value of a header or a cookie was searched to the end. So a second, harmless
    /// value would hide one that makes the search give up.
    fn refuse_repeats(&mut self, name: &str, condition: &Condition, earlier: &str) {
        let count = match condition.subject {
            _ if condition.comparison != Comparison::Regex || condition.is_inverted => return,
            Subject::Header => "req.fhdr_cnt",
            Subject::Cookie => "req.cook_cnt",
            _ => return,
        };
        if let Some(key) = text::argument(&condition.key) {
            self.line(format_args!("  acl {name}-repeated {count}({key}) -m int gt 1"));
            self.line(format_args!(
                "  http-request deny deny_status 400 if{earlier} {name}-repeated !{name}"
            ));
        }
    }

    /// Defines the ACL `name`. The policy's `earlier` conditions must hold for it to matter.
    fn condition(&mut self, name: &str, condition: &Condition, earlier: &str) {
        let Condition { subject, key, comparison, value, .. } = condition;
        let keyed = |all: &[&str]| {
            let key = text::argument(key);
            all.iter().filter_map(|fetch| Some(format!("{fetch}({})", key.as_ref()?))).collect()
        };
        let fetches: Vec<String> = match subject {
            Subject::HasCertificate => return self.line(format_args!("  acl {name} ssl_c_used")),
            Subject::VerifyResult => {
                let code = value.parse().unwrap_or(u32::MAX);
                return self.line(format_args!("  acl {name} ssl_c_verify -m int eq {code}"));
            }
            // With its port and without.
            Subject::HostName => {
                vec!["req.fhdr(host) -i".into(), "req.fhdr(host),regsub(:[0-9]++$,) -i".into()]
            }
            Subject::Path => vec!["path".into()],
            // With its dot and without.
            Subject::FileType => ["", "."]
                .map(|dot| {
                    format!("path,field(-1,/),regsub(^[^.]*+[.]?,.),field(-1,.),regsub(^,{dot})")
                })
                .into(),
            // Whole, and split at its commas.
            Subject::Header => keyed(&["req.fhdr", "req.hdr"]),
            Subject::Cookie => keyed(&["req.cook"]),
            Subject::DnField => keyed(&["ssl_c_s_dn"]),
        };
        let search = format!("(?s:.*?)(?:{})", without_leading_wildcard(value));
        let bounded = |it: &str| text::word(&format!("(*LIMIT_MATCH={MAX_REGEX_STEPS})\\A{it}"));
        let (method, pattern) = match comparison {
            Comparison::EqualTo if value.is_empty() => ("len", "0".into()),
            Comparison::EqualTo => ("str", text::word(value)),
            Comparison::StartsWith => ("beg", text::word(value)),
            Comparison::EndsWith => ("end", text::word(value)),
            Comparison::Contains => ("sub", text::word(value)),
            Comparison::Regex => ("reg", bounded(&search)),
        };
        if fetches.is_empty() {
            return self.line(format_args!("  acl {name} always_false"));
        }
        for fetch in &fetches {
            self.line(format_args!("  acl {name} {fetch} -m {method} -- {pattern}"));
        }
        // To HAProxy, a search that gives up has not matched, so a long path could get round a policy that rejects.
        // Its opposite gives up too, and the request is refused.
        if *comparison == Comparison::Regex {
            let (fetch, opposite) = (&fetches[0], bounded(&format!("(?!{search})")));
            self.line(format_args!("  acl {name}-present {fetch} -m found"));
            self.line(format_args!("  acl {name}-decided {fetch} -m reg -- {opposite}"));
            self.line(format_args!(
                "  http-request deny deny_status 400 if{earlier} {name}-present !{name}-decided !{name}"
            ));
        }
    }
}

/// A search means the same without it. With it, its steps would grow with the square of a value's length.
fn without_leading_wildcard(pattern: &str) -> String {
    let (flag, rest) = pattern.split_at(if pattern.starts_with("(?i)") { 4 } else { 0 });
    let shorter = [".*?", ".*", "(.*?)", "(.*)"].iter().find_map(|it| rest.strip_prefix(it));
    format!("{flag}{}", shorter.filter(|it| !it.starts_with(['*', '+', '?', '{'])).unwrap_or(rest))
}
