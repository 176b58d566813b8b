//! Stateless groups and address groups, while a VM moves or its host is behind.

use meshgate_model::{AddressGroup, Direction, Id, Object, ObjectRef, Remote, Rule};

use crate::{stale_routes::behind_its_back, world::*};

const OWN: Id = Id(60);

/// A stateless VM that may answer only the addresses of a group, with a client inside and one outside.
fn served() -> (World, ObjectRef, Id, [Connection; 2]) {
    let mut world = World::new();
    let (server, client) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    let addresses = world.edit(|cloud| {
        let prefixes = vec!["0.0.0.0/0".parse().unwrap()];
        let id =
            cloud.add(0, Object::AddressGroup(AddressGroup { prefixes, ..Default::default() }));
        let (direction, remote) = (Direction::Egress, Remote::Addresses(id));
        cloud.add(0, Object::Rule(Rule { group: OWN, direction, remote, ..Rule::default() }));
        cloud.add(0, Object::Rule(Rule { group: OWN, ..Rule::default() }));
        cloud.port(server).groups = [OWN][..].into();
        cloud.port(server).is_stateless = true;
        cloud.float(server, "198.19.0.1");
        id
    });
    let inside = world.connect(client, "10.0.0.5:80", TCP).unwrap();
    let outside = world.connect(Party::Outside, "198.19.0.1:80", TCP).unwrap();
    (world, server, addresses, [inside, outside])
}

#[test]
fn receivers_and_gateways_refuse_the_replies_of_a_host_that_lacks_a_removal() {
    let (mut world, _, addresses, open) = served();
    world.cut(0, true);
    assert!(open.iter().all(|it| world.works(it)));
    behind_its_back(&mut world, |cloud| {
        cloud.put(0, addresses, Object::AddressGroup(AddressGroup::default()))
    });
    assert!(open.iter().all(|it| !world.server_speaks(it)));
    world.cut(0, false);
    assert!(open.iter().all(|it| world.client_speaks(it) && !world.works(it)));
}

#[test]
fn a_stateless_ports_connections_outlast_a_move() {
    let (mut world, server, _, open) = served();
    world.edit(|cloud| cloud.prepare(server, 2));
    world.wait(10);
    world.edit(|cloud| cloud.bind(server, 2));
    assert!(open.iter().all(|it| world.works(it)));
}
