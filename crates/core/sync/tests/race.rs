//! While one relay works, a change arrives in time, whatever is wrong with the others.

use std::collections::VecDeque;
use std::time::Duration;

use meshgate_model::{Revision, SplitMix};
use meshgate_sync::follow::{Action, Offer, Reason, RelaySelector, Rivals};
use meshgate_sync::timing::{HEARTBEAT, JOIN_TIMEOUT, PROMISE};
use meshgate_wire::stream::RelayProbe;

const FAULT_AT: u64 = 20_000;
const BEAT: u64 = HEARTBEAT.as_millis() as u64;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Serves {
    Well,
    Stale,
    Nothing,
    /// The same, but it takes TCP connections.
    Hung,
    Refusals,
    Resets,
}

#[derive(Clone, Copy, Debug)]
struct Relay {
    serves: Serves,
    answers: bool,
    is_starved: bool,
    /// Of all that comes from it, in ms.
    delay: u64,
    /// A standby stream to it stays open, whatever becomes of the way.
    keeps_standby: bool,
}

const WELL: Relay = Relay {
    serves: Serves::Well,
    answers: true,
    is_starved: false,
    delay: 10,
    keeps_standby: false,
};

struct Stream {
    relay: usize,
    next_batch: u64,
    is_served: bool,
    /// When each batch was sent and arrives, and whether it is fresh.
    batches: VecDeque<(u64, u64, bool)>,
}

impl Stream {
    /// What arrives now, or else whether it ends by a refusal.
    fn step(&mut self, relay: Relay, ms: u64) -> Result<Option<Offer>, bool> {
        if self.next_batch <= ms {
            self.next_batch = ms + BEAT;
            match relay.serves {
                Serves::Refusals | Serves::Resets => return Err(relay.serves == Serves::Refusals),
                // TCP's backoff: a stream that has lost something is of no use for long.
                Serves::Nothing | Serves::Hung => self.next_batch = u64::MAX,
                serves => self.batches.push_back((ms, ms + relay.delay, serves == Serves::Well)),
            }
        }
        let arrived = self.batches.iter().filter(|it| it.1 == ms);
        Ok(arrived.map(|it| if it.2 { Offer::Fresh(Revision(2)) } else { Offer::Something }).max())
    }
}

/// Runs an agent for a minute and a half. `world` is given a relay, the agent's first choice and the
/// time. Returns when each fresh batch was sent and was taken, and how many streams were opened.
fn run(
    relays: usize,
    seed: u64,
    world: impl Fn(usize, usize, u64) -> Relay,
) -> (Vec<(u64, u64)>, usize) {
    run_with_pause(relays, seed, 0..0, world)
}

