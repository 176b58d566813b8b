//! The way to one other machine, and when a bundle may take it.

use std::{
    mem,
    net::SocketAddr,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use meshgate_workload::Micros;

use super::bundle::{Bundle, Header};

/// However slow a link is, a packet waits no longer than this for its bundle.
const MAX_GAP: Micros = 50_000;

/// What the sending thread shares with a receiving one.
pub(super) struct Link {
    pub peer: SocketAddr,
    /// From one bundle to the next. With 0, no packet waits.
    pub least_gap: AtomicU64,
    /// The last bundle's time on the peer's clock, less that of its arrival on ours. It wraps.
    offset: AtomicU64,
    round_trip: AtomicU64,
    highest_received: AtomicU64,
    received: AtomicU64,
    packets: AtomicU64,
    bundles: AtomicU64,
    /// By all those packets together.
    waited: AtomicU64,
}

impl Link {
    pub fn new(peer: SocketAddr) -> Self {
        let [least_gap, offset, round_trip, highest_received, received, packets, bundles, waited] =
            Default::default();
        Self {
            peer,
            least_gap,
            offset,
            round_trip,
            highest_received,
            received,
            packets,
            bundles,
            waited,
        }
    }

    pub fn hear(&self, Header { number, sent, echo }: Header, now: Micros) {
        self.offset.store(sent.wrapping_sub(now), Relaxed);
        if echo != 0 {
            self.round_trip.store(now.saturating_sub(echo), Relaxed);
        }
        self.received.fetch_add(1, Relaxed);
        self.highest_received.fetch_max(number, Relaxed);
    }

    /// The packets and bundles that were sent, the packets' waits, and the peer's bundles that never came.
    pub fn totals(&self) -> [u64; 4] {
        let lost = self.highest_received.load(Relaxed).saturating_sub(self.received.load(Relaxed));
        [self.packets.load(Relaxed), self.bundles.load(Relaxed), self.waited.load(Relaxed), lost]
    }

    /// A machine that falls behind gets fewer and larger bundles, so its queue stays short.
    fn gap(&self) -> Micros {
        match self.least_gap.load(Relaxed) {
            0 => 0,
            least => (self.round_trip.load(Relaxed) / 2).min(MAX_GAP).max(least),
        }
    }
}

/// The sending thread's side of a link. A packet on a quiet link leaves at once.
pub(super) struct Pacer<'a> {
    link: &'a Link,
    bundle: Bundle,
    packets: u64,
    /// The sum of the times at which they came.
    arrivals: Micros,
    last_sent: Option<Micros>,
}

impl<'a> Pacer<'a> {
    pub fn new(link: &'a Link) -> Self {
        Self { link, bundle: Bundle::default(), packets: 0, arrivals: 0, last_sent: None }
    }

    pub fn is_empty(&self) -> bool {
        self.packets == 0
    }

    pub fn bytes_with(&self, packet: &[u8]) -> usize {
        self.bundle.bytes_with(packet)
    }

    pub fn push(&mut self, packet: &[u8], now: Micros) {
        self.bundle.push(packet);
        self.packets += 1;
        self.arrivals += now;
    }

    /// Returns whether it has sent.
    pub fn flush_if_due(&mut self, now: Micros, send: impl FnOnce(&[u8], SocketAddr)) -> bool {
        let is_due = self.last_sent.is_none_or(|last| now >= last + self.link.gap());
        if is_due {
            self.flush(now, send);
        }
        is_due
    }

    pub fn flush(&mut self, now: Micros, send: impl FnOnce(&[u8], SocketAddr)) {
        let (link, packets) = (self.link, mem::take(&mut self.packets));
        link.packets.fetch_add(packets, Relaxed);
        link.waited.fetch_add(packets * now - mem::take(&mut self.arrivals), Relaxed);
        let echo = match link.received.load(Relaxed) {
            0 => 0,
            _ => now.wrapping_add(link.offset.load(Relaxed)),
        };
        let header = Header { number: link.bundles.fetch_add(1, Relaxed) + 1, sent: now, echo };
        self.bundle.finish(header, |bundle| send(bundle, link.peer));
        self.last_sent = Some(now);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const SECOND: Micros = 1_000_000;

    /// Two machines whose clocks differ send each other a packet every `every`, for ten seconds. After the first
    /// second, each takes `cost` to receive a bundle. Gives the first one's totals, and the longest that a bundle took.
    fn play(least_gap: Micros, every: Micros, cost: Micros) -> ([u64; 4], Micros) {
        let links = [(); 2].map(|()| Link::new(([127, 0, 0, 1], 9).into()));
        links.iter().for_each(|it| it.least_gap.store(least_gap, Relaxed));
        let mut pacers = links.each_ref().map(Pacer::new);
        let (mut queues, mut longest) = ([(); 2].map(|()| VecDeque::<(Micros, _)>::new()), 0);
        for time in (0..10 * SECOND).step_by(100) {
            for (side, now) in [(0, time + SECOND), (1, time + 50 * SECOND)] {
                if let Some((_, header)) = queues[side].pop_front_if(|it| it.0 <= time) {
                    links[side].hear(header, now);
                }
                if time % every == 0 {
                    pacers[side].push(b"packet", now);
                }
                if !pacers[side].is_empty() {
                    pacers[side].flush_if_due(now, |bundle, _| {
                        let queue = &mut queues[1 - side];
                        let cost = if time < SECOND { 100 } else { cost };
                        let done = queue.back().map_or(time, |it| it.0) + cost;
                        longest = longest.max(done - time);
                        queue.push_back((done, Bundle::parse(bundle).unwrap().0));
                    });
                }
            }
        }
        (links[0].totals(), longest)
    }

    #[test]
    fn a_packet_waits_only_on_a_busy_link_that_is_paced() {
        assert_eq!(play(2_000, 10_000, 100).0, [1_000, 1_000, 0, 0]);
        assert_eq!(play(0, 200, 100).0, [50_000, 50_000, 0, 0]);
        let [packets, bundles, waited, _] = play(2_000, 200, 100).0;
        assert_eq!((bundles, packets / 1_000, waited.div_ceil(packets)), (5_000, 49, 900));
    }

    #[test]
    fn a_machine_that_takes_a_tenth_of_the_usual_bundles_keeps_a_short_queue() {
        let (_, longest) = play(2_000, 200, 20_000);
        assert!(longest < SECOND / 2, "{longest}");
        assert!(play(0, 2_000, 20_000).1 > 10 * SECOND);
    }

    #[test]
    fn a_bundle_that_never_comes_is_counted() {
        let link = Link::new(([127, 0, 0, 1], 9).into());
        [1, 4, 3].into_iter().for_each(|number| link.hear(Header { number, sent: 0, echo: 0 }, 0));
        assert_eq!(link.totals()[3], 1);
    }
}
