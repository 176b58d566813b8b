//! The three steps of a key's rotation: install the next, send under it, and remove the old.
//!
//! Each step waits until agents have confirmed the one before (`follow/rotations.rs`). So no agent is
//! sent a packet under a key that it does not have yet, or no longer has.

use meshgate_model::{HostId, Id, Key, KeyMaterial, Keyring, Object, Secret, TenantId, Version};
use meshgate_neutron::{Edit, Tenant};

use super::receipts::{self, Retirement};
use crate::View;

/// Lower runs are left out. They are the gaps of earlier retirements, as ids only rise.
const MAX_FORGOTTEN_RUNS: usize = 256;

/// How far a keyring has got. It is never at the same stage twice.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct KeyStage {
    oldest: u32,
    sending: u32,
    newest: u32,
}

impl KeyStage {
    pub(crate) fn of(keyring: &Keyring) -> Self {
        let number = |key: Option<&Key>| key.map_or(0, |key| key.number);
        let (oldest, newest) = (number(keyring.keys.first()), number(keyring.keys.last()));
        Self { oldest, sending: keyring.sending, newest }
    }

    pub(crate) fn is_rotating(self) -> bool {
        self.oldest != self.newest
    }
}

pub(crate) fn keyring_of(tenant: &Tenant) -> Option<&Keyring> {
    if let Object::Keyring(keyring) = tenant.get(Id::SECRET)? { Some(keyring) } else { None }
}

/// Takes the step after `from`, unless another server has.
pub(super) fn rotate(edit: &mut Edit<'_>, view: &View, from: KeyStage) {
    let Some(mut keyring) = keyring_of(edit).filter(|it| KeyStage::of(it) == from).cloned() else {
        return;
    };
    if !from.is_rotating() {
        let material = KeyMaterial::Whole(Secret(edit.cloud.random()));
        keyring.keys.push(Key { number: from.newest.wrapping_add(1), material, retired: vec![] });
        keyring.made_at = edit.cloud.now();
        let is_fleet = edit.id() == TenantId::FLEET;
        keyring.exposure.newest = if is_fleet { keyring.thefts() } else { edit.cloud.thefts() };
    } else if from.sending != from.newest {
        keyring.sending = from.newest;
        // Every agent has been heard by now, and so has handed back what it had.
        keyring.restored.take_if(|it| it.key != from.newest);
    } else {
        keyring.keys.retain(|key| key.number == from.newest);
        keyring.exposure.oldest = keyring.exposure.newest;
        if keyring.restored.is_none() {
            keyring.forgotten.clear();
        }
    }
    receipts::save(edit, view, keyring, Vec::new());
}

/// Notes the authority of this server's certificates. The store takes only one at a time, so another
/// means that the secret has been replaced, and that whoever stole the old one can read the store no more.
pub(super) fn note_authority(fleet: &mut Edit<'_>, view: &View, authority: u64) {
    let is_news = |it: &&Keyring| ![0, it.exposure.authority].contains(&authority);
    let Some(mut keyring) = keyring_of(fleet).filter(is_news).cloned() else { return };
    let exposure = &mut keyring.exposure;
    let is_replaced = std::mem::replace(&mut exposure.authority, authority) != 0;
    exposure.authorities_replaced = exposure.authorities_replaced.wrapping_add(is_replaced.into());
    if is_replaced {
        receipts::save_under_new_escrow(fleet, view, keyring);
    } else {
        fleet.put(Id::SECRET, Object::Keyring(keyring));
    }
}

/// Has every agent refuse this one, for as long as any key lasts that it may have a share of.
pub(super) fn shut_out(fleet: &mut Edit<'_>, view: &View, retirement: Retirement) {
    let Some(mut keyring) = keyring_of(fleet).cloned() else { return };
    keyring.keys.iter_mut().for_each(|key| key.retired.push(retirement.agent));
    keyring.retirements = keyring.retirements.wrapping_add(1);
    // If the restore forgot this agent, it has been enrolled again, and also speaks under its old id.
    if keyring.restored.is_some() {
        keyring.forgotten = unknown_ids(fleet);
    }
    receipts::save(fleet, view, keyring, vec![retirement]);
}

/// The runs of ids from earlier epochs that no enrolled agent has.
pub(super) fn unknown_ids(fleet: &Edit<'_>) -> Vec<(HostId, HostId)> {
    let end = Version::new(fleet.version().epoch(), 0).0;
    let hosts = fleet.all::<Object>().filter(|(_, it)| matches!(it, Object::Host(_)));
    let (mut runs, mut first) = (Vec::new(), 0);
    for id in hosts.map(|(id, _)| id.0).filter(|&id| id < end).chain([end]) {
        runs.extend((first < id).then(|| (HostId(first), HostId(id - 1))));
        first = id + 1;
    }
    runs.split_off(runs.len().saturating_sub(MAX_FORGOTTEN_RUNS))
}
