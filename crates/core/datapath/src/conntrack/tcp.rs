//! Which TCP segments change a flow's state.
//!
//! The VM's segments are trusted, since the VM can harm only its own connections. The peer's segments may be
//! forged by someone who knows the addresses and ports, so one counts only if its sequence
//! number or its acknowledgement is exactly right, or once the VM has acknowledged it. A reset counts too
//! if both are nearly right.
//!
//! A segment that does not count is still delivered, and the VM's TCP judges it. So there is no
//! window to get wrong, and numbers that are out of date after a move cost no packet. The VM's next
//! acknowledgement corrects them.

use meshgate_wire::packet::{Tcp, TcpFlags};

use super::{ProtoState, Side, proto_state::flag::*};

/// A number this little behind the latest is a retransmission, or lags behind data in flight. One
/// that is further off shows that the flow's own number is out of date.
const MAX_IN_FLIGHT: u32 = 1 << 26;

/// More than a first congestion window, which is the most that is sent during a handshake.
const MAX_EARLY_DATA: u32 = 1 << 20;

/// The window of a SYN-ACK is never scaled.
const MAX_FIRST_WINDOW: u32 = u16::MAX as u32;

/// A segment this near the next one that is due may belong to the connection.
const MAX_DISTANCE: u32 = 1 << 20;

/// So may one that lags this little behind what the VM has sent, once that is over 128 KiB.
const MAX_LAG: u32 = 1 << 24;

/// How far off both numbers of a reset may be. A guess hits that once in 2^31 tries, as it does an exact number.
const RESET_AHEAD: u32 = 1 << 17;
const RESET_LAG: u32 = 1 << 16;

const HANDSHAKE_ONLY: u16 = EARLY_DATA | CHALLENGED | RETRIED;

fn apart(a: u32, b: u32) -> u32 {
    a.wrapping_sub(b).cast_signed().unsigned_abs()
}

impl ProtoState {
    pub(super) fn vm_segment(&mut self, tcp: Tcp) {
        let (is_syn, end) = (tcp.flags.has(TcpFlags::SYN), end_of(tcp));
        let in_handshake = !self.has(PEER_ANSWERED);
        if tcp.flags.has(TcpFlags::RST) {
            let challenged = if in_handshake { CHALLENGED } else { 0 };
            self.bits |= if self.is_own_reset(tcp) { RESET } else { challenged };
            return;
        }
        // If the VM goes on, the reset did not end its connection. A bare ACK may only have crossed it.
        if end != tcp.sequence {
            self.bits &= !RESET;
        }
        if tcp.flags.has(TcpFlags::ACK) {
            if !in_handshake && !self.has(VM_ANSWERED) {
                self.bits &= !EARLY_DATA;
            }
            self.bits |= VM_ANSWERED;
            self.vm_acknowledges(tcp.acknowledgement, end);
        }
        if in_handshake {
            // A SYN is repeated without its early data, which the peer may have all the same.
            let early = self.awaited.wrapping_sub(end);
            let is_repeat = self.has(EARLY_DATA) && early < MAX_EARLY_DATA;
            self.awaited = if is_repeat { end.wrapping_add(early) } else { end };
            self.bits |= if tcp.payload_len > 0 { EARLY_DATA } else { 0 };
            if is_syn && self.has(CHALLENGED) && !self.has(RETRIED) {
                self.bits = self.bits & !CHALLENGED | RETRIED;
            }
        } else if !self.has(PENDING_FIN) && !is_just_before(end, self.awaited) {
            self.awaited = end;
        }
        if tcp.flags.has(TcpFlags::FIN) {
            self.bits |= if self.has(VM_FIN_ACKED) { LOSSY | VM_FIN } else { VM_FIN };
            self.bits &= !PENDING_FIN;
            self.awaited = end;
        }
    }

    /// RFC 9293, 3.5.1: the VM answers a wrong ACK in a handshake with a reset of that number. It
    /// resets the connection that the ACK came from, and not its own.
    fn is_own_reset(self, tcp: Tcp) -> bool {
        let is_established = self.has(VM_ANSWERED | PEER_ANSWERED);
        tcp.flags.has(TcpFlags::ACK)
            || tcp.sequence == self.awaited
            || is_established
                && (self.has(PENDING_FIN) || is_just_before(tcp.sequence, self.awaited))
    }

