//! Every gateway of the first epoch runs on, and none gets the next. In that one a gateway that they do not
//! know may lead their addresses to other tenants. A second restore then brings them back.

use meshgate_model::{MIN_HOLD_DOWN, Revocations};

use super::{
    late_words::{add_peer, asks, carries, hear_peer, name_earlier},
    *,
};
use crate::witness::{Testimony, WitnessMessage};

const STEP: Duration = Duration::from_millis(100);

/// Whom a gateway hears besides the other gateways.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Company {
    Nobody,
    Host,
    RelayWithoutStore,
}

fn current(hold_down: Duration, has_peer: bool) -> Bench {
    let mut bench = Bench::with_hold_down(hold_down, RestoreNote::default());
    bench.write(LOW, 1, port(1, range(1000)));
    bench.write(HIGH, 1, port(1, range(1100)));
    bench.gateway.set_trust(Trust::Confirmed);
    bench.gateway.learn_revocations(&Revocations::default());
    if has_peer {
        add_peer(&mut bench);
    }
    bench.now = Duration::from_secs(100);
    bench.gateway.heard_relay(Duration::ZERO, bench.now);
    bench
}

fn run_on(bench: &mut Bench, company: Company, time: Duration) {
    let end = bench.now + time;
    while bench.now < end {
        bench.now += STEP;
        match company {
            Company::Nobody => {}
            Company::Host => _ = bench.outbound(LOW, &udp("198.18.0.1:1000", SERVER)),
            Company::RelayWithoutStore => bench.gateway.heard_relay(Duration::MAX, bench.now),
        }
        if bench.gateway.config.gateways.len() > 1 {
            hear_peer(bench, (Trust::Confirmed, 0), false);
        }
        bench.gateway.findings(Revision::ZERO, bench.now);
    }
}

/// The backup gives LOW its ports, and HIGH none. Any other gateway has fared alike.
fn carries_in_epoch_9(bench: &mut Bench) -> bool {
    bench.write(LOW, Version::new(Epoch(9), 1).0, port(1, range(1000)));
    let hold_down = &mut bench.gateway.config.hold_down;
    if bench.gateway.config.gateways.len() > 1 {
        hold_down.compare([hold_down.report()].into_iter(), 2);
    }
    carries(bench)
}

/// B160. It may hear of the second restore in the same way, before a relay reaches it.
#[test]
fn a_gateway_remembers_an_epoch_that_only_a_witness_has_shown_it() {
    for (shown, expected) in [(&[5][..], false), (&[5, 9], false), (&[9, 5], false), (&[9], true)] {
        for (has_peer, restarts) in [(false, false), (true, false), (false, true)] {
            let mut bench = current(HOLD_DOWN, has_peer);
            run_on(&mut bench, Company::Host, 20 * STEP);
            shown.iter().for_each(|&it| bench.gateway.hear_of_epoch(Epoch(it), bench.now));
            if restarts {
                bench = Bench::rebooted(bench.gateway.take_unsaved_note().unwrap());
                bench.write(LOW, 1, port(1, range(1000)));
                bench.gateway.set_trust(Trust::Confirmed);
            }
            let revision = Revision::new(Epoch(9), 1);
            bench.gateway.learn_revocations(&Revocations { revision, ..Revocations::default() });
            assert_eq!(carries_in_epoch_9(&mut bench), expected, "{shown:?} {has_peer} {restarts}");
        }
    }
}

/// A host's word has no signature, so it lapses if the store shows that there was no such epoch.
#[test]
fn so_does_a_rebooted_one_that_a_host_has_vetoed() {
    for is_refuted in [false, true] {
        let mut bench = current(HOLD_DOWN, false);
        bench.gateway.set_trust(Trust::Vouched);
        let testimony = Testimony { released: Revision::new(Epoch(5), 0), ..Testimony::default() };
        let said = meshgate_schema::Message::encode(&WitnessMessage::Answer(testimony));
        let (host, now) = (binding(1).host, bench.now);
        bench.gateway.hear_witness(host, &said, now, &mut Vec::<Output>::new()).unwrap();
        if is_refuted {
            bench.gateway.set_trust(Trust::Confirmed);
            bench.gateway.heard_relay(Duration::ZERO, bench.now);
        }
        let revision = Revision::new(Epoch(9), 1);
        bench.gateway.learn_revocations(&Revocations { revision, ..Revocations::default() });
        carries_in_epoch_9(&mut bench);
        bench.gateway.set_trust(Trust::Confirmed);
        assert_eq!(carries(&mut bench), is_refuted);
    }
}

