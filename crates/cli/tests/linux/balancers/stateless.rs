//! Members and clients in stateless groups.

use super::{Balancer, ask, call, site};
use crate::{cloud::Cloud, stateless};

#[test]
fn a_balancer_carries_the_packets_that_stateless_rules_allow() {
    let Some(cloud) = Cloud::start() else { return };
    let (tenant, members, client) = site(&cloud);
    let (group, _) = stateless::group(&cloud, &tenant);
    for guest in [&members[0].guest, &members[1].guest, &client] {
        stateless::join(&cloud, guest, &group);
    }
    for provider in ["amphora", "ovn"] {
        let balancer = Balancer::create(&cloud, &tenant, provider, &members, [Some("TCP"), None]);
        balancer.await_statuses(&cloud, 0, ["ONLINE"; 2]);
        for (caller, address) in [(&*client, balancer.vip), (&cloud.internet, balancer.public)] {
            assert_eq!((call(caller, address).1.len(), ask(caller, address).len()), (2, 2));
        }
    }
}
