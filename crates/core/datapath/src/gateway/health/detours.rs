//! A gateway that cannot reach a host sends that host's packets by way of another gateway that can.
//!
//! The outside chooses the gateway, so withdrawing would not do: each gateway may lack other hosts.
//! A packet takes one way or the other, and is passed on by nobody after its detour. So it can neither
//! loop nor come twice.

use std::{collections::BTreeMap, net::SocketAddr, ops::Bound, time::Duration};

use meshgate_model::{HostId, HostRef};

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// A host that is being sent packets must send a probe back, or answer a challenge, this often.
const PROOF_LIFE: Duration = ms(1_000);

/// It is probed in each round until it does. After so many, another way is sought, and it is probed less.
const MISSES: u32 = 3;
const SILENT_GAP: Duration = ms(300);

/// Another gateway's word that it reaches a host counts for this long.
const OFFER_LIFE: Duration = ms(700);

/// A host is watched for this long after its last packet, or else while it is silent or awaits its probe, for that long.
const WATCH: Duration = ms(2_000);
const SILENT_WATCH: Duration = ms(600_000);

/// In each round. That covers 80 hosts all the time, and 4,000 every 100 s.
const PATROLLED: usize = 4;

/// A round has so many probes that no packet calls for: repeats, patrols and those for other gateways. A
/// fleet that is short of CPU answers late, and must not be probed harder for that.
const MAX_SPARE_PROBES: usize = 64;

/// Packets that come within this time are one exchange. A later one may be a second try, or part of a stream.
const EXCHANGE: Duration = ms(100);

/// A round probes so many hosts that have had just one exchange. In a large fleet most exchanges are such.
const MAX_LONE_PROBES: usize = 8;

/// In one message, so that it fits in a packet.
pub(in crate::gateway) const MAX_SOUGHT: usize = 100;

/// More silent hosts than that take turns, but each is sought within so many rounds, or its detour would lapse.
const SEEK_ROUNDS: usize = 3;

#[derive(Debug)]
struct Path {
    host: HostRef,
    used_at: Duration,
    /// Whether a packet has been for it, and not just another gateway's question.
    is_own: bool,
    probe_at: Duration,
    /// From then on a packet calls for a probe, and when the first and the last did.
    call_from: Duration,
    calls: Option<(Duration, Duration)>,
    is_proven: bool,
    /// Probes since the last that came back.
    misses: u32,
    /// The gateway that reaches it, and until when that counts.
    detour: Option<(HostId, Duration)>,
}

/// One for each host that is in use, so the config bounds it.
#[derive(Debug, Default)]
pub(in crate::gateway) struct Detours {
    paths: BTreeMap<HostId, Path>,
    /// The last host that was sought.
    cursor: HostId,
    patrolled: HostId,
}

impl Detours {
    fn watch(&mut self, host: HostRef, now: Duration) -> &mut Path {
        let path = self.paths.entry(host.id).or_insert(Path {
            host,
            used_at: now,
            is_own: false,
            probe_at: now,
            call_from: now,
            calls: None,
            is_proven: false,
            misses: 0,
            detour: None,
        });
        (path.host, path.used_at) = (host, now);
        path
    }

    /// Notes a packet for a host. Gives the gateway that it must go by, if any.
    #[inline]
    pub fn choose(&mut self, host: HostRef, now: Duration) -> Option<HostId> {
        let path = self.watch(host, now);
        path.is_own = true;
        if now >= path.call_from {
            path.calls.get_or_insert((now, now)).1 = now;
        }
        path.detour.filter(|(_, until)| now < *until).map(|(gateway, _)| gateway)
    }

    /// Takes the next few hosts for ones that are in use, so that their first packets need not find the cut.
    pub fn patrol(&mut self, hosts: &BTreeMap<HostId, SocketAddr>, now: Duration) {
        let later = hosts.range((Bound::Excluded(self.patrolled), Bound::Unbounded));
        for (&id, &tunnel) in later.chain(hosts.range(..=self.patrolled)).take(PATROLLED) {
            self.patrolled = id;
            self.watch(HostRef { id, tunnel }, now).is_own = true;
        }
    }

