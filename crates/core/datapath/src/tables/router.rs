//! One router's settings and static routes. Its connected routes are in the table of interfaces.

use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use meshgate_model as model;

use super::{
    prefixes::{Address, Lengths},
    v4, v6,
};

#[derive(Debug)]
pub struct Router {
    pub up: bool,
    /// It has a gateway to the outside.
    pub external: bool,
    pub snat: bool,
    /// See [`model::Router::is_uplink`].
    pub is_uplink: bool,
    pub public_address: Option<IpAddr>,
    /// The prefix lengths of its static routes.
    pub lengths: Lengths,
    v4: Routes<Ipv4Addr>,
    v6: Routes<Ipv6Addr>,
}

/// Prefix length, network address and next hop, sorted.
type Routes<A> = Box<[(u8, A, A)]>;

impl Router {
    pub fn new(router: &model::Router) -> Self {
        let (mut v4, mut v6, mut lengths) = (Vec::new(), Vec::new(), Lengths::default());
        for route in &router.routes {
            let length = route.destination.prefix_len();
            match (route.destination.network(), route.nexthop) {
                (IpAddr::V4(network), IpAddr::V4(next)) => v4.push((length, network, next)),
                (IpAddr::V6(network), IpAddr::V6(next)) => v6.push((length, network, next)),
                // A next hop of the other family leads nowhere.
                _ => continue,
            }
            lengths.insert(length);
        }
        v4.sort_unstable();
        v6.sort_unstable();
        let model::Router { up, external, snat, is_uplink, public_address, .. } = *router;
        Self {
            up,
            external,
            snat,
            is_uplink,
            public_address,
            lengths,
            v4: v4.into(),
            v6: v6.into(),
        }
    }

    /// Each static route's network address, prefix length and next hop.
    pub fn routes(&self) -> impl Iterator<Item = (IpAddr, u8, IpAddr)> {
        let v4 =
            self.v4.iter().map(|&(length, network, next)| (network.into(), length, next.into()));
        v4.chain(
            self.v6.iter().map(|&(length, network, next)| (network.into(), length, next.into())),
        )
    }

    /// That of its static route with this prefix length that holds `address`.
    pub fn next_hop(
        &self,
        address: IpAddr,
        length: u8,
        is_usable: impl Fn(IpAddr) -> bool,
    ) -> Option<IpAddr> {
        if !self.lengths.contains(length) {
            return None;
        }
        let weigh = |&next_hop: &IpAddr| model::Route::weight(address, next_hop);
        let all = || self.next_hops(address, length);
        let best = all().max_by_key(weigh).filter(|&it| is_usable(it));
        best.or_else(|| all().filter(|&it| is_usable(it)).max_by_key(weigh))
    }

    /// All among which that one is chosen.
    pub fn next_hops(&self, address: IpAddr, length: u8) -> impl Iterator<Item = IpAddr> {
        let of_v4 = v4(address).into_iter().flat_map(move |ip| next_hops(&self.v4, ip, length));
        of_v4.chain(v6(address).into_iter().flat_map(move |ip| next_hops(&self.v6, ip, length)))
    }
}

fn next_hops<A: Address>(
    routes: &Routes<A>,
    address: A,
    length: u8,
) -> impl Iterator<Item = IpAddr> {
    let key = (length, address.network(length));
    let at = routes.partition_point(|route| (route.0, route.1) < key);
    routes[at..]
        .iter()
        .take_while(move |route| (route.0, route.1) == key)
        .map(|route| route.2.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn next_hops_share_a_prefix_and_a_new_one_takes_only_its_own_share() {
        let choices = |hops: u8| {
            let destination = "10.1.0.0/24".parse().unwrap();
            let route = |hop| model::Route { destination, nexthop: [10, 0, 0, hop].into() };
            let routes = (1..=hops).map(route).collect();
            let router = Router::new(&model::Router { routes, ..Default::default() });
            Vec::from_iter(
                (0..=255).map(|host| router.next_hop([10, 1, 0, host].into(), 24, |_| true)),
            )
        };
        let (two, three) = (choices(2), choices(3));
        let hop = |hop| Some(IpAddr::from([10, 0, 0, hop]));
        assert!((1..=3).all(|it| three.iter().filter(|&&next| next == hop(it)).count() > 60));
        assert!(two.iter().zip(three).all(|(&old, new)| new == old || new == hop(3)));
    }
}
