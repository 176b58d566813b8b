//! Cases in which the oracle once reported a violation in a correct cluster. Each is tested from
//! both sides: the permitted history passes, and the nearest forbidden one is still caught.

use std::{net::SocketAddrV4, sync::Arc};

use meshgate_workload::{Action, Plan, Protocol};

use super::{
    fabric::{APPLY_TIME, Fabric, Trip, plan},
    violations::found,
};
use crate::{
    Notice, ShardMap, Stats, Step,
    Violation::{self, *},
    call::{Call, MILLISECOND, Party, SECOND, Time},
    oracle::Oracle,
    packet::{Mark, Purpose, Segment, Turn, tests::lower_ttl},
    world::World,
};

const SERVER: Party = Party::Server(0);

/// An oracle that is shown frames one by one.
struct Rig {
    world: Arc<World>,
    oracle: Oracle,
    serial: u32,
}

impl Rig {
    fn new(plan: &Arc<Plan>) -> Self {
        let shard_map = ShardMap::new(plan, &vec![0; plan.spec.fleet.hosts as usize], &[1]);
        let world = Arc::new(World::new(plan.clone(), shard_map));
        Self { oracle: Oracle::new(world.clone(), 0), world, serial: 0 }
    }

    /// Tells of a step of the first change with this action.
    fn tell(&mut self, action: Action, step: Step, at: Time) {
        let change =
            self.world.plan.changes.iter().position(|it| it.action == action).unwrap() as u32;
        self.oracle.learn(&Notice::Change { change, step, at: at as u64 });
    }

    /// To the callee's own address and open port.
    fn call(&self, caller: Party, callee: Party, protocol: Protocol) -> Call {
        let dialled = SocketAddrV4::new(self.world.address(callee), protocol.open_port().unwrap());
        Call { caller, callee, dialled, protocol, is_ipv6: false }
    }

    /// A frame of the call as it arrives, if the caller's end is not translated.
    fn frame(&self, call: Call, caller_port: u16, turn: Turn, sent: Time) -> Segment {
        let mark = Mark {
            caller: call.caller,
            callee: call.callee,
            caller_port,
            address: call.address(),
            seen_port: 0,
            ticket: 0,
            serial: 0,
            sent,
            part: 0,
            turn,
            purpose: Purpose::Short,
            vouched: false,
            placement: 0,
        };
        let caller = SocketAddrV4::new(self.world.address(call.caller), caller_port);
        let callee = SocketAddrV4::new(self.world.address(call.callee), call.dialled.port());
        let (source, destination) =
            if turn.is_callers() { (caller, callee) } else { (call.dialled, caller) };
        let protocol = call.protocol;
        Segment {
            is_ipv6: call.is_ipv6,
            source,
            destination,
            protocol,
            sequence: 0,
            acknowledged: 0,
            flags: 0,
            bytes: 0,
            mark,
        }
    }

    /// The frame has crossed one router.
    fn arrive(&mut self, mut segment: Segment, receiver: Party, at: Time) {
        self.serial += 1;
        segment.mark.serial = self.serial;
        let mut packet = Vec::new();
        segment.write(None, &mut packet);
        lower_ttl(&mut packet, 1);
        self.oracle.inspect(&packet, receiver, at);
    }

    fn finish(self) -> Stats {
        self.oracle.finish()
    }
}

fn public(port: u16) -> SocketAddrV4 {
    SocketAddrV4::new([198, 18, 0, 1].into(), port)
}

#[test]
fn a_translation_is_dated_from_when_its_frames_were_sent() {
    let plan = plan("", &["churn.vm_boots_per_s=0"]);
    // Each frame's private port, and when it was sent and arrived, in ms. All have one public port.
    let judge = |frames: &[(u16, Turn, Time, Time)]| {
        let mut rig = Rig::new(&plan);
        for &(port, turn, sent, arrived) in frames {
            let frame = rig.frame(
                rig.call(Party::Vm(0), SERVER, Protocol::Tcp),
                port,
                turn,
                sent * MILLISECOND,
            );
            rig.arrive(Segment { source: public(9), ..frame }, SERVER, arrived * MILLISECOND);
        }
        found(&rig.finish())
    };
    let (syn, fin) = (Turn::Syn, Turn::Fin);
    // A copy of a closed connection's SYN comes out of a paused gateway, just before a legitimate
    // reuse.
    assert_eq!(
        judge(&[
            (1, syn, 3223, 3224),
            (1, fin, 3227, 3228),
            (1, syn, 3023, 7003),
            (2, syn, 7094, 7095)
        ]),
        []
    );
    assert_eq!(judge(&[(1, syn, 7003, 7004), (2, syn, 7094, 7095)]), [Mistranslated]);
    // Sharing is seen even if both frames were held up, or if an old FIN comes in between.
    assert_eq!(judge(&[(1, syn, 3023, 7003), (2, syn, 3094, 7004)]), [Mistranslated]);
    assert_eq!(
        judge(&[(2, syn, 7003, 7004), (1, fin, 3227, 7005), (3, syn, 7094, 7095)]),
        [Mistranslated]
    );
}

