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
