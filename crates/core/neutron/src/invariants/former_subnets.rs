//! Lists in a network what its IPv6 subnets no longer advertise, and in a port what its options no longer do, so that any host can withdraw that.

use meshgate_model::{
    self as model, ADVERTISED_SECONDS, DhcpOption, FormerOptions, FormerSubnet, Id, Mac,
};

use crate::{
    Edit, Resource,
    state::{Network, Port, Subnet},
};

/// One more replaces the oldest.
const MAX_FORMER_SUBNETS: usize = 16;
const MAX_FORMER_OPTIONS: usize = 4;

pub fn follow(edit: &mut Edit<'_>, id: Id, old: Option<&Resource>) {
    match old {
        Some(Resource::Subnet(old)) => {
            let (old, new) = (&old.object, edit.get::<Subnet>(id).map(|it| &it.object));
            if new.is_none_or(|it| (it.gateway, &it.dns) != (old.gateway, &old.dns)) {
                note(edit, old, None);
            }
        }
        Some(Resource::Port(old)) if old.object.router.is_some() => {
            for ip in &old.object.fixed_ips {
                let stays = edit.get::<Port>(id).is_some_and(|it| it.object.fixed_ips.contains(ip));
                let subnet = edit.get::<Subnet>(ip.subnet).map(|it| &it.object);
                let left = subnet.filter(|it| !stays && it.gateway == Some(ip.address)).cloned();
                left.into_iter().for_each(|it| note(edit, &it, Some(old.object.mac)));
            }
        }
        Some(Resource::Port(old)) => note_options(edit, id, old),
        _ => {}
    }
}

fn note(edit: &mut Edit<'_>, old: &model::Subnet, router: Option<Mac>) {
    let (mode, now) = (old.ipv6_mode(), edit.cloud.now());
    let network = edit.get::<Network>(old.network).filter(|it| it.object.segment.is_none());
    let Some(mut network) = network.filter(|_| mode.is_some()).cloned() else { return };
    let model::Subnet { network: id, cidr, gateway, dns, .. } = old.clone();
    let until = now + u64::from(ADVERTISED_SECONDS);
    let former =
        FormerSubnet { cidr, gateway, dns, until, mode, router, ..FormerSubnet::default() };
    let all = &mut network.object.former_subnets;
    all.retain(|it| now <= it.until && FormerSubnet { until, ..it.clone() } != former);
    all.push(former);
    all.drain(..all.len().saturating_sub(MAX_FORMER_SUBNETS));
    edit.put(id, network);
}

fn note_options(edit: &mut Edit<'_>, id: Id, old: &Port) {
    let advertised = |port: &Port| {
        let all = port.object.detail.iter().flat_map(|it| &it.dhcpv6_options);
        Vec::from_iter(all.filter(|it| DhcpOption::ADVERTISED.contains(&it.code)).cloned())
    };
    let (options, now) = (advertised(old), edit.cloud.now());
    let new = edit.get::<Port>(id).filter(|it| advertised(it) != options);
    let Some(mut port) = new.cloned() else { return };
    let all = &mut port.detail_mut().former_dhcpv6_options;
    all.retain(|it| now <= it.until && it.options != options);
    let until = now + u64::from(ADVERTISED_SECONDS);
    all.push(FormerOptions { options, until, ..FormerOptions::default() });
    all.drain(..all.len().saturating_sub(MAX_FORMER_OPTIONS));
    edit.put(id, port);
}
