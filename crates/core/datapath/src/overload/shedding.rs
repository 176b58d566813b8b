//! Which packets to drop on a path that is full. In the order in which they go:
//!
//! 1. a TCP segment whose earlier copy cannot have been answered yet;
//! 2. the packets of bulk flows, and further tries of connections that have been shed before;
//! 3. new connections;
//! 4. if that is not enough to keep config on time, a share of everything.
//!
//! A connection's first try goes before others' retries. Then most of those that get through are not
//! delayed at all, and the backlog of retries does not prolong an overload that has ended.
//! But on a starved agent a few old ones count as first tries again, or a short stall could end them for good.

use std::{hash::BuildHasher, ops::Range, time::Duration};

use foldhash::fast::FixedState;
use meshgate_model::{ObjectRef, SplitMix, TokenBucket};
use meshgate_wire::packet::{Ip, TcpFlags, Transport};

use super::{controller::MAX_LEVEL, recent::Recent};

/// At least this share of any kind of packet passes, and keeps the path measured.
const LEAST_SHARE: f32 = 0.01;

/// A flow that has sent this much in one period, which is 5 Mbit/s, is bulk for the rest of it.
const BULK_BYTES: u32 = 64 << 10;
const BULK_PERIOD: Duration = Duration::from_millis(100);
const BULK_COUNTERS: usize = 1_024;

/// How long a connection that has been shed is known again, at least.
const RETRY_MEMORY: Duration = Duration::from_secs(4);

/// After this many milliseconds its tries count as first ones again: so many a second, and in a burst.
const LONG_REFUSED_MS: u32 = 2_500;
const SECOND_CHANCES: (usize, usize) = (10, 30);

/// That is for each of so many groups of tenants. Together they get twice that, so one's surge leaves the rest theirs.
const TENANT_GROUPS: usize = 61;

/// Each connection that is shed is worth this long of its tenant's second chances. A tenant surges while it is owed
/// more than the range's start. All that surge form one further group.
const SECOND_CHANCE_MS: u32 = 1_000 / SECOND_CHANCES.0 as u32;
const SURGE_MS: Range<u32> = 10_000..30_000;

/// Segments are compared with earlier ones from this round trip on, in seconds, and for this long.
/// No TCP sends one again sooner than 200 ms.
const COPIES_FROM_DELAY: f32 = 0.15;
const COPY_MEMORY: Duration = Duration::from_secs(1);

/// At the highest level, established flows are shed more and more across these round trips in seconds,
/// until only this share passes.
const ALL_ACROSS_DELAYS: Range<f32> = 0.5..1.5;
const LEAST_SHARE_OF_ALL: f32 = 0.25;

/// What the controllers say of one path.
#[derive(Clone, Copy, Default)]
pub struct Pressure {
    pub low_level: f32,
    pub high_level: f32,
    /// The round trip, in seconds.
    pub delay: f32,
}

/// A packet that is about to be tunnelled.
#[derive(Clone, Copy)]
pub struct Offer<'a> {
    /// The port that sent it, or that the outside sent it to. Tenants' addresses overlap.
    pub port: ObjectRef,
    pub packet: Ip<&'a [u8]>,
    /// It would open a connection.
    pub is_new: bool,
}

pub struct Shedding {
    /// The connections that have been shed, each with the millisecond of its first try.
    refused: Recent,
    /// Those of all tenants, and of each group.
    second_chances: Option<(TokenBucket, Vec<TokenBucket>)>,
    /// The millisecond by which those would have made up for what each tenant has had shed.
    owed_until: Recent,
    /// The millisecond in which each TCP segment was sent.
    sent: Recent,
    /// The bytes that flows have sent in this period, by a hash of their tuples.
    flow_bytes: Vec<u32>,
    flow_hasher: FixedState,
    period_end: Duration,
    random: SplitMix,
    pub first_tries_shed: u64,
}

impl Shedding {
    pub fn new(seed: u64) -> Self {
        Self {
            refused: Recent::new(RETRY_MEMORY, seed),
            second_chances: None,
            owed_until: Recent::new(RETRY_MEMORY, seed),
            sent: Recent::new(COPY_MEMORY, seed),
            flow_bytes: Vec::new(),
            flow_hasher: FixedState::default(),
            period_end: Duration::ZERO,
            random: SplitMix::new(seed),
            first_tries_shed: 0,
        }
    }