    /// The VM acknowledges `number`, in a segment that ends at `end`.
    fn vm_acknowledges(&mut self, number: u32, end: u32) {
        if self.has(PEER_FIN) {
            match number.wrapping_sub(self.expected) as i32 {
                ..0 => return,
                0 => return self.bits |= PEER_FIN_ACKED,
                // Data follows the FIN, so that was forged.
                1.. => self.bits &= !(PEER_FIN | PEER_FIN_ACKED),
            }
        }
        self.expected = number;
        if self.has(PENDING_FIN) && !is_just_before(number, self.awaited) {
            self.bits |= if number == self.awaited { PEER_FIN | PEER_FIN_ACKED } else { 0 };
            self.bits &= !PENDING_FIN;
            self.awaited = end;
        }
    }

    pub(super) fn peer_segment(&mut self, tcp: Tcp, opener: Side) {
        if tcp.flags.has(TcpFlags::RST) {
            self.bits |= if self.is_reset_by(tcp, opener) { RESET } else { 0 };
        } else if tcp.flags.is_opening() {
            if opener == Side::Vm || self.has(PEER_ANSWERED) {
                self.bits |= PEER_SYN;
            } else if !self.has(VM_ANSWERED) {
                self.expected = end_of(tcp);
            }
        } else if self.has(PEER_ANSWERED) {
            self.peer_goes_on(tcp);
        } else if self.completes_handshake(tcp, opener) {
            self.bits = self.bits & !(HANDSHAKE_ONLY | PEER_SYN) | PEER_ANSWERED;
            if tcp.flags.has(TcpFlags::SYN) {
                self.expected = end_of(tcp);
            }
            self.peer_goes_on(tcp);
        }
    }

    fn peer_goes_on(&mut self, tcp: Tcp) {
        if !self.has(VM_ANSWERED) && tcp.payload_len > 0 {
            self.bits |= EARLY_DATA;
        }
        if !tcp.flags.has(TcpFlags::ACK) || tcp.flags.has(TcpFlags::SYN) {
            return;
        }
        if self.has(VM_FIN) && tcp.acknowledgement == self.awaited {
            self.bits |= VM_FIN_ACKED;
        }
        let (is_fin, end) = (tcp.flags.has(TcpFlags::FIN), end_of(tcp));
        if self.has(PEER_FIN) {
            let is_repeat = is_fin && end == self.expected && self.has(PEER_FIN_ACKED);
            self.bits |= if is_repeat { LOSSY } else { 0 };
        } else if !is_fin {
            self.expected = if tcp.sequence == self.expected { end } else { self.expected };
        } else if tcp.sequence == self.expected || self.acknowledges_all(tcp) {
            // The end of a pending FIN may be forged, so it must not pass for the VM's number.
            self.awaited = if self.has(PENDING_FIN) { tcp.acknowledgement } else { self.awaited };
            self.bits = self.bits & !PENDING_FIN | PEER_FIN;
            self.expected = end;
        } else if self.has(VM_FIN) == self.has(VM_FIN_ACKED) {
            // The VM has no FIN of its own that needs `awaited`.
            self.bits |= PENDING_FIN;
            self.awaited = end;
        }
    }

    /// Whether the segment acknowledges exactly what the VM has sent, with or without its FIN. That
    /// shows it to be the peer's even if it has overtaken data.
    fn acknowledges_all(self, tcp: Tcp) -> bool {
        tcp.flags.has(TcpFlags::ACK)
            && self.has(PEER_ANSWERED)
            && !self.has(PENDING_FIN)
            && self.awaited.wrapping_sub(tcp.acknowledgement) <= self.has(VM_FIN).into()
    }

    /// RFC 5961. The VM answers a near miss with a challenge ACK, and a real peer then gets it right.
    fn is_reset_by(self, tcp: Tcp, opener: Side) -> bool {
        if opener == Side::Vm && !self.has(PEER_ANSWERED) && !self.has(VM_ANSWERED) {
            return self.acknowledges_syn(tcp);
        }
        // Some systems give a reset the number of the FIN that they sent before it.
        tcp.sequence == self.expected
            || self.acknowledges_all(tcp)
            || self.has(PEER_FIN) && tcp.sequence == self.expected.wrapping_sub(1)
            || self.has_crossed_data(tcp)
    }

    /// Whether both numbers are where data in flight both ways would put them.
    fn has_crossed_data(self, tcp: Tcp) -> bool {
        tcp.flags.has(TcpFlags::ACK)
            && self.has(VM_ANSWERED | PEER_ANSWERED)
            && !self.has(PENDING_FIN)
            && tcp.sequence.wrapping_sub(self.expected) < RESET_AHEAD
            && self.awaited.wrapping_sub(tcp.acknowledgement) < RESET_LAG
    }

