//! The AEAD: AEGIS-128L with a tag of 128 bits. It has no key schedule, so a key is only 16 bytes.

use aegis::aegis128l::Aegis128L;
use meshgate_model::Secret;

#[derive(Clone, Debug)]
pub(super) struct Cipher(Secret);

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
