use std::collections::BTreeMap;

use etherparse::PacketBuilder;
use meshgate_model::{AddressPair, DhcpOption, FixedIp, Id, Port, PortDetail, Route, Subnet};
use meshgate_wire::packet::ETHERNET_BYTES;

use super::{option::*, *};

const DISCOVER: [u8; 3] = [MESSAGE_TYPE, 1, message::DISCOVER];
const OPERATORS: [Ipv4Addr; 1] = [Ipv4Addr::new(7, 7, 7, 7)];

/// The port 10.0.0.5, on a subnet whose gateway is 10.0.0.1.
struct Setup {
    port: Port,
    subnet: Subnet,
    mtu: u16,
}

struct Answer {
    packet_bytes: usize,
    options: BTreeMap<u8, Vec<u8>>,
}

fn route(destination: &str, last: u8) -> Route {
    Route { destination: destination.parse().unwrap(), nexthop: [10, 0, 0, last].into() }
}

impl Setup {
    fn new(edit: impl FnOnce(&mut Self)) -> Self {
        let fixed_ips = [FixedIp { subnet: Id(1), address: [10, 0, 0, 5].into() }].into();
        let (cidr, gateway) = ("10.0.0.0/24".parse().unwrap(), Some([10, 0, 0, 1].into()));
        let port =
            Port { fixed_ips, detail: Some(PortDetail::default().into()), ..Port::default() };
        let subnet = Subnet { cidr, gateway, dhcp: true, ..Subnet::default() };
        let mut setup = Self { port, subnet, mtu: 1370 };
        edit(&mut setup);
        setup
    }

    fn set(&mut self, code: u8, value: &[u8]) {
        let option = DhcpOption { code, value: value.into() };
        self.port.detail.as_mut().unwrap().dhcp_options.push(option);
    }

    fn lease(&self) -> Option<Lease<'_>> {
        let address = self.port.fixed_ips[0].address;
        Lease::new(
            &self.port,
            (address, self.subnet.clone()),
            self.mtu,
            Defaults { resolvers: &OPERATORS, ..Defaults::default() },
        )
    }

    /// The answer to a message with these options.
    fn answer(&self, options: &[u8]) -> Option<Answer> {
        let message = [&[1, 1, 6][..], &[0; 233], &COOKIE, options].concat();
        let (mut packet, mut frame) = (Vec::new(), Vec::new());
        let udp = PacketBuilder::ipv4([0; 4], [255; 4], 64).udp(CLIENT_PORT, SERVER_PORT);
        udp.write(&mut packet, &message).unwrap();
        let packet = Ipv4::parse(packet).unwrap();
        Request::parse(&packet)?.reply(&mut frame, Mac([2; 6]), &self.lease()?).then_some(())?;
        let reply = Ipv4::parse(&frame[ETHERNET_BYTES..]).unwrap();
        assert!(!reply.has_bad_checksum());
        let (body, mut options) = (reply.transport_payload(), BTreeMap::new());
        read(&body[FIXED_BYTES..], &mut options);
        let overload = options.get(&OVERLOAD).map_or(0, |it| it[0]);
        for (bit, field) in [(1, &body[108..236]), (2, &body[44..108])] {
            match overload & bit {
                0 => assert!(field.iter().all(|&it| it == 0)),
                _ => read(field, &mut options),
            }
        }
        Some(Answer { packet_bytes: reply.bytes().len(), options })
    }

    fn offered(&self, code: u8) -> Option<Vec<u8>> {
        self.answer(&DISCOVER).unwrap().options.remove(&code)
    }
}

/// Panics unless the field has an end, and each option comes once.
fn read(mut field: &[u8], options: &mut BTreeMap<u8, Vec<u8>>) {
    while field[0] != END {
        let (value, rest) = field[2..].split_at(field[1].into());
        assert_eq!(options.insert(field[0], value.into()), None);
        field = rest;
    }
}