#[test]
fn a_udp_connection_gets_a_new_translation_only_after_its_idle_time() {
    let plan = plan("", &["churn.vm_boots_per_s=0"]);
    // When each request was sent and arrived, in seconds, and its public port. The first had port
    // 1.
    let judge = |protocol, requests: &[(Time, Time, u16)]| {
        let mut rig = Rig::new(&plan);
        for &(sent, arrived, port) in [(0, 0, 1)].iter().chain(requests) {
            let mut frame = rig.frame(
                rig.call(Party::Vm(0), SERVER, protocol),
                5000,
                Turn::Request,
                sent * SECOND,
            );
            (frame.mark.purpose, frame.source) = (Purpose::Standing, public(port));
            (frame.mark.address, frame.mark.seen_port) = (*public(1).ip(), u16::from(sent > 0));
            rig.arrive(frame, SERVER, arrived * SECOND);
        }
        found(&rig.finish())
    };
    for (requests, is_permitted) in [
        (&[(35, 35, 2), (36, 36, 2), (70, 70, 3)][..], true),
        (&[(29, 29, 2)], false),
        // It was sent in time, but may have waited in a queue before its host saw it.
        (&[(1, 34, 2)], true),
        (&[(35, 35, 2), (36, 36, 3)], false),
        // A datagram from before the second renewal is overtaken by one from after it.
        (&[(35, 35, 2), (70, 70, 3), (36, 71, 2), (72, 72, 3)], true),
        (&[(35, 35, 2), (70, 70, 3), (71, 71, 2)], false),
        // A copy of the first request waited until the first translation had gone.
        (&[(0, 35, 2), (36, 36, 2)], true),
        (&[(0, 20, 2), (21, 21, 2)], false),
        // By now it is a stream.
        (&[(1, 1, 1), (3, 3, 1), (182, 182, 2)], false),
        (&[(1, 1, 1), (3, 3, 1), (183, 183, 2)], true),
    ] {
        let wanted = if is_permitted { vec![] } else { vec![Mistranslated] };
        assert_eq!(judge(Protocol::Udp, requests), wanted, "{requests:?}");
    }
    assert_eq!(judge(Protocol::Tcp, &[(200, 200, 2)]), [Mistranslated]);
}

#[test]
fn a_late_answer_may_reach_the_next_vm_with_that_address_only_if_it_has_the_same_tuple() {
    let plan = plan("", &[]);
    let new = plan.spec.tenants.vms;
    let place = |vm| (plan.vm(vm).tenant, plan.vm(vm).address);
    let old = (0..new).find(|&vm| place(vm) == place(new)).unwrap();
    let stranger = (0..new).find(|&vm| vm != old && place(vm).1 == place(old).1).unwrap();
    let judge = |asker, port_of_new| {
        let mut rig = Rig::new(&plan);
        rig.tell(Action::Delete { vm: old }, Step::Saved, 2 * SECOND);
        rig.tell(Action::Boot { vm: new }, Step::Saved, 3 * SECOND);
        rig.oracle.dialled(
            &rig.call(Party::Vm(new), SERVER, Protocol::Udp),
            port_of_new,
            20 * SECOND,
        );
        let reply =
            rig.frame(rig.call(Party::Vm(asker), SERVER, Protocol::Udp), 5000, Turn::Reply, SECOND);
        rig.arrive(reply, Party::Vm(new), 26 * SECOND);
        found(&rig.finish())
    };
    assert_eq!(judge(old, 5000), []);
    assert_eq!(judge(old, 5001), [Mistranslated]);
    assert_eq!(judge(stranger, 5000), [Leaked]);
}

