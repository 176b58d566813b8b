//! What a host has heard from [witnesses](crate::witness), and what it says as one.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
};

use meshgate_model::{
    Epoch, GivenUp, GivenUpList, HostId, HostRef, Id, ObjectRef, Port, Revision, Revocations,
    TenantId, Version,
};
use meshgate_schema::Message;
use meshgate_wire::tunnel::{Header, PairKeys};

use super::{
    config::Config,
    heard::Heard,
    queue::Wait,
    repeats::Repeats,
    roll_call::RollCalls,
    verdict::{SideEffect, Verdict},
};
use crate::{
    DropReason,
    ports::LocalPorts,
    tables::Tenant,
    time::{Millis, Time},
    witness::{Absent, Inquiry, Objection, TELLING_GAP, Testimony, WitnessMessage, telling_delay},
};

/// A host whose config has not been current for this long tells the gateways what it knows of released
/// addresses. One of them may be back on a disk from before this host had a VM.
const QUIET: Millis = Millis(1_300);

#[derive(Debug, Default)]
pub struct Witnesses {
    /// `None` until the host has been told what its own log knows. It asks nobody before that.
    released: Option<Revision>,
    /// The same from the gateways, while no relay is current. The host only passes it back to them.
    hearsay: Revision,
    /// See [`Revocations::given_up`].
    given_up: GivenUpList,
    /// While a rebooted agent waits for a relay, it says that its log knows nothing. It has said more since.
    knows_its_log: bool,
    /// `None` while it has yet to list whom to ask.
    inquiry: Option<Inquiry>,
    heard: BTreeMap<TenantId, Heard>,
    roll_calls: RollCalls,
    repeats: Repeats,
    has_unsaved_note: bool,
    /// The epochs of [`PairKeys::earlier`] and [`PairKeys::latest`] in the last note.
    noted_epochs: [Option<Epoch>; 2],
    /// Once set it stays, although further witnesses may be asked.
    has_heard_all: bool,
    /// When it next tells the gateways, but for a [`telling_delay`], and whether it has done so in this outage.
    tell_at: Time,
    has_told: bool,
    /// The epoch of its config.
    epoch: Epoch,
    /// These have left this host's keys behind, so nobody can say what else it has missed.
    objectors: BTreeSet<HostId>,
    is_objection_proved: bool,
    /// These still have its keys.
    answered: BTreeSet<HostId>,
}

pub fn lasting_note(keys: &PairKeys) -> Option<Vec<u8>> {
    keys.earlier.as_ref().or(keys.latest()).map(|_| signed_part(keys).encode())
}

fn signed_part(keys: &PairKeys) -> Testimony {
    let (earlier, latest) = (keys.earlier.clone(), keys.latest().cloned());
    Testimony { earlier, latest, ..Testimony::default() }
}

impl Witnesses {
    pub fn take_unsaved_note(&mut self, keys: &PairKeys) -> Option<Vec<u8>> {
        let epochs = [keys.earlier.as_ref(), keys.latest()].map(|it| Some(it?.epoch));
        self.has_unsaved_note |= std::mem::replace(&mut self.noted_epochs, epochs) != epochs;
        std::mem::take(&mut self.has_unsaved_note).then(|| {
            let tenants = self.heard.iter().map(|(&tenant, heard)| heard.note(tenant)).collect();
            Testimony { released: self.hearsay, tenants, ..signed_part(keys) }.encode()
        })
    }

    pub fn recall(&mut self, note: &[u8], keys: &mut PairKeys) {
        let Testimony { released, tenants, earlier, latest, .. } =
            Testimony::decode(note).unwrap_or_default();
        (self.hearsay, keys.earlier, keys.recalled) = (released, earlier, latest);
        self.heard = tenants.into_iter().map(|it| (it.tenant, Heard::from_note(it))).collect();
    }

    /// A tenant has come, whose hosts have not been asked.
    pub fn begin_again(&mut self) {
        (self.inquiry, self.has_heard_all) = (None, false);
    }

    /// The fleet's keys may have changed. Whoever still objects will say so again.
    pub fn forget_objections(&mut self) {
        (self.objectors, self.answered, self.is_objection_proved) = Default::default();
    }

