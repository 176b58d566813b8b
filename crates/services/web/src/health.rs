//! The members' health. Each process of HAProxy only runs the checks: the verdicts are kept here, and outlast it.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use meshgate_model::{
    Id,
    proxy::{Check, Proxy},
};
use tokio::time::Instant;

use crate::config::member_of;

pub const COMMAND: &str = "show servers state";

/// The columns of its format 1 that matter here, and their values.
const BACKEND: usize = 1;
const SERVER: usize = 3;
const STATE: usize = 5;
const CHECK_STATUS: usize = 10;
const COUNTER: usize = 12;
const CHECK_FLAGS: usize = 13;
const STOPPED: u32 = 0;
const FIRST_RESULT: u32 = 3;
const ENABLED: u32 = 4;

/// An agent has attached a proxy's device so long after both were there.
pub const ATTACH_TIME: Duration = Duration::from_secs(1);

/// For no longer than this is a failure put down to a check that was under way when the agent came back.
const LONGEST_CHECK: Duration = Duration::from_secs(10);

/// No check passes without the agent, so none that fails meanwhile says anything of its member.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Agent {
    #[default]
    Here,
    Away,
    Back(Instant),
}

impl Agent {
    fn has_been_here_for(self, time: Duration, now: Instant) -> bool {
        match self {
            Self::Here => true,
            Self::Away => false,
            Self::Back(since) => since + time <= now,
        }
    }

    /// Whether a check may yet fail for its absence, although HAProxy can have clients again.
    pub fn has_just_returned(self, now: Instant) -> bool {
        self != Self::Away && !self.has_been_here_for(ATTACH_TIME + LONGEST_CHECK, now)
    }
}

#[derive(Clone, Copy)]
struct Verdict {
    passes: bool,
    /// Every check since then has said otherwise, but too few of them to change it.
    disputed_since: Option<Instant>,
}

/// Of each member that has been checked.
#[derive(Default)]
pub struct Verdicts(BTreeMap<Id, Verdict>);

/// A member in one backend. A pool has one of those for each listener that uses it.
struct Row<'a> {
    backend: &'a str,
    server: &'a str,
    is_up: bool,
    has_result: bool,
    /// From zero, when it is down, to `rise` + `fall` - 1, when it is up.
    counter: u32,
    is_enabled: bool,
}

impl<'a> Row<'a> {
    fn parse(line: &'a str) -> Option<Self> {
        let columns = Vec::from_iter(line.split(' '));
        let number = |at: usize| columns.get(at)?.parse::<u32>().ok();
        Some(Self {
            is_up: number(STATE)? != STOPPED,
            has_result: number(CHECK_STATUS)? >= FIRST_RESULT,
            counter: number(COUNTER)?,
            is_enabled: number(CHECK_FLAGS)? & ENABLED != 0,
            backend: columns[BACKEND],
            server: columns[SERVER],
        })
    }

    /// Whether its last check has said the opposite of its state.
    fn is_turning(&self, check: &Check) -> bool {
        let full = u32::from(check.rise.max(1)) + u32::from(check.fall.max(1)) - 1;
        if self.is_up { self.counter < full } else { self.counter > 0 }
    }
}

fn checked(proxy: &Proxy) -> BTreeMap<Id, &Check> {
    let pools = proxy.backends.iter().filter_map(|it| Some((&it.servers, it.check.as_ref()?)));
    pools.flat_map(|(all, check)| all.iter().map(move |it| (it.member, check))).collect()
}

impl Verdicts {
    /// Learns from a process's answer to [`COMMAND`]. Returns the commands that it needs, because of the `agent`.
    pub fn update(
        &mut self,
        answer: &str,
        proxy: &Proxy,
        agent: Agent,
        now: Instant,
    ) -> Vec<String> {
        let (checked, mut failing, mut commands) = (checked(proxy), BTreeSet::new(), Vec::new());
        let may_check = agent.has_been_here_for(ATTACH_TIME, now);
        for row in answer.lines().filter_map(Row::parse) {
            let member = member_of(row.server).and_then(|it| checked.get_key_value(&it));
            let Some((&member, check)) = member else { continue };
            let name = || format!("{}/{}", row.backend, row.server);
            if row.is_enabled != may_check {
                commands.push(format!(
                    "{} health {}",
                    if may_check { "enable" } else { "disable" },
                    name()
                ));
            }
            let (known, is_turning) = (self.0.get(&member).copied(), row.is_turning(check));
            let longest =
                Duration::from_secs(u64::from(check.delay_s) + u64::from(check.timeout_s));
            let counts = agent.has_been_here_for(ATTACH_TIME + longest.min(LONGEST_CHECK), now);
            if !counts && known.is_some_and(|it| it.passes) {
                commands.extend(
                    (!row.is_up || is_turning).then(|| format!("set server {} health up", name())),
                );
            } else if (row.has_result || !row.is_up && known.is_none())
                && !failing.contains(&member)
            {
                let earlier =
                    known.filter(|it| it.passes == row.is_up).and_then(|it| it.disputed_since);
                let disputed_since = is_turning.then(|| earlier.unwrap_or(now));
                self.0.insert(member, Verdict { passes: row.is_up, disputed_since });
            }
            failing.extend((!row.is_up).then_some(member));
        }
        self.0.retain(|member, _| checked.contains_key(member));
        commands
    }

