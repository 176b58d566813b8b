//! A chooser picks only a member that has a weight and passes its checks, by those weights. A flow of datagrams keeps its member.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddrV4,
    ops::Range,
};

use meshgate_model::{Id, Member, ObjectRef, Version};
use meshgate_sync::timing::Now;
use rand::{SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::{config, tenant_of};
use crate::{
    Coverage,
    checks::{Verdict, require},
    scenario::{Fault, Node, Scenario, ms},
    workload::{Connection, Guests, History, Party, Protocol, Sent, State, Step},
};

/// The workload's monitors check this often, wait as long for an answer, and take one failure for a verdict.
const CHECK_GAP: Now = ms(1_000);
/// The documents' own allowance.
const HEALTH_SLACK: Now = ms(100);
/// Three messages take no longer while the underlay is calm.
const FLIGHT: Now = ms(10);
/// No flow of datagrams times out sooner.
const LEAST_IDLE: Now = ms(25_000);

/// A packet that an agent with this version has given a member.
pub struct Choice<'a> {
    pub member: Id,
    pub version: Version,
    pub sent: Sent,
    pub connection: &'a Connection,
    pub all: &'a [Connection],
}

type SocketKey = (Protocol, Party, SocketAddrV4, SocketAddrV4);

/// When a VM last passed a check, and when it has refused one since.
type Checked = (Now, Option<Now>);

fn key(it: &Connection) -> SocketKey {
    (it.protocol, it.client, it.from, it.to)
}

/// All that a client's socket has sent to a balancer.
struct Socket {
    opened_at: Now,
    /// The oldest version that may have picked for it.
    since: Version,
    /// Each with its port. A member keeps its flows if it is made again, or if another port gets its address.
    chosen: BTreeSet<(Id, Option<Id>)>,
    /// How many of those were new to it.
    picks: usize,
    holder: Option<Holder>,
    /// The members that have been that.
    holders: BTreeSet<Id>,
}

/// The member at which a socket's datagrams arrive.
#[derive(Clone, Copy, Debug)]
struct Holder {
    member: Id,
    /// What its host held at the first of them.
    since: Version,
    last_at: Now,
    /// When its guest last got one. A stale host may write to the device of a life that has ended.
    read_at: Now,
    /// When the client of the latest had booted.
    booted_at: Now,
}

#[derive(Default)]
pub struct Choices {
    sockets: BTreeMap<SocketKey, Socket>,
    /// For each VM.
    checks: BTreeMap<(ObjectRef, Protocol), Checked>,
    /// The same for each agent that has checked it. A stale one goes by its own checks after the guest has left.
    verdicts: BTreeMap<(ObjectRef, Protocol), BTreeMap<usize, Checked>>,
    /// For each VM: when it last left a check for datagrams unanswered. Any frame of its guest then passes that.
    unanswered: BTreeMap<ObjectRef, Now>,
    /// Since when each has passed all checks for datagrams, without a gap.
    well_since: BTreeMap<ObjectRef, Now>,
}

/// Whether agents have heard each other at once in all of that time. A gateway may have been down.
fn were_all_heard(scenario: &Scenario, span: Range<Now>) -> bool {
    !scenario.faults.iter().any(|episode| {
        let lingers = match &episode.fault {
            Fault::Delay(most)
            | Fault::Straggle(most)
            | Fault::FullLinks(most)
            | Fault::SlowLink(_, most) => 3 * most,
            Fault::Lose(_) => 300,
            Fault::Kill(Node::Agent(agent), _) if !scenario.fleet.is_gateway(*agent) => 300,
            Fault::Pause(Node::Agent(_)) | Fault::Backlog(_) => 0,
            Fault::Cut(pairs)
                if pairs.iter().any(|it| matches!(it, (Node::Agent(_), Node::Agent(_)))) =>
            {
                300
            }
            _ => return false,
        };
        episode.during.start <= span.end && span.start <= episode.during.end + ms(lingers)
    })
}