    /// For an agent's own CPU. On a link, the second chances of all its agents would add up.
    pub fn with_second_chances(seed: u64) -> Self {
        let groups = (0..=TENANT_GROUPS).map(|_| TokenBucket::default()).collect();
        Self { second_chances: Some((TokenBucket::default(), groups)), ..Self::new(seed) }
    }

    pub fn expire(&mut self, now: Duration) {
        self.refused.expire(now);
        self.owed_until.expire(now);
        self.sent.expire(now);
    }

    /// Whether a packet can be told to open a connection without a look at the flow table: it is a SYN,
    /// or another try of a datagram that was shed.
    pub fn is_plainly_new(&self, port: ObjectRef, packet: Ip<&[u8]>) -> bool {
        match packet.transport() {
            Transport::Tcp(tcp) => tcp.flags.is_opening(),
            _ => self.refused.get((port, packet.key())).is_some(),
        }
    }

    /// Draws whether a packet is dropped.
    pub fn sheds(&mut self, pressure: Pressure, offer: Offer, now: Duration) -> bool {
        let (Pressure { low_level, high_level, delay }, Offer { port, packet, is_new }) =
            (pressure, offer);
        self.expire(now);
        let (flow, now_ms) = ((port, packet.key()), now.as_millis() as u32);
        let segment = match packet.transport() {
            Transport::Tcp(tcp) if delay >= COPIES_FROM_DELAY => {
                let takes_room =
                    tcp.payload_len > 0 || tcp.flags.has(TcpFlags::SYN | TcpFlags::FIN);
                takes_room.then_some((flow, tcp.sequence, tcp.payload_len))
            }
            _ => None,
        };
        let sent_ms = segment.and_then(|segment| self.sent.get(segment));
        if sent_ms.is_some_and(|sent_ms| (now_ms.wrapping_sub(sent_ms) as f32) < delay * 1e3) {
            return true;
        }
        let refused_ms = is_new.then(|| self.refused.get(flow)).flatten();
        let (is_retry, (per_s, burst)) = (refused_ms.is_some(), SECOND_CHANCES);
        let counts = is_new && self.second_chances.is_some();
        let until = counts.then(|| self.owed_until.get(port.tenant)).flatten();
        let owed_ms = until.map_or(0, |ms| (ms.wrapping_sub(now_ms) as i32).max(0) as u32);
        let has_second_chance = refused_ms
            .is_some_and(|ms| now_ms.wrapping_sub(ms) >= LONG_REFUSED_MS)
            && self.second_chances.as_mut().is_some_and(|(all, groups)| {
                let own = port.tenant.0 as usize % TENANT_GROUPS;
                groups[if owed_ms > SURGE_MS.start { TENANT_GROUPS } else { own }]
                    .take(1, per_s, burst, now)
                    && all.take(1, 2 * per_s, 2 * burst, now)
            });
        let share = if is_retry && !has_second_chance {
            (-low_level).exp()
        } else if is_new {
            (-high_level).exp()
        } else if self.count_bytes(offer, now) > BULK_BYTES {
            (-low_level).exp()
        } else if high_level >= MAX_LEVEL {
            let Range { start, end } = ALL_ACROSS_DELAYS;
            1.0 - ((delay - start) / (end - start)).min(1.0) * (1.0 - LEAST_SHARE_OF_ALL)
        } else {
            1.0
        };
        let is_shed = f32::from(self.random.next_u64() as u16) >= share.max(LEAST_SHARE) * 65_536.0;
        if is_new && is_shed {
            self.first_tries_shed += u64::from(!is_retry);
            self.refused.set(flow, refused_ms.unwrap_or(now_ms));
            if counts {
                let owed_ms = (owed_ms + SECOND_CHANCE_MS * u32::from(!is_retry)).min(SURGE_MS.end);
                self.owed_until.set(port.tenant, now_ms.wrapping_add(owed_ms));
            }
        } else if is_retry {
            self.refused.remove(flow);
        }
        if let Some(segment) = segment.filter(|_| !is_shed) {
            self.sent.set(segment, now_ms);
        }
        is_shed
    }

