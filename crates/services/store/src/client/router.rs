//! Which member to talk to: the leader, unless it is silent or slow to this client, and then a member that has one.
//!
//! A task for each member keeps a connection and asks for its status, seldom while all is well
//! and at once when a caller is kept waiting or the member says that there has been an election.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{Fuse, FusedFuture, OptionFuture, join_all};
use meshgate_wire::operator::MemberStatus;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::TIMEOUT;
use super::testimony::{Testimony, tell};
use crate::etcd::membership::{
    AwaitTerm, Echo, GetStatus, GetVitals, ListMembers, Member, Status, Vitals,
};
use crate::etcd::{Call, CallError, ConnectError, Connection, Tls, check_release};
use crate::timing::{RoundTrips, timeout_awake};

const IDLE_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(20);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
/// A member that takes longer to give its status is left, unless it has just taken over a third of that too.
const STATUS_TIMEOUT: Duration = Duration::from_millis(400);
const MAX_STATUS_TIMEOUT: Duration = Duration::from_millis(1500);
/// A member that takes longer to confirm a read is shown as not healthy.
const READ_TIMEOUT: Duration = Duration::from_secs(1);
/// A call that takes longer sets off probes.
pub(super) const SUSPECT_AFTER: Duration = Duration::from_millis(50);
/// A member whose probes take that long is left, if another is so many times as quick.
const QUICKER: u32 = 4;
const RETRY_PAUSE: Duration = Duration::from_millis(20);

/// A read failed, as it does rather than give a stale answer.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the store has no majority or cannot be reached ({0})")]
pub struct Unavailable(pub String);

/// What the last probe of a member found.
#[derive(Clone)]
#[allow(clippy::large_enum_variant, reason = "there is one for each member")]
enum Probe {
    Pending,
    Silent,
    Down(String),
    /// Waiting will not mend it: a bad release, or bad credentials.
    Unfit(String),
    /// With the median time of the latest probes.
    Up(Connection, Status, Duration),
}

/// A member to use, for as long as the term lasts.
pub(crate) struct Route {
    pub connection: Connection,
    choice: Choice,
}