/// One run has too few picks to judge their shares. So each is counted beside a fair draw, and a sweep compares the two.
fn count_heavy_picks(
    chosen: &Member,
    takers: &[(Id, &Member)],
    seed: usize,
    coverage: &mut Coverage,
) {
    let weights = Vec::from_iter(takers.iter().map(|it| it.1.weight));
    let mut random = SmallRng::seed_from_u64(seed as u64 ^ chosen.pool.0 << 20);
    let fair = weights.choose_weighted(&mut random, |&it| u32::from(it)).ok();
    for (weight, case) in [
        (Some(&chosen.weight), "balancer: the heaviest member is picked"),
        (fair, "balancer: the heaviest member wins a fair draw"),
    ] {
        if weight == weights.iter().max() && weight != weights.iter().min() {
            coverage.count(case);
        }
    }
}

fn note_check<K: Ord>(all: &mut BTreeMap<K, Checked>, key: K, has_passed: bool, now: Now) {
    match all.get_mut(&key) {
        _ if has_passed => _ = all.insert(key, (now, None)),
        Some((_, refused_at)) => _ = refused_at.get_or_insert(now),
        None => {}
    }
}

impl Choices {
    pub fn left_unanswered(&mut self, vm: ObjectRef, now: Now) {
        self.unanswered.insert(vm, now);
    }

    pub fn checked(&mut self, vm: (ObjectRef, Protocol), agent: usize, has_passed: bool, now: Now) {
        note_check(self.verdicts.entry(vm).or_default(), agent, has_passed, now);
        if vm.1 == Protocol::Udp && !self.is_well(vm.0, now) {
            self.well_since.insert(vm.0, now);
        }
        note_check(&mut self.checks, vm, has_passed, now);
    }

    fn is_well(&self, vm: ObjectRef, now: Now) -> bool {
        let last = self.checks.get(&(vm, Protocol::Udp));
        last.is_some_and(|it| it.1.is_none() && now <= it.0 + CHECK_GAP + FLIGHT)
    }

    /// Whether a monitor may have had a member out since then, for a check or for its host's silence.
    fn may_have_been_out(&self, vm: ObjectRef, scenario: &Scenario, span: Range<Now>) -> bool {
        let from = span.start.saturating_sub(3 * CHECK_GAP);
        let was_well = self.is_well(vm, span.end) && self.well_since[&vm] <= from;
        !(was_well && were_all_heard(scenario, from..span.end))
    }

    fn healthy_until(&self, vm: (ObjectRef, Protocol)) -> Option<Now> {
        let answered = self.verdicts.get(&vm).into_iter().flat_map(BTreeMap::values).map(
            |&(passed_at, refused_at)| {
                refused_at
                    .unwrap_or(Now::MAX)
                    .clamp(passed_at + CHECK_GAP, passed_at + 2 * CHECK_GAP)
            },
        );
        let unanswered = self.unanswered.get(&vm.0).filter(|_| vm.1 == Protocol::Udp);
        let unanswered = unanswered.map(|&at| at + 2 * CHECK_GAP);
        Some(answered.chain(unanswered).max()? + HEALTH_SLACK + FLIGHT)
    }

    /// A flow of datagrams outlasts its client's boot. Its host may have picked for one that got no further.
    fn socket(&mut self, &Choice { connection, all, .. }: &Choice) -> &mut Socket {
        self.sockets.entry(key(connection)).or_insert_with(|| {
            let has_its_flow =
                |it: &&Connection| it.protocol == Protocol::Udp && key(it) == key(connection);
            let first = all.iter().find(has_its_flow).unwrap_or(connection);
            Socket {
                opened_at: first.opened_at,
                since: first.since[0],
                chosen: BTreeSet::new(),
                picks: 0,
                holder: None,
                holders: BTreeSet::new(),
            }
        })
    }

