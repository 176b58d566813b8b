//! When an agent leaves its relay, and when it must not.

use std::time::Duration;

use meshgate_model::Revision;
use meshgate_sync::follow::{Action, Offer, Reason, RelaySelector, Rivals};
use meshgate_sync::timing::PROBE_WAIT;
use meshgate_wire::stream::RelayProbe;

const RELAYS: usize = 16;
const FRESH: Option<u32> = Some(100);
const STALE: Option<u32> = Some(2000);
const FROZEN: Option<u32> = None;

struct Agent {
    selector: RelaySelector,
    relay: Option<usize>,
    ms: u64,
    /// A relay that lacks a change which the others have.
    behind: Option<usize>,
    /// The relays have no copy of the store yet.
    loading: bool,
    /// The relays that no API server hears.
    unheard: Vec<usize>,
}

impl Agent {
    fn settled(seed: u64) -> Self {
        let mut agent = Self {
            selector: RelaySelector::new(RELAYS, seed),
            relay: None,
            ms: 0,
            behind: None,
            loading: false,
            unheard: Vec::new(),
        };
        assert_eq!(agent.run(2000, |_| FRESH), 1);
        agent
    }

    /// Lets time pass while each relay is as stale as `relays` says, and counts new streams.
    fn run(&mut self, ms: u64, relays: impl Fn(usize) -> Option<u32>) -> usize {
        let mut connects = 0;
        for _ in 0..ms / 10 {
            self.ms += 10;
            let now = Duration::from_millis(self.ms);
            if let Some(stale_ms) =
                self.relay.and_then(&relays).filter(|_| self.ms.is_multiple_of(160))
            {
                self.selector.heard(now);
                self.selector.served(stale_ms);
            }
            while let Some(action) = self.selector.poll(Revision(1), now) {
                match action {
                    Action::Connect(relay, _) => {
                        (self.relay, connects) = (Some(relay), connects + 1)
                    }
                    Action::StandBy(_) => {}
                    Action::Ask(relay, asked) => {
                        if let Some(stale_ms) = relays(relay) {
                            let revision = Revision(if self.behind == Some(relay) { 1 } else { 2 });
                            let revision = if self.loading { Revision::ZERO } else { revision };
                            let lacks_api = self.unheard.contains(&relay);
                            self.selector
                                .reply(RelayProbe { revision, stale_ms, lacks_api, ..asked }, now);
                        }
                    }
                }
            }
        }
        connects
    }
}

#[test]
fn an_election_moves_nobody_although_relays_recover_at_different_times() {
    for seed in 0..300 {
        let mut agent = Agent::settled(seed);
        let mut moves = agent.run(2000 + seed * 10, |_| STALE);
        moves += agent.run(200, |relay| if relay % 2 == 0 { FRESH } else { STALE });
        assert_eq!(moves + agent.run(5000, |_| FRESH), 0, "seed {seed}");
    }
}

#[test]
fn a_frozen_or_stale_half_is_left_in_time_and_returned_to() {
    for (seed, fault, limit_ms) in
        (0..300).flat_map(|seed| [(seed, FROZEN, 1500), (seed, STALE, 800)])
    {
        let mut agent = Agent::settled(seed);
        let home = agent.relay;
        let half = |relay: usize| Some(relay % 2) == home.map(|home| home % 2);
        assert_eq!(
            agent.run(limit_ms, |relay| if half(relay) { fault } else { FRESH }),
            1,
            "seed {seed}"
        );
        assert!(agent.relay.is_some_and(|relay| !half(relay)));
        agent.run(11_000, |_| FRESH);
        assert_eq!(agent.relay, home);
    }
}

#[test]
fn a_relay_that_no_api_server_hears_is_left_unless_none_is_heard() {
    for seed in 0..300 {
        let mut agent = Agent::settled(seed);
        let (home, other) = (agent.relay.unwrap(), (agent.relay.unwrap() + 1) % RELAYS);
        let cut = |agent: &mut Agent, unheard, ms| {
            agent.unheard = unheard;
            agent.selector.told_of_no_api(Duration::from_millis(agent.ms));
            agent.run(ms, |_| FRESH)
        };
        assert_eq!(cut(&mut agent, Vec::from_iter(0..RELAYS), 30_000), 0, "seed {seed}");
        agent.unheard.retain(|relay| *relay != other);
        assert_eq!((agent.run(9_000, |_| FRESH), agent.relay), (1, Some(other)), "seed {seed}");
        assert_eq!(agent.run(30_000, |_| FRESH), 0, "seed {seed}");
        assert_eq!((cut(&mut agent, vec![], 20_000), agent.relay), (1, Some(home)), "seed {seed}");
        assert_eq!(cut(&mut agent, vec![home], 1_000), 1, "seed {seed}");
    }
}

#[test]
fn a_relay_that_is_behind_is_left_even_during_an_election() {
    for seed in 0..300 {
        let mut agent = Agent::settled(seed);
        agent.behind = agent.relay;
        assert_eq!(agent.run(800, |_| STALE), 1, "seed {seed}");
        assert_eq!(agent.run(3000, |_| STALE), 0, "seed {seed}");
    }
}

