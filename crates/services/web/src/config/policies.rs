//! A listener's L7 policies. HAProxy would run every redirect before it chose a pool, so here all are
//! `http-request` rules, in the tenant's order.

use meshgate_model::proxy::{Action, Comparison, Condition, Frontend, Policy, Subject};

use super::{
    Draft, backend_name,
    certificate::Fact,
    paths::{IS_ODD, Reading, is_about_path},
    pools_of, text,
};

/// How often a regular expression may backtrack over one value, for all of its starting places together.
const MAX_REGEX_STEPS: u32 = 50_000;

const REDIRECT_CODES: [u16; 5] = [301, 302, 303, 307, 308];

impl Draft<'_> {
    pub(super) fn policies(&mut self, frontend: &Frontend) {
        self.read_path(frontend);
        [Reading::Literal, Reading::Lenient]
            .into_iter()
            .for_each(|it| self.reject_by(frontend, it));
        let pools = Vec::from_iter(pools_of(&self.port.proxy, frontend).map(|it| it.pool));
        for (number, policy) in frontend.policies.iter().enumerate() {
            let all = self.conditions(number, policy, Reading::Normal, "");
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
            self.line(format_args!("  http-request {action} if{all}"));
            if matches!(policy.action, Action::Pool(_)) {
                self.line("  http-request allow if { var(txn.pool) -m found }");
            }
        }
    }

    /// Must come after all rules for requests.
    pub(super) fn choose_pool(&mut self, frontend: &Frontend) {
        if !frontend.policies.is_empty() {
            self.line("  use_backend %[var(txn.pool)] if { var(txn.pool) -m found }");
        }
    }

    /// Refuses a request whose first matching policy, by this reading of its path, rejects it.
    fn reject_by(&mut self, frontend: &Frontend, reading: Reading) {
        let last = frontend.policies.iter().rposition(|it| it.action == Action::Reject);
        let policies = &frontend.policies[..last.map_or(0, |it| it + 1)];
        if !policies.iter().flat_map(|it| &it.conditions).any(is_about_path) {
            return;
        }
        let passed = format!("txn.{}_passed", reading.name());
        let is_open = format!(" {IS_ODD} !{{ var({passed}) -m found }}");
        for (number, policy) in policies.iter().enumerate() {
            let all = self.conditions(number, policy, reading, &is_open);
            match policy.action {
                Action::Reject => self.line(format_args!("  http-request deny if{all}")),
                _ => self.line(format_args!("  http-request set-var({passed}) bool(1) if{all}")),
            }
        }
    }

    /// Defines a policy's ACLs. Returns the condition that `before` holds, and that the policy matches.
    fn conditions(
        &mut self,
        number: usize,
        policy: &Policy,
        reading: Reading,
        before: &str,
    ) -> String {
        let mut all = before.to_owned();
        for (at, condition) in policy.conditions.iter().enumerate() {
            let name = format!("{}{number}-{at}", reading.name());
            self.condition(&name, condition, reading, &all);
            if policy.action == Action::Reject {
                self.refuse_repeats(&name, condition, &all);
            }
            all += &format!(" {}{name}", if condition.is_inverted { "!" } else { "" });
        }
        if policy.conditions.is_empty() { " FALSE".into() } else { all }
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
    fn condition(&mut self, name: &str, condition: &Condition, reading: Reading, earlier: &str) {
        let comparisons = comparisons(condition, reading);
        if comparisons.is_empty() {
            return self.line(format_args!("  acl {name} always_false"));
        }
        let search = |value| format!("(?s:.*?)(?:{})", without_leading_wildcard(value));
        let bounded = |it: &str| text::word(&format!("(*LIMIT_MATCH={MAX_REGEX_STEPS})\\A{it}"));
        for (fetch, value) in &comparisons {
            let (method, pattern) = match (condition.subject, condition.comparison) {
                (Subject::HasCertificate, _) => ("int", "1".into()),
                (Subject::VerifyResult, _) => {
                    ("int", value.parse().unwrap_or(u32::MAX).to_string())
                }
                (_, Comparison::EqualTo) if value.is_empty() => ("len", "0".into()),
                (_, Comparison::EqualTo) => ("str", text::word(value)),
                (_, Comparison::StartsWith) => ("beg", text::word(value)),
                (_, Comparison::EndsWith) => ("end", text::word(value)),
                (_, Comparison::Contains) => ("sub", text::word(value)),
                (_, Comparison::Regex) => ("reg", bounded(&search(value))),
            };
            self.line(format_args!("  acl {name} {fetch} -m {method} -- {pattern}"));
        }
        // To HAProxy, a search that gives up has not matched, so a long path could get round a policy that rejects.
        // Its opposite gives up too, and the request is refused.
        if condition.comparison == Comparison::Regex {
            let (fetch, value) = &comparisons[0];
            let opposite = bounded(&format!("(?!{})", search(value)));
            self.line(format_args!("  acl {name}-present {fetch} -m found"));
            self.line(format_args!("  acl {name}-decided {fetch} -m reg -- {opposite}"));
            self.line(format_args!(
                "  http-request deny deny_status 400 if{earlier} {name}-present !{name}-decided !{name}"
            ));
        }
    }
}

/// Each fetch that a rule looks at, with the value to compare it with. The rule matches if one of them does.
fn comparisons(condition: &Condition, reading: Reading) -> Vec<(String, String)> {
    let Condition { subject, key, value, .. } = condition;
    let keyed = |all: &[&str]| {
        let key = text::argument(key);
        all.iter().filter_map(|fetch| Some(format!("{fetch}({})", key.as_ref()?))).collect()
    };
    let fetches: Vec<String> = match subject {
        Subject::Path => return reading.comparisons(condition),
        // With its dot and without.
        Subject::FileType => {
            let of_path = |(path, value): (String, String)| {
                let file_type = format!("{path},field(-1,/),regsub(^[^.]*+[.]?,.),field(-1,.)");
                ["", "."].map(|dot| (format!("{file_type},regsub(^,{dot})"), value.clone()))
            };
            return reading.comparisons(condition).into_iter().flat_map(of_path).collect();
        }
        // As it came, and without its port and the root's dot.
        Subject::HostName => ["", ",regsub([.]?+:[0-9]*+$|[.]$,)", ",regsub(:[0-9]*+$,)"]
            .map(|it| format!("req.fhdr(host){it} -i"))
            .into(),
        // Whole, and split at its commas.
        Subject::Header => keyed(&["req.fhdr", "req.hdr"]),
        Subject::Cookie => keyed(&["req.cook"]),
        Subject::HasCertificate | Subject::VerifyResult | Subject::DnField => {
            Vec::from_iter(Fact::of_rule(*subject, key).map(|it| format!("var({})", it.variable())))
        }
    };
    fetches.into_iter().map(|it| (it, value.clone())).collect()
}

/// A search means the same without it. With it, its steps would grow with the square of a value's length.
fn without_leading_wildcard(pattern: &str) -> String {
    let (flag, rest) = pattern.split_at(if pattern.starts_with("(?i)") { 4 } else { 0 });
    let shorter = [".*?", ".*", "(.*?)", "(.*)"].iter().find_map(|it| rest.strip_prefix(it));
    format!("{flag}{}", shorter.filter(|it| !it.starts_with(['*', '+', '?', '{'])).unwrap_or(rest))
}
