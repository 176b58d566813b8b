//! Two agents whose packets cross, in any order that a network allows.

use std::collections::VecDeque;

use super::*;

/// Each holds unproved packets until an answer, as the datapath does.
struct Link {
    agents: [Agent; 2],
    /// What is on its way to each, and what each holds.
    coming: [VecDeque<Packet>; 2],
    held: [Vec<Packet>; 2],
    recorded: Vec<(usize, Packet)>,
    sent: usize,
    taken: BTreeSet<(usize, u32, u64)>,
}

impl Link {
    fn new(seed: u64) -> Self {
        let agents = [1, 2].map(|id| Agent::new(id, 4, seed * 16, seed));
        let (coming, held, recorded, taken) = Default::default();
        Self { agents, coming, held, recorded, sent: 0, taken }
    }

    fn post(&mut self, to: usize, packet: Packet) {
        self.recorded.push((to, packet.clone()));
        self.coming[to].push_back(packet);
    }

    fn send(&mut self, from: usize) {
        let packet = self.agents[from].seal(self.agents[1 - from].id, Header::default().into());
        self.sent += 1;
        self.post(1 - from, packet);
    }

    fn take(&mut self, at: usize, packet: Packet, may_wait: bool) {
        let (verdict, reply) = self.agents[at].offer(&packet);
        reply.into_iter().for_each(|it| self.post(1 - at, it));
        match (verdict, packet.header.kind) {
            (Ok(()), Kind::Data) => {
                assert!(self.taken.insert((at, packet.salt, packet.header.sequence)), "twice");
            }
            (Ok(()), Kind::Handshake) => {
                std::mem::take(&mut self.held[at])
                    .into_iter()
                    .for_each(|it| self.take(at, it, false));
            }
            (Err(Refusal::Unproved), _) if may_wait => self.held[at].push(packet),
            _ => {}
        }
    }

    fn step(&mut self, at: usize) {
        self.coming[at].pop_front().into_iter().for_each(|packet| self.take(at, packet, true));
    }

    fn settle(&mut self) {
        (0..2_000).for_each(|turn| self.step(turn % 2));
        assert!(self.coming.iter().all(VecDeque::is_empty), "they never fall silent");
    }

    fn wait(&mut self, time: Duration) {
        self.agents.iter_mut().for_each(|agent| agent.now += time);
    }

    fn restart(&mut self, at: usize) {
        self.agents[at].restart();
        self.held[at].clear();
        self.agents[1 - at].now += SECOND / 50;
        self.wait(SECOND / 1_000);
    }
}

#[test]
fn packets_that_cross_after_a_restart_or_a_silence_all_arrive() {
    for seed in 0..300 {
        let (mut link, mut random) = (Link::new(seed), SplitMix::new(seed));
        let mut below = |limit: u64| (random.next_u64() % limit) as usize;
        (0..2).for_each(|at| link.restart(at));
        for round in 0..20 {
            match below(4) {
                at @ 0..2 => link.restart(at),
                pause => link.wait(SECOND * (pause as u32 - 1) * 3 / 4),
            }
            for _ in 0..below(10) {
                [Link::send, Link::step][below(2)](&mut link, below(2));
            }
            link.settle();
            assert_eq!(link.taken.len(), link.sent, "seed {seed}, round {round}");
        }
    }
}

#[test]
fn after_any_faults_and_replays_they_hear_each_other_again() {
    for seed in 0..300 {
        let (mut link, mut random) = (Link::new(seed), SplitMix::new(seed));
        let mut below = |limit: usize| random.next_u64() as usize % limit;
        let mut aside = [0; 2].map(|_| Some(Peers::in_memory(4, 0)));
        for step in 1..400 {
            let at = below(2);
            match below(40) {
                0 => {
                    let (now, life) = (link.agents[at].now, seed << 16 | step);
                    link.agents[at] = Agent::new(at as u64 + 1, 4, below(9_000) as u64, life);
                    (link.agents[at].now, link.held[at]) = (now, Vec::new());
                }
                1 => link.restart(at),
                2 => aside[at] = aside[at].take().map(|it| link.agents[at].restart_on(it)),
                3 => link.wait(SECOND),
                4..8 => _ = link.coming[at].pop_front(),
                8..18 if !link.recorded.is_empty() => {
                    let back = below([8, 400][at].min(link.recorded.len()));
                    let (to, packet) = link.recorded[link.recorded.len() - 1 - back].clone();
                    link.take(to, packet, true);
                }
                18..26 => link.send(at),
                _ => link.step(at),
            }
        }
        // A challenge that was lost is repeated after this.
        link.wait(SECOND / 9);
        let heard = [0; 4].map(|_| {
            link.settle();
            let before = link.taken.len();
            (0..2).for_each(|from| link.send(from));
            link.settle();
            link.taken.len() - before
        });
        assert_eq!(heard[2..], [2, 2], "seed {seed}");
    }
}
