//! Each machine's own part of the evidence, which adding the results up would lose.

use std::{collections::BTreeMap, mem::take};

use meshgate_launcher::WakeUps;
use meshgate_workload::{HostIx, Micros, Plan};

use super::bare::RoundTrips;
use crate::{
    clock::seconds,
    link::Span,
    machine::{AllArrivals, GENERATOR, Ping, SystemLoad},
    report::{self, CoreShares, Hardware, ProgramTurns},
    results::MachineResult,
};

/// A machine's cores are full if less than this share of them is idle.
const FULL: f64 = 0.1;

#[derive(Default)]
pub(super) struct Machine {
    pub size: report::Machine,
    pub trips: RoundTrips,
    pub load: SystemLoad,
    pub clock_error: Micros,
    pub arrivals: AllArrivals,
    cpu: BTreeMap<String, Micros>,
    wake_ups: BTreeMap<String, WakeUps>,
}

impl Machine {
    pub fn runs(&self, role: &str) -> bool {
        self.size.control.iter().any(|name| name.starts_with(role))
    }

    pub fn was_full(&self, span: Span) -> bool {
        let time = self.load.during(span);
        time.idle < FULL * time.total()
    }

    fn role(&self) -> &'static str {
        match self.size {
            report::Machine { hosts: 0, gateways: 0, .. } => "control",
            report::Machine { gateways: 0, .. } => "hosts",
            report::Machine { hosts: 0, .. } => "gateways",
            _ => "hosts and gateways",
        }
    }
}

pub(in crate::results) struct Fleet {
    pub(super) machines: Vec<Machine>,
    pub(super) hardware: Hardware,
    /// Each agent's machine.
    homes: BTreeMap<HostIx, usize>,
}

impl Fleet {
    /// Takes what only the breakdown needs. `results` are in order, and not yet added up.
    pub fn take_from(results: &mut [MachineResult]) -> Self {
        let sent: Vec<_> = results.iter().map(|it| &it.pings.all[..]).collect();
        let (trips, hardware) = (RoundTrips::of_each(&sent), hardware(results));
        let homes = results.iter().flat_map(|it| it.agents.iter().map(|&agent| (agent, it.index)));
        let homes = homes.collect();
        let machine = |(result, trips): (&mut MachineResult, _)| Machine {
            size: result.size.clone(),
            trips,
            clock_error: result.clock_error,
            load: take(&mut result.load),
            arrivals: take(&mut result.applies.arrivals),
            cpu: result.cpu.measured.clone(),
            wake_ups: take(&mut result.wake_ups),
        };
        Self { machines: results.iter_mut().zip(trips).map(machine).collect(), hardware, homes }
    }

    pub(super) fn home(&self, agent: HostIx) -> Option<usize> {
        self.homes.get(&agent).copied()
    }

    pub(super) fn those(&self, suits: impl Fn(&Machine) -> bool) -> Vec<usize> {
        (0..self.machines.len()).filter(|&nth| suits(&self.machines[nth])).collect()
    }

    pub(super) fn core_shares(&self) -> Vec<CoreShares> {
        let mut by_role = BTreeMap::<_, (u64, [f64; 7])>::new();
        for machine in &self.machines {
            let (count, sums) = by_role.entry(machine.role()).or_default();
            let (all, mut ours) = (machine.load.during((0, Micros::MAX)), [0.0; 3]);
            for (role, &time) in &machine.cpu {
                let kernel = machine.wake_ups.get(role).map_or(0.0, kernel_share);
                let shares =
                    if role == GENERATOR { [0.0, 0.0, 1.0] } else { [1.0 - kernel, kernel, 0.0] };
                ours.iter_mut().zip(shares).for_each(|(sum, it)| *sum += it * seconds(time));
            }
            // The kernel samples busy time by ticks, which short wake-ups can dodge.
            let (other, [computing, sending, benchmark]) =
                (all.busy - ours.iter().sum::<f64>(), ours);
            let idle = (all.idle + other.min(0.0)).max(0.0);
            let times = [computing, sending, benchmark, other.max(0.0), all.stolen, all.disk, idle];
            sums.iter_mut().zip(times).for_each(|(sum, time)| *sum += time);
            *count += 1;
        }
        let shares = |(role, (machines, sums)): (&str, (u64, [f64; 7]))| {
            let total = sums.iter().sum::<f64>().max(f64::MIN_POSITIVE);
            let [computing, sending, benchmark, other, stolen, disk, idle] =
                sums.map(|time| time / total);
            let role = role.to_owned();
            CoreShares { role, machines, computing, sending, benchmark, other, stolen, disk, idle }
        };
        by_role.into_iter().map(shares).collect()
    }

