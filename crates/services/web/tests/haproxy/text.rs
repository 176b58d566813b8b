//! L7 policies, and a tenant's text in them.

use meshgate_model::{HttpCheck, Id, proxy::*};

use crate::rig::*;

const ODD: [&str; 20] = [
    "a b",
    "-i",
    "--",
    "-f /config/haproxy.cfg",
    "#x",
    "\"",
    "'",
    "\\",
    "\\x41",
    "$HOME",
    "\"${HOME}\"",
    "%[src]",
    "%",
    "%%",
    "{ x }",
    "if TRUE",
    "a,b)",
    "or !",
    "é☃",
    ".*",
];

#[test]
fn the_first_policy_that_matches_decides_whatever_its_action() {
    use {Comparison::*, Subject::*};
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    let (other, moved) =
        (Action::Pool(Id(2)), |code| Action::RedirectTo(code, "https://b.example/".into()));
    let both = vec![
        rule(Cookie, "beta", EqualTo, "1"),
        Condition { is_inverted: true, ..rule(Header, "X-Staff", Contains, "yes") },
    ];
    rig.frontend().policies = vec![
        policy(rule(Path, "", StartsWith, "/admin/open"), other.clone()),
        policy(rule(Path, "", StartsWith, "/admin"), Action::Reject),
        policy(
            rule(HostName, "", EqualTo, "Old.example"),
            Action::RedirectPrefix(301, "https://new.example".into()),
        ),
        policy(rule(FileType, "", EqualTo, "jpg"), moved(303)),
        policy(rule(FileType, "", Regex, r"^\.(png|gif)$"), moved(307)),
        Policy { conditions: both, action: moved(308) },
        policy(rule(Path, "", Regex, "v[0-9]+/|^/latest$"), other),
        policy(rule(Header, "Accept", EqualTo, "b/b"), moved(302)),
        policy(rule(Path, "", EndsWith, "/gone"), Action::Pool(Id(9))),
    ];
    rig.serve();
    for (path, headers, wanted) in [
        ("/", "", 11),
        ("/admin/open", "Host: old.example\r\n", 21),
        ("/admin/a.jpg", "", 403),
        ("/", "Host: OLD.example:80\r\n", 301),
        ("/", "Host: old.example.org\r\n", 11),
        ("/a.b/c.d.jpg?x.y", "", 303),
        ("/jpg", "", 11),
        ("/a.jpg/b", "", 11),
        ("/a.gif", "", 307),
        ("/", "Cookie: a=2; beta=1\r\n", 308),
        ("/", "Cookie: beta=1\r\nx-staff: oh yes\r\n", 11),
        ("/api/v22/x", "", 21),
        ("/latest", "", 21),
        ("/x/latest", "", 11),
        ("/", "Accept: a/a, b/b\r\n", 302),
        ("/is/gone", "", 503),
    ] {
        assert_eq!(who(path, headers), wanted, "{path} {headers}");
    }
    let answer = Client::new().get("/cart?a=1", "Host: old.example\r\n");
    assert!(answer.contains("location: https://new.example/cart?a=1\r\n"), "{answer}");
}

#[test]
fn odd_text_means_only_itself() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    let key = |number: usize| format!("X!#$%&'*+-.^_`|~{number}");
    let comparisons =
        [Comparison::EqualTo, Comparison::StartsWith, Comparison::EndsWith, Comparison::Contains];
    for (number, text) in ODD.into_iter().enumerate() {
        let condition = rule(Subject::Header, &key(number), comparisons[number % 4], text);
        let redirect = if number % 2 == 0 { Action::RedirectTo } else { Action::RedirectPrefix };
        rig.frontend().policies.push(policy(condition, redirect(302, format!("http://a/{text}"))));
    }
    // The API refuses these.
    let line = "x\n  http-request deny\n";
    for (key, value) in [(line, "x"), ("a) -m found #", "x"), ("", "x"), ("a", line), ("a", "x\0")]
    {
        for subject in [Subject::Header, Subject::Cookie, Subject::DnField] {
            let action = Action::RedirectTo(1, line.into());
            rig.frontend()
                .policies
                .push(policy(rule(subject, key, Comparison::EqualTo, value), action));
        }
    }
    rig.pool().persistence = Some(Persistence::AppCookie(line.into()));
    let http = HttpCheck {
        method: line.into(),
        path: line.into(),
        host: Some(format!("%[{line}")),
        statuses: vec![(200, 599)],
    };
    rig.pool().check =
        Some(Check { http: Some(http), timeout_s: 60, delay_s: 60, ..Check::default() });
    rig.serve();
    rig.report("the check", |it| it.unchecked.is_empty());
    assert_eq!(who("/", "a: x\r\nCookie: a=x\r\n"), 11);
    for (number, text) in ODD.into_iter().enumerate() {
        assert_eq!(who("/", &format!("{}: plain\r\n", key(number))), 11, "{text}");
        let answer = Client::new().get("/p", &format!("{}: {text}\r\n", key(number)));
        let url = text.replace(' ', "%20").replace("é☃", "%C3%A9%E2%98%83");
        let wanted = format!("location: http://a/{url}{}\r\n", ["", "/p"][number % 2]);
        assert!(answer.contains(&wanted), "{text}: {answer}");
    }
}