/// B161. The other's last report stays fresh for most of the shortest hold-down.
#[test]
fn an_absence_of_one_hold_down_counts_however_short_that_is() {
    for hold_down in [MIN_HOLD_DOWN, 2 * MIN_HOLD_DOWN, 6 * MIN_HOLD_DOWN] {
        for (absence, expected) in [(hold_down - STEP, true), (hold_down, false)] {
            let mut bench = current(hold_down, true);
            hear_peer(&mut bench, (Trust::Confirmed, 0), false);
            let end = bench.now + absence;
            while bench.now < end {
                bench.now += STEP;
                bench.gateway.heard_relay(Duration::MAX, bench.now);
            }
            bench.write(LOW, Version::new(Epoch(9), 1).0, port(1, range(1000)));
            assert_eq!(carries(&mut bench), expected, "{hold_down:?} {absence:?}");
        }
    }
}

/// B162. Hosts and relays may speak again before the restore comes.
#[test]
fn gateways_that_ran_on_and_heard_nobody_else_may_have_missed_an_epoch() {
    let hold_down = 100 * STEP;
    for has_peer in [false, true] {
        for (company, time, expected) in [
            (Company::Nobody, hold_down + STEP, false),
            (Company::Nobody, hold_down / 2, true),
            (Company::Host, 2 * hold_down, true),
            (Company::RelayWithoutStore, 2 * hold_down, true),
        ] {
            let mut bench = current(hold_down, has_peer);
            run_on(&mut bench, company, time);
            run_on(&mut bench, Company::Host, STEP);
            run_on(&mut bench, Company::RelayWithoutStore, STEP);
            assert_eq!(carries_in_epoch_9(&mut bench), expected, "{has_peer} {company:?} {time:?}");
        }
    }
}

#[test]
fn nor_do_two_such_vouch_for_each_other_after_a_restart() {
    let mut first = current(100 * STEP, true);
    run_on(&mut first, Company::Nobody, 101 * STEP);
    assert!(!carries_in_epoch_9(&mut first));
    let mut next = Bench::rebooted(first.gateway.take_unsaved_note().unwrap());
    add_peer(&mut next);
    next.gateway.set_trust(Trust::Confirmed);
    assert!(!carries_in_epoch_9(&mut next));
}

#[test]
fn current_config_ends_that_doubt() {
    let mut bench = current(10 * STEP, false);
    run_on(&mut bench, Company::Nobody, 20 * STEP);
    bench.gateway.heard_relay(Duration::ZERO, bench.now);
    run_on(&mut bench, Company::Host, 20 * STEP);
    assert!(carries_in_epoch_9(&mut bench));
}

/// B230.
#[test]
fn so_may_a_lone_one_that_was_cut_off_with_a_host() {
    for (had, earlier, expected) in [(0, 0, true), (0, 5, false), (5, 5, true), (3, 5, false)] {
        let mut bench = current(10 * STEP, false);
        bench.write(LOW, Version::new(Epoch(had), 1).0, port(1, range(1000)));
        run_on(&mut bench, Company::Host, 20 * STEP);
        name_earlier(&mut bench, earlier);
        assert_eq!(carries_in_epoch_9(&mut bench), expected, "{had} {earlier}");
        bench.now += 10 * STEP;
        name_earlier(&mut bench, earlier);
        assert!(carries(&mut bench), "{had} {earlier}");
    }
}

/// A wiped store learns of the epoch from a receipt. Config without addresses had nothing to rest until then.
#[test]
fn a_late_word_of_the_epoch_counts_too_and_outlasts_a_reboot() {
    for had_addresses in [false, true] {
        let mut bench =
            if had_addresses { Bench::new() } else { Bench::rebooted(Default::default()) };
        bench.gateway.set_trust(Trust::Confirmed);
        bench.gateway.heard_relay(Duration::ZERO, bench.now);
        assert!(carries_in_epoch_9(&mut bench));
        name_earlier(&mut bench, 5);
        assert!(!carries(&mut bench));
        let mut next = Bench::rebooted(bench.gateway.take_unsaved_note().unwrap());
        next.gateway.set_trust(Trust::Confirmed);
        assert!(!carries_in_epoch_9(&mut next));
        bench.gateway.set_rested_epoch(Epoch(9));
        assert!(carries(&mut bench));
    }
}

