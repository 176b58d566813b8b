//! What a gateway has heard from [witnesses](crate::witness), and what it says as one.

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    time::Duration,
};

use meshgate_model::{
    Epoch, GivenUp, HostId, HostRef, ObjectRef, Revision, Revocations, TenantId, Trust, Version,
};
use meshgate_schema::Message;
use meshgate_wire::tunnel::Outgoing;

use super::{
    Gateway, GatewaySink, fencing::CutNote, given_up::Losses, peering::PeerReport,
    recovery::millis, vouching::Position,
};
use crate::{
    DropReason,
    time::Time,
    witness::{Inquiry, Objection, RestoreWatch, Testimony, WitnessMessage},
};

/// An agent of the first format answers no question. One that has spoken gets so many rounds to do so.
const ROUNDS_TO_ANSWER: u32 = 4;

#[derive(Debug, Default)]
pub(super) struct Witnesses {
    /// How far its config has got. `None` until it has been told, and it asks nobody before that.
    revision: Option<Revision>,
    /// The same by another gateway that holds no more. A log of the first format lacks the revisions that changed nothing.
    level: Revision,
    /// What each other gateway has shown of that, and how far its own config has got.
    levels: BTreeMap<HostId, (Revision, Position)>,
    /// What relays have said of released addresses, and the most that a witness has.
    released: Revision,
    heard: Revision,
    /// The least epoch beyond its config that a witness has named.
    first_heard: Epoch,
    /// A host has answered, and knew of no epoch beyond its config.
    pub has_level_host: bool,
    pub losses: Losses,
    /// All gateways have had this on disk, so addresses may be given again before a relay says so.
    pub on_every_disk: Revision,
    /// The last revision that it has seen on every disk, and how far each other gateway's config had got then.
    pub agreed: (Revision, BTreeMap<HostId, Position>),
    /// The same from each [`Objection`] that stands, and the most of those.
    objections: BTreeMap<HostId, Revision>,
    objected: Revision,
    is_objection_proved: bool,
    /// `None` while it has yet to list whom to ask.
    inquiry: Option<Inquiry>,
    answered: BTreeSet<HostId>,
    /// Once set it stays, although further witnesses may be asked.
    has_heard_all: bool,
    /// How many rounds of questions it has sent since any host first spoke to it.
    rounds_in_touch: Option<u32>,
    restore_watch: RestoreWatch,
}

impl Witnesses {
    /// With what the last process had heard.
    pub fn new(note: &CutNote) -> Self {
        Self {
            heard: note.veto,
            first_heard: note.veto.epoch(),
            losses: Losses::new(note),
            ..Self::default()
        }
    }

    /// If that gateway's config has got this far, it lacks nothing up to this revision. Only its own report
    /// counts for that, since a stolen one could claim to have held less.
    pub fn agreed_with(&self, gateway: HostId) -> (Revision, Position) {
        self.agreed.1.get(&gateway).map(|&it| (self.agreed.0, it)).unwrap_or_default()
    }

    fn hear(&mut self, said: Revision, own: Epoch) {
        self.heard = self.heard.max(said);
        let later = [self.first_heard, said.epoch()].into_iter().filter(|&it| it > own);
        self.first_heard = later.min().unwrap_or_default();
    }

    /// The first and the last epoch that they have named.
    pub fn epochs(&self) -> [Epoch; 2] {
        [self.first_heard, self.heard.epoch()]
    }
}

