//! `trace` and the listing of flows.

use meshgate_model::{Id, ObjectRef};
use meshgate_wire::admin::{Trace, TraceEntry, TraceOutcome, TraceQuery};

use crate::world::*;

fn from(vm: ObjectRef, to: &str) -> TraceQuery {
    let (entry, destination) = (TraceEntry::Vm { port: vm.uuid() }, ip(to).into());
    TraceQuery {
        entry,
        protocol: 6,
        source: None,
        source_port: 40_000,
        destination,
        destination_port: 443,
    }
}

fn trace(world: &World, host: usize, query: &TraceQuery) -> Trace {
    world.hosts[host].host.as_ref().unwrap().trace(query, world.now)
}

fn decider(trace: &Trace, stage: &str) -> Option<Id> {
    let step = trace.steps.iter().find(|step| step.stage == stage)?;
    Some(ObjectRef::from_uuid(step.object?)?.id)
}

#[test]
fn a_trace_names_the_rules_and_the_router_and_leaves_nothing_behind() {
    let mut world = World::new();
    let (client, server) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.1.5"));
    let first = trace(&world, 0, &from(client, "10.0.1.5"));
    assert_eq!(
        [decider(&first, "egress"), decider(&first, "route")],
        [Some(Cloud::EGRESS), Some(ROUTER)]
    );
    let TraceOutcome::Tunnelled { next, .. } = first.outcome else { panic!("{first:?}") };
    let second = trace(&world, 1, &next);
    assert_eq!(decider(&second, "ingress"), Some(Cloud::INGRESS));
    assert_eq!(second.outcome, TraceOutcome::Delivered { port: server.uuid() });

    let outward = trace(&world, 0, &from(client, "203.0.113.9"));
    let TraceOutcome::Tunnelled { next: translated, .. } = outward.outcome else { panic!() };
    assert_eq!(translated.source, Some(world.cloud.ranges(client)[0].address));
    assert_eq!(trace(&world, 0, &from(client, "203.0.113.9")), outward);

    world.edit(|cloud| cloud.delete(Cloud::INGRESS));
    assert_eq!(
        trace(&world, 1, &next).outcome,
        TraceOutcome::Dropped { reason: "ingress_denied".into() }
    );
    assert!(world.count("flows") == 0 && world.capture.is_empty());
}

#[test]
fn a_trace_ends_at_a_cut_of_the_underlay_that_its_host_has_found() {
    let mut world = World::new();
    let (client, _) = (world.vm(0, "10.0.0.5"), world.vm(1, "10.0.0.6"));
    let open = world.connect(client, "10.0.0.6:7", UDP).unwrap();
    for is_cut in [false, true, false] {
        world.network = Box::new(move |_| (usize::from(!is_cut), false));
        for _ in 0..50 {
            world.client_speaks(&open);
            world.wait(100);
        }
        match trace(&world, 0, &from(client, "10.0.0.6")).outcome {
            TraceOutcome::Dropped { reason } => assert!(is_cut && reason == "host_unreached"),
            outcome => assert!(!is_cut, "{outcome:?}"),
        }
    }
}

#[test]
fn a_trace_follows_a_guest_whose_move_has_yet_to_be_activated() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.edit(|cloud| cloud.prepare(vm, 1));
    crate::patience::resume(&mut world, vm, 1);
    let query = from(vm, "203.0.113.9");
    let passed_on = TraceOutcome::Tunnelled { host: host_ref(1).id, next: query };
    assert_eq!(trace(&world, 0, &query).outcome, passed_on);
    let onward = trace(&world, 1, &query).outcome;
    assert!(matches!(onward, TraceOutcome::Tunnelled { next, .. } if next != query), "{onward:?}");
}

