//! How a process opens a peer's session, and with which floor.
//!
//! | the session | its floor |
//! |---|---|
//! | has a later date than this process | lets every packet in |
//! | has no date, and no other process has been answered | the same |
//! | is one of which the table would show any packet that was taken | lets in what was sent since this process started |
//! | is any other | lets in what is sent after the answer |

use std::{
    sync::atomic::{Ordering::SeqCst, compiler_fence},
    time::Duration,
};

use meshgate_model::{Revision, Version};
use zerocopy::little_endian::U64;

use super::{Peers, Process, Reply};
use crate::tunnel::{
    Handshake, Header,
    handshake::{age_of, token},
    holes::MAX_OVERTAKING,
    sequence::{SEQUENCE_MASK, earlier, later, leads_by, steps},
    session::{floor_before, reckon_back, session_id},
    table::Slot,
    timestamps::MAX_ROUND_TRIP,
};

/// One answer lets in every packet that is held. So those that a peer sends within this time, which is a long
/// round trip, get one challenge, and one more in case that is lost.
const CHALLENGE_PAUSE: Duration = Duration::from_millis(100);
const MAX_CHALLENGES: u8 = 2;

type Packet<'a> = (&'a Header, u32);

impl Peers {
    /// Each challenge offers an answer too. So two packets open both directions, or else three.
    #[cold]
    pub(super) fn shake(
        &mut self,
        (header, salt, heard): (&Header, u32, &Handshake),
        now: Duration,
        reply: &mut Option<Reply>,
    ) -> Option<()> {
        let whole_after = Some(self.table.head()?.whole_after.get()).filter(|&it| it != 0);
        let (slot, process) = self.slot(header.sender, now)?;
        let asked_at = process.asked_at(slot, header, heard, steps(now));
        if asked_at.is_some() || !slot.from.is_old(header.sequence) {
            slot.reads_no_dates = (!heard.reads_dates()).into();
        }
        if let Some(asked_at) = asked_at {
            if !process.has_open(slot, header, salt) {
                let own = process.floor(slot, (header, salt), whole_after.map(Revision), asked_at);
                let floor = own.into_iter().fold(heard.floor.get(), earlier);
                process.open(slot, (header, salt), floor);
                process.expect_held(slot, header);
            }
            slot.from.asked_at = U64::ZERO;
            slot.from.lag.set(asked_at.wrapping_sub(header.sequence));
            slot.clock.forget_older_than(heard.uptime(), now);
        }
        if process.has_open(slot, header, salt) {
            let (sequence, due) = (header.sequence, slot.from.due(header.sequence));
            process.take(slot, header.sender, (sequence, sequence), due);
        }
        if heard.challenge != 0 {
            *reply = Some(process.answer(slot, (header, salt), heard, now).into());
        }
        asked_at.map(drop)
    }
}

impl Process {
    /// Returns whether the packet's date has opened its session.
    pub(super) fn open_by_date(&mut self, slot: &mut Slot, packet: Packet, came: Duration) -> bool {
        let sequence = packet.0.sequence;
        let date = self.date(packet, None).filter(|_| !slot.from.is_old(sequence));
        if !date.is_some_and(|it| self.dates.is_recent(it, came)) {
            return false;
        }
        self.open(slot, packet, Self::no_floor(slot, sequence));
        slot.from.lag.set(steps(came).wrapping_sub(sequence));
        slot.reads_no_dates = 0;
        true
    }

    fn date(&self, (header, salt): Packet, known: Option<Revision>) -> Option<Revision> {
        let (epoch, known) = (header.version.epoch(), known.unwrap_or_default());
        header.is_dated.then(|| self.dates.date((epoch, salt), known))
    }

    fn no_floor(slot: &Slot, sequence: u64) -> u64 {
        slot.from.highest().unwrap_or_else(|| floor_before(sequence, MAX_OVERTAKING))
    }

    /// The floor that this process can prove itself, given the answer to a challenge that it made at `asked_at`.
    fn floor(
        &self,
        slot: &Slot,
        packet @ (header, salt): Packet,
        whole_after: Option<Revision>,
        asked_at: u64,
    ) -> Option<u64> {
        let date = self.date(packet, whole_after);
        let is_after = |revision: Option<Revision>| revision.is_some() && date > revision;
        // The table may be an old copy, so the peer's clock must bear it out.
        let since_start = reckon_back(header.sequence, asked_at.saturating_sub(self.start));
        if is_after(self.dates.first) {
            Some(Self::no_floor(slot, header.sequence))
        } else if slot.from.id == session_id(header, salt) {
            Some(later(since_start, self.start.wrapping_sub(slot.from.lag.get())))
        } else {
            is_after(whole_after).then_some(since_start)
        }
    }

