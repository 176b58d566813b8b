//! What a server has seen that a store which is wiped or rolled back would forget.

use meshgate_model::{Receipt, Revision, TenantId};

use crate::{View, Work, Write, write::keyring_of};

/// A server keeps it through a restore, and through a restart if it has a disk.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Seen {
    /// A store that is behind this has gone back.
    pub revision: Revision,
    /// That of the fleet's keyring, which has the retirements.
    pub receipt: Option<Receipt>,
}

impl Seen {
    /// Takes in a view. Returns whether anything has changed.
    pub fn observe(&mut self, view: &View) -> bool {
        // A blank store may be a wiped one, and it has nothing to lose.
        if view.revision() <= self.revision || view.is_blank() {
            return false;
        }
        self.revision = view.revision();
        let own =
            view.tenant(TenantId::FLEET).and_then(keyring_of).and_then(|it| it.receipt.as_ref());
        if own.is_some() && own != self.receipt.as_ref() && self.lost(view).is_none() {
            self.receipt = own.cloned();
        }
        true
    }

    /// The write that hands back the retirements and keys which a restore has lost.
    pub fn lost(&self, view: &View) -> Option<Write> {
        let receipt = self.receipt.as_ref().filter(|it| view.lacks(TenantId::FLEET, it))?;
        let work = Work::TakeBack(TenantId::FLEET, receipt.clone());
        Some(Write { work, key: None, limited: false })
    }
}