    /// What a new process for `proxy` begins with. Each counts its checks from zero, so frequent edits would keep a
    /// verdict for ever. One that has been disputed for as long as those checks take is changed here.
    pub fn for_new_process(&mut self, proxy: &Proxy, now: Instant) -> BTreeMap<Id, bool> {
        let of_member = |(member, check): (Id, &Check)| {
            let verdict = self.0.get_mut(&member)?;
            let needed = if verdict.passes { check.fall } else { check.rise };
            let time = Duration::from_secs(u64::from(check.delay_s) * u64::from(needed));
            if verdict.disputed_since.is_some_and(|it| it + time <= now) {
                *verdict = Verdict { passes: !verdict.passes, disputed_since: None };
            }
            Some((member, verdict.passes))
        };
        checked(proxy).into_iter().filter_map(of_member).collect()
    }

    /// The members that fail, and those that have no verdict.
    pub fn exceptions(&self, proxy: &Proxy) -> (Vec<Id>, Vec<Id>) {
        let checked = checked(proxy);
        let with = |verdict| {
            checked.keys().filter(move |it| self.0.get(it).map(|it| it.passes) == verdict).copied()
        };
        (with(Some(false)).collect(), with(None).collect())
    }
}

#[cfg(test)]
mod tests {
    use meshgate_model::proxy::{Algorithm, Backend, Server};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Member 1 is checked every 2 s. It takes three checks to put it out, and two to bring it back.
    fn proxy() -> Proxy {
        let (via, address) = ("10.0.0.1:80".parse().unwrap(), [10, 0, 0, 2].into());
        let server =
            Server { member: Id(1), via, check_port: None, address, weight: 1, is_backup: false };
        let check = Some(Check { delay_s: 2, timeout_s: 1, rise: 2, fall: 3, ..Check::default() });
        let (pool, algorithm, servers) = (Id(2), Algorithm::RoundRobin, vec![server]);
        let pool = Backend {
            pool,
            algorithm,
            persistence: None,
            preamble: None,
            tls: None,
            check,
            servers,
        };
        Proxy { backends: vec![pool], ..Proxy::default() }
    }

    fn row(state: u32, counter: u32, flags: u32) -> String {
        format!("3 pages 2 m1 10.0.0.1 {state} 0 1 1 0 15 3 {counter} {flags} 0 0 1 - 80 -")
    }

    #[test]
    fn a_verdict_changes_in_its_monitors_time_however_often_edits_come() {
        let (mut verdicts, proxy, start) = (Verdicts::default(), proxy(), Instant::now());
        let mut edit = |second: u32, (state, counter)| {
            verdicts.update(&row(state, counter, 6), &proxy, Agent::Here, start + second * SECOND);
            verdicts.for_new_process(&proxy, start + second * SECOND)[&Id(1)]
        };
        let (well, ailing, mending) = ((2, 4), (2, 3), (0, 1));
        assert!(edit(0, ailing) && edit(5, well));
        assert!((6..12).all(|it| edit(it, ailing)) && !edit(12, ailing));
        assert!((13..17).all(|it| !edit(it, mending)) && edit(17, mending));
    }

    #[test]
    fn no_check_runs_or_fails_a_member_for_the_agents_absence() {
        let (mut verdicts, proxy, start) = (Verdicts::default(), proxy(), Instant::now());
        let mut look = |agent, second: u32, row: String| {
            let commands = verdicts.update(&row, &proxy, agent, start + second * SECOND);
            (commands.join("; "), verdicts.exceptions(&proxy).0.len())
        };
        let (back, up) = (Agent::Back(start), "set server pages/m1 health up");
        assert_eq!(look(Agent::Here, 0, row(2, 4, 6)), (String::new(), 0));
        assert_eq!(
            look(Agent::Away, 0, row(0, 0, 6)),
            (format!("disable health pages/m1; {up}"), 0)
        );
        assert_eq!(look(back, 1, row(2, 4, 2)), ("enable health pages/m1".into(), 0));
        assert_eq!(look(back, 3, row(0, 0, 6)), (up.into(), 0));
        assert_eq!(look(back, 4, row(0, 0, 6)), (String::new(), 1));
    }
}
