//! Checks what a tenant has put into Barbican, and writes it anew as PEM. So a proxy reads nothing else of it.

use base64::{Engine, prelude::BASE64_STANDARD};
use meshgate_model::proxy::Content;
use p12_keystore::{Pkcs12Archive, Pkcs12Limits};
use rustls::{
    crypto::ring::sign::any_supported_type,
    pki_types::{
        CertificateDer, CertificateRevocationListDer, PrivateKeyDer, PrivatePkcs8KeyDer,
        pem::PemObject,
    },
};
use x509_parser::{parse_x509_certificate, parse_x509_crl};

use super::chains::{self, Chain, certificates_in, is_pem, plain_pem};

/// The secrets of a container that count, in the order in which they are joined.
pub const CONTAINED: [&str; 3] = ["certificate", INTERMEDIATES, "private_key"];
const INTERMEDIATES: &str = "intermediates";

/// OpenSSL's default is 2,048 rounds for each part, and Python's 20,000.
const MAX_KDF_COST: u64 = 500_000;

pub type Payloads = [(String, Vec<u8>)];
type Identity = (Chain, PrivateKeyDer<'static>);

/// Fails for what a proxy would refuse, or would serve only in part. A secret that is in use is not judged again.
pub fn require_fit(payloads: &Payloads, content: Content) -> Result<(), String> {
    convert(payloads, content)?;
    if content != Content::Identity {
        return Ok(());
    }
    for (_, bytes) in payloads.iter().filter(|it| it.0 == INTERMEDIATES) {
        if certificates_in(bytes)?.is_empty() && !bytes.trim_ascii().is_empty() {
            return Err("Its intermediates are no certificates in PEM, DER or PKCS #7".into());
        }
    }
    chains::require_strong(&identity(payloads)?.0)
}

/// An error is a sentence for the tenant, without its full stop.
pub fn convert(payloads: &Payloads, content: Content) -> Result<String, String> {
    match content {
        Content::Identity => {
            let (chain, key) = identity(payloads)?;
            require_pair(&chain, &key)?;
            let label = match key {
                PrivateKeyDer::Pkcs1(_) => "RSA PRIVATE KEY",
                PrivateKeyDer::Sec1(_) => "EC PRIVATE KEY",
                _ => "PRIVATE KEY",
            };
            Ok(write_certificates(&chain) + &write(label, key.secret_der()))
        }
        Content::Authorities => Ok(write_certificates(&certificates(payloads)?)),
        Content::Revocations => {
            let lists = CertificateRevocationListDer::pem_slice_iter(text_of(payloads).as_bytes())
                .collect::<Result<Vec<_>, _>>();
            let lists = lists
                .ok()
                .filter(|it| !it.is_empty())
                .ok_or("It holds no list of revocations in PEM")?;
            let write = |it: &CertificateRevocationListDer<'_>| match parse_x509_crl(it) {
                Ok(_) => Ok(write("X509 CRL", it)),
                Err(_) => Err("A list of revocations in it is damaged".to_owned()),
            };
            lists.iter().map(write).collect()
        }
    }
}

fn text_of(payloads: &Payloads) -> String {
    payloads.iter().map(|it| plain_pem(&it.1)).collect()
}

fn certificates(payloads: &Payloads) -> Result<Chain, String> {
    let all = payloads.iter().map(|it| certificates_in(&it.1)).collect::<Result<Vec<_>, _>>()?;
    Some(all.concat()).filter(|it| !it.is_empty()).ok_or("It holds no certificate in PEM".into())
}

fn identity(payloads: &Payloads) -> Result<Identity, String> {
    if let [(_, bytes)] = payloads
        && !is_pem(bytes)
    {
        return identity_of_pkcs12(bytes);
    }
    let key = PrivateKeyDer::from_pem_slice(text_of(payloads).as_bytes());
    let key = key.or(Err("It holds no key without a passphrase"))?;
    Ok((certificates(payloads)?, key))
}

fn identity_of_pkcs12(bytes: &[u8]) -> Result<Identity, String> {
    let limits = Pkcs12Limits::default().max_kdf_cost(MAX_KDF_COST).allow_scrypt(false);
    let bundle = Pkcs12Archive::from_pkcs12_with_limits(bytes, "", &limits);
    let Pkcs12Archive { keys, certs, .. } =
        bundle.or(Err("It is no PKCS #12 bundle with an empty password"))?;
    let pair = keys.iter().find_map(|key| {
        let id = key.local_key_id.as_ref()?.as_ref();
        Some((key, certs.iter().position(|it| it.local_key_id.as_deref() == Some(id))?))
    });
    let (key, leaf) = pair.ok_or("Its PKCS #12 bundle has no certificate with a key")?;
    let all = Chain::from_iter(certs.iter().map(|it| it.cert.as_der().to_vec().into()));
    let key = PrivatePkcs8KeyDer::from(key.key.as_der().to_vec());
    Ok((chains::above(all[leaf].clone(), &all), key.into()))
}