/// The same for an agent whose timers do not fire during `pause`.
fn run_with_pause(
    relays: usize,
    seed: u64,
    pause: std::ops::Range<u64>,
    world: impl Fn(usize, usize, u64) -> Relay,
) -> (Vec<(u64, u64)>, usize) {
    let (mut selector, mut rivals) =
        (RelaySelector::new(relays, seed), Rivals::<Stream>::default());
    let (mut used, mut home, mut opened) = (None::<Stream>, None, 0);
    let (mut replies, mut taken) = (Vec::<(u64, RelayProbe)>::new(), Vec::new());
    let mut standbys = Vec::new();
    for ms in (0..90_000).step_by(10) {
        let (now, first) = (Duration::from_millis(ms), home.unwrap_or(0));
        let state = |relay| world(relay, first, ms);
        let set_aside = |rivals: &mut Rivals<Stream>, old: Option<Stream>, reason| match old {
            Some(old) if old.is_served => drop(rivals.add_served(old.relay, old, reason, now)),
            old => old.into_iter().for_each(|old| rivals.add(old.relay, old, now)),
        };
        replies.extract_if(.., |it| it.0 <= ms).for_each(|it| selector.reply(it.1, now));
        if let Some(Err(is_refusal)) = used.as_mut().map(|it| it.step(state(it.relay), ms)) {
            used = None;
            if is_refusal { selector.refused(now) } else { selector.lost(now) }
        }
        rivals.listen(&mut selector, now, |it| it.step(state(it.relay), ms));
        if let Some(winner) = rivals.take_winner(&mut selector, now) {
            set_aside(&mut rivals, used.replace(winner), Reason::Silent);
        }
        while let Some(stream) = &mut used
            && let Some((sent, _, is_fresh)) = stream.batches.pop_front_if(|it| it.1 <= ms)
        {
            stream.is_served = true;
            if is_fresh {
                rivals.close(&mut selector, now);
                taken.push((sent, ms));
            }
            selector.heard(now);
            selector.served(if is_fresh { 100 } else { 2000 });
        }
        while !pause.contains(&ms)
            && let Some(action) = selector.poll(Revision(1), now)
        {
            match action {
                Action::Ask(relay, asked) if state(relay).answers => {
                    let stale_ms = if state(relay).serves == Serves::Stale { 2000 } else { 100 };
                    let is_starved = state(relay).is_starved;
                    let reply = RelayProbe { revision: Revision(2), stale_ms, is_starved, ..asked };
                    replies.push((ms + state(relay).delay, reply));
                }
                Action::Connect(relay, reason) => {
                    (home, opened) = (home.or(Some(relay)), opened + 1);
                    let is_slow =
                        state(relay).delay > WELL.delay && state(relay).serves != Serves::Hung;
                    let is_new = standbys.extract_if(.., |it| *it == relay).count() == 0;
                    selector.set_dialling(
                        relay,
                        is_new && (is_slow || state(relay).serves == Serves::Nothing),
                        now,
                    );
                    let next_batch = ms + 2 * state(relay).delay;
                    let new = Stream { relay, next_batch, is_served: false, batches: [].into() };
                    if reason == Reason::Scouting {
                        rivals.make_room(relay, now);
                        rivals.add(relay, new, now);
                    } else {
                        set_aside(&mut rivals, used.replace(new), reason);
                        rivals.make_room(relay, now);
                    }
                }
                Action::StandBy(relay) if state(relay).keeps_standby => standbys.push(relay),
                Action::Ask(..) | Action::StandBy(_) => {}
            }
        }
    }
    (taken, opened)
}

/// The longest that a change made from `from` on would have taken, if it just missed a batch.
fn slowest(taken: &[(u64, u64)], from: u64) -> Duration {
    let all =
        Vec::from_iter([(0, 0)].into_iter().chain(taken.iter().copied()).chain([(90_000, 90_000)]));
    let waits = all.windows(2).filter(|it| it[1].0 > from).map(|it| it[1].1 - it[0].0.max(from));
    Duration::from_millis(waits.max().unwrap_or(u64::MAX))
}

#[test]
fn one_working_relay_is_found_in_time_whatever_is_wrong_with_the_others() {
    let faults = [Serves::Nothing, Serves::Refusals, Serves::Resets, Serves::Stale];
    for (relays, seed) in [2, 3, 4, 8].into_iter().flat_map(|n| (0..8).map(move |seed| (n, seed))) {
        for (serves, udp) in faults.into_iter().flat_map(|it| (0..4).map(move |udp| (it, udp))) {
            let (taken, _) = run(relays, seed, |relay, home, ms| match ms < FAULT_AT {
                true => WELL,
                false if relay == (home + 1) % relays => Relay { answers: udp & 1 == 0, ..WELL },
                false => Relay { serves, answers: udp & 2 == 0, ..WELL },
            });
            let took = slowest(&taken, 0);
            assert!(
                took < PROMISE,
                "{took:?}: {relays} relays, {serves:?}, udp {udp}, seed {seed}"
            );
        }
    }
}

