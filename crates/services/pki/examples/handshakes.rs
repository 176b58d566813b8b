//! What a mutual TLS handshake costs each end, by provider and key exchange:
//! `cargo run --release -p meshgate-pki --example handshakes`.
#![allow(clippy::unwrap_used, deprecated, reason = "a measurement")]

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use meshgate_pki::{Authority, Secret, control_name};
use rustls::{
    ClientConfig, ClientConnection, Connection, RootCertStore, ServerConfig, ServerConnection,
    crypto::{CryptoProvider, aws_lc_rs as aws, ring},
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    server::WebPkiClientVerifier,
};

const ROUNDS: u32 = 500;

fn pass(from: &mut Connection, to: &mut Connection) -> Duration {
    let mut bytes = Vec::new();
    while from.wants_write() {
        from.write_tls(&mut bytes).unwrap();
    }
    let (began, mut rest) = (Instant::now(), bytes.as_slice());
    while !rest.is_empty() {
        to.read_tls(&mut rest).unwrap();
        to.process_new_packets().unwrap();
    }
    began.elapsed()
}

fn main() {
    let dir = tempfile::tempdir().unwrap();
    let authority = Authority::fleet(&Secret::new("x")).unwrap();
    authority.issue_control("x", &[]).unwrap().save(dir.path()).unwrap();
    let pem = |name| CertificateDer::from_pem_file(dir.path().join(name)).unwrap();
    let key = || PrivateKeyDer::from_pem_file(dir.path().join("key.pem")).unwrap();
    let mut roots = RootCertStore::empty();
    roots.add(pem("ca.pem")).unwrap();
    let roots = Arc::new(roots);
    for (name, base, group) in [
        ("ring", ring::default_provider(), ring::kx_group::SECP384R1),
        ("ring", ring::default_provider(), ring::kx_group::X25519),
        ("aws-lc", aws::default_provider(), aws::kx_group::SECP384R1),
        ("aws-lc", aws::default_provider(), aws::kx_group::X25519),
        ("aws-lc", aws::default_provider(), aws::kx_group::X25519MLKEM768),
    ] {
        let provider = Arc::new(CryptoProvider { kx_groups: vec![group], ..base });
        for resumes in [false, true] {
            let client = ClientConfig::builder_with_provider(provider.clone());
            let client = client.with_safe_default_protocol_versions().unwrap();
            let client = client.with_root_certificates(roots.clone());
            let client = client.with_client_auth_cert(vec![pem("cert.pem")], key()).unwrap();
            let verifier =
                WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone());
            let server = ServerConfig::builder_with_provider(provider.clone());
            let server = server.with_safe_default_protocol_versions().unwrap();
            let server = server.with_client_cert_verifier(verifier.build().unwrap());
            let mut server = server.with_single_cert(vec![pem("cert.pem")], key()).unwrap();
            server.send_tls13_tickets = resumes.into();
            let (client, server) = (Arc::new(client), Arc::new(server));
            let (mut at_client, mut at_server) = (Duration::ZERO, Duration::ZERO);
            for _ in 0..ROUNDS {
                let began = Instant::now();
                let mut a = ClientConnection::new(client.clone(), control_name()).unwrap().into();
                at_client += began.elapsed();
                let mut b = ServerConnection::new(server.clone()).unwrap().into();
                for _ in 0..2 {
                    at_server += pass(&mut a, &mut b);
                    at_client += pass(&mut b, &mut a);
                }
            }
            let (at_client, at_server) = (at_client / ROUNDS, at_server / ROUNDS);
            let group = group.name();
            println!(
                "{name} {group:?} resumes={resumes}: client {at_client:?}, server {at_server:?}"
            );
        }
    }
}
