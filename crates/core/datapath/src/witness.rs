//! A disk cannot vouch for itself. So an agent whose config is unconfirmed after a reboot asks the other
//! agents what they know to have been taken away, and any one of them has a veto.
//!
//! What a witness says stays true for ever, so a late answer or a second copy does no harm. It counts
//! only until the store confirms the config. So a liar can do no more
//! than keep a rebooted agent dark during an outage.
//!
//! A disk that is a day old has keys that nobody else still holds. A witness then sends an [`Objection`].

use std::{
    borrow::Cow,
    collections::{BTreeMap, BTreeSet, VecDeque},
    hash::BuildHasher,
    net::SocketAddr,
    ops::Bound,
};

use foldhash::fast::FixedState;
use meshgate_model::{
    Attestation, DeletedRules, Epoch, GivenUp, HostId, HostRef, Id, Revision, TenantId, Version,
};
use meshgate_schema::{Message, Schema};
use meshgate_wire::tunnel::{Escrow, HEADER_BYTES, Header, Kind, PairKeys, Sealed};

use crate::time::{Millis, Time};

/// The first rounds of questions follow each other closely, and the agent waits for them. They are counted,
/// and not timed, so that an agent that was itself paused has still asked.
pub const ROUND: Millis = Millis(50);
pub const FIRST_ROUNDS: u32 = 8;

/// A gateway that has only disks to go by waits this many. By then it has twice been called by the
/// gateways and hosts that its own config does not list.
const PATIENT_ROUNDS: u32 = 12;

/// After those, it goes on asking whoever has not answered, this often.
pub const LATE_ROUND: Millis = Millis(250);

/// A host without current config tells each gateway what it knows this often, unasked.
pub const TELLING_GAP: Millis = LATE_ROUND;

/// What a fleet with so many gateways adds to that. Hosts grow with gateways, so the packets would grow with
/// the square: 256,000 a second with 4,000 and 16. A rebooted gateway waits twice as much longer.
pub fn telling_delay(gateways: usize) -> Millis {
    const QUICK_GATEWAYS: u64 = 6;
    // Tellings must not be so rare that each needs a handshake.
    const MAX_GAPS: u64 = 7;
    let gaps = (gateways as u64).saturating_pow(2) / QUICK_GATEWAYS.pow(2);
    Millis(TELLING_GAP.0 * (gaps.clamp(1, MAX_GAPS) - 1))
}

/// One round asks so many witnesses, in turn. The later rounds ask fewer.
const PER_ROUND: usize = 512;
const PER_LATE_ROUND: usize = 32;

/// An objection to an earlier question than so many is not believed.
const MAX_TAGS: usize = 4_096;

/// Each takes the packet thread about 0.1 ms, and one that is good is enough.
const SIGNATURES_PER_ROUND: u32 = 8;

/// So that an answer fits in one packet.
const TENANTS_PER_QUESTION: usize = 32;

/// An answer ends before a further tenant takes it past this. The rest are asked again.
const ANSWER_BYTES: usize = 1_200;

