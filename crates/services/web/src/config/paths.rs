//! The spellings of a request's path. Rules compare its normal form, and the member gets it as it came.
//!
//! Members do not agree on what a path means. So a request is refused if any of their *readings* would get round a policy.

use meshgate_model::proxy::{Comparison, Condition, Frontend, Subject};

use super::Draft;

/// Holds for a path that may have several readings. Others take no further work.
pub const IS_ODD: &str = "{ var(txn.as_sent) -m found }";

/// What such a path contains.
const ODDITIES: [&str; 6] = ["%", "/.", "//", "\\", ";", "#"];

/// In each, `%61` is `a`, and `%c3` is `%C3`.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reading {
    /// By RFC 3986, 6.2.2, without the segments `.` and `..`. It alone chooses a pool or a redirect.
    Normal,
    /// With those segments, as most frameworks route.
    Literal,
    /// As file servers and servlets read it: `%2F`, `\` and `//` are `/`, `;` begins a segment's parameters, and all is decoded.
    Lenient,
}

impl Reading {
    pub fn name(self) -> &'static str {
        match self {
            Self::Normal => "normal",
            Self::Literal => "literal",
            Self::Lenient => "lenient",
        }
    }

    /// Each fetch that a rule compares, with the value to compare it with. It matches if one does.
    pub fn comparisons(self, condition: &Condition, rejects: bool) -> Vec<(String, String)> {
        let (fetch, value) = (format!("var(txn.{}_path)", self.name()), &condition.value);
        let spelled = |decodes: fn(u8) -> bool| match condition.comparison {
            Comparison::Regex => value.clone(),
            _ => respell(value, decodes),
        };
        // A search for an escape is one for that spelling: `%2e` does not stand for every dot.
        let is_search = condition.comparison == Comparison::Contains;
        let mut all =
            vec![(fetch.clone(), spelled(if is_search { |_| false } else { is_unreserved }))];
        if self == Self::Lenient && !(is_search && value.contains('%')) {
            all.push((format!("{fetch},url_dec"), spelled(|_| true)));
        }
        // Only where a match rejects may the path as it came overrule its readings.
        if rejects && !condition.is_inverted && ODDITIES.iter().any(|it| value.contains(it)) {
            all.push(("path".into(), value.clone()));
        }
        all
    }
}

pub fn is_about_path(condition: &Condition) -> bool {
    matches!(condition.subject, Subject::Path | Subject::FileType)
}

impl Draft<'_> {
    /// Sets each reading's variable, and leaves the request as it was.
    pub(super) fn read_path(&mut self, frontend: &Frontend) {
        if !frontend.policies.iter().flat_map(|it| &it.conditions).any(is_about_path) {
            return;
        }
        // HAProxy passes a target such as `x/../admin`, of which its path is only a part.
        self.line("  http-request deny deny_status 400 unless { url -m reg '^(/|[*]$|[a-zA-Z][a-zA-Z0-9+.-]*://)' }");
        let oddities = ODDITIES.map(super::text::word).join(" ");
        self.line(format_args!(
            "  http-request set-var(txn.as_sent) pathq if {{ path -m sub {oddities} }}"
        ));
        let without_dots = ["normalize-uri path-strip-dot", "normalize-uri path-strip-dotdot full"];
        let steps = [
            &[
                // HAProxy takes a condition only with `strict`, which would refuse a bare `%`.
                r#"set-pathq '%[path,regsub("%(?![0-9a-f]{2})",%25,gi)]'"#,
                "normalize-uri percent-decode-unreserved strict",
                "normalize-uri percent-to-uppercase strict",
                "set-var(txn.literal_path) path",
            ][..],
            &without_dots,
            &[
                "set-var(txn.normal_path) path",
                r"set-path '%[var(txn.literal_path),regsub(%2F|%5C|\x5c,/,g),regsub(\x23.*+|;[^/]*+,,g)]'",
                "normalize-uri path-merge-slashes",
            ],
            &without_dots,
            &["set-var(txn.lenient_path) path", "set-pathq %[var(txn.as_sent)]"],
        ];
        for step in steps.concat() {
            self.line(format_args!("  http-request {step} if {IS_ODD}"));
        }
        self.line(format_args!("  http-request set-var(txn.normal_path) path unless {IS_ODD}"));
    }

    /// Which segment `..` removes depends on just which of the other separators a member knows.
    pub(super) fn refuse_unclear_parents(&mut self) {
        let (path, separator) = ("var(txn.literal_path) -m reg", r"%2F|%5C|\x5c|;");
        self.line(format_args!(
            r"  http-request deny deny_status 400 if {{ {path} '(/|{separator})\.\.($|/|{separator})' }} {{ {path} '//|{separator}' }}"
        ));
    }
}

fn is_unreserved(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || b"-._~".contains(&byte)
}

/// Decodes the escapes of these bytes, and writes the others in upper case.
fn respell(value: &str, decodes: fn(u8) -> bool) -> String {
    let (mut spelled, mut rest) = (Vec::new(), value.as_bytes());
    while let Some((&first, after)) = rest.split_first() {
        let digit = |at: usize| char::from(*after.get(at)?).to_digit(16);
        let escaped = digit(0).zip(digit(1)).filter(|_| first == b'%');
        match escaped.map(|(high, low)| (16 * high + low) as u8) {
            Some(byte) if decodes(byte) => spelled.push(byte),
            Some(byte) => spelled.extend(format!("%{byte:02X}").bytes()),
            None => spelled.push(first),
        }
        rest = &after[escaped.map_or(0, |_| 2)..];
    }
    String::from_utf8_lossy(&spelled).into()
}