    /// The hosts to probe in this round, and those to ask the other gateways about.
    pub fn begin_round(&mut self, now: Duration) -> (Vec<HostRef>, Vec<HostId>) {
        let is_cut_off = |path: &Path| path.is_own && path.misses >= MISSES;
        self.paths.retain(|_, path| {
            let is_open = is_cut_off(path) || path.calls.is_some();
            now < path.used_at + if is_open { SILENT_WATCH } else { WATCH }
        });
        let silent = self.paths.values().filter(|path| is_cut_off(path)).map(|path| path.host.id);
        let (later, earlier): (Vec<_>, Vec<_>) = silent.partition(|id| *id > self.cursor);
        let count = (later.len() + earlier.len()).div_ceil(SEEK_ROUNDS).max(MAX_SOUGHT);
        let sought: Vec<_> = later.into_iter().chain(earlier).take(count).collect();
        self.cursor = sought.last().copied().unwrap_or_default();
        let is_in_doubt = |path: &Path| path.misses > 0 || path.used_at >= path.call_from;
        let due = self.paths.values_mut().filter(|it| it.probe_at <= now && is_in_doubt(it));
        let (called_for, mut spare): (Vec<_>, Vec<_>) = due.partition(|it| it.calls.is_some());
        let is_lone = |path: &&mut Path| {
            path.misses == 0 && path.calls.is_some_and(|(first, last)| last < first + EXCHANGE)
        };
        let (mut lone, called_for): (Vec<_>, Vec<_>) = called_for.into_iter().partition(is_lone);
        lone.sort_by_key(|path| path.calls);
        let called_for = called_for.into_iter().chain(lone.into_iter().take(MAX_LONE_PROBES));
        spare.sort_by_key(|path| (path.misses >= MISSES, path.probe_at));
        let mut probes = Vec::new();
        for path in called_for.chain(spare.into_iter().take(MAX_SPARE_PROBES)) {
            // However long it has waited, there must be time for the repeats.
            if path.calls.take().is_some() {
                path.used_at = now;
            }
            path.call_from = now + PROOF_LIFE;
            path.misses = path.misses.saturating_add(1);
            path.probe_at = if path.misses > MISSES { now + SILENT_GAP } else { now };
            probes.push(path.host);
        }
        (probes, sought)
    }

    /// A host has sent a probe back or answered a challenge, so the way there works.
    pub fn take_echo(&mut self, host: HostId, now: Duration) {
        if let Some(path) = self.paths.get_mut(&host) {
            (path.is_proven, path.misses, path.detour) = (true, 0, None);
            // What is sent right now belongs to the same exchange, and needs no further proof.
            (path.call_from, path.calls) = (now + PROOF_LIFE / 2, None);
            path.probe_at = now + PROOF_LIFE;
        }
    }

    /// Another gateway asks whether this one reaches a host.
    pub fn reaches(&mut self, host: HostRef, now: Duration) -> bool {
        let path = self.watch(host, now);
        // That is as good a reason for a probe as a second try.
        path.calls.iter_mut().for_each(|(first, last)| *last = now.max(*first + EXCHANGE));
        path.is_proven && path.misses < MISSES
    }

    /// Another gateway says that it does.
    pub fn take_offer(&mut self, gateway: HostId, host: HostId, now: Duration) {
        let Some(path) = self.paths.get_mut(&host).filter(|it| it.misses >= MISSES) else { return };
        if path.detour.is_none_or(|(other, until)| other == gateway || until <= now) {
            path.detour = Some((gateway, now + OFFER_LIFE));
        }
    }

