//! Lets packets for Neutron's public addresses out of a gateway's machine, during a switch-over.
//!
//! The machine routes the whole pool into the TUN device. A rule sends what comes *from* that device for the pool to
//! the next hop of the outside. The agent writes nothing else there for the pool, so a rule that stays does no harm.

use std::{collections::BTreeSet, net::IpAddr};

use ipnet::IpNet;
use netlink_packet_core::{NLM_F_CREATE, NLM_F_EXCL, NLM_F_REPLACE};
use netlink_packet_route::{
    AddressFamily, RouteNetlinkMessage as Message,
    route::{RouteAttribute, RouteMessage, RouteProtocol, RouteType},
    rule::{RuleAction, RuleAttribute, RuleMessage},
};

use super::routes::{Kernel, Route};

const TABLE: u8 = 78;
/// Just before the main table.
const PRIORITY: u32 = 32_700;

#[derive(Default)]
pub struct WayOut {
    /// The prefixes that have a rule. `None` until those of an earlier process are gone.
    prefixes: Option<BTreeSet<IpNet>>,
}

impl WayOut {
    /// `outside` is asked for only if there are `prefixes`.
    pub fn mend(
        &mut self,
        kernel: &Kernel,
        tun: &str,
        prefixes: BTreeSet<IpNet>,
        outside: impl FnOnce() -> Option<Route>,
    ) {
        if self.prefixes.as_ref() != Some(&prefixes) {
            while kernel.change(Message::DelRule(rule(tun, None)), 0).is_ok() {}
            let add = |&it: &IpNet| {
                kernel
                    .change(Message::NewRule(rule(tun, Some(it))), NLM_F_CREATE | NLM_F_EXCL)
                    .is_ok()
            };
            self.prefixes = Some(prefixes.iter().copied().filter(add).collect());
        }
        if let Some(route) = (!prefixes.is_empty()).then(outside).flatten() {
            let _ = kernel
                .change(Message::NewRoute(default_route(route)), NLM_F_CREATE | NLM_F_REPLACE);
        }
    }
}

/// Without a prefix, it matches any of them.
fn rule(tun: &str, to: Option<IpNet>) -> RuleMessage {
    let mut rule = RuleMessage::default();
    (rule.header.family, rule.header.action) = (AddressFamily::Inet, RuleAction::ToTable);
    (rule.header.table, rule.header.dst_len) = (TABLE, to.map_or(0, |it| it.prefix_len()));
    rule.attributes.extend([RuleAttribute::Priority(PRIORITY), RuleAttribute::Iifname(tun.into())]);
    rule.attributes.extend(to.map(|it| RuleAttribute::Destination(it.network())));
    rule
}

fn default_route(Route { link, next_hop, .. }: Route) -> RouteMessage {
    let mut route = RouteMessage::default();
    (route.header.address_family, route.header.table) = (AddressFamily::Inet, TABLE);
    (route.header.kind, route.header.protocol) = (RouteType::Unicast, RouteProtocol::Static);
    route.attributes.push(RouteAttribute::Oif(link));
    route.attributes.extend(next_hop.map(|it: IpAddr| RouteAttribute::Gateway(it.into())));
    route
}
