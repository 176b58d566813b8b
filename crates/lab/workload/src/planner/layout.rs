//! The tenants, VMs and floating IPs that exist at the start.

use std::{collections::HashSet, net::Ipv4Addr};

use ipnet::Ipv4Net;
use rand::{
    Rng,
    seq::{IteratorRandom, SliceRandom, index},
};

use super::{
    Random,
    demands::{Demand, What},
    shares::{apportion, zipf},
};
use crate::{
    Change, ChangeKind, FloatingIp, HostIx, Micros, Network, PRIVATE_RANGE, PUBLIC_RANGE, Plan,
    Protocol, Remote, Rule, Spec, SpecError, Tenant, TenantIx, Vm, VmIx, ports_of_rule,
    spec::{Placement, Tenants},
};

/// Below it are the router's address and some that no VM ever has.
const FIRST_VM_OFFSET: u32 = 10;
/// No subnet is smaller than a /24, unless the private range would run out.
const USUAL_HOST_BITS: u32 = 8;
/// The rules of each group that are open to anyone.
const OPEN_RULES: u32 = 2;

pub(super) fn lay_out(
    plan: &mut Plan,
    demands: &[Demand],
    random: &mut Random,
) -> Result<(), SpecError> {
    let spec = plan.spec.clone();
    let sizes = sizes(&spec.tenants);
    let mut peaks = sizes.clone();
    for demand in demands.iter().filter(|demand| demand.what == What::Boot) {
        peaks[demand.rank as usize] += 1;
    }
    let networks = subnets(&spec.tenants, &sizes, &peaks, USUAL_HOST_BITS)
        .or_else(|| subnets(&spec.tenants, &sizes, &peaks, 0))
        .ok_or_else(|| SpecError::value("tenants.networks", "few enough to fit in 10.0.0.0/8"))?;
    let mut hosts = placements(&spec, random).into_iter();
    for (rank, (networks, size)) in (0..).zip(networks.into_iter().zip(sizes)) {
        plan.tenants.push(Tenant {
            rank,
            rules: rules(&spec, &networks, random),
            networks,
            vms: Vec::new(),
            appliance: plan.vms.len() as VmIx,
            initial_routes: spec.tenants.routes_per_router as u16,
        });
        for (nth, host) in (0..size).zip(&mut hosts) {
            let vm = new_vm(plan, rank, nth, host, random);
            add_vm(plan, vm);
        }
    }
    let count = (f64::from(spec.tenants.vms) * spec.tenants.floating_ip_share).round() as usize;
    let holders = index::sample(random, plan.vms.len(), count);
    let from_the_top = (0..PUBLIC_RANGE.broadcast().to_bits()).rev().map(Ipv4Addr::from);
    plan.floating_ips = (holders.into_iter().zip(from_the_top))
        .map(|(vm, address)| FloatingIp { address, vm: vm as VmIx, is_forward: false })
        .collect();
    Ok(())
}

/// Gives port forwards to VMs that are never deleted and never have a floating IP.
pub(super) fn forward_ports(plan: &mut Plan, random: &mut Random) {
    let is_public = |change: &&Change| change.action.kind() == Some(ChangeKind::FloatingIp);
    let claimants = plan.changes.iter().filter(is_public).filter_map(|change| change.action.vm());
    let public: HashSet<_> = claimants.chain(plan.floating_ips.iter().map(|it| it.vm)).collect();
    let suits = |vm: &VmIx| !public.contains(vm) && plan.host_at(*vm, Micros::MAX).is_some();
    let vms = (0..plan.spec.tenants.vms)
        .filter(suits)
        .choose_multiple(random, plan.spec.tenants.port_forwards as usize);
    for vm in vms {
        let address = PUBLIC_RANGE.broadcast().to_bits() - 1 - plan.floating_ips.len() as u32;
        plan.floating_ips.push(FloatingIp { address: address.into(), vm, is_forward: true });
    }
}

/// A VM with the tenant's `nth` address. Addresses are given to its networks in turn.
pub(super) fn new_vm(
    plan: &Plan,
    tenant: TenantIx,
    nth: u32,
    host: HostIx,
    random: &mut Random,
) -> Vm {
    let networks = &plan.tenant(tenant).networks;
    let (offset, network) = (nth / networks.len() as u32, nth % networks.len() as u32);
    let address = networks[network as usize].cidr.network().to_bits() + FIRST_VM_OFFSET + offset;
    let groups = plan.spec.tenants.groups_per_tenant as u16;
    let first = random.random_range(0..groups);
    let second = if random.random() { first } else { random.random_range(0..groups) };
    let groups = [first, second];
    Vm { tenant, network, address: address.into(), groups, joins: None, host, changes: Vec::new() }
}