#[test]
fn only_the_ports_own_address_is_confirmed() {
    let setup = Setup::new(|_| ());
    let kind = |options: &[u8]| setup.answer(options).map(|it| it.options[&MESSAGE_TYPE][0]);
    assert_eq!(kind(&[0, 53, 1, message::DISCOVER]), Some(message::OFFER));
    assert_eq!(kind(&[53, 1, message::REQUEST, 50, 4, 10, 0, 0, 5]), Some(message::ACK));
    assert_eq!(kind(&[53, 1, message::REQUEST, 50, 4, 10, 0, 0, 6]), Some(message::NAK));
    assert_eq!(kind(&[53, 1, message::REQUEST, 54, 4, 10, 0, 0, 2]), None, "another server's");
    assert_eq!(kind(&[53, 9, message::DISCOVER]), None);
}

#[test]
fn a_reply_repeats_the_clients_identifier() {
    let answer = Setup::new(|_| ()).answer(&[&DISCOVER[..], &[CLIENT, 3, 1, 2, 3]].concat());
    assert_eq!(answer.unwrap().options[&CLIENT], [1, 2, 3]);
}

#[test]
fn the_server_has_an_address_of_the_subnet_that_the_guest_lacks() {
    let pair = |it: &mut Setup, cidr: &str| {
        it.port.address_pairs.push(AddressPair { cidr: cidr.parse().unwrap(), mac: Mac([2; 6]) })
    };
    for (case, setup, last) in [
        ("the gateway", Setup::new(|it| it.subnet.gateway = Some([10, 0, 0, 254].into())), 254),
        ("no gateway", Setup::new(|it| it.subnet.gateway = None), 1),
        ("a gateway elsewhere", Setup::new(|it| it.subnet.gateway = Some([9; 4].into())), 1),
        (
            "it is the gateway",
            Setup::new(|it| it.port.fixed_ips[0].address = [10, 0, 0, 1].into()),
            2,
        ),
        ("it may be the gateway", Setup::new(|it| pair(it, "10.0.0.1/32")), 2),
        ("it forwards for others", Setup::new(|it| pair(it, "0.0.0.0/0")), 1),
    ] {
        assert_eq!(setup.offered(SERVER).unwrap(), [10, 0, 0, last], "{case}");
    }
}

#[test]
fn name_servers_are_the_ports_or_the_subnets_or_the_operators() {
    for (of_subnet, of_port, expected) in [
        (&[][..], None, Some([7; 4])),
        (&[9], None, Some([9; 4])),
        (&[9], Some(8), Some([8; 4])),
        (&[0], None, None),
        (&[0, 9], None, Some([9; 4])),
        (&[9], Some(0), None),
    ] {
        let setup = Setup::new(|it| {
            it.subnet.dns = of_subnet.iter().map(|&byte| [byte; 4].into()).collect();
            of_port.into_iter().for_each(|byte| it.set(DNS, &[byte; 4]));
        });
        assert_eq!(setup.offered(DNS), expected.map(Vec::from), "{of_subnet:?} {of_port:?}");
    }
}

#[test]
fn the_routes_repeat_the_router_unless_either_is_withheld() {
    let specific = [16, 10, 9, 10, 0, 0, 9];
    let with_default = |last| Some([&specific[..], &[0, 10, 0, 0, last]].concat());
    type Edit = fn(&mut Setup);
    let cases: [(&str, Edit, _, _); 7] = [
        ("plain", |_| (), Some(1), with_default(1)),
        ("the port's router", |it| it.set(ROUTER, &[10, 0, 0, 2]), Some(2), with_default(2)),
        ("an empty router", |it| it.set(ROUTER, &[]), None, Some(specific.into())),
        ("router 0.0.0.0", |it| it.set(ROUTER, &[0; 4]), None, Some(specific.into())),
        ("empty routes", |it| it.set(CLASSLESS_ROUTES, &[]), Some(1), None),
        ("no gateway", |it| it.subnet.gateway = None, None, Some(specific.into())),
        (
            "a default route, and no gateway",
            |it| {
                it.subnet.gateway = None;
                it.subnet.host_routes.push(route("0.0.0.0/0", 3));
            },
            Some(3),
            with_default(3),
        ),
    ];
    for (case, edit, router, routes) in cases {
        let mut setup = Setup::new(|it| it.subnet.host_routes.push(route("10.9.0.0/16", 9)));
        edit(&mut setup);
        assert_eq!(setup.offered(ROUTER), router.map(|last| vec![10, 0, 0, last]), "{case}");
        assert_eq!(setup.offered(CLASSLESS_ROUTES), routes, "{case}");
    }
}