impl Gateway {
    /// Says what the updates so far have taken away. From the first call on, the gateway consults
    /// witnesses for as long as its config is not [confirmed](Trust::Confirmed).
    pub fn learn_revocations(&mut self, news: &Revocations) {
        self.witnesses.revision = Some(news.revision);
        self.witnesses.released = self.witnesses.released.max(news.released);
        self.witnesses.losses.own.extend(news.given_up.iter().copied());
        self.witnesses.losses.own.forget_up_to(self.witnesses.released);
        self.config.hold_down.hear_of(news.released.epoch());
        for (tenant, deleted) in &news.deleted_rules {
            self.config.set_deleted_rules(*tenant, deleted);
        }
        for &(tenant, at) in &news.revoked {
            let is_of_first_format = news.without_rules.contains(&tenant);
            self.config.set_revoked(tenant, at, !is_of_first_format);
            if tenant == TenantId::FLEET {
                self.config.is_of_first_format = is_of_first_format;
            }
        }
    }

    /// Whether somebody knows of a release, or a restore, that its config lacks.
    pub fn is_vetoed(&self) -> bool {
        let Witnesses { revision, released, heard, objected, is_objection_proved, .. } =
            self.witnesses;
        let (objectors, answers) = (self.witnesses.objections.len(), self.witnesses.answered.len());
        let is_swamped = self.witnesses.inquiry.as_ref().is_some_and(Inquiry::is_swamped);
        let is_credible =
            Objection::are_credible(is_objection_proved || is_swamped, objectors, answers);
        let objected = if is_credible { objected } else { Revision::ZERO };
        revision.is_some_and(|it| it.max(self.reached()) < released.max(heard).max(objected))
    }

    /// What a witness has said under a key, if its config lacks that. It stays true when the witness is gone.
    pub(super) fn veto(&self) -> Revision {
        let Witnesses { revision, heard, .. } = self.witnesses;
        if revision.unwrap_or_default().max(self.reached()) < heard {
            heard
        } else {
            Revision::ZERO
        }
    }

    /// How far its config has got, by all accounts.
    #[inline]
    pub(super) fn revision_held(&self) -> Revision {
        self.witnesses.revision.unwrap_or_default().max(self.reached())
    }

    pub(super) fn has_answer_of(&self, witness: HostId) -> bool {
        self.witnesses.answered.contains(&witness)
    }

    fn reached(&self) -> Revision {
        self.on_disk.max(self.witnesses.level)
    }

    pub(super) fn hear_released(&mut self, released: Revision) {
        if self.trust < Trust::Confirmed {
            self.witnesses.hear(released, self.config.position.epoch);
        }
    }

    /// Takes what another gateway's report shows of this one's disk.
    pub(super) fn hear_report(&mut self, from: HostId, report: &PeerReport) {
        self.hear_released(report.veto);
        if !self.config.is_of_first_format || report.standing.trust == Trust::Empty {
            return;
        }
        let present = (report.on_disk, report.standing.position);
        let (level, reported) = self.witnesses.levels.entry(from).or_default();
        *reported = report.standing.position.max(*reported);
        for (revision, position) in report.agreed.into_iter().chain([present]) {
            // A stolen gateway must not pass a restore off as a revision that changed nothing.
            let is_of_epoch = [position.epoch, revision.epoch()] == [self.config.position.epoch; 2];
            if is_of_epoch && position <= self.config.position {
                *level = revision.max(*level);
            }
        }
        // What a gateway that is ahead holds may be a release, whatever a stolen one says.
        let all = self.witnesses.levels.values();
        let of_those_ahead = all.clone().filter(|it| it.1 > self.config.position).min();
        self.witnesses.level = of_those_ahead.or(all.max()).map_or(Revision::ZERO, |it| it.0);
    }

    pub(super) fn restore_watch_due(&self) -> Option<Duration> {
        let may_ask = self.trust > Trust::Empty
            && self.witnesses.revision.is_some()
            && self.endpoint.keys.attestation.is_some()
            && !self.config.hosts.is_empty();
        let next_round = Duration::from_millis(self.witnesses.restore_watch.next_round.0);
        let may_have_skipped = self.config.hold_down.may_have_skipped();
        let from = if may_have_skipped { Duration::ZERO } else { self.health.stale_at() };
        may_ask.then(|| next_round.max(from))
    }

