//! Real handshakes, in memory, between credentials that were written to disk and read back.
#![expect(clippy::unwrap_used, reason = "test helpers")]

use std::time::{Duration, SystemTime};

use meshgate_pki::{Authority, Credentials, Issued, Peer, Secret, control_name, peer};
use rustls::pki_types::{CertificateDer, pem::PemObject};
use rustls::{
    ClientConfig, ClientConnection, Connection, NamedGroup, RootCertStore, ServerConnection, crypto,
};

fn reload(issued: Issued) -> Credentials {
    let dir = tempfile::tempdir().unwrap();
    issued.save(dir.path()).unwrap();
    Credentials::load(dir.path()).unwrap()
}

fn fleet(secret: &str) -> Authority {
    Authority::fleet(&Secret::new(secret)).unwrap()
}

fn pass(from: &mut Connection, to: &mut Connection) -> Result<(), rustls::Error> {
    let mut bytes = Vec::new();
    while from.wants_write() {
        from.write_tls(&mut bytes).unwrap();
    }
    let mut rest = bytes.as_slice();
    while !rest.is_empty() {
        to.read_tls(&mut rest).unwrap();
        to.process_new_packets()?;
    }
    Ok(())
}

/// Who the server believes its client to be.
fn handshake(client: &Credentials, server: &Credentials) -> Result<Option<Peer>, rustls::Error> {
    let mut client = ClientConnection::new(client.client_config(), control_name())?.into();
    let mut server = ServerConnection::new(server.server_config())?.into();
    pass(&mut client, &mut server)?;
    pass(&mut server, &mut client)?;
    pass(&mut client, &mut server)?;
    Ok(server.peer_certificates().and_then(peer))
}

#[test]
fn machines_that_share_a_secret_trust_each_other() {
    assert_eq!(fleet("one").pem(), fleet("one\n").pem());
    let agent = reload(fleet("one").issue_agent("host-7", 0).unwrap());
    let relay = reload(fleet("one").issue_control("relay-0", &["10.0.0.1".into()]).unwrap());
    assert_eq!(handshake(&agent, &relay), Ok(Some(Peer::Agent("host-7".into()))));
    assert_eq!(handshake(&relay, &relay), Ok(Some(Peer::Control("relay-0".into()))));
}

#[test]
fn the_key_exchange_is_post_quantum_unless_the_client_has_only_ring() {
    let relay = reload(fleet("one").issue_control("relay-0", &[]).unwrap());
    let agreed = |client| {
        let mut client = ClientConnection::new(client, control_name()).unwrap().into();
        let open = relay.server_config_without_client_auth();
        let mut server = ServerConnection::new(open).unwrap().into();
        for _ in 0..2 {
            pass(&mut client, &mut server).and_then(|()| pass(&mut server, &mut client)).unwrap();
        }
        assert!(!server.is_handshaking());
        server.negotiated_key_exchange_group().unwrap().name()
    };
    assert_eq!(agreed(relay.client_config()), NamedGroup::X25519MLKEM768);

    #[allow(deprecated)]
    let ring = ClientConfig::builder_with_provider(crypto::ring::default_provider().into());
    let mut roots = RootCertStore::empty();
    roots.add(CertificateDer::from_pem_slice(fleet("one").pem().as_bytes()).unwrap()).unwrap();
    let ring = ring.with_safe_default_protocol_versions().unwrap().with_root_certificates(roots);
    assert_eq!(agreed(ring.with_no_client_auth().into()), NamedGroup::secp384r1);
}

#[test]
fn an_agent_cannot_pose_as_a_relay() {
    let agent = reload(fleet("one").issue_agent("control.meshgate.internal", 0).unwrap());
    assert!(handshake(&agent, &agent).is_err());
}

#[test]
fn other_authorities_are_refused() {
    let agent = reload(fleet("one").issue_agent("host-7", 0).unwrap());
    for other in [fleet("two"), Authority::store(&Secret::new("one")).unwrap()] {
        assert!(handshake(&agent, &reload(other.issue_control("x", &[]).unwrap())).is_err());
    }
}

/// The authority at a time so many days from now, with certificates for 30 days.
fn on_day(day: i64) -> Authority {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let then = Duration::from_secs(now.strict_add_signed(day * 24 * 3600));
    fleet("one").valid(SystemTime::UNIX_EPOCH + then, 30)
}

fn agent_of_day(day: i64) -> Issued {
    on_day(day).issue_agent("host-7", 0).unwrap()
}

fn relay_of_day(day: i64) -> Issued {
    on_day(day).issue_control("relay-0", &[]).unwrap()
}

#[test]
fn a_certificate_expires_only_once_the_clock_and_a_renewal_both_show_it() {
    for (agent, relay, is_accepted, case) in [
        (-20, 0, true, "in time"),
        (-40, 0, false, "the agent's has expired"),
        (0, -40, false, "the relay's has expired"),
        (-400, -410, true, "nothing has been renewed for a year, or both clocks are fast"),
        (400, 410, true, "both clocks are slow"),
        (-20, 400, true, "the authority's clock was fast"),
    ] {
        let outcome = handshake(&reload(agent_of_day(agent)), &reload(relay_of_day(relay)));
        assert_eq!(outcome.is_ok(), is_accepted, "{case}: {outcome:?}");
    }
}

#[test]
fn a_renewal_is_used_from_the_next_handshake_once_it_is_whole() {
    let [agent_dir, relay_dir, other] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    agent_of_day(-40).save(&agent_dir).unwrap();
    relay_of_day(-40).save(&relay_dir).unwrap();
    let [agent, relay] = [&agent_dir, &relay_dir].map(|dir| Credentials::load(dir).unwrap());
    let (first, expected) = (agent.expires_at(), Ok(Some(Peer::Agent("host-7".into()))));

    agent_of_day(0).save(&other).unwrap();
    std::fs::copy(other.path().join("cert.pem"), agent_dir.path().join("cert.pem")).unwrap();
    assert_eq!(handshake(&agent, &relay), expected, "its key has yet to be copied");
    on_day(0).issue_agent("host-8", 0).unwrap().save(&agent_dir).unwrap();
    assert_eq!(handshake(&agent, &relay), expected, "it is another host's");

    relay_of_day(0).save(&relay_dir).unwrap();
    assert!(handshake(&agent, &relay).is_err());
    agent_of_day(0).save(&agent_dir).unwrap();
    assert_eq!(handshake(&agent, &relay), expected);
    assert!(agent.expires_at() >= first + 40 * 24 * 3600);
}

#[test]
fn a_missing_file_is_named() {
    let error = Credentials::load("/nonexistent").unwrap_err().to_string();
    assert!(error.contains("/nonexistent/ca.pem"), "{error}");
}

#[test]
fn a_running_process_trusts_only_the_authority_whose_files_were_copied_over_its_own() {
    let dir = tempfile::tempdir().unwrap();
    let relay_of = |secret| fleet(secret).issue_control("relay-0", &[]).unwrap();
    relay_of("one").save(dir.path()).unwrap();
    let running = Credentials::load(dir.path()).unwrap();
    relay_of("two").save(dir.path()).unwrap();
    let file = std::fs::File::open(dir.path().join("cert.pem")).unwrap();
    file.set_modified(SystemTime::UNIX_EPOCH).unwrap();
    let [stolen, new] = ["one", "two"].map(|secret| reload(relay_of(secret)));
    assert!(handshake(&new, &running).is_ok() && handshake(&running, &new).is_ok());
    assert!(handshake(&stolen, &running).is_err() && handshake(&running, &stolen).is_err());
    assert!(running.authority() == new.authority() && new.authority() != stolen.authority());
}