#[test]
fn a_port_may_set_its_lease_time_or_do_without_dhcp() {
    assert_eq!(Setup::new(|_| ()).offered(LEASE_TIME).unwrap(), 86_400_u32.to_be_bytes());
    let short = Setup::new(|it| it.set(LEASE_TIME, &[0, 0, 0, 60]));
    assert_eq!(short.offered(LEASE_TIME).unwrap(), [0, 0, 0, 60]);
    let informed = short.answer(&[MESSAGE_TYPE, 1, message::INFORM]).unwrap();
    assert!(!informed.options.contains_key(&LEASE_TIME));
    assert!(Setup::new(|it| it.set(DhcpOption::DISABLED, &[1])).lease().is_none());
    assert!(Setup::new(|it| it.subnet.dhcp = false).lease().is_none());
}

#[test]
fn a_reply_fits_the_client_and_the_network_and_has_what_was_asked_first() {
    // The client's limit, the MTU and its list; the most bytes, and the long options that it gets.
    for (limit, mtu, list, max_bytes, expected) in [
        (Some(1500), 1370, &[67, 119, 121, 252][..], 1370, &[67, 119, 121, 252][..]),
        (Some(1500), 1370, &[121], 1370, &[67, 119, 121, 252]),
        (Some(576), 1370, &[67, 119, 121, 252], 576, &[67, 119, 121]),
        (Some(576), 1370, &[252, 67], 576, &[67, 252]),
        (Some(576), 1370, &[252, 121], 576, &[67, 121]),
        (None, 1370, &[67, 119, 121], 576, &[67, 119, 121]),
        (Some(100), 1370, &[121], 576, &[67, 121]),
        (Some(1500), 576, &[121], 576, &[67, 121]),
        (None, 1370, &[], 576, &[67, 121]),
    ] {
        let setup = Setup::new(|it| {
            it.mtu = mtu;
            it.subnet.host_routes = (0..20).map(|n| route(&format!("10.9.{n}.0/24"), 9)).collect();
            for (code, length) in [(67, 60), (119, 120), (252, 200)] {
                it.set(code, &vec![code; length]);
            }
        });
        let mut request = [&DISCOVER[..], &[REQUESTED_OPTIONS, list.len() as u8], list].concat();
        request
            .extend(limit.iter().flat_map(|it: &u16| [[MAX_SIZE, 2], it.to_be_bytes()]).flatten());
        let Answer { packet_bytes, options } = setup.answer(&request).unwrap();
        let long = options.iter().filter(|(_, value)| value.len() > 4).map(|(code, _)| *code);
        assert_eq!(Vec::from_iter(long), expected, "{limit:?} {mtu} {list:?}");
        assert!(packet_bytes <= max_bytes, "{packet_bytes} bytes for {limit:?} {mtu} {list:?}");
        assert!([NETMASK, ROUTER, DNS, MTU, LEASE_TIME].iter().all(|it| options.contains_key(it)));
    }
}

#[test]
fn no_length_of_options_makes_a_reply_too_long() {
    for (first, second) in (1..=255).flat_map(|it| [(it, 60), (it, 125), (it, 255 - it), (250, it)])
    {
        let setup = Setup::new(|it| {
            for (code, n) in [(67, first), (119, second), (15, 61)] {
                it.set(code, &vec![code; n]);
            }
        });
        let identifier = [&[CLIENT, first as u8][..], &vec![1; first]].concat();
        for request in [DISCOVER.into(), [&DISCOVER[..], &identifier].concat()] {
            assert!(setup.answer(&request).unwrap().packet_bytes <= 576, "{first} {second}");
        }
    }
}

#[test]
fn a_ports_router_option_replaces_a_default_route_of_its_subnet() {
    let other = [8, 172, 10, 0, 0, 2];
    for (router, default) in [(&[][..], &[][..]), (&[10, 0, 0, 9], &[0, 10, 0, 0, 9])] {
        let setup = Setup::new(|it| {
            it.subnet.host_routes = vec![route("172.0.0.0/8", 2), route("0.0.0.0/0", 1)];
            it.set(ROUTER, router);
        });
        let options = setup.answer(&DISCOVER).unwrap().options;
        assert_eq!(options[&CLASSLESS_ROUTES], [&other, default].concat());
    }
}
