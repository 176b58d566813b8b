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
