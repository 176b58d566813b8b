//! Every change to a keyring leaves a receipt with the agents. If the store is then lost, and restored from
//! an older backup, they hand those back. So keys stay in use, and stolen hosts stay out.

use meshgate_model::{
    Host, HostId, Id, Keyring, Object, Receipt, Secret, TenantId, decode_stored, encode_stored,
};
use meshgate_neutron::Edit;
use meshgate_schema::Schema;
use meshgate_wire::tunnel::Escrow;

use super::{
    hosts,
    keys::{keyring_of, unknown_ids},
};
use crate::View;

/// How many retirements the fleet's receipt holds. Earlier ones are dropped, being in the backups by then.
const MAX_RETIREMENTS: usize = 256;

/// What a [`Receipt`] seals.
#[derive(Clone, Debug, Default, Schema)]
#[schema(closed)]
pub(crate) struct ReceiptContents {
    #[schema(1)]
    keyring: Keyring,
    /// The latest last, and each name once.
    #[schema(2)]
    retirements: Vec<Retirement>,
}

/// The last time that a name was retired.
#[derive(Clone, Debug, Default, Schema)]
#[schema(closed)]
pub(super) struct Retirement {
    #[schema(1)]
    pub name: String,
    #[schema(2)]
    pub times: u32,
    #[schema(3)]
    pub agent: HostId,
    /// The machine that has been enrolled under that name since.
    #[schema(4)]
    pub successor: Option<(HostId, Host)>,
}

impl View {
    /// Whether a receipt is genuine, and holds something that a restore has lost.
    pub fn lacks(&self, tenant: TenantId, receipt: &Receipt) -> bool {
        let restored = self.tenant(tenant).and_then(keyring_of).and_then(|it| it.restored);
        restored.is_some_and(|it| it.lacks(receipt, self.revision.epoch()))
            && open(self.escrow().or_else(|| self.first_escrow()), tenant, receipt).is_some()
    }

    /// A backup of release 0.1.0 has no escrow until the fleet is next written. Relays hold agents back by this one.
    fn first_escrow(&self) -> Option<Escrow> {
        Escrow::first(keyring_of(self.tenant(TenantId::FLEET)?)?)
    }

    fn escrow(&self) -> Option<Escrow> {
        Escrow::in_use(self.tenant(TenantId::FLEET)?.head())
    }
}

fn open(escrow: Option<Escrow>, tenant: TenantId, receipt: &Receipt) -> Option<ReceiptContents> {
    decode_stored(&escrow?.open(tenant, receipt)?).ok()
}

/// A fleet gets its escrow when it is first written by a release that has receipts.
pub(super) fn escrow(edit: &mut Edit<'_>, view: &View) -> Option<Escrow> {
    if edit.id() != TenantId::FLEET {
        return view.escrow();
    }
    if edit.head().escrow.is_none() {
        edit.set_escrow(Escrow::first(keyring_of(edit)?)?.0);
    }
    Escrow::in_use(edit.head())
}

/// Writes a keyring with a new receipt, which has the retirements of its last and the `news`.
pub(super) fn save(edit: &mut Edit<'_>, view: &View, mut keyring: Keyring, news: Vec<Retirement>) {
    // Agents give up their receipt with each keyring, so a restored one needs a new one at once.
    let escrow = escrow(edit, view).or_else(|| keyring.restored.and(view.first_escrow()));
    let tenant = edit.id();
    let last = keyring.receipt.take().and_then(|receipt| open(escrow, tenant, &receipt));
    let mut retirements = last.unwrap_or_default().retirements;
    retirements.retain(|old| news.iter().all(|new| new.name != old.name));
    retirements.extend(news);
    retirements.drain(..retirements.len().saturating_sub(MAX_RETIREMENTS));
    let contents = encode_stored(&ReceiptContents { keyring: keyring.clone(), retirements });
    keyring.receipt = escrow.map(|escrow| escrow.seal(tenant, edit.version(), contents));
    edit.put(Id::SECRET, Object::Keyring(keyring));
}

/// Whoever has read the store could open the receipts of all later keys, and write his own.
pub(super) fn save_under_new_escrow(fleet: &mut Edit<'_>, view: &View, mut keyring: Keyring) {
    let (old, id) = (escrow(fleet, view), fleet.id());
    let last = keyring.receipt.take().and_then(|receipt| open(old, id, &receipt));
    fleet.renew_escrow(Secret(fleet.cloud.random()));
    save(fleet, view, keyring, last.unwrap_or_default().retirements);
}

/// Takes back what a receipt holds, if a restore has lost it. The keys are then rotated anew.
pub(super) fn take_back(edit: &mut Edit<'_>, view: &View, receipt: &Receipt) {
    let is_lost =
        |it: &&Keyring| it.restored.is_some_and(|it| it.lacks(receipt, edit.version().epoch()));
    let Some(own) = keyring_of(edit).filter(is_lost).cloned() else { return };
    let escrow = escrow(edit, view).or_else(|| view.first_escrow());
    let Some(lost) = open(escrow, edit.id(), receipt) else { return };
    let mut keyring = Keyring {
        retirements: own.retirements.max(lost.keyring.retirements),
        receipt: own.receipt,
        restored: own.restored,
        mark: own.mark,
        ..lost.keyring
    };
    keyring.set_restored(receipt.written);
    let mut shut_out: Vec<_> = own.keys.into_iter().flat_map(|key| key.retired).collect();
    let mut news = Vec::new();
    for retirement in lost.retirements {
        if let Some(agents) = hosts::repeat(edit, &retirement) {
            shut_out.extend(agents);
            news.push(retirement);
        }
    }
    // Some of those ids may have just come back.
    if !own.forgotten.is_empty() || !keyring.forgotten.is_empty() {
        keyring.forgotten = unknown_ids(edit);
    }
    // Until now these were served. So even keys that were made since another retirement are exposed.
    if !news.is_empty() {
        keyring.retirements = keyring.retirements.max(own.retirements.wrapping_add(1));
    }
    for key in &mut keyring.keys {
        key.retired.extend(&shut_out);
        key.retired.sort_unstable();
        key.retired.dedup();
    }
    save(edit, view, keyring, news);
}
