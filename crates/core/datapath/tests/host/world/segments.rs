//! Several projects on one network, and a physical network with one machine on it.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};

use meshgate_datapath::PhysicalNetwork;
use meshgate_model::*;
use meshgate_testkit::{ethernet_frame, ipv6_for};
use meshgate_wire::packet::{IpHeader, protocol};

use super::{GROUP, HOSTS, Party, World, ip, net};

/// The project that owns the networks.
pub const BLUE: Option<TenantId> = None;
pub const RED: Option<TenantId> = Some(TenantId(11));
pub const GREEN: Option<TenantId> = Some(TenantId(12));

pub const MACHINE: Mac = Mac([0x0c, 0, 0, 0, 0, 1]);

const NETWORK: Id = Id(100);
pub const PHYSICAL_NETWORK: &str = "physnet";

pub fn udp_frame(macs: (Mac, Mac), from: &str, to: &str, data: &[u8]) -> Vec<u8> {
    let [from, to] = [from, to].map(|it| it.parse::<SocketAddr>().unwrap());
    let header = [from.port(), to.port(), 0, 0].map(u16::to_be_bytes);
    ip_frame(macs, (from.ip(), to.ip()), protocol::UDP, &[header.as_flattened(), data])
}

/// For all nodes.
pub fn icmpv6_frame((mac, source): (Mac, Ipv6Addr), message: &[&[u8]]) -> Vec<u8> {
    let (to, destination) = meshgate_datapath::services::ndp::ALL_NODES;
    ip_frame((mac, to), (source.into(), destination.into()), protocol::ICMPV6, message)
}

pub fn ip_frame(
    macs: (Mac, Mac),
    ends: (IpAddr, IpAddr),
    protocol: u8,
    parts: &[&[u8]],
) -> Vec<u8> {
    let mut packet = Vec::new();
    IpHeader { source: ends.0, destination: ends.1, protocol, ttl: 255 }.write(&mut packet, parts);
    ethernet_frame(macs.0, macs.1, &packet)
}

impl World {
    /// The IPv6 subnet of network 0, once that has one.
    pub const IPV6_SUBNET: Id = Id(90);

    /// Network 0 has a SLAAC subnet too, and the group allows IPv6.
    pub fn dual_stack() -> Self {
        let mut world = Self::new();
        world.edit(|cloud| {
            let gateway = ipv6_for(ip("10.0.0.1"));
            let subnet = Subnet {
                network: NETWORK,
                cidr: net(&format!("{gateway}/64")).trunc(),
                gateway: Some(gateway),
                dhcp: true,
                ra_mode: Some(Ipv6Mode::Slaac),
                address_mode: Some(Ipv6Mode::Slaac),
                ..Subnet::default()
            };
            cloud.put(0, Self::IPV6_SUBNET, Object::Subnet(subnet));
            for direction in [Direction::Ingress, Direction::Egress] {
                let remote = Remote::Cidr(net("::/0"));
                cloud.add(
                    0,
                    Object::Rule(Rule {
                        group: GROUP,
                        direction,
                        remote,
                        ethertype: Ethertype::of(gateway),
                        ..Rule::default()
                    }),
                );
            }
        });
        world
    }

    /// The same, and that network is a flat one whose gateway is physical.
    pub fn with_wire() -> Self {
        let mut world = Self::dual_stack();
        world.remove_interfaces();
        world.edit_network(|network| {
            let physical_network = PHYSICAL_NETWORK.into();
            network.segment = Some(Segment { physical_network, vlan: 0 });
        });
        world
    }

    /// Network 0 then has no router.
    pub fn remove_interfaces(&mut self) {
        let is_interface = |port: &Port| port.network == NETWORK && port.router.is_some();
        self.edit(|cloud| {
            let objects = cloud.objects(TenantId(1));
            objects.retain(|_, it| !matches!(it, Object::Port(port) if is_interface(port)));
        });
    }

    pub fn edit_network(&mut self, change: impl FnOnce(&mut Network)) {
        self.edit(|cloud| match cloud.objects(TenantId(1)).get_mut(&NETWORK) {
            Some(Object::Network(network)) => change(network),
            _ => panic!(),
        });
    }