/// It goes by the public key alone, since rustls reads no certificate of version 1, which `openssl x509 -req` makes.
fn require_pair(chain: &[CertificateDer<'_>], key: &PrivateKeyDer<'_>) -> Result<(), String> {
    let key = any_supported_type(key);
    let key =
        key.or(Err("Its key must be RSA of 2,048, 3,072 or 4,096 bits, P-256, P-384 or Ed25519"))?;
    let leaf = chain.first().and_then(|it| parse_x509_certificate(it).ok());
    match key.public_key().zip(leaf) {
        Some((public, (_, leaf))) if *public == *leaf.public_key().raw => Ok(()),
        _ => Err("Its key is not that of its first certificate".into()),
    }
}

fn write_certificates(all: &[CertificateDer<'_>]) -> String {
    all.iter().map(|it| write("CERTIFICATE", it)).collect()
}

fn write(label: &str, der: &[u8]) -> String {
    let lines = String::from_iter(der.chunks(48).map(|it| BASE64_STANDARD.encode(it) + "\n"));
    format!("-----BEGIN {label}-----\n{lines}-----END {label}-----\n")
}

#[cfg(test)]
mod tests {
    use std::{fs, process::Command};

    use super::*;

    /// `cross` is the root again, signed by an older one. `aged` and `short` are weak issuers.
    const FILES: &str = r"
        new() { n=$1 by=$2; shift 2; openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=$n -keyout $n.key -out $n ${by:+-CA $by -CAkey $by.key} $@; }
        new root ''; new older ''; new middle root; new shop middle; new aged root -sha1; new late aged
        openssl req -x509 -key root.key -subj /CN=root -out cross -CA older -CAkey older.key
        openssl req -x509 -newkey rsa:1024 -nodes -subj /CN=short -keyout short.key -out short; new small short
        openssl crl2pkcs7 -nocrl -certfile middle -certfile root -out pkcs7
        openssl pkcs7 -in pkcs7 -outform DER -out pkcs7.der
        openssl x509 -in middle -outform DER -out der
        openssl x509 -in middle -addtrust serverAuth -out trusted
        printf '\357\273\277' | cat - middle | sed 's/$/\r/' > marked
        cat root older cross middle aged > chain
        openssl pkcs12 -export -inkey shop.key -in shop -certfile chain -passout pass: -out bundle";

    #[test]
    fn a_chain_is_served_whole_in_any_form_or_is_refused() {
        if !meshgate_testkit::has_programs(&["openssl"]) {
            return;
        }
        let dir = tempfile::tempdir().unwrap();
        let made = Command::new("sh").args(["-ec", FILES]).current_dir(&dir).output().unwrap();
        assert!(made.status.success(), "{made:?}");
        let read = |name: &str| fs::read(dir.path().join(name)).unwrap();
        let served = |payloads: &Payloads| {
            require_fit(payloads, Content::Identity)?;
            certificates_in(convert(payloads, Content::Identity)?.as_bytes())
        };
        let contained = |leaf: &str, intermediates: &str| {
            let files = [leaf, intermediates, &format!("{leaf}.key")].map(read);
            served(&Vec::from_iter(CONTAINED.map(String::from).into_iter().zip(files)))
        };
        let chain = |names: &str| {
            Ok(Chain::from_iter(
                names.split(' ').map(|it| CertificateDer::from_pem_slice(&read(it)).unwrap()),
            ))
        };
        for form in ["middle", "der", "trusted", "marked"] {
            assert_eq!(contained("shop", form), chain("shop middle"), "{form}");
        }
        for form in ["pkcs7", "pkcs7.der"] {
            assert_eq!(contained("shop", form), chain("shop middle root"), "{form}");
        }
        assert_eq!(
            served(&[(String::new(), read("bundle"))]),
            chain("shop middle cross root older")
        );
        for (leaf, intermediates, why) in [
            ("shop", "bundle", "no certificates"),
            ("late", "aged", "SHA-1"),
            ("small", "short", "too short"),
        ] {
            assert!(contained(leaf, intermediates).unwrap_err().contains(why), "{why}");
        }
    }
}