#[test]
fn a_regular_expression_that_would_run_away_refuses_the_request() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.frontend().policies =
        vec![policy(rule(Subject::Path, "", Comparison::Regex, "^/(a+)+$|secret"), Action::Reject)];
    let ordinary = rule(Subject::Path, "", Comparison::Regex, r"(?i)(.*)\.(jpg|png)$");
    rig.frontend().policies.push(policy(ordinary, Action::Reject));
    for subject in [Subject::Header, Subject::Cookie] {
        let condition = rule(subject, "k", Comparison::Regex, "^(a+)+$|bad");
        rig.frontend().policies.push(policy(condition, Action::Reject));
    }
    rig.serve();
    let padded = "a".repeat(30) + "_bad";
    assert_eq!(who("/", &format!("k: {padded}\r\nk: x\r\n")), 400);
    assert_eq!(who("/", &format!("Cookie: k={padded}; k=x\r\n")), 400);
    assert_eq!(who("/", "k: x\r\nCookie: k=x\r\n"), 11);
    assert_eq!(who("/b.JPG", ""), 403);
    let long = "b".repeat(12_000);
    assert_eq!(
        [who("/aaa", ""), who(&format!("/{long}/secret"), ""), who(&format!("/{long}"), "")],
        [403, 403, 11]
    );
    assert_eq!(who(&format!("/{}/secret", "a".repeat(22)), ""), 400);
}

#[test]
fn no_spelling_of_a_path_or_a_host_passes_a_policy_and_the_member_gets_it_as_it_came() {
    use {Comparison::*, Subject::*};
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    let rejected = [
        rule(Path, "", StartsWith, "/admin"),
        rule(Path, "", EqualTo, "/caf%c3%a9"),
        rule(Path, "", EqualTo, "/%7Eroot"),
        rule(Path, "", StartsWith, "/@me"),
        rule(Path, "", Regex, "^/v[0-9]/keys$"),
        rule(Path, "", Contains, "%2ebak"),
        rule(FileType, "", EqualTo, "sql"),
        rule(HostName, "", EqualTo, "admin.example"),
    ];
    let open = policy(rule(Path, "", StartsWith, "/admin/open"), Action::Pool(Id(2)));
    rig.frontend().policies.push(open);
    rig.frontend().policies.extend(rejected.map(|it| policy(it, Action::Reject)));
    rig.serve();
    let refused = r"/%61dmin /./admin /open/../admin /../admin /open/%2e%2E/admin //admin /%2fadmin /\admin
        /x/..%2Fadmin /x/..;a/admin /;a/admin /admin/../x /admin/open/../x /admin/x/../open /x//../admin
        /caf%C3%A9 /~root /%40me /v1/%6beys /v1//keys /a%2ebak /a.s%71l /a.sql;b http://a/%61dmin";
    for path in refused.split_whitespace() {
        assert_eq!(who(path, "Host: a\r\n"), 403, "{path}");
    }
    for host in ["admin.example.", "admin.example:", "ADMIN.example.:80"] {
        assert_eq!(who("/", &format!("Host: {host}\r\n")), 403, "{host}");
    }
    for (path, member) in [
        ("/admin/%6fpen/a%2fb?%61=/../%zz", 21),
        ("/./admin/open", 21),
        ("/a/../b/%c3%a9?", 11),
        ("/b//c;d", 11),
        ("/100%", 11),
        ("/a.bak", 11),
        ("/%2561dmin", 11),
    ] {
        let answer = Client::new().get(path, "");
        assert!(answer.contains(&format!("member {member}\nGET {path} HTTP")), "{answer}");
    }

    let others = Condition { is_inverted: true, ..rule(Path, "", StartsWith, "/open/") };
    rig.frontend().policies = vec![policy(others, Action::Reject)];
    rig.serve();
    let paths = ["/open/../x", "/open/..%2fx", "/x/../open/", "/%6fpen/a%20b", "/open/100%"];
    assert_eq!(paths.map(|it| who(it, "")), [403, 403, 403, 11, 11]);
}

#[test]
fn a_path_or_a_host_that_members_read_differently_gets_round_no_policy() {
    use {Comparison::*, Subject::*};
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    let below = |prefix| rule(Path, "", StartsWith, prefix);
    rig.frontend().policies = vec![
        policy(below("/.well-known/"), Action::Pool(Id(2))),
        policy(below("/admin"), Action::Reject),
        policy(below("/staff"), Action::RedirectTo(302, "https://login.example/".into())),
        policy(rule(FileType, "", EqualTo, "sql"), Action::Reject),
        policy(rule(HostName, "", EqualTo, "admin.example"), Action::Reject),
    ];
    rig.serve();
    for (paths, wanted) in [
        ("/.well-known/../admin /db.sql/. /db.sql%2F", 403),
        (r"/staff/../x //staff /a%5Cb/..%2Fadmin /a%2Fb\..\admin x/../admin", 400),
        ("/x/../staff /%73taff /staff//a", 302),
        ("/.well-known/a /x/../.well-known/a", 21),
    ] {
        paths.split(' ').for_each(|it| assert_eq!(who(it, ""), wanted, "{it}"));
    }
    let hosts = ["admin.example:x", "[admin.example]:80", "[fd09::1]:80", "10.9.0.1", "a_b:"];
    assert_eq!(hosts.map(|it| who("/", &format!("Host: {it}\r\n"))), [400, 400, 11, 11, 11]);

    rig.frontend().default_pool = None;
    rig.serve();
    assert_eq!(["/x/../.well-known/a", "/.well-known/%61"].map(|it| who(it, "")), [400, 21]);
}

#[test]
fn a_listener_with_the_most_policies_serves() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    let path = |it| rule(Subject::Path, "", Comparison::Regex, &format!("^/{it}$"));
    rig.frontend().policies = (0..256).map(|it| policy(path(it), Action::Reject)).collect();
    rig.serve();
    assert_eq!(["/255", "//255", "/256"].map(|it| who(it, "")), [403, 403, 11]);
}