#[test]
fn when_all_relays_restart_an_agent_waits_at_its_own_while_they_read_the_store() {
    for seed in 0..300 {
        let mut agent = Agent::settled(seed);
        let home = agent.relay.take();
        agent.selector.lost(Duration::from_millis(agent.ms));
        agent.loading = true;
        assert_eq!(agent.run(4000, |_| Some(u32::MAX)), 1, "seed {seed}");
        agent.loading = false;
        assert_eq!((agent.run(4000, |_| FRESH), agent.relay), (0, home), "seed {seed}");
    }
}

#[test]
fn only_all_relays_together_can_confirm_an_agents_config() {
    let selector = RelaySelector::new(RELAYS, 1);
    let mut agent =
        Agent { selector, relay: None, ms: 0, behind: None, loading: false, unheard: Vec::new() };
    agent.run(5000, |relay| if relay == 3 { FROZEN } else { STALE });
    assert!(!agent.selector.no_relay_is_ahead_of(Revision(2)));
    agent.run(5000, |_| STALE);
    assert!(agent.selector.no_relay_is_ahead_of(Revision(2)));
    assert!(!agent.selector.no_relay_is_ahead_of(Revision(1)));
}

#[test]
fn a_reply_that_comes_after_the_first_choices_still_confirms_the_config() {
    for seed in 0..8 {
        let (mut selector, now) = (RelaySelector::new(2, seed), Duration::ZERO);
        let asked: Vec<_> = std::iter::from_fn(|| selector.poll(Revision(1), now)).collect();
        for action in asked {
            let Action::Ask(_, probe) = action else { panic!("{action:?}") };
            selector.reply(RelayProbe { revision: Revision(2), ..probe }, now);
            selector.poll(Revision(1), now);
        }
        assert!(selector.no_relay_is_ahead_of(Revision(2)), "seed {seed}");
    }
}

#[test]
fn agents_spread_over_the_relays() {
    let mut load = [0; RELAYS];
    (0..1600).filter_map(|seed| Agent::settled(seed).relay).for_each(|relay| load[relay] += 1);
    assert!(load.iter().all(|agents| (60..140).contains(agents)), "{load:?}");
}

#[test]
fn a_reply_that_misses_its_round_is_acted_on_as_it_comes() {
    let (mut selector, late) = (RelaySelector::new(2, 1), PROBE_WAIT + Duration::from_millis(20));
    let Some(Action::Ask(relay, asked)) = selector.poll(Revision(1), Duration::ZERO) else {
        panic!("it did not ask")
    };
    while selector.poll(Revision(1), PROBE_WAIT).is_some() {}
    selector.reply(RelayProbe { revision: Revision(2), ..asked }, late);
    assert_eq!(selector.poll(Revision(1), late), Some(Action::Connect(relay, Reason::NoRelay)));
}

#[test]
fn a_reply_that_comes_during_the_next_round_still_counts() {
    let (mut selector, next) = (RelaySelector::new(2, 1), Duration::from_millis(500));
    let Some(Action::Ask(relay, asked)) = selector.poll(Revision(1), Duration::ZERO) else {
        panic!("it did not ask")
    };
    for now in [PROBE_WAIT, next] {
        while selector.poll(Revision(1), now).is_some() {}
    }
    selector.reply(RelayProbe { revision: Revision(2), ..asked }, next);
    let action = selector.poll(Revision(1), next + PROBE_WAIT);
    assert_eq!(action, Some(Action::Connect(relay, Reason::NoRelay)));
}

/// Runs an agent among two relays that both answer probes as `answers` says, of which `speaks` tells
/// whether its stream carries anything. Returns each new stream's relay, with the time in ms.
fn streams_opened(
    seed: u64,
    answers: impl Fn(u64) -> bool,
    speaks: impl Fn(usize, usize, u64) -> bool,
) -> Vec<(usize, u64)> {
    let (mut selector, mut opened) = (RelaySelector::new(2, seed), Vec::<(usize, u64)>::new());
    for ms in (0..30_000).step_by(10) {
        let now = Duration::from_millis(ms);
        let link = opened.first().zip(selector.relay());
        if ms % 200 == 0 && link.is_some_and(|(first, relay)| speaks(first.0, relay, ms)) {
            selector.heard(now);
            selector.served(100);
        }
        while let Some(action) = selector.poll(Revision(1), now) {
            match action {
                Action::Connect(relay, _) => opened.push((relay, ms)),
                Action::Ask(_, asked) if answers(ms) => {
                    let reply = RelayProbe { revision: Revision(2), stale_ms: 100, ..asked };
                    selector.reply(reply, now);
                }
                Action::Ask(..) | Action::StandBy(_) => {}
            }
        }
    }
    opened
}