    /// A process that is killed meanwhile leaves a slot that refuses too much.
    fn open(&mut self, slot: &mut Slot, (header, salt): Packet, floor: u64) {
        self.holes.forget(header.sender);
        let floor = slot.from.highest().into_iter().fold(floor, later);
        slot.from.highest.set(floor & SEQUENCE_MASK);
        compiler_fence(SeqCst);
        (slot.from.id, slot.from.start) = (session_id(header, salt).into(), self.start.into());
    }

    /// Lets in all from the floor up to a handshake. A floor need not be a packet of this session, so its
    /// low bits do not tell how many lie between them.
    fn expect_held(&mut self, slot: &mut Slot, handshake: &Header) {
        let last = handshake.sequence.wrapping_sub(1) & SEQUENCE_MASK;
        if !slot.from.is_old(last) {
            self.holes.add(handshake.sender, (slot.from.highest.get().wrapping_add(1), last));
            slot.from.highest.set(last);
        }
    }

    /// When this process sent what a handshake answers, if that was lately.
    fn asked_at(&self, slot: &Slot, header: &Header, heard: &Handshake, now: u64) -> Option<u64> {
        let Slot { to, from, .. } = slot;
        // A sender whose sequences are too low must be challenged, and so be told to skip ahead.
        let offer = Some(heard.offer).filter(|_| !from.is_old(header.sequence));
        let answer = Some(heard.answer).filter(|&it| it != 0 && from.asked_at != 0);
        let age = age_of(answer.or(offer)?.get(), to.salt.get(), to.clock(now))?;
        (to.life == self.life && age <= steps(MAX_ROUND_TRIP)).then(|| now.saturating_sub(age))
    }

    /// The reply to a packet whose session is not open, unless an answer is on its way. A packet that seems late gets
    /// one too, since its sender's clock may have stood still.
    #[cold]
    pub(super) fn challenge(
        &mut self,
        slot: &mut Slot,
        (header, salt): Packet,
        now: Duration,
    ) -> Option<Handshake> {
        // An answer to an earlier process is of no use.
        let (asked_at, first) = (slot.from.asked_at.get(), slot.challenged.get());
        let is_under_way =
            asked_at > self.start && !leads_by(steps(now), asked_at, CHALLENGE_PAUSE);
        // A replay's challenge goes to whoever has sent that, and must not stand in for a fresh packet's.
        let is_same_burst = !leads_by(header.sequence, first, CHALLENGE_PAUSE);
        if !(is_under_way && is_same_burst) {
            (slot.challenged, slot.challenges) = (header.sequence.into(), 0);
        } else if slot.challenges >= MAX_CHALLENGES {
            return None;
        }
        slot.challenges += 1;
        let mut said = self.handshake(slot, now);
        said.offer.set(token(salt, header.sequence));
        said.floor.set(slot.to.answer(session_id(header, salt)));
        Self::ask(slot, &mut said, steps(now));
        Some(said)
    }

    fn answer(
        &mut self,
        slot: &mut Slot,
        (header, salt): Packet,
        heard: &Handshake,
        now: Duration,
    ) -> Handshake {
        if heard.highest != 0 {
            slot.to.skip_to(heard.highest.get());
        }
        let mut said = self.handshake(slot, now);
        said.floor.set(slot.to.answer(session_id(header, salt)));
        said.answer = heard.challenge;
        if heard.answer == 0 && !self.has_open(slot, header, salt) {
            Self::ask(slot, &mut said, steps(now));
        }
        said
    }

    /// One for the session in which it will be sent.
    fn handshake(&mut self, slot: &mut Slot, now: Duration) -> Handshake {
        self.renew(slot, Version::ZERO, steps(now));
        Handshake::new(now.saturating_sub(self.born), self.dates.recent_after(now).is_some())
    }

    fn ask(Slot { to, from, .. }: &mut Slot, said: &mut Handshake, now: u64) {
        from.asked_at.set(now + 1);
        said.challenge.set(token(to.salt.get(), to.clock(now)));
        said.highest.set(from.highest().unwrap_or(0));
    }
}
