//! Making certificates.
//!
//! An authority is derived from a [`Secret`]. Ed25519 signatures are deterministic, so machines
//! that share the secret make the very same authority without talking to each other.

use std::fmt::Write as _;
use std::fs;
use std::io::{self, Write as _};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa,
    Issuer, KeyPair, KeyUsagePurpose, SanType,
};
use ring::hmac;
use ring::rand::{SecureRandom, SystemRandom};

use crate::identity::{EXPIRES_PREFIX, ISSUED_PREFIX, RETIREMENTS_PREFIX};
use crate::keys::{PrivateKey, PublicKey, Signable};
use crate::subject::Subject;
use crate::{CA_FILE, CERT_FILE, CONTROL_NAME, Error, KEY_FILE, STORE_READER, STORE_WRITER};

const MAX_NAME_LEN: usize = 253;

/// How long the fleet's certificates are valid, unless [`Authority::valid`] says otherwise.
pub const DEFAULT_DAYS: u16 = 365;

/// The root of a cluster's trust: its authorities, and the lab's passwords, derive from it.
#[derive(Clone)]
pub struct Secret(hmac::Key);

impl Secret {
    /// The secret with this text. White space around it does not count.
    pub fn new(text: &str) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, text.trim().as_bytes()))
    }

    /// Reads the secret in `path`.
    pub fn load(path: &Path) -> Result<Self, Error> {
        match meshgate_input::read_text(path) {
            Ok(text) if text.trim().is_empty() => Err(no_secret(path, "it is empty")),
            Ok(text) => Ok(Self::new(&text)),
            Err(reason) => Err(no_secret(path, reason)),
        }
    }

    /// Reads the secret in `path`, after writing a random one there if there is none.
    pub fn load_or_create(path: &Path) -> Result<Self, Error> {
        if !path.exists() {
            let seed = random_seed().map_err(|reason| no_secret(path, reason))?;
            write_file(path, &(hex(&seed) + "\n"), 0o600)?;
        }
        Self::load(path)
    }

    /// 32 hex digits that only a holder of the secret can work out, different for each purpose.
    pub fn token(&self, purpose: &str) -> String {
        hex(&self.derive("token", purpose).as_ref()[..16])
    }

    /// A private key that only a holder of the secret can work out, different for each purpose.
    pub fn private_key(&self, purpose: &str) -> Result<PrivateKey, Error> {
        PrivateKey::from_seed(self.derive("key", purpose).as_ref())
    }

    fn derive(&self, kind: &str, purpose: &str) -> hmac::Tag {
        hmac::sign(&self.0, format!("{kind}/{purpose}").as_bytes())
    }
}

impl std::fmt::Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// A certificate authority.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    pem: String,
    /// The common name in its control certificates, if not their holders' own.
    control_user: Option<&'static str>,
    /// When its certificates are issued and when they expire, since 1970.
    validity: Option<(Duration, Duration)>,
}

/// The contents of a credentials folder.
pub struct Issued {
    ca: String,
    certificate: String,
    key: String,
}

impl Authority {
    /// The authority of relays, API servers and agents.
    pub fn fleet(secret: &Secret) -> Result<Self, Error> {
        Ok(Self::derive(secret, "Meshgate fleet")?.valid(SystemTime::now(), DEFAULT_DAYS))
    }

    /// The same authority, with certificates that are issued at this time and last for so many days.
    #[must_use]
    pub fn valid(self, issued: SystemTime, days: u16) -> Self {
        let issued = issued.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let expires = issued + Duration::from_secs(u64::from(days) * 24 * 3600);
        Self { validity: Some((issued, expires)), ..self }
    }

    /// The authority of store members and their clients. Its certificates do not expire: etcd goes by its
    /// own clock alone, so a wrong one would take a member out of the store.
    pub fn store(secret: &Secret) -> Result<Self, Error> {
        Ok(Self { control_user: Some(STORE_WRITER), ..Self::derive(secret, "Meshgate store")? })
    }

    fn derive(secret: &Secret, name: &str) -> Result<Self, Error> {
        let failed = |reason| unsignable(name, reason);
        let key = PrivateKey::from_seed(secret.derive("authority", name).as_ref())?.0;
        let mut params = named(name);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let pem = params.self_signed(&key).map_err(failed)?.pem();
        Ok(Self { issuer: Issuer::new(params, key), pem, control_user: None, validity: None })
    }

    /// The authority's certificate.
    pub fn pem(&self) -> &str {
        &self.pem
    }

    /// Credentials for the agent of a host or gateway. See [`Subject::Agent`].
    pub fn issue_agent(&self, name: &str, retirements: u32) -> Result<Issued, Error> {
        self.issue(&Subject::Agent { name: name.to_owned(), retirements })
    }

    /// A relay's credentials for the store. See [`Subject::Reader`].
    pub fn issue_store_reader(&self, name: &str) -> Result<Issued, Error> {
        self.issue(&Subject::Reader { name: name.to_owned() })
    }

