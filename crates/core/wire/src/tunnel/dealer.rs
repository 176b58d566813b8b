//! What each agent is told of a keyring.
//!
//! The fleet's key is dealt by Blom's scheme (1984). It expands to a polynomial f(x, y) = f(y, x) over
//! GF(2^128). Agent `a` gets f(a, y), and its secret with agent `b` is f(a, b), which `b` finds from its
//! own share. Fewer than [`SHARE_LENGTH`] shares say nothing about the secret of any other pair.

use std::{array, fmt};

use meshgate_model::{HostId, Key, KeyMaterial, Keyring, Secret};
use polyval::{Polyval, universal_hash::UniversalHash};
use sha2::{Digest, Sha256};

/// How many coefficients a share has.
const SHARE_LENGTH: usize = 32;

type Row = [[u8; 16]; SHARE_LENGTH];

/// Deals out the fleet's keyring.
#[derive(PartialEq, Eq)]
pub struct Dealer {
    keyring: Keyring,
    /// The coefficients of each key's polynomial.
    matrices: Vec<Vec<Row>>,
}

impl Dealer {
    /// For the keyring as the store has it.
    pub fn new(mut keyring: Keyring) -> Self {
        keyring.keys.retain(|key| whole(key).is_some());
        let matrix = |secret: Secret| {
            let at = |i: usize, j: usize| {
                derive(&[&secret.0, &[i.min(j) as u8, i.max(j) as u8], b"meshgate matrix"]).0
            };
            (0..SHARE_LENGTH).map(|i| array::from_fn(|j| at(i, j))).collect()
        };
        Self { matrices: keyring.keys.iter().filter_map(whole).map(matrix).collect(), keyring }
    }

    /// The keyring as one agent may have it.
    pub fn share(&self, agent: HostId) -> Keyring {
        let mut keyring = self.keyring.clone();
        for (key, matrix) in keyring.keys.iter_mut().zip(&self.matrices) {
            let coefficients = matrix.iter().map(|row| evaluate(row, agent)).collect();
            key.material = KeyMaterial::Share { coefficients };
        }
        keyring
    }
}

impl fmt::Debug for Dealer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Dealer").field("keyring", &self.keyring).finish_non_exhaustive()
    }
}

/// A tenant's keyring as the gateways may have it.
pub fn for_gateways(keyring: &Keyring) -> Keyring {
    let outside = |key: &Key| {
        Some(Key { material: KeyMaterial::Outside(outside_secret(whole(key)?)), ..key.clone() })
    };
    Keyring { keys: keyring.keys.iter().filter_map(outside).collect(), ..keyring.clone() }
}

fn whole(key: &Key) -> Option<Secret> {
    if let KeyMaterial::Whole(secret) = key.material { Some(secret) } else { None }
}

pub(super) fn outside_secret(tenant: Secret) -> Secret {
    derive(&[&tenant.0, b"meshgate outside"])
}

/// A polynomial's value at an agent's point. POLYVAL (RFC 8452) is Horner's rule in this field. It has no
/// constant term, so no point may be zero.
pub(super) fn evaluate(coefficients: &[[u8; 16]], agent: HostId) -> Secret {
    let point = (1 << 64 | u128::from(agent.0)).to_le_bytes();
    let mut value = Polyval::new(&point.into());
    value.update_padded(coefficients.as_flattened());
    Secret(value.finalize().into())
}

/// The first half of the SHA-256 of the parts. Each use has its own length and ends in its own label.
pub(super) fn derive(parts: &[&[u8]]) -> Secret {
    let hash = parts.iter().fold(Sha256::new(), Sha256::chain_update).finalize();
    Secret(array::from_fn(|at| hash[at]))
}