/// The store was wiped again, and no relay or agent that had the epoch has been heard. An outage of the store gives
/// the gateway the same bytes, and a restore is the usual end of a long one.
#[test]
fn an_epoch_that_nobody_names_is_noticed() {
    let mut bench = current(10 * STEP, false);
    run_on(&mut bench, Company::Host, 20 * STEP);
    let carries = carries_in_epoch_9(&mut bench);
    meshgate_testkit::expect_failure("B100", || assert!(!carries));
}

/// The second backup lacks the address. API servers that have restarted would give it back at once.
fn asks_for_its_address_after(absence: impl FnOnce(&mut Bench)) -> bool {
    let mut bench = current(100 * STEP, true);
    absence(&mut bench);
    let (version, revision) = (Version::new(Epoch(9), 1).0, Revision::new(Epoch(9), 1));
    for vm in [LOW, HIGH] {
        bench.write(vm, version, port(1, PortDetail::default()));
    }
    bench.gateway.learn_revocations(&Revocations { revision, ..Revocations::default() });
    let (_, alike) = bench.gateway.config.hold_down.report();
    bench.gateway.config.hold_down.compare([(Epoch(9), alike)].into_iter(), 2);
    bench.now += STEP;
    hear_peer(&mut bench, (alike.trust, 0), true);
    asks(&mut bench)
}

/// N65.
#[test]
fn gateways_that_may_all_have_missed_an_epoch_ask_for_no_address() {
    assert!(asks_for_its_address_after(|it| run_on(it, Company::Host, 20 * STEP)));
    assert!(!asks_for_its_address_after(|it| run_on(it, Company::Nobody, 101 * STEP)));
    assert!(!asks_for_its_address_after(|it| it.now += 101 * STEP));
    assert!(!asks_for_its_address_after(|it| {
        run_on(it, Company::Host, 20 * STEP);
        it.gateway.hear_of_epoch(Epoch(5), it.now);
    }));
}

#[test]
fn nor_do_they_if_they_were_cut_off_with_a_host() {
    for earlier in [0, 5] {
        let asks = asks_for_its_address_after(|it| {
            run_on(it, Company::Host, 200 * STEP);
            name_earlier(it, earlier);
        });
        assert_eq!(asks, earlier == 0);
    }
}

/// B164. Two of three were switched off, and come back on intact disks. Only the third may have had an epoch in between.
#[test]
fn a_majority_of_disks_does_not_show_that_no_epoch_was_missed() {
    for (epoch, third, expected) in
        [(9, None, false), (9, Some(5), false), (9, Some(0), true), (1, None, true)]
    {
        let mut bench = Bench::new();
        bench.gateway.set_trust(Trust::Saved);
        bench.write(LOW, Version::new(Epoch(epoch), 1).0, port(1, range(1000)));
        bench.gateway.set_trust(Trust::Confirmed);
        let alike = bench.gateway.config.hold_down.report();
        let third = third.map(|had| {
            let mut report = alike;
            report.1.position.epoch = Epoch(had);
            report
        });
        bench.gateway.config.hold_down.compare([alike].into_iter().chain(third), 3);
        assert_eq!(carries(&mut bench), expected, "{epoch} {third:?}");
    }
}

/// B230. The gateway that had the epoch is not in the second backup. But for the keyring, a power cut looks the same.
#[test]
fn nor_do_the_disks_of_all_enrolled_gateways() {
    for earlier in [0, 5] {
        let mut bench = current(HOLD_DOWN, true);
        bench.gateway.set_trust(Trust::Saved);
        name_earlier(&mut bench, earlier);
        carries_in_epoch_9(&mut bench);
        bench.gateway.set_trust(Trust::Confirmed);
        assert_eq!(carries(&mut bench), earlier == 0);
    }
}

fn hear_host(bench: &mut Bench, epoch: u32) {
    let testimony = Testimony { released: Revision::new(Epoch(epoch), 0), ..Testimony::default() };
    let said = meshgate_schema::Message::encode(&WitnessMessage::Answer(testimony));
    bench
        .gateway
        .hear_witness(binding(1).host, &said, bench.now, &mut Vec::<Output>::new())
        .unwrap();
}

