//! When a gateway may not tell the store that HIGH had some ports, since they may have been another's since.

use meshgate_model::{RANGE_REST, Revocations};

use super::*;
use crate::gateway::{health::Health, peering::PeerReport};

const SECOND: Duration = Duration::from_secs(1);

/// HIGH has lost its ports in this epoch, and LOW has these.
fn restore(bench: &mut Bench, epoch: u32, lows: PortDetail) {
    let version = Version::new(Epoch(epoch), 1).0;
    bench.write(HIGH, version, port(1, PortDetail::default()));
    bench.write(LOW, version, port(1, lows));
}

pub(super) fn add_peer(bench: &mut Bench) {
    let peer = binding(101).host;
    bench.gateway.config.gateways.insert(peer.id, peer.tunnel);
}

/// The other gateway has the same restore, and says what it had just before.
pub(super) fn hear_peer(bench: &mut Bench, (trust, epoch): (Trust, u32), is_rest_early: bool) {
    let Bench { gateway, now, .. } = bench;
    let mut restore = gateway.config.hold_down.restore();
    (restore.1.trust, restore.1.position.epoch) = (trust, Epoch(epoch));
    let agents = (&gateway.config.gateways, &Default::default());
    let report = PeerReport {
        request: gateway.peering.begin_round(GATEWAY, agents, true, *now).0,
        standing: gateway.standing(),
        on_disk: Default::default(),
        restore,
        health: Health::default().report(true, Default::default(), Default::default(), *now),
        load: Default::default(),
        awaits_forgotten: false,
        veto: Default::default(),
        agreed: None,
        is_rest_early,
    };
    assert!(gateway.peering.take_report(binding(101).host.id, report, *now));
}

pub(super) fn asks(bench: &mut Bench) -> bool {
    let mut outputs = Vec::<Output>::new();
    bench.gateway.ask_for_erased_ranges(bench.now, &mut outputs);
    outputs.contains(&Output::Ask(HIGH, Some(1100)))
}

/// It goes from epoch 0 to 9, and cannot tell whether there was another. That may have given the address to
/// another tenant.
#[test]
fn it_asks_for_an_address_only_if_every_other_gateway_shows_that_it_has_missed_no_epoch() {
    for (other, expected) in [
        (Some((Trust::Confirmed, 0)), true),
        (Some((Trust::Saved, 0)), true),
        (Some((Trust::Confirmed, 5)), false),
        (Some((Trust::Empty, 0)), false),
        (None, false),
    ] {
        // Ports on an address that the tenant has in the backup need no such proof.
        for (lows, expected) in [(PortDetail::default(), expected), (range(1100), true)] {
            let mut bench = Bench::new();
            add_peer(&mut bench);
            restore(&mut bench, 9, lows);
            other.into_iter().for_each(|before| hear_peer(&mut bench, before, true));
            assert_eq!(asks(&mut bench), expected, "{other:?}");
        }
    }
}

#[test]
fn nor_for_a_tenant_that_the_last_epoch_had_yet_to_reach() {
    let mut bench = Bench::new();
    bench.write(FLOATING, Version::new(Epoch(5), 1).0, None);
    restore(&mut bench, 9, PortDetail::default());
    assert!(!asks(&mut bench));
}

/// The other gateway has rested the ports, and serves LOW on them.
#[test]
fn one_whose_disk_has_gone_back_to_before_the_restore_does_not_take_it_for_new() {
    for (is_rest_early, is_restarted) in [(true, false), (false, false), (false, true)] {
        let mut bench = Bench::new();
        add_peer(&mut bench);
        bench.gateway.set_trust(Trust::Vouched);
        restore(&mut bench, 1, range(1100));
        bench.gateway.set_trust(Trust::Confirmed);
        if is_restarted {
            bench.gateway.config.hold_down.resume_asking(recovery::millis(bench.now));
        }
        hear_peer(&mut bench, (Trust::Confirmed, 0), is_rest_early);
        assert_eq!(asks(&mut bench), is_rest_early, "{is_restarted}");
    }
}