    pub fn note_sent(&mut self, witness: HostId, datagram: &[u8]) {
        self.inquiry.iter_mut().for_each(|inquiry| inquiry.note_sent(witness, datagram));
    }

    /// Returns whether the datagram is a witness's objection. `keys` are this host's.
    pub fn take_objection(&mut self, datagram: &[u8], keys: &PairKeys) -> bool {
        let found = self.inquiry.as_mut().and_then(|inquiry| inquiry.objection_in(datagram, keys));
        let Some((witness, objection)) = found else { return false };
        if (objection.released.epoch(), objection.key) > (self.epoch, keys.number) {
            self.is_objection_proved |= objection.is_proved;
            self.objectors.insert(witness);
        }
        true
    }

    pub fn heard_relay(&mut self, stale: Millis, now: Time) {
        self.tell_at = self.tell_at.max(now + QUIET.saturating_sub(stale));
        if stale < QUIET {
            self.has_unsaved_note |= self.hearsay > Revision::ZERO;
            (self.hearsay, self.has_told) = (Revision::ZERO, false);
        }
    }
}

impl Config {
    pub fn learn_revocations(&mut self, news: &Revocations) {
        self.witnesses.released = self.witnesses.released.max(Some(news.released));
        self.witnesses.given_up.extend(news.given_up.iter().copied());
        self.witnesses.given_up.forget_up_to(self.released());
        self.witnesses.knows_its_log |= news.revision > Revision::ZERO || !news.given_up.is_empty();
        self.witnesses.epoch = news.revision.epoch();
        for (id, revoked) in &news.revoked {
            if let Some(tenant) = self.tenants.get_mut(id) {
                tenant.known_revoked = Some(*revoked);
            }
        }
        for (id, deleted) in &news.deleted_rules {
            self.tenants
                .get_mut(id)
                .into_iter()
                .for_each(|it| it.deleted_rules.clone_from(deleted));
        }
    }

    /// The store has confirmed the config.
    pub fn dismiss_witnesses(&mut self) {
        self.witnesses.has_unsaved_note |= !self.witnesses.heard.is_empty();
        (self.witnesses.inquiry, self.witnesses.heard, self.witnesses.roll_calls) =
            Default::default();
        self.witnesses.repeats = Repeats::default();
        self.witnesses.forget_objections();
        for (_, tenant) in self.tenants.iter_mut() {
            tenant.rules.resume_all();
            tenant.ports.resume_all();
            tenant.lost_routes = Vec::new();
        }
    }

    /// Call it whenever a tenant's rules, or what witnesses have said of them, may have changed.
    pub fn suspend_deleted_rules(&mut self, id: TenantId) {
        if let Some((heard, tenant)) = self.witnesses.heard.get(&id).zip(self.tenants.get_mut(&id))
        {
            heard.withhold(tenant, self.witnesses.roll_calls.complete_up_to(id));
        }
    }

    pub fn released(&self) -> Revision {
        self.witnesses.released.unwrap_or_default()
    }

    pub fn consults_witnesses(&self) -> bool {
        !self.is_current && self.witnesses.released.is_some() && self.id().is_some()
    }

    /// Whether a relay has said that a restore has erased this host.
    pub fn is_erased(&self) -> bool {
        self.witnesses.epoch < self.released().epoch()
    }

    /// Whether a witness knows that the tenant has taken something away since the version held.
    pub fn lacks_revocation(&self, id: TenantId) -> bool {
        let heard = self.witnesses.heard.get(&id).zip(self.tenant(id));
        self.is_vetoed(id) || heard.is_some_and(|(heard, tenant)| heard.revoked > tenant.version)
    }

    /// The same, if it cannot say what. The tenant then carries nothing here.
    pub fn is_vetoed(&self, id: TenantId) -> bool {
        let Witnesses { objectors, is_objection_proved, answered, inquiry, .. } = &self.witnesses;
        let may_be_proved =
            *is_objection_proved || inquiry.as_ref().is_some_and(Inquiry::is_swamped);
        let heard = self.witnesses.heard.get(&id).zip(self.tenant(id));
        heard.is_some_and(|(heard, tenant)| tenant.version < heard.veto())
            || Objection::are_credible(may_be_proved, objectors.len(), answered.len())
    }