#[test]
fn a_slow_path_costs_its_own_delay_and_no_more() {
    for (delay, seed) in [500, 1500, 6000].into_iter().flat_map(|it| (0..20).map(move |s| (it, s)))
    {
        let world = |_, _, ms| if ms < FAULT_AT { WELL } else { Relay { delay, ..WELL } };
        let took = slowest(&run(2, seed, world).0, 0);
        assert!(took <= Duration::from_millis(delay + BEAT), "{took:?}: {delay} ms, seed {seed}");
    }
}

#[test]
fn an_agent_that_starts_behind_a_slow_path_is_served() {
    for (delay, seed) in [500, 1500, 6000].into_iter().flat_map(|it| (0..20).map(move |s| (it, s)))
    {
        let (taken, _) = run(2, seed, |_, _, _| Relay { delay, ..WELL });
        let took = slowest(&taken, 60_000);
        assert!(took <= Duration::from_millis(delay + BEAT), "{took:?}: {delay} ms, seed {seed}");
    }
}

#[test]
fn a_partition_that_heals_is_over_in_time() {
    for (seed, healed) in (0..60).map(|seed| (seed, FAULT_AT + 1000 + seed * 500)) {
        let cut = Relay { serves: Serves::Nothing, answers: false, ..WELL };
        let well = Relay { answers: seed % 2 == 0, ..WELL };
        let world = |_, _, ms| if (FAULT_AT..healed).contains(&ms) { cut } else { well };
        let took = slowest(&run(2, seed, world).0, healed);
        assert!(took < PROMISE, "{took:?}: seed {seed}");
    }
}

#[test]
fn an_outage_of_the_store_with_udp_filtered_opens_one_stream_to_each_relay() {
    for seed in 0..20 {
        let (taken, opened) = run(4, seed, |relay, home, ms| {
            let is_well = ms < FAULT_AT || (ms >= 80_000 && relay != home);
            Relay {
                serves: if is_well { Serves::Well } else { Serves::Stale },
                answers: false,
                ..WELL
            }
        });
        assert_eq!(opened, 4, "seed {seed}");
        assert!(slowest(&taken, 80_000) < PROMISE, "seed {seed}");
    }
}

/// Any state of a relay, of which a third work.
fn any_relay(random: &mut SplitMix) -> Relay {
    use Serves::*;
    let serves = [Well, Well, Stale, Nothing, Refusals, Resets][random.next_u64() as usize % 6];
    Relay { serves, answers: !random.next_u64().is_multiple_of(3), ..WELL }
}

/// The slowest change of so many runs. Every few seconds all relays change. One works throughout each spell, and
/// it is seldom the same.
fn slowest_under_mixed_faults(relays: usize, seeds: u64) -> Duration {
    slowest_among(relays, seeds, any_relay)
}

fn slowest_among(relays: usize, seeds: u64, any_relay: fn(&mut SplitMix) -> Relay) -> Duration {
    let slowest_of = |seed: u64| {
        let spell = 5_000 + seed % 7 * 3_000;
        let (taken, _) = run(relays, seed, |relay, _, ms| {
            let mut random = SplitMix::new(seed << 16 | (ms / spell));
            let working = random.next_u64() as usize % relays;
            let state = (0..=relay).map(|_| any_relay(&mut random)).last().unwrap_or(WELL);
            match (ms < spell, relay == working) {
                (true, _) => WELL,
                (false, true) => Relay { serves: Serves::Well, ..state },
                (false, false) => state,
            }
        });
        slowest(&taken, 0)
    };
    (0..seeds).map(slowest_of).max().unwrap_or_default()
}

#[test]
fn a_relay_that_has_refused_is_found_in_time_once_it_alone_works() {
    for (seed, mended) in (0..400).map(|seed| (seed, FAULT_AT + 200 + seed * 50)) {
        let (taken, _) = run(2, seed, |relay, home, ms| match (relay == home, ms) {
            (true, _) if (FAULT_AT..mended).contains(&ms) => {
                Relay { serves: Serves::Refusals, ..WELL }
            }
            (false, _) if ms >= FAULT_AT => Relay { serves: Serves::Stale, ..WELL },
            _ => WELL,
        });
        let took = slowest(&taken, mended);
        assert!(took < PROMISE, "{took:?}: seed {seed}");
    }
}

