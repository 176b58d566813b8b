//! What a host's query about a port does to the port's other bindings.

use meshgate_wire::peer::{Message, Query};

use super::*;

impl Bench {
    /// That host asks under its own binding.
    fn query(&mut self, host: u16) -> Result<(), DropReason> {
        self.sequence += 1;
        let Binding { host, generation } = binding(host);
        let header = Header {
            kind: Kind::State,
            tenant: LOW.tenant,
            destination: End { port: LOW.id, generation: Generation::NONE },
            sender: host.id,
            version: self.version,
            sequence: meshgate_testkit::sequence_at(self.now, self.sequence),
            ..Header::default()
        };
        let payload = Message::Query(Query {
            reads_ports: true,
            scope: Default::default(),
            generation,
            round: 1,
            after: None,
            life: Default::default(),
            term: Id(0),
        })
        .encode();
        self.gateway.handle_state_message(
            &header,
            host.tunnel,
            &payload,
            self.now,
            &mut Vec::<Output>::new(),
        )
    }
}

#[test]
fn a_replaced_binding_gets_no_report() {
    let mut bench = Bench::new();
    bench.write(LOW, 2, port(2, range(1000)));
    assert_eq!(bench.query(1), Err(DropReason::StaleBinding));
    assert_eq!(bench.query(2), Ok(()));
}

/// The old host may have rebooted, and forgotten that the guest has left it.
#[test]
fn a_move_that_only_packets_have_shown_replaces_the_binding_too() {
    let mut bench = Bench::new();
    let Some(Object::Port(bound)) = port(1, range(1000)) else { unreachable!() };
    bench.write(LOW, 2, Some(Object::Port(Port { prepared: Some(binding(2)), ..bound })));
    let mut syn = Vec::new();
    let ip = PacketBuilder::ipv4([198, 18, 0, 1], [203, 0, 113, 1], 64);
    ip.tcp(1000, 80, 0, 1000).syn().write(&mut syn, &[]).unwrap();
    for (host, outcome) in [(1, Ok(())), (2, Ok(())), (1, Err(DropReason::StaleBinding))] {
        bench.host = host;
        assert_eq!(bench.outbound(LOW, &syn).map(drop), outcome, "from host {host}");
    }
}

#[test]
fn after_a_restart_with_old_config_nothing_goes_to_a_binding_before_the_asker() {
    let (mut before, mut after) = (Bench::new(), Bench::new());
    let reply = udp(SERVER, "198.18.0.1:1000");
    assert_eq!(after.inbound(&reply), reaches(LOW, 1));
    before.version = Version(2);
    before.query(2).unwrap();
    std::mem::swap(&mut after.gateway.record, &mut before.gateway.record);
    assert_eq!(after.inbound(&reply), Err(DropReason::StaleBinding));
    after.write(LOW, 2, port(2, range(1000)));
    assert_eq!(after.inbound(&reply), reaches(LOW, 2));
}

#[test]
fn a_datagram_that_waits_for_its_grant_opens_no_flow_after_a_query() {
    for (is_asked, sent) in [(false, vec![Output::Outside]), (true, vec![])] {
        let mut bench = Bench::new();
        let address = "10.0.0.1:7".parse().unwrap();
        bench.private_source = Some(PrivateSource { address, is_inbound: false, idle_s: 30 });
        (bench.host, bench.version) = (2, Version(2));
        bench.outbound(LOW, &udp("198.18.0.1:2000", SERVER)).unwrap();
        if is_asked {
            bench.query(2).unwrap();
        }
        assert_eq!(bench.write(LOW, 2, port(2, range(2000))), sent);
    }
}