    /// How many hosts' packets go by another gateway.
    pub fn len(&self, now: Duration) -> usize {
        self.paths.values().filter(|path| path.detour.is_some_and(|(_, until)| now < until)).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn host(id: u64) -> HostRef {
        HostRef { id: HostId(id), tunnel: ([127, 0, 0, 1], 1).into() }
    }

    #[test]
    fn a_lone_packet_whose_handshake_was_answered_causes_no_probe() {
        let mut detours = Detours::default();
        detours.choose(host(1), ms(0));
        detours.take_echo(HostId(1), ms(1));
        assert!((1..50).all(|round| detours.begin_round(ms(round * 100)).0.is_empty()));
    }

    /// The other gateway reaches them all, and has no packets of its own for them.
    #[test]
    fn detours_to_thousands_of_hosts_are_found_and_do_not_lapse() {
        let detoured = [500, 1_000, 3_000].map(|hosts| {
            let (mut cut, mut other) = (Detours::default(), Detours::default());
            let rounds = (0..150).map(|round| ms(round * 100)).map(|now| {
                let detoured = (1..=hosts).filter_map(|id| cut.choose(host(id), now)).count();
                other.begin_round(now).0.iter().for_each(|it| other.take_echo(it.id, now));
                let sought = cut.begin_round(now).1.into_iter();
                let offered = sought.filter(|id| other.reaches(host(id.0), now));
                offered.for_each(|id| cut.take_offer(HostId(0), id, now));
                detoured
            });
            Vec::from_iter(rounds).split_off(120).into_iter().min().unwrap()
        });
        assert_eq!(detoured, [500, 1_000, 3_000]);
    }

    #[test]
    fn of_many_single_exchanges_few_cause_a_probe_but_every_second_try_does() {
        let mut detours = Detours::default();
        for (id, at) in (1..=4_000).flat_map(|id| [(id, 0), (id, 5)]) {
            detours.choose(host(id), ms(at));
        }
        assert_eq!(detours.begin_round(ms(100)).0.len(), MAX_LONE_PROBES);
        detours.choose(host(3_000), ms(200));
        detours.reaches(host(3_001), ms(200));
        let (probed, _) = detours.begin_round(ms(200));
        assert!(probed.contains(&host(3_000)) && probed.contains(&host(3_001)));
    }

    /// The others have 1,000 single exchanges a second.
    #[test]
    fn a_busy_gateway_finds_a_cut_by_the_second_packet_however_late_that_is() {
        let fleet = BTreeMap::from_iter((1..=4_000).map(|id| (HostId(id), host(id).tunnel)));
        for gap_s in [1, 3, 5, 20] {
            let mut detours = Detours::default();
            let found = (0..200_000).find(|&at| {
                detours.choose(host(1 + at * 7 % 3_989), ms(at));
                if at > 5_000 && at % (gap_s * 1_000) == 50 {
                    detours.choose(host(4_000), ms(at));
                }
                at % 100 == 0 && {
                    detours.patrol(&fleet, ms(at));
                    let (probed, sought) = detours.begin_round(ms(at));
                    let answering = probed.iter().filter(|it| it.id != HostId(4_000));
                    answering.for_each(|it| detours.take_echo(it.id, ms(at)));
                    sought.contains(&HostId(4_000))
                }
            });
            let second_packet = (5_000u64.div_ceil(gap_s * 1_000) + 1) * gap_s * 1_000;
            assert!(found.is_some_and(|at| at < second_packet + 500), "{gap_s} s: {found:?}");
        }
    }

    #[test]
    fn a_whole_fleet_that_answers_late_is_not_probed_harder() {
        let mut detours = Detours::default();
        for id in 1..=4_000 {
            detours.choose(host(id), ms(0));
            detours.choose(host(id), ms(100));
        }
        assert_eq!(detours.begin_round(ms(100)).0.len(), 4_000);
        let mut probed = std::collections::BTreeSet::new();
        for now in (2..200).map(|round| ms(round * 100)) {
            // The other gateways seek them too.
            (4_001..8_000).for_each(|id| _ = detours.reaches(host(id), now));
            let (probes, _) = detours.begin_round(now);
            assert!(probes.len() <= 100, "{} probes at {now:?}", probes.len());
            probed.extend(probes.iter().map(|it| it.id));
        }
        assert!(probed.len() > 4_000, "they take turns");
    }
}
