//! A host has missed a change that took something from its own port, or from nobody that it talks to.

use meshgate_model::{FixedIp, Id, Object, Rule};
use meshgate_wire::tunnel::{Header, Marks};

use crate::{stale_routes::behind_its_back, world::*};

#[test]
fn a_stale_servers_answers_need_only_its_ingress_rule_whatever_its_client_is() {
    for (is_secured, protocol) in [(true, TCP), (true, UDP), (false, TCP), (false, UDP)] {
        let mut world = World::new();
        let (server, client) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
        let [own, unused] = world.edit(|cloud| {
            cloud.port(server).groups = [Id(9)][..].into();
            (cloud.port(client).port_security, cloud.port(client).is_stateless) =
                (is_secured, is_secured);
            [Id(9), Id(10)]
                .map(|group| cloud.add(0, Object::Rule(Rule { group, ..Rule::default() })))
        });
        let open = world.connect(client, "10.0.0.5:5432", protocol).unwrap();
        world.cloud.is_in_grace = true;
        behind_its_back(&mut world, |cloud| cloud.delete(unused));
        world.wait(20_000);
        assert!(world.server_speaks(&open), "{is_secured} {protocol:?}");
        world.cloud.is_in_grace = false;
        behind_its_back(&mut world, |cloud| cloud.delete(own));
        assert!(!world.server_speaks(&open), "{is_secured} {protocol:?}");
    }
}

#[test]
fn a_port_that_has_lost_its_binding_reaches_nobody() {
    for next_host in [None, Some(2), Some(0)] {
        let mut world = World::new();
        let ghost = world.vm(0, "10.0.0.5");
        world.vm(1, "10.0.0.6");
        let open = ["10.0.0.6:7", SERVER].map(|to| world.connect(ghost, to, TCP).unwrap());
        behind_its_back(&mut world, |cloud| {
            cloud.detail(ghost).previous = Vec::from_iter(cloud.port(ghost).binding.take())
        });
        if let Some(host) = next_host {
            world.edit(|cloud| {
                cloud.bind(ghost, host);
                cloud.runs_on.insert(ghost, 0);
                cloud.rebound.clear();
            });
            world.wait(5_000);
        }
        for connection in open {
            world.arrived.clear();
            let frame = world.frame(ghost, &connection.request.bytes());
            world.hosts[0].send(ghost, frame, world.now);
            assert_eq!(world.arrival(), None, "{next_host:?}");
        }
    }
}

#[test]
fn nothing_leaves_for_the_outside_from_an_address_that_the_port_has_lost() {
    for kind in [Kind::Udp, Kind::tcp("S", 1, 0)] {
        let mut world = World::new();
        let vm = world.vm(0, "10.0.0.5");
        world.edit(|cloud| {
            cloud.allow_pair(vm, "10.0.0.64/28");
            cloud.allow_pair(vm, "10.0.0.128/28");
            let port = cloud.port(vm);
            for address in ["10.0.0.6", "10.0.0.7"] {
                port.fixed_ips.push(FixedIp { address: ip(address).into(), ..port.fixed_ips[0] });
            }
        });
        let leaving = |world: &mut World| {
            ["10.0.0.5", "10.0.0.6", "10.0.0.7", "10.0.0.65", "10.0.0.129"].map(|source| {
                let mut packet = world.packet(vm, SERVER, kind.clone());
                packet.from.set_ip(ip(source));
                world.send(vm, &packet).is_some()
            })
        };
        assert_eq!(leaving(&mut world), [true; 5]);
        behind_its_back(&mut world, |cloud| {
            cloud.port(vm).fixed_ips.pop();
            cloud.port(vm).address_pairs.pop();
        });
        assert_eq!(leaving(&mut world), [false; 5], "{kind:?}");
        world.cut(0, false);
        assert_eq!(leaving(&mut world), [true, true, false, true, false], "{kind:?}");
    }
}

#[test]
fn an_older_servers_answers_pass_a_forwarder_while_ports_are_created() {
    let mut world = World::new();
    let (server, forwarder) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    world.edit(|cloud| {
        cloud.port(server).groups = [Id(9)][..].into();
        cloud.add(0, Object::Rule(Rule { group: Id(9), ..Rule::default() }));
        cloud.port(forwarder).port_security = false;
        cloud.route(ROUTER, "10.9.0.0/24", "10.0.0.6");
    });
    let mut call = world.packet(forwarder, "10.0.0.5:53", Kind::Udp);
    call.from.set_ip(ip("10.9.0.1"));
    world.send(forwarder, &call).unwrap();
    world.send(server, &call.reply(Kind::Udp)).unwrap();
    let (header, frame) = world.capture.iter().rfind(|it| it.is_data()).unwrap().open();
    behind_its_back(&mut world, |cloud| _ = cloud.boot(0, 1, "10.0.0.7"));
    let unmarked = Header { marks: Marks::None, sequence: header.sequence + 9, ..header };
    world.forge((0, 1), unmarked, &frame);
    assert_eq!(world.arrival().map(|it| it.0), Some(forwarder.into()));
}

/// An agent learns what a batch takes away before it applies that batch.
#[test]
fn a_sender_that_is_stale_too_binds_a_receiver_that_is_further_behind() {
    let mut world = World::new();
    let (client, _) = (world.vm(1, "10.0.0.5"), world.vm(0, "10.0.0.6"));
    world.cut(0, true);
    world.edit(|cloud| cloud.delete(Cloud::INGRESS));
    let later = meshgate_model::Version(world.cloud.tenants[&client.tenant].0.0 + 1);
    world.hosts[0].host.as_mut().unwrap().learn_revocations(&[(client.tenant, later)]);
    let call = world.packet(client, "10.0.0.6:7", Kind::Udp);
    assert_eq!(world.send(client, &call), None);
}