/// The payload of a probe with the mark [`WITNESS`](Header::WITNESS).
#[derive(Clone, Debug, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
#[expect(clippy::large_enum_variant, reason = "a message lives only until it is sent or heard")]
pub enum WitnessMessage {
    #[schema(1)]
    Question {
        #[schema(1)]
        tenants: Vec<TenantId>,
        /// The asker's version of each, if it can do without single rules.
        #[schema(2)]
        held: Vec<Version>,
        /// The asker has been told of the deleted ports from this one on, and wants older ones.
        #[schema(3)]
        before: Option<Id>,
    },
    #[schema(2)]
    Answer(Testimony),
    /// From a gateway that may have missed a restore. Only a host that can prove another epoch replies, with an [`Objection`].
    #[schema(3)]
    RestoredSince {
        #[schema(1)]
        epoch: Epoch,
        /// The epoch of its config before that, if it may have skipped one.
        #[schema(2)]
        before: Option<Epoch>,
    },
    /// Which of these ports does the witness lack? See `host/roll_call.rs`.
    #[schema(4)]
    RollCall {
        #[schema(1)]
        tenant: TenantId,
        #[schema(2)]
        ports: Vec<Id>,
    },
    #[schema(5)]
    Absent(Absent),
    /// From a gateway, which wants the page of [`Testimony::given_up`] that is next newer than this entry.
    #[schema(6)]
    GivenUpAfter(GivenUp),
    #[schema(unknown)]
    Unknown,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Testimony {
    /// See [`Revocations::released`](meshgate_model::Revocations::released).
    #[schema(1)]
    pub released: Revision,
    #[schema(2)]
    pub tenants: Vec<TenantTestimony>,
    /// A page of what VMs have lost since `released`. Only gateways are told.
    #[schema(3)]
    pub given_up: Vec<GivenUp>,
    /// The page goes from this entry on to newer ones. Without it, it goes from the newest to older ones.
    #[schema(4)]
    pub after: Option<GivenUp>,
    /// If another page follows: a digest of them all.
    #[schema(5)]
    pub more: Option<u64>,
    /// A gateway has yet to read a host's entries up to this revision. It names the host, if that is the only one.
    #[schema(6)]
    pub unread: Revision,
    #[schema(7)]
    pub unread_of: Option<HostId>,
    /// Only in the note that a host keeps for its next process: [`PairKeys::earlier`].
    #[schema(8)]
    pub earlier: Option<Attestation>,
    /// The digest, on the last of the pages that have `after`.
    #[schema(9)]
    pub digest: Option<u64>,
    /// Further gateways whose entries it has yet to read, each up to a revision.
    #[schema(10)]
    pub unread_gateways: Vec<(HostId, Revision)>,
    /// For each of those, how many gateways have passed the wait on. Zero if it reads that list itself.
    #[schema(11)]
    pub unread_hops: Vec<u32>,
    /// Like `earlier`: [`PairKeys::latest`].
    #[schema(12)]
    pub latest: Option<Attestation>,
}

impl Testimony {
    /// A page has at most so many entries, and so many bytes of them.
    pub const PAGE: usize = 24;
    const PAGE_BYTES: usize = 900;
    /// It has room for so many [`unread_gateways`](Self::unread_gateways).
    pub const GATEWAYS: usize = 3;

