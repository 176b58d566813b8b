//! Virtual IPs: addresses that several ports may use, and that belong to whichever has claimed them last.

use std::net::IpAddr;

use meshgate_schema::Schema;

use crate::{Mac, Port, PortDetail};

/// How many claims a port keeps. One more replaces its oldest.
pub const MAX_CLAIMS: usize = 256;

/// A port's guest has said that it has this address. A port keeps a claim that it has lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Schema)]
#[schema(closed)]
pub struct AddressClaim {
    /// On the port's network.
    #[schema(1)]
    pub address: IpAddr,
    /// The MAC that goes with it.
    #[schema(2)]
    pub mac: Mac,
    /// Its host's Unix time in milliseconds, or one more than every rival claim that the host knew of, if that is higher.
    /// The highest wins, and then the highest port id.
    #[schema(3)]
    pub number: u64,
    /// The number of the claim that the guest's last announcement made, or zero. A claim with a higher `number` only
    /// stands in for the guests that have announced the address since, until one of them has it again.
    #[schema(4)]
    pub announced: u64,
}

impl Port {
    /// Whether it may use addresses besides its fixed IPs.
    pub fn may_have_virtual_ips(&self) -> bool {
        self.router.is_none() && !(self.port_security && self.address_pairs.is_empty())
    }

    /// Whether its pairs allow that, or it has no port security.
    pub fn may_claim(&self, claim: &AddressClaim) -> bool {
        let mut pairs = self.address_pairs.iter();
        !self.port_security
            || pairs.any(|it| it.mac == claim.mac && it.cidr.contains(&claim.address))
    }

    /// Takes a claim, unless it may not make that one or has a later one.
    pub fn add_claim(&mut self, claim: AddressClaim) {
        let is_as_late =
            |it: &AddressClaim| it.address == claim.address && it.number >= claim.number;
        if self.may_claim(&claim) && !self.claims.iter().any(is_as_late) {
            self.claims.retain(|it| it.address != claim.address);
            self.claims.insert(self.claims.partition_point(|it| it.number > claim.number), claim);
            self.claims.truncate(MAX_CLAIMS);
        }
    }

    /// The floating IPs and forwards of an unbound port. They lead to whichever port has its address.
    pub fn lent_addresses(&self) -> Option<&PortDetail> {
        let has_any = |it: &&PortDetail| !(it.floating.is_empty() && it.forwards.is_empty());
        self.detail.as_deref().filter(|_| self.binding.is_none()).filter(has_any)
    }

    /// Leaves what every host of its tenant is sent.
    pub fn strip_detail(&mut self) {
        (self.guest, self.rebound) = (self.project().guest(), self.rebound_in_place());
        self.stayed = self.stayed_since();
        self.detail = self.lent_addresses().map(|it| {
            let (floating, forwards) = (it.floating.clone(), it.forwards.clone());
            PortDetail { floating, forwards, ..PortDetail::default() }.into()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::AddressPair;

    #[test]
    fn a_port_keeps_the_latest_of_the_claims_that_its_pairs_allow() {
        let (mac, cidr) = (Mac([2; 6]), "10.0.0.0/16".parse().unwrap());
        let mut port = Port {
            port_security: true,
            address_pairs: vec![AddressPair { cidr, mac }],
            ..Port::default()
        };
        let claim = |[a, b]: [u8; 2], number| AddressClaim {
            address: [10, 0, a, b].into(),
            mac,
            number,
            announced: number,
        };
        (1..=300_u16).for_each(|n| port.add_claim(claim(n.to_be_bytes(), n.into())));
        port.add_claim(claim([0, 99], 1));
        port.add_claim(AddressClaim { address: [10, 1, 0, 1].into(), ..claim([0, 1], 999) });
        port.add_claim(AddressClaim { mac: Mac([4; 6]), ..claim([0, 1], 999) });
        assert!(port.claims.iter().map(|it| it.number).eq((45..=300).rev()));
    }
}
