//! Ed25519 keys.

use rcgen::{KeyPair, PKCS_ED25519, PublicKeyData, SignatureAlgorithm};
use rustls::pki_types::PrivateKeyDer;

use crate::{Error, authority::unsignable};

/// What comes before the 32-byte seed in an Ed25519 private key (RFC 8410, section 7).
const PKCS8_PREFIX: [u8; 16] = [
    0x30, 0x2e, 0x02, 0x01, 0x00, 0x30, 0x05, 0x06, 0x03, 0x2b, 0x65, 0x70, 0x04, 0x22, 0x04, 0x20,
];

/// The half of a key that may leave its machine.
pub type PublicKey = [u8; 32];

/// The half that may not.
pub struct PrivateKey(pub(crate) KeyPair);

impl PrivateKey {
    pub(crate) fn from_seed(seed: &[u8]) -> Result<Self, Error> {
        let der = [&PKCS8_PREFIX, seed].concat().into();
        let pair = KeyPair::from_pkcs8_der_and_sign_algo(&der, &PKCS_ED25519);
        pair.map(Self).map_err(|reason| unsignable("a new key", reason))
    }

    /// As in `key.pem`.
    pub fn to_pem(&self) -> String {
        self.0.serialize_pem()
    }

    /// Its other half.
    pub fn public(&self) -> PublicKey {
        self.0.public_key_raw().first_chunk().copied().unwrap_or_default()
    }
}

pub(crate) struct Signable(pub PublicKey);

impl PublicKeyData for Signable {
    fn der_bytes(&self) -> &[u8] {
        &self.0
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &PKCS_ED25519
    }
}

impl From<PrivateKey> for PrivateKeyDer<'static> {
    fn from(key: PrivateKey) -> Self {
        Self::Pkcs8(key.0.serialize_der().into())
    }
}
