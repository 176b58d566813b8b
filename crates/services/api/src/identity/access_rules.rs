//! The access rules of an application credential. Keystone leaves it to each service to enforce them.

use serde::Deserialize;

/// A tenant chooses both the rules and the path. A request is denied once matching has taken this many steps.
const MAX_STEPS: usize = 1 << 20;

/// Allows one method on the paths that match a pattern.
#[derive(Deserialize)]
pub struct AccessRule {
    service: String,
    method: String,
    path: String,
}

/// `service` is a type in the catalog.
pub fn allow(rules: &[AccessRule], service: &str, method: &str, path: &str) -> bool {
    let mut steps = MAX_STEPS;
    let mut rules = rules.iter().filter(|rule| rule.service == service && rule.method == method);
    rules.any(|rule| matches(rule.path.as_bytes(), path.as_bytes(), &mut steps).unwrap_or(false))
}

/// `*` and `{name}` stand for a nonempty part of one segment, and `**` for anything.
fn matches(mut pattern: &[u8], path: &[u8], steps: &mut usize) -> Option<bool> {
    // Whether the pattern so far can end at each place in the path.
    let mut ends = vec![false; path.len() + 1];
    ends[0] = true;
    while let Some((piece, rest)) = next_piece(pattern) {
        *steps = steps.checked_sub(ends.len())?;
        let mut began = ends[0];
        ends[0] &= piece == Piece::Anything;
        for (at, &byte) in path.iter().enumerate() {
            let now = match piece {
                Piece::Byte(wanted) => began && byte == wanted,
                Piece::WithinSegment => (began || ends[at]) && byte != b'/',
                Piece::Anything => ends[at] || ends[at + 1],
            };
            began = std::mem::replace(&mut ends[at + 1], now);
        }
        if !ends.contains(&true) {
            return Some(false);
        }
        pattern = rest;
    }
    ends.last().copied()
}

#[derive(Clone, Copy, PartialEq)]
enum Piece {
    Byte(u8),
    WithinSegment,
    Anything,
}

fn next_piece(pattern: &[u8]) -> Option<(Piece, &[u8])> {
    Some(match pattern {
        [] => return None,
        [b'*', b'*', rest @ ..] => (Piece::Anything, rest),
        [b'*', rest @ ..] => (Piece::WithinSegment, rest),
        [b'{', rest @ ..] if let Some(end) = rest.iter().position(|&byte| byte == b'}') => {
            (Piece::WithinSegment, &rest[end + 1..])
        }
        [byte, rest @ ..] => (Piece::Byte(*byte), rest),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn allow(rules: &[AccessRule], method: &str, path: &str) -> bool {
        super::allow(rules, "network", method, path)
    }

    fn rule(service: &str, path: &str) -> AccessRule {
        AccessRule { service: service.into(), method: "GET".into(), path: path.into() }
    }

    #[test]
    fn wildcards_match_as_in_keystones_middleware() {
        for (pattern, path, expected) in [
            ("/v2.0/ports", "/v2.0/ports", true),
            ("/v2.0/ports", "/v2.0/ports/1", false),
            ("/v2.0/ports", "/v2x0/ports", false),
            ("/ports", "/v2.0/ports", false),
            ("/v2.0/ports/*", "/v2.0/ports/12", true),
            ("/v2.0/ports/*", "/v2.0/ports/", false),
            ("/v2.0/ports/*", "/v2.0/ports/1/tags", false),
            ("/v2.0/ports/{id}/tags", "/v2.0/ports/12/tags", true),
            ("/v2.0/*s/{id}", "/v2.0/subnets/1", true),
            ("/v2.0/ports**", "/v2.0/ports", true),
            ("/v2.0/**/tags", "/v2.0/ports/1/tags", true),
            ("/v2.0/**/tags", "/v2.0/ports/1/tags/a", false),
            ("/v2.0/**", "/meshgate/v1/hosts", false),
        ] {
            assert_eq!(
                allow(&[rule("network", pattern)], "GET", path),
                expected,
                "{pattern} {path}"
            );
        }
    }

    #[test]
    fn a_rule_allows_only_its_own_service_and_method() {
        assert!(!allow(&[rule("compute", "/**")], "GET", "/v2.0/ports"));
        assert!(!allow(&[rule("network", "/**")], "POST", "/v2.0/ports"));
        assert!(!allow(&[], "GET", "/v2.0/ports"));
    }

    #[test]
    fn rules_that_take_too_much_work_deny() {
        let rules = [rule("network", &"**a".repeat(70))];
        assert!(allow(&rules, "GET", &"a".repeat(100)));
        assert!(!allow(&rules, "GET", &"a".repeat(10_000)));
    }
}