/// B220. Two of three were switched off, and have vouched for each other since. The third is silent.
#[test]
fn nor_does_it_once_those_disks_have_been_vouched_for() {
    for (epoch, hosts_had, expected) in
        [(9, None, false), (9, Some(9), false), (9, Some(0), true), (1, None, true)]
    {
        let mut bench = Bench::new();
        add_peer(&mut bench);
        bench.gateway.set_trust(Trust::Vouched);
        hosts_had.into_iter().for_each(|it| hear_host(&mut bench, it));
        bench.write(LOW, Version::new(Epoch(epoch), 1).0, port(1, range(1000)));
        bench.gateway.set_trust(Trust::Confirmed);
        let alike = bench.gateway.config.hold_down.report();
        bench.gateway.config.hold_down.compare([alike].into_iter(), 3);
        assert_eq!(carries(&mut bench), expected, "{epoch} {hosts_had:?}");
        bench.gateway.config.hold_down.compare([alike; 2].into_iter(), 3);
        assert!(carries(&mut bench), "all have answered");
    }
}

/// B221. The third may have had an epoch in between, and lost its disk since.
#[test]
fn nor_does_the_answer_of_a_gateway_that_has_lost_its_config() {
    let mut bench = Bench::new();
    bench.gateway.set_trust(Trust::Saved);
    bench.write(LOW, Version::new(Epoch(9), 1).0, port(1, range(1000)));
    bench.gateway.set_trust(Trust::Confirmed);
    let alike = bench.gateway.config.hold_down.report();
    bench.gateway.config.hold_down.compare([alike, (Epoch(9), Standing::default())].into_iter(), 3);
    assert!(!carries(&mut bench));
}

/// B222. Hosts get the second restore before it does.
#[test]
fn a_hosts_word_of_the_second_restore_does_not_displace_its_word_of_the_first() {
    for (said, expected) in [(&[5, 9][..], false), (&[9, 5], false), (&[0, 9], true)] {
        let mut bench = current(HOLD_DOWN, false);
        bench.gateway.set_trust(Trust::Vouched);
        said.iter().for_each(|&it| hear_host(&mut bench, it));
        let revision = Revision::new(Epoch(9), 1);
        bench.gateway.learn_revocations(&Revocations { revision, ..Revocations::default() });
        carries_in_epoch_9(&mut bench);
        bench.gateway.set_trust(Trust::Confirmed);
        assert_eq!(carries(&mut bench), expected, "{said:?}");
    }
}

/// B224. The first packets after the cut would outrun the hosts' veto.
#[test]
fn disks_vouch_for_nobody_until_a_host_has_been_reached() {
    let peer = binding(101).host;
    for (peers_trust, hosts_had, expected) in [
        (Trust::Saved, None, false),
        (Trust::Saved, Some(5), false),
        (Trust::Saved, Some(0), true),
        (Trust::Vouched, None, true),
    ] {
        let mut bench = Bench::new();
        add_peer(&mut bench);
        bench.gateway.config.hosts.insert(binding(1).host.id, binding(1).host.tunnel);
        bench.gateway.set_trust(Trust::Saved);
        bench.gateway.learn_revocations(&Revocations::default());
        let (sink, answer) =
            (&mut Vec::<Output>::new(), WitnessMessage::Answer(Testimony::default()));
        for _ in 0..30 {
            bench.now += STEP;
            bench.gateway.ask_witnesses(bench.now, sink);
            bench.gateway.note_witness(peer);
        }
        let said = meshgate_schema::Message::encode(&answer);
        bench.gateway.hear_witness(peer, &said, bench.now, sink).unwrap();
        hosts_had.into_iter().for_each(|it| hear_host(&mut bench, it));
        bench.gateway.set_trust(peers_trust);
        hear_peer(&mut bench, (Trust::Saved, 0), false);
        bench.gateway.set_trust(Trust::Saved);
        let is_vouched_for = bench.gateway.findings(Revision::ZERO, bench.now).is_vouched_for;
        assert_eq!(is_vouched_for, expected, "{peers_trust:?} {hosts_had:?}");
    }
}
