//! `found`, `token`, `join` and `renew`. `make test-packages` runs them under systemd.

use std::fs;
use std::net::TcpStream;
use std::time::{Duration, SystemTime};

use meshgate_issuer::{Grant, Kind, Token};
use meshgate_pki::{Authority, Certified, Credentials, Secret};

use crate::cloud::eventually;
use crate::machines::{Machine, has_own_network};

const DAY: Duration = Duration::from_hours(24);

fn secret_of(founder: &Machine) -> Secret {
    Secret::load(&founder.path("secret")).unwrap()
}

#[test]
fn three_control_machines_and_a_host_make_a_healthy_cloud() {
    let [mut first, mut second, mut third, mut host, late] = [(); 5].map(|()| Machine::new());
    let flags = "--api-servers control-0,control-1";
    let printed = first.found(&[&second, &third], &format!("{flags} --no-wait")).expect(0, &[]).out;
    let tokens = Vec::from_iter(printed.split_whitespace().filter(|it| it.starts_with("mgjoin")));
    first.start(&["issuer", "store", "relay", "api"]);

    late.join(tokens[0]).expect(4, &["CONTROL has control-1 at"]);
    second.join(tokens[0]).expect(0, &["control-1 has joined"]);
    third.join(tokens[1]).expect(0, &["control-2 has joined"]);
    let in_its_place = |token| late.run(&format!("join {token} --address {}", second.address));
    in_its_place(first.token("control-1 --role control")).expect(4, &["has joined already"]);
    assert!(late.names().is_empty());
    in_its_place(first.token("control-1 --role control --replace")).expect(0, &["has joined"]);
    assert_eq!(third.names(), ["meshgate.env", "relay", "store"]);
    assert!(!second.path("secret").exists());

    second.start(&["store", "relay", "api"]);
    third.start(&["store", "relay"]);
    first.found(&[&second, &third], flags).expect(0, &["The cloud is founded."]);
    first.found(&[&second, &third], flags).expect(0, &["founded already"]);
    first.run("token control-1 --role control").expect(4, &["--replace"]);

    fs::write(first.path("meshgate.env"), first.read("meshgate.env") + "TUNNEL_PORT=6181").unwrap();
    host.join(&first.token("host-0")).expect(0, &["host-0 has joined"]);
    assert_eq!(host.names(), ["host", "meshgate.env"]);
    assert!(!host.read("meshgate.env").contains("API_FLAGS"));
    host.start(&["host"]);
    eventually("all is well", || second.run("status").code == Some(0));
    second.run("fleet").expect(0, &["host-0", ":6181"]);
}

#[test]
fn a_control_machine_that_lacks_a_roles_credentials_gets_them_with_a_replace_token() {
    let [mut first, second] = [(); 2].map(|()| Machine::new());
    first.found(&[&second], "--stores control-0 --no-wait").expect(0, &[]);
    first.start(&["issuer"]);
    second.join(&first.token("control-1 --role control")).expect(0, &["has joined, at"]);
    fs::remove_dir_all(second.path("relay")).unwrap();
    let token = first.token("control-1 --role control --replace");
    second.join(&token).expect(0, &["has joined, at"]);
    assert!(second.path("relay/credentials/cert.pem").exists());
    second.join(&token).expect(0, &["has joined already"]);
}

#[test]
fn the_units_start_on_ipv6_addresses() {
    // The units' ports are fixed, and there is only one such loopback address.
    if !has_own_network(&[]) {
        return;
    }
    let (founder, mut host) = (Machine::founder_at("::1"), Machine::new());
    let join = format!("join {}", founder.token("host-0"));
    host.run(&join).expect(0, &["host-0 has joined, at ::1"]);
    host.run(&join).expect(0, &["has joined already"]);
    host.start(&["host"]);
    eventually("all is well", || founder.run("status").code == Some(0));
    founder.run("fleet").expect(0, &["[::1]:6081"]);
}

#[test]
fn a_token_gives_each_of_its_names_once_in_its_own_role() {
    let (founder, [one, two]) = (Machine::founder(), [(); 2].map(|()| Machine::new()));
    let (token, spare) = (founder.token("host-0 host-1"), founder.token("host-0 --role gateway"));
    let as_host_0 = format!("{token} --name host-0");
    one.join(&as_host_0).expect(0, &["host-0 has joined, at"]);
    let key = one.read("host/credentials/key.pem");
    one.join(&as_host_0).expect(0, &["has joined already"]);
    assert_eq!(one.read("host/credentials/key.pem"), key);

    let fleet = founder.run("fleet").out;
    let edited = |edit: fn(&mut Grant)| {
        let mut token: Token = token.parse().unwrap();
        edit(&mut token.grant);
        token
    };
    let refused = |token: Token, name, why| {
        two.join(&format!("{} --name {name}", token.to_text().unwrap())).expect(4, &[why]);
    };
    refused(edited(|_| ()), "host-2", "is for host-0, host-1");
    refused(edited(|it| _ = it.names.insert("host-2".into(), 0)), "host-2", "was not made with");
    refused(edited(|it| it.kind = Kind::Gateway), "host-1", "was not made with");
    let expired = Token::new(edited(|it| it.expires -= DAY).grant, &secret_of(&founder));
    refused(expired.unwrap(), "host-1", "has expired");
    two.join(&as_host_0).expect(4, &["host-0 has joined already"]);
    two.join(&spare).expect(4, &["host-0 has joined already"]);
    two.join(&token[..100]).expect(4, &["cut short"]);
    let at_its_address = format!("join {token} --name host-1 --address {}", one.address);
    two.run(&at_its_address).expect(4, &["host-0 has joined already"]);
    founder.run("token host-0").expect(4, &["retire it first"]);
    assert_eq!((two.names(), founder.run("fleet").out), (Vec::new(), fleet));

    founder.run("retire host-0").expect(0, &[]);
    one.join(&as_host_0).expect(4, &["host-0 has been retired"]);
    two.join(&as_host_0).expect(4, &["retired since this token was made"]);
    one.join(&founder.token("host-0")).expect(0, &["host-0 has joined, at"]);
    assert_ne!(one.read("host/credentials/key.pem"), key);
}

