//! One QoS limit for the packets of many hosts, through any gateways. See journal/shared-limits.md.
//!
//! Each host shapes its own packets to a *share* of the limit. It reports its use to every gateway, each of which
//! answers with a max-min fair share. The host takes the least, so no gateway is special, and none saves anything.
//! While a host misses some gateway's answers, the others pass its reports on.

use std::{collections::BTreeMap, time::Duration};

use meshgate_model::{HostId, TenantId};
use meshgate_wire::peer::{LimitId, LimitUse};

use crate::shaper::{Shaper, Share, WHOLE};

/// A host reports at most this often.
const REPORT_GAP: Duration = Duration::from_millis(100);

/// And only once it has used this much. So all hosts together make 200 reports a second, and idle ones none.
const REPORT_USE: Duration = Duration::from_millis(5);

/// An answer, or a report, counts until so many later ones have failed to come.
const MISSED_REPORTS: u32 = 3;

/// No report counts for longer.
const MAX_REPORT_AGE: Duration = Duration::from_secs(30);

/// What hosts use beyond the limit, while their shares are out of date, they pay back over about this time.
const REPAYMENT: Duration = Duration::from_secs(2);

/// But not this much of it. Reports are about the past, and every start of a second host causes some.
const FORGIVEN: Duration = Duration::from_millis(500);

/// Of one tenant. Further limits get no answer, so each host has the whole of those.
const MAX_LIMITS: usize = 4_096;

/// A host's side, for one limit.
#[derive(Debug, Default)]
pub struct Reporter {
    reported_at: Duration,
    /// Each gateway's last answer, and how many reports have left since.
    answers: BTreeMap<HostId, (Share, u32)>,
}

impl Reporter {
    pub fn take_report(
        &mut self,
        limit: LimitId,
        shaper: &mut Shaper,
        gateways: usize,
        now: Duration,
    ) -> Option<LimitUse> {
        let elapsed = now.checked_sub(self.reported_at).filter(|&it| it >= REPORT_GAP)?;
        let micros = |time: Duration| time.as_micros().try_into().unwrap_or(u32::MAX);
        let used_us = micros(shaper.take_used(REPORT_USE)?);
        self.reported_at = now;
        self.answers.values_mut().for_each(|it| it.1 += 1);
        self.answers.retain(|_, it| it.1 <= MISSED_REPORTS);
        let (share, misses_a_gateway) = (shaper.share(), self.answers.len() < gateways);
        Some(LimitUse { limit, used_us, elapsed_us: micros(elapsed), share, misses_a_gateway })
    }

    pub fn hear(&mut self, gateway: HostId, share: Share, shaper: &mut Shaper) {
        self.answers.insert(gateway, (share, 0));
        shaper.set_share(self.answers.values().map(|it| it.0).min());
    }
}

/// A gateway's side, for all limits.
#[derive(Debug, Default)]
pub struct Arbiter {
    tenants: BTreeMap<TenantId, BTreeMap<LimitId, Account>>,
    sweep_at: Duration,
}

#[derive(Debug, Default)]
struct Account {
    /// What each host wants, and until when that counts.
    demands: BTreeMap<HostId, (Share, Duration)>,
    /// When the whole limit would have passed all that was reported.
    paid_at: Duration,
}

impl Arbiter {
    /// The share of the host that reports.
    pub fn answer(
        &mut self,
        (tenant, host): (TenantId, HostId),
        report: LimitUse,
        now: Duration,
    ) -> Option<Share> {
        Some(self.account(tenant, report.limit, now)?.answer(host, report, now))
    }

    /// Takes a report that another gateway has passed on. It may have come here too, so its use is not counted.
    pub fn overhear(
        &mut self,
        (tenant, host): (TenantId, HostId),
        report: LimitUse,
        now: Duration,
    ) {
        if let Some(account) = self.account(tenant, report.limit, now) {
            account.note_demand(host, report, now);
        }
    }

    fn account(&mut self, tenant: TenantId, limit: LimitId, now: Duration) -> Option<&mut Account> {
        if now >= self.sweep_at {
            self.sweep_at = now + MAX_REPORT_AGE;
            self.tenants.retain(|_, limits| {
                limits.retain(|_, it| now < it.paid_at + MAX_REPORT_AGE);
                !limits.is_empty()
            });
        }
        let limits = self.tenants.entry(tenant).or_default();
        (limits.len() < MAX_LIMITS || limits.contains_key(&limit))
            .then(|| limits.entry(limit).or_default())
    }
}

impl Account {
    fn answer(&mut self, host: HostId, report: LimitUse, now: Duration) -> Share {
        let used = Duration::from_micros(report.used_us.into());
        let unpaid = self.paid_at.max(now.saturating_sub(FORGIVEN)) + used;
        self.paid_at = unpaid.min(now + REPAYMENT * 3 / 4);
        let mut left = WHOLE - part(self.paid_at.saturating_sub(now), REPAYMENT);

        self.demands.retain(|&other, &mut (_, until)| other != host && now < until);
        let mut others = Vec::from_iter(self.demands.values().map(|it| it.0));
        others.sort_unstable();
        let mut takers = others.len() as u32 + 1;
        for demand in others {
            if demand < left / takers {
                (left, takers) = (left - demand, takers - 1);
            }
        }
        self.note_demand(host, report, now);
        left / takers
    }

