//! Lists in a network what its IPv6 subnets no longer advertise, so that any host can withdraw that.

use meshgate_model::{self as model, ADVERTISED_SECONDS, FormerSubnet, Id};

use crate::{
    Edit,
    state::{Network, Subnet},
};

/// One more replaces the oldest.
const MAX_FORMER_SUBNETS: usize = 16;

/// Call it before a subnet becomes `new`, or is deleted.
pub fn note(edit: &mut Edit<'_>, id: Id, new: Option<&model::Subnet>) {
    let Some(Subnet { object: old, .. }) = edit.get(id) else { return };
    let is_same = new.is_some_and(|it| (it.gateway, &it.dns) == (old.gateway, &old.dns));
    let network = edit.get::<Network>(old.network).filter(|it| it.object.segment.is_none());
    let Some(mut network) = network.filter(|_| !is_same && old.ipv6_mode().is_some()).cloned()
    else {
        return;
    };
    let (model::Subnet { network: id, cidr, gateway, .. }, now) = (old.clone(), edit.cloud.now());
    let (dns, until) = (old.dns.clone(), now + u64::from(ADVERTISED_SECONDS));
    let all = &mut network.object.former_subnets;
    all.retain(|it| now <= it.until && (it.cidr, it.gateway, &it.dns) != (cidr, gateway, &dns));
    all.push(FormerSubnet { cidr, gateway, dns, until, ..FormerSubnet::default() });
    all.drain(..all.len().saturating_sub(MAX_FORMER_SUBNETS));
    edit.put(id, network);
}