    pub fn edit_subnet(&mut self, id: Id, change: impl FnOnce(&mut Subnet)) {
        self.edit(|cloud| match cloud.objects(TenantId(1)).get_mut(&id) {
            Some(Object::Subnet(subnet)) => change(subnet),
            _ => panic!(),
        });
    }

    /// It has IPv6 too, if network 0 has.
    pub fn vm_of(&mut self, project: Option<TenantId>, host: usize, address: &str) -> ObjectRef {
        let vm = self.edit(|cloud| {
            let vm = cloud.boot(0, host, address);
            cloud.detail(vm).guest = project;
            if cloud.objects(vm.tenant).contains_key(&Self::IPV6_SUBNET) {
                let ip = FixedIp { subnet: Self::IPV6_SUBNET, address: ipv6_for(ip(address)) };
                cloud.port(vm).fixed_ips.push(ip);
            }
            vm
        });
        self.boot(vm);
        self.wait(20);
        self.forget_frames();
        vm
    }

    /// The same, without port security.
    pub fn open_vm_of(
        &mut self,
        project: Option<TenantId>,
        host: usize,
        address: &str,
    ) -> ObjectRef {
        let vm = self.vm_of(project, host, address);
        crate::broadcast::unsecure(self, vm);
        vm
    }

    pub fn add_pair(&mut self, vm: ObjectRef, cidr: &str, mac: impl Into<Option<Mac>>) {
        let pair = AddressPair { cidr: net(cidr), mac: mac.into().unwrap_or(self.mac(vm)) };
        self.edit(|cloud| cloud.port(vm).address_pairs.push(pair));
    }

    pub fn mac(&self, vm: ObjectRef) -> Mac {
        self.cloud.read(vm).mac
    }

    pub fn forget_frames(&mut self) {
        self.settle();
        self.arrived.clear();
        self.wire.clear();
    }

    /// A guest sends a frame, and the switch floods what reaches it. Returns the VMs that get that frame.
    pub fn emit(&mut self, vm: ObjectRef, frame: &[u8]) -> Vec<ObjectRef> {
        self.forget_frames();
        self.send_frame(self.cloud.runs_on[&vm], vm, frame.to_vec());
        self.settle();
        for (from, frame) in self.wire.clone() {
            self.flood(&frame, |host| host != from);
        }
        self.receivers(frame)
    }

    /// The same for a frame that the switch gives every host.
    pub fn emit_on_wire(&mut self, frame: &[u8]) -> Vec<ObjectRef> {
        self.forget_frames();
        self.flood(frame, |_| true);
        self.receivers(frame)
    }

    /// The frames that a VM has been given since the last that anybody emitted.
    pub fn frames_at(&self, vm: ObjectRef) -> impl Iterator<Item = &[u8]> {
        self.arrived.iter().filter(move |it| it.0 == vm.into()).map(|it| &it.2[..])
    }

    /// The last MAC that those give an IPv4 address.
    pub fn told_mac(&self, vm: ObjectRef, address: &str) -> Option<Mac> {
        let all =
            self.frames_at(vm).filter_map(|it| meshgate_wire::packet::Arp::parse(&it[14..]).ok());
        all.filter(|it| it.sender_ip == ip(address)).last().map(|it| it.sender_mac)
    }

    /// What a guest is told at once when it asks for an address.
    pub fn ask(&mut self, vm: ObjectRef, address: &str) -> Option<Mac> {
        let asker = (self.mac(vm), self.cloud.address(vm));
        self.emit(vm, &meshgate_datapath::services::arp_request(asker, ip(address)));
        self.told_mac(vm, address)
    }

    fn flood(&mut self, frame: &[u8], is_for: impl Fn(usize) -> bool) {
        for host in (0..HOSTS).filter(|&it| is_for(it)) {
            self.hosts[host].take_from_wire(
                PhysicalNetwork::named(PHYSICAL_NETWORK),
                frame,
                self.now,
            );
        }
        self.settle();
    }

    fn receivers(&self, frame: &[u8]) -> Vec<ObjectRef> {
        let all = self.arrived.iter().filter(|it| it.2 == frame);
        let mut all =
            Vec::from_iter(all.map(|it| if let Party::Vm(vm) = it.0 { vm } else { panic!() }));
        all.sort();
        all
    }
}
