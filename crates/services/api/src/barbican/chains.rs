//! Certificates in the forms in which people keep them, and those that OpenSSL refuses to serve.

use meshgate_input::BYTE_ORDER_MARK;
use rustls::pki_types::CertificateDer;
use x509_parser::{
    asn1_rs::{Any, FromDer, Oid},
    certificate::X509Certificate,
    oid_registry::{
        OID_PKCS1_MD5WITHRSAENC, OID_PKCS1_SHA1WITHRSA, OID_PKCS7_ID_SIGNED_DATA,
        OID_SIG_DSA_WITH_SHA1,
    },
    parse_x509_certificate,
    pem::Pem,
    public_key::PublicKey,
};

pub type Chain = Vec<CertificateDer<'static>>;

const DAMAGED: &str = "A certificate in it is damaged";
const ECDSA_WITH_SHA1: Oid<'static> = x509_parser::asn1_rs::oid!(1.2.840.10045.4.1);

pub fn is_pem(bytes: &[u8]) -> bool {
    bytes.windows(11).any(|it| it == b"-----BEGIN ")
}

/// Without the byte order marks and the indentation that would hide a block.
pub fn plain_pem(bytes: &[u8]) -> String {
    let text = String::from_utf8_lossy(bytes).replace(BYTE_ORDER_MARK, "\n");
    text.lines().flat_map(|it| [it.trim(), "\n"]).collect()
}

/// All that one secret holds, in PEM or DER, singly or as PKCS #7.
pub fn certificates_in(bytes: &[u8]) -> Result<Chain, String> {
    if !is_pem(bytes) {
        return Ok(in_pkcs7(bytes).unwrap_or_else(|| sequence(bytes)));
    }
    let mut all = Chain::new();
    for block in Pem::iter_from_buffer(plain_pem(bytes).as_bytes()) {
        let Pem { label, contents } = block.or(Err("A part of its PEM is damaged"))?;
        match &*label {
            // A trusted one has OpenSSL's own notes after it.
            "CERTIFICATE" | "X509 CERTIFICATE" | "TRUSTED CERTIFICATE" => {
                all.push(sequence(&contents).into_iter().next().ok_or(DAMAGED)?)
            }
            "PKCS7" | "CMS" => all.extend(in_pkcs7(&contents).ok_or(DAMAGED)?),
            _ => {}
        }
    }
    Ok(all)
}

/// The certificates with which these bytes begin.
fn sequence(mut bytes: &[u8]) -> Chain {
    let mut all = Chain::new();
    while let Ok((rest, _)) = parse_x509_certificate(bytes) {
        all.push(bytes[..bytes.len() - rest.len()].to_vec().into());
        bytes = rest;
    }
    all
}

/// RFC 2315's `SignedData` has them as its fourth field.
fn in_pkcs7(bytes: &[u8]) -> Option<Chain> {
    let (content, kind) = Oid::from_der(Any::from_der(bytes).ok()?.1.data).ok()?;
    let signed = Any::from_der(Any::from_der(content).ok()?.1.data).ok()?.1;
    let rest = (0..3).try_fold(signed.data, |rest, _| Some(Any::from_der(rest).ok()?.0))?;
    (kind == OID_PKCS7_ID_SIGNED_DATA).then_some(sequence(Any::from_der(rest).ok()?.1.data))
}

/// The `leaf`, and those of a bundle's certificates that are above it, by any way. A weak one that has a sound twin is left out.
pub fn above(leaf: CertificateDer<'static>, bundle: &Chain) -> Chain {
    let (mut chain, mut next) = (vec![leaf], 0);
    while let Some(below) = chain.get(next).cloned() {
        next += 1;
        let Some(below) = parse(&below) else { continue };
        let issuers = bundle.iter().filter_map(|it| Some((it, parse(it)?)));
        let mut issuers = Vec::from_iter(issuers.filter(|it| it.1.subject() == below.issuer()));
        if issuers.iter().any(|it| weakness(&it.1).is_none()) {
            issuers.retain(|it| weakness(&it.1).is_none());
        }
        // A client stops at a root that it does not know, so those that lead further come first.
        issuers.sort_by_key(|it| is_root(&it.1));
        for (issuer, _) in issuers {
            chain.extend((!chain.contains(issuer)).then(|| issuer.clone()));
        }
    }
    chain
}

pub fn require_strong(chain: &Chain) -> Result<(), String> {
    for certificate in chain.iter().filter_map(|it| parse(it)) {
        if let Some(weakness) = weakness(&certificate) {
            let name = certificate.subject().to_string();
            return Err(format!("The certificate of '{}' {weakness}", name.escape_debug()));
        }
    }
    Ok(())
}

fn parse<'a>(der: &'a CertificateDer<'_>) -> Option<X509Certificate<'a>> {
    Some(parse_x509_certificate(der).ok()?.1)
}

fn is_root(certificate: &X509Certificate<'_>) -> bool {
    certificate.subject() == certificate.issuer()
}

/// What OpenSSL's security level 2 has against it. Nobody checks a root's own signature.
fn weakness(certificate: &X509Certificate<'_>) -> Option<&'static str> {
    let weak =
        [OID_PKCS1_MD5WITHRSAENC, OID_PKCS1_SHA1WITHRSA, OID_SIG_DSA_WITH_SHA1, ECDSA_WITH_SHA1];
    if weak.contains(&certificate.signature_algorithm.algorithm) && !is_root(certificate) {
        return Some("is signed with SHA-1 or MD5");
    }
    let is_short = match certificate.public_key().parsed() {
        Ok(PublicKey::RSA(key)) => key.modulus.iter().skip_while(|&&it| it == 0).count() < 256,
        Ok(PublicKey::EC(point)) => (1..224).contains(&point.key_size()),
        _ => false,
    };
    is_short.then_some("has too short a key")
}