    /// Whether the peer's segment shows that it has both sent a SYN and received the VM's.
    pub(super) fn completes_handshake(self, tcp: Tcp, opener: Side) -> bool {
        let has_both_syns = match opener {
            Side::Vm => tcp.flags.has(TcpFlags::SYN) || self.has(PEER_SYN),
            Side::Peer => {
                self.has(VM_ANSWERED)
                    && tcp.sequence.wrapping_sub(self.expected) <= MAX_FIRST_WINDOW
            }
        };
        has_both_syns && self.acknowledges_syn(tcp)
    }

    pub(super) fn acknowledges_syn(self, tcp: Tcp) -> bool {
        let slack = if self.has(EARLY_DATA) { MAX_EARLY_DATA } else { 0 };
        tcp.flags.has(TcpFlags::ACK) && self.awaited.wrapping_sub(tcp.acknowledgement) <= slack
    }

    /// Whether the peer's segment acknowledges exactly what the VM has sent, or has one number that is near
    /// and one that could be in flight.
    pub(super) fn fits(self, tcp: Tcp) -> bool {
        let (distance, lag) =
            (apart(tcp.sequence, self.expected), self.awaited.wrapping_sub(tcp.acknowledgement));
        let may_acknowledge = !tcp.flags.has(TcpFlags::ACK)
            || self.has(PENDING_FIN)
            || apart(self.awaited, tcp.acknowledgement) <= MAX_IN_FLIGHT;
        lag == 0
            || distance <= MAX_DISTANCE && may_acknowledge
            || self.has(MATURE) && lag <= MAX_LAG && distance <= MAX_IN_FLIGHT
    }

    /// Whether both numbers of the VM's segment are near this connection's. Another's are once in 16,000 times.
    pub fn fits_from_vm(self, tcp: Tcp) -> bool {
        apart(tcp.acknowledgement, self.expected) <= MAX_LAG
            && (self.has(PENDING_FIN) || apart(tcp.sequence, self.awaited) <= MAX_LAG)
    }

    /// Looks for a sign that the VM has ended the handshake, in a segment that has led here from `before`. A bare
    /// ACK of the SYN is none, since that is how the VM answers what it refuses.
    pub(super) fn seek_proof(&mut self, before: Self, side: Side, tcp: Tcp) {
        if side == Side::Peer {
            match self.expected.wrapping_sub(before.expected).cast_signed() {
                // A FIN with an old number would make the VM's last acknowledgement look like a new one.
                ..0 => *self = before,
                0 => {}
                1.. => self.bits |= EARLY_DATA,
            }
            return;
        }
        self.bits &= !EARLY_DATA;
        if !tcp.flags.has(TcpFlags::SYN | TcpFlags::RST) {
            let has_taken_data = is_just_before(before.expected, tcp.acknowledgement)
                || before.expected == tcp.acknowledgement && before.has(EARLY_DATA);
            self.bits |= if has_taken_data || end_of(tcp) != tcp.sequence { MATURE } else { 0 };
        }
    }

    /// Whether a reset has ended it after its handshake. The server then keeps no TIME_WAIT.
    pub fn was_aborted(self) -> bool {
        self.has(RESET | PEER_ANSWERED)
    }

    /// Whether the VM has sent its FIN.
    pub fn vm_has_finished(self) -> bool {
        self.has(VM_FIN)
    }

    /// Whether both FINs were acknowledged, and neither came again.
    pub(super) fn has_closed_cleanly(self) -> bool {
        self.has(VM_FIN_ACKED | PEER_FIN_ACKED) && !self.has(LOSSY)
    }

    /// Whether a segment is exactly the FIN that its sender has sent before.
    pub(super) fn is_repeated_fin(self, sender: Side, tcp: Tcp) -> bool {
        let flags = tcp.flags;
        flags.has(TcpFlags::FIN)
            && flags.has(TcpFlags::ACK)
            && !flags.has(TcpFlags::SYN | TcpFlags::RST)
            && end_of(tcp) == if sender == Side::Vm { self.awaited } else { self.expected }
    }

    /// Whether the peer has asked for a new connection in place of this one.
    pub fn peer_has_reopened(self) -> bool {
        self.has(PEER_ANSWERED | PEER_SYN)
    }

