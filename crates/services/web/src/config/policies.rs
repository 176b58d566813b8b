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

/// A name or an address, and perhaps a port of digits. Members differ in what they make of any other.
const HOST: &str = r"^([^:\[\]]*+|\[[0-9a-fA-F.]*+:[0-9a-fA-F:.]*+\])(:[0-9]*+)?$";

const REDIRECT_CODES: [u16; 5] = [301, 302, 303, 307, 308];

impl Draft<'_> {
    pub(super) fn policies(&mut self, frontend: &Frontend) {
        self.read_path(frontend);
        let conditions = || frontend.policies.iter().flat_map(|it| &it.conditions);
        if conditions().any(|it| it.subject == Subject::HostName) {
            self.line(format_args!(
                "  http-request deny deny_status 400 if {{ req.fhdr(host) -m found }} !{{ req.fhdr(host) -m reg '{HOST}' }}"
            ));
        }
        if conditions().any(is_about_path) {
            self.compare_readings(frontend);
        }
        let pools = Vec::from_iter(pools_of(&self.port.proxy, frontend).map(|it| it.pool));
        for (number, policy) in frontend.policies.iter().enumerate() {
            let all = self.conditions(("rule", number), policy, Reading::Normal, "");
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

    /// Refuses an odd path that is rejected in any reading, or whose normal form gets round another reading's policy.
    fn compare_readings(&mut self, frontend: &Frontend) {
        for reading in [Reading::Normal, Reading::Literal, Reading::Lenient] {
            let first = format!("txn.{}_policy", reading.name());
            let is_open = format!(" {IS_ODD} !{{ var({first}) -m found }}");
            for (number, policy) in frontend.policies.iter().enumerate() {
                let all = self.conditions(("first", number), policy, reading, &is_open);
                let action = match policy.action {
                    Action::Reject => "deny".into(),
                    // Ordinary paths have `//` or `;`, and the member of either pool may serve them.
                    Action::Pool(_) if reading == Reading::Lenient => {
                        format!("set-var({first}) int(0)")
                    }
                    _ => format!("set-var({first}) int({})", number + 1),
                };
                self.line(format_args!("  http-request {action} if{all}"));
            }
            self.line(format_args!("  http-request set-var({first}) int(0) if{is_open}"));
        }
        // Without a default pool, the policies also say what is not served at all.
        let least = if frontend.default_pool.is_some() { 1 } else { 0 };
        for (first, least) in [("var(txn.literal_policy)", least), ("var(txn.lenient_policy)", 1)] {
            self.line(format_args!(
                "  http-request deny deny_status 400 if {{ {first} -m int ge {least} }} !{{ {first},sub(txn.normal_policy) -m int eq 0 }}"
            ));
        }
        self.refuse_unclear_parents();
    }

    /// Defines a policy's ACLs. Returns the condition that `before` holds, and that the policy matches.
    fn conditions(
        &mut self,
        (pass, number): (&str, usize),
        policy: &Policy,
        reading: Reading,
        before: &str,
    ) -> String {
        let mut all = before.to_owned();
        for (at, condition) in policy.conditions.iter().enumerate() {
            let name = format!("{pass}-{}{number}-{at}", reading.name());
            let rejects = policy.action == Action::Reject;
            self.condition(&name, condition, &comparisons(condition, reading, rejects), &all);
            if rejects {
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
    fn condition(
        &mut self,
        name: &str,
        condition: &Condition,
        comparisons: &[(String, String)],
        earlier: &str,
    ) {
        if comparisons.is_empty() {
            return self.line(format_args!("  acl {name} always_false"));
        }
        let search = |value| format!("(?s:.*?)(?:{})", without_leading_wildcard(value));
        let bounded = |it: &str| text::word(&format!("(*LIMIT_MATCH={MAX_REGEX_STEPS})\\A{it}"));
        for (fetch, value) in comparisons {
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
fn comparisons(condition: &Condition, reading: Reading, rejects: bool) -> Vec<(String, String)> {
    let Condition { subject, key, value, .. } = condition;
    let keyed = |all: &[&str]| {
        let key = text::argument(key);
        all.iter().filter_map(|fetch| Some(format!("{fetch}({})", key.as_ref()?))).collect()
    };
    let fetches: Vec<String> = match subject {
        Subject::Path => return reading.comparisons(condition, rejects),
        // With its dot and without.
        Subject::FileType => {
            let of_path = |(path, value): (String, String)| {
                let trim = if reading == Reading::Lenient { ",regsub(/$,)" } else { "" };
                let file_type =
                    format!("{path}{trim},field(-1,/),regsub(^[^.]*+[.]?,.),field(-1,.)");
                ["", "."].map(|dot| (format!("{file_type},regsub(^,{dot})"), value.clone()))
            };
            return reading.comparisons(condition, rejects).into_iter().flat_map(of_path).collect();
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