#[test]
fn one_working_relay_is_found_in_time_when_the_others_fail_in_different_ways() {
    for (relays, seeds) in [(4, 400), (8, 1_000)] {
        let took = slowest_under_mixed_faults(relays, seeds);
        assert!(took < PROMISE, "{took:?}: {relays} relays");
    }
}

#[test]
fn a_partition_that_heals_for_streams_alone_is_over_in_time() {
    for (seed, healed) in (0..120).map(|seed| (seed, FAULT_AT + 1000 + seed * 500)) {
        let answers = seed % 2 == 0;
        let world = |_, _, ms| match ms {
            ..FAULT_AT => WELL,
            _ if ms < healed => Relay { serves: Serves::Nothing, answers, ..WELL },
            _ => Relay { answers, ..WELL },
        };
        let took = slowest(&run(2, seed, world).0, healed);
        assert!(took < PROMISE, "{took:?}: seed {seed}");
    }
}

#[test]
fn one_short_pause_does_not_keep_an_agent_at_a_relay_that_serves_nothing() {
    for (relays, seed) in [3, 8].into_iter().flat_map(|n| (0..200).map(move |seed| (n, seed))) {
        let pause = FAULT_AT + seed * 10..FAULT_AT + seed * 10 + 200;
        let (taken, _) = run_with_pause(relays, seed, pause, |relay, home, ms| {
            let works = ms < FAULT_AT || relay == (home + 1) % relays;
            if works { WELL } else { Relay { serves: Serves::Nothing, ..WELL } }
        });
        let took = slowest(&taken, 0);
        assert!(took < PROMISE, "{took:?}: {relays} relays, seed {seed}");
    }
}

#[test]
fn a_better_relay_that_answers_only_one_probe_is_still_tried() {
    for (seed, mended) in (0..40).map(|seed| (seed, FAULT_AT + 10_000)) {
        let (taken, _) = run(2, seed, |relay, home, ms| match (relay == home, ms) {
            (_, ..FAULT_AT) => WELL,
            (true, _) => Relay { serves: Serves::Stale, answers: false, ..WELL },
            (false, _) if ms < mended => Relay { serves: Serves::Stale, ..WELL },
            (false, _) => Relay { answers: ms < mended + seed * 10, ..WELL },
        });
        let took = slowest(&taken, mended);
        assert!(took < PROMISE, "{took:?}: seed {seed}");
    }
}

#[test]
fn an_outage_of_the_store_opens_no_stream_whenever_it_ends() {
    let opened = |seed: u64, length: u64| {
        let world = |_, _, ms| match (FAULT_AT..FAULT_AT + length).contains(&ms) {
            true => Relay { serves: Serves::Stale, ..WELL },
            false => WELL,
        };
        run(8, seed, world).1
    };
    for seed in 0..80 {
        assert_eq!(opened(seed, 1_000 + seed * 50), 1, "seed {seed}");
    }
}

/// The slowest change once one relay has become `mended`. The others say that they are starved, and serve nothing.
fn slowest_among_starved(relays: usize, mended: Relay) -> Duration {
    let slowest_of = |seed: u64| {
        let mended_at = FAULT_AT + seed * 500;
        let (taken, _) = run(relays, seed, |relay, home, ms| match relay == (home + 1) % relays {
            _ if ms < FAULT_AT => WELL,
            true if ms >= mended_at => mended,
            true => Relay { serves: Serves::Nothing, answers: false, ..WELL },
            false => Relay { serves: Serves::Nothing, is_starved: true, ..WELL },
        });
        slowest(&taken, mended_at)
    };
    (0..40).map(slowest_of).max().unwrap_or_default()
}

#[test]
fn starved_relays_do_not_hide_one_that_is_well() {
    for (relays, answers) in [2, 4, 8].into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let took = slowest_among_starved(relays, Relay { answers, ..WELL });
        assert!(took < PROMISE, "{took:?}: {relays} relays, {answers}");
    }
}