    pub(super) fn programs(&self, plan: &Plan) -> Vec<ProgramTurns> {
        let mut by_role = BTreeMap::<_, (Micros, WakeUps)>::new();
        for machine in &self.machines {
            for (role, &wake_ups) in &machine.wake_ups {
                let (time, sum) = by_role.entry(role).or_default();
                *time += machine.cpu.get(role).copied().unwrap_or_default();
                *sum = sum.with(wake_ups, u64::saturating_add);
            }
        }
        let turns = |(role, (time, sum)): (&String, (Micros, WakeUps))| {
            let each = |ns: u64| ns as f64 / 1e3 / sum.count.max(1) as f64;
            ProgramTurns {
                role: role.clone(),
                cores: seconds(time) / plan.spec.duration_s,
                kernel_share: kernel_share(&sum),
                runs_us: each(sum.ran_ns),
                waits_us: each(sum.waited_ns),
            }
        };
        by_role.into_iter().map(turns).collect()
    }
}

fn kernel_share(of: &WakeUps) -> f64 {
    of.kernel_ticks as f64 / (of.kernel_ticks + of.user_ticks).max(1) as f64
}

/// Where machines differ, it takes the best or the typical one, and so never a stalled one.
fn hardware(results: &[MachineResult]) -> Hardware {
    let median = |times: &mut dyn Iterator<Item = f64>| report::Spread::of(times).p50;
    let least = |times: &mut dyn Iterator<Item = f64>| times.reduce(f64::min).unwrap_or_default();
    let ms = |ping: &Ping| Some(ping.took? as f64 / 1e3);
    let is_control = |nth: usize| !results[nth].size.control.is_empty();
    let control = results.iter().filter(|it| is_control(it.index)).flat_map(|it| &it.pings.all);
    let mut control = control.filter(|ping| is_control(ping.peer as usize)).filter_map(ms);
    let has_relay = |it: &&MachineResult| it.size.control.iter().any(|it| it.starts_with("relay"));
    Hardware {
        control_round_trip_ms: median(&mut control),
        round_trip_ms: median(&mut results.iter().flat_map(|it| &it.pings.all).filter_map(ms)),
        sync_ms: least(&mut results.iter().filter_map(|it| Some(it.bare_sync? as f64 / 1e3))),
        link_us: least(&mut results.iter().filter(has_relay).filter_map(|it| it.pings.link_us)),
        wake_up_us: least(&mut results.iter().filter_map(|it| it.pings.wake_up_us)),
    }
}

#[cfg(test)]
impl Fleet {
    /// Machine 0 has a relay, 1 has a gateway, and each has 4 cores and the agent of its own number. For
    /// 10 s every round trip takes 2 ms, but from 4 to 5 s those with `slow` take 300.
    pub(super) fn with_slow_machine(slow: u32) -> Self {
        let sent_by = |own: u32| {
            let ping = |nth: u32| {
                let (peer, left) = ((own + 1 + nth % 4) % 5, Micros::from(nth) * 10_000);
                let is_slow = [own, peer].contains(&slow) && (400..500).contains(&nth);
                Ping { peer, left, took: Some(if is_slow { 300_000 } else { 2000 }), there: 0 }
            };
            Vec::from_iter((0..1000).map(ping))
        };
        let sent = [0, 1, 2, 3, 4].map(sent_by);
        let trips = RoundTrips::of_each(&sent.each_ref().map(Vec::as_slice));
        let size = report::Machine { cores: 4, ..report::Machine::default() };
        let machine = |trips| Machine { size: size.clone(), trips, ..Machine::default() };
        let mut machines: Vec<_> = trips.into_iter().map(machine).collect();
        machines[0].size.control.push("relay-0".into());
        machines[1].size.gateways = 1;
        let hardware = Hardware {
            control_round_trip_ms: 2.0,
            round_trip_ms: 2.0,
            sync_ms: 1.0,
            link_us: 10.0,
            wake_up_us: 100.0,
        };
        Self { machines, hardware, homes: (0..5).map(|agent| (agent, agent as usize)).collect() }
    }
}
