//! How far a connection has got, which decides its quota and how long it may stay idle.

use meshgate_wire::packet::{Tcp, TcpFlags, Transport, protocol};

use super::Millis;
use crate::timeouts;

/// The longest that a flow of any protocol but TCP may stay idle.
pub const DATAGRAM_IDLE: Millis = timeouts::UDP_STREAM;

pub const ESTABLISHED_IDLE: Millis = timeouts::TCP_ESTABLISHED;

/// A reset from the peer counts only if it is this near to what the VM last acknowledged.
const RESET_WINDOW: u32 = 1 << 22;

/// Who sent a packet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Side {
    Vm,
    Peer,
}

impl Side {
    fn other(self) -> Self {
        if self == Self::Vm { Self::Peer } else { Self::Vm }
    }

    fn bit(self, pair: u16) -> u16 {
        pair << self as u16
    }
}

// Each is two bits: the VM's, then the peer's.
const SPOKE: u16 = 1;
const FIN: u16 = 1 << 2;
const FIN_ACKED: u16 = 1 << 4;
const RESET: u16 = 1 << 6;

const CUT: u16 = 1 << 8;

/// A FIN came again after its acknowledgement, so that may be lost again.
const LOSSY: u16 = 1 << 9;

const GROWN: u16 = 1 << 10;

/// A flow of datagrams has earned the long timeout.
const STREAM: u16 = 1 << 11;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// One side has yet to answer or to acknowledge.
    HalfOpen,
    Established,
    HalfClosed,
    /// Both have sent a FIN, and one is not acknowledged.
    Closing,
    Closed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub(super) bits: u16,
    /// Where each side's FIN ends. Until the peer's FIN, its place has the VM's last acknowledgement.
    pub(super) ends: [u32; 2],
}

impl Progress {
    pub(super) const ANSWERED: Self = Self { bits: SPOKE * 3, ends: [0; 2] };

    pub fn state(self) -> State {
        let both = |pair: u16| self.bits & (pair * 3) == pair * 3;
        let either = |pair: u16| self.bits & (pair * 3) != 0;
        match () {
            () if either(RESET) || both(FIN_ACKED) => State::Closed,
            () if !both(SPOKE) => State::HalfOpen,
            () if both(FIN) => State::Closing,
            () if either(FIN) => State::HalfClosed,
            () => State::Established,
        }
    }

    pub fn idle_limit(self, protocol: u8) -> Millis {
        match self.state() {
            _ if protocol == protocol::ICMP => timeouts::ICMP,
            _ if self.is_stream() => timeouts::UDP_STREAM,
            _ if protocol != protocol::TCP => timeouts::UDP_SHORT,
            State::Closed if self.bits & LOSSY == 0 => timeouts::TCP_CLOSED,
            _ if self.is_cut() => timeouts::TCP_TRANSITORY,
            State::HalfOpen | State::Closing | State::Closed => timeouts::TCP_TRANSITORY,
            State::HalfClosed => timeouts::TCP_HALF_CLOSED,
            State::Established => timeouts::TCP_ESTABLISHED,
        }
    }

    /// Whether the config refused its latest packet.
    pub fn is_cut(self) -> bool {
        self.bits & CUT != 0
    }

    pub fn set_cut(&mut self, cut: bool) {
        self.bits = if cut { self.bits | CUT } else { self.bits & !CUT };
    }

    pub fn is_stream(self) -> bool {
        self.bits & STREAM != 0
    }

    pub(super) fn set_stream(&mut self, is_stream: bool) {
        self.bits |= if is_stream { STREAM } else { 0 };
    }

    pub(super) fn is_young(self) -> bool {
        self.bits & GROWN == 0
    }

    pub(super) fn outgrow(&mut self) {
        self.bits |= GROWN;
    }

    pub fn has_answered(self, side: Side) -> bool {
        self.bits & side.bit(SPOKE) != 0
    }

    pub fn has_finished(self, side: Side) -> bool {
        self.bits & side.bit(FIN) != 0
    }

    pub fn advance(&mut self, side: Side, transport: Transport) {
        match transport {
            Transport::Tcp(tcp) if tcp.flags.has(TcpFlags::RST) => self.reset(side, tcp),
            Transport::Tcp(tcp) => self.segment(side, tcp),
            _ => self.bits |= side.bit(SPOKE),
        }
    }

    /// Adds what another host saw of the same connection.
    pub fn merge(&mut self, other: Self) {
        for side in [Side::Vm, Side::Peer] {
            if !self.has_finished(side) {
                self.ends[side as usize] = other.ends[side as usize];
            }
        }
        self.bits |= other.bits;
    }

    fn reset(&mut self, side: Side, tcp: Tcp) {
        let distance = tcp.sequence.wrapping_sub(self.ends[Side::Peer as usize]) as i32;
        let is_near = distance.unsigned_abs() < RESET_WINDOW;
        if side == Side::Vm || is_near || self.state() == State::HalfOpen {
            self.bits |= side.bit(RESET);
        }
    }

    fn segment(&mut self, side: Side, tcp: Tcp) {
        let other = side.other();
        if side == Side::Vm {
            // The VM goes on, so it did not believe the reset.
            self.bits &= !other.bit(RESET);
        }
        if tcp.flags.has(TcpFlags::ACK) {
            self.bits |= side.bit(SPOKE);
            let end = &mut self.ends[other as usize];
            if self.bits & other.bit(FIN) == 0 {
                if side == Side::Vm {
                    *end = tcp.acknowledgement;
                }
            } else if tcp.acknowledgement.wrapping_sub(*end) as i32 >= 0 {
                self.bits |= other.bit(FIN_ACKED);
            }
        }
        if tcp.flags.has(TcpFlags::FIN) {
            if self.bits & side.bit(FIN_ACKED) != 0 {
                self.bits |= LOSSY;
            }
            self.bits |= side.bit(FIN);
            self.ends[side as usize] = tcp.sequence.wrapping_add(u32::from(tcp.payload_len) + 1);
        }
    }
}