    fn note_demand(&mut self, host: HostId, report: LimitUse, now: Duration) {
        let [used, elapsed] =
            [report.used_us, report.elapsed_us].map(|it| Duration::from_micros(it.into()));
        // A host that uses nearly all of its share may want any amount.
        let demand =
            Some(part(used, elapsed)).filter(|&it| it < report.share / 10 * 9).unwrap_or(WHOLE);
        self.demands.insert(host, (demand, now + (elapsed * MISSED_REPORTS).min(MAX_REPORT_AGE)));
    }
}

fn part(time: Duration, of: Duration) -> Share {
    (time.div_duration_f64(of) * f64::from(WHOLE)) as Share
}

#[cfg(test)]
mod tests {
    use meshgate_model::{Limit, Limits};

    use super::*;
    use crate::shaper::Size;

    /// Each host's packets a second over 10 s, under a limit of 10,000, if it `offers` so many in each millisecond.
    /// Of two gateways, one dies and the other restarts.
    fn rates(hosts: usize, offers: impl Fn(usize, u64) -> u64) -> Vec<u64> {
        let limits = Limits { packets: Limit { rate: 10, burst: 0 }, ..Limits::default() };
        let mut hosts =
            Vec::from_iter((0..hosts).map(|_| (Shaper::default(), Reporter::default(), 0)));
        let mut gateways = vec![Arbiter::default(), Arbiter::default()];
        for ms in 1_000..15_000 {
            match ms {
                7_000 => gateways.truncate(1),
                9_000 => gateways[0] = Arbiter::default(),
                _ => {}
            }
            let now = Duration::from_millis(ms);
            for (nth, (shaper, reporter, passed)) in hosts.iter_mut().enumerate() {
                shaper.set_limits(limits);
                for _ in 0..offers(nth, ms) {
                    let Ok(turn) = shaper.turn(now) else { break };
                    shaper.charge(Size { bytes: 100, packets: 1 }, turn.unwrap_or(now));
                    *passed += u64::from(ms >= 5_000);
                }
                let Some(report) = reporter.take_report(LimitId::default(), shaper, 2, now) else {
                    continue;
                };
                for (id, gateway) in (0..).zip(&mut gateways) {
                    let share = gateway.answer((TenantId(1), HostId(nth as u64)), report, now);
                    reporter.hear(HostId(id), share.unwrap(), shaper);
                }
            }
        }
        hosts.into_iter().map(|it| it.2 / 10).collect()
    }

    #[test]
    fn hosts_that_reach_different_gateways_share_one_limit() {
        let mut sides: [(Shaper, Reporter, Arbiter); 2] = Default::default();
        for turn in 20..60 {
            let (own, now) = (turn % 2, REPORT_GAP / 2 * turn as u32);
            let (host, (shaper, reporter, gateway)) =
                ((TenantId(1), HostId(own as u64)), &mut sides[own]);
            shaper
                .set_limits(Limits { packets: Limit { rate: 10, burst: 0 }, ..Limits::default() });
            shaper.charge(Size { bytes: 0, packets: u64::from(shaper.share()) / 1_000 }, now);
            let report = reporter.take_report(LimitId::default(), shaper, 2, now).unwrap();
            reporter.hear(HostId(own as u64), gateway.answer(host, report, now).unwrap(), shaper);
            assert!(report.misses_a_gateway);
            sides[1 - own].2.overhear(host, report, now);
        }
        assert_eq!(sides.map(|it| it.0.share()), [WHOLE / 2; 2]);
    }

    #[track_caller]
    fn assert_near(rate: u64, expected: u64) {
        assert!(rate.abs_diff(expected) <= expected / 20, "{rate}, and not {expected}");
    }

    #[test]
    fn a_modest_host_gets_all_it_wants_and_the_others_split_the_rest() {
        let rates = rates(3, |host, _| [1, 20, 100][host]);
        rates
            .into_iter()
            .zip([1_000, 4_500, 4_500])
            .for_each(|(it, expected)| assert_near(it, expected));
    }

    #[test]
    fn any_number_of_hosts_gets_the_limit_together() {
        for hosts in [1, 2, 10, 40] {
            assert_near(rates(hosts, |_, _| 20).iter().sum(), 10_000);
        }
    }

    #[test]
    fn hosts_gain_nothing_by_pausing_together_or_in_turns() {
        for step in [0, 1] {
            let offers = |host, ms: u64| {
                if (ms / 300 + step * host as u64).is_multiple_of(3) { 20 } else { 0 }
            };
            let total: u64 = rates(9, offers).iter().sum();
            assert!(total <= 10_500, "{total}");
        }
    }
}