    pub(super) fn ask_about_restore(&mut self, now: Duration, sink: &mut impl GatewaySink) {
        let Some(to) = self.witnesses.restore_watch.poll(&self.config.hosts, millis(now)) else {
            return;
        };
        let hold_down = &self.config.hold_down;
        let before = hold_down.may_have_skipped().then(|| hold_down.restore().1.position.epoch);
        let question = WitnessMessage::RestoredSince { epoch: self.config.position.epoch, before };
        if let Ok(sealed) = self.seal(to.id, WitnessMessage::header(), &question.encode()) {
            let datagram = sealed.datagram.to_vec();
            sink.tunnel(to.tunnel, sealed);
            self.witnesses.restore_watch.note_sent(&datagram);
        }
    }

    /// Another agent has config of this epoch. One that is current will be sent that in a moment.
    pub(super) fn hear_of_epoch(&mut self, epoch: Epoch, now: Duration) {
        if epoch > self.config.position.epoch && self.health.is_stale(now) {
            self.witnesses.hear(Revision::new(epoch, 0), self.config.position.epoch);
            self.config.hold_down.hear_of(epoch);
        }
    }

    /// Asks the gateways that a restore has forgotten whether they know of it.
    pub(super) fn ask_forgotten(&mut self, sink: &mut impl GatewaySink) {
        let question = WitnessMessage::question(Vec::new());
        for to in Vec::from_iter(self.config.hold_down.forgotten().iter().map(|it| it.agent)) {
            let _ = self.send_sealed(to, WitnessMessage::header(), &question.encode(), sink);
        }
    }

    fn consults_witnesses(&self) -> bool {
        let is_unconfirmed = Trust::Empty < self.trust && self.trust < Trust::Confirmed;
        is_unconfirmed && self.witnesses.revision.is_some() && self.id().is_some()
    }

    /// Whether no witness that it knows of stands in the way.
    pub(super) fn has_witnesses_leave(&self) -> bool {
        !self.is_vetoed()
            && !self.awaits_given_up()
            && (self.witnesses.has_heard_all || !self.consults_witnesses())
    }

    /// The same of any witness that it can reach. While it reaches no host, nor a gateway in service, it has nobody
    /// to serve either.
    pub(super) fn has_everyones_leave(&self, now: Duration) -> bool {
        let Witnesses { inquiry, answered, rounds_in_touch, .. } = &self.witnesses;
        let is_in_touch = answered.iter().any(|&it| self.is_host(it))
            || self.peering.reports(now).any(|it| it.standing.trust >= Trust::Vouched)
            || *rounds_in_touch >= Some(ROUNDS_TO_ANSWER)
            || self.config.hosts.is_empty();
        !self.is_vetoed()
            && is_in_touch
            && inquiry.as_ref().is_some_and(Inquiry::has_waited_for_strangers)
    }

    fn is_host(&self, agent: HostId) -> bool {
        !agent.is_gateways() && !self.config.gateways.contains_key(&agent)
    }

    /// A relay that is in touch with the store outweighs any witness.
    pub(super) fn dismiss_witnesses(&mut self, now: Duration) {
        if self.trust == Trust::Confirmed && !self.health.is_stale(now) {
            let losses = self.witnesses.losses.dismiss_witnesses();
            let Witnesses { revision, released, on_every_disk, agreed, restore_watch, .. } =
                std::mem::take(&mut self.witnesses);
            self.witnesses = Witnesses {
                revision,
                released,
                on_every_disk,
                agreed,
                losses,
                restore_watch,
                ..Witnesses::default()
            };
        }
    }

    pub(super) fn witnesses_due(&self) -> Option<Duration> {
        let due = self.witnesses.inquiry.as_ref().map_or(Time::ZERO, Inquiry::due);
        (self.consults_witnesses() && due != Time::NEVER).then(|| Duration::from_millis(due.0))
    }