#[test]
fn starved_relays_hide_no_well_one_whose_replies_come_after_theirs() {
    for relays in [2, 3, 8] {
        let took = slowest_among_starved(relays, Relay { delay: 100, ..WELL });
        assert!(took < PROMISE, "{took:?}: {relays} relays");
    }
}

#[test]
fn a_starved_relay_that_alone_serves_is_found_in_time() {
    let took = slowest_among_starved(8, Relay { is_starved: true, ..WELL });
    assert!(took < PROMISE, "{took:?}");
}

#[test]
fn a_well_relay_whose_replies_take_400_ms_is_found_in_time() {
    let took = slowest_among_starved(3, Relay { delay: 400, ..WELL });
    assert!(took < PROMISE, "{took:?}");
}

/// They answer probes as if they were well.
#[test]
fn a_slow_relay_is_found_in_time_beside_seven_that_reset_every_stream() {
    let slowest_of = |seed| {
        let (taken, _) = run(8, seed, |relay, home, ms| match relay == (home + 1) % 8 {
            _ if ms < FAULT_AT => WELL,
            true => Relay { is_starved: true, delay: 200, ..WELL },
            false => Relay { serves: Serves::Resets, ..WELL },
        });
        slowest(&taken, 0)
    };
    let took = (0..30).map(slowest_of).max().unwrap();
    assert!(took < PROMISE, "{took:?}");
}

/// The slowest change once all relays are starved, and all but one do as `others`.
fn slowest_if_all_are_starved(relays: usize, others: Serves) -> Duration {
    let slowest_of = |seed: u64| {
        let (taken, _) = run(relays, seed, |relay, home, ms| {
            let is_starved = ms >= FAULT_AT + seed * 30;
            let works = !is_starved || relay == (home + 1) % relays;
            let serves = if works { Serves::Well } else { others };
            Relay { serves, is_starved, keeps_standby: true, ..WELL }
        });
        slowest(&taken, 0)
    };
    (0..100).map(slowest_of).max().unwrap_or_default()
}

#[test]
fn a_standby_stream_that_only_looks_connected_does_not_end_the_search() {
    for others in [Serves::Nothing, Serves::Resets, Serves::Refusals, Serves::Stale] {
        for relays in [2, 4, 8] {
            let took = slowest_if_all_are_starved(relays, others);
            assert!(took < PROMISE, "{took:?}: {relays} relays, {others:?}");
        }
    }
}

#[test]
fn among_three_starved_relays_one_that_hangs_hides_no_other() {
    let took = slowest_if_all_are_starved(3, Serves::Hung);
    assert!(took < PROMISE, "{took:?}");
}

/// Each looks like one that is working off a crowd.
#[test]
fn among_eight_starved_relays_those_that_hang_hide_no_other() {
    let took = slowest_if_all_are_starved(8, Serves::Hung);
    assert!(took < JOIN_TIMEOUT * 10, "{took:?}: each must have its turn");
    meshgate_testkit::expect_failure("all-relays-starved-or-hung", || {
        assert!(took < PROMISE, "{took:?}")
    });
}

#[test]
fn one_working_relay_is_found_in_time_under_mixed_faults_while_most_are_starved() {
    fn any(random: &mut SplitMix) -> Relay {
        let relay = any_relay(random);
        Relay { is_starved: !random.next_u64().is_multiple_of(3), ..relay }
    }
    for (relays, seeds) in [(4, 400), (8, 1_000)] {
        let took = slowest_among(relays, seeds, any);
        assert!(took < PROMISE, "{took:?}: {relays} relays");
    }
}

/// The hung ones answer at once, so each round was decided before the reply of the one that works had come.
#[test]
fn a_starved_relay_whose_replies_come_after_the_others_has_its_turn() {
    for seed in 0..12 {
        let (taken, _) = run(8, seed, |relay, home, ms| match relay == (home + 1) % 8 {
            _ if ms < FAULT_AT => WELL,
            true => Relay { is_starved: true, delay: 100, ..WELL },
            false => Relay { serves: Serves::Hung, is_starved: true, ..WELL },
        });
        let took = slowest(&taken, 0);
        assert!(took < JOIN_TIMEOUT * 2, "{took:?}: seed {seed}");
    }
}