    /// Whether a port carries nothing because of what witnesses have said.
    pub fn is_closed(&self, port: ObjectRef) -> bool {
        self.is_vetoed(port.tenant)
            || self.tenant(port.tenant).is_some_and(|it| it.ports.is_closed(port.id))
    }

    /// The verdict on a port's packet, if the config may be too old to give one. `sender` is the agent that
    /// it came from, if another, with the version that it was sent under.
    #[inline]
    pub fn doubt(
        &self,
        port: ObjectRef,
        sender: Option<(HostRef, Version)>,
        effects: &mut Vec<SideEffect>,
    ) -> Option<Verdict> {
        if !self.consults_witnesses() {
            return None;
        }
        if self.is_closed(port) {
            return Some(DropReason::Outdated.into());
        }
        let heard = self.witnesses.heard.get(&port.tenant).map(|heard| heard.version);
        let held = self.tenant(port.tenant).map(|tenant| tenant.version);
        let ahead = sender.filter(|(_, version)| Some(*version) > heard.max(held));
        // Only a gateway may have given that version so far, and a host knows more of it.
        let knows_ports = |&(from, version): &(HostRef, Version)| {
            Some(version) > held
                && !self.is_gateway(from.id)
                && self.witnesses.roll_calls.wants(port.tenant, from.id, version)
        };
        let asked = ahead.or(sender.filter(knows_ports));
        effects.extend(asked.map(|(witness, _)| SideEffect::AskWitness(witness, port.tenant)));
        let awaits =
            !self.has_heard_all_witnesses() || self.witnesses.roll_calls.awaits(port.tenant);
        (ahead.is_some() || awaits).then_some(Verdict::Defer(
            Wait::Witness,
            port,
            DropReason::Outdated,
        ))
    }

    fn is_gateway(&self, agent: HostId) -> bool {
        agent.is_gateways() || self.fleet.gateways.contains_key(&agent)
    }

    pub fn has_heard_all_witnesses(&self) -> bool {
        self.witnesses.has_heard_all
    }

    /// Notes that a witness is being asked about a tenant.
    pub fn expect_testimony(&mut self, witness: HostRef, tenant: TenantId) {
        self.witnesses.inquiry.iter_mut().for_each(|inquiry| inquiry.add(witness, tenant));
    }

    pub fn question(&self, tenants: Vec<TenantId>, before: Option<Id>) -> WitnessMessage {
        let held = |id: &TenantId| self.tenant(*id).map(|it| it.version).unwrap_or_default();
        WitnessMessage::Question { held: tenants.iter().map(held).collect(), tenants, before }
    }

    pub fn testify(&self, asked: (&[TenantId], &[Version]), before: Option<Id>) -> WitnessMessage {
        let mut answer =
            WitnessMessage::answer(self.released().max(self.witnesses.hearsay), asked, |id| {
                let tenant = self.tenant(id)?;
                // The asker may not reach the witness that this host has heard.
                let heard = self.witnesses.heard.get(&id);
                let (revoked, lost) = match heard.filter(|it| it.revoked > tenant.version) {
                    Some(heard) => (heard.revoked, Cow::Owned(heard.passed_on(tenant))),
                    None => (tenant.revoked(), Cow::Borrowed(&tenant.deleted_rules)),
                };
                let absent = heard.map(|it| it.absent_passed_on(before)).unwrap_or_default();
                Some((tenant.version, revoked, lost, absent, knows_all_ports(tenant)))
            });
        // Gateways ask about no tenant, so there is room.
        if let WitnessMessage::Answer(it) = &mut answer
            && matches!(asked.0, [] | [TenantId::FLEET])
        {
            it.name(self.witnesses.given_up.iter(), None);
        }
        answer
    }

    /// It gives no page before it has been told what its log knows. An empty one would end the list.
    pub fn name_given_up(&self, after: GivenUp) -> Option<WitnessMessage> {
        let released = self.witnesses.released.filter(|_| self.witnesses.knows_its_log)?;
        let released = released.max(self.witnesses.hearsay);
        let mut page = Testimony { released, ..Testimony::default() };
        page.name(self.witnesses.given_up.iter(), Some(after));
        Some(WitnessMessage::Answer(page))
    }