    pub(super) fn ask_witnesses(&mut self, now: Duration, sink: &mut impl GatewaySink) {
        let me = self.id();
        let inquiry = self.witnesses.inquiry.get_or_insert_with(|| {
            let config = &self.config;
            let mut inquiry = Inquiry::of_gateway(config.gateways.len());
            let all =
                config.gateways.iter().chain(&config.hosts).filter(|(id, _)| Some(**id) != me);
            all.for_each(|(&id, &tunnel)| inquiry.add(HostRef { id, tunnel }, TenantId::FLEET));
            inquiry
        });
        let questions = inquiry.poll(millis(now));
        self.witnesses.has_heard_all |= inquiry.has_heard_all();
        if let Some(rounds) = &mut self.witnesses.rounds_in_touch {
            *rounds = rounds.saturating_add((!questions.is_empty()).into());
        }
        for (to, question) in questions {
            let question = question.encode();
            let Ok(sealed) = self.seal(to.id, WitnessMessage::header(), &question) else {
                continue;
            };
            let datagram = sealed.datagram.to_vec();
            sink.tunnel(to.tunnel, sealed);
            self.witnesses
                .inquiry
                .iter_mut()
                .for_each(|inquiry| inquiry.note_sent(to.id, &datagram));
        }
    }

    /// A datagram could not be opened, for `reason`. Returns whether it was a witness's objection.
    pub(super) fn take_unopened(
        &mut self,
        from: SocketAddr,
        datagram: &[u8],
        reason: DropReason,
        sink: &mut impl GatewaySink,
    ) -> bool {
        let (keys, own) = (&self.endpoint.keys, self.config.position.epoch);
        let is_news = |it| it > own || self.config.hold_down.has_skipped(it);
        if let Some(epoch) = self.witnesses.restore_watch.proof_in(datagram, keys, is_news) {
            self.config.hold_down.hear_of_earlier(epoch, millis(self.admission.now()));
            self.hear_of_epoch(epoch, self.admission.now());
            return true;
        }
        let Witnesses { released, objections, objected, inquiry, .. } = &mut self.witnesses;
        if matches!(reason, DropReason::NoKey | DropReason::Forged)
            && let Some(datagram) = &Objection::to(datagram, &self.endpoint.keys, *released)
        {
            sink.tunnel(from, Outgoing { datagram, clear: &[] });
        }
        let found = inquiry.as_mut().and_then(|it| it.objection_in(datagram, &self.endpoint.keys));
        let Some((witness, objection)) = found else { return false };
        let own = objections.entry(witness).or_default();
        (*own, *objected) = (objection.released.max(*own), objection.released.max(*objected));
        self.witnesses.is_objection_proved = objection.is_proved;
        true
    }

    /// Any agent that speaks to it may know better, whether or not its config lists that agent.
    #[inline]
    pub(super) fn note_witness(&mut self, agent: HostRef) {
        if let Some(inquiry) = &mut self.witnesses.inquiry
            && !self.witnesses.answered.contains(&agent.id)
        {
            inquiry.add(agent, TenantId::FLEET);
            if self.is_host(agent.id) {
                self.witnesses.rounds_in_touch.get_or_insert(0);
            }
        }
    }