/// A floating IP is released at 1 s and claimed at 2 s. At `at` a call for the claimant reaches
/// its former holder, or a VM of that holder's tenant that never had it.
fn call_after_claim(
    plan: &Arc<Plan>,
    is_same_tenant: bool,
    claim: Step,
    reaches_holder: bool,
    at: Time,
) -> Vec<Violation> {
    let claims = plan.changes.iter().filter_map(|change| match change.action {
        Action::Claim { floating, vm } => {
            Some((floating, vm, plan.floating_ips[floating as usize]))
        }
        _ => None,
    });
    let mut claims = claims
        .filter(|(_, vm, it)| (plan.vm(*vm).tenant == plan.vm(it.vm).tenant) == is_same_tenant);
    let (floating, claimant, held) = claims.next().unwrap();
    let mut rig = Rig::new(plan);
    rig.tell(Action::Release { floating, vm: held.vm }, Step::Saved, SECOND);
    for step in [Step::Sent, claim] {
        rig.tell(Action::Claim { floating, vm: claimant }, step, 2 * SECOND);
    }
    let others = &plan.tenant(plan.vm(held.vm).tenant).vms;
    let receiver =
        if reaches_holder { held.vm } else { *others.iter().find(|&&vm| vm != held.vm).unwrap() };
    let mut call = rig.call(SERVER, Party::Vm(claimant), Protocol::Tcp);
    call.dialled.set_ip(held.address);
    rig.arrive(rig.frame(call, 5000, Turn::Syn, at), Party::Vm(receiver), at);
    found(&rig.finish())
}

#[test]
fn a_call_for_a_refused_claimant_that_reaches_the_last_holder_is_late_and_no_leak() {
    let plan = plan("", &[]);
    assert_eq!(call_after_claim(&plan, false, Step::Refused, true, 3 * SECOND), []);
    assert_eq!(call_after_claim(&plan, false, Step::Refused, true, 5 * SECOND), [WronglyAllowed]);
    assert_eq!(call_after_claim(&plan, false, Step::Refused, false, 3 * SECOND), [Leaked]);
    assert_eq!(call_after_claim(&plan, false, Step::Saved, true, 3 * SECOND), [Leaked]);
}

#[test]
fn a_floating_ip_that_stays_with_its_tenant_may_be_stale_for_three_seconds() {
    let plan = plan("", &["tenants.floating_ip_share=1", "churn.floating_ip_moves_per_s=0"]);
    assert_eq!(call_after_claim(&plan, true, Step::Saved, true, 3 * SECOND), []);
    assert_eq!(call_after_claim(&plan, true, Step::Saved, true, 5 * SECOND), [WronglyAllowed]);
}

#[test]
fn a_late_change_counts_once_for_each_host_however_many_frames_show_it() {
    let plan = plan("", &["churn.vm_moves_per_s=0"]);
    let late =
        plan.changes.iter().find(|it| matches!(it.action, Action::RemoveRoute { .. })).unwrap();
    let counts = |threads| {
        let mut fabric = Fabric::new(plan.clone(), threads, |_| {});
        fabric.apply_time = Box::new(|change| if change == late { 4 * SECOND } else { APPLY_TIME });
        let stats = fabric.run();
        (stats.violations[&WronglyAllowed].count, stats.work.frames_unlawful)
    };
    // The sweep has a call from each host, and a route is decided by the caller's.
    let hosts = late.cold.sweep.len() as u64;
    for (causes, frames) in [counts(1), counts(3)] {
        assert!(causes == hosts && frames > 10 * hosts, "{causes} of {hosts}, {frames} frames");
    }
}

#[test]
fn a_probe_that_is_slow_or_lost_shows_no_late_change() {
    let plan = plan("", &["churn.vm_moves_per_s=0", "traffic.connections_per_s=10"]);
    let boot = plan.changes.iter().find(|it| matches!(it.action, Action::Boot { .. })).unwrap();
    let vm = Party::Vm(boot.action.vm().unwrap());
    // The new VM's probes are tampered with, by how long after its boot they are sent.
    let judge = |tamper: fn(&mut Trip, Time)| {
        let tamper = |trip: &mut Trip| {
            let (mark, age) = (trip.segment.mark, trip.now - boot.at as Time);
            if (mark.purpose, mark.turn) == (Purpose::Probe, Turn::Syn)
                && [mark.caller, mark.callee].contains(&vm)
            {
                tamper(trip, age);
            }
        };
        found(&Fabric::new(plan.clone(), 2, tamper).run()).contains(&AppliedLate)
    };
    assert!(!judge(|trip, _| trip.delay = 3 * SECOND));
    assert!(!judge(|trip, age| trip.copies &= u8::from(!(SECOND..5 * SECOND).contains(&age))));
    // Late by a tenth of a second, and undone for good.
    assert!(judge(|trip, age| trip.copies &= u8::from(age > 3100 * MILLISECOND)));
    assert!(judge(|trip, age| trip.copies &= u8::from(age < SECOND)));
}