    pub fn answer_roll_call(&self, id: TenantId, ports: &[Id]) -> WitnessMessage {
        let tenant = self.tenant(id).filter(|it| knows_all_ports(it));
        let has = |port| tenant.is_none_or(|it| it.ports.get(port).is_some());
        WitnessMessage::absent(id, tenant.map_or(Version::ZERO, |it| it.version), ports, has)
    }

    /// Returns whether packets may now pass.
    pub fn hear_roll_call(&mut self, witness: HostId, said: &Absent) -> bool {
        let Witnesses { roll_calls, heard, has_unsaved_note, repeats, .. } = &mut self.witnesses;
        repeats.lower(witness, said.tenant, said.version);
        let Some(absent) = roll_calls.hear(witness, said) else { return false };
        *has_unsaved_note |= !absent.is_empty();
        heard.entry(said.tenant).or_default().absent.extend(absent);
        self.suspend_deleted_rules(said.tenant);
        self.has_heard_all_witnesses() && !self.witnesses.roll_calls.awaits(said.tenant)
    }

    /// Takes what a witness says of the tenants that it was asked about. Returns whether packets may now pass.
    pub fn hear_witness(
        &mut self,
        from: HostRef,
        testimony: &Testimony,
        local: &LocalPorts,
    ) -> bool {
        let (witness, is_gateway) = (from.id, self.fleet.gateways.contains_key(&from.id));
        self.witnesses.objectors.remove(&witness);
        let is_news = testimony.released > self.released().max(self.witnesses.hearsay);
        if is_news && is_gateway {
            (self.witnesses.hearsay, self.witnesses.has_unsaved_note) = (testimony.released, true);
        }
        let Witnesses {
            inquiry: Some(inquiry),
            heard,
            has_heard_all,
            has_unsaved_note,
            roll_calls,
            repeats,
            ..
        } = &mut self.witnesses
        else {
            return false;
        };
        let mut is_news = false;
        let is_gateway = is_gateway || witness.is_gateways();
        for it in &testimony.tenants {
            let was_open = inquiry.close(witness, it.tenant);
            if was_open && !is_gateway {
                repeats.add(from, it.tenant);
            }
            let Some(has_risen) = repeats.hear(witness, it).or(was_open.then_some(false)) else {
                continue;
            };
            let tenant = self.tenants.get(&it.tenant);
            let (held, heard) = (
                tenant.map_or(Version::ZERO, |it| it.version),
                heard.entry(it.tenant).or_default(),
            );
            let is_held = |id: &&Id| tenant.is_some_and(|it| it.ports.get(**id).is_some());
            for &port in it.absent.iter().filter(is_held) {
                *has_unsaved_note |= heard.absent.insert(port);
            }
            // A repeat with no other news must begin no roll call, and bring no veto.
            let knows_ports =
                has_risen && it.version > held && roll_calls.wants(it.tenant, witness, it.version);
            if !(was_open || knows_ports || heard.lacks_loss_in(it, held)) {
                continue;
            }
            repeats.count(witness, it);
            *has_unsaved_note |= it.revoked > held || it.version > held.max(heard.version);
            heard.add(it, held);
            is_news = true;
            if let Some(tenant) = tenant.filter(|_| it.version > held && heard.unexplained <= held)
            {
                let ports = || match is_gateway {
                    true if heard.has_lost_default_route(held) => Vec::new(),
                    true => ports_with_ranges(local, it.tenant),
                    false => tenant.ports.iter().map(|port| port.id()).collect(),
                };
                roll_calls.begin(it.tenant, (from, is_gateway, it.version), ports);
            }
        }
        *has_heard_all |= inquiry.has_heard_all();
        let may_pass = is_news && *has_heard_all;
        self.witnesses.answered.insert(witness);
        testimony.tenants.iter().for_each(|it| self.suspend_deleted_rules(it.tenant));
        may_pass
    }

    /// When [`poll_witnesses`](Self::poll_witnesses) has something to do.
    #[inline]
    pub fn witnesses_due(&self) -> Time {
        let inquiry = &self.witnesses.inquiry;
        let asks = match self.consults_witnesses() {
            true => inquiry
                .as_ref()
                .map_or(Time::ZERO, Inquiry::due)
                .min(self.witnesses.roll_calls.due())
                .min(self.witnesses.repeats.due()),
            false => Time::NEVER,
        };
        if self.witnesses.released.is_some() { asks.min(self.telling_due()) } else { asks }
    }

