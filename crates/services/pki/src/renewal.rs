//! A process's own certificate, which is read again when it has been renewed, and the time by which it
//! judges the certificates of others.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, SystemTime};

use rustls::SignatureScheme;
use rustls::client::ResolvesClientCert;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{PrivateKeyDer, UnixTime};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::time_provider::TimeProvider;

use crate::credentials::{provider, read_certificates, read_pem};
use crate::identity::{EXPIRES_PREFIX, ISSUED_PREFIX, number};
use crate::trust::Trust;
use crate::{CA_FILE, CERT_FILE, Error, KEY_FILE, peer};

/// The start of 2020. Every certificate is valid from before then, so no clock is too slow for one.
pub const EARLIEST_S: u64 = 1_577_836_800;

/// The certificate and key in a credentials folder.
#[derive(Debug)]
pub(crate) struct OwnCertificate {
    dir: PathBuf,
    loaded: Mutex<Loaded>,
}

#[derive(Debug)]
struct Loaded {
    modified: [Option<SystemTime>; 3],
    key: Arc<CertifiedKey>,
    trust: Trust,
}

impl Loaded {
    fn read(dir: &Path) -> Result<Self, Error> {
        let (modified, key_file) = (modified(dir), dir.join(KEY_FILE));
        let trust = Trust::read(&dir.join(CA_FILE))?;
        let chain = read_certificates(&dir.join(CERT_FILE))?;
        let key = PrivateKeyDer::from_pem_slice(&read_pem(&key_file)?)
            .map_err(|reason| Error::unusable(&key_file, reason))?;
        let key = CertifiedKey::from_der(chain, key, &provider())
            .map_err(|reason| Error::unusable(dir, reason))?;
        Ok(Self { modified, key: key.into(), trust })
    }
}

fn modified(dir: &Path) -> [Option<SystemTime>; 3] {
    [CA_FILE, CERT_FILE, KEY_FILE].map(|file| fs::metadata(dir.join(file)).ok()?.modified().ok())
}

impl OwnCertificate {
    pub fn load(dir: &Path) -> Result<Self, Error> {
        Ok(Self { dir: dir.to_owned(), loaded: Loaded::read(dir)?.into() })
    }

    /// The newest that has been whole and has named the same holder. A copy may be under way.
    pub fn current(&self) -> Arc<CertifiedKey> {
        let (modified, mut loaded) = (modified(&self.dir), self.lock());
        if modified != loaded.modified
            && let Ok(renewed) = Loaded::read(&self.dir)
            && peer(&renewed.key.cert) == peer(&loaded.key.cert)
        {
            *loaded = renewed;
        }
        loaded.key.clone()
    }

    /// The authority that came with it.
    pub fn trust(&self) -> Trust {
        self.current();
        self.lock().trust.clone()
    }

    /// In seconds since 1970. `None` if it never does.
    pub fn expires_at(&self) -> Option<u64> {
        number(&self.current().cert, EXPIRES_PREFIX)
    }

    /// The time that both this machine's clock and the authority's have reached. The authority's is known
    /// from this process's own certificate. So no one wrong clock makes a peer's certificate expire, and
    /// while nothing is renewed, nothing expires.
    fn agreed_time(&self, clock: UnixTime) -> UnixTime {
        let issued = number(&self.lock().key.cert, ISSUED_PREFIX).unwrap_or(0);
        UnixTime::since_unix_epoch(Duration::from_secs(clock.as_secs().min(issued).max(EARLIEST_S)))
    }

    fn lock(&self) -> MutexGuard<'_, Loaded> {
        self.loaded.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl TimeProvider for OwnCertificate {
    fn current_time(&self) -> Option<UnixTime> {
        let clock = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Some(self.agreed_time(UnixTime::since_unix_epoch(clock)))
    }
}

impl ResolvesClientCert for OwnCertificate {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.current())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

impl ResolvesServerCert for OwnCertificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.current())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Authority, Secret};

    #[test]
    fn no_clock_takes_the_time_past_the_last_renewal_or_before_any_certificate() {
        let (dir, issued) = (tempfile::tempdir().unwrap(), 1_900_000_000);
        let authority = Authority::fleet(&Secret::new("one")).unwrap();
        let authority = authority.valid(SystemTime::UNIX_EPOCH + Duration::from_secs(issued), 1);
        authority.issue_agent("host-7", 0).unwrap().save(dir.path()).unwrap();
        let own = OwnCertificate::load(dir.path()).unwrap();
        let time = |clock| own.agreed_time(UnixTime::since_unix_epoch(Duration::from_secs(clock)));
        let times = [0, issued - 5, 100 * issued].map(|clock| time(clock).as_secs());
        assert_eq!(times, [EARLIEST_S, issued - 5, issued]);
    }
}
