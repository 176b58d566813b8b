//! Receipts: what agents keep for a store that may lose its keys, without being able to read or change it.

use ed25519_compact::{KeyPair, PublicKey, Seed, Signature};
use meshgate_model::{
    Attestation, Epoch, Head, KeyMaterial, Keyring, Receipt, Secret, TenantId, Version,
};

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

    /// Signs how far the fleet's keyring has got. Use the first escrow, which never changes.
    pub fn attest(self, epoch: Epoch, fleets: &Keyring) -> Option<Attestation> {
        let seed = [b"1", b"2"].map(|half| derive(&[&self.0.0, half, b"meshgate signer"]).0);
        let pair = KeyPair::from_seed(Seed::from_slice(seed.as_flattened()).ok()?);
        let oldest = fleets.keys.first()?.number;
        let signature = pair.sk.sign(statement(epoch, oldest), None).to_vec();
        Some(Attestation { epoch, oldest, signature, signer: pair.pk.to_vec() })
    }

    /// Whether the signer of `known` has also signed `shown`.
    pub fn has_attested(known: &Attestation, shown: &Attestation) -> bool {
        let verify = |signer: PublicKey| {
            let signature = Signature::from_slice(&shown.signature)?;
            signer.verify(statement(shown.epoch, shown.oldest), &signature)
        };
        PublicKey::from_slice(&known.signer).and_then(verify).is_ok()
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

fn statement(epoch: Epoch, oldest: u32) -> [u8; 8] {
    (u64::from(epoch.0) << 32 | u64::from(oldest)).to_be_bytes()
}

fn header(tenant: TenantId, written: Version) -> [u8; 16] {
    (u128::from(tenant.0) << 64 | u128::from(written.0)).to_be_bytes()
}