pub(super) fn add_vm(plan: &mut Plan, vm: Vm) -> VmIx {
    let index = plan.vms.len() as VmIx;
    plan.tenants[vm.tenant as usize].vms.push(index);
    plan.vms.push(vm);
    index
}

/// VMs per tenant, largest first.
fn sizes(tenants: &Tenants) -> Vec<u32> {
    let weights = zipf(tenants.count, tenants.size_zipf);
    if tenants.largest_vms_share == 0.0 {
        return apportion(tenants.vms, &weights, tenants.vms);
    }
    // At a small scale the share may be less than the mean, or leave the others no VM.
    let largest = ((f64::from(tenants.vms) * tenants.largest_vms_share).round() as u32)
        .clamp(tenants.vms.div_ceil(tenants.count), tenants.vms - (tenants.count - 1));
    [vec![largest], apportion(tenants.vms - largest, &weights[1..], largest)].concat()
}

/// Each tenant's networks, with room for its `peaks` of VMs. `None` if they do not fit.
fn subnets(
    tenants: &Tenants,
    sizes: &[u32],
    peaks: &[u32],
    least_bits: u32,
) -> Option<Vec<Vec<Network>>> {
    let weights: Vec<f64> = sizes.iter().copied().map(f64::from).collect();
    let counts = apportion(tenants.networks, &weights, tenants.networks);
    let start = PRIVATE_RANGE.network().to_bits();
    let mut next = start;
    let mut all = Vec::new();
    for (count, peak) in counts.into_iter().zip(peaks) {
        let addresses = FIRST_VM_OFFSET + peak.div_ceil(count) + 1;
        let bits = addresses.next_power_of_two().ilog2().max(least_bits);
        let first = if tenants.same_addresses { start } else { next.next_multiple_of(1 << bits) };
        next = first.checked_add(count.checked_mul(1 << bits)?)?;
        if !PRIVATE_RANGE.contains(&Ipv4Addr::from(next - 1)) {
            return None;
        }
        let network = |base: u32| Network {
            cidr: Ipv4Net::new_assert(base.into(), (32 - bits) as u8),
            gateway: (base + 1).into(),
        };
        all.push((first..next).step_by(1 << bits).map(network).collect());
    }
    Some(all)
}

/// The host of each first VM. Unless they are random, hosts get equal numbers of VMs.
fn placements(spec: &Spec, random: &mut Random) -> Vec<HostIx> {
    let (hosts, vms) = (spec.fleet.hosts, spec.tenants.vms);
    let mut deck: Vec<HostIx> = (0..hosts).collect();
    deck.shuffle(random);
    let place = |vm: u32| match spec.tenants.placement {
        Placement::Spread => deck[(vm % hosts) as usize],
        Placement::Packed => (u64::from(vm) * u64::from(hosts) / u64::from(vms)) as HostIx,
        Placement::Random => random.random_range(0..hosts),
    };
    (0..vms).map(place).collect()
}

fn rules(spec: &Spec, networks: &[Network], random: &mut Random) -> Vec<Rule> {
    let tenants = &spec.tenants;
    let groups = tenants.groups_per_tenant as u16;
    let per_group = tenants.rules_per_group.saturating_sub(OPEN_RULES);
    // The share counts the open rules too, which name no group.
    let by_group = tenants.remote_group_share * f64::from(tenants.rules_per_group);
    let by_group = (by_group / f64::from(per_group.max(1))).min(1.0);
    let rule = |(index, (port, last_port)): (u16, (u16, u16))| Rule {
        group: index % groups,
        protocol: if random.random_bool(spec.traffic.udp_share) {
            Protocol::Udp
        } else {
            Protocol::Tcp
        },
        port,
        last_port,
        remote: match (random.random_bool(by_group), random.random()) {
            (true, _) => Remote::Group(random.random_range(0..groups)),
            (false, true) => Remote::Cidr(PRIVATE_RANGE),
            (false, false) => Remote::Cidr(networks[random.random_range(0..networks.len())].cidr),
        },
        initial: true,
        edited: false,
    };
    (0..groups * per_group as u16).zip((0..).map_while(ports_of_rule)).map(rule).collect()
}