    /// The hosts of a large fleet begin at different times. A rebooted gateway waits for as long as the
    /// gateways on its disk call for, so only those count that every disk lists.
    #[inline]
    fn telling_due(&self) -> Time {
        let delay = telling_delay(self.fleet.founders);
        let phase = self.id().filter(|_| !self.witnesses.has_told);
        let phase = phase.and_then(|id| id.0.checked_rem(delay.0)).unwrap_or(0);
        self.witnesses.tell_at + delay + Millis(phase)
    }

    /// The messages to send now.
    pub fn poll_witnesses(&mut self, now: Time) -> Vec<(HostRef, WitnessMessage)> {
        let mut messages = Vec::new();
        if self.consults_witnesses() {
            let mut inquiry =
                self.witnesses.inquiry.take().unwrap_or_else(|| self.list_witnesses());
            messages = inquiry.poll(now);
            for (_, message) in &mut messages {
                if let WitnessMessage::Question { tenants, .. } = message {
                    *message = self.question(std::mem::take(tenants), None);
                }
            }
            self.witnesses.has_heard_all |= inquiry.has_heard_all();
            for (witness, tenant) in self.witnesses.roll_calls.poll(now, &mut messages) {
                inquiry.add(witness, tenant);
            }
            self.witnesses.inquiry = Some(inquiry);
            let repeat = self.id().and_then(|me| self.witnesses.repeats.poll(me, now));
            if let Some((witness, tenant, before)) = repeat {
                messages.push((witness, self.question(vec![tenant], before)));
            }
        }
        if self.witnesses.released.is_some() && self.telling_due() <= now {
            (self.witnesses.tell_at, self.witnesses.has_told) = (now + TELLING_GAP, true);
            messages
                .extend(self.gateways().map(|gateway| (gateway, self.testify((&[], &[]), None))));
        }
        messages
    }

    fn gateways(&self) -> impl Iterator<Item = HostRef> {
        self.fleet.gateways.iter().map(|(&id, &tunnel)| HostRef { id, tunnel })
    }

    /// For each tenant, every gateway and each of its other hosts.
    fn list_witnesses(&self) -> Inquiry {
        let mut inquiry = Inquiry::default();
        for (&id, tenant) in self.tenants.iter().filter(|(_, tenant)| !tenant.left) {
            let hosts =
                tenant.ports.iter().filter_map(|port| Some(port.binding(&self.hosts)?.host));
            for witness in hosts.chain(self.gateways()).filter(|it| Some(it.id) != self.id()) {
                inquiry.add(witness, id);
            }
        }
        inquiry
    }

    /// Whether the sender of this header lacked a change that took a permission away, even one that only a witness has.
    #[inline]
    pub fn has_revoked_since(&self, header: &Header) -> bool {
        self.tenant(header.tenant).is_some_and(|tenant| header.version < tenant.revoked())
            || self
                .witnesses
                .heard
                .get(&header.tenant)
                .is_some_and(|it| header.version < it.revoked)
    }
}

fn knows_all_ports(tenant: &Tenant) -> bool {
    !tenant.left && tenant.unreadable.is_empty()
}

/// The tenant's ports on this host that a gateway holds for as long as they are in use.
fn ports_with_ranges(local: &LocalPorts, tenant: TenantId) -> Vec<Id> {
    let has_ranges = |port: &Port| port.detail.as_ref().is_some_and(|it| !it.ranges.is_empty());
    let own = local.iter().filter(|it| it.id().tenant == tenant);
    own.filter(|it| it.config.as_ref().is_some_and(has_ranges)).map(|it| it.id().id).collect()
}

#[cfg(test)]
mod tests {
    use meshgate_model::HostRole;
    use meshgate_testkit::agent_record;
    use meshgate_wire::stream::{Update, UpdateKind, put_entry};

    use super::*;
    use crate::{Settings, witness::TenantTestimony};