#[test]
fn a_relay_that_answers_probes_but_serves_no_stream_is_left_for_another() {
    for seed in 0..100 {
        let opened = streams_opened(seed, |_| true, |home, relay, ms| relay != home || ms < 10_000);
        let (home, _) = opened[0];
        assert!(
            opened.iter().any(|&(relay, ms)| relay != home && ms < 12_100),
            "seed {seed}: {opened:?}"
        );
    }
}

#[test]
fn a_stream_is_not_given_up_again_and_again_while_replies_to_probes_come_too_late() {
    for seed in 0..100 {
        let opened = streams_opened(seed, |ms| ms < 10_000, |_, _, ms| ms < 10_000);
        let lives = opened[1..].windows(2).map(|pair| pair[1].1 - pair[0].1);
        assert!(lives.max().is_none_or(|longest| longest > 4_000), "seed {seed}: {opened:?}");
    }
}

#[test]
fn a_relay_that_answers_probes_but_serves_no_stream_is_left() {
    // Its certificate has lapsed, or its TCP port is filtered.
    for is_refused in [true, false] {
        let (mut selector, mut broken) = (RelaySelector::new(2, 1), None);
        let has_left = (0..6_000).map(|step| Duration::from_millis(10 * step)).any(|now| {
            while let Some(action) = selector.poll(Revision(1), now) {
                match action {
                    Action::Ask(_, asked) => {
                        selector.reply(RelayProbe { revision: Revision(2), ..asked }, now);
                    }
                    Action::Connect(relay, _) if *broken.get_or_insert(relay) != relay => {
                        return true;
                    }
                    Action::Connect(..) if is_refused => selector.refused(now),
                    Action::Connect(..) | Action::StandBy(_) => {}
                }
            }
            false
        });
        assert!(has_left, "after a minute; refused: {is_refused}");
    }
}

#[test]
fn a_silent_relay_is_left_although_probes_no_longer_get_through() {
    for seed in 0..100 {
        let speaks = |home, relay, ms| relay != home || ms < 10_000;
        let opened = streams_opened(seed, |ms| ms < 5_000, speaks);
        let has_left = |&(relay, ms): &(usize, u64)| relay != opened[0].0 && ms < 19_000;
        assert!(opened.iter().any(has_left), "seed {seed}: {opened:?}");
    }
}

/// The stream that it has left cannot show that: its relay sends only so many batches that nobody confirms.
#[test]
fn an_agent_that_was_called_to_a_stale_relay_goes_back_in_time() {
    for seed in 0..300 {
        let mut agent = Agent::settled(seed);
        let home = agent.relay.unwrap();
        agent.selector.called(home, Revision(2), Duration::from_millis(agent.ms));
        assert_eq!(agent.run(100, |relay| if relay == home { FROZEN } else { STALE }), 1);
        agent.run(2_500, |relay| if relay == home { FRESH } else { STALE });
        assert_eq!(agent.relay, Some(home), "seed {seed}");
    }
}

/// Its kernel stood still too, so the heartbeats come only some time after it runs again.
#[test]
fn a_stall_of_its_own_machine_is_not_held_against_its_relay() {
    for (seed, stall_ms) in (0..100).flat_map(|seed| [(seed, 1_600), (seed, 3_000)]) {
        let mut agent = Agent::settled(seed);
        agent.ms += stall_ms;
        assert_eq!(agent.run(200, |_| FROZEN) + agent.run(5_000, |_| FRESH), 0, "seed {seed}");
    }
}

#[test]
fn an_agent_that_has_just_started_waits_for_a_relay_that_says_its_handshakes_are_many() {
    for has_line in [false, true] {
        let (mut selector, mut streams) = (RelaySelector::new(RELAYS, 1), 0);
        for now in (0..390).map(|step| Duration::from_millis(10 * step)) {
            while let Some(action) = selector.poll(Revision(1), now) {
                match action {
                    Action::Ask(_, asked) => {
                        selector
                            .reply(RelayProbe { revision: Revision(2), has_line, ..asked }, now);
                    }
                    _ => streams += 1,
                }
            }
        }
        assert_eq!(streams == 1, has_line, "{streams} streams");
    }
}

#[test]
fn a_called_agent_takes_whichever_stream_first_brings_what_the_call_spoke_of() {
    for (brought, wins) in [(1, false), (2, true)] {
        let (mut agent, mut rivals) = (Agent::settled(1), Rivals::default());
        agent.run(20_000, |_| FRESH);
        let home = agent.relay.unwrap();
        agent.selector.called(home, Revision(2), Duration::from_millis(agent.ms));
        assert_eq!(agent.run(30, |relay| if relay == home { FROZEN } else { FRESH }), 1);
        let now = Duration::from_millis(agent.ms);
        rivals.add_served(home, (), Reason::Called, now);
        rivals.listen(&mut agent.selector, now, |()| Ok(Some(Offer::Fresh(Revision(brought)))));
        assert_eq!(rivals.take_winner(&mut agent.selector, now).is_some(), wins);
    }
}