/// It reboots on a disk from just after the restore, at this time of day. The restore came at `NOON`.
fn rebooted_at(time_of_day: Duration) -> Bench {
    let mut first = Bench::new();
    first.gateway.set_time_of_day(NOON);
    restore(&mut first, 1, range(1100));
    let mut next = Bench::rebooted(first.gateway.take_unsaved_note().unwrap());
    next.gateway.set_time_of_day(time_of_day);
    restore(&mut next, 1, range(1100));
    next.gateway.set_trust(Trust::Confirmed);
    next.now += SECOND;
    next
}

const NOON: Duration = Duration::from_secs(43_200);

#[test]
fn after_a_reboot_it_speaks_only_if_no_rest_can_have_ended_by_the_time_of_day() {
    for (time_of_day, expected) in [
        (NOON + SECOND, true),
        (NOON + RANGE_REST * 3 / 4, true),
        (NOON + RANGE_REST, false),
        (NOON - SECOND, false),
    ] {
        let mut bench = rebooted_at(time_of_day);
        assert_eq!(asks(&mut bench), expected, "{time_of_day:?}");
        let is_early = bench.gateway.config.hold_down.is_early(recovery::millis(bench.now));
        assert_eq!(is_early, expected, "{time_of_day:?}");
    }
}

/// The first process after the reboot has noted the restore in the saved record as if it were new.
#[test]
fn nor_does_a_restart_after_that_reboot_make_it_speak() {
    for (age, has_peer, expected) in
        [(SECOND, false, true), (SECOND, true, false), (RANGE_REST, false, false)]
    {
        let mut next =
            Bench::rebooted(rebooted_at(NOON + age).gateway.take_unsaved_note().unwrap());
        next.gateway.config.hold_down.resume_asking(Time::ZERO);
        restore(&mut next, 1, range(1100));
        next.gateway.set_trust(Trust::Confirmed);
        if has_peer {
            add_peer(&mut next);
        }
        assert_eq!(asks(&mut next), expected, "{age:?} {has_peer}");
    }
}

/// No gateway is left that knows how old the restore is.
#[test]
fn nor_do_gateways_whose_disks_have_all_gone_back_to_before_the_restore() {
    let mut bench = Bench::new();
    bench.gateway.set_time_of_day(NOON + 2 * RANGE_REST);
    bench.gateway.set_trust(Trust::Vouched);
    add_peer(&mut bench);
    restore(&mut bench, 1, range(1100));
    bench.gateway.set_trust(Trust::Confirmed);
    hear_peer(&mut bench, (Trust::Vouched, 0), true);
    let asks = asks(&mut bench);
    meshgate_testkit::expect_failure("N26", || assert!(!asks));
}

/// A relay says that a restore has erased it. The others then stop waiting for it, and lead its addresses to
/// other tenants. A second restore brings it back, and gives FLOATING its address again.
#[test]
fn a_gateway_that_an_epoch_has_erased_does_not_know_who_had_an_address_in_it() {
    let doubts = || [const { Err(DropReason::OutOfService) }; 2];
    let carries = || [reaches(FLOATING, 1), reaches(FLOATING, 1)];
    for (told, expected) in [(&[5][..], doubts()), (&[5, 9], doubts()), (&[9], carries())] {
        let mut bench = Bench::new();
        for &epoch in told {
            let (revision, released) = (Revision(1), Revision::new(Epoch(epoch), 0));
            let news = Revocations { revision, released, ..Revocations::default() };
            bench.gateway.learn_revocations(&news);
            bench.now += 2 * HOLD_DOWN;
        }
        let come_back = |bench: &mut Bench| {
            restore(bench, 9, PortDetail::default());
            bench.write(FLOATING, Version::new(Epoch(9), 1).0, port(1, floating()));
            let revision = Revision::new(Epoch(9), 1);
            bench.gateway.learn_revocations(&Revocations { revision, ..Revocations::default() });
            bench.gateway.set_trust(Trust::Confirmed);
            bench.inbound(&udp(SERVER, "198.18.0.2:5000"))
        };
        let first = come_back(&mut bench);
        let mut next = Bench::rebooted(bench.gateway.take_unsaved_note().unwrap());
        assert_eq!([first, come_back(&mut next)], expected, "{told:?}");
        assert_eq!(asks(&mut bench), expected == carries(), "{told:?}");
        bench.gateway.set_rested_epoch(Epoch(9));
        bench.now += HOLD_DOWN;
        assert_eq!(bench.inbound(&udp(SERVER, "198.18.0.2:5000")), reaches(FLOATING, 1));
    }
}

