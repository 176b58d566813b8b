//! TLS from clients, and to members.

use std::{
    fs,
    io::{BufReader, Write},
    net::TcpStream,
    process::{Child, ChildStdout, Command, Stdio},
};

use meshgate_model::{HttpCheck, Id, proxy::*};
use meshgate_wire::proxy::secrets;

use crate::rig::*;

/// An authority, and what it has signed. It has revoked `thief`.
const CERTIFICATES: &str = "
    new='openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes'
    $new -subj /CN=ca -keyout ca.key -out ca.pem
    $new -subj /CN=other -keyout other.key -out other.pem
    for name in a.example b.example ann thief; do
        $new -subj /O=Shop/CN=$name -addext subjectAltName=DNS:$name -CA ca.pem -CAkey ca.key -keyout key -out $name
        cat key >> $name
    done
    printf '[ca]\ndefault_ca=own\n[own]\ndatabase=index\ndefault_md=sha256\ndefault_crl_days=9\n' > ca.cnf; touch index
    for what in '-revoke thief' '-gencrl -out crl'; do openssl ca -config ca.cnf -cert ca.pem -keyfile ca.key $what; done";

/// Puts it where the supervisor keeps what an API server has given.
fn secret(rig: &Rig, file: &str, content: Content) -> SecretRef {
    let id = meshgate_model::ObjectRef { id: Id(file.bytes().map(u64::from).sum()), ..PORT }.uuid();
    let (secret, folder) = (SecretRef { id, content }, rig.jail().join("secrets"));
    fs::create_dir_all(&folder).unwrap();
    fs::write(folder.join(secrets::name(secret)), fs::read(rig.dir.path().join(file)).unwrap())
        .unwrap();
    secret
}

fn tls(rig: &Rig, names: &[&str]) -> Tls {
    let identities = names.iter().map(|it| secret(rig, it, Content::Identity)).collect();
    let (versions, alpn) =
        (vec![TlsVersion::Tls12, TlsVersion::Tls13], vec![Alpn::Http2, Alpn::Http11]);
    Tls { identities, versions, alpn, ..Tls::default() }
}

fn browse(rig: &Rig, host: &str, flags: &str) -> String {
    rig.curl(&format!("--cacert ca.pem --resolve {host}:80:{PROXY} {flags} https://{host}:80/"))
}

/// A client's connection to port 80, which it keeps.
struct TlsClient(Child, BufReader<ChildStdout>);

impl TlsClient {
    fn new(rig: &Rig, flags: &str) -> Self {
        let mut command = Command::new("openssl");
        command.args(format!("s_client -quiet -connect {PROXY}:80 {flags}").split_whitespace());
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut child =
            meshgate_sys::die_with_parent(command.current_dir(&rig.dir)).spawn().unwrap();
        let answers = BufReader::new(child.stdout.take().unwrap());
        let mut client = Self(child, answers);
        assert!(client.get("").unwrap().contains("member"));
        client
    }

    fn get(&mut self, headers: &str) -> Option<String> {
        let request = format!("GET / HTTP/1.1\r\n{headers}\r\n");
        self.0.stdin.as_ref().unwrap().write_all(request.as_bytes()).ok()?;
        read_answer(&mut self.1)
    }
}

impl Drop for TlsClient {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn a_listener_ends_tls_as_it_is_told_and_checks_clients() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.sh(CERTIFICATES);
    let hsts = Some(Hsts { max_age: 9, include_subdomains: true, preload: false });
    let mut end = Termination {
        tls: tls(&rig, &["a.example", "b.example"]),
        requires_certificate: false,
        hsts,
    };
    end.tls.authorities = Some(secret(&rig, "ca.pem", Content::Authorities));
    end.tls.revocations = Some(secret(&rig, "crl", Content::Revocations));
    end.tls.ciphers = vec!["ECDHE-ECDSA-AES128-GCM-SHA256".into(), "TLS_AES_128_GCM_SHA256".into()];
    (rig.frontend().tls, rig.frontend().headers) = (Some(end), Header::ALL.to_vec());
    let conditions = vec![
        rule(Subject::HasCertificate, "", Comparison::EqualTo, "True"),
        rule(Subject::VerifyResult, "", Comparison::EqualTo, "0"),
        rule(Subject::DnField, "CN", Comparison::Regex, "^an+$"),
    ];
    rig.frontend().policies = vec![Policy { conditions, action: Action::Pool(Id(2)) }];
    rig.serve();
    for host in ["a.example", "b.example"] {
        let answer = browse(&rig, host, "-H 'X-SSL-Client-CN: \"ann\"'");
        assert!(answer.starts_with("http/2 200") && answer.contains("member 11"), "{answer}");
        assert!(
            answer.contains("max-age=9; includesubdomains\r") && !answer.contains("ann"),
            "{answer}"
        );
    }
    let answer = browse(&rig, "a.example", "--cert ann");
    assert!(
        answer.contains("member 21") && answer.contains("x-ssl-client-dn: /o=shop/cn=ann\r"),
        "{answer}"
    );
    let works = |rig: &Rig, flags| browse(rig, "a.example", flags).contains("member");
    assert!(!works(&rig, "--cert thief") && !works(&rig, "--cert other.pem --key other.key"));
    assert!(
        works(&rig, "--tls-max 1.2")
            && !works(&rig, "--tls-max 1.2 --ciphers ECDHE-ECDSA-AES256-GCM-SHA384")
    );