#[test]
fn a_join_whose_answer_was_lost_can_be_repeated() {
    let (founder, host) = (Machine::founder(), Machine::new());
    let token = founder.token("host-0");
    for _ in 0..2 {
        fs::write(host.path("joining"), "the seed of its keys").unwrap();
        host.join(&token).expect(0, &["host-0 has joined, at"]);
        fs::remove_dir_all(host.path("host")).unwrap();
    }
}

#[test]
fn a_renamed_machine_joins_by_its_new_name() {
    let (founder, host) = (Machine::founder(), Machine::new());
    host.join(&founder.token("host-0")).expect(0, &[]);
    eventually("it is retired", || founder.run("retire host-0").code == Some(0));
    fs::write(host.path("meshgate.env"), host.read("meshgate.env").replace("=host-0", "=host-7"))
        .unwrap();
    host.join(&founder.token("host-7")).expect(0, &["host-7 has joined, at"]);
    founder.run("fleet").expect(0, &["host-7"]);
}

#[test]
fn a_machine_gives_its_token_to_no_other_clouds_issuer() {
    let (mut founder, host) = (Machine::founder(), Machine::new());
    let token = founder.token("host-0");
    founder.stop("issuer");
    fs::write(founder.path("secret"), "another cloud's").unwrap();
    founder.start(&["issuer"]);
    host.join(&token).expect(3, &["has not proved to be this cloud's issuer"]);
    assert!(host.names().is_empty() && !founder.read("logs/issuer").contains("host-0"));
}

/// What the API server shows to a client that verifies its address.
fn shown_by_api(machine: &Machine) -> Certified {
    let tls = meshgate_pki::client_config_trusting(&machine.path("ca.pem")).unwrap();
    let name = machine.address.clone().try_into().unwrap();
    let mut tls = rustls::ClientConnection::new(tls, name).unwrap();
    tls.complete_io(&mut TcpStream::connect((&*machine.address, 9696)).unwrap()).unwrap();
    Certified::read(tls.peer_certificates().unwrap()).unwrap()
}

#[test]
fn certificates_are_renewed_without_a_restart_until_their_machine_is_retired() {
    let (founder, [host, successor]) = (Machine::founder(), [(); 2].map(|()| Machine::new()));
    host.join(&founder.token("host-0")).expect(0, &[]);
    let authority = |issued| Authority::fleet(&secret_of(&founder)).unwrap().valid(issued, 30);
    let (now, folder) = (SystemTime::now(), host.path("host/credentials"));
    let date = |at| authority(at).issue_agent("host-0", 0).unwrap().save(&folder).unwrap();
    date(now - 31 * DAY);
    host.run("renew").expect(4, &["it has expired"]);
    date(now + DAY);
    host.run("renew").expect(4, &["clock is behind"]);
    date(now - 20 * DAY);
    let in_use = Credentials::load(&folder).unwrap();
    let before = in_use.expires_at();
    host.run("renew").expect(0, &["Renewed host/credentials"]);
    assert_eq!((in_use.expires_at() - before) / DAY.as_secs(), 20);

    let names = [founder.address.clone(), "net.example.com".into()];
    let old = authority(now - 20 * DAY).issue_control("control-0", &names).unwrap();
    old.save(founder.path("api/credentials")).unwrap();
    let before = shown_by_api(&founder);
    founder.run("renew").expect(0, &["Renewed api/", "Renewed relay/"]);
    let after = shown_by_api(&founder);
    assert_eq!((after.issued - before.issued) / DAY.as_secs(), 20);
    assert_eq!(Certified { issued: before.issued, ..after }, before);

    founder.run("retire host-0").expect(0, &[]);
    host.run("renew").expect(4, &["host-0 has been retired"]);
    successor.join(&founder.token("host-0")).expect(0, &[]);
    successor.run("renew").expect(0, &[]);
    host.run("renew").expect(4, &["host-0 has been retired"]);

    let settings = founder.read("meshgate.env").replace("CONTROL=control-0", "CONTROL=control-9");
    fs::write(founder.path("meshgate.env"), settings).unwrap();
    founder.run("renew").expect(4, &["control-0 is not in the issuer's CONTROL"]);
}

#[test]
fn a_founding_with_bad_flags_names_the_cause_and_writes_nothing() {
    let [own, other] = [(); 2].map(|()| Machine::new());
    for (flags, cause) in [
        ("", "3 or 5 members"),
        ("--stores control-7", "control-7 is not in --control"),
        ("--control control-1=127.0.0.9", "a name or an address twice"),
        ("--control far=192.0.2.1", "--protect leaves out 192.0.2.1"),
        ("--stores control-0 --protect 198.18.0.0/24", "overlaps"),
        ("--stores control-0 --api-servers control-1", "on one of --api-servers"),
        ("--stores control-0 --relays control-0 --api-servers control-0", "control-1 has no role"),
    ] {
        own.found(&[&other], &format!("--no-wait {flags}")).expect(4, &[cause]);
    }
    assert!(own.names().is_empty());
    fs::write(own.path("secret"), "from the safe").unwrap();
    own.found(&[], "--no-wait").expect(4, &["the secret of an earlier cloud"]);
    assert_eq!(own.names(), ["secret"]);
}