#[test]
fn a_syn_that_is_repeated_across_a_release_may_get_another_translation() {
    let plan = plan("", &[]);
    let release = plan
        .changes
        .iter()
        .map(|it| it.action)
        .find(|it| matches!(it, Action::Release { .. }))
        .unwrap();
    let Action::Release { floating, vm } = release else { unreachable!() };
    let first = SocketAddrV4::new(plan.floating_ips[floating as usize].address, 5000);
    let judge = |is_released: bool, is_repeated: bool| {
        let mut rig = Rig::new(&plan);
        if is_released {
            rig.tell(release, Step::Saved, 1100 * MILLISECOND);
        }
        let call = rig.call(Party::Vm(vm), SERVER, Protocol::Tcp);
        let syn = rig.frame(call, 5000, Turn::Syn, SECOND);
        rig.arrive(Segment { source: first, ..syn }, SERVER, SECOND);
        if is_repeated {
            rig.arrive(Segment { source: public(9), ..syn }, SERVER, 1200 * MILLISECOND);
        }
        let mut request = rig.frame(call, 5000, Turn::Request, 1300 * MILLISECOND);
        (request.mark.address, request.mark.seen_port) = (*first.ip(), first.port());
        rig.arrive(Segment { source: public(9), ..request }, SERVER, 1300 * MILLISECOND);
        found(&rig.finish())
    };
    assert_eq!(judge(true, true), []);
    assert_eq!(judge(false, true), [Mistranslated]);
    assert_eq!(judge(true, false), [Mistranslated]);
}

#[test]
fn only_a_late_dns_reply_may_reach_another_socket_and_only_of_its_own_vm() {
    let plan = plan("", &["churn.vm_boots_per_s=0"]);
    let judge = |protocol, receiver, took: Time| {
        let mut rig = Rig::new(&plan);
        let mut reply = rig.frame(rig.call(Party::Vm(0), SERVER, protocol), 5000, Turn::Reply, 0);
        reply.destination = SocketAddrV4::new(rig.world.address(receiver), 5001);
        rig.arrive(reply, receiver, took * SECOND);
        found(&rig.finish())
    };
    assert_eq!(judge(Protocol::Udp, Party::Vm(0), 31), []);
    assert_eq!(judge(Protocol::Udp, Party::Vm(0), 29), [Mistranslated]);
    assert_eq!(judge(Protocol::Udp, Party::Vm(1), 31), [Mistranslated]);
    assert_eq!(judge(Protocol::Tcp, Party::Vm(0), 31), [Mistranslated]);

    let mut rig = Rig::new(&plan);
    let mut reply = rig.frame(rig.call(Party::Vm(0), SERVER, Protocol::Udp), 5000, Turn::Reply, 0);
    reply.destination.set_port(5001);
    reply.source.set_ip([192, 0, 2, 1].into());
    rig.arrive(reply, Party::Vm(0), 31 * SECOND);
    assert_eq!(found(&rig.finish()), [Mistranslated], "it must still come from its server");
}

#[test]
fn a_rule_that_a_late_host_never_lost_does_not_show_a_wrong_order() {
    let events = "[[event]]\nat_s = 0\nkind = 'edit_firewall'\ncount = 60\nover_s = 14";
    let plan =
        plan(events, &["duration_s=15", "traffic.connections_per_s=10", "churn.vm_moves_per_s=0"]);
    let mut fabric = Fabric::new(plan.clone(), 2, |_| {});
    fabric.apply_time = Box::new(|_| 9 * SECOND);
    let stats = fabric.run();
    assert!(found(&stats).contains(&WronglyAllowed));
    assert_eq!(stats.out_of_order(&plan, 0).examples, Vec::<String>::new());
}