#[test]
fn flows_are_listed_with_their_translations() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    let [first, _] = [TCP, UDP].map(|protocol| world.connect(vm, SERVER, protocol).unwrap());
    world.wait(7_000);
    world.works(&first);
    world.wait(3_000);
    let listing = world.hosts[0].host.as_ref().unwrap().flows(vm, 1, world.now);
    let [flow] = &listing.flows[..] else { panic!() };
    assert_eq!((listing.total, flow.public), (2, Some(first.response.to.into())));
    assert_eq!((flow.state.as_str(), flow.outbound, flow.idle_ms), ("established", true, 3_000));
}

#[test]
fn a_trace_says_why_a_datagram_waits_and_for_how_long() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.connect(vm, SERVER, UDP).unwrap();
    world.gateways[1].is_dead = true;
    world.restart(0, Disk::Empty);
    world.wait(1_000);
    world.connect(vm, SERVER, UDP);
    world.wait(60_000);
    let found = trace(&world, 0, &TraceQuery { protocol: 17, ..from(vm, "203.0.113.9") });
    let detail = &found.steps.last().unwrap().detail;
    let silent = format!("have not reported: {}.", host_ref(HOSTS + 1).id.0);
    assert!(detail.contains(&silent) && detail.contains("within 132 s"), "{detail}");
    assert_eq!(found.outcome, TraceOutcome::Dropped { reason: "unconfirmed".into() });
    assert_eq!(world.count("unconfirmed_ports"), 1);
}

#[test]
fn a_trace_from_the_outside_is_in_no_group_at_a_middlebox() {
    let mut world = World::new();
    let (server, filter) = (world.vm(1, "10.0.0.5"), world.vm(0, "10.0.1.9"));
    world.edit(|cloud| {
        let remote = meshgate_model::Remote::Group(GROUP);
        let rule = meshgate_model::Rule { group: GROUP, remote, ..Default::default() };
        cloud.put(0, Cloud::INGRESS, meshgate_model::Object::Rule(rule));
        cloud.port(server).port_security = false;
        cloud.float(server, "198.19.0.1");
        cloud.allow_pair(filter, "0.0.0.0/0");
        cloud.route(ROUTER, "10.0.0.5/32", "10.0.1.9");
    });
    let query = TraceQuery {
        entry: TraceEntry::Outside,
        source: Some(ip("203.0.113.7").into()),
        ..from(server, "198.19.0.1")
    };
    let reason = "ingress_denied".into();
    assert_eq!(follow(&world, HOSTS, query), TraceOutcome::Dropped { reason });
}

/// From one agent to the next, until it ends.
pub fn follow(world: &World, agent: usize, query: TraceQuery) -> TraceOutcome {
    let trace = match agent.checked_sub(HOSTS) {
        Some(gateway) => world.gateways[gateway].gateway.trace(&query),
        None => trace(world, agent, &query),
    };
    match trace.outcome {
        TraceOutcome::Tunnelled { host, next } => {
            follow(world, (0..HOSTS + 2).find(|&it| host_ref(it).id == host).unwrap(), next)
        }
        outcome => outcome,
    }
}

#[test]
fn a_trace_on_an_external_network_finds_the_gateways_as_its_guest_does() {
    let mut world = World::new();
    world.edit_subnet(Id(101), |it| it.public_pools = Some(Default::default()));
    world.edit(|cloud| cloud.router(ROUTER).is_uplink = true);
    let vm = world.vm(0, "10.0.0.5");
    let mac = world.ask(vm, "10.0.0.100").unwrap();
    let steps = trace(&world, 0, &from(vm, "10.0.0.100")).steps;
    assert!(steps.iter().any(|it| it.detail == format!("10.0.0.100 is at {mac}")), "{steps:?}");
}

#[test]
fn a_trace_does_not_take_the_wait_for_a_first_range_for_a_drop() {
    let mut world = World::new();
    let vm = world.vm(0, "10.0.0.5");
    world.boot(vm);
    world.store_down = true;
    world.edit(|cloud| cloud.detail(vm).ranges.clear());
    assert_eq!(trace(&world, 0, &from(vm, "203.0.113.9")).outcome, TraceOutcome::Passed);
    world.store_down = false;
    world.wait(5_000);
    assert!(world.connect(vm, SERVER, TCP).is_some());
}
