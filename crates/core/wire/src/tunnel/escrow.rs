//! Receipts: what agents keep for a store that may lose its keys, without being able to read or change it.

use meshgate_model::{Head, KeyMaterial, Keyring, Receipt, Secret, TenantId, Version};

use super::{cipher::Cipher, dealer::derive};

/// The key that seals a cloud's receipts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Escrow(pub Secret);

impl Escrow {
    /// For a fleet that has this key, and no escrow yet.
    pub fn new(fleets_key: Secret) -> Self {
        Self(derive(&[&fleets_key.0, b"meshgate escrow"]))
    }

    /// The one that the fleet's head names.
    pub fn in_use(fleet: &Head) -> Option<Self> {
        fleet.renewed_escrow.or(fleet.escrow).map(Self)
    }

    /// The one that a fleet from before receipts gets when it is next written.
    pub fn first(fleets: &Keyring) -> Option<Self> {
        let KeyMaterial::Whole(key) = fleets.keys.last()?.material else { return None };
        Some(Self::new(key))
    }

    /// A number that tells this cloud from another, and says nothing of its keys.
    pub fn mark(self) -> u64 {
        u128::from_le_bytes(derive(&[&self.0.0, b"meshgate mark"]).0) as u64
    }

    /// Seals what a tenant's version wrote.
    pub fn seal(self, tenant: TenantId, written: Version, mut contents: Vec<u8>) -> Receipt {
        let header = header(tenant, written);
        // A version may be decided many times, so the nonce depends on the contents too.
        let digest = derive(&[&self.0.0, &header, &contents, b"meshgate receipt"]).0;
        let nonce = std::array::from_fn(|at| digest[at]);
        let tag = Cipher::new(self.0).encrypt(&nonce, &header, &mut contents);
        Receipt { written, sealed: [&nonce[..], &tag, &contents].concat() }
    }

    /// `None` unless this key sealed it, for this tenant.
    pub fn open(self, tenant: TenantId, receipt: &Receipt) -> Option<Vec<u8>> {
        let (nonce, rest) = receipt.sealed.split_first_chunk()?;
        let (tag, contents) = rest.split_first_chunk()?;
        let (header, mut contents) = (header(tenant, receipt.written), contents.to_vec());
        Cipher::new(self.0).decrypt(nonce, &header, &mut contents, tag).then_some(contents)
    }
}

fn header(tenant: TenantId, written: Version) -> [u8; 16] {
    (u128::from(tenant.0) << 64 | u128::from(written.0)).to_be_bytes()
}
