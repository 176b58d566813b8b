//! The AEAD: AEGIS-128L with a tag of 128 bits. It has no key schedule, so a key is only 16 bytes.

#[cfg(not(feature = "gcm"))]
use aegis::aegis128l::Aegis128L;
use meshgate_model::Secret;

#[cfg(not(feature = "gcm"))]
#[derive(Clone, Debug)]
pub(super) struct Cipher(Secret);

#[cfg(not(feature = "gcm"))]
impl Cipher {
    pub fn new(key: Secret) -> Self {
        Self(key)
    }

    /// Returns the tag.
    pub fn encrypt(&self, nonce: &[u8; 12], header: &[u8], payload: &mut [u8]) -> [u8; 16] {
        self.start(nonce).encrypt_in_place(payload, header)
    }

    /// Returns whether the tag is right.
    pub fn decrypt(
        &self,
        nonce: &[u8; 12],
        header: &[u8],
        payload: &mut [u8],
        tag: &[u8; 16],
    ) -> bool {
        self.start(nonce).decrypt_in_place(payload, tag, header).is_ok()
    }

    fn start(&self, nonce: &[u8; 12]) -> Aegis128L<16> {
        let mut padded = [0; 16];
        padded[..12].copy_from_slice(nonce);
        Aegis128L::new(&self.0.0, &padded)
    }
}

/// The round keys and the powers of the hash key are kept, since making them takes longer than a packet.
#[cfg(feature = "gcm")]
#[derive(Clone, Debug)]
pub(super) struct Cipher(Option<ring::aead::LessSafeKey>);

#[cfg(feature = "gcm")]
impl Cipher {
    pub fn new(key: Secret) -> Self {
        let key = ring::aead::UnboundKey::new(&ring::aead::AES_128_GCM, &key.0);
        Self(key.ok().map(ring::aead::LessSafeKey::new))
    }

    pub fn encrypt(&self, nonce: &[u8; 12], header: &[u8], payload: &mut [u8]) -> [u8; 16] {
        let (nonce, header) =
            (ring::aead::Nonce::assume_unique_for_key(*nonce), ring::aead::Aad::from(header));
        let seal = |key: &ring::aead::LessSafeKey| {
            key.seal_in_place_separate_tag(nonce, header, payload).ok()?.as_ref().try_into().ok()
        };
        self.0.as_ref().and_then(seal).unwrap_or_default()
    }

    pub fn decrypt(
        &self,
        nonce: &[u8; 12],
        header: &[u8],
        payload: &mut [u8],
        tag: &[u8; 16],
    ) -> bool {
        let (nonce, header) =
            (ring::aead::Nonce::assume_unique_for_key(*nonce), ring::aead::Aad::from(header));
        self.0.as_ref().is_some_and(|key| {
            key.open_in_place_separate_tag(nonce, header, (*tag).into(), payload, 0..).is_ok()
        })
    }
}