    pub fn made(
        &mut self,
        choice @ &Choice { member: id, version, sent, connection, .. }: &Choice,
        (history, scenario, now): (&History, &Scenario, Now),
        coverage: &mut Coverage,
    ) -> Verdict {
        let (tenant, protocol) = (tenant_of(connection), connection.protocol);
        let state = history.at(tenant, version);
        let member = state.and_then(|it| config::serving(it, id, connection));
        let Some((state, member)) = state.zip(member) else {
            return Err(crate::Violation::new(
                "verdict",
                format!("{version} has no member {id:?} for {connection:?}"),
            ));
        };
        let socket = self.socket(choice);
        let is_known = socket.chosen.iter().any(|it| it.0 == id || it.1 == member.port)
            || protocol == Protocol::Udp && socket.has_had_its_port(choice, history);
        if !is_known && protocol == Protocol::Tcp && sent.step != Step::Open {
            return Ok(());
        }
        socket.chosen.insert((id, member.port));
        if is_known {
            return Ok(());
        }
        socket.picks += 1;
        // A host keeps its pick even if that packet gets no further. A gateway does not.
        let (since, picked_at, is_first) = match connection.client {
            Some(_) => (socket.since.min(version), socket.opened_at, false),
            None => (version, sent.at, socket.picks == 1),
        };
        let has_moved = socket.may_have_moved(connection);
        let is_monitored = config::is_monitored(state, member);
        // Under leases a chooser passes over the members of a silent host, and may come to a backup.
        let is_leased = is_monitored || config::goes_by_load(state, member);
        let may_take = |state: &State| match is_leased {
            true => config::serving(state, id, connection).is_some_and(|it| it.weight > 0),
            false => config::takers(state, protocol).iter().any(|it| it.0 == id),
        };
        let mut states = history.since(tenant, since).iter();
        let is_taker = states.any(|it| (it.version <= version || has_moved) && may_take(it));
        require!(
            is_taker,
            "verdict",
            "{member:?} takes nothing new in {version}, and got {connection:?}"
        );
        coverage.count("balancer: a pick has a weight");

        let vm = ObjectRef { tenant, id: member.port.unwrap_or_default() };
        if is_monitored && were_all_heard(scenario, picked_at.saturating_sub(2 * CHECK_GAP)..now) {
            let until = self.healthy_until((vm, protocol));
            require!(
                Some(picked_at) <= until,
                "verdict",
                "{vm:?} is out since {until:?}, and got {connection:?}"
            );
            coverage.count(match protocol {
                Protocol::Udp => "balancer: a pick for datagrams is healthy",
                _ => "balancer: a pick is healthy",
            });
        }
        if is_first && !is_leased {
            count_heavy_picks(member, &config::takers(state, protocol), sent.connection, coverage);
        }
        Ok(())
    }

