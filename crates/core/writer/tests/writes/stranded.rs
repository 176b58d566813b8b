//! Ports whose host has been retired.

use meshgate_model::{Host, HostRole, TenantId};
use meshgate_neutron::Steps;
use meshgate_wire::stream::Progress;
use meshgate_writer::Work;

use crate::rig::*;

#[test]
fn a_retired_hosts_ports_are_stranded_until_a_host_of_its_name_connects() {
    let mut rig = Rig::new("198.18.0.0/24");
    let (network, _) = rig.routed_network("a");
    rig.vm(&network);
    let stranded = |rig: &mut Rig| {
        rig.keep_up();
        let view = rig.servers[0].cache.view();
        view.stranded_ports(view.tenant(TenantId::of_project("a")).unwrap()).count()
    };
    assert_eq!(stranded(&mut rig), 0);
    let revision = rig.get("admin", "ports")[1]["revision_number"].as_u64().unwrap();
    let host: Host = rig.servers[0].cache.view().host("host-0").unwrap().1.clone();
    rig.run(0, plain(Work::Remove { name: host.name.clone(), force: true }));
    assert_eq!(stranded(&mut rig), 1);
    rig.run(0, plain(Work::Enrol(vec![host])));
    assert_eq!(stranded(&mut rig), 1);
    let progress = Progress { presence: vec![(rig.agent("host-0"), true)], ..Progress::default() };
    rig.servers[0].cache.on_progress(0, &progress, rig.now);
    assert_eq!(stranded(&mut rig), 0);
    assert_eq!(rig.get("admin", "ports")[1]["binding:host_id"], "host-0");
    // An import would take a new one for a client's edit.
    assert_eq!(rig.get("admin", "ports")[1]["revision_number"], revision);
}

/// The search holds up the thread that follows the store, and so every read.
#[test]
fn a_new_host_starts_no_search_for_stranded_ports() {
    let steps_among = |vms| {
        let mut rig = Rig::new("198.18.0.0/24");
        let (network, _) = rig.routed_network("a");
        (0..vms).for_each(|_| drop(rig.vm(&network)));
        rig.keep_up();
        let host = Host::new("host-2", ([127, 0, 0, 1], 9).into(), HostRole::Host);
        rig.run(0, plain(Work::Enrol(vec![host])));
        rig.feed(0);
        let steps = Steps::from_now();
        rig.servers[0].cache.reclaims();
        steps.taken()
    };
    assert_eq!(steps_among(50), steps_among(1));
}