/// It has been as they are for some seconds, and its replies take 100 ms.
#[test]
fn a_relay_that_recovers_among_starved_ones_that_reset_every_stream_is_found_in_time() {
    let slowest_of = |seed: u64| {
        let mended_at = FAULT_AT + 3_000 + seed * 370;
        let (taken, _) = run(8, 87_000_000 + seed, |relay, home, ms| match ms {
            ..FAULT_AT => WELL,
            _ if relay == (home + 1) % 8 && ms >= mended_at => Relay { delay: 100, ..WELL },
            _ => Relay { serves: Serves::Resets, is_starved: true, ..WELL },
        });
        slowest(&taken, mended_at)
    };
    let took = (0..24).map(slowest_of).max().unwrap();
    assert!(took < PROMISE, "{took:?}");
}

/// All are starved, hang, and answer after `delay`. One serves again, but not on the streams that it has taken.
fn slowest_after_a_hang(relays: usize, delay: u64, is_starved: bool) -> Duration {
    let slowest_of = |seed: u64| {
        let mended_at = FAULT_AT + 3_000 + seed * 370;
        let (taken, _) = run(relays, 87_000_000 + seed, |relay, home, ms| match ms {
            ..FAULT_AT => WELL,
            _ if relay == (home + 1) % relays && ms >= mended_at => {
                Relay { delay, is_starved, ..WELL }
            }
            _ => Relay { serves: Serves::Hung, is_starved: true, delay, ..WELL },
        });
        slowest(&taken, mended_at)
    };
    (0..24).map(slowest_of).max().unwrap_or(Duration::MAX)
}

#[test]
fn a_hung_relay_that_is_well_again_gets_a_new_stream_in_time() {
    let took = [(3, 10), (3, 100), (8, 10), (8, 100), (8, 300)]
        .map(|(n, delay)| slowest_after_a_hang(n, delay, false));
    assert!(took.iter().all(|it| *it < PROMISE), "{took:?}");
}

/// One that is still starved answers as it did while it hung. A distant one loses too much time on the way.
#[test]
fn a_recovered_relay_that_is_starved_or_far_away_gets_a_new_stream_in_time() {
    for (relays, delay, is_starved) in [(3, 100, true), (8, 100, true), (3, 300, false)] {
        let took = slowest_after_a_hang(relays, delay, is_starved);
        assert!(took < JOIN_TIMEOUT * (relays as u32 + 1), "{took:?}: each must have its turn");
        meshgate_testkit::expect_failure("all-relays-starved-or-hung", || {
            assert!(took < PROMISE, "{took:?}")
        });
    }
}

/// Each hung relay has said that it was well before, which has used up its one early try.
#[test]
fn a_relay_that_said_it_was_well_while_it_hung_gets_a_new_stream_in_time() {
    let slowest_of = |seed: u64| {
        let mended_at = FAULT_AT + 6_000 + seed * 370;
        let (taken, _) = run(3, 88_000_000 + seed, |relay, home, ms| {
            let is_starved = !(ms / 700 + relay as u64).is_multiple_of(3);
            match ms {
                ..FAULT_AT => WELL,
                _ if relay == (home + 1) % 3 && ms >= mended_at => Relay { delay: 100, ..WELL },
                _ => Relay { serves: Serves::Hung, is_starved, delay: 100, ..WELL },
            }
        });
        slowest(&taken, mended_at)
    };
    let took = (0..40).map(slowest_of).max().unwrap();
    assert!(took < JOIN_TIMEOUT * 2, "{took:?}");
    meshgate_testkit::expect_failure("all-relays-starved-or-hung", || {
        assert!(took < PROMISE, "{took:?}")
    });
}