    /// A client's packet has come to a member, whose host holds `version`.
    pub fn arrived(
        &mut self,
        choice @ &Choice { member, version, sent, connection, .. }: &Choice,
        (history, scenario, now): (&History, &Scenario, Now),
        (guests, is_unread): (&Guests, bool),
        coverage: &mut Coverage,
    ) -> Verdict {
        let (socket, tenant, booted_at) =
            (self.socket(choice), tenant_of(connection), connection.booted_at);
        if connection.protocol != Protocol::Udp {
            return Ok(());
        }
        // A boot ends every socket. If its host lacks the old one's flow, the next is judged by itself.
        let has_ended = |it: &Holder| {
            now >= it.last_at + LEAST_IDLE
                || it.booted_at != booted_at
                    && !connection
                        .client
                        .is_some_and(|vm| has_one_table(vm, socket.since, choice, history))
        };
        let was_holder = socket.holders.contains(&member);
        let read_at = if is_unread { Now::ZERO } else { now };
        let mut next = Holder { member, since: version, last_at: now, read_at, booted_at };
        if let Some(holder) = socket.holder.filter(|it| !has_ended(it)) {
            let states = history.since(tenant, holder.since);
            let serving = |state| config::serving(state, holder.member, connection);
            let first = states.first().and_then(|it| Some((it, serving(it)?)));
            let has_stayed = first.is_some_and(|(state, first)| {
                let vm = ObjectRef { tenant, id: first.port.unwrap_or_default() };
                states.iter().all(|it| serving(it).is_some_and(|it| it.port == first.port))
                    && (guests.stopped_at(vm) == Now::ZERO
                        || guests.stopped_at(vm) < holder.read_at
                        || has_one_table(vm, holder.since, choice, history)
                            && guests.lost_table_at(vm) < holder.last_at)
                    && !(config::is_monitored(state, first)
                        && self.may_have_been_out(vm, scenario, holder.last_at..now))
            });
            // A deletion, of a member or of its port, ends a flow only once the chooser or the member's host has it.
            let port = history
                .at(tenant, version)
                .and_then(|it| config::serving(it, member, connection)?.port);
            let lacks_it = |it: &State| {
                config::serving(it, member, connection).is_none()
                    || port.is_some_and(|port| it.port(port).is_none())
            };
            let is_deleted =
                was_holder && version < holder.since && states.first().is_some_and(lacks_it);
            // No guest can read one on a device that its own has left, so that reaches no member, first or second.
            if is_deleted || has_stayed && is_unread && member != holder.member {
                return Ok(());
            } else if has_stayed && (holder.read_at != Now::ZERO || member == holder.member) {
                require!(
                    member == holder.member,
                    "mistranslated",
                    "{sent:?} left {holder:?} for {member:?} in {connection:?}"
                );
                coverage.count(match connection.client {
                    Some(_) => "balancer: a VM's datagram keeps its member",
                    None => "balancer: the outside's datagram keeps its member",
                });
            }
            if member == holder.member {
                (next.since, next.read_at) = (holder.since, holder.read_at.max(read_at));
            }
        }
        let socket = self.socket(choice);
        socket.holder = Some(next);
        socket.holders.insert(member);
        Ok(())
    }
}

impl Socket {
    /// A guest uses a socket again only after a move or a boot.
    fn may_have_moved(&self, connection: &Connection) -> bool {
        connection.displaced_at.is_some() || connection.opened_at != self.opened_at
    }

    /// Whether a member was made again on a port that it has been sent to, before another port got that address.
    fn has_had_its_port(
        &self,
        &Choice { member, version, connection, .. }: &Choice,
        history: &History,
    ) -> bool {
        let states = history
            .since(tenant_of(connection), self.since)
            .iter()
            .take_while(|it| it.version < version);
        let ports = states.filter_map(|it| config::serving(it, member, connection)?.port);
        self.chosen.iter().any(|it| ports.clone().any(|port| it.1 == Some(port)))
    }
}

/// Whether one end of a socket's flow has been on one host ever since that version, and no table has lost that flow.
fn has_one_table(
    vm: ObjectRef,
    since: Version,
    &Choice { connection, all, .. }: &Choice,
    history: &History,
) -> bool {
    let place_in = |it: &State| it.port(vm.id).filter(|it| it.prepared.is_none())?.binding;
    let mut places = history.since(tenant_of(connection), since).iter().map(place_in);
    places.next().flatten().is_some_and(|first| places.all(|it| it == Some(first)))
        && !all.iter().any(|it| it.is_forgotten && key(it) == key(connection))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refusal_ends_only_the_verdict_of_the_agent_that_gets_it() {
        for (refused_by, until) in [(0, 1_110), (1, 2_110)] {
            let (mut choices, vm) = (Choices::default(), (ObjectRef::default(), Protocol::Tcp));
            choices.checked(vm, 0, true, ms(0));
            choices.checked(vm, refused_by, false, ms(700));
            assert_eq!(choices.healthy_until(vm), Some(ms(until)));
        }
    }
}