    let end = rig.frontend().tls.as_mut().unwrap();
    (end.requires_certificate, end.tls.versions) = (true, vec![TlsVersion::Tls13]);
    end.tls.identities.pop();
    rig.serve();
    assert!(
        works(&rig, "--cert ann") && !works(&rig, "") && !works(&rig, "--cert ann --tls-max 1.2")
    );
    assert_eq!(fs::read_dir(rig.jail().join("secrets")).unwrap().count(), 3);

    let end = rig.frontend().tls.as_mut().unwrap();
    (end.tls.versions, end.tls.ciphers) = (TlsVersion::ALL.to_vec(), Vec::new());
    rig.serve();
    assert!(works(&rig, "--cert ann --tls-max 1.0 --ciphers DEFAULT@SECLEVEL=0 --http1.1"));
}

#[test]
fn a_pool_speaks_tls_to_members_and_checks_them() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.sh(CERTIFICATES);
    let mut command = Command::new("openssl");
    command.args(
        "s_server -quiet -verify_quiet -www -accept 8443 -cert a.example -CAfile ca.pem -Verify 1"
            .split(' '),
    );
    let mut member = meshgate_sys::die_with_parent(command.current_dir(&rig.dir)).spawn().unwrap();
    wait("the member", || TcpStream::connect(("127.0.0.1", 8443)).ok());
    rig.pool().servers[0].via.set_port(8443);
    let authorities = Some(secret(&rig, "ca.pem", Content::Authorities));
    rig.pool().tls = Some(Tls { authorities, ..tls(&rig, &["ann"]) });
    let http = HttpCheck {
        method: "GET".into(),
        path: "/".into(),
        host: Some("a".into()),
        statuses: vec![(200, 200)],
    };
    rig.pool().check = Some(Check {
        is_tls: true,
        http: Some(http),
        delay_s: 600,
        timeout_s: 60,
        rise: 1,
        fall: 1,
    });
    rig.serve();
    assert_eq!(rig.report("the check", |it| it.unchecked.is_empty()).failing, []);
    assert!(rig.curl(PROXY).contains("subject: o=shop, cn=ann"));

    // The member is asked for the name that the client asked for, and has only one.
    let end = tls(&rig, &["a.example", "b.example"]);
    rig.frontend().tls = Some(Termination { tls: end, ..Termination::default() });
    rig.serve();
    assert!(browse(&rig, "b.example", "").starts_with("http/2 503"));
    assert!(browse(&rig, "a.example", "").starts_with("http/2 200"));
    rig.frontend().tls = None;

    let other = secret(&rig, "other.pem", Content::Authorities);
    rig.pool().tls.as_mut().unwrap().authorities = Some(other);
    rig.serve();
    assert_eq!(who("/", ""), 503);
    rig.report("a failed check", |it| it.failing == [Id(11)]);
    member.kill().and_then(|()| member.wait()).unwrap();
}

#[test]
fn an_idle_connection_is_served_once_certificates_are_optional_and_refused_once_they_are_required()
{
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.sh(CERTIFICATES);
    rig.serve();
    let mut idle = [(); 2].map(|()| Client::new());
    idle.iter_mut().for_each(|it| assert_eq!(source_of(&it.get("/", "")), 11));
    let authorities = Some(secret(&rig, "ca.pem", Content::Authorities));
    let tls = Tls { authorities, ..tls(&rig, &["a.example"]) };
    let has_certificate = rule(Subject::HasCertificate, "", Comparison::EqualTo, "True");
    rig.frontend().policies = vec![policy(has_certificate, Action::Pool(Id(2)))];
    let rounds = [(false, Some(11)), (true, None)];
    for (client, (requires_certificate, wanted)) in idle.iter_mut().zip(rounds) {
        rig.frontend().tls =
            Some(Termination { tls: tls.clone(), requires_certificate, hsts: None });
        rig.serve();
        assert_eq!(client.try_get("/", "").as_deref().map(source_of), wanted);
    }
}

#[test]
fn no_session_of_an_open_listener_passes_one_that_demands_a_certificate() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.sh(CERTIFICATES);
    let open = Termination { tls: tls(&rig, &["a.example"]), ..Termination::default() };
    let mut guarded = Termination { requires_certificate: true, ..open.clone() };
    guarded.tls.authorities = Some(secret(&rig, "ca.pem", Content::Authorities));
    rig.frontend().tls = Some(open);
    let office =
        Frontend { listener: Id(6), port: 81, tls: Some(guarded), ..rig.frontend().clone() };
    rig.port.proxy.frontends.push(office);
    rig.serve();
    let is_served = |port: u16, flags: &str| {
        let request = r"printf 'GET / HTTP/1.0\r\n\r\n'";
        rig.sh(&format!("{request} | openssl s_client -quiet -connect {PROXY}:{port} {flags}"))
            .contains("member")
    };
    for version in ["-tls1_2 -no_ticket", "-tls1_2", "-tls1_3"] {
        assert!(is_served(81, &format!("{version} -cert ann")));
        assert!(is_served(80, &format!("{version} -sess_out session")));
        assert!(!is_served(81, &format!("{version} -sess_in session")), "{version}");
    }
}

