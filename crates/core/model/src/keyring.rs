//! The secrets from which agents derive their tunnel keys. `docs/internals/tunnel.md` explains the scheme.

use std::fmt;

use meshgate_schema::{Schema, Unknown};

use crate::{Epoch, HostId, Version};

/// 128 bits that never appear in a log.
#[derive(Clone, Copy, Default, PartialEq, Eq, Schema)]
pub struct Secret(pub [u8; 16]);

impl fmt::Debug for Secret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Secret(..)")
    }
}

/// A tenant's or the fleet's keys: one, or two while they rotate.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(reserved(10, 11))]
pub struct Keyring {
    /// Oldest first. A packet is accepted under any of them.
    #[schema(1)]
    pub keys: Vec<Key>,
    /// The number of the one that packets are sent under.
    #[schema(2)]
    pub sending: u32,
    /// When the newest was made, in seconds since 1970. Only API servers read it.
    #[schema(3)]
    pub made_at: u64,
    /// How many agents have ever been retired. Only the fleet's keyring counts them.
    #[schema(4)]
    pub retirements: u64,
    /// For agents to hand back, should the store lose this keyring. A first key needs none.
    #[schema(5)]
    pub receipt: Option<Receipt>,
    /// Set from a restore until agents send under a key that was made since.
    #[schema(6)]
    pub restored: Option<Restored>,
    /// Tells this life of the store from another that has the same epoch. Only the fleet's keyring has one.
    #[schema(7)]
    pub mark: u64,
    /// Whether a thief may know its keys.
    #[schema(8)]
    pub exposure: Exposure,
    /// The first and last of each run of ids that nobody speaks with, because a restore may have forgotten
    /// a thief among them. Set from a retirement until the keys from before the restore are gone.
    #[schema(9)]
    pub forgotten: Vec<(HostId, HostId)>,
    /// What a newer release added.
    #[schema(unknown)]
    pub unknown: Unknown,
}

/// A keyring, and with the fleet's the latest retirements, sealed under [`Head::escrow`](crate::Head::escrow).
/// An agent can neither read one nor make one.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Schema)]
#[schema(closed)]
pub struct Receipt {
    /// The tenant's version that wrote it.
    #[schema(1)]
    pub written: Version,
    /// A nonce, a tag and the ciphertext.
    #[schema(2)]
    pub sealed: Vec<u8>,
}

/// What a keyring has from before the store's epoch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct Restored {
    /// It has taken in the receipts of earlier epochs up to this.
    #[schema(1)]
    pub knows: Version,
    /// The number of its newest key from then. A rotation is due until it has a newer one.
    #[schema(2)]
    pub key: u32,
}

impl Restored {
    /// Whether a receipt may hold something that the store has lost. `epoch` is the store's.
    pub fn lacks(self, receipt: &Receipt, epoch: Epoch) -> bool {
        receipt.written > self.knows && receipt.written.epoch() < epoch
    }
}

/// Orders keys against thefts without a clock. A key is safe while [`Keyring::thefts`] of the fleet's is what
/// it was when that key was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct Exposure {
    /// That count when the oldest key was made.
    #[schema(1)]
    pub oldest: u64,
    /// The same for the newest.
    #[schema(2)]
    pub newest: u64,
    /// In the fleet's keyring, a fingerprint of the certificates' authority, or zero until that is known.
    #[schema(3)]
    pub authority: u64,
    /// How often that has been replaced, as it is when a control machine's key has been stolen.
    #[schema(4)]
    pub authorities_replaced: u64,
}

/// One key of a [`Keyring`].
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct Key {
    /// It counts the rotations.
    #[schema(1)]
    pub number: u32,
    /// The secret, or as much of it as this holder may know.
    #[schema(2)]
    pub material: KeyMaterial,
    /// In the fleet's keyring, the retired agents that may have a share of it. Nobody speaks with those.
    #[schema(3)]
    pub retired: Vec<HostId>,
}

/// What a holder knows of a [`Key`].
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(closed)]
pub enum KeyMaterial {
    /// All of it. A tenant's is known to its hosts, and the fleet's to no agent.
    #[schema(1)]
    Whole(Secret),
    /// What a gateway knows of a tenant's. It is good only for packets to and from a gateway.
    #[schema(2)]
    Outside(Secret),
    /// What an agent knows of the fleet's. It gives the secret of each pair that this agent is in.
    #[schema(3)]
    Share {
        /// Those of a polynomial, the highest first.
        #[schema(1)]
        coefficients: Vec<Secret>,
    },
}

impl Keyring {
    /// With its first key.
    pub fn new(secret: Secret, made_at: u64) -> Self {
        let key = Key { number: 0, material: KeyMaterial::Whole(secret), retired: Vec::new() };
        Self { keys: vec![key], made_at, ..Self::default() }
    }

    /// Notes that its keys are from an earlier epoch, and that it `knows` the receipts up to there.
    pub fn set_restored(&mut self, knows: Version) {
        let knows = knows.max(self.restored.unwrap_or_default().knows);
        self.restored = Some(Restored { knows, key: self.keys.last().map_or(0, |key| key.number) });
    }

    /// Whether all its keys are from before a restore, so that agents that the store has forgotten have them.
    pub fn predates_restore(&self) -> bool {
        self.restored.is_some_and(|it| self.keys.last().is_some_and(|key| key.number == it.key))
    }

    /// Of the fleet's: it changes whenever someone is shut out who may know keys.
    pub fn thefts(&self) -> u64 {
        self.retirements.wrapping_add(self.exposure.authorities_replaced)
    }
}
