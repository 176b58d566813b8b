//! One timed change's way from its call to its effect.

use std::collections::{BTreeMap, HashMap};

use meshgate_guests::ProbeResult;
use meshgate_workload::{Change, ChangeIx, ChangeKind, End, Micros};

use super::{fleet::Fleet, limit::Way};
use crate::{
    api_driver::{Attempt, AttemptResult},
    clock::millis,
    machine::Arrivals,
    report::NEVER_MS,
    results::{
        samples::{Evidence, Sample, Sources},
        times::Timed,
    },
};

/// In the order in which they are shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Step {
    CallLeaves,
    ServerHasIt,
    Parsed,
    TransactionLeaves,
    StoreAnswers,
    CallerHasAnswer,
    LongerCall,
    RelaysHave(Share),
    RelaysHaveSent(Share),
    OwnHost,
    Gateways(Share),
    FirstHostOfMachines(Share),
    Hosts(Share),
    Machines(Share),
    InsideProbes(Share),
    OutsideProbes(Share),
    ActiveReadLeaves,
    ActiveIsRead,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Share {
    Half = 50,
    Most = 90,
    Last = 100,
}

impl Step {
    pub fn name(self) -> String {
        let (name, share) = match self {
            Self::CallLeaves => ("the call leaves", None),
            Self::ServerHasIt => ("the API server has it", None),
            Self::Parsed => ("it is parsed", None),
            Self::TransactionLeaves => ("its transaction leaves", None),
            Self::StoreAnswers => ("the store answers", None),
            Self::CallerHasAnswer => ("the caller has its answer", None),
            Self::LongerCall => ("the longer API call", None),
            Self::RelaysHave(share) => ("relays have it", Some(share)),
            Self::RelaysHaveSent(share) => ("relays have sent it", Some(share)),
            Self::OwnHost => ("its own host applies it", None),
            Self::Gateways(share) => ("gateways apply it", Some(share)),
            Self::FirstHostOfMachines(share) => ("each machine's first host", Some(share)),
            Self::Hosts(share) => ("hosts apply it", Some(share)),
            Self::Machines(share) => ("machines finish", Some(share)),
            Self::InsideProbes(share) => ("probes between VMs", Some(share)),
            Self::OutsideProbes(share) => ("probes by a gateway", Some(share)),
            Self::ActiveReadLeaves => ("the read that shows ACTIVE leaves", None),
            Self::ActiveIsRead => ("ACTIVE is read", None),
        };
        let share = share.map_or("", |share| match share {
            Share::Half => ": half",
            Share::Most => ": 90%",
            Share::Last => ": the last",
        });
        format!("{name}{share}")
    }
}

pub(super) struct Course<'a> {
    pub change: &'a Change,
    pub kind: ChangeKind,
    pub sample: &'a Sample,
    /// When its time began, and how long that was.
    pub since: Micros,
    pub ms: f64,
    /// The least that it can have been, had probes and reads been sent without any pause.
    pub least_ms: f64,
    /// By machine.
    pub arrivals: Vec<(usize, &'a Arrivals)>,
    pub ways: Vec<Way>,
    /// Milliseconds after `since`.
    pub steps: BTreeMap<Step, f64>,
    /// What came last, and the machines that had a part in that.
    pub ended_by: &'static str,
    pub ended_at: Vec<usize>,
}

/// What is known of the changes, by change.
pub(super) struct Courses<'a> {
    sources: Sources<'a>,
    fleet: &'a Fleet,
    acks: HashMap<ChangeIx, u32>,
    attempts: HashMap<ChangeIx, Vec<&'a Attempt>>,
    probes: HashMap<ChangeIx, Vec<&'a ProbeResult>>,
}

impl<'a> Courses<'a> {
    pub fn new(sources: Sources<'a>, fleet: &'a Fleet) -> Self {
        let acks = (0..).zip(&sources.journal.acked).map(|(ack, &change)| (change, ack)).collect();
        let mut all =
            Self { sources, fleet, acks, attempts: HashMap::new(), probes: HashMap::new() };
        for attempt in &sources.journal.attempts {
            attempt.change.inspect(|&it| all.attempts.entry(it).or_default().push(attempt));
        }
        for probe in sources.stats.probes.iter().filter(|probe| !probe.overtaken) {
            all.probes.entry(probe.change).or_default().push(probe);
        }
        all
    }