#[test]
fn a_kept_connection_with_a_certificate_is_judged_by_the_newest_config() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.sh(CERTIFICATES);
    let authorities = Some(secret(&rig, "ca.pem", Content::Authorities));
    let tls = Tls { authorities, ..tls(&rig, &["a.example"]) };
    let hsts = |max_age| Some(Hsts { max_age, ..Hsts::default() });
    rig.frontend().tls = Some(Termination { tls, requires_certificate: false, hsts: hsts(9) });
    let named = |key, name| rule(Subject::DnField, key, Comparison::EqualTo, name);
    rig.frontend().policies = vec![policy(named("CN", "nobody"), Action::Reject)];
    rig.serve();
    let [mut ann, mut thief, mut stranger, mut unknown, mut revoked] =
        ["-cert ann", "-cert thief", "", "-cert ann", "-cert thief"]
            .map(|it| TlsClient::new(&rig, it));

    rig.frontend().policies = vec![
        policy(named("CN", "thief"), Action::Reject),
        policy(named("CN", "ann"), Action::Pool(Id(2))),
    ];
    rig.frontend().headers = Header::ALL.to_vec();
    rig.frontend().tls.as_mut().unwrap().hsts = hsts(0);
    rig.serve();
    let as_ann = "x-meshgate-client-field434e: YW5u\r\n";
    let answer = ann.get("").unwrap();
    for wanted in
        ["member 21", "dn: /O=Shop/CN=ann\r", "has-cert: 1\r", "verify: 0\r", "max-age=0\r"]
    {
        assert!(answer.contains(wanted) && !answer.contains("meshgate"), "{wanted} in {answer}");
    }
    assert_eq!(source_of(&thief.get(as_ann).unwrap()), 403);
    let answer = stranger.get(as_ann).unwrap();
    assert!(answer.contains("member 11") && answer.contains("has-cert: 0\r"), "{answer}");

    // The process that has verified it knows neither this field nor these revocations.
    rig.frontend().policies = vec![policy(named("O", "Shop"), Action::Reject)];
    rig.serve();
    assert_eq!(unknown.get("x-meshgate-client-field4f: YW5u\r\n"), None);
    rig.frontend().policies.clear();
    let revocations = Some(secret(&rig, "crl", Content::Revocations));
    rig.frontend().tls.as_mut().unwrap().tls.revocations = revocations;
    rig.serve();
    assert_eq!(revoked.get(""), None);
}

#[test]
fn no_version_or_cipher_is_spoken_that_was_left_out() {
    use TlsVersion::*;
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.sh(CERTIFICATES);
    let (old, new) = ("ECDHE-ECDSA-AES128-SHA", "TLS_AES_128_GCM_SHA256");
    for (versions, ciphers, spoken) in [
        (&[Tls12, Tls13][..], &[old, new][..], [true, true]),
        (&[Tls12, Tls13], &[new], [false, true]),
        (&[Tls12, Tls13], &[old], [true, true]),
        (&[Tls12], &[old, new], [true, false]),
        (&[Tls11, Tls13], &[old, new], [false, true]),
    ] {
        let ciphers = ciphers.iter().map(|&it| it.into()).collect();
        let tls = Tls { versions: versions.into(), ciphers, ..tls(&rig, &["a.example"]) };
        rig.frontend().tls = Some(Termination { tls, ..Termination::default() });
        rig.serve();
        let works =
            |flags| browse(&rig, "a.example", &format!("--http1.1 {flags}")).contains("member");
        assert_eq!(["--tlsv1.2 --tls-max 1.2", "--tlsv1.3"].map(works), spoken, "{versions:?}");
    }
}

#[test]
fn a_cipher_with_dhe_is_spoken_but_not_preferred() {
    let Some(mut rig) = Rig::new().map(Rig::with_site) else { return };
    rig.sh("openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=a -keyout key -out rsa; cat key >> rsa");
    let (slow, fast) = ("DHE-RSA-AES256-GCM-SHA384", "ECDHE-RSA-AES128-GCM-SHA256");
    for (ciphers, chosen) in [(vec![slow.into()], slow), (vec![slow.into(), fast.into()], fast)] {
        let tls = Tls { ciphers, versions: vec![TlsVersion::Tls12], ..tls(&rig, &["rsa"]) };
        rig.frontend().tls = Some(Termination { tls, ..Termination::default() });
        rig.serve();
        let said = rig
            .sh(&format!("openssl s_client -connect {PROXY}:80 -cipher {slow}:{fast} </dev/null"));
        assert!(said.contains(&format!("Cipher is {chosen}")), "{said}");
    }
}
