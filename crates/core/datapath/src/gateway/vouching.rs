//! Lets a rebooted gateway forward before the control plane has confirmed its config.
//!
//! Config that is too old could deliver a tenant's packets to the former owner of a public address.
//! But an address gets a new owner only after all the gateways have had its release on disk *at the
//! same time* ([`Peering::on_every_disk`](super::peering::Peering::on_every_disk)). So if a current
//! gateway lacks a release, that moment is still to come, and it cannot come without the rebooted one.
//! A gateway that is level with a current one is therefore current too, and stays so.
//!
//! If all have rebooted, their disks are the only evidence, and a disk may have been rolled back.
//! So first every [witness](crate::witness) that can be reached is heard. If none knows better, a
//! majority of disks will do, and so will the newest of those that answer, even if it is the only one.

use meshgate_model::{Epoch, Trust, Version};
use meshgate_schema::Schema;

/// Orders gateways' configs. Each holds every tenant, so every change raises the sum by one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Schema)]
#[schema(skip_unknown)]
pub(super) struct Position {
    #[schema(1)]
    pub epoch: Epoch,
    #[schema(2)]
    changes: u64,
}

impl Position {
    /// Notes that one tenant has gone from one version to another.
    pub fn advance(&mut self, from: Version, to: Version) {
        self.epoch = self.epoch.max(to.epoch());
        self.changes = self.changes.wrapping_sub(from.number()).wrapping_add(to.number());
    }
}

/// How far a gateway's config has got, and how far it can be relied on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub(super) struct Standing {
    #[schema(1)]
    pub trust: Trust,
    #[schema(2)]
    pub position: Position,
}

impl Standing {
    /// Whether it is current, whatever disks may say.
    pub fn is_level_with_a_confirmed_one(self, mut others: impl Iterator<Item = Self>) -> bool {
        self.trust > Trust::Empty
            && others
                .any(|other| other.trust == Trust::Confirmed && other.position <= self.position)
    }

    /// Whether it should forward, given that no witness knows better.
    pub fn may_serve(self, others: impl Iterator<Item = Self> + Clone, gateways: usize) -> bool {
        let is_newest = others.clone().all(|other| other.position <= self.position);
        (self.trust > Trust::Empty && is_newest) || self.is_vouched_for(others, gateways)
    }

    /// Whether the standings of `others` show that this one is current, in a fleet of `gateways`.
    pub fn is_vouched_for(
        self,
        others: impl Iterator<Item = Self> + Clone,
        gateways: usize,
    ) -> bool {
        let not_ahead = |other: &Self| other.position <= self.position;
        let mut current = others.clone().filter(|other| other.trust >= Trust::Vouched).peekable();
        if self.trust == Trust::Empty {
            return false;
        }
        if current.peek().is_some() {
            return current.any(|other| not_ahead(&other));
        }
        let disks = others.chain([self]).filter(|it| it.trust == Trust::Saved && not_ahead(it));
        disks.count() >= (gateways / 2 + 1).max(2)
    }
}

#[cfg(test)]
mod tests {
    use Trust::{Confirmed, Empty, Saved, Unconfirmed, Vouched};

    use super::*;

    #[test]
    fn it_takes_one_current_gateway_or_a_majority_of_disks() {
        let cases: [(_, _, _, &[_], _); 13] = [
            ("level with a confirmed one", Unconfirmed, 16, &[(Confirmed, 5)], true),
            ("level with one that was vouched for", Unconfirmed, 16, &[(Vouched, 5)], true),
            ("it has no config in use", Empty, 2, &[(Confirmed, 5)], false),
            ("behind a confirmed one", Saved, 2, &[(Confirmed, 6)], false),
            ("level with one of two", Saved, 3, &[(Confirmed, 6), (Confirmed, 5)], true),
            ("two disks agree", Saved, 2, &[(Saved, 5)], true),
            ("its disk is the newer", Saved, 2, &[(Saved, 4)], true),
            ("its disk is the older", Saved, 2, &[(Saved, 6)], false),
            ("it has only the other's disk to go by", Unconfirmed, 2, &[(Saved, 5)], false),
            ("it has only its own", Saved, 2, &[(Unconfirmed, 5)], false),
            ("two disks of five", Saved, 5, &[(Saved, 5)], false),
            ("three disks of five", Saved, 5, &[(Saved, 5), (Saved, 9), (Saved, 1)], true),
            ("a confirmed one knows better", Saved, 3, &[(Confirmed, 6), (Saved, 5)], false),
        ];
        let at =
            |trust, changes| Standing { trust, position: Position { epoch: Epoch(0), changes } };
        for (what, trust, gateways, others, expected) in cases {
            let others = others.iter().map(|&(trust, changes)| at(trust, changes));
            assert_eq!(at(trust, 5).is_vouched_for(others, gateways), expected, "{what}");
        }
    }
}