    /// Returns what the packet's flow has sent in this period.
    fn count_bytes(&mut self, Offer { port, packet, .. }: Offer, now: Duration) -> u32 {
        if now >= self.period_end {
            self.period_end = now + BULK_PERIOD;
            self.flow_bytes.clear();
            self.flow_bytes.resize(BULK_COUNTERS, 0);
            // Other flows share a counter with the bulk ones in each period.
            self.flow_hasher = FixedState::with_seed(self.random.next_u64());
        }
        let hash = self.flow_hasher.hash_one((port, packet.key()));
        let bytes = &mut self.flow_bytes[hash as usize % BULK_COUNTERS];
        *bytes = bytes.saturating_add(packet.bytes().len() as u32);
        *bytes
    }
}

#[cfg(test)]
mod tests {
    use meshgate_testkit::{Kind, Packet};
    use meshgate_wire::packet::EtherType;

    use super::*;

    /// Of so many connections that a stall has had shed, how many are shed at every further try too.
    fn lost(connections: u16) -> usize {
        let mut shedding = Shedding::with_second_chances(1);
        let stall = Pressure { low_level: 20.0, high_level: 20.0, delay: 0.0 };
        let mut waiting = Vec::from_iter(1..=connections);
        for ms in [0, 200, 600, 1_400, 3_000, 6_200] {
            let pressure = if ms == 0 { stall } else { Pressure { high_level: 0.0, ..stall } };
            waiting.retain(|&port| {
                let from = std::net::SocketAddrV4::new([10, 0, 0, 1].into(), port);
                let bytes = Packet::new(from, "10.0.0.2:80".parse().unwrap(), Kind::Udp).bytes();
                let packet = Ip::parse(EtherType::IPV4, &bytes[..]).unwrap();
                let offer = Offer { port: ObjectRef::default(), packet, is_new: true };
                shedding.sheds(pressure, offer, Duration::from_millis(ms))
            });
        }
        waiting.len()
    }

    #[test]
    fn the_connections_of_a_stall_get_in_with_new_ones_but_those_of_a_surge_do_not() {
        assert_eq!(lost(50), 0);
        assert!(lost(5_000) > 4_500);
    }

    /// Tenant 2 has ten connections shed in the same stall as thousands of `surging`, whose tries go on.
    /// Returns how many of the ten never get in.
    fn lost_beside(surging: &[u64], every: u16) -> usize {
        let mut shedding = Shedding::with_second_chances(1);
        let stall = Pressure { low_level: 20.0, high_level: 20.0, delay: 0.0 };
        let tenant_of =
            |n: u16| if n % every == 250 { 2 } else { surging[usize::from(n) % surging.len()] };
        let mut waiting = Vec::from_iter(1..=5_000_u16);
        for ms in [0, 1_000, 3_000, 7_000] {
            let pressure = if ms == 0 { stall } else { Pressure { high_level: 0.0, ..stall } };
            waiting.retain(|&n| {
                let from = std::net::SocketAddrV4::new([10, 0, 0, 1].into(), n);
                let bytes = Packet::new(from, "10.0.0.2:80".parse().unwrap(), Kind::Udp).bytes();
                let tenant = meshgate_model::TenantId(tenant_of(n));
                let (port, packet) = (
                    ObjectRef { tenant, ..Default::default() },
                    Ip::parse(EtherType::IPV4, &bytes[..]).unwrap(),
                );
                let now = Duration::from_millis(ms + u64::from(n) / 5);
                shedding.sheds(pressure, Offer { port, packet, is_new: true }, now)
            });
        }
        assert!(waiting.len() > 4_500);
        waiting.iter().filter(|&&n| tenant_of(n) == 2).count()
    }

    #[test]
    fn one_tenants_surge_leaves_another_its_second_chances() {
        assert_eq!(lost_beside(&[1], 500), 0);
    }

    #[test]
    fn several_surges_leave_another_tenant_its_second_chances() {
        let cases = [vec![2 + TENANT_GROUPS as u64], vec![3, 4], vec![3, 4, 5], (3..23).collect()];
        let lost = |it: Vec<u64>| (490..510).map(|every| lost_beside(&it, every)).sum::<usize>();
        assert_eq!(cases.map(lost), [0; 4]);
    }

    /// None of them has enough connections to count as surging.
    #[test]
    fn a_surge_of_a_hundred_tenants_leaves_another_its_second_chances() {
        let lost = lost_beside(&Vec::from_iter(3..100), 500);
        meshgate_testkit::expect_failure("B4", || assert_eq!(lost, 0));
    }
}