    /// Fills in one page of a list that has the newest first.
    pub fn name<'a>(
        &mut self,
        all: impl DoubleEndedIterator<Item = &'a GivenUp> + Clone,
        after: Option<GivenUp>,
    ) {
        let released = self.released;
        let all = all.filter(|it| it.revision > released);
        let mut page: Vec<_> = match &after {
            None => all.clone().take(Self::PAGE + 1).copied().collect(),
            Some(after) => all
                .clone()
                .rev()
                .skip_while(|it| *it <= after)
                .take(Self::PAGE + 1)
                .copied()
                .collect(),
        };
        let (count, mut bytes) = (page.len(), 0);
        page.truncate(Self::PAGE);
        page.retain(|it| {
            bytes += it.encode().len();
            bytes <= Self::PAGE_BYTES
        });
        let has_more = page.len() < count;
        (self.given_up, self.after) = (page, after);
        let digest = |sum: u64, it| sum.wrapping_add(FixedState::default().hash_one(it));
        let digest = (has_more || after.is_some()).then(|| all.fold(0, digest));
        (self.more, self.digest) = if has_more { (digest, None) } else { (None, digest) };
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct Absent {
    #[schema(1)]
    pub tenant: TenantId,
    /// Zero if the witness cannot say.
    #[schema(2)]
    pub version: Version,
    /// The first port of the question.
    #[schema(3)]
    pub first: Id,
    #[schema(4)]
    pub ports: Vec<Id>,
}

/// Both versions are zero if the witness does not hold the tenant.
#[derive(Clone, Debug, Default, PartialEq, Eq, Schema)]
#[schema(skip_unknown)]
pub struct TenantTestimony {
    #[schema(1)]
    pub tenant: TenantId,
    #[schema(2)]
    pub version: Version,
    /// No later one, up to `version`, has taken a permission away.
    #[schema(3)]
    pub revoked: Version,
    /// Set if the asker lacks no revocation but these.
    #[schema(4)]
    pub deleted: Option<DeletedRules>,
    /// Ports that a rebooted host still holds, and that a roll call has shown to be deleted.
    #[schema(5)]
    pub absent: Vec<Id>,
    /// It is a host, and would give a version in a roll call.
    #[schema(6)]
    pub knows_ports: bool,
}

impl WitnessMessage {
    pub fn header() -> Header {
        let (kind, tenant, marks) = (Kind::Probe, TenantId::FLEET, Header::WITNESS);
        Header { kind, tenant, marks, ..Header::default() }
    }

    pub fn is_in(header: &Header) -> bool {
        (header.kind, header.tenant, header.marks)
            == (Kind::Probe, TenantId::FLEET, Header::WITNESS)
    }

    pub fn question(tenants: Vec<TenantId>) -> Self {
        Self::Question { tenants, held: Vec::new(), before: None }
    }

    /// The reply to a roll call, from a witness that holds this version.
    pub fn absent(
        tenant: TenantId,
        version: Version,
        asked: &[Id],
        has: impl Fn(Id) -> bool,
    ) -> Self {
        let first = asked.first().copied().unwrap_or_default();
        let ports = asked.iter().copied().filter(|&id| !has(id)).collect();
        Self::Absent(Absent { tenant, version, first, ports })
    }

    /// `known` gives a tenant's version, the last that took a permission away, its last losses, absent ports,
    /// and whether it can answer a roll call.
    pub fn answer<'a>(
        released: Revision,
        (tenants, held): (&[TenantId], &[Version]),
        known: impl Fn(TenantId) -> Option<(Version, Version, Cow<'a, DeletedRules>, Vec<Id>, bool)>,
    ) -> Self {
        let testify = |(at, &tenant): (usize, &TenantId)| {
            let Some((version, revoked, deleted, absent, knows_ports)) = known(tenant) else {
                return TenantTestimony { tenant, ..TenantTestimony::default() };
            };
            let is_of_use = held.get(at).is_some_and(|&held| deleted.explain(held, revoked));
            TenantTestimony {
                tenant,
                version,
                revoked,
                deleted: is_of_use.then(|| deleted.into_owned()),
                absent,
                knows_ports,
            }
        };
        let mut bytes = 0;
        let fits = |it: &TenantTestimony| {
            let is_first = bytes == 0;
            bytes += it.encode().len();
            is_first || bytes <= ANSWER_BYTES
        };
        let asked = tenants.iter().take(TENANTS_PER_QUESTION).enumerate();
        let tenants = asked.map(testify).take_while(fits).collect();
        Self::Answer(Testimony { released, tenants, ..Testimony::default() })
    }
}

/// A witness's reply to a question that it cannot open. It is in the clear, and about as long as the question.
///
/// Anyone who has seen the question can make one. So it counts only until that witness answers under a key,
/// and only if objections [are credible](Objection::are_credible).
#[derive(Clone, Debug)]
pub struct Objection {
    /// The end of the question's tag.
    tag: u64,
    /// The number of the fleet's key that the witness sends under.
    pub key: u32,
    pub released: Revision,
    /// The witness's, without its signer.
    attestation: Option<Attestation>,
    /// The asker has seen proof that its keys are gone, or has nothing to check a proof with.
    pub is_proved: bool,
}

impl Objection {
    /// No tunnel packet begins so. The second byte has the control bit.
    const MAGIC: [u8; 4] = *b"M\xc7W1";

    /// For a datagram that could not be opened, if it claims to be a question.
    pub fn to(datagram: &[u8], keys: &PairKeys, released: Revision) -> Option<Vec<u8>> {
        Self::showing(keys.attestation.as_ref(), datagram, keys, released)
    }

    /// The same with this attestation.
    pub fn showing(
        shown: Option<&Attestation>,
        datagram: &[u8],
        keys: &PairKeys,
        released: Revision,
    ) -> Option<Vec<u8>> {
        Sealed::parse(datagram).ok().filter(|it| WitnessMessage::is_in(it.claimed()))?;
        let (tag, released) = (tag_of(datagram)?.to_be_bytes(), released.0.to_be_bytes());
        let mut bytes = [&Self::MAGIC[..], &tag, &keys.number.to_be_bytes(), &released].concat();
        if let Some(Attestation { epoch, oldest, signature, .. }) = shown {
            bytes.extend([&epoch.0.to_be_bytes()[..], &oldest.to_be_bytes(), signature].concat());
        }
        Some(bytes)
    }

    /// Without proof they must not be outnumbered by the witnesses that have answered under a key. They are
    /// not just ignored, since a store that was founded again has another signer.
    pub fn are_credible(is_proved: bool, objectors: usize, answers: usize) -> bool {
        objectors > 0 && (is_proved || objectors >= answers)
    }

    fn parse(datagram: &[u8]) -> Option<Self> {
        let (tag, rest) = datagram.strip_prefix(&Self::MAGIC)?.split_first_chunk()?;
        let (key, rest) = rest.split_first_chunk()?;
        let (released, rest) = rest.split_first_chunk()?;
        Some(Self {
            tag: u64::from_be_bytes(*tag),
            key: u32::from_be_bytes(*key),
            released: Revision(u64::from_be_bytes(*released)),
            attestation: Self::parse_attestation(rest),
            is_proved: false,
        })
    }

    fn parse_attestation(bytes: &[u8]) -> Option<Attestation> {
        let (epoch, rest) = bytes.split_first_chunk()?;
        let (oldest, signature) = rest.split_first_chunk()?;
        let (epoch, oldest) = (Epoch(u32::from_be_bytes(*epoch)), u32::from_be_bytes(*oldest));
        Some(Attestation { epoch, oldest, signature: signature.to_vec(), signer: Vec::new() })
    }
}

fn tag_of(datagram: &[u8]) -> Option<u64> {
    datagram.get(..HEADER_BYTES)?.last_chunk().copied().map(u64::from_be_bytes)
}

/// A gateway with stale config asks the hosts in turn whether the store has been restored. It may be serving,
/// and a stolen host must not stop it, so only the relays' signature counts.
#[derive(Debug, Default)]
pub struct RestoreWatch {
    pub next_round: Time,
    /// The last host that was asked.
    cursor: HostId,
    /// Those of the last questions, each with the number of signatures checked. A thief uses up only its own.
    tags: VecDeque<(u64, u32)>,
}

impl RestoreWatch {
    const ROUND: Millis = Millis(100);
    const TAGS: usize = 32;

    /// Begins a round, and gives the host to ask.
    pub fn poll(&mut self, hosts: &BTreeMap<HostId, SocketAddr>, now: Time) -> Option<HostRef> {
        self.next_round = now + Self::ROUND;
        let later = hosts.range((Bound::Excluded(self.cursor), Bound::Unbounded));
        let (&id, &tunnel) = later.chain(hosts).next()?;
        self.cursor = id;
        Some(HostRef { id, tunnel })
    }

    /// Notes a question as it was sealed.
    pub fn note_sent(&mut self, datagram: &[u8]) {
        self.tags.truncate(Self::TAGS);
        tag_of(datagram).into_iter().for_each(|tag| self.tags.push_front((tag, 0)));
    }

    /// The epoch that a datagram proves, if that `is_news`.
    pub fn proof_in(
        &mut self,
        datagram: &[u8],
        keys: &PairKeys,
        is_news: impl Fn(Epoch) -> bool,
    ) -> Option<Epoch> {
        let objection = Objection::parse(datagram)?;
        let (_, checked) = self.tags.iter_mut().find(|it| it.0 == objection.tag)?;
        let shown = objection.attestation.filter(|it| is_news(it.epoch))?;
        *checked = checked.saturating_add(1);
        let is_true = *checked <= SIGNATURES_PER_ROUND
            && Escrow::has_attested(keys.attestation.as_ref()?, &shown);
        is_true.then_some(shown.epoch)
    }
}

/// The questions that have no answer yet.
#[derive(Debug, Default)]
pub struct Inquiry {
    open: BTreeMap<HostId, (SocketAddr, BTreeSet<TenantId>)>,
    rounds: u32,
    /// How many of the late rounds it waits for strangers too.
    patient_late_rounds: u32,
    next_round: Time,
    /// The last witness that was asked.
    cursor: HostId,
    /// Those of the last questions, and whom each was for.
    tags: BTreeMap<u64, HostId>,
    /// The latest epoch and oldest key that an objection has proved.
    attested: (Epoch, u32),
    signatures_checked: u32,
    /// The round by which a witness has been asked again, if its signature has gone unchecked.
    swamped_until: u32,
}

impl Inquiry {
    /// That of a gateway, which is one of so many.
    pub fn of_gateway(gateways: usize) -> Self {
        let pauses = (2 * telling_delay(gateways).0 / LATE_ROUND.0) as u32;
        // The first late round follows the last early one closely.
        let patient_late_rounds = pauses + u32::from(pauses > 0);
        Self { patient_late_rounds, ..Self::default() }
    }

    /// Notes a question as it was sealed.
    pub fn note_sent(&mut self, witness: HostId, datagram: &[u8]) {
        if self.tags.len() >= MAX_TAGS {
            self.tags.clear();
        }
        self.tags.extend(tag_of(datagram).zip(Some(witness)));
    }

    /// The objection in a datagram and whose it is, if that witness has been asked and has yet to answer.
    pub fn objection_in(
        &mut self,
        datagram: &[u8],
        keys: &PairKeys,
    ) -> Option<(HostId, Objection)> {
        let objection = Objection::parse(datagram)?;
        let witness = self.tags.get(&objection.tag).filter(|it| self.open.contains_key(it))?;
        let Some(known) = &keys.attestation else {
            return Some((*witness, Objection { is_proved: true, ..objection }));
        };
        let own = (known.epoch, keys.number);
        if let Some(shown) = objection.attestation.as_ref().filter(|it| (it.epoch, it.oldest) > own)
            && self.attested <= own
        {
            self.signatures_checked = self.signatures_checked.saturating_add(1);
            if self.signatures_checked > SIGNATURES_PER_ROUND {
                let turn = self.open.len().div_ceil(PER_LATE_ROUND) as u32;
                self.swamped_until = self.rounds.saturating_add(turn + 1);
            } else if Escrow::has_attested(known, shown) {
                self.attested = (shown.epoch, shown.oldest);
            }
        }
        Some((*witness, Objection { is_proved: self.attested > own, ..objection }))
    }

    /// Whether more signatures have lately come than it checks. A true one may have been among them.
    pub fn is_swamped(&self) -> bool {
        self.rounds < self.swamped_until
    }

    pub fn add(&mut self, witness: HostRef, tenant: TenantId) {
        self.open.entry(witness.id).or_insert((witness.tunnel, BTreeSet::new())).1.insert(tenant);
    }

    /// Returns whether the witness had been asked that.
    pub fn close(&mut self, witness: HostId, tenant: TenantId) -> bool {
        let Some((_, tenants)) = self.open.get_mut(&witness) else { return false };
        let was_open = tenants.remove(&tenant);
        if tenants.is_empty() {
            self.open.remove(&witness);
        }
        was_open
    }

    /// Whether every witness has answered, or has had its chance.
    pub fn has_heard_all(&self) -> bool {
        self.open.is_empty() || self.rounds > FIRST_ROUNDS
    }

    /// Whether those that it does not know have had their chance too.
    pub fn has_waited_for_strangers(&self) -> bool {
        self.rounds > PATIENT_ROUNDS + self.patient_late_rounds
    }

    pub fn due(&self) -> Time {
        let is_over = self.open.is_empty() && self.has_waited_for_strangers();
        if is_over { Time::NEVER } else { self.next_round }
    }

    /// The questions to send now.
    pub fn poll(&mut self, now: Time) -> Vec<(HostRef, WitnessMessage)> {
        if now < self.due() {
            return Vec::new();
        }
        let (pause, most) = match self.rounds > PATIENT_ROUNDS {
            true => (LATE_ROUND, PER_LATE_ROUND),
            false => (ROUND, PER_ROUND),
        };
        (self.rounds, self.next_round) = (self.rounds.saturating_add(1), now + pause);
        self.signatures_checked = 0;
        let later = self.open.range((Bound::Excluded(self.cursor), Bound::Unbounded));
        let mut questions = Vec::new();
        for (&id, (tunnel, tenants)) in later.chain(self.open.range(..=self.cursor)).take(most) {
            self.cursor = id;
            for some in Vec::from_iter(tenants.iter().copied()).chunks(TENANTS_PER_QUESTION) {
                let question = WitnessMessage::question(some.to_vec());
                questions.push((HostRef { id, tunnel: *tunnel }, question));
            }
        }
        questions
    }
}