    pub fn of(&self, &Timed { ms, what: ref sample, .. }: &'a Timed<Sample>) -> Option<Course<'a>> {
        let (change, since) = (self.sources.plan.change(sample.change), sample.since);
        let kind = change.action.kind()?;
        // A move's packets wait for none of its writes.
        let ack = self.acks.get(&sample.change).filter(|_| kind != ChangeKind::Move);
        let machines = self.fleet.machines.iter().enumerate();
        let arrivals = machines.filter_map(|(nth, it)| Some((nth, it.arrivals.0.get(ack?)?)));
        let probes = self.probes.get(&sample.change).into_iter().flatten();
        let (ended_by, ended_at) = self.end(sample);
        let mut course = Course {
            arrivals: arrivals.collect(),
            ways: probes.clone().map(|probe| self.way(probe)).collect(),
            steps: BTreeMap::new(),
            least_ms: self.least(sample, probes.clone()).min(ms),
            change,
            kind,
            sample,
            since,
            ms,
            ended_by,
            ended_at,
        };
        self.note_calls(&mut course);
        course.note_arrivals(self.fleet.machines.len() > 1);
        for (step, by_gateway) in
            [(Step::InsideProbes as fn(_) -> _, false), (Step::OutsideProbes, true)]
        {
            let same = probes.clone().zip(&course.ways).filter(|it| it.1.by_gateway == by_gateway);
            let times =
                same.map(|(probe, _)| (probe.effect_at.unwrap_or(Micros::MAX), 1)).collect();
            course.note_shares(step, &[Share::Half, Share::Last], times);
        }
        Some(course)
    }

    fn least<'p>(&self, sample: &Sample, probes: impl Iterator<Item = &'p &'a ProbeResult>) -> f64
    where
        'a: 'p,
    {
        let Some(by_others) = sample.unpolled_at else { return NEVER_MS };
        let journal = self.sources.journal;
        let active = journal.active_at.get(&sample.change).map(|&at| {
            at.saturating_sub(journal.polls.get(&sample.change).map_or(0, |it| it.since_previous))
        });
        let probes =
            probes.map(|it| it.effect_at.map_or(Micros::MAX, |at| at.saturating_sub(it.pause)));
        millis(probes.chain(active).fold(by_others, Ord::max).saturating_sub(sample.since))
    }

    fn way(&self, probe: &ProbeResult) -> Way {
        let (plan, change) = (self.sources.plan, self.sources.plan.change(probe.change));
        let path = change.probes[usize::from(probe.probe)].path;
        let vm = |end| if let End::Vm(vm) = end { Some(vm) } else { None };
        let vms = [path.from, path.to].map(vm);
        let hosts = vms.iter().filter_map(|&vm| plan.host_at(vm?, change.at + 1));
        Way {
            machines: hosts.filter_map(|host| self.fleet.home(host)).collect(),
            by_gateway: vms.contains(&None),
            gateway: match path.from {
                End::Outside(nth) => self.fleet.home(plan.spec.fleet.hosts + nth),
                End::Vm(_) => None,
            },
            reaches_its_vm: change.action.opens() || vm(path.from).is_some(),
        }
    }

    fn end(&self, sample: &Sample) -> (&'static str, Vec<usize>) {
        let (plan, fleet) = (self.sources.plan, self.fleet);
        let change = plan.change(sample.change);
        let home_at = |at| fleet.home(plan.host_at(change.action.vm()?, at)?);
        match (sample.last, sample.probed) {
            (Evidence::Probes, Some((effect, _))) => {
                let Way { mut machines, by_gateway, gateway, .. } = self.way(&effect.slowest);
                machines.extend(home_at(change.at));
                machines.extend(
                    effect.slowest.outside.map(|it| it as usize).into_iter().chain(gateway),
                );
                if by_gateway && gateway.is_none() {
                    machines.extend(fleet.those(|it| it.size.gateways > 0));
                }
                (if by_gateway { "a probe by a gateway" } else { "a probe between VMs" }, machines)
            }
            (Evidence::Log(host), _) => ("the last host", Vec::from_iter(fleet.home(host))),
            (Evidence::Status, _) => ("ACTIVE", Vec::from_iter(home_at(change.at + 1))),
            (Evidence::ColdProbe, _) => ("a cold probe", Vec::new()),
            (Evidence::Call, _) => ("an API call", Vec::new()),
            (Evidence::Refusal | Evidence::Probes, _) => ("a refusal", Vec::new()),
        }
    }

    fn note_calls(&self, course: &mut Course<'_>) {
        let (journal, change) = (self.sources.journal, &course.sample.change);
        if let Some(took) = journal.move_calls.get(change) {
            return course.note(Step::LongerCall, course.since + took);
        }
        if let Some(polls) = journal.polls.get(change) {
            course.note(Step::ActiveReadLeaves, polls.last.sent_at);
            course.note(Step::ActiveIsRead, polls.last.sent_at + polls.last.took);
        }
        let attempts = self.attempts.get(change).map_or(&[][..], Vec::as_slice);
        attempts.first().inspect(|first| course.note(Step::CallLeaves, first.sent_at));
        // A member's boot has two writes, of which the second places the port.
        let Some(saved) = attempts.iter().rfind(|it| it.result == AttemptResult::Saved) else {
            return;
        };
        course.note(Step::CallerHasAnswer, saved.sent_at + saved.took);
        // An answer that is replayed had no transaction.
        let Some(inside) = saved.in_server.filter(|it| it.store > 0) else { return };
        // The server's clock is not ours, so the way there is taken to be as long as the way back.
        let mut at = saved.sent_at;
        for (step, took) in [
            (Step::ServerHasIt, saved.took.saturating_sub(inside.total()) / 2),
            (Step::Parsed, inside.receive),
            (Step::TransactionLeaves, inside.queue),
            (Step::StoreAnswers, inside.store),
        ] {
            at += took;
            course.note(step, at);
        }
    }
}

impl Course<'_> {
    /// Each machine with hosts that had to apply it, and how many.
    pub fn holders(&self) -> Vec<(usize, u32)> {
        let each =
            self.arrivals.iter().map(|&(nth, it)| (nth, it.hosts.iter().map(|it| it.1).sum()));
        each.filter(|it| it.1 > 0).collect()
    }