/// Its log keeps only the last epoch that it was told of.
#[test]
fn nor_does_it_forget_that_epoch_when_it_starts_again() {
    let mut first = Bench::new();
    let released = Revision::new(Epoch(5), 0);
    first.gateway.learn_revocations(&Revocations { released, ..Revocations::default() });
    let mut next = Bench::rebooted(first.gateway.take_unsaved_note().unwrap_or_default());
    next.write(FLOATING, 1, port(1, floating()));
    next.gateway.set_trust(Trust::Confirmed);
    next.write(FLOATING, Version::new(Epoch(9), 1).0, port(1, floating()));
    assert_eq!(next.inbound(&udp(SERVER, "198.18.0.2:5000")), Err(DropReason::OutOfService));
}

/// The other gateway does not answer after a store's only restore. The backup may be older than its enrolment.
fn asks_for_an_address_alone(is_in_backup: bool) -> bool {
    let mut bench = Bench::new();
    add_peer(&mut bench);
    restore(&mut bench, 9, PortDetail::default());
    bench.gateway.config.gateways.retain(|&id, _| is_in_backup || id == GATEWAY);
    bench.now += 10 * SECOND;
    asks(&mut bench)
}

#[test]
fn an_address_comes_back_although_the_backup_lacks_a_gateway_too() {
    assert!(asks_for_an_address_alone(false));
}