    /// Credentials for a store member, API server or relay. See [`Subject::Control`].
    pub fn issue_control(&self, name: &str, reached_at: &[String]) -> Result<Issued, Error> {
        self.issue(&Subject::Control { name: name.to_owned(), reached_at: reached_at.to_vec() })
    }

    fn issue(&self, subject: &Subject) -> Result<Issued, Error> {
        let seed = random_seed().map_err(|reason| unsignable(subject.holder().name(), reason))?;
        let key = PrivateKey::from_seed(&seed)?;
        let certificate = self.certify(subject, key.public())?;
        Ok(Issued { ca: self.pem.clone(), certificate, key: key.to_pem() })
    }

    /// A certificate, as PEM, for a key that its holder has made.
    pub fn certify(&self, subject: &Subject, key: PublicKey) -> Result<String, Error> {
        let holder = subject.holder();
        let name = holder.name();
        check_name(name)?;
        let failed = |reason| unsignable(name, reason);
        let mut params = self.describe(subject).map_err(failed)?;
        params.subject_alt_names.push(SanType::URI(holder.to_uri().try_into().map_err(failed)?));
        // It is valid from long before it is issued, so that a peer with a slow clock accepts it.
        if let Some((issued, expires)) = self.validity {
            params.not_after = rcgen::date_time_ymd(1970, 1, 1) + expires;
            for (prefix, time) in [(ISSUED_PREFIX, issued), (EXPIRES_PREFIX, expires)] {
                params.subject_alt_names.push(numbered(prefix, time.as_secs()).map_err(failed)?);
            }
        }
        // Python's strict verification wants all three.
        params.is_ca = IsCa::ExplicitNoCa;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.use_authority_key_identifier_extension = true;
        Ok(params.signed_by(&Signable(key), &self.issuer).map_err(failed)?.pem())
    }

    fn describe(&self, subject: &Subject) -> Result<CertificateParams, rcgen::Error> {
        let mut params = named(match subject {
            Subject::Agent { name, .. } => name,
            Subject::Control { name, .. } => self.control_user.unwrap_or(name),
            Subject::Reader { .. } => STORE_READER,
        });
        match subject {
            Subject::Agent { retirements, .. } => {
                params.subject_alt_names.push(numbered(RETIREMENTS_PREFIX, (*retirements).into())?);
            }
            Subject::Control { reached_at, .. } => {
                params.extended_key_usages.push(ExtendedKeyUsagePurpose::ServerAuth);
                for address in reached_at.iter().map(String::as_str).chain([CONTROL_NAME]) {
                    params.subject_alt_names.push(match address.parse() {
                        Ok(ip) => SanType::IpAddress(ip),
                        Err(_) => SanType::DnsName(address.try_into()?),
                    });
                }
            }
            Subject::Reader { .. } => {}
        }
        params.extended_key_usages.push(ExtendedKeyUsagePurpose::ClientAuth);
        Ok(params)
    }
}

impl Issued {
    /// Writes the credentials folder `dir`.
    pub fn save(&self, dir: impl AsRef<Path>) -> Result<(), Error> {
        let dir = dir.as_ref();
        fs::create_dir_all(dir).map_err(|reason| unwritable(dir, reason))?;
        write_file(&dir.join(CA_FILE), &self.ca, 0o644)?;
        write_file(&dir.join(CERT_FILE), &self.certificate, 0o644)?;
        write_file(&dir.join(KEY_FILE), &self.key, 0o600)
    }
}

/// Fails unless a certificate can have this name.
pub fn check_name(name: &str) -> Result<(), Error> {
    let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    if (1..=MAX_NAME_LEN).contains(&name.len()) && name.bytes().all(plain) {
        return Ok(());
    }
    Err(unsignable(name, "use 1 to 253 letters, digits, '-', '_' and '.'"))
}

fn numbered(prefix: &str, number: u64) -> Result<SanType, rcgen::Error> {
    Ok(SanType::URI(format!("{prefix}{number}").try_into()?))
}

fn named(name: &str) -> CertificateParams {
    let mut params = CertificateParams::default();
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    params
}

fn random_seed() -> Result<[u8; 32], &'static str> {
    let mut seed = [0; 32];
    SystemRandom::new().fill(&mut seed).map_err(|_| "the system gave no random bytes")?;
    Ok(seed)
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().fold(String::new(), |mut text, byte| {
        let _ = write!(text, "{byte:02x}");
        text
    })
}

fn write_file(path: &Path, text: &str, mode: u32) -> Result<(), Error> {
    let file = fs::OpenOptions::new().write(true).create(true).truncate(true).mode(mode).open(path);
    file.and_then(|mut file| file.write_all(text.as_bytes())).map_err(|e| unwritable(path, e))
}

fn unwritable(path: &Path, reason: io::Error) -> Error {
    Error::Unwritable { path: path.to_owned(), reason }
}

pub(crate) fn unsignable(name: &str, reason: impl ToString) -> Error {
    Error::Unsignable { name: name.to_owned(), reason: reason.to_string() }
}

fn no_secret(path: &Path, reason: impl ToString) -> Error {
    Error::NoSecret { path: path.to_owned(), reason: reason.to_string() }
}