    /// Whether the peer still holds an earlier connection, though the VM has reset that and tried
    /// again. Silence does not show that, since the answer may only be late. A server that follows
    /// RFC 1337 ignores resets in TIME_WAIT.
    pub fn is_tuple_busy(self) -> bool {
        self.has(CHALLENGED | RETRIED) && !self.has(PEER_ANSWERED)
    }

    /// Adds what another host saw of the same connection. Each sequence number comes from the copy
    /// that is further on in the handshake or the close. If neither is, it comes from `other`.
    pub fn merge(&mut self, other: Self) {
        let is_ahead = |stages: [u16; 3]| {
            stages.map(|stage| self.has(stage)) > stages.map(|stage| other.has(stage))
        };
        let sender = if is_ahead([VM_FIN, PEER_ANSWERED, VM_ANSWERED]) { *self } else { other };
        let receiver = if is_ahead([PEER_FIN, PEER_ANSWERED, VM_ANSWERED]) { *self } else { other };
        let bits = (self.bits | other.bits) & !PENDING_FIN | sender.bits & PENDING_FIN;
        *self = Self { bits, awaited: sender.awaited, expected: receiver.expected };
    }
}

/// The sequence number that follows a segment.
fn end_of(tcp: Tcp) -> u32 {
    let controls = [TcpFlags::SYN, TcpFlags::FIN].map(|flag| u32::from(tcp.flags.has(flag)));
    tcp.sequence.wrapping_add(u32::from(tcp.payload_len) + controls[0] + controls[1])
}

fn is_just_before(number: u32, other: u32) -> bool {
    (1..MAX_IN_FLIGHT).contains(&other.wrapping_sub(number))
}

#[cfg(test)]
mod tests {
    use meshgate_wire::packet::Transport;

    use super::*;
    use crate::conntrack::State::{self, *};

    /// The VM counts from 100 and the peer from 500. Each segment is its direction (`>` is from
    /// the VM), its flags, its sequence and acknowledgement numbers, and any length.
    const OUT: &str = ">S 99 0, <SA 499 100, >A 100 500";
    const IN: &str = "<S 499 0, >SA 99 500";

    #[rustfmt::skip]
    const CASES: &[(&str, &str, &str, State)] = &[
        ("a handshake", IN, "<A 500 100", Established),
        ("a guessed ACK", IN, "<A 500 101, >R 101 0, <A 500 99", HalfOpen),
        ("an ACK outside the window", IN, "<A 70000 100, <A 400 100", HalfOpen),
        ("data that overtakes the ACK", IN, "<A 1900 100 9", Established),
        ("an ACK before the SYN-ACK", "<S 499 0", "<A 500 0, >SA 99 500", HalfOpen),
        ("a guessed SYN-ACK", ">S 99 0", "<SA 499 7, >A 100 500", HalfOpen),
        ("an old connection's ACK", ">S 99 0", "<A 7 100, >A 100 7", HalfOpen),
        ("TIME_WAIT at the server", ">S 99 0", "<A 7 9, >R 9 0", HalfOpen),
        ("the same, answered late", ">S 99 0", "<A 7 9, <SA 499 100, >R 9 0, >A 100 500", Established),
        ("TIME_WAIT at the VM", "<S 499 0", ">A 7 9, <R 9 0", Closed),
        ("a refused SYN", ">S 99 0", "<RA 0 100", Closed),
        ("a guessed refusal", ">S 99 0", "<RA 0 101, <R 0 0", HalfOpen),
        ("a refusal by the VM", "<S 499 0", ">RA 0 500", Closed),
        ("a SYN scan", IN, "<R 500 0", Closed),
        ("a simultaneous open", ">S 99 0", "<S 499 0, >SA 99 500, <SA 499 100", Established),
        ("Fast Open, refused", ">S 99 0 50", "<SA 499 100, >A 100 500 50", Established),
        ("Fast Open, repeated", ">S 99 0 50", ">S 99 0, <SA 499 150, >A 150 500", Established),
        ("Fast Open, answered early", IN, ">A 100 500 900, <A 500 100", Established),
        ("a second SYN cookie", IN, ">SA 7 500, <A 500 100, >A 100 500 9, <A 500 109", Established),
        ("a reset", OUT, "<R 500 0", Closed),
        ("a reset after unacknowledged data", OUT, "<A 500 100 9, <R 509 0", Closed),
        ("a reset that overtakes data", OUT, ">A 100 500 9, >A 100 500 4, <RA 600 109", Closed),
        ("the same, with data both ways", OUT, ">A 100 500 9000, <RA 70000 1500", Closed),
        ("resets that are only near in one number", OUT, "<RA 900000 99, <RA 600 101, <R 600 99", Established),
        ("guessed resets", OUT, "<R 501 100, <RA 499 99, <A 600 9 9, <R 609 0", Established),
        ("a reset for a guessed FIN", OUT, "<FA 700 9, <RA 9 701, >A 100 500, <RA 9 701", Established),
        ("a reset after data that the VM dropped", OUT, "<A 500 100 9, >A 100 500, <R 500 0", Closed),
        ("a challenge ACK", OUT, "<R 509 0, >A 100 500, <R 500 0", Closed),
        ("a reset that the VM ignores", OUT, "<R 500 0, >A 100 500 9", Established),
        ("an ACK that crosses a reset", OUT, "<A 500 100 9, <R 509 0, >A 100 509", Closed),
        ("a VM that has rebooted", OUT, ">A 100 500 9, <A 500 100, >R 100 0", Closed),
        ("a guessed ACK beside the real one", IN, "<A 500 777, <A 500 100, >R 777 0", Established),
        ("a reset after a FIN", OUT, "<FA 500 100, <R 500 0", Closed),
        ("numbers from before a move", OUT, ">A 100 3000000000, <R 3000000000 0", Closed),
        ("a close", OUT, "<FA 500 100, >FA 100 501, <A 501 101", Closed),
        ("a simultaneous close", OUT, ">FA 100 500, <FA 509 100, >A 101 510, <A 510 101", Closed),
        ("a guessed last ACK", OUT, "<FA 500 100, >FA 100 501, <A 501 102", Closing),
        ("a guessed FIN", OUT, "<FA 501 9, >A 100 500, <FA 498 9, >A 100 500", Established),
        ("a FIN that overtakes data", OUT, "<FA 509 100", HalfClosed),
        ("the same, with data both ways", OUT, ">A 100 500 9, <FA 509 100, >A 109 505, >A 109 510", HalfClosed),
        ("a lucky FIN", OUT, "<FA 509 9, >A 100 510, >A 100 520", Established),
        ("a guessed FIN, SYN and reset", OUT, "<FA 9 9, <S 7 0, <R 8 0, <R 10 0", Established),
    ];