#[test]
fn so_it_does_while_a_gateway_is_down() {
    let asks = asks_for_an_address_alone(true);
    meshgate_testkit::expect_failure("B31", || assert!(asks));
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Absence {
    Short,
    CutOff,
    Paused,
    /// Its agent was stopped, and the machine ran on.
    Stopped,
}

/// No relay tells it of epoch 5, if there is one. A gateway that has lost its disk does not wait for it then.
/// Returns whether it carries a NAT range in epoch 9, before and after the other gateway has said what it had.
fn carries_after(absence: Absence, others_epoch: u32) -> [bool; 2] {
    let mut bench = Bench::new();
    add_peer(&mut bench);
    let host = binding(1).host;
    bench.gateway.config.hosts.insert(host.id, host.tunnel);
    if absence != Absence::Stopped {
        bench.gateway.heard_relay(Duration::ZERO, bench.now);
        bench.gateway.on_timer(bench.now, &mut Vec::<Vec<u8>>::new());
    }
    let end = if absence == Absence::Short { HOLD_DOWN / 2 } else { 2 * HOLD_DOWN };
    while bench.now < end {
        bench.now += SECOND;
        if matches!(absence, Absence::Short | Absence::CutOff) {
            bench.gateway.on_timer(bench.now, &mut Vec::<Vec<u8>>::new());
        }
    }
    assert_eq!(bench.gateway.is_fenced(), absence == Absence::CutOff);
    bench.gateway.heard_batch((Duration::ZERO, false), bench.now, bench.now);
    bench.write(LOW, Version::new(Epoch(9), 1).0, port(1, range(1000)));
    let carries = |it: &mut Bench| it.inbound(&udp(SERVER, "198.18.0.1:1000")) == reaches(LOW, 1);
    let at_first = carries(&mut bench);
    let mut other = bench.gateway.config.hold_down.restore();
    other.1.trust = Trust::Confirmed;
    other.1.position.advance(Version::ZERO, Version::new(Epoch(others_epoch), 1));
    bench.gateway.config.hold_down.compare([other].into_iter(), 2);
    [at_first, carries(&mut bench)]
}

#[test]
fn a_gateway_that_was_away_for_a_hold_down_asks_another_whether_it_has_missed_an_epoch() {
    let found = [Absence::CutOff, Absence::Paused].map(|it| [5, 0].map(|at| carries_after(it, at)));
    assert_eq!(found, [[[false, false], [false, true]]; 2]);
    assert_eq!(carries_after(Absence::Short, 0), [true, true]);
}

#[test]
fn so_does_one_whose_agent_was_stopped() {
    assert_eq!(carries_after(Absence::Stopped, 5), [false, false]);
    assert_eq!(carries_after(Absence::Stopped, 0), [false, true]);
}

/// It has had current config on a machine that has long been up, with so many other gateways.
fn current_with(peers: u16, record: PersistentMemory) -> Bench {
    let mut bench = Bench::new();
    bench.gateway = bench.gateway.with_saved_record(record);
    bench
        .gateway
        .config
        .gateways
        .extend((101..101 + peers).map(binding).map(|it| (it.host.id, it.host.tunnel)));
    bench.now = 10 * HOLD_DOWN;
    bench
}

fn no_record() -> PersistentMemory {
    PersistentMemory::Heap(crate::FlowMemory::heap_words(4 << 10))
}

pub(super) fn carries(bench: &mut Bench) -> bool {
    bench.inbound(&udp(SERVER, "198.18.0.1:1000")) == reaches(LOW, 1)
}

fn carries_in_epoch_9(bench: &mut Bench) -> bool {
    bench.gateway.findings(Revision::ZERO, bench.now);
    bench.write(LOW, Version::new(Epoch(9), 1).0, port(1, range(1000)));
    carries(bench)
}

#[test]
fn the_next_process_knows_for_how_long_the_gateway_was_away() {
    for (peers, gap) in [(0, SECOND), (1, SECOND), (0, HOLD_DOWN), (1, HOLD_DOWN)] {
        let words = crate::FlowMemory::heap_words(4 << 10);
        let start = || current_with(peers, PersistentMemory::Heap(words.clone()));
        let mut first = start();
        first.gateway.heard_relay(Duration::ZERO, first.now);
        let mut next = start();
        next.now += gap;
        assert_eq!(carries_in_epoch_9(&mut next), gap == SECOND, "{peers} {gap:?}");
    }
}

/// A relay without the store keeps it from being fenced.
#[test]
fn a_long_outage_counts_as_an_absence_only_while_another_gateway_is_silent() {
    for (peers, is_heard) in [(0, false), (1, true), (1, false)] {
        let mut bench = current_with(peers, no_record());
        let began = bench.now;
        while bench.now < began + 2 * HOLD_DOWN {
            bench.gateway.heard_relay(bench.now - began, bench.now);
            if is_heard {
                hear_peer(&mut bench, (Trust::Confirmed, 0), false);
            }
            bench.gateway.findings(Revision::ZERO, bench.now);
            bench.now += SECOND;
        }
        assert_eq!(carries_in_epoch_9(&mut bench), peers == 0 || is_heard, "{peers} {is_heard}");
    }
}

#[test]
fn a_gateway_that_had_the_missed_epoch_outweighs_one_that_answers_first() {
    let had = |epoch| {
        let mut standing = Standing { trust: Trust::Confirmed, ..Default::default() };
        standing.position.epoch = Epoch(epoch);
        (Epoch(9), standing)
    };
    // The last has yet to get the second restore.
    for (waits, knower) in [(false, had(5)), (true, had(5)), (true, (Epoch(5), had(0).1))] {
        let mut bench = current_with(2, no_record());
        bench.gateway.heard_relay(Duration::ZERO, bench.now);
        bench.now += HOLD_DOWN;
        assert!(!carries_in_epoch_9(&mut bench));
        for _ in 0..=u8::from(waits) {
            bench.now += SECOND;
            bench.gateway.review_stragglers(bench.now);
        }
        bench.gateway.config.hold_down.compare([had(0)].into_iter(), 3);
        assert_eq!(carries(&mut bench), waits);
        for reports in [&[had(0), knower][..], &[had(0)]] {
            bench.gateway.config.hold_down.compare(reports.iter().copied(), 3);
            assert!(!carries(&mut bench));
        }
    }
}

/// A relay that has lost the store speaks to it for a hold-down.
fn go_through_outage(bench: &mut Bench) {
    let began = bench.now;
    while bench.now <= began + HOLD_DOWN {
        bench.gateway.heard_relay(bench.now - began, bench.now);
        bench.now += SECOND;
    }
}

/// Whether it serves on the word of another that has fared alike, while a third is silent.
fn takes_the_others_word(absence: impl FnOnce(&mut Bench)) -> bool {
    let mut bench = current_with(2, no_record());
    bench.gateway.heard_relay(Duration::ZERO, bench.now);
    absence(&mut bench);
    assert!(!carries_in_epoch_9(&mut bench));
    for _ in 0..2 {
        bench.now += SECOND;
        bench.gateway.review_stragglers(bench.now);
    }
    let same = bench.gateway.config.hold_down.report();
    bench.gateway.config.hold_down.compare([same].into_iter(), 3);
    carries(&mut bench)
}

/// The third has carried its address for another tenant.
#[test]
fn two_that_were_away_together_learn_of_the_epoch_although_the_third_is_silent() {
    assert!(!takes_the_others_word(|bench| bench.now += HOLD_DOWN));
}

#[test]
fn nor_do_two_whose_agents_were_stopped_take_each_others_word() {
    let words = crate::FlowMemory::heap_words(4 << 10);
    let start = || current_with(1, PersistentMemory::Heap(words.clone()));
    let mut first = start();
    first.gateway.heard_relay(Duration::ZERO, first.now);
    let mut next = start();
    next.now += HOLD_DOWN;
    assert!(!carries_in_epoch_9(&mut next));
    let same = next.gateway.config.hold_down.report();
    next.gateway.config.hold_down.compare([same].into_iter(), 2);
    assert!(!carries(&mut next));
}

/// The fleet's keyring in epoch 9 names this one as the last before it.
pub(super) fn name_earlier(bench: &mut Bench, earlier: u32) {
    let (id, Object::Keyring(mut keyring)) = gateway_keys(TenantId::FLEET, GATEWAY) else {
        unreachable!()
    };
    keyring.note_earlier(Some(Epoch(earlier)));
    let at = ObjectRef { tenant: TenantId::FLEET, id };
    bench.write(at, Version::new(Epoch(9), 1).0, Some(Object::Keyring(keyring)));
}

/// B230. But for the keyring, a long outage beside a dead gateway looks the same.
#[test]
fn so_do_two_that_were_cut_off_with_a_relay_or_a_host() {
    for earlier in [0, 5] {
        let carries = takes_the_others_word(|bench| {
            go_through_outage(bench);
            name_earlier(bench, earlier);
        });
        assert_eq!(carries, earlier == 0);
    }
}

/// B140. Its agent restarts after it has taken the word of one that has missed the same epoch.
#[test]
fn one_that_had_the_missed_epoch_outweighs_the_other_after_a_restart_too() {
    let mut first = current_with(2, no_record());
    first.gateway.heard_relay(Duration::ZERO, first.now);
    first.now += HOLD_DOWN;
    assert!(!carries_in_epoch_9(&mut first));
    for _ in 0..2 {
        first.now += SECOND;
        first.gateway.review_stragglers(first.now);
    }
    let same = first.gateway.config.hold_down.restore();
    first.gateway.config.hold_down.compare([same].into_iter(), 3);
    let note = first.gateway.take_unsaved_note().unwrap();
    for (others_epoch, expected) in [(0, true), (5, false)] {
        let mut next = Bench::rebooted(note.clone());
        next.write(LOW, Version::new(Epoch(9), 1).0, port(1, range(1000)));
        next.gateway.set_trust(Trust::Confirmed);
        assert!(carries(&mut next));
        let mut third = same;
        third.1.position.epoch = Epoch(others_epoch);
        next.gateway.config.hold_down.compare([same, third].into_iter(), 3);
        assert_eq!(carries(&mut next), expected, "{others_epoch}");
    }
}

/// B203. The same for one that had no address in use before it was away.
#[test]
fn so_it_does_if_its_note_names_no_address() {
    let mut first = current_with(2, no_record());
    [LOW, HIGH, FLOATING].into_iter().for_each(|it| _ = first.write(it, 2, None));
    first.now += 2 * HOLD_DOWN;
    first.gateway.heard_relay(Duration::ZERO, first.now);
    first.now += HOLD_DOWN;
    assert!(!carries_in_epoch_9(&mut first));
    let same = first.gateway.config.hold_down.restore();
    first.gateway.config.hold_down.compare([same; 2].into_iter(), 3);
    let mut next = Bench::rebooted(first.gateway.take_unsaved_note().unwrap());
    next.write(LOW, Version::new(Epoch(9), 1).0, port(1, range(1000)));
    next.gateway.set_trust(Trust::Confirmed);
    assert!(next.gateway.in_service());
    let mut third = same;
    third.1.position.epoch = Epoch(5);
    next.gateway.config.hold_down.compare([same, third].into_iter(), 3);
    assert!(!next.gateway.in_service());
}
