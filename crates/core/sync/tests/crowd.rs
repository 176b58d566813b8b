//! What one agent of a crowd asks of the relays that are left, when its own has died.

#![cfg(test)]

use std::time::Duration;

use meshgate_model::Revision;
use meshgate_sync::follow::{Action, RelaySelector};
use meshgate_wire::stream::RelayProbe;

/// For each stream that it opens in `millis` after the loss, whether its hello lists its objects.
/// Every relay answers probes, and none has yet got round to it. It gets CPU every `step` ms.
fn hellos(millis: u64, step: usize) -> Vec<bool> {
    hellos_if(false, millis, step)
}

fn hellos_if(is_starved: bool, millis: u64, step: usize) -> Vec<bool> {
    let mut selector = RelaySelector::new(8, 1);
    let run = |selector: &mut RelaySelector, from: u64, millis, step| {
        let mut hellos = Vec::new();
        for now in (from..from + millis).step_by(step).map(Duration::from_millis) {
            let mut replies = Vec::new();
            while let Some(action) = selector.poll(Revision(1), now) {
                match action {
                    Action::Ask(_, probe) => replies.push(probe),
                    Action::Connect(_, reason) => hellos.push(selector.should_list_objects(reason)),
                    Action::StandBy(_) => {}
                }
            }
            for probe in replies {
                let reply = RelayProbe { revision: Revision(1), stale_ms: 0, is_starved, ..probe };
                selector.reply(reply, now);
            }
        }
        hellos
    };
    assert_eq!(run(&mut selector, 0, 100, 10), [true], "an agent that has just started");
    selector.heard(Duration::from_secs(5));
    selector.served(0);
    selector.lost(Duration::from_secs(5));
    run(&mut selector, 5_000, millis, step)
}

#[test]
fn an_agent_tries_one_relay_with_a_short_hello_until_the_promise_needs_more() {
    assert_eq!(hellos(1_600, 10), [false]);
    let later = hellos(2_800, 10);
    assert!(later.len() >= 7 && !later.contains(&true), "{later:?}");
}

#[test]
fn an_agent_that_is_short_of_cpu_does_not_race() {
    assert!(hellos(12_000, 250).len() <= 4);
}

#[test]
fn relays_that_are_all_starved_get_one_new_stream_at_a_time() {
    let opened = hellos_if(true, 60_000, 10).len();
    assert!((8..=16).contains(&opened), "{opened}");
}

/// For how many streams in ten minutes a starved relay makes a handshake, if its full backlog takes each after `wait` ms.
/// `delay_at` says how long the reply to a probe takes.
fn handshakes_behind_a_backlog(wait: u64, mut delay_at: impl FnMut(u64) -> u64) -> usize {
    let (mut selector, mut replies) = (RelaySelector::new(8, 1), Vec::new());
    let (mut dials, mut handshakes) = (vec![Vec::<(u64, bool)>::new(); 8], 0);
    for ms in (0..600_000).step_by(10) {
        let now = Duration::from_millis(ms);
        while let Some(action) = selector.poll(Revision(1), now) {
            match action {
                Action::Ask(_, probe) => {
                    let reply = RelayProbe { revision: Revision(1), is_starved: true, ..probe };
                    match delay_at(ms) {
                        0 => selector.reply(reply, now),
                        delay => replies.push((ms + delay, reply)),
                    }
                }
                Action::Connect(relay, _) => {
                    selector.set_dialling(relay, true, now);
                    // As with `Rivals`, only the oldest and the newest stream to a relay stay open.
                    dials[relay].retain(|&(since, _)| ms < since + 60_000);
                    dials[relay].truncate(1);
                    dials[relay].push((ms, false));
                }
                Action::StandBy(_) => {}
            }
        }
        replies.extract_if(.., |it| it.0 <= ms).for_each(|it| selector.reply(it.1, now));
        for (relay, dials) in dials.iter_mut().enumerate() {
            for (_, is_connected) in dials.iter_mut().filter(|it| !it.1 && it.0 + wait <= ms) {
                *is_connected = true;
                selector.set_dialling(relay, false, now);
                handshakes += 1;
            }
        }
        if ms == 1_000 {
            selector.heard(now);
            selector.served(0);
        }
    }
    handshakes
}

#[test]
fn starved_relays_whose_backlogs_are_full_get_no_storm_either() {
    for wait in [0, 50, 300, 1_000, 1_400, 3_000, 7_000] {
        let handshakes = handshakes_behind_a_backlog(wait, |_| 0);
        assert!(handshakes <= if wait < 100 { 155 } else { 240 }, "{handshakes} after {wait} ms");
    }
}

/// A starved relay answers when it next gets to run, which is seldom within the wait for a reply.
#[test]
fn starved_relays_whose_replies_come_late_get_no_storm() {
    let mut random = meshgate_model::SplitMix::new(1);
    let handshakes = [100, 250, 450, 800].map(|late| {
        [
            handshakes_behind_a_backlog(0, |_| late),
            handshakes_behind_a_backlog(0, |ms| late - ms % late),
            handshakes_behind_a_backlog(0, |_| random.next_u64() % late),
        ]
    });
    assert!(handshakes.as_flattened().iter().all(|it| *it <= 240), "{handshakes:?}");
}
