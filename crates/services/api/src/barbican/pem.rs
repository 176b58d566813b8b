//! Checks what a tenant has put into Barbican, and writes it anew as PEM. So a proxy reads nothing else of it.

use base64::{Engine, prelude::BASE64_STANDARD};
use meshgate_model::proxy::Content;
use p12_keystore::{KeyStore, Pkcs12ImportPolicy, Pkcs12Limits};
use rustls::{
    crypto::ring::sign::any_supported_type,
    pki_types::{
        CertificateDer, CertificateRevocationListDer, PrivateKeyDer, PrivatePkcs8KeyDer,
        pem::PemObject,
    },
};
use x509_parser::{parse_x509_certificate, parse_x509_crl};

/// The secrets of a container that count, in the order in which they are joined.
pub const CONTAINED: [&str; 3] = ["certificate", "intermediates", "private_key"];

/// OpenSSL's default is 2,048 rounds for each part, and Python's 20,000.
const MAX_KDF_COST: u64 = 500_000;

type Identity = (Vec<CertificateDer<'static>>, PrivateKeyDer<'static>);

/// An error is a sentence for the tenant, without its full stop.
pub fn convert(payloads: &[(String, Vec<u8>)], content: Content) -> Result<String, String> {
    let bytes = Vec::from_iter(payloads.iter().map(|it| &it.1[..])).join(&b'\n');
    match content {
        Content::Identity => {
            let (chain, key) = match bytes.windows(11).any(|it| it == b"-----BEGIN ") {
                true => identity_of_pem(&bytes)?,
                false => identity_of_pkcs12(&bytes)?,
            };
            require_pair(&chain, &key)?;
            let label = match key {
                PrivateKeyDer::Pkcs1(_) => "RSA PRIVATE KEY",
                PrivateKeyDer::Sec1(_) => "EC PRIVATE KEY",
                _ => "PRIVATE KEY",
            };
            Ok(write_certificates(&chain)? + &write(label, key.secret_der()))
        }
        Content::Authorities => write_certificates(&all_in(&bytes, "certificate")?),
        Content::Revocations => {
            let lists: Vec<CertificateRevocationListDer<'_>> =
                all_in(&bytes, "list of revocations")?;
            let write = |it: &CertificateRevocationListDer<'_>| match parse_x509_crl(it) {
                Ok(_) => Ok(write("X509 CRL", it)),
                Err(_) => Err("A list of revocations in it is damaged".to_owned()),
            };
            lists.iter().map(write).collect()
        }
    }
}

fn all_in<T: PemObject>(bytes: &[u8], what: &str) -> Result<Vec<T>, String> {
    let all = T::pem_slice_iter(bytes).collect::<Result<Vec<_>, _>>().ok();
    all.filter(|it| !it.is_empty()).ok_or_else(|| format!("It holds no {what} in PEM"))
}

fn identity_of_pem(bytes: &[u8]) -> Result<Identity, String> {
    let key =
        PrivateKeyDer::from_pem_slice(bytes).or(Err("It holds no key without a passphrase"))?;
    Ok((all_in(bytes, "certificate")?, key))
}

fn identity_of_pkcs12(bytes: &[u8]) -> Result<Identity, String> {
    let limits = Pkcs12Limits::default().max_kdf_cost(MAX_KDF_COST).allow_scrypt(false);
    let store = KeyStore::from_pkcs12_with_limits(bytes, "", Pkcs12ImportPolicy::Strict, &limits);
    let store = store.or(Err("It is no PKCS #12 bundle with an empty password"))?;
    let (_, entry) =
        store.private_key_chain().ok_or("Its PKCS #12 bundle has no certificate with a key")?;
    let chain = entry.certs().iter().map(|it| it.as_der().to_vec().into()).collect();
    Ok((chain, PrivatePkcs8KeyDer::from(entry.key().as_der().to_vec()).into()))
}

/// It goes by the public key alone, since rustls reads no certificate of version 1, which `openssl x509 -req` makes.
fn require_pair(chain: &[CertificateDer<'_>], key: &PrivateKeyDer<'_>) -> Result<(), String> {
    let key = any_supported_type(key);
    let key = key.or(Err("Its key must be RSA of 2,048 to 4,096 bits, P-256, P-384 or Ed25519"))?;
    let leaf = chain.first().and_then(|it| parse_x509_certificate(it).ok());
    match key.public_key().zip(leaf) {
        Some((public, (_, leaf))) if *public == *leaf.public_key().raw => Ok(()),
        _ => Err("Its key is not that of its first certificate".into()),
    }
}

fn write_certificates(all: &[CertificateDer<'_>]) -> Result<String, String> {
    let write = |it: &CertificateDer<'_>| match parse_x509_certificate(it) {
        Ok(_) => Ok(write("CERTIFICATE", it)),
        Err(_) => Err("A certificate in it is damaged".to_owned()),
    };
    all.iter().map(write).collect()
}

fn write(label: &str, der: &[u8]) -> String {
    let lines = String::from_iter(der.chunks(48).map(|it| BASE64_STANDARD.encode(it) + "\n"));
    format!("-----BEGIN {label}-----\n{lines}-----END {label}-----\n")
}