    /// When a host tells the gateways in the 20 s after its last current config, at 1 s.
    fn tellings(id: u64, founders: u64, gateways: u64) -> Vec<u64> {
        let mut config = Config::new(Settings { name: "a".into(), seed: 0 });
        let tunnel = ([127, 0, 0, 1], 1).into();
        let mut entries = Vec::new();
        for n in 0..gateways {
            let id = HostId((9_000 + n) | if n < founders { HostId::FOUNDER_BIT } else { 0 });
            let (id, record) = agent_record("g", HostRole::Gateway, HostRef { id, tunnel });
            put_entry(&mut entries, id, Some(&record));
        }
        let (tenant, kind, version) = (TenantId::FLEET, UpdateKind::Snapshot, Version(1));
        let update = Update { tenant, kind, version, entries: &entries };
        config.fleet.apply(&update, "a", &mut PairKeys::new(1));
        config.fleet.me = Some(HostRef { id: HostId(id), tunnel });
        config.learn_revocations(&Revocations { released: Revision(5), ..Revocations::default() });
        config.witnesses.heard_relay(Millis::ZERO, Time(1_000));
        (0..20_000).filter(|ms| !config.poll_witnesses(Time(1_000 + ms)).is_empty()).collect()
    }

    /// For how long a rebooted gateway waits for strangers, if its disk lists so many gateways.
    fn patience(gateways: u64) -> Time {
        let (mut inquiry, mut waited) = (Inquiry::of_gateway(gateways as usize), Time::ZERO);
        while !inquiry.has_waited_for_strangers() {
            waited = inquiry.due();
            inquiry.poll(waited);
        }
        waited
    }

    #[test]
    fn a_gateway_whose_old_disk_lists_few_gateways_waits_for_the_hosts_of_a_grown_fleet() {
        for (founders, listed) in [(0, 1), (2, 2), (8, 8), (8, 9), (9, 9), (12, 14)] {
            let (told, waited) = (tellings(1_499, founders, 16), patience(listed));
            assert!(told[0] < 750 + waited.0, "{listed}: {told:?}");
            assert!(told.windows(3).all(|it| it[2] - it[0] <= waited.0), "{listed}: {told:?}");
        }
    }

    #[test]
    fn a_large_fleet_does_not_swamp_its_gateways_and_a_rebooted_one_waits_for_every_host() {
        for (gateways, id) in [2, 8, 9, 16, 64].into_iter().flat_map(|n| [(n, 1), (n, 1_499)]) {
            let (told, waited) = (tellings(id, gateways, gateways), patience(gateways));
            // It has waited 750 ms for a relay before that.
            assert!(told[0] < 750 + waited.0, "{gateways} gateways: {told:?}");
            assert!(told.windows(3).all(|it| it[2] - it[0] <= waited.0), "{gateways}: {told:?}");
            assert!(gateways < 16 || told[0] > 2_500 && told.len() <= 10, "{gateways}: {told:?}");
        }
    }

    #[test]
    fn the_longest_list_of_given_up_addresses_fits_in_a_packet() {
        let revision = Revision(u64::MAX);
        let (tenant, version) = (TenantId(u64::MAX), Version(u64::MAX));
        let ports = |address| GivenUp::ports(revision, address, (u16::MAX, u16::MAX)).by(tenant);
        let forged = GivenUp { below: Some((tenant, version)), ..ports([255; 16].into()) };
        let first = GivenUp { revision: Revision(u64::MAX - 1), ..forged };
        for it in [ports([255; 4].into()), GivenUp::unseen(revision, tenant, version), forged] {
            let fleet = TenantTestimony { version, revoked: version, ..TenantTestimony::default() };
            let mut page = Testimony {
                released: Revision(u64::MAX - 1),
                tenants: vec![fleet],
                unread: revision,
                unread_of: Some(HostId(u64::MAX)),
                unread_gateways: vec![(HostId(u64::MAX), revision); Testimony::GATEWAYS],
                unread_hops: vec![7; Testimony::GATEWAYS],
                ..Testimony::default()
            };
            page.name([it; 100].iter(), Some(first));
            assert!(page.given_up.len() > 10 && page.more.is_some());
            assert!(WitnessMessage::Answer(page).encode().len() < 1_200);
        }
    }
}