    pub(super) fn hear_witness(
        &mut self,
        sender: HostRef,
        payload: &[u8],
        now: Duration,
        sink: &mut impl GatewaySink,
    ) -> Result<(), DropReason> {
        match Message::decode(payload).map_err(|_| DropReason::MalformedTunnel)? {
            WitnessMessage::Question { tenants, held, .. } => {
                self.testify(sender, (&tenants, &held), now, sink)
            }
            WitnessMessage::Answer(testimony) => {
                // A gateway that a restore has erased may hear of that from the others alone.
                let is_gateway = self.config.gateways.contains_key(&sender.id);
                let (is_host, own) = (self.is_host(sender.id), self.config.position.epoch);
                if self.trust < Trust::Confirmed || is_gateway && self.health.is_stale(now) {
                    self.witnesses.hear(testimony.released, own);
                }
                self.witnesses.has_level_host |= is_host && testimony.released.epoch() <= own;
                if let Some(last) = self.hear_given_up(sender.id, &testimony) {
                    let question = WitnessMessage::GivenUpAfter(last).encode();
                    let _ = self.send_sealed(sender, WitnessMessage::header(), &question, sink);
                }
                self.config.hold_down.hear_gateway(sender.id, testimony.released.epoch());
                // The host will then know better than this gateway's own disk, should that go back.
                if is_host && testimony.released < self.word_for(sender.id, now) {
                    self.testify(sender, (&[], &[]), now, sink);
                }
                let Witnesses { objections, objected, .. } = &mut self.witnesses;
                if objections.remove(&sender.id).is_some() {
                    *objected = objections.values().copied().max().unwrap_or_default();
                }
                let is_reading = self.next_page_of(sender.id).is_some();
                if let Some(inquiry) = &mut self.witnesses.inquiry {
                    // It is asked again until its last page has come.
                    if is_reading {
                        inquiry.add(sender, TenantId::FLEET);
                    } else {
                        inquiry.close(sender.id, TenantId::FLEET);
                    }
                    self.witnesses.answered.insert(sender.id);
                    self.witnesses.has_heard_all |= inquiry.has_heard_all();
                }
            }
            WitnessMessage::RollCall { tenant, ports } => {
                let version = self.config.keys(tenant).map_or(Version::ZERO, |it| it.1);
                let has = |id| self.config.port(ObjectRef { tenant, id }).is_some();
                let reply = WitnessMessage::absent(tenant, version, &ports, has);
                self.send_sealed(sender, WitnessMessage::header(), &reply.encode(), sink)?;
            }
            WitnessMessage::GivenUpAfter(last) if self.config.may_be_gateway(sender.id) => {
                let page = WitnessMessage::Answer(self.page_for(sender.id, Some(last), now));
                self.send_sealed(sender, WitnessMessage::header(), &page.encode(), sink)?;
            }
            WitnessMessage::GivenUpAfter(_)
            | WitnessMessage::RestoredSince { .. }
            | WitnessMessage::Absent(_)
            | WitnessMessage::Unknown => {}
        }
        Ok(())
    }

    pub(super) fn testify(
        &mut self,
        to: HostRef,
        asked: (&[TenantId], &[Version]),
        now: Duration,
        sink: &mut impl GatewaySink,
    ) {
        let known = |tenant| {
            let (version, revoked, deleted) = self.config.revocations(tenant)?;
            Some((version, revoked, Cow::Borrowed(deleted), Vec::new(), false))
        };
        let mut answer = WitnessMessage::answer(self.word_for(to.id, now), asked, known);
        if let WitnessMessage::Answer(it) = &mut answer
            && matches!(asked.0, [] | [TenantId::FLEET])
            && self.config.may_be_gateway(to.id)
        {
            self.name_given_up(it, None);
        }
        let _ = self.send_sealed(to, WitnessMessage::header(), &answer.encode(), sink);
    }

    pub(super) fn page_for(
        &self,
        gateway: HostId,
        after: Option<GivenUp>,
        now: Duration,
    ) -> Testimony {
        let mut page = Testimony { released: self.word_for(gateway, now), ..Testimony::default() };
        self.name_given_up(&mut page, after);
        page
    }

    /// A revision that no intact gateway's disk lacks. Without a relay it may never hear that the store has
    /// acted on what it said of the disks, so then it tells hosts of that too.
    fn word_for(&self, agent: HostId, now: Duration) -> Revision {
        let Witnesses { released, on_every_disk, .. } = self.witnesses;
        let tells_all = self.config.gateways.contains_key(&agent) || self.health.is_stale(now);
        if tells_all { released.max(on_every_disk) } else { released }
    }
}
