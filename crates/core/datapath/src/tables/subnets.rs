//! Finds a network's subnets by their addresses.
//!
//! The index is built when a frame first needs it, which none does in most tenants.

use std::{collections::BTreeMap, net::IpAddr};

use ipnet::IpNet;
use meshgate_model::Id;

use super::Tenant;

/// Each subnet's range and first hop, by its network and its lowest address.
pub(super) type SubnetIndex = BTreeMap<(Id, IpAddr), (IpNet, Option<IpAddr>)>;

impl Tenant {
    /// The network's subnet that holds an address.
    pub fn subnet_holding(&self, network: Id, address: IpAddr) -> Option<IpNet> {
        self.indexed_subnet(network, address).map(|it| it.0)
    }

    /// Whether it is a subnet's gateway, or the first address of one that has none, where DHCP answers from.
    pub fn is_first_hop(&self, network: Id, address: IpAddr) -> bool {
        self.indexed_subnet(network, address).is_some_and(|it| it.1 == Some(address))
    }

    /// All such addresses of a network.
    pub fn first_hops(&self, network: Id) -> impl Iterator<Item = IpAddr> {
        let all = self.subnet_index().range((network, IpAddr::from([0; 4]))..);
        all.take_while(move |it| it.0.0 == network).filter_map(|it| it.1.1)
    }

    fn indexed_subnet(&self, network: Id, address: IpAddr) -> Option<(IpNet, Option<IpAddr>)> {
        let (key, &subnet) = self.subnet_index().range(..=(network, address)).next_back()?;
        (key.0 == network && subnet.0.contains(&address)).then_some(subnet)
    }

    fn subnet_index(&self) -> &SubnetIndex {
        let entry = |(network, cidr, gateway): (Id, IpNet, Option<IpAddr>)| {
            ((network, cidr.network()), (cidr, gateway.or_else(|| cidr.hosts().next())))
        };
        self.subnet_index.get_or_init(|| Box::new(self.subnet_ranges().map(entry).collect()))
    }
}