    fn note(&mut self, step: Step, at: Micros) {
        self.steps.insert(step, millis(at.saturating_sub(self.since)).min(NEVER_MS));
    }

    /// Each time stands for some number of things.
    fn note_shares(
        &mut self,
        step: fn(Share) -> Step,
        shares: &[Share],
        mut times: Vec<(Micros, u32)>,
    ) {
        times.sort_unstable();
        let total: u32 = times.iter().map(|it| it.1).sum();
        for &share in shares {
            let mut so_far = 0;
            let reached = times.iter().find(|it| {
                so_far += it.1;
                so_far * 100 >= total * share as u32
            });
            reached.inspect(|it| self.note(step(share), it.0));
        }
    }

    fn note_arrivals(&mut self, has_many_machines: bool) {
        use Share::{Half, Last, Most};
        let all: Vec<_> = self.arrivals.iter().map(|it| it.1).collect();
        let relays = || all.iter().flat_map(|it| &it.relays);
        self.note_shares(Step::RelaysHave, &[Half, Last], relays().map(|it| (it.0, 1)).collect());
        self.note_shares(
            Step::RelaysHaveSent,
            &[Half, Last],
            relays().map(|it| (it.1, 1)).collect(),
        );
        all.iter().find_map(|it| it.own_host).inspect(|&at| self.note(Step::OwnHost, at));
        let gateways = all.iter().flat_map(|it| &it.gateways).map(|&at| (at, 1));
        self.note_shares(Step::Gateways, &[Half, Last], gateways.collect());
        let hosts = all.iter().flat_map(|it| it.hosts.iter().copied());
        self.note_shares(Step::Hosts, &[Half, Most, Last], hosts.collect());
        if has_many_machines {
            let firsts = all.iter().filter_map(|it| Some((it.hosts.first()?.0, 1)));
            self.note_shares(Step::FirstHostOfMachines, &[Half], firsts.collect());
            let lasts = all.iter().filter_map(|it| Some((it.hosts.last()?.0, 1)));
            self.note_shares(Step::Machines, &[Half, Most, Last], lasts.collect());
        }
    }

    /// Its whole time, cut at the steps that it had to wait for one after another.
    pub fn spent(&self) -> Vec<(&'static str, f64)> {
        use Share::{Half, Last, Most};
        let write = [
            ("sending the call", &[Step::ServerHasIt][..]),
            ("computing in the API server", &[Step::Parsed]),
            ("waiting in its queue, and deciding", &[Step::TransactionLeaves]),
            ("the store: disk and round trips", &[Step::StoreAnswers]),
        ];
        let probes = &[Step::InsideProbes(Last), Step::OutsideProbes(Last)][..];
        let (rest, last): (&[(_, &[Step])], _) = match self.kind {
            ChangeKind::Move => (
                &[
                    ("half of the probes", &[Step::InsideProbes(Half)]),
                    ("the other probes", probes),
                ],
                "waiting for an API call",
            ),
            ChangeKind::Boot => (
                &[("sending to its host", &[Step::OwnHost]), ("probes", probes)],
                "waiting for ACTIVE",
            ),
            ChangeKind::FloatingIp => {
                (&[("sending to gateways", &[Step::Gateways(Last)])], "probes")
            }
            _ => (&[("sending to 90% of the hosts", &[Step::Hosts(Most)])], "the long tail"),
        };
        let write = write.iter().filter(|_| self.kind != ChangeKind::Move);
        let mut so_far = 0.0;
        let mut spent = Vec::from_iter(write.chain(rest).map(|&(name, steps)| {
            let times = steps.iter().filter_map(|step| self.steps.get(step).copied());
            let until = times.fold(so_far, f64::max).min(self.ms);
            (name, until - std::mem::replace(&mut so_far, until))
        }));
        spent.push((last, self.ms - so_far));
        spent
    }
}