impl Route {
    pub fn is_leader(&self) -> bool {
        self.choice.is_leader
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Choice {
    term: u64,
    is_leader: bool,
    index: usize,
}

pub(crate) struct Router {
    addresses: Vec<String>,
    tls: Tls,
    probes: watch::Receiver<Vec<Probe>>,
    /// Wakes its readers only when the choice differs.
    choice: watch::Receiver<Option<Choice>>,
    suspicion: watch::Sender<()>,
    _probers: JoinSet<()>,
}

impl Router {
    pub fn start(addresses: Vec<String>, tls: Tls) -> Self {
        let (all_probes, probes) = watch::channel(vec![Probe::Pending; addresses.len()]);
        let (chosen, choice) = watch::channel(None);
        let suspicion = watch::Sender::new(());
        let record = Arc::new(move |index: usize, probe| {
            all_probes.send_modify(|probes| {
                probes[index] = probe;
                let best = choose(probes);
                chosen.send_if_modified(|old| std::mem::replace(old, best) != best);
            });
        });
        let mut probers = JoinSet::new();
        for (index, address) in addresses.iter().cloned().enumerate() {
            let record = record.clone();
            let report = move |probe| record(index, probe);
            probers.spawn(keep_probing(address, tls.clone(), suspicion.subscribe(), report));
        }
        Self { addresses, tls, probes, choice, suspicion, _probers: probers }
    }

    /// Waits for a first look at the members, and fails if it found none usable and one unfit.
    pub async fn check(&self) -> Result<(), String> {
        let mut probes = self.probes.clone();
        let looked = |probes: &Vec<Probe>| {
            choose(probes).is_some() || !probes.iter().any(|probe| matches!(probe, Probe::Pending))
        };
        let Ok(probes) = probes.wait_for(looked).await else { return Ok(()) };
        let unfit = probes.iter().zip(&self.addresses).find_map(|(probe, address)| match probe {
            Probe::Unfit(reason) => Some(format!("cannot use the store at {address}: {reason}")),
            _ => None,
        });
        unfit.filter(|_| choose(&probes).is_none()).map_or(Ok(()), Err)
    }

    /// Waits, without limit, for a member that has a leader.
    pub async fn route(&self) -> Route {
        loop {
            if let Some(route) = self.current() {
                return route;
            }
            let mut choice = self.choice.clone();
            tokio::select! {
                () = self.pause() => {}
                true = choice.wait_for(Option::is_some).map(|it| it.is_ok()) => {}
            }
        }
    }

    fn current(&self) -> Option<Route> {
        let probes = self.probes.borrow();
        let choice = choose(&probes)?;
        let Probe::Up(connection, _, _) = &probes[choice.index] else { return None };
        Some(Route { connection: connection.clone(), choice })
    }

    /// Every other member that has a leader. Waits for the first probes if there is none yet.
    pub async fn others(&self, route: &Route) -> Vec<Route> {
        let others = |probes: &[Probe]| -> Vec<_> {
            let serving = probes.iter().enumerate().filter_map(|(index, probe)| match probe {
                Probe::Up(connection, status, _)
                    if status.is_serving() && index != route.choice.index =>
                {
                    let choice = Choice { term: status.term, is_leader: status.is_leader(), index };
                    Some(Route { connection: connection.clone(), choice })
                }
                _ => None,
            });
            serving.collect()
        };
        let looked = |probes: &Vec<Probe>| {
            !others(probes).is_empty()
                || !probes.iter().any(|probe| matches!(probe, Probe::Pending))
        };
        self.probes.clone().wait_for(looked).await.map(|probes| others(&probes)).unwrap_or_default()
    }

    /// The members to ask for a [quorum read](super::quorum). None, unless they are the leader and a majority.
    pub fn witnesses(&self) -> Vec<Connection> {
        let probes = self.probes.borrow();
        let able = probes.iter().filter_map(|probe| match probe {
            Probe::Up(connection, status, _) if status.is_serving() && status.voters > 0 => {
                Some((connection, status))
            }
            _ => None,
        });
        let count = able.clone().count() as u64;
        let suffice = able.clone().any(|(_, it)| it.is_leader() && 2 * count > it.voters)
            && choose(&probes).is_some_and(|it| it.is_leader);
        able.filter(|_| suffice).map(|(connection, _)| connection.clone()).collect()
    }

    pub fn address_of(&self, route: &Route) -> (&str, &Tls) {
        (&self.addresses[route.choice.index], &self.tls)
    }

    pub fn addresses(&self) -> &[String] {
        &self.addresses
    }

    pub fn tls(&self) -> &Tls {
        &self.tls
    }

    /// Where each voter takes clients, as the store itself lists them. Empty for one that has never started.
    pub async fn voters(&self) -> Result<Vec<String>, Unavailable> {
        let list = self.retry(ListMembers { linearizable: true }, Instant::now() + TIMEOUT).await?;
        let address = |member: &Member| {
            let url = member.client_urls.first().and_then(|url| url.split_once("://"));
            url.map(|(_, address)| address.to_owned()).unwrap_or_default()
        };
        Ok(list.members.iter().filter(|it| !it.is_learner).map(address).collect())
    }

    /// The latest status of the member in use.
    pub fn status(&self) -> Option<Status> {
        let probes = self.probes.borrow();
        let Probe::Up(_, status, _) = &probes[choose(&probes)?.index] else { return None };
        Some(status.clone())
    }

    /// The quota of each member, if it answers and has a leader.
    pub fn quotas(&self) -> Vec<Option<u64>> {
        let quota = |probe: &Probe| match probe {
            Probe::Up(_, status, _) if status.is_serving() => Some(status.quota_bytes),
            _ => None,
        };
        self.probes.borrow().iter().map(quota).collect()
    }

    /// Whether no member has a leader, and that is known from more than silence.
    pub fn is_down(&self) -> bool {
        is_down(&self.probes.borrow())
    }

    /// Asks for fresh probes and gives them a moment, before a retry.
    pub async fn pause(&self) {
        self.suspicion.send_replace(());
        sleep(RETRY_PAUSE).await;
    }

    /// The same, but it ends as soon as there is a better route than `route`.
    pub async fn pause_on(&self, route: &Route) {
        tokio::select! {
            () = self.pause() => {}
            () = self.superseded(route) => {}
        }
    }

    /// Returns when there is a better route than `route`.
    pub async fn superseded(&self, route: &Route) {
        let other = |now: &Option<Choice>| now.is_some_and(|now| now != route.choice);
        if self.choice.clone().wait_for(other).await.is_err() {
            std::future::pending().await
        }
    }

    /// Makes a call once, and gives up on it if another member proves better meanwhile.
    pub async fn attempt<C: Call>(&self, route: &Route, call: C) -> Result<C::Response, CallError> {
        let suspect = async {
            // A follower may be passing the call on to a leader that has just died.
            if route.choice.is_leader {
                sleep(SUSPECT_AFTER).await;
            }
            loop {
                self.pause().await;
            }
        };
        tokio::select! {
            biased;
            result = route.connection.call(call) => result,
            () = self.superseded(route) => Err(CallError::Uncertain("the leader changed".into())),
            never = suspect => never,
        }
    }

    /// Makes a call that is safe to repeat, until a member answers it or the deadline passes.
    pub async fn retry<C: Call + Clone>(
        &self,
        call: C,
        deadline: Instant,
    ) -> Result<C::Response, Unavailable> {
        let tries = async {
            loop {
                let route = self.route().await;
                match self.attempt(&route, call.clone()).await {
                    Err(CallError::NotTaken(_) | CallError::Uncertain(_)) => {
                        self.pause_on(&route).await
                    }
                    result => return result.map_err(|error| Unavailable(error.to_string())),
                }
            }
        };
        timeout_at(deadline, tries).await.unwrap_or_else(|_| Err(self.unavailable()))
    }

    /// Says what is wrong with each member.
    pub fn unavailable(&self) -> Unavailable {
        let probes = self.probes.borrow();
        let members = self.addresses.iter().zip(probes.iter()).map(|(address, probe)| {
            let problem = describe(address, probe).problem;
            format!("{address}: {}", problem.as_deref().unwrap_or("no answer in time"))
        });
        Unavailable(members.collect::<Vec<_>>().join("; "))
    }

    pub async fn members(&self) -> Vec<MemberStatus> {
        let known = self.probes.borrow().clone();
        let ask = async |(address, last): (&String, Probe)| {
            let probe = probe(address, &self.tls, last, &mut RoundTrips::default()).await;
            let (mut member, mut vitals) = (describe(address, &probe), None);
            if let Probe::Down(_) = probe
                && let Ok(Ok(waits_for)) =
                    timeout(CONNECT_TIMEOUT, tell(address, &self.tls, &Testimony::default())).await
            {
                member.problem = Some(waits_for);
            }
            // One whose disk hangs goes on naming its last leader, which may be itself.
            if let (Probe::Up(connection, _, _), true) = (&probe, member.healthy) {
                let asked = timeout(STATUS_TIMEOUT, connection.call(GetVitals {})).await;
                vitals = asked.ok().and_then(Result::ok);
                let read = connection.call(ListMembers { linearizable: true });
                if !matches!(timeout(READ_TIMEOUT, read).await, Ok(Ok(_))) {
                    (member.healthy, member.leader) = (false, false);
                    member.problem = Some("names a leader but answers no read".into());
                }
            }
            (member, vitals)
        };
        blame_slow_disks(join_all(self.addresses.iter().zip(known).map(ask)).await)
    }
}

/// Names each member whose disk is far slower than another's.
fn blame_slow_disks(members: Vec<(MemberStatus, Option<Vitals>)>) -> Vec<MemberStatus> {
    let all = Vec::from_iter(members.iter().filter_map(|(_, vitals)| *vitals));
    let blame = |(mut member, vitals): (MemberStatus, Option<Vitals>)| {
        let is_slow = |own: &Vitals| all.iter().any(|other| own.has_far_slower_disk_than(other));
        if let Some(Vitals { sync_us, syncs, .. }) = vitals.filter(is_slow) {
            let ms = sync_us / syncs.max(1) / 1_000;
            member.problem = Some(format!("its disk is slow: a sync takes {ms} ms"));
        }
        member
    };
    members.into_iter().map(blame).collect()
}

/// A near member's refusal comes before the others' handshakes are over, so each must have been tried.
fn is_down(probes: &[Probe]) -> bool {
    let is_pending = probes.iter().any(|probe| matches!(probe, Probe::Pending));
    !is_pending && choose(probes).is_none() && probes.iter().any(|it| !matches!(it, Probe::Silent))
}

fn choose(probes: &[Probe]) -> Option<Choice> {
    let serving = probes.iter().enumerate().filter_map(|(index, probe)| match probe {
        Probe::Up(_, status, round_trip) if status.is_serving() => {
            Some((Choice { term: status.term, is_leader: status.is_leader(), index }, *round_trip))
        }
        _ => None,
    });
    let quickest = serving.clone().map(|(_, round_trip)| round_trip).min()?;
    let is_quick = |round_trip| round_trip < SUSPECT_AFTER || round_trip < QUICKER * quickest;
    let ranked = serving.map(|(choice, round_trip)| (choice.term, is_quick(round_trip), choice));
    ranked.max().map(|(.., choice)| choice)
}

async fn keep_probing(
    address: String,
    tls: Tls,
    mut suspicion: watch::Receiver<()>,
    report: impl Fn(Probe),
) {
    let (mut last, mut round_trips) = (Probe::Pending, RoundTrips::default());
    // It outlasts other probes: HTTP/2 ends a connection on which many answers come for calls that were given up.
    let mut election = pin!(Fuse::terminated());
    loop {
        suspicion.mark_unchanged();
        let was_unfit = matches!(last, Probe::Unfit(_));
        last = probe(&address, &tls, last, &mut round_trips).await;
        if let (Probe::Unfit(reason), false) = (&last, was_unfit) {
            tracing::debug!(address, "not using this store member: {reason}");
        }
        report(last.clone());
        match &last {
            Probe::Up(connection, status, _) if election.is_terminated() => {
                election.set(await_term(connection.clone(), status.term).fuse());
            }
            Probe::Up(..) => {}
            _ => election.set(Fuse::terminated()),
        }
        let pause = async {
            sleep(MIN_PROBE_INTERVAL).await;
            let _ = timeout(IDLE_PROBE_INTERVAL, suspicion.changed()).await;
        };
        tokio::select! { () = pause => {}, () = &mut election => {} }
    }
}

/// Ends when the member should be probed again. A member that does not know the call never ends it.
async fn await_term(connection: Connection, after: u64) {
    if connection.call(AwaitTerm { after }).await.is_err() {
        connection.closed().await;
    }
}

/// A connection that failed a probe is dropped: after a partition, a new one is quicker than
/// waiting for TCP to back off. A new one must pass large packets, or the next large write would block it again.
async fn probe(address: &str, tls: &Tls, last: Probe, round_trips: &mut RoundTrips) -> Probe {
    let began = Instant::now();
    let (connection, expected, is_new) = match last {
        Probe::Up(connection, ..) => (connection, round_trips.latest(), false),
        _ => match timeout_awake(CONNECT_TIMEOUT, Connection::open(address, tls)).await {
            Some(Ok(connection)) => (connection, began.elapsed(), true),
            Some(Err(error @ ConnectError::Tls(_))) => return Probe::Unfit(error.to_string()),
            Some(Err(error)) => return Probe::Down(error.to_string()),
            None => return Probe::Silent,
        },
    };
    let asked_at = Instant::now();
    let echo = OptionFuture::from(is_new.then(|| connection.call(Echo::LARGE)));
    let ask = async { tokio::join!(connection.call(GetStatus {}), echo).0 };
    let patience = (3 * expected).clamp(STATUS_TIMEOUT, MAX_STATUS_TIMEOUT);
    match timeout_awake(patience, ask).await {
        Some(Ok(status)) => match check_release(&status.version) {
            Ok(()) => Probe::Up(connection, status, round_trips.add(asked_at.elapsed())),
            Err(reason) => Probe::Unfit(reason),
        },
        Some(Err(error)) => Probe::Down(error.to_string()),
        None => Probe::Silent,
    }
}

fn describe(address: &str, probe: &Probe) -> MemberStatus {
    let unknown = MemberStatus { address: address.into(), ..MemberStatus::default() };
    match probe {
        Probe::Pending | Probe::Silent => {
            MemberStatus { problem: Some("no answer".into()), ..unknown }
        }
        Probe::Down(reason) | Probe::Unfit(reason) => {
            MemberStatus { problem: Some(reason.clone()), ..unknown }
        }
        Probe::Up(_, status, _) => MemberStatus {
            healthy: status.is_serving(),
            leader: status.is_leader(),
            version: status.version.clone(),
            applied_index: status.applied_index,
            size_bytes: status.size_bytes,
            problem: match status.is_learner {
                true => Some("catching up as a learner".into()),
                false => status.errors.first().cloned(),
            },
            ..unknown
        },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_members_refusal_does_not_show_the_store_down_before_the_others_were_tried() {
        let beside = |other: Probe| is_down(&[Probe::Down("refused".into()), other.clone(), other]);
        assert_eq!([Probe::Pending, Probe::Silent].map(beside), [false, true]);
        assert!(!is_down(&[Probe::Silent, Probe::Silent]));
    }
}