    fn segment(text: &str) -> (Side, Tcp) {
        let words: Vec<_> = text.split(' ').collect();
        let number = |at: usize| words.get(at).map_or(0, |word| word.parse::<u32>().unwrap());
        let letters = [('F', 1), ('S', 2), ('R', 4), ('A', 16)].into_iter();
        let flags = letters.filter(|(letter, _)| words[0].contains(*letter)).map(|(_, bit)| bit);
        let tcp = Tcp {
            flags: TcpFlags(flags.sum()),
            sequence: number(1),
            acknowledgement: number(2),
            opening_clock: 0,
            header_len: 20,
            payload_len: number(3) as u16,
        };
        (if text.starts_with('>') { Side::Vm } else { Side::Peer }, tcp)
    }

    /// The progress after each segment, with all numbers moved on by `offset`.
    fn history(script: &str, offset: u32) -> Vec<ProtoState> {
        let opener = if script.starts_with('>') { Side::Vm } else { Side::Peer };
        let mut proto = ProtoState::default();
        let step = |(side, mut tcp): (Side, Tcp)| {
            tcp.sequence = tcp.sequence.wrapping_add(offset);
            tcp.acknowledgement = tcp.acknowledgement.wrapping_add(offset);
            proto.advance(side, opener, Transport::Tcp(tcp));
            proto
        };
        script.split(", ").map(segment).map(step).collect()
    }

    #[test]
    fn only_segments_with_the_right_numbers_change_the_state() {
        for &(name, start, rest, state) in CASES {
            // Each side's numbers wrap round in turn.
            for offset in [0, 100_u32.wrapping_neg(), 501_u32.wrapping_neg()] {
                let last = history(&format!("{start}, {rest}"), offset).pop().unwrap();
                assert_eq!(last.state(), state, "{name}, from {offset}");
            }
        }
    }

    #[test]
    fn a_merge_with_an_earlier_copy_changes_nothing() {
        let copies = history(&format!("{IN}, <A 500 100, <FA 500 100, >FA 100 501"), 0);
        for (at, &later) in copies.iter().enumerate() {
            for &earlier in &copies[..at] {
                for (mut merged, other) in [(earlier, later), (later, earlier)] {
                    merged.merge(other);
                    assert_eq!(merged, later);
                }
            }
        }
    }
}
